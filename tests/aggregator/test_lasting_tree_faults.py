"""Faults that never heal between two aggregators."""

import pytest

from tests.aggregator.lasting_faults import check_tree_fault
from tests.support.proxied_deployment import FAULTS


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize(("source", "target"), [("root", "leaf"), ("leaf", "root")])
async def test_rounds_commit_despite_a_faulty_link_of_the_tree(deployment, stack, source, target, fault):
    await check_tree_fault(deployment, stack, source, target, fault)
