"""`commits.jsonl`: one replica's copy of every committed record, one per line. Blocking I/O."""

import errno
import os
from collections.abc import Sequence
from itertools import islice
from pathlib import Path

from fallowmere.errors import FallowmereError
from fallowmere.events import log_event
from fallowmere.files import sync_directory
from fallowmere.hashing import compute_digest
from fallowmere.protocol.records import CommitRecord, decode_record
from fallowmere.protocol.settings import RetentionSettings
from fallowmere.replication.log.entry import EntryCodec, LogEntry
from fallowmere.replication.log.index import LogIndex, LogTail

COMMIT_FILE_NAME = "commits.jsonl"
DISCARDED_FILE_NAME = "commits.discarded"


def read_commits(state_directory: Path, offset: int = 0) -> tuple[list[CommitRecord], int]:
    """Return the records from byte `offset` on, and the offset at which to continue.

    The replica may be running: a missing file counts as empty, and an incomplete last line is left out.
    """
    try:
        with (state_directory / COMMIT_FILE_NAME).open("rb") as file:
            file.seek(offset)
            lines = [line for line in file if line.endswith(b"\n")]
    except FileNotFoundError:
        return [], offset
    return [decode_record(line) for line in lines], offset + sum(map(len, lines))


def has_records(state_directory: Path) -> bool:
    """Return whether the commit log in `state_directory` has any content."""
    path = state_directory / COMMIT_FILE_NAME
    return path.exists() and path.stat().st_size > 0


class CommitLog:
    """A hash chain from round 0 on. Opening it discards whatever follows the first damaged line.

    One thread calls the methods. Any thread may read `index` and call `synchronize`.

    Args:
        mirrored_index: The index of the mirror's entry, which is checksummed and has a known format.
    """

    def __init__(
        self, directory: Path, codec: EntryCodec, retention: RetentionSettings, mirrored_index: int = -1
    ) -> None:
        self._codec = codec
        self._mirrored_index = mirrored_index
        self._path = directory / COMMIT_FILE_NAME
        self._retention = retention
        self._file = self._path.open("a+b")
        self._synchronized_tail: LogTail | None = None
        sync_directory(directory)
        self._load_records(None)

    def close(self) -> None:
        """Close the file, without the unwritten bytes that a full disk may have left in its buffer."""
        self._file.raw.close()

    def read_records(self, first_index: int, count: int) -> list[bytes]:
        """Return up to `count` verified, encoded records from `first_index` on."""
        records = []
        for entry in self.index.list_summaries(first_index, first_index + count):
            encoded = os.pread(self._file.fileno(), entry.size, entry.offset)
            if compute_digest(encoded) != entry.digest:
                raise OSError(errno.EIO, f"the record at offset {entry.offset} is corrupt", str(self._path))
            records.append(encoded)
        return records

    def append_records(self, records: Sequence[bytes]) -> int:
        """Append the longest prefix of `records` that extends the chain, and return its length."""
        for appended_count, encoded in enumerate(records):
            if (entry := self.index.decode_successor(encoded)) is None:
                return appended_count
            self._file.write(encoded + b"\n")
            self._file.flush()
            self.index.append_entry(entry)
        return len(records)

    def synchronize(self) -> None:
        """Make the appended records durable."""
        if (tail := self.index.tail) is not self._synchronized_tail:
            os.fsync(self._file.fileno())
            self._synchronized_tail = tail

    def truncate(self, record_count: int) -> None:
        """Keep `record_count` records, and move the rest of the file to `commits.discarded`."""
        if record_count <= self.index.tail.index:
            self._load_records(record_count)

    def _decode_line(self, index: LogIndex, line: bytes) -> LogEntry | None:
        """Return the record that follows `index`, or None if `line` is damaged."""
        try:
            return index.decode_successor(line[:-1]) if line.endswith(b"\n") else None
        except FallowmereError:
            # The format version never decreases within a run.
            if index.tail.index < self._mirrored_index:
                return None
            raise

    def _load_records(self, max_count: int | None) -> None:
        index = LogIndex(self._codec, self._retention)
        self._file.seek(0)
        for line in islice(self._file, max_count):
            if (entry := self._decode_line(index, line)) is None:
                break
            index.append_entry(entry)
        self.index = index
        self._file.seek(index.byte_count)
        if discarded := self._file.read():
            log_event(
                "commit_log_truncated", record_count=index.tail.index + 1, discarded_bytes=len(discarded)
            )
            with self._path.with_name(DISCARDED_FILE_NAME).open("ab") as discarded_file:
                discarded_file.write(discarded)
                discarded_file.flush()
                os.fsync(discarded_file.fileno())
            sync_directory(self._path.parent)
            self._file.truncate(index.byte_count)
        self.synchronize()
