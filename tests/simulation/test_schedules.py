"""A seeded subset of `python -m benchmarks.protocol_simulation`, which also replays a single seed."""

import random
from collections import Counter
from dataclasses import replace
from functools import cache

import pytest

from fallowmere.coordinator.early_view import MIN_EARLY_VIEW_BYTES
from fallowmere.failpoints import RoundPhase
from tests.simulation.reboots import run_with_reboot
from tests.simulation.scenario import FAULT_KINDS
from tests.simulation.world import PROFILES, World, run_schedule
from tests.support.mutation import Mutation

MIXED_SCHEDULE_COUNT = 200


@cache
def check_schedule(profile, seed):
    """Return the coverage of a schedule that has no violation."""
    result = run_schedule(seed, profile)
    assert result.violations == {}, f"seed {seed}"
    return result.history.coverage


def run_schedules(profile, schedule_count, first_seed=0):
    return sum((check_schedule(profile, first_seed + index) for index in range(schedule_count)), Counter())


@pytest.mark.parametrize("first_seed", range(0, MIXED_SCHEDULE_COUNT, 50))
def test_promises_and_liveness_hold_under_mixed_faults(first_seed):
    assert run_schedules("mixed", 50, first_seed)["round_merged"] > 0


def test_mixed_faults_reach_every_rare_path():
    expected_paths = {
        *(f"fault:{kind}" for kind in FAULT_KINDS),
        *(f"{fault}_at:{phase}" for fault in ("crash", "pause") for phase in RoundPhase),
        *(f"refusal:{reason}" for reason in ("budget_exceeded", "conflict", "invalid_grant", "wrong_base")),
        *("attempt_aborted", "aggregator_suspended", "certificates_revoked", "round_unsealed"),
        *("failed_sum", "pruned_entry"),
        *("abstention", "duplicate", "lost_leadership", "missed", "pulled_sum", "refusal:stale"),
    }
    for seed in range(MIXED_SCHEDULE_COUNT):
        expected_paths -= (+check_schedule("mixed", seed)).keys()
        if not expected_paths:
            break
    assert expected_paths == set()


@pytest.mark.parametrize("profile", ["restored_bank", "tight_budget"])
def test_schedules_that_reveal_planted_bugs_hold_without_them(profile):
    assert run_schedules(profile, 10)["round_merged"] > 0


def test_concurrent_runs_stay_apart_under_one_budget():
    coverage = run_schedules("concurrent", 60)
    assert all(
        coverage[path] for path in ("run:pause", "run:resume", "run:cancel", "run:failed", "pruned_entry")
    )


@pytest.mark.parametrize("first_seed", [0, 30])
def test_one_sum_is_unmasked_for_each_masked_round(first_seed):
    coverage = run_schedules("masked", 30, first_seed)
    assert all(
        coverage[path] for path in ("upload_rejected", "fault:restore_replica", "run:pause", "pulled_sum")
    )


@pytest.mark.parametrize("first_seed", [0, 20])
def test_every_round_ends_rightly_under_the_operators_changes(first_seed):
    coverage = run_schedules("operator", 20, first_seed)
    assert coverage["round_retried"] and coverage["round_skipped"]


@pytest.mark.parametrize("phase", [RoundPhase.COLLECT, RoundPhase.SEAL])
def test_reboot_before_a_seal_is_stored_retries_the_round_under_its_number(phase):
    result = run_with_reboot(phase)
    assert result.violations == {} and result.history.coverage["round_retried"] == 1
    assert all(record.contributions for _, record in result.history.commits[1:])


def test_reboot_after_a_seal_is_stored_completes_that_seal():
    result = run_with_reboot(RoundPhase.MERGE)
    assert result.violations == {} and not result.history.coverage["round_retried"]
    assert all(record.contributions for _, record in result.history.commits[1:])


def test_round_without_a_stored_secret_is_retried():
    mutation = Mutation(
        "fallowmere.coordinator.masking.epoch_masking:EpochMasking.prepare_commit",
        "puts = store.encode_secret(",
        "puts = {} if record.round == 0 else store.encode_secret(",
    )
    with mutation.apply():
        result = run_schedule(0, "masked_failover")
    assert result.violations == {} and result.history.coverage["round_retried"]


def test_new_leader_completes_a_stored_seal_without_a_second_upload():
    coverage = run_schedules("masked_failover", 20)
    assert coverage["seal_stored"] > coverage["round_summed"]


def test_leader_failover_makes_no_bank_upload_twice():
    assert run_schedules("failover", 40)["fault:crash_leader"] > 100


@pytest.mark.parametrize("profile", ["concurrent", "masked_failover"])
def test_banks_decrypt_only_committed_views(profile):
    coverage, (draw_scenario, extra_checks) = Counter(), PROFILES[profile]
    for seed in range(100):
        if seed >= 10 and coverage["lost_leadership"]:
            break
        rng = random.Random(seed)
        world = World(replace(draw_scenario(rng), view_bytes=MIN_EARLY_VIEW_BYTES), rng)
        result = world.run_checks(seed, extra_checks)
        assert result.violations == {}, f"seed {seed}"
        coverage += result.history.coverage
    assert coverage["decrypted_view"] and coverage["lost_leadership"]


def test_losing_one_aggregator_aborts_no_round():
    assert run_schedules("aggregator_loss", 40)["round_unsealed"] > 0


def test_revocation_holds_against_slow_merges():
    assert run_schedules("revocation", 40)["certificates_revoked"] > 20


def test_rounds_begin_soon_after_the_seeding_replica_resumes():
    assert run_schedule(3966, "mixed").violations == {}


def test_seed_determines_history():
    assert run_schedule(7) == run_schedule(7)
    assert run_schedule(7).history != run_schedule(8).history
