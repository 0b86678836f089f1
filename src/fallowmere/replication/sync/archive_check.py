"""Verifies and repairs, once after each start, the records and blobs that the start has not read."""

import asyncio
from collections import deque

from fallowmere.concurrency import get_loop_time
from fallowmere.events import log_event
from fallowmere.replication.errors import DataUnavailableError
from fallowmere.replication.sync.blobs import CONCURRENT_BLOB_COUNT, Blobs
from fallowmere.replication.sync.history import History

# After each step the check pauses for this multiple of the step's time, which leaves the disk to the rounds.
PAUSE_FACTOR = 1.0
MAX_PAUSE_SECONDS = 1.0
# A commit waits while a page is read.
RECORD_PAGE_COUNT = 32
REPAIR_RETRY_SECONDS = 5.0


class ArchiveCheck:
    """The check of one replica."""

    def __init__(self, history: History, blobs: Blobs) -> None:
        self._history = history
        self._blobs = blobs
        self._digests: list[str] = []
        self._first_indexes = deque[int]()
        self._is_listed = False

    @property
    def remaining_count(self) -> int:
        """How many records and blobs are yet to be verified. It is an estimate until the check begins."""
        if not self._is_listed:
            return self._history.storage.unread_record_count + len(self._blobs.unverified_digests)
        return len(self._digests) + RECORD_PAGE_COUNT * len(self._first_indexes)

    @property
    def has_verified_blobs(self) -> bool:
        """Whether every archived blob has been read, and is intact or counts as missing."""
        return self._is_listed and not self._digests

    async def verify_archive(self) -> None:
        """Return when all is verified. A blob that no peer has is left to `Blobs.maintain_blobs`."""
        await self._blobs.has_caught_up.wait()
        self._digests, self._blobs.unverified_digests = self._blobs.unverified_digests, []
        self._first_indexes.extend(range(0, self._history.storage.unread_record_count, RECORD_PAGE_COUNT))
        self._is_listed = True
        if not self.remaining_count:
            return
        while self._digests:
            start_time = get_loop_time()
            await self._blobs.repair_blobs(self._digests[-CONCURRENT_BLOB_COUNT:])
            del self._digests[-CONCURRENT_BLOB_COUNT:]
            await _pause_after(start_time)
        while self._first_indexes:
            start_time = get_loop_time()
            try:
                await self._history.read_records(self._first_indexes[-1], RECORD_PAGE_COUNT)
            except DataUnavailableError:
                # No reachable peer has an intact copy at present. The other pages come first.
                self._first_indexes.rotate()
                await asyncio.sleep(REPAIR_RETRY_SECONDS)
            else:
                self._first_indexes.pop()
                await _pause_after(start_time)
        log_event("archive_verified")


async def _pause_after(start_time: float) -> None:
    await asyncio.sleep(min(PAUSE_FACTOR * (get_loop_time() - start_time), MAX_PAUSE_SECONDS))
