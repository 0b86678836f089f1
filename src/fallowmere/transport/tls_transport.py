"""The server's end of a TLS connection, for thousands of them in one event loop (journal/handshakes.md).

asyncio's own TLS transport computes handshakes in the event loop. Each of its connections also keeps a read
buffer, and two more that stay as large as the largest read and write so far.
"""

import asyncio
import ssl
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Any

RunHandshakeStep = Callable[[Callable[[], None]], Awaitable[None]]

SHUTDOWN_TIMEOUT_SECONDS = 2.0
# OpenSSL never shrinks a memory BIO, so each gets only one record at a time.
_RECORD_BYTES = 16 * 1024
_MAX_WRITE_BUFFER_BYTES = 512 * 1024
_READ_BUFFER_BYTES = 256 * 1024


def create_read_buffer() -> memoryview:
    """Return a `read_buffer` for all transports of one event loop, which consume each read at once."""
    return memoryview(bytearray(_READ_BUFFER_BYTES))


class TlsTransport(asyncio.Transport, asyncio.BufferedProtocol):
    """The protocol of a TCP transport, and after `open_connection` the transport of `protocol`.

    Args:
        run_handshake_step: Calls its argument in a thread.
    """

    def __init__(
        self,
        context: ssl.SSLContext,
        protocol: asyncio.Protocol,
        read_buffer: memoryview,
        run_handshake_step: RunHandshakeStep,
    ) -> None:
        super().__init__()
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side=True)
        self._protocol: asyncio.Protocol | None = protocol
        self._read_buffer = read_buffer
        self._run_handshake_step = run_handshake_step
        self._handshake_input = asyncio.StreamReader()
        self._is_connected = self._is_open = self._is_closing = False
        self._shutdown_timer: asyncio.TimerHandle | None = None

    async def open_connection(self) -> dict[str, Any]:
        """Complete the handshake and return the peer's certificate, or abort and raise `OSError`.

        `protocol` is connected unless the peer has left. It gets no data before the caller suspends.
        """
        try:
            while not await self._advance_handshake():
                pass
        except BaseException:
            self.abort()
            raise
        self._handshake_input.feed_eof()
        self._incoming.write(await self._handshake_input.read())
        certificate = self._tls.getpeercert() or {}
        if self._protocol is not None:
            self._is_open = True
            self._protocol.connection_made(self)
            asyncio.get_running_loop().call_soon(self._decrypt_bytes, memoryview(b""))
        return certificate

    async def _advance_handshake(self) -> bool:
        if not (received := await self._handshake_input.read(_READ_BUFFER_BYTES)):
            raise ConnectionResetError("the peer closed the connection during the handshake")
        self._incoming.write(received)
        is_complete = False
        with suppress(ssl.SSLWantReadError):
            await self._run_handshake_step(self._tls.do_handshake)
            is_complete = True
        if not self.is_closing():
            self._tcp.write(self._outgoing.read())
            self._tcp.resume_reading()
        return is_complete

    # The protocol of the TCP transport

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        """Take the TCP `transport`."""
        assert isinstance(transport, asyncio.Transport)
        self._tcp, self._is_connected = transport, True
        transport.set_write_buffer_limits(_MAX_WRITE_BUFFER_BYTES)

    def get_buffer(self, sizehint: int) -> memoryview:
        """Return the buffer for the next read."""
        return self._read_buffer

    def buffer_updated(self, nbytes: int) -> None:
        """Consume the first `nbytes` of the read buffer."""
        if self._is_open:
            self._decrypt_bytes(self._read_buffer[:nbytes])
        else:
            # What follows the handshake stays in the kernel until `protocol` can limit it.
            self._tcp.pause_reading()
            self._handshake_input.feed_data(self._read_buffer[:nbytes])

    def connection_lost(self, exc: Exception | None) -> None:
        """Tell `protocol`, and drop the reference to it, so that no cycle awaits the garbage collector."""
        protocol, self._protocol = self._protocol, None
        self._is_closing, self._is_connected = True, False
        self._handshake_input.feed_eof()
        if self._shutdown_timer is not None:
            self._shutdown_timer.cancel()
        if self._is_open and protocol is not None:
            protocol.connection_lost(exc)

    def pause_writing(self) -> None:
        """Tell `protocol` that the write buffer is full."""
        if self._is_open and self._protocol is not None:
            self._protocol.pause_writing()

    def resume_writing(self) -> None:
        """Tell `protocol` that the write buffer has room."""
        if self._is_open and self._protocol is not None:
            self._protocol.resume_writing()

    def _decrypt_bytes(self, received: memoryview) -> None:
        records: list[bytes] = []
        has_ended = False
        try:
            for offset in range(0, max(len(received), 1), _RECORD_BYTES):
                self._incoming.write(received[offset : offset + _RECORD_BYTES])
                with suppress(ssl.SSLWantReadError):
                    while not has_ended and self._incoming.pending:
                        records.append(record := self._tls.read(_RECORD_BYTES))
                        has_ended = not record
        except ssl.SSLZeroReturnError:
            has_ended = True
        except ssl.SSLError:
            self.abort()
        if (content := b"".join(records)) and self._protocol is not None and not self._is_closing:
            self._protocol.data_received(content)
        if has_ended:
            self.close()
            self._tcp.close()

    # The transport of `protocol`

    def write(self, data: bytes | bytearray | memoryview) -> None:
        """Encrypt and send `data`, unless the transport is closing."""
        if self.is_closing():
            return
        content, records = memoryview(data).cast("B"), []
        for offset in range(0, len(content), _RECORD_BYTES):
            self._tls.write(content[offset : offset + _RECORD_BYTES])
            records.append(self._outgoing.read())
        self._tcp.write(b"".join(records))

    def close(self) -> None:
        """Send what is buffered and `close_notify`, and discard input until the peer closes too.

        Closing a socket with unread bytes would reset it, and the peer might lose the last answer.
        """
        if self.is_closing():
            return
        self._is_closing = True
        with suppress(ssl.SSLError):
            self._tls.unwrap()
        self._tcp.write(self._outgoing.read())
        self._tcp.resume_reading()
        self._shutdown_timer = asyncio.get_running_loop().call_later(SHUTDOWN_TIMEOUT_SECONDS, self.abort)

    def abort(self) -> None:
        """Close the socket, and discard what is buffered."""
        self._is_closing = True
        if self._is_connected:
            self._tcp.abort()

    def is_closing(self) -> bool:
        """Return whether either end has begun to close the connection."""
        return self._is_closing or self._tcp.is_closing()

    def pause_reading(self) -> None:
        """Read nothing from the socket until `resume_reading`."""
        if not self._is_closing:
            self._tcp.pause_reading()

    def resume_reading(self) -> None:
        """Undo `pause_reading`."""
        self._tcp.resume_reading()

    def get_write_buffer_size(self) -> int:
        """Return the bytes that the kernel has not taken yet."""
        return self._tcp.get_write_buffer_size()

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        """Return the `sslcontext`, or a property of the TCP transport."""
        return self._tls.context if name == "sslcontext" else self._tcp.get_extra_info(name, default)
