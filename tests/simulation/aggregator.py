"""One run of an aggregator: the real `Leaf` behind simulated requests."""

from dataclasses import dataclass, field

from fallowmere.protocol.bank_messages import Outcome, Poll, Receipt
from fallowmere.protocol.leaf import Duplicate, Leaf
from fallowmere.protocol.membership import HEARTBEAT_SECONDS
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.tree import check_partial_sum, compute_contributions_digest, list_contributions
from tests.simulation.coordinator import SUM_TIMEOUT_SECONDS
from tests.simulation.history import Upload, decode_value
from tests.simulation.runtime import Process, suspend

CONTROL_REQUEST_BYTES = 300
POLL_SECONDS = 1.5
BODY_TIMEOUT_SECONDS = 1.5
REPORT_DELAY_SECONDS = 0.01


@dataclass
class _Stream:
    poll: Poll
    deadline: float
    waiters: list = field(default_factory=list)

    def wake(self):
        if self.waiters:
            self.waiters.pop()(None)


class Aggregator(Process):
    """It reports to every coordinator that runs, so that it hears deposed leaders too."""

    def __init__(self, world, name):
        super().__init__(world, name)
        self._leaf = Leaf(world.scenario.policy, f"{name}/{world.rng.getrandbits(64):x}")
        self._streams = {}
        self._admissions = {}
        self._values = {}
        self._is_report_scheduled = False
        self.spawn(self._send_heartbeats())

    def receive_directive(self, directive):
        previous = self._leaf.directive
        self._leaf.receive_directive(directive)
        if self._leaf.directive is not directive:
            return
        if directive.head or previous is None or directive.sequence != previous.sequence:
            self._schedule_report()
        for stream in list(self._streams.values()):
            stream.wake()

    def receive_poll(self, reply, bank, poll):
        self._leaf.meter_bytes(bank, CONTROL_REQUEST_BYTES, self.clock)
        try:
            self._leaf.open_poll(bank, poll, self.clock)
        except RefusalError as refusal:
            self._refuse(reply, refusal)
            return
        self._streams[bank] = stream = _Stream(poll, self.clock + POLL_SECONDS)
        self.schedule(POLL_SECONDS + 1e-6, stream.wake)
        self.spawn(self._stream_notices(reply, bank, stream))
        self._schedule_report()

    def receive_offer(self, reply, bank, offer):
        """Reply with a `Receipt` for a duplicate, or with `None` to ask for the body."""
        self._leaf.meter_bytes(bank, CONTROL_REQUEST_BYTES, self.clock)
        try:
            admission = self._leaf.admit_upload(bank, offer, self.clock)
        except RefusalError as refusal:
            self._refuse(reply, refusal)
            return
        if isinstance(admission, Duplicate):
            self.world.history.coverage["duplicate"] += 1
            reply(Receipt(is_duplicate=True))
            return
        self._admissions[offer] = admission
        self.schedule(BODY_TIMEOUT_SECONDS, self._finish_upload, admission)
        reply(None)

    def receive_body(self, reply, offer, payload, byte_count):
        admission = self._admissions.get(offer)
        if admission is None or self.clock >= admission.grant.deadline:
            return
        self._leaf.meter_bytes(offer.bank, byte_count, self.clock)
        self.world.history.uploads.append(
            Upload(self.world.scheduler.now, offer.bank, offer.round, offer.digest, offer.grant, byte_count)
        )
        try:
            if byte_count < offer.size:
                raise RefusalError(Reason.TRUNCATED, "the body ended early")
            self._leaf.accept_upload(admission)
            self._values[offer.digest] = decode_value(payload)
            reply(Receipt(is_duplicate=False))
        except RefusalError as refusal:
            self._refuse(reply, refusal)
        self._finish_upload(admission)

    def receive_sum_request(self, reply, request):
        self.spawn(self._compute_sum(reply, request))

    async def _compute_sum(self, reply, request):
        # Payloads are never dropped here, so only the cores keep those of other rounds out of a sum.
        if any(entry.digest not in self._values for entry in request.contributions):
            self._refuse(reply, RefusalError(Reason.NOT_FOUND, "a contribution is not held"))
            return
        total = sum(self._values[entry.digest] for entry in request.contributions)
        for child in request.children:
            try:
                included, value = await self.call(
                    child.aggregator, "receive_sum_request", child, timeout_seconds=SUM_TIMEOUT_SECONDS / 2
                )
            except RefusalError as refusal:
                reply(refusal)
                return
            check_partial_sum(child, included)
            total += value
        reply((compute_contributions_digest(list_contributions(request)), total))

    def _refuse(self, reply, refusal):
        self.world.history.coverage[f"refusal:{refusal.reason}"] += 1
        reply(RefusalError(refusal.reason, refusal.detail))

    def _finish_upload(self, admission):
        if self._admissions.get(admission.offer) is admission:
            del self._admissions[admission.offer]
            self._leaf.finish_upload(admission)
            self._schedule_report()

    async def _stream_notices(self, reply, bank, stream):
        """Reply with all notices of one response, once it ends."""
        notices, pending = [], stream.poll.pending
        while self._streams.get(bank) is stream:
            if self._leaf.has_outcome(bank):
                record = self._leaf.head
                if record.round != pending.round:
                    record = await self.call_store(self.world.store.read_record, pending.round)
                notices.append(Outcome(pending.round, pending.digest, record.includes(bank, pending.digest)))
                if self._streams.get(bank) is stream:
                    self._leaf.confirm_outcome(bank, record)
                    self._schedule_report()
            elif (work := self._leaf.get_work(bank, self.clock)) or self.clock >= stream.deadline:
                if work:
                    notices.append(work)
                    self.world.faults.inject_after_assignment(self)
                del self._streams[bank]
                self._leaf.close_poll(bank)
            else:
                await suspend(stream.waiters.append)
        reply(notices)

    def _schedule_report(self):
        if not self._is_report_scheduled:
            self._is_report_scheduled = True
            self.schedule(REPORT_DELAY_SECONDS, self._send_report)

    def _send_report(self):
        self._is_report_scheduled = False
        report = self._leaf.create_report(self.clock)
        for coordinator in self.world.coordinators:
            if coordinator.is_alive:
                self.send(coordinator.name, "receive_report", self.name, report)

    async def _send_heartbeats(self):
        while True:
            await self.sleep(HEARTBEAT_SECONDS)
            self._send_report()
