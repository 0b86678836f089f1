"""A client that stays: it joins each approved run of the catalog, and installs each current version."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Coroutine, Hashable
from contextlib import AsyncExitStack, suppress
from functools import partial
from pathlib import Path
from typing import Any, NoReturn

from fallowmere.client.approvals import ApprovalWatcher
from fallowmere.client.bank_run import BankRun, find_run, get_provisioned_run, store_run
from fallowmere.client.column_check import ColumnCheck
from fallowmere.client.export_order import ExportOrder
from fallowmere.client.follower_state import FollowerStateFile
from fallowmere.client.indexers import IndexerPool
from fallowmere.client.model_store import VERSION_FILE_NAME, ModelStore
from fallowmere.client.own_model import HEADS_DIRECTORY_NAME
from fallowmere.client.own_run import back_up_category_key
from fallowmere.client.process import open_bank_state
from fallowmere.client.retention import delete_unused_files
from fallowmere.client.session import Session, open_session
from fallowmere.client.storage import archive_progress, delete_model_blob
from fallowmere.client.trainer_process import open_trainer
from fallowmere.client.uploads import UploadBuilder
from fallowmere.client.versions import VersionInstaller
from fallowmere.client.worker import ComputationTimeoutError, RunUnavailableError, Worker
from fallowmere.concurrency import open_task_group, wait_for_event
from fallowmere.config import NodeConfig
from fallowmere.data.files.output_paths import check_outside_tables
from fallowmere.errors import FallowmereError
from fallowmere.events import log_event
from fallowmere.files import lock_directory
from fallowmere.memory import trim_heap, tune_client_memory
from fallowmere.protocol.bank_messages import MAX_DETAIL_LENGTH, RefusalCause, RefuseRun
from fallowmere.runs.approval import BUILTIN_MODELS
from fallowmere.runs.catalog import Catalog, CatalogRun, CatalogVersion
from fallowmere.runs.status import RunStatus
from fallowmere.training.client import ClientTrainer
from fallowmere.transport.backoff import Backoff

EXPORT_LOCK_FILE_NAME = "export.lock"
APPROVAL_POLL_SECONDS = 0.5
MIN_RETRY_SECONDS, MAX_RETRY_SECONDS = 2.0, 120.0
# A custom model may keep the other runs waiting for this long, and after each timeout for twice as long.
FIRST_SHARED_SECONDS = 15.0
# The same for a built-in model, whose first round may compile its kernels on a slow machine.
FIRST_BUILTIN_SHARED_SECONDS = 60.0
# It then pauses for this multiple of the time that it took, which leaves the others most of the bank.
TIMEOUT_PAUSE_FACTOR = 5
# The catalog follows a run's last notice within this time, unless the run goes on.
CATALOG_DELAY_SECONDS = 10.0

_Job = Callable[[], Coroutine[Any, Any, object]]

_logger = logging.getLogger(__name__)


async def follow_runs(node: NodeConfig, export_lock_path: Path | None = None) -> None:
    """Run until the task is cancelled, or the bank's certificate is revoked.

    The banks of one machine that share `export_lock_path` fit their heads in turn.
    """
    export_lock_path = export_lock_path or node.state_directory / EXPORT_LOCK_FILE_NAME
    models_directory = node.get_models_directory()
    check_outside_tables(models_directory / VERSION_FILE_NAME, node.require_data_directory())
    approvals = ApprovalWatcher(node)
    with open_bank_state(node) as meter, lock_directory(models_directory / ".lock"):
        state_file = FollowerStateFile(node)
        tune_client_memory()
        async with open_session(
            node, meter, state_file.state.catalog, state_file.state.signed_catalog
        ) as session:
            await Follower(node, session, approvals, state_file, export_lock_path).reconcile_tasks()


class Follower:
    """Derives a set of jobs from the catalog and the approvals, and keeps one task for each."""

    def __init__(
        self,
        node: NodeConfig,
        session: Session,
        approvals: ApprovalWatcher,
        state_file: FollowerStateFile,
        export_lock_path: Path,
    ) -> None:
        self._node = node
        self._session = session
        self._approvals = approvals
        self._state_file = state_file
        self._indexers = IndexerPool()
        self._export_lock_path = export_lock_path
        self._runs: dict[tuple[str, str], BankRun | None] = {}
        self._tasks: dict[Hashable, asyncio.Task[object]] = {}
        self._obsolete_tasks: list[asyncio.Task[object]] = []
        self._is_outdated = True
        self._exports = ExportOrder(self._request_update)

    async def reconcile_tasks(self) -> NoReturn:
        """Start and cancel tasks after every change."""
        catalog = None
        async with open_task_group() as group:
            while True:
                next_change = self._session.changes.next_change
                if self._approvals.reload() or self._is_outdated or catalog is not self._session.catalog:
                    catalog, self._is_outdated = self._session.catalog, False
                    await self._update_tasks(group, catalog)
                await wait_for_event(next_change, APPROVAL_POLL_SECONDS)

    async def _update_tasks(self, group: asyncio.TaskGroup, catalog: Catalog | None) -> None:
        jobs = self._list_jobs(catalog or Catalog())
        for key in [key for key, task in self._tasks.items() if task.done() or key not in jobs]:
            self._tasks[key].cancel()
            self._obsolete_tasks.append(self._tasks.pop(key))
        self._obsolete_tasks = [task for task in self._obsolete_tasks if not task.done()]
        for key, job in jobs.items():
            if key not in self._tasks:
                self._tasks[key] = group.create_task(self._run_job(job, [*self._obsolete_tasks]))
        if catalog and catalog is not self._state_file.state.catalog:
            self._state_file.set_catalog(catalog, self._session.signed_catalog)
            runs, open_caches = list(filter(None, self._runs.values())), self._indexers.list_directories()
            await asyncio.to_thread(delete_unused_files, self._node, catalog, runs, open_caches)

    async def _run_job(self, job: _Job, predecessors: list[asyncio.Task[object]]) -> None:
        if predecessors:
            await asyncio.wait(predecessors)
        await job()
        self._request_update()

    def _request_update(self) -> None:
        self._is_outdated = True
        self._session.changes.notify()

    def _list_jobs(self, catalog: Catalog) -> dict[Hashable, _Job]:
        jobs: dict[Hashable, _Job] = {}
        self._load_known_runs(catalog)
        # A new bank indexes its tables for the bundle's run while it waits for its first catalog.
        first_run = get_provisioned_run(self._node)
        stored_catalog = self._state_file.state.catalog or catalog
        is_new = not (catalog.runs or stored_catalog.runs)
        latest_runs = (
            {"": first_run} if is_new and not self._approvals.list_objections(first_run.spec) else {}
        )
        for (run_id, digest), run in self._runs.items():
            if run is None:
                jobs["download", run_id, digest] = partial(self._download_spec, run_id, digest)
        for entry in catalog.runs:
            if not (run := self._runs[entry.id, entry.spec_digest]):
                continue
            if objections := self._approvals.list_objections(run.spec):
                if not entry.status.has_ended:
                    jobs["refuse", run.id, *objections] = partial(self._await_approval, run, objections)
                continue
            latest_runs[entry.name] = run
            if not entry.status.has_ended or self._is_finishing(entry):
                jobs["work", run.id, entry.stream] = partial(self._follow_run, run, entry.stream)
        for run in latest_runs.values():
            jobs["index", run.cache_directory] = partial(self._indexers.keep_index_current, run)
        for model in catalog.models:
            version = model.current_version
            run = self._runs[version.run, version.spec_digest]
            run, version = self._exports.find_protected_export(model, catalog.histories) or (run, version)
            if run and not self._approvals.list_objections(run.spec, is_scoring_only=True):
                jobs["install", version] = partial(self._follow_version, run, version)
        return jobs

    def _load_known_runs(self, catalog: Catalog) -> None:
        """Keep the runs of `catalog` and of its current versions, with None for a spec that is not here."""
        keys = [(entry.id, entry.spec_digest) for entry in catalog.runs]
        keys += [(model.current_version.run, model.current_version.spec_digest) for model in catalog.models]
        self._runs = {key: self._runs.get(key) for key in keys}
        for key, run in self._runs.items():
            with suppress(FallowmereError, OSError):
                self._runs[key] = run or find_run(self._node, *key)

    def _is_finishing(self, entry: CatalogRun) -> bool:
        """Return whether the run's worker has yet to receive its last outcome and the model."""
        task = self._tasks.get(("work", entry.id, entry.stream))
        return entry.status is RunStatus.FINISHED and task is not None and not task.done()

    def _has_ended(self, run_id: str) -> bool:
        entry = self._session.catalog and self._session.catalog.find_run(run_id)
        return not entry or entry.status.has_ended

    async def _download_spec(self, run_id: str, digest: str) -> None:
        backoff = Backoff(MIN_RETRY_SECONDS, MAX_RETRY_SECONDS)
        while True:
            try:
                run = store_run(self._node, run_id, await self._session.fetch_blob(digest))
                break
            except Exception as error:
                self._state_file.set_run_failure(run_id, error)
                if self._has_ended(run_id):
                    await backoff.wait()
                else:
                    await self._refuse_until(run_id, "it cannot load the spec", backoff.wait())
        self._state_file.set_run_failure(run_id, None)
        self._runs[run_id, digest] = run

    async def _await_approval(self, run: BankRun, objections: list[str]) -> NoReturn:
        detail = "; ".join(objections)
        log_event("run_awaiting_approval", run=run.id, name=run.spec.name, objections=objections)
        _logger.warning(
            "run %s waits for this bank's approval: %s. To allow that: fallowmere approve %s %s",
            *(run.id, ascii(detail)[1:-1], self._node.bundle_directory, run.id),
        )
        await self._session.refuse_run(_create_refusal(run.id, "awaiting_approval", detail))

    async def _refuse_until(self, run_id: str, detail: str, retry: Awaitable[object]) -> None:
        """Tell the leader `detail`, which names nothing of the bank's data, until `retry` or the run ends."""
        tasks = [
            asyncio.ensure_future(retry),
            asyncio.create_task(self._session.changes.wait_until(partial(self._has_ended, run_id))),
        ]
        if not self._has_ended(run_id):
            refusal = _create_refusal(run_id, "failed", detail)
            tasks.append(asyncio.create_task(self._session.refuse_run(refusal)))
        try:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for task in tasks:
                task.cancel()

    async def _follow_run(self, run: BankRun, stream: str) -> None:
        backoff, has_ended = Backoff(MIN_RETRY_SECONDS, MAX_RETRY_SECONDS), partial(self._has_ended, run.id)
        is_builtin = run.spec.training.model in BUILTIN_MODELS
        max_shared_seconds = FIRST_BUILTIN_SHARED_SECONDS if is_builtin else FIRST_SHARED_SECONDS
        while not has_ended():
            steps: list[str] = []
            try:
                await self._take_part(run, stream, steps.append, max_shared_seconds)
                await self._session.changes.wait_until(has_ended, CATALOG_DELAY_SECONDS)
            except RunUnavailableError:
                await self._session.changes.wait_until(has_ended, backoff.draw_delay())
            except ComputationTimeoutError as error:
                self._state_file.set_run_failure(run.id, error)
                # A thread cannot be stopped, and its successors must not pile up. A process has been killed.
                retry = (
                    error.computation if is_builtin else asyncio.sleep(TIMEOUT_PAUSE_FACTOR * error.seconds)
                )
                await self._refuse_until(run.id, str(error), retry)
                max_shared_seconds *= 2
            except Exception as error:
                self._state_file.set_run_failure(run.id, error)
                detail = f"{type(error).__name__} while it {steps[-1]}; the bank's log has the cause"
                await self._refuse_until(run.id, detail, backoff.wait())
            trim_heap()

    async def _take_part(
        self, run: BankRun, stream: str, begin_step: Callable[[str], None], max_shared_seconds: float
    ) -> None:
        begin_step("read its stored state")
        back_up_category_key(self._node)
        _discard_lost_execution(run, stream)
        progress = run.load_progress()
        async with AsyncExitStack() as stack:
            indexer = await stack.enter_async_context(self._indexers.use_indexer(run))
            begin_step("loaded the model")
            trainer = await stack.enter_async_context(open_trainer(run, indexer.get_index))
            begin_step("indexed its tables")
            await asyncio.to_thread(indexer.get_newest_index)
            begin_step("took part in a round")
            self._state_file.set_run_failure(run.id, None)
            log_event("run_joined", run=run.id, name=run.spec.name)
            worker = Worker(
                run,
                self._session,
                progress,
                UploadBuilder(run, trainer, partial(self._approvals.get_policy, run.spec)),
                ColumnCheck(indexer.get_index, self._node.load_category_key()),
                is_isolated=True,
                max_shared_seconds=max_shared_seconds,
                preparing_trainer=trainer if isinstance(trainer, ClientTrainer) else None,
            )
            await worker.run_rounds()
        log_event("run_finished", run=run.id, round=worker.progress.highest_round)

    async def _follow_version(self, run: BankRun, version: CatalogVersion) -> NoReturn:
        name, backoff = run.spec.name, Backoff(MIN_RETRY_SECONDS, MAX_RETRY_SECONDS)
        store = ModelStore(self._node.get_models_directory(), name)
        lock_path = self._export_lock_path
        if run.spec.training.model not in BUILTIN_MODELS:
            # Its fit may hang.
            lock_path = lock_path.with_name(f"{lock_path.name}.{name}")
        installer = VersionInstaller(run, version, self._session, store, lock_path)
        while True:
            try:
                if not await installer.restore_version():
                    _discard_lost_execution(run, version.stream)
                    if self._has_ended(run.id):
                        if worker_task := self._tasks.get(("work", run.id, version.stream)):
                            await asyncio.wait([worker_task])
                        await installer.resolve_pending_upload()
                    histories = self._session.catalog.histories if self._session.catalog else ()
                    with self._exports.track_export(run, version, histories):
                        await installer.export_version()
                self._state_file.set_export_failure(name, None)
                await installer.watch_export()
            except Exception as error:
                self._state_file.set_export_failure(name, error)
                await backoff.wait()


def _discard_lost_execution(run: BankRun, stream: str) -> None:
    """Start `run` afresh if the bank's progress is of another execution than `stream`, that of the catalog.

    A submitted run that was queued in a restored backup begins again. The bundle's run does so only if the
    servers have started over, and then the bank's operator decides.
    """
    if not run.is_provisioned and (progress := run.read_progress()) and run.find_conflict(progress, stream):
        delete_model_blob(run.directory)
        label = f"lost-{progress.run_id}"
        with suppress(FileNotFoundError):
            (run.directory / HEADS_DIRECTORY_NAME).rename(run.directory / f"{HEADS_DIRECTORY_NAME}.{label}")
        archive_progress(run.directory, label)
        log_event("execution_lost", run=run.id, run_id=progress.run_id, highest_round=progress.highest_round)


def _create_refusal(run_id: str, cause: RefusalCause, detail: str) -> RefuseRun:
    return RefuseRun(run_id, cause, detail[:MAX_DETAIL_LENGTH])
