"""What an outside observer records during a schedule. Times are true virtual times."""

import math
import zlib
from collections import Counter
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from fallowmere.concurrency import Signal, get_loop_time
from fallowmere.protocol.records import CommitRecord

VALUE_BYTES = 16


class Commit(NamedTuple):
    time: float
    record: CommitRecord


class Computation(NamedTuple):
    """A payload. If it `is_oversized`, it exceeds the norm limit under its mask."""

    bank: str
    run: str
    round: int
    attempt: int
    base: str
    value: int
    min_bank_count: int = 1
    is_oversized: bool = False
    masking: bytes = b""


class Release(NamedTuple):
    """A key holder added the masks of the `payloads` of `banks`."""

    stream: str
    round: int
    banks: frozenset
    payloads: frozenset


class Read(NamedTuple):
    """A bank was told that `round` of `run` is committed with `state`."""

    time: float
    bank: str
    run: str
    round: int
    state: str


class Upload(NamedTuple):
    """An aggregator read `byte_count` bytes of the payload `digest`."""

    time: float
    bank: str
    round: int
    digest: str
    grant: int
    byte_count: int


class Acceptance(NamedTuple):
    """`aggregator` accepted the payload `digest`."""

    time: float
    aggregator: str
    digest: str


class Transmission(NamedTuple):
    time: float
    bank: str
    byte_count: int


@dataclass
class Stop:
    """The operator knew from `start_time` on that `run` was paused or cancelled, until it asked to resume."""

    run: str
    event: str
    start_time: float
    end_time: float = math.inf


@dataclass
class History:
    """The observations of one schedule.

    Attributes:
        commits: Each record when a leader first knew it to be committed.
        entries: The durable ledger entries by sequence number.
        crash_times: When the processes of each aggregator and bank crashed.
        discard_times: When each aggregator discarded what it held of each run.
        failures: The cause of each run that has failed.
        recovered_rounds: The stream and number of each masked round that a leader found open in another
            replica history, which follows a restart of a majority without a confirmed disk.
        sealed_rounds: The stream and number of each masked round whose seal a leader has begun to write.
        unacknowledged_rounds: Those of them whose write has not returned.
        quorums: That of each epoch, if the operator has changed it.
        change_times: When the operator first made each kind of change that can void a seal or a layout.
        unpinned_banks: The honest banks whose keys the coordinators have refused for a while.
        replica_restore_times: When a replica's disk was replaced by an old copy.
        backup_restore_times: When all replicas were restored from one backup.
        restored_rounds: The stream and number of each round that may be open in a restored backup.
        discarded_secrets: When a leader deleted the secret of each stream, and stored no other.
        private_states: By bank and run.
        revocation_times: When the revocation of each member returned.
        restored_banks: The banks whose disk was wiped or rolled back.
        coverage: Counts faults, refusals and rare paths, to show what the schedules exercise.
    """

    commits: list = field(default_factory=list)
    entries: dict = field(default_factory=dict)
    acceptances: list = field(default_factory=list)
    crash_times: dict = field(default_factory=dict)
    discard_times: dict = field(default_factory=dict)
    failures: dict = field(default_factory=dict)
    releases: list = field(default_factory=list)
    recovered_rounds: set = field(default_factory=set)
    sealed_rounds: set = field(default_factory=set)
    unacknowledged_rounds: set = field(default_factory=set)
    quorums: dict = field(default_factory=dict)
    change_times: dict = field(default_factory=dict)
    unpinned_banks: set = field(default_factory=set)
    replica_restore_times: list = field(default_factory=list)
    backup_restore_times: list = field(default_factory=list)
    restored_rounds: set = field(default_factory=set)
    discarded_secrets: dict = field(default_factory=dict)
    stops: list = field(default_factory=list)
    revocation_times: dict = field(default_factory=dict)
    restored_banks: set = field(default_factory=set)
    computations: dict = field(default_factory=dict)
    reads: list = field(default_factory=list)
    uploads: list = field(default_factory=list)
    transmissions: list = field(default_factory=list)
    private_states: dict = field(default_factory=dict)
    commit_changes: Signal = field(default_factory=Signal, compare=False)
    coverage: Counter = field(default_factory=Counter)

    def add_commit(self, record):
        """A second record of a round is appended too, which breaks the chain."""
        if all(commit.record != record for commit in reversed(self.commits)):
            self.commits.append(Commit(get_loop_time(), record))
            self.commit_changes.notify()

    def add_change(self, kind):
        self.change_times.setdefault(kind, get_loop_time())

    def end_pauses(self, run):
        for stop in self.stops:
            if (stop.run, stop.event) == (run, "pause"):
                stop.end_time = min(stop.end_time, get_loop_time())

    def select_run(self, run):
        """Return the observations of `run`. Those of the deployment, and all computations, are kept."""
        commits = [commit for commit in self.commits if commit.record.spec_id == run]
        streams = {commit.record.run_id for commit in commits}
        return replace(
            self,
            commits=commits,
            entries={sequence: entry for sequence, entry in self.entries.items() if entry.run_id in streams},
            acceptances=[entry for entry in self.acceptances if self.computations[entry.digest].run == run],
            uploads=[entry for entry in self.uploads if self.computations[entry.digest].run == run],
            releases=[release for release in self.releases if release.stream in streams],
            reads=[read for read in self.reads if read.run == run],
            stops=[stop for stop in self.stops if stop.run == run],
            private_states={key: state for key, state in self.private_states.items() if key[1] == run},
        )


def get_serial(name):
    """Return the serial number of the certificate of the member `name`."""
    return zlib.crc32(name.encode())


def decode_value(payload):
    """A simulated payload is one random integer, so a sum identifies the multiset of its terms."""
    return int.from_bytes(payload)


def merge_state(round_number, base, total):
    """Return the state blob of `round_number`, which follows the one with the digest `base`."""
    return f"{round_number}:{base}+{total}".encode()
