"""Assembles and runs an aggregator."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack
from functools import partial

from aiohttp import web
from threadpoolctl import threadpool_limits

from fallowmere.aggregator.final_statements import keep_final_statements
from fallowmere.aggregator.link import follow_leaders
from fallowmere.aggregator.outages import OutageDetector
from fallowmere.aggregator.proofs import ProofCache
from fallowmere.aggregator.revocations import RevocationReporter
from fallowmere.aggregator.sessions import BankConnections
from fallowmere.aggregator.state import AggregatorState
from fallowmere.aggregator.status import list_aggregator_metrics
from fallowmere.aggregator.sums import handle_sum_request
from fallowmere.aggregator.uploads import UploadReceiver
from fallowmere.aggregator.upstream import Upstream
from fallowmere.concurrency import open_task_group
from fallowmere.config import NodeConfig
from fallowmere.events import open_event_log
from fallowmere.files import lock_directory, raise_descriptor_limit
from fallowmere.memory import tune_server_memory
from fallowmere.transport.client import create_session
from fallowmere.transport.identity import Role
from fallowmere.transport.refusal_counts import RefusalCounts
from fallowmere.transport.routes import BLOB_ROUTE, LEADER_CONTACT_PATH, SESSION_PATH, SUMS_PATH
from fallowmere.transport.server import add_hello_route, serve
from fallowmere.transport.signatures import SignatureVerifier
from fallowmere.transport.telemetry import Telemetry


async def run_aggregator(node: NodeConfig) -> None:
    """Serve until cancelled."""
    tune_server_memory()
    raise_descriptor_limit()
    async with AsyncExitStack() as stack:
        # After the small product in each upload's check, the threads of BLAS would spin on all cores.
        stack.enter_context(threadpool_limits(1, "blas"))
        stack.enter_context(lock_directory(node.state_directory))
        open_event_log(node.state_directory)
        # All aggregators learn of a revocation at once, so slow disks would stop all their event loops.
        node.revocations.run_write = stack.enter_context(ThreadPoolExecutor(1, "revocations")).submit
        coordinator_session = await stack.enter_async_context(
            create_session(node.credentials, Role.COORDINATOR)
        )
        aggregator_session = await stack.enter_async_context(
            create_session(node.credentials, Role.AGGREGATOR)
        )
        upstream = Upstream(node.run, coordinator_session, aggregator_session)
        state = AggregatorState(node.run.budget, upstream, node.state_directory)
        stack.enter_context(keep_final_statements(state.core, node.state_directory))
        verifier = SignatureVerifier(node.credentials)
        proofs = ProofCache(verifier, upstream)
        peer_urls = [url for name, url in node.run.aggregator_urls.items() if name != node.name]
        outages = OutageDetector(state, peer_urls, aggregator_session)
        reporter = RevocationReporter(node)
        banks = BankConnections(state, proofs, UploadReceiver(state), node.revocations, outages, reporter)
        refusal_counts = RefusalCounts(node.state_directory)
        telemetry = Telemetry(banks.get_status, list_aggregator_metrics, refusal_counts)

        app = web.Application()
        add_hello_route(app, node.role, node.name, node.run.get_policy().job)
        telemetry.add_routes(app)
        app.router.add_get(SESSION_PATH, banks.handle_connection)
        app.router.add_get(BLOB_ROUTE, upstream.handle_blob_request)
        app.router.add_get(LEADER_CONTACT_PATH, outages.handle_contact_request)
        app.router.add_post(SUMS_PATH, partial(handle_sum_request, state, aggregator_session, node))
        await stack.enter_async_context(
            serve(
                app,
                node.credentials,
                node.bind_host,
                node.server.port,
                on_bytes_received=state.meter_bytes,
                on_refusal=telemetry.count_refusal,
            )
        )
        async with open_task_group() as group:
            group.create_task(telemetry.watch_event_loop())
            group.create_task(outages.poll_peers())
            group.create_task(refusal_counts.save_changes())
            group.create_task(follow_leaders(state, node, verifier, proofs, reporter, coordinator_session))
