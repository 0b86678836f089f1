"""Writes resume wherever the aggregators reach a replica that has a majority."""

import pytest

from tests.simulation.reachability import AGGREGATORS, measure_pause

# In virtual time.
MAX_PAUSE_SECONDS = 15.0
ONLY_REPLICA_1 = ((AGGREGATORS, 0), (AGGREGATORS, 2))


@pytest.mark.parametrize("delay_seconds", [0.0, 10.0])
@pytest.mark.parametrize(
    ("replica_count", "cuts"),
    [
        (3, ((0, 1), *ONLY_REPLICA_1)),
        (3, ((1, 2), *ONLY_REPLICA_1)),
        (3, ((0, 2), (AGGREGATORS, 0), (AGGREGATORS, 1))),
        (3, ((AGGREGATORS, 0), (AGGREGATORS, 1))),
        (3, ((0, 1), (0, 2), (AGGREGATORS, 1))),
        (5, ((0, 3), (AGGREGATORS, 0), (AGGREGATORS, 1), (AGGREGATORS, 2), (AGGREGATORS, 4))),
    ],
)
def test_replica_that_the_aggregators_reach_takes_over(replica_count, cuts, delay_seconds):
    assert measure_pause(replica_count, cuts, seed=0, delay_seconds=delay_seconds) < MAX_PAUSE_SECONDS
