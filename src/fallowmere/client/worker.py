"""The loop of a bank: poll, download, train, upload."""

import asyncio
import logging
import time
from collections.abc import AsyncIterator
from contextlib import aclosing

import msgspec

from fallowmere.client.connection import AggregatorConnection
from fallowmere.client.storage import (
    MODEL_FILE_NAME,
    ProgressWriter,
    read_verified_blob,
    retain_payload,
)
from fallowmere.config import NodeConfig
from fallowmere.events import log_event
from fallowmere.failpoints import ClientPhase, evaluate_failpoint
from fallowmere.files import write_atomically
from fallowmere.hashing import Buffer
from fallowmere.protocol import participant
from fallowmere.protocol.bank_messages import Assignment, Finished, Heartbeat, Outcome
from fallowmere.protocol.participant import Pending, Progress
from fallowmere.protocol.refusals import ProtocolViolationError, Reason, RefusalError
from fallowmere.training.client import ClientTrainer
from fallowmere.transport.backoff import Backoff
from fallowmere.transport.client import CONNECTION_ERRORS, iterate_chunks
from fallowmere.transport.diagnosis import diagnose_failure

MAX_BACKOFF_SECONDS = 10.0
PREDICTIONS_FILE_NAME = "predictions.parquet"
# These only mean that the round moved on while the bank was working.
_ROUTINE_REFUSALS = frozenset({Reason.WRONG_BASE, Reason.ROUND_SEALED, Reason.STALE, Reason.INVALID_GRANT})

_logger = logging.getLogger(__name__)


class Worker:
    """Takes part in rounds until the run is finished, and retries every network failure forever."""

    def __init__(
        self,
        node: NodeConfig,
        progress: Progress,
        trainer: ClientTrainer,
        connection: AggregatorConnection,
    ) -> None:
        self._node = node
        self._progress = progress
        self._writer = ProgressWriter(node.state_directory)
        self._trainer = trainer
        self._connection = connection
        self._backoff = Backoff(max_seconds=MAX_BACKOFF_SECONDS)
        self._work_seconds = 0.0

    async def run(self) -> None:
        """Return once the final model is stored and the predictions are written."""
        while True:
            try:
                work = await self._wait_for_work()
                if isinstance(work, Finished):
                    return await self._finish_run(work)
                await self._contribute(work)
                self._backoff.reset()
            except (*CONNECTION_ERRORS, RefusalError, ProtocolViolationError) as error:
                await self._recover(error)

    async def _recover(self, error: Exception) -> None:
        reason = error.reason if isinstance(error, RefusalError) else None
        aggregator, diagnosis = self._connection.aggregator, diagnose_failure(error)
        log_event("request_failed", aggregator=aggregator, reason=diagnosis.code, error=diagnosis.cause)
        if reason is not Reason.NOT_FOUND:
            _logger.warning("aggregator %s: %r. %s", aggregator, diagnosis.cause, diagnosis.advice)
            self._connection.fail_over()
        await self._backoff.wait()

    def _store(self, progress: Progress) -> None:
        if progress != self._progress:
            self._writer.write_progress(progress)
            self._progress = progress

    async def _wait_for_work(self) -> Assignment | Finished:
        poll = participant.create_poll(self._progress, self._work_seconds)
        work = None
        async with aclosing(self._connection.stream_notices(poll)) as notices:
            async for notice in notices:
                if isinstance(notice, Heartbeat):
                    self._backoff.reset()
                    continue
                event = "outcome_received" if isinstance(notice, Outcome) else "work_received"
                log_event(event, aggregator=self._connection.aggregator, **msgspec.to_builtins(notice))
                if isinstance(notice, Outcome):
                    self._store(participant.accept_outcome(self._progress, notice))
                else:
                    self._store(participant.accept_work(self._progress, notice))
                    work = notice
        if work is None:
            raise RefusalError(Reason.UNAVAILABLE, "the aggregator cannot reach a leading coordinator")
        return work

    async def _contribute(self, assignment: Assignment) -> None:
        started_at = time.monotonic()
        is_resumed = self._progress.pending is not None
        pending = self._progress.pending or await self._compute_payload(assignment)
        await evaluate_failpoint(ClientPhase.UPLOAD, assignment.round)
        await self._upload(pending, assignment)
        if not is_resumed:
            self._work_seconds = time.monotonic() - started_at
        if await evaluate_failpoint(ClientPhase.UPLOADED, assignment.round):
            await self._upload(pending, assignment)

    async def _compute_payload(self, assignment: Assignment) -> Pending:
        await evaluate_failpoint(ClientPhase.DOWNLOAD, assignment.round)
        view = await self._connection.download_blob(assignment.view)
        await evaluate_failpoint(ClientPhase.COMPUTE, assignment.round)
        started_at = time.monotonic()
        payload, private_state = await asyncio.to_thread(
            self._trainer.compute_update, view, self._progress.private_state
        )
        progress = participant.add_pending(self._progress, assignment, payload, private_state)
        pending = progress.pending
        assert pending is not None
        log_event(
            "payload_computed",
            round=pending.round,
            base=pending.base,
            digest=pending.digest,
            size=len(payload),
            seconds=time.monotonic() - started_at,
        )
        if self._node.run.retention.payloads:
            retain_payload(self._node.state_directory, pending)
        self._store(progress)
        return pending

    async def _upload(self, pending: Pending, assignment: Assignment) -> None:
        offer = participant.create_offer(self._node.name, pending, assignment)
        fields = {"aggregator": self._connection.aggregator, **msgspec.structs.asdict(offer)}
        log_event("upload_started", **fields)
        try:
            receipt = await self._connection.upload_payload(offer, _iterate_payload(pending))
        except RefusalError as error:
            log_event("upload_answered", answer=error.reason, **fields)
            if error.reason not in _ROUTINE_REFUSALS:
                raise
        else:
            log_event("upload_answered", answer="duplicate" if receipt.is_duplicate else "accepted", **fields)

    async def _finish_run(self, finished: Finished) -> None:
        await evaluate_failpoint(ClientPhase.PREDICT, finished.round)
        # An export has nobody to ask for the last outcome, so that must not depend on a second file.
        self._writer.write_snapshot(self._progress)
        model_path = self._node.state_directory / MODEL_FILE_NAME
        model: Buffer | None = read_verified_blob(model_path, finished.model)
        if model is None:
            model = await self._connection.download_blob(finished.model)
            write_atomically(model_path, model)
        output_path = self._node.predictions_path or self._node.state_directory / PREDICTIONS_FILE_NAME
        await asyncio.to_thread(
            self._trainer.write_predictions, model, self._progress.private_state, output_path
        )
        log_event("run_finished", round=finished.round)


async def _iterate_payload(pending: Pending) -> AsyncIterator[memoryview]:
    middle = len(pending.payload) // 2
    async for chunk in iterate_chunks(pending.payload[:middle]):
        yield chunk
    await evaluate_failpoint(ClientPhase.TRANSFER, pending.round)
    async for chunk in iterate_chunks(pending.payload[middle:]):
        yield chunk
