"""The WebSockets of the banks: one for each, over which work is pushed and uploads arrive."""

import asyncio
import time
from contextlib import suppress
from typing import NoReturn

from aiohttp import web

from fallowmere.aggregator.proofs import ProofCache
from fallowmere.aggregator.requests import RequestReader
from fallowmere.aggregator.state import AggregatorState
from fallowmere.aggregator.uploads import Upload, UploadReceiver
from fallowmere.concurrency import open_task_group, wait_for_event
from fallowmere.events import log_event
from fallowmere.protocol import bank_messages as messages
from fallowmere.protocol import bank_session as actions
from fallowmere.protocol.bank_session import BankSession, SessionAction
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.transport.frames import MAX_FRAME_BYTES, send_frame, split_chunks
from fallowmere.transport.identity import Role
from fallowmere.transport.revocations import Revocations
from fallowmere.transport.server import get_peer, record_refusal, start_transfer

# A bank for which a round waits gets heartbeats this often. The others share `IDLE_HEARTBEATS_PER_SECOND`.
ACTIVE_HEARTBEAT_SECONDS = 0.4
IDLE_HEARTBEATS_PER_SECOND = 120
MAX_HEARTBEAT_SECONDS = 4.0
# After this long without a leader, plus two of its heartbeat intervals, a bank is told to try elsewhere.
ISOLATION_SECONDS = 1.2
# Prefetches leave the link to a round's assignments for this fraction of the previous round's duration.
PREFETCH_DELAY_FRACTION = 0.15
MAX_PREFETCH_DELAY_SECONDS = 0.1
# Enough transfers of the final model to fill the link, and so few that heartbeats do not queue behind them.
CONCURRENT_MODEL_COUNT = 32
# A bank that is slower than this continues its download outside that count.
MODEL_GRACE_SECONDS = 0.5
MIN_MODEL_BYTES_PER_SECOND = 4e6


class BankConnections:
    """Serves the banks of one aggregator."""

    def __init__(
        self, state: AggregatorState, proofs: ProofCache, uploads: UploadReceiver, revocations: Revocations
    ) -> None:
        self.state = state
        self.proofs = proofs
        self.uploads = uploads
        self.revocations = revocations
        self.open_connections: set[_Connection] = set()
        self.joined_connections: dict[str, _Connection] = {}
        self.model_transfers = asyncio.Semaphore(CONCURRENT_MODEL_COUNT)
        self.prefetch_time = 0.0
        self._head_round, self._head_time = -1, 0.0
        state.directive_listeners.append(self._advance_connections)

    async def handle_connection(self, request: web.Request) -> web.StreamResponse:
        """Serve a bank until its connection ends."""
        connection = _Connection(self, request)
        self.open_connections.add(connection)
        try:
            return await connection.serve_bank()
        finally:
            self.open_connections.remove(connection)
            connection.close_session()

    def _advance_connections(self) -> None:
        now, head = time.monotonic(), self.state.core.head
        if head and head.round != self._head_round:
            log_event("head_received", round=head.round)
            delay = min(PREFETCH_DELAY_FRACTION * (now - self._head_time), MAX_PREFETCH_DELAY_SECONDS)
            self.prefetch_time, self._head_round, self._head_time = now + delay, head.round, now
        for connection in self.open_connections:
            connection.advance_session(now)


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
        self._actions: asyncio.Queue[SessionAction] = asyncio.Queue()
        self._heartbeat = messages.Heartbeat(ACTIVE_HEARTBEAT_SECONDS, is_serving=False)
        self._sent_at = 0.0
        self._heartbeat_due = asyncio.Event()
        self._replaced = asyncio.Event()
        self._is_assignment_sent = True
        # A bank has left its previous connection, even if that still seems open here.
        self._lost_grant_bytes = self._state.core.get_lost_grant_bytes(self._peer.name)

    async def serve_bank(self) -> web.StreamResponse:
        core, job = self._state.core, self._request.query.get("job", "")
        if job != core.policy.job:
            raise RefusalError(
                Reason.MODEL_MISMATCH,
                f"the bank's training settings or schema (job {job[:64]!r}) differ from the "
                f"consortium's (job {core.policy.job!r})",
            )
        core.check_budget(self._peer.name, 0, time.monotonic())
        await self._socket.prepare(self._request)
        with suppress(ConnectionError):
            try:
                async with open_task_group() as group:
                    group.create_task(self._send_heartbeats())
                    group.create_task(self._perform_actions())
                    group.create_task(self._refuse_once_replaced())
                    await self._receive_requests()
            except RefusalError as error:
                self.close_session()
                await self._send_refusal(error, is_upload=False, is_recorded=not self._replaced.is_set())
        return self._socket

    def advance_session(self, now: float) -> None:
        if session := self._session:
            match due_actions := session.advance(now):
                case [actions.SendOutcome() as outcome, actions.SendAssignment() as assignment] if (
                    outcome.round == assignment.round
                ):
                    # Both would carry the same proof.
                    due_actions = [assignment]
            for action in due_actions:
                self._is_assignment_sent &= not isinstance(action, actions.SendAssignment)
                self._actions.put_nowait(action)
            if self._heartbeat.interval_seconds > ACTIVE_HEARTBEAT_SECONDS and session.is_active:
                self._heartbeat_due.set()
        # Idle banks learn of a suspension with their next heartbeat, which spreads their handshakes.
        is_outdated = self._heartbeat.is_serving == self._state.core.is_suspended
        if is_outdated and (not self._heartbeat.is_serving or (session and session.is_active)):
            self._heartbeat_due.set()

    def close_session(self) -> None:
        if self._session is not None:
            self._session.close(self._is_assignment_sent)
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
        if isinstance(first_request, messages.ModelRequest):
            return await self._answer_model_request()
        if not isinstance(first_request, messages.Join):
            raise RefusalError(Reason.MALFORMED, f"{type(first_request).__name__} was sent before Join")
        session = self._open_session(first_request)
        if not session.is_caught_up or await self._is_ahead_of_leader(first_request.highest_round):
            await self._catch_up(session)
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
                    session.confirm_prefetch()
                case messages.Join():
                    raise RefusalError(Reason.MALFORMED, "the bank has already joined on this connection")

    async def _answer_model_request(self) -> None:
        # The leader's answer proves that this aggregator's head is not an old one.
        leader_round = await self._state.fetch_leader_round()
        head = self._state.core.head
        if head is None or head.round < leader_round:
            raise RefusalError(Reason.UNAVAILABLE, f"this aggregator has not reached round {leader_round}")
        self._actions.put_nowait(actions.answer_model_request(head))
        request = await self._reader.receive_request()
        raise RefusalError(Reason.MALFORMED, f"{type(request).__name__} was sent after ModelRequest")

    def _open_session(self, join: messages.Join) -> BankSession:
        core, bank = self._state.core, self._peer.name
        if previous := self._server.joined_connections.get(bank):
            previous.replace_session()
        self._server.joined_connections[bank] = self
        self._session = BankSession(core, bank, join)
        return self._session

    async def _is_ahead_of_leader(self, highest_round: int) -> bool:
        """Return whether the leader lacks the bank's `highest_round`, as in a restored or another run."""
        while (head := self._state.core.head) is None or head.round < highest_round:
            with suppress(RefusalError):
                return await self._state.fetch_leader_round() < highest_round
        return False

    async def _catch_up(self, session: BankSession) -> None:
        while True:
            with suppress(RefusalError):
                state = await self._state.fetch_bank_state(self._peer.name, session.can_catch_up)
                if action := session.accept_bank_state(state):
                    return self._actions.put_nowait(action)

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
            # Any other frame is as good a sign of life.
            if self._heartbeat != previous or time.monotonic() >= self._sent_at + interval:
                await self._send_frame(self._heartbeat)
            if self._session is None or self._session.awaits_answer:
                await self._reader.report_silence()
            await wait_for_event(self._heartbeat_due, self._sent_at + interval - time.monotonic())

    async def _send_frame(self, message: messages.Response) -> None:
        self._sent_at = time.monotonic()
        await send_frame(self._socket, message)

    def _create_heartbeat(self) -> messages.Heartbeat:
        state, interval = self._state, ACTIVE_HEARTBEAT_SECONDS
        if self._session and self._session.is_over:
            # The final model saturates the link, where a lost packet can delay a connection for seconds.
            interval = MAX_HEARTBEAT_SECONDS
        elif not (self._session and self._session.is_active):
            shared_interval = len(self._server.open_connections) / IDLE_HEARTBEATS_PER_SECOND
            interval = min(max(interval, shared_interval), MAX_HEARTBEAT_SECONDS)
        max_silence = ISOLATION_SECONDS + (2 * interval if self._session else 0.0)
        has_leader = state.core.head is not None and time.monotonic() < state.directive_time + max_silence
        return messages.Heartbeat(
            interval, has_leader and not state.core.is_suspended, self._lost_grant_bytes
        )

    async def _perform_actions(self) -> None:
        get_proof = self._server.proofs.get_proof
        while True:
            match await self._actions.get():
                case actions.SendCatchUp(state, pending_round):
                    proof = None if pending_round is None else await get_proof(pending_round)
                    last_round = state.head_round + 1 if state.contribution else state.last_merged_round
                    head_proof = await get_proof(state.head_round)
                    await self._send_frame(
                        messages.CatchUp(state.head_round, state.charges, proof, last_round, head_proof)
                    )
                case actions.SendOutcome(round_number):
                    await self._send_frame(messages.Outcome(await get_proof(round_number)))
                case actions.SendCancellation(round_number):
                    await self._send_frame(messages.Cancellation(round_number))
                case actions.SendPrefetch(round_number, blobs):
                    await asyncio.sleep(self._server.prefetch_time - time.monotonic())
                    await self._send_notice(blobs, messages.Prefetch(await get_proof(round_number)))
                case actions.SendAssignment(round_number, blobs, grant, attempt, max_seconds):
                    assignment = messages.Assignment(
                        await get_proof(round_number), grant, attempt, max_seconds
                    )
                    await self._send_notice(blobs, assignment)
                case actions.SendModel(round_number, model):
                    await self._send_model(model, messages.Finished(await get_proof(round_number)))

    async def _send_notice(self, digests: tuple[str, ...], notice: messages.Notice) -> None:
        blobs = [await self._state.upstream.get_blob(digest) for digest in digests]
        wait_for_turn = start_transfer(self._request, sum(map(len, blobs)))
        for blob in blobs:
            for chunk in split_chunks(blob):
                await wait_for_turn()
                await self._send_frame(chunk)
        self._is_assignment_sent |= isinstance(notice, messages.Assignment)
        await self._send_frame(notice)

    async def _send_model(self, digest: str, finished: messages.Finished) -> None:
        size = len(await self._state.upstream.get_blob(digest))
        # The bank closes the connection once it has the model, which cancels this and frees the semaphore.
        async with open_task_group() as group, self._server.model_transfers:
            group.create_task(self._send_notice((digest,), finished))
            await asyncio.sleep(MODEL_GRACE_SECONDS + size / MIN_MODEL_BYTES_PER_SECOND)
