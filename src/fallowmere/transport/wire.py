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


class Refusal(msgspec.Struct, frozen=True):
    """The JSON body of a response that refuses a request."""

    reason: Reason
    detail: str


def limit_write_stall(connection: socket.socket) -> socket.socket:
    """Have the kernel drop `connection` when its peer neither acknowledges nor reads what was written."""
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * WRITE_STALL_SECONDS)
    return connection
