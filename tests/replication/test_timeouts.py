"""A request that is only slow gets a timeout that suffices, and delays no other."""

import asyncio
from contextlib import asynccontextmanager, suppress
from types import SimpleNamespace
from unittest import mock

import pytest
from aiohttp import web

from fallowmere.concurrency import get_loop_time
from fallowmere.replication.environment import _open_environment
from fallowmere.replication.errors import EtcdError
from fallowmere.replication.etcd_client import EtcdClient
from fallowmere.replication.recovery.timeouts import MemberTimeouts
from fallowmere.replication.reports import Watermark
from fallowmere.replication.witness import get_witness_path
from fallowmere.transport.server import serve
from tests.simulation.consensus import Workload, check_scenario
from tests.simulation.etcd_model import _ModelClient
from tests.simulation.replicas import _ModelPeer
from tests.simulation.scenario_steps import get_machines
from tests.simulation.virtual_loop import run_virtually
from tests.support.replica_cluster import provision_replicas
from tests.support.replica_tasks import load_replica_node


class SlowSession:
    """Answers each request after `seconds`, as if it needed a slow handshake."""

    def __init__(self, seconds):
        self.seconds = seconds

    @asynccontextmanager
    async def post(self, _url, data, timeout):  # noqa: ASYNC109
        await asyncio.wait_for(asyncio.sleep(self.seconds), timeout.total)
        yield SimpleNamespace(ok=True, read=mock.AsyncMock(return_value=b'{"members": []}'))


def test_timeout_of_a_membership_request_grows_until_it_suffices_and_stays():
    async def send_requests():
        client, results = EtcdClient(SlowSession(5.0), "https://member", {}), []
        for _ in range(4):
            results.append(None)
            with suppress(EtcdError):
                results[-1] = await client.list_members()
        assert results == [None, None, [], []]

    run_virtually(send_requests(), 0)


async def test_request_that_waits_does_not_take_the_connection_of_the_polls(tmp_path):
    transports, is_waiting = [], asyncio.Event()

    async def answer_request(request):
        if "watermarks" in request.path:
            is_waiting.set()
            await asyncio.Event().wait()
        transports.append(request.transport)
        return web.json_response({"name": peer_config.name})

    own_config, peer_config, _ = provision_replicas(tmp_path, 3).coordinators
    node, peer_node = (load_replica_node(tmp_path, config.name) for config in (own_config, peer_config))
    node.state_directory.mkdir()
    (app := web.Application()).router.add_get("/{path:.*}", answer_request)
    async with (
        serve(app, peer_node.credentials, peer_config.host, peer_config.port),
        _open_environment(node, b"".join) as environment,
    ):
        peer = environment.peers[peer_config.name]
        await peer.get_report()
        request = asyncio.create_task(peer.wait_for_watermark(Watermark()))
        await is_waiting.wait()
        await peer.get_report()
        request.cancel()
    get_witness_path(node.state_directory).unlink()
    assert transports[0] is transports[1]


class IdleWorkload(Workload):
    """Writes nothing while it is paused."""

    async def _run_epoch(self, replica, leadership):
        while self.is_paused:  # noqa: ASYNC110
            await asyncio.sleep(0.1)
        await super()._run_epoch(replica, leadership)


def test_large_write_commits_on_a_link_that_each_retry_occupies_again(monkeypatch):
    compare_and_swap, link = _ModelClient.compare_and_swap, SimpleNamespace(busy_until=0.0, byte_count=0)

    async def swap_over_slow_link(self, key, expected, changes, token_key, timeout_seconds):
        size = sum(len(value or b"") for value in changes.values())
        link.busy_until = max(link.busy_until, get_loop_time()) + size / 600_000
        link.byte_count += size
        await asyncio.sleep(min(seconds := link.busy_until - get_loop_time(), timeout_seconds))
        if seconds > timeout_seconds:
            raise EtcdError("the request timed out")
        return await compare_and_swap(self, key, expected, changes, token_key, timeout_seconds)

    async def inject_faults(replicas, workload, _):
        workload.is_paused = True
        await asyncio.sleep(5.0)
        leader = get_machines(replicas)[0]
        leadership = await leader.replica.wait_for_leadership()
        await leader.process.spawn(leadership.write({"large": bytes(3_000_000)}))
        assert link.byte_count < 4 * 3_000_000
        workload.is_paused = False

    monkeypatch.setattr(_ModelClient, "compare_and_swap", swap_over_slow_link)
    check_scenario(inject_faults, 1, 3, IdleWorkload)


@pytest.mark.parametrize(("lookup_seconds", "expected"), [(0.0, [False, False, True]), (5.0, [True] * 3)])
def test_timeout_of_a_start_follows_the_lookups_and_grows_until_it_suffices(lookup_seconds, expected):
    async def start_members():
        etcd, peers = SimpleNamespace(lookup_seconds=lookup_seconds), SimpleNamespace(slow_answer_seconds=0.0)
        timeouts, results = MemberTimeouts(etcd, peers), []
        for _ in range(3):

            async def get_status(ready_time=get_loop_time() + 70.0):  # noqa: B008
                await asyncio.sleep(1.0)
                if get_loop_time() < ready_time:
                    raise EtcdError("connection refused")

            results.append(False)
            with suppress(EtcdError):
                await timeouts.retry_until_started(get_status)
                results[-1] = True
        assert results == expected

    run_virtually(start_members(), 0)


@pytest.mark.parametrize(("bytes_per_second", "expected_count"), [(1e6, 2), (1e9, 32)])
def test_replica_downloads_many_blobs_at_once_only_if_the_link_has_room(bytes_per_second, expected_count):
    async def inject_faults(replicas, workload, _):
        counts, running = [], set()

        async def read_blob(digest, _consume):
            running.add(digest)
            counts.append(len(running))
            await asyncio.sleep(0.03 + len(running) * 300_000 / bytes_per_second)
            running.remove(digest)

        await workload.wait_for_recovery(round_count=3)
        source, machine, _ = get_machines(replicas)
        blobs = machine.replica._components.blobs
        with mock.patch.object(_ModelPeer, "read_blob", staticmethod(read_blob)):
            await asyncio.gather(*(blobs._request_blob(str(index), [source.name]) for index in range(200)))
        assert max(counts[-20:]) == expected_count

    check_scenario(inject_faults, 1)
