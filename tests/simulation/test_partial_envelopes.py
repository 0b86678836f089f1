"""Banks that encrypt their seeds for different majorities of the key holders."""

import random
from dataclasses import replace
from unittest import mock

from msgspec import structs

from fallowmere.masking.envelopes import Masker
from tests.simulation.scenario import draw_masked_failover_scenario
from tests.simulation.world import World


def test_envelopes_that_no_majority_can_open_together_void_no_round():
    rng = random.Random(0)
    scenario = draw_masked_failover_scenario(rng)
    world = World(replace(scenario, fault_kinds=(), step_fault_rate=0.0, replica_count=3), rng)
    banks, mask_integers = scenario.honest_banks[:2], Masker.mask_integers
    world.history.unpinned_banks.update(banks)
    for bank, disk in world.client_disks.items():
        disk.work_seconds = 0.05 if bank in banks else 0.3

    def omit_follower(masker, context, *arguments):
        followers = [
            index for index, name in enumerate(world.coordinator_names) if name not in world.services
        ]
        indices = frozenset(
            index for index, bank in zip(followers, banks, strict=True) if bank == masker._bank
        )
        return mask_integers(masker, structs.replace(context, excluded_indices=indices), *arguments)

    with mock.patch.object(Masker, "mask_integers", omit_follower):
        result = world.run_checks(0, {})
    assert result.violations == {} and result.history.coverage["upload_rejected"]
