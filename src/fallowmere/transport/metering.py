"""Sockets that count their TCP payload, below TLS and HTTP.

The counts include handshakes, record overhead, headers, proxy requests and cut-off or refused bodies.
journal/byte-metering.md compares the alternatives.
"""

import fcntl
import socket
import struct
import termios
from collections.abc import Callable, Iterable
from typing import Any

from fallowmere.errors import FallowmereError


class SendMeteredSocket(socket.socket):
    """Calls `on_bytes_sent(byte_count)` before those bytes reach the kernel.

    If the callback raises a `FallowmereError`, the bytes are not sent and the connection fails.
    It calls `on_receive(byte_count)` for each read, which shows progress before a TLS record is complete.
    """

    def __init__(
        self,
        family: int,
        kind: int,
        protocol: int,
        on_bytes_sent: Callable[[int], None],
        on_receive: Callable[[int], None] | None = None,
    ) -> None:
        super().__init__(family, kind, protocol)
        self._on_bytes_sent = on_bytes_sent
        self._on_receive = on_receive
        # Reported, but left over by a partial write; asyncio offers these bytes again.
        self._unsent_byte_count = 0

    def send(self, data: Any, flags: int = 0, /) -> int:
        """Report and send `data`."""
        return self.sendmsg([data], (), flags)

    def sendmsg(self, buffers: Iterable[Any], /, *args: Any) -> int:
        """Report and send `buffers`."""
        buffers = list(buffers)
        new_byte_count = sum(memoryview(buffer).nbytes for buffer in buffers) - self._unsent_byte_count
        if new_byte_count > 0:
            try:
                self._on_bytes_sent(new_byte_count)
            except FallowmereError as error:
                raise ConnectionAbortedError(str(error)) from error
            self._unsent_byte_count += new_byte_count
        sent_byte_count = super().sendmsg(buffers, *args)
        self._unsent_byte_count -= sent_byte_count
        return sent_byte_count

    def recv_into(self, *args: Any, **kwargs: Any) -> int:
        """Receive bytes; asyncio's TLS layer reads only through this method."""
        byte_count = super().recv_into(*args, **kwargs)
        if self._on_receive is not None:
            self._on_receive(byte_count)
        return byte_count


class ReceiveMeteredSocket(socket.socket):
    """Takes over `connection`, and calls `on_bytes_received(byte_count)` before those bytes are decrypted."""

    def __init__(
        self,
        connection: socket.socket,
        on_bytes_received: Callable[[int], None],
        on_closed: Callable[[], None],
    ) -> None:
        super().__init__(connection.family, connection.type, connection.proto, connection.detach())
        self.setblocking(False)
        self._on_bytes_received = on_bytes_received
        self._on_closed = on_closed

    def recv_into(self, *args: Any, **kwargs: Any) -> int:
        """Receive and report bytes; asyncio's TLS layer reads only through this method."""
        byte_count = super().recv_into(*args, **kwargs)
        if byte_count:
            self._on_bytes_received(byte_count)
        return byte_count

    def close(self) -> None:
        """Report the bytes that arrived but were never read, and close the socket."""
        if self.fileno() < 0:
            return
        (unread_byte_count,) = struct.unpack("i", fcntl.ioctl(self, termios.FIONREAD, bytes(4)))
        super().close()
        self._on_closed()
        if unread_byte_count:
            self._on_bytes_received(unread_byte_count)
