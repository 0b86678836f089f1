"""A running cluster with proxies on some of its links."""

import re
import signal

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

    async def start_run(self, stack, links, names, **changes):
        """Start the processes `names`, and return a proxy for each pair of source and target in `links`."""
        write_bank(self.directory / "data")
        await self.provision(
            schema=SCHEMA,
            banks=BANKS,
            rounds=RoundSettings(count=10**6, quorum=2),
            budget=BudgetSettings(limit_bytes=10**11),
            **changes,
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
