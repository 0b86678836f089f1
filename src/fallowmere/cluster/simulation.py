"""Starts or resumes a local run, and summarizes it."""

import asyncio
import os
import threading
import time
from collections.abc import Callable
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fallowmere.cluster.addresses import PortReservations
from fallowmere.cluster.faults.schedule import FaultSchedule
from fallowmere.cluster.faults.targets import TargetResolver
from fallowmere.cluster.history import CommitHistory
from fallowmere.cluster.launcher import Launcher, LaunchResult
from fallowmere.cluster.progress import ProgressListener
from fallowmere.cluster.run_directory import Manifest, RunDirectory, create_manifest, list_conflicts
from fallowmere.cluster.settings import REAL_WINDOW_SECONDS, SimulationSettings
from fallowmere.cluster.summary import Summary, create_summary
from fallowmere.cluster.topology import plan_run
from fallowmere.data.files.interruption import interrupt_on
from fallowmere.data.files.snapshot import TableChangedError
from fallowmere.data.files.watcher import TIMEOUT_SECONDS, TableWatcher, wait_for_tables
from fallowmere.data.indexing.index_loader import IndexLoader
from fallowmere.errors import InputError
from fallowmere.files import lock_directory, raise_descriptor_limit, write_atomically
from fallowmere.monitoring.page import REPORT_FILE_NAME, write_report
from fallowmere.protocol.settings import Policy
from fallowmere.replication.binary import find_etcd
from fallowmere.toml_files import encode_toml

# A launcher that is killed loses at most this much of its wall time.
WALL_TIME_SAVE_SECONDS = 5.0


async def run_simulation(
    data_directory: str | os.PathLike[str],
    output_directory: str | os.PathLike[str],
    settings: SimulationSettings | None = None,
    *,
    faults: FaultSchedule | None = None,
    listener: ProgressListener | None = None,
) -> Summary:
    """The coroutine behind `fallowmere.api.simulate`. Cancelling it ends all processes."""
    started_at = time.monotonic()
    listener = listener or ProgressListener()
    directory = RunDirectory(Path(output_directory))
    # Refuses a foreign directory before the lock writes to it.
    stored = directory.read_manifest()
    manifest = create_manifest(Path(data_directory), settings or SimulationSettings(), stored)
    watchers = _watch_tables(directory, manifest)
    _load_model(manifest, listener)
    await _wait_for_tables(watchers)
    if any(watcher.is_being_written for watcher in watchers):
        manifest = create_manifest(Path(data_directory), settings or SimulationSettings(), stored)
    raise_descriptor_limit()
    with lock_directory(directory.path), PortReservations() as reservations:
        if stored := directory.read_manifest():
            listener.report_message(f"Resuming after round {_check_resumption(directory, stored, manifest)}")
            started_at -= stored.wall_seconds
            manifest = replace(manifest, data_versions=stored.data_versions)
        manifest = directory.add_data_versions(manifest)
        run = plan_run(manifest.settings, manifest.schema, list(manifest.table_bytes), reservations)
        if faults is not None:
            # Rejects unknown names before any work is done.
            TargetResolver(run, faults)
        listener.report_message(_describe_budget(run.get_policy()))
        launcher = Launcher(run, directory, manifest, find_etcd(), faults, listener)

        def save_manifest() -> None:
            directory.write_manifest(replace(manifest, wall_seconds=time.monotonic() - started_at))

        save_manifest()
        directory.summary_path.unlink(missing_ok=True)
        (directory.path / REPORT_FILE_NAME).unlink(missing_ok=True)
        write_atomically(directory.config_path, encode_toml(run), is_private=False)
        result = await _run_launcher(launcher, save_manifest)
        # A large table has its digest only now that its bank has indexed all of it.
        manifest = directory.add_data_versions(manifest)
        save_manifest()
        summary = create_summary(run, directory, Path(data_directory), result, time.monotonic() - started_at)
        encoded_summary = msgspec.json.format(msgspec.json.encode(summary))
        write_atomically(directory.summary_path, encoded_summary, b"\n", is_private=False)
        write_report(directory.path, directory.path / REPORT_FILE_NAME)
        return summary


def _watch_tables(directory: RunDirectory, manifest: Manifest) -> list[TableWatcher]:
    loaders = (
        IndexLoader(Path(manifest.data_directory, bank), manifest.schema, directory.get_cache_directory(bank))
        for bank in manifest.table_bytes
    )
    return [watcher for loader in loaders for watcher in loader.watchers]


async def _wait_for_tables(watchers: list[TableWatcher]) -> None:
    """Wait for all banks at once, so that the manifest describes complete tables."""
    stop_event = threading.Event()
    try:
        with interrupt_on(stop_event):
            await asyncio.to_thread(wait_for_tables, watchers, TIMEOUT_SECONDS)
    except TableChangedError as error:
        raise InputError(str(error)) from error
    finally:
        stop_event.set()


def _load_model(manifest: Manifest, listener: ProgressListener) -> None:
    """Check the training settings, and compile any kernels into the cache that the fork server reads."""
    listener.report_message("Loading the model")
    # The import is slow, which must not delay `--help`.
    from fallowmere.training.warmup import compile_kernels

    compile_kernels(manifest.settings.training, manifest.schema)


def _check_resumption(directory: RunDirectory, stored: Manifest, requested: Manifest) -> int:
    """Return the number of committed rounds, or raise if `requested` cannot continue them."""
    history = CommitHistory(directory)
    history.read_new_records()
    if conflicts := list_conflicts(
        stored, requested, history.min_round_count, history.head.layout.payload_size if history.head else 0
    ):
        raise InputError(
            f"cannot resume the run in {directory.path}: {'; '.join(conflicts)}. "
            "Choose another output directory for a new run."
        )
    return history.committed_rounds


def _describe_budget(policy: Policy) -> str:
    description = f"Each bank may upload {policy.budget_bytes / 1e6:.3g} MB in {policy.window_seconds:g} s"
    if policy.window_seconds < REAL_WINDOW_SECONDS:
        return f"{description}, which stands for one hour (--budget-window 3600 keeps the real window)"
    return description


async def _run_launcher(launcher: Launcher, save_manifest: Callable[[], None]) -> LaunchResult:
    launch = asyncio.ensure_future(launcher.run_cluster())
    try:
        while not (await asyncio.wait([launch], timeout=WALL_TIME_SAVE_SECONDS))[0]:
            await asyncio.to_thread(save_manifest)
        return launch.result()
    finally:
        launch.cancel()
        await asyncio.wait([launch])
        save_manifest()
