"""Turns a round's total into a committed state."""

import asyncio
import dataclasses
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Protocol

import msgspec
from msgspec.structs import replace

from fallowmere.arithmetic import describe_arithmetic
from fallowmere.codec.container import unpack_container
from fallowmere.concurrency import open_task_group
from fallowmere.coordinator.absent_banks import AbsenceCheck
from fallowmere.coordinator.masking.epoch_masking import EpochMasking
from fallowmere.events import log_event
from fallowmere.failpoints import RoundPhase, evaluate_failpoint
from fallowmere.hashing import Buffer, compute_digest
from fallowmere.masking.masked_sum import UploadSum
from fallowmere.masking.sealing import MergeTotal
from fallowmere.protocol.actions import Seal
from fallowmere.protocol.records import CommitRecord, Contribution, RunIdentity, compute_record_digest
from fallowmere.protocol.settings import Policy
from fallowmere.protocol.verdicts import REPEATED_SUM_METRIC, list_repeated_sums
from fallowmere.replication.leadership import Commit
from fallowmere.replication.replica import Replica
from fallowmere.stages.states import EVALUATION_ROUNDS_METRIC, EvaluationState, TrainingState, TreeState
from fallowmere.training.server import ServerTrainer
from fallowmere.training.state import RoundResult, ServerState
from fallowmere.training.state_deltas import StateHeader


@dataclass(frozen=True)
class MergedRound:
    """A round that exists only in the leader's memory. `blobs` has its new blobs by digest.

    `puts` and `deletes` replace the masking entries of its round by those of the next.
    """

    record: CommitRecord
    blobs: Mapping[str, Buffer]
    result: RoundResult
    puts: Mapping[str, bytes] = field(default_factory=dict)
    deletes: Sequence[str] = ()

    @property
    def client_blobs(self) -> dict[str, Buffer]:
        """The new blobs that a client may download."""
        return {digest: self.blobs[digest] for digest in self.record.client_blobs if digest in self.blobs}


class RunLog(Protocol):
    """The part of `Leadership` that a `Committer` writes through."""

    epoch: int

    async def commit_round(
        self,
        body: CommitRecord,
        blobs: Mapping[str, Buffer],
        puts: Mapping[str, bytes],
        deletes: Sequence[str],
    ) -> Commit:
        """See `Leadership.commit_round`."""


class Committer:
    """Appends the rounds of one run to the log during one epoch, and keeps the latest state in memory.

    Attributes:
        loaded_blobs: The view of the head of `load_state`, and then its parts, latest first.
    """

    def __init__(
        self,
        policy: Policy,
        trainer: ServerTrainer,
        replica: Replica,
        log: RunLog,
        identity: RunIdentity | None = None,
        masking: EpochMasking | None = None,
        retains_mask_sums: bool = False,
        needs_interim_model: Callable[[], bool] = lambda: False,
        absence_check: AbsenceCheck | None = None,
    ) -> None:
        """The first record of this epoch takes from `identity` what its parent lacks.

        A run with masked rounds needs `masking`. The audit needs `retains_mask_sums` to recompute them.
        If `needs_interim_model()`, the round before a further cycle or the trees also commits the network.
        """
        self.masking = masking
        self._absence_check = absence_check
        self._needs_interim_model = needs_interim_model
        self._retains_mask_sums = retains_mask_sums
        self.policy = policy
        self._identity = identity or RunIdentity()
        self._trainer = trainer
        self._replica = replica
        self._log = log
        self._state = ServerState()
        self.loaded_blobs: dict[str, Buffer] = {}

    @property
    def stage_name(self) -> str:
        """The stage of the round after the loaded state."""
        return str(self._state.stage.__struct_config__.tag)

    async def commit_initial_round(
        self, budget_bytes: int | None = None, **models: Buffer | None
    ) -> CommitRecord:
        """Commit round 0. `models` has the `parent` and the `baseline` of the run, if any.

        The run plans its uploads for `budget_bytes` of each bank, by default the whole budget.
        """

        def create_round() -> MergedRound:
            result = self._trainer.create_initial_round(budget_bytes or self.policy.budget_bytes, **models)
            return self._create_round(result, None, 0, ())

        return await self._commit_record(
            await self._add_masking(await asyncio.to_thread(create_round)), {}, ()
        )

    async def load_state(self, head: CommitRecord) -> None:
        """Load the state of the committed `head`. Raise `RefusalError` if no replica can supply it now."""
        self._trainer.check_job(head.job)
        chain = await self._replica.read_state_chain(head.run_id, head.round)
        view = await self._replica.get_blob(head.view)
        parts = {part.digest: await self._replica.get_blob(part.digest) for part in head.view_parts}
        self._state = await asyncio.to_thread(self._trainer.load_state, chain, view, parts)
        self.loaded_blobs = {head.view: view} | {
            part.digest: parts[part.digest] for part in reversed(head.view_parts)
        }

    async def prepare_merge(self) -> None:
        """Do the part of the next merge that needs no sum. A merge waits for it."""
        await asyncio.to_thread(self._trainer.prepare_merge, self._state)

    async def merge_round(self, head: CommitRecord, seal: Seal, total: UploadSum) -> MergedRound:
        """Merge `total`, the plain sum of the contributions of `seal`, into the state of `head`."""
        return await self._run_merge(
            head,
            seal.attempt,
            seal.contributions,
            partial(self._trainer.merge_round, self._state, total, len(seal.contributions)),
        )

    async def merge_unmasked(self, head: CommitRecord, unmasked: MergeTotal) -> MergedRound:
        """Merge the readable sum of a stored seal into the state of `head`."""
        seal = unmasked.seal
        merged = await self._run_merge(
            head,
            seal.attempt,
            seal.contributions,
            partial(self._trainer.merge_round, self._state, unmasked.total, len(seal.contributions)),
        )
        record, blobs = replace(merged.record, seal=seal.digest.hex()), dict(merged.blobs)
        if self._retains_mask_sums:
            content = msgspec.msgpack.encode(dict(sorted(unmasked.mask_sums.items())))
            blobs[digest := compute_digest(content)] = content
            record = replace(record, mask_sums=digest)
        return MergedRound(record, blobs, merged.result, merged.puts, merged.deletes)

    async def skip_round(
        self, head: CommitRecord, attempt: int, sealed: Sequence[Contribution] = ()
    ) -> MergedRound:
        """Return the round after `head` without contributions. Its abandoned seal, if any, has `sealed`."""
        merged = await self._run_merge(head, attempt, (), partial(self._trainer.skip_round, self._state))
        if not (sealed and merged.record.metrics.get(REPEATED_SUM_METRIC)):
            return merged
        sums = (*merged.record.earlier_sums, tuple(entry.bank for entry in sealed))
        return dataclasses.replace(merged, record=replace(merged.record, earlier_sums=sums))

    async def _run_merge(
        self,
        head: CommitRecord,
        attempt: int,
        contributions: tuple[Contribution, ...],
        merge: Callable[..., RoundResult],
    ) -> MergedRound:
        await evaluate_failpoint(RoundPhase.MERGE, head.round + 1)
        merged = await asyncio.to_thread(lambda: self._create_round(merge(), head, attempt, contributions))
        ends_training = (
            EVALUATION_ROUNDS_METRIC in merged.record.metrics and EVALUATION_ROUNDS_METRIC not in head.metrics
        )
        check = self._absence_check
        if ends_training and check and (absent_banks := await check.count_absent_banks(head, contributions)):
            merged = await asyncio.to_thread(
                lambda: self._create_round(merge(absent_banks=absent_banks), head, attempt, contributions)
            )
        log_event(
            "round_merged",
            run=merged.record.spec_id,
            round=merged.record.round,
            epoch=merged.record.epoch,
            arithmetic=describe_arithmetic(),
        )
        return await self._add_masking(merged)

    async def _add_masking(self, merged: MergedRound) -> MergedRound:
        """Draw the next round's secret. This may wait for key holders, so it precedes the ledger's write."""
        if self.masking is None:
            return merged
        record, puts, deletes = await self.masking.prepare_commit(merged.record)
        return MergedRound(record, merged.blobs, merged.result, puts, deletes)

    async def commit_merged(
        self, merged: MergedRound, puts: Mapping[str, bytes], deletes: Sequence[str]
    ) -> CommitRecord:
        """Commit `merged`, and in the same write delete the keys `deletes` and store `puts`."""
        async with open_task_group() as tasks:
            # The state advances while the write is in flight. If that fails, the epoch ends and drops it.
            tasks.create_task(asyncio.to_thread(self._state.apply_result, merged.result))
            return await self._commit_record(merged, puts, deletes)

    def _create_round(
        self,
        result: RoundResult,
        parent: CommitRecord | None,
        attempt: int,
        contributions: tuple[Contribution, ...],
    ) -> MergedRound:
        round_number = parent.round + 1 if parent else 0
        blobs = dict(result.new_parts)

        def add_blob(content: Buffer) -> str:
            blobs[digest := compute_digest(content)] = content
            return digest

        is_final = self.policy.is_final_round(round_number, result.metrics)
        has_model = is_final or (self._needs_interim_model() and self._has_evaluated_network(result))
        record = CommitRecord(
            job=self.policy.job,
            run_id=parent.run_id if parent else self._identity.run_id,
            spec_id=self._identity.spec_id,
            spec="" if parent and parent.spec_id else self._identity.spec,
            round=round_number,
            attempt=attempt,
            epoch=self._log.epoch,
            parent=compute_record_digest(parent) if parent else None,
            state=add_blob(result.state),
            is_snapshot=result.is_snapshot,
            state_size=len(result.state),
            is_applied=result.is_applied,
            view=add_blob(result.view),
            view_parts=result.view_parts,
            model=add_blob(self._trainer.export_model(self._state, result)) if has_model else None,
            layout=result.layout,
            quorum=self.policy.quorum,
            bank_count=self.policy.bank_count,
            contributions=contributions,
            earlier_sums=list_repeated_sums(parent) if parent and not result.is_applied else (),
            metrics=result.metrics,
            time=time.time(),
        )
        return MergedRound(record, blobs, result)

    def _has_evaluated_network(self, result: RoundResult) -> bool:
        if self._state.round < 0 or not isinstance(self._state.stage, EvaluationState):
            return False
        stage = unpack_container(result.state, StateHeader)[0].stage
        return stage.is_further_cycle if isinstance(stage, TrainingState) else isinstance(stage, TreeState)

    async def _commit_record(
        self, merged: MergedRound, puts: Mapping[str, bytes], deletes: Sequence[str]
    ) -> CommitRecord:
        record = merged.record
        puts, deletes = {**puts, **merged.puts}, [*deletes, *merged.deletes]
        await evaluate_failpoint(RoundPhase.STORE, record.round)
        commit = await self._log.commit_round(record, merged.blobs, puts, deletes)
        stored: CommitRecord = commit.record
        log_event(
            "round_committed",
            run=record.spec_id,
            round=record.round,
            attempt=record.attempt,
            epoch=record.epoch,
            state=record.state,
            replicas=commit.replicas,
            contribution_count=len(record.contributions),
        )
        return stored
