"""A bank's client for the run of its bundle alone."""

import asyncio
import errno
import logging
import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from fallowmere.bilevel.problem import Arrays
from fallowmere.client.approvals import Approvals
from fallowmere.client.bank_run import BankRun, describe_missing_run, get_provisioned_run
from fallowmere.client.column_check import ColumnCheck
from fallowmere.client.held_out_quality import write_held_out_quality
from fallowmere.client.meter import Meter, open_client_meter
from fallowmere.client.meter_files import get_copy_directory
from fallowmere.client.own_model import load_own_parameters
from fallowmere.client.own_run import back_up_category_key
from fallowmere.client.predictions import check_predictions_path
from fallowmere.client.session import Session, open_session
from fallowmere.client.uploads import UploadBuilder
from fallowmere.client.worker import RunUnavailableError, Worker
from fallowmere.client_imports import client_start_time
from fallowmere.config import NodeConfig
from fallowmere.data.files.interruption import interrupt_on
from fallowmere.data.files.layout import TEST
from fallowmere.data.files.watcher import TableWatcher, read_complete_table, watch_bank_table
from fallowmere.data.indexing.index import BankIndex
from fallowmere.data.indexing.indexer import BankIndexer
from fallowmere.errors import FallowmereError, InputError
from fallowmere.events import log_event, open_event_log
from fallowmere.failpoints import ClientPhase, evaluate_failpoint
from fallowmere.files import lock_directory
from fallowmere.hashing import Buffer
from fallowmere.memory import trim_heap, tune_client_memory
from fallowmere.protocol.refusals import Reason
from fallowmere.runs.spec import decode_spec
from fallowmere.runs.status import RunStatus
from fallowmere.training.blobs import read_model_blob
from fallowmere.training.settings import compute_job_digest
from fallowmere.transport.backoff import Backoff
from fallowmere.work_priority import PRIORITY_LOCK_FILE_NAME, priority_lock_path

PREDICTIONS_FILE_NAME = "predictions.parquet"
SCORING_NICENESS = 15

_FULL_DISK_ERRNOS = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)

_logger = logging.getLogger(__name__)


@contextmanager
def open_bank_state(node: NodeConfig) -> Iterator[Meter]:
    """Lock the state directory of the bank `node`, open its event log, and yield its meter.

    Its background work yields to its rounds.
    """
    directory = node.state_directory
    priority_lock_path.set(directory / PRIORITY_LOCK_FILE_NAME)
    try:
        with lock_directory(directory):
            open_event_log(directory)
            back_up_category_key(node)
            # Its token bucket for connections fills during the imports and while the tables are indexed.
            policy, start_time = node.run.get_policy(), client_start_time.get()
            with open_client_meter(directory, policy, get_copy_directory(node), start_time) as meter:
                yield meter
    except OSError as error:
        if error.errno not in _FULL_DISK_ERRNOS:
            raise
        paths = " or ".join(str(path) for path in (directory, node.predictions_path) if path)
        raise FallowmereError(
            f"cannot write to {paths}: {os.strerror(error.errno)}. "
            "Free space on that disk and start the client again; it resumes from its stored progress"
        ) from error


async def run_client(node: NodeConfig, waits_for_resume: bool = True) -> None:
    """Take part in the run, and return once this bank has the final model and its predictions.

    A failed run raises `InputError` unless the client `waits_for_resume`.
    """
    data_directory, run = node.require_data_directory(), get_provisioned_run(node)
    run.check_approval()
    approval = Approvals(node).get_policy(run.id, run.spec.name)
    with ExitStack() as stack:
        meter = stack.enter_context(open_bank_state(node))
        progress = run.load_progress()
        indexer = stack.enter_context(BankIndexer(data_directory, run.spec.schema, run.cache_directory))
        test_watcher = watch_bank_table(data_directory, TEST)
        trainer = run.create_trainer(indexer.get_index)
        uploads = UploadBuilder(run, trainer, lambda: approval)
        tune_client_memory()
        # Bad data stops the client before it connects.
        await asyncio.to_thread(indexer.get_index)
        trim_heap()
        column_check = ColumnCheck(indexer.get_index, node.load_category_key())
        async with open_session(node, meter) as session:
            worker = Worker(run, session, progress, uploads, column_check, preparing_trainer=trainer)
            model_blob = await _wait_for_final_model(worker, waits_for_resume)
        await _finish_run(worker, indexer, test_watcher, data_directory, model_blob)


async def _wait_for_final_model(worker: Worker, waits_for_resume: bool = True) -> Buffer:
    backoff, reported_cause = Backoff(1.0), ""
    while True:
        try:
            return await worker.run_rounds()
        except RunUnavailableError as error:
            cause = await _explain_unavailable_run(worker.run, worker.session, waits_for_resume) or str(error)
        log_event("request_failed", run=worker.run.id, reason=Reason.MODEL_MISMATCH, error=cause)
        if cause != reported_cause:
            reported_cause = cause
            _logger.warning("%s: %s", Reason.MODEL_MISMATCH, cause)
        await backoff.wait()


async def _explain_unavailable_run(run: BankRun, session: Session, waits_for_resume: bool) -> str:
    """Return what the signed catalog says about `run`, or raise `InputError` if waiting would not help."""
    if (catalog := session.catalog) is None or not catalog.runs:
        return ""
    if entry := catalog.find_run(run.id):
        if entry.status is RunStatus.CANCELLED or (entry.status is RunStatus.FAILED and not waits_for_resume):
            raise InputError(describe_missing_run(run, catalog))
        return ""
    try:
        other = decode_spec(bytes(await session.fetch_blob(catalog.runs[0].spec_digest)))
    except FallowmereError as error:
        return str(error)
    if compute_job_digest(other.training, other.schema) == run.get_policy().job:
        raise InputError(describe_missing_run(run, catalog))
    return describe_missing_run(run, catalog)


async def _finish_run(
    worker: Worker, indexer: BankIndexer, test_watcher: TableWatcher, data_directory: Path, model_blob: Buffer
) -> None:
    run, node, round_number = worker.run, worker.run.node, worker.progress.highest_round
    await evaluate_failpoint(ClientPhase.PREDICT, round_number)
    model = read_model_blob(model_blob).decrypt_vocabulary(node.load_category_key())

    def fit_head(index: BankIndex) -> Arrays:
        return run.create_trainer(lambda: index).personalize_model(model, worker.progress.private_state)

    def load_head() -> Arrays:
        test_watcher.observe_table()
        # The head is stored for good, so the estimates of a provisional index must not calibrate it.
        fit_parameters = partial(indexer.use_complete_index, fit_head)
        with interrupt_on(indexer.closed):
            return load_own_parameters(model, run.directory, data_directory, fit_parameters)

    parameters = await asyncio.to_thread(load_head)
    log_event("model_ready", run=run.id, round=round_number)
    worker.column_check.scaling_arrays = model.scaling.to_arrays()
    output_path = node.predictions_path or run.directory / PREDICTIONS_FILE_NAME

    def score_tables() -> None:
        # Other clients on this machine may still be fitting their heads. This affects only this thread.
        os.nice(SCORING_NICENESS)
        worker.column_check.check_columns()
        if not (index := indexer.get_index()).train.is_complete:
            index = indexer.get_complete_index()
        write_held_out_quality(run.directory, index, model, parameters)
        # The state directory has more files than at the start.
        if node.predictions_path is not None:
            check_predictions_path(node, output_path)
        write_predictions = partial(run.create_trainer().write_predictions, model, parameters, output_path)
        with interrupt_on(indexer.closed):
            read_complete_table(test_watcher, write_predictions)

    await asyncio.to_thread(score_tables)
    log_event("run_finished", run=run.id, round=round_number)
