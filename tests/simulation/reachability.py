"""Measures the pause of a replica set whose leader can work only while the aggregators reach it."""

import asyncio
import itertools
import random
from contextlib import suppress

from fallowmere.concurrency import get_loop_time
from fallowmere.coordinator.epoch import INITIAL_ISOLATION_SECONDS, ISOLATION_SECONDS
from fallowmere.protocol.membership import HEARTBEAT_SECONDS
from fallowmere.replication.leadership import LeadershipLostError
from fallowmere.transport.link import LINK_TIMEOUT_SECONDS
from tests.simulation.history_faults import PERMANENT_SECONDS
from tests.simulation.replicas import run_replica_set
from tests.simulation.scenario_steps import wait_until
from tests.simulation.virtual_loop import current_process, run_virtually

# Stands for the aggregators in a cut link. Replicas are numbers, and 0 leads before the cuts.
AGGREGATORS = "aggregators"
OBSERVATION_SECONDS = 45.0


def list_fault_sets(replica_count, max_cut_count):
    """Return the sets of cut links under which the aggregators still reach a replica that has a majority."""
    replicas = range(replica_count)
    links = [*itertools.combinations(replicas, 2), *((AGGREGATORS, replica) for replica in replicas)]

    def can_commit(cuts, replica):
        return (AGGREGATORS, replica) not in cuts and 2 * sum(replica in cut for cut in cuts) < replica_count

    return [
        cuts
        for cut_count in range(1, max_cut_count + 1)
        for cuts in itertools.combinations(links, cut_count)
        if any(can_commit(cuts, replica) for replica in replicas)
    ]


class _Deployment:
    """Leaders resign as `EpochRunner` does, and otherwise write a key at each heartbeat."""

    def __init__(self):
        self.unreached_names = set()
        self.write_times = []

    async def run_coordinator(self, replica):
        name = current_process.get().name
        current_process.get().spawn(self._request_links(name, replica))
        while True:
            with suppress(LeadershipLostError):
                await self._run_epoch(name, await replica.wait_for_leadership())

    async def _request_links(self, name, replica):
        while name not in self.unreached_names:
            if not replica.get_status().report.is_leading:
                replica.observe_aggregator()
            await asyncio.sleep(LINK_TIMEOUT_SECONDS / 2)

    async def _run_epoch(self, name, leadership):
        deadline = get_loop_time() + INITIAL_ISOLATION_SECONDS
        while get_loop_time() < deadline and leadership.loss_reason is None:
            if name not in self.unreached_names:
                leadership.confirm_aggregator()
                await leadership.write({"key": b""})
                self.write_times.append(get_loop_time())
                deadline = get_loop_time() + ISOLATION_SECONDS
            await asyncio.sleep(HEARTBEAT_SECONDS)
        leadership.resign("no aggregator reports")


async def _measure_pause(replica_count, cuts, delay_seconds, rng):
    deployment, names = _Deployment(), [f"replica-{index}" for index in range(replica_count)]
    async with run_replica_set(names, rng, deployment.run_coordinator, b"".join) as replicas:
        await wait_until(lambda: len(deployment.write_times) > 12)
        names = sorted(names, key=lambda name: name != replicas.find_leader())
        deployment.write_times = [get_loop_time()]
        for first, second in cuts:
            if first != AGGREGATORS:
                for direction in itertools.permutations((names[first], names[second])):
                    replicas.links.block_link(*direction, PERMANENT_SECONDS)
        await asyncio.sleep(delay_seconds)
        deployment.unreached_names.update(names[second] for first, second in cuts if first == AGGREGATORS)
        await asyncio.sleep(OBSERVATION_SECONDS)
        assert not replicas.failures
        times = [*deployment.write_times, get_loop_time()]
    return max(later - earlier for earlier, later in itertools.pairwise(times))


def measure_pause(replica_count, cuts, seed, delay_seconds=0.0):
    """Return the longest time without a write once `cuts` apply, the aggregators' after `delay_seconds`."""
    return run_virtually(_measure_pause(replica_count, cuts, delay_seconds, random.Random(seed)), seed)
