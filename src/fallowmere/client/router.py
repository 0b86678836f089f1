"""Keeps a bank connected to the best aggregator that serves it (journal/bank-routing.md)."""

import asyncio
import random
import time
from collections.abc import AsyncIterator, Sequence
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from typing import NoReturn

from fallowmere.client.channel import CHANNEL_ERRORS, Channel
from fallowmere.client.connection_limiter import CERTIFICATE_POLL_SECONDS, ConnectionRateLimiter
from fallowmere.client.endpoint import ChannelReplacedError, Endpoint
from fallowmere.client.meter import Meter
from fallowmere.concurrency import Signal, open_task_group, wait_for_event
from fallowmere.config import NodeConfig
from fallowmere.events import log_event
from fallowmere.protocol.routing import MAX_JITTER, SilenceEstimator, rank_aggregators
from fallowmere.protocol.timeouts import compute_timeout
from fallowmere.transport.backoff import Backoff
from fallowmere.transport.identity import Role
from fallowmere.transport.tls import create_client_context

# While no aggregator serves the bank, it tries one more after this long, and then after twice as long.
HEDGE_SECONDS = 1.0
# A better aggregator still wins if it is healthy this much later than another.
GRACE_SECONDS = 0.25
FAILBACK_GRACE_SECONDS = 1.5
# The handshakes of TCP, TLS and the WebSocket.
SETUP_ROUND_TRIP_COUNT = 3
# After a failover, a bank tries its first choice again at growing intervals, which spreads the load again.
MIN_FAILBACK_SECONDS = 4.0
MAX_FAILBACK_SECONDS = 300.0
# Each this many banks in the default cohort stand for 2,000 in the consortium, of which a bank has no list.
# Hedges and failbacks wait in proportion, because the aggregators need that much longer to serve a storm.
COHORT_SIZE_PER_DELAY = 100
MAX_DELAY_FACTOR = 5.0


@asynccontextmanager
async def open_router(node: NodeConfig, meter: Meter) -> AsyncIterator["Router"]:
    """Yield a router that is connecting. On exit, all its connections are closed."""
    silences = SilenceEstimator(random.uniform(0, MAX_JITTER))
    limiter = ConnectionRateLimiter(meter, node.credentials)
    # At a later time, the credentials might be half copied.
    context = create_client_context(node.credentials, Role.AGGREGATOR)
    endpoints = [
        Endpoint(node, aggregator, context, limiter, silences) for aggregator in node.run.aggregators
    ]
    async with AsyncExitStack() as stack:
        for endpoint in endpoints:
            stack.push_async_callback(endpoint.close)
        async with open_task_group() as group:
            router = Router(node, endpoints, limiter, group)
            task = group.create_task(router.maintain_channel())
            yield router
            task.cancel()
            await asyncio.wait([task])
            _close_channels(endpoints)


class Router:
    """Leaves an aggregator only for one that has proved healthy, so nothing moves when all are slow."""

    def __init__(
        self,
        node: NodeConfig,
        endpoints: Sequence[Endpoint],
        limiter: ConnectionRateLimiter,
        group: asyncio.TaskGroup,
    ) -> None:
        self._limiter = limiter
        self._node = node
        self._endpoints = {endpoint.name: endpoint for endpoint in endpoints}
        self._group = group
        self._channel: Channel | None = None
        self._changes = Signal()
        factor = min(max((node.run.rounds.cohort_size or 0) / COHORT_SIZE_PER_DELAY, 1.0), MAX_DELAY_FACTOR)
        self._hedge_seconds = factor * HEDGE_SECONDS
        self._failback = Backoff(factor**2 * MIN_FAILBACK_SECONDS, MAX_FAILBACK_SECONDS)

    async def wait_for_channel(self) -> Channel:
        """Return the current channel once there is one without an error, unless the bank is revoked."""
        disconnected_at = time.monotonic()
        while self._channel is None or self._channel.error:
            self._limiter.check_revocation(disconnected_at)
            await wait_for_event(self._changes.next_change, CERTIFICATE_POLL_SECONDS)
        return self._channel

    async def maintain_channel(self) -> NoReturn:
        """Replace the current channel whenever it is unhealthy or a better aggregator is back."""
        await self._measure_round_trips()
        while True:
            current, channel = self._channel, await self._find_healthy_channel()
            if current and current is not channel:
                await current.wait_until_unhealthy(or_idle=True)
                current.abandon_if_unhealthy()
            _close_channels([item for item in self._endpoints.values() if item.channel is not channel])
            if channel is not current:
                log_event("aggregator_chosen", aggregator=channel.aggregator)
                self._channel = channel
                self._changes.notify()
            await self._watch_channel(channel)

    async def _watch_channel(self, channel: Channel) -> None:
        """Return when `channel` is unhealthy, or when it is time to try the first choice again."""
        while channel.is_healthy:
            if self._rank_endpoints()[0].channel is channel and not self._list_unmeasured_endpoints():
                started_at = time.monotonic()
                await channel.wait_until_unhealthy()
                if time.monotonic() > started_at + 4 * MIN_FAILBACK_SECONDS:
                    self._failback.reset()
                return
            with suppress(TimeoutError):
                async with asyncio.timeout(self._failback.draw_delay()):
                    await channel.wait_until_unhealthy()
                return
            async with open_task_group() as group:
                # The probe of a silent aggregator must not delay a failover.
                waits = self._measure_round_trips(), channel.wait_until_unhealthy()
                tasks = [group.create_task(wait) for wait in waits]
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                for task in tasks:
                    task.cancel()
            if self._rank_endpoints()[0].channel is not channel:
                return

    async def _find_healthy_channel(self) -> Channel:
        endpoints, current, now = self._rank_endpoints(), self._channel, time.monotonic()
        if current and current.is_healthy:
            setup_seconds = SETUP_ROUND_TRIP_COUNT * (endpoints[0].round_trip_seconds or 0.0)
            with suppress(*CHANNEL_ERRORS):
                async with asyncio.timeout(compute_timeout(FAILBACK_GRACE_SECONDS, setup_seconds)):
                    channel = await self._open_healthy_channel(endpoints[0])
                # Its first heartbeat may have lowered its rank.
                if self._rank_endpoints()[0] is endpoints[0]:
                    return channel
            return current
        is_current = {
            endpoint: bool(current and endpoint.name == current.aggregator) for endpoint in endpoints
        }
        endpoints.sort(key=lambda endpoint: is_current[endpoint] or endpoint.retry_at > now)
        if current and not current.error:
            endpoints.sort(key=lambda endpoint: not is_current[endpoint])
        return await self._race_endpoints(endpoints)

    async def _race_endpoints(self, endpoints: Sequence[Endpoint]) -> Channel:
        """Return the first healthy channel. An endpoint starts when the previous one fails or is late."""
        healthy: dict[Endpoint, Channel] = {}
        # An endpoint that has a channel or waits for a retry delays no other.
        now = time.monotonic()
        passed = {
            item for item in endpoints if item.retry_at > now or (item.channel and not item.channel.error)
        }
        changes = Signal()

        async def connect_endpoint(endpoint: Endpoint) -> None:
            while endpoint not in healthy:
                with suppress(*CHANNEL_ERRORS):
                    healthy[endpoint] = await self._open_healthy_channel(endpoint)
                passed.add(endpoint)
                changes.notify()

        async def wait_for_endpoint(endpoint: Endpoint, timeout_seconds: float) -> bool:
            """Return False if `endpoint` is late. Hedging a long queue would lengthen all other queues."""

            def is_done() -> bool:
                return bool(healthy) or endpoint in passed

            probe_seconds = self._hedge_seconds / 2
            while not await changes.wait_until(is_done, timeout_seconds - probe_seconds):
                tasks.append(probe := group.create_task(endpoint.fetch_queue_seconds(probe_seconds)))
                if await changes.wait_until(is_done, probe_seconds):
                    break
                if not (probe.done() and probe.result()):
                    return False
                timeout_seconds = self._hedge_seconds + probe.result()
            return True

        tasks: list[asyncio.Task[object]] = []
        async with open_task_group() as group:
            delay = self._hedge_seconds
            for endpoint in endpoints:
                if not healthy:
                    tasks.append(group.create_task(connect_endpoint(endpoint)))
                    if not await wait_for_endpoint(endpoint, delay):
                        delay *= 2
            await changes.wait_until(lambda: healthy)
            await changes.wait_until(lambda: endpoints[0] in healthy, GRACE_SECONDS)
            for task in tasks:
                task.cancel()
        return next(healthy[endpoint] for endpoint in endpoints if endpoint in healthy)

    async def _open_healthy_channel(self, endpoint: Endpoint) -> Channel:
        channel = await endpoint.open_channel(self._group)
        await channel.wait_until_healthy()
        endpoint.record_lost_grants(channel.lost_grant_bytes)
        return channel

    def _rank_endpoints(self) -> list[Endpoint]:
        round_trips = {name: endpoint.round_trip_seconds for name, endpoint in self._endpoints.items()}
        names = rank_aggregators(self._node.name, round_trips, self._node.run.parents)
        # Heartbeats do not show that a cut uplink has healed, and each lost upload is charged in full.
        return sorted((self._endpoints[name] for name in names), key=lambda item: item.uplink_failed_at)

    def _list_unmeasured_endpoints(self) -> list[Endpoint]:
        # A bank with a proxy makes no direct connection.
        endpoints = () if self._node.proxy else self._endpoints.values()
        return [endpoint for endpoint in endpoints if endpoint.round_trip_seconds is None]

    async def _measure_round_trips(self) -> None:
        await asyncio.gather(
            *(endpoint.measure_round_trip() for endpoint in self._list_unmeasured_endpoints())
        )


def _close_channels(endpoints: Sequence[Endpoint]) -> None:
    for endpoint in endpoints:
        if endpoint.channel:
            endpoint.channel.fail(ChannelReplacedError())
