"""All runs, schedules and model versions of a deployment, and the catalog that follows from them."""

from collections.abc import Iterable, Iterator
from typing import TypeVar

from msgspec import Struct
from msgspec.structs import replace

from fallowmere.errors import InputError
from fallowmere.runs.catalog import Catalog, CatalogModel, CatalogRun, CatalogVersion
from fallowmere.runs.entries import LostResult, RunEntry, ScheduleEntry
from fallowmere.runs.spec import RunSpec, compute_spec_digest, decode_spec
from fallowmere.runs.versions import ModelSeries, ModelVersion

# The log keeps the rounds of earlier runs, and `ModelSeries` their versions.
MAX_ENDED_RUN_COUNT = 64
MAX_CANCELLED_SCHEDULE_COUNT = 16
# Each bank downloads the catalog whenever it changes.
MAX_CATALOG_ENDED_RUN_COUNT = 16
MAX_HISTORY_COUNT = 8

_Entry = TypeVar("_Entry", RunEntry, ScheduleEntry)


class UnknownIdError(InputError):
    """No stored run, schedule or model has the id or the name."""


class ServiceState(Struct, frozen=True, kw_only=True):
    """Never changed in place.

    Attributes:
        revision: That of the catalog.
        histories: Likewise.
        runs: By id, in the order of submission.
        schedules: By id, in the same order.
        models: By name.
        specs: The JSON text of each spec that a run, a schedule or the catalog names, by digest.
        lost_results: Those that banks have reported after restores, oldest first.
    """

    revision: int = 0
    histories: tuple[str, ...] = ()
    runs: dict[str, RunEntry] = {}
    schedules: dict[str, ScheduleEntry] = {}
    models: dict[str, ModelSeries] = {}
    specs: dict[str, str] = {}
    lost_results: tuple[LostResult, ...] = ()

    def get_run(self, run_id: str) -> RunEntry:
        """Return the run `run_id`, or raise `UnknownIdError`."""
        if run_id not in self.runs:
            raise UnknownIdError(
                f"there is no run {run_id}; only the latest {MAX_ENDED_RUN_COUNT} ended runs are listed"
            )
        return self.runs[run_id]

    def get_series(self, name: str) -> ModelSeries:
        """Return the versions of the model `name`, or raise `UnknownIdError` if it has none."""
        if name not in self.models:
            raise UnknownIdError(f"model {name!r} has no version; those with one are {sorted(self.models)}")
        return self.models[name]

    def find_current_version(self, name: str) -> ModelVersion | None:
        """Return the current version of the model `name`, if it has one."""
        series = self.models.get(name)
        return series.get_version(series.current_number) if series and series.current_number else None

    def get_spec(self, entry: RunEntry | ScheduleEntry) -> RunSpec:
        """Return the spec of `entry`."""
        return decode_spec(self.specs[entry.spec_digest])

    def put_history(self, history_id: str) -> "ServiceState":
        """Make `history_id` the present history, which continues the stored ones."""
        if self.histories[-1:] == (history_id,):
            return self
        return replace(self, histories=(*self.histories, history_id)[-MAX_HISTORY_COUNT:])

    def supersede_revision(self, revision: int) -> "ServiceState":
        """Make the catalog newer than one of a lost history that has `revision`."""
        return replace(self, revision=revision + 1) if revision > self.revision else self

    def put_run(self, entry: RunEntry) -> "ServiceState":
        """Add or replace `entry`."""
        return replace(self, runs=self.runs | {entry.id: entry})

    def put_schedule(self, entry: ScheduleEntry) -> "ServiceState":
        """Add or replace `entry`."""
        return replace(self, schedules=self.schedules | {entry.id: entry})

    def put_series(self, series: ModelSeries) -> "ServiceState":
        """Add or replace `series`."""
        return replace(self, models=self.models | {series.name: series})

    def put_spec(self, text: str) -> "ServiceState":
        """Add the spec with the JSON `text`."""
        return replace(self, specs=self.specs | {compute_spec_digest(text): text})


def list_published_versions(series: ModelSeries) -> tuple[ModelVersion, ...]:
    """Return the latest version, the current one, and the one to which a rollback would return."""
    numbers = {*series.promotions[-2:], series.next_number - 1}
    return tuple(version for version in series.versions if version.number in numbers)


def list_versions_without_spec(state: ServiceState) -> list[ModelVersion]:
    """Return the versions that have returned to the catalog after their spec was dropped."""
    return [version for version in _iterate_published(state) if version.spec_digest not in state.specs]


def complete_change(previous: ServiceState, state: ServiceState, now: float) -> ServiceState:
    """Return `state` within its limits, with a new revision if its catalog is not that of `previous`."""
    # A run reads its parent for round 0, which may also follow a failure and a resume.
    needed_ids = {entry.parent_run for entry in state.runs.values() if entry.stream is None}
    # The provisioned run stays, because each coordinator compares it with its bundle.
    runs = {
        entry.id: entry
        for entry in _drop_ended(
            state.runs.values(), MAX_ENDED_RUN_COUNT, {*needed_ids, *list(state.runs)[:1]}
        )
    }
    schedules = {
        entry.id: entry
        for entry in _drop_ended(state.schedules.values(), MAX_CANCELLED_SCHEDULE_COUNT, set())
    }
    owners: list[RunEntry | ScheduleEntry | ModelVersion] = [
        *runs.values(),
        *schedules.values(),
        *_iterate_published(state),
    ]
    specs = {owner.spec_digest: state.specs[owner.spec_digest] for owner in owners}
    state = replace(state, runs=runs, schedules=schedules, specs=specs)
    if create_catalog(state) == create_catalog(previous):
        return state
    return replace(state, revision=max(previous.revision + 1, state.revision, int(now * 1000)))


def create_catalog(state: ServiceState) -> Catalog:
    """Return what the banks must know of `state`."""
    begun = [entry for entry in state.runs.values() if entry.stream is not None]
    runs = _drop_ended(begun, MAX_CATALOG_ENDED_RUN_COUNT, {*list(state.runs)[:1]})
    return Catalog(
        revision=state.revision,
        histories=state.histories,
        runs=tuple(map(_describe_run, runs)),
        models=tuple(
            CatalogModel(
                name=name,
                current=series.promotions[-1],
                versions=tuple(map(_describe_version, list_published_versions(series))),
            )
            for name, series in sorted(state.models.items())
        ),
    )


def _iterate_published(state: ServiceState) -> Iterator[ModelVersion]:
    for series in state.models.values():
        yield from list_published_versions(series)


def _drop_ended(entries: Iterable[_Entry], kept_count: int, kept_ids: set[str | None]) -> list[_Entry]:
    """Return `entries` without those that ended before the latest `kept_count`, except `kept_ids`."""
    entries = list(entries)
    ended = [entry for entry in entries if entry.status.has_ended and entry.id not in kept_ids]
    ended.sort(key=lambda entry: entry.end_sequence)
    dropped_ids = {entry.id for entry in ended[:-kept_count]}
    return [entry for entry in entries if entry.id not in dropped_ids]


def _describe_run(entry: RunEntry) -> CatalogRun:
    assert entry.stream is not None
    return CatalogRun(
        id=entry.id,
        name=entry.name,
        status=entry.status,
        spec_digest=entry.spec_digest,
        stream=entry.stream,
        last_round=entry.last_round,
        model_digest=entry.model_digest,
        failure=entry.failure,
    )


def _describe_version(version: ModelVersion) -> CatalogVersion:
    return CatalogVersion(
        number=version.number,
        run=version.run_id,
        stream=version.stream,
        round=version.round,
        spec_digest=version.spec_digest,
        model_digest=version.model_digest,
        parent=version.parent,
        time=version.time,
        release=version.release,
    )
