"""The settings of all runs that were provisioned, so that an edit of the operator's file can be undone."""

from collections.abc import Iterable
from pathlib import Path
from typing import Literal, Self

import msgspec

from fallowmere.config import RunConfig
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError
from fallowmere.files import write_atomically
from fallowmere.provisioning.category_keys import read_key_fingerprint
from fallowmere.training.settings import TrainingSettings

HISTORY_FILE_NAME = "runs.json"


class ProvisionedRun(msgspec.Struct, frozen=True):
    """What the bundles of one run had.

    Attributes:
        explicit_options: The keys of its options that the operator's file set.
        coordinators: Their names, if an earlier release provisioned it, whose state directories lack them.
        key_fingerprint: That of its category key, if it is known.
    """

    training: TrainingSettings
    schema: Schema
    round_count: int | None
    explicit_options: frozenset[str]
    coordinators: frozenset[str] = frozenset()
    key_fingerprint: int | None = None

    @classmethod
    def from_run(
        cls, run: RunConfig, authority_directory: Path, explicit_options: Iterable[str] = ()
    ) -> Self:
        """Return the entry for bundles that have `run`."""
        return cls(
            run.training,
            run.schema,
            run.rounds.count,
            frozenset(explicit_options),
            key_fingerprint=read_key_fingerprint(authority_directory),
        )


class _History(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    runs: list[ProvisionedRun]


def read_run_history(authority_directory: Path) -> list[ProvisionedRun]:
    """Return the recorded runs, the latest first."""
    path = authority_directory / HISTORY_FILE_NAME
    try:
        return msgspec.json.decode(path.read_bytes(), type=_History).runs if path.exists() else []
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(
            f"cannot read {path}: {error}. Restore it, or delete it to forget all runs but the latest"
        ) from error


def record_run(authority_directory: Path, run: ProvisionedRun) -> None:
    """Durably make `run` the latest of the recorded runs."""
    runs = [run, *(entry for entry in read_run_history(authority_directory) if entry != run)]
    write_atomically(authority_directory / HISTORY_FILE_NAME, msgspec.json.encode(_History(1, runs)))
