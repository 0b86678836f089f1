"""Keeps a replica out of service while too few disks have the archive (journal/bounded-start.md).

A replica with a new disk serves before it has fetched the blobs of old runs. While all replicas serve, a
majority must have them, or else the loss of a minority of the disks would lose committed rounds. A disk with
a corrupt file counts as lacking them until it has verified all.
"""

import asyncio
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from fallowmere.concurrency import get_loop_time
from fallowmere.replication.log import index
from fallowmere.replication.peers import RETRY_SECONDS, Peers
from fallowmere.replication.ports import Storage
from fallowmere.replication.reports import Phase, ReplicaReport, get_majority
from fallowmere.replication.sync.archive_check import ArchiveCheck
from fallowmere.replication.sync.blobs import CONCURRENT_BLOB_COUNT, Blobs

# The peers are asked again after this many blobs.
STEP_BLOB_COUNT = 16 * CONCURRENT_BLOB_COUNT
# Peers may be starting a generation, or answer late. Commits wait this long before this replica serves.
PEER_START_SECONDS = 8.0


class ArchiveGate:
    """Tracks the archived blobs that this replica's disk lacked at its start, or that may be corrupt."""

    def __init__(self, storage: Storage, blobs: Blobs, archive_check: ArchiveCheck, peers: Peers) -> None:
        self._storage = storage
        self._blobs = blobs
        self._archive_check = archive_check
        self._peers = peers
        self._missing_digests: list[str] = []
        self._unread_digests: list[str] = []
        self._has_searched = False

    def lacks_blobs(self) -> bool:
        """Return `ReplicaReport.lacks_blobs`. It may lack some before its search, or if it lags."""
        return not self._has_searched or bool(self._count_archived() or self._blobs.count_missing())

    def find_missing_blobs(self) -> int:
        """Search the complete log for them, and return `_count_archived`."""
        retained_digests = list(self._storage.log.retained_blobs)
        self._missing_digests = list(filter(self._blobs.is_obtainable, retained_digests))
        if not self._has_searched:
            active_digests = self._storage.log.list_active_blobs()
            self._unread_digests = [item for item in retained_digests if item not in active_digests]
        self._has_searched = True
        return self._count_archived()

    async def wait_for_majority(self, on_delay: Callable[[str], None]) -> None:
        """Fetch the archive for as long as `is_archive_at_risk`, or is about to be."""
        deadline = get_loop_time() + PEER_START_SECONDS
        # Runs may end during the wait, so the log is searched again.
        while missing_count := self._count_archived() or self.find_missing_blobs():
            reports = await self._fetch_reports()
            if is_archive_at_risk(reports, len(self._peers.names) + 1):
                deadline = get_loop_time() + PEER_START_SECONDS
            elif get_loop_time() > deadline or not _may_be_at_risk(reports, len(self._peers.names) + 1):
                return
            on_delay("fetching the archive first, because no majority of the replicas has it")
            digests = self._missing_digests[-STEP_BLOB_COUNT:]
            await self._blobs.repair_blobs(filter(self._blobs.is_obtainable, digests))
            if self._count_suspect():
                await self._blobs.repair_blobs(self._unread_digests[-STEP_BLOB_COUNT:])
                del self._unread_digests[-STEP_BLOB_COUNT:]
            if self._count_archived() == missing_count:
                await asyncio.sleep(RETRY_SECONDS)

    async def _fetch_reports(self) -> list[ReplicaReport]:
        """Return the peers' reports. One that lags may not know yet of blobs that are archived here."""
        reports = await self._peers.fetch_reports(list(self._peers.reports))
        archived_index = self._storage.log.tail.index - index.ACTIVE_ENTRY_COUNT
        return [
            replace(item, lacks_blobs=item.lacks_blobs or item.head_round < archived_index)
            for item in reports
        ]

    def _count_archived(self) -> int:
        """Return a bound on the blobs that are missing or may be corrupt, which is 0 if there is none."""
        while self._missing_digests and not self._blobs.is_obtainable(self._missing_digests[-1]):
            self._missing_digests.pop()
        return len(self._missing_digests) + self._count_suspect()

    def _count_suspect(self) -> int:
        if self._archive_check.has_verified_blobs:
            self._unread_digests = []
        return len(self._unread_digests) if self._blobs.has_found_damage else 0


def is_archive_at_risk(peers: Sequence[ReplicaReport], replica_count: int) -> bool:
    """Return whether `peers` commit without this replica, and too few of them have the archive."""
    serving = [report for report in peers if report.phase is Phase.SERVING]
    return sum(not report.lacks_blobs for report in serving) < get_majority(replica_count) <= len(serving)


def _may_be_at_risk(peers: Sequence[ReplicaReport], replica_count: int) -> bool:
    """Return `is_archive_at_risk` for the time when all peers serve. An unreachable one may lack blobs."""
    return sum(not report.lacks_blobs for report in peers) < get_majority(replica_count) < replica_count
