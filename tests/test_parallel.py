"""`map_in_parallel` behaves like `map`, whether or not its threads are free."""

import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from fallowmere import parallel
from fallowmere.parallel import map_in_parallel


@pytest.fixture(autouse=True)
def executor(monkeypatch):
    monkeypatch.setattr(parallel.os, "sched_getaffinity", lambda _: {0, 1})
    with ThreadPoolExecutor(1) as executor:
        monkeypatch.setattr(parallel, "_get_executor", lambda *_: executor)
        yield executor


def test_threads_keep_the_order_and_the_callers_error_state():
    barrier = threading.Barrier(2)

    def describe_item(item):
        barrier.wait()
        return item, np.geterr()["over"]

    with np.errstate(over="ignore"):
        assert map_in_parallel(describe_item, "ab") == [("a", "ignore"), ("b", "ignore")]


def test_caller_does_not_wait_for_occupied_threads(executor):
    has_ended = threading.Event()
    executor.submit(has_ended.wait)
    try:
        assert map_in_parallel(abs, [-1, -2, 3]) == [1, 2, 3]
    finally:
        has_ended.set()


def test_error_reaches_the_caller():
    with pytest.raises(ZeroDivisionError):
        map_in_parallel(lambda item: 1 / item, [1, 0, 2])
