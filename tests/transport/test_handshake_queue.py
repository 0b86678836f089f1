"""The order of handshakes under load, and what a connection costs a server."""

import asyncio
import socket
import ssl
import tracemalloc
from contextlib import AsyncExitStack, ExitStack, suppress

import pytest

from fallowmere.transport import handshake_queue
from fallowmere.transport.handshake_queue import HandshakeQueue
from fallowmere.transport.identity import Role
from fallowmere.transport.listener import MAX_CONNECTIONS_PER_CLIENT
from fallowmere.transport.tls import create_client_context
from tests.support.bundles import HOST


def create_hello(credentials):
    outgoing = ssl.MemoryBIO()
    context = create_client_context(credentials, Role.AGGREGATOR)
    with suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname=HOST).do_handshake()
    return outgoing.read()


@pytest.fixture
def connect():
    """Yield a function that returns both ends of a new TCP connection."""
    with ExitStack() as stack:
        listener = stack.enter_context(socket.create_server((HOST, 0)))

        def open_connection():
            client = stack.enter_context(socket.create_connection(listener.getsockname()))
            accepted = stack.enter_context(listener.accept()[0])
            accepted.setblocking(False)
            return client, accepted

        yield open_connection


async def test_servers_go_first_then_the_newest_banks_and_nobody_who_has_left(server, connect):
    started_names, all_started = [], asyncio.Event()

    def start_handshake(connection, name):
        started_names.append(name)
        if name == "oldest":
            all_started.set()

    queue, connections = HandshakeQueue(start_handshake), {}
    members = {
        "oldest": "bank-a",
        "server": "coordinator-0",
        "left": "bank-a",
        "newest": "bank-b",
        "probe": None,
    }
    for name, member in members.items():
        client, connections[name] = connect()
        if member:
            client.sendall(create_hello(server.get_credentials(member)))
        if name in ("left", "probe"):
            client.close()
        queue.add_connection(connections[name], name)
        await asyncio.sleep(0.05)
    task = asyncio.create_task(queue.start_handshakes())
    await all_started.wait()
    assert started_names == ["server", "newest", "oldest"]
    assert [name for name, connection in connections.items() if connection.fileno() < 0] == ["left", "probe"]
    task.cancel()


async def test_other_work_runs_between_any_two_handshakes(server, connect):
    iteration_count, start_counts, hello = 0, [], create_hello(server.get_credentials("bank-a"))
    queue = HandshakeQueue(lambda *_: start_counts.append(iteration_count))
    for _ in range(20):
        client, connection = connect()
        client.sendall(hello)
        queue.add_connection(connection, HOST)
    task = asyncio.create_task(queue.start_handshakes())
    while len(start_counts) < 20:
        iteration_count += 1
        await asyncio.sleep(0)
    assert len(set(start_counts)) == 20
    task.cancel()


async def test_silent_connection_is_closed(connect, monkeypatch):
    monkeypatch.setattr(handshake_queue, "QUEUE_TIMEOUT_SECONDS", 0.05)
    client, connection = connect()
    HandshakeQueue(pytest.fail).add_connection(connection, HOST)
    assert await asyncio.to_thread(client.recv, 1) == b""


async def test_server_keeps_no_read_buffer_for_each_connection(server):
    tracemalloc.start()
    try:
        async with AsyncExitStack() as stack:
            session = await stack.enter_async_context(server.create_session())
            url = server.get_url("/websocket")
            websockets = [await session.ws_connect(url) for _ in range(MAX_CONNECTIONS_PER_CLIENT)]
            traces = tracemalloc.take_snapshot().traces
    finally:
        tracemalloc.stop()
    # Those of the client's ends.
    assert sum(trace.size > 100_000 for trace in traces) == len(websockets)


@pytest.mark.parametrize(("waiting_count", "expected"), [(3, b""), (250, b"\x02")])
async def test_probe_is_told_of_a_long_queue(connect, waiting_count, expected):
    queue = HandshakeQueue(pytest.fail)
    for _ in range(waiting_count):
        client, connection = connect()
        client.sendall(b"hello")
        queue.add_connection(connection, HOST)
    await asyncio.sleep(0.05)
    probe, connection = connect()
    probe.shutdown(socket.SHUT_WR)
    queue.add_connection(connection, HOST)
    assert await asyncio.to_thread(probe.recv, 1) == expected


async def test_only_servers_get_the_last_descriptors(server, connect, monkeypatch):
    started_names, has_started = [], asyncio.Event()
    queue = HandshakeQueue(lambda _, name: (started_names.append(name), has_started.set()))
    pairs = {name: connect() for name in ("bank-a", "coordinator-0")}
    limit = pairs["bank-a"][1].fileno()
    monkeypatch.setattr(handshake_queue.resource, "getrlimit", lambda _: (limit, limit))
    for name, (client, connection) in pairs.items():
        client.sendall(create_hello(server.get_credentials(name)))
        queue.add_connection(connection, name)
    task = asyncio.create_task(queue.start_handshakes())
    await has_started.wait()
    assert started_names == ["coordinator-0"] and pairs["bank-a"][1].fileno() < 0
    task.cancel()


async def test_waiting_connection_that_sends_more_than_a_hello_is_closed(server, connect):
    queue, (client, accepted), (other_client, other) = HandshakeQueue(None), connect(), connect()
    for sender, connection in ((client, accepted), (other_client, other)):
        sender.sendall(create_hello(server.get_credentials("bank-a")))
        queue.add_connection(connection, HOST)
    client.sendall(bytes(20_000))
    async with asyncio.timeout(handshake_queue.QUEUE_TIMEOUT_SECONDS / 2):
        while accepted.fileno() >= 0:  # noqa: ASYNC110
            await asyncio.sleep(0.01)
    assert other.fileno() >= 0
