"""A bank's part in the rounds: catch up, then follow the views, train and upload."""

import asyncio
import logging
import time
from dataclasses import dataclass

import msgspec

from fallowmere.client.channel import CHANNEL_ERRORS, Blobs, Channel, get_signed_blob
from fallowmere.client.column_check import ColumnCheck
from fallowmere.client.meter import Meter
from fallowmere.client.model_origin import write_model_origin
from fallowmere.client.own_run import check_category_key, find_run_conflict
from fallowmere.client.router import Router
from fallowmere.client.storage import ProgressFile, retain_payload
from fallowmere.codec.container import ContainerError
from fallowmere.codec.payload import is_abstention
from fallowmere.config import NodeConfig
from fallowmere.data.vocabulary import Vocabulary
from fallowmere.errors import InputError
from fallowmere.events import log_event
from fallowmere.failpoints import ClientPhase, evaluate_failpoint
from fallowmere.hashing import Buffer
from fallowmere.memory import trim_heap
from fallowmere.protocol import bank_messages as messages
from fallowmere.protocol import participant
from fallowmere.protocol.participant import Pending, Progress
from fallowmere.protocol.refusals import ProtocolViolationError, Reason, RefusalError
from fallowmere.protocol.settings import Policy
from fallowmere.protocol.window import get_request_bound
from fallowmere.protocol.work_share import WorkShareEstimator
from fallowmere.stages.states import EncodingState
from fallowmere.training.client import ClientTrainer
from fallowmere.training.views import View, ViewCache, has_all_parts
from fallowmere.transport.signatures import RoundStatement, RoundVerifier

# A bank without a notice for this long frees its expanded tables and its idle heap.
VIEW_RELEASE_SECONDS = 5.0
# These only mean that the round moved on while the bank was working.
_ROUTINE_REFUSALS = frozenset({Reason.WRONG_BASE, Reason.ROUND_SEALED, Reason.STALE, Reason.INVALID_GRANT})

_logger = logging.getLogger(__name__)


@dataclass
class Worker:
    """Takes part in rounds until the run is finished, and outlasts every failure of the network.

    Attributes:
        progress: Stored with each new payload and signed round, which restored coordinators may lack.
    """

    node: NodeConfig
    policy: Policy
    progress: Progress
    progress_file: ProgressFile
    meter: Meter
    trainer: ClientTrainer
    column_check: ColumnCheck

    def __post_init__(self) -> None:
        self._verifier = RoundVerifier(self.node.credentials, self.policy.job)
        self._spec_id = self.node.run.get_spec().id
        self._views = ViewCache()
        self._view_digest: str | None = None
        self._view_channel: Channel | None = None
        self._work_shares = WorkShareEstimator()
        self._is_caught_up = False
        self._has_confirmed_run = False
        self._last_contribution_round = 0
        # The latest round that merged a payload of this process.
        self._merged_round = 0
        self._stored_round = self.progress.highest_round

    async def run_rounds(self, router: Router) -> Buffer:
        """Return the blob of the final model."""
        while True:
            channel = await router.wait_for_channel()
            try:
                return await self._follow_notices(channel)
            except CHANNEL_ERRORS as error:
                channel.fail(error)
            if isinstance(channel.error, RefusalError) and channel.error.reason is Reason.CONFLICT:
                # Another process of this bank sends bytes and payloads that this one does not know of.
                self._is_caught_up = False
                self.meter.forget_usage()

    async def _follow_notices(self, channel: Channel) -> Buffer:
        await channel.send_request(
            participant.create_join(self.progress, self._views.round, self._is_caught_up, self._view_digest)
        )
        while True:
            notice, blobs = await self._receive_notice(channel)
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
                    await channel.send_request(messages.PrefetchAck())
                    # This expands the tables before a round waits for it.
                    self._views.get_view()
                case messages.Assignment():
                    await self._answer_assignment(channel, notice, statement, blobs)
                case messages.Finished():
                    self._accept_round("work_received", channel, statement, model=statement.model)
                    # An export has nobody to ask for the last outcome.
                    self.progress_file.write_progress(self.progress)
                    model_blob = get_signed_blob(blobs, statement.model)
                    write_model_origin(self.node.state_directory, statement)
                    return model_blob

    def _verify_proof(self, proof: bytes) -> RoundStatement:
        """Return the statement of `proof`, which must be of the bundle's run, like every earlier one."""
        statement = self._verifier.verify_proof(proof)
        if conflict := find_run_conflict(self.node, self._spec_id, self.progress, statement):
            # Once the run is confirmed, an aggregator that replays an earlier run must not end the client.
            error_type = ProtocolViolationError if self._has_confirmed_run else InputError
            raise error_type(conflict)
        self.progress = msgspec.structs.replace(
            self.progress, run_id=statement.run_id, spec_id=statement.spec.id if statement.spec else ""
        )
        self._has_confirmed_run = True
        return statement

    async def _receive_notice(self, channel: Channel) -> tuple[messages.Notice, Blobs]:
        release = asyncio.get_running_loop().call_later(VIEW_RELEASE_SECONDS, self._release_memory)
        try:
            return await channel.receive_notice()
        finally:
            release.cancel()

    def _release_memory(self) -> None:
        self._views.release()
        trim_heap()

    def _catch_up(self, channel: Channel, catch_up: messages.CatchUp) -> None:
        statement = None if catch_up.pending_proof is None else self._verify_proof(catch_up.pending_proof)
        if catch_up.head_proof and self._verify_proof(catch_up.head_proof).round != catch_up.round:
            raise ProtocolViolationError(f"the head_proof of CatchUp is not that of round {catch_up.round}")
        if catch_up.round < self.progress.highest_round:
            self._report_lost_rounds(catch_up.round)
        elif statement:
            self._accept_outcome(channel, statement)
        self.progress = participant.accept_catch_up(self.progress, catch_up.round)
        if catch_up.head_proof:
            self._advance_progress(self.progress)
        self.meter.catch_up(catch_up.charges)
        self._last_contribution_round = catch_up.last_contribution_round
        self._is_caught_up = True
        usage_bytes = sum(byte_count for _, byte_count in catch_up.charges)
        log_event("caught_up", aggregator=channel.aggregator, round=catch_up.round, usage_bytes=usage_bytes)

    def _report_lost_rounds(self, leader_round: int) -> None:
        log_event("leader_behind", round=leader_round, highest_round=self.progress.highest_round)
        _logger.warning(
            "the coordinators are at round %d, but this bank has seen round %d: they were restored from an "
            "older backup, or lost rounds in a forced recovery. This bank does not go back, and gets no work "
            "before that round. The operator finds the steps in docs/recovery.md.",
            leader_round,
            self.progress.highest_round,
        )

    def _accept_outcome(self, channel: Channel, statement: RoundStatement) -> None:
        digest = self.progress.pending.digest if self.progress.pending else ""
        is_merged = statement.includes(self.node.name, digest)
        if is_merged and self._is_caught_up:
            self._merged_round = statement.round
        try:
            self._advance_progress(participant.accept_outcome(self.progress, statement.round, is_merged))
        finally:
            log_event(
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
            log_event(event, **committed | fields)

    def _advance_progress(self, progress: Progress) -> None:
        self.progress = progress
        if progress.highest_round > self._stored_round:
            self.progress_file.write_progress(progress)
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
        self, channel: Channel, assignment: messages.Assignment, base: RoundStatement, blobs: Blobs
    ) -> None:
        round_number, grant, attempt = base.round + 1, assignment.grant, assignment.attempt
        fields = {"round": round_number, "base": base.state, "view": base.view}
        self._accept_round("work_received", channel, base, grant=grant, attempt=attempt, **fields)
        await evaluate_failpoint(ClientPhase.DOWNLOAD, round_number)
        self._update_view(channel, base, blobs)
        pending = participant.get_reusable_payload(self.progress, attempt, self.policy)
        pending = pending or await self._compute_payload(channel, base, assignment)
        if pending is None:
            return await channel.send_request(messages.Decline())
        if not await self._wait_for_budget(channel, pending):
            delay = self.meter.get_delay(get_request_bound(len(pending.payload)))
            return await channel.send_request(messages.Decline(delay))
        await evaluate_failpoint(ClientPhase.UPLOAD, round_number)
        await self._upload_payload(channel, pending, grant)
        if await evaluate_failpoint(ClientPhase.UPLOADED, round_number):
            await self._upload_payload(channel, pending, grant)
        return None

    async def _compute_payload(
        self, channel: Channel, base: RoundStatement, assignment: messages.Assignment
    ) -> Pending | None:
        """Return the new pending payload, or None if the bank has no update or the round is over."""
        round_number, attempt = base.round + 1, assignment.attempt
        work_share = self._work_shares.get_work_share(assignment.max_seconds)
        await evaluate_failpoint(ClientPhase.COMPUTE, round_number)
        started_at, view = time.monotonic(), self._views.get_view()
        self._check_category_key(view, base)
        # Round 1 only fits the scaling.
        has_lost_state = self.progress.private_state is None and self._last_contribution_round > 1
        payload, private_state = await asyncio.to_thread(
            self.trainer.train_on_view, view, self.progress.private_state, attempt, work_share, has_lost_state
        )
        seconds = time.monotonic() - started_at
        if view.arrays:
            self.column_check.scaling_arrays = view.scaling
            self._work_shares.observe_computation(seconds, work_share)
        if is_abstention(payload) or channel.cancelled_round >= round_number:
            cause = "no_update" if is_abstention(payload) else "round_committed"
            log_event("assignment_declined", round=round_number, cause=cause, seconds=seconds)
            return None
        self.progress = participant.add_pending(self.progress, base.state, attempt, payload, private_state)
        pending = self.progress.pending
        assert pending is not None
        fields = {"round": round_number, "attempt": attempt, "base": base.state, "digest": pending.digest}
        log_event("payload_computed", size=len(payload), seconds=seconds, work_share=work_share, **fields)
        if self.node.run.retention.payloads:
            retain_payload(self.node.state_directory, pending)
        self.progress_file.write_progress(self.progress)
        return pending

    def _check_category_key(self, view: View, base: RoundStatement) -> None:
        """Raise `InputError` if this bank's key must not enter the census that fixes the run's key."""
        stage, vocabulary = view.stage, Vocabulary.from_arrays(view.scaling)
        if not isinstance(stage, EncodingState) or (vocabulary and vocabulary.key_fingerprint is not None):
            return
        if base.spec and check_category_key(self.node, base.spec):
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
        byte_count = get_request_bound(len(pending.payload))
        while delay := self.meter.get_delay(byte_count):
            log_event("budget_wait", byte_count=byte_count, seconds=delay)
            if delay > self.policy.timeout_seconds or await channel.wait_for_cancellation(
                pending.round, delay
            ):
                log_event("assignment_declined", round=pending.round, cause="no_budget")
                return False
        return True

    async def _upload_payload(self, channel: Channel, pending: Pending, grant: int) -> None:
        offer = participant.create_offer(self.node.name, pending, grant)
        await self.meter.wait_for_room(get_request_bound(offer.size))
        fields = {"aggregator": channel.aggregator, **msgspec.structs.asdict(offer)}
        log_event("upload_started", **fields)
        try:
            receipt = await channel.upload_payload(offer, pending.payload)
        except RefusalError as error:
            log_event("upload_answered", answer=error.reason, **fields)
            if error.reason not in _ROUTINE_REFUSALS:
                raise
        else:
            log_event("upload_answered", answer="duplicate" if receipt.is_duplicate else "accepted", **fields)
