"""The hash chain of a replica's log entries, and the blobs that they retain. No I/O."""

import heapq
import sys
from array import array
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
    stream: str
    round: int
    state: str
    is_snapshot: bool
    is_state_permanent: bool
    expiring_blobs: tuple[str, ...]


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
        open_streams: The streams without a final entry.
        retained_blobs: How many entries keep each blob, oldest blob first. Copy it to iterate over it.
    """

    def __init__(self, codec: EntryCodec, retention: RetentionSettings, base: LogTail = _EMPTY_TAIL) -> None:
        self.first_index = base.index + 1
        self.tail = base
        self.retained_blobs: Counter[str] = Counter()
        self.byte_count = 0
        self.open_streams: frozenset[str] = frozenset()
        self._base = base
        self._codec = codec
        self._retention = retention
        self._summaries: list[EntrySummary] = []
        self._permanent_blobs: dict[int, tuple[str, ...]] = {}
        self._stream_indexes: dict[str, array[int]] = {}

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

    def list_streams(self) -> list[str]:
        """Return the streams in the order of their first entries."""
        return list(self._stream_indexes)

    def get_head_round(self, stream: str) -> int:
        """Return the latest round of `stream`, or -1 if it has no entry."""
        return len(self._stream_indexes.get(stream, ())) - 1

    def get_index(self, stream: str, round_number: int) -> int:
        """Return the index of an entry of `stream`, or raise `DataUnavailableError`."""
        if not 0 <= round_number <= self.get_head_round(stream):
            raise DataUnavailableError(
                f"this replica has no committed round {round_number} of run {stream!r}"
            )
        return self._stream_indexes[stream][round_number]

    def get_head_digest(self, stream: str) -> str | None:
        """Return the digest of the latest entry of `stream`, if it has one."""
        indexes = self._stream_indexes.get(stream)
        return self.get_summary(indexes[-1]).digest if indexes else None

    def list_recent_streams(self, count: int) -> list[str]:
        """Return up to `count` of the `open_streams`, the one with the latest entry first."""
        return heapq.nlargest(count, self.open_streams, key=lambda stream: self._stream_indexes[stream][-1])

    def list_current_blobs(self, stream_count: int) -> set[str]:
        """Return the served blobs of the tail, and of the heads of `stream_count` recent streams."""
        heads = (self._stream_indexes[stream][-1] for stream in self.list_recent_streams(stream_count))
        digests = {digest for index in heads for digest in self.get_summary(index).expiring_blobs}
        return digests.union(self.tail.entry.served_blobs if self.tail.entry else ())

    def list_state_chain(self, index: int) -> list[int]:
        """Return the indexes of the snapshot and the deltas that lead to the state at `index`."""
        summary = self.get_summary(index)
        indexes = self._stream_indexes[summary.stream][: summary.round + 1]
        base_round = next(
            number for number in range(summary.round, -1, -1) if self.get_summary(indexes[number]).is_snapshot
        )
        return list(indexes[base_round:])

    def list_dependencies(self, entry: LogEntry, known_index: int) -> list[str]:
        """Return the blobs that a replica needs for the heads of all streams, up to the parent of `entry`.

        It has what the heads at `known_index` need, and the log has the ancestors of `entry`.
        """
        digests: list[str] = []
        later_streams = {item.stream for item in self.list_summaries(known_index + 1, entry.index)}
        for stream in sorted(later_streams - ({entry.stream} if entry.is_snapshot else set())):
            index = next(item for item in reversed(self._stream_indexes[stream]) if item < entry.index)
            chain = self.list_state_chain(index)
            digests += [self.get_summary(item).state for item in chain if item > known_index]
            if stream != entry.stream:
                digests += [*self.get_summary(index).expiring_blobs, *self._permanent_blobs.get(index, ())]
        return digests

    def decode_successor(self, encoded: bytes) -> LogEntry | None:
        """Return the entry `encoded` if it is the next link of the chain."""
        try:
            entry = self._codec.decode_entry(encoded)
        except DataUnavailableError:
            return None
        return entry if self.is_successor(entry) else None

    def is_successor(self, entry: LogEntry) -> bool:
        """Return whether `entry` is the next link of both the log and its stream."""
        stream_head = (self.get_head_round(entry.stream), self.get_head_digest(entry.stream))
        is_next = (entry.index - 1, entry.parent) == (self.tail.index, self.tail.digest)
        return is_next and (entry.round - 1, entry.stream_parent) == stream_head

    def append_entry(self, entry: LogEntry) -> None:
        """Add `entry`, a result of `decode_successor`."""
        expiring_blobs = tuple(item for item in entry.served_blobs if item not in entry.permanent_blobs)
        position = (self.byte_count, len(entry.encoded), entry.digest, sys.intern(entry.stream), entry.round)
        state = (entry.state, entry.is_snapshot, entry.is_state_permanent)
        self._summaries.append(EntrySummary(*position, *state, expiring_blobs))
        self.byte_count += len(entry.encoded) + 1
        self.retained_blobs.update((entry.state, *expiring_blobs, *entry.permanent_blobs))
        if entry.permanent_blobs:
            self._permanent_blobs[entry.index] = entry.permanent_blobs
        self._stream_indexes.setdefault(entry.stream, array("q")).append(entry.index)
        if entry.is_final == (entry.stream in self.open_streams):
            self.open_streams ^= {entry.stream}
        expired_round = entry.round - self._retention.recent_rounds
        if expired_round >= 0 and not self._retention.is_retained(expired_round, entry.round):
            self._release_blobs(self.get_index(entry.stream, expired_round))
        self.tail = LogTail(entry.index, entry.digest, entry)

    def list_required_blobs(self) -> set[str]:
        """Return the blobs that are retained under any `[retention]`."""
        digests = {digest for blobs in list(self._permanent_blobs.values()) for digest in blobs}
        for *indexes, head_index in list(self._stream_indexes.values()):
            head = self.get_summary(head_index)
            digests.update(self.get_summary(index).state for index in filter(self._keeps_state, indexes))
            digests.update((head.state, *head.expiring_blobs))
        return digests

    def _get_offset(self, index: int) -> int:
        if index < self.first_index:
            raise CompactedError(f"entry {index} is compacted: the log begins at index {self.first_index}")
        return index - self.first_index

    def _keeps_state(self, index: int) -> bool:
        summary = self.get_summary(index)
        successor = self.get_summary(self.get_index(summary.stream, summary.round + 1))
        return summary.is_state_permanent or not successor.is_snapshot

    def _release_blobs(self, index: int) -> None:
        summary, keeps_state = self.get_summary(index), self._keeps_state(index)
        for digest in summary.expiring_blobs if keeps_state else (summary.state, *summary.expiring_blobs):
            self.retained_blobs[digest] -= 1
            if not self.retained_blobs[digest]:
                del self.retained_blobs[digest]
        self._summaries[self._get_offset(index)] = summary._replace(expiring_blobs=())
