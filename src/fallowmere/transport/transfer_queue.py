"""Orders the chunks of concurrent downloads and uploads (journal/fan-out.md, journal/fan-in.md)."""

import asyncio
import heapq
import itertools
from collections.abc import Awaitable, Callable
from functools import partial

MAX_SMALL_TRANSFER_BYTES = 400_000
# Each this many waiting transfers add a turn to an iteration, which other work may have made long.
WAITERS_PER_TURN = 32
MAX_TURN_COUNT = 8


class TransferQueue:
    """Gives a turn in each iteration of the event loop, or a few, to the oldest transfers that ask for one.

    The TLS work for a chunk of every bank in one iteration would block the loop, and interleaving the
    transfers would make them all end last. A transfer that waits for its socket does not ask, so it delays no
    other. Small transfers precede large ones, so a round's uploads do not wait for other banks' whole views.
    """

    def __init__(self) -> None:
        self._sequence_numbers = itertools.count()
        self._waiters: list[tuple[tuple[bool, int], asyncio.Future[None]]] = []

    def start_transfer(self, byte_count: int) -> Callable[[], Awaitable[None]]:
        """Return the function that a transfer of `byte_count` bytes awaits before each of its chunks."""
        priority = byte_count > MAX_SMALL_TRANSFER_BYTES, next(self._sequence_numbers)
        return partial(self._wait_for_turn, priority)

    async def _wait_for_turn(self, priority: tuple[bool, int]) -> None:
        loop = asyncio.get_running_loop()
        if not self._waiters:
            loop.call_soon(self._release_waiter)
        waiter = loop.create_future()
        heapq.heappush(self._waiters, (priority, waiter))
        await waiter

    def _release_waiter(self) -> None:
        for _ in range(min(1 + len(self._waiters) // WAITERS_PER_TURN, MAX_TURN_COUNT)):
            _, waiter = heapq.heappop(self._waiters)
            if not waiter.cancelled():
                waiter.set_result(None)
        if self._waiters:
            # This runs after the released transfer, which by then has asked again if it can.
            asyncio.get_running_loop().call_soon(self._release_waiter)
