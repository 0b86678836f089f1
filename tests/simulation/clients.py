"""An honest bank around the real participant functions, and a bank that ignores the rules."""

from contextlib import suppress
from dataclasses import dataclass

from msgspec.structs import replace

from fallowmere.hashing import compute_digest
from fallowmere.protocol import participant
from fallowmere.protocol.bank_messages import Assignment, Finished, Offer, Outcome, Poll
from fallowmere.protocol.refusals import RefusalError
from fallowmere.protocol.window import SlidingWindow
from tests.simulation.aggregator import CONTROL_REQUEST_BYTES, POLL_SECONDS
from tests.simulation.history import Computation, Read, Transmission, decode_value
from tests.simulation.runtime import Process
from tests.simulation.scenario import LAYOUT

REQUEST_TIMEOUT_SECONDS = 0.5


@dataclass
class ClientDisk:
    """What survives the crash of an honest client. The meter runs on true time."""

    progress: participant.Progress
    meter: SlidingWindow
    work_seconds: float


class _Client(Process):
    def _compute_payload(self, assignment):
        payload = self.world.rng.randbytes(16)
        self.world.history.computations[compute_digest(payload)] = Computation(
            self.name, assignment.round, assignment.base, decode_value(payload)
        )
        return payload

    async def _poll(self, aggregator, poll):
        timeout = POLL_SECONDS + REQUEST_TIMEOUT_SECONDS
        return await self.call(aggregator, "receive_poll", self.name, poll, timeout_seconds=timeout)

    async def _offer(self, aggregator, offer):
        """Return whether `aggregator` asks for the body."""
        receipt = await self.call(
            aggregator, "receive_offer", self.name, offer, timeout_seconds=REQUEST_TIMEOUT_SECONDS
        )
        return receipt is None

    async def _send_body(self, aggregator, offer, payload, byte_count):
        await self.call(
            aggregator, "receive_body", offer, payload, byte_count, timeout_seconds=REQUEST_TIMEOUT_SECONDS
        )


class HonestClient(_Client):
    """Its private state is the concatenation of its payloads that took effect."""

    def __init__(self, world, name):
        super().__init__(world, name)
        self._disk = world.client_disks[name]
        self.spawn(self._participate())

    async def _participate(self):
        rng, aggregators = self.world.rng, list(self.world.scenario.parents)
        aggregator = rng.choice(aggregators)
        while self.name in self.world.unfinished_banks:
            try:
                has_worked = await self._exchange(aggregator)
                if has_worked and rng.random() < self.world.scenario.roaming_rate:
                    aggregator = rng.choice(aggregators)
            except RefusalError:
                aggregator = aggregators[aggregators.index(aggregator) - 1]
                await self.sleep(rng.uniform(0.01, 0.2))

    async def _exchange(self, aggregator):
        await self._spend(CONTROL_REQUEST_BYTES)
        poll = participant.create_poll(self._disk.progress, self._disk.work_seconds)
        notices = await self._poll(aggregator, poll)
        for notice in notices:
            await self._handle_notice(aggregator, notice)
        return any(isinstance(notice, Assignment) for notice in notices)

    async def _handle_notice(self, aggregator, notice):
        disk, history = self._disk, self.world.history
        match notice:
            case Outcome():
                history.reads.append(Read(self.world.scheduler.now, self.name, notice.round, None))
                disk.progress = participant.accept_outcome(disk.progress, notice)
                history.private_states[self.name] = disk.progress.private_state
                history.coverage["merged" if notice.is_merged else "missed"] += 1
            case Assignment():
                history.reads.append(Read(self.world.scheduler.now, self.name, notice.round - 1, notice.base))
                disk.progress = participant.accept_work(disk.progress, notice)
                await self._contribute(aggregator, notice)
            case Finished():
                history.reads.append(Read(self.world.scheduler.now, self.name, notice.round, notice.state))
                disk.progress = participant.accept_work(disk.progress, notice)
                self.world.unfinished_banks.remove(self.name)

    async def _contribute(self, aggregator, assignment):
        disk = self._disk
        if disk.progress.pending is None:
            await self.sleep(disk.work_seconds * self.world.rng.uniform(0.7, 1.3))
            payload = self._compute_payload(assignment)
            private_state = (disk.progress.private_state or b"") + payload
            disk.progress = participant.add_pending(disk.progress, assignment, payload, private_state)
        if self.world.faults.draw_dropout():
            return
        pending = disk.progress.pending
        offer = replace(participant.create_offer(self.name, pending, assignment), size=LAYOUT.payload_size)
        await self._wait_for_budget(offer.size + CONTROL_REQUEST_BYTES)
        await self._spend(CONTROL_REQUEST_BYTES)
        if await self._offer(aggregator, offer):
            await self._spend(offer.size)
            await self._send_body(aggregator, offer, pending.payload, offer.size)

    async def _wait_for_budget(self, byte_count):
        allowed_total = self.world.scenario.policy.budget_bytes - byte_count
        while delay := self._disk.meter.get_delay(allowed_total, self.world.scheduler.now):
            await self.sleep(delay + 1e-6)

    async def _spend(self, byte_count):
        await self._wait_for_budget(byte_count)
        self._disk.meter.charge(byte_count, self.world.scheduler.now)
        self.world.history.transmissions.append(Transmission(self.world.scheduler.now, self.name, byte_count))


class GreedyClient(_Client):
    """Has no meter, polls all aggregators at once, cuts bodies short, and reuses grants and payloads."""

    def __init__(self, world, name):
        super().__init__(world, name)
        for aggregator in world.scenario.parents:
            self.spawn(self._exploit(aggregator))

    async def _exploit(self, aggregator):
        rng, assignments = self.world.rng, []
        while True:
            with suppress(RefusalError):
                for notice in await self._poll(aggregator, Poll(self.world.scenario.policy.job, 0)):
                    if isinstance(notice, Finished):
                        return
                    assignments.append(notice)
                    await self.sleep(rng.choice((0.0, 0.0, 0.0, 3.0)) * rng.random())
                    await self._upload(aggregator, notice, notice.grant)
                    await self._upload(aggregator, notice, notice.grant)
                    await self._upload(rng.choice(list(self.world.scenario.parents)), notice, notice.grant)
                    await self._upload(aggregator, rng.choice(assignments), notice.grant)
            await self.sleep(0.1)

    async def _upload(self, aggregator, assignment, grant):
        rng = self.world.rng
        payload = self._compute_payload(assignment)
        digest, size = compute_digest(payload), LAYOUT.payload_size
        offer = Offer(self.name, assignment.round, assignment.base, grant, digest, size)
        with suppress(RefusalError):
            if await self._offer(aggregator, offer):
                await self.sleep(rng.choice((0.0, 0.0, 1.4)) * rng.random())
                await self._send_body(aggregator, offer, payload, rng.choice((size, size - 1)))
                if rng.random() < 0.3:
                    await self._offer(aggregator, offer)
