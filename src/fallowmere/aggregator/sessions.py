"""The WebSockets of the banks: one for each, over which work is pushed and uploads arrive."""

import asyncio
import time
from collections.abc import Iterable
from contextlib import suppress
from itertools import islice
from typing import NoReturn

from aiohttp import web

from fallowmere.aggregator.download_limiter import DownloadLimiter
from fallowmere.aggregator.heartbeats import (
    ACTIVE_HEARTBEAT_SECONDS,
    MAX_HEARTBEAT_SECONDS,
    get_active_interval,
    get_idle_interval,
)
from fallowmere.aggregator.notices import NoticeSender, ViewAction
from fallowmere.aggregator.outages import OutageDetector
from fallowmere.aggregator.proofs import ProofCache
from fallowmere.aggregator.requests import RequestReader
from fallowmere.aggregator.revocations import RevocationReporter
from fallowmere.aggregator.state import AggregatorState
from fallowmere.aggregator.status import AggregatorStatus
from fallowmere.aggregator.uploads import Upload, UploadReceiver
from fallowmere.concurrency import open_task_group
from fallowmere.protocol import bank_messages as messages
from fallowmere.protocol import session_actions as actions
from fallowmere.protocol.aggregator import AggregatorCore
from fallowmere.protocol.bank_session import BankSession
from fallowmere.protocol.records import CommitRecord, decode_record
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.runs.catalog import Catalog
from fallowmere.transport.frames import MAX_FRAME_BYTES, send_frame
from fallowmere.transport.identity import Role
from fallowmere.transport.revocations import Revocations
from fallowmere.transport.routes import COMMITS_PATH
from fallowmere.transport.server import get_peer, record_refusal

# After this long without a leader, plus two of its heartbeat intervals, a bank is told to try elsewhere.
ISOLATION_SECONDS = 1.2
# The connections of banks that no round selects are advanced this many at a time.
ADVANCE_BATCH_SIZE = 32
# Directives advance the waiting connections this often for each heartbeat, even if no round has changed.
ADVANCES_PER_HEARTBEAT = 2


class BankConnections:
    """Serves the banks of one aggregator.

    Attributes:
        waiting_connections: Those that any directive can concern. The others cost a directive no time.
        active_connections: Those for which a round waited at their latest heartbeat.
    """

    def __init__(
        self,
        state: AggregatorState,
        proofs: ProofCache,
        uploads: UploadReceiver,
        revocations: Revocations,
        outages: OutageDetector,
        reporter: RevocationReporter,
    ) -> None:
        self.outages = outages
        self.state = state
        self.proofs = proofs
        self.uploads = uploads
        self.revocations = revocations
        self.reporter = reporter
        self.open_connections: set[_Connection] = set()
        self.joined_connections: dict[str, _Connection] = {}
        self.model_downloads, self.view_downloads = DownloadLimiter(), DownloadLimiter()
        self.waiting_connections: set[_Connection] = set()
        self.active_connections: set[_Connection] = set()
        self._revision = 0
        self._due_connections: dict[_Connection, None] = {}
        self._is_advancing = False
        self._summary: object = None
        self._advanced_at = 0.0
        state.directive_listeners.append(self._advance_connections)

    async def handle_connection(self, request: web.Request) -> web.StreamResponse:
        """Serve a bank until its connection ends."""
        connection = _Connection(self, request)
        self.open_connections.add(connection)
        try:
            return await connection.serve_bank()
        finally:
            self.open_connections.remove(connection)
            self.waiting_connections.discard(connection)
            self.active_connections.discard(connection)
            connection.close_session()

    def get_status(self) -> AggregatorStatus:
        """Return the aggregator's health."""
        return self.state.get_status(len(self.joined_connections))

    def _advance_connections(self) -> None:
        now, core, joined = time.monotonic(), self.state.core, self.joined_connections
        banks = {grant.bank for grant in core.directive.grants} if core.directive else set()
        # Most directives only acknowledge a report, and there is one for every few uploads.
        summary = _summarize_rounds(core)
        interval = get_active_interval(len(self.active_connections)) / ADVANCES_PER_HEARTBEAT
        if summary != self._summary or now > self._advanced_at + interval:
            self._due_connections |= dict.fromkeys(
                self.waiting_connections if core.revision == self._revision else self.open_connections
            )
            banks = core.list_selected_banks()
            self._revision, self._summary, self._advanced_at = core.revision, summary, now
        elif core.directive and core.directive.bank_states:
            self._due_connections |= dict.fromkeys(
                filter(_Connection.awaits_leader, self.waiting_connections)
            )
        selected = {joined[bank] for bank in banks if bank in joined}
        # The views share one link, and the round waits for the slowest banks.
        self._advance_batch(sorted(selected, key=_Connection.get_expected_seconds, reverse=True))
        if not self._is_advancing:
            self._advance_due_connections()

    def _advance_due_connections(self) -> None:
        """Advance one batch in each iteration of the event loop, because each connection may then send."""
        self._advance_batch(list(islice(self._due_connections, ADVANCE_BATCH_SIZE)))
        self._is_advancing = bool(self._due_connections)
        self.state.changes.notify()
        if self._is_advancing:
            asyncio.get_running_loop().call_soon(self._advance_due_connections)

    def _advance_batch(self, connections: Iterable["_Connection"]) -> None:
        now = time.monotonic()
        for connection in connections:
            self._due_connections.pop(connection, None)
            if connection in self.open_connections:
                connection.advance_session(now)


def find_last_round(catalog: Catalog, run: str) -> int | None:
    """Return the last round of an ended `run`. A version's run may have left `Catalog.runs`."""
    if entry := catalog.find_run(run):
        return entry.last_round
    versions = (version for model in catalog.models for version in model.versions)
    return max((version.round for version in versions if version.run == run), default=None)


def _summarize_rounds(core: AggregatorCore) -> object:
    """Return a value that changes when a bank without a new grant may have become due for a notice."""
    rounds = [
        (
            collector.head and collector.head.round,
            (collector.directive.attempt, collector.directive.upcoming_banks, collector.is_sealed),
            (collector.is_prefetch_due(1), collector.is_prefetch_due(2), collector.encrypted_view),
        )
        for collector in core.collectors.values()
    ]
    return core.revision, core.is_suspended, rounds


class _Connection:
    """One WebSocket. Until the bank joins, it only gets heartbeats."""

    def __init__(self, server: BankConnections, request: web.Request) -> None:
        self._server = server
        self._state = server.state
        self._request = request
        self._peer = get_peer(request, Role.CLIENT)
        self._socket = web.WebSocketResponse(timeout=1.0, compress=False, max_msg_size=MAX_FRAME_BYTES)
        self._reader = RequestReader(self._socket)
        self._session: BankSession | None = None
        self._notices = NoticeSender(
            server.state,
            server.proofs,
            server.model_downloads,
            server.view_downloads,
            request,
            self._send_frame,
            self._skip_action,
        )
        self._heartbeat = messages.Heartbeat(ACTIVE_HEARTBEAT_SECONDS, is_serving=False)
        self._sent_at = 0.0
        self._heartbeat_due = asyncio.Event()
        self._replaced = asyncio.Event()
        # A bank has left its previous connection, even if that still seems open here.
        self._lost_grant_bytes = self._state.core.get_lost_grant_bytes(self._peer.name)

    async def serve_bank(self) -> web.StreamResponse:
        self._state.core.check_budget(self._peer.name, 0, time.monotonic())
        await self._socket.prepare(self._request)
        with suppress(ConnectionError):
            try:
                async with open_task_group() as group:
                    group.create_task(self._send_heartbeats())
                    group.create_task(self._notices.send_notices())
                    group.create_task(self._refuse_once_replaced())
                    await self._receive_requests()
            except RefusalError as error:
                self.close_session()
                await self._send_refusal(error, is_upload=False, is_recorded=not self._replaced.is_set())
        return self._socket

    def get_expected_seconds(self) -> float:
        return self._session.expected_seconds if self._session else 0.0

    def awaits_leader(self) -> bool:
        return self._session is not None and self._session.awaits_leader

    def advance_session(self, now: float) -> None:
        if session := self._session:
            self._notices.add_tasks(session.advance(now))
            is_idle = self not in self._server.active_connections
            if is_idle and self._heartbeat.interval_seconds > ACTIVE_HEARTBEAT_SECONDS and session.is_active:
                self._heartbeat_due.set()
        # Idle banks learn of a suspension with their next heartbeat, which spreads their handshakes.
        is_outdated = self._heartbeat.is_serving == self._state.core.is_suspended
        if is_outdated and (not self._heartbeat.is_serving or (session and session.is_active)):
            self._heartbeat_due.set()
        if not self._heartbeat.is_serving or (session and session.is_waiting):
            self._server.waiting_connections.add(self)
        else:
            self._server.waiting_connections.discard(self)

    def close_session(self) -> None:
        if self._session is not None:
            self._session.close(self._notices.is_assignment_sent)
            self._session = None
            del self._server.joined_connections[self._peer.name]
            self._state.changes.notify()

    def replace_session(self) -> None:
        self.close_session()
        self._replaced.set()

    async def _refuse_once_replaced(self) -> NoReturn:
        await self._replaced.wait()
        # A process closes its connection before it opens another, so only a second process reads this.
        raise RefusalError(Reason.CONFLICT, f"another process of bank {self._peer.name!r} has joined")

    async def _receive_requests(self) -> None:
        first_request = await self._reader.receive_request()
        await self._server.revocations.wait_until_current(None)
        if self._peer.serial in self._server.revocations:
            raise RefusalError(Reason.CERTIFICATE_REVOKED, f"the certificate of {self._peer.name} is revoked")
        if isinstance(first_request, messages.ModelRequest | messages.BlobRequest):
            return await self._answer_model_request(first_request)
        if not isinstance(first_request, messages.Join):
            raise RefusalError(Reason.MALFORMED, f"{type(first_request).__name__} was sent before Join")
        session = self._open_session(first_request)
        request: messages.Request | None = None
        # An upload that is answered, but of which bytes are still on their way. It stays charged in full.
        upload: Upload | None = None
        while True:
            has_changed = not isinstance(request, messages.PrefetchAck | messages.Chunk)
            if upload and not upload.is_in_transit:
                session.receive_answer(upload.offer, time.monotonic())
                upload, has_changed = None, True
            self.advance_session(time.monotonic())
            if has_changed:
                self._state.changes.notify()
            request = await self._reader.receive_request()
            self._notices.check_backlog()
            if session is not self._session:
                await self._refuse_once_replaced()
            if upload and isinstance(request, messages.Offer | messages.Decline):
                session.receive_answer(upload.offer, time.monotonic(), is_complete=False)
                upload = None
            match request:
                case messages.Offer():
                    await self._answer_offer(upload := Upload(request))
                case messages.Chunk() if upload:
                    upload.receive_chunk(request)
                case messages.Decline():
                    self._state.record_budget_wait(self._peer.name, request.budget_wait_seconds)
                    session.receive_answer(request, time.monotonic())
                case messages.PrefetchAck():
                    session.confirm_prefetch(request.run)
                case messages.Enroll():
                    session.enroll(request)
                case messages.RefuseRun():
                    session.refuse_run(request)
                case messages.ReturnedRevocations():
                    self._server.reporter.receive_returned_proof(request.signed_catalog)
                case messages.BlobRequest() | messages.OutcomeRequest():
                    self._notices.add_tasks([request])
                case messages.Join() | messages.ModelRequest():
                    raise RefusalError(Reason.MALFORMED, "the bank has already joined on this connection")

    async def _answer_model_request(
        self, first_request: messages.ModelRequest | messages.BlobRequest
    ) -> None:
        if isinstance(first_request, messages.BlobRequest):
            self._notices.add_tasks([first_request])
        elif head := await self._fetch_head(run := first_request.run):
            self._notices.add_tasks([actions.answer_model_request(run, head)])
        else:
            unavailable = messages.RunUnavailable(run, f"the coordinators list no run {run}")
            self._notices.add_tasks([messages.CatalogUpdate(self._state.core.catalog), unavailable])
        request = await self._reader.receive_request()
        raise RefusalError(
            Reason.MALFORMED, f"{type(request).__name__} was sent after {type(first_request).__name__}"
        )

    async def _fetch_head(self, run: str) -> CommitRecord | None:
        # The leader's answer proves that this aggregator's head and its catalog are not old ones.
        leader_round = await self._state.fetch_leader_round(run)
        collector, entry = self._state.core.collectors.get(run), self._state.catalog.find_run(run)
        if leader_round is None and (last_round := find_last_round(self._state.catalog, run)) is not None:
            path = f"{COMMITS_PATH}/{run}/{last_round}"
            return await self._state.upstream.query_coordinators(path, decode_record)
        if leader_round is None and entry is None and self._state.core.catalog:
            return None
        if leader_round is None or not (collector and collector.head) or collector.head.round < leader_round:
            raise RefusalError(Reason.UNAVAILABLE, f"this aggregator lacks the latest round of run {run}")
        return collector.head

    def _open_session(self, join: messages.Join) -> BankSession:
        core, bank = self._state.core, self._peer.name
        if previous := self._server.joined_connections.get(bank):
            previous.replace_session()
        self._server.joined_connections[bank] = self
        self._session = BankSession(core, bank, join, self._request.remote)
        return self._session

    def _skip_action(self, action: ViewAction | actions.SendModel) -> bool:
        """Keep the connection for the bank's other runs. A bank with one run is better off elsewhere."""
        if self._session is None or not self._session.has_other_runs(action.run):
            return False
        self._session.discard_view(action.run)
        if isinstance(action, actions.SendAssignment):
            self._session.receive_answer(messages.Decline(action.run), time.monotonic())
            self._state.changes.notify()
        return True

    async def _answer_offer(self, upload: Upload) -> None:
        try:
            receipt = await self._server.uploads.receive_upload(self._request, self._reader, upload)
        except RefusalError as error:
            await self._send_refusal(error, is_upload=True)
        else:
            await self._send_frame(receipt)

    async def _send_refusal(self, error: RefusalError, is_upload: bool, is_recorded: bool = True) -> None:
        if is_recorded:
            record_refusal(self._request, error)
        await self._send_frame(messages.Refused(error.reason, error.detail, is_upload))

    async def _send_heartbeats(self) -> None:
        while True:
            self._heartbeat_due.clear()
            previous, self._heartbeat = self._heartbeat, self._create_heartbeat()
            interval = self._heartbeat.interval_seconds
            if not self._heartbeat.is_serving:
                self._server.waiting_connections.add(self)
            # Any other frame is as good a sign of life.
            if self._heartbeat != previous or time.monotonic() >= self._sent_at + interval:
                await self._send_frame(self._heartbeat)
            if self._session is None or self._session.awaits_answer:
                await self._reader.report_silence()
                await self._ping_awaited_bank()
            # A timeout would raise an exception for each of thousands of heartbeats a second.
            delay_seconds = self._sent_at + interval - time.monotonic()
            timer = asyncio.get_running_loop().call_later(delay_seconds, self._heartbeat_due.set)
            await self._heartbeat_due.wait()
            timer.cancel()

    async def _ping_awaited_bank(self) -> None:
        """Tell a paused bank from one that computes, if a round would wait long for it."""
        session, now = self._session, time.monotonic()
        if session is None or session.get_ping_timeout(now) is None:
            return
        if session.observe_activity(self._reader.poll_activity_time(), now):
            await self._socket.ping()

    async def _send_frame(self, message: messages.Response) -> None:
        self._sent_at = time.monotonic()
        await send_frame(self._socket, message)

    def _create_heartbeat(self) -> messages.Heartbeat:
        state, active_connections = self._state, self._server.active_connections
        if self._session is not None and self._session.is_active:
            active_connections.add(self)
            interval = get_active_interval(len(active_connections))
        else:
            active_connections.discard(self)
            # Models saturate the link, where a lost packet can delay a connection for seconds.
            has_model = self._notices.model_count > 0
            interval = (
                MAX_HEARTBEAT_SECONDS if has_model else get_idle_interval(len(self._server.open_connections))
            )
        max_silence = ISOLATION_SECONDS + (2 * interval if self._session else 0.0)
        has_leader = (
            state.core.directive is not None and time.monotonic() < state.directive_time + max_silence
        )
        is_best_choice = has_leader or (self._session is not None and self._server.outages.is_outage)
        is_serving = is_best_choice and not state.core.is_suspended
        return messages.Heartbeat(interval, is_serving, self._lost_grant_bytes)
