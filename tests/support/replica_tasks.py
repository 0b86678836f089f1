"""Replicas that run as tasks of the test's own process, with real etcd members."""

import asyncio
from contextlib import AsyncExitStack, asynccontextmanager

from aiohttp import web

from fallowmere.concurrency import open_task_group
from fallowmere.config import load_node
from fallowmere.hashing import compute_digest
from fallowmere.provisioning.provision import get_bundle_directory
from fallowmere.replication.environment import create_replica
from fallowmere.replication.peer_http import add_peer_routes
from fallowmere.replication.witness import get_witness_path
from fallowmere.transport.server import serve
from tests.support.records import create_record
from tests.support.replica_cluster import WAIT_SECONDS
from tests.support.replica_process import compact_chain


def load_replica_node(directory, name, listen_host=None):
    bundle_directory = get_bundle_directory(directory, name)
    return load_node(bundle_directory, state_directory=directory / name, listen_host=listen_host)


@asynccontextmanager
async def run_replica(directory, name, listen_host=None):
    node = load_replica_node(directory, name, listen_host)
    node.state_directory.mkdir(exist_ok=True)
    replica, app = create_replica(node, compact_chain), web.Application()
    add_peer_routes(app, replica)
    async with serve(app, node.credentials, node.bind_host, node.server.port), open_task_group() as tasks:
        task = tasks.create_task(replica.run())
        yield replica
        task.cancel()
    get_witness_path(node.state_directory).unlink(missing_ok=True)


@asynccontextmanager
async def run_replicas(directory, run, listen_host=None):
    """Yield the replicas by name, once all are serving."""
    async with AsyncExitStack() as stack:
        replicas = {
            config.name: await stack.enter_async_context(run_replica(directory, config.name, listen_host))
            for config in run.coordinators
        }
        await wait_until(
            lambda: all(item.get_status().report.phase == "serving" for item in replicas.values())
        )
        yield replicas


async def wait_until(predicate):
    async with asyncio.timeout(WAIT_SECONDS):
        while not predicate():  # noqa: ASYNC110
            await asyncio.sleep(0.02)


async def wait_for_leader(replicas):
    """Return the name and the leadership of the first of `replicas` that leads."""
    tasks = {asyncio.create_task(replica.wait_for_leadership()): name for name, replica in replicas.items()}
    (winner, *_), pending = await asyncio.wait(tasks, timeout=WAIT_SECONDS, return_when="FIRST_COMPLETED")
    for task in pending:
        task.cancel()
    return tasks[winner], winner.result()


async def commit_state(leadership, content, view=None, **changes):
    digest = compute_digest(content)
    record = create_record(
        await leadership.read_head(changes.get("run_id", "")), leadership.epoch, digest, view, **changes
    )
    return (await leadership.commit_round(record, {digest: content}, {}, ())).record
