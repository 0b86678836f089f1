"""A bank's part in the rounds: catch up, then follow the views, train and upload."""

import asyncio
import logging
import math
import time
from contextlib import closing, suppress
from contextvars import copy_context
from dataclasses import dataclass
from functools import partial
from typing import Any

import msgspec

from fallowmere.checked_files import write_with_digest_file
from fallowmere.client.bank_run import BankRun
from fallowmere.client.channel import CHANNEL_ERRORS, Blobs, Channel, get_signed_blob
from fallowmere.client.column_check import ColumnCheck
from fallowmere.client.model_origin import write_model_origin
from fallowmere.client.own_run import check_category_key
from fallowmere.client.session import Enrollment, Session
from fallowmere.client.storage import MODEL_FILE_NAME, ProgressFile, retain_payload
from fallowmere.client.uploads import PayloadStatus, UploadBuilder
from fallowmere.codec.container import ContainerError
from fallowmere.concurrency import open_task_group
from fallowmere.data.vocabulary import Vocabulary
from fallowmere.errors import FallowmereError, InputError
from fallowmere.events import log_event
from fallowmere.failpoints import ClientPhase, evaluate_failpoint
from fallowmere.hashing import Buffer
from fallowmere.memory import trim_heap
from fallowmere.protocol import bank_messages as messages
from fallowmere.protocol import participant
from fallowmere.protocol.participant import Pending, Progress
from fallowmere.protocol.refusals import ProtocolViolationError, Reason, RefusalError
from fallowmere.protocol.work_share import WorkShareEstimator
from fallowmere.stages.states import EncodingState
from fallowmere.training.client import ClientTrainer
from fallowmere.training.views import View, ViewCache, has_all_parts
from fallowmere.transport.signatures import RoundStatement
from fallowmere.work_priority import POLL_SECONDS, Work, announce_work, is_announced

# A bank without a notice for this long frees its expanded tables and its idle heap.
VIEW_RELEASE_SECONDS = 5.0
MAX_FAULT_COUNT = 3
# A slow bank usually ends within this time after its round, and then stays in the run.
CANCELLATION_GRACE_SECONDS = 10.0
_COMPUTATION_POLL_SECONDS = 0.5
# A computation waits for first exports for at most this share of `rounds.timeout_seconds`.
MAX_EXPORT_WAIT_SHARE = 1 / 8
# A preparation waits this long at most for the computations of other runs.
MAX_PREPARATION_DELAY_SECONDS = 1.0
# These only mean that the round goes on without the bank.
_ROUTINE_REFUSALS = frozenset(
    {Reason.WRONG_BASE, Reason.ROUND_SEALED, Reason.STALE, Reason.INVALID_GRANT, Reason.REJECTED}
)

_logger = logging.getLogger(__name__)


class RunUnavailableError(FallowmereError):
    """An aggregator says, without a signature, that the run was stopped for good or is unknown."""


class ComputationTimeoutError(FallowmereError):
    """`computation` has not ended within `seconds`."""

    def __init__(self, round_number: int, seconds: float, computation: asyncio.Future[Any]) -> None:
        super().__init__(f"its computation for round {round_number} takes more than {seconds:g} seconds")
        self.seconds, self.computation = seconds, computation


@dataclass
class Worker:
    """Takes part in the rounds of `run` until it is finished, and outlasts every failure of the network.

    Attributes:
        progress: Stored with each new payload and signed round, which restored coordinators may lack.
        is_isolated: Other runs share the bank. This one then fails once it has ended `MAX_FAULT_COUNT`
            channels in a row, or when a computation goes on although its payload has become useless.
        max_shared_seconds: It also fails when a computation has kept other runs waiting for this long.
        preparing_trainer: The trainer of `uploads`, if it can prepare a round while the bank waits.
    """

    run: BankRun
    session: Session
    progress: Progress
    uploads: UploadBuilder
    column_check: ColumnCheck
    is_isolated: bool = False
    max_shared_seconds: float = math.inf
    preparing_trainer: ClientTrainer | None = None

    def __post_init__(self) -> None:
        self._policy = self.run.get_policy()
        self._views = ViewCache()
        self._view_digest: str | None = None
        self._view_channel: Channel | None = None
        self._work_shares = WorkShareEstimator()
        self._work_share = 1.0
        # A `prepare_batches` counts as a part of the next computation, less the idle time between the two.
        self._preparation_deadline = 0.0
        # The `Session.conflict_count` at the latest catch-up.
        self._caught_up_at: int | None = None
        self._has_confirmed_run = False
        self._fault_count = 0
        self._last_contribution_round = 0
        # The latest round that merged a payload of this process.
        self._merged_round = 0
        self._stored_round = self.progress.highest_round

    @property
    def _is_caught_up(self) -> bool:
        return self._caught_up_at == self.session.conflict_count

    async def run_rounds(self) -> Buffer:
        """Store the final model's blob and return it, or raise `RunUnavailableError`."""
        self._progress_file = ProgressFile(self.run.directory)
        with closing(self._progress_file):
            async with open_task_group() as group:
                checks = group.create_task(self.column_check.check_periodically())
                model_blob = await self._follow_channels()
                checks.cancel()
        return model_blob

    async def _follow_channels(self) -> Buffer:
        while True:
            channel = await self.session.wait_for_channel()
            request = participant.create_enrollment(
                self.run.id, self.progress, self._views.round, self._is_caught_up, self._view_digest
            )
            try:
                async with self.session.enroll(channel, request) as enrollment:
                    return await self._follow_notices(enrollment)
            except CHANNEL_ERRORS as error:
                self._fault_count += channel.faulty_run == self.run.id
                if self.is_isolated and self._fault_count >= MAX_FAULT_COUNT:
                    raise FallowmereError(f"{self._fault_count} connections ended with: {error}") from error

    async def _follow_notices(self, enrollment: Enrollment) -> Buffer:
        channel = enrollment.channel
        while True:
            notice, blobs = await self._receive_notice(enrollment)
            if isinstance(notice, messages.RunUnavailable):
                raise RunUnavailableError(f"run {self.run.id} is not available: {notice.detail!r}")
            if isinstance(notice, messages.CatchUp):
                self._catch_up(channel, notice)
                continue
            if not self._is_caught_up:
                raise ProtocolViolationError(f"{type(notice).__name__} was sent before CatchUp")
            statement = self._verify_proof(notice.proof)
            if self.progress.pending and self.progress.pending.round == statement.round:
                self._accept_outcome(channel, statement)
            match notice:
                case messages.Prefetch():
                    self._accept_round("view_prefetched", channel, statement, view=statement.view)
                    self._update_view(channel, statement, blobs)
                    await channel.send_request(messages.PrefetchAck(self.run.id))
                    await self._prepare_rounds(enrollment)
                case messages.Assignment():
                    await self._answer_assignment(enrollment, notice, statement, blobs)
                    await self._prepare_rounds(enrollment)
                case messages.Finished():
                    self._accept_round("work_received", channel, statement, model=statement.model)
                    return self._store_model(statement, get_signed_blob(blobs, statement.model))

    async def _prepare_rounds(self, enrollment: Enrollment) -> None:
        """Expand the view's tables and fill the trainer's caches, before a round waits for that."""
        deadline = time.monotonic() + MAX_PREPARATION_DELAY_SECONDS
        while is_announced(Work.ROUND) and not enrollment.has_open_assignment and time.monotonic() < deadline:  # noqa: ASYNC110
            await asyncio.sleep(POLL_SECONDS)
        if is_announced(Work.FIRST_EXPORT):
            return
        view, trainer, progress = self._views.get_view(), self.preparing_trainer, self.progress
        if trainer is None:
            return

        def prepare_trainer() -> None:
            with suppress(FallowmereError, OSError):  # A round that meets the same error reports it.
                trainer.prepare_rounds(view, progress.private_state)
                started_at, private_state = time.monotonic(), (progress.pending or progress).private_state
                trainer.prepare_batches(view, private_state, work_share=self._work_share)
                self._preparation_deadline = max(
                    self._preparation_deadline, 2 * time.monotonic() - started_at
                )

        preparation = asyncio.get_running_loop().run_in_executor(None, copy_context().run, prepare_trainer)
        await self._wait_for_preparation(enrollment, preparation)

    async def _wait_for_preparation(self, enrollment: Enrollment, preparation: asyncio.Future[None]) -> None:
        """Raise `ComputationTimeoutError` if `preparation` delays an answer that other runs wait for."""
        deadline = math.inf
        while not (await asyncio.wait([preparation], timeout=_COMPUTATION_POLL_SECONDS))[0]:
            if enrollment.has_open_assignment and self.session.run_count > 1:
                deadline = min(deadline, time.monotonic() + self.max_shared_seconds)
            if time.monotonic() > deadline:
                round_number = self.progress.highest_round + 1
                raise ComputationTimeoutError(round_number, self.max_shared_seconds, preparation)
        preparation.result()

    def _store_model(self, statement: RoundStatement, model_blob: Buffer) -> Buffer:
        # An export has nobody to ask for the last outcome.
        self._progress_file.write_progress(self.progress)
        write_model_origin(self.run.directory, statement)
        self._progress_file.flush()
        write_with_digest_file(self.run.directory / MODEL_FILE_NAME, model_blob)
        return model_blob

    def _log_event(self, event: str, **fields: object) -> None:
        log_event(event, **{"run": self.run.id} | fields)

    def _verify_proof(self, proof: bytes) -> RoundStatement:
        """Return the statement of `proof`, which must be of the same execution as every earlier one."""
        statement = self.session.verifier.verify_proof(proof, self.run.id)
        if conflict := self.run.find_conflict(self.progress, statement.run_id):
            # Once the run is confirmed, an aggregator that replays an earlier run must not end the client.
            error_type = ProtocolViolationError if self._has_confirmed_run else InputError
            raise error_type(conflict)
        self.progress = msgspec.structs.replace(self.progress, run_id=statement.run_id, spec_id=self.run.id)
        self._has_confirmed_run = True
        return statement

    async def _receive_notice(self, enrollment: Enrollment) -> tuple[messages.RunNotice, Blobs]:
        release = asyncio.get_running_loop().call_later(VIEW_RELEASE_SECONDS, self._release_memory)
        try:
            return await enrollment.receive_notice()
        finally:
            release.cancel()

    def _release_memory(self) -> None:
        self._views.release()
        trim_heap()

    def _catch_up(self, channel: Channel, catch_up: messages.CatchUp) -> None:
        statement = None if catch_up.pending_proof is None else self._verify_proof(catch_up.pending_proof)
        if self._verify_proof(catch_up.head_proof).round != catch_up.round:
            raise ProtocolViolationError(f"the head_proof of CatchUp is not that of round {catch_up.round}")
        if catch_up.round < self.progress.highest_round:
            self._report_lost_rounds(catch_up.round)
        elif statement:
            self._accept_outcome(channel, statement)
        self._advance_progress(participant.accept_catch_up(self.progress, catch_up.round))
        self._last_contribution_round = catch_up.last_contribution_round
        self._caught_up_at, usage_bytes = self.session.conflict_count, self.session.usage_bytes
        self._log_event(
            "caught_up", aggregator=channel.aggregator, round=catch_up.round, usage_bytes=usage_bytes
        )

    def _report_lost_rounds(self, leader_round: int) -> None:
        self._log_event("leader_behind", round=leader_round, highest_round=self.progress.highest_round)
        _logger.warning(
            "the coordinators are at round %d, but this bank has seen round %d: they were restored from an "
            "older backup, or lost rounds in a forced recovery. This bank does not go back, and gets no work "
            "before that round. The operator finds the steps in docs/recovery.md.",
            leader_round,
            self.progress.highest_round,
        )

    def _accept_outcome(self, channel: Channel, statement: RoundStatement) -> None:
        digest = self.progress.pending.digest if self.progress.pending else ""
        is_merged = statement.includes(self.run.node.name, digest)
        if is_merged and self._is_caught_up:
            self._merged_round = statement.round
        try:
            self._advance_progress(participant.accept_outcome(self.progress, statement.round, is_merged))
        finally:
            self._log_event(
                "outcome_received",
                aggregator=channel.aggregator,
                round=statement.round,
                digest=digest,
                is_merged=is_merged,
                is_recovered=not self._is_caught_up,
            )

    def _accept_round(
        self, event: str, channel: Channel, statement: RoundStatement, **fields: object
    ) -> None:
        committed = {"aggregator": channel.aggregator, "round": statement.round, "state": statement.state}
        try:
            self._advance_progress(participant.accept_round(self.progress, statement.round, statement.state))
        finally:
            # The audit must also see a round that the bank refuses.
            self._log_event(event, **committed | fields)

    def _advance_progress(self, progress: Progress) -> None:
        self.progress = progress
        if progress.highest_round > self._stored_round:
            self._progress_file.write_progress(progress)
            self._stored_round = progress.highest_round

    def _update_view(self, channel: Channel, statement: RoundStatement, blobs: Blobs) -> None:
        if statement.view != self._view_digest:
            try:
                view_blob = get_signed_blob(blobs, statement.view)
                # An aggregator sends the whole view if the cached one may be that of a lost round.
                is_replaced = channel is not self._view_channel and has_all_parts(view_blob, blobs)
                views = ViewCache() if is_replaced else self._views
                views.update(view_blob, blobs)
            except ContainerError as error:
                raise ProtocolViolationError(f"invalid view of round {statement.round}: {error}") from error
            self._views, self._view_digest = views, statement.view
        self._view_channel = channel

    async def _answer_assignment(
        self, enrollment: Enrollment, assignment: messages.Assignment, base: RoundStatement, blobs: Blobs
    ) -> None:
        channel = enrollment.channel
        round_number, grant, attempt = base.round + 1, assignment.grant, assignment.attempt
        fields = {"round": round_number, "base": base.state, "view": base.view}
        self._accept_round("work_received", channel, base, grant=grant, attempt=attempt, **fields)
        await evaluate_failpoint(ClientPhase.DOWNLOAD, round_number)
        self._update_view(channel, base, blobs)
        pending = participant.get_reusable_payload(self.progress, attempt, self._policy)
        if pending:
            check, view = self.uploads.check_stored_payload, self._views.get_view()
            status = await asyncio.to_thread(check, view, base, pending.envelope)
            if status is PayloadStatus.FORBIDDEN:
                self._log_event("assignment_declined", round=round_number, cause="policy_changed")
                return await enrollment.decline_assignment(has_forbidden_payload=True)
            pending = None if status is PayloadStatus.OBSOLETE else pending
        pending = pending or await self._compute_payload(channel, base, assignment)
        if pending is None:
            return await enrollment.decline_assignment()
        if not await self._wait_for_budget(channel, pending):
            return await enrollment.decline_assignment(self.session.meter.get_delay(pending.request_bound))
        await evaluate_failpoint(ClientPhase.UPLOAD, round_number)
        await self._upload_payload(enrollment, pending, grant)
        if await evaluate_failpoint(ClientPhase.UPLOADED, round_number):
            await self._upload_payload(enrollment, pending, grant)
        return None

    async def _compute_payload(
        self, channel: Channel, base: RoundStatement, assignment: messages.Assignment
    ) -> Pending | None:
        """Return the new pending payload, or None if the bank has no update or the round is over."""
        round_number, attempt = base.round + 1, assignment.attempt
        work_share = self._work_shares.get_work_share(assignment.max_seconds)
        await evaluate_failpoint(ClientPhase.COMPUTE, round_number)
        if not await self._wait_for_first_exports(channel, round_number):
            self._log_event("assignment_declined", round=round_number, cause="round_committed", seconds=0.0)
            return None
        started_at, view = time.monotonic(), self._views.get_view()
        self._check_category_key(view, base)
        # Round 1 only fits the scaling.
        has_lost_state = self.progress.private_state is None and self._last_contribution_round > 1
        compute_upload = partial(
            self.uploads.compute_upload,
            view,
            base,
            self.progress.private_state,
            attempt,
            work_share,
            has_lost_state,
        )
        with announce_work(Work.ROUND):
            computation = asyncio.get_running_loop().run_in_executor(None, compute_upload)
            await self._wait_for_computation(channel, computation, round_number, attempt)
        upload = computation.result()
        seconds = time.monotonic() - started_at
        if view.arrays:
            self.column_check.scaling_arrays = view.scaling
            preparation_seconds = max(self._preparation_deadline - started_at, 0)
            self._work_shares.observe_computation(seconds + preparation_seconds, work_share)
        self._work_share, self._preparation_deadline = (
            self._work_shares.get_work_share(assignment.max_seconds),
            0.0,
        )
        if upload is None or channel.is_cancelled(self.run.id, round_number):
            cause = "no_update" if upload is None else "round_committed"
            self._log_event("assignment_declined", round=round_number, cause=cause, seconds=seconds)
            return None
        self.progress = participant.add_pending(self.progress, base.state, attempt, *upload)
        pending = self.progress.pending
        assert pending is not None
        fields = {"round": round_number, "attempt": attempt, "base": base.state, "digest": pending.digest}
        self._log_event(
            "payload_computed", size=len(pending.payload), seconds=seconds, work_share=work_share, **fields
        )
        if self.run.node.run.retention.payloads:
            retain_payload(self.run.directory, pending)
        self._progress_file.write_progress(self.progress)
        return pending

    async def _wait_for_first_exports(self, channel: Channel, round_number: int) -> bool:
        """Leave the cores to banks that cannot score yet, and return False if the round ends meanwhile."""
        deadline = time.monotonic() + MAX_EXPORT_WAIT_SHARE * self._policy.timeout_seconds
        while is_announced(Work.FIRST_EXPORT) and time.monotonic() < deadline:
            if await channel.wait_for_cancellation(self.run.id, round_number, POLL_SECONDS):
                return False
        return True

    async def _wait_for_computation(
        self, channel: Channel, computation: asyncio.Future[Any], round_number: int, attempt: int
    ) -> None:
        """Raise `ComputationTimeoutError` if `computation` holds up the bank's other runs."""
        started_at = time.monotonic()
        deadline = started_at + self._policy.get_payload_lifetime(attempt)
        while not (await asyncio.wait([computation], timeout=_COMPUTATION_POLL_SECONDS))[0]:
            if self.session.run_count > 1:
                deadline = min(deadline, time.monotonic() + self.max_shared_seconds)
                if channel.is_cancelled(self.run.id, round_number):
                    deadline = min(deadline, time.monotonic() + CANCELLATION_GRACE_SECONDS)
            if self.is_isolated and time.monotonic() > deadline:
                raise ComputationTimeoutError(round_number, math.ceil(deadline - started_at), computation)

    def _check_category_key(self, view: View, base: RoundStatement) -> None:
        """Raise `InputError` if this bank's key must not enter the census that fixes the run's key."""
        stage, vocabulary = view.stage, Vocabulary.from_arrays(view.scaling)
        if not isinstance(stage, EncodingState) or (vocabulary and vocabulary.key_fingerprint is not None):
            return
        if check_category_key(self.run.node, base.spec):
            return
        # Banks with different keys of their own would repeat the census forever.
        if view.header.round == self._merged_round and stage.tied_fingerprints:
            raise InputError(
                f"the banks of round {view.header.round} have different category keys, with fingerprints "
                f"{', '.join(f'{fingerprint:08x}' for fingerprint in stage.tied_fingerprints)}, so the "
                "run has adopted none. Give all banks the same key (`fallowmere preflight` prints its "
                "fingerprint), have the operator set category_key_fingerprint, and start the client again"
            )

    async def _wait_for_budget(self, channel: Channel, pending: Pending) -> bool:
        """Return True once `pending` fits the budget, or False if its round or attempt ends before that."""
        byte_count = pending.request_bound
        while delay := self.session.meter.get_delay(byte_count):
            self._log_event("budget_wait", byte_count=byte_count, seconds=delay)
            if delay > self._policy.timeout_seconds or await channel.wait_for_cancellation(
                self.run.id, pending.round, delay
            ):
                self._log_event("assignment_declined", round=pending.round, cause="no_budget")
                return False
        return True

    async def _upload_payload(self, enrollment: Enrollment, pending: Pending, grant: int) -> None:
        offer = participant.create_offer(self.run.node.name, self.run.id, pending, grant)
        await self.session.meter.wait_for_budget(pending.request_bound)
        fields = {"aggregator": enrollment.channel.aggregator, **msgspec.structs.asdict(offer)}
        del fields["envelope"]
        self._log_event("upload_started", **fields)
        try:
            receipt = await enrollment.upload_payload(offer, pending.payload)
        except RefusalError as error:
            self._log_event("upload_answered", answer=error.reason, **fields)
            if error.reason not in _ROUTINE_REFUSALS:
                raise
        else:
            self._fault_count = 0
            self._log_event(
                "upload_answered", answer="duplicate" if receipt.is_duplicate else "accepted", **fields
            )
