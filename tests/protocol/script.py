"""A synchronous cluster of the state machines, in which a test spells out each step."""

import random
import zlib

from msgspec.structs import replace

from fallowmere.codec.layout import Segment, UploadLayout
from fallowmere.hashing import compute_digest
from fallowmere.protocol.actions import (
    Commit,
    Resignation,
    RunFailure,
    Seal,
    Suspension,
    Unseal,
    VerifyUpload,
    WriteEntry,
)
from fallowmere.protocol.aggregator import AggregatorCore
from fallowmere.protocol.bank_messages import Offer
from fallowmere.protocol.leader import Leader
from fallowmere.protocol.messages import Evidence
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
RUN = "run"
STEP_SECONDS = 0.05
PARENTS = {"left": "root", "right": "root", "root": None}


class Script:
    """Banks are single letters; the aggregators are `left`, `right` and `root`. Writes are durable at once.

    It starts with the run `RUN`, to which `head`, `policy`, `seal` and `machine` refer.

    Attributes:
        connected: The aggregators that exchange reports and directives with the leader.
        seals: The seal of each run that awaits `commit`.
        checks: Each `VerifyUpload` so far.
        upload_log: The bank of every upload so far.
    """

    def __init__(self, layout=LAYOUT, masking=b"", groups=(), **policy_changes):
        self.now = 0.0
        self.policies, self.heads, self.seals, self.failures = {}, {}, {}, {}
        policy = replace(POLICY, **policy_changes)
        self.budget = BudgetSettings(limit_bytes=policy.budget_bytes, window_seconds=policy.window_seconds)
        self.cores = {name: AggregatorCore(self.budget, name) for name in PARENTS}
        self.connected = list(self.cores)
        self.entries = []
        self.suspensions = []
        self.resignations = []
        self.checks = []
        self.upload_log = ""
        self.leader = None
        self._aggregators = {}
        self._groups = groups
        self.elect_leader()
        self.add_run(RUN, layout, masking, **policy_changes)

    @property
    def head(self):
        return self.heads[RUN]

    @property
    def policy(self):
        return self.policies[RUN]

    @property
    def seal(self):
        return self.seals.get(RUN)

    @property
    def machine(self):
        return self.leader.machines[RUN]

    def elect_leader(self):
        self.seals = {}
        runs = list(self.leader.machines) if self.leader else []
        self.leader = Leader(
            self.budget,
            epoch=self.leader.epoch + 1 if self.leader else 1,
            entries=self.entries,
            parents=PARENTS,
            rng=random.Random(0),
            now=self.now,
            groups=self._groups,
        )
        for run in runs:
            self.leader.add_run(run, self.policies[run], self.heads[run], self.now)

    def add_run(self, run, layout=LAYOUT, masking=b"", **policy_changes):
        policy = self.policies[run] = replace(POLICY, **policy_changes)
        self.heads[run] = replace(
            create_initial_record(policy, layout), run_id=f"{run}-stream", masking=masking
        )
        self.resume_run(run)

    def pause_run(self, run=RUN):
        self.leader.remove_run(run)
        self.seals.pop(run, None)

    def resume_run(self, run=RUN):
        """Add `run` to the leader and tell the aggregators, so that banks can enroll."""
        self.leader.add_run(run, self.policies[run], self.heads[run], self.now)
        for name in self.connected:
            self.send_report(name)
            self.send_directive(name)

    def connect(self, banks, aggregator="left", highest_round=0, work_seconds=0.0, is_silent=False, run=RUN):
        """Make each of `banks` a candidate at `aggregator`. If `is_silent`, its previous one is not told."""
        for bank in banks:
            if self._aggregators.get(bank, aggregator) != aggregator and not is_silent:
                self.get_core(bank).remove_candidate(run, bank)
            self._aggregators[bank] = aggregator
            self.get_core(bank).set_candidate(run, bank, highest_round, work_seconds)

    def get_core(self, bank):
        return self.cores[self._aggregators[bank]]

    def get_assigned_banks(self, run=RUN):
        return "".join(self.list_assigned_banks(run))

    def list_assigned_banks(self, run=RUN):
        grants = (self.get_core(bank).get_grant(bank, self.now) for bank in self._aggregators)
        return sorted(grant.bank for grant in grants if grant and grant.run == run)

    def create_offer(self, bank):
        """Return the offer of a payload that `bank` computes now."""
        core = self.get_core(bank)
        grant = core.get_grant(bank, self.now)
        head = core.collectors[grant.run].head
        return Offer(
            bank=bank,
            run=grant.run,
            round=grant.round,
            base=head.state,
            grant=grant.sequence,
            digest=compute_digest(f"{bank}/{grant.run}/{grant.round}/{grant.attempt}".encode()),
            size=head.layout.payload_size,
            attempt=grant.attempt,
            envelope=f"envelope of {bank}".encode() if head.masking else b"",
        )

    def admit_offer(self, offer):
        return self.get_core(offer.bank).admit_upload(offer.bank, offer, self.now, get_serial(offer.bank))

    def upload(self, banks):
        for bank in banks:
            core, offer = self.get_core(bank), self.create_offer(bank)
            admission = self.admit_offer(offer)
            core.meter_bytes(bank, offer.size, self.now)
            evidence = Evidence(bank, offer.digest, offer.envelope, b"opening") if offer.envelope else None
            core.accept_upload(admission, self.now, evidence)
            core.finish_upload(admission)
            self.upload_log += bank

    def send_report(self, name):
        core = self.cores[name]
        for run, collector in core.collectors.items():
            if self.now >= core.get_batch_deadline(run, self.now):
                collector.close_batch()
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

    def commit(self, run=RUN, **record_changes):
        """Commit the sealed round, and return its banks."""
        seal = self.seals.pop(run)
        self.leader.machines[run].begin_merge(self.now)
        self.commit_merged(run, contributions=seal.contributions, **record_changes)
        return "".join(entry.bank for entry in seal.contributions)

    def commit_merged(self, run=RUN, **record_changes):
        """Commit the round whose merge has begun."""
        machine, parent = self.leader.machines[run], self.heads[run]
        state = compute_digest(parent.state.encode())
        self.heads[run] = replace(
            parent, round=machine.round, attempt=machine.attempt, state=state, **record_changes
        )
        machine.request_commit(self.heads[run])
        while machine.head is parent:
            for action in self.leader.advance(self.now):
                self._apply_action(action)

    def run_round(self):
        """Let every assigned bank upload, and return the banks of the commit."""
        self.advance()
        self.upload(self.get_assigned_banks())
        self.advance()
        return self.commit()

    def get_status(self, run=RUN):
        return self.leader.get_status(run, self.now)

    def _apply_action(self, action):
        match action:
            case WriteEntry():
                self._store_entry(action)
                self.leader.confirm_entry()
            case Commit():
                self._store_entry(action.write)
                self.leader.machines[action.run].confirm_commit(self.heads[action.run], self.now)
            case VerifyUpload():
                self.checks.append(action)
            case Seal():
                self.seals[action.run] = action
            case Unseal():
                self.seals.pop(action.run, None)
            case RunFailure():
                self.failures[action.run] = action.cause
                self.leader.remove_run(action.run)
            case Resignation():
                self.resignations.append(action.cause)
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
