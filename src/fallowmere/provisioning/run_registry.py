"""`authority/runs.json`: the spec of every run that was provisioned, so that an edit can be undone."""

from pathlib import Path
from typing import Literal

import msgspec

from fallowmere.files import write_atomically
from fallowmere.runs.spec import RunSpec

RUNS_FILE_NAME = "runs.json"


class ProvisionedRun(msgspec.Struct, frozen=True):
    """A run and the origin of its settings.

    Attributes:
        explicit_options: The keys of its options that the operator's file has always set.
        has_version_one_defaults: It began under the release that wrote format version 1.
        masks_uploads: See `ProvisionedValues`.
    """

    spec: RunSpec
    explicit_options: frozenset[str] = frozenset()
    has_version_one_defaults: bool = False
    masks_uploads: bool = False


class RunRegistry(msgspec.Struct, frozen=True):
    """The provisioned `runs`, the latest first."""

    format_version: Literal[2] = 2
    runs: tuple[ProvisionedRun, ...] = ()

    def find_run(self, run_id: str) -> ProvisionedRun | None:
        """Return the run `run_id`, or None if it was never provisioned."""
        return next((run for run in self.runs if run.spec.id == run_id), None)

    def add_run(self, run: ProvisionedRun) -> "RunRegistry":
        """Return a registry in which `run` is the latest, in place of any with its id."""
        return RunRegistry(runs=(run, *(entry for entry in self.runs if entry.spec.id != run.spec.id)))


def write_run_registry(authority_directory: Path, registry: RunRegistry) -> None:
    """Durably replace the registry."""
    write_atomically(
        authority_directory / RUNS_FILE_NAME, msgspec.json.encode(registry, order="deterministic")
    )
