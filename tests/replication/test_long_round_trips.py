"""Real replicas and etcd members whose round trip is longer than the first timeouts allow."""

import asyncio
from contextlib import AsyncExitStack, asynccontextmanager

from fallowmere.replication.recovery import timeouts
from tests.support.replica_cluster import ReplicaCluster, provision_replicas
from tests.support.replica_tasks import run_replica, wait_for_leader, wait_until
from tests.support.shaped_proxy import ShapedProxy

ROUND_TRIP_SECONDS = 1.2


@asynccontextmanager
async def run_proxies(run):
    """Yield the host on which the replicas must listen, and the proxies of all their ports."""
    host, proxies = run.coordinators[0].host, []
    listen_host = host.replace("127.77.", "127.78.")
    async with AsyncExitStack() as stack:
        for config in run.coordinators:
            for port in (config.port, config.etcd_client_port, config.etcd_peer_port):
                proxies.append(proxy := ShapedProxy(port))
                proxy.host, proxy.port, proxy.target_host = host, port, listen_host
                await stack.enter_async_context(proxy)
        yield listen_host, proxies


async def test_replicas_start_and_commit_over_slow_links(tmp_path):
    cluster = ReplicaCluster(tmp_path, 3)
    cluster.timeout_seconds = 200 * ROUND_TRIP_SECONDS
    async with run_proxies(cluster.run) as (listen_host, proxies), AsyncExitStack() as stack:
        for proxy in proxies:
            proxy.delay_seconds = ROUND_TRIP_SECONDS / 2
        stack.push_async_callback(cluster.close)
        await cluster.start(*cluster.names, listen_host=listen_host)
        await cluster.wait_for_commits()
    cluster.check_history()


async def test_generation_survives_its_leader_after_the_round_trip_has_grown(tmp_path, monkeypatch):
    monkeypatch.setattr(timeouts, "STALL_SECONDS", 600.0)
    run = provision_replicas(tmp_path, 3)
    stacks = {config.name: AsyncExitStack() for config in run.coordinators}
    async with run_proxies(run) as (listen_host, proxies), AsyncExitStack() as stack:
        replicas = {}
        for name, replica_stack in stacks.items():
            await stack.enter_async_context(replica_stack)
            replicas[name] = await replica_stack.enter_async_context(run_replica(tmp_path, name, listen_host))
        await wait_until(
            lambda: all(item.get_status().report.phase == "serving" for item in replicas.values())
        )
        leader_name, leadership = await wait_for_leader(replicas)
        await wait_until(lambda: replicas[leader_name].get_status().report.is_etcd_leader)
        for proxy in proxies:
            proxy.delay_seconds = ROUND_TRIP_SECONDS / 2
        await asyncio.sleep(4 * ROUND_TRIP_SECONDS)
        await stacks[leader_name].aclose()
        del replicas[leader_name]
        assert (await wait_for_leader(replicas))[1].generation == leadership.generation
