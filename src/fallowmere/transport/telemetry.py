"""The status and metrics routes, and the figures that every server has."""

import asyncio
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Iterator
from typing import Generic, TypeVar

import msgspec
from aiohttp import hdrs, web
from prometheus_client import (
    CONTENT_TYPE_LATEST,
    CollectorRegistry,
    Metric,
    ProcessCollector,
    generate_latest,
)
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily

from fallowmere.events import log_event
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.transport.identity import Identity, Role
from fallowmere.transport.refusal_counts import RefusalCounts, RefusalsByPeer
from fallowmere.transport.routes import METRICS_PATH, STATUS_PATH
from fallowmere.transport.server import get_peer

LAG_PROBE_SECONDS = 0.02
LOGGED_LAG_SECONDS = 0.05
# These refuse a peer, not one of its requests.
_ADMISSION_REASONS = frozenset(
    {
        Reason.CERTIFICATE_REVOKED,
        Reason.CERTIFICATE_EXPIRED,
        Reason.IDENTITY_MISMATCH,
        Reason.MODEL_MISMATCH,
        Reason.PROTOCOL_MISMATCH,
    }
)

Details = TypeVar("Details")


class ServerStatus(msgspec.Struct, Generic[Details], frozen=True, kw_only=True):
    """The answer to `GET /v1/status`. `details` depends on the role.

    Attributes:
        refusals: By reason, since the start of the process.
        refusals_by_peer: At an aggregator, since the creation of its state directory.
        admission_refusals: By peer, the seconds since its certificate, release or settings were refused.
    """

    uptime_seconds: float
    max_event_loop_lag_seconds: float
    refusals: dict[str, int]
    refusals_by_peer: RefusalsByPeer = {}
    admission_refusals: dict[str, float] = {}
    details: Details


def create_gauge(name: str, description: str, value: float) -> Metric:
    """Return the Prometheus gauge `fallowmere_<name>`."""
    return GaugeMetricFamily(f"fallowmere_{name}", description, value)


class Telemetry(Generic[Details]):
    """Serves `get_details()` to operators: as JSON, and through `list_metrics` to Prometheus."""

    def __init__(
        self,
        get_details: Callable[[], Details | Awaitable[Details]],
        list_metrics: Callable[[Details], Iterable[Metric]],
        refusal_counts: RefusalCounts | None = None,
    ) -> None:
        self._get_details = get_details
        self._list_metrics = list_metrics
        self._started_at = time.monotonic()
        self._max_lag_seconds = 0.0
        self._refusals: Counter[str] = Counter()
        self._refusal_counts = refusal_counts
        self._admission_refusals: dict[str, float] = {}
        self._metrics: list[Metric] = []
        self._registry = CollectorRegistry()
        self._registry.register(self)
        ProcessCollector(registry=self._registry)

    def add_routes(self, app: web.Application) -> None:
        """Add the status and metrics routes to `app`."""
        app.router.add_get(STATUS_PATH, self._handle_status_request)
        app.router.add_get(METRICS_PATH, self._handle_metrics_request)

    def count_refusal(self, peer: Identity, error: RefusalError) -> None:
        """Count one refused request."""
        self._refusals[error.reason] += 1
        if error.reason in _ADMISSION_REASONS:
            self._admission_refusals[peer.name] = time.monotonic()
        if self._refusal_counts:
            self._refusal_counts.add_refusal(peer.name, error.reason)

    async def watch_event_loop(self) -> None:
        """Measure how late the event loop wakes up, until cancelled."""
        while True:
            due_at = time.monotonic() + LAG_PROBE_SECONDS
            await asyncio.sleep(LAG_PROBE_SECONDS)
            lag_seconds = time.monotonic() - due_at
            self._max_lag_seconds = max(self._max_lag_seconds, lag_seconds)
            if lag_seconds > LOGGED_LAG_SECONDS:
                log_event("event_loop_lagged", seconds=lag_seconds)

    def collect(self) -> Iterator[Metric]:
        """Yield the current metrics; the Prometheus registry calls this."""
        refusals = CounterMetricFamily("fallowmere_refusals", "Refused requests.", labels=["reason"])
        for reason, count in self._refusals.items():
            refusals.add_metric([reason], count)
        yield refusals
        yield create_gauge("max_event_loop_lag_seconds", "The longest stall so far.", self._max_lag_seconds)
        yield from self._metrics

    async def _read_details(self) -> Details:
        details = self._get_details()
        return await details if isinstance(details, Awaitable) else details

    async def _handle_status_request(self, request: web.Request) -> web.Response:
        get_peer(request, Role.OPERATOR)
        status = ServerStatus(
            uptime_seconds=time.monotonic() - self._started_at,
            max_event_loop_lag_seconds=self._max_lag_seconds,
            refusals=self._refusals,
            refusals_by_peer=self._refusal_counts.saved if self._refusal_counts else {},
            admission_refusals={
                peer: time.monotonic() - refused_at for peer, refused_at in self._admission_refusals.items()
            },
            details=await self._read_details(),
        )
        return web.json_response(body=msgspec.json.encode(status))

    async def _handle_metrics_request(self, request: web.Request) -> web.Response:
        get_peer(request, Role.OPERATOR)
        self._metrics = list(self._list_metrics(await self._read_details()))
        return web.Response(
            body=generate_latest(self._registry), headers={hdrs.CONTENT_TYPE: CONTENT_TYPE_LATEST}
        )
