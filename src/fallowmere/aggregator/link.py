"""The aggregator's end of the link to the leader."""

import asyncio
from collections.abc import Callable
from functools import partial

import aiohttp
from msgspec.structs import replace

from fallowmere.aggregator.proofs import ProofCache
from fallowmere.aggregator.revocations import RevocationReporter
from fallowmere.aggregator.state import AggregatorState
from fallowmere.concurrency import get_loop_time, open_task_group
from fallowmere.config import NodeConfig, ServerConfig
from fallowmere.events import log_event
from fallowmere.protocol.messages import Directive, Report
from fallowmere.protocol.refusals import Reason
from fallowmere.transport.backoff import Backoff
from fallowmere.transport.client import CONNECTION_ERRORS
from fallowmere.transport.link import (
    CLOSE_TIMEOUT_SECONDS,
    LINK_TIMEOUT_SECONDS,
    MAX_LINK_MESSAGE_BYTES,
    MAX_SETUP_TIMEOUT_SECONDS,
    WebSocket,
    exchange_messages,
)
from fallowmere.transport.routes import LINK_PATH

# A sum that this many consecutive links have carried may be what ends them, so the next leaves it to a pull.
MAX_PUSH_COUNT = 2


async def exchange_reports(
    state: AggregatorState,
    socket: WebSocket,
    receive_directive: Callable[[Directive], None],
    setup_timeout_seconds: float = LINK_TIMEOUT_SECONDS,
) -> None:
    """Report until `socket` fails, with the sum of each new batch in the first report that names it."""
    core = state.core
    sent_batch, is_first_report = None, True
    if state.batch_push_count >= MAX_PUSH_COUNT:
        sent_batch, state.batch_push_count = core.collector.batch, 0

    def has_new_batch() -> bool:
        return core.collector.batch is not None and core.collector.batch is not sent_batch

    def create_report() -> Report:
        nonlocal sent_batch, is_first_report
        report, is_first, is_first_report = core.create_report(get_loop_time()), is_first_report, False
        if not has_new_batch():
            return report
        if is_first:
            # A new leader must learn of the contributions at once, so their sum follows in the next report.
            state.changes.notify()
            return replace(report, batch=None)
        sent_batch = core.collector.batch
        state.batch_push_count += 1
        return replace(report, batch_sum=state.batch_sum)

    await exchange_messages(
        socket,
        state.changes,
        create_report,
        Directive,
        receive_directive,
        has_new_batch,
        first_timeout_seconds=setup_timeout_seconds,
    )


async def follow_leaders(
    state: AggregatorState, node: NodeConfig, proofs: ProofCache, session: aiohttp.ClientSession
) -> None:
    """Report to whichever coordinator leads, and follow its directives, until cancelled."""
    reporter = RevocationReporter(node)

    def receive_directive(coordinator: str, directive: Directive) -> None:
        # Both come before `state` wakes the banks' handlers.
        node.revocations.add(directive.revoked_serials)
        node.revocations.mark_current()
        if directive.proof:
            proofs.publish_proof(directive.proof)
            reporter.receive_proof(directive.proof)
        state.receive_directive(coordinator, directive)

    async with open_task_group() as group:
        group.create_task(state.run())
        group.create_task(reporter.report_revocations(session))
        for coordinator in node.run.coordinators:
            group.create_task(
                _follow_coordinator(state, session, coordinator, partial(receive_directive, coordinator.name))
            )


async def _follow_coordinator(
    state: AggregatorState,
    session: aiohttp.ClientSession,
    coordinator: ServerConfig,
    receive_directive: Callable[[Directive], None],
) -> None:
    """Hold a link to `coordinator` whenever it leads.

    One such task runs for each coordinator. A follower holds the request until it leads, so a new leader
    hears from every aggregator at once, and a paused one delays nobody.
    """
    backoff = Backoff(initial_seconds=0.02, max_seconds=0.5)
    previous_error, timeout_seconds = "", LINK_TIMEOUT_SECONDS
    while True:
        started_at = get_loop_time()
        try:
            try:
                async with asyncio.timeout(timeout_seconds):
                    socket = await session.ws_connect(
                        coordinator.url + LINK_PATH,
                        timeout=aiohttp.ClientWSTimeout(ws_close=CLOSE_TIMEOUT_SECONDS),
                        max_msg_size=MAX_LINK_MESSAGE_BYTES,
                    )
            finally:
                # The timeout doubles each time it expires, until it suits the round trip.
                setup_seconds = get_loop_time() - started_at
                timeout_seconds = min(max(2 * setup_seconds, LINK_TIMEOUT_SECONDS), MAX_SETUP_TIMEOUT_SECONDS)
            async with socket:
                await exchange_reports(state, socket, receive_directive, timeout_seconds)
        except CONNECTION_ERRORS as error:
            if (
                isinstance(error, aiohttp.WSServerHandshakeError)
                and error.status == Reason.NOT_LEADER.http_status
            ):
                backoff.reset()
            elif str(error) != previous_error:
                previous_error = str(error)
                log_event("link_failed", coordinator=coordinator.name, error=previous_error)
        await backoff.wait()
