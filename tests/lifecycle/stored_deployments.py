"""Deployments that earlier commits stored. To write fixtures/deployments_COMMIT.tar.xz:

    python -m tests.lifecycle.stored_deployments COMMIT ITS_PYTHON -m fallowmere

Each stage has the `run.toml` and the state directory of each member, and no TLS keys or etcd directories.
A finished one also has the export of bank-a and its scores. The data is that of fixtures/run_v1.tar.xz.
The stages from bf1bf5d on have three coordinators, the banks' caches, the operator's `runs.json` and, when
finished, a coordinator's export. The stage `warm_started` is in mid-run, and began from that of `finished`.
In `pending_upload`, bank-b was killed, and bank-a has stored its payload for the open round.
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
import tomli_w

from fallowmere.privacy.keys import CategoryKey, encode_category_key
from fallowmere.provisioning.category_keys import discard_category_key
from fallowmere.replication.commit_log import read_commits
from fallowmere.replication.witness import get_witness_path
from fallowmere.toml_files import read_toml
from tests.support.consortium import Consortium
from tests.support.deployment import run_command
from tests.support.stored_runs import FIXTURE_DIRECTORY, extract_fixture

STAGES = {
    "8a9433c": ("before_round_one", "mid_run", "small_budget", "finished", "finished_with_private_heads"),
    "9d71605": ("before_round_one", "mid_run", "finished"),
}
REPLICATED_STAGES = {
    "bf1bf5d": ("before_round_one", "mid_run", "finished", "finished_with_private_heads", "warm_started"),
    "b0f817b": ("pending_upload", "finished", "warm_started"),
}
COMMITS_WITH_FINGERPRINT = ("b0f817b",)
"""Their runs name the category key, so the operator declares the key of the fixtures."""
CATEGORY_KEY = CategoryKey.from_seed(1)
STORED_BANKS = ("bank-a", "bank-b")
STORED_ROUND_COUNT = 3
OMITTED_NAMES = ("etcd*", "probe.bin", "snapshots", "*lock")
COORDINATOR_EXPORT_NAME = "coordinator-export"
# The records hold this path, so it is relative to the directory of the stages.
WARM_START_PATH = f"finished/{COORDINATOR_EXPORT_NAME}/model.safetensors"


class StoredDeployment(Consortium):
    """The deployment of `commit` at `stage`. Its operator leaves all that it can to the defaults."""

    def __init__(self, directory, commit, stage):
        extract_fixture("run_v1", directory)
        super().__init__(directory, directory / "data", 3 if commit in REPLICATED_STAGES else 1)
        self.banks = STORED_BANKS
        self.commit, self.stage = commit, stage
        self.round_count = STORED_ROUND_COUNT

    def write_config(self):
        """Write the operator's file, and return the arguments of `provision`."""
        table = self._list_servers() | {
            "schema": msgspec.json.decode((self.data_directory / "schema.json").read_bytes()),
            "banks": self.banks,
            "rounds": {"count": self.round_count},
            "retention": {"payloads": True},
            "training": {"head": "local"} if self.stage.endswith("private_heads") else {},
        }
        if self.commit in COMMITS_WITH_FINGERPRINT:
            table["category_key_fingerprint"] = f"{CATEGORY_KEY.fingerprint:08x}"
        if self.stage == "warm_started":
            table["training"]["warm_start"] = WARM_START_PATH
        if self.stage == "small_budget":
            table["budget"] = {"limit_bytes": 60_000, "window_seconds": 0.5}
            # The grants that were open at the stop stay charged for this long.
            table["rounds"]["timeout_seconds"] = 10
        (self.directory / "run.toml").write_text(tomli_w.dumps(table))
        return "provision", self.directory / "run.toml", "--output", self.output_directory

    async def provision_members(self):
        """Provision with this release, and copy the bundles."""
        exit_code, output = await run_command(*self.write_config())
        assert exit_code == 0, output
        self._copy_bundles()

    async def restore_stage(self):
        """Put the stored files beside new credentials, and return the directory of the stage."""
        assert (await run_command(*self.write_config()))[0] == 0
        (self.output_directory / "authority" / "runs.json").unlink(missing_ok=True)
        extract_fixture(f"deployments_{self.commit}", self.directory / "stored")
        stored, bundles = self.directory / "stored" / self.stage, self.output_directory / "bundles"
        if (stored / "runs.json").exists():
            shutil.copy(stored / "runs.json", self.output_directory / "authority")
        for path in stored.glob("*/run.toml"):
            name, table = path.parent.name, read_toml(path)
            table |= {key: servers for key, servers in self._list_servers().items() if table.get(key)}
            (bundles / name / "run.toml").write_text(tomli_w.dumps(table))
            if path.with_name("state").exists():
                shutil.copytree(path.with_name("state"), self.get_state_directory(name))
                # A witness is named after its path, which an earlier pytest run may have used.
                get_witness_path(self.get_state_directory(name)).unlink(missing_ok=True)
                _adopt_inodes(self.get_state_directory(name))
        if self.commit == "8a9433c":
            discard_category_key(self.output_directory / "authority", bundles)
        self._replace_category_keys()
        self._copy_bundles()
        return stored

    async def store_stage(self, program, target):
        """Run `program` until the stage, and copy its files to `target`."""
        self.program = program
        self._run_program(*self.write_config())
        self._replace_category_keys()
        self._copy_bundles()
        target.mkdir(parents=True)
        if self.stage.startswith("finished"):
            await self.finish_run(*self.banks)
            await self.wait_until(self._has_equal_logs)
            data = self.data_directory / "bank-a"
            for arguments in (
                ("export", self.get_bundle("bank-a"), "--data", data, "--output", target),
                ("predict", target, data / "test.parquet", "--output", target / "scores.parquet"),
                ("export", self.get_bundle("coordinator-0"), "--output", target / COORDINATOR_EXPORT_NAME),
            ):
                self._run_program(*arguments)
            (target / "model.onnx").unlink()
        elif self.stage == "pending_upload":
            self.start_members(*self.servers, *self.banks)
            await self.wait_until(lambda: len(self.list_commits()) >= 3, poll_seconds=0.002)
            await self.stop_process("bank-b", signal.SIGKILL)
            payloads = self.get_state_directory("bank-a") / "payloads"
            await self.wait_until(lambda: len(list(payloads.iterdir())) == len(self.list_commits()))
        else:
            banks, record_count = ((), 1) if self.stage == "before_round_one" else (self.banks, 3)
            self.start_members(*self.servers, *banks)
            await self.wait_until(lambda: len(self.list_commits()) >= record_count, poll_seconds=0.002)
        await self.stop_members(*self.processes)
        assert bool(self.list_commits()[-1].model) == self.stage.startswith("finished")
        if (runs_path := self.output_directory / "authority" / "runs.json").exists():
            shutil.copy(runs_path, target)
        for bundle in (self.output_directory / "bundles").iterdir():
            (target / bundle.name).mkdir()
            shutil.copy(bundle / "run.toml", target / bundle.name)
            if (state := self.get_state_directory(bundle.name)).exists():
                shutil.copytree(
                    state, target / bundle.name / "state", ignore=shutil.ignore_patterns(*OMITTED_NAMES)
                )

    def _has_equal_logs(self):
        directories = (self.get_state_directory(replica.name) for replica in self.coordinators)
        return len({len(read_commits(directory)[0]) for directory in directories}) == 1

    def _run_program(self, *arguments):
        subprocess.run([*self.program, *arguments], check=True)

    def _list_servers(self):
        tables = msgspec.to_builtins({"coordinators": self.coordinators, "aggregators": self.aggregators})
        return {
            role: [{key: value for key, value in server.items() if value} for server in servers]
            for role, servers in tables.items()
        }

    def _replace_category_keys(self):
        for path in self.output_directory.glob("bundles/*/category.key"):
            path.write_bytes(encode_category_key(CATEGORY_KEY))

    def _copy_bundles(self):
        for name in (*self.servers, *self.banks):
            self.copy_bundle(name)


def _adopt_inodes(state_directory):
    """Make an extracted directory pass for the original: an upgrade in place is no restore from a copy."""
    if (path := state_directory / "inodes.json").exists():
        (lock_path := state_directory / "lock").touch()
        path.write_bytes(msgspec.json.encode([entry.stat().st_ino for entry in (state_directory, lock_path)]))


async def write_fixture(commit, *program):
    stages = (STAGES | REPLICATED_STAGES)[commit]
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        for stage in stages:
            with StoredDeployment(Path("runs", stage), commit, stage) as deployment:
                await deployment.store_stage(program, Path(stage))
        with tarfile.open(FIXTURE_DIRECTORY / f"deployments_{commit}.tar.xz", "w:xz", preset=9) as archive:
            for stage in stages:
                archive.add(stage)


if __name__ == "__main__":
    asyncio.run(write_fixture(*sys.argv[1:]))
