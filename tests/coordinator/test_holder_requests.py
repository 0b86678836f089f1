"""A request to a key holder that its caller abandons keeps its connection, unless it hangs."""

import asyncio

import aiohttp
import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from fallowmere.coordinator.masking import service
from fallowmere.coordinator.masking.messages import RoundReference, SealNotice

NOTICE = SealNotice(RoundReference("run", "id", b""), 0, b"")


@pytest.mark.parametrize(("timeout_seconds", "expected_connection_count"), [(60, 1), (0, 2)])
async def test_abandoned_request(monkeypatch, timeout_seconds, expected_connection_count):
    monkeypatch.setattr(service, "ABANDONED_REQUEST_SECONDS", timeout_seconds)
    peers, has_arrived, may_answer, has_ended = [], asyncio.Event(), asyncio.Event(), asyncio.Event()
    fetch_answer = service._fetch_answer

    async def observe_request(*arguments):
        try:
            return await fetch_answer(*arguments)
        finally:
            has_ended.set()

    async def handle_request(request):
        peers.append(request.transport)
        has_arrived.set()
        await may_answer.wait()
        return web.Response(body=msgspec.msgpack.encode(b"ciphertext"))

    monkeypatch.setattr(service, "_fetch_answer", observe_request)
    app = web.Application()
    app.router.add_post(f"{service.PATH_PREFIX}/preparations", handle_request)
    async with TestServer(app) as server, aiohttp.ClientSession() as session:
        holder = service._RemoteHolder(str(server.make_url("")), session, session)
        task = asyncio.create_task(holder.prepare_release(NOTICE))
        await has_arrived.wait()
        task.cancel()
        await asyncio.wait([task])
        if timeout_seconds:
            may_answer.set()
        await has_ended.wait()
        may_answer.set()
        assert await holder.prepare_release(NOTICE) == b"ciphertext"
    assert task.cancelled() and len(set(peers)) == expected_connection_count
