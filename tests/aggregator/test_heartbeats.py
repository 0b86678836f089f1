"""The intervals of heartbeats."""

import pytest

from fallowmere.aggregator.heartbeats import get_active_interval, get_idle_interval


@pytest.mark.parametrize("active_count", [0, 1, 200, 250])
def test_cohort_of_the_usual_size_gets_the_shortest_interval(active_count):
    assert get_active_interval(active_count) == 0.4


@pytest.mark.parametrize("count", [251, 600, 1300, 2500])
def test_total_rate_is_bounded(count):
    assert count / get_active_interval(count) < 626
    assert count / get_idle_interval(count) < 330
    assert get_active_interval(count) <= get_idle_interval(count)
