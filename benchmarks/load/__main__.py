"""Thousands of banks connect at once and train, against real servers.

    python -m benchmarks.load local DATA_DIR --banks 10000 --kill-after 40

On separate machines, plan and start the servers with `benchmarks.performance.plan` and `.host`. Then run
`banks` on each other machine, copy all RUN_DIRs together, and run `report`. Each process trains on one bank
of DATA_DIR. Give the banks a core for each 250 that connect at once, or set --concurrency.
"""

import asyncio
import multiprocessing
import time
from contextlib import suppress
from pathlib import Path

import click

from benchmarks.cluster.workspace import open_output, output_option
from benchmarks.load.banks import host_banks
from benchmarks.load.report import LOAD_DIRECTORY_NAME, format_value, measure_load
from benchmarks.load.servers import sample_servers, start_servers
from fallowmere.cluster.addresses import PortReservations
from fallowmere.cluster.settings import SimulationSettings, override_settings
from fallowmere.cluster.topology import plan_run
from fallowmere.concurrency import count_cores
from fallowmere.config import load_run
from fallowmere.data.files.layout import list_banks
from fallowmere.events import log_event, open_event_log
from fallowmere.generator.transactions import SCHEMA
from fallowmere.generator.writer import format_bank_id
from fallowmere.provisioning.provision import provision
from fallowmere.run_layout import RunLayout
from fallowmere.toml_files import encode_toml

_directory = click.Path(exists=True, file_okay=False, resolve_path=True, path_type=Path)
_processes = multiprocessing.get_context("spawn")


def plan_local_run(run_path, reservations, bank_count, cohort_size, model, round_count=None):
    """Provision three coordinators and three aggregators on this machine, under the real budget window."""
    overrides = {
        "training.model": model,
        "rounds.cohort_size": cohort_size,
        "rounds.count": round_count,
        "budget.window_seconds": 3600,
        "cluster.leaf_count": 2,
    }
    settings = override_settings(SimulationSettings(), None, overrides)
    run = plan_run(settings, SCHEMA, [format_bank_id(index) for index in range(bank_count)], reservations)
    run_path.mkdir()
    RunLayout(run_path).config_path.write_bytes(encode_toml(run))
    provision(run, run_path)


def run_banks(run_path, data_directory, share, process_count, start_time, on_start=None, **options):
    """Host a `share` of the banks until they have finished. The first share also samples the servers."""
    index, count = share
    names, sources = load_run(RunLayout(run_path).config_path).banks[index::count], list_banks(data_directory)
    barrier, processes = _processes.Barrier(process_count + 1), []
    for offset in range(process_count):
        number = index * process_count + offset
        directories = data_directory / sources[number % len(sources)], run_path / LOAD_DIRECTORY_NAME
        arguments = run_path, names[offset::process_count], directories[0], directories[1] / f"banks-{number}"
        processes.append(
            _processes.Process(
                target=host_banks, args=(*arguments, barrier, start_time, options), daemon=True
            )
        )
        processes[-1].start()

    async def watch_processes():
        tasks = [asyncio.create_task(sample_servers(run_path))] if index == 0 else []
        while barrier.n_waiting < process_count and all(process.is_alive() for process in processes):  # noqa: ASYNC110
            await asyncio.sleep(0.1)
        barrier.wait(timeout=1.0)
        await asyncio.sleep(start_time - time.time())
        tasks += [asyncio.create_task(on_start())] if on_start else []
        for process in processes:
            await asyncio.to_thread(process.join)

    (directory := run_path / LOAD_DIRECTORY_NAME / f"operator-{index}").mkdir(parents=True)
    open_event_log(directory)
    asyncio.run(watch_processes())
    if any(process.exitcode for process in processes):
        raise click.ClickException("a process of banks has failed")


def print_report(run_path, kill_time=None):
    for phase, figures in measure_load(run_path, kill_time).items():
        click.echo(phase)
        for name, value in figures.items():
            click.echo(f"  {name}: {format_value(value)}")


def add_bank_options(command):
    for decorator in (
        click.argument("data_directory", metavar="DATA_DIR", type=_directory),
        click.option("--processes", "process_count", default=count_cores(), show_default="one for each core"),
        click.option("--seconds", default=60.0, help="The banks stop after this long."),
        click.option("--ramp-seconds", default=0.0, help="The banks connect at random times within this."),
        click.option(
            "--concurrency",
            type=int,
            help="The first connections that a process sets up at once. Set it if the banks lack cores.",
        ),
        click.option("--work-seconds", default=0.2, help="The least time that a bank takes for an update."),
    ):
        command = decorator(command)
    return command


@click.group(help=__doc__, context_settings={"show_default": True})
def main():
    pass


@main.command("local")
@add_bank_options
@click.option("--banks", "bank_count", default=1000)
@click.option("--cohort-size", type=int, help="[default: as in a run]")
@click.option("--rounds", "round_count", type=int, help="[default: as in a run]")
@click.option("--model", default="full")
@click.option(
    "--kill-after", "kill_seconds", type=float, help="Kill an aggregator this long after the start."
)
@output_option
def run_locally(bank_count, cohort_size, round_count, model, kill_seconds, output_directory, **options):
    """Run the servers and the banks on this machine, and report."""

    async def kill_aggregator():
        await asyncio.sleep(kill_seconds)
        servers["leaf-1"].kill()
        log_event("aggregator_killed")

    with open_output(output_directory) as directory, PortReservations() as reservations:
        plan_local_run(
            run_path := directory / "run", reservations, bank_count, cohort_size, model, round_count
        )
        with start_servers(run_path) as servers, suppress(KeyboardInterrupt):
            on_start = kill_aggregator if kill_seconds else None
            run_banks(run_path, share=(0, 1), start_time=0.0, on_start=on_start, **options)
        print_report(run_path)


@main.command("banks")
@click.argument("run_path", metavar="RUN_DIR", type=_directory)
@add_bank_options
@click.option("--share", type=(int, int), default=(0, 1), help="Host every COUNTth bank from INDEX.")
@click.option("--start-at", "start_time", default=0.0, help="The Unix time at which all banks connect.")
def run_remotely(**options):
    """Host banks of the run in RUN_DIR, whose servers are running."""
    run_banks(**options)


@main.command("report")
@click.argument("run_path", metavar="RUN_DIR", type=_directory)
@click.option("--killed-at", "kill_time", type=float, help="The Unix time at which an aggregator was killed.")
def report_run(run_path, kill_time):
    """Print the figures of RUN_DIR."""
    print_report(run_path, kill_time)


if __name__ == "__main__":
    main()
