"""Bounds the deltas that a new leader replays. Each replica compacts its own copy, off the round's path."""

import asyncio
from contextlib import suppress

from fallowmere.concurrency import Signal
from fallowmere.events import log_event
from fallowmere.hashing import Buffer
from fallowmere.replication.errors import DataUnavailableError
from fallowmere.replication.ports import Environment
from fallowmere.replication.sync.blobs import CONCURRENT_BLOB_COUNT, Blobs

MIN_SNAPSHOT_INTERVAL_ROUNDS = 32
MAX_SNAPSHOT_INTERVAL_ROUNDS = 512
# Only the streams with the latest entries have one. The others are paused or cancelled.
MAX_SNAPSHOT_COUNT = 8
# A replica with a new disk has no snapshot, and reads the deltas of the whole run.
MAX_DELTA_BYTES_IN_MEMORY = 128 << 20


class Snapshots:
    """Reads and compacts the chain of states of one replica."""

    def __init__(self, environment: Environment, blobs: Blobs, signal: Signal) -> None:
        self._storage = environment.storage
        self._compact_chain = environment.compact_chain
        self._blobs = blobs
        self._signal = signal
        self._due_rounds: dict[str, int] = {}

    async def read_chain(self, index: int) -> list[Buffer]:
        """Return a snapshot and the deltas that lead from it to the state at the committed `index`."""
        log = self._storage.log
        indexes = log.list_state_chain(index)
        chain: list[Buffer] = []
        if snapshot := await self._storage.read_snapshot(indexes):
            indexes, chain = indexes[indexes.index(snapshot[0]) + 1 :], [snapshot[1]]
        digests = [log.get_summary(item).state for item in indexes]
        for offset in range(0, len(digests), CONCURRENT_BLOB_COUNT):
            if sum(map(len, chain[1:])) > MAX_DELTA_BYTES_IN_MEMORY:
                chain = [await asyncio.to_thread(self._compact_chain, chain)]
            chain += await self._blobs.get_blobs(digests[offset : offset + CONCURRENT_BLOB_COUNT])
        return chain

    async def write_snapshots(self) -> None:
        """Write a stream's snapshot whenever its deltas since the last one are about as large as it is."""
        await self._blobs.has_caught_up.wait()
        examined_index = -1
        while True:
            while (log := self._storage.log).tail.index == examined_index:
                await self._signal.next_change.wait()
            examined_index, streams = log.tail.index, log.list_recent_streams(MAX_SNAPSHOT_COUNT)
            self._due_rounds = {
                item: self._due_rounds.get(item, MIN_SNAPSHOT_INTERVAL_ROUNDS) for item in streams
            }
            for stream in streams:
                if (head_round := log.get_head_round(stream)) >= self._due_rounds[stream]:
                    self._due_rounds[stream] = head_round + MIN_SNAPSHOT_INTERVAL_ROUNDS
                    with suppress(DataUnavailableError):
                        await self._write_snapshot(log.get_index(stream, head_round))

    async def _write_snapshot(self, index: int) -> None:
        log = self._storage.log
        if (summary := log.get_summary(index)).is_snapshot:
            return
        chain = await self.read_chain(index)
        content = await asyncio.to_thread(self._compact_chain, chain)
        # The cost for each round then depends on the size of a delta, not on that of the state.
        delta_count = min(len(content) // len(chain[-1]), MAX_SNAPSHOT_INTERVAL_ROUNDS)
        self._due_rounds[summary.stream] = summary.round + max(delta_count, MIN_SNAPSHOT_INTERVAL_ROUNDS)
        chain.clear()
        kept_streams = set(log.list_recent_streams(MAX_SNAPSHOT_COUNT)) - {summary.stream}
        await self._storage.write_snapshot(index, content, kept_streams)
        log_event("snapshot_written", round=summary.round, run_id=summary.stream, size=len(content))
