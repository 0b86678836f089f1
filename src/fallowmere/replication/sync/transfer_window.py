"""Limits how many blobs a replica downloads at a time.

A long link needs many downloads at once. On a link of low rate they would take nearly all of it from the
commits and the polls, because TCP shares a link equally between connections.
"""

from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from fallowmere.concurrency import Signal, get_loop_time
from fallowmere.protocol.timeouts import compute_timeout

# A distant replica must fetch the blobs of a round trip's commits in one round trip.
MIN_TRANSFER_COUNT, INITIAL_TRANSFER_COUNT, MAX_TRANSFER_COUNT = 2, 8, 32
# A download that takes longer shows that the link is full.
MIN_CONGESTED_SECONDS = 0.5
# The handshakes, the request and TCP's slow start.
TRANSFER_ROUND_TRIP_COUNT = 5


class TransferWindow:
    """Allows one more download after each fast one, and one less after each slow one."""

    def __init__(self) -> None:
        self._max_count = INITIAL_TRANSFER_COUNT
        self._running: set[object] = set()
        self._changes = Signal()

    @asynccontextmanager
    async def open_slot(self, get_round_trip: Callable[[], float]) -> AsyncIterator[Callable[[], None]]:
        """Wait for a free slot. Yield the function that frees it early, once the last byte has arrived."""
        await self._changes.wait_until(lambda: len(self._running) < self._max_count)
        token, start_time = object(), get_loop_time()

        def free_slot() -> None:
            if token in self._running:
                self._running.remove(token)
                expected_seconds = TRANSFER_ROUND_TRIP_COUNT * get_round_trip()
                limit_seconds = compute_timeout(MIN_CONGESTED_SECONDS, expected_seconds)
                step = -1 if get_loop_time() - start_time > limit_seconds else 1
                self._max_count = min(max(self._max_count + step, MIN_TRANSFER_COUNT), MAX_TRANSFER_COUNT)
                self._changes.notify()

        self._running.add(token)
        try:
            yield free_slot
        finally:
            free_slot()
