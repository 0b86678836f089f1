"""Carries out the decisions of one run's `RoundMachine`."""

import asyncio
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass

from msgspec import UNSET
from msgspec.structs import replace

from fallowmere.codec.layout import UploadLayout
from fallowmere.concurrency import Signal, get_loop_time, open_task_group
from fallowmere.coordinator.committer import Committer, MergedRound
from fallowmere.coordinator.early_view import MIN_EARLY_VIEW_BYTES, EarlyView
from fallowmere.coordinator.keys import encode_ledger_write
from fallowmere.coordinator.masking.masked_round import MaskedRound
from fallowmere.coordinator.upload_checks import UploadChecks
from fallowmere.errors import InputError
from fallowmere.events import log_event
from fallowmere.failpoints import RoundPhase, evaluate_failpoint
from fallowmere.hashing import Buffer
from fallowmere.masking.masked_sum import MaskedSum, UploadSum
from fallowmere.masking.sealing import MergeTotal, SkipRound
from fallowmere.protocol.actions import Commit, RunFailure, Seal, Unseal, VerifyUpload, WriteEntry
from fallowmere.protocol.ledger import LedgerEntry
from fallowmere.protocol.messages import RunDirective, RunReport, SumRequest
from fallowmere.protocol.records import CommitRecord, Contribution
from fallowmere.protocol.round_machine import RoundMachine
from fallowmere.protocol.status import Phase
from fallowmere.serial_numbers import is_revoked
from fallowmere.transport.sums import SumUnavailableError

# All directives of a round together carry this many bytes of client blobs. The others pass down the tree.
MAX_ATTACHED_BLOB_BYTES = 8_000_000
# The directives leave first, because a computing thread would delay the event loop.
PREPARATION_DELAY_SECONDS = 0.02
_NO_SECRET = SkipRound("the previous round had ended the run, so it drew no secret for this one")

PushedSums = Sequence[tuple[SumRequest, bytes]]
# Returns the total of the sums that it fetches for the requests, and of the pushed sums. Its last argument
# gets the name of each aggregator whose answer has begun.
TotalFetcher = Callable[
    [Sequence[SumRequest], PushedSums, UploadLayout, Callable[[str], None]], Awaitable[UploadSum]
]
RecordSigner = Callable[[CommitRecord], bytes]


@dataclass
class _LinkState:
    """What one link has reported and was sent of this run."""

    instance: int = 0
    reported_round: int = -1
    sent_round: int | None = None
    sent_proof: bytes = b""


class RoundDriver:
    """The rounds of one run during one epoch.

    Attributes:
        is_writing: Whether the ledger waits for this run's commit. No other write can begin until then.
    """

    def __init__(
        self,
        machine: RoundMachine,
        committer: Committer,
        sign_record: RecordSigner,
        fetch_total: TotalFetcher,
        wake_leader: Callable[[], None],
        send_directives: Callable[[], None],
        aggregator_count: int,
    ) -> None:
        self.machine = machine
        self.is_writing = False
        self._committer: Committer | None = committer
        self._sign_record = sign_record
        self._fetch_total = fetch_total
        self._wake_leader = wake_leader
        self._send_directives = send_directives
        self._actions = Signal()
        self._seal: Seal | None = None
        self._write: WriteEntry | None = None
        self._failure: Exception | None = None
        self._granted_round = 0
        self._links: dict[str, _LinkState] = {}
        self._pushed_sums: dict[str, tuple[frozenset[Contribution], bytes]] = {}
        # The previous leader may not have sent them.
        max_bytes = MAX_ATTACHED_BLOB_BYTES // max(aggregator_count, 1)
        self._head_blobs = _select_small_blobs(committer.loaded_blobs, max_bytes)
        self._supplied_aggregators: set[str] = set()
        self._early_view: EarlyView | None = None
        self._checks: UploadChecks | None = None
        self._merged_seal: Seal | None = None
        self._task: asyncio.Task[None] | None = None

    @property
    def stage_name(self) -> str:
        """The stage of the open round, or ``""`` after the last one."""
        return self._committer.stage_name if self._committer else ""

    def open_round(self) -> None:
        """Prepare the masking of the round after the head. Call it before the leader next advances."""
        machine, self._checks = self.machine, None
        if machine.phase is not Phase.COLLECTING or not machine.head.layout.is_masked:
            return
        if machine.head.masking:
            assert self._committer is not None and self._committer.masking is not None
            self._checks = UploadChecks(machine, self._committer.masking, self._wake_leader)
        masked_round = self._checks and self._checks.masked_round
        if not masked_round or masked_round.stored_seal or masked_round.abandonment:
            machine.bypass_collection(get_loop_time())

    async def run(self) -> None:
        """Commit rounds until the run is finished. Raise what makes it fail, or `LeadershipLostError`."""
        assert self._committer is not None
        self._task = asyncio.current_task()
        while self.machine.phase is not Phase.FINISHED:
            async with open_task_group() as group:
                task = group.create_task(self._prepare_merge(self._committer))
                merged = await self._merge_round(self._committer)
                task.cancel()
            if merged is None:
                await self._retry_round(self._committer)
            else:
                await self._commit_round(self._committer, merged)
        # A finished run stays in the directives, without its state in memory.
        self._committer = None

    def cancel_task(self) -> None:
        """Cancel the caller of `run`, which must not be `is_writing`. A merge's thread goes on unheeded."""
        assert self._task is not None
        self._task.cancel()

    def merges_revoked_upload(self) -> bool:
        """Return whether the merge in progress may have an upload by or through a revoked certificate."""
        seal = self._merged_seal or (self._checks.masked_round.seal if self._checks else None)
        revoked_serials = self.machine.revoked_serials
        return seal is not None and (
            seal.serials is UNSET
            or any(is_revoked(name, serial, revoked_serials) for name, serial in seal.serials)
        )

    def receive_action(self, action: Commit | VerifyUpload | Seal | Unseal | RunFailure) -> None:
        """Take in an `action` of `machine`."""
        match action:
            case Seal():
                self._seal = action
            case Unseal():
                self._seal = None
                log_event("round_unsealed", run=action.run, round=self.machine.round, cause=action.cause)
            case VerifyUpload():
                try:
                    if self._checks is not None and action.round == self.machine.round:
                        self._checks.verify_upload(action.evidence)
                    return
                except Exception as error:
                    # The caller serves all runs, so `run` raises it.
                    self._failure = error
            case Commit():
                self._write = action.write
            case RunFailure():
                self._failure = InputError(action.cause)
        self._actions.notify()

    def reset_link(self, aggregator: str) -> None:
        """Forget what the previous link of `aggregator` has carried."""
        self._links.pop(aggregator, None)

    def receive_report(self, aggregator: str, report: RunReport) -> None:
        """Keep the pushed sum in `report`, which the machine has seen."""
        link = self._links.setdefault(aggregator, _LinkState())
        if link.instance not in (0, report.instance):
            link.sent_proof = b""
        link.instance, link.reported_round = report.instance, report.head_round
        if report.batch and report.batch_sum is not None and report.head_round == self.machine.head.round:
            self._pushed_sums[aggregator] = frozenset(report.batch), report.batch_sum

    def complete_directive(self, aggregator: str, directive: RunDirective) -> RunDirective:
        """Add the blobs and the proof that `aggregator` lacks to `directive`."""
        link, head = self._links.setdefault(aggregator, _LinkState()), self.machine.head
        # Blobs would queue up on the link of an aggregator that is more than one round behind.
        is_due = link.sent_round in (None, head.round - 1) and link.reported_round == head.round - 1
        # They may be what has ended the previous link, so they are sent once.
        if is_due and aggregator not in self._supplied_aggregators:
            self._supplied_aggregators.add(aggregator)
            directive = replace(directive, blobs=self._head_blobs)
        if self._early_view is not None:
            directive = self._early_view.complete_directive(aggregator, directive, head)
        if self._checks is not None:
            masked_round = self._checks.masked_round
            directive = replace(directive, challenge=masked_round.challenge)
            if masked_round.masking != head.masking:
                # The banks learn a retry's challenge digest and key holders from the proof.
                head = replace(head, masking=masked_round.masking)
                directive = replace(directive, masking=head.masking)
        if (proof := self._sign_record(head)) != link.sent_proof:
            directive = replace(directive, proof=proof)
        link.sent_round, link.sent_proof = head.round, proof
        return directive

    async def announce_grants(self, entry: LedgerEntry) -> None:
        """Log the grants of `entry`, which is durable and of this run."""
        if not entry.grants:
            return
        opens_round, self._granted_round = entry.round > self._granted_round, entry.round
        if opens_round:
            await evaluate_failpoint(RoundPhase.OPEN, entry.round)
        log_event(
            "grants_issued",
            run=self.machine.run,
            sequence=entry.sequence,
            round=entry.round,
            attempt=entry.attempt,
            grant_count=len(entry.grants),
        )
        if opens_round:
            await evaluate_failpoint(RoundPhase.COLLECT, entry.round)

    async def _prepare_merge(self, committer: Committer) -> None:
        await asyncio.sleep(PREPARATION_DELAY_SECONDS)
        if self.machine.phase is Phase.COLLECTING:
            await committer.prepare_merge()

    async def _merge_round(self, committer: Committer) -> MergedRound | None:
        """Return the round to commit, or None if it is to be retried under its number."""
        machine = self.machine
        if not machine.head.layout.is_masked or machine.phase is Phase.FAILED:
            collected = await self._collect_total()
            assert collected is not None
            return await committer.merge_round(machine.head, *collected)
        result = await self._unmask_round(self._checks.masked_round) if self._checks else _NO_SECRET
        if isinstance(result, MergeTotal):
            return await committer.merge_unmasked(machine.head, result)
        event = "round_retried" if result.keeps_number else "round_skipped"
        log_event(event, run=machine.run, round=machine.round, cause=result.reason)
        if result.keeps_number:
            return None
        seal = self._checks.masked_round.seal if self._checks else None
        return await committer.skip_round(machine.head, machine.attempt, seal.contributions if seal else ())

    async def _unmask_round(self, masked_round: MaskedRound) -> MergeTotal | SkipRound:
        async def bypass_on_skip() -> None:
            await masked_round.wait_for_skip()
            if self.machine.phase in (Phase.COLLECTING, Phase.SUMMING):
                self.machine.bypass_collection(get_loop_time())
                self._seal = None
                self._actions.notify()
                self._announce_change()

        async with open_task_group() as group:
            tasks = group.create_task(masked_round.run()), group.create_task(bypass_on_skip())
            if (collected := await self._collect_total()) is None:
                result = await masked_round.complete_seal()
            else:
                seal, total = collected
                assert isinstance(total, MaskedSum)
                result = await masked_round.seal_round(
                    seal.attempt, seal.contributions, seal.envelopes, total, seal.serials
                )
            for task in tasks:
                task.cancel()
        return result

    async def _collect_total(self) -> tuple[Seal, UploadSum] | None:
        """Return the first seal whose sums all arrive, and their total, or None after `bypass_collection`.

        The machine is then merging.
        """
        while True:
            await self._actions.wait_until(
                lambda: self._seal or self._failure or self.machine.phase is Phase.MERGING
            )
            if self._failure is not None:
                raise self._failure
            if self.machine.phase is Phase.MERGING:
                return None
            seal = self._seal
            assert seal is not None
            async with open_task_group() as group:
                task = group.create_task(self._sum_seal(seal))
                task.add_done_callback(lambda _: self._actions.notify())
                await self._actions.wait_until(lambda: task.done() or self._seal is not seal)  # noqa: B023
                task.cancel()
            if self._seal is seal:
                self._seal = None
            if not task.cancelled() and (total := task.result()) is not None:
                return seal, total

    async def _sum_seal(self, seal: Seal) -> UploadSum | None:
        machine, pushed_sums = self.machine, self._find_pushed_sums(seal)
        pushed_names = {request.aggregator for request, _ in pushed_sums}
        requests = [request for request in seal.requests if request.aggregator not in pushed_names]
        if not self._is_current(seal):
            return None
        machine.sums.confirm_pushed_sums(pushed_names)
        log_event(
            "round_sealed",
            run=seal.run,
            round=seal.round,
            contribution_count=len(seal.contributions),
            pulled_sum_count=len(requests),
        )
        await evaluate_failpoint(RoundPhase.SEAL, seal.round)
        try:
            total = await self._fetch_total(
                requests, pushed_sums, machine.head.layout, machine.sums.confirm_answer
            )
        except SumUnavailableError as error:
            if error.aggregator in pushed_names:
                self._pushed_sums.pop(error.aggregator, None)
            if self._is_current(seal):
                machine.fail_sum(error.aggregator, str(error), get_loop_time())
                self._announce_change()
            return None
        if not self._is_current(seal):
            return None
        log_event("round_summed", run=seal.run, round=seal.round)
        machine.begin_merge(get_loop_time())
        self._merged_seal = seal
        return total

    def _is_current(self, seal: Seal) -> bool:
        # A revocation unseals the round before the `Unseal` arrives.
        return self._seal is seal and self.machine.phase is Phase.SUMMING

    def _find_pushed_sums(self, seal: Seal) -> PushedSums:
        return [
            (request, pushed_sum[1])
            for request in seal.requests
            if (pushed_sum := self._pushed_sums.get(request.aggregator))
            and pushed_sum[0] == frozenset(request.contributions)
            and not request.children
        ]

    async def _wait_for_write(self) -> WriteEntry:
        """Return the write of the `Commit` that the machine was just asked for."""
        self.is_writing = True
        self._wake_leader()
        await self._actions.wait_until(lambda: self._write)
        write, self._write = self._write, None
        assert write is not None
        return write

    async def _retry_round(self, committer: Committer) -> None:
        machine, masking = self.machine, committer.masking
        assert masking is not None
        secret = await masking.draw_secret(machine.head, machine.policy.quorum)
        machine.request_retry()
        write = await self._wait_for_write()
        await masking.replace_secret(secret, *encode_ledger_write(write.entry, write.obsolete))
        machine.confirm_retry()
        self._begin_collection()

    async def _commit_round(self, committer: Committer, merged: MergedRound) -> None:
        self.machine.request_commit(merged.record)
        write = await self._wait_for_write()
        max_bytes, view = (
            MAX_ATTACHED_BLOB_BYTES // max(len(self._links), 1),
            merged.blobs[merged.record.view],
        )
        is_early = write.entry.grants and MIN_EARLY_VIEW_BYTES <= len(view) <= max_bytes
        self._early_view = EarlyView(merged.record, view, write.entry.grants) if is_early else None
        if is_early:
            self._send_directives()
        record = await committer.commit_merged(merged, *encode_ledger_write(write.entry, write.obsolete))
        await evaluate_failpoint(RoundPhase.PUBLISH, record.round)
        await self.announce_grants(write.entry)
        self.machine.confirm_commit(record, get_loop_time())
        self._head_blobs = _select_small_blobs(merged.client_blobs, max_bytes)
        self._supplied_aggregators.clear()
        self._begin_collection()

    def _begin_collection(self) -> None:
        self.is_writing, self._merged_seal = False, None
        self.open_round()
        self._pushed_sums.clear()
        self._announce_change()

    def _announce_change(self) -> None:
        self._wake_leader()
        self._send_directives()


def _select_small_blobs(blobs: Mapping[str, Buffer], max_bytes: int) -> dict[str, bytes]:
    selected, remaining_bytes = {}, max_bytes
    for digest, blob in blobs.items():
        if len(blob) <= remaining_bytes:
            selected[digest] = bytes(blob)
            remaining_bytes -= len(blob)
    return selected
