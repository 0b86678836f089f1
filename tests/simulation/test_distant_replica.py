"""A follower stores rounds and rejoins although values and views are replaced within its round trip."""

import asyncio
from unittest import mock

import pytest

from fallowmere.replication.sync import values
from tests.simulation.consensus import check_scenario
from tests.simulation.consensus_streams import StreamWorkload
from tests.simulation.scenario_steps import get_machines


class BusyWorkload(StreamWorkload):
    def __init__(self, rng, _pause_seconds):
        super().__init__(rng, 0.3)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_distant_follower_keeps_up_with_fast_masked_rounds(is_restarted):
    async def inject_faults(replicas, workload, _):
        await workload.wait_for_recovery(round_count=4)
        *near, distant = get_machines(replicas)
        for machine in near:
            replicas.links.round_trips[frozenset((machine.name, distant.name))] = 1.2
        if is_restarted:
            await replicas.kill_replica(distant.name)
            replicas.start_replica(distant.name)
            await workload.wait_for_recovery()
        await asyncio.sleep(2.0)
        last_round = workload.last_round
        await asyncio.sleep(8.0)
        assert distant.storage.state.summary.head.round >= last_round
        replicas.links.round_trips.clear()

    with mock.patch.object(values, "MIN_REFERENCED_BYTES", 100):
        check_scenario(inject_faults, 1, 3, BusyWorkload)
