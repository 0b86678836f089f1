"""Keeps a replica's mirror and commit log consistent with each other.

etcd holds only the latest commit record. Before the mirror moves on to the record of round N, the commit log
has every round before N. Whoever acknowledges a write therefore has the whole history. Round N itself enters
the log only once it is known to be on a majority, so the log never shows a round that could still be lost.
A verified record leaves the log only under the operator's override, and after the disk has been archived.
"""

import secrets
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from typing import NamedTuple, TypeVar

import msgspec

from fallowmere.concurrency import Signal, open_task_group
from fallowmere.hashing import Buffer, compute_digest
from fallowmere.replication.errors import (
    DamagedRecordError,
    DataUnavailableError,
    HistoryConflictError,
    PeerError,
)
from fallowmere.replication.log.divergence import extend_ancestry, has_new_override, lacks_led_generation
from fallowmere.replication.log.entry import LogEntry
from fallowmere.replication.log.index import LogTail
from fallowmere.replication.peers import Peers
from fallowmere.replication.ports import Environment, EtcdApi
from fallowmere.replication.reports import Ancestor, RecordId, ReplicaReport, Watermark
from fallowmere.replication.sync.inheritance import apply_resident, create_inheritance, hash_resident
from fallowmere.replication.writes import (
    ANCESTRY_KEY,
    DATA_PREFIX,
    EPOCH_KEY,
    GENERATION_KEY,
    HEAD_KEY,
    HISTORY_KEY,
    INHERITANCE_KEY,
    OWNER_KEY,
    REVOKED_PREFIX,
    Changes,
    Entries,
    StagedWrite,
    parse_revoked_serials,
)

EXPORT_BATCH_BYTES = 1 << 20
CONCURRENT_EXPORT_COUNT = 3
EXPORT_TIMEOUT_SECONDS = 10.0
PAGE_BYTES, MAX_PAGE_RECORD_COUNT = 2 << 20, 2048

_Value = TypeVar("_Value")


class Position(NamedTuple):
    """The epoch and the head at `watermark`, which the mirror has fsynced."""

    watermark: Watermark
    epoch: int
    head: LogEntry | None


class History:
    """The replicated state of one replica, apart from the blobs.

    Attributes:
        is_forced: The operator's override applies, until the replica serves.
        id: Changes with each generation that may lack acknowledged writes. Set when the replica catches up.
        resident_digests, is_copy: See `ReplicaReport`.
    """

    def __init__(self, environment: Environment, peers: Peers, signal: Signal) -> None:
        self.storage = environment.storage
        self.position = Position(Watermark(), 0, None)
        self.is_forced = False
        self.id = ""
        self.resident_digests: frozenset[str] = frozenset()
        self.is_copy = False
        self._name = environment.name
        self._unverified_digest: str | None = None
        self._is_archived = False
        self._resident_entries: Entries = {}
        self._revocations = environment.revocations
        self._peers = peers
        self._signal = signal

    @property
    def tail(self) -> LogTail:
        """The end of the commit log."""
        return self.storage.log.tail

    @property
    def verified_head(self) -> RecordId:
        """The last record of the log that cannot be a damaged line, and that the mirror has reached."""
        log, summary = self.storage.log, self.storage.state.summary
        tail = log.tail
        index = tail.index - (tail.digest == self._unverified_digest)
        if summary.is_log_ahead:
            index = min(index, summary.head.round)
        return RecordId(index, log.get_summary(index).digest) if index >= 0 else RecordId()

    @property
    def origin(self) -> str | None:
        """The digest of round 0, if the log has verified it."""
        return self.storage.log.get_summary(0).digest if self.verified_head.round >= 0 else None

    def list_forked_names(self) -> tuple[str, ...]:
        """Return the peers whose verified head differs from this replica's verified record of that round."""
        verified_index = self.verified_head.round
        return tuple(
            name
            for name, report in self._peers.reports.items()
            if report.verified_head.round <= verified_index
            and not self.storage.log.has_entry(*report.verified_head)
        )

    async def verify_tail(self) -> None:
        """Check the last line of the log against the mirror. Its successor verifies every other line."""
        digests = [self.storage.state.summary.head.digest]
        if (head := await self.read_mirrored_head()) is not None:
            digests += [head.digest, head.parent]
        self._unverified_digest = None if self.tail.digest in digests else self.tail.digest

    async def load_resident_digests(self) -> None:
        """Set `resident_digests`, unless the mirror is a copy of another replica's."""
        entries, staged = await self.storage.read_entries(""), self.storage.staged_write
        is_foreign = entries.get(OWNER_KEY) not in (None, self._name.encode())
        self.is_copy = is_foreign or self.storage.is_rolled_back
        if entries.get(OWNER_KEY) == self._name.encode():
            staged_digests = hash_resident(staged.changes if staged else {}).values()
            self.resident_digests = frozenset([*hash_resident(entries).values(), *staged_digests])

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

    async def wait_for_value(
        self, find_value: Callable[[Entries], _Value | None], is_mirrored: bool
    ) -> _Value:
        """See `Replica.wait_for_value`."""
        while True:
            entries, staged = self._resident_entries, self.storage.staged_write
            changes = staged.changes if staged and not is_mirrored else {}
            if (result := find_value(apply_resident(entries, changes))) is not None:
                return result
            while entries is self._resident_entries and staged is self.storage.staged_write:
                await self._signal.next_change.wait()

    async def read_mirrored_head(self) -> LogEntry | None:
        """Return the head in the mirror, which `position` lacks until the replica has caught up."""
        encoded = (await self.storage.read_entries(HEAD_KEY)).get(HEAD_KEY)
        return None if encoded is None else self.storage.codec.decode_entry(encoded)

    async def read_entry(self, index: int) -> LogEntry:
        """Return the committed entry at `index`."""
        # The log's thread extends a stream just before it moves the tail.
        if index < 0 or not self.storage.log.list_summaries(index, index + 1):
            raise DataUnavailableError(f"this replica has no committed entry at index {index}")
        if (entry := self.tail.entry) is not None and entry.index == index:
            return entry
        (encoded,) = await self.read_records(index, 1)
        return self.storage.codec.decode_entry(encoded)

    async def read_records(self, first_index: int, count: int) -> list[bytes]:
        """Return up to `count` encoded records from `first_index` on, after repairing damaged lines."""
        while True:
            try:
                return await self.storage.read_records(first_index, count)
            except DamagedRecordError as error:
                index, digest = error.index, self.storage.log.get_summary(error.index).digest
                if not await self.storage.repair_record(
                    index, (await self._fetch_records(index, index, digest))[0]
                ):
                    raise

    async def read_stream_head(self, stream: str) -> LogEntry | None:
        """Return the latest committed entry of `stream`, if it has one."""
        log = self.storage.log
        head_round = log.get_head_round(stream)
        return await self.read_entry(log.get_index(stream, head_round)) if head_round >= 0 else None

    async def read_chain(self, first_index: int, last_index: int, digest: str) -> list[bytes]:
        """Return one page of encoded records, if this replica's record of `last_index` is `digest`."""
        if not self.storage.log.has_entry(last_index, digest):
            raise DataUnavailableError(f"this replica has no record {digest} of round {last_index}")
        summaries = self.storage.log.list_summaries(
            first_index, min(last_index + 1, first_index + MAX_PAGE_RECORD_COUNT)
        )
        count = sum(summary.offset - summaries[0].offset < PAGE_BYTES for summary in summaries)
        try:
            return await self.storage.read_records(first_index, count)
        except DamagedRecordError as error:
            # The caller asks another replica for the damaged one.
            if error.index == first_index:
                raise
            return await self.storage.read_records(first_index, error.index - first_index)

    async def export_mirror(
        self,
        client: EtcdApi,
        generation: int,
        is_forced: bool,
        is_continuous: bool,
        reports: Sequence[ReplicaReport],
        replica_count: int,
    ) -> None:
        """Copy the mirror and its staged write, which may have been acknowledged, into an empty cluster.

        Args:
            reports: This replica's, and then those of the peers that have promised `generation`.
        """
        await self.storage.verify_entries()
        entries: dict[str, bytes | None] = {EPOCH_KEY: b"0", **await self.storage.read_entries("")}
        mirrored = dict(entries)
        if (staged := self.storage.staged_write) is not None:
            entries.update(staged.changes)
        for key in (GENERATION_KEY, OWNER_KEY):
            entries.pop(key, None)
        summary = self.storage.state.summary
        ancestor = Ancestor(generation, secrets.token_hex(8), summary.epoch, is_forced)
        entries[ANCESTRY_KEY] = msgspec.json.encode(extend_ancestry(summary.ancestry, ancestor))
        if not is_continuous:
            entries[HISTORY_KEY] = ancestor.id.encode()
            if inheritance := create_inheritance(mirrored, entries, reports, replica_count):
                entries[DATA_PREFIX + INHERITANCE_KEY] = msgspec.json.encode(
                    inheritance, order="deterministic"
                )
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
        is_staged = await self.storage.stage_write(write, encoded)
        self._signal.notify()
        return is_staged

    async def replace_entries(self, position: Position, entries: dict[str, bytes]) -> None:
        """Replace the mirror by `entries`, the content of etcd at `position`, after `log_ancestors`."""
        self._revocations.add(parse_revoked_serials(entries))
        await self.storage.replace_entries(position.watermark, {**entries, OWNER_KEY: self._name.encode()})
        self.resident_digests, self.is_copy = frozenset(), False
        self._unverified_digest, self._is_archived = None, False
        self.id = entries.get(HISTORY_KEY, b"").decode()
        self._resident_entries = apply_resident({}, entries)
        self.position = position
        self._signal.notify()

    async def apply_changes(self, position: Position, changes: Changes) -> None:
        """Move the mirror on to `position` by `changes`, after `log_ancestors`."""
        self._revocations.add(parse_revoked_serials(changes))
        await self.storage.apply_changes(position.watermark, changes)
        self._resident_entries = apply_resident(self._resident_entries, changes)
        self.position = position
        self._signal.notify()

    async def log_head(self, head: LogEntry) -> None:
        """Append `head`, which a majority has fsynced, unless the log already has it."""
        await self.storage.append_records([head.encoded])
        self._signal.notify()

    def is_head_confirmed(self) -> bool:
        """Return whether the log lacks only the mirrored head, which another replica reports as committed."""
        head = self.position.head
        return (
            head is not None
            and head.parent == self.tail.digest
            and any(report.head_digest == head.digest for report in self._peers.reports.values())
        )

    async def follow_commits(self) -> None:
        """Append the mirrored head to the log whenever another replica reports it as committed."""
        while True:
            await self._signal.wait_until(self.is_head_confirmed)
            assert self.position.head is not None
            await self.log_head(self.position.head)

    def is_overridden(self, ancestry: Sequence[Ancestor]) -> bool:
        """Return whether the operator has chosen the generation with `ancestry` over this disk's history."""
        return self.is_forced or has_new_override(ancestry, self.storage.state.summary)

    async def discard_abandoned_records(self, head: LogEntry | None, is_overridden: bool) -> None:
        """Discard the records beyond `head`, which only a damaged line or another history leaves."""
        if head is None or self.tail.index > head.index:
            await self._abandon_rounds(0 if head is None else head.index + 1, is_overridden)
        if head is not None and not self.storage.log.has_entry(head.index, head.digest):
            await self._truncate_log(head.index, is_overridden)

    async def archive_abandoned_writes(self, head: LogEntry | None, ancestry: Sequence[Ancestor]) -> None:
        """Archive the disk if the generation with `head` and `ancestry` may lack acknowledged writes of it.

        The log must have the ancestors of `head`.
        """
        summary = self.storage.state.summary
        is_head_kept = self.storage.log.has_entry(*summary.head) or (
            head is not None and head.digest == summary.head.digest
        )
        if lacks_led_generation(ancestry, summary) or (self.is_overridden(ancestry) and not is_head_kept):
            await self._write_archive()

    async def log_ancestors(
        self, head: LogEntry, previous: LogEntry | None, is_overridden: bool = False
    ) -> None:
        """Complete the log up to the parent of `head`. A leader builds only on committed rounds."""
        last_index, digest = head.index - 1, head.parent
        if digest is None or self.storage.log.has_entry(last_index, digest):
            return
        summary = self.storage.state.summary
        if self.tail.index <= summary.head.round < last_index and not summary.is_log_ahead:
            # A backup of this moment is complete, unlike one whose mirror is older than its other files.
            await self.storage.mark_log_ahead()
        if previous is not None and previous.digest == digest:
            await self.log_ancestors(previous, None, is_overridden)
            await self.log_head(previous)
        while not self.storage.log.has_entry(last_index, digest):
            tail = self.tail
            first_index = min(tail.index + 1, last_index)
            records = await self._fetch_records(first_index, last_index, digest)
            is_appended = await self.storage.append_records(records)
            if not is_appended and not self.storage.log.has_entry(first_index, compute_digest(records[0])):
                # They contradict the last record, which is therefore fetched too.
                await self._truncate_log(max(tail.index, 0), is_overridden)

    async def _truncate_log(self, record_count: int, is_overridden: bool) -> None:
        is_unverified = (record_count, self._unverified_digest) == (self.tail.index, self.tail.digest)
        if is_unverified and not is_overridden and record_count <= self.storage.state.summary.head.round:
            await self.storage.truncate_records(record_count)
        else:
            await self._abandon_rounds(record_count, is_overridden or is_unverified)

    async def _abandon_rounds(self, first_index: int, is_overridden: bool) -> None:
        if first_index > self.tail.index:
            return
        summary = self.storage.state.summary
        if not is_overridden and not (summary.is_log_ahead and first_index > summary.head.round):
            raise HistoryConflictError(
                f"this replica has committed round {self.tail.index}, which is not in the generation's "
                "history; move its state directory away, or abandon its rounds with --force-recovery"
            )
        await self._write_archive()
        await self.storage.truncate_records(first_index)

    async def _write_archive(self) -> None:
        if not self._is_archived:
            await self.storage.write_archive()
            self._is_archived = True

    async def _fetch_records(self, first_index: int, last_index: int, digest: str) -> list[bytes]:
        for name in self._peers.list_sources():
            with suppress(PeerError):
                async with self._peers.open_transfer(name) as peer:
                    return await peer.read_records(first_index, last_index, digest)
        raise DataUnavailableError(f"no reachable replica has the commit record of round {last_index}")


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
