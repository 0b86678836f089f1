"""Settings of the allocator and the garbage collector that keep a node's latency steady."""

import ctypes
import gc

# The parameters of glibc's `mallopt`.
_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_M_MMAP_MAX = -4
_M_ARENA_MAX = -8

MAX_IDLE_HEAP_BYTES = 512 << 20
# A table is larger, so its rows of zeros occupy no memory.
MAX_CLIENT_HEAP_BLOCK_BYTES = 16 << 20


def tune_server_memory() -> None:
    """Prepare this process for rounds, once it has loaded its libraries (journal/server-memory.md)."""
    # Every round frees and allocates the same large buffers. By default each is mapped anew, and on a virtual
    # machine its page faults can take longer than the merge. One heap for all threads reuses the pages.
    libc = ctypes.CDLL(None)
    for parameter, value in ((_M_ARENA_MAX, 1), (_M_MMAP_MAX, 0), (_M_TRIM_THRESHOLD, MAX_IDLE_HEAP_BYTES)):
        libc.mallopt(parameter, value)
    # A full collection would block the event loop for over 100 ms to scan numba's modules.
    gc.freeze()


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
