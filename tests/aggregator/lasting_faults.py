"""Scenarios with real processes, one link whose fault never heals, and one restart."""

from fallowmere.protocol.tree import is_sum_pushed
from fallowmere.training.settings import TrainingSettings
from tests.support.proxied_deployment import BANKS, FAULTS


async def check_tree_fault(deployment, stack, source, target, fault):
    """Rounds with pulled sums commit despite `fault` on the connections from `source` to `target`."""
    names = [*deployment.server_roles, *BANKS]
    training = TrainingSettings(algorithm="noop", model="full", upload_bits=8)
    (proxy,) = await deployment.start_run(stack, [(source, target)], names, training=training)
    assert not is_sum_pushed(deployment.list_commits()[-1].layout, len(BANKS))
    vars(proxy).update(FAULTS[fault])
    await deployment.wait_for_commits()
    await deployment.restart_member(source)
    await deployment.wait_for_commits()


async def check_leader_fault(deployment, stack, fault):
    """Rounds commit despite `fault` on all connections between the leader and the only aggregator."""
    names = [server.name for server in deployment.coordinators]
    links = [link for name in names for link in (("leaf", name), (name, "leaf"))]
    proxies = await deployment.start_run(stack, links, [*names, "leaf", *BANKS])
    _, leader = max(
        (event["epoch"], name) for name in names for event in deployment.list_events(name, "term_started")
    )
    for link, proxy in zip(links, proxies, strict=True):
        if leader in link:
            vars(proxy).update(FAULTS[fault])
    await deployment.wait_for_commits(2)
    await deployment.restart_member("leaf")
    await deployment.wait_for_commits(2)
