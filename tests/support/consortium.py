"""A deployment with banks, whose runs end."""

import asyncio
import json
import shutil

from fallowmere.data.files.layout import list_banks
from fallowmere.data.schema import load_schema
from fallowmere.protocol.settings import RoundSettings
from fallowmere.training.settings import TrainingSettings
from tests.support.deployment import WAIT_TIMEOUT_SECONDS, Deployment, run_command


class Consortium(Deployment):
    """All banks of `data_directory`, two aggregators and `coordinator_count` coordinators."""

    def __init__(self, directory, data_directory, coordinator_count=1):
        super().__init__(directory, coordinator_count)
        self.data_directory = data_directory
        self.banks = tuple(list_banks(data_directory))
        self.servers = tuple(self.server_roles)

    async def provision_run(self, round_count, **training):
        """Provision, and copy every bundle to its machine."""
        await self.provision(
            banks=self.banks,
            schema=load_schema(self.data_directory / "schema.json"),
            training=TrainingSettings(local_steps=1, **training),
            rounds=RoundSettings(count=round_count),
        )
        for name in (*self.servers, *self.banks):
            self.copy_bundle(name)

    def start_members(self, *names):
        for name in names:
            if name in self.banks:
                self.start_process("client", name, "--data", self.data_directory / name)
            else:
                self.start_process(self.server_roles[name], name)

    async def stop_members(self, *names):
        await asyncio.gather(*map(self.stop_process, names))

    def delete_state(self, *names):
        for name in names:
            shutil.rmtree(self.get_state_directory(name))

    async def wait_for_exit(self, *names):
        """Return the exit codes of the processes `names`."""
        return [
            await asyncio.to_thread(self.processes.pop(name).wait, WAIT_TIMEOUT_SECONDS) for name in names
        ]

    async def finish_run(self, *banks):
        """Start the servers and `banks`, and return once those banks have the final model."""
        self.start_members(*self.servers, *banks)
        assert await self.wait_for_exit(*banks) == [0] * len(banks), self.read_output(banks[0])
        # A short run can end before an aggregator that it does not need has started.
        await self.wait_until(lambda: all(self.get_state_directory(name).exists() for name in self.servers))

    def read_output(self, name):
        return (self.get_bundle(name) / "output.log").read_text()

    async def fetch_status(self):
        """Return the exit code and the JSON of `status`."""
        exit_code, output = await run_command("status", self.output_directory, "--json")
        return exit_code, json.loads(output)

    async def export_model(self, name, *options, output_name="export"):
        """Return the exit code and the output of `export` with the bundle of `name`."""
        data_options = ("--data", self.data_directory / name) if name in self.banks else ()
        output_options = ("--output", self.directory / output_name)
        return await run_command("export", self.get_bundle(name), *data_options, *output_options, *options)

    async def export_warm_start(self):
        """Export the latest round at a coordinator, and return the path of the file."""
        replicas = [replica.name for replica in self.coordinators]
        name = max(replicas, key=lambda name: len(self.list_events(name, "round_committed")))
        exit_code, output = await self.export_model(name, output_name="warm-start")
        assert exit_code == 0, output
        return str(self.directory / "warm-start" / "model.safetensors")

    async def audit_run(self):
        """Stop all processes, collect their files, and return the exit code and the output of `audit`."""
        await self.stop_members(*self.processes)
        target = self.directory / "audit"
        for name in (*self.servers, *self.banks):
            role = self.server_roles.get(name, "client")
            ignore = shutil.ignore_patterns("etcd")
            shutil.copytree(self.get_state_directory(name), target / f"{role}s" / name, ignore=ignore)
        shutil.copy(self.directory / "run.toml", target)
        return await run_command("audit", target)
