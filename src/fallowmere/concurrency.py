"""The concurrency building blocks that every process uses."""

import asyncio
import os
import select
import selectors
import signal
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, suppress
from typing import Any, TypeVar

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")

MAX_EVENTS_PER_ITERATION = 32


def count_cores() -> int:
    """Return the number of cores on which this process may run."""
    return len(os.sched_getaffinity(0))


def map_in_threads(function: Callable[[_Item], _Result], items: Iterable[_Item]) -> list[_Result]:
    """Return `function` of each item, with a thread for each core. Raise the first error in order."""
    with ThreadPoolExecutor(count_cores()) as executor:
        return list(executor.map(function, items))


def get_loop_time() -> float:
    """Return the monotonic clock of the running event loop, which a simulation can replace."""
    return asyncio.get_running_loop().time()


class Signal:
    """Wakes every task that waits for the next change. Take `next_change` before reading the state."""

    def __init__(self) -> None:
        self.next_change = asyncio.Event()

    def notify(self) -> None:
        """Announce a change."""
        self.next_change.set()
        self.next_change = asyncio.Event()

    async def wait_until(self, predicate: Callable[[], object], timeout_seconds: float | None = None) -> bool:
        """Wait until `predicate()` is true or `timeout_seconds` have passed, and return its last value."""
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                while not predicate():
                    await self.next_change.wait()
        return bool(predicate())


async def wait_for_event(event: asyncio.Event, timeout_seconds: float) -> bool:
    """Wait for `event` for at most `timeout_seconds`; return whether it is set."""
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_seconds):
            await event.wait()
    return event.is_set()


class _TrackingTaskGroup(asyncio.TaskGroup):
    def __init__(self) -> None:
        super().__init__()
        self.unfinished: set[asyncio.Task[Any]] = set()

    def create_task(self, *args: Any, **kwargs: Any) -> asyncio.Task[Any]:
        task = super().create_task(*args, **kwargs)
        self.unfinished.add(task)
        task.add_done_callback(self.unfinished.discard)
        return task


@asynccontextmanager
async def open_task_group() -> AsyncIterator[asyncio.TaskGroup]:
    """Yield a task group that raises its first failure as it is, not wrapped in an exception group.

    A cancellation from outside takes precedence over a failure, so a retry loop cannot swallow it.
    """
    owner = asyncio.current_task()
    assert owner is not None
    cancellation_count = owner.cancelling()
    try:
        async with _TrackingTaskGroup() as group:
            yield group
            # Before Python 3.13, a failure while the group itself waits leaves `cancelling()` one too high.
            while group.unfinished:
                await asyncio.wait(group.unfinished)
    except ExceptionGroup as failures:
        if owner.cancelling() > cancellation_count:
            raise asyncio.CancelledError from failures
        error = failures.exceptions[0]
        raise error from error.__cause__


class BoundedSelector(selectors.EpollSelector):
    """Reports only a few of the ready sockets. The kernel reports the others first in later iterations.

    Timers, and so heartbeats, then do not wait for thousands of connections that end at once.
    """

    def __init__(self) -> None:
        super().__init__()
        self._poller = select.epoll.fromfd(os.dup(self.fileno()))

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        """Return at most `MAX_EVENTS_PER_ITERATION` events. An error or a hangup counts as both kinds."""
        ready, keys = [], self.get_map()
        for descriptor, flags in self._poller.poll(timeout and max(timeout, 0), MAX_EVENTS_PER_ITERATION):
            if key := keys.get(descriptor):
                events = selectors.EVENT_READ if flags & ~select.EPOLLOUT else 0
                events |= selectors.EVENT_WRITE if flags & ~select.EPOLLIN else 0
                ready.append((key, events & key.events))
        return ready

    def close(self) -> None:
        """Close both descriptors of the epoll instance."""
        self._poller.close()
        super().close()


def run_until_terminated(main: Coroutine[Any, Any, None]) -> None:
    """Run `main`; SIGTERM and SIGINT cancel it, which counts as a normal exit."""

    async def run_main() -> None:
        task = asyncio.create_task(main)
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        with suppress(asyncio.CancelledError):
            await task

    with asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(BoundedSelector())) as runner:
        runner.run(run_main())
