"""Decides when an accepted connection gets its TLS handshake (journal/handshakes.md).

A handshake and the join after it take milliseconds of the event loop, so thousands of banks that connect at
once would starve the rounds and the servers' links.
"""

import asyncio
import math
import resource
import socket
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from fallowmere.concurrency import Signal, count_cores
from fallowmere.events import log_event
from fallowmere.transport.wire import PRIORITY_PROTOCOL

# A connection that has not begun its handshake this long after it was accepted is closed.
QUEUE_TIMEOUT_SECONDS = 20.0
# The last file descriptors are kept for files and for the servers' connections, and are held only briefly.
RESERVED_DESCRIPTOR_COUNT = 200
RESERVED_TIMEOUT_SECONDS = 1.0
# A ClientHello with a post-quantum key share has less than half of this.
_MAX_HELLO_BYTES = 4096
# A waiting connection is closed once it has sent this much. Its receive window would admit 2 MB.
_MAX_QUEUED_BYTES = 4 * _MAX_HELLO_BYTES
_TCP_ESTABLISHED = b"\x01"
# More threads would complete handshakes faster than one event loop serves the joins after them.
_MAX_THREAD_COUNT = 4
# A low estimate of a server's rate, and the shortest queue that a probe is told of.
_HANDSHAKES_PER_SECOND = 200
_MIN_REPORTED_COUNT = 20
# Each this many waiting connections add a handshake to an iteration, which their probes make long.
_HELLOS_PER_START, _MAX_START_COUNT = 100, 4
# A step's result is seen two iterations later, so the threads need a backlog to stay busy.
_STEPS_PER_THREAD = 8


class HandshakeThreads:
    """Computes the steps of handshakes on the cores that the event loop leaves. OpenSSL releases the GIL."""

    def __init__(self) -> None:
        self._thread_count = min(max(count_cores() - 1, 1), _MAX_THREAD_COUNT)
        self._executor = ThreadPoolExecutor(self._thread_count, "handshake")
        self._step_count = 0
        self._completions = Signal()

    async def run_step(self, step: Callable[[], None]) -> None:
        """Call `step` in a thread."""
        self._step_count += 1
        try:
            await asyncio.get_running_loop().run_in_executor(self._executor, step)
        finally:
            self._step_count -= 1
            self._completions.notify()

    async def wait_for_capacity(self) -> None:
        """Return once the threads have only a short backlog."""
        while self._step_count >= _STEPS_PER_THREAD * self._thread_count:
            await self._completions.next_change.wait()

    def close(self) -> None:
        """Let the threads exit."""
        self._executor.shutdown(wait=False, cancel_futures=True)


class HandshakeQueue:
    """Calls `start_handshake(connection, host)` for one or a few connections in each iteration of the loop.

    A ClientHello that offers `PRIORITY_PROTOCOL` goes first. That is not authenticated, and affects only the
    order. Of the others, the newest goes first, because the peer of an old one is about to give up.

    A peer that closes its direction without a byte is a probe. If many connections wait, its answer is one
    byte with the seconds that they may take. A bank can thus tell a busy server from a paused one.
    """

    def __init__(
        self,
        start_handshake: Callable[[socket.socket, str], None],
        wait_for_capacity: Callable[[], Awaitable[None]] | None = None,
    ) -> None:
        self._wait_for_capacity = wait_for_capacity
        self._start_handshake = start_handshake
        self._waiting: dict[socket.socket, tuple[str, asyncio.TimerHandle]] = {}
        self._priority_hellos: list[socket.socket] = []
        self._other_hellos: dict[socket.socket, None] = {}
        self._has_hellos = asyncio.Event()

    def add_connection(self, connection: socket.socket, host: str) -> None:
        """Take over `connection`. It costs no TLS state before its first byte; a bank's probe sends none."""
        loop = asyncio.get_running_loop()
        timeout_seconds = RESERVED_TIMEOUT_SECONDS if _is_reserved(connection) else QUEUE_TIMEOUT_SECONDS
        timer = loop.call_later(timeout_seconds, self._close_connection, connection)
        self._waiting[connection] = host, timer
        loop.add_reader(connection.fileno(), self._classify_connection, connection)

    async def start_handshakes(self) -> None:
        """Serve the queue until cancelled, and then close the connections that still wait."""
        try:
            while True:
                await self._has_hellos.wait()
                if self._wait_for_capacity:
                    await self._wait_for_capacity()
                for _ in range(min(1 + len(self._other_hellos) // _HELLOS_PER_START, _MAX_START_COUNT)):
                    self._start_next_handshake()
                await asyncio.sleep(0)
        finally:
            for connection in list(self._waiting):
                self._close_connection(connection)

    def _start_next_handshake(self) -> None:
        while self._priority_hellos or self._other_hellos:
            connection = (
                self._priority_hellos.pop(0) if self._priority_hellos else self._other_hellos.popitem()[0]
            )
            if connection not in self._waiting:
                continue
            if connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1) != _TCP_ESTABLISHED:
                # The peer has given up.
                self._close_connection(connection)
                continue
            host, timer = self._waiting.pop(connection)
            timer.cancel()
            asyncio.get_running_loop().remove_reader(connection.fileno())
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
            self._start_handshake(connection, host)
            return
        self._has_hellos.clear()

    def _classify_connection(self, connection: socket.socket) -> None:
        asyncio.get_running_loop().remove_reader(connection.fileno())
        hello = b""
        with suppress(OSError):
            hello = connection.recv(_MAX_HELLO_BYTES, socket.MSG_PEEK)
        if not hello:
            if (waiting_count := len(self._other_hellos)) >= _MIN_REPORTED_COUNT:
                seconds = min(math.ceil(waiting_count / _HANDSHAKES_PER_SECOND), QUEUE_TIMEOUT_SECONDS)
                with suppress(OSError):
                    connection.send(bytes([int(seconds)]))
            self._close_connection(connection)
            return
        if PRIORITY_PROTOCOL.encode() in hello:
            self._priority_hellos.append(connection)
        elif _is_reserved(connection):
            log_event("accept_failed", error="the process is near its limit of open files (`ulimit -n`)")
            self._close_connection(connection)
        else:
            self._other_hellos[connection] = None
        if connection in self._waiting:
            # The connection becomes readable again only if its peer leaves, or sends more than a ClientHello.
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, _MAX_QUEUED_BYTES)
            asyncio.get_running_loop().add_reader(connection.fileno(), self._close_connection, connection)
        self._has_hellos.set()

    def _close_connection(self, connection: socket.socket) -> None:
        _, timer = self._waiting.pop(connection)
        timer.cancel()
        self._other_hellos.pop(connection, None)
        asyncio.get_running_loop().remove_reader(connection.fileno())
        connection.close()


def _is_reserved(connection: socket.socket) -> bool:
    """Return whether `connection` has a reserved descriptor. The kernel assigns the lowest free one."""
    limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    return connection.fileno() >= limit - min(RESERVED_DESCRIPTOR_COUNT, limit // 4)
