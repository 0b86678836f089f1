import asyncio
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

import pytest
from aiohttp import web

from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.provisioning.provision import provision
from fallowmere.transport.client import create_session
from fallowmere.transport.identity import Role
from fallowmere.transport.revocations import Revocations
from fallowmere.transport.server import add_hello_route, get_peer, read_body, send_blob, serve
from tests.support.bundles import HOST, create_run, get_member_credentials

MAX_UPLOAD_BYTES = 8_000_000


@dataclass
class Server:
    """A running aggregator endpoint, and what it observed."""

    directory: Path
    port: int = 0
    blob: bytes = bytes(range(256)) * 8000
    byte_limit: float = float("inf")
    revocations: Revocations | None = None
    bytes_by_name: Counter = field(default_factory=Counter)
    refusals: list = field(default_factory=list)

    def get_url(self, path, port=None):
        return f"https://{HOST}:{port or self.port}{path}"

    def get_credentials(self, name):
        return get_member_credentials(self.directory, name)

    def create_session(self, name="bank-a", role=Role.AGGREGATOR, **options):
        return create_session(self.get_credentials(name), role, **options)

    def count_bytes(self, peer, byte_count):
        self.bytes_by_name[peer.name] += byte_count
        return self.bytes_by_name[peer.name] <= self.byte_limit


def create_app(server):
    async def get_identity(request):
        peer = get_peer(request)
        return web.json_response({"role": peer.role, "name": peer.name, "serial": peer.serial})

    async def receive_upload(request):
        get_peer(request, Role.CLIENT)
        return web.json_response(len(await read_body(request, MAX_UPLOAD_BYTES, stall_seconds=2)))

    async def refuse_request(request):
        raise RefusalError(Reason.BUDGET_EXCEEDED, "no bytes are left")

    async def get_blob(request):
        return await send_blob(request, server.blob)

    async def hold_websocket(request):
        websocket = web.WebSocketResponse()
        await websocket.prepare(request)
        await websocket.send_str("open")
        await asyncio.Event().wait()

    app = web.Application()
    app.router.add_get("/identity", get_identity)
    app.router.add_post("/upload", receive_upload)
    app.router.add_post("/refuse-early", receive_upload, expect_handler=refuse_request)
    app.router.add_post("/refuse", refuse_request)
    app.router.add_get("/blob", get_blob)
    app.router.add_get("/websocket", hold_websocket)
    add_hello_route(app, Role.AGGREGATOR, "aggregator-0", "job")
    return app


@pytest.fixture
async def server(tmp_path):
    provision(create_run(banks=("bank-a", "bank-b", "Crédit Zürich S.A. 銀行")), tmp_path)
    server = Server(tmp_path)
    credentials = server.get_credentials("aggregator-0")
    server.revocations = credentials.revocations
    server.revocations.mark_current()
    async with serve(
        create_app(server),
        credentials,
        HOST,
        0,
        on_bytes_received=server.count_bytes,
        on_refusal=lambda peer, error: server.refusals.append(error.reason),
    ) as server.port:
        yield server
