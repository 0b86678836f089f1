"""Runs one schedule from its seed and checks the recorded history."""

import asyncio
import random
import traceback
from dataclasses import dataclass
from functools import partial
from types import SimpleNamespace
from unittest import mock

from fallowmere.aggregator import link, state
from fallowmere.concurrency import Signal, get_loop_time
from fallowmere.coordinator import committer, epoch
from fallowmere.protocol.refusals import ProtocolViolationError
from fallowmere.protocol.window import SlidingWindow
from tests.simulation import checks
from tests.simulation.aggregator import Aggregator
from tests.simulation.clients import ClientDisk, GreedyClient, HonestClient
from tests.simulation.clocks import get_process_time
from tests.simulation.connections import Network
from tests.simulation.coordinator import run_coordinator
from tests.simulation.faults import MAX_OUTAGE_SECONDS, FaultInjector
from tests.simulation.history import History
from tests.simulation.replicas import run_replica_set
from tests.simulation.scenario import (
    draw_aggregator_loss_scenario,
    draw_failover_scenario,
    draw_mixed_scenario,
    draw_revocation_scenario,
)
from tests.simulation.virtual_loop import run_virtually

# The scenario of each profile, and what must hold in it besides the five promises and liveness.
PROFILES = {
    "mixed": (draw_mixed_scenario, {}),
    "failover": (draw_failover_scenario, {"single_upload": checks.check_single_upload}),
    "aggregator_loss": (draw_aggregator_loss_scenario, {"no_abort": checks.check_no_abort}),
    "revocation": (draw_revocation_scenario, {}),
}


@dataclass(frozen=True)
class Result:
    """`violations` maps the name of each property that failed to its first counterexample."""

    history: History
    violations: dict
    virtual_seconds: float


class World:
    """All processes of one schedule.

    Attributes:
        processes: The latest run of each aggregator and bank.
        runners: The `EpochRunner` of each coordinator that believes it leads.
        published_records: What aggregators were told is committed. It stands for the signed records.
    """

    def __init__(self, scenario, rng):
        self.scenario = scenario
        self.rng = rng
        self.history = History()
        self.coordinator_names = [f"coordinator-{index}" for index in range(scenario.replica_count)]
        self.replicas = self.network = None
        self.processes, self.programs, self.runners, self.published_records = {}, {}, {}, {}
        self.epoch_starts = Signal()
        self.unfinished_banks = set(scenario.honest_banks)
        self.client_disks = {
            bank: ClientDisk(
                SlidingWindow(scenario.policy.window_seconds), rng.choice((0.05, 0.05, 0.1, 0.3, 1.0))
            )
            for bank in scenario.honest_banks
        }
        self.faults = FaultInjector(self)
        self._program_types = {
            **dict.fromkeys(scenario.parents, Aggregator),
            **dict.fromkeys(scenario.honest_banks, HonestClient),
            **dict.fromkeys(scenario.greedy_banks, GreedyClient),
        }

    def start_process(self, name):
        if name not in self.processes or not self.processes[name].is_alive:
            self.network.reset_connections(name)
            self.processes[name] = asyncio.get_running_loop().create_process(name)
            self.processes[name].spawn(self._run_program(name))

    def stop_process(self, name):
        self.processes[name].crash()
        self.history.crash_times.setdefault(name, []).append(get_loop_time())

    def rank_aggregators(self, bank):
        return self.rng.sample(list(self.scenario.parents), len(self.scenario.parents))

    async def compute_update(self, bank, max_seconds):
        await asyncio.sleep(self.client_disks[bank].work_seconds * self.rng.uniform(0.7, 1.3))

    async def inject_faults(self):
        await self.faults.inject_faults()

    def run_checks(self, seed, extra_checks):
        """Run this world, and return the result of the promises' checks and of `extra_checks`."""
        clock = SimpleNamespace(time=get_loop_time)
        with (
            mock.patch.object(committer, "time", clock),
            mock.patch.multiple(
                epoch, time=clock, log_event=self._count_event, get_loop_time=get_process_time
            ),
            mock.patch.object(state, "get_loop_time", get_process_time),
            mock.patch.object(link, "get_loop_time", get_process_time),
        ):
            virtual_seconds = run_virtually(self._run_processes(), seed)
        violations = {}
        for error in self.replicas.failures:
            name = "protocol" if isinstance(error, ProtocolViolationError) else "no_crash"
            violations.setdefault(name, "".join(traceback.format_exception(error)))
        if self.unfinished_banks and not violations:
            violations["liveness"] = f"no progress after round {len(self.history.commits) - 1}"
        for name, check in {**checks.PROMISES, **extra_checks}.items():
            if counterexample := next(check(self.history, self.scenario.policy), None):
                violations[name] = counterexample
        return Result(self.history, violations, virtual_seconds)

    def _count_event(self, event, **fields):
        self.history.coverage.update({event: 1, "pulled_sum": fields.get("pulled_sum_count", 0)})
        self.history.coverage["failed_sum"] += fields.get("cause", "").startswith("no partial sum")

    async def _run_program(self, name):
        try:
            self.programs[name] = self._program_types[name](self, name)
            await self.programs[name].serve()
        except Exception as error:
            self.replicas.failures.append(error)

    async def _run_processes(self):
        """Run until every honest bank has the final model, or until progress stalls without faults."""
        policy, commits = self.scenario.policy, self.history.commits
        recovered_at = self.scenario.fault_seconds + MAX_OUTAGE_SECONDS
        # Grants of a lost aggregator stay charged for their lifetime and a window; so may those that follow.
        stall_seconds = 2 * (policy.get_grant_lifetime(0) + policy.window_seconds) + 10.0
        async with run_replica_set(
            self.coordinator_names, self.rng, partial(run_coordinator, self), b"".join
        ) as replicas:
            self.replicas, self.network = replicas, Network(replicas.links, self.rng, self.scenario)
            asyncio.get_running_loop().set_exception_handler(
                lambda _, context: replicas.failures.append(context.get("exception") or RuntimeError(context))
            )
            injection = asyncio.create_task(self.inject_faults())
            for name in self._program_types:
                self.start_process(name)
            while self.unfinished_banks and not replicas.failures:
                if get_loop_time() > max(recovered_at, commits[-1].time if commits else 0) + stall_seconds:
                    break
                await asyncio.sleep(0.25)
            injection.cancel()
            self.faults.is_stopped = True
            for process in self.processes.values():
                process.crash()
        return get_loop_time()


def run_schedule(seed, profile="mixed"):
    """Return the result of the schedule `seed` of `profile`."""
    draw_scenario, extra_checks = PROFILES[profile]
    rng = random.Random(seed)
    return World(draw_scenario(rng), rng).run_checks(seed, extra_checks)
