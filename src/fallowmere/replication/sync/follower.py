"""Copies what the local etcd member holds to the replica's disk.

The mirror moves on to a commit record only once its blobs, and the chain of states that it builds on, are on
this disk. Every state directory is therefore a complete copy of the run at some revision.
"""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import aclosing

from fallowmere.concurrency import Signal, open_task_group
from fallowmere.events import log_event
from fallowmere.replication.errors import DataUnavailableError, EtcdError, SupersededError, WatchGapError
from fallowmere.replication.log.entry import LogEntry
from fallowmere.replication.peers import RETRY_SECONDS
from fallowmere.replication.ports import EtcdApi
from fallowmere.replication.reports import Ancestor, Watermark
from fallowmere.replication.sync.blobs import Blobs
from fallowmere.replication.sync.history import History, Position
from fallowmere.replication.sync.values import Values
from fallowmere.replication.writes import (
    ANCESTRY_KEY,
    BARRIER_KEY,
    EPOCH_KEY,
    GENERATION_KEY,
    HEAD_KEY,
    Changes,
    decode_ancestry,
)

BARRIER_TIMEOUT_SECONDS = 2.0
MAX_BATCH_REVISION_COUNT = 512


class Follower:
    """Follows the member of `client`, which belongs to `generation`. `on_delay` gets each reason to wait.

    Attributes:
        is_blocked: etcd has a commit record or a reference whose data no reachable replica has.
    """

    def __init__(
        self,
        client: EtcdApi,
        generation: int,
        history: History,
        blobs: Blobs,
        values: Values,
        on_delay: Callable[[str], None],
    ) -> None:
        self.is_blocked = False
        self._client = client
        self._generation = generation
        self._history = history
        self._decode_entry = history.storage.codec.decode_entry
        self._blobs = blobs
        self._values = values
        self._on_delay = on_delay

    async def catch_up(self) -> None:
        """Load every write that this replica may have acknowledged before its start."""
        # A write that an earlier process staged may still be on its way to etcd. Behind the barrier it gets
        # another revision than it was staged for, and the leader then does not count that acknowledgement.
        await self._client.write_changes({BARRIER_KEY: b""}, BARRIER_TIMEOUT_SECONDS)
        await self._load_entries(is_first_load=True)

    async def follow_changes(self) -> None:
        """Apply each change after `catch_up`, until the member fails."""
        while True:
            try:
                await self._apply_watch()
            except (DataUnavailableError, WatchGapError) as error:
                log_event("mirror_reloading", cause=str(error))
            await self._load_entries(is_first_load=False)

    async def _apply_watch(self) -> None:
        """Apply all pending revisions as one batch, so that fetching their data takes a few round trips."""
        pending: list[tuple[int, Changes]] = []
        changes = Signal()

        async def read_revisions() -> None:
            async with aclosing(self._client.watch_all(self._history.position.watermark.revision)) as batches:
                async for batch in batches:
                    pending.extend(batch)
                    changes.notify()
                    await changes.wait_until(lambda: len(pending) < MAX_BATCH_REVISION_COUNT)

        reader = asyncio.create_task(read_revisions())
        # A failed watch must not interrupt a batch, whose disk writes would go on.
        reader.add_done_callback(lambda _: changes.notify())
        try:
            while await changes.wait_until(lambda: pending or reader.done()) and pending:
                batch = pending.copy()
                pending.clear()
                changes.notify()
                await self._apply_batch(batch)
            await reader
        finally:
            reader.cancel()
            await asyncio.gather(reader, return_exceptions=True)

    async def _load_entries(self, is_first_load: bool) -> None:
        """Catch up with a linearizable read of all keys."""
        while True:
            revision, entries = await self._client.read_all()
            if (generation := entries.get(GENERATION_KEY)) != b"%d" % self._generation:
                raise EtcdError(f"etcd has generation {generation!r}, expected {self._generation}")
            ancestry = decode_ancestry(entries.get(ANCESTRY_KEY))
            await self._check_generation_number(ancestry)
            watermark = Watermark(self._generation, revision)
            if watermark < (mirrored := self._history.storage.state.watermark):
                raise EtcdError(f"etcd answered a read at {watermark}, and the mirror is at {mirrored}")
            head = self._decode_entry(entries[HEAD_KEY]) if HEAD_KEY in entries else None
            is_overridden = is_first_load and self._history.is_overridden(ancestry)
            if is_first_load:
                await self._history.discard_abandoned_records(head, is_overridden)
            try:
                entries = await self._values.resolve_references(entries, is_live=False)
                if head is not None:
                    previous = await self._history.read_mirrored_head()
                    await self._history.log_ancestors(head, previous, is_overridden)
                    # A starting replica fetches its whole archive before it serves.
                    mirrored_index = head.index if is_first_load else previous.index if previous else -1
                    await self._blobs.ensure_chain(head, -1, mirrored_index)
                    await self._blobs.verify_blobs(head)
            except DataUnavailableError as error:
                self.is_blocked = True
                self._on_delay(str(error))
                await asyncio.sleep(RETRY_SECONDS)
            else:
                await self._history.archive_abandoned_writes(head, ancestry)
                await self._blobs.store_staged_blobs()
                await self._history.replace_entries(
                    Position(watermark, int(entries[EPOCH_KEY]), head), entries
                )
                self.is_blocked = False
                return

    async def _check_generation_number(self, ancestry: tuple[Ancestor, ...]) -> None:
        """Make the replicas start the next generation if the mirror has another one with the same number."""
        state = self._history.storage.state
        if state.watermark.generation == self._generation and state.summary.ancestry != ancestry:
            await self._history.promise_generation(max(self._generation + 1, state.promised_generation))
            raise SupersededError(f"the mirror has generation {self._generation} of another history")

    async def _apply_batch(self, batch: Sequence[tuple[int, Changes]]) -> None:
        watermark, epoch, head = self._history.position
        revision, known_index = watermark.revision, -1 if head is None else head.index
        final_values: dict[str, bytes | None] = {}
        for next_revision, changes in batch:
            # The watch covers all keys, and every revision changes at least one.
            if next_revision != revision + 1:
                raise WatchGapError(f"the watch delivered revision {next_revision}, expected {revision + 1}")
            revision = next_revision
            final_values.update(changes)
            if (encoded := changes.get(HEAD_KEY)) is not None:
                previous, head = head, self._decode_entry(encoded)
                await self._history.log_ancestors(head, previous)
        async with open_task_group() as tasks:
            if head is not None and HEAD_KEY in final_values:
                tasks.create_task(self._store_chain(head, known_index))
            final_values = await self._values.resolve_references(final_values, is_live=True)
        await self._blobs.store_staged_blobs()
        epoch = int(final_values.get(EPOCH_KEY) or epoch)
        position = Position(Watermark(self._generation, revision), epoch, head)
        await self._history.apply_changes(position, final_values)

    async def _store_chain(self, head: LogEntry, known_index: int) -> None:
        await self._blobs.wait_for_leader_transfer(head)
        await self._blobs.ensure_chain(head, known_index, known_index)
