"""Uploads: admitted or refused by their offer, then read, validated and summed."""

import asyncio
import os
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from typing import IO

from aiohttp import web

from fallowmere.aggregator.requests import RequestReader
from fallowmere.aggregator.state import AggregatorState
from fallowmere.concurrency import Signal
from fallowmere.events import log_event
from fallowmere.hashing import Buffer
from fallowmere.protocol.aggregator import Admission
from fallowmere.protocol.bank_messages import Chunk, Continue, Offer, Receipt
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.transport.frames import send_frame
from fallowmere.transport.server import BODY_STALL_SECONDS, get_peer, start_transfer
from fallowmere.transport.wire import WRITE_CHUNK_BYTES

# Further uploads are not read while payloads of this total size are in memory.
MAX_BUFFERED_BYTES = 128_000_000
# A larger payload arrives in a file. A few slow banks would otherwise take all that memory from the others.
MAX_DIRECT_PAYLOAD_BYTES = 4_000_000


class Upload:
    """The transfer of the payload of `offer`.

    Attributes:
        is_in_transit: The bank may have sent bytes of the payload that have not arrived.
    """

    def __init__(self, offer: Offer) -> None:
        self.offer = offer
        self.is_in_transit = offer.is_eager
        self.received_bytes = 0

    def receive_chunk(self, chunk: Chunk) -> None:
        """Note that `chunk` has arrived."""
        self.received_bytes += len(chunk.content)
        self.is_in_transit = not chunk.is_last and self.received_bytes < self.offer.size


class UploadReceiver:
    """Handles the uploads of one aggregator."""

    def __init__(self, state: AggregatorState) -> None:
        self._state = state
        self._buffered_bytes = 0
        self._buffer_releases = Signal()
        self._tasks: set[asyncio.Task[None]] = set()

    async def receive_upload(self, request: web.Request, reader: RequestReader, upload: Upload) -> Receipt:
        """Return once the payload of `upload` is in the sum, or raise `RefusalError`."""
        peer, offer = get_peer(request), upload.offer
        admission = self._state.core.admit_upload(peer.name, offer, time.monotonic(), peer.serial)
        if not isinstance(admission, Admission):
            return Receipt(is_duplicate=True)
        with ExitStack() as resources:
            resources.callback(self._finish_upload, admission)
            for listener in self._state.offer_listeners:
                listener(offer)
            payload, write = await self._open_buffer(offer, resources)
            await _read_payload(request, reader, upload, admission.grant.deadline, write)
            # A payload that arrived whole is kept even if the connection is lost: the bank has paid for it.
            task = asyncio.create_task(self._add_payload(admission, payload, resources.pop_all()))
        self._tasks.add(task)
        task.add_done_callback(self._forget_task)
        await asyncio.shield(task)
        return Receipt(is_duplicate=False)

    async def _open_buffer(
        self, offer: Offer, resources: ExitStack
    ) -> tuple[bytearray | IO[bytes], Callable[[Buffer], None]]:
        """Return what will hold the payload of `offer`, and the function that appends to it."""
        if offer.size <= MAX_DIRECT_PAYLOAD_BYTES:
            await self._reserve_memory(offer.size, resources)
            payload = bytearray()
            return payload, payload.extend
        with self._report_spool_failure(offer):
            file = resources.enter_context(
                tempfile.TemporaryFile(buffering=0, dir=self._state.spool_directory)  # noqa: SIM115
            )

        def write_chunk(content: Buffer) -> None:
            with self._report_spool_failure(offer):
                remainder = memoryview(content)
                while remainder:
                    remainder = remainder[file.write(remainder) :]

        return file, write_chunk

    async def _reserve_memory(self, byte_count: int, resources: ExitStack) -> None:
        def release_memory() -> None:
            self._buffered_bytes -= byte_count
            self._buffer_releases.notify()

        await self._buffer_releases.wait_until(lambda: self._buffered_bytes < MAX_BUFFERED_BYTES)
        self._buffered_bytes += byte_count
        resources.callback(release_memory)

    @contextmanager
    def _report_spool_failure(self, offer: Offer) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            self._state.report_failure(str(error), offer.size)
            raise RefusalError(Reason.UNAVAILABLE, f"the aggregator cannot store uploads: {error}") from error

    async def _add_payload(
        self, admission: Admission, received: bytearray | IO[bytes], resources: ExitStack
    ) -> None:
        offer, arrived_at = admission.offer, time.time()
        with resources, self._report_spool_failure(offer):
            if isinstance(received, bytearray):
                payload: Buffer = received
            else:
                await self._reserve_memory(offer.size, resources)
                payload = await asyncio.to_thread(os.pread, received.fileno(), offer.size, 0)
            evidence = await self._state.add_payload(offer, payload)
            self._state.core.accept_upload(admission, time.monotonic(), evidence)
        log_event(
            "upload_accepted",
            bank=offer.bank,
            run=offer.run,
            round=offer.round,
            digest=offer.digest,
            attempt=offer.attempt,
            size=offer.size,
            serial=admission.serial,
            arrived_at=arrived_at,
        )

    def _finish_upload(self, admission: Admission) -> None:
        self._state.core.finish_upload(admission)
        self._state.changes.notify()

    def _forget_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.remove(task)
        # After the connection has ended, nobody awaits a refusal.
        if not task.cancelled() and not isinstance(task.exception(), RefusalError):
            task.result()


async def _read_payload(
    request: web.Request,
    reader: RequestReader,
    upload: Upload,
    deadline: float,
    write: Callable[[Buffer], None],
) -> None:
    size = upload.offer.size
    wait_for_turn = start_transfer(request, size)
    await wait_for_turn()
    if not upload.offer.is_eager:
        upload.is_in_transit = True
        await send_frame(reader.socket, Continue())
    offset = 0
    try:
        while offset < size:
            if offset >= WRITE_CHUNK_BYTES:
                await wait_for_turn()
            async with asyncio.timeout(deadline - time.monotonic()):
                chunk = await reader.receive_request(BODY_STALL_SECONDS)
            if not isinstance(chunk, Chunk):
                break
            upload.receive_chunk(chunk)
            end = upload.received_bytes
            if end > size:
                raise RefusalError(Reason.OVERSIZED, f"the payload has more than the offered {size} bytes")
            write(chunk.content)
            offset = end
            if chunk.is_last:
                break
    except TimeoutError:
        if time.monotonic() >= deadline:
            raise RefusalError(Reason.INVALID_GRANT, "the grant expired before the payload arrived") from None
    if offset < size:
        raise RefusalError(Reason.TRUNCATED, f"the payload stopped after {offset} of {size} bytes")
