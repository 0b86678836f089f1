"""Orders the chunks of concurrent downloads and uploads (journal/fan-out.md, journal/fan-in.md)."""

import asyncio
import heapq
import itertools
from collections.abc import Awaitable, Callable
from functools import partial


class TransferQueue:
    """Gives one turn in each iteration of the event loop, to the oldest transfer that asks for one.

    The TLS work for a chunk of every bank in one iteration would block the loop, and interleaving the
    transfers would make them all end last. A transfer that waits for its socket does not ask, so it delays no
    other.
    """

    def __init__(self) -> None:
        self._sequence_numbers = itertools.count()
        self._waiters: list[tuple[int, asyncio.Future[None]]] = []

    def start_transfer(self) -> Callable[[], Awaitable[None]]:
        """Return the function that a new transfer awaits before each of its chunks."""
        return partial(self._wait_for_turn, next(self._sequence_numbers))

    async def _wait_for_turn(self, sequence_number: int) -> None:
        loop = asyncio.get_running_loop()
        if not self._waiters:
            loop.call_soon(self._release_waiter)
        waiter = loop.create_future()
        heapq.heappush(self._waiters, (sequence_number, waiter))
        await waiter

    def _release_waiter(self) -> None:
        _, waiter = heapq.heappop(self._waiters)
        if not waiter.cancelled():
            waiter.set_result(None)
        if self._waiters:
            # This runs after the released transfer, which by then has asked again if it can.
            asyncio.get_running_loop().call_soon(self._release_waiter)
