"""The aggregator's end of the link to the leader."""

import asyncio
from collections.abc import Callable
from functools import partial

import aiohttp
from msgspec.structs import replace

from fallowmere.aggregator.forwarding import EnvelopeForwarder
from fallowmere.aggregator.proofs import ProofCache
from fallowmere.aggregator.revocations import RevocationReporter
from fallowmere.aggregator.state import AggregatorState, BatchSum
from fallowmere.concurrency import get_loop_time, open_task_group
from fallowmere.config import NodeConfig, ServerConfig
from fallowmere.events import log_event
from fallowmere.protocol.messages import Directive, Report
from fallowmere.protocol.refusals import ProtocolViolationError, Reason
from fallowmere.protocol.timeouts import compute_timeout
from fallowmere.runs.catalog import decode_catalog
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
from fallowmere.transport.signatures import SignatureVerifier

# A sum that this many consecutive links have carried may be what ends them, so the next leaves it to a pull.
MAX_PUSH_COUNT = 2


async def exchange_reports(
    state: AggregatorState,
    socket: WebSocket,
    receive_directive: Callable[[Directive], None],
    setup_timeout_seconds: float = LINK_TIMEOUT_SECONDS,
    on_report: Callable[[Report], None] = lambda _: None,
) -> None:
    """Report until `socket` fails, with the sum of each new batch in the first report that names it."""
    core, is_first_report = state.core, True
    sent_sums: dict[str, BatchSum] = {}
    for run, batch_sum in state.batch_sums.items():
        if batch_sum.push_count >= MAX_PUSH_COUNT:
            sent_sums[run], batch_sum.push_count = batch_sum, 0

    def list_new_batches() -> list[str]:
        return [
            run
            for run, collector in core.collectors.items()
            if collector.batch is not None and state.batch_sums[run] is not sent_sums.get(run)
        ]

    def create_report() -> Report:
        nonlocal is_first_report
        is_first, is_first_report = is_first_report, False
        for collector in core.collectors.values() if is_first else ():
            collector.repeat_evidence()
        report = core.create_report(get_loop_time())
        for run in sent_sums.keys() - report.runs.keys():
            del sent_sums[run]
        for index, run in enumerate(list_new_batches()):
            if is_first or index:
                # A new leader must learn of the contributions at once, so their sum follows in a later
                # report. So does that of a second run, which could exceed the limit of one message.
                state.changes.notify()
                report.runs[run] = replace(report.runs[run], batch=None)
            else:
                sent_sums[run] = batch_sum = state.batch_sums[run]
                batch_sum.push_count += 1
                report.runs[run] = replace(report.runs[run], batch_sum=batch_sum.content)
        on_report(report)
        return report

    await exchange_messages(
        socket,
        state.changes,
        create_report,
        Directive,
        receive_directive,
        lambda: bool(list_new_batches()),
        first_timeout_seconds=setup_timeout_seconds,
    )


async def follow_leaders(
    state: AggregatorState,
    node: NodeConfig,
    verifier: SignatureVerifier,
    proofs: ProofCache,
    reporter: RevocationReporter,
    session: aiohttp.ClientSession,
) -> None:
    """Report to whichever coordinator leads, and follow its directives, until cancelled."""

    def receive_catalog(signed_catalog: bytes) -> None:
        try:
            catalog = decode_catalog(verifier.verify_catalog(signed_catalog))
        except (ProtocolViolationError, ValueError) as error:
            log_event("proof_rejected", cause=str(error))
            return
        for entry in catalog.runs:
            proofs.discard_other_streams(entry.id, entry.stream)
        state.receive_catalog(signed_catalog, catalog)
        reporter.receive_proof(signed_catalog)

    def receive_directive(coordinator: str, directive: Directive) -> None:
        # All this comes before `state` wakes the banks' handlers.
        node.revocations.add(directive.revoked_serials)
        node.revocations.mark_current()
        if not state.core.is_latest(directive):
            # The proof of a deposed leader would replace that of a retry, which has another secret.
            return
        if directive.catalog not in (b"", state.core.catalog):
            receive_catalog(directive.catalog)
        for run, run_directive in directive.runs.items():
            if run_directive.proof:
                proofs.publish_proof(run, run_directive.proof)
        state.receive_directive(coordinator, directive)

    async with open_task_group() as group:
        group.create_task(state.run())
        group.create_task(reporter.report_revocations(session))
        forwarder = EnvelopeForwarder(state, node.run, session, group)
        group.create_task(forwarder.forward_offers())
        for coordinator in node.run.coordinators:
            on_directive = partial(receive_directive, coordinator.name)
            group.create_task(
                _follow_coordinator(state, session, coordinator, on_directive, forwarder.forward_envelopes)
            )


async def _follow_coordinator(
    state: AggregatorState,
    session: aiohttp.ClientSession,
    coordinator: ServerConfig,
    receive_directive: Callable[[Directive], None],
    on_report: Callable[[Report], None],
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
                timeout_seconds = min(
                    compute_timeout(LINK_TIMEOUT_SECONDS, setup_seconds), MAX_SETUP_TIMEOUT_SECONDS
                )
            async with socket:
                await exchange_reports(state, socket, receive_directive, timeout_seconds, on_report)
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
