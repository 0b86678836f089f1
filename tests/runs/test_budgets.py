import pytest
from msgspec.structs import replace

from fallowmere.runs.budgets import plan_budget
from tests.protocol.script import POLICY

MEGABYTE = 10**6


@pytest.mark.parametrize(
    ("running_count", "charges", "expected_megabytes"),
    [
        (1, [], 40),
        (4, [], 10),
        (2, [[(60, 10)], [(60, 4), (900, 6)], [(60, 35)]], 15),
        (1, [[(3500, 30)]], 40),
        (1, [[(60, 39)]], 8),
    ],
)
def test_run_plans_for_its_share_of_the_free_bytes(running_count, charges, expected_megabytes):
    policy = replace(POLICY, budget_bytes=40 * MEGABYTE, window_seconds=3600.0)
    charges = [[(age, size * MEGABYTE) for age, size in items] for items in charges]
    assert plan_budget(policy, running_count, charges) == expected_megabytes * MEGABYTE


def test_small_budget_is_never_exceeded():
    assert plan_budget(replace(POLICY, budget_bytes=60_000), 4, []) == 60_000
