"""A TCP relay that counts what clients send, independently of the product's meters."""

import asyncio
import base64
from contextlib import suppress

HOST = "127.0.0.1"


class CountingProxy:
    """Relays to `target_port`, or without one acts as an HTTP CONNECT proxy for loopback addresses."""

    def __init__(self, target_port=None, login=None, port=0, context=None):
        self.host = self.target_host = HOST
        self.target_port = target_port
        self.login = login
        self.port = port
        self._context = context
        self.byte_count = 0
        self.connect_byte_count = 0
        self._tasks = set()

    async def __aenter__(self):
        self._server = await asyncio.start_server(
            self._handle_connection, self.host, self.port, ssl=self._context
        )
        self.port = self._server.sockets[0].getsockname()[1]
        return self

    async def __aexit__(self, *exception):
        self._server.close()
        for task in self._tasks:
            task.cancel()
        await self.wait_until_idle()

    async def wait_until_idle(self):
        """Wait until all relayed connections are closed."""
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def _handle_connection(self, reader, writer):
        self._tasks.add(asyncio.current_task())
        try:
            port = self.target_port or await self._accept_tunnel(reader, writer)
            server_reader, server_writer = await asyncio.open_connection(self.target_host, port)
            try:
                if not self.target_port:
                    writer.write(b"HTTP/1.1 200 Connection established\r\n\r\n")
                await asyncio.gather(
                    self._copy(reader, server_writer, True), self._copy(server_reader, writer, False)
                )
            finally:
                server_writer.close()
        except (OSError, asyncio.IncompleteReadError, asyncio.CancelledError):
            pass
        finally:
            writer.close()

    async def _accept_tunnel(self, reader, writer):
        request = await reader.readuntil(b"\r\n\r\n")
        self.byte_count += len(request)
        self.connect_byte_count += len(request)
        if self.login and base64.b64encode(self.login.encode()) not in request:
            # As Tinyproxy does.
            status = 401 if b"proxy-authorization:" in request.lower() else 407
            writer.write(b"HTTP/1.1 %d Refused\r\nContent-Length: 0\r\n\r\n" % status)
            raise PermissionError
        return int(request.split()[1].rsplit(b":", 1)[1])

    async def _copy(self, reader, writer, is_counted):
        with suppress(OSError):
            while chunk := await reader.read(1 << 16):
                self.byte_count += len(chunk) * is_counted
                writer.write(chunk)
                await writer.drain()
        writer.close()
