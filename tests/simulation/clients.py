"""An honest bank around the real participant functions, and a bank that ignores the rules."""

import asyncio
from collections import deque
from contextlib import suppress
from dataclasses import dataclass, field

from msgspec.structs import replace

from fallowmere.concurrency import get_loop_time, open_task_group
from fallowmere.hashing import compute_digest
from fallowmere.protocol import bank_session as notices
from fallowmere.protocol import participant
from fallowmere.protocol.bank_messages import (
    Continue,
    Decline,
    Heartbeat,
    Join,
    Offer,
    PrefetchAck,
    Receipt,
    Refused,
)
from fallowmere.protocol.window import SlidingWindow
from tests.simulation.aggregator import CONTROL_REQUEST_BYTES
from tests.simulation.history import Computation, Read, Transmission, decode_value

SILENCE_TIMEOUT_SECONDS = 1.5


@dataclass
class ClientDisk:
    """What survives the crash of an honest client. The meter runs on true time.

    Attributes:
        progresses: Every progress that was stored, oldest first, so that a fault can roll back to one.
    """

    meter: SlidingWindow
    work_seconds: float
    progresses: list = field(default_factory=lambda: [participant.Progress(job="job")])


class _Channel:
    """A connection on which notices may arrive before the answer to an offer."""

    def __init__(self, socket):
        self.socket = socket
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

    def _compute_payload(self, assignment):
        payload, base = self._rng.randbytes(16), self._world.published_records[assignment.round].state
        self._world.history.computations[compute_digest(payload)] = Computation(
            self._name, assignment.round + 1, assignment.attempt, base, decode_value(payload)
        )
        return payload


class HonestClient(_Client):
    """Its private state is the concatenation of its payloads that took effect."""

    def __init__(self, world, name):
        super().__init__(world, name)
        self._disk = world.client_disks[name]
        self._progress = self._disk.progresses[-1]
        self._is_caught_up = False

    async def serve(self):
        aggregators = deque(self._world.rank_aggregators(self._name))
        while self._name in self._world.unfinished_banks:
            await self._spend_budget(CONTROL_REQUEST_BYTES)
            with (
                suppress(ConnectionError, TimeoutError),
                self._world.network.connect(aggregators[0], "banks") as socket,
            ):
                await self._follow_notices(_Channel(socket))
            aggregators.rotate(-1)
            await asyncio.sleep(self._rng.uniform(0.01, 0.2))

    async def _follow_notices(self, channel):
        channel.socket.send_message(participant.create_join(self._progress, -1, self._is_caught_up))
        while True:
            match notice := await channel.receive_notice():
                case notices.SendCatchUp():
                    if notice.pending_round is not None:
                        self._accept_outcome(notice.pending_round)
                    self._progress = participant.accept_catch_up(self._progress, notice.state.head_round)
                    self._is_caught_up = True
                case notices.SendOutcome():
                    self._record_read(notice.round)
                    if self._progress.pending:
                        self._accept_outcome(notice.round)
                case notices.SendPrefetch():
                    self._accept_round(notice.round)
                    channel.socket.send_message(PrefetchAck())
                case notices.SendAssignment():
                    await self._contribute(channel, notice)
                    if self._rng.random() < self._scenario.roaming_rate:
                        return
                case notices.SendModel():
                    self._accept_round(notice.round)
                    self._world.unfinished_banks.remove(self._name)
                    return

    def _record_read(self, round_number):
        state = self._world.published_records[round_number].state
        self._world.history.reads.append(Read(get_loop_time(), self._name, round_number, state))
        return state

    def _accept_round(self, round_number):
        state = self._record_read(round_number)
        self._progress = participant.accept_round(self._progress, round_number, state)
        return state

    def _accept_outcome(self, round_number):
        history, record = self._world.history, self._world.published_records[round_number]
        is_merged = record.includes(self._name, self._progress.pending.digest)
        self._progress = participant.accept_outcome(self._progress, round_number, is_merged)
        history.private_states[self._name] = self._progress.private_state
        history.coverage["merged" if is_merged else "missed"] += 1

    async def _contribute(self, channel, assignment):
        base, attempt = self._accept_round(assignment.round), assignment.attempt
        if not participant.get_reusable_payload(self._progress, attempt, self._scenario.policy):
            await self._world.compute_update(self._name, assignment.max_seconds)
            if self._world.faults.draw_event(self._scenario.abstention_rate):
                self._world.history.coverage["abstention"] += 1
                channel.socket.send_message(Decline())
                return
            payload = self._compute_payload(assignment)
            private_state = (self._progress.private_state or b"") + payload
            self._progress = participant.add_pending(self._progress, base, attempt, payload, private_state)
            self._disk.progresses.append(self._progress)
        if self._world.faults.draw_event(self._scenario.dropout_rate):
            # The connection stays open meanwhile, so no server knows.
            await asyncio.sleep(self._rng.uniform(*self._scenario.dropout_seconds))
            raise ConnectionAbortedError("the bank has dropped out")
        pending, size = self._progress.pending, self._scenario.layout.payload_size
        offer = replace(participant.create_offer(self._name, pending, assignment.grant), size=size)
        await self._wait_for_budget(size + CONTROL_REQUEST_BYTES)
        await self._spend_budget(CONTROL_REQUEST_BYTES)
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
    """Has no meter, joins all aggregators at once, cuts payloads short, and reuses grants and payloads."""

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
                socket.send_message(Join(0, is_caught_up=True))
                while not isinstance(notice := await channel.receive_notice(), notices.SendModel):
                    if isinstance(notice, notices.SendAssignment):
                        await self._reuse_grant(channel, notice)
                return
            await asyncio.sleep(0.3)

    async def _reuse_grant(self, channel, assignment):
        self._assignments.append(assignment)
        await asyncio.sleep(self._rng.choice((0.0, 0.0, 0.0, 3.0)) * self._rng.random())
        other = self._rng.choice(self._assignments[-3:])
        for base, grant in (2 * [(assignment, assignment)]) + [(other, other), (other, assignment)]:
            await self._upload_payload(channel, base, grant.grant)

    async def _upload_payload(self, channel, assignment, grant):
        rng, payload, size = self._rng, self._compute_payload(assignment), self._scenario.layout.payload_size
        base = self._world.published_records[assignment.round].state
        offer = Offer(
            self._name, assignment.round + 1, base, grant, compute_digest(payload), size, assignment.attempt
        )
        for _ in range(rng.choice((1, 1, 2))):
            channel.socket.send_message(offer)
            if offer.is_eager or isinstance(await channel.receive_answer(), Continue):
                await asyncio.sleep(rng.choice((0.0, 0.0, 1.4)) * rng.random())
                channel.socket.send_message((payload, rng.choice((size, size - 1))), size)
                await channel.receive_answer()
