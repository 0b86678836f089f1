"""Identities, typed refusals and limits of the transport."""

import asyncio
import ssl
from datetime import timedelta

import aiohttp
import pytest

from fallowmere.errors import InputError
from fallowmere.hashing import compute_digest
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.provisioning.lifecycle import renew_certificates, replace_key, revoke_members
from fallowmere.provisioning.provision import provision
from fallowmere.replication.writes import split_chunks
from fallowmere.transport import server as server_module
from fallowmere.transport.backoff import Backoff
from fallowmere.transport.client import (
    CONNECTION_ERRORS,
    CorruptBlobError,
    create_session,
    fetch_blob,
    raise_for_refusal,
)
from fallowmere.transport.identity import Credentials, Role
from fallowmere.transport.listener import MAX_CONNECTIONS_PER_CLIENT
from fallowmere.transport.server import serve
from fallowmere.transport.tls import load_context
from fallowmere.transport.wire import VERSION_HEADER
from tests.support.bundles import HOST, create_run, get_member_credentials
from tests.support.counting_proxy import CountingProxy


async def request_json(session, method, url, **options):
    async with session.request(method, url, **options) as response:
        await raise_for_refusal(response)
        return await response.json()


async def get_refusal(session, url, data=b"x", **options):
    with pytest.raises(RefusalError) as caught:
        await request_json(session, "POST", url, data=data, **options)
    return caught.value.reason


async def open_connection(server, port=None):
    context = load_context(server.get_credentials("bank-a"), server_side=False)
    return await asyncio.open_connection(HOST, port or server.port, ssl=context)


@pytest.mark.parametrize(
    ("name", "role"),
    [("Crédit Zürich S.A. 銀行", "client"), ("coordinator-0", "coordinator"), ("operator", "operator")],
)
async def test_identity_comes_from_the_certificate(server, name, role):
    async with server.create_session(name) as session:
        identity = await request_json(session, "GET", server.get_url("/identity"))
    assert (identity["name"], identity["role"]) == (name, role)


async def test_wrong_role_is_refused(server):
    async with server.create_session("operator") as session:
        assert await get_refusal(session, server.get_url("/upload")) is Reason.WRONG_ROLE
    assert server.refusals == [Reason.WRONG_ROLE]


@pytest.mark.parametrize("path", ["/upload", "/refuse-early"])
async def test_protocol_version_is_checked_before_any_handler(server, path):
    async with server.create_session() as session:
        reason = await get_refusal(
            session, server.get_url(path), headers={VERSION_HEADER: "0"}, expect100=True
        )
    assert reason is Reason.PROTOCOL_MISMATCH


async def test_oversized_and_unsized_bodies_are_refused(server):
    async with server.create_session() as session:
        url = server.get_url("/upload")
        headers = {"Content-Length": "8000001"}
        assert await get_refusal(session, url, split_chunks(b"x"), headers=headers) is Reason.OVERSIZED
        assert await get_refusal(session, url, split_chunks(b"chunked")) is Reason.MALFORMED
    assert server.bytes_by_name["bank-a"] < 5000


async def test_expired_certificate_is_refused_until_it_is_renewed(server):
    renew_certificates(server.directory, ["bank-a"], timedelta(hours=-1))
    async with server.create_session() as session:
        assert await get_refusal(session, server.get_url("/upload")) is Reason.CERTIFICATE_EXPIRED
        renew_certificates(server.directory, ["bank-a"])
        assert await request_json(session, "POST", server.get_url("/upload"), data=b"x") == 1


async def test_server_picks_up_a_new_certificate_and_key(server):
    renew_certificates(server.directory, ["aggregator-0"], timedelta(hours=-1))
    async with server.create_session() as session:
        with pytest.raises(aiohttp.ClientConnectorCertificateError, match="expired"):
            await session.get(server.get_url("/identity"))
        replace_key(server.directory, "aggregator-0", None)
        assert await request_json(session, "GET", server.get_url("/identity"))


async def test_half_copied_certificate_leaves_the_previous_one_in_use(server):
    path = server.get_credentials("aggregator-0").certificate_path
    path.write_bytes(path.read_bytes()[:100])
    async with server.create_session() as session:
        assert await request_json(session, "GET", server.get_url("/identity"))


async def test_revocation_ends_open_streams_and_refuses_requests(server):
    async with server.create_session() as session, server.create_session("bank-b") as other_session:
        websocket = await session.ws_connect(server.get_url("/websocket"))
        assert await websocket.receive_str() == "open"
        server.revocations.add(revoke_members(server.directory, ["bank-a"]))
        assert (await websocket.receive()).type in (aiohttp.WSMsgType.CLOSED, aiohttp.WSMsgType.ERROR)
        assert await get_refusal(session, server.get_url("/upload")) is Reason.CERTIFICATE_REVOKED
        assert await request_json(other_session, "POST", server.get_url("/upload"), data=b"x") == 1


async def test_new_server_refuses_what_its_bundle_lists_as_revoked(server):
    revoke_members(server.directory, ["bank-a"])
    credentials = server.get_credentials("aggregator-0")
    async with (
        serve(aiohttp.web.Application(), credentials, HOST, 0) as port,
        server.create_session() as session,
    ):
        assert await get_refusal(session, server.get_url("/", port)) is Reason.CERTIFICATE_REVOKED


async def test_client_sends_no_request_to_a_server_of_another_role(server):
    async with server.create_session(role=Role.COORDINATOR) as session:
        with pytest.raises(aiohttp.ClientConnectorCertificateError, match="has role aggregator"):
            await session.get(server.get_url("/identity"))
    assert not server.bytes_by_name


async def test_bank_certificate_cannot_serve(server):
    bank = server.get_credentials("bank-b")
    credentials = Credentials(bank.ca_path, bank.certificate_path, bank.key_path)
    async with (
        serve(aiohttp.web.Application(), credentials, HOST, 0) as port,
        server.create_session(role=Role.CLIENT) as session,
    ):
        with pytest.raises(aiohttp.ClientConnectorCertificateError):
            await session.get(server.get_url("/", port))


async def test_foreign_or_missing_client_certificate_is_rejected(server, tmp_path):
    provision(create_run(), tmp_path / "other")
    foreign = get_member_credentials(tmp_path / "other", "bank-a")
    ca_path = server.get_credentials("bank-a").ca_path
    credentials = Credentials(ca_path, foreign.certificate_path, foreign.key_path)
    anonymous = aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=ca_path))
    for session in (create_session(credentials, Role.AGGREGATOR), aiohttp.ClientSession(connector=anonymous)):
        async with session:
            with pytest.raises(CONNECTION_ERRORS):
                await session.get(server.get_url("/identity"))
    assert not server.bytes_by_name


async def test_oldest_connection_of_a_bank_is_closed_at_the_limit(server):
    connections = [await open_connection(server) for _ in range(MAX_CONNECTIONS_PER_CLIENT + 1)]
    assert await connections[0][0].read() == b""
    reader, writer = connections[1]
    writer.write(b"GET /identity HTTP/1.1\r\nHost: a\r\n\r\n")
    assert await reader.readline() == b"HTTP/1.1 200 OK\r\n"
    for _, writer in connections:
        writer.close()


async def test_connection_without_a_request_is_closed(server, monkeypatch):
    monkeypatch.setattr(server_module, "IDLE_TIMEOUT_SECONDS", 0.1)
    async with serve(aiohttp.web.Application(), server.get_credentials("aggregator-0"), HOST, 0) as port:
        reader, writer = await open_connection(server, port)
        assert await reader.read() == b""
        writer.close()


async def test_tls_proxy_is_verified_with_the_system_authorities_only(server, tmp_path, monkeypatch):
    provision(create_run(), tmp_path / "proxy")
    credentials = get_member_credentials(tmp_path / "proxy", "aggregator-0")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(credentials.certificate_path, credentials.key_path)
    async with (
        CountingProxy(context=context) as proxy,
        server.create_session(proxy=f"https://{HOST}:{proxy.port}") as session,
        CountingProxy(server.port, context=context) as impostor,
    ):
        with pytest.raises(aiohttp.ClientConnectorCertificateError):
            await session.get(server.get_url("/identity"))
        monkeypatch.setenv("SSL_CERT_FILE", str(credentials.ca_path))
        url = server.get_url("/upload")
        assert await request_json(session, "POST", url, data=bytes(500_000), expect100=True) == 500_000
        with pytest.raises(CONNECTION_ERRORS):
            await session.get(server.get_url("/identity", impostor.port))
    assert proxy.byte_count > 500_000
    assert impostor.byte_count == 0


async def test_blob_is_verified(server):
    url, digest = server.get_url("/blob"), compute_digest(server.blob)
    async with server.create_session() as session:
        assert await fetch_blob(session, url, digest) == server.blob
        server.blob = server.blob[:-1] + b"!"
        with pytest.raises(CorruptBlobError, match="digest"):
            await fetch_blob(session, url, digest)


@pytest.mark.parametrize(
    "proxy", ["bank:secret@proxy:3128", "socks5://bank:secret@proxy", "http://bank:secret@p:x"]
)
async def test_invalid_proxy_is_reported_without_its_password(server, proxy):
    with pytest.raises(InputError, match="expected http://") as caught:
        server.create_session(proxy=proxy)
    assert "secret" not in str(caught.value)


def test_backoff_grows_to_its_limit_and_resets():
    backoff = Backoff(initial_seconds=1, max_seconds=8)
    for limit in (1, 2, 4, *[8] * 2000):
        assert limit / 2 <= backoff.draw_delay() <= limit
    backoff.reset()
    assert backoff.draw_delay() <= 1
