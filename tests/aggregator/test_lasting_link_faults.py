"""Real processes, one link of an aggregator or a bank with a fault that never heals, and one restart."""

import re
import signal
from contextlib import AsyncExitStack

import pytest

from fallowmere.protocol.settings import BudgetSettings, RoundSettings
from tests.support.deployment import Deployment
from tests.support.shaped_proxy import ShapedProxy
from tests.support.tables import SCHEMA, write_bank

BANKS = ("bank-a", "bank-b")
FAULTS = {
    "cut_upstream": {"cut_directions": ("upstream",)},
    "cut_downstream": {"cut_directions": ("downstream",)},
    "cut": {"cut_directions": ("upstream", "downstream")},
    "delay_0.5": {"delay_seconds": 0.5},
    "delay_2": {"delay_seconds": 2.0},
}


class ProxiedDeployment(Deployment):
    """Both banks are needed for the quorum, and prefer the leaf."""

    async def start_run(self, stack, links, names):
        """Start the processes `names`, and return a proxy for each pair of source and target in `links`."""
        write_bank(self.directory / "data")
        await self.provision(
            schema=SCHEMA,
            banks=BANKS,
            rounds=RoundSettings(count=10**6, quorum=2),
            budget=BudgetSettings(limit_bytes=10**9),
        )
        for name in names:
            self.copy_bundle(name)
        ports = {server.name: server.port for server in (*self.coordinators, *self.aggregators)}
        proxies = []
        for source, target in links:
            proxies.append(await stack.enter_async_context(ShapedProxy(ports[target])))
            path = self.get_bundle(source) / "run.toml"
            path.write_text(
                re.sub(rf"\bport = {ports[target]}\b", f"port = {proxies[-1].port}", path.read_text())
            )
        for name in names:
            self.start_member(name)
        await self.wait_until(lambda: len(self.list_commits()) > 3)
        return proxies

    def start_member(self, name):
        options = ("--data", self.directory / "data") if name in BANKS else ()
        self.start_process(self.server_roles.get(name, "client"), name, *options)

    async def restart_member(self, name):
        await self.stop_process(name, signal.SIGKILL)
        self.start_member(name)

    async def wait_for_commits(self, count=3):
        expected_count = len(self.list_commits()) + count
        await self.wait_until(lambda: len(self.list_commits()) >= expected_count)


@pytest.fixture
async def stack():
    async with AsyncExitStack() as stack:
        yield stack


@pytest.fixture
def deployment(tmp_path):
    with ProxiedDeployment(tmp_path, coordinator_count=1) as deployment:
        yield deployment


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize(("source", "target"), [("leaf", "coordinator-0"), ("bank-a", "leaf")])
async def test_rounds_commit_despite_one_faulty_link(deployment, stack, source, target, fault):
    (proxy,) = await deployment.start_run(stack, [(source, target)], [*deployment.server_roles, *BANKS])
    vars(proxy).update(FAULTS[fault])
    await deployment.wait_for_commits()
    await deployment.restart_member(source)
    await deployment.wait_for_commits()


async def test_bank_that_restarts_behind_a_half_open_connection_catches_up(deployment, stack):
    (proxy,) = await deployment.start_run(stack, [("bank-a", "leaf")], [*deployment.server_roles, *BANKS])
    await deployment.wait_until(
        lambda: deployment.list_events("bank-a", "aggregator_chosen")[-1]["aggregator"] == "leaf"
    )
    vars(proxy).update(FAULTS["cut"])
    await deployment.restart_member("bank-a")
    await deployment.wait_for_commits()


async def test_only_aggregator_and_its_banks_restart_at_a_round_trip_of_four_seconds(deployment, stack):
    (proxy,) = await deployment.start_run(
        stack, [("leaf", "coordinator-0")], ["coordinator-0", "leaf", *BANKS]
    )
    proxy.delay_seconds = 2.0
    for name in ("leaf", "bank-a"):
        await deployment.restart_member(name)
    await deployment.wait_for_commits(2)


async def test_sum_that_needs_many_seconds_on_its_link_is_pushed_once(deployment, stack):
    (proxy,) = await deployment.start_run(
        stack, [("leaf", "coordinator-0")], ["coordinator-0", "leaf", *BANKS]
    )
    # A sum has wider integers than a payload, and several times its size.
    proxy.bytes_per_second = deployment.list_commits()[-1].layout.payload_size / 1.5
    await deployment.wait_for_commits(2)
    link_count = len(deployment.list_events("coordinator-0", "link_ended"))
    await deployment.wait_for_commits(3)
    assert len(deployment.list_events("coordinator-0", "link_ended")) < link_count + 3


async def test_leader_that_cannot_dial_gets_the_sum_over_the_next_link(deployment, stack):
    links = [("coordinator-0", "leaf"), ("leaf", "coordinator-0")]
    dial_proxy, link_proxy = await deployment.start_run(stack, links, ["coordinator-0", "leaf", *BANKS])
    vars(dial_proxy).update(FAULTS["cut"])

    async def interrupt_link():
        """Return whether the link ended while the aggregator held the uploads of a round."""
        link_count = len(deployment.list_events("coordinator-0", "link_ended"))
        link_proxy.cut_directions = ("upstream",)
        await deployment.wait_until(
            lambda: len(deployment.list_events("coordinator-0", "link_ended")) > link_count
        )
        rounds = [event["round"] for event in deployment.list_events("leaf", "upload_accepted")]
        upload_count = rounds.count(len(deployment.list_commits()))
        link_proxy.cut_directions = ()
        await deployment.wait_for_commits()
        return upload_count == len(BANKS)

    while not await interrupt_link():
        pass


async def test_process_that_another_displaces_catches_up_again(deployment, stack):
    await deployment.start_run(stack, [], ["coordinator-0", "leaf", *BANKS])
    data_directory, state_directory = deployment.directory / "data", deployment.directory / "second-state"
    deployment.start_process(
        "client", "bank-a", "--data", data_directory, "--state-directory", state_directory
    )
    await deployment.wait_until(lambda: len(deployment.list_events("bank-a", "caught_up")) > 1)
