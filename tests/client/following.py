"""A deployment of real processes whose banks run `client --follow`."""

import asyncio
import json
import sys
from contextlib import asynccontextmanager

import msgspec
import tomli_w

from fallowmere.api import Service, load_scorer
from fallowmere.client.model_store import read_version
from fallowmere.protocol.settings import RoundSettings
from fallowmere.training.settings import TrainingSettings
from tests.support.deployment import Deployment, run_command
from tests.support.tables import SCHEMA, create_table, write_bank

ROWS = create_table(50, seed=99).select(SCHEMA.feature_columns)
ROUND_COUNT = 3


def create_bank_table(seed, row_count=1500):
    """Return a training table with a column that the bundle's schema lacks."""
    table = create_table(row_count, 100, seed)
    return table.append_column("salary", table["amount"])


class FollowingDeployment(Deployment):
    """`coordinator_count` coordinators, two aggregators, and `banks` with small tables."""

    def __init__(self, directory, banks, coordinator_count=1):
        super().__init__(directory, coordinator_count)
        self.banks = banks
        self.program = (sys.executable, "-P", "-m", "fallowmere")
        for seed, bank in enumerate(banks):
            write_bank(self.get_data_directory(bank), create_bank_table(seed), create_bank_table(seed + 10))

    def get_data_directory(self, bank):
        return self.directory / "data" / bank

    def get_current_path(self, bank, name="default"):
        return self.directory / "models" / bank / name / "current"

    def start_banks(self, *banks, options=()):
        for bank in banks:
            paths = "--data", self.get_data_directory(bank), "--models", self.directory / "models" / bank
            self.start_process("client", bank, "--follow", *paths, *options)

    async def call_service(self, method, *arguments, **options):
        """Return the result of a method of `Service`."""
        service = Service(self.output_directory / "bundles" / "operator", timeout_seconds=120)
        return await asyncio.to_thread(getattr(service, method), *arguments, **options)

    async def submit_run(self, name="default", schema=SCHEMA, count=ROUND_COUNT, quorum=None, **training):
        """Submit a run, and return its id."""
        rounds = {"count": count, "quorum": quorum or len(self.banks)}
        table = {"schema": msgspec.to_builtins(schema), "training": {"local_steps": 1} | training}
        path = self.directory / "submitted.toml"
        path.write_text(tomli_w.dumps(table | {"rounds": rounds}))
        return (await self.call_service("submit_run", path, name=name)).id

    async def wait_for_end(self, run):
        """Return the status with which `run` ends."""
        async with asyncio.timeout(300):
            while not (status := (await self.call_service("show_run", run))[0].status).has_ended:
                await self._wait_briefly()
        return status

    async def promote_run(self, run, name="default"):
        """Make the model of `run` current once it has finished, and return the number of its version."""
        assert await self.wait_for_end(run) == "finished"
        return (await self.call_service("promote_version", name)).current_number

    async def wait_for_version(self, number, *banks, name="default"):
        """Wait until `banks`, by default all, have installed the version `number`."""

        def is_installed(bank):
            version = read_version(self.get_current_path(bank, name))
            return version is not None and version.record.number == number

        await self.wait_until(lambda: all(map(is_installed, banks or self.banks)))

    def score_rows(self, bank, name="default"):
        return load_scorer(self.get_current_path(bank, name)).score_rows(ROWS)

    def list_run_events(self, bank, event, run):
        return [entry for entry in self.list_events(bank, event) if entry["run"] == run]

    async def read_bank_status(self, bank):
        exit_code, output = await run_command("status", self.get_bundle(bank), "--json")
        assert exit_code == 0, output
        return json.loads(output)

    async def read_operator_status(self, run):
        """Return the text of `status --banks` for `run`."""
        return (await run_command("status", self.output_directory, "--run", run, "--banks"))[1]

    async def wait_for_operator_status(self, run, text):
        """Return the result of `read_operator_status` once it contains `text`."""
        async with asyncio.timeout(120):
            while text not in (output := await self.read_operator_status(run)):
                await self._wait_briefly()
        return output

    async def _wait_briefly(self):
        """Wait for one poll of `wait_until`, which fails if a process has."""
        await self.wait_until(iter((False, True)).__next__)


@asynccontextmanager
async def start_following(
    directory,
    banks=("bank-a", "bank-b"),
    absent_banks=(),
    prepare=None,
    model="small",
    coordinator_count=1,
    **rounds,
):
    """Yield a deployment whose banks, except `absent_banks`, have started. `prepare` gets it before that."""
    with FollowingDeployment(directory, banks, coordinator_count) as deployment:
        rounds = {"count": ROUND_COUNT, "quorum": len(banks) - len(absent_banks)} | rounds
        training = TrainingSettings(local_steps=1, model=model)
        await deployment.provision(
            schema=SCHEMA, banks=banks, training=training, rounds=RoundSettings(**rounds)
        )
        deployment.start_servers()
        for bank in banks:
            deployment.copy_bundle(bank)
        if prepare:
            prepare(deployment)
        deployment.start_banks(*(bank for bank in banks if bank not in absent_banks))
        yield deployment
