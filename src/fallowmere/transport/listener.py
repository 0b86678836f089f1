"""Accepts TLS connections, attributes their bytes to an identity and bounds their number."""

import asyncio
import socket
import ssl
from collections import Counter
from collections.abc import Callable
from itertools import count

from aiohttp import web

from fallowmere.concurrency import open_task_group
from fallowmere.events import log_event
from fallowmere.transport.handshake_queue import HandshakeQueue, HandshakeThreads
from fallowmere.transport.identity import Identity, Role, parse_identity
from fallowmere.transport.metering import ReceiveMeteredSocket
from fallowmere.transport.revocations import Revocations
from fallowmere.transport.tls_transport import TlsTransport, create_read_buffer
from fallowmere.transport.wire import limit_write_stall

HANDSHAKE_TIMEOUT_SECONDS = 20.0
ACCEPT_RETRY_SECONDS = 0.5
ACCEPT_BATCH_SIZE = 32
MAX_CONNECTIONS_PER_CLIENT = 16

ByteObserver = Callable[[Identity, int], bool]
"""Gets a peer and a count of bytes just received from it; returns whether the connection may stay open."""


class Connection:
    """One accepted connection.

    Attributes:
        identity: The peer, once the handshake is complete.
    """

    identity: Identity

    def __init__(self, protocol: web.RequestHandler, on_bytes_received: ByteObserver) -> None:
        self.protocol = protocol
        self._on_bytes_received = on_bytes_received
        self._transport: asyncio.Transport | None = None
        self.handshake_byte_count = 0
        self._remaining_byte_count: int | None = None

    @property
    def is_reporting(self) -> bool:
        """Whether the handshake is complete."""
        return self._transport is not None

    def start_reporting(self, transport: asyncio.Transport, identity: Identity) -> None:
        """Report the bytes of the completed handshake, and all further bytes as they arrive."""
        self._transport, self.identity = transport, identity
        self.count_bytes(self.handshake_byte_count)

    def count_bytes(self, byte_count: int) -> None:
        """Account for `byte_count` received bytes."""
        if self._transport is None:
            self.handshake_byte_count += byte_count
            return
        if not self._on_bytes_received(self.identity, byte_count):
            self.abort()
        if self._remaining_byte_count is not None:
            self._remaining_byte_count -= byte_count
            if self._remaining_byte_count < 0:
                self.abort()

    def abort_after(self, byte_count: int) -> None:
        """Abort the connection if more than `byte_count` further bytes arrive."""
        self._remaining_byte_count = byte_count

    def abort(self) -> None:
        """Close the connection without a TLS shutdown, once the current read is processed."""
        if self._transport is not None:
            asyncio.get_running_loop().call_soon(self._transport.abort)


class Listener:
    """Hands the connections of `listening_socket` to aiohttp.

    A revoked or expired certificate does not act for the member that it names: its bytes are not reported
    to `on_bytes_received`, and its connections displace none of a valid certificate.
    """

    def __init__(
        self,
        listening_socket: socket.socket,
        context: ssl.SSLContext,
        revocations: Revocations,
        on_bytes_received: ByteObserver | None,
    ) -> None:
        self.connections: dict[web.RequestHandler, Connection] = {}
        self._socket = listening_socket
        self._context = context
        self._revocations = revocations
        self._on_bytes_received = on_bytes_received
        self._deferred_byte_counts: Counter[Identity] = Counter()
        self._client_connections: dict[str, list[Connection]] = {}
        self._read_buffer = create_read_buffer()
        self._threads = HandshakeThreads()
        self._handshakes: set[asyncio.Task[None]] = set()

    async def accept_connections(self, server: web.Server) -> None:
        """Accept connections until cancelled."""

        def start_handshake(accepted_socket: socket.socket, host: str) -> None:
            handshake = asyncio.create_task(self._open_connection(server, accepted_socket, host))
            self._handshakes.add(handshake)
            handshake.add_done_callback(self._handshakes.discard)

        loop, queue = (
            asyncio.get_running_loop(),
            HandshakeQueue(start_handshake, self._threads.wait_for_capacity),
        )
        async with open_task_group() as group:
            group.create_task(queue.start_handshakes())
            for accepted_count in count(1):
                try:
                    accepted_socket, address = await loop.sock_accept(self._socket)
                except OSError as error:
                    log_event("accept_failed", error=str(error))
                    await asyncio.sleep(ACCEPT_RETRY_SECONDS)
                    continue
                queue.add_connection(accepted_socket, address[0])
                if accepted_count % ACCEPT_BATCH_SIZE == 0:
                    # `sock_accept` does not suspend while connections are queued.
                    await asyncio.sleep(0)

    async def report_deferred_bytes(self) -> None:
        """Report the bytes that arrive before the revocations are known, once they are."""
        await self._revocations.wait_until_current(None)
        while self._deferred_byte_counts:
            self._report_bytes(*self._deferred_byte_counts.popitem())

    async def abort_connections(self) -> None:
        """Close all remaining connections."""
        for handshake in self._handshakes:
            handshake.cancel()
        for connection in self.connections.values():
            connection.abort()
        # One iteration aborts the transports, and the next closes their sockets.
        for _ in range(2):
            await asyncio.sleep(0)
        self._threads.close()

    async def _open_connection(self, server: web.Server, accepted_socket: socket.socket, host: str) -> None:
        connection = Connection(server(), self._report_bytes)
        self.connections[connection.protocol] = connection
        metered_socket = ReceiveMeteredSocket(
            accepted_socket, connection.count_bytes, on_closed=lambda: self._forget_connection(connection)
        )
        metered_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        limit_write_stall(metered_socket)
        transport = TlsTransport(
            self._context, connection.protocol, self._read_buffer, self._threads.run_step
        )
        try:
            await asyncio.get_running_loop().connect_accepted_socket(lambda: transport, metered_socket)
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_SECONDS):
                peer = parse_identity(await transport.open_connection())
        except OSError as error:
            log_event("handshake_failed", host=host, error=repr(error))
            transport.abort()
            return
        self._revocations.record_peer(peer.name, peer.serial)
        connection.start_reporting(transport, peer)
        if peer.role is Role.CLIENT:
            self._limit_connections(connection)

    def _limit_connections(self, connection: Connection) -> None:
        """Abort a client's oldest connection, which is the likeliest to be dead, when it has too many."""
        name = connection.identity.name
        previous = self._client_connections.get(name, [])
        current = [other for other in (*previous, connection) if other.protocol in self.connections]
        is_valid = self._is_valid(connection.identity)
        competing = [other for other in current if self._is_valid(other.identity) == is_valid]
        if len(competing) > MAX_CONNECTIONS_PER_CLIENT:
            current.remove(competing[0])
            competing[0].abort()
        self._client_connections[name] = current

    def _report_bytes(self, peer: Identity, byte_count: int) -> bool:
        if self._on_bytes_received is None or not self._is_valid(peer):
            return True
        if not self._revocations.is_current:
            self._deferred_byte_counts[peer] += byte_count
            return True
        return self._on_bytes_received(peer, byte_count)

    def _is_valid(self, peer: Identity) -> bool:
        return peer.serial not in self._revocations and peer.is_in_validity_period

    def _forget_connection(self, connection: Connection) -> None:
        del self.connections[connection.protocol]
        if connection.is_reporting and connection in (
            connections := self._client_connections.get(connection.identity.name, [])
        ):
            connections.remove(connection)
