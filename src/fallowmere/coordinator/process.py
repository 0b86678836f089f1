"""Assembles and runs a coordinator."""

import asyncio
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack
from functools import partial

from aiohttp import web
from msgspec.structs import replace

from fallowmere.arithmetic import describe_arithmetic
from fallowmere.concurrency import open_task_group
from fallowmere.config import NodeConfig
from fallowmere.coordinator.election import Election
from fallowmere.coordinator.handlers import (
    handle_blob_request,
    handle_commit_request,
    handle_link,
    handle_operator_request,
    handle_proof_request,
    handle_revocation,
    handle_revocations_request,
)
from fallowmere.coordinator.masking.service import KeyHolderService
from fallowmere.coordinator.replica_set import ReplicaSetBinding, add_replica_set_route, wait_for_replica_set
from fallowmere.coordinator.revocations import RevocationRecovery
from fallowmere.coordinator.status import CoordinatorStatus, list_coordinator_metrics
from fallowmere.events import log_event, open_event_log
from fallowmere.files import lock_directory
from fallowmere.memory import tune_server_memory
from fallowmere.replication.environment import create_replica
from fallowmere.replication.peer_http import add_peer_routes
from fallowmere.runs.requests import OPERATOR_PATH
from fallowmere.training.state_deltas import compact_chain
from fallowmere.transport.client import create_replica_session, create_session
from fallowmere.transport.identity import Role
from fallowmere.transport.routes import BLOB_ROUTE, COMMIT_ROUTE, LINK_PATH, PROOF_ROUTE, REVOCATIONS_PATH
from fallowmere.transport.server import add_hello_route, serve
from fallowmere.transport.telemetry import Telemetry

# The event loop gives up the GIL at each socket call, and by default waits 5 ms while a thread computes.
SWITCH_INTERVAL_SECONDS = 0.0005
# Each run and round bounds its own threads, and idle ones are reused. A smaller pool would make the key
# holders and the processor probe wait behind merges, also the hung ones of cancelled runs.
MAX_THREAD_COUNT = 256


async def run_coordinator(node: NodeConfig, force_recovery: bool = False) -> None:
    """Serve until cancelled, or until this replica's disk fails.

    Args:
        force_recovery: The operator's override of the start gate; see docs/recovery.md.
    """
    policy = node.run.get_policy()
    tune_server_memory()
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(MAX_THREAD_COUNT))
    sys.setswitchinterval(SWITCH_INTERVAL_SECONDS)
    # Cached now, because it reads files that an upgrade may replace while this process runs.
    describe_arithmetic()
    async with AsyncExitStack() as stack:
        stack.enter_context(lock_directory(node.state_directory))
        names = sorted(coordinator.name for coordinator in node.run.coordinators)
        replica_set = ReplicaSetBinding(node.state_directory, node.name, names, force_recovery)
        open_event_log(node.state_directory)
        log_event(
            "settings_loaded",
            budget_bytes=policy.budget_bytes,
            window_seconds=policy.window_seconds,
            staleness_limit=policy.staleness_limit,
            retention=node.run.retention,
            bank_count=len(node.run.banks),
            coordinators=names,
        )
        session = await stack.enter_async_context(create_session(node.credentials, Role.AGGREGATOR))
        replica = create_replica(node, compact_chain, force_recovery)
        peer_session = await stack.enter_async_context(create_replica_session(node.credentials))
        sum_session = await stack.enter_async_context(create_replica_session(node.credentials))
        key_holder = KeyHolderService(node, replica, peer_session, sum_session)
        election = Election(node, replica, session, key_holder)
        recovery = RevocationRecovery(node, force_recovery)
        telemetry = Telemetry(partial(_get_status, election, replica_set, recovery), list_coordinator_metrics)

        app = web.Application()
        add_hello_route(app, node.role, node.name, policy.job)
        add_peer_routes(app, replica)
        add_replica_set_route(app, replica_set)
        key_holder.add_routes(app)
        telemetry.add_routes(app)
        app.router.add_get(LINK_PATH, partial(handle_link, election))
        app.router.add_get(BLOB_ROUTE, partial(handle_blob_request, election, replica))
        app.router.add_get(COMMIT_ROUTE, partial(handle_commit_request, election.index))
        app.router.add_get(PROOF_ROUTE, partial(handle_proof_request, election.index))
        app.router.add_post(OPERATOR_PATH, partial(handle_operator_request, election, replica))
        app.router.add_get(REVOCATIONS_PATH, partial(handle_revocations_request, recovery))
        app.router.add_post(REVOCATIONS_PATH, partial(handle_revocation, election, replica, recovery))
        await stack.enter_async_context(
            serve(
                app,
                node.credentials,
                node.bind_host,
                node.server.port,
                on_refusal=telemetry.count_refusal,
            )
        )
        await wait_for_replica_set(node, replica_set)
        async with open_task_group() as group:
            group.create_task(recovery.run_replica(replica))
            group.create_task(election.run())
            group.create_task(election.stored_run.check_when_serving())
            group.create_task(election.index.watch_log())
            group.create_task(telemetry.watch_event_loop())


async def _get_status(
    election: Election, replica_set: ReplicaSetBinding, recovery: RevocationRecovery
) -> CoordinatorStatus:
    status = await election.get_status()
    wait_reason = replica_set.wait_reason or recovery.wait_reason or status.replica.wait_reason
    return replace(status, replica=replace(status.replica, wait_reason=wait_reason))
