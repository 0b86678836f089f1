"""Proxies through which all traffic of a run with faults passes.

A reverse proxy listens on each advertised port, in front of the server on the backend host. Banks use a
CONNECT proxy, with their index as the user name. It counts their bytes without any help from them.
"""

import asyncio
import base64
import re
import socket
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from contextlib import AsyncExitStack, asynccontextmanager, closing, suppress
from functools import partial
from typing import BinaryIO

import msgspec

from fallowmere.cluster.addresses import ADVERTISED_HOST, BACKEND_HOST
from fallowmere.cluster.faults.links import CHUNK_BYTES, LinkTable
from fallowmere.cluster.faults.socket_owners import SocketOwners
from fallowmere.cluster.supervisor import NodeSupervisor
from fallowmere.cluster.topology import list_ports
from fallowmere.config import RunConfig

TRAFFIC_FILE_NAME = "traffic.jsonl"
# Stands for the source of a connection that no node opened, such as that of `fallowmere status`.
EXTERNAL_SOURCE = ""

ConnectionHandler = Callable[[asyncio.StreamReader, asyncio.StreamWriter], Awaitable[None]]

_CONNECT_PATTERN = re.compile(rb"CONNECT \S+:(\d+) .*\nProxy-Authorization: Basic (\S+)", re.DOTALL)


class TrafficRecord(msgspec.Struct, frozen=True, array_like=True):
    """`byte_count` bytes of TLS ciphertext from `bank` reached the proxy at the monotonic time `time`."""

    bank: str
    time: float
    byte_count: int


class ProxyNetwork:
    """Relays the connections of `run` under the rules of `links`.

    Finding the server that opened a connection reads the machine's whole socket table, which on a busy
    machine delays each handshake by seconds. It is done only if `has_link_faults`.
    """

    def __init__(
        self,
        run: RunConfig,
        nodes: Mapping[str, NodeSupervisor],
        traffic_file: BinaryIO,
        has_link_faults: bool,
    ) -> None:
        self._has_link_faults = has_link_faults
        self.links = LinkTable()
        self._run = run
        self._nodes = nodes
        self._traffic_file = traffic_file
        self._names_by_port = {port: server.name for server in run.servers for port in list_ports(server)}
        self._owners = SocketOwners()
        self._owners_lock = asyncio.Lock()
        self._connect_port = 0

    @asynccontextmanager
    async def serve_proxies(self) -> AsyncIterator[None]:
        """Relay connections during the block."""
        async with AsyncExitStack() as stack:
            for port in self._names_by_port:
                listener = socket.create_server((ADVERTISED_HOST, port))
                await stack.enter_async_context(
                    serve_connections(partial(self._relay_server, port), listener)
                )
            listener = socket.create_server((ADVERTISED_HOST, 0))
            self._connect_port = listener.getsockname()[1]
            await stack.enter_async_context(serve_connections(self._relay_bank, listener))
            yield

    def get_proxy_url(self, bank: str) -> str:
        """Return the URL of the proxy that `bank` must use."""
        return f"http://{self._run.banks.index(bank)}@{ADVERTISED_HOST}:{self._connect_port}"

    async def _relay_server(
        self, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        if self._nodes[self._names_by_port[port]].child is None:
            # etcd redials a dead peer 40 times a second, and finding the source takes milliseconds.
            return
        owner = await self._find_owner(port, writer) if self._has_link_faults else None
        source = EXTERNAL_SOURCE if owner is None else owner
        await self._relay_connection(
            source, port, (reader, writer), await self._connect_backend(source, port)
        )

    async def _find_owner(self, port: int, writer: asyncio.StreamWriter) -> str | None:
        accepted_at = time.monotonic()
        addresses = writer.get_extra_info("peername"), (ADVERTISED_HOST, port)
        async with self._owners_lock:
            children = (self._nodes[server.name].child for server in self._run.servers)
            names_by_pid = {child.pid: child.name for child in children if child}
            return await asyncio.to_thread(self._owners.find_owner, *addresses, names_by_pid, accepted_at)

    async def _relay_bank(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if request := _CONNECT_PATTERN.match(await reader.readuntil(b"\r\n\r\n")):
            port, bank = int(request[1]), self._run.banks[int(base64.b64decode(request[2]).rstrip(b":"))]
            backend = await self._connect_backend(bank, port)
            writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            await self._relay_connection(
                bank, port, (reader, writer), backend, partial(self._count_bytes, bank)
            )

    async def _connect_backend(
        self, source: str, port: int
    ) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        await self.links.wait_until_open(source, self._names_by_port[port])
        return await asyncio.open_connection(BACKEND_HOST, port, limit=CHUNK_BYTES)

    async def _relay_connection(
        self,
        source: str,
        port: int,
        frontend: tuple[asyncio.StreamReader, asyncio.StreamWriter],
        backend: tuple[asyncio.StreamReader, asyncio.StreamWriter],
        count_bytes: Callable[[int], None] | None = None,
    ) -> None:
        destination = self._names_by_port[port]
        # asyncio does this only for sockets that it created itself.
        frontend[1].get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with closing(backend[1]):
            await asyncio.gather(
                self.links.relay_stream(source, destination, frontend[0], backend[1], count_bytes),
                self.links.relay_stream(destination, source, backend[0], frontend[1]),
            )

    def _count_bytes(self, bank: str, byte_count: int) -> None:
        self._traffic_file.write(
            msgspec.json.encode(TrafficRecord(bank, time.monotonic(), byte_count)) + b"\n"
        )


@asynccontextmanager
async def serve_connections(handler: ConnectionHandler, listener: socket.socket) -> AsyncIterator[None]:
    """Call `handler` for each connection to `listener` during the block. Peers may vanish at any time."""

    async def handle_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError, asyncio.IncompleteReadError):
            await handler(reader, writer)

    def start_task(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        tasks.add(task := asyncio.create_task(handle_connection(reader, writer)))
        task.add_done_callback(tasks.discard)

    tasks: set[asyncio.Task[None]] = set()
    server = await asyncio.start_server(start_task, sock=listener, limit=CHUNK_BYTES, backlog=2048)
    try:
        yield
    finally:
        server.close()
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
