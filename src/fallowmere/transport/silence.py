"""Drops a connection between replicas whose packets vanish, as in a firewall that has lost its state.

Their requests may take any time while the peer answers its polls, but those use another connection.
"""

import socket
import struct

from fallowmere.protocol.timeouts import compute_timeout

MIN_SILENCE_SECONDS = 5.0
# A probe or a segment, and two retransmissions.
SILENCE_ROUND_TRIP_COUNT = 3
KEEPALIVE_SECONDS = 1
# `struct tcp_info` up to `tcpi_rtt`, which is in microseconds.
_TCP_INFO = struct.Struct("68xI")


def limit_silence(connection: socket.socket) -> None:
    """Probe the open `connection` while it is idle, and fit its timeout to its present round trip."""
    tcp_info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    (microseconds,) = _TCP_INFO.unpack(tcp_info)
    seconds = compute_timeout(MIN_SILENCE_SECONDS, SILENCE_ROUND_TRIP_COUNT * microseconds / 1e6)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, round(1000 * seconds))
    if not connection.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE):
        for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
            connection.setsockopt(socket.IPPROTO_TCP, option, KEEPALIVE_SECONDS)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
