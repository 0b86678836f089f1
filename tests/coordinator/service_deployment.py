"""A deployment of real processes with following banks, whose leader can be killed at a chosen write."""

import asyncio
import shutil
import signal
import sys
from contextlib import asynccontextmanager

import msgspec
import tomli_w

from fallowmere.protocol.records import group_records
from fallowmere.protocol.settings import RetentionSettings, RoundSettings
from fallowmere.training.settings import TrainingSettings
from tests.client.following import FollowingDeployment
from tests.support.deployment import WAIT_TIMEOUT_SECONDS, run_command
from tests.support.tables import SCHEMA

FAULTY_PROGRAM = (sys.executable, "-m", "tests.coordinator.faulty_command")
BANKS = ("bank-a", "bank-b", "bank-c")
ROUND_COUNT = 4


def write_fault(deployment, name, text=""):
    """Create a file that `faulty_command` reads, and return its path."""
    path = deployment.get_bundle("faults") / name
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    return path


async def wait_for_kill(deployment):
    """Return the name of the coordinator that has killed itself."""
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while True:
            if names := [name for name, process in deployment.processes.items() if process.poll()]:
                break
            await asyncio.sleep(0.05)
    assert [deployment.processes.pop(name).returncode for name in names] == [-signal.SIGKILL]
    return names[0]


class ServiceDeployment(FollowingDeployment):
    async def provision_service(self, *options):
        await self.provision(
            *options,
            schema=SCHEMA,
            banks=self.banks,
            training=TrainingSettings(local_steps=1),
            rounds=RoundSettings(count=ROUND_COUNT, quorum=len(self.banks)),
            retention=RetentionSettings(payloads=True),
        )

    async def submit(self, count=ROUND_COUNT, schema=SCHEMA, training=None, **options):
        """Return the id of a new run or schedule. `options` are those of `Service.submit_run`."""
        table = {
            "schema": msgspec.to_builtins(schema),
            "training": {"local_steps": 1} | (training or {}),
            "rounds": {"quorum": len(self.banks)} | ({"count": count} if count else {}),
        }
        (path := self.directory / "submitted.toml").write_text(tomli_w.dumps(table))
        return (await self.call_service("submit_run", path, **options)).id

    async def get_run(self, run):
        return (await self.call_service("show_run", run))[0]

    async def wait_for_service(self, condition):
        """Return the first `ServiceStatus` for which `condition` is true."""
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while not condition(status := await self.call_service("list_runs")):
                await self._wait_briefly()
        return status

    def list_rounds(self, run):
        """Return the committed records of `run`, which must have at most one execution."""
        streams = [items for items in group_records(self.list_commits()).values() if items[0].spec_id == run]
        assert len(streams) <= 1
        return streams[0] if streams else []

    async def kill_leader(self):
        """Kill the leader, and start it again once another replica leads."""
        await self.wait_until(self.are_replicas_serving)
        epochs = {
            event["epoch"]: server.name
            for server in self.coordinators
            for event in self.list_events(server.name, "leadership_started")
        }
        await self.stop_process(name := epochs[max(epochs)], signal.SIGKILL)
        await self.restart_coordinator(name)

    async def restart_coordinator(self, name):
        await self.call_service("list_runs")
        start_count = len(self.list_events(name, "replica_phase"))
        self.start_process("coordinator", name)
        await self.wait_until(
            lambda: len(self.list_events(name, "replica_phase")) > start_count and self.are_replicas_serving()
        )

    async def stop_servers(self, signal_number=signal.SIGTERM):
        await asyncio.gather(*(self.stop_process(name, signal_number) for name in self.server_roles))

    async def check_audit(self, *options):
        for name in list(self.processes):
            await self.stop_process(name)
        target = self.directory / "audit"
        for name in (*self.server_roles, *self.banks):
            (parent := target / f"{self.server_roles.get(name, 'client')}s").mkdir(
                parents=True, exist_ok=True
            )
            self.get_state_directory(name).rename(parent / name)
        shutil.copy(self.directory / "run.toml", target)
        exit_code, output = await run_command("audit", target, *options)
        assert exit_code == 0, output


@asynccontextmanager
async def start_service(directory, coordinator_count=3):
    """Yield a deployment whose provisioned run has become version 1 at every bank."""
    with ServiceDeployment(directory, BANKS, coordinator_count) as deployment:
        deployment.program = FAULTY_PROGRAM
        await deployment.provision_service()
        deployment.start_servers()
        for bank in BANKS:
            deployment.copy_bundle(bank)
        deployment.start_banks(*BANKS)
        await deployment.wait_for_version(1)
        yield deployment
