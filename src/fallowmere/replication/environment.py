"""Connects the replication core to this machine: its files, its network, its etcd and its processor."""

import asyncio
import hashlib
import time
from collections.abc import AsyncIterator
from concurrent.futures import Executor, ThreadPoolExecutor
from contextlib import AsyncExitStack, asynccontextmanager
from functools import partial

from fallowmere.config import NodeConfig
from fallowmere.replication.binary import find_etcd
from fallowmere.replication.commit_records import COMMIT_RECORD_CODEC
from fallowmere.replication.etcd_client import create_etcd_session
from fallowmere.replication.member import MemberLauncher
from fallowmere.replication.peer_http import connect_peer
from fallowmere.replication.ports import CompactChain, Environment
from fallowmere.replication.replica import Replica
from fallowmere.replication.storage import open_storage
from fallowmere.replication.witness import get_witness_path
from fallowmere.transport.client import create_replica_session

_HASH_ITERATIONS_PER_SECOND = 4_000_000


def create_replica(node: NodeConfig, compact_chain: CompactChain, force_recovery: bool = False) -> Replica:
    """Return the replica of the coordinator `node`."""
    return Replica(node.name, partial(_open_environment, node, compact_chain), force_recovery)


@asynccontextmanager
async def _open_environment(node: NodeConfig, compact_chain: CompactChain) -> AsyncIterator[Environment]:
    executable = await asyncio.to_thread(find_etcd, node.etcd_path)
    directory = node.state_directory
    async with AsyncExitStack() as stack:
        enter_context = stack.enter_async_context
        storage = await enter_context(
            open_storage(directory, COMMIT_RECORD_CODEC, node.run.retention, get_witness_path(directory))
        )
        sessions = [await enter_context(create_replica_session(node.credentials)) for _ in range(3)]
        etcd_session = await enter_context(create_etcd_session(node.etcd_credentials))
        launcher = await asyncio.to_thread(MemberLauncher, node, executable, etcd_session)
        await launcher.measure_lookup()
        # In the default pool, waiting behind a merge or a name lookup would count as a slow processor.
        probe_executor = ThreadPoolExecutor(2, "replica-probe")
        stack.callback(probe_executor.shutdown, wait=False)
        others = (config for config in node.run.coordinators if config.name != node.name)
        yield Environment(
            name=node.name,
            storage=storage,
            peers={config.name: connect_peer(config.url, *sessions) for config in others},
            etcd=launcher,
            revocations=node.revocations,
            compact_chain=compact_chain,
            run_cpu_probe=partial(_run_cpu_probe, probe_executor),
        )


async def _run_cpu_probe(executor: Executor, seconds: float) -> float:
    def compute_hashes() -> float:
        start_seconds = time.thread_time()
        hashlib.pbkdf2_hmac("sha256", b"", b"", int(seconds * _HASH_ITERATIONS_PER_SECOND))
        return time.thread_time() - start_seconds

    start_time, start_process_seconds = time.monotonic(), time.process_time()
    work_seconds = await asyncio.get_running_loop().run_in_executor(executor, compute_hashes)
    # Time that goes to this process's other threads, such as a merge, would be lost at any leader.
    process_seconds = max(time.process_time() - start_process_seconds, seconds)
    return work_seconds * max((time.monotonic() - start_time) / process_seconds, 1.0)
