"""Assembles and runs a bank's client."""

import asyncio
import errno
import os
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from fallowmere.bilevel.problem import Arrays
from fallowmere.checked_files import write_with_digest_file
from fallowmere.client.column_check import ColumnCheck
from fallowmere.client.held_out_quality import write_held_out_quality
from fallowmere.client.meter import open_client_meter
from fallowmere.client.meter_files import get_copy_directory
from fallowmere.client.own_model import load_own_parameters
from fallowmere.client.own_run import check_approval, read_own_progress
from fallowmere.client.predictions import check_predictions_path
from fallowmere.client.router import open_router
from fallowmere.client.storage import CACHE_DIRECTORY_NAME, MODEL_FILE_NAME, ProgressFile
from fallowmere.client.worker import Worker
from fallowmere.concurrency import open_task_group
from fallowmere.config import CATEGORY_KEY_FILE_NAME, NodeConfig
from fallowmere.data.index import BankIndex
from fallowmere.data.indexer import BankIndexer
from fallowmere.data.interruption import interrupt_on
from fallowmere.data.layout import TEST
from fallowmere.data.watcher import TableWatcher, read_complete_table, watch_bank_table
from fallowmere.errors import FallowmereError, InputError
from fallowmere.events import log_event, open_event_log
from fallowmere.failpoints import ClientPhase, evaluate_failpoint
from fallowmere.files import lock_directory, write_atomically
from fallowmere.hashing import Buffer
from fallowmere.memory import trim_heap, tune_client_memory
from fallowmere.privacy.keys import CategoryKey, encode_category_key, get_backup_path, read_backup_keys
from fallowmere.protocol.participant import Progress
from fallowmere.training.blobs import JobDigests, read_model_blob
from fallowmere.training.client import ClientTrainer

PREDICTIONS_FILE_NAME = "predictions.parquet"
SCORING_NICENESS = 15

_FULL_DISK_ERRNOS = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)


async def run_client(node: NodeConfig) -> None:
    """Take part in the run, and return once this bank has the final model and its predictions."""
    try:
        await _run_client(node)
    except OSError as error:
        if error.errno not in _FULL_DISK_ERRNOS:
            raise
        paths = " or ".join(str(path) for path in (node.state_directory, node.predictions_path) if path)
        raise FallowmereError(
            f"cannot write to {paths}: {os.strerror(error.errno)}. "
            "Free space on that disk and start the client again; it resumes from its stored progress"
        ) from error


async def _run_client(node: NodeConfig) -> None:
    if node.data_directory is None:
        raise InputError(f"bank {node.name!r} has no data: pass --data, or set data_directory in node.toml")
    check_approval(node)
    run, directory, policy = node.run, node.state_directory, node.run.get_policy()
    cache_directory = directory / CACHE_DIRECTORY_NAME
    with ExitStack() as stack:
        stack.enter_context(lock_directory(directory))
        open_event_log(directory)
        _back_up_category_key(node)
        progress = _load_progress(node)
        # Its token bucket for connections fills while the tables are indexed.
        meter = stack.enter_context(open_client_meter(directory, policy, get_copy_directory(node)))
        indexer = stack.enter_context(BankIndexer(node.data_directory, run.schema, cache_directory))
        test_watcher = watch_bank_table(node.data_directory, TEST)
        create_trainer = partial(
            ClientTrainer,
            run.training,
            run.schema,
            node.name,
            node.data_directory,
            cache_directory,
            category_key=node.load_category_key(),
        )
        trainer = create_trainer(get_index=indexer.get_index)
        tune_client_memory()
        # Bad data stops the client before it connects.
        await asyncio.to_thread(indexer.get_index)
        trim_heap()
        progress_file = stack.enter_context(closing(ProgressFile(directory)))
        column_check = ColumnCheck(indexer.get_index, node.load_category_key())
        worker = Worker(node, policy, progress, progress_file, meter, trainer, column_check)
        async with open_router(node, policy.job, meter) as router, open_task_group() as group:
            checks = group.create_task(worker.column_check.check_periodically())
            model_blob = await worker.run_rounds(router)
            checks.cancel()
        await _finish_run(worker, create_trainer, indexer, test_watcher, node.data_directory, model_blob)


def _load_progress(node: NodeConfig) -> Progress:
    jobs = JobDigests(node.run.training, node.run.schema)
    progress = read_own_progress(node) or Progress(job=jobs.current)
    log_event("progress_loaded", highest_round=progress.highest_round)
    return replace(progress, job=jobs.current)


def _back_up_category_key(node: NodeConfig) -> None:
    """Keep the run and its stored model readable after another bundle has replaced the key."""
    if (key := node.load_category_key()) is None:
        return
    _write_backup_key(node.state_directory, key)
    # A warm start needs the key after the state directory was emptied. The bundle may be read-only.
    with suppress(OSError):
        for used_key in (key, *key.backups.values()):
            _write_backup_key(node.bundle_directory, used_key)


def _write_backup_key(directory: Path, key: CategoryKey) -> None:
    path = directory / CATEGORY_KEY_FILE_NAME
    if key.fingerprint not in read_backup_keys(path):
        write_atomically(get_backup_path(path, key.fingerprint), encode_category_key(key))


async def _finish_run(
    worker: Worker,
    create_trainer: Callable[..., ClientTrainer],
    indexer: BankIndexer,
    test_watcher: TableWatcher,
    data_directory: Path,
    model_blob: Buffer,
) -> None:
    directory = worker.node.state_directory
    worker.progress_file.flush()
    write_with_digest_file(directory / MODEL_FILE_NAME, model_blob)
    round_number = worker.progress.highest_round
    await evaluate_failpoint(ClientPhase.PREDICT, round_number)
    model = read_model_blob(model_blob).decrypt_vocabulary(worker.node.load_category_key())

    def fit_head(index: BankIndex) -> Arrays:
        return create_trainer(get_index=lambda: index).personalize_model(model, worker.progress.private_state)

    def load_head() -> Arrays:
        test_watcher.observe_table()
        # The head is stored for good, so the estimates of a provisional index must not calibrate it.
        fit_parameters = partial(indexer.use_complete_index, fit_head)
        with interrupt_on(indexer.closed):
            return load_own_parameters(model, directory, data_directory, fit_parameters)

    parameters = await asyncio.to_thread(load_head)
    log_event("model_ready", round=round_number)
    worker.column_check.scaling_arrays = model.scaling.to_arrays()
    output_path = worker.node.predictions_path or directory / PREDICTIONS_FILE_NAME

    def score_tables() -> None:
        # Other clients on this machine may still be fitting their heads. This affects only this thread.
        os.nice(SCORING_NICENESS)
        worker.column_check.check_columns()
        if not (index := indexer.get_index()).train.is_complete:
            index = indexer.get_complete_index()
        write_held_out_quality(directory, index, model, parameters)
        # The state directory has more files than at the start.
        if worker.node.predictions_path is not None:
            check_predictions_path(worker.node, output_path)
        write_predictions = partial(create_trainer().write_predictions, model, parameters, output_path)
        with interrupt_on(indexer.closed):
            read_complete_table(test_watcher, write_predictions)

    await asyncio.to_thread(score_tables)
    log_event("run_finished", round=round_number)
