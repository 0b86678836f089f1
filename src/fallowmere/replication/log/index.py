"""The hash chain of a replica's log entries, and the blobs that they retain. No I/O."""

from collections import Counter
from dataclasses import dataclass
from typing import NamedTuple

from fallowmere.protocol.settings import RetentionSettings
from fallowmere.replication.errors import CompactedError, DataUnavailableError
from fallowmere.replication.log.entry import EntryCodec, LogEntry


class EntrySummary(NamedTuple):
    """A `LogEntry` without its body. It takes `size` bytes and a line feed from `offset` on."""

    offset: int
    size: int
    digest: str
    state: str
    is_snapshot: bool
    is_state_permanent: bool
    served_blobs: tuple[str, ...]


@dataclass(frozen=True)
class LogTail:
    """The `index` and `digest` of the last entry of a log, and that `entry` unless it is compacted."""

    index: int = -1
    digest: str | None = None
    entry: LogEntry | None = None


_EMPTY_TAIL = LogTail()


class LogIndex:
    """The entries that follow `base`. Only grows. One thread appends, and any thread may read.

    Attributes:
        first_index: The entries before it are compacted.
        retained_blobs: How many entries keep each blob, oldest blob first. Copy it to iterate over it.
    """

    def __init__(self, codec: EntryCodec, retention: RetentionSettings, base: LogTail = _EMPTY_TAIL) -> None:
        self.first_index = base.index + 1
        self.tail = base
        self.retained_blobs: Counter[str] = Counter()
        self.byte_count = 0
        self._base = base
        self._codec = codec
        self._retention = retention
        self._summaries: list[EntrySummary] = []

    def get_summary(self, index: int) -> EntrySummary:
        """Return the entry at `index`, which is at most that of the tail."""
        return self._summaries[self._get_offset(index)]

    def list_summaries(self, start: int, stop: int) -> list[EntrySummary]:
        """Return the entries from the index `start` up to `stop` or the tail, without `stop`."""
        offset = self._get_offset(start)
        return self._summaries[offset : offset + max(stop - start, 0)]

    def has_entry(self, index: int, digest: str | None) -> bool:
        """Return whether the entry at `index` has `digest`. Index -1 has the digest None."""
        if index == self._base.index:
            return digest == self._base.digest
        return index <= self.tail.index and self.get_summary(index).digest == digest

    def find_snapshot_index(self, last_index: int) -> int:
        """Return the latest index up to `last_index` whose state blob is a snapshot."""
        return next(index for index in range(last_index, -1, -1) if self.get_summary(index).is_snapshot)

    def decode_successor(self, encoded: bytes) -> LogEntry | None:
        """Return the entry `encoded` if it is the next link of the chain."""
        try:
            entry = self._codec.decode_entry(encoded)
        except DataUnavailableError:
            return None
        return entry if (entry.index, entry.parent) == (self.tail.index + 1, self.tail.digest) else None

    def append_entry(self, entry: LogEntry) -> None:
        """Add `entry`, a result of `decode_successor`."""
        size, state = len(entry.encoded), (entry.state, entry.is_snapshot, entry.is_state_permanent)
        self._summaries.append(EntrySummary(self.byte_count, size, entry.digest, *state, entry.served_blobs))
        self.byte_count += size + 1
        self.retained_blobs.update(entry.blobs)
        expired_index = entry.index - self._retention.recent_rounds
        if expired_index >= self.first_index and not self._retention.is_retained(expired_index, entry.index):
            self._release_blobs(expired_index)
        self.tail = LogTail(entry.index, entry.digest, entry)

    def list_required_blobs(self) -> set[str]:
        """Return the blobs that are retained under any `[retention]`."""
        tail = self.tail
        indexes = filter(self._keeps_state, range(self.first_index, tail.index))
        return {
            *(self.get_summary(index).state for index in indexes),
            *(tail.entry.blobs if tail.entry else ()),
        }

    def _get_offset(self, index: int) -> int:
        if index < self.first_index:
            raise CompactedError(f"entry {index} is compacted: the log begins at index {self.first_index}")
        return index - self.first_index

    def _keeps_state(self, index: int) -> bool:
        summary, successor = self.list_summaries(index, index + 2)
        return summary.is_state_permanent or not successor.is_snapshot

    def _release_blobs(self, index: int) -> None:
        summary, keeps_state = self.get_summary(index), self._keeps_state(index)
        for digest in summary.served_blobs if keeps_state else (summary.state, *summary.served_blobs):
            self.retained_blobs[digest] -= 1
            if not self.retained_blobs[digest]:
                del self.retained_blobs[digest]
        self._summaries[self._get_offset(index)] = summary._replace(served_blobs=())
