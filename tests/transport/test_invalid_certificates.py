"""A certificate that is revoked, expired or another member's does not act for a member."""

import asyncio
import shutil
from datetime import timedelta

import pytest
from aiohttp import web

from fallowmere.config import get_credentials
from fallowmere.errors import InputError
from fallowmere.provisioning.lifecycle import renew_certificates, replace_key, revoke_members
from fallowmere.provisioning.provision import get_bundle_directory
from fallowmere.transport.client import create_session, parse_proxy
from fallowmere.transport.identity import Role
from fallowmere.transport.listener import MAX_CONNECTIONS_PER_CLIENT
from fallowmere.transport.routes import HELLO_PATH
from fallowmere.transport.server import serve
from fallowmere.transport.tls import load_context
from tests.support.bundles import HOST


def copy_credentials(server, name):
    bundle = get_bundle_directory(server.directory, name)
    return get_credentials(shutil.copytree(bundle, server.directory / "copy"))


@pytest.fixture(params=["revoked", "expired"])
def invalid_credentials(request, server):
    """Return former credentials of bank-a, whose bundle has valid ones."""
    if request.param == "expired":
        renew_certificates(server.directory, ["bank-a"], timedelta(hours=-1))
    credentials = copy_credentials(server, "bank-a")
    if request.param == "revoked":
        server.revocations.add(revoke_members(server.directory, ["bank-a"]))
    replace_key(server.directory, "bank-a", None)
    return credentials


async def open_connection(credentials, port):
    return await asyncio.open_connection(HOST, port, ssl=load_context(credentials, server_side=False))


async def test_bytes_of_an_invalid_certificate_are_not_charged(server, invalid_credentials):
    async with (
        create_session(invalid_credentials, Role.AGGREGATOR) as session,
        session.post(server.get_url("/upload"), data=bytes(100_000)) as response,
    ):
        assert "certificate_" in await response.text()
    assert not server.bytes_by_name


async def test_connections_of_an_invalid_certificate_displace_no_valid_one(server, invalid_credentials):
    reader, writer = await open_connection(server.get_credentials("bank-a"), server.port)
    others = [
        await open_connection(invalid_credentials, server.port) for _ in range(MAX_CONNECTIONS_PER_CLIENT + 1)
    ]
    assert await others[0][0].read() == b""
    writer.write(b"GET /identity HTTP/1.1\r\nHost: a\r\n\r\n")
    assert await reader.readline() == b"HTTP/1.1 200 OK\r\n"
    for _, open_writer in [*others, (reader, writer)]:
        open_writer.close()


async def test_starting_server_charges_only_the_certificates_that_prove_valid(server):
    credentials = server.get_credentials("aggregator-0")
    credentials.revocations.is_current = False
    async with serve(web.Application(), credentials, HOST, 0, on_bytes_received=server.count_bytes) as port:
        for name in ("bank-a", "bank-b"):
            # A request without a protocol version is refused at once.
            reader, writer = await open_connection(server.get_credentials(name), port)
            writer.write(b"POST / HTTP/1.1\r\nHost: a\r\n\r\n")
            assert await reader.readline()
            writer.close()
        credentials.revocations.add(revoke_members(server.directory, ["bank-a"]))
        credentials.revocations.mark_current()
        while not server.bytes_by_name:  # noqa: ASYNC110
            await asyncio.sleep(0.01)
    assert set(server.bytes_by_name) == {"bank-b"}


async def test_waiting_request_of_a_coordinator_has_no_effect_after_its_revocation(server):
    credentials, is_waiting, handled_paths = server.get_credentials("aggregator-0"), asyncio.Event(), []
    credentials.revocations.is_current = False

    async def handle_request(request):
        is_waiting.set()
        await credentials.revocations.wait_until_current(None)
        handled_paths.append(request.path)
        return web.Response()

    app = web.Application()
    app.router.add_get("/", handle_request)
    async with serve(app, credentials, HOST, 0) as port:
        reader, writer = await open_connection(server.get_credentials("coordinator-0"), port)
        writer.write(b"GET / HTTP/1.1\r\nHost: a\r\n\r\n")
        await is_waiting.wait()
        credentials.revocations.add(revoke_members(server.directory, ["coordinator-0"]))
        credentials.revocations.mark_current()
        await reader.read()
        writer.close()
    assert handled_paths == []


async def test_running_process_ignores_the_certificate_of_another_member(server):
    async with server.create_session() as session:
        for path in get_bundle_directory(server.directory, "bank-b").glob("*.pem"):
            shutil.copy(path, get_bundle_directory(server.directory, "bank-a"))
        async with session.get(server.get_url(HELLO_PATH)):
            assert set(server.bytes_by_name) == {"bank-a"}


@pytest.mark.parametrize("credentials", ["user:secret%E2%82%AC", "\u20ac:secret", "a%3Ab:secret"])
def test_proxy_credentials_that_cannot_be_sent_are_refused(credentials):
    with pytest.raises(InputError, match="basic authentication") as caught:
        parse_proxy(f"http://{credentials}@{HOST}:1")
    assert "secret" not in str(caught.value)
    assert parse_proxy(f"http://user:s%C3%A9cret@{HOST}:1").password == "s\u00e9cret"
