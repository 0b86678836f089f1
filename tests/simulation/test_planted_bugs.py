"""The simulation's checks catch one-line bugs. The benchmark also looks for the rare ones."""

import pytest

from tests.simulation.planted_bugs import PLANTED_BUGS, find_revealing_seed


@pytest.mark.parametrize("name", [name for name, bug in PLANTED_BUGS.items() if not bug.is_rare])
def test_planted_bug_is_caught(name):
    assert find_revealing_seed(PLANTED_BUGS[name], range(300)) is not None


def test_early_return_of_a_revocation_is_caught_under_mixed_faults():
    bug = PLANTED_BUGS["revocation_returns_during_a_merge"]._replace(profile="mixed")
    assert find_revealing_seed(bug, range(300)) is not None
