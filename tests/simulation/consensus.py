"""One schedule of the replication layer: real replicas under random faults.

The state is a byte string to which each round appends, so the expected state of every round is known.
"""

import asyncio
import os
import random
import traceback
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass, field
from unittest import mock

from fallowmere.concurrency import Signal, get_loop_time
from fallowmere.hashing import compute_digest
from fallowmere.protocol.records import compute_record_digest
from fallowmere.protocol.refusals import RefusalError
from fallowmere.protocol.settings import RetentionSettings
from fallowmere.replication import leadership as leadership_module
from fallowmere.replication.blob_store import BLOB_DIRECTORY_NAME
from fallowmere.replication.errors import DataUnavailableError
from fallowmere.replication.leadership import LeadershipLostError
from fallowmere.replication.mirror import STAGED_FILE_NAME
from fallowmere.replication.reports import Phase
from fallowmere.replication.sync import snapshots
from fallowmere.replication.writes import EPOCH_KEY, decode_write
from tests.simulation.consensus_faults import FaultScript
from tests.simulation.replicas import run_replica_set
from tests.simulation.virtual_loop import current_process, run_virtually
from tests.support.records import create_record

KEY_WINDOW = 5
RECOVERY_TIMEOUT_SECONDS = 60.0


@dataclass
class Outcome:
    """`violations` maps each property that failed to its first counterexample."""

    violations: dict = field(default_factory=dict)
    coverage: Counter = field(default_factory=Counter)
    commit_times: list = field(default_factory=list)


class Workload:
    """Writes keys and commits rounds wherever it leads, and checks all that any replica returns.

    Attributes:
        acknowledgements: Notified at the instant at which a write or commit returns.
        damaged_names: The replicas that have lost data and have not caught up since.
        foreign_names: The replicas that may have the directory of an abandoned history.
        last_round: The log index of the latest acknowledged commit.
        is_paused: Leaders write keys, and commit no further round.
        needs_all_replicas: Whether a recovery includes every other replica, or only a majority.
    """

    def __init__(self, rng, pause_seconds):
        self.outcome = Outcome()
        self.acknowledgements = Signal()
        self.damaged_names = set()
        self.foreign_names = set()
        self.has_whole_states = False
        self.snapshot_rate = 0.05
        self.is_paused = False
        self.needs_all_replicas = True
        self.replicas = None
        self.last_round = -1
        self._states = {}
        self._rng = rng
        self._pause_seconds = pause_seconds
        self._digests = {}
        self._chains = {}
        self._values = {}
        self._leaders = {}
        self._marks_by_epoch = {}
        self._served_rounds = {}
        self._acknowledged_states = {}

    def abandon_history(self):
        """Expect nothing of what was acknowledged so far. All replicas must be stopped."""
        self.last_round = -1
        for expectations in (self._digests, self._values, self._leaders, self._marks_by_epoch):
            expectations.clear()

    def has_had_leader(self):
        return bool(self._leaders)

    def check_property(self, name, holds, description):
        if not holds:
            self.outcome.violations.setdefault(name, f"at {get_loop_time():.3f} s: {description}")

    async def run_coordinator(self, replica):
        while True:
            leadership = await replica.wait_for_leadership()
            try:
                await self._run_epoch(replica, leadership)
            except (LeadershipLostError, RefusalError):
                await asyncio.sleep(0.1)

    async def observe_replicas(self):
        """Check that replicas serve only committed rounds, in order."""
        while True:
            for machine in self.replicas.machines.values():
                if machine.is_running and (head := machine.replica.head) is not None:
                    previous = self._served_rounds.get(machine.process, -1)
                    self._served_rounds[machine.process] = head.log_index
                    self.check_property(
                        "committed_reads", head.log_index >= previous, f"{machine.name} went back"
                    )
                    if head.log_index != previous:
                        self._check_record(head)
            await asyncio.sleep(0.05)

    async def observe_permanent_states(self):
        """Check that the states of the latest acknowledged rounds stay on a majority."""
        while True:
            for round_number, state in list(self._acknowledged_states.items())[-4:]:
                self._check_holders(round_number, {state})
            await asyncio.sleep(0.05)

    def _check_record(self, record):
        digest = compute_record_digest(record)
        is_same = self._digests.setdefault(record.log_index, digest) == digest
        self.check_property("durability", is_same, f"index {record.log_index} has two records")

    async def _run_epoch(self, replica, leadership):
        self._check_leader(leadership)
        head = await self._load_head(replica, leadership, "")
        index = self._check_takeover(leadership.epoch, head, await leadership.read_prefix("key/"))
        while True:
            index += 1
            puts = {f"key/{index:06d}": self._rng.randbytes(4)}
            deletes = [f"key/{index - KEY_WINDOW:06d}"]
            if self._rng.random() < 0.25 or self.is_paused:
                await leadership.write(puts, deletes)
            else:
                head = await self._commit_round(
                    leadership, *self._merge_round(leadership, head), puts, deletes
                )
            self._check_values(puts)
            self._values.update(puts)
            self._marks_by_epoch[leadership.epoch] = (head.log_index, index)
            self.acknowledgements.notify()
            await asyncio.sleep(self._rng.choice((0.0, 1.0, 2.0)) * self._pause_seconds)

    def _check_leader(self, leadership):
        process = current_process.get()
        is_only_leader = self._leaders.setdefault(leadership.epoch, process) is process
        self.check_property("single_leader", is_only_leader, f"epoch {leadership.epoch} has two leaders")

    async def _load_head(self, replica, leadership, stream):
        """Return the head of `stream`, after committing round 0 if need be, and checking its state."""
        if (head := await leadership.read_head(stream)) is None:
            merged = self._merge_round(leadership, None, run_id=stream)
            head = await self._commit_round(leadership, *merged, {}, ())
        content = b"".join(await replica.read_state_chain(stream, head.round))
        await replica.get_blob(head.view)
        is_exact = content == self._states[head.state]
        self.check_property("exact_state", is_exact, f"round {head.round} was loaded with another state")
        self._check_record(head)
        return head

    def _merge_round(self, leadership, parent, **changes):
        """Return the record after `parent` and its blobs. Every twentieth round or so is a snapshot."""
        content = self._states[parent.state] if parent else b""
        is_snapshot = parent is None or self.has_whole_states or self._rng.random() < self.snapshot_rate
        added, view = self._rng.randbytes(8), self._rng.randbytes(8)
        content = (content[-8:] if self.has_whole_states else content) + added
        state = content if is_snapshot else added
        blobs = {compute_digest(blob): blob for blob in (state, view)}
        record = create_record(
            parent,
            leadership.epoch,
            *blobs,
            **{"run_id": parent.run_id if parent else "", **changes},
            is_snapshot=is_snapshot,
            state_size=len(state),
        )
        self._states[record.state] = content
        self._chains[record.state] = {record.state, *(() if is_snapshot else self._chains[parent.state])}
        return record, blobs

    async def _commit_round(self, leadership, record, blobs, puts, deletes):
        record, _ = await leadership.commit_round(record, blobs, puts, deletes)
        self._check_commit(record)
        return record

    def _check_takeover(self, epoch, head, entries):
        """Check what a new leader has loaded, and return the index of its latest key."""
        self.outcome.coverage["takeover"] += 1
        self._check_values(entries)
        indexes = [int(key.removeprefix("key/")) for key in entries]
        index = max(indexes, default=-1)
        acknowledged = max(
            (mark for earlier, mark in self._marks_by_epoch.items() if earlier <= epoch), default=(0, -1)
        )
        self.check_property(
            "durability", (head.log_index, index) >= acknowledged, f"epoch {epoch} lacks {acknowledged}"
        )
        self.check_property(
            "durability", indexes == list(range(index + 1))[-KEY_WINDOW:], f"the keys are {indexes}"
        )
        self._marks_by_epoch[epoch] = (head.log_index, index)
        return index

    def _check_values(self, entries):
        for key, value in entries.items():
            self.check_property("durability", self._values.get(key, value) == value, f"{key} was rewritten")

    def _check_commit(self, record):
        self._check_record(record)
        self.last_round = max(self.last_round, record.log_index)
        self.outcome.coverage["commit"] += 1
        self.outcome.commit_times.append(get_loop_time())
        self._acknowledged_states[record.log_index] = record.state
        self._check_holders(record.log_index, self._chains[record.state])

    def _check_holders(self, round_number, chain):
        machines = self.replicas.machines.values()
        holders = [machine.name for machine in machines if not self._list_missing(machine, chain)]
        self.check_property(
            "majority", 2 * len(holders) > len(machines), f"only {holders} have round {round_number}"
        )

    def _list_missing(self, machine, chain):
        """Return the blobs of `chain` that the disk of `machine` lacks, unless a fault may be the cause."""
        if machine.is_running and machine.replica.get_status().report.is_trusted:
            self.damaged_names.discard(machine.name)
        if machine.name in self.damaged_names | self.foreign_names:
            return set()
        missing = chain
        with suppress(FileNotFoundError, DataUnavailableError):
            missing = missing.difference(os.listdir(machine.state_directory / BLOB_DIRECTORY_NAME))  # noqa: PTH208
            if missing:
                staged = decode_write((machine.state_directory / STAGED_FILE_NAME).read_bytes())
                missing = missing.difference(staged.blobs)
        return missing

    async def wait_for_recovery(self, names=None, round_count=1):
        """Wait until `names`, or all that are not foreign, serve `round_count` further rounds."""
        names = names or [name for name in self.replicas.machines if name not in self.foreign_names]
        required_count = len(names) if self.needs_all_replicas else len(names) // 2 + 1
        target_round, deadline = self.last_round + round_count, get_loop_time() + RECOVERY_TIMEOUT_SECONDS
        while get_loop_time() < deadline and not (self.outcome.violations or self.replicas.failures):
            statuses = [self.replicas.machines[name].replica.get_status() for name in names]
            if required_count <= sum(
                item.report.phase is Phase.SERVING and item.report.head_round >= target_round
                for item in statuses
            ):
                return
            await asyncio.sleep(0.1)
        if get_loop_time() >= deadline:
            self.check_property(
                "liveness", False, [(item.report.phase.value, item.wait_reason) for item in statuses]
            )


async def _run_faults(rng, inject_faults, replica_count, workload_type):
    workload = workload_type(rng, rng.choice((0.1, 0.3)))
    names = [f"replica-{index}" for index in range(replica_count or rng.choice((3, 3, 3, 3, 3, 3, 3, 5)))]
    loop, retention = asyncio.get_running_loop(), RetentionSettings(recent_rounds=2)
    async with run_replica_set(names, rng, workload.run_coordinator, b"".join, retention) as replicas:
        loop.set_exception_handler(
            lambda _, context: replicas.failures.append(context.get("exception", context))
        )
        workload.replicas = replicas
        observer = asyncio.create_task(workload.observe_replicas())
        await inject_faults(replicas, workload, rng)
        await workload.wait_for_recovery()
        observer.cancel()
    for failure in replicas.failures:
        text = "".join(traceback.format_exception(failure)) if isinstance(failure, BaseException) else failure
        workload.check_property("no_crash", False, text)
    clusters = {member.cluster for member in replicas.etcd.members.values()}
    for cluster in clusters:
        epochs = [int(changes[EPOCH_KEY]) for changes in cluster.transactions if EPOCH_KEY in changes]
        workload.check_property("single_leader", epochs == sorted(set(epochs)), f"etcd granted {epochs}")
    workload.outcome.coverage.update(replicas.coverage, generation=len(clusters))
    return workload.outcome


def run_consensus_schedule(seed, script_type=FaultScript, replica_count=None):
    """Return the outcome of the schedule `seed` of `script_type`."""
    return run_scenario(
        lambda *arguments: script_type(*arguments).inject_faults(),
        seed,
        replica_count or script_type.replica_count,
        script_type.workload_type or Workload,
    )


def check_scenario(inject_faults, seed_count=3, replica_count=3, workload_type=Workload):
    """Assert that `run_scenario` finds no violation with any of the first `seed_count` seeds."""
    for seed in range(seed_count):
        violations = run_scenario(inject_faults, seed, replica_count, workload_type).violations
        assert not violations, f"seed {seed}: {violations}"


def run_scenario(inject_faults, seed, replica_count, workload_type=Workload):
    """Return the outcome of `inject_faults(replicas, workload, rng)`, after which the replicas must recover.

    Limits are scaled down so that small states reach them.
    """
    with (
        mock.patch.object(leadership_module, "MAX_STAGED_BLOB_BYTES", 64),
        mock.patch.multiple(
            snapshots,
            MIN_SNAPSHOT_INTERVAL_ROUNDS=3,
            MAX_SNAPSHOT_INTERVAL_ROUNDS=6,
            MAX_DELTA_BYTES_IN_MEMORY=32,
        ),
    ):
        return run_virtually(
            _run_faults(random.Random(seed), inject_faults, replica_count, workload_type), seed
        )
