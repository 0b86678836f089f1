"""Decides when an accepted connection gets its TLS handshake (journal/handshakes.md).

A handshake and the join after it take milliseconds of the event loop, so thousands of banks that connect at
once would starve the rounds and the servers' links.
"""

import asyncio
import socket
from collections.abc import Callable
from contextlib import suppress

from fallowmere.transport.wire import PRIORITY_PROTOCOL

# A connection that has not begun its handshake this long after it was accepted is closed.
QUEUE_TIMEOUT_SECONDS = 20.0
# A ClientHello with a post-quantum key share has less than half of this.
_MAX_HELLO_BYTES = 4096
_TCP_ESTABLISHED = b"\x01"


class HandshakeQueue:
    """Calls `start_handshake(connection, host)` for one connection in each iteration of the event loop.

    A ClientHello that offers `PRIORITY_PROTOCOL` goes first. That is not authenticated, and affects only the
    order. Of the others, the newest goes first, because the peer of an old one is about to give up.
    """

    def __init__(self, start_handshake: Callable[[socket.socket, str], None]) -> None:
        self._start_handshake = start_handshake
        self._waiting: dict[socket.socket, tuple[str, asyncio.TimerHandle]] = {}
        self._priority_hellos: list[socket.socket] = []
        self._other_hellos: dict[socket.socket, None] = {}
        self._has_hellos = asyncio.Event()

    def add_connection(self, connection: socket.socket, host: str) -> None:
        """Take over `connection`. It costs no TLS state before its first byte; a bank's probe sends none."""
        loop = asyncio.get_running_loop()
        timer = loop.call_later(QUEUE_TIMEOUT_SECONDS, self._close_connection, connection)
        self._waiting[connection] = host, timer
        loop.add_reader(connection.fileno(), self._classify_connection, connection)

    async def start_handshakes(self) -> None:
        """Serve the queue until cancelled, and then close the connections that still wait."""
        try:
            while True:
                await self._has_hellos.wait()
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
            self._start_handshake(connection, host)
            return
        self._has_hellos.clear()

    def _classify_connection(self, connection: socket.socket) -> None:
        asyncio.get_running_loop().remove_reader(connection.fileno())
        hello = b""
        with suppress(OSError):
            hello = connection.recv(_MAX_HELLO_BYTES, socket.MSG_PEEK)
        if not hello:
            self._close_connection(connection)
            return
        if PRIORITY_PROTOCOL.encode() in hello:
            self._priority_hellos.append(connection)
        else:
            self._other_hellos[connection] = None
        self._has_hellos.set()

    def _close_connection(self, connection: socket.socket) -> None:
        _, timer = self._waiting.pop(connection)
        timer.cancel()
        self._other_hellos.pop(connection, None)
        asyncio.get_running_loop().remove_reader(connection.fileno())
        connection.close()
