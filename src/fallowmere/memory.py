"""Files in memory, and settings of the allocator and the garbage collector that keep latency steady."""

import ctypes
import gc
import os
import sys
import time

# The parameters of glibc's `mallopt`.
_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_M_MMAP_MAX = -4
_M_ARENA_MAX = -8
_MFD_CLOEXEC = 1

MAX_IDLE_HEAP_BYTES = 512 << 20
# A table is larger, so its rows of zeros occupy no memory.
MAX_CLIENT_HEAP_BLOCK_BYTES = 16 << 20

# What survives a longer full collection is left out of the next ones.
MAX_COLLECTION_SECONDS = 0.01
# The allocated blocks of about 8,000 connections, or 300 MB.
MAX_FROZEN_GROWTH_BLOCKS = 4_000_000
# An ended run leaves cycles with few blocks but large arrays.
MAX_FROZEN_SECONDS = 600.0


class CollectionLimiter:
    """A callback of `gc` that keeps full collections short, however many connections a server holds.

    A frozen object is still freed by its reference count, but not if it dies in a cycle. All objects are
    therefore scanned again once the number of allocated blocks has grown enough (journal/handshakes.md),
    and after `MAX_FROZEN_SECONDS`.
    """

    def __init__(self) -> None:
        self._started_at, self._thawed_at = 0.0, time.monotonic()
        self._max_block_count = sys.getallocatedblocks() + MAX_FROZEN_GROWTH_BLOCKS
        self._is_thawed = False

    def __call__(self, phase: str, info: dict[str, int]) -> None:
        """Note the start or the stop of a collection."""
        if info["generation"] < 2:
            return
        if phase == "start":
            self._started_at = time.thread_time()
            is_overdue = time.monotonic() > self._thawed_at + MAX_FROZEN_SECONDS
            if is_overdue or sys.getallocatedblocks() > self._max_block_count:
                gc.unfreeze()
                self._is_thawed, self._thawed_at = True, time.monotonic()
            return
        if self._is_thawed:
            self._max_block_count = sys.getallocatedblocks() + MAX_FROZEN_GROWTH_BLOCKS
        if self._is_thawed or time.thread_time() > self._started_at + MAX_COLLECTION_SECONDS:
            gc.freeze()
        self._is_thawed = False


def tune_server_memory() -> None:
    """Prepare this process for rounds, once it has loaded its libraries (journal/server-memory.md)."""
    # Every round frees and allocates the same large buffers. By default each is mapped anew, and on a virtual
    # machine its page faults can take longer than the merge. One heap for all threads reuses the pages.
    libc = ctypes.CDLL(None)
    for parameter, value in ((_M_ARENA_MAX, 1), (_M_MMAP_MAX, 0), (_M_TRIM_THRESHOLD, MAX_IDLE_HEAP_BYTES)):
        libc.mallopt(parameter, value)
    # A full collection would block the event loop for over 100 ms to scan numba's modules.
    gc.freeze()
    # With the frozen objects left out, frequent full collections are the shorter ones.
    gc.set_threshold(*gc.get_threshold()[:2], 2)
    gc.callbacks.append(CollectionLimiter())


def tune_client_memory() -> None:
    """Let a bank's temporary arrays reuse their pages from round to round, until `trim_heap`."""
    libc = ctypes.CDLL(None)
    libc.mallopt(_M_ARENA_MAX, 1)
    libc.mallopt(_M_MMAP_THRESHOLD, MAX_CLIENT_HEAP_BLOCK_BYTES)
    libc.mallopt(_M_TRIM_THRESHOLD, MAX_IDLE_HEAP_BYTES)
    gc.freeze()


def trim_heap() -> None:
    """Return the free pages of the heap to the kernel."""
    ctypes.CDLL(None).malloc_trim(0)


def create_memory_file(name: str) -> int:
    """Return the descriptor of a new file in memory. conda's builds of Python lack `os.memfd_create`."""
    descriptor: int = ctypes.CDLL(None, use_errno=True).memfd_create(name.encode(), _MFD_CLOEXEC)
    if descriptor < 0:
        raise OSError(code := ctypes.get_errno(), os.strerror(code))
    return descriptor
