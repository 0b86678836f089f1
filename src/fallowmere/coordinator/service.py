"""Keeps the runs that execute during one epoch in line with the stored ones."""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from fallowmere.concurrency import Signal, get_loop_time, open_task_group, wait_for_event
from fallowmere.coordinator.committer import Committer
from fallowmere.coordinator.epoch import EpochRunner
from fallowmere.coordinator.masking.epoch_masking import EpochMasking
from fallowmere.coordinator.rounds import RecordSigner, RoundDriver
from fallowmere.coordinator.run_expiry import RunExpiry
from fallowmere.coordinator.run_factory import EpochResources, RunFactory
from fallowmere.coordinator.run_index import RunIndex
from fallowmere.coordinator.run_store import RunStore, run_to_completion
from fallowmere.coordinator.stored_run import describe_conflict, describe_entry_differences
from fallowmere.errors import FallowmereError, InputError
from fallowmere.events import log_event
from fallowmere.protocol.records import CommitRecord
from fallowmere.protocol.refusals import RefusalError
from fallowmere.protocol.round_machine import RoundMachine
from fallowmere.protocol.settings import Policy
from fallowmere.replication.leadership import Leadership, LeadershipLostError
from fallowmere.replication.replica import DataLostError, Replica
from fallowmere.runs.budgets import plan_budget
from fallowmere.runs.catalog import Catalog, encode_catalog
from fallowmere.runs.entries import RunEntry
from fallowmere.runs.lifecycle import (
    control_run,
    fail_run,
    import_run,
    refuse_extension,
    restore_finished_run,
    select_next_run,
    start_run,
)
from fallowmere.runs.losses import record_losses
from fallowmere.runs.schedules import PeriodTimers, submit_period
from fallowmere.runs.state import ServiceState, create_catalog
from fallowmere.runs.status import RunEvent, RunStatus
from fallowmere.runs.submissions import check_resume

TAKEOVER_RETRY_SECONDS = 1.0
# Aggregators discard the uploads of a run that the first directive lacks, so a new leader waits up to this
# long for all states. It stops waiting for one that it has failed to read this many times.
TAKEOVER_WAIT_SECONDS = 10.0
TAKEOVER_ATTEMPT_COUNT = 2
# A run stays in the directives for this long after its end, which bring the banks its last round.
FINISHED_RUN_SECONDS = 30.0
IDLE_SECONDS = 5.0
# A new leader looks for each bank's last merged round in this many latest rounds.
MAX_SCANNED_ROUND_COUNT = 1000

_logger = logging.getLogger("fallowmere")


class RunService:
    """One task for each running run. The failure of a task is stored, and ends no other.

    Attributes:
        runner: Set once the aggregators may connect.
        catalog: The encoded catalog of `store`.
        load_delays: By run id, why the latest attempt to load the run has failed, until it is loaded.
    """

    def __init__(
        self,
        factory: RunFactory,
        index: RunIndex,
        replica: Replica,
        leadership: Leadership,
        masking: EpochMasking,
    ) -> None:
        self.store = RunStore(leadership, replica)
        self.runner: EpochRunner | None = None
        self.catalog = b""
        self.load_delays: dict[str, str] = {}
        self._factory = factory
        self._index = index
        self._replica = replica
        self._leadership = leadership
        self._resources = EpochResources(leadership, self.store, masking, self._plan_budget)
        self._expiry = RunExpiry(replica, leadership, self.store, factory.retention.finished_runs)
        self._closed_streams: set[str] = set()
        self._timers = PeriodTimers()
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._loading_runs: set[str] = set()
        self._stopped_runs: Counter[str] = Counter()
        self._progress = Signal()
        self._published_revision = -1

    async def open_store(self) -> None:
        """Load the stored runs. Begin or import the provisioned run, and apply a raised `rounds.count`."""
        stored_run, store = self._factory.stored_run, self.store
        await store.load_state()
        await self._expiry.load_expiries()
        head = None if stored_run.stream is None else await self._leadership.read_head(stored_run.stream)
        if not store.state.runs:
            identity = await stored_run.create_identity(head)
            if head is None:
                # Nothing is stored before round 0, so a bundle with which that fails can be corrected.
                committer = await self._factory.create_committer(stored_run.spec, identity, self._resources)
                head = await committer.commit_initial_round()
            else:
                await store.update_state(lambda _: import_run(identity.spec, head, release=""))
        assert head is not None
        run = stored_run.spec.id
        if run not in store.state.runs:
            # Another coordinator has imported the run since this one checked its bundle.
            raise InputError(
                describe_conflict(head, describe_entry_differences(store.state, stored_run.spec))
            )
        # The first history of a deployment may have no id.
        history_id = self._leadership.history_id or head.run_id or run
        await store.update_state(lambda state: state.put_history(history_id))
        if store.state.runs[run].status is not RunStatus.FINISHED:
            return
        is_extended = not stored_run.policy.is_final_round(head.round, head.metrics)
        if head.run_id in self._expiry.expiries.final_rounds:
            await store.update_state(partial(refuse_extension, run_id=run, is_requested=is_extended))
            if is_extended:
                log_event("extension_refused", run=run, cause=store.state.runs[run].failure)
        elif is_extended:
            await self.apply_event(run, RunEvent.EXTEND)

    async def run(
        self, create_runner: Callable[[], Awaitable[EpochRunner]], on_start: Callable[[], None]
    ) -> None:
        """Execute the runs until `LeadershipLostError` is raised. Call `on_start` when `runner` is set."""
        async with open_task_group() as group:
            group.create_task(self._wait_for_loss())
            for entry in self.store.state.runs.values():
                is_served = (
                    entry.status is RunStatus.FINISHED and entry.id == self._factory.stored_run.spec.id
                )
                if is_served or (entry.status is RunStatus.RUNNING and entry.stream is not None):
                    self._loading_runs.add(entry.id)
                    self._launch_run(entry, group)
            group.create_task(self._reconcile_runs(group))
            group.create_task(self._expiry.run())
            await self._progress.wait_until(lambda: not self._loading_runs, TAKEOVER_WAIT_SECONDS)
            runner = await create_runner()
            self.runner = runner
            self._progress.notify()
            # The tasks of the loaded runs add them now.
            await asyncio.sleep(0)
            self._publish_state()
            on_start()
            await runner.run()

    async def apply_event(self, run: str, event: RunEvent) -> None:
        """Pause, resume, extend or cancel `run`. No round is committed after a pause or a cancel returns."""
        control_run(self.store.state, run, event, None, 0.0)
        is_stop = event in (RunEvent.PAUSE, RunEvent.CANCEL)
        if is_stop and self.runner is not None:
            # A cancelled run never completes its seal, so it does not wait for a merge at all.
            wait_for_run = (
                self.runner.wait_for_merge if event is RunEvent.PAUSE else self.runner.wait_for_commit
            )
            await wait_for_run(run)
        # From here on the caller's cancellation changes nothing: the run must not start during the write.
        self._stopped_runs[run] += 1
        if is_stop:
            self._stop_run(run)
        await run_to_completion(self._store_event(run, event))

    async def receive_catalog(self, catalog: Catalog) -> None:
        """Supersede `catalog`, which a bank has returned, and record what a restore has lost of it."""

        def apply_catalog(state: ServiceState) -> ServiceState:
            rounds = {stream: self._replica.get_head_round(stream) for stream in self._replica.list_streams()}
            return record_losses(state.supersede_revision(catalog.revision), catalog, rounds, time.time())

        await self.store.update_state(apply_catalog)

    async def has_begun(self, run: str) -> bool:
        """Return whether the log has a round of `run`, which the store may no longer list."""
        with suppress(RefusalError):
            await self._index.get_record(run, 0)
            return True
        return False

    async def _store_event(self, run: str, event: RunEvent) -> None:
        def change_status(state: ServiceState) -> ServiceState:
            if event is RunEvent.RESUME:
                check_resume(state, run)
            return control_run(state, run, event, self._find_head_round(state, run), time.time())

        try:
            await self.store.update_state(change_status)
        finally:
            self._stopped_runs -= Counter([run])
            self.store.changes.notify()

    async def _wait_for_loss(self) -> None:
        await self._leadership.wait_until_lost()
        raise LeadershipLostError(f"epoch {self._leadership.epoch} has ended")

    async def _reconcile_runs(self, group: asyncio.TaskGroup) -> None:
        while True:
            change, state, now = self.store.changes.next_change, self.store.state, get_loop_time()
            for entry in state.runs.values():
                is_idle = entry.id not in self._tasks and entry.id not in self._stopped_runs
                if entry.status is RunStatus.RUNNING and is_idle:
                    self._launch_run(entry, group)
            self._publish_state()
            self._timers.update_deadlines(state, time.time(), now)
            deadline, _ = self._timers.find_next_deadline(state) or (now + IDLE_SECONDS, None)
            if deadline <= now or select_next_run(state):
                await self.store.update_state(self._start_due_run)
            else:
                await self._close_ended_streams()
                await wait_for_event(change, min(deadline - now, IDLE_SECONDS))

    def _start_due_run(self, state: ServiceState) -> ServiceState:
        now = time.time()
        self._timers.update_deadlines(state, now, get_loop_time())
        if (due := self._timers.find_next_deadline(state)) and due[0] <= get_loop_time():
            state = submit_period(state, due[1], now)
        if (entry := select_next_run(state)) is None:
            return state
        try:
            # The parent stays listed only until round 0.
            parent_run = entry.parent_run if entry.stream is None else None
            return start_run(
                state, entry.id, now, self._find_head_round(state, parent_run) if parent_run else None
            )
        except Exception as error:
            return fail_run(state, entry.id, _log_failure(entry.id, error), entry.last_round, now)

    def _publish_state(self) -> None:
        state, runner = self.store.state, self.runner
        if runner is None or state.revision == self._published_revision:
            return
        self.catalog, self._published_revision = encode_catalog(create_catalog(state)), state.revision
        runner.changes.notify()

    async def _close_ended_streams(self) -> None:
        """Drop the ledger position and the seal of each run that can never continue."""
        if self.runner is None:
            return
        # A stream is in the log before it is in the store, also if a pause has cancelled its task.
        state = await self.store.read_settled_state()
        # A paused or failed run may be resumed, and the provisioned run extended.
        open_streams = {
            entry.stream
            for entry in state.runs.values()
            if entry.id in self._tasks
            or (
                entry.status is not RunStatus.CANCELLED
                and (entry.status is not RunStatus.FINISHED or not entry.sequence)
            )
        }
        deletes = []
        for stream in set(self._replica.list_streams()) - open_streams - self._closed_streams:
            self._closed_streams.add(stream)
            self.runner.leader.forget_stream(stream)
            deletes += self._resources.masking.discard_run(stream)
        if deletes:
            await self._leadership.write({}, deletes)

    def _plan_budget(self, policy: Policy) -> int:
        running_count = sum(entry.status is RunStatus.RUNNING for entry in self.store.state.runs.values())
        charges = self.runner.sample_charges() if self.runner else []
        return plan_budget(policy, running_count, charges)

    def _find_head_round(self, state: ServiceState, run: str) -> int | None:
        stream = state.get_run(run).stream
        return None if stream is None else self._replica.get_head_round(stream)

    def _launch_run(self, entry: RunEntry, group: asyncio.TaskGroup) -> None:
        def forget_task(_: asyncio.Task[None]) -> None:
            del self._tasks[entry.id]
            self.load_delays.pop(entry.id, None)
            self._stop_waiting(entry.id)
            self.store.changes.notify()

        task = self._tasks[entry.id] = group.create_task(self._supervise_run(entry.id))
        task.add_done_callback(forget_task)

    def _stop_run(self, run: str) -> None:
        if run in self._tasks and self.store.state.runs[run].status is RunStatus.RUNNING:
            self._tasks[run].cancel()
            if self.runner is not None:
                self.runner.remove_run(run)

    async def _supervise_run(self, run: str) -> None:
        driver = None
        try:
            driver = await self._add_run(run)
            await self._drive_run(driver)
        except LeadershipLostError:
            raise
        except Exception as error:
            if isinstance(error, InputError) and len(self.store.state.runs) == 1:
                # With no other run to protect, the operator can correct the bundle and start again.
                raise
            await self._fail_run(run, error, driver)
        finally:
            if self.runner is not None and not (driver and driver.is_writing):
                self.runner.remove_run(run)

    async def _add_run(self, run: str) -> RoundDriver:
        if self.store.state.runs[run].stream is None:
            # Round 0 plans for the charges in the ledger.
            await self._progress.wait_until(lambda: self.runner)
        committer, head, sign_record = await self._load_run(run)
        self.load_delays.pop(run, None)
        self._stop_waiting(run)
        await self._progress.wait_until(lambda: self.runner)
        assert self.runner is not None
        # Event format 1 calls an epoch a term.
        log_event("term_started", run=run, epoch=self._leadership.epoch, round=head.round + 1)
        return self.runner.add_run(run, committer, head, sign_record)

    async def _load_run(self, run: str) -> tuple[Committer, CommitRecord, RecordSigner]:
        failure_count = 0
        while True:
            try:
                committer, head = await self._factory.load_run(self.store.state.runs[run], self._resources)
                return committer, head, await self._index.get_record_signer(run)
            except DataLostError as error:
                raise FallowmereError(
                    f"it cannot be loaded, because {error.detail}; copy that file from a backup into a "
                    "coordinator's blobs directory, and resume the run"
                ) from error
            except RefusalError as error:
                self.load_delays[run] = error.detail
                log_event("takeover_failed", run=run, epoch=self._leadership.epoch, cause=str(error))
                if (failure_count := failure_count + 1) == TAKEOVER_ATTEMPT_COUNT:
                    self._stop_waiting(run)
                await asyncio.sleep(TAKEOVER_RETRY_SECONDS)

    def _stop_waiting(self, run: str) -> None:
        self._loading_runs.discard(run)
        self._progress.notify()

    async def _drive_run(self, driver: RoundDriver) -> None:
        machine = driver.machine
        async with open_task_group() as group:
            group.create_task(self._load_last_merged_rounds(machine))
            await driver.run()
        if self.store.state.runs[machine.run].status is RunStatus.RUNNING:
            await self.store.update_state(
                partial(restore_finished_run, run_id=machine.run, head=machine.head, now=time.time())
            )
        if machine.run == self._factory.stored_run.spec.id:
            await self._wait_for_loss()
        await asyncio.sleep(FINISHED_RUN_SECONDS)

    async def _fail_run(self, run: str, error: Exception, driver: RoundDriver | None) -> None:
        cause = _log_failure(run, error)

        def record_failure(state: ServiceState) -> ServiceState:
            if run not in state.runs or state.runs[run].status is not RunStatus.RUNNING:
                return state
            return fail_run(state, run, cause, self._find_head_round(state, run), time.time())

        await self.store.update_state(record_failure)
        if driver and driver.is_writing:
            # Only a new epoch can tell whether the ledger entry of that commit is stored.
            self._leadership.resign(f"a commit of run {run} has failed")

    async def _load_last_merged_rounds(self, machine: RoundMachine) -> None:
        """Complete `machine.last_merged_rounds` from earlier epochs' records."""
        with suppress(RefusalError):
            for round_number in range(machine.head.round, 0, -1)[:MAX_SCANNED_ROUND_COUNT]:
                if len(machine.last_merged_rounds) >= machine.policy.bank_count:
                    return
                record = await self._replica.get_record(machine.head.run_id, round_number)
                for contribution in () if record.is_skipped else record.contributions:
                    machine.last_merged_rounds.setdefault(contribution.bank, round_number)
                await asyncio.sleep(0)


def _log_failure(run: str, error: Exception) -> str:
    """Return the cause that the entry of `run` stores for `error`."""
    _logger.error("run %s has failed", run, exc_info=error)
    return str(error) if isinstance(error, FallowmereError) else f"{type(error).__name__}: {error}"
