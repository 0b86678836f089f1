"""The real replication core loses nothing in random schedules."""

from tests.simulation.consensus import run_consensus_schedule

SCHEDULE_COUNT = 100


def test_schedules_violate_no_property_and_cover_every_kind_of_data_loss():
    outcomes = [run_consensus_schedule(seed) for seed in range(SCHEDULE_COUNT)]
    assert {seed: outcome.violations for seed, outcome in enumerate(outcomes) if outcome.violations} == {}
    covered = {name for outcome in outcomes for name in outcome.coverage}
    assert covered >= {"wipe", "rollback", "torn_delta", "torn_snapshot", "torn_log"}


def test_seed_replays_exactly():
    for seed in range(5):
        assert run_consensus_schedule(seed) == run_consensus_schedule(seed)
