"""How a bank reaches one aggregator, and how soon it tries again after a failure."""

import asyncio
import logging
import random
import socket
import ssl
import time
from contextlib import closing, suppress

import aiohttp

from fallowmere.client.channel import CHANNEL_ERRORS, Channel
from fallowmere.client.connection_limiter import ConnectionRateLimiter
from fallowmere.config import AggregatorConfig, NodeConfig
from fallowmere.events import log_event
from fallowmere.protocol.refusals import Reason
from fallowmere.protocol.routing import SilenceEstimator
from fallowmere.protocol.timeouts import compute_timeout
from fallowmere.transport.backoff import Backoff
from fallowmere.transport.client import create_session
from fallowmere.transport.diagnosis import UplinkTimeoutError, diagnose_failure
from fallowmere.transport.frames import MAX_FRAME_BYTES, read_round_trip
from fallowmere.transport.identity import Role
from fallowmere.transport.resolver import FallbackResolver
from fallowmere.transport.routes import SESSION_PATH, WAIT_PARAMETER

# A failure that cost less than a TLS handshake is retried after this fraction of the outage so far.
HANDSHAKE_BYTES = 1000
OUTAGE_RETRY_FRACTION = 0.1
MIN_RETRY_SECONDS = 0.4
MAX_RETRY_SECONDS = 30.0
# Without a proxy, an attempt that finds no server costs no byte.
MAX_FREE_RETRY_SECONDS = 3.0
# A channel that lasted this long shows that earlier failures are over.
STABLE_SECONDS = 10.0
PROBE_TIMEOUT_SECONDS, MAX_PROBE_TIMEOUT_SECONDS = 0.5, 4.0
# The uplink counts as failed after this many lost uploads in a row, or one above this share of the budget.
MAX_LOST_UPLOAD_COUNT = 2
MAX_LOST_BUDGET_SHARE = 0.1

_TIMEOUT = aiohttp.ClientTimeout(connect=20.0, sock_read=20.0)

_logger = logging.getLogger(__name__)


class ChannelReplacedError(ConnectionError):
    """The bank has closed a working channel in favour of another."""


class Endpoint:
    """Opens channels to `aggregator`, one at a time.

    Attributes:
        round_trip_seconds: The result of `measure_round_trip`, once it has succeeded.
        retry_at: The monotonic time before which no channel is opened.
        uplink_failed_at: The monotonic time at which the bank's bytes last failed to arrive, or 0.
    """

    def __init__(
        self,
        node: NodeConfig,
        aggregator: AggregatorConfig,
        context: ssl.SSLContext,
        limiter: ConnectionRateLimiter,
        silences: SilenceEstimator,
    ) -> None:
        self.name = aggregator.name
        self.channel: Channel | None = None
        self.round_trip_seconds: float | None = None
        self.retry_at = 0.0
        self.uplink_failed_at = 0.0
        self._node = node
        self._aggregator = aggregator
        self._url = f"{aggregator.url}{SESSION_PATH}"
        self._limiter = limiter
        self._silences = silences
        self._resolver = FallbackResolver()
        self._probe_timeout_count = 0
        self._session = self._create_session(context)
        self._reader: asyncio.Task[None] | None = None
        self._backoff = Backoff(MIN_RETRY_SECONDS, MAX_RETRY_SECONDS)
        self._sent_bytes = 0
        self._lost_upload_count = 0
        self._lost_grant_bytes = 0
        self._may_have_lost_assignment = False
        self._is_loss_counted = False
        self._is_connecting = False
        self._failing_since: float | None = None
        self._logged_code = ""

    async def measure_round_trip(self) -> None:
        """Let the kernel time a TCP handshake, which costs no byte of the budget."""
        timeout_seconds = compute_timeout(
            PROBE_TIMEOUT_SECONDS, 0.0, self._probe_timeout_count, MAX_PROBE_TIMEOUT_SECONDS
        )
        try:
            async with asyncio.timeout(timeout_seconds):
                _, writer = await self._open_probe()
            with closing(writer):
                self.round_trip_seconds = read_round_trip(writer) or None
        except OSError as error:
            self._probe_timeout_count += isinstance(error, TimeoutError)

    async def fetch_queue_seconds(self, timeout_seconds: float) -> int:
        """Return for how long the aggregator's queue of handshakes may delay the connection in setup.

        That is 0 unless it answers a probe within `timeout_seconds`. The probe costs no byte of the budget.
        """
        if self._is_connecting and not self._node.proxy:
            with suppress(OSError):
                async with asyncio.timeout(timeout_seconds):
                    reader, writer = await self._open_probe()
                    with closing(writer):
                        writer.write_eof()
                        return int.from_bytes(await reader.read(1))
        return 0

    async def open_channel(self, group: asyncio.TaskGroup) -> Channel:
        """Return the channel that is open, or a new one, whose reader runs in `group`."""
        if self.channel and not self.channel.error:
            return self.channel
        if self._reader:
            await asyncio.shield(self._reader)
        await asyncio.sleep(self.retry_at - time.monotonic())
        self._sent_bytes = 0
        # Repeated requests to an aggregator that is still starting would use up the start reserve.
        url = f"{self._url}?{WAIT_PARAMETER}" if self._logged_code == Reason.UNAVAILABLE else self._url
        try:
            async with self._limiter.admit_connection(self.name):
                self._is_connecting = True
                websocket = await self._session.ws_connect(url, max_msg_size=MAX_FRAME_BYTES, autoping=False)
        except CHANNEL_ERRORS as error:
            self._record_failure(error)
            raise
        finally:
            self._is_connecting = False
        self.channel = Channel(self.name, websocket, self._silences)
        self._reader = group.create_task(self._read_channel(self.channel))
        return self.channel

    def record_lost_grants(self, lost_grant_bytes: int) -> None:
        """Count the previous channel as a lost upload if a healthy one reports more `lost_grant_bytes`."""
        if self._may_have_lost_assignment and lost_grant_bytes > self._lost_grant_bytes:
            self._record_lost_upload(lost_grant_bytes - self._lost_grant_bytes)
        self._lost_grant_bytes, self._may_have_lost_assignment = lost_grant_bytes, True
        self._is_loss_counted = False

    async def close(self) -> None:
        """Close every connection, once the reader has ended."""
        await self._session.close()

    async def _open_probe(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        """Open a bare TCP connection. A name lookup that outlasts this call serves the next one."""
        host, port = self._aggregator.host, self._aggregator.port
        *addresses, last_address = await self._resolver.resolve(host, port, socket.AF_UNSPEC)
        for address in addresses:
            with suppress(OSError):
                return await asyncio.open_connection(address["host"], port)
        return await asyncio.open_connection(last_address["host"], port)

    def _create_session(self, context: ssl.SSLContext) -> aiohttp.ClientSession:
        def count_bytes(byte_count: int) -> None:
            self._limiter.count_bytes(self.name, byte_count)
            self._sent_bytes += byte_count

        def record_received_bytes(byte_count: int) -> None:
            if self.channel and not self.channel.error:
                self.channel.record_received_bytes(byte_count)

        node = self._node
        return create_session(
            node.credentials,
            Role.AGGREGATOR,
            node.proxy,
            count_bytes,
            record_received_bytes,
            _TIMEOUT,
            raises_refusals=True,
            context=context,
            resolver=self._resolver,
        )

    async def _read_channel(self, channel: Channel) -> None:
        opened_at, self._failing_since = time.monotonic(), None
        await channel.read_messages()
        self._record_uploads(channel)
        if time.monotonic() > opened_at + STABLE_SECONDS:
            self._backoff.reset()
            self._logged_code = ""
        if channel.error and not isinstance(channel.error, ChannelReplacedError):
            self._record_failure(channel.error)

    def _record_uploads(self, channel: Channel) -> None:
        if channel.has_receipt:
            self._lost_upload_count = 0
        if isinstance(channel.error, UplinkTimeoutError):
            self.uplink_failed_at = time.monotonic()
        is_replaced = isinstance(channel.error, ChannelReplacedError)
        self._may_have_lost_assignment &= not is_replaced
        # An assignment that is cut off costs its grant too.
        if channel.unanswered_bytes or (channel.has_partial_notice and not is_replaced):
            self._record_lost_upload(channel.unanswered_bytes)

    def _record_lost_upload(self, byte_count: int) -> None:
        self._lost_upload_count += not self._is_loss_counted
        self._is_loss_counted = True
        is_large = byte_count > MAX_LOST_BUDGET_SHARE * self._node.run.budget.get_limit()
        if is_large or self._lost_upload_count >= MAX_LOST_UPLOAD_COUNT:
            self.uplink_failed_at = time.monotonic()

    def _record_failure(self, error: Exception) -> None:
        diagnosis = diagnose_failure(error)
        log_event("request_failed", aggregator=self.name, reason=diagnosis.code, error=diagnosis.cause)
        if diagnosis.code != self._logged_code:
            self._logged_code = diagnosis.code
            _logger.warning("aggregator %s: %r. %s", self.name, diagnosis.cause, diagnosis.advice)
        now = time.monotonic()
        self._failing_since = self._failing_since or now
        if self._sent_bytes >= HANDSHAKE_BYTES:
            self.retry_at = now + self._backoff.draw_delay()
        else:
            delay = max(MIN_RETRY_SECONDS, OUTAGE_RETRY_FRACTION * (now - self._failing_since))
            max_delay = MAX_RETRY_SECONDS if self._sent_bytes else MAX_FREE_RETRY_SECONDS
            self.retry_at = now + min(delay, max_delay) * random.uniform(0.5, 1.0)
