"""Uploads: refused before the body where possible, then read, validated and summed."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
from aiohttp import web

from fallowmere.aggregator.state import AggregatorState
from fallowmere.events import log_event
from fallowmere.protocol.bank_messages import Offer, Receipt
from fallowmere.protocol.leaf import Admission
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.transport.identity import Role
from fallowmere.transport.server import get_peer, read_body

# Further uploads wait for their `100 Continue` while payloads of this total size are in memory.
MAX_BUFFERED_BYTES = 128_000_000


class UploadReceiver:
    """Handles the upload requests of one aggregator."""

    def __init__(self, state: AggregatorState, decoder: ThreadPoolExecutor) -> None:
        self._state = state
        self._decoder = decoder
        self._buffered_bytes = 0
        self._buffer_released = asyncio.Condition()
        self._tasks: set[asyncio.Task[None]] = set()

    async def handle_upload(self, request: web.Request) -> web.Response:
        """Answer with a `Receipt` once the payload is in the sum."""
        bank = get_peer(request, Role.CLIENT).name
        decision = self._state.leaf.admit_upload(bank, _parse_offer(request), time.monotonic())
        if isinstance(decision, Admission):
            # A payload that arrived whole is kept even if the connection is lost: the bank has paid for it.
            task = asyncio.create_task(self._receive_payload(request, decision))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
            await asyncio.shield(task)
        receipt = Receipt(is_duplicate=not isinstance(decision, Admission))
        return web.json_response(body=msgspec.json.encode(receipt))

    async def _receive_payload(self, request: web.Request, admission: Admission) -> None:
        offer = admission.offer
        await self._reserve_buffer(offer.size)
        try:
            payload = await _read_payload(request, admission)
            arrived_at = time.time()
            accumulator = self._state.get_accumulator(offer.round)
            loop = asyncio.get_running_loop()
            await loop.run_in_executor(self._decoder, accumulator.store_payload, offer, payload)
            # This waits behind the uploads that arrived meanwhile, so a burst is added in batches.
            await loop.run_in_executor(self._decoder, accumulator.add_pending_payloads)
            self._state.leaf.accept_upload(admission)
            log_event(
                "upload_accepted",
                bank=offer.bank,
                round=offer.round,
                digest=offer.digest,
                arrived_at=arrived_at,
            )
        finally:
            self._state.leaf.finish_upload(admission)
            self._state.changes.notify()
            await self._release_buffer(offer.size)

    async def _reserve_buffer(self, size: int) -> None:
        async with self._buffer_released:
            await self._buffer_released.wait_for(lambda: self._buffered_bytes < MAX_BUFFERED_BYTES)
            self._buffered_bytes += size

    async def _release_buffer(self, size: int) -> None:
        async with self._buffer_released:
            self._buffered_bytes -= size
            self._buffer_released.notify_all()


def _parse_offer(request: web.Request) -> Offer:
    try:
        return msgspec.convert({**request.query, "size": request.content_length}, Offer, strict=False)
    except msgspec.ValidationError as error:
        raise RefusalError(Reason.MALFORMED, f"invalid query or Content-Length: {error}") from error


async def _read_payload(request: web.Request, admission: Admission) -> bytearray:
    try:
        async with asyncio.timeout(admission.grant.deadline - time.monotonic()):
            return await read_body(request, admission.offer.size)
    except TimeoutError:
        raise RefusalError(Reason.INVALID_GRANT, "the grant expired before the payload had arrived") from None
