"""Replica processes with real etcd members, faults to inject into them, and a checker of their output."""

import asyncio
import json
import os
import shutil
import signal
import socket
import sys
import time
from contextlib import ExitStack, asynccontextmanager, suppress
from pathlib import Path

import psutil

from fallowmere.concurrency import Signal
from fallowmere.config import CoordinatorConfig
from fallowmere.protocol.records import compute_record_digest
from fallowmere.provisioning.provision import get_bundle_directory, provision
from fallowmere.replication.binary import find_etcd
from fallowmere.replication.commit_log import read_commits
from fallowmere.replication.witness import get_witness_path
from tests.support.bundles import create_run
from tests.support.processes import pause_process
from tests.support.replica_process import KEY_WINDOW

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
WAIT_SECONDS = 60


def provision_replicas(directory, replica_count, **changes):
    """Provision coordinators `replica-0`, ... on free ports, and return the run."""
    # Outgoing connections take their ports from 127.0.0.1, so they cannot occupy a stopped replica's.
    host = f"127.77.{os.getpid() // 250 % 250}.{os.getpid() % 250 + 1}"
    with ExitStack() as stack:
        ports = (stack.enter_context(socket.create_server((host, 0))).getsockname()[1] for _ in iter(int, 1))
        coordinators = tuple(
            CoordinatorConfig(
                name=f"replica-{index}",
                host=host,
                port=next(ports),
                etcd_client_port=next(ports),
                etcd_peer_port=next(ports),
            )
            for index in range(replica_count)
        )
    run = create_run(coordinators=coordinators, **changes)
    provision(run, directory)
    return run


class ReplicaCluster:
    """`lines` holds the output of all processes; each line has the `name` and `pid` of its process."""

    def __init__(self, directory, replica_count, **options):
        self.directory = directory
        self.run = provision_replicas(directory, replica_count)
        self.names = [config.name for config in self.run.coordinators]
        self.processes = {}
        self.lines = []
        self.timeout_seconds = WAIT_SECONDS
        self._options = options
        self._readers = []
        self._signal = Signal()

    def get_state_directory(self, name):
        return self.directory / "state" / name

    async def start(self, *names, **options):
        for name in names:
            with (self.directory / f"{name}.stderr").open("ab") as error_file:
                process = self.processes[name] = await asyncio.create_subprocess_exec(
                    *(sys.executable, "-m", "tests.support.replica_process"),
                    *(get_bundle_directory(self.directory, name), self.get_state_directory(name)),
                    json.dumps(self._options | options),
                    cwd=REPOSITORY_DIRECTORY,
                    stdout=asyncio.subprocess.PIPE,
                    stderr=error_file,
                    process_group=0,
                )
            self._readers.append(asyncio.create_task(self._read_lines(name, process)))

    async def kill(self, *names):
        processes = [self.processes.pop(name) for name in names]
        for process in processes:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        for process in processes:
            await process.wait()

    def pause(self, name, with_etcd=True):
        pause_process(self.processes[name].pid, with_group=with_etcd)

    def resume(self, name):
        os.killpg(self.processes[name].pid, signal.SIGCONT)

    def get_etcd_process(self, name):
        (child,) = psutil.Process(self.processes[name].pid).children()
        return child

    def reboot_machines(self, *names):
        """Lose what the machines of the stopped replicas `names` keep in memory."""
        for name in names:
            get_witness_path(self.get_state_directory(name)).unlink(missing_ok=True)

    def wipe(self, name):
        shutil.rmtree(self.get_state_directory(name), ignore_errors=True)

    def back_up(self, name):
        """Copy the disk of a stopped or paused replica."""
        shutil.rmtree(self.directory / f"backup-{name}", ignore_errors=True)
        ignore = shutil.ignore_patterns("etcd")
        shutil.copytree(self.get_state_directory(name), self.directory / f"backup-{name}", ignore=ignore)

    def roll_back(self, name):
        self.wipe(name)
        shutil.copytree(self.directory / f"backup-{name}", self.get_state_directory(name))

    def select_lines(self, kind, since=0.0):
        return [line for line in self.lines if line["kind"] == kind and line["time"] >= since]

    def get_status(self, name):
        """Return the latest status line of the running process of `name`."""
        pid = self.processes[name].pid
        lines = (line for line in reversed(self.lines) if line["kind"] == "status" and line["pid"] == pid)
        return next(lines, {"phase": None, "wait_reason": None, "round": -1})

    def get_leader(self):
        return self.select_lines("commit")[-1]["name"]

    def get_followers(self):
        return [name for name in self.names if name != self.get_leader()]

    async def wait_until(self, predicate):
        is_true = await self._signal.wait_until(predicate, self.timeout_seconds)
        assert is_true, f"timed out in {self.directory}: {[self.get_status(name) for name in self.processes]}"

    async def wait_for_commits(self, count=3):
        """Wait for `count` commits that started after this call, and return the first."""
        start_time, first_index = time.monotonic(), len(self.lines)

        def select_commits():
            commits = (line for line in self.lines[first_index:] if line["kind"] == "commit")
            return [line for line in commits if line["time"] - line["seconds"] > start_time]

        await self.wait_until(lambda: len(select_commits()) >= count)
        return select_commits()[0]

    async def wait_until_caught_up(self, *names):
        """Wait until each of `names` serves a round that was committed after this call."""
        target_round = (await self.wait_for_commits(1))["round"]

        def has_caught_up(name):
            status = self.get_status(name)
            return status["phase"] == "serving" and status["round"] >= target_round

        await self.wait_until(lambda: all(map(has_caught_up, names)))

    def check_history(self):
        """Assert that no acknowledged write or round was lost or rewritten, and that no process crashed."""
        last_index = last_round = last_epoch = -1
        digests = {}
        served_rounds = {}
        for line in sorted(self.lines, key=lambda line: line["time"]):
            if line.get("digest"):
                assert digests.setdefault(line["round"], line["digest"]) == line["digest"], line
            if line["kind"] == "status":
                assert line["round"] >= served_rounds.get(line["pid"], -1) or line["phase"] == "waiting", line
                served_rounds[line["pid"]] = line["round"]
            elif line["kind"] == "write":
                assert line["index"] > last_index or line["epoch"] < last_epoch, line
                last_index = max(last_index, line["index"])
            elif line["kind"] == "commit":
                last_round = max(last_round, line["round"])
            elif line["kind"] == "takeover" and line["epoch"] >= last_epoch:
                last_epoch = line["epoch"]
                newest_index = max(line["indexes"], default=-1)
                assert line["round"] >= last_round, (line, last_round)
                assert newest_index >= last_index, (line, last_index)
                assert line["indexes"] == list(range(newest_index + 1))[-KEY_WINDOW:], line
        self._check_epochs()
        self._check_logs(digests)

    def _check_epochs(self):
        leaders, writers = {}, {}
        for line in self.select_lines("takeover"):
            assert leaders.setdefault(line["epoch"], line["pid"]) == line["pid"], line
        for line in self.select_lines("write"):
            assert writers.setdefault(line["index"], line["epoch"]) == line["epoch"], line

    def _check_logs(self, digests):
        for name in self.names:
            records, _ = read_commits(self.get_state_directory(name))
            for round_number, record in enumerate(records):
                digest = compute_record_digest(record)
                assert record.round == round_number
                assert digests.setdefault(round_number, digest) == digest, (name, round_number)
        for path in self.directory.glob("*.stderr"):
            assert not path.read_text(), f"{path}: {path.read_text()}"

    async def close(self):
        await self.kill(*self.processes)
        self.reboot_machines(*self.names)
        await asyncio.gather(*self._readers)

    async def _read_lines(self, name, process):
        async for line in process.stdout:
            self.lines.append({**json.loads(line), "name": name, "pid": process.pid})
            self._signal.notify()


@asynccontextmanager
async def run_cluster(directory, replica_count=3, **options):
    """Yield a cluster whose replicas have all caught up."""
    find_etcd()
    cluster = ReplicaCluster(directory, replica_count, **options)
    try:
        await cluster.start(*cluster.names)
        await cluster.wait_until_caught_up(*cluster.names)
        yield cluster
    finally:
        await cluster.close()
