"""Real replicas and etcd members whose round trip is longer than the default timeouts allow."""

from contextlib import AsyncExitStack

from tests.support.replica_cluster import ReplicaCluster
from tests.support.shaped_proxy import ShapedProxy

ROUND_TRIP_SECONDS = 1.2


async def test_replicas_start_and_commit_over_slow_links(tmp_path):
    cluster = ReplicaCluster(tmp_path, 3)
    cluster.timeout_seconds = 200 * ROUND_TRIP_SECONDS
    host = cluster.run.coordinators[0].host
    listen_host = host.replace("127.77.", "127.78.")
    async with AsyncExitStack() as stack:
        for config in cluster.run.coordinators:
            for port in (config.port, config.etcd_client_port, config.etcd_peer_port):
                proxy = ShapedProxy(port)
                proxy.host, proxy.port, proxy.target_host = host, port, listen_host
                proxy.delay_seconds = ROUND_TRIP_SECONDS / 2
                await stack.enter_async_context(proxy)
        stack.push_async_callback(cluster.close)
        await cluster.start(*cluster.names, listen_host=listen_host)
        await cluster.wait_for_commits()
    cluster.check_history()
