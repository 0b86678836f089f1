"""A seeded subset of `python -m benchmarks.protocol_simulation --profile service`."""

from collections import Counter

import pytest

from tests.simulation.service_world import run_service_schedule
from tests.support.mutation import Mutation

MAX_SCHEDULE_COUNT = 60
# Each bug, with the property that it must violate and the faults that show it.
PLANTED_BUGS = {
    "run_expires_at_its_interim_version": (
        "retention",
        ("pause_run",),
        Mutation(
            "fallowmere.coordinator.run_expiry:RunExpiry._list_due_streams",
            "select_expired_streams(state, sorted(indexes, key=indexes.__getitem__), self._kept_count)",
            "[item for item in streams[:-2] if item not in self.expiries.final_rounds]",
        ),
    ),
    "pause_in_round_zero_deletes_the_secret": (
        "secrets",
        ("pause_run",),
        Mutation(
            "fallowmere.coordinator.service:RunService._close_ended_streams",
            "await self.store.read_settled_state()",
            "self.store.state",
        ),
    ),
    "restored_round_gets_a_second_sum": (
        "one_sum",
        ("restore_replicas",),
        Mutation(
            "fallowmere.coordinator.masking.store:apply_inheritance", "inheritance.is_restored", "False"
        ),
    ),
    "raised_count_is_ignored": (
        "extension",
        ("extend_run",),
        Mutation("fallowmere.coordinator.service:RunService.open_store", "elif is_extended:", "elif False:"),
    ),
    "repeated_rollback_is_a_new_one": (
        "versions",
        ("extend_run", "change_version"),
        Mutation("fallowmere.runs.model_changes:_is_repeat", "not request.is_implicit", "True"),
    ),
}


def test_service_holds_under_the_operators_commands():
    coverage = Counter()
    expected_paths = {"restore", "rollback", "promotion", "run_expired", "run:cancel", "fault:extend_run"}
    for seed in range(MAX_SCHEDULE_COUNT):
        result = run_service_schedule(seed)
        assert result.violations == {}, f"seed {seed}"
        coverage += result.history.coverage
        if seed >= 11 and expected_paths <= coverage.keys():
            break
    assert expected_paths <= coverage.keys()


@pytest.mark.parametrize("bug", PLANTED_BUGS)
def test_planted_bug_is_caught(bug):
    property_name, fault_kinds, mutation = PLANTED_BUGS[bug]
    with mutation.apply():
        results = (run_service_schedule(seed, fault_kinds) for seed in range(MAX_SCHEDULE_COUNT))
        assert any(property_name in result.violations for result in results)
