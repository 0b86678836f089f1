"""Faults that never heal between the only aggregator and the leader of three replicas."""

import pytest

from tests.aggregator.lasting_faults import check_leader_fault
from tests.support.proxied_deployment import FAULTS


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("coordinator_count", [3])
async def test_rounds_commit_despite_a_faulty_link_to_the_leader(deployment, stack, fault):
    await check_leader_fault(deployment, stack, fault)
