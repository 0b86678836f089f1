"""Verifies and completes a replica's copy of the history before it serves (journal/bounded-start.md).

This disk may have held one of the two copies of a record or blob. Once the replica serves, another disk may
be lost.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from fallowmere.concurrency import get_loop_time
from fallowmere.events import log_event
from fallowmere.replication.errors import DamagedRecordError, DataUnavailableError
from fallowmere.replication.peers import RETRY_SECONDS, Peers
from fallowmere.replication.sync.blobs import UNDECIDED_TIMEOUT_SECONDS, Blobs, QuorumTest
from fallowmere.replication.sync.history import History

RECORD_PAGE_COUNT = 256
REPAIR_RETRY_SECONDS = 5.0


class ArchiveCheck:
    """The check of one replica."""

    def __init__(self, history: History, blobs: Blobs, peers: Peers) -> None:
        self._history = history
        self._storage = history.storage
        self._blobs = blobs
        self._peers = peers
        self._unread_record_count = history.storage.unread_record_count
        self._damaged_indexes: list[int] = []

    @property
    def remaining_count(self) -> int:
        """How many records and blobs are yet to be verified, or to be repaired in the case of records."""
        return self._unread_record_count + len(self._damaged_indexes) + self._blobs.unverified_count

    async def verify_files(self) -> None:
        """Read every blob, and every record that the log has loaded from its checkpoints."""
        await self._blobs.verify_files()
        index, stop = 0, self._unread_record_count
        while index < stop:
            try:
                index += len(await self._storage.read_records(index, min(RECORD_PAGE_COUNT, stop - index)))
            except DamagedRecordError as error:
                self._damaged_indexes.append(error.index)
                index = error.index + 1
            self._unread_record_count = stop - index

    async def restore_files(self, is_quorum: QuorumTest, on_delay: Callable[[str], None]) -> None:
        """Fetch each damaged record and missing blob, unless the peers that lack it pass `is_quorum`."""
        deadline = get_loop_time() + UNDECIDED_TIMEOUT_SECONDS
        while self._damaged_indexes:
            names = set(self._peers.list_sources())
            await self._repair_records_once()
            names.intersection_update(self._peers.list_sources())
            if not is_quorum(names, True):
                deadline = get_loop_time() + UNDECIDED_TIMEOUT_SECONDS
                on_delay(f"waiting for commit records from {', '.join(sorted({*self._peers.names} - names))}")
            elif get_loop_time() > deadline:
                break
            await asyncio.sleep(RETRY_SECONDS)
        await self._blobs.restore_retained_blobs(is_quorum, on_delay)
        if not self._damaged_indexes:
            log_event("archive_verified")

    async def repair_records(self) -> None:
        """Keep asking for the damaged records that no peer had when the replica began to serve."""
        await self._blobs.has_caught_up.wait()
        while self._damaged_indexes:
            await asyncio.sleep(REPAIR_RETRY_SECONDS)
            await self._repair_records_once()

    async def _repair_records_once(self) -> None:
        for index in list(self._damaged_indexes):
            with suppress(DataUnavailableError):
                await self._history.read_records(index, 1)
                self._damaged_indexes.remove(index)
