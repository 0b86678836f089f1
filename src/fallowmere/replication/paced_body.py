"""A request body that tells its producer when each chunk has left this machine."""

import asyncio
import fcntl

from aiohttp.abc import AbstractStreamWriter
from aiohttp.http import StreamWriter
from aiohttp.payload import Payload

from fallowmere.replication.ports import Chunks
from fallowmere.replication.writes import split_chunks

POLL_SECONDS = 0.001
# Linux's request for the bytes that a TCP socket has accepted and not yet sent.
_SIOCOUTQNSD = 0x894B


class PacedBody(Payload):
    """Requests each of its chunks once the previous one is sent. A socket alone would buffer megabytes."""

    _value: Chunks

    async def write(self, writer: AbstractStreamWriter) -> None:
        """Send all chunks to `writer`."""
        assert isinstance(writer, StreamWriter)
        async for chunk in self._value:
            async for part in split_chunks(chunk):
                await writer.write(part)
            while _has_unsent_bytes(writer.transport):  # noqa: ASYNC110 - the kernel has no event for it.
                await asyncio.sleep(POLL_SECONDS)

    def decode(self, encoding: str = "utf-8", errors: str = "strict") -> str:
        """Raise `TypeError`: the chunks can be read only once."""
        raise TypeError("a PacedBody cannot be decoded")


def _has_unsent_bytes(transport: asyncio.Transport | None) -> bool:
    if transport is None or transport.is_closing():
        return False
    connection = transport.get_extra_info("socket")
    if connection is None or connection.fileno() < 0:
        return False
    unsent_count = fcntl.ioctl(connection.fileno(), _SIOCOUTQNSD, bytes(4))
    return any(unsent_count) or transport.get_write_buffer_size() > 0
