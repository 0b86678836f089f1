"""Real processes, one link of an aggregator or a bank with a fault that never heals, and one restart."""

import pytest

from tests.support.proxied_deployment import BANKS, FAULTS


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize(("source", "target"), [("leaf", "coordinator-0"), ("bank-a", "leaf")])
async def test_rounds_commit_despite_one_faulty_link(deployment, stack, source, target, fault):
    (proxy,) = await deployment.start_run(stack, [(source, target)], [*deployment.server_roles, *BANKS])
    vars(proxy).update(FAULTS[fault])
    await deployment.wait_for_commits()
    await deployment.restart_member(source)
    await deployment.wait_for_commits()
