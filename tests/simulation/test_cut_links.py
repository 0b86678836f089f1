"""Masked rounds resume wherever the aggregators reach a replica that has a majority.

`python -m benchmarks.cut_links` runs every set of up to three cut links.
"""

import pytest

from tests.simulation.cut_links import measure_merge_pause
from tests.simulation.reachability import list_fault_sets
from tests.simulation.test_reachability import MAX_PAUSE_SECONDS

CASES = [(3, cuts) for cuts in list_fault_sets(3, 3)[::4]] + [
    (5, cuts) for cuts in list_fault_sets(5, 3)[::150]
]


@pytest.mark.parametrize(("replica_count", "cuts"), CASES, ids=str)
def test_masked_rounds_resume_under_cut_links(replica_count, cuts):
    pause_seconds, violations = measure_merge_pause(replica_count, cuts, seed=0)
    assert violations == {} and pause_seconds < MAX_PAUSE_SECONDS
