"""A TLS-terminating relay in front of every server port, which records, slows and partitions the traffic."""

import asyncio
import math
import socket
import ssl
import time
from collections import Counter
from collections.abc import Callable
from contextlib import closing, suppress
from functools import cache, partial
from pathlib import Path

from benchmarks.independent_check.recorder import Recorder, Tap

RELAY_HOST = "127.0.0.1"
SERVER_HOST = "127.0.0.2"
_READ_BYTES = 1 << 18
_LAG_SECONDS = 0.1


@cache
def create_context(bundle: Path, *, is_server: bool = False, is_etcd: bool = False) -> ssl.SSLContext:
    """Return a mutual-TLS context with the credentials of `bundle`."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_cert_chain(bundle / ("etcd.pem" if is_etcd else "certificate.pem"), bundle / "key.pem")
    context.load_verify_locations(bundle / ("etcd-ca.pem" if is_etcd else "ca.pem"))
    return context


class TlsStream:
    """TLS over memory buffers, so that the ciphertext can be counted."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, context: ssl.SSLContext):
        self._reader, self._writer = reader, writer
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        is_server = context.protocol == ssl.PROTOCOL_TLS_SERVER
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_side=is_server)
        self.unreported_bytes = 0

    async def complete_handshake(self) -> str:
        """Return the name in the peer's certificate."""
        await self._retry_operation(self._tls.do_handshake)
        return dict(pair for pairs in self._tls.getpeercert()["subject"] for pair in pairs)["userId"]

    async def read_plaintext(self) -> bytes:
        """Return the next plaintext, or nothing once the connection has ended."""
        with suppress(OSError):
            return await self._retry_operation(partial(self._tls.read, _READ_BYTES))
        return b""

    async def write_plaintext(self, plaintext: bytes) -> None:
        """Send `plaintext`."""
        await self._retry_operation(partial(self._tls.write, plaintext))
        await self._writer.drain()

    async def _retry_operation(self, operation: Callable):
        while True:
            try:
                with suppress(ssl.SSLWantReadError):
                    return operation()
            finally:
                if self._outgoing.pending and not self._writer.is_closing():
                    self._writer.write(self._outgoing.read())
            if not (ciphertext := await self._reader.read(_READ_BYTES)):
                raise ConnectionResetError("the peer closed the connection")
            self.unreported_bytes += len(ciphertext)
            self._incoming.write(ciphertext)


class Relay:
    """Poses as the server to each client and as that client to the server, with their own certificates.

    Attributes:
        cut_links: Bytes from the first node of a pair to the second are held while its count is positive.
        byte_rates: The bytes a second in each direction of each connection of a slowed node.
        tapped_banks: Those whose new connections are parsed into events.
        hidden_serial: A serial number that no aggregator gets to read, as 8 bytes.
    """

    def __init__(self, bundles_directory: Path, recorder: Recorder, banks: list[str]) -> None:
        self.cut_links: Counter[tuple[str, str]] = Counter()
        self.byte_rates: dict[str, float] = {}
        self.hidden_serial = b""
        self._bundles_directory = bundles_directory
        self._recorder = recorder
        self.tapped_banks = banks
        self._reservations: list[socket.socket] = []
        # The event loop holds only weak references to tasks.
        self._tasks: set[asyncio.Task] = set()

    async def open_port(self, server: str, is_etcd: bool = False) -> int:
        """Relay an ephemeral port of `RELAY_HOST` to the same port of `SERVER_HOST`, and return it."""
        listener = await asyncio.start_server(partial(self._relay_connection, server, is_etcd), RELAY_HOST, 0)
        port = listener.sockets[0].getsockname()[1]
        reservation = socket.socket()
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind((SERVER_HOST, port))
        self._reservations.append(reservation)
        return port

    async def record_lags(self) -> None:
        """Record each time that the event loop is late, because that delays every link at once."""
        while True:
            due_at = time.monotonic() + _LAG_SECONDS
            await asyncio.sleep(_LAG_SECONDS)
            if (seconds := time.monotonic() - due_at) > _LAG_SECONDS:
                self._recorder.add_event("lag", seconds=seconds)

    async def _relay_connection(self, server, is_etcd, reader, writer) -> None:
        self._tasks.add(task := asyncio.current_task())
        task.add_done_callback(self._tasks.discard)
        with closing(writer), suppress(OSError, asyncio.CancelledError):
            port = writer.get_extra_info("sockname")[1]
            server_reader, server_writer = await asyncio.open_connection(SERVER_HOST, port)
            with closing(server_writer):
                context = create_context(self._bundles_directory / server, is_server=True, is_etcd=is_etcd)
                front = TlsStream(reader, writer, context)
                client = await front.complete_handshake()
                # `provision revoke` uses a temporary certificate, which has no bundle.
                client = client.removesuffix(" (revoke)")
                context = create_context(self._bundles_directory / client, is_etcd=is_etcd)
                await self._copy_streams(
                    client, front, server, TlsStream(server_reader, server_writer, context)
                )

    async def _copy_streams(self, client: str, front: TlsStream, server: str, back: TlsStream) -> None:
        requests, responses = asyncio.Queue(), asyncio.Queue()
        tap = Tap(self._recorder, client, server) if client in self.tapped_banks else None
        is_replica = client.startswith("coordinator")

        async def read_requests() -> None:
            # A bank's bytes are recorded when they leave it, even if the server is paused or cut off.
            while True:
                plaintext = await front.read_plaintext()
                if tap:
                    tap.add_request_bytes(plaintext, front.unreported_bytes)
                    front.unreported_bytes = 0
                else:
                    self._recorder.store_traffic(client, server, plaintext)
                requests.put_nowait(plaintext)
                if not plaintext:
                    return

        async def read_responses() -> None:
            while plaintext := await back.read_plaintext():
                self._recorder.store_traffic(server, client, plaintext)
                if self.hidden_serial and not tap and not is_replica:
                    plaintext = plaintext.replace(self.hidden_serial, b"\1" * 8)
                responses.put_nowait(tap.filter_response_bytes(plaintext) if tap else plaintext)
            responses.put_nowait(b"")

        tasks = [asyncio.create_task(read_requests())]
        try:
            await back.complete_handshake()
            deliveries = [
                asyncio.create_task(self._deliver_bytes(requests, (client, server), back)),
                asyncio.create_task(self._deliver_bytes(responses, (server, client), front)),
            ]
            tasks += [asyncio.create_task(read_responses()), *deliveries]
            await asyncio.wait(deliveries, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for task in tasks:
                task.cancel()
            if tap:
                tap.close()

    async def _deliver_bytes(self, queue: asyncio.Queue, link: tuple[str, str], target: TlsStream) -> None:
        with suppress(OSError):
            while True:
                plaintext = await queue.get()
                while self.cut_links[link]:  # noqa: ASYNC110 (only while the link is cut)
                    await asyncio.sleep(0.1)
                if not plaintext:
                    return
                for name in self.byte_rates.keys() & link:
                    await asyncio.sleep(len(plaintext) / self.byte_rates.get(name, math.inf))
                await target.write_plaintext(plaintext)
