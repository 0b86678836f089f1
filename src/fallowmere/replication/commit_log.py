"""`commits.jsonl`: one replica's copy of every committed record, one per line. Blocking I/O."""

import errno
import os
import sys
from collections.abc import Sequence
from itertools import islice, takewhile
from pathlib import Path

from fallowmere.errors import FallowmereError
from fallowmere.events import log_event
from fallowmere.files import sync_directory
from fallowmere.hashing import compute_digest
from fallowmere.protocol.records import CommitRecord, decode_record
from fallowmere.protocol.settings import RetentionSettings
from fallowmere.replication.checkpoints import Checkpoints
from fallowmere.replication.errors import DamagedRecordError
from fallowmere.replication.log.entry import EntryCodec, LogEntry
from fallowmere.replication.log.expiries import Expiries
from fallowmere.replication.log.index import EntrySummary, LogIndex, LogTail

COMMIT_FILE_NAME = "commits.jsonl"
DISCARDED_FILE_NAME = "commits.discarded"


def read_commits(state_directory: Path, offset: int = 0) -> tuple[list[CommitRecord], int]:
    """Return the records from byte `offset` on, and the offset at which to continue.

    The replica may be running: a missing file counts as empty, and an incomplete last line is left out.
    """
    try:
        with (state_directory / COMMIT_FILE_NAME).open("rb") as file:
            file.seek(offset)
            # The rest of an incomplete line may be written meanwhile, and would be read as another line.
            lines = list(takewhile(lambda line: line.endswith(b"\n"), file))
    except FileNotFoundError:
        return [], offset
    return [decode_record(line) for line in lines], offset + sum(map(len, lines))


def has_records(state_directory: Path) -> bool:
    """Return whether the commit log in `state_directory` has any content."""
    path = state_directory / COMMIT_FILE_NAME
    return path.exists() and path.stat().st_size > 0


class CommitLog:
    """A hash chain from index 0 on. Opening it discards the first damaged line that it reads, and the rest.

    One thread calls the methods. Any thread may read `index` and call `synchronize`.

    Attributes:
        unread_count: The number of leading records that were loaded from checkpoints, without reading them.

    Args:
        mirrored_index: The index of the mirror's entry, which is checksummed and has a known format.
        expiries: Those in the mirror.
    """

    def __init__(
        self,
        directory: Path,
        codec: EntryCodec,
        retention: RetentionSettings,
        mirrored_index: int = -1,
        expiries: Expiries | None = None,
    ) -> None:
        self._codec = codec
        self._mirrored_index = mirrored_index
        self._path = directory / COMMIT_FILE_NAME
        self._retention = retention
        self._file = self._path.open("a+b")
        self._checkpoints = Checkpoints(directory)
        self._synchronized_tail: LogTail | None = None
        sync_directory(directory)
        self._load_records(sys.maxsize, expiries or Expiries())

    def close(self) -> None:
        """Close the file, without the unwritten bytes that a full disk may have left in its buffer."""
        self._file.raw.close()

    def read_records(self, first_index: int, count: int) -> list[bytes]:
        """Return up to `count` verified, encoded records from `first_index` on.

        Raises:
            DamagedRecordError: One of the unread records is damaged, which `repair_record` can mend.
            OSError: A record that this process has read or written is damaged.
        """
        records = []
        for index, summary in enumerate(
            self.index.list_summaries(first_index, first_index + count), first_index
        ):
            if (encoded := self._read_line(summary)) is not None:
                records.append(encoded)
            elif index < self.unread_count:
                raise DamagedRecordError(index)
            else:
                raise OSError(errno.EIO, f"the record at offset {summary.offset} is corrupt", str(self._path))
        return records

    def repair_record(self, index: int, encoded: bytes) -> bool:
        """Durably overwrite the line at `index` by `encoded` if that is its record; return whether it is."""
        summary = self.index.get_summary(index)
        if compute_digest(encoded) != summary.digest:
            return False
        with self._path.open("r+b") as file:
            os.pwrite(file.fileno(), encoded + b"\n", summary.offset)
            os.fsync(file.fileno())
        log_event("record_repaired", index=index)
        return True

    def append_records(self, records: Sequence[bytes]) -> int:
        """Append the longest prefix of `records` that extends the chain, and return its length."""
        for appended_count, encoded in enumerate(records):
            if (entry := self.index.decode_successor(encoded)) is None:
                return appended_count
            self._file.write(encoded + b"\n")
            self._file.flush()
            self.index.append_entry(entry)
            self._checkpoints.write_due_checkpoints(self.index)
        return len(records)

    def is_durable(self, index: int) -> bool:
        """Return whether the records up to `index` are fsynced."""
        return self._synchronized_tail is not None and self._synchronized_tail.index >= index

    def synchronize(self) -> None:
        """Make the appended records durable."""
        if (tail := self.index.tail) is not self._synchronized_tail:
            os.fsync(self._file.fileno())
            self._synchronized_tail = tail

    def truncate(self, record_count: int) -> None:
        """Keep `record_count` records, and move the rest of the file to `commits.discarded`."""
        if record_count <= self.index.tail.index:
            self._load_records(record_count, self.index.expiries)

    def set_expiries(self, expiries: Expiries) -> None:
        """Apply the mirror's `expiries`. After a lost write they lack a stream, which is retained again."""
        if self.index.expiries.final_rounds.items() <= expiries.final_rounds.items():
            self.index.extend_expiries(expiries)
        else:
            self._load_records(sys.maxsize, expiries)

    def _read_line(self, summary: EntrySummary) -> bytes | None:
        """Return the record of `summary`, or None if its line is damaged."""
        line = os.pread(self._file.fileno(), summary.size + 1, summary.offset)
        return line[:-1] if line.endswith(b"\n") and compute_digest(line[:-1]) == summary.digest else None

    def _decode_line(self, index: LogIndex, line: bytes) -> LogEntry | None:
        """Return the record that follows `index`, or None if `line` is damaged."""
        try:
            return index.decode_successor(line[:-1]) if line.endswith(b"\n") else None
        except FallowmereError:
            # The format version never decreases within a run.
            if index.tail.index < self._mirrored_index:
                return None
            raise

    def _load_records(self, max_count: int, expiries: Expiries) -> None:
        summaries = self._checkpoints.load_summaries(
            max_count, lambda item: self._read_line(item) is not None
        )
        index = LogIndex(self._codec, self._retention, summaries)
        self._file.seek(index.byte_count)
        for line in islice(self._file, max_count - len(summaries)):
            if (entry := self._decode_line(index, line)) is None:
                break
            index.append_entry(entry)
        if index.tail.entry is None and summaries and (encoded := self._read_line(summaries[-1])):
            index.tail = LogTail(index.tail.index, index.tail.digest, self._codec.decode_entry(encoded))
        index.extend_expiries(expiries)
        self.index, self.unread_count = index, len(summaries)
        self._checkpoints.write_due_checkpoints(index)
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
