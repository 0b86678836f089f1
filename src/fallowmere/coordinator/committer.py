"""Turns a round's total into a committed state."""

import asyncio
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from fallowmere.arithmetic import describe_arithmetic
from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.codec.layout import UploadLayout
from fallowmere.errors import InputError
from fallowmere.events import log_event
from fallowmere.failpoints import RoundPhase, evaluate_failpoint
from fallowmere.hashing import Buffer, compute_digest
from fallowmere.protocol.leader import Seal
from fallowmere.protocol.records import CommitRecord, Contribution, compute_record_digest
from fallowmere.protocol.settings import Policy
from fallowmere.replication.leadership import Leadership
from fallowmere.replication.replica import Replica
from fallowmere.training.server import ServerTrainer, Snapshot


@dataclass(frozen=True)
class MergedRound:
    """A round that exists only in the leader's memory. `blobs` has its new blobs by digest."""

    record: CommitRecord
    blobs: Mapping[str, Buffer]

    @property
    def layout(self) -> UploadLayout:
        """The format of the next round's uploads."""
        return self.record.layout

    @property
    def is_final(self) -> bool:
        """Whether this round ends the run."""
        return self.record.model is not None

    @property
    def client_blobs(self) -> dict[str, Buffer]:
        """The new blobs that a client may download."""
        return {digest: self.blobs[digest] for digest in self.record.client_blobs if digest in self.blobs}


class Committer:
    """Appends rounds to the history during one epoch, and keeps the latest state in memory."""

    def __init__(
        self,
        policy: Policy,
        trainer: ServerTrainer,
        replica: Replica,
        leadership: Leadership,
    ) -> None:
        self._policy = policy
        self._trainer = trainer
        self._replica = replica
        self._leadership = leadership
        self._state: Buffer = b""

    async def load_head(self) -> CommitRecord:
        """Return the latest commit record, after committing round 0 if the run is new."""
        head = await self._leadership.read_head()
        if head is None:
            snapshot = await asyncio.to_thread(self._trainer.initialize)
            return await self.commit_merged(await self._create_round(snapshot, None, 0, ()), {}, ())
        if head.job != self._policy.job:
            raise InputError("the stored run has other training settings or another schema than run.toml")
        self._state = await self._replica.get_blob(head.state)
        return head

    async def commit_round(self, head: CommitRecord, seal: Seal, total: IntegerSum) -> CommitRecord:
        """Merge `total`, the sum of the contributions of `seal`, into the state of `head`, and commit."""
        return await self.commit_merged(await self.merge_round(head, seal, total), {}, ())

    async def merge_round(self, head: CommitRecord, seal: Seal, total: IntegerSum) -> MergedRound:
        """Merge `total`, the sum of the contributions of `seal`, into the state of `head`."""
        await evaluate_failpoint(RoundPhase.MERGE, seal.round)
        snapshot = await asyncio.to_thread(self._trainer.merge, self._state, total, len(seal.contributions))
        log_event("round_merged", round=seal.round, arithmetic=describe_arithmetic())
        return await self._create_round(snapshot, head, seal.attempt, seal.contributions)

    async def _create_round(
        self,
        snapshot: Snapshot,
        parent: CommitRecord | None,
        attempt: int,
        contributions: tuple[Contribution, ...],
    ) -> MergedRound:
        round_number = parent.round + 1 if parent else 0
        blobs = dict(snapshot.new_parts)
        view_digest = await _add_blob(blobs, snapshot.view)
        state_digest = await _add_blob(blobs, snapshot.state)
        model_digest = None
        if self._policy.is_final_round(round_number, snapshot.metrics):
            model = await asyncio.to_thread(self._trainer.get_model_blob, snapshot.state)
            model_digest = await _add_blob(blobs, model)
        record = CommitRecord(
            job=self._policy.job,
            round=round_number,
            attempt=attempt,
            epoch=self._leadership.epoch,
            parent=compute_record_digest(parent) if parent else None,
            state=state_digest,
            is_applied=snapshot.is_applied,
            view=view_digest,
            view_parts=snapshot.view_parts,
            model=model_digest,
            layout=snapshot.layout,
            quorum=self._policy.quorum,
            contributions=contributions,
            metrics=snapshot.metrics,
            time=time.time(),
        )
        return MergedRound(record, blobs)

    async def commit_merged(
        self, merged: MergedRound, puts: Mapping[str, bytes], deletes: Sequence[str]
    ) -> CommitRecord:
        """Commit `merged`, and in the same write delete the keys `deletes` and store `puts`."""
        await evaluate_failpoint(RoundPhase.STORE, merged.record.round)
        replicas = await self._leadership.store_blobs(merged.blobs)
        record = replace(merged.record, replicas=replicas)
        log_event("round_stored", round=record.round, replicas=replicas)
        await evaluate_failpoint(RoundPhase.COMMIT, record.round)
        await self._leadership.commit(record, puts, deletes)
        self._state = merged.blobs[record.state]
        log_event(
            "round_committed",
            round=record.round,
            attempt=record.attempt,
            epoch=record.epoch,
            state=record.state,
            replicas=replicas,
            contribution_count=len(record.contributions),
        )
        return record


async def _add_blob(blobs: dict[str, Buffer], blob: Buffer) -> str:
    digest = await asyncio.to_thread(compute_digest, blob)
    blobs[digest] = blob
    return digest
