"""What the fork server's children do."""

import fcntl
import importlib
import os
from functools import partial
from pathlib import Path

import msgspec

from fallowmere.aggregator.process import run_aggregator
from fallowmere.client.follower import follow_runs
from fallowmere.client.process import run_client
from fallowmere.cluster.faults.reports import REPEAT_ANSWER, PhaseReport, send_report
from fallowmere.cluster.forkserver import ForkServer
from fallowmere.cluster.run_directory import RunDirectory
from fallowmere.cluster.tasks import NodeTask, PrepareTask
from fallowmere.concurrency import count_cores, run_until_terminated
from fallowmere.config import RUN_FILE_NAME, load_node, load_run
from fallowmere.coordinator.process import run_coordinator
from fallowmere.data.encoding.scaling import create_identity_scaling
from fallowmere.data.files.layout import TEST
from fallowmere.data.files.snapshot import TableChangedError, TableSnapshot
from fallowmere.data.files.watcher import read_complete_table, watch_bank_table
from fallowmere.data.indexing.index_loader import IndexLoader
from fallowmere.data.reader import has_labels, iterate_rows
from fallowmere.data.schema import Schema
from fallowmere.errors import FallowmereError, InputError
from fallowmere.failpoints import ClientPhase, RoundPhase, failpoint_handler
from fallowmere.provisioning.provision import get_bundle_directory
from fallowmere.serving.version_export import start_export_server
from fallowmere.training.warmup import compile_kernels, load_model_kernels
from fallowmere.transport.identity import Role

# One export can compute while the other waits for the disk.
EXPORTS_PER_CORE = 2


def run_task(directory: RunDirectory, encoded_task: bytes) -> None:
    """Run a `PrepareTask` or a `NodeTask`; raise unless it finishes."""
    task = msgspec.json.decode(encoded_task, type=PrepareTask | NodeTask)
    if isinstance(task, PrepareTask):
        _prepare_banks(directory, task)
        return
    if task.role is Role.CLIENT and task.is_single_machine:
        # Hundreds of runnable banks delay the servers even at the highest niceness (journal/fan-in.md).
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    if task.role is Role.CLIENT and task.follows_runs:
        start_export_server(
            load_run(get_bundle_directory(directory.path, task.name) / RUN_FILE_NAME).training
        )
    finished_names = []

    async def run_to_end() -> None:
        await _run_node(directory, task)
        finished_names.append(task.name)

    run_until_terminated(run_to_end())
    if not finished_names:
        raise FallowmereError(f"{task.name} was terminated")


def _prepare_banks(directory: RunDirectory, task: PrepareTask) -> None:
    schema = load_run(directory.config_path).schema
    for bank in task.banks:
        bank_directory, cache_directory = Path(task.data_directory, bank), directory.get_cache_directory(bank)
        # The launcher has waited for these tables.
        loader = IndexLoader(bank_directory, schema, cache_directory, is_presumed_complete=True)
        try:
            loader.use_first_index(lambda *_: None)
            # This only finds invalid values early. The client waits for the table that it scores.
            watcher = watch_bank_table(bank_directory, TEST, is_presumed_complete=True)
            read_complete_table(watcher, partial(_check_test_table, schema))
        except TableChangedError as error:
            raise InputError(str(error)) from error


def _check_test_table(schema: Schema, table: TableSnapshot) -> None:
    if table.files:
        for _ in iterate_rows(table, schema, create_identity_scaling(schema), has_labels(table, schema)):
            pass


async def _run_node(directory: RunDirectory, task: NodeTask) -> None:
    node = load_node(
        get_bundle_directory(directory.path, task.name),
        state_directory=directory.get_state_directory(task.role, task.name),
        data_directory=Path(task.data_directory) / task.name,
        predictions_path=directory.predictions_directory / f"{task.name}.parquet",
        etcd_path=Path(task.etcd_path),
        listen_host=task.listen_host,
        proxy=task.proxy,
    )
    failpoint_handler.set(partial(_handle_failpoint, directory, task))
    if task.role is Role.COORDINATOR:
        await run_coordinator(node)
    elif task.role is Role.AGGREGATOR:
        await run_aggregator(node)
    elif task.follows_runs:
        await follow_runs(node, _get_scoring_lock_path(directory, task, EXPORTS_PER_CORE))
    else:
        await run_client(node, waits_for_resume=False)


def _get_scoring_lock_path(directory: RunDirectory, task: NodeTask, locks_per_core: int = 1) -> Path:
    directory.scoring_locks_directory.mkdir(exist_ok=True)
    return directory.scoring_locks_directory / str(task.index % (locks_per_core * count_cores()))


async def _handle_failpoint(
    directory: RunDirectory, task: NodeTask, phase: RoundPhase | ClientPhase, round_number: int
) -> bool:
    if phase is ClientPhase.PREDICT and task.is_single_machine:
        # All banks finish together, and scoring takes memory. The exit of the process releases the lock.
        lock_path = _get_scoring_lock_path(directory, task)
        fcntl.flock(os.open(lock_path, os.O_CREAT | os.O_WRONLY), fcntl.LOCK_EX)
    if phase not in task.reported_phases:
        return False
    return (
        await send_report(task.report_address, PhaseReport(task.name, round_number, phase)) == REPEAT_ANSWER
    )


def serve_tasks(run_path: Path) -> None:
    """Load what the nodes of `run_path` share, and fork one for each request on standard input."""
    run_directory = RunDirectory(run_path)
    server = ForkServer(partial(run_task, run_directory))
    run = load_run(run_directory.config_path)
    compile_kernels(run.training, run.schema)
    load_model_kernels(run.training)
    # Every bank would import these at their first use.
    for name in ("cryptography.hazmat.backends.openssl", "fallowmere.data.indexing.cache_builder"):
        importlib.import_module(name)
    server.serve_requests()
