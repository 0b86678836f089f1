"""A bank's WebSocket to one aggregator."""

import asyncio
import time
from collections import deque
from contextlib import suppress
from typing import NoReturn

import aiohttp
import msgspec

from fallowmere.concurrency import Signal, open_task_group
from fallowmere.events import log_event
from fallowmere.failpoints import ClientPhase, evaluate_failpoint
from fallowmere.hashing import Buffer, compute_digest
from fallowmere.protocol import bank_messages as messages
from fallowmere.protocol.refusals import ProtocolViolationError, Reason, RefusalError
from fallowmere.protocol.routing import SilenceEstimator
from fallowmere.protocol.view_encryption import decrypt_view
from fallowmere.transport.client import CONNECTION_ERRORS, MAX_BLOB_BYTES
from fallowmere.transport.diagnosis import UplinkTimeoutError
from fallowmere.transport.frames import UPLINK_COUNTS, decode_frame, send_frame, split_chunks

CHANNEL_ERRORS = (*CONNECTION_ERRORS, RefusalError, ProtocolViolationError)
"""What ends a channel, but not the client."""

# Heartbeats say nothing about the other direction. An upload ends after this time plus that of its bytes.
ANSWER_TIMEOUT_SECONDS = 15.0
MIN_UPLOAD_BYTES_PER_SECOND = 2000
# The channel ends if the aggregator reports for this long that no byte of an outstanding request arrives.
UPLINK_TIMEOUT_SECONDS = 10.0

_MAX_CONTROL_FRAME_BYTES = 1000
_CLOSE_TIMEOUT_SECONDS = 0.01
_FIRST_HEARTBEAT_SECONDS = 5.0

Blobs = dict[str, Buffer]

_decoder: msgspec.msgpack.Decoder[messages.Response] = msgspec.msgpack.Decoder(messages.Response)


def get_signed_blob(blobs: Blobs, digest: str | None) -> Buffer:
    """Return the one of `blobs` that has the `digest` of a verified statement."""
    if digest is None or digest not in blobs:
        raise ProtocolViolationError(f"no blob with the signed digest {digest} was sent")
    return blobs[digest]


class Channel:
    """Reads in the background, so that it notices a silent aggregator while the bank computes.

    Attributes:
        error: Why the channel has ended. Every later call raises it.
        faulty_run: The run whose notice or refused upload has caused `error`, if one has.
        unanswered_bytes: The size of the payload whose upload has begun and has no answer, or 0.
        has_receipt: Whether any upload has been accepted.
    """

    def __init__(
        self, aggregator: str, socket: aiohttp.ClientWebSocketResponse, silences: SilenceEstimator
    ) -> None:
        self.aggregator = aggregator
        self.error: Exception | None = None
        self.faulty_run: str | None = None
        self.unanswered_bytes = 0
        self.has_receipt = False
        self._socket = socket
        self._silences = silences
        self._changes = Signal()
        self._heartbeat = messages.Heartbeat(_FIRST_HEARTBEAT_SECONDS, is_serving=False)
        self._received_at = time.monotonic()
        self._partial_frame_bytes = 0
        self._partial_blob = bytearray()
        self._blobs: Blobs = {}
        self._encrypted_views: dict[str, bytearray] = {}
        self._notices: deque[tuple[messages.Notice, Blobs]] = deque()
        self._answers: deque[messages.Continue | messages.Receipt | messages.Refused] = deque()
        self._is_awaiting_notice = False
        self._busy_runs: set[str] = set()
        self._cancellation: messages.Cancellation | None = None
        # No other request may come between an offer and its chunks.
        self._send_lock = asyncio.Lock()
        self._request_count = 0
        self._uplink_counts = b""
        self._uplink_progress_at = 0.0

    @property
    def is_healthy(self) -> bool:
        """Whether the aggregator says that it serves banks, and is not late."""
        return not self.error and self._heartbeat.is_serving and self._get_remaining_seconds() > 0

    @property
    def lost_grant_bytes(self) -> int:
        """That of the latest `Heartbeat`."""
        return self._heartbeat.lost_grant_bytes

    async def read_messages(self) -> None:
        """Receive until the channel has an `error`, then close the socket."""
        try:
            async with open_task_group() as group:
                group.create_task(self._raise_error())
                while True:
                    frame = await self._socket.receive()
                    if frame.type in (aiohttp.WSMsgType.BINARY, aiohttp.WSMsgType.PONG):
                        self._partial_frame_bytes = 0
                    if frame.type is aiohttp.WSMsgType.PONG:
                        self._check_uplink(bytes(frame.data))
                    elif frame.type is aiohttp.WSMsgType.PING:
                        await self._socket.pong()
                    else:
                        self._handle_message(decode_frame(frame, _decoder))
        except CHANNEL_ERRORS as error:
            self.fail(error)
        finally:
            with suppress(TimeoutError):
                async with asyncio.timeout(_CLOSE_TIMEOUT_SECONDS):
                    await self._socket.close()

    def fail(self, error: Exception, faulty_run: str | None = None) -> None:
        """End the channel because of `error`, which is one of `CHANNEL_ERRORS`, unless it has ended."""
        if self.error is None:
            self.error, self.faulty_run = error, faulty_run
            self._observe_silence()
            self._changes.notify()

    def abandon_if_unhealthy(self) -> None:
        """End the channel with the cause for which it is not healthy, if there is one."""
        if self._get_remaining_seconds() <= 0:
            self.fail(TimeoutError())
        elif not self._heartbeat.is_serving:
            self.fail(RefusalError(Reason.UNAVAILABLE, "the aggregator has no leader or is suspended"))

    def record_received_bytes(self, byte_count: int) -> None:
        """Restart the timeout: bytes have arrived, if not yet a whole message."""
        self._partial_frame_bytes += byte_count
        was_late = self._get_remaining_seconds() <= 0
        self._observe_silence()
        self._received_at = time.monotonic()
        if was_late:
            self._changes.notify()

    async def wait_until_healthy(self) -> None:
        """Return once `is_healthy`. End the channel if it stays silent for twice its timeout."""
        while not self.is_healthy:
            if (seconds := self._get_remaining_seconds(timeout_factor=2)) <= 0:
                self.fail(TimeoutError())
            self._check_error()
            await self._changes.wait_until(lambda: self.error or self.is_healthy, seconds)

    async def wait_until_unhealthy(self, or_idle: bool = False) -> None:
        """Return once not `is_healthy`, or with `or_idle` as soon as no work is in progress."""

        def is_done() -> bool:
            has_work = self._busy_runs or self._notices or self._blobs or self._partial_blob
            return not self.is_healthy or (or_idle and self._is_awaiting_notice and not has_work)

        while not await self._changes.wait_until(is_done, self._get_remaining_seconds()):
            pass

    def set_busy(self, run: str, is_busy: bool) -> None:
        """Record whether `run` is working on a notice, which a change of the aggregator would waste."""
        if is_busy:
            self._busy_runs.add(run)
        else:
            self._busy_runs.discard(run)
            self._changes.notify()

    def is_cancelled(self, run: str, round_number: int) -> bool:
        """Return whether an upload for the latest assignment, which is for that round, has become useless."""
        latest = self._cancellation
        return latest is not None and latest.run == run and latest.round >= round_number

    async def wait_for_cancellation(self, run: str, round_number: int, timeout_seconds: float) -> bool:
        """Return whether `is_cancelled` becomes true within `timeout_seconds`."""
        await self._changes.wait_until(
            lambda: self.error or self.is_cancelled(run, round_number), timeout_seconds
        )
        self._check_error()
        return self.is_cancelled(run, round_number)

    async def receive_notice(self) -> tuple[messages.Notice, Blobs]:
        """Return the next notice, and the blobs that preceded it by their digests."""
        self._is_awaiting_notice = True
        self._changes.notify()
        await self._changes.wait_until(lambda: self.error or self._notices)
        self._is_awaiting_notice = False
        self._check_error()
        return self._notices.popleft()

    async def send_request(self, request: messages.Request) -> None:
        """Send `request`, after the upload that is in progress."""
        async with self._send_lock:
            await self._send_frame(request)

    async def upload_payload(self, offer: messages.Offer, payload: bytes) -> messages.Receipt:
        """Send `offer` and `payload`. Raise `RefusalError` if the aggregator refuses either."""
        try:
            async with self._send_lock:
                return await self._transfer_payload(offer, payload)
        except asyncio.CancelledError:
            self.fail(ConnectionAbortedError(f"run {offer.run} was stopped during its upload"))
            raise

    async def _send_frame(self, request: messages.Request) -> None:
        self._check_error()
        self._request_count += 1
        await send_frame(self._socket, request)

    async def _transfer_payload(self, offer: messages.Offer, payload: bytes) -> messages.Receipt:
        self._check_error()
        self.unanswered_bytes = offer.size
        timeout_seconds = ANSWER_TIMEOUT_SECONDS + offer.size / MIN_UPLOAD_BYTES_PER_SECOND
        async with asyncio.timeout(timeout_seconds), open_task_group() as group:
            # A write to a paused aggregator blocks, so the end of the channel must interrupt it.
            watcher = group.create_task(self._raise_error())
            await self._send_frame(offer)
            answer = messages.Continue() if offer.is_eager else await self._receive_answer()
            if isinstance(answer, messages.Continue):
                content, middle = memoryview(payload), len(payload) // 2
                for chunk in split_chunks(content[:middle], is_last=False):
                    await self._send_frame(chunk)
                await evaluate_failpoint(ClientPhase.TRANSFER, offer.round)
                for chunk in split_chunks(content[middle:]):
                    await self._send_frame(chunk)
                answer = await self._receive_answer()
            watcher.cancel()
        if isinstance(answer, messages.Continue):
            raise ProtocolViolationError(f"the payload for round {offer.round} was requested twice")
        return answer

    async def _receive_answer(self) -> messages.Continue | messages.Receipt:
        await self._changes.wait_until(lambda: self._answers)
        answer = self._answers.popleft()
        if isinstance(answer, messages.Refused):
            raise RefusalError(answer.reason, answer.detail)
        return answer

    def _check_uplink(self, counts: bytes) -> None:
        if len(counts) != UPLINK_COUNTS.size:
            raise ProtocolViolationError(f"a pong has {len(counts)} bytes instead of {UPLINK_COUNTS.size}")
        frame_count, _ = UPLINK_COUNTS.unpack(counts)
        if frame_count >= self._request_count:
            self._uplink_counts = b""
        elif counts != self._uplink_counts:
            self._uplink_counts, self._uplink_progress_at = counts, time.monotonic()
        elif time.monotonic() > self._uplink_progress_at + UPLINK_TIMEOUT_SECONDS:
            raise UplinkTimeoutError(f"no byte reached the aggregator for {UPLINK_TIMEOUT_SECONDS:g} seconds")

    @property
    def has_partial_notice(self) -> bool:
        """Whether bytes of a notice's blobs have arrived, and the notice has not."""
        return bool(self._partial_blob or self._blobs) or self._partial_frame_bytes > _MAX_CONTROL_FRAME_BYTES

    def _handle_message(self, message: messages.Response) -> None:
        if isinstance(message, messages.Chunk):
            return self._add_chunk(message)
        if isinstance(message, messages.EncryptedChunk):
            return self._add_encrypted_chunk(message)
        self._silences.observe_message()
        if isinstance(message, messages.Receipt | messages.Refused):
            self.unanswered_bytes = 0
            self.has_receipt |= isinstance(message, messages.Receipt)
        match message:
            case messages.Heartbeat():
                if message == self._heartbeat:
                    return None
                self._heartbeat = message
            case messages.Cancellation():
                self._cancellation = message
            case messages.Refused(is_upload=False):
                raise RefusalError(message.reason, message.detail)
            case messages.Continue() | messages.Receipt() | messages.Refused():
                self._answers.append(message)
            case _:
                if isinstance(message, messages.Assignment):
                    # A run that was paused and resumed assigns the cancelled round again.
                    self._cancellation = None
                    self._decrypt_view(message)
                elif isinstance(message, messages.Finished | messages.RunUnavailable):
                    self._encrypted_views.pop(message.run, None)
                self._notices.append((message, self._blobs))
                self._blobs = {}
        return self._changes.notify()

    def _add_chunk(self, chunk: messages.Chunk) -> None:
        self._partial_blob += chunk.content
        if len(self._partial_blob) > MAX_BLOB_BYTES:
            raise ProtocolViolationError(f"a blob has more than {MAX_BLOB_BYTES} bytes")
        if chunk.is_last:
            blob, self._partial_blob = self._partial_blob, bytearray()
            self._add_blob(blob)

    def _add_encrypted_chunk(self, chunk: messages.EncryptedChunk) -> None:
        ciphertext = self._encrypted_views.setdefault(chunk.run, bytearray())
        ciphertext[chunk.offset :] = chunk.content
        if sum(map(len, self._encrypted_views.values())) > MAX_BLOB_BYTES:
            raise ProtocolViolationError(f"the encrypted views have more than {MAX_BLOB_BYTES} bytes")

    def _decrypt_view(self, assignment: messages.Assignment) -> None:
        if not assignment.view_key:
            return
        view = decrypt_view(self._encrypted_views.pop(assignment.run, b""), assignment.view_key)
        if view is None:
            raise ProtocolViolationError(f"view_key decrypts no view that was sent for run {assignment.run}")
        self._add_blob(view)

    def _add_blob(self, blob: Buffer) -> None:
        self._blobs[digest := compute_digest(blob)] = blob
        log_event("blob_received", aggregator=self.aggregator, digest=digest, size=len(blob))

    async def _raise_error(self) -> NoReturn:
        while self.error is None:
            await self._changes.next_change.wait()
        raise self.error

    def _check_error(self) -> None:
        if self.error:
            raise self.error

    def _observe_silence(self) -> None:
        self._silences.observe_silence(time.monotonic() - self._received_at, self._heartbeat.interval_seconds)

    def _get_remaining_seconds(self, timeout_factor: float = 1.0) -> float:
        timeout = timeout_factor * self._silences.get_timeout(self._heartbeat.interval_seconds)
        return self._received_at + timeout - time.monotonic()
