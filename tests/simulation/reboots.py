"""A masked run whose coordinators all lose power at one phase of a round."""

import asyncio
import random
from dataclasses import replace

from tests.simulation.scenario import draw_masked_failover_scenario
from tests.simulation.world import World

REBOOT_ROUND = 2


def run_with_reboot(reboot_phase):
    """Return the result of a schedule whose only fault is that reboot."""
    rng = random.Random(0)
    world = World(replace(draw_masked_failover_scenario(rng), fault_kinds=(), step_fault_rate=0.0), rng)

    def reboot_replicas():
        for name in world.coordinator_names:
            world.replicas.kill_replica(name, loses_power=True)
            world.replicas.links.schedule_call(1.0, lambda name=name: world.replicas.start_replica(name))

    async def inject_at_failpoint(_, phase, round_number):
        if (phase, round_number) == (reboot_phase, REBOOT_ROUND) and not world.history.coverage["reboot"]:
            world.history.coverage["reboot"] += 1
            world.replicas.links.schedule_call(0, reboot_replicas)
            await asyncio.sleep(0.001)
        return False

    world.faults.inject_at_failpoint = inject_at_failpoint
    return world.run_checks(0, {})
