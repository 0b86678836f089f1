"""Sends the notices of one bank, each after the blobs that it needs."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from contextlib import suppress
from typing import Any

from aiohttp import web

from fallowmere.aggregator.download_limiter import DownloadLimiter
from fallowmere.aggregator.proofs import ProofCache
from fallowmere.aggregator.state import AggregatorState
from fallowmere.concurrency import open_task_group
from fallowmere.hashing import Buffer
from fallowmere.protocol import bank_messages as messages
from fallowmere.protocol import session_actions as actions
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.session_actions import SessionAction
from fallowmere.transport.frames import split_chunks
from fallowmere.transport.server import start_transfer, wait_for_delivery
from fallowmere.transport.wire import WRITE_CHUNK_BYTES

# A view of this size needs a permit, as a model does. The changes of one round are usually smaller.
MIN_LIMITED_VIEW_BYTES = 1_000_000
# A bank that is slower than this continues its download without its permit.
DOWNLOAD_GRACE_SECONDS = 0.5
MIN_DOWNLOAD_BYTES_PER_SECOND = 4e6
# An honest bank has at most a few unsent notices for each run.
MAX_UNSENT_COUNT = 4 * messages.MAX_RUNS_PER_CONNECTION

Task = SessionAction | messages.BlobRequest | messages.OutcomeRequest
ViewAction = actions.SendPrefetch | actions.SendAssignment


class NoticeSender:
    """Keeps the order of each run's notices. One that waits for a model's turn delays no other run.

    Args:
        model_downloads: Shared by all connections.
        view_downloads: The same for large views, which do not wait for models.
        skip_action: Is told of an action whose blobs are unavailable, and returns whether the connection
            goes on without it.

    Attributes:
        is_assignment_sent: No `SendAssignment` waits in this process.
        model_count: The models that are waiting for their turn or on their way.
    """

    def __init__(
        self,
        state: AggregatorState,
        proofs: ProofCache,
        model_downloads: DownloadLimiter,
        view_downloads: DownloadLimiter,
        request: web.Request,
        send_frame: Callable[[messages.Response], Awaitable[None]],
        skip_action: Callable[[ViewAction | actions.SendModel], bool],
    ) -> None:
        self.is_assignment_sent = True
        self.model_count = 0
        self._state = state
        self._proofs = proofs
        self._model_downloads = model_downloads
        self._view_downloads = view_downloads
        self._request = request
        self._send_frame = send_frame
        self._skip_action = skip_action
        self._tasks: asyncio.Queue[Task] = asyncio.Queue()
        self._background_count = 0
        # A notice directly follows its blobs.
        self._notice_lock = asyncio.Lock()

    def add_tasks(self, tasks: Sequence[Task]) -> None:
        """Queue `tasks`. An outcome is left out if the assignment after it carries the same proof."""
        for index, task in enumerate(tasks):
            is_repeated = isinstance(task, actions.SendOutcome) and any(
                isinstance(later, actions.SendAssignment)
                and (later.run, later.round) == (task.run, task.round)
                for later in tasks[index + 1 :]
            )
            if not is_repeated:
                self.is_assignment_sent &= not isinstance(task, actions.SendAssignment)
                self._tasks.put_nowait(task)

    def check_backlog(self) -> None:
        """Refuse a bank that sends requests faster than it reads the answers."""
        if self._tasks.qsize() + self._background_count > MAX_UNSENT_COUNT:
            raise RefusalError(Reason.OVERSIZED, f"more than {MAX_UNSENT_COUNT} answers have not been read")

    async def send_notices(self) -> None:
        """Send until cancelled. Raise `RefusalError` if the bank should use another aggregator."""
        async with open_task_group() as group:
            while True:
                match task := await self._tasks.get():
                    case actions.SendModel():
                        self._start_background_task(group, self._send_final_model(task))
                    case messages.BlobRequest(digest):
                        self._start_background_task(group, self._answer_blob_request(digest))
                    case messages.OutcomeRequest():
                        self._start_background_task(group, self._answer_outcome_request(task))
                    case actions.SendPrefetch() | actions.SendAssignment():
                        await self._send_view(group, task)
                    case actions.SendEncryptedView():
                        await self._send_encrypted_view(task)
                    case actions.SendCatchUp():
                        await self._send_catch_up(task)
                    case actions.SendOutcome(run, round_number):
                        proof = await self._proofs.get_proof(run, round_number)
                        await self._send_notice(messages.Outcome(run, proof))
                    case messages.Cancellation():
                        await self._send_frame(task)
                    case _:
                        await self._send_notice(task)

    def _start_background_task(self, group: asyncio.TaskGroup, coroutine: Coroutine[Any, Any, None]) -> None:
        def finish_task(_: object) -> None:
            self._background_count -= 1

        self._background_count += 1
        group.create_task(coroutine).add_done_callback(finish_task)

    async def _send_catch_up(self, action: actions.SendCatchUp) -> None:
        run, state, pending_round = action.run, action.state, action.pending_round
        pending_proof = None if pending_round is None else await self._proofs.get_proof(run, pending_round)
        last_round = state.head_round + 1 if state.contribution else state.last_merged_round
        head_proof = await self._proofs.get_proof(run, state.head_round)
        await self._send_notice(
            messages.CatchUp(run, state.head_round, head_proof, pending_proof, last_round)
        )

    async def _send_view(self, group: asyncio.TaskGroup, action: ViewAction) -> None:
        proof = await self._proofs.get_proof(action.run, action.round)
        try:
            blobs = [await self._state.upstream.get_blob(digest) for digest in action.blobs]
        except RefusalError:
            if not self._skip_action(action):
                raise
            self.is_assignment_sent |= isinstance(action, actions.SendAssignment)
            return await self._send_notice(messages.Outcome(action.run, proof))
        notice: messages.Notice = messages.Prefetch(action.run, proof)
        if isinstance(action, actions.SendAssignment):
            notice = messages.Assignment(
                action.run, proof, action.grant, action.attempt, action.max_seconds, action.view_key
            )
        if sum(map(len, blobs)) < MIN_LIMITED_VIEW_BYTES:
            return await self._send_notice(notice, *blobs)
        return await self._send_with_permit(group, self._view_downloads, notice, *blobs)

    async def _send_encrypted_view(self, action: actions.SendEncryptedView) -> None:
        wait_for_turn, offset = start_transfer(self._request, len(action.ciphertext)), 0
        for chunk in split_chunks(action.ciphertext):
            await wait_for_turn()
            await self._send_frame(messages.EncryptedChunk(action.run, offset, chunk.content))
            offset += len(chunk.content)

    async def _send_final_model(self, action: actions.SendModel) -> None:
        proof = await self._proofs.get_proof(action.run, action.round)
        try:
            await self._send_blob(action.model, messages.Finished(action.run, proof))
        except RefusalError as error:
            if not self._skip_action(action):
                raise
            await self._send_notice(messages.RunUnavailable(action.run, error.detail))

    async def _answer_blob_request(self, digest: str) -> None:
        try:
            if digest not in self._state.catalog_blobs:
                raise RefusalError(Reason.NOT_FOUND, f"the catalog names no blob {digest}")
            await self._send_blob(digest, messages.BlobAnswer(digest))
        except RefusalError as error:
            await self._send_notice(messages.BlobAnswer(digest, str(error)))

    async def _answer_outcome_request(self, request: messages.OutcomeRequest) -> None:
        try:
            proof = await self._proofs.get_proof(request.run, request.round)
        except RefusalError as error:
            if error.reason is not Reason.NOT_FOUND:
                raise
            proof = None
        await self._send_notice(messages.OutcomeAnswer(request.run, request.round, proof))

    async def _send_blob(self, digest: str, notice: messages.Notice) -> None:
        blob = await self._state.upstream.get_blob(digest)
        if len(blob) <= WRITE_CHUNK_BYTES:
            return await self._send_notice(notice, blob)
        self.model_count += 1
        try:
            async with open_task_group() as group:
                await self._send_with_permit(group, self._model_downloads, notice, blob)
                await wait_for_delivery(self._request)
        finally:
            self.model_count -= 1
        return None

    async def _send_with_permit(
        self, group: asyncio.TaskGroup, limiter: DownloadLimiter, notice: messages.Notice, *blobs: Buffer
    ) -> None:
        """Return once `notice` is written. A task of `group` keeps the permit until the bank has it."""
        is_written = asyncio.Event()

        async def hold_permit() -> None:
            timeout_seconds = DOWNLOAD_GRACE_SECONDS + sum(map(len, blobs)) / MIN_DOWNLOAD_BYTES_PER_SECOND
            with suppress(TimeoutError):
                async with asyncio.timeout(timeout_seconds):
                    await is_written.wait()
                    await wait_for_delivery(self._request)

        await limiter.acquire_permit(is_urgent=lambda: not self.is_assignment_sent)
        group.create_task(hold_permit()).add_done_callback(lambda _: limiter.release_permit())
        await self._send_notice(notice, *blobs)
        is_written.set()

    async def _send_notice(self, notice: messages.Notice, *blobs: Buffer) -> None:
        async with self._notice_lock:
            wait_for_turn = start_transfer(self._request, sum(map(len, blobs)))
            for blob in blobs:
                for chunk in split_chunks(blob):
                    await wait_for_turn()
                    await self._send_frame(chunk)
            self.is_assignment_sent |= isinstance(notice, messages.Assignment)
            await self._send_frame(notice)
