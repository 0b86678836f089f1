"""The hash chain of a replica's log entries, their streams, and the blobs that they retain. No I/O."""

import heapq
import sys
from array import array
from bisect import bisect_left
from collections import Counter, deque
from collections.abc import Iterable
from dataclasses import dataclass

from msgspec import Struct
from msgspec.structs import replace

from fallowmere.protocol.settings import RetentionSettings
from fallowmere.replication.errors import DataUnavailableError
from fallowmere.replication.log.entry import EntryCodec, LogEntry
from fallowmere.replication.log.expiries import Expiries

# The checkpoints leave out this many latest entries.
ACTIVE_ENTRY_COUNT = 1024
# The least `retention.finished_runs` of the release whose replicas expired streams without a write.
MIN_LEGACY_KEPT_COUNT = 2


class EntrySummary(Struct, frozen=True, array_like=True, gc=False):
    """A `LogEntry` without its body. It takes `size` bytes and a line feed from `offset` on.

    Attributes:
        expiring_blobs: Its served blobs that are not permanent, until they are released.
    """

    offset: int
    size: int
    digest: str
    stream: str
    round: int
    is_final: bool
    state: str
    is_snapshot: bool
    is_state_permanent: bool
    expiring_blobs: tuple[str, ...]
    permanent_blobs: tuple[str, ...]

    @property
    def blobs(self) -> tuple[str, ...]:
        """The digests of the blobs that it may still retain."""
        return (self.state, *self.expiring_blobs, *self.permanent_blobs)


@dataclass(frozen=True)
class LogTail:
    """The `index` and `digest` of the last entry of a log, and that `entry` if it has been read."""

    index: int = -1
    digest: str | None = None
    entry: LogEntry | None = None


class LogIndex:
    """The entries from index 0 on, which begin with `summaries`. One thread appends, and any may read.

    Attributes:
        expiries: Only the streams that it names lose their states.
        open_streams: The streams whose latest entry is not final.
        retained_blobs: How many entries keep each blob, oldest blob first. Copy it to iterate over it.
        released_blobs: The blobs that have left `retained_blobs`. One consumer may remove them.
    """

    def __init__(
        self, codec: EntryCodec, retention: RetentionSettings, summaries: Iterable[EntrySummary] = ()
    ) -> None:
        self.retained_blobs: Counter[str] = Counter()
        self.released_blobs: deque[str] = deque()
        self.byte_count = 0
        self.expiries = Expiries()
        self.open_streams: frozenset[str] = frozenset()
        self._codec = codec
        self._retention = retention
        self._summaries: list[EntrySummary] = []
        self._stream_indexes: dict[str, array[int]] = {}
        self._expired_streams: set[str] = set()
        for summary in summaries:
            self._append_summary(summary)
        self.tail = LogTail(len(self._summaries) - 1, self._summaries[-1].digest if self._summaries else None)

    def get_summary(self, index: int) -> EntrySummary:
        """Return the entry at `index`, which is at most that of the tail."""
        return self._summaries[index]

    def list_summaries(self, start: int, stop: int) -> list[EntrySummary]:
        """Return the entries from the index `start` up to `stop` or the tail, without `stop`."""
        return self._summaries[start : max(start, stop)]

    def has_entry(self, index: int, digest: str | None) -> bool:
        """Return whether the entry at `index` has `digest`. Index -1 has the digest None."""
        if index < 0:
            return digest is None
        return index <= self.tail.index and self._summaries[index].digest == digest

    def list_streams(self) -> list[str]:
        """Return the streams in the order of their first entries."""
        return list(self._stream_indexes)

    def list_recent_streams(self, count: int) -> list[str]:
        """Return up to `count` of the `open_streams`, the one with the latest entry first."""
        return heapq.nlargest(count, self.open_streams, key=lambda stream: self._stream_indexes[stream][-1])

    def get_head_round(self, stream: str) -> int:
        """Return the latest round of `stream`, or -1 if it has no entry."""
        return len(self._stream_indexes.get(stream, ())) - 1

    def get_head_digest(self, stream: str) -> str | None:
        """Return the digest of the latest entry of `stream`, if it has one."""
        indexes = self._stream_indexes.get(stream)
        return self._summaries[indexes[-1]].digest if indexes else None

    def get_index(self, stream: str, round_number: int) -> int:
        """Return the index of an entry of `stream`, or raise `DataUnavailableError`."""
        if not 0 <= round_number <= self.get_head_round(stream):
            raise DataUnavailableError(
                f"this replica has no committed round {round_number} of run {stream!r}"
            )
        return self._stream_indexes[stream][round_number]

    def list_state_chain(self, index: int, known_index: int = -1) -> list[int]:
        """Return the indexes, after `known_index`, of the snapshot and deltas of the state at `index`."""
        summary = self._summaries[index]
        indexes, chain = self._stream_indexes[summary.stream], []
        for round_number in range(summary.round, -1, -1):
            if (item := indexes[round_number]) <= known_index:
                break
            chain.append(item)
            if self._summaries[item].is_snapshot:
                break
        return chain[::-1]

    def list_dependencies(self, entry: LogEntry, known_index: int) -> list[str]:
        """Return the blobs of earlier entries that are needed to continue every open stream after `entry`.

        The log has the ancestors of `entry`. What the open streams needed at `known_index` is left out.
        """
        digests: list[str] = []
        for stream in sorted(self.open_streams | {entry.stream}):
            indexes = self._stream_indexes.get(stream, array("q"))
            if not (count := bisect_left(indexes, entry.index)):
                continue
            index = indexes[count - 1]
            head = self._summaries[index]
            if stream != entry.stream and index > known_index:
                digests += head.blobs
            if stream != entry.stream or not entry.is_snapshot:
                chain = self.list_state_chain(index, -1 if head.is_final else known_index)
                summaries = [self._summaries[item] for item in chain]
                optional = self.list_optional_blobs() if any(item.is_final for item in summaries) else set()
                digests += [item.state for item in summaries if item.state not in optional]
        return digests

    def list_current_blobs(self, stream_count: int) -> set[str]:
        """Return the served blobs of the tail, and of the heads of `stream_count` recent streams."""
        heads = (self._stream_indexes[stream][-1] for stream in self.list_recent_streams(stream_count))
        digests = {digest for index in heads for digest in self._summaries[index].expiring_blobs}
        return digests.union(self.tail.entry.served_blobs if self.tail.entry else ())

    def list_required_blobs(self) -> set[str]:
        """Return the blobs that no `[retention]` can have deleted."""
        digests: set[str] = set()
        for stream, (*indexes, head_index) in list(self._stream_indexes.items()):
            is_expired = stream in self._expired_streams
            for summary in map(self.get_summary, indexes):
                keeps_state = not is_expired and self._keeps_state(summary)
                digests.update(summary.permanent_blobs, [summary.state] * keeps_state)
            digests.update(self._summaries[head_index].blobs)
        return digests - self.list_optional_blobs()

    def list_expected_blobs(self) -> set[str]:
        """Return the blobs whose absence may be a loss of committed data: all but the earlier views."""
        states = (summary.state for summary in self.list_summaries(0, self.tail.index + 1))
        return self.list_required_blobs().union(filter(self.retained_blobs.__contains__, states))

    def list_optional_blobs(self) -> set[str]:
        """Return the states that an earlier release may have deleted on every replica, without a write.

        It expired a stream at each final entry, also one that the stream continues, once other streams had
        got final entries. A replica keeps and fetches these states, but does not report their absence.
        """
        final_rounds: dict[str, int] = {}
        expired_counts: dict[str, int] = {}
        for summary in self._summaries[: self.expiries.legacy_entry_count]:
            final_rounds.pop(summary.stream, None)
            if summary.is_final:
                final_rounds[summary.stream] = summary.round
            if len(final_rounds) > MIN_LEGACY_KEPT_COUNT:
                stream = next(iter(final_rounds))
                expired_counts[stream] = final_rounds.pop(stream)
        return {
            self._summaries[index].state
            for stream, count in expired_counts.items()
            for index in self._stream_indexes[stream][:count]
        }

    def extend_expiries(self, expiries: Expiries) -> None:
        """Release the states of the streams of `expiries`, which has all that `self.expiries` has."""
        self.expiries = expiries
        for stream in expiries.final_rounds:
            self._expire_stream(stream)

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
        self._append_summary(
            EntrySummary(
                offset=self.byte_count,
                size=len(entry.encoded),
                digest=entry.digest,
                stream=sys.intern(entry.stream),
                round=entry.round,
                is_final=entry.is_final,
                state=entry.state,
                is_snapshot=entry.is_snapshot,
                is_state_permanent=entry.is_state_permanent,
                expiring_blobs=tuple(
                    item for item in entry.served_blobs if item not in entry.permanent_blobs
                ),
                permanent_blobs=entry.permanent_blobs,
            )
        )
        self.tail = LogTail(entry.index, entry.digest, entry)

    def _append_summary(self, summary: EntrySummary) -> None:
        self._summaries.append(summary)
        self.byte_count += summary.size + 1
        for digest in summary.blobs:
            self.retained_blobs[digest] = self.retained_blobs.get(digest, 0) + 1
        if summary.round:
            self._stream_indexes[summary.stream].append(len(self._summaries) - 1)
        else:
            self._stream_indexes[summary.stream] = array("q", [len(self._summaries) - 1])
        if summary.is_final == (summary.stream in self.open_streams):
            self.open_streams ^= {summary.stream}
        expired_round = summary.round - self._retention.recent_rounds
        if expired_round >= 0 and not self._retention.is_retained(expired_round, summary.round):
            index = self._stream_indexes[summary.stream][expired_round]
            self._release_blobs(index, keeps_state=self._keeps_state(self._summaries[index]))
        self._expire_stream(summary.stream)

    def _expire_stream(self, stream: str) -> None:
        """If `stream` is expired and complete, keep only its permanent blobs and its final entry's."""
        final_round = self.expiries.final_rounds.get(stream)
        if stream in self._expired_streams or final_round != self.get_head_round(stream):
            return
        indexes = self._stream_indexes[stream]
        for index in indexes[:-1]:
            summary = self._summaries[index]
            is_recent = self._retention.is_retained(summary.round, len(indexes) - 1)
            self._release_blobs(index, keeps_state=not (is_recent or self._keeps_state(summary)))
        self._expired_streams.add(stream)

    def _keeps_state(self, summary: EntrySummary) -> bool:
        if summary.is_state_permanent:
            return True
        return not self._summaries[self.get_index(summary.stream, summary.round + 1)].is_snapshot

    def _release_blobs(self, index: int, keeps_state: bool) -> None:
        summary = self._summaries[index]
        for digest in summary.expiring_blobs + (() if keeps_state else (summary.state,)):
            self.retained_blobs[digest] -= 1
            if not self.retained_blobs[digest]:
                del self.retained_blobs[digest]
                self.released_blobs.append(digest)
        if summary.expiring_blobs:
            self._summaries[index] = replace(summary, expiring_blobs=())
