"""The files of replicas and banks.

Their names are restated here, so that the audit imports nothing from the code that it checks.
"""

import sqlite3
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from fallowmere.hashing import DIGEST_LENGTH, compute_digest

BLOB_DIRECTORY_NAME = "blobs"
MIRROR_FILE_NAME = "mirror.sqlite"
PAYLOAD_DIRECTORY_NAME = "payloads"
RUNS_DIRECTORY_NAME = "runs"
STAGED_FILE_NAME = "staged.bin"


class _StagedWrite(msgspec.Struct):
    blobs: dict[str, bytes]


def read_verified(directory: Path, digest: str) -> bytes | None:
    """Return the content of the file `digest` in `directory`, or None if it is missing or corrupt."""
    path = directory / digest
    if not digest.isalnum():
        return None
    # A running replica moves a blob from the staged file to its own, and may prune it at any time.
    content = _read_file(path)
    if content is None:
        content = _read_staged_blobs(directory.parent).get(digest) or _read_file(path)
    return content if content is not None and compute_digest(content) == digest else None


def read_payload(bank_directory: Path, run: str, digest: str) -> bytes | None:
    """Return a retained payload of `run`. Those of the run of the bank's bundle have no subdirectory."""
    run_directories = [bank_directory / RUNS_DIRECTORY_NAME / run] if run.isalnum() else []
    copies = (
        read_verified(path / PAYLOAD_DIRECTORY_NAME, digest) for path in (*run_directories, bank_directory)
    )
    return next(filter(None, copies), None)


def read_expired_rounds(state_directory: Path) -> dict[str, int] | None:
    """Return the last round of each stream whose states this replica may delete, or None without a mirror."""
    rounds: dict[str, int] = {}
    # `immutable` takes no lock and creates no file. A replica checkpoints each transaction.
    uri = f"{(state_directory / MIRROR_FILE_NAME).absolute().as_uri()}?mode=ro&immutable=1"
    with suppress(sqlite3.Error, msgspec.DecodeError), closing(sqlite3.connect(uri, uri=True)) as connection:
        for (value,) in connection.execute(
            "SELECT value FROM entries WHERE key GLOB 'data/expiry/streams/*'"
        ):
            rounds |= msgspec.json.decode(value, type=dict[str, int])
        return rounds
    return None


def _read_file(path: Path) -> bytes | None:
    with suppress(FileNotFoundError, IsADirectoryError, NotADirectoryError):
        return path.read_bytes()
    return None


def _read_staged_blobs(state_directory: Path) -> dict[str, bytes]:
    """Return the blobs of a replica's latest write, which it acknowledges before they have files."""
    with suppress(FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        content = (state_directory / STAGED_FILE_NAME).read_bytes()[DIGEST_LENGTH:]
        return msgspec.msgpack.decode(content[8:][: int.from_bytes(content[:8])], type=_StagedWrite).blobs
    return {}
