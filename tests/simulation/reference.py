"""A simulated consortium of real size on the reference network, for the timing of rounds.

Links have the reference round trips and rates, and ten banks share two cores. The servers' own CPU time is
not modelled, apart from fixed times for the merge and the commit. Sizes and times are those of the main job.
"""

import asyncio
import random
from collections import Counter, defaultdict
from dataclasses import dataclass
from itertools import combinations, pairwise
from unittest import mock

from fallowmere.codec.layout import Segment, UploadLayout
from fallowmere.concurrency import get_loop_time
from fallowmere.failpoints import RoundPhase
from fallowmere.protocol import round_machine
from fallowmere.protocol.cohorts import CohortPlanner
from fallowmere.protocol.groups import STORED_GROUP_SIZE, assign_groups
from fallowmere.protocol.settings import BudgetSettings, RoundSettings, resolve_policy
from fallowmere.protocol.work_share import WorkShareEstimator
from tests.simulation.scenario import FIRST_RUN, RunPlan, Scenario
from tests.simulation.world import World

PARENTS = {"leaf-0": "root", "root": None, "leaf-2": "root"}
# East, central and west are 30 ms apart.
REGIONS = {"leaf-0": 0, "root": 1, "leaf-2": 2} | {f"coordinator-{index}": index for index in range(3)}
# The round trip and the bytes a second of each bank of a machine.
BANK_LINKS = 3 * [(0.015, 62.5e6)] + 4 * [(0.04, 25e6)] + 3 * [(0.08, 12.5e6)]
UPLOAD_LAYOUT = UploadLayout((Segment("update", 103_000, 32, 1.0),), rotation_seed=0)
# The merge's time includes the seal and the release. The commit's is that of the state's transfer.
PHASE_SECONDS = {RoundPhase.MERGE: 0.19, RoundPhase.STORE: 0.09}
SLOWDOWN = 10
TIME_SLICE_SECONDS = 0.05
# The median computation, the deviation of its logarithm, and the share of it that fewer rows do not shorten.
UNEVEN_SECONDS, UNEVEN_DEVIATION, FIXED_WORK_SHARE = 0.25, 0.22, 0.7
SLOWEST_MACHINE_SLOWDOWN = 2.8
FIRST_TIMED_ROUND = 10
FAULT_ROUND = 40
FAULT_SECONDS = 1e4
SERVER_FAULTS = ("kill", "pause", "cut", "inbound", "outbound", "cut_from_servers", "link", "disk", "region")


@dataclass(frozen=True)
class Workload:
    """`fault`, one of `SERVER_FAULTS`, strikes an aggregator during round `FAULT_ROUND` and lasts.

    With `has_groups`, the runs select as masked ones do. Their uploads stay plain. With `is_uneven`, the
    machines' speeds and the computations' times scatter as they did in the main job.
    """

    bank_count: int = 600
    round_count: int = 100
    dropout_rate: float = 0.0
    slow_share: float = 0.0
    fault: str | None = None
    run_count: int = 1
    has_groups: bool = False
    cohort_size: int | None = None
    is_uneven: bool = False
    aggregator_bytes_per_second: float = 125e6


class ReferenceWorld(World):
    def __init__(self, workload, seed):
        rounds, rng = (
            RoundSettings(count=workload.round_count, cohort_size=workload.cohort_size),
            random.Random(seed),
        )
        banks = tuple(f"bank-{index}" for index in range(workload.bank_count))
        policy = resolve_policy(rounds, BudgetSettings(), job="job", bank_count=len(banks))
        scenario = Scenario(
            policy,
            PARENTS,
            honest_banks=banks,
            greedy_banks=(),
            fault_kinds=(),
            fault_seconds=3.0 * workload.round_count,
            step_fault_rate=0.0,
            roaming_rate=0.0,
            layout=UPLOAD_LAYOUT,
            sum_bytes=500_000,
            view_bytes=300_000,
            dropout_rate=workload.dropout_rate,
            dropout_seconds=(0.5, 2.0),
            submitted_runs=(RunPlan(policy, UPLOAD_LAYOUT),) * (workload.run_count - 1),
        )
        super().__init__(scenario, rng)
        self.slow_banks = set(rng.sample(banks, round(workload.slow_share * len(banks))))
        self.far_banks = {
            bank for index, bank in enumerate(banks) if BANK_LINKS[index % len(BANK_LINKS)] == max(BANK_LINKS)
        }
        self.faults.inject_at_failpoint = self._delay_phase
        self._workload = workload
        self._indexes = {bank: index for index, bank in enumerate(banks)}
        self._machine_loads = Counter()
        self._machine_slowdowns = defaultdict(
            lambda: rng.lognormvariate(0, UNEVEN_DEVIATION), {0: SLOWEST_MACHINE_SLOWDOWN}
        )
        self._work_shares = defaultdict(WorkShareEstimator)

    async def compute_update(self, bank, max_seconds):
        started_at, work_share = get_loop_time(), self._work_shares[bank].get_work_share(max_seconds)
        machine, remaining_seconds = (
            self._indexes[bank] // len(BANK_LINKS),
            work_share * self.rng.uniform(0.2, 0.35),
        )
        if self._workload.is_uneven:
            rows_factor = FIXED_WORK_SHARE + (1 - FIXED_WORK_SHARE) * work_share
            noise = self.rng.lognormvariate(0, UNEVEN_DEVIATION)
            remaining_seconds = UNEVEN_SECONDS * rows_factor * noise * self._machine_slowdowns[machine]
        slowdown = SLOWDOWN if bank in self.slow_banks else 1
        self._machine_loads[machine] += 1 / slowdown
        while remaining_seconds > 0:
            slice_seconds = min(remaining_seconds, TIME_SLICE_SECONDS)
            await asyncio.sleep(slice_seconds * slowdown * max(self._machine_loads[machine] / 2, 1))
            remaining_seconds -= slice_seconds
        self._machine_loads[machine] -= 1 / slowdown
        self._work_shares[bank].observe_computation(get_loop_time() - started_at, work_share)

    def get_address(self, bank):
        return f"machine-{self._indexes[bank] // len(BANK_LINKS)}"

    async def inject_faults(self):
        links = self.replicas.links
        for first, second in combinations(REGIONS, 2):
            links.round_trips[frozenset((first, second))] = (
                0.03 * abs(REGIONS[first] - REGIONS[second]) + 5e-4
            )
        links.rates.update(dict.fromkeys(PARENTS, self._workload.aggregator_bytes_per_second))
        for bank, index in self._indexes.items():
            round_trip_seconds, links.rates[bank] = BANK_LINKS[index % len(BANK_LINKS)]
            links.round_trips.update({frozenset((bank, name)): round_trip_seconds for name in PARENTS})
        if self._workload.fault:
            await self.history.commit_changes.wait_until(lambda: len(self.history.commits) >= FAULT_ROUND)
            await asyncio.sleep(0.4 * self.rng.random())
            self._inject_fault(self._workload.fault, self.rng.choice(list(PARENTS)))

    def list_round_seconds(self):
        """Return the duration of each round of the first run, at the index of its number."""
        commits = self.history.select_run(FIRST_RUN).commits
        return [0.0, *(later.time - earlier.time for earlier, later in pairwise(commits))]

    def _patch_modules(self, stack):
        super()._patch_modules(stack)
        if self._workload.has_groups:
            groups = assign_groups((), self.scenario.honest_banks, STORED_GROUP_SIZE, self.rng)
            stack.enter_context(
                mock.patch.object(
                    round_machine, "CohortPlanner", lambda *arguments: CohortPlanner(*arguments[:3], groups)
                )
            )

    def _inject_fault(self, fault, aggregator):
        names = [*self.processes, *self.coordinator_names]
        match fault:
            case "kill":
                self.stop_process(aggregator)
            case "pause":
                self.processes[aggregator].pause(FAULT_SECONDS)
            case "link":
                self.replicas.links.rates[aggregator] /= 10
            case "disk":
                self.programs[aggregator].report_failure("no space left on device")
            case "region":
                side = [name for name, region in REGIONS.items() if region == REGIONS[aggregator]]
                self.faults.block_links(side, names, (1, -1), FAULT_SECONDS)
            case "cut_from_servers":
                self.faults.block_links([aggregator], REGIONS, (1, -1), FAULT_SECONDS)
            case _:
                directions = {"cut": (1, -1), "inbound": (-1,), "outbound": (1,)}[fault]
                self.faults.block_links([aggregator], names, directions, FAULT_SECONDS)

    async def _delay_phase(self, coordinator, phase, round_number):
        if phase in PHASE_SECONDS:
            await asyncio.sleep(PHASE_SECONDS[phase])
        return False
