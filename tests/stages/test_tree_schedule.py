"""Whether a run has enough frauds for trees."""

import pytest

from fallowmere.bilevel.default.census import Census
from fallowmere.stages.tree_schedule import has_enough_frauds


@pytest.mark.parametrize(("mean_log_count", "expected"), [(6.63, True), (6.0, True), (5.0, False)])
def test_unlucky_secret_factors_cost_a_run_of_8324d74_no_trees(mean_log_count, expected):
    census = Census(bank_count=3, contribution_count=45, mean_log_count=mean_log_count)
    assert has_enough_frauds(census, is_first=True) == expected
