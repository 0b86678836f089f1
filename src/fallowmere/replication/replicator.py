"""Sends one leader's writes and blobs to the disks of the replicas, and collects their acknowledgements."""

import asyncio
from collections.abc import Callable, Coroutine, Mapping
from contextlib import suppress
from typing import Any

from fallowmere.concurrency import Signal, get_loop_time, open_task_group
from fallowmere.hashing import Buffer
from fallowmere.replication.errors import PeerError
from fallowmere.replication.health import HealthMonitor
from fallowmere.replication.peers import RETRY_SECONDS, Peers
from fallowmere.replication.ports import Chunks
from fallowmere.replication.reports import Watermark
from fallowmere.replication.sync.blobs import Blobs
from fallowmere.replication.sync.history import History
from fallowmere.replication.writes import StagedWrite, encode_write, split_chunks

# Large blobs go to the fastest majority first. The other replicas get them from the leader only if that
# majority takes this multiple of its previous time, and otherwise from a follower (journal/fan-in.md).
HEDGE_TIME_FACTOR = 1.5
# After a stall, the previous time says little; the wait is never longer than a transfer at this rate.
MIN_HEDGE_BYTES_PER_SECOND = 50e6


class PendingWrite:
    """A write on its way to the replicas.

    Attributes:
        sent_names: The followers for which all its bytes have left this machine.
        failed_names: The followers to which its transfer has failed.
        staged_names: The replicas that have fsynced it as a staged write, fastest first.
    """

    def __init__(self, write: StagedWrite) -> None:
        self.write = write
        self.encoded = encode_write(write)
        self.sent_names: set[str] = set()
        self.failed_names: set[str] = set()
        self.staged_names: list[str] = []


class Replicator:
    """The transfers of one epoch. `start_task` runs a coroutine until it ends or the epoch does."""

    def __init__(
        self,
        name: str,
        history: History,
        blobs: Blobs,
        peers: Peers,
        monitor: HealthMonitor,
        signal: Signal,
        start_task: Callable[[Coroutine[Any, Any, None]], asyncio.Task[None]],
    ) -> None:
        self._name = name
        self._history = history
        self._blobs = blobs
        self._peers = peers
        self._monitor = monitor
        self._signal = signal
        self._start_task = start_task
        self._target = Watermark(history.position.watermark.generation, 0)
        self._peer_revisions = dict.fromkeys(peers.names, 0)
        self._latest: PendingWrite | None = None
        self._fastest_names = sorted(peers.reports, key=peers.get_current_round_trip)[: peers.required_count]
        self._store_seconds = 0.0
        self._late_transfers: list[asyncio.Task[None]] = []

    def start_senders(self) -> None:
        """Start the tasks that serve each follower, with one request of each kind at a time."""
        for name in self._peers.names:
            self._start_task(self._track_watermark(name))
            self._start_task(self._send_writes(name))

    def stage_write(self, write: StagedWrite) -> PendingWrite:
        """Start to fsync `write` on every replica."""
        pending = self._latest = PendingWrite(write)
        self._blobs.hold_in_memory(write.blobs)
        self._start_task(self._stage_locally(pending))
        self._signal.notify()
        return pending

    async def wait_until_sent(self, pending: PendingWrite) -> None:
        """Wait until the bytes of `pending` have left for a follower, or its transfers have failed.

        No acknowledgement can arrive within a round trip of that, so etcd's write loses no time.
        """

        def has_left() -> bool:
            serving_names = filter(self._peers.is_serving, self._peers.names)
            has_failed = bool(pending.failed_names) and pending.failed_names.issuperset(serving_names)
            return bool(pending.sent_names) or has_failed or not self._peers.names

        await self._signal.wait_until(has_left)

    def track_revision(self, revision: int) -> None:
        """Ask the followers to acknowledge `revision`, which etcd has accepted, once they mirror it."""
        self._target = Watermark(self._target.generation, revision)
        self._signal.notify()

    def list_holders(self, revision: int, pending: PendingWrite | None) -> list[str]:
        """Return the replicas that have fsynced `revision`, in their mirror or as the staged `pending`."""
        own = self._history.position.watermark
        revisions = {
            **self._peer_revisions,
            self._name: own.revision * (own.generation == self._target.generation),
        }
        names = {name for name, mirrored in revisions.items() if mirrored >= revision}
        # At another revision it follows a barrier, and a replica may have discarded or lost its staged copy.
        if pending is not None and revision == pending.write.base.revision + 1:
            names.update(pending.staged_names)
        return sorted(names)

    async def store_blobs(self, blobs: Mapping[str, Buffer], index: int) -> None:
        """Fsync large `blobs` on a majority. Transfers to the other replicas continue until the next call."""
        # A slow replica pins the buffers of one round at most. It fetches what it missed by itself.
        while self._late_transfers:
            self._late_transfers.pop().cancel()
        size = sum(memoryview(content).nbytes for content in blobs.values())
        hedge_seconds = min(HEDGE_TIME_FACTOR * self._store_seconds, size / MIN_HEDGE_BYTES_PER_SECOND)
        start_time = get_loop_time()
        stored_names: list[str] = []

        def has_majority() -> bool:
            return len(stored_names) >= self._peers.required_count

        async def send_until_stored(name: str) -> None:
            if self._is_redundant(name):
                await asyncio.sleep(hedge_seconds)
            while not has_majority():
                if self._peers.is_serving(name) and await self._send_blobs(name, blobs, index):
                    stored_names.append(name)
                    return
                await asyncio.sleep(RETRY_SECONDS)

        self._late_transfers = [self._start_task(send_until_stored(name)) for name in self._peers.names]
        async with open_task_group() as tasks:
            for digest, content in blobs.items():
                tasks.create_task(self._blobs.store_blob(digest, content, index))
        await self._signal.wait_until(has_majority)
        self._store_seconds = get_loop_time() - start_time
        self._fastest_names = stored_names[: self._peers.required_count]

    def _is_redundant(self, name: str) -> bool:
        return name not in self._fastest_names and all(map(self._peers.is_serving, self._fastest_names))

    async def _stage_locally(self, pending: PendingWrite) -> None:
        with self._monitor.disk_writes.measure() as sample:
            sample.is_representative = bool(pending.write.blobs)
            await self._signal.wait_until(lambda: self._history.position.watermark >= pending.write.base)
            await self._blobs.ensure_omitted_files(pending.write)
            if await self._history.stage_write(pending.write, pending.encoded):
                pending.staged_names.append(self._name)

    async def _send_writes(self, name: str) -> None:
        """Send the latest write. A follower that is too slow for one fetches its blobs by itself."""
        sent = None
        while True:
            while (pending := self._latest) is None or pending is sent or not self._peers.is_serving(name):
                await self._signal.next_change.wait()
            sent = pending
            if pending.write.blobs and self._is_redundant(name):
                await self._wait_for_fastest(pending)
            try:
                async with self._peers.open_transfer(name) as peer:
                    if await peer.stage_write(self._iterate_write(pending, name)):
                        pending.staged_names.append(name)
                pending.sent_names.add(name)
            except PeerError:
                pending.failed_names.add(name)
            follower_names = [item for item in pending.staged_names if item != self._name]
            if pending.write.blobs and len(follower_names) == self._peers.required_count:
                self._fastest_names = follower_names
            self._signal.notify()

    async def _wait_for_fastest(self, pending: PendingWrite) -> None:
        """Leave the link to the fastest majority until `pending` has left for it, unless that stalls."""
        await self._signal.wait_until(
            lambda: (pending.sent_names | pending.failed_names).issuperset(self._fastest_names),
            len(pending.encoded) * self._peers.required_count / MIN_HEDGE_BYTES_PER_SECOND,
        )

    async def _iterate_write(self, pending: PendingWrite, name: str) -> Chunks:
        yield pending.encoded
        pending.sent_names.add(name)
        self._signal.notify()

    async def _track_watermark(self, name: str) -> None:
        """Keep one request open to `name` while it is behind, however many writes are waiting."""
        while True:
            await self._signal.wait_until(
                lambda: self._peer_revisions[name] < self._target.revision and self._peers.is_serving(name)
            )
            await self._request_watermark(name, self._target)

    async def _request_watermark(self, name: str, target: Watermark) -> None:
        try:
            if await self._peers.call_peer(name, lambda peer: peer.wait_for_watermark(target)):
                self._peer_revisions[name] = target.revision
                self._signal.notify()
        except PeerError:
            await asyncio.sleep(RETRY_SECONDS)

    async def _send_blobs(self, name: str, blobs: Mapping[str, Buffer], index: int) -> bool:
        """Return whether `name` has fsynced all `blobs`."""
        with suppress(PeerError):
            async with self._peers.open_transfer(name) as peer, open_task_group() as tasks:
                for digest, content in blobs.items():
                    tasks.create_task(peer.store_blob(digest, index, split_chunks(content)))
            return True
        return False
