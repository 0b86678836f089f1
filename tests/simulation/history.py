"""What an outside observer records during a schedule. Times are true virtual times."""

import zlib
from collections import Counter
from dataclasses import dataclass, field
from typing import NamedTuple

from fallowmere.concurrency import Signal, get_loop_time
from fallowmere.protocol.records import CommitRecord


class Commit(NamedTuple):
    time: float
    record: CommitRecord


class Computation(NamedTuple):
    bank: str
    round: int
    attempt: int
    base: str
    value: int


class Read(NamedTuple):
    """A bank was told that `round` is committed with `state`."""

    time: float
    bank: str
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
class History:
    """The observations of one schedule.

    Attributes:
        commits: Each record when a leader first knew it to be committed.
        entries: The durable ledger entries by sequence number.
        crash_times: When the processes of each aggregator and bank crashed.
        revocation_times: When the revocation of each member returned.
        restored_banks: The banks whose disk was wiped or rolled back.
        coverage: Counts faults, refusals and rare paths, to show what the schedules exercise.
    """

    commits: list = field(default_factory=list)
    entries: dict = field(default_factory=dict)
    acceptances: list = field(default_factory=list)
    crash_times: dict = field(default_factory=dict)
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
        if record.round >= len(self.commits) or self.commits[record.round].record != record:
            self.commits.append(Commit(get_loop_time(), record))
            self.commit_changes.notify()


def get_serial(name):
    """Return the serial number of the certificate of the member `name`."""
    return zlib.crc32(name.encode())


def decode_value(payload):
    """A simulated payload is one random integer, so a sum identifies the multiset of its terms."""
    return int.from_bytes(payload)


def merge_state(base, total):
    """Return the state blob after the one with the digest `base`."""
    return f"{base}+{total}".encode()
