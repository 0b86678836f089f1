"""A cluster that is provisioned and started with the operator's commands only."""

import asyncio
import json
import os
import re
import signal
import subprocess
import sys
from contextlib import suppress
from functools import cache
from pathlib import Path

import aiohttp
import msgspec
import psutil
import tomli_w
from blake3 import blake3

from benchmarks.independent_check.privacy import plant_amount
from benchmarks.independent_check.recorder import Recorder
from benchmarks.independent_check.relay import RELAY_HOST, SERVER_HOST, Relay, create_context

AGGREGATORS = ["root", "leaf-1", "leaf-2"]
# There are this many more real banks than the quorum. Together they are one cohort.
SPARE_BANK_COUNT = 2
SCRIPTED_BANK_COUNT = 3
ROUNDS = {"count": 1_000_000, "timeout_seconds": 3.0, "staleness_limit": 1}
# Far above the ledger's fixed reserve, which would hide an excess (journal/independent-check.md).
BUDGET = {"limit_bytes": 600_000, "window_seconds": 40.0}
# Four runs share this one, and it still binds.
SERVICE_BUDGET = BUDGET | {"limit_bytes": 4 * BUDGET["limit_bytes"]}
# A run plans its trees for one window.
TREE_BUDGET = BUDGET | {"limit_bytes": 10 * BUDGET["limit_bytes"]}
COMMAND = [sys.executable, "-m", "fallowmere"]
_ENVIRONMENT = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
_DIGEST_LENGTH = 64
_decode_line = cache(json.loads)


class Deployment:
    """The processes in `directory`. If `is_service`, all real banks but one are `following_banks`.

    Attributes:
        command: That of the release which provisions and runs the nodes.
        rounds: The table `[rounds]` of every run.
        damaged_replicas: Those whose disk was wiped, rolled back or corrupted since all were last serving.
        forces_skipped_round: Tells the scripted banks to make the open round unusable.
        forces_plain_uploads: Tells the scripted banks to answer each assignment with one new, valid payload.
        forces_rejection: Tells the scripted banks to send a hostile payload, and then further offers.
        idle_banks: Scripted banks that do not join yet.
        probe_bank: A bank that only provokes refusals.
    """

    def __init__(
        self, directory: Path, seed: int, replica_count: int, quorum: int, is_service: bool, has_trees: bool
    ) -> None:
        self.directory = directory
        self.command = COMMAND
        real_bank_count = quorum + SPARE_BANK_COUNT
        self.rounds = ROUNDS | {"cohort_size": real_bank_count, "quorum": quorum}
        self.coordinators = [f"coordinator-{index + 1}" for index in range(replica_count)]
        self.has_trees = has_trees
        self.budget = TREE_BUDGET if has_trees else SERVICE_BUDGET if is_service else BUDGET
        bank_count = real_bank_count + SCRIPTED_BANK_COUNT + 1
        options = [f"--banks={bank_count}", f"--seed={seed}", "--trusted-rows=500"]
        # Trees need thousands of fraud labels.
        options.append(f"--min-rows={30_000 if has_trees else 1000}")
        subprocess.run([*COMMAND, "generate", directory / "data", *options], check=True)
        plant_amount(directory / "data")
        *banks, self.probe_bank = sorted(
            path.parent.name for path in (directory / "data").glob("*/train.parquet")
        )
        self.real_banks, self.scripted_banks = banks[:real_bank_count], banks[real_bank_count:]
        self.following_banks = self.real_banks[:-1] if is_service else []
        self.nodes = [*self.coordinators, *AGGREGATORS, *self.real_banks]
        self.bundles_directory = directory / "consortium" / "bundles"
        self.recorder = Recorder(directory, self._inspect_replicas, self._inspect_bank)
        self.relay = Relay(self.bundles_directory, self.recorder, banks)
        self.ports: dict[str, int] = {}
        self.processes: dict[str, subprocess.Popen] = {}
        self.damaged_replicas: set[str] = set()
        self.forces_skipped_round = False
        self.forces_plain_uploads = False
        self.forces_rejection = False
        self.idle_banks = set(self.scripted_banks[:1])
        self.unrevoked_replicas = list(self.coordinators)

    async def provision(self, training: dict[str, str]) -> None:
        """Write `run.toml` with the relay's addresses, and create the bundles."""
        servers = {}
        for name in self.coordinators + AGGREGATORS:
            self.ports[name] = await self.relay.open_port(name)
            servers[name] = {"name": name, "host": RELAY_HOST, "port": self.ports[name]}
        for name in self.coordinators:
            for key in ("etcd_client_port", "etcd_peer_port"):
                servers[name][key] = await self.relay.open_port(name, is_etcd=True)
        for name in AGGREGATORS[1:]:
            servers[name]["parent"] = AGGREGATORS[0]
        self._run = {
            "schema": "data/schema.json",
            "banks": [*self.real_banks, *self.scripted_banks, self.probe_bank],
            "coordinators": [servers[name] for name in self.coordinators],
            "aggregators": [servers[name] for name in AGGREGATORS],
            "training": training | {"local_steps": 2},
            "budget": self.budget,
        }
        await self.write_bundles(ROUNDS["count"])

    async def write_bundles(self, round_count: int) -> None:
        """Create or update the bundles, for a run that ends with round `round_count`."""
        run = self._run | {"rounds": self.rounds | {"count": round_count}}
        (self.directory / "run.toml").write_text(tomli_w.dumps(run))
        (await self.run_command("provision", "run.toml", "--output=consortium")).check_returncode()

    async def run_command(self, *arguments: str | Path) -> subprocess.CompletedProcess:
        """Run `fallowmere` with `arguments` in `directory`."""
        options = {"cwd": self.directory, "env": _ENVIRONMENT, "capture_output": True, "text": True}
        return await asyncio.to_thread(subprocess.run, ["nice", *self.command, *arguments], **options)

    def delete_witness(self, name: str) -> None:
        """Delete what the stopped node `name` keeps in shared memory, as a reboot does."""
        digest = blake3(bytes(self.get_state_directory(name))).hexdigest()
        Path(f"/dev/shm/fallowmere-witness-{digest[:32]}").unlink(missing_ok=name not in self.coordinators)

    def get_state_directory(self, name: str) -> Path:
        """Return the disk of the node `name`."""
        return self.bundles_directory / name / "state"

    def start_node(self, name: str) -> None:
        """Start `name` in its own process group, unless it is running."""
        if name in self.processes:
            return
        if name in self.real_banks:
            arguments = ["client", "--data", self.directory / "data" / name]
            if name in self.following_banks:
                arguments += ["--follow", "--models", self.directory / "models" / name]
        else:
            arguments = [
                "coordinator" if name in self.coordinators else "aggregator",
                "--listen",
                SERVER_HOST,
            ]
        with (self.directory / f"{name}.log").open("a") as log:
            # The relay carries every link, so it gets the processor first. Linux may apply `nice` only within
            # a session.
            self.processes[name] = subprocess.Popen(
                ["nice", *self.command, *arguments, self.bundles_directory / name],
                stdout=log,
                stderr=log,
                process_group=0,
                env=_ENVIRONMENT,
            )

    def signal_node(self, name: str, signal_number: int) -> None:
        """Send `signal_number` to `name` and to its etcd member, if it is running."""
        if name in self.processes and self.processes[name].poll() is None:
            os.killpg(self.processes[name].pid, signal_number)

    def signal_child(self, name: str, argument_suffix: str, signal_number: int) -> bool:
        """Signal the child of `name` with an argument that ends in `argument_suffix`, if there is one."""
        with suppress(KeyError, psutil.NoSuchProcess):
            for child in psutil.Process(self.processes[name].pid).children():
                if any(argument.endswith(argument_suffix) for argument in child.cmdline()):
                    child.send_signal(signal_number)
                    return True
        return False

    async def kill_nodes(self, names: list[str]) -> None:
        """Kill all of `names` at once, and record their exit codes."""
        for name in names:
            self.signal_node(name, signal.SIGKILL)
        processes = {name: self.processes[name] for name in names if name in self.processes}
        for name, process in processes.items():
            self.recorder.add_event("exit", node=name, exit_code=await asyncio.to_thread(process.wait))
            self.processes.pop(name, None)

    async def fetch_statuses(self) -> dict[str, dict]:
        """Return the status of each replica that answers. It steers the faults, and is not evidence."""
        statuses = {}
        context = create_context(self.bundles_directory / "operator")
        async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=2)) as session:
            for name in self.unrevoked_replicas:
                with suppress(aiohttp.ClientError, TimeoutError, KeyError):
                    url = f"https://{SERVER_HOST}:{self.ports[name]}/v1/status"
                    async with session.get(url, ssl=context) as response:
                        statuses[name] = (await response.json())["details"]
        return statuses

    def read_log(self, name: str) -> list[str]:
        """Return the complete lines of the commit log of the replica `name`."""
        return _read_file(self.get_state_directory(name) / "commits.jsonl").decode().split("\n")[:-1]

    def count_records(self) -> int:
        """Return the length of the longest commit log."""
        return max(len(self.read_log(name)) for name in self.coordinators)

    def has_sealed(self, run: str, round_number: int) -> bool:
        """Return whether a leader has just logged the seal of `round_number`. This too is not evidence."""
        pattern = rb'"round_sealed"(?=.*"%s").*"round": ?%d\b' % (run.encode(), round_number)
        for name in self.coordinators:
            with suppress(OSError), (self.get_state_directory(name) / "events.jsonl").open("rb") as file:
                file.seek(-4000, os.SEEK_END)
                if re.search(pattern, file.read()):
                    return True
        return False

    def _inspect_replicas(self, run: str, round_number: int, state: str) -> dict:
        logs = [
            [line for line in self.read_log(name) if is_record_of(line, run)][: round_number + 1]
            for name in self.coordinators
            if name not in self.damaged_replicas
        ]
        commits = [_decode_line(line) for line in max(logs, key=len)]
        states = [commit["state"] for commit in commits]
        snapshot_rounds = [commit["round"] for commit in commits if commit.get("is_snapshot", True)]
        chain = states[max(snapshot_rounds, default=0) : round_number]
        intact_names = set(self.unrevoked_replicas) - self.damaged_replicas
        return {
            "copy_count": sum(self._has_chain(name, chain, state) for name in intact_names),
            "is_logged": states[round_number:] == [state],
            "damaged_count": len(self.damaged_replicas),
        }

    def _has_chain(self, name: str, earlier_states: list[str], state: str) -> bool:
        """Return whether the replica `name` has the blob `state`, and a file for each of `earlier_states`."""
        disk, staged_blobs = self.get_state_directory(name), {}
        with suppress(msgspec.DecodeError, UnicodeDecodeError):
            staged = _read_file(disk / "staged.bin")[_DIGEST_LENGTH:]
            staged_blobs = msgspec.msgpack.decode(staged[8:][: int.from_bytes(staged[:8])])["blobs"]
        copies = staged_blobs.get(state, b""), _read_file(disk / "blobs" / state)
        has_files = all((disk / "blobs" / digest).exists() for digest in earlier_states)
        return has_files and any(blake3(copy).hexdigest() == state for copy in copies)

    def _inspect_bank(self, name: str, run: str) -> dict:
        """Return the digests of the payload and both private states that the bank `name` has for `run`."""
        disk = self.get_state_directory(name)
        disk = disk if run == self.recorder.provisioned_run else disk / "runs" / run
        content = _read_file(disk / "progress.bin.staged") or _read_file(disk / "progress.bin")
        progress = msgspec.msgpack.decode(content[_DIGEST_LENGTH:]) if content else {}
        if not (pending := progress.get("pending")):
            return {"stored_digest": None}
        return {
            "stored_digest": pending["digest"],
            "private_state": progress["private_state"] and blake3(progress["private_state"]).hexdigest(),
            "next_private_state": blake3(pending["private_state"]).hexdigest(),
        }


def is_record_of(line: str, run: str) -> bool:
    """Return whether the commit record `line` is of `run`. Releases with only one run did not name it."""
    return f'"spec_id":"{run}"' in line or '"spec_id"' not in line


def _read_file(path: Path) -> bytes:
    with suppress(FileNotFoundError):
        return path.read_bytes()
    return b""
