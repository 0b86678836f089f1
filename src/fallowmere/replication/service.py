"""What a replica answers to the other replicas: the serving side of `PeerApi`."""

from collections.abc import Callable

from fallowmere.concurrency import Signal
from fallowmere.hashing import Buffer
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.replication.health import HealthMonitor
from fallowmere.replication.peers import MIN_FAILURE_TIMEOUT_SECONDS, Peers
from fallowmere.replication.ports import Chunks
from fallowmere.replication.reports import Phase, ReplicaReport, Watermark
from fallowmere.replication.sync.blobs import Blobs
from fallowmere.replication.sync.history import History
from fallowmere.replication.sync.values import Values
from fallowmere.replication.writes import decode_write

WATERMARK_WAIT_SECONDS = 1.0


class PeerService:
    """The handlers of one running replica."""

    def __init__(
        self,
        history: History,
        blobs: Blobs,
        values: Values,
        peers: Peers,
        monitor: HealthMonitor,
        signal: Signal,
        get_report: Callable[[], ReplicaReport],
    ) -> None:
        self._history = history
        self._blobs = blobs
        self._values = values
        self._peers = peers
        self._monitor = monitor
        self._signal = signal
        self._get_report = get_report

    async def get_report(self) -> ReplicaReport:
        """Return this replica's report."""
        return self._get_report()

    async def promise_generation(self, generation: int) -> None:
        """Durably refuse the writes of earlier generations."""
        # With the seed's report at hand, this replica's report names the seed as soon as it has the promise.
        await self._signal.wait_until(
            lambda: any(report.promised_generation >= generation for report in self._peers.reports.values()),
            MIN_FAILURE_TIMEOUT_SECONDS,
        )
        await self._history.promise_generation(generation)

    async def wait_for_watermark(self, target: Watermark) -> bool:
        """Return whether this replica has caught up and, after a short wait, has fsynced `target`."""

        def is_reached() -> bool:
            report = self._get_report()
            is_same_generation = report.watermark.generation == target.generation
            return report.phase is Phase.SERVING and is_same_generation and report.watermark >= target

        return await self._signal.wait_until(is_reached, WATERMARK_WAIT_SECONDS)

    async def stage_write(self, chunks: Chunks) -> bool:
        """Fsync a write once the mirror has reached its base, and return whether that was possible."""
        with self._blobs.track_transfer(chunks) as tracked, self._monitor.transfers.measure() as sample:
            encoded = b"".join([chunk async for chunk in tracked])
            write = decode_write(encoded)
            self._blobs.hold_in_memory(write.blobs)
            self._values.hold_in_memory(write.changes)
            sample.is_representative = bool(write.blobs)
            self._blobs.waiting_bases.append(write.base)
        try:
            if not await self.wait_for_watermark(write.base):
                return False
        finally:
            self._blobs.waiting_bases.remove(write.base)
        await self._blobs.ensure_omitted_files(write)
        with self._monitor.disk_writes.measure() as sample:
            is_staged = await self._history.stage_write(write, encoded)
            sample.is_representative = is_staged and bool(write.blobs)
        return is_staged

    async def read_records(self, first_index: int, last_index: int, digest: str) -> list[bytes]:
        """Return one page of commit records."""
        return await self._history.read_chain(first_index, last_index, digest)

    async def store_blob(self, digest: str, index: int, chunks: Chunks) -> None:
        """Durably store a large blob of the next round."""
        if (phase := self._get_report().phase) is not Phase.SERVING:
            raise RefusalError(Reason.UNAVAILABLE, f"this replica is {phase}")
        with self._blobs.track_transfer(chunks) as tracked:
            await self._blobs.store_blob(digest, tracked, index)

    async def read_blob(self, digest: str) -> Buffer:
        """Return a verified blob. That is safe in every phase, because the digest defines it."""
        return await self._blobs.read_local_blob(digest)

    async def is_blob_lost(self, digest: str) -> bool:
        """Return whether no replica has the blob `digest`."""
        await self._blobs.search_blob(digest)
        return self._blobs.is_lost(digest)

    async def read_value(self, digest: str) -> bytes:
        """Return a value to which etcd refers."""
        return await self._values.read_local_value(digest)

    async def receive_probe(self, chunks: Chunks) -> None:
        """Discard `chunks`."""
        async for _ in chunks:
            pass
