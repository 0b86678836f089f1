"""A large resident value stays out of etcd and reaches every disk, and etcd waits until it has been sent."""

import asyncio
import random
import socket

import aiohttp
import pytest

from fallowmere.replication.errors import PeerError
from fallowmere.replication.paced_body import PacedBody
from fallowmere.replication.peer_http import _RemotePeer
from fallowmere.replication.sync.values import REFERENCE_MARKER
from fallowmere.replication.writes import DATA_PREFIX, RESIDENT_PREFIX
from tests.support.replica_cluster import WAIT_SECONDS, provision_replicas
from tests.support.replica_tasks import run_replicas, wait_for_leader

KEY = RESIDENT_PREFIX + "seal"
# A part of a seal may begin with any byte.
VALUE = REFERENCE_MARKER + random.Random(0).randbytes(300_000)


@pytest.mark.parametrize("is_transfer_lost", [False, True])
async def test_every_replica_gets_a_value_of_which_etcd_has_the_digest(
    tmp_path, monkeypatch, is_transfer_lost
):
    async def fail_transfer(*_):
        raise PeerError("the transfer was lost")

    run = provision_replicas(tmp_path, 3)
    async with run_replicas(tmp_path, run) as replicas, asyncio.timeout(WAIT_SECONDS):
        _, leadership = await wait_for_leader(replicas)
        if is_transfer_lost:
            monkeypatch.setattr(_RemotePeer, "stage_write", fail_transfer)
        await leadership.write({KEY: VALUE})
        stored = await leadership._client.read_value(DATA_PREFIX + KEY)
        assert stored.startswith(REFERENCE_MARKER)
        assert len(stored) < 100
        for replica in replicas.values():
            await replica.wait_for_catch_up()
            assert await replica.wait_for_value(lambda entries: entries.get(KEY)) == VALUE
    async with run_replicas(tmp_path, run) as replicas:
        _, leadership = await wait_for_leader(replicas)
        assert await leadership.read_prefix(KEY) == {KEY: VALUE}


async def test_paced_body_continues_only_after_its_chunk_has_left_the_socket():
    loop, is_sent = asyncio.get_running_loop(), asyncio.Event()

    async def iterate_chunks():
        # This fits the sender's buffers, and not the receiver's.
        yield bytes(40_000)
        is_sent.set()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        listener.setblocking(False)
        async with aiohttp.ClientSession() as session, asyncio.timeout(WAIT_SECONDS):
            url = f"http://127.0.0.1:{listener.getsockname()[1]}"
            request = asyncio.ensure_future(session.post(url, data=PacedBody(iterate_chunks())))
            with (await loop.sock_accept(listener))[0] as connection:
                await asyncio.sleep(0.3)
                assert not is_sent.is_set()
                received = b""
                while not received.endswith(b"0\r\n\r\n"):
                    received += await loop.sock_recv(connection, 65536)
                assert is_sent.is_set()
                assert received.count(0) == 40_000
                request.cancel()
