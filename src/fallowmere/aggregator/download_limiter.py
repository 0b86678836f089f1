"""Bounds the large downloads that share an aggregator's link (journal/edges-of-aggregation.md).

The kernel's buffers take megabytes for each connection, so the order of writes does not bound them. Hundreds
of them would all end last, and delay the heartbeats, the reports and the small views of the open round.
"""

import asyncio
from collections.abc import Callable

# Enough downloads to fill the link, and so few that other connections do not queue behind them.
CONCURRENT_DOWNLOAD_COUNT = 32


class DownloadLimiter:
    """A semaphore with `CONCURRENT_DOWNLOAD_COUNT` permits, which go to the oldest urgent waiter first."""

    def __init__(self) -> None:
        self._free_count = CONCURRENT_DOWNLOAD_COUNT
        self._waiters: dict[asyncio.Future[None], Callable[[], bool]] = {}

    async def acquire_permit(self, is_urgent: Callable[[], bool]) -> None:
        """Return with a permit. The result of `is_urgent` may change while this waits."""
        if self._free_count:
            self._free_count -= 1
            return
        waiter = asyncio.get_running_loop().create_future()
        self._waiters[waiter] = is_urgent
        try:
            await asyncio.shield(waiter)
        except asyncio.CancelledError:
            if self._waiters.pop(waiter, None) is None:
                self.release_permit()
            raise

    def release_permit(self) -> None:
        """Return the permit of an `acquire_permit`."""
        if not self._waiters:
            self._free_count += 1
            return
        waiter = max(self._waiters, key=lambda item: self._waiters[item]())
        del self._waiters[waiter]
        waiter.set_result(None)
