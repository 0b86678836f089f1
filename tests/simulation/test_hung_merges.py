"""The operator's commands return although a merge never does."""

import asyncio
import random
from dataclasses import replace

import pytest

from fallowmere.concurrency import get_loop_time
from fallowmere.failpoints import RoundPhase
from fallowmere.runs.status import RunEvent
from tests.simulation.history import Stop, get_serial
from tests.simulation.scenario import FIRST_RUN, LAYOUT, draw_operator_scenario
from tests.simulation.world import World

HUNG_ROUND = 2


def run_with_hung_merge(send_command, is_masked):
    """Return the history of a schedule in which `send_command` meets a merge that does not return."""
    rng = random.Random(0)
    scenario = replace(draw_operator_scenario(rng), fault_kinds=(), step_fault_rate=0.0, greedy_banks=())
    world = World(scenario if is_masked else replace(scenario, layout=LAYOUT), rng)

    async def inject_at_failpoint(coordinator, phase, round_number):
        if (phase, round_number) == (RoundPhase.MERGE, HUNG_ROUND) and not world.history.coverage["hang"]:
            world.history.coverage["hang"] += 1
            process = world.replicas.machines[coordinator].process
            process.spawn(send_command(world, world.services[coordinator]))
            await asyncio.Event().wait()
        return False

    world.faults.inject_at_failpoint = inject_at_failpoint
    result = world.run_checks(0, {})
    assert result.violations == {}
    return result.history


@pytest.mark.parametrize("is_masked", [False, True])
def test_pause_returns_and_the_resumed_run_merges_that_round(is_masked):
    async def pause_and_resume(world, service):
        await service.apply_event(FIRST_RUN, RunEvent.PAUSE)
        world.history.stops.append(Stop(FIRST_RUN, "pause", get_loop_time(), get_loop_time() + 1.0))
        await asyncio.sleep(1.0)
        await service.apply_event(FIRST_RUN, RunEvent.RESUME)

    history = run_with_hung_merge(pause_and_resume, is_masked)
    assert history.stops and history.commits[HUNG_ROUND].record.contributions


@pytest.mark.parametrize("is_masked", [False, True])
def test_revocation_returns_and_interrupts_only_a_merge_with_its_member(is_masked):
    async def revoke_members(world, service):
        await service.runner.revoke_certificates([get_serial("absent")])
        assert not world.history.coverage["merge_interrupted"]
        aggregator = service.runner.drivers[FIRST_RUN].machine.sums.seal.requests[0].aggregator
        await world.faults._revoke_member(service.runner, aggregator)

    history = run_with_hung_merge(revoke_members, is_masked)
    assert history.revocation_times and history.coverage["merge_interrupted"] == 1
