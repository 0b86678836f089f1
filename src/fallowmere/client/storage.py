"""The names of the files in a bank's state directory, and its stored progress."""

from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from fallowmere.checked_files import DamagedFileError, add_digest, get_digest_path, read_checked
from fallowmere.client.write_behind import WriteBehindFile, get_staged_path, read_latest
from fallowmere.errors import InputError
from fallowmere.files import write_atomically
from fallowmere.hashing import compute_digest
from fallowmere.protocol.participant import PROGRESS_FORMAT_VERSION, Pending, Progress

PROGRESS_FILE_NAME = "progress.bin"
VERSION_1_DELTA_FILE_NAME = "progress-delta.bin"
MODEL_FILE_NAME = "model.bin"
PAYLOADS_DIRECTORY_NAME = "payloads"
CACHE_DIRECTORY_NAME = "cache"
RUNS_DIRECTORY_NAME = "runs"

_Record = TypeVar("_Record", bound=msgspec.Struct)


class _Version1Delta(msgspec.Struct, frozen=True, kw_only=True):
    """What happened after the progress with `snapshot_digest` was stored."""

    snapshot_digest: str
    highest_round: int
    is_pending: bool
    is_merged: bool


class ProgressFile(WriteBehindFile):
    """The progress of the client in `state_directory`."""

    def __init__(self, state_directory: Path) -> None:
        super().__init__(state_directory / PROGRESS_FILE_NAME)

    def write_progress(self, progress: Progress) -> None:
        """Make `read_progress` return `progress`. The file holds a digest and the MessagePack form."""
        self.write(*add_digest(msgspec.msgpack.encode(progress)))


def read_progress(state_directory: Path) -> Progress | None:
    """Return the stored progress, or `None` if the bank has not joined a run yet."""
    return read_latest(state_directory / PROGRESS_FILE_NAME, _read_progress_file)


def _read_progress_file(path: Path) -> Progress:
    digest, progress = _read_record(path, Progress)
    if progress.format_version > PROGRESS_FORMAT_VERSION:
        raise InputError(f"{path} has format version {progress.format_version}, which needs a newer release")
    if progress.format_version == 1:
        progress = _migrate_version_1(progress, digest, path.with_name(VERSION_1_DELTA_FILE_NAME))
    if progress.format_version < PROGRESS_FORMAT_VERSION:
        # The runs of earlier versions have an empty id. Their round 0 does not tell one from another.
        run_id = "" if progress.highest_round else None
        progress = replace(progress, format_version=PROGRESS_FORMAT_VERSION, run_id=run_id)
    return progress


def _migrate_version_1(progress: Progress, digest: str, delta_path: Path) -> Progress:
    pending = replace(progress.pending, payload=b"") if progress.pending else None
    progress = replace(progress, pending=pending)
    delta = _read_record(delta_path, _Version1Delta)[1] if delta_path.exists() else None
    if delta is None or delta.snapshot_digest != digest:
        return progress
    return replace(
        progress,
        highest_round=delta.highest_round,
        pending=pending if delta.is_pending else None,
        private_state=pending.private_state if pending and delta.is_merged else progress.private_state,
    )


def _read_record(path: Path, record_type: type[_Record]) -> tuple[str, _Record]:
    try:
        encoded = read_checked(path)
    except DamagedFileError as error:
        raise DamagedFileError(
            path,
            "restore it, or delete it and start the client again. "
            f"Without {PROGRESS_FILE_NAME}, the client refits its private state.",
        ) from error
    return compute_digest(encoded), msgspec.msgpack.decode(encoded, type=record_type)


def retain_payload(state_directory: Path, pending: Pending) -> None:
    """Keep the payload of `pending` for the audit."""
    directory = state_directory / PAYLOADS_DIRECTORY_NAME
    directory.mkdir(exist_ok=True)
    write_atomically(directory / pending.digest, pending.payload)


def archive_progress(run_directory: Path, label: str) -> None:
    """Make `read_progress` return None, and keep the stored progress under a name with `label`."""
    path = run_directory / PROGRESS_FILE_NAME
    for source in (path, get_staged_path(path)):
        with suppress(FileNotFoundError):
            source.replace(path.with_name(f"{path.name}.{label}"))


def delete_model_blob(run_directory: Path) -> None:
    """Delete a run's final model, which the servers keep for good."""
    for path in (run_directory / MODEL_FILE_NAME, get_digest_path(run_directory / MODEL_FILE_NAME)):
        path.unlink(missing_ok=True)
