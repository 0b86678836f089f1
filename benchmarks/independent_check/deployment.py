"""A cluster that is provisioned and started with the operator's commands only."""

import asyncio
import json
import os
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import aiohttp
import tomli_w
from blake3 import blake3

from benchmarks.independent_check.recorder import Recorder
from benchmarks.independent_check.relay import RELAY_HOST, SERVER_HOST, Relay, create_context

COORDINATORS = ["coordinator-1", "coordinator-2", "coordinator-3"]
AGGREGATORS = ["root", "leaf-1", "leaf-2"]
REAL_BANK_COUNT = 6
SCRIPTED_BANK_COUNT = 3
ROUNDS = {"count": 1_000_000, "cohort_size": 6, "quorum": 4, "timeout_seconds": 3.0, "staleness_limit": 1}
# Far above the ledger's fixed reserve, which would hide an excess (journal/independent-check.md).
BUDGET = {"limit_bytes": 200_000, "window_seconds": 45.0}
RETENTION = {"checkpoint_interval": 2}
_COMMAND = [sys.executable, "-m", "fallowmere"]


class Deployment:
    """The processes of one run in `directory`.

    Attributes:
        damaged_replicas: Those whose disk was wiped, rolled back or corrupted since all were last serving.
    """

    def __init__(self, directory: Path, seed: int) -> None:
        self.directory = directory
        bank_count = REAL_BANK_COUNT + SCRIPTED_BANK_COUNT
        options = [f"--banks={bank_count}", f"--seed={seed}", "--min-rows=1000", "--trusted-rows=500"]
        subprocess.run([*_COMMAND, "generate", directory / "data", *options], check=True)
        banks = sorted(path.parent.name for path in (directory / "data").glob("*/train.parquet"))
        self.real_banks, self.scripted_banks = banks[:REAL_BANK_COUNT], banks[REAL_BANK_COUNT:]
        self.nodes = [*COORDINATORS, *AGGREGATORS, *self.real_banks]
        self.bundles_directory = directory / "consortium" / "bundles"
        self.recorder = Recorder(directory / "payloads", self._inspect_disks)
        self.relay = Relay(self.bundles_directory, self.recorder, banks)
        self.ports: dict[str, int] = {}
        self.processes: dict[str, subprocess.Popen] = {}
        self.damaged_replicas: set[str] = set()

    async def provision(self, head: str) -> None:
        """Write `run.toml` with the relay's addresses, and create the bundles."""
        servers = {}
        for name in COORDINATORS + AGGREGATORS:
            self.ports[name] = await self.relay.open_port(name)
            servers[name] = {"name": name, "host": RELAY_HOST, "port": self.ports[name]}
        for name in COORDINATORS:
            for key in ("etcd_client_port", "etcd_peer_port"):
                servers[name][key] = await self.relay.open_port(name, is_etcd=True)
        for name in AGGREGATORS[1:]:
            servers[name]["parent"] = AGGREGATORS[0]
        run = {
            "schema": "data/schema.json",
            "banks": self.real_banks + self.scripted_banks,
            "coordinators": [servers[name] for name in COORDINATORS],
            "aggregators": [servers[name] for name in AGGREGATORS],
            "training": {"head": head, "local_steps": 2},
            "rounds": ROUNDS,
            "budget": BUDGET,
            "retention": RETENTION,
        }
        (self.directory / "run.toml").write_text(tomli_w.dumps(run))
        command = [*_COMMAND, "provision", "run.toml", "--output=consortium"]
        await asyncio.to_thread(subprocess.run, command, cwd=self.directory, check=True)

    def get_state_directory(self, name: str) -> Path:
        """Return the disk of the node `name`."""
        return self.bundles_directory / name / "state"

    def start_node(self, name: str) -> None:
        """Start `name` in its own process group, unless it is running."""
        if name in self.processes:
            return
        if name in self.real_banks:
            arguments = ["client", "--data", self.directory / "data" / name]
        else:
            arguments = ["coordinator" if name in COORDINATORS else "aggregator", "--listen", SERVER_HOST]
        with (self.directory / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(
                [*_COMMAND, *arguments, self.bundles_directory / name],
                stdout=log,
                stderr=log,
                start_new_session=True,
                env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
            )

    def signal_node(self, name: str, signal_number: int) -> None:
        """Send `signal_number` to `name` and to its etcd member, if it is running."""
        if name in self.processes and self.processes[name].poll() is None:
            os.killpg(self.processes[name].pid, signal_number)

    async def kill_nodes(self, names: list[str]) -> None:
        """Kill all of `names` at once, and record each that had already exited by itself."""
        for name in names:
            self.signal_node(name, signal.SIGKILL)
        processes = {name: self.processes[name] for name in names if name in self.processes}
        for name, process in processes.items():
            if (exit_code := await asyncio.to_thread(process.wait)) != -signal.SIGKILL:
                self.recorder.add_event("crash", node=name, exit_code=exit_code)
            self.processes.pop(name, None)

    async def fetch_statuses(self) -> dict[str, dict]:
        """Return the status of each coordinator that answers. It steers the faults, and is not evidence."""
        statuses = {}
        context = create_context(self.bundles_directory / "operator")
        async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=2)) as session:
            for name in COORDINATORS:
                with suppress(aiohttp.ClientError, TimeoutError, KeyError):
                    url = f"https://{SERVER_HOST}:{self.ports[name]}/v1/status"
                    async with session.get(url, ssl=context) as response:
                        statuses[name] = (await response.json())["details"]
        return statuses

    def read_log(self, name: str) -> list[str]:
        """Return the complete lines of the commit log of the replica `name`."""
        return _read_file(self.get_state_directory(name) / "commits.jsonl").decode().split("\n")[:-1]

    def count_intact_copies(self, digest: str) -> int:
        """Return how many replicas have a file with the content of the blob `digest`."""
        blobs = [_read_file(self.get_state_directory(name) / "blobs" / digest) for name in COORDINATORS]
        return sum(blake3(blob).hexdigest() == digest for blob in blobs)

    def _inspect_disks(self, round_number: int, state: str) -> dict[str, int]:
        lines = [line for name in COORDINATORS for line in self.read_log(name)[round_number:][:1]]
        return {
            "state_copy_count": self.count_intact_copies(state),
            "record_copy_count": sum(json.loads(line)["state"] == state for line in lines),
            "damaged_count": len(self.damaged_replicas),
        }


def _read_file(path: Path) -> bytes:
    with suppress(FileNotFoundError):
        return path.read_bytes()
    return b""
