"""Runs one machine's share of a run from `benchmarks.performance.plan`.

python -m benchmarks.performance.host RUN_DIR --server HOST
python -m benchmarks.performance.host RUN_DIR --data DATA_DIR [--banks INDEX COUNT] [--dropout 0.3]

Banks follow the run until they have installed its last version, and then score their test tables. A server
runs until it is interrupted. Afterwards, copy all machines' RUN_DIRs over each other for
`benchmarks.performance.main_job`.
"""

import asyncio
import sys
import time
from functools import partial
from pathlib import Path

import click
import msgspec

from benchmarks.performance.activity import ACTIVITY_DIRECTORY_NAME, ACTIVITY_SAMPLE_SECONDS, measure_activity
from benchmarks.performance.bank_faults import BankFaults
from benchmarks.performance.machines import Machine, get_launch_time, measure_flops, write_machine
from benchmarks.performance.usage import record_samples, record_usage
from fallowmere.cluster.processes import start_fork_server
from fallowmere.cluster.supervisor import NodeSupervisor
from fallowmere.cluster.tasks import NodeTask
from fallowmere.concurrency import count_cores, open_task_group, run_until_terminated
from fallowmere.config import CoordinatorConfig, load_run
from fallowmere.data.files.layout import list_banks
from fallowmere.data.schema import SCHEMA_FILE_NAME
from fallowmere.run_layout import RunLayout
from fallowmere.transport.identity import Role

SAMPLE_SECONDS, POLL_SECONDS = 10.0, 2.0


async def run_server(run_path: Path, name: str, role: Role, listen_host: str | None) -> None:
    """Run the server's own command until it exits or this is cancelled."""
    arguments = [role, run_path / "bundles" / name]
    arguments += ["--state-directory", RunLayout(run_path).get_state_directory(role, name)]
    arguments += ["--listen", listen_host] if listen_host else []
    process = await asyncio.create_subprocess_exec(sys.executable, "-m", "fallowmere", *arguments)
    try:
        await process.wait()
    finally:
        if process.returncode is None:
            process.terminate()
            await process.wait()


async def wait_for_models(run_path: Path, banks: list[str], stop_time: float | None) -> None:
    """Return once `banks` have installed the last version, or at the Unix time `stop_time` if it is given."""
    if stop_time is not None:
        await asyncio.sleep(stop_time - time.time())
        return
    directories = [RunLayout(run_path).get_state_directory(Role.CLIENT, bank) for bank in banks]
    while directories:
        await asyncio.sleep(POLL_SECONDS)
        directories = [path for path in directories if not any(path.glob("models/*/current"))]
    # An earlier import would take CPU time from the banks' first version.
    from benchmarks.performance.bank_models import wait_for_last_version

    await wait_for_last_version(run_path, banks)


async def run_banks(
    run_path: Path, banks: list[str], data_directory: Path, faults: BankFaults, stop_time: float | None
) -> None:
    """Run `banks` as following clients until `wait_for_models` returns."""
    layout = RunLayout(run_path)
    report_address = str(run_path / "phases.socket")
    async with (
        start_fork_server(
            "fallowmere.cluster.fork_program", [str(run_path)], layout.log_directory
        ) as spawner,
        open_task_group() as group,
    ):
        dispatcher = group.create_task(spawner.dispatch_replies())
        nodes = {
            name: NodeSupervisor(name, layout.get_state_directory(Role.CLIENT, name), spawner)
            for name in banks
        }
        tasks = [
            NodeTask(
                role=Role.CLIENT,
                name=name,
                index=index,
                data_directory=str(data_directory),
                etcd_path="",
                is_single_machine=False,
                follows_runs=True,
                report_address=report_address,
                reported_phases=faults.reported_phases,
            )
            for index, name in enumerate(banks)
        ]
        async with await asyncio.start_unix_server(partial(faults.handle_report, nodes), report_address):
            jobs = [nodes[task.name].run_node(msgspec.json.encode(task), print) for task in tasks]
            running = [group.create_task(job) for job in (*jobs, faults.throttle_banks(nodes))]
            await wait_for_models(run_path, banks, stop_time)
        for task in (*running, dispatcher):
            task.cancel()


def link_data(run_path: Path, source_directory: Path, banks: tuple[str, ...]) -> Path:
    """Return a data directory in which `banks` reuse the tables of `source_directory` in turn."""
    directory, source_banks = run_path / "data", list_banks(source_directory)
    directory.mkdir()
    (directory / SCHEMA_FILE_NAME).symlink_to(source_directory / SCHEMA_FILE_NAME)
    for index, bank in enumerate(banks):
        (directory / bank).symlink_to(source_directory / source_banks[index % len(source_banks)])
    return directory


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
@click.option("--stop-at", "stop_time", type=float, help="Stop the banks at this Unix time instead.")
def main(
    run_path: Path,
    host: str | None,
    listen_host: str | None,
    data_directory: Path | None,
    share: tuple[int, int] | None,
    dropout: float,
    slow_share: float,
    stop_time: float | None,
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
    machine = Machine(sorted(roles), get_launch_time(), count_cores())
    write_machine(run_path, machine)
    activity_path = run_path / ACTIVITY_DIRECTORY_NAME / machine.name
    with (
        record_usage(run_path, SAMPLE_SECONDS, machine.name),
        record_samples(activity_path, ACTIVITY_SAMPLE_SECONDS, measure_activity),
    ):
        run_until_terminated(
            run_banks(run_path, machine.nodes, data_directory, BankFaults(dropout, slow_share), stop_time)
            if data_directory
            else run_server(run_path, machine.name, roles[machine.name], listen_host)
        )
    write_machine(run_path, msgspec.structs.replace(machine, flops=measure_flops()))
    if data_directory:
        from benchmarks.performance.bank_models import write_quality

        write_quality(run_path, data_directory, machine.nodes)


if __name__ == "__main__":
    main()
