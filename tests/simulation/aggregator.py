"""One aggregator process: the real state, link and bank sessions around a sum of integers."""

import asyncio
from contextlib import suppress
from functools import partial
from types import SimpleNamespace

from fallowmere.aggregator.link import exchange_reports
from fallowmere.aggregator.payload_readers import MaskedReader
from fallowmere.aggregator.state import AggregatorState
from fallowmere.concurrency import get_loop_time, open_task_group
from fallowmere.masking.masked_sum import create_sum
from fallowmere.protocol.aggregator import AggregatorCore, Duplicate
from fallowmere.protocol.bank_messages import (
    Continue,
    Decline,
    Enroll,
    Heartbeat,
    Offer,
    PrefetchAck,
    Receipt,
    Refused,
    RefuseRun,
)
from fallowmere.protocol.bank_session import BankSession
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.session_actions import SendAssignment, SendEncryptedView
from fallowmere.protocol.settings import BudgetSettings
from fallowmere.protocol.tree import check_partial_sum, compute_contributions_digest, list_contributions
from fallowmere.runs.catalog import decode_catalog
from fallowmere.transport.sums import SumUnavailableError
from tests.simulation.clocks import get_process_time
from tests.simulation.history import Acceptance, Upload, decode_value, get_serial

CONTROL_REQUEST_BYTES = 300
HEARTBEAT_SECONDS = 0.4
ISOLATION_SECONDS = 2.0
BODY_TIMEOUT_SECONDS = 1.5
SUM_BYTES = 32


async def fetch_total(network, requests, pushed_sums, layout, on_answer):
    """Return the total of `pushed_sums` and of the answers to `requests`."""
    total = _create_total(layout)
    for request, encoded in pushed_sums:
        total.add_bytes(encoded, len(request.contributions))
    await _add_answers(network, total, requests, on_answer)
    return total if layout.is_masked else total.value


async def _add_answers(network, total, requests, on_answer=lambda aggregator: None):
    for request in requests:
        try:
            with network.connect(request.aggregator, "sums") as socket:
                socket.send_message(request)
                included_digest, encoded = await socket.receive_message(20.0)
        except (ConnectionError, TimeoutError) as error:
            raise SumUnavailableError(request.aggregator, error) from error
        check_partial_sum(request, included_digest)
        on_answer(request.aggregator)
        total.add_bytes(encoded, len(list_contributions(request)))


class _PlainSum:
    """The sum of the integers that stand for plain payloads."""

    def __init__(self):
        self.value = 0

    def add_payload(self, payload):
        self.value += decode_value(payload)

    def add_bytes(self, encoded, payload_count):
        self.value += decode_value(encoded[:SUM_BYTES])

    def to_bytes(self):
        return self.value.to_bytes(SUM_BYTES)


def _create_total(layout):
    return create_sum(layout) if layout.is_masked else _PlainSum()


def _add_payloads(layout, payloads, contributions):
    total = _create_total(layout)
    for contribution in contributions:
        total.add_payload(payloads[contribution.digest])
    return total


class _Accumulator:
    """It keeps the payloads of all rounds, so only the cores keep those of other rounds out of a sum."""

    def __init__(self, payloads, head, challenge, encoded_size):
        self.reader = MaskedReader(head, challenge) if head.layout.is_masked else None
        self._payloads = payloads
        self._layout = head.layout
        self._encoded_size = encoded_size

    def encode_sum(self, contributions):
        total = _add_payloads(self._layout, self._payloads, contributions)
        return total.to_bytes().ljust(self._encoded_size)

    def close(self):
        pass


class _Core(AggregatorCore):
    """It admits revoked certificates, so only the leader keeps their payloads out of a round."""

    def _check_serial(self, bank, serial):
        pass


class Aggregator(AggregatorState):
    """It reports to every coordinator that leads, so that it hears deposed leaders too."""

    def __init__(self, world, name):
        policy = world.scenario.policy
        budget = BudgetSettings(limit_bytes=policy.budget_bytes, window_seconds=policy.window_seconds)
        super().__init__(
            budget, SimpleNamespace(publish=self._publish_head, discard_run=self._record_discard), None
        )
        self.core = _Core(budget, f"{name}/{world.rng.getrandbits(64):x}")
        self.directive_listeners.append(self._advance_sessions)
        self._world = world
        self._name = name
        self._payloads = {}
        self._sessions = {}
        self._revision = 0

    async def serve(self):
        self._world.network.listen("banks", self._serve_bank)
        self._world.network.listen("sums", self._serve_sum)
        async with open_task_group() as group:
            group.create_task(self._close_batches())
            group.create_task(self._send_heartbeats())
            for coordinator in self._world.coordinator_names:
                group.create_task(self._follow_coordinator(coordinator))

    def receive_directive(self, coordinator, directive):
        # The simulation signs nothing.
        if directive.catalog and self.core.is_latest(directive):
            self.receive_catalog(directive.catalog, decode_catalog(directive.catalog))
        super().receive_directive(coordinator, directive)

    def _publish_head(self, run, head, blobs):
        self._world.published_records[run, head.round] = head

    def _record_discard(self, run):
        self._world.history.discard_times.setdefault((self._name, run), []).append(get_loop_time())

    def _create_accumulator(self, run, head, directive):
        return _Accumulator(self._payloads, head, directive.challenge, self._world.scenario.sum_bytes)

    async def _follow_coordinator(self, coordinator):
        network, receive_directive = self._world.network, partial(self.receive_directive, coordinator)
        while True:
            # This stands for the request that a follower holds until it leads.
            await self._world.epoch_starts.wait_until(lambda: coordinator in self._world.services)
            await asyncio.sleep(self._world.rng.random() ** 2)
            is_lossy = bool(network.loss_rate or network.duplicate_rate)
            with (
                suppress(ConnectionError, TimeoutError),
                network.connect(coordinator, "link", is_lossy) as socket,
            ):
                await exchange_reports(self, socket, receive_directive)
            await asyncio.sleep(0.1)

    async def _serve_sum(self, socket):
        request = await socket.receive_message()
        if self._world.faults.draw_event(self._world.scenario.loss_rate):
            return
        if all(contribution.digest in self._payloads for contribution in request.contributions):
            with suppress(SumUnavailableError):
                layout = self._world.scenario.runs[request.run].layout
                total = _add_payloads(layout, self._payloads, request.contributions)
                await _add_answers(self._world.network, total, request.children)
                digest = compute_contributions_digest(list_contributions(request))
                socket.send_message((digest, total.to_bytes()), self._world.scenario.sum_bytes)

    async def _send_heartbeats(self):
        while True:
            await asyncio.sleep(HEARTBEAT_SECONDS)
            heartbeat = Heartbeat(HEARTBEAT_SECONDS, self._is_serving())
            for _, socket in self._sessions.values():
                socket.send_message(heartbeat)

    def _is_serving(self):
        return not self.core.is_suspended and get_process_time() < self.directive_time + ISOLATION_SECONDS

    async def _serve_bank(self, socket):
        bank, join = socket.peer.process.name, await socket.receive_message()
        if (
            not self.core.meter_bytes(bank, CONTROL_REQUEST_BYTES, get_process_time())
            or not self._is_serving()
        ):
            return
        self._close_session(bank)
        session = BankSession(self.core, bank, join, self._world.get_address(bank))
        self._sessions[bank] = session, socket
        try:
            await self._receive_requests(bank, session, socket)
        finally:
            if self._sessions.get(bank) == (session, socket):
                self._close_session(bank)

    async def _receive_requests(self, bank, session, socket):
        while True:
            self._advance_session(session, socket)
            self.changes.notify()
            match request := await socket.receive_message():
                case Offer():
                    socket.send_message(await self._answer_offer(bank, request, socket))
                    session.receive_answer(request, get_process_time())
                case Decline():
                    session.receive_answer(request, get_process_time())
                case PrefetchAck():
                    session.confirm_prefetch(request.run)
                case Enroll():
                    session.enroll(request)
                case RefuseRun():
                    session.refuse_run(request)

    def _close_session(self, bank):
        if bank in self._sessions:
            session, socket = self._sessions.pop(bank)
            session.close()
            socket.close()
            self.changes.notify()

    def _advance_sessions(self):
        is_for_all, self._revision = self._revision != self.core.revision, self.core.revision
        selected_banks = self.core.list_selected_banks()
        for bank, (session, socket) in self._sessions.items():
            if is_for_all or bank in selected_banks or session.is_waiting:
                self._advance_session(session, socket)

    def _advance_session(self, session, socket):
        for action in session.advance(get_process_time()):
            if isinstance(action, SendAssignment):
                # This stands for the masking in the assignment's proof.
                masking = self.core.collectors[action.run].directive.masking
                self._world.retry_maskings[socket.peer.process.name, action.grant] = masking
                self._world.faults.inject_after_assignment(self._name)
            has_view = isinstance(action, SendEncryptedView) or getattr(action, "blobs", ())
            socket.send_message(action, self._world.scenario.view_bytes if has_view else 0)

    async def _answer_offer(self, bank, offer, socket):
        self.core.meter_bytes(bank, CONTROL_REQUEST_BYTES + len(offer.envelope), get_process_time())
        try:
            admission = self.core.admit_upload(bank, offer, get_process_time(), get_serial(bank))
            if isinstance(admission, Duplicate):
                self._world.history.coverage["duplicate"] += 1
                return Receipt(is_duplicate=True)
            try:
                await self._receive_payload(admission, socket)
            finally:
                self.core.finish_upload(admission)
        except RefusalError as refusal:
            self._world.history.coverage[f"refusal:{refusal.reason}"] += 1
            return Refused(refusal.reason, refusal.detail, is_upload=True)
        return Receipt(is_duplicate=False)

    async def _receive_payload(self, admission, socket):
        offer, history = admission.offer, self._world.history
        if not offer.is_eager:
            socket.send_message(Continue())
        payload, byte_count = await socket.receive_message(BODY_TIMEOUT_SECONDS)
        if (now := get_process_time()) >= admission.grant.deadline:
            raise RefusalError(Reason.INVALID_GRANT, "the grant expired before the payload arrived")
        self.core.meter_bytes(offer.bank, byte_count, now)
        history.uploads.append(
            Upload(get_loop_time(), offer.bank, offer.round, offer.digest, offer.grant, byte_count)
        )
        if byte_count < offer.size:
            raise RefusalError(Reason.TRUNCATED, "the payload ended early")
        evidence = None
        if offer.envelope:
            _, evidence = self.get_accumulator(offer.run, offer.round).reader.check_payload(offer, payload)
        self.core.accept_upload(admission, now, evidence)
        self._payloads[offer.digest] = payload
        history.acceptances.append(Acceptance(get_loop_time(), self._name, offer.digest))
