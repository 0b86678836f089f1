"""A request between replicas fails soon if its packets vanish, and may otherwise be slow."""

import asyncio
import ctypes
import socket
import struct
from contextlib import asynccontextmanager

import aiohttp
import pytest
from aiohttp import web

from fallowmere.transport import silence
from fallowmere.transport.client import create_replica_session
from fallowmere.transport.server import serve
from fallowmere.transport.wire import WRITE_STALL_SECONDS
from tests.support.replica_cluster import provision_replicas
from tests.support.replica_tasks import load_replica_node

SO_ATTACH_FILTER = 26
SILENCE_SECONDS = 2.0


def drop_incoming_packets(connection):
    """Attach the socket filter `return 0`."""
    instruction = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))
    connection.setsockopt(
        socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(instruction))
    )


@asynccontextmanager
async def connect_replica(directory, answer_request):
    """Yield the function that sends a request to `answer_request`."""
    (config,) = provision_replicas(directory, 1).coordinators
    credentials = load_replica_node(directory, config.name).credentials
    (app := web.Application()).router.add_get("/", answer_request)
    async with (
        serve(app, credentials, config.host, config.port),
        create_replica_session(credentials) as session,
    ):
        yield lambda: asyncio.wait_for(session.get(config.url), WRITE_STALL_SECONDS / 2)


@pytest.fixture(autouse=True)
def shorten_silence(monkeypatch):
    monkeypatch.setattr(silence, "MIN_SILENCE_SECONDS", SILENCE_SECONDS)


async def test_request_fails_if_its_connection_falls_silent_while_it_waits(tmp_path):
    async def answer_request(request):
        drop_incoming_packets(request.transport.get_extra_info("socket"))
        await asyncio.Event().wait()

    async with connect_replica(tmp_path, answer_request) as send_request:
        with pytest.raises(aiohttp.ClientError):
            await send_request()


async def test_slow_answer_on_a_working_connection_arrives(tmp_path):
    async def answer_request(_request):
        await asyncio.sleep(2 * SILENCE_SECONDS)
        return web.Response()

    async with connect_replica(tmp_path, answer_request) as send_request:
        assert (await send_request()).ok
