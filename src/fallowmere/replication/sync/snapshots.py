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
# A replica with a new disk has no snapshot, and reads the deltas of the whole run.
MAX_DELTA_BYTES_IN_MEMORY = 128 << 20


class Snapshots:
    """Reads and compacts the chain of states of one replica."""

    def __init__(self, environment: Environment, blobs: Blobs, signal: Signal) -> None:
        self._storage = environment.storage
        self._compact_chain = environment.compact_chain
        self._blobs = blobs
        self._signal = signal
        self._snapshot_index = 0
        self._interval_rounds = MIN_SNAPSHOT_INTERVAL_ROUNDS

    async def read_chain(self, index: int) -> list[Buffer]:
        """Return a snapshot and the deltas that lead from it to the state at the committed `index`."""
        log = self._storage.log
        first_index = log.find_snapshot_index(index)
        chain: list[Buffer] = []
        if snapshot := await self._storage.read_snapshot(range(first_index, index + 1)):
            first_index, chain = snapshot[0] + 1, [snapshot[1]]
        digests = [entry.state for entry in log.list_summaries(first_index, index + 1)]
        for offset in range(0, len(digests), CONCURRENT_BLOB_COUNT):
            if sum(map(len, chain[1:])) > MAX_DELTA_BYTES_IN_MEMORY:
                chain = [await asyncio.to_thread(self._compact_chain, chain)]
            chain += await self._blobs.get_blobs(digests[offset : offset + CONCURRENT_BLOB_COUNT])
        return chain

    async def write_snapshots(self) -> None:
        """Write a snapshot whenever the deltas since the last one are about as large as it is."""
        await self._blobs.has_caught_up.wait()
        while True:
            await self._signal.wait_until(
                lambda: self._storage.log.tail.index >= self._snapshot_index + self._interval_rounds
            )
            self._snapshot_index = self._storage.log.tail.index
            if not self._storage.log.get_summary(self._snapshot_index).is_snapshot:
                with suppress(DataUnavailableError):
                    await self._write_snapshot(self._snapshot_index)

    async def _write_snapshot(self, index: int) -> None:
        chain = await self.read_chain(index)
        content = await asyncio.to_thread(self._compact_chain, chain)
        # The cost for each round then depends on the size of a delta, not on that of the state.
        delta_count = min(len(content) // len(chain[-1]), MAX_SNAPSHOT_INTERVAL_ROUNDS)
        self._interval_rounds = max(delta_count, MIN_SNAPSHOT_INTERVAL_ROUNDS)
        chain.clear()
        await self._storage.write_snapshot(index, content)
        log_event("snapshot_written", round=index, size=len(content))
