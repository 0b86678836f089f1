"""Masked rounds of the whole protocol while links stay cut. `reachability.py` lists the sets of links."""

import asyncio
import itertools
import random

from fallowmere.concurrency import get_loop_time
from fallowmere.protocol.settings import BudgetSettings, RoundSettings, resolve_policy
from fallowmere.transport.link import LINK_TIMEOUT_SECONDS
from tests.simulation.history_faults import PERMANENT_SECONDS
from tests.simulation.masked_uploads import MASKED_LAYOUT
from tests.simulation.reachability import AGGREGATORS
from tests.simulation.scenario import FIRST_RUN, Scenario
from tests.simulation.world import World

BANKS = ("bank-0", "bank-1", "bank-2")
# The cuts begin at a random time in the round after this one.
CUT_ROUND = 4
WORK_SECONDS = 1.0
OBSERVATION_SECONDS = 30.0


class _CutLinksWorld(World):
    def __init__(self, replica_count, cuts, rng):
        policy = resolve_policy(RoundSettings(count=1000), BudgetSettings(), job="job", bank_count=len(BANKS))
        scenario = Scenario(
            policy,
            parents={"root": None, "leaf": "root"},
            honest_banks=BANKS,
            greedy_banks=(),
            fault_kinds=(),
            fault_seconds=0.0,
            step_fault_rate=0.0,
            roaming_rate=0.0,
            layout=MASKED_LAYOUT,
            replica_count=replica_count,
        )
        super().__init__(scenario, rng)
        self.observed_times = []
        self._cuts = cuts

    async def compute_update(self, bank, max_seconds):
        await asyncio.sleep(WORK_SECONDS)

    async def inject_faults(self):
        await self.history.commit_changes.wait_until(lambda: len(self.history.commits) > CUT_ROUND)
        # Half of the cuts fall into the few milliseconds between the uploads and the commit.
        await asyncio.sleep(WORK_SECONDS * self.rng.choice((self.rng.random(), self.rng.uniform(1.0, 1.05))))
        self._cut_links()
        self.observed_times = [get_loop_time(), get_loop_time() + OBSERVATION_SECONDS]
        while get_loop_time() < self.observed_times[1]:
            self._request_links()
            await asyncio.sleep(LINK_TIMEOUT_SECONDS / 2)
        self.discard_run(FIRST_RUN)

    def can_open_link(self, aggregator, coordinator):
        return self.replicas.links.is_connected(aggregator, coordinator)

    def _cut_links(self):
        self._request_links()
        names = sorted(self.coordinator_names, key=lambda name: name != self.replicas.find_leader())
        for first, second in self._cuts:
            for name in self.scenario.parents if first == AGGREGATORS else [names[first]]:
                for direction in itertools.permutations((name, names[second])):
                    self.replicas.links.block_link(*direction, PERMANENT_SECONDS)

    def _request_links(self):
        """Stand for the requests with which the aggregators wait at each follower."""
        for name, machine in self.replicas.machines.items():
            if self.can_open_link("root", name) and not machine.replica.get_status().report.is_leading:
                machine.replica.observe_aggregator()


def measure_merge_pause(replica_count, cuts, seed):
    """Return the longest time without a merged masked round once `cuts` apply, and any violations."""
    world = _CutLinksWorld(replica_count, cuts, random.Random(seed))
    violations = world.run_checks(seed, {}).violations
    start_time, end_time = world.observed_times
    merge_times = [
        time
        for time, record in world.history.commits
        if record.contributions and start_time < time < end_time
    ]
    times = [start_time, *merge_times, end_time]
    return max(later - earlier for earlier, later in itertools.pairwise(times)), violations
