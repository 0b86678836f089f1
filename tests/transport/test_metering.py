"""Both meters must equal the count of a relay between client and server, byte for byte."""

import asyncio
import socket

import pytest

from fallowmere.errors import FallowmereError
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.replication.writes import split_chunks
from fallowmere.transport.client import CONNECTION_ERRORS, raise_for_refusal
from fallowmere.transport.guard import MAX_DISCARDED_BYTES
from fallowmere.transport.metering import ReceiveMeteredSocket, SendMeteredSocket
from fallowmere.transport.tls import load_context
from tests.support.counting_proxy import CountingProxy
from tests.support.replica_tasks import wait_until

BODY = bytes(700_000)


async def post_body(session, url, data=BODY, size=None, **options):
    headers = {"Content-Length": str(size or len(data))}
    async with session.post(url, data=data, headers=headers, **options) as response:
        await raise_for_refusal(response)
        return await response.json()


async def measure_exchange(server, exchange):
    """Run `exchange(session, get_url)`, check that all three counts agree, and return the count."""
    writes = []
    async with CountingProxy(server.port) as proxy:
        async with server.create_session(on_bytes_sent=writes.append) as session:
            await exchange(session, lambda path: server.get_url(path, proxy.port))
        await proxy.wait_until_idle()
    await wait_until(lambda: server.bytes_by_name["bank-a"] >= proxy.byte_count)
    await asyncio.sleep(0.05)
    assert sum(writes) == proxy.byte_count == server.bytes_by_name["bank-a"]
    return proxy.byte_count


@pytest.mark.parametrize("size", [1, 700_000, 8_000_000])
async def test_accepted_upload(server, size):
    async def exchange(session, get_url):
        chunks = split_chunks(bytes(size))
        assert await post_body(session, get_url("/upload"), chunks, size, expect100=True) == size

    assert size + 1000 < await measure_exchange(server, exchange) < 1.002 * size + 2500


async def test_refusal_before_the_body_costs_only_the_handshake(server):
    async def exchange(session, get_url):
        with pytest.raises(RefusalError) as caught:
            await post_body(session, get_url("/refuse-early"), expect100=True)
        assert caught.value.reason is Reason.BUDGET_EXCEEDED

    assert await measure_exchange(server, exchange) < 4000


async def test_refused_body_is_counted(server):
    async def exchange(session, get_url):
        with pytest.raises(RefusalError):
            await post_body(session, get_url("/refuse"), bytes(50_000))

    assert await measure_exchange(server, exchange) > 50_000


async def test_cut_off_body_is_counted(server):
    async def send_part():
        yield BODY[:300_000]
        await asyncio.Event().wait()

    async def exchange(session, get_url):
        with pytest.raises(RefusalError, match="truncated: the body stopped after 300000 of 700000 bytes"):
            await post_body(session, get_url("/upload"), send_part(), len(BODY))

    assert 300_000 < await measure_exchange(server, exchange) < 305_000


async def test_client_counts_the_proxy_request_too(server):
    writes = []
    async with CountingProxy(login="bank:secret") as proxy:
        proxy_url = f"http://bank:secret@127.0.0.1:{proxy.port}"
        async with server.create_session(proxy=proxy_url, on_bytes_sent=writes.append) as session:
            assert await post_body(session, server.get_url("/upload")) == len(BODY)
        await proxy.wait_until_idle()
    await wait_until(lambda: server.bytes_by_name["bank-a"] + proxy.connect_byte_count >= proxy.byte_count)
    await asyncio.sleep(0.05)
    assert sum(writes) == proxy.byte_count == server.bytes_by_name["bank-a"] + proxy.connect_byte_count


async def test_client_callback_prevents_the_write(server):
    allowed_writes = []

    def charge_bytes(byte_count):
        if sum(allowed_writes) + byte_count > 400_000:
            raise FallowmereError("the budget is spent")
        allowed_writes.append(byte_count)

    async with CountingProxy(server.port) as proxy:
        async with server.create_session(on_bytes_sent=charge_bytes) as session:
            with pytest.raises(CONNECTION_ERRORS):
                await post_body(session, server.get_url("/upload", proxy.port), split_chunks(BODY), len(BODY))
        await proxy.wait_until_idle()
    assert 1000 < proxy.byte_count <= sum(allowed_writes) <= 400_000


async def test_server_callback_closes_the_connection(server):
    server.byte_limit = 100_000
    async with server.create_session() as session:
        with pytest.raises(CONNECTION_ERRORS):
            await post_body(session, server.get_url("/upload"), split_chunks(bytes(8_000_000)), 8_000_000)
    assert 100_000 < server.bytes_by_name["bank-a"] < 8_000_000


async def test_refused_body_is_not_drained_without_bound(server):
    context = load_context(server.get_credentials("bank-a"), server_side=False)
    _, writer = await asyncio.open_connection("127.0.0.1", server.port, ssl=context)
    # A flood before the server's thread ends the handshake would fill the kernel's buffers, which count too.
    await wait_until(lambda: server.bytes_by_name["bank-a"])
    writer.write(b"POST /refuse HTTP/1.1\r\nHost: a\r\nContent-Length: 9000000000\r\n\r\n")
    with pytest.raises(ConnectionError):
        while True:
            writer.write(bytes(50_000))
            await writer.drain()
            await asyncio.sleep(0)
    writer.close()
    assert MAX_DISCARDED_BYTES < server.bytes_by_name["bank-a"] < 2 * MAX_DISCARDED_BYTES


def test_partial_writes_and_unread_bytes_are_counted_once():
    sent, received = [], []
    with socket.create_server(("127.0.0.1", 0)) as listening_socket:
        sender = SendMeteredSocket(socket.AF_INET, socket.SOCK_STREAM, 0, sent.append)
        sender.connect(listening_socket.getsockname())
        receiver = ReceiveMeteredSocket(listening_socket.accept()[0], received.append, lambda: None)
    with sender, receiver:
        sender.setblocking(False)
        receiver.setblocking(True)
        remainder, buffer, write_count = memoryview(bytes(40_000_000)), bytearray(1 << 20), 0
        while remainder:
            remainder = remainder[sender.send(remainder) :]
            write_count += 1
            while sum(received) < 40_000_000 - len(remainder):
                receiver.recv_into(buffer)
        sender.send(b"unread")
        receiver.recv(6, socket.MSG_PEEK | socket.MSG_WAITALL)
    assert write_count > 1
    assert sent == [40_000_000, 6]
    assert sum(received) == 40_000_006
