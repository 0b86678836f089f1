"""A synchronous cluster of the state machines, in which a test spells out each step."""

import random
import zlib

from msgspec.structs import replace

from fallowmere.codec.layout import Segment, UploadLayout
from fallowmere.hashing import compute_digest
from fallowmere.protocol.actions import Seal, Suspension, Unseal, WriteEntry
from fallowmere.protocol.aggregator import AggregatorCore
from fallowmere.protocol.bank_messages import Offer
from fallowmere.protocol.leader import Leader
from fallowmere.protocol.settings import BudgetSettings, Policy
from tests.support.records import create_initial_record

LAYOUT = UploadLayout((Segment("update", 25_000, 32, 1.0),), rotation_seed=0)
POLICY = Policy(
    job="job",
    bank_count=26,
    round_count=100,
    cohort_size=3,
    quorum=2,
    timeout_seconds=10.0,
    staleness_limit=1,
    budget_bytes=10**9,
    window_seconds=100.0,
)
BUDGET = BudgetSettings(limit_bytes=POLICY.budget_bytes, window_seconds=POLICY.window_seconds)
STEP_SECONDS = 0.05
PARENTS = {"left": "root", "right": "root", "root": None}


class Script:
    """Banks are single letters; the aggregators are `left`, `right` and `root`. Writes are durable at once.

    Attributes:
        connected: The aggregators that exchange reports and directives with the leader.
        seal: The seal that awaits `commit`, if any.
        upload_log: The bank of every upload so far.
    """

    def __init__(self, layout=LAYOUT, **policy_changes):
        self.policy = replace(POLICY, **policy_changes)
        self.now = 0.0
        self.head = create_initial_record(self.policy, layout)
        self.cores = {name: AggregatorCore(self.policy, name) for name in PARENTS}
        self.connected = list(self.cores)
        self.entries = []
        self.suspensions = []
        self.upload_log = ""
        self.leader = None
        self.seal = None
        self._aggregators = {}
        self.elect_leader()

    def elect_leader(self):
        self.seal = None
        self.leader = Leader(
            self.policy,
            epoch=self.leader.epoch + 1 if self.leader else 1,
            head=self.head,
            entries=self.entries,
            parents=PARENTS,
            rng=random.Random(0),
            now=self.now,
        )

    def connect(self, banks, aggregator="left", highest_round=0, work_seconds=0.0, is_silent=False):
        """Make each of `banks` a candidate at `aggregator`. If `is_silent`, its previous one is not told."""
        for bank in banks:
            if self._aggregators.get(bank, aggregator) != aggregator and not is_silent:
                self.get_core(bank).remove_candidate(bank)
            self._aggregators[bank] = aggregator
            self.get_core(bank).set_candidate(bank, highest_round, work_seconds)

    def get_core(self, bank):
        return self.cores[self._aggregators[bank]]

    def get_assigned_banks(self):
        return "".join(
            sorted(bank for bank in self._aggregators if self.get_core(bank).get_grant(bank, self.now))
        )

    def create_offer(self, bank):
        """Return the offer of a payload that `bank` computes now."""
        core = self.get_core(bank)
        grant, size = core.get_grant(bank, self.now), core.head.layout.payload_size
        digest = compute_digest(f"{bank}/{grant.round}/{grant.attempt}".encode())
        return Offer(bank, grant.round, core.head.state, grant.sequence, digest, size, grant.attempt)

    def admit_offer(self, offer):
        return self.get_core(offer.bank).admit_upload(offer.bank, offer, self.now, get_serial(offer.bank))

    def upload(self, banks):
        for bank in banks:
            core, admission = self.get_core(bank), self.admit_offer(self.create_offer(bank))
            core.meter_bytes(bank, admission.offer.size, self.now)
            core.accept_upload(admission, self.now)
            core.finish_upload(admission)
            self.upload_log += bank

    def send_report(self, name):
        core = self.cores[name]
        if self.now >= core.get_batch_deadline(self.now):
            core.close_batch()
        self.leader.receive_report(name, get_serial(name), core.create_report(self.now), self.now)

    def send_directive(self, name):
        self.cores[name].receive_directive(self.leader.get_directive(name, self.now), self.now)

    def advance(self, seconds=0.2):
        for _ in range(round(seconds / STEP_SECONDS)):
            self.now += STEP_SECONDS
            for name in self.connected:
                self.send_report(name)
            while actions := self.leader.advance(self.now):
                for action in actions:
                    self._apply_action(action)
            for name in self.connected:
                self.send_directive(name)

    def commit(self, **record_changes):
        """Commit the sealed round, and return its banks."""
        seal, self.seal = self.seal, None
        self.leader.machine.begin_merge(self.now)
        self.head = replace(
            self.head,
            round=seal.round,
            attempt=seal.attempt,
            state=compute_digest(self.head.state.encode()),
            contributions=seal.contributions,
            **record_changes,
        )
        self._store_entry(self.leader.machine.begin_commit(self.head.layout, self.now))
        self.leader.machine.confirm_commit(self.head, self.now)
        return "".join(entry.bank for entry in seal.contributions)

    def run_round(self):
        """Let every assigned bank upload, and return the banks of the commit."""
        self.advance()
        self.upload(self.get_assigned_banks())
        self.advance()
        return self.commit()

    def get_status(self):
        return self.leader.get_status(self.now)

    def _apply_action(self, action):
        match action:
            case WriteEntry():
                self._store_entry(action)
                self.leader.confirm_entry()
            case Seal():
                self.seal = action
            case Unseal():
                self.seal = None
            case Suspension():
                self.suspensions.append((action.aggregator, action.is_relay_only))

    def _store_entry(self, write):
        self.entries = [entry for entry in self.entries if entry.sequence not in write.obsolete]
        self.entries.append(write.entry)


def get_serial(name):
    return zlib.crc32(name.encode())


def start_round(left="abc", right="", **changes):
    """Return a script whose first round has its grants."""
    script = Script(**changes)
    script.connect(left, "left")
    script.connect(right, "right")
    script.advance()
    return script
