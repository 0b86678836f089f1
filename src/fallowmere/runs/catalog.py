"""What the leader tells every bank about the runs and the model versions of the deployment."""

import msgspec
from msgspec import Struct

from fallowmere.runs.spec import Digest, RunId, RunName
from fallowmere.runs.status import RunStatus


class CatalogRun(Struct, frozen=True, kw_only=True):
    """A run whose round 0 is committed.

    Attributes:
        spec_digest: That of the spec's text, which is served as a blob.
        stream: `CommitRecord.run_id`, which distinguishes two executions of a provisioned run.
        last_round: The latest committed round, if the run is not running.
        model_digest: That of the final model's blob, if the run is finished.
        failure: Why the run has failed, if it has.
    """

    id: RunId
    name: RunName
    status: RunStatus
    spec_digest: Digest
    stream: str
    last_round: int | None = None
    model_digest: Digest | None = None
    failure: str | None = None


class CatalogVersion(Struct, frozen=True, kw_only=True):
    """A model version. Its `run` may have left `Catalog.runs`; its spec and its model are still served.

    Attributes:
        round: The round of `run` that committed the blob `model_digest`.
        parent: The number of the version that `run` began from.
        time: The Unix time of that commit, for display only.
        release: The version of the program that committed it.
    """

    number: int
    run: RunId
    stream: str
    round: int
    spec_digest: Digest
    model_digest: Digest
    parent: int | None = None
    time: float = 0.0
    release: str = ""


class CatalogModel(Struct, frozen=True, kw_only=True):
    """The latest of the `versions` of the model `name`, and those that are or were recently `current`."""

    name: RunName
    current: int
    versions: tuple[CatalogVersion, ...]

    @property
    def current_version(self) -> CatalogVersion:
        """The version with which the banks score."""
        return next(version for version in self.versions if version.number == self.current)


class Catalog(Struct, frozen=True, kw_only=True):
    """The provisioned run, the unfinished and the recently ended runs, oldest first, and the models.

    Attributes:
        revision: Grows with each change, and is at least that change's Unix time in milliseconds.
        histories: The ids of its history and of the latest ones that it continues, oldest first. A history
            ends when acknowledged writes may have been lost, as in a restore. Earlier releases have none.
    """

    revision: int = 0
    histories: tuple[str, ...] = ()
    runs: tuple[CatalogRun, ...] = ()
    models: tuple[CatalogModel, ...] = ()

    def supersedes(self, other: "Catalog") -> bool:
        """Return whether this catalog is newer: by its history if the two are related, else by revision."""
        if self._continues_history(other) or other._continues_history(self):
            return self._continues_history(other)
        return self.revision > other.revision

    def has_forked(self, other: "Catalog") -> bool:
        """Return whether neither history is or continues the other, so that a restore may have lost one."""
        is_related = self._continues_history(other) or other._continues_history(self)
        return not is_related and self.histories[-1:] != other.histories[-1:]

    def _continues_history(self, other: "Catalog") -> bool:
        return other.histories[-1] in self.histories[:-1] if other.histories else bool(self.histories)

    def find_run(self, run: str) -> CatalogRun | None:
        """Return the entry whose id is `run`, if it is listed."""
        return next((entry for entry in self.runs if entry.id == run), None)

    def list_results(self) -> dict[tuple[str, int], tuple[str, str, int | None]]:
        """Return the run, the name and any listed version of each final or versioned stream and round."""
        results: dict[tuple[str, int], tuple[str, str, int | None]] = {
            (run.stream, run.last_round): (run.id, run.name, None)
            for run in self.runs
            if run.status is RunStatus.FINISHED and run.last_round is not None
        }
        for model in self.models:
            results |= {
                (item.stream, item.round): (item.run, model.name, item.number) for item in model.versions
            }
        return results

    def may_have_lost_results(self, earlier: "Catalog") -> bool:
        """Return whether `earlier` is of another history, and has a result that this one does not list."""
        is_same_history = self.histories[-1:] == earlier.histories[-1:]
        return not (is_same_history or earlier.list_results().keys() <= self.list_results().keys())

    def list_blobs(self) -> frozenset[str]:
        """Return the digests of the spec texts and the models that a bank may download."""
        versions = (version for model in self.models for version in model.versions)
        entries: list[CatalogRun | CatalogVersion] = [*self.runs, *versions]
        return frozenset(
            digest for entry in entries for digest in (entry.spec_digest, entry.model_digest) if digest
        )


def encode_catalog(catalog: Catalog) -> bytes:
    """Return the bytes of `catalog` that a coordinator signs."""
    return msgspec.msgpack.encode(catalog)


def decode_catalog(encoded: bytes) -> Catalog:
    """Invert `encode_catalog`."""
    return msgspec.msgpack.decode(encoded, type=Catalog)
