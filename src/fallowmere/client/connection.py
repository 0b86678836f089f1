"""A bank's metered requests to whichever aggregator currently serves it."""

import time
from collections.abc import AsyncGenerator, AsyncIterator
from contextlib import AsyncExitStack

import aiohttp
import msgspec
from aiohttp import hdrs

from fallowmere.client.meter import Meter
from fallowmere.config import RunConfig
from fallowmere.events import log_event
from fallowmere.hashing import compute_digest
from fallowmere.protocol.bank_messages import Heartbeat, Notice, Offer, Poll, Receipt
from fallowmere.transport.backoff import Backoff
from fallowmere.transport.client import fetch_blob, raise_for_refusal
from fallowmere.transport.routes import BLOBS_PATH, CONTRIBUTIONS_PATH, POLLS_PATH

# After a failover, a bank tries its first choice again at growing intervals, which spreads the load again.
MIN_FAILBACK_SECONDS = 2.0
MAX_FAILBACK_SECONDS = 300.0
# A silent aggregator costs a timeout on every try, so the interval is at least this multiple of that cost.
FAILBACK_COST_FACTOR = 10
# Longer than three heartbeats of a poll.
_POLL_TIMEOUT = aiohttp.ClientTimeout(connect=10.0, sock_read=10.0)
_TRANSFER_TIMEOUT = aiohttp.ClientTimeout(connect=10.0, sock_read=30.0)

_notice_decoder: msgspec.json.Decoder[Notice] = msgspec.json.Decoder(Notice)


class AggregatorConnection:
    """Chooses among the leaf aggregators by rendezvous hashing, then among the others."""

    def __init__(self, bank: str, run: RunConfig, session: aiohttp.ClientSession, meter: Meter) -> None:
        leaves = run.leaf_aggregators
        self._aggregators = sorted(
            run.aggregators,
            key=lambda aggregator: (
                aggregator not in leaves,
                compute_digest(f"{aggregator.name}/{bank}".encode()),
            ),
        )
        self._session = session
        self._meter = meter
        self._index = 0
        self._failback = Backoff(MIN_FAILBACK_SECONDS, MAX_FAILBACK_SECONDS)
        self._failback_at = 0.0
        self._polled_at = time.monotonic()

    @property
    def aggregator(self) -> str:
        """The name of the current aggregator."""
        return self._aggregators[self._index].name

    @property
    def _url(self) -> str:
        return self._aggregators[self._index].url

    def fail_over(self) -> None:
        """Send the next request to the next aggregator."""
        if self._index == 0:
            now = time.monotonic()
            delay = max(self._failback.draw_delay(), FAILBACK_COST_FACTOR * (now - self._polled_at))
            self._failback_at = now + min(delay, MAX_FAILBACK_SECONDS)
        self._index = (self._index + 1) % len(self._aggregators)

    async def stream_notices(self, poll: Poll) -> AsyncGenerator[Notice]:
        """Send `poll`, and yield the notices of its response."""
        self._polled_at = time.monotonic()
        if self._polled_at > self._failback_at:
            self._index = 0
        body = msgspec.msgpack.encode(poll)
        async with AsyncExitStack() as stack:
            async with self._meter.meter_request("poll", len(body)):
                request = self._session.post(self._url + POLLS_PATH, data=body, timeout=_POLL_TIMEOUT)
                response = await stack.enter_async_context(request)
            await raise_for_refusal(response)
            async for line in response.content:
                try:
                    notice = _notice_decoder.decode(line)
                except msgspec.DecodeError as error:
                    raise aiohttp.ClientPayloadError(f"malformed notice: {error}") from error
                if self._index == 0 and not isinstance(notice, Heartbeat):
                    self._failback.reset()
                yield notice

    async def download_blob(self, digest: str) -> bytearray:
        """Return the verified blob `digest`."""
        async with self._meter.meter_request("download"):
            url = f"{self._url}{BLOBS_PATH}/{digest}"
            blob = await fetch_blob(self._session, url, digest, client_timeout=_TRANSFER_TIMEOUT)
        log_event("blob_received", aggregator=self.aggregator, digest=digest, size=len(blob))
        return blob

    async def upload_payload(self, offer: Offer, chunks: AsyncIterator[memoryview]) -> Receipt:
        """Send the payload `chunks` if the aggregator admits `offer`."""
        query = msgspec.structs.asdict(offer)
        headers = {hdrs.CONTENT_LENGTH: str(query.pop("size"))}
        async with (
            self._meter.meter_request("upload", offer.size),
            self._session.post(
                self._url + CONTRIBUTIONS_PATH,
                params=query,
                headers=headers,
                data=chunks,
                expect100=True,
                timeout=_TRANSFER_TIMEOUT,
            ) as response,
        ):
            await raise_for_refusal(response)
            return msgspec.json.decode(await response.read(), type=Receipt)
