"""Measures the replication layer alone: real replica processes and etcd members, with a synthetic writer.

    python -m benchmarks.replication commit [--megabytes 100] [--pause-follower]
    python -m benchmarks.replication failover [--fault kill|pause|pause-process]
    python -m benchmarks.replication restart [--ledger-megabytes 10]
    python -m benchmarks.replication history [--rounds 730000]
    python -m benchmarks.replication soak
    python -m benchmarks.replication stress [--replicas 5] [--faults 200] [--seed 1]

Every command but `history` ends by checking that no acknowledged write or round was lost.
"""

import asyncio
import os
import shutil
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import AsyncExitStack, asynccontextmanager, closing, contextmanager
from pathlib import Path

import click
import psutil

from fallowmere.events import read_events
from fallowmere.hashing import compute_digest
from fallowmere.protocol.records import encode_record
from fallowmere.replication.blob_store import BLOB_DIRECTORY_NAME
from fallowmere.replication.commit_log import COMMIT_FILE_NAME
from fallowmere.replication.commit_records import COMMIT_RECORD_CODEC
from fallowmere.replication.mirror import Mirror
from fallowmere.replication.reports import Watermark
from fallowmere.replication.writes import EPOCH_KEY, HEAD_KEY
from tests.support.records import create_record
from tests.support.replica_cluster import ReplicaCluster, run_cluster
from tests.support.replica_faults import inject_random_faults

RUN_ROUND_COUNT = 151


@asynccontextmanager
async def run_checked_cluster(replica_count: int = 3, **options: float) -> AsyncIterator[ReplicaCluster]:
    """Yield a cluster, then check its history. Its directory is kept if anything fails."""
    directory = Path(tempfile.mkdtemp(prefix="fallowmere-replication-"))
    async with run_cluster(directory, replica_count, **{"pause_seconds": 0.02, **options}) as cluster:
        yield cluster
    cluster.check_history()
    shutil.rmtree(directory)


@contextmanager
def run_busy_processes(count: int, niceness: int) -> Iterator[None]:
    """Keep `count` processes spinning on this process's cores."""
    # One shell forks them all, and they form one process group.
    script = f"for index in $(seq {count}); do (sleep 1; while :; do :; done) & done; sleep 1; echo; wait"
    command = ["nice", f"-n{niceness}", "sh", "-c", script]
    with subprocess.Popen(command, stdout=subprocess.PIPE, process_group=0) as process:
        try:
            assert process.stdout is not None
            process.stdout.readline()
            yield
        finally:
            os.killpg(process.pid, signal.SIGKILL)


def print_durations(label: str, seconds: Sequence[float]) -> None:
    """Print the median and the maximum of `seconds`."""
    print(f"{label}: median {statistics.median(seconds):.3f} s, worst {max(seconds):.3f} s, n={len(seconds)}")


async def measure_commits(megabytes: float, round_count: int, pause_follower: bool) -> None:
    """Time `commit_round`."""
    async with run_checked_cluster(blob_size=int(megabytes * 1e6), pause_seconds=megabytes / 50) as cluster:
        if pause_follower:
            cluster.pause(cluster.get_followers()[0])
        start_time = time.monotonic()
        leader = psutil.Process(cluster.processes[cluster.get_leader()].pid)
        resident_sizes = []
        for _ in range(round_count):
            count = len(cluster.select_lines("commit"))
            await cluster.wait_until(lambda count=count: len(cluster.select_lines("commit")) > count)
            resident_sizes.append(leader.memory_info().rss // 10**6)
        print_durations(
            "store and commit", [line["seconds"] for line in cluster.select_lines("commit", start_time)]
        )
        lags = [line["seconds"] for line in cluster.select_lines("lag", start_time)]
        stall_count = sum(lag > 0.05 for lag in lags)
        print(f"event loop stalls over 50 ms: {stall_count}, worst {max(lags, default=0):.3f} s")
        print(f"leader memory: first {resident_sizes[0]} MB, peak {max(resident_sizes)} MB")


async def measure_failover(fault: str, trial_count: int, load_process_count: int, niceness: int) -> None:
    """Time from a fault in the leader to the next commit by another replica."""
    seconds = []
    election_count = 0
    async with run_checked_cluster() as cluster:
        for _ in range(trial_count):
            with run_busy_processes(load_process_count, niceness):
                first_epoch = (await cluster.wait_for_commits(5))["epoch"]
                name, start_time = cluster.get_leader(), time.monotonic()
                if fault == "kill":
                    await cluster.kill(name)
                else:
                    cluster.pause(name, with_etcd=fault == "pause")
                await cluster.wait_until(lambda name=name: cluster.get_leader() != name)
                commit = cluster.select_lines("commit")[-1]
                seconds.append(commit["time"] - start_time)
                election_count += commit["epoch"] - first_epoch
            if fault == "kill":
                await cluster.start(name)
            else:
                cluster.resume(name)
            await cluster.wait_until_caught_up(*cluster.names)
        print_durations(f"{fault} to next commit", seconds)
        print(f"elections beyond one for each fault: {election_count - trial_count}")


async def measure_restarts(trial_count: int, ledger_megabytes: int) -> None:
    """Time the recovery after all replicas are killed, and after one is wiped, without Python's start-up."""

    def get_start_time(names: Sequence[str]) -> float:
        events = (event for name in names for event in read_events(cluster.get_state_directory(name)))
        return max(event["monotonic"] for event in events if event["event"] == "process_started")

    restart_seconds, rejoin_seconds = [], []
    async with run_checked_cluster(ledger_megabytes=ledger_megabytes) as cluster:
        for _ in range(trial_count):
            await cluster.kill(*cluster.names)
            cluster.reboot_machines(*cluster.names)
            await cluster.start(*cluster.names)
            restart_seconds.append(
                (await cluster.wait_for_commits(1))["time"] - get_start_time(cluster.names)
            )
            await cluster.wait_until_caught_up(*cluster.names)
            name = cluster.get_followers()[0]
            await cluster.kill(name)
            cluster.wipe(name)
            await cluster.start(name)
            await cluster.wait_until(lambda name=name: cluster.get_status(name)["phase"] == "serving")
            rejoin_seconds.append(cluster.get_status(name)["time"] - get_start_time([name]))
    print_durations("restart of all replicas to next commit", restart_seconds)
    print_durations("start with an empty disk to serving", rejoin_seconds)


def write_history(directory: Path, round_count: int) -> None:
    """Write the state directory of `round_count` rounds, in finished runs. Each has a blob of a few bytes."""
    (directory / BLOB_DIRECTORY_NAME).mkdir(parents=True)
    record, digest, encoded = None, None, b""
    with (directory / COMMIT_FILE_NAME).open("wb") as log_file:
        for index in range(round_count):
            state = compute_digest(content := b"%d" % index)
            (directory / BLOB_DIRECTORY_NAME / state).write_bytes(content)
            run_number, round_number = divmod(index, RUN_ROUND_COUNT)
            record = create_record(
                record if round_number else None,
                1,
                state,
                run_id=f"{run_number:032x}",
                is_snapshot=not round_number,
                model=state if round_number == RUN_ROUND_COUNT - 1 else None,
                index=index,
                log_parent=digest,
            )
            digest = compute_digest(encoded := encode_record(record))
            log_file.write(encoded + b"\n")
    with closing(Mirror(directory, COMMIT_RECORD_CODEC)) as mirror:
        mirror.replace_entries(Watermark(3, 1), {HEAD_KEY: encoded, EPOCH_KEY: b"1"})


async def measure_history(round_count: int, trial_count: int) -> None:
    """Time starts and commits with a long history. The times include Python's start-up."""

    async def start_replicas(*names: str) -> float:
        start_time = time.monotonic()
        await cluster.start(*names)
        await cluster.wait_until(
            lambda: all(cluster.get_status(name)["phase"] == "serving" for name in names)
        )
        return time.monotonic() - start_time

    with tempfile.TemporaryDirectory(prefix="fallowmere-replication-") as directory:
        async with AsyncExitStack() as stack:
            cluster = ReplicaCluster(Path(directory), 3, pause_seconds=0.05)
            stack.push_async_callback(cluster.close)
            cluster.timeout_seconds = 1800
            first, *others = map(cluster.get_state_directory, cluster.names)
            write_history(first, round_count)
            for other in others:
                shutil.copytree(first, other, ignore=shutil.ignore_patterns(BLOB_DIRECTORY_NAME))
                shutil.copytree(
                    first / BLOB_DIRECTORY_NAME, other / BLOB_DIRECTORY_NAME, copy_function=os.link
                )
            print_durations("first start, without checkpoints", [await start_replicas(*cluster.names)])
            start_time = (await cluster.wait_for_commits(200))["time"]
            print_durations(
                "commit", [line["seconds"] for line in cluster.select_lines("commit", start_time)]
            )
            print_durations(
                "event loop stall",
                [0, *(line["seconds"] for line in cluster.select_lines("lag", start_time))],
            )
            name, seconds = cluster.get_followers()[0], []
            print(f"memory: {psutil.Process(cluster.processes[name].pid).memory_info().rss // 10**6} MB")
            for _ in range(trial_count):
                await cluster.kill(name)
                seconds.append(await start_replicas(name))
            print_durations("restart to serving", seconds)
            await cluster.kill(name)
            cluster.wipe(name)
            print_durations("empty disk to serving", [await start_replicas(name)])


async def measure_growth(round_count: int) -> None:
    """Print what the leader's replica uses after each fifth of `round_count` rounds."""
    async with run_checked_cluster(pause_seconds=0) as cluster:
        for target_round in range(round_count // 5, round_count + 1, round_count // 5):
            while cluster.select_lines("commit")[-1]["round"] < target_round:  # noqa: ASYNC110
                await asyncio.sleep(1)
            name = cluster.get_leader()
            directory = cluster.get_state_directory(name)
            replica, etcd = psutil.Process(cluster.processes[name].pid), cluster.get_etcd_process(name)
            sizes = {
                "replica memory": replica.memory_info().rss,
                "etcd memory": etcd.memory_info().rss,
                "etcd database": (directory / "etcd/member/snap/db").stat().st_size,
                "mirror": sum(path.stat().st_size for path in directory.glob("mirror.*")),
            }
            megabytes = ", ".join(f"{label} {size / 1e6:.1f} MB" for label, size in sizes.items())
            blob_count = len(list((directory / "blobs").iterdir()))
            print(f"round {target_round}: {megabytes}, {blob_count} blobs, {replica.num_fds()} descriptors")


async def run_stress(replica_count: int, fault_count: int, seed: int) -> None:
    """Inject overlapping faults while the leader writes."""
    async with run_checked_cluster(replica_count) as cluster:
        counts = await inject_random_faults(cluster, seed, fault_count)
    print(f"faults: {dict(counts)}")
    for kind in ("write", "commit", "takeover"):
        print(f"{kind}s checked: {len(cluster.select_lines(kind))}")


@click.group(help=__doc__)
def main() -> None:
    """Run one measurement."""


@main.command("commit")
@click.option("--megabytes", default=100.0, show_default=True)
@click.option("--rounds", "round_count", default=20, show_default=True)
@click.option("--pause-follower", is_flag=True)
def run_commit_command(megabytes: float, round_count: int, pause_follower: bool) -> None:
    """Latency of a commit."""
    asyncio.run(measure_commits(megabytes, round_count, pause_follower))


@main.command("failover")
@click.option("--fault", type=click.Choice(["kill", "pause", "pause-process"]), default="kill")
@click.option("--trials", "trial_count", default=20, show_default=True)
@click.option("--load-processes", "load_process_count", default=0, help="Busy processes on the same cores.")
@click.option("--load-niceness", "niceness", default=0)
def run_failover_command(fault: str, trial_count: int, load_process_count: int, niceness: int) -> None:
    """Time from the leader's failure to the next commit."""
    asyncio.run(measure_failover(fault, trial_count, load_process_count, niceness))


@main.command("restart")
@click.option("--trials", "trial_count", default=10, show_default=True)
@click.option("--ledger-megabytes", default=0, show_default=True)
def run_restart_command(trial_count: int, ledger_megabytes: int) -> None:
    """Time to recover from a crash of all replicas, and from a wiped disk."""
    asyncio.run(measure_restarts(trial_count, ledger_megabytes))


@main.command("history")
@click.option("--rounds", "round_count", type=click.IntRange(min=1), default=730_000, show_default=True)
@click.option("--trials", "trial_count", default=3, show_default=True)
def run_history_command(round_count: int, trial_count: int) -> None:
    """Starts and commits after many finished runs."""
    asyncio.run(measure_history(round_count, trial_count))


@main.command("soak")
@click.option("--rounds", "round_count", type=click.IntRange(min=5), default=10_000, show_default=True)
def run_soak_command(round_count: int) -> None:
    """Growth of memory and files."""
    asyncio.run(measure_growth(round_count))


@main.command("stress")
@click.option("--replicas", "replica_count", default=3, show_default=True)
@click.option("--faults", "fault_count", default=200, show_default=True)
@click.option("--seed", default=1, show_default=True)
def run_stress_command(replica_count: int, fault_count: int, seed: int) -> None:
    """Seeded kills, pauses, wipes and rollbacks against acknowledged writes."""
    asyncio.run(run_stress(replica_count, fault_count, seed))


if __name__ == "__main__":
    main()
