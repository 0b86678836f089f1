"""Runs one machine's share of a run from `benchmarks.performance.plan`, with churn and server crashes.

python -m benchmarks.performance.host RUN_DIR --server HOST [--crash-round 10]
python -m benchmarks.performance.host RUN_DIR --banks INDEX COUNT [--dropout 0.3] [--slowdown 4]
python -m benchmarks.performance.host RUN_DIR --data DATA_DIR

Afterwards, copy all machines' RUN_DIRs over each other for `benchmarks.performance.report`.
"""

import asyncio
import random
import signal
import time
from collections import defaultdict
from collections.abc import Mapping, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path

import click
import msgspec

from benchmarks.cluster.workspace import generate_banks
from benchmarks.performance.report import LAUNCHES_DIRECTORY_NAME
from benchmarks.performance.usage import record_usage
from fallowmere.cluster.faults.reports import PhaseReport
from fallowmere.cluster.processes import start_fork_server
from fallowmere.cluster.run_directory import RunDirectory
from fallowmere.cluster.supervisor import NodeSupervisor
from fallowmere.cluster.tasks import NodeTask
from fallowmere.concurrency import open_task_group
from fallowmere.config import CoordinatorConfig, load_run
from fallowmere.data.layout import list_banks
from fallowmere.failpoints import ClientPhase
from fallowmere.monitoring.cluster_status import open_monitor
from fallowmere.protocol.leader import Phase
from fallowmere.provisioning.provision import load_operator
from fallowmere.replication.binary import find_etcd
from fallowmere.transport.identity import Role

# Round time does not depend on the rows, so the banks of a machine share this many data sets.
DATA_SET_COUNT = 10
SAMPLE_SECONDS = 3.0
BANK_DOWN_SECONDS = (1.0, 20.0)
SERVER_DOWN_SECONDS = 10.0
CRASHING_AGGREGATOR = "leaf-1"
# A server is killed once this share of the quorum has uploaded.
CRASH_SHARES = {Role.AGGREGATOR: 0.25, Role.COORDINATOR: 0.5}
# The servers outlive the last commit by this time, so that every replica and machine learns of it.
LINGER_SECONDS = 5.0


@dataclass(frozen=True)
class BankFaults:
    """What happens to the banks.

    Attributes:
        dropout: The share of all banks that is killed in the middle of its upload in each round.
        rejoins_next_round: A killed bank restarts when the next round begins, not after a random time.
        slowdown: Each bank's local steps take a fixed multiple of their time, log-uniform from 1 to this.
    """

    dropout: float
    rejoins_next_round: bool
    slowdown: float

    def select_dropouts(self, banks: Sequence[str], round_number: int) -> set[str]:
        """Return the banks to kill in a round. Every machine selects the same ones."""
        return set(random.Random(round_number).sample(banks, round(self.dropout * len(banks))))


class BankDisturber:
    """Answers the phase reports of the banks on this machine.

    Attributes:
        has_run_ended: Set once a bank has been told of the last round.
    """

    def __init__(self, nodes: Mapping[str, NodeSupervisor], faults: BankFaults, banks: Sequence[str]) -> None:
        self.has_run_ended = asyncio.Event()
        self._nodes = nodes
        self._faults = faults
        self._rngs = {name: random.Random(name) for name in nodes}
        self._slowdowns = {name: faults.slowdown ** rng.random() for name, rng in self._rngs.items()}
        self._compute_starts: dict[str, float] = {}
        self._banks = banks
        self._dropouts: dict[int, set[str]] = {}
        self._round_starts: defaultdict[int, asyncio.Event] = defaultdict(asyncio.Event)

    async def handle_report(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Delay or kill the reporting bank; it continues when the connection closes."""
        with closing(writer):
            if not (line := await reader.readline()):
                return
            report = msgspec.json.decode(line, type=PhaseReport)
            node = self._nodes[report.node]
            if report.round not in self._dropouts:
                self._dropouts[report.round] = self._faults.select_dropouts(self._banks, report.round)
                self._round_starts[report.round].set()
            if report.phase == "predict":
                self.has_run_ended.set()
            elif report.phase == "compute":
                self._compute_starts[node.name] = time.monotonic()
            elif report.phase == "upload" and node.name in self._compute_starts:
                seconds = time.monotonic() - self._compute_starts.pop(node.name)
                await asyncio.sleep((self._slowdowns[node.name] - 1) * seconds)
            elif (
                report.phase == "transfer" and report.round > 1 and node.name in self._dropouts[report.round]
            ):
                self._dropouts[report.round].remove(node.name)
                async with node.keep_stopped(signal.SIGKILL):
                    await self._wait_for_restart(node.name, report.round)

    async def _wait_for_restart(self, bank: str, round_number: int) -> None:
        if self._faults.rejoins_next_round:
            # No bank on this machine may be left to report the next round.
            with suppress(TimeoutError):
                await asyncio.wait_for(self._round_starts[round_number + 1].wait(), max(BANK_DOWN_SECONDS))
        else:
            await asyncio.sleep(self._rngs[bank].uniform(*BANK_DOWN_SECONDS))


async def watch_server(run_path: Path, node: NodeSupervisor, role: Role, crash_rounds: set[int]) -> None:
    """Kill `node` at the peak of the uploads of `crash_rounds` if it is a target; return at the run's end."""
    if role is Role.AGGREGATOR and node.name != CRASHING_AGGREGATOR:
        crash_rounds = set()
    first_leaders: dict[int, str | None] = {}
    async with open_monitor(load_operator(run_path)) as monitor:
        while True:
            status = await monitor.fetch_status()
            leader = status.leader
            if leader and leader.phase is Phase.FINISHED:
                await asyncio.sleep(LINGER_SECONDS)
                return
            if leader and leader.round in crash_rounds:
                first_leader = first_leaders.setdefault(leader.round, status.leader_name)
                is_target = role is Role.AGGREGATOR or first_leader == node.name
                if is_target and leader.contributed_count >= CRASH_SHARES[role] * leader.quorum:
                    print(f"Killing {node.name} in round {leader.round}: {status.progress}", flush=True)
                    crash_rounds = crash_rounds - {leader.round}
                    async with node.keep_stopped(signal.SIGKILL):
                        await asyncio.sleep(SERVER_DOWN_SECONDS)
            is_crash_near = leader is not None and bool({leader.round, leader.round + 1} & crash_rounds)
            await asyncio.sleep(0.1 if is_crash_near else 2.0)


async def run_host(
    run_path: Path,
    roles: dict[str, Role],
    data_directory: Path,
    faults: BankFaults,
    crash_rounds: set[int],
    listen_host: str | None,
) -> None:
    """Run the nodes `roles`, which are one server or any number of banks, until the run ends."""
    directory = RunDirectory(run_path)
    report_address = str(run_path / "phases.socket")
    async with (
        start_fork_server("fallowmere.cluster.children", [str(run_path)], directory.log_directory) as spawner,
        open_task_group() as group,
    ):
        tasks = [group.create_task(spawner.dispatch_replies())]
        nodes = {
            name: NodeSupervisor(name, directory.get_state_directory(role, name), spawner)
            for name, role in roles.items()
        }
        for index, (name, role) in enumerate(roles.items()):
            task = NodeTask(
                role=role,
                name=name,
                index=index,
                data_directory=str(data_directory),
                etcd_path=str(find_etcd()) if role is Role.COORDINATOR else "",
                listen_host=listen_host,
                report_address=report_address,
                reported_phases=frozenset(ClientPhase),
            )
            tasks.append(group.create_task(nodes[name].run_node(msgspec.json.encode(task), print)))
        disturber = BankDisturber(nodes, faults, load_run(directory.config_path).banks)
        async with await asyncio.start_unix_server(disturber.handle_report, report_address):
            name, role = next(iter(roles.items()))
            if role is Role.CLIENT:
                await disturber.has_run_ended.wait()
            else:
                await watch_server(run_path, nodes[name], role, crash_rounds)
        for task in tasks:
            task.cancel()


def _link_data(run_path: Path, banks: list[str]) -> Path:
    directory = run_path / "data"
    directory.mkdir()
    for index, bank in enumerate(banks):
        source = generate_banks(DATA_SET_COUNT)
        (directory / bank).symlink_to(source / list_banks(source)[index % DATA_SET_COUNT])
    return directory


@click.command(context_settings={"show_default": True})
@click.argument(
    "run_path", metavar="RUN_DIR", type=click.Path(exists=True, resolve_path=True, path_type=Path)
)
@click.option("--server", "host", help="Run the server that the plan puts on this host.")
@click.option("--listen", "listen_host", help="The address that the server binds.  [default: its host]")
@click.option("--banks", "share", type=(int, int), help="Run every COUNTth bank, starting with INDEX.")
@click.option(
    "--data",
    "data_directory",
    type=click.Path(exists=True, resolve_path=True, path_type=Path),
    help="Run the banks of this directory, on their own data.",
)
@click.option("--dropout", default=0.0, help="The share of the banks that is killed in each round.")
@click.option("--rejoin-next-round", "rejoins_next_round", is_flag=True, help="Instead of after 1 to 20 s.")
@click.option("--slowdown", default=1.0, help="The ratio between the slowest and the fastest bank.")
@click.option("--crash-round", "crash_rounds", type=int, multiple=True, help="Kill the leader and a leaf.")
def main(
    run_path: Path,
    host: str | None,
    listen_host: str | None,
    share: tuple[int, int] | None,
    data_directory: Path | None,
    dropout: float,
    rejoins_next_round: bool,
    slowdown: float,
    crash_rounds: tuple[int, ...],
) -> None:
    """Run either a server or banks, and record the launch time and their resource use in RUN_DIR."""
    launched_at = time.time()
    run = load_run(RunDirectory(run_path).config_path)
    if data_directory:
        roles = dict.fromkeys(list_banks(data_directory), Role.CLIENT)
    elif share:
        roles = dict.fromkeys(run.banks[share[0] :: share[1]], Role.CLIENT)
    else:
        roles = {
            server.name: Role.COORDINATOR if isinstance(server, CoordinatorConfig) else Role.AGGREGATOR
            for server in run.servers
            if server.host == host
        }
    if not roles:
        raise click.UsageError("--server, --banks or --data must select a node of the run")
    (run_path / LAUNCHES_DIRECTORY_NAME).mkdir(exist_ok=True)
    (run_path / LAUNCHES_DIRECTORY_NAME / min(roles)).write_text(str(launched_at))
    data_directory = data_directory or _link_data(run_path, list(roles) if share else [])
    faults = BankFaults(dropout, rejoins_next_round, slowdown)
    with record_usage(run_path, SAMPLE_SECONDS, name=min(roles)):
        asyncio.run(run_host(run_path, roles, data_directory, faults, set(crash_rounds), listen_host))


if __name__ == "__main__":
    main()
