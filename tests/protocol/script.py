"""A synchronous cluster of the state machines, in which a test spells out each step."""

import random

from msgspec.structs import replace

from fallowmere.codec.layout import Segment, UploadLayout
from fallowmere.hashing import compute_digest
from fallowmere.protocol.bank_messages import Offer, Poll
from fallowmere.protocol.leader import Leader, Seal, WriteEntry
from fallowmere.protocol.leaf import Leaf
from fallowmere.protocol.settings import Policy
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
STEP_SECONDS = 0.05


class Script:
    """Banks are single letters; the aggregators are `left` and `right`. Writes are durable at once.

    Attributes:
        connected: The aggregators that exchange reports and directives with the leader.
        seal: The seal that awaits `commit`, if any.
        upload_log: The bank of every upload so far.
    """

    def __init__(self, **policy_changes):
        self.policy = replace(POLICY, **policy_changes)
        self.now = 0.0
        self.head = create_initial_record(self.policy, LAYOUT)
        self.leaves = {name: Leaf(self.policy, name) for name in ("left", "right")}
        self.connected = list(self.leaves)
        self.entries = []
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
            parents=dict.fromkeys(self.leaves),
            rng=random.Random(0),
            now=self.now,
        )

    def poll(self, banks, aggregator="left", **fields):
        """Move each of `banks` to `aggregator`, where its poll stays open."""
        for bank in banks:
            if bank in self._aggregators:
                self.get_leaf(bank).close_poll(bank)
            self._aggregators[bank] = aggregator
            self.get_leaf(bank).open_poll(bank, Poll(**{"job": "job", "highest_round": 0} | fields), self.now)

    def get_leaf(self, bank):
        return self.leaves[self._aggregators[bank]]

    def get_assigned_banks(self):
        return "".join(
            sorted(bank for bank in self._aggregators if self.get_leaf(bank).get_work(bank, self.now))
        )

    def create_offer(self, bank):
        assignment = self.get_leaf(bank).get_work(bank, self.now)
        digest = compute_digest(f"{bank}/{assignment.round}".encode())
        return Offer(bank, assignment.round, assignment.base, assignment.grant, digest, LAYOUT.payload_size)

    def upload(self, banks):
        for bank in banks:
            leaf = self.get_leaf(bank)
            admission = leaf.admit_upload(bank, self.create_offer(bank), self.now)
            leaf.meter_bytes(bank, LAYOUT.payload_size, self.now)
            leaf.accept_upload(admission)
            leaf.finish_upload(admission)
            self.upload_log += bank

    def advance(self, seconds=0.2):
        for _ in range(round(seconds / STEP_SECONDS)):
            self.now += STEP_SECONDS
            for name in self.connected:
                self.leader.receive_report(name, self.leaves[name].create_report(self.now), self.now)
            for action in self.leader.advance(self.now):
                if isinstance(action, WriteEntry):
                    self.entries = [entry for entry in self.entries if entry.sequence not in action.obsolete]
                    self.entries.append(action.entry)
                    self.leader.confirm_entry()
                else:
                    self.seal = action if isinstance(action, Seal) else None
            for name in self.connected:
                self.leaves[name].receive_directive(self.leader.get_directive(name, self.now))

    def commit(self):
        """Commit the sealed round, and return its banks."""
        seal, self.seal = self.seal, None
        self.leader.begin_merge()
        self.head = replace(
            self.head,
            round=seal.round,
            attempt=seal.attempt,
            state=compute_digest(self.head.state.encode()),
            contributions=seal.contributions,
        )
        self.leader.confirm_commit(self.head)
        return "".join(entry.bank for entry in seal.contributions)

    def run_round(self):
        """Let every assigned bank upload, and return the banks of the commit."""
        self.advance()
        self.upload(self.get_assigned_banks())
        self.advance()
        return self.commit()
