"""The hash chain of a replica's commit records, and the blobs that they retain. No I/O."""

from collections import Counter
from typing import NamedTuple

import msgspec

from fallowmere.hashing import compute_digest
from fallowmere.protocol.records import CommitRecord, decode_record
from fallowmere.protocol.settings import RetentionSettings


class IndexEntry(NamedTuple):
    """One record, which takes `size` bytes and a line feed from `offset` on."""

    offset: int
    size: int
    digest: str
    state: str
    is_snapshot: bool
    is_state_permanent: bool
    client_blobs: tuple[str, ...]


class LogTail(NamedTuple):
    """A summary of the log.

    Attributes:
        record: The last record, whose digest is `digest`.
    """

    record: CommitRecord | None = None
    digest: str | None = None

    @property
    def round(self) -> int:
        """The round of the last record, or -1."""
        return -1 if self.record is None else self.record.round


class RecordIndex:
    """Only grows. One thread appends, and any thread may read.

    Attributes:
        retained_blobs: How many records keep each blob, oldest blob first. Copy it to iterate over it.
    """

    def __init__(self, retention: RetentionSettings) -> None:
        self.tail = LogTail()
        self.entries: list[IndexEntry] = []
        self.retained_blobs: Counter[str] = Counter()
        self.byte_count = 0
        self._retention = retention

    def has_record(self, round_number: int, digest: str | None) -> bool:
        """Return whether `round_number` has the record `digest`. Round -1 has the record None."""
        if round_number < 0:
            return digest is None
        return round_number <= self.tail.round and self.entries[round_number].digest == digest

    def find_base_round(self, round_number: int) -> int:
        """Return the latest round up to `round_number` whose state blob is a snapshot."""
        return next(index for index in range(round_number, -1, -1) if self.entries[index].is_snapshot)

    def decode_successor(self, encoded: bytes) -> CommitRecord | None:
        """Return the record `encoded` if it is the next link of the chain."""
        try:
            record = decode_record(encoded)
        except (msgspec.DecodeError, UnicodeDecodeError):
            return None
        return record if (record.round, record.parent) == (self.tail.round + 1, self.tail.digest) else None

    def append_record(self, record: CommitRecord, encoded: bytes) -> None:
        """Add the result `record` of `decode_successor(encoded)`."""
        digest = compute_digest(encoded)
        state = (record.state, record.is_snapshot, record.is_state_permanent)
        self.entries.append(IndexEntry(self.byte_count, len(encoded), digest, *state, record.client_blobs))
        self.byte_count += len(encoded) + 1
        self.retained_blobs.update(record.blobs)
        expired_round = record.round - self._retention.recent_rounds
        if expired_round >= 0 and not self._retention.is_retained(expired_round, record.round):
            self._release_blobs(expired_round)
        self.tail = LogTail(record, digest)

    def list_required_blobs(self) -> set[str]:
        """Return the blobs that are retained under any `[retention]`."""
        states = (self.entries[index].state for index in range(self.tail.round) if self._keeps_state(index))
        return {*states, *(self.tail.record.blobs if self.tail.record else ())}

    def _keeps_state(self, round_number: int) -> bool:
        entry, successor = self.entries[round_number : round_number + 2]
        return entry.is_state_permanent or not successor.is_snapshot

    def _release_blobs(self, round_number: int) -> None:
        entry, keeps_state = self.entries[round_number], self._keeps_state(round_number)
        for digest in entry.client_blobs if keeps_state else (entry.state, *entry.client_blobs):
            self.retained_blobs[digest] -= 1
            if not self.retained_blobs[digest]:
                del self.retained_blobs[digest]
        self.entries[round_number] = entry._replace(client_blobs=())
