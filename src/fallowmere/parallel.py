"""Spreads the independent parts of one short computation, such as a merge, over the cores."""

import contextvars
import os
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from typing import TypeVar

# More threads would mostly wait for the GIL (journal/commit-sequence.md).
MAX_THREAD_COUNT = 4

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")


def map_in_parallel(function: Callable[[_Item], _Result], items: Iterable[_Item]) -> list[_Result]:
    """Return `function` of each item, under the caller's `np.errstate`. `function` must change nothing.

    The caller computes every item that no shared thread has begun, so it never waits behind another caller.
    """
    items, thread_count = list(items), min(len(os.sched_getaffinity(0)), MAX_THREAD_COUNT)
    if thread_count < 2 or len(items) < 2:
        return list(map(function, items))
    executor = _get_executor(os.getpid(), thread_count - 1)
    futures = [executor.submit(contextvars.copy_context().run, function, item) for item in items]
    results = {index: function(items[index]) for index, future in enumerate(futures) if future.cancel()}
    return [results[index] if index in results else future.result() for index, future in enumerate(futures)]


@cache
def _get_executor(process_id: int, thread_count: int) -> ThreadPoolExecutor:
    """A forked child has another `process_id`, and none of its parent's threads."""
    return ThreadPoolExecutor(thread_count, "parallel")
