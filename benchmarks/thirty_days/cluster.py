"""The processes of a service, started with the documented commands, and random faults for them."""

import asyncio
import os
import random
import shutil
import signal
import subprocess
import sys
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import msgspec
import tomli_w

from benchmarks.thirty_days.data import DAILY_SCHEMA
from fallowmere.cluster.addresses import ADVERTISED_HOST, PortReservations
from fallowmere.cluster.replicas import list_phases

COORDINATORS = ("coordinator-1", "coordinator-2", "coordinator-3")
AGGREGATORS = ("root", "leaf")
MEAN_FAULT_GAP_SECONDS = 6.0
MAX_OUTAGE_SECONDS = 4.0
# A day passes in a minute or so, and the budget's hour passes accordingly.
BUDGET_WINDOW_SECONDS = 5.0
_COMMAND = (sys.executable, "-m", "fallowmere")


class Cluster(ExitStack):
    """Its `directory` has the layout that `audit` reads. A client is started once, or after a fault.

    Attributes:
        training_table: The `[training]` and `[rounds]` of every run.
    """

    def __init__(self, directory: Path, training_table: dict) -> None:
        super().__init__()
        self.directory = directory
        self.training_table = training_table
        self.operator_bundle = directory / "consortium" / "bundles" / "operator"
        self.banks: list[str] = []
        self.fault_counts: Counter[str] = Counter()
        self._processes: dict[str, subprocess.Popen] = {}
        self._fault_lock = asyncio.Lock()
        ports = self.enter_context(PortReservations())
        self.callback(lambda: [self._kill_process(name) for name in list(self._processes)])

        def create_server(name: str, *port_keys: str) -> dict:
            return {"name": name, "host": ADVERTISED_HOST} | {key: ports.reserve_port() for key in port_keys}

        self._servers = {
            "coordinators": [
                create_server(name, "port", "etcd_client_port", "etcd_peer_port") for name in COORDINATORS
            ],
            "aggregators": [
                create_server("root", "port"),
                create_server("leaf", "port") | {"parent": "root"},
            ],
        }
        (directory / "schema.json").write_bytes(msgspec.json.encode(DAILY_SCHEMA))

    def get_export(self, bank: str, model_name: str) -> Path:
        """Return what the bank's scoring service reads."""
        return self._get_state_directory(bank) / "models" / model_name / "current"

    async def run_command(self, *arguments: str | Path) -> subprocess.CompletedProcess:
        """Run `fallowmere` in `directory`."""
        options = {"cwd": self.directory, "capture_output": True, "text": True}
        return await asyncio.to_thread(subprocess.run, [*_COMMAND, *arguments], **options)

    async def add_banks(self, banks: list[str]) -> None:
        """Provision `banks`, and start them and any server that is not running."""
        async with self._fault_lock:
            self.banks += banks
            table = {"schema": "schema.json", "banks": self.banks} | self._servers | self.training_table
            table["budget"] = {"window_seconds": BUDGET_WINDOW_SECONDS}
            (self.directory / "run.toml").write_text(tomli_w.dumps(table))
            _check_result(await self.run_command("provision", "run.toml", "--output=consortium"))
            for name in {*COORDINATORS, *AGGREGATORS, *banks} - self._processes.keys():
                self._start_process(name)

    async def remove_bank(self, bank: str) -> None:
        """Revoke `bank`, and stop it."""
        async with self._fault_lock:
            _check_result(await self.run_command("provision", "revoke", "consortium", bank, "--timeout=120"))
            self.banks.remove(bank)
            self._kill_process(bank)

    async def inject_faults(self, rng: random.Random) -> None:
        """Kill, pause or wipe a process, or kill all servers, until cancelled. Fail if one ends by itself."""
        while True:
            await asyncio.sleep(rng.expovariate(1 / MEAN_FAULT_GAP_SECONDS))
            async with self._fault_lock:
                for name, process in self._processes.items():
                    if process.poll() is not None:
                        raise RuntimeError(f"{name} has ended with exit code {process.returncode}")
                await self._inject_fault(rng)

    async def _inject_fault(self, rng: random.Random) -> None:
        names = [rng.choice(rng.choice([COORDINATORS, AGGREGATORS, self.banks]))]
        (kind,) = rng.choices(["kill", "pause", "wipe", "kill all servers"], [4, 4, 2, 1])
        if kind == "wipe":
            names = [rng.choice(COORDINATORS)]
            await self._wait_for_replicas()
        elif kind == "kill all servers":
            names = [*COORDINATORS, *AGGREGATORS]
        self.fault_counts[kind] += 1
        for name in names:
            if kind == "pause":
                os.killpg(self._processes[name].pid, signal.SIGSTOP)
            else:
                self._kill_process(name)
        try:
            if kind == "wipe":
                shutil.rmtree(self._get_state_directory(names[0]))
            await asyncio.sleep(rng.uniform(0, MAX_OUTAGE_SECONDS))
        finally:
            for name in names:
                if kind == "pause":
                    os.killpg(self._processes[name].pid, signal.SIGCONT)
                else:
                    self._start_process(name)

    async def _wait_for_replicas(self) -> None:
        """A second disk may be lost only after all replicas have served again."""
        directories = [self._get_state_directory(name) for name in COORDINATORS]
        while not all(list_phases(path)[-1:] == ["serving"] for path in directories):  # noqa: ASYNC110
            await asyncio.sleep(0.5)

    def _get_role(self, name: str) -> str:
        return "coordinator" if name in COORDINATORS else "aggregator" if name in AGGREGATORS else "client"

    def _get_state_directory(self, name: str) -> Path:
        return self.directory / f"{self._get_role(name)}s" / name

    def _start_process(self, name: str) -> None:
        command = [*_COMMAND, self._get_role(name), self.operator_bundle.with_name(name)]
        command += ["--state-directory", self._get_state_directory(name)]
        if name in self.banks:
            command += ["--follow", "--data", self.directory / "data" / name]
        with (self.directory / f"{name}.log").open("a") as log:
            self._processes[name] = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)

    def _kill_process(self, name: str) -> None:
        if (process := self._processes.pop(name)).poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def _check_result(result: subprocess.CompletedProcess) -> None:
    if result.returncode:
        raise RuntimeError(f"{result.args[len(_COMMAND) :]} failed: {result.stderr}")
