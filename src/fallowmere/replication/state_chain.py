"""Local snapshots, and the state of a committed round as read from a state directory. Blocking I/O.

A local snapshot is a cache: the committed blobs alone determine every state.
"""

import re
from collections.abc import Callable, Container, Sequence
from contextlib import suppress
from pathlib import Path

from fallowmere.files import write_atomically
from fallowmere.hashing import Buffer, compute_digest
from fallowmere.protocol.records import CommitRecord, compute_record_digest
from fallowmere.replication.blob_store import BLOB_DIRECTORY_NAME
from fallowmere.replication.errors import DataUnavailableError
from fallowmere.replication.mirror import STAGED_FILE_NAME
from fallowmere.replication.writes import decode_write

SNAPSHOT_DIRECTORY_NAME = "snapshots"
_NAME_PATTERN = re.compile(r"(?P<index>[0-9]+)-(?P<record>[0-9a-f]{64})-(?P<content>[0-9a-f]{64})")


def write_snapshot(
    state_directory: Path, index: int, record_digest: str, content: Buffer, is_kept: Callable[[int], bool]
) -> None:
    """Store `content`, the whole state of the record at `index`, and delete the snapshots not `is_kept`."""
    directory = state_directory / SNAPSHOT_DIRECTORY_NAME
    directory.mkdir(exist_ok=True)
    path = directory / f"{index}-{record_digest}-{compute_digest(content)}"
    write_atomically(path, content)
    for other_path in set(directory.iterdir()) - {path}:
        if not ((match := _NAME_PATTERN.fullmatch(other_path.name)) and is_kept(int(match["index"]))):
            other_path.unlink()


def read_snapshot(
    state_directory: Path, indexes: Container[int], get_record_digest: Callable[[int], str]
) -> tuple[int, bytes] | None:
    """Return the log index and content of an intact snapshot of one of `indexes` of this history."""
    for path in (state_directory / SNAPSHOT_DIRECTORY_NAME).glob("*"):
        match = _NAME_PATTERN.fullmatch(path.name)
        if (
            match is not None
            and (index := int(match["index"])) in indexes
            and get_record_digest(index) == match["record"]
            and (content := _read_verified(path, match["content"])) is not None
        ):
            return index, content
    return None


def read_state_chain(
    state_directory: Path, records: Sequence[CommitRecord], round_number: int
) -> list[bytes] | None:
    """Return a snapshot and the deltas that lead to `round_number`, or None if one is missing or corrupt.

    `records` are the committed records of one run, from round 0 on. The replica may be running.
    """
    base_round = next(number for number in range(round_number, -1, -1) if records[number].is_snapshot)
    by_index = {record.log_index: record for record in records[base_round : round_number + 1]}
    snapshot = read_snapshot(state_directory, by_index, lambda index: compute_record_digest(by_index[index]))
    first_round, chain = (by_index[snapshot[0]].round + 1, [snapshot[1]]) if snapshot else (base_round, [])
    for record in records[first_round : round_number + 1]:
        content = read_stored_blob(state_directory, record.state)
        if content is None:
            return None
        chain.append(content)
    return chain


def read_stored_blob(state_directory: Path, digest: str) -> bytes | None:
    """Return the verified blob `digest`, or None if it is missing or corrupt."""
    path = state_directory / BLOB_DIRECTORY_NAME / digest
    if not path.exists():
        # The latest round may be staged only. It gets its files before the next write replaces it.
        with suppress(FileNotFoundError, DataUnavailableError, KeyError):
            return bytes(decode_write((state_directory / STAGED_FILE_NAME).read_bytes()).blobs[digest])
    return _read_verified(path, digest)


def _read_verified(path: Path, digest: str) -> bytes | None:
    with suppress(FileNotFoundError):
        if compute_digest(content := path.read_bytes()) == digest:
            return content
    return None
