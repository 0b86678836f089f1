"""MessagePack messages as the binary frames of a WebSocket."""

import struct
from asyncio import StreamWriter
from collections.abc import Iterator
from socket import IPPROTO_TCP, TCP_INFO
from typing import TypeVar

import aiohttp
import msgspec
from aiohttp import web

from fallowmere.hashing import Buffer
from fallowmere.protocol.bank_messages import Chunk
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.transport.wire import WRITE_CHUNK_BYTES

MAX_FRAME_BYTES = WRITE_CHUNK_BYTES + 1024
# The content of a pong with which an aggregator tells a bank how many frames and bytes it has received.
UPLINK_COUNTS = struct.Struct("<QQ")
# The fields `tcpi_bytes_acked` and `tcpi_bytes_received`.
_TCP_INFO_BYTE_COUNTS = struct.Struct("120xQQ")
# The field `tcpi_rtt`, in microseconds.
_TCP_INFO_ROUND_TRIP = struct.Struct("68xI")

WebSocket = aiohttp.ClientWebSocketResponse | web.WebSocketResponse
_Message = TypeVar("_Message")


async def send_frame(socket: WebSocket, message: msgspec.Struct) -> None:
    """Send `message`. This suspends only while the connection's buffer is full."""
    await socket.send_bytes(msgspec.msgpack.encode(message))


async def receive_frame(
    socket: WebSocket, decoder: msgspec.msgpack.Decoder[_Message], timeout_seconds: float | None = None
) -> _Message:
    """Return the next message. Raise `ConnectionError` at the end, and `RefusalError` if it is malformed."""
    return decode_frame(await socket.receive(timeout_seconds), decoder)


def decode_frame(frame: aiohttp.WSMessage, decoder: msgspec.msgpack.Decoder[_Message]) -> _Message:
    """Return the message in `frame`, or raise as `receive_frame` does."""
    if frame.type is not aiohttp.WSMsgType.BINARY:
        raise ConnectionResetError(f"the connection ended with a frame of type {frame.type.name}")
    try:
        return decoder.decode(frame.data)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise RefusalError(Reason.MALFORMED, f"invalid message: {error}") from error


def count_received_bytes(socket: WebSocket) -> int:
    """Return the kernel's count of the bytes that have arrived, or 0 once the connection is closed."""
    return count_transferred_bytes(socket)[1]


def count_transferred_bytes(socket: WebSocket) -> tuple[int, int]:
    """Return the count of the bytes that the peer's kernel has acknowledged, and `count_received_bytes`."""
    sent_count, received_count = _read_tcp_info(socket, _TCP_INFO_BYTE_COUNTS)
    return sent_count, received_count


def read_round_trip(socket: WebSocket | StreamWriter) -> float:
    """Return the kernel's smoothed round trip in seconds, or 0 once the connection is closed."""
    return _read_tcp_info(socket, _TCP_INFO_ROUND_TRIP)[0] / 1e6


def _read_tcp_info(socket: WebSocket | StreamWriter, fields: struct.Struct) -> tuple[int, ...]:
    connection = socket.get_extra_info("socket")
    if connection is None or connection.fileno() < 0:
        return fields.unpack(bytes(fields.size))
    return fields.unpack(connection.getsockopt(IPPROTO_TCP, TCP_INFO, fields.size))


def split_chunks(buffer: Buffer, is_last: bool = True) -> Iterator[Chunk]:
    """Yield `buffer` as at least one chunk. Unless `is_last`, further chunks continue it."""
    content = memoryview(buffer).cast("B")
    for offset in range(0, max(len(content), 1), WRITE_CHUNK_BYTES):
        end = offset + WRITE_CHUNK_BYTES
        yield Chunk(content[offset:end], is_last and end >= len(content))
