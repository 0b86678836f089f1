"""Turns a round's total into a committed state."""

import asyncio
import time

from fallowmere.arithmetic import describe_arithmetic
from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.errors import InputError
from fallowmere.events import log_event
from fallowmere.failpoints import RoundPhase, evaluate_failpoint
from fallowmere.hashing import Buffer, compute_digest
from fallowmere.protocol.leader import Seal
from fallowmere.protocol.records import CommitRecord, compute_record_digest
from fallowmere.protocol.settings import Policy
from fallowmere.replication.leadership import Leadership
from fallowmere.replication.replica import Replica
from fallowmere.training.server import ServerTrainer, Snapshot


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
            return await self._commit(snapshot, None, Seal(round=0, attempt=0, contributions=(), requests=()))
        if head.job != self._policy.job:
            raise InputError("the stored run has other training settings or another schema than run.toml")
        self._state = await self._replica.get_blob(head.state)
        return head

    async def commit_round(self, head: CommitRecord, seal: Seal, total: IntegerSum) -> CommitRecord:
        """Merge `total`, the sum of the contributions of `seal`, into the state of `head`, and commit."""
        await evaluate_failpoint(RoundPhase.MERGE, seal.round)
        snapshot = await asyncio.to_thread(self._trainer.merge, self._state, total, len(seal.contributions))
        log_event("round_merged", round=seal.round, arithmetic=describe_arithmetic())
        return await self._commit(snapshot, head, seal)

    async def _commit(self, snapshot: Snapshot, parent: CommitRecord | None, seal: Seal) -> CommitRecord:
        blobs: dict[str, Buffer] = {}
        view_digest = await _add_blob(blobs, snapshot.view)
        state_digest = await _add_blob(blobs, snapshot.state)
        model_digest = None
        if seal.round >= self._policy.round_count:
            model = await asyncio.to_thread(self._trainer.get_model_blob, snapshot.state)
            model_digest = await _add_blob(blobs, model)
        await evaluate_failpoint(RoundPhase.STORE, seal.round)
        replicas = await self._leadership.store_blobs(blobs)
        log_event("round_stored", round=seal.round, replicas=replicas)
        record = CommitRecord(
            job=self._policy.job,
            round=seal.round,
            attempt=seal.attempt,
            epoch=self._leadership.epoch,
            parent=compute_record_digest(parent) if parent else None,
            state=state_digest,
            view=view_digest,
            model=model_digest,
            layout=snapshot.layout,
            quorum=self._policy.quorum,
            contributions=seal.contributions,
            replicas=replicas,
            metrics=snapshot.metrics,
            time=time.time(),
        )
        await evaluate_failpoint(RoundPhase.COMMIT, seal.round)
        await self._leadership.commit(record)
        self._state = snapshot.state
        log_event(
            "round_committed",
            round=record.round,
            attempt=record.attempt,
            epoch=record.epoch,
            state=record.state,
            contribution_count=len(record.contributions),
        )
        return record


async def _add_blob(blobs: dict[str, Buffer], blob: Buffer) -> str:
    digest = await asyncio.to_thread(compute_digest, blob)
    blobs[digest] = blob
    return digest
