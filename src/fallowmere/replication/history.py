"""Keeps a replica's mirror and commit log consistent with each other.

etcd holds only the latest commit record. Before the mirror moves on to the record of round N, the commit log
has every round before N. Whoever acknowledges a write therefore has the whole history. Round N itself enters
the log only once it is known to be on a majority, so the log never shows a round that could still be lost.
"""

from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple

from fallowmere.concurrency import Signal, open_task_group
from fallowmere.hashing import Buffer, compute_digest
from fallowmere.protocol.records import CommitRecord, decode_record
from fallowmere.replication.errors import DataUnavailableError, PeerError
from fallowmere.replication.peers import Peers
from fallowmere.replication.ports import Environment, EtcdApi
from fallowmere.replication.record_index import LogTail
from fallowmere.replication.reports import Watermark
from fallowmere.replication.writes import (
    DATA_PREFIX,
    EPOCH_KEY,
    GENERATION_KEY,
    HEAD_KEY,
    REVOKED_PREFIX,
    Changes,
    Head,
    StagedWrite,
    parse_revoked_serials,
)

EXPORT_BATCH_BYTES = 1 << 20
CONCURRENT_EXPORT_COUNT = 3
EXPORT_TIMEOUT_SECONDS = 30.0
RECORD_PAGE_COUNT = 128


class Position(NamedTuple):
    """The epoch and the head at `watermark`, which the mirror has fsynced."""

    watermark: Watermark
    epoch: int
    head: Head | None


class History:
    """The replicated state of one replica, apart from the blobs."""

    def __init__(self, environment: Environment, peers: Peers, signal: Signal) -> None:
        self.storage = environment.storage
        self.position = Position(Watermark(), 0, None)
        self._revocations = environment.revocations
        self._peers = peers
        self._signal = signal

    @property
    def tail(self) -> LogTail:
        """The end of the commit log."""
        return self.storage.index.tail

    async def load_revocations(self) -> None:
        """Refuse the certificates that this disk lists as revoked."""
        staged = self.storage.staged_write
        keys = [
            *await self.storage.read_entries(DATA_PREFIX + REVOKED_PREFIX),
            *(staged.changes if staged else ()),
        ]
        self._revocations.add(parse_revoked_serials(keys))

    async def promise_generation(self, generation: int) -> None:
        """Durably refuse the writes of every generation before `generation`."""
        await self.storage.promise_generation(generation)
        self._signal.notify()

    async def read_prefix(self, prefix: str) -> dict[str, bytes]:
        """Return the mirrored entries of `Leadership.write` whose keys start with `prefix`."""
        entries = await self.storage.read_entries(DATA_PREFIX + prefix)
        return {key.removeprefix(DATA_PREFIX): value for key, value in entries.items()}

    async def read_mirrored_head(self) -> Head | None:
        """Return the head in the mirror, which `position` lacks until the replica has caught up."""
        encoded = (await self.storage.read_entries(HEAD_KEY)).get(HEAD_KEY)
        return None if encoded is None else Head(encoded)

    async def read_record(self, round_number: int) -> CommitRecord:
        """Return the committed record of `round_number`."""
        if not 0 <= round_number <= self.tail.round:
            raise DataUnavailableError(f"this replica has no committed round {round_number}")
        (encoded,) = await self.storage.read_records(round_number, 1)
        return decode_record(encoded)

    async def read_chain(self, first_round: int, last_round: int, digest: str) -> list[bytes]:
        """Return one page of encoded records, if this replica's record of `last_round` is `digest`."""
        if not self.storage.index.has_record(last_round, digest):
            raise DataUnavailableError(f"this replica has no record {digest} of round {last_round}")
        count = min(last_round + 1 - first_round, RECORD_PAGE_COUNT)
        return await self.storage.read_records(first_round, count)

    async def export_mirror(self, client: EtcdApi, generation: int) -> None:
        """Copy the mirror and its staged write, which may have been acknowledged, into an empty cluster."""
        await self.storage.verify_entries()
        entries: dict[str, bytes | None] = {EPOCH_KEY: b"0", **await self.storage.read_entries("")}
        if (staged := self.storage.staged_write) is not None:
            entries.update(staged.changes)
        entries.pop(GENERATION_KEY, None)
        batches = _split_entries(entries)

        async def write_batches() -> None:
            for batch in batches:
                await client.write_changes(batch, EXPORT_TIMEOUT_SECONDS)

        async with open_task_group() as tasks:
            for _ in range(CONCURRENT_EXPORT_COUNT):
                tasks.create_task(write_batches())
        # Written last: it marks the copy as complete.
        await client.write_changes({GENERATION_KEY: b"%d" % generation}, EXPORT_TIMEOUT_SECONDS)

    async def stage_write(self, write: StagedWrite, encoded: Buffer) -> bool:
        """Fsync `write` if it directly follows the mirror, and return whether it does."""
        self._revocations.add(parse_revoked_serials(write.changes))
        return await self.storage.stage_write(write, encoded)

    async def replace_entries(self, position: Position, entries: dict[str, bytes]) -> None:
        """Replace the mirror by `entries`, the content of etcd at `position`, after `log_ancestors`."""
        self._revocations.add(parse_revoked_serials(entries))
        await self.storage.replace_entries(position.watermark, entries)
        self.position = position
        self._signal.notify()

    async def apply_changes(self, position: Position, changes: Changes) -> None:
        """Move the mirror on to `position` by `changes`, after `log_ancestors`."""
        self._revocations.add(parse_revoked_serials(changes))
        await self.storage.apply_changes(position.watermark, changes)
        self.position = position
        self._signal.notify()

    async def log_head(self, head: Head) -> None:
        """Append `head`, which a majority has fsynced, unless the log already has it."""
        await self.storage.append_records([head.encoded])
        self._signal.notify()

    async def follow_commits(self) -> None:
        """Append the mirrored head to the log whenever another replica reports it as committed."""

        def is_head_confirmed() -> bool:
            head = self.position.head
            return (
                head is not None
                and head.record.parent == self.tail.digest
                and any(report.head_digest == head.digest for report in self._peers.reports.values())
            )

        while True:
            await self._signal.wait_until(is_head_confirmed)
            assert self.position.head is not None
            await self.log_head(self.position.head)

    async def discard_abandoned_records(self, head: Head | None) -> None:
        """Discard the records beyond `head`, which only a damaged line or a forced recovery leaves."""
        is_logged = head is not None and self.storage.index.has_record(head.record.round, head.digest)
        await self.storage.truncate_records(0 if head is None else head.record.round + is_logged)

    async def log_ancestors(self, head: Head, previous: Head | None) -> None:
        """Complete the log up to the parent of `head`. A leader builds only on committed rounds."""
        last_round, digest = head.record.round - 1, head.record.parent
        if digest is None or self.storage.index.has_record(last_round, digest):
            return
        if previous is not None and previous.digest == digest:
            await self.log_ancestors(previous, None)
            await self.log_head(previous)
        while not self.storage.index.has_record(last_round, digest):
            tail = self.tail
            first_round = min(tail.round + 1, last_round)
            records = await self._fetch_records(first_round, last_round, digest)
            is_appended = await self.storage.append_records(records)
            if not is_appended and not self.storage.index.has_record(first_round, compute_digest(records[0])):
                # They contradict the last record, which is therefore fetched too.
                await self.storage.truncate_records(max(tail.round, 0))

    async def _fetch_records(self, first_round: int, last_round: int, digest: str) -> list[bytes]:
        for name in self._peers.list_sources():
            with suppress(PeerError):
                async with self._peers.open_transfer(name) as peer:
                    return await peer.read_records(first_round, last_round, digest)
        raise DataUnavailableError(f"no reachable replica has the commit record of round {last_round}")


def _split_entries(entries: Changes) -> Iterator[Changes]:
    batch: dict[str, bytes | None] = {}
    batch_bytes = 0
    for key, value in entries.items():
        if batch_bytes >= EXPORT_BATCH_BYTES:
            yield batch
            batch, batch_bytes = {}, 0
        batch[key] = value
        batch_bytes += len(key) + len(value or b"")
    yield batch
