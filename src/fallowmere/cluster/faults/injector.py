"""Applies a fault schedule as the nodes report their phases."""

import asyncio
import math
import random
import shutil
import signal
import time
from collections import defaultdict
from collections.abc import Iterable, Mapping
from contextlib import AsyncExitStack, suppress
from pathlib import Path
from typing import BinaryIO

import msgspec

from fallowmere.client.meter_files import COPY_DIRECTORY_NAME
from fallowmere.cluster.faults.disks import copy_state, erase_state, restore_state
from fallowmere.cluster.faults.links import LinkRule, LinkTable, Shaper
from fallowmere.cluster.faults.reports import PhaseReport
from fallowmere.cluster.faults.schedule import (
    BANK_PHASES,
    AnyFault,
    Duplicate,
    FaultSchedule,
    Kill,
    Partition,
    Pause,
    Reboot,
    Restart,
    RollBack,
    Slow,
    Throttle,
    Wipe,
)
from fallowmere.cluster.faults.targets import TargetResolver
from fallowmere.cluster.history import CommitHistory
from fallowmere.cluster.replicas import list_phases, wait_until_serving
from fallowmere.cluster.supervisor import NodeSupervisor
from fallowmere.concurrency import wait_for_event
from fallowmere.provisioning.provision import get_bundle_directory
from fallowmere.replication.reports import Phase
from fallowmere.replication.witness import get_witness_path
from fallowmere.run_layout import RunLayout

FAULTS_FILE_NAME = "faults.jsonl"
# A fault that has only `duration_rounds` may prevent all commits, so it also ends when none has come for
# this many seconds plus this many typical rounds.
STALL_SECONDS = 15.0
STALL_ROUND_COUNT = 3


class FaultRecord(msgspec.Struct, frozen=True, kw_only=True):
    """The fault at `index` of the schedule began on `nodes` at the monotonic time `time`."""

    format_version: int = 1
    index: int
    action: str
    nodes: list[str]
    round: int
    phase: str
    time: float


class FaultInjector:
    """Begins each fault when it is due, and ends it in a task of `tasks`.

    Attributes:
        injected_count: The faults that have begun.
    """

    def __init__(
        self,
        schedule: FaultSchedule,
        resolver: TargetResolver,
        nodes: Mapping[str, NodeSupervisor],
        links: LinkTable,
        history: CommitHistory,
        tasks: asyncio.TaskGroup,
        directory: RunLayout,
        record_file: BinaryIO,
    ) -> None:
        self.injected_count = 0
        self._seed = schedule.seed
        self._resolver = resolver
        self._nodes = nodes
        self._links = links
        self._history = history
        self._tasks = tasks
        self._directory = directory
        self._backup_directory = directory.faults_directory / "backups"
        self._record_file = record_file
        self._pending = {
            index: fault
            for index, fault in enumerate(schedule.faults)
            if fault.probability or fault.round > history.committed_rounds
        }
        self._drawn_rounds: dict[tuple[int, str], int] = {}
        self._backup_targets: dict[int, list[str]] = {}
        self._disk_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        # When each coordinator that has not served since lost its disk; infinite until it has stopped.
        self._damage_times: dict[str, float] = {}
        self._is_ending = asyncio.Event()
        shutil.rmtree(self._backup_directory, ignore_errors=True)

    async def handle_report(self, report: PhaseReport) -> bool:
        """Begin the faults that are due; return whether the reporting bank must repeat its upload."""
        if report.phase not in BANK_PHASES:
            self._resolver.leader = report.node
            # In the task group, a failure of these steps ends the run.
            await self._tasks.create_task(self._wait_for_replicas(report))
            await self._tasks.create_task(self._create_backups(report.round))
        due = {index: entry for index in list(self._pending) if (entry := self._take_due(index, report))}
        for index, (fault, targets) in due.items():
            has_begun = asyncio.Event()
            self._tasks.create_task(self._run_fault(index, fault, targets, report, has_begun))
            if not fault.delay_seconds:
                await has_begun.wait()
        return any(isinstance(fault, Duplicate) for fault, _ in due.values())

    def end_faults(self) -> None:
        """End all faults, and begin no more."""
        self._pending.clear()
        self._is_ending.set()

    def _take_due(self, index: int, report: PhaseReport) -> tuple[AnyFault, list[str]] | None:
        fault = self._pending[index]
        if fault.phase != report.phase or not fault.covers_round(report.round):
            return None
        matches = self._resolver.find_nodes(fault.target)
        is_for_reporter = report.phase in BANK_PHASES and not matches.isdisjoint(self._resolver.banks)
        if is_for_reporter and report.node not in matches:
            return None
        if self._replaces_replica_disk(fault, matches) and not self._have_replicas_recovered():
            return None
        if fault.probability is None:
            del self._pending[index]
        elif not self._draw_repetition(index, fault.probability, report):
            return None
        targets = [report.node] if is_for_reporter else self._resolver.draw_targets(fault)
        targets = self._backup_targets.get(index, targets)
        if self._replaces_replica_disk(fault, targets):
            self._damage_times = dict.fromkeys(self._resolver.coordinators.intersection(targets), math.inf)
        return fault, targets

    def _replaces_replica_disk(self, fault: AnyFault, nodes: Iterable[str]) -> bool:
        return isinstance(fault, Wipe | RollBack) and not self._resolver.coordinators.isdisjoint(nodes)

    def _have_replicas_recovered(self) -> bool:
        for name, damage_time in list(self._damage_times.items()):
            if Phase.SERVING not in list_phases(self._nodes[name].state_directory, damage_time):
                return False
            del self._damage_times[name]
        return True

    def _draw_repetition(self, index: int, probability: float, report: PhaseReport) -> bool:
        """Draw independently of timing. A node that reaches a phase again in the same round is spared."""
        key = (index, report.node if report.phase in BANK_PHASES else "")
        is_new = self._drawn_rounds.get(key, 0) < report.round
        self._drawn_rounds[key] = report.round
        return is_new and random.Random(f"{self._seed}/{key}/{report.round}").random() < probability

    async def _wait_for_replicas(self, report: PhaseReport) -> None:
        if report.phase == "open" and any(
            fault.wait_for_replicas and fault.covers_round(report.round) for fault in self._pending.values()
        ):
            await wait_until_serving([self._nodes[name] for name in sorted(self._resolver.coordinators)])

    async def _create_backups(self, round_number: int) -> None:
        for index, fault in list(self._pending.items()):
            if (
                isinstance(fault, RollBack)
                and fault.to_round <= round_number
                and index not in self._backup_targets
            ):
                targets = self._backup_targets[index] = self._resolver.draw_targets(fault)
                for name in targets:
                    node = self._nodes[name]
                    async with self._disk_locks[name], node.keep_paused():
                        await asyncio.to_thread(
                            copy_state, node.state_directory, self._get_backup(index, name)
                        )

    def _get_backup(self, index: int, name: str) -> Path:
        return self._backup_directory / str(index) / name

    async def _run_fault(
        self, index: int, fault: AnyFault, targets: list[str], report: PhaseReport, has_begun: asyncio.Event
    ) -> None:
        if fault.delay_seconds and await wait_for_event(self._is_ending, fault.delay_seconds):
            return
        record = FaultRecord(
            index=index,
            action=fault.action,
            nodes=targets,
            round=report.round,
            phase=report.phase,
            time=time.monotonic(),
        )
        self._record_file.write(msgspec.json.encode(record) + b"\n")
        self.injected_count += 1
        async with AsyncExitStack() as stack:
            if isinstance(fault, Partition | Slow):
                for rule in self._create_rules(fault, frozenset(targets)):
                    stack.enter_context(self._links.apply_rule(rule))
            elif isinstance(fault, Kill | Pause):
                await asyncio.gather(*(self._disturb_node(index, fault, name, stack) for name in targets))
            elif isinstance(fault, Throttle):
                for name in targets:
                    task = self._tasks.create_task(self._nodes[name].throttle_cpu(fault.cpu_share))
                    stack.callback(task.cancel)
            has_begun.set()
            await self._wait_for_end(fault, report)
        if self._replaces_replica_disk(fault, targets):
            self._damage_times = dict.fromkeys(self._damage_times, time.monotonic())

    def _create_rules(self, fault: Partition | Slow, targets: frozenset[str]) -> list[LinkRule]:
        peers = self._resolver.find_nodes(fault.peers) - targets
        links = {"outbound": (targets, peers), "inbound": (peers, targets)}
        if isinstance(fault, Partition):
            blocked = [link for name, link in links.items() if fault.direction in (name, "both")]
            return [LinkRule(*link, is_blocked=True) for link in blocked]
        rate, total_rate = (
            (megabits or math.inf) * 1e6 / 8
            for megabits in (fault.megabits_per_second, fault.total_megabits_per_second)
        )
        return [
            LinkRule(
                *link,
                delay_seconds=fault.round_trip_seconds / 2,
                bytes_per_second=rate,
                shapers={name: Shaper(total_rate) for name in targets},
            )
            for link in links.values()
        ]

    async def _disturb_node(self, index: int, fault: Kill | Pause, name: str, stack: AsyncExitStack) -> None:
        node = self._nodes[name]
        if isinstance(fault, Pause):
            await stack.enter_async_context(node.keep_paused())
            return
        signal_number = signal.SIGTERM if isinstance(fault, Restart) else signal.SIGKILL
        await stack.enter_async_context(node.keep_stopped(signal_number))
        if isinstance(fault, Reboot):
            get_witness_path(node.state_directory).unlink(missing_ok=True)
        if isinstance(fault, Wipe | RollBack):
            async with self._disk_locks[name]:
                self._history.discard_log(name)
                if isinstance(fault, Wipe):
                    erase_state(node.state_directory)
                    erase_state(get_bundle_directory(self._directory.path, name) / COPY_DIRECTORY_NAME)
                else:
                    restore_state(node.state_directory, self._get_backup(index, name))

    async def _wait_for_end(self, fault: AnyFault, report: PhaseReport) -> None:
        has_duration = fault.duration_seconds or fault.duration_rounds
        if isinstance(fault, Duplicate) or (isinstance(fault, Kill) and not has_duration):
            return
        # The history can lag behind the report.
        reported_rounds = report.round if report.phase == "publish" else report.round - 1
        last_round = max(reported_rounds, self._history.committed_rounds) + (
            fault.duration_rounds or math.inf
        )
        ends_on_stall = fault.duration_rounds and not fault.duration_seconds
        with suppress(TimeoutError):
            async with asyncio.timeout(fault.duration_seconds):
                while self._history.committed_rounds < last_round and not self._is_ending.is_set():
                    stall_seconds = STALL_SECONDS + STALL_ROUND_COUNT * self._history.typical_round_seconds
                    async with asyncio.timeout(stall_seconds if ends_on_stall else None):
                        await self._history.advanced.next_change.wait()
