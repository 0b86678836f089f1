"""Faults that never heal on the leader's requests to the root aggregator."""

import pytest

from tests.aggregator.lasting_faults import check_tree_fault
from tests.support.proxied_deployment import FAULTS


@pytest.mark.parametrize("fault", FAULTS)
async def test_rounds_commit_despite_a_faulty_link_to_the_root(deployment, stack, fault):
    await check_tree_fault(deployment, stack, "coordinator-0", "root", fault)
