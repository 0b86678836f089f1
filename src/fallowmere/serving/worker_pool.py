"""Calls a function in forked processes, which share the model's pages (journal/scoring-speed.md).

Threads do not scale here: passing the GIL between the cores of a virtual machine takes longer than a kernel.
"""

import os
import pickle
import signal
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, suppress
from functools import partial
from itertools import chain, islice
from multiprocessing.connection import Connection, Pipe
from typing import Any, TypeVar

from threadpoolctl import ThreadpoolController

from fallowmere.client.child_processes import fork_child
from fallowmere.concurrency import count_cores
from fallowmere.memory import create_memory_file, tune_client_memory
from fallowmere.training.blas_threads import limit_blas_threads

# With more, one reader cannot supply them, and a bank's memory would exceed 1 GB.
MAX_WORKER_COUNT = 16
# These items load the kernels that the workers inherit, and a short job needs no worker.
LOCAL_ITEM_COUNT, LOCAL_SECONDS = 3, 0.3

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")


class _Channel:
    """One end of an exchange. The content is in a shared file, since a pipe blocks after every 64 kB."""

    def __init__(self, connection: Connection, descriptor: int) -> None:
        self.connection, self._descriptor = connection, descriptor

    def send_value(self, value: object) -> None:
        buffers: list[pickle.PickleBuffer] = []
        content = pickle.dumps(value, protocol=5, buffer_callback=buffers.append)
        sizes: list[int] = []
        for part in (memoryview(content), *(buffer.raw() for buffer in buffers)):
            if os.pwrite(self._descriptor, part, sum(sizes)) != len(part):
                raise OSError("the shared file is full")
            sizes.append(len(part))
        self.connection.send(sizes)

    def receive_value(self) -> Any:
        parts, offset = [], 0
        for size in self.connection.recv():
            parts.append(os.pread(self._descriptor, size, offset))
            offset += size
        return pickle.loads(parts[0], buffers=parts[1:])


def map_in_workers(
    function: Callable[[_Item], _Result],
    items: Iterable[_Item],
    forked_function: Callable[[Any], _Result] | None = None,
    pack_item: Callable[[_Item], Any] = lambda item: item,
) -> Iterator[_Result]:
    """Yield `function(item)` for each of `items` in order, or raise the first error.

    A worker calls `forked_function(pack_item(item))` instead, by default `function`. If that raises or the
    worker dies, this process calls `function`.
    """
    iterator, max_count = iter(items), min(count_cores(), MAX_WORKER_COUNT)
    earliest_fork_time = time.thread_time() + LOCAL_SECONDS
    for index, item in enumerate(iterator, 1):
        yield function(item)
        if index >= LOCAL_ITEM_COUNT and time.thread_time() >= earliest_fork_time and max_count > 1:
            break
    else:
        return
    if not (next_items := list(islice(iterator, 1))):
        return
    iterator = chain(next_items, iterator)
    pending: deque[tuple[_Channel, _Item]] = deque()

    def finish_item() -> _Result:
        channel, item = pending.popleft()
        with suppress(EOFError, OSError):
            if reply := channel.receive_value():
                result: _Result = reply[0]
                return result
        return function(item)

    with ExitStack() as stack:
        stack.enter_context(limit_blas_threads(ThreadpoolController()))
        # A worker keeps the pages that this process changes later. Forked together, workers share them.
        idle = [_start_worker(stack, forked_function or function) for _ in range(max_count)]
        while True:
            try:
                item = next(iterator)
            except StopIteration:
                break
            except Exception:
                # An error in an earlier row comes first.
                yield from (finish_item() for _ in range(len(pending)))
                raise
            if idle and not (pending and pending[0][0].connection.poll()):
                channel, results = idle.pop(), []
            else:
                channel, results = pending[0][0], [finish_item()]
            try:
                channel.send_value(pack_item(item))
            except OSError:
                channel.connection.close()
                channel = _start_worker(stack, forked_function or function)
                channel.send_value(pack_item(item))
            pending.append((channel, item))
            yield from results
        yield from (finish_item() for _ in range(len(pending)))


def _start_worker(stack: ExitStack, function: Callable[[Any], object]) -> _Channel:
    """Return the channel to a new worker, which ends with `stack`."""
    connection, child_connection = Pipe()
    stack.enter_context(connection)
    stack.callback(os.close, descriptor := create_memory_file("worker"))
    with child_connection:
        pid = fork_child(partial(_serve_items, connection, _Channel(child_connection, descriptor), function))
    stack.callback(_stop_worker, pid)
    return _Channel(connection, descriptor)


def _stop_worker(pid: int) -> None:
    # The caller's program may ignore SIGCHLD.
    with suppress(ProcessLookupError, ChildProcessError):
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, 0)


def _serve_items(parent_connection: Connection, channel: _Channel, function: Callable[[Any], object]) -> int:
    parent_connection.close()
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    tune_client_memory()
    with suppress(EOFError, OSError):
        while True:
            item, reply = channel.receive_value(), []
            with suppress(Exception):
                reply = [function(item)]
            channel.send_value(reply)
    return 0
