"""A masked deployment with following banks and trees, at three moments of its first run.

To write fixtures/deployments_8324d74.tar.xz with that commit's interpreter:

    python -m tests.lifecycle.stored_service ITS_PYTHON

Masked payloads and seals are bound to the members' keys, so the archive has the throwaway credentials too.
In `mid_training` and `mid_trees`, bank-c was killed, the other banks have stored their payloads for the open
round, and then all processes were killed. `mid_trees` has the interim version. `finished` has the version
with trees and a coordinator's export. `bank-a.parquet` has that bank's scores of `data/rows.parquet`.
"""

import asyncio
import contextlib
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import tomli_w

from fallowmere.coordinator.directory_identity import read_identity
from fallowmere.replication.witness import get_witness_path
from fallowmere.toml_files import read_toml
from tests.client.following import FollowingDeployment
from tests.support.consortium import Consortium
from tests.support.stored_runs import FIXTURE_DIRECTORY, extract_fixture

FIXTURE_NAME = "deployments_8324d74"
STAGES = ("mid_training", "mid_trees", "finished")
BANKS = ("bank-a", "bank-b", "bank-c")
SCHEMA = {
    "numeric": ["amount", "hour"],
    "categorical": ["card", "channel"],
    "label": "fraud",
    "source": "origin",
    "segment": "channel",
}
# The certificates are valid for ten years before and after the time of writing.
# Few rounds of boosting keep the archive small.
WRITER_SCRIPT = """
import datetime, runpy
from fallowmere.provisioning import certificates
from fallowmere.stages import tree_schedule
certificates.CLOCK_SKEW_ALLOWANCE = datetime.timedelta(days=3650)
tree_schedule.ROUNDS_PER_BUDGET_HOUR = 30
runpy.run_module("fallowmere", run_name="__main__")
"""


def create_table(row_count, bank_index, seed):
    """Return rows whose frauds depend on thresholds, on the channel, and on the history of the card."""
    rng = np.random.default_rng([bank_index, seed])
    amount, hour = rng.lognormal(3, 1, row_count).round(), rng.integers(0, 24, row_count)
    card, channel = rng.integers(0, 150, row_count), rng.integers(0, 4, row_count)
    logit = -4.5 + 4 * (hour % 6 == 0) + 2 * (amount > 40) + (channel == 1) + 4 * (card % 15 == 0)
    return pa.table(
        {
            "amount": pa.array(amount, mask=rng.random(row_count) < 0.02),
            "hour": hour,
            "card": card + 1000 * bank_index,
            "channel": np.array(["shop", "web", "phone", "atm"])[channel],
            "fraud": (rng.random(row_count) < 1 / (1 + np.exp(-logit))).astype(np.int8),
            "origin": rng.choice(["review", "chargeback"], row_count),
        }
    )


class StoredService(Consortium):
    """Three coordinators, two aggregators and `BANKS`, which run `client --follow`."""

    get_data_directory = FollowingDeployment.get_data_directory
    get_current_path = FollowingDeployment.get_current_path
    start_banks = FollowingDeployment.start_banks
    call_service = FollowingDeployment.call_service
    wait_for_version = FollowingDeployment.wait_for_version

    def __init__(self, directory):
        super().__init__(directory, directory / "data", coordinator_count=3)

    @classmethod
    def restore_stage(cls, directory, stage):
        """Return the deployment as an upgrade in place finds it, except for its ports."""
        extract_fixture(FIXTURE_NAME, stored := directory / "stored")
        shutil.copytree(stored / stage, directory, symlinks=True, dirs_exist_ok=True)
        shutil.copytree(stored / "data", directory / "data")
        deployment = cls(directory)
        for path in (
            directory / "run.toml",
            *directory.glob("hosts/*/run.toml"),
            *directory.glob("consortium/bundles/*/run.toml"),
        ):
            table = read_toml(path)
            table |= {role: servers for role, servers in deployment.list_servers().items() if table.get(role)}
            path.write_text(tomli_w.dumps(table))
        for replica in deployment.coordinators:
            state_directory = deployment.get_state_directory(replica.name)
            (state_directory / "inodes.json").write_bytes(msgspec.json.encode(read_identity(state_directory)))
            shutil.copy(deployment.get_bundle(replica.name) / "witness", get_witness_path(state_directory))
        return deployment

    def list_servers(self):
        tables = msgspec.to_builtins({"coordinators": self.coordinators, "aggregators": self.aggregators})
        return {
            role: [{key: value for key, value in server.items() if value} for server in servers]
            for role, servers in tables.items()
        }

    def start_all(self):
        self.start_members(*self.servers)
        self.start_banks(*self.banks)

    async def store_unfinished_stage(self, condition, target):
        """Run until `condition()` holds and a round lacks its quorum, and copy all files to `target`."""
        self.start_all()
        await self.wait_until(condition, poll_seconds=0.002)
        await self.stop_process("bank-c", signal.SIGKILL)
        await asyncio.sleep(3)
        await asyncio.gather(*(self.stop_process(name, signal.SIGKILL) for name in list(self.processes)))
        self.copy_files(target)

    def copy_files(self, target):
        ignore = shutil.ignore_patterns("etcd", "etcd.log*", "probe.bin", "output.log", "data")
        shutil.copytree(self.directory, target, symlinks=True, ignore=ignore)
        for replica in self.coordinators:
            witness_path = get_witness_path(self.get_state_directory(replica.name))
            shutil.copy(witness_path, target / "hosts" / replica.name / "witness")

    def count_tree_rounds(self):
        """Return the committed rounds since the interim version's."""
        records = self.list_commits()
        return next((records[-1].round - record.round for record in records if record.model), 0)

    def run_program(self, *arguments):
        subprocess.run([*self.program, *arguments], check=True)

    def store_scores(self, export_directory, path):
        self.run_program("predict", export_directory, self.data_directory / "rows.parquet", "--output", path)


def write_data(directory):
    for index, bank in enumerate(BANKS):
        (directory / bank).mkdir(parents=True)
        pq.write_table(create_table(5000, index, 0), directory / bank / "train.parquet")
        trusted = create_table(400, index, 1).drop_columns("origin")
        pq.write_table(trusted, directory / bank / "validation.parquet")
    pq.write_table(create_table(1000, 0, 2).drop_columns("origin"), directory / "rows.parquet")
    (directory / "schema.json").write_bytes(msgspec.json.encode(SCHEMA))


async def write_stages(service, python):
    table = {
        "schema": SCHEMA,
        "banks": BANKS,
        "rounds": {"quorum": 3},
        "training": {"options": {"max_rounds": 5}},
    }
    (service.directory / "run.toml").write_text(tomli_w.dumps(table | service.list_servers()))
    service.program = (python, "-P", "-c", WRITER_SCRIPT)
    service.run_program("provision", "live/run.toml", "--output", service.output_directory, "--days", "3650")
    for name in (*service.servers, *BANKS):
        service.copy_bundle(name)
    await service.store_unfinished_stage(lambda: len(service.list_commits()) > 3, Path("mid_training"))
    await service.store_unfinished_stage(
        lambda: service.count_tree_rounds() > 16 and service.get_current_path("bank-a").exists(),
        Path("mid_trees"),
    )
    service.store_scores(service.get_current_path("bank-a"), "mid_trees/bank-a.parquet")
    service.start_all()
    await service.wait_for_version(2)
    await service.stop_members(*service.processes)
    service.copy_files(Path("finished"))
    service.store_scores(service.get_current_path("bank-a"), "finished/bank-a.parquet")
    service.run_program(
        "export", service.get_bundle("coordinator-0"), "--output", "finished/coordinator-export"
    )


async def write_fixture(python):
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        write_data(Path("live/data"))
        with StoredService(Path("live")) as service:
            await write_stages(service, python)
        with tarfile.open(FIXTURE_DIRECTORY / f"{FIXTURE_NAME}.tar.xz", "w:xz", preset=9) as archive:
            archive.add("live/data", "data")
            for stage in STAGES:
                archive.add(stage)


if __name__ == "__main__":
    asyncio.run(write_fixture(*sys.argv[1:]))
