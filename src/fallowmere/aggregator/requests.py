"""Reads the messages of one bank, and tells it when they do not arrive."""

import math
import time

import msgspec
from aiohttp import web

from fallowmere.protocol.bank_messages import Request
from fallowmere.transport.frames import (
    UPLINK_COUNTS,
    count_received_bytes,
    count_transferred_bytes,
    receive_frame,
)

SILENCE_REPORT_SECONDS = 2.0
# The kernel of a paused bank acknowledges heartbeats too. More bytes at once are a view, which delays pings.
MIN_DOWNLOAD_BYTES = 1000

_decoder: msgspec.msgpack.Decoder[Request] = msgspec.msgpack.Decoder(Request)


class RequestReader:
    """The receiving direction of `socket`."""

    def __init__(self, socket: web.WebSocketResponse) -> None:
        self.socket = socket
        self._frame_count = 0
        self._report_at = math.inf
        self._byte_counts, self._active_at = (0, 0), 0.0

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

    def poll_activity_time(self) -> float:
        """Return the time of the latest call that found new bytes of the bank, or progress of a download."""
        previous_sent_count, previous_received_count = self._byte_counts
        sent_count, received_count = self._byte_counts = count_transferred_bytes(self.socket)
        if received_count > previous_received_count or sent_count > previous_sent_count + MIN_DOWNLOAD_BYTES:
            self._active_at = time.monotonic()
        return self._active_at

    async def report_silence(self) -> None:
        """Send the counts of what has arrived, if `receive_request` has waited since the previous report.

        Only the bank knows whether it has sent more, and so whether its direction of the connection is cut.
        """
        if time.monotonic() >= self._report_at:
            self._report_at = time.monotonic() + SILENCE_REPORT_SECONDS
            await self.socket.pong(UPLINK_COUNTS.pack(self._frame_count, count_received_bytes(self.socket)))
