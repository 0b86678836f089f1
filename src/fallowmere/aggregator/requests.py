"""Reads the messages of one bank, and tells it when they do not arrive."""

import math
import time

import msgspec
from aiohttp import web

from fallowmere.protocol.bank_messages import Request
from fallowmere.transport.frames import UPLINK_COUNTS, count_received_bytes, receive_frame

SILENCE_REPORT_SECONDS = 2.0

_decoder: msgspec.msgpack.Decoder[Request] = msgspec.msgpack.Decoder(Request)


class RequestReader:
    """The receiving direction of `socket`."""

    def __init__(self, socket: web.WebSocketResponse) -> None:
        self.socket = socket
        self._frame_count = 0
        self._report_at = math.inf

    async def receive_request(self, stall_seconds: float | None = None) -> Request:
        """Return the bank's next message. Raise `TimeoutError` after `stall_seconds` without a byte."""
        self._report_at = time.monotonic() + SILENCE_REPORT_SECONDS
        try:
            while True:
                byte_count = count_received_bytes(self.socket)
                try:
                    request = await receive_frame(self.socket, _decoder, stall_seconds)
                except TimeoutError:
                    if count_received_bytes(self.socket) <= byte_count:
                        raise
                else:
                    self._frame_count += 1
                    return request
        finally:
            self._report_at = math.inf

    async def report_silence(self) -> None:
        """Send the counts of what has arrived, if `receive_request` has waited since the previous report.

        Only the bank knows whether it has sent more, and so whether its direction of the connection is cut.
        """
        if time.monotonic() >= self._report_at:
            self._report_at = time.monotonic() + SILENCE_REPORT_SECONDS
            await self.socket.pong(UPLINK_COUNTS.pack(self._frame_count, count_received_bytes(self.socket)))
