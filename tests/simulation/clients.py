"""An honest bank around the real participant functions, and a bank that ignores the rules."""

import asyncio
from collections import defaultdict, deque
from contextlib import suppress
from dataclasses import dataclass, field

from msgspec.structs import replace

from fallowmere.concurrency import get_loop_time, open_task_group
from fallowmere.hashing import compute_digest
from fallowmere.masking.keys import decode_masking
from fallowmere.protocol import participant
from fallowmere.protocol import session_actions as notices
from fallowmere.protocol.bank_messages import (
    CatalogUpdate,
    Charges,
    Continue,
    Decline,
    Enroll,
    Heartbeat,
    Join,
    Offer,
    PrefetchAck,
    Receipt,
    Refused,
    RefuseRun,
    RunUnavailable,
)
from fallowmere.protocol.view_encryption import decrypt_view
from fallowmere.protocol.window import SlidingWindow
from fallowmere.runs.catalog import decode_catalog
from tests.simulation.aggregator import CONTROL_REQUEST_BYTES
from tests.simulation.history import VALUE_BYTES, Computation, Read, Transmission, decode_value
from tests.simulation.masked_uploads import MAX_COORDINATE, derive_key, mask_value
from tests.simulation.scenario import FIRST_RUN

SILENCE_TIMEOUT_SECONDS = 1.5


@dataclass
class ClientDisk:
    """What survives the crash of an honest client. The meter runs on true time.

    Attributes:
        progresses: Each stored progress of all runs, oldest first, so that a fault can roll back to one.
    """

    meter: SlidingWindow
    work_seconds: float
    progresses: list = field(default_factory=lambda: [{}])


class _Channel:
    """A connection on which notices may arrive before the answer to an offer."""

    def __init__(self, socket):
        self.socket = socket
        self.answered_runs = set()
        self.encrypted_views = {}
        self._notices = deque()

    async def receive_notice(self):
        return self._notices.popleft() if self._notices else await self._receive_message()

    async def receive_answer(self):
        while not isinstance(message := await self._receive_message(), Continue | Receipt | Refused):
            self._notices.append(message)
        return message

    async def _receive_message(self):
        while isinstance(message := await self.socket.receive_message(SILENCE_TIMEOUT_SECONDS), Heartbeat):
            if not message.is_serving:
                raise ConnectionAbortedError("the aggregator is not serving")
        return message


class _Client:
    def __init__(self, world, name):
        self._world = world
        self._name = name
        self._rng = world.rng
        self._scenario = world.scenario

    def _compute_payload(self, assignment, is_oversized=False):
        """Return a new value, its payload and its envelope."""
        rng, head, min_bank_count = self._rng, self._get_parent(assignment), 1
        value = payload = rng.randbytes(VALUE_BYTES)
        envelope = b""
        if head.layout.is_masked:
            value = bytes(byte & MAX_COORDINATE for byte in value)
            min_bank_count = self._scenario.runs[assignment.run].min_bank_counts.get(self._name, 1)
            payload, envelope = mask_value(
                head, self._name, value, rng, min_bank_count, 100 if is_oversized else 1
            )
        self._world.history.computations[compute_digest(payload)] = Computation(
            self._name,
            assignment.run,
            head.round + 1,
            assignment.attempt,
            head.state,
            decode_value(value),
            min_bank_count,
            is_oversized,
            head.masking,
        )
        return value, payload, envelope

    def _get_parent(self, assignment):
        record = self._get_record(assignment)
        masking = self._world.retry_maskings[self._name, assignment.grant]
        return replace(record, masking=masking or record.masking)

    def _get_record(self, notice):
        return self._world.get_published_record(notice.run, notice.round)


class HonestClient(_Client):
    """Its private state in a run is the concatenation of its payloads that took effect."""

    def __init__(self, world, name):
        super().__init__(world, name)
        self._disk = world.client_disks[name]
        self._progresses = defaultdict(lambda: participant.Progress(job="job"), self._disk.progresses[-1])
        self._has_charges = False
        self._caught_up_runs = set()
        self._ended_runs = world.ended_runs[name]
        self._catalog = None

    async def serve(self):
        aggregators = deque(self._world.rank_aggregators(self._name))
        while self._world.unfinished_runs[self._name] or self._scenario.submitted_runs:
            await self._spend_budget(CONTROL_REQUEST_BYTES)
            with (
                suppress(ConnectionError, TimeoutError),
                self._world.network.connect(aggregators[0], "banks") as socket,
            ):
                await self._follow_notices(_Channel(socket))
            aggregators.rotate(-1)
            await asyncio.sleep(self._rng.uniform(0.01, 0.2))

    async def _follow_notices(self, channel):
        channel.socket.send_message(Join(self._has_charges))
        self._answer_runs(channel)
        while True:
            match notice := await channel.receive_notice():
                case Charges():
                    self._has_charges = True
                case CatalogUpdate():
                    catalog = decode_catalog(notice.signed_catalog)
                    if self._catalog is None or catalog.revision > self._catalog.revision:
                        self._catalog = catalog
                    self._answer_runs(channel)
                case notices.SendCatchUp():
                    run = notice.run
                    if notice.pending_round is not None:
                        self._accept_outcome(run, notice.pending_round)
                    self._progresses[run] = participant.accept_catch_up(
                        self._progresses[run], notice.state.head_round
                    )
                    self._caught_up_runs.add(run)
                case notices.SendOutcome():
                    self._record_read(notice)
                    if self._progresses[notice.run].pending:
                        self._accept_outcome(notice.run, notice.round)
                case notices.SendPrefetch():
                    self._accept_round(notice)
                    channel.socket.send_message(PrefetchAck(notice.run))
                case notices.SendEncryptedView():
                    channel.encrypted_views[notice.run] = notice.ciphertext
                case notices.SendAssignment():
                    self._check_view_key(channel, notice)
                    await self._contribute(channel, notice)
                    if self._rng.random() < self._scenario.roaming_rate:
                        return
                case notices.SendModel():
                    self._accept_round(notice)
                    self._end_run(notice.run)
                    if not self._scenario.submitted_runs:
                        return
                case RunUnavailable():
                    # It is not signed, and an aggregator with an old catalog does not know the run.
                    entry = self._catalog and self._catalog.find_run(notice.run)
                    if not (entry and entry.status.has_ended):
                        return
                    self._end_run(notice.run)

    def _answer_runs(self, channel):
        for run in (FIRST_RUN, *(entry.id for entry in (self._catalog.runs if self._catalog else ()))):
            if run in channel.answered_runs or run in self._ended_runs:
                continue
            channel.answered_runs.add(run)
            if self._name in self._scenario.runs[run].refusing_banks:
                channel.socket.send_message(RefuseRun(run, "awaiting_approval", "another model"))
            else:
                is_caught_up = run in self._caught_up_runs
                channel.socket.send_message(
                    participant.create_enrollment(run, self._progresses[run], -1, is_caught_up)
                )

    def _check_view_key(self, channel, assignment):
        if assignment.view_key:
            view = decrypt_view(channel.encrypted_views.pop(assignment.run), assignment.view_key)
            assert compute_digest(view) == self._get_record(assignment).view
            self._world.history.coverage["decrypted_view"] += 1

    def _end_run(self, run):
        self._ended_runs.add(run)
        self._world.unfinished_runs[self._name].discard(run)

    def _record_read(self, notice):
        state = self._get_record(notice).state
        self._world.history.reads.append(Read(get_loop_time(), self._name, notice.run, notice.round, state))
        return state

    def _accept_round(self, notice):
        state = self._record_read(notice)
        self._progresses[notice.run] = participant.accept_round(
            self._progresses[notice.run], notice.round, state
        )
        return state

    def _accept_outcome(self, run, round_number):
        history, record = self._world.history, self._world.get_published_record(run, round_number)
        is_merged = record.includes(self._name, self._progresses[run].pending.digest)
        self._progresses[run] = participant.accept_outcome(self._progresses[run], round_number, is_merged)
        history.private_states[self._name, run] = self._progresses[run].private_state
        history.coverage["merged" if is_merged else "missed"] += 1

    def _has_pinned_holders(self, assignment):
        """The bank pins each coordinator's present key."""
        masking = self._get_parent(assignment).masking
        return not (masking and self._world.key_versions) or all(
            holder.public_key in (b"", derive_key(self._world, holder.name).public_key().public_bytes_raw())
            for holder in decode_masking(masking).holders
        )

    async def _contribute(self, channel, assignment):
        run, base, attempt = assignment.run, self._accept_round(assignment), assignment.attempt
        if not self._has_pinned_holders(assignment):
            channel.socket.send_message(Decline(run))
            return
        stored = participant.get_reusable_payload(
            self._progresses[run], attempt, self._scenario.runs[run].policy
        )
        # After a restore, an attempt's number can return with another secret.
        masking = self._get_parent(assignment).masking
        if not stored or self._world.history.computations[stored.digest].masking != masking:
            await self._world.compute_update(self._name, assignment.max_seconds)
            if self._world.faults.draw_event(self._scenario.abstention_rate):
                self._world.history.coverage["abstention"] += 1
                channel.socket.send_message(Decline(run))
                return
            (value, payload, envelope), progress = self._compute_payload(assignment), self._progresses[run]
            private_state = (progress.private_state or b"") + value
            self._progresses[run] = participant.add_pending(
                progress, base, attempt, payload, private_state, envelope
            )
            self._disk.progresses.append(dict(self._progresses))
        if self._world.faults.draw_event(self._scenario.dropout_rate):
            # The connection stays open meanwhile, so no server knows.
            await asyncio.sleep(self._rng.uniform(*self._scenario.dropout_seconds))
            raise ConnectionAbortedError("the bank has dropped out")
        pending, size = self._progresses[run].pending, self._get_record(assignment).layout.payload_size
        offer = replace(participant.create_offer(self._name, run, pending, assignment.grant), size=size)
        await self._wait_for_budget(size + len(offer.envelope) + CONTROL_REQUEST_BYTES)
        await self._spend_budget(len(offer.envelope) + CONTROL_REQUEST_BYTES)
        channel.socket.send_message(offer)
        if offer.is_eager or isinstance(await channel.receive_answer(), Continue):
            await self._spend_budget(size)
            channel.socket.send_message((pending.payload, size), size)
            self._world.faults.inject_after_upload(self._name)
            await channel.receive_answer()

    async def _wait_for_budget(self, byte_count):
        allowed_total = self._scenario.policy.budget_bytes - byte_count
        if delay := self._disk.meter.get_delay(allowed_total, get_loop_time()):
            await asyncio.sleep(delay + 1e-6)

    async def _spend_budget(self, byte_count):
        await self._wait_for_budget(byte_count)
        self._disk.meter.charge(byte_count, get_loop_time())
        self._world.history.transmissions.append(Transmission(get_loop_time(), self._name, byte_count))


class GreedyClient(_Client):
    """Has no meter, joins all aggregators at once, cuts payloads short, and reuses grants across runs.

    Half of its masked payloads are far above the norm limit.
    """

    def __init__(self, world, name):
        super().__init__(world, name)
        self._assignments = []

    async def serve(self):
        async with open_task_group() as group:
            for aggregator in self._scenario.parents:
                group.create_task(self._use_aggregator(aggregator))

    async def _use_aggregator(self, aggregator):
        while True:
            with (
                suppress(ConnectionError, TimeoutError),
                self._world.network.connect(aggregator, "banks") as socket,
            ):
                channel = _Channel(socket)
                socket.send_message(Join(has_charges=True))
                while True:
                    match notice := await channel.receive_notice():
                        case CatalogUpdate():
                            for entry in decode_catalog(notice.signed_catalog).runs:
                                if entry.id not in channel.answered_runs:
                                    channel.answered_runs.add(entry.id)
                                    socket.send_message(Enroll(entry.id, is_caught_up=True))
                        case notices.SendAssignment():
                            await self._reuse_grant(channel, notice)
            await asyncio.sleep(0.3)

    async def _reuse_grant(self, channel, assignment):
        self._assignments.append(assignment)
        await asyncio.sleep(self._rng.choice((0.0, 0.0, 0.0, 3.0)) * self._rng.random())
        other = self._rng.choice(self._assignments[-3:])
        if other.run != assignment.run:
            await self._upload_payload(channel, other, assignment.grant)
        for base, grant in (2 * [(assignment, assignment)]) + [(other, other), (other, assignment)]:
            await self._upload_payload(channel, base, grant.grant)

    async def _upload_payload(self, channel, assignment, grant):
        rng, head = self._rng, self._get_record(assignment)
        _, payload, envelope = self._compute_payload(assignment, head.layout.is_masked and rng.random() < 0.5)
        size, digest = head.layout.payload_size, compute_digest(payload)
        offer = Offer(
            self._name,
            assignment.run,
            head.round + 1,
            head.state,
            grant,
            digest,
            size,
            assignment.attempt,
            envelope,
        )
        for _ in range(rng.choice((1, 1, 2))):
            channel.socket.send_message(offer)
            if offer.is_eager or isinstance(await channel.receive_answer(), Continue):
                await asyncio.sleep(rng.choice((0.0, 0.0, 1.4)) * rng.random())
                channel.socket.send_message((payload, rng.choice((size, size - 1))), size)
                await channel.receive_answer()
