"""HTTP conventions that clients and servers share."""

import socket

import msgspec

from fallowmere.protocol.refusals import Reason

VERSION_HEADER = "Fallowmere-Version"
# Every member but a bank offers this with ALPN. No server selects it; `HandshakeQueue` looks for it.
PRIORITY_PROTOCOL = "fallowmere-priority"
REFUSAL_CONTENT_TYPE = "application/vnd.fallowmere.refusal+json"

# Longer than a bank's local steps, so that a round costs no handshake.
IDLE_TIMEOUT_SECONDS = 600.0
# One large write would be copied, encrypted and buffered whole, once for each connection.
WRITE_CHUNK_BYTES = 256 * 1024
WRITE_STALL_SECONDS = 60
# A whole eager upload or a view's changes.
INITIAL_WINDOW_BYTES = 1_000_000


class Refusal(msgspec.Struct, frozen=True):
    """The JSON body of a response that refuses a request."""

    reason: Reason
    detail: str


def widen_receive_window(connection: socket.socket) -> socket.socket:
    """Have `connection`, which is not connected yet, or those that it accepts, offer `INITIAL_WINDOW_BYTES`.

    Linux starts with 64 kB, which can cost a bank's first upload two round trips (journal/round-delivery.md).
    A low-water mark enlarges the receive buffer for good. Unlike `SO_RCVBUF`, it leaves its autotuning on.
    """
    for byte_count in (INITIAL_WINDOW_BYTES, 1):
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, byte_count)
    return connection


def limit_write_stall(connection: socket.socket) -> socket.socket:
    """Have the kernel drop `connection` when its peer neither acknowledges nor reads what was written."""
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * WRITE_STALL_SECONDS)
    return connection
