"""Runs one machine's share of a run from `benchmarks.performance.plan`.

python -m benchmarks.performance.host RUN_DIR --server HOST
python -m benchmarks.performance.host RUN_DIR --data DATA_DIR [--banks INDEX COUNT] [--dropout 0.3]

Banks run until they have scored their test tables, and a server until it is interrupted. Afterwards, copy all
machines' RUN_DIRs over each other for `benchmarks.performance.main_job`.
"""

import asyncio
import time
from functools import partial
from pathlib import Path

import click
import msgspec
import psutil

from benchmarks.performance.bank_faults import BankFaults
from benchmarks.performance.usage import record_usage
from fallowmere.cluster.processes import start_fork_server
from fallowmere.cluster.supervisor import NodeSupervisor
from fallowmere.cluster.tasks import NodeTask
from fallowmere.concurrency import open_task_group, run_until_terminated
from fallowmere.config import CoordinatorConfig, load_run
from fallowmere.data.layout import list_banks
from fallowmere.data.schema import SCHEMA_FILE_NAME
from fallowmere.replication.binary import find_etcd
from fallowmere.run_layout import RunLayout
from fallowmere.transport.identity import Role

LAUNCHES_DIRECTORY_NAME = "launches"
QUALITY_DIRECTORY_NAME = "quality"
SAMPLE_SECONDS = 10.0


async def run_host(
    run_path: Path,
    roles: dict[str, Role],
    data_directory: Path | None,
    faults: BankFaults,
    listen_host: str | None,
) -> None:
    """Run the nodes `roles`, which are one server or any number of banks, until all have finished."""
    layout = RunLayout(run_path)
    report_address = str(run_path / "phases.socket")
    async with (
        start_fork_server("fallowmere.cluster.children", [str(run_path)], layout.log_directory) as spawner,
        open_task_group() as group,
    ):
        dispatcher = group.create_task(spawner.dispatch_replies())
        nodes = {
            name: NodeSupervisor(name, layout.get_state_directory(role, name), spawner)
            for name, role in roles.items()
        }
        tasks = [
            NodeTask(
                role=role,
                name=name,
                index=index,
                data_directory=str(data_directory),
                etcd_path=str(find_etcd()) if role is Role.COORDINATOR else "",
                is_single_machine=False,
                listen_host=listen_host,
                report_address=report_address,
                reported_phases=faults.reported_phases,
            )
            for index, (name, role) in enumerate(roles.items())
        ]
        throttle = group.create_task(faults.throttle_banks(nodes))
        async with await asyncio.start_unix_server(partial(faults.handle_report, nodes), report_address):
            await asyncio.gather(
                *(nodes[task.name].run_node(msgspec.json.encode(task), print) for task in tasks)
            )
        throttle.cancel()
        dispatcher.cancel()


def link_data(run_path: Path, source_directory: Path, banks: tuple[str, ...]) -> Path:
    """Return a data directory in which `banks` reuse the tables of `source_directory` in turn."""
    directory, source_banks = run_path / "data", list_banks(source_directory)
    directory.mkdir()
    (directory / SCHEMA_FILE_NAME).symlink_to(source_directory / SCHEMA_FILE_NAME)
    for index, bank in enumerate(banks):
        (directory / bank).symlink_to(source_directory / source_banks[index % len(source_banks)])
    return directory


def write_result(path: Path, result: object) -> None:
    """Write `result` as JSON, unless an earlier launch on this machine has."""
    path.parent.mkdir(exist_ok=True)
    if not path.exists():
        path.write_bytes(msgspec.json.encode(result))


@click.command(context_settings={"show_default": True})
@click.argument(
    "run_path", metavar="RUN_DIR", type=click.Path(exists=True, resolve_path=True, path_type=Path)
)
@click.option("--server", "host", help="Run the server that the plan puts on this host.")
@click.option("--listen", "listen_host", help="The address that the server binds.  [default: its host]")
@click.option(
    "--data",
    "data_directory",
    type=click.Path(exists=True, resolve_path=True, path_type=Path),
    help="Run the banks of this directory.",
)
@click.option(
    "--banks", "share", type=(int, int), help="Instead run every COUNTth bank from INDEX on that data."
)
@click.option("--dropout", default=0.0, help="The share of each round's banks that is killed.")
@click.option("--slow-share", default=0.0, help="The share of the banks that is ten times slower.")
def main(
    run_path: Path,
    host: str | None,
    listen_host: str | None,
    data_directory: Path | None,
    share: tuple[int, int] | None,
    dropout: float,
    slow_share: float,
) -> None:
    """Run either a server or banks, and record the launch time, resource use and quality in RUN_DIR."""
    run = load_run(RunLayout(run_path).config_path)
    if data_directory and share:
        data_directory = link_data(run_path, data_directory, run.banks[share[0] :: share[1]])
    if data_directory:
        roles = dict.fromkeys(list_banks(data_directory), Role.CLIENT)
    else:
        roles = {
            server.name: Role.COORDINATOR if isinstance(server, CoordinatorConfig) else Role.AGGREGATOR
            for server in run.servers
            if server.host == host
        }
    if not roles:
        raise click.UsageError("--server or --data must select a node of the run")
    write_result(run_path / LAUNCHES_DIRECTORY_NAME / min(roles), get_launch_time())
    with record_usage(run_path, SAMPLE_SECONDS, name=min(roles)):
        run_until_terminated(
            run_host(run_path, roles, data_directory, BankFaults(dropout, slow_share), listen_host)
        )
    if data_directory:
        # Imported here because the time of this process's start counts toward the run.
        from fallowmere.training.quality import evaluate_predictions

        quality = evaluate_predictions(data_directory, RunLayout(run_path).predictions_directory)
        write_result(run_path / QUALITY_DIRECTORY_NAME / min(roles), quality.banks)


def get_launch_time() -> float:
    """Return the wall time at which this process started. psutil rounds the boot time to seconds."""
    start_uptime = psutil.Process().create_time() - psutil.boot_time()
    return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + start_uptime


if __name__ == "__main__":
    main()
