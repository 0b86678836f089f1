"""The other replicas: their latest reports, their round-trip times, and which of them count as failed."""

import asyncio
import heapq
import math
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from contextlib import asynccontextmanager, suppress
from itertools import chain
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from fallowmere.concurrency import Signal, get_loop_time
from fallowmere.events import log_event
from fallowmere.protocol.timeouts import compute_timeout
from fallowmere.replication.errors import PeerError, PeerTimeoutError
from fallowmere.replication.ports import Environment, PeerApi
from fallowmere.replication.reports import (
    Lineage,
    PeerIncarnation,
    Phase,
    ReplicaReport,
    Watermark,
    get_majority,
)

# A replica that is silent for this long, plus twice the second slowest recent answer of any replica, counts
# as failed. The slowest may span an earlier fault. A refused connection counts at once. A replica whose
# latest answer was slower still gets twice that time.
MIN_FAILURE_TIMEOUT_SECONDS = 1.5
MAX_FAILURE_TIMEOUT_SECONDS = 5.0
# A silent leader stops every round, and a needless election costs about one. So it has this timeout, plus
# twice the slowest recent answer.
MIN_LEADER_TIMEOUT_SECONDS = 0.6
# If such a leader then answers, it was only busy, and its successor may be too. For this long, leaders have
# the ordinary timeout.
BUSY_LEADER_SECONDS = 600.0
MAX_REQUEST_TIMEOUT_SECONDS = 30.0
# Data that a later write has replaced is kept for at most this long for a peer that lacks that write.
MAX_LAG_SECONDS = 60.0
STABLE_POLL_SECONDS = 0.15
UNSTABLE_POLL_SECONDS = 0.04
RETRY_SECONDS = 0.1
ROUND_TRIP_SAMPLE_COUNT = 50
_TIMEOUT_SAMPLE_COUNT = 30
_CURRENT_SAMPLE_COUNT = 3
_CONNECTION_ROUND_TRIP_COUNT = 3

_Result = TypeVar("_Result")


class Moment(NamedTuple):
    """This replica's `watermark` at the loop time `time`."""

    watermark: Watermark
    time: float


class Peers:
    """The other replicas of one replica.

    Attributes:
        reports: The latest report of each replica that is reachable.
        required_count: How many of them form a majority with this replica.
        replica_names: All replicas, including this one, sorted.
        mismatched_names: The peers that count as unreachable because they have other `replica_names`.
        slow_answer_seconds: The second slowest recent answer of any reachable peer.
    """

    def __init__(self, environment: Environment, signal: Signal) -> None:
        self.names = list(environment.peers)
        self.replica_names = tuple(sorted([environment.name, *self.names]))
        self.mismatched_names: set[str] = set()
        self.required_count = get_majority(len(self.names) + 1) - 1
        self.reports: dict[str, ReplicaReport] = {}
        self.slow_answer_seconds = 0.0
        self._apis = environment.peers
        self._storage = environment.storage
        self._signal = signal
        self._silent_seconds = dict.fromkeys(self.names, 0.0)
        self._round_trips = {name: deque[float](maxlen=ROUND_TRIP_SAMPLE_COUNT) for name in self.names}
        self._failure_timeout_seconds = MIN_FAILURE_TIMEOUT_SECONDS
        self._timeout_counts = dict.fromkeys(self.names, 0)
        self._overdue_names: set[str] = set()
        self._busy_until = -math.inf

    def is_serving(self, name: str) -> bool:
        """Return whether `name` is reachable and has caught up."""
        return name in self.reports and self.reports[name].phase is Phase.SERVING

    def is_responsive(self, name: str) -> bool:
        """Return whether `name` has answered its latest polls."""
        return self._silent_seconds[name] <= 2 * STABLE_POLL_SECONDS

    def get_moment(self) -> Moment:
        """Return the present moment, for `is_any_behind`."""
        return Moment(self._storage.state.watermark, get_loop_time())

    def is_any_behind(self, moment: Moment) -> bool:
        """Return whether a reachable peer may still fetch data that had been replaced at `moment`."""
        is_recent = get_loop_time() < moment.time + MAX_LAG_SECONDS
        return is_recent and any(report.watermark < moment.watermark for report in self.reports.values())

    def list_sources(self) -> list[str]:
        """Return the reachable peers whose disks answer, with the leader last."""
        return sorted(
            filter(self._can_transfer, self.reports), key=lambda name: self.reports[name].is_leading
        )

    def get_round_trips(self) -> dict[str, float]:
        """Return the shortest recent round trip to each reachable peer. The first one had a handshake."""
        return {
            name: min(self._round_trips[name]) for name in self.reports if len(self._round_trips[name]) > 1
        }

    def get_majority_round_trip(self) -> float:
        """Return the current round-trip time to the nearest majority, or 0 if it is unknown."""
        names = list(self.get_round_trips())
        # A near replica that has yet to join does not shorten a write.
        if len(serving_names := list(filter(self.is_serving, names))) >= self.required_count:
            names = serving_names
        seconds = sorted(map(self.get_current_round_trip, names))
        return max(seconds[: self.required_count], default=0.0)

    def get_majority_answer_seconds(self) -> float:
        """Return `get_majority_round_trip`, or the time of a majority's latest answers if that is longer."""
        seconds = sorted(map(self.get_latest_answer_seconds, self.reports))
        return max([self.get_majority_round_trip(), *seconds[: self.required_count]])

    def get_current_round_trip(self, name: str) -> float:
        """Return the shortest of the last few round trips to `name`."""
        return min(list(self._round_trips[name])[-_CURRENT_SAMPLE_COUNT:], default=0.0)

    async def poll_reports(self, name: str, is_stable: Callable[[], bool]) -> None:
        """Keep `reports[name]` current, and poll faster unless `is_stable()`."""
        while True:
            start_time = get_loop_time()
            try:
                report = await self._fetch_report(name)
            except PeerTimeoutError:
                self._timeout_counts[name] += 1
                self._overdue_names.discard(name)
                continue
            except PeerError as error:
                self._overdue_names.discard(name)
                self._mark_unreachable(name, str(error))
            else:
                self._timeout_counts[name] = 0
                self._round_trips[name].append(get_loop_time() - start_time)
                self._receive_report(report)
                if name in self._overdue_names:
                    self._overdue_names.remove(name)
                    self._busy_until = get_loop_time() + BUSY_LEADER_SECONDS
            await asyncio.sleep(STABLE_POLL_SECONDS if is_stable() else UNSTABLE_POLL_SECONDS)

    async def detect_failures(self) -> None:
        """Drop the report of each silent peer. Silence is counted in ticks, which a local pause stops."""
        while True:
            await asyncio.sleep(STABLE_POLL_SECONDS)
            samples = (list(self._round_trips[name])[-_TIMEOUT_SAMPLE_COUNT:] for name in self.reports)
            self.slow_answer_seconds = max((min(heapq.nlargest(2, item)) for item in samples), default=0.0)
            timeout_seconds = MIN_FAILURE_TIMEOUT_SECONDS + 2 * self.slow_answer_seconds
            self._failure_timeout_seconds = min(timeout_seconds, MAX_FAILURE_TIMEOUT_SECONDS)
            slowest_seconds = max(chain(*map(self._round_trips.__getitem__, self.reports)), default=0.0)
            leader_seconds = MIN_LEADER_TIMEOUT_SECONDS + 2 * slowest_seconds
            if get_loop_time() < self._busy_until:
                leader_seconds = math.inf
            for name, report in list(self.reports.items()):
                self._silent_seconds[name] += STABLE_POLL_SECONDS
                is_overdue = report.is_leading and self._silent_seconds[name] > leader_seconds
                if is_overdue:
                    self._overdue_names.add(name)
                timeout_seconds = compute_timeout(
                    self._failure_timeout_seconds, self.get_latest_answer_seconds(name)
                )
                if is_overdue or self._silent_seconds[name] > timeout_seconds:
                    self._mark_unreachable(name, f"no answer for {self._silent_seconds[name]:.1f} s")

    async def fetch_reports(self, names: Iterable[str]) -> list[ReplicaReport]:
        """Return the current reports of those of `names` that answer."""

        async def fetch_if_reachable(name: str) -> ReplicaReport | None:
            with suppress(PeerError):
                return await self._fetch_report(name)
            return None

        return [report for report in await asyncio.gather(*map(fetch_if_reachable, names)) if report]

    async def call_peer(self, name: str, request: Callable[[PeerApi], Awaitable[_Result]]) -> _Result:
        """Make a short request to `name`. Raise `PeerError` if it fails or times out."""
        # The request may need a new connection, to a peer whose round trip is long or still unknown.
        round_trip = self.get_current_round_trip(name)
        connection_seconds = _CONNECTION_ROUND_TRIP_COUNT * round_trip or MAX_FAILURE_TIMEOUT_SECONDS
        timeout_seconds = compute_timeout(
            max(self._failure_timeout_seconds, connection_seconds) + MIN_FAILURE_TIMEOUT_SECONDS,
            self.get_latest_answer_seconds(name),
            self._timeout_counts[name],
            MAX_REQUEST_TIMEOUT_SECONDS,
        )
        try:
            async with asyncio.timeout(timeout_seconds):
                return await request(self._apis[name])
        except TimeoutError:
            raise PeerTimeoutError(f"a request to {name} timed out") from None

    @asynccontextmanager
    async def open_transfer(self, name: str) -> AsyncIterator[PeerApi]:
        """Yield `name` for a request that may take long, but fails as soon as `name` or its disk does."""

        async def expire_when_unreachable(deadline: asyncio.Timeout) -> None:
            await self._signal.wait_until(lambda: not self._can_transfer(name))
            deadline.reschedule(0)

        try:
            async with asyncio.timeout(None) as deadline:
                watchdog = asyncio.create_task(expire_when_unreachable(deadline))
                try:
                    yield self._apis[name]
                finally:
                    watchdog.cancel()
        except TimeoutError:
            raise PeerTimeoutError(f"{name} became unreachable during a transfer") from None

    def get_latest_answer_seconds(self, name: str) -> float:
        """Return how long the latest answer of `name` took, or 0 if there was none."""
        samples = self._round_trips[name]
        return min(samples[-1], MAX_REQUEST_TIMEOUT_SECONDS) if samples else 0.0

    def _can_transfer(self, name: str) -> bool:
        return name in self.reports and not self.reports[name].is_disk_stalled

    async def _fetch_report(self, name: str) -> ReplicaReport:
        report = await self.call_peer(name, lambda peer: peer.get_report())
        if report.name != name:
            raise PeerError(f"the replica at the address of {name} is {report.name}")
        if report.replica_names not in (None, self.replica_names):
            # The majorities of two different sets need not intersect.
            self.mismatched_names.add(name)
            raise PeerError(f"{name} is configured for the replicas {report.replica_names}")
        self.mismatched_names.discard(name)
        return report

    def _receive_report(self, report: ReplicaReport) -> None:
        previous = self.reports.get(report.name)
        self.reports[report.name] = report
        self._silent_seconds[report.name] = 0.0
        # Measurements differ in every report, and whoever needs them polls.
        if previous is None or replace(previous, health=report.health) != report:
            if (lineage := observe_peer(self._storage.lineage, report)) != self._storage.lineage:
                self._storage.record_lineage(lineage)
            self._signal.notify()

    def _mark_unreachable(self, name: str, cause: str) -> None:
        if self.reports.pop(name, None) is not None:
            log_event("replica_unreachable", peer=name, error=cause)
            self._signal.notify()


def observe_peer(lineage: Lineage, report: ReplicaReport) -> Lineage:
    """Return a replica's `lineage` after it has received a peer's `report`."""
    incarnation, previous = report.lineage.incarnation, lineage.peers.get(report.name)
    predecessors = report.lineage.predecessors
    # The last predecessor had caught up, even if it stopped before this replica could see that.
    recent = (incarnation, *predecessors) if previous and previous.is_current else predecessors[-1:]
    is_continued = previous is not None and previous.incarnation in (*recent, *report.lineage.ancestors)
    observed = PeerIncarnation(incarnation, report.is_trusted or is_continued)
    return replace(lineage, peers={**lineage.peers, report.name: observed})
