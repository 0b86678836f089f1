"""A cluster that is set up and started with the commands in docs/operations.md."""

import asyncio
import shutil
import signal
import subprocess
import sys
from contextlib import ExitStack

from fallowmere.cluster.addresses import PortReservations
from fallowmere.cluster.replicas import list_phases
from fallowmere.config import AggregatorConfig, CoordinatorConfig
from fallowmere.errors import INPUT_ERROR_EXIT_CODE
from fallowmere.events import read_events
from fallowmere.replication.commit_log import read_commits
from fallowmere.toml_files import encode_toml
from tests.support.bundles import HOST, create_run
from tests.support.commands import invoke_command

WAIT_TIMEOUT_SECONDS = 300


async def run_command(*arguments):
    """Run `fallowmere *arguments` in this process, and return its exit code and output."""
    result = await asyncio.to_thread(invoke_command, *arguments)
    return result.exit_code, result.output


class Deployment(ExitStack):
    """The operator's output directory, and a directory `hosts/<name>` that stands for each machine."""

    def __init__(self, directory, coordinator_count, module="fallowmere"):
        super().__init__()
        self.directory = directory
        self.output_directory = directory / "consortium"
        self.revoked_banks = set()
        self.processes = {}
        self.program = (sys.executable, "-m", module)
        self._ports = self.enter_context(PortReservations())
        self.coordinators = tuple(
            CoordinatorConfig(
                name=f"coordinator-{index}",
                host=HOST,
                port=self.reserve_port(),
                etcd_client_port=self.reserve_port(),
                etcd_peer_port=self.reserve_port(),
            )
            for index in range(coordinator_count)
        )
        self.aggregators = (
            AggregatorConfig(name="root", host=HOST, port=self.reserve_port()),
            AggregatorConfig(name="leaf", host=HOST, port=self.reserve_port(), parent="root"),
        )
        self.server_roles = {server.name: "coordinator" for server in self.coordinators}
        self.server_roles |= {server.name: "aggregator" for server in self.aggregators}

    def reserve_port(self):
        """Return a free port."""
        return self._ports.reserve_port()

    def get_bundle(self, name):
        """Return the bundle directory on the machine of `name`."""
        return self.directory / "hosts" / name

    def get_state_directory(self, name):
        """Return the state directory on the machine of `name`."""
        return self.get_bundle(name) / "state"

    async def provision(self, *options, **changes):
        """Write the run's TOML file with `changes`, and provision it."""
        run = create_run(coordinators=self.coordinators, aggregators=self.aggregators, **changes)
        path = self.directory / "run.toml"
        path.write_bytes(encode_toml(run))
        exit_code, output = await run_command("provision", path, "--output", self.output_directory, *options)
        assert exit_code == 0, output

    def copy_bundle(self, name, pattern="*"):
        """Copy the files that match `pattern` from the operator to the machine of `name`."""
        self.get_bundle(name).mkdir(parents=True, exist_ok=True)
        for path in (self.output_directory / "bundles" / name).glob(pattern):
            shutil.copy(path, self.get_bundle(name))

    def start_process(self, role, name, *options):
        """Start `fallowmere ROLE BUNDLE_DIR`."""
        with (self.get_bundle(name) / "output.log").open("a") as log:
            command = [*self.program, role, self.get_bundle(name), *options]
            process = self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)
        self.callback(process.wait)
        self.callback(process.kill)

    def start_servers(self):
        """Copy the bundle of every server, and start it."""
        for name, role in self.server_roles.items():
            self.copy_bundle(name)
            self.start_process(role, name)

    async def stop_process(self, name, signal_number=signal.SIGTERM):
        """Signal the process `name`, and return its exit code."""
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        return await asyncio.to_thread(process.wait)

    def list_commits(self):
        """Return the longest commit log."""
        logs = (read_commits(self.get_state_directory(server.name))[0] for server in self.coordinators)
        return max(logs, key=len)

    def list_events(self, name, event):
        """Return the events of the kind `event` that the process `name` has logged."""
        return [entry for entry in read_events(self.get_state_directory(name)) if entry["event"] == event]

    def are_replicas_serving(self):
        """Return whether the latest phase of every coordinator is `serving`."""
        return all(
            list_phases(self.get_state_directory(server.name))[-1:] == ["serving"]
            for server in self.coordinators
        )

    async def wait_until(self, condition, poll_seconds=0.2):
        """Wait until `condition()` is true; fail as soon as a process has failed."""
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while not condition():
                for name, process in self.processes.items():
                    allowed_codes = (
                        (None, 0, INPUT_ERROR_EXIT_CODE) if name in self.revoked_banks else (None, 0)
                    )
                    assert process.poll() in allowed_codes, (self.get_bundle(name) / "output.log").read_text()
                await asyncio.sleep(poll_seconds)

    async def wait_for_contribution(self, bank):
        """Wait until a round that is not open yet has merged a contribution of `bank`."""
        first_round = len(self.list_commits()) + 1
        await self.wait_until(
            lambda: any(
                entry.bank == bank
                for record in self.list_commits()[first_round:]
                for entry in record.contributions
            )
        )
