"""How long a replica waits for its etcd member (journal/bugs/slow-elections-end-generations.md).

Replacing a member causes more load than waiting for it, so each timeout grows while the peers answer slowly.
That part doubles with each further failure.
"""

import asyncio
from collections.abc import Awaitable, Callable

from fallowmere.concurrency import get_loop_time
from fallowmere.protocol.timeouts import compute_timeout
from fallowmere.replication.errors import EtcdError
from fallowmere.replication.peers import Peers
from fallowmere.replication.ports import EtcdLauncher

# With faster answers, slowness is not the cause of a failure.
MIN_SLOW_ANSWER_SECONDS, MAX_SLOW_ANSWER_SECONDS = 0.25, 1.5
STALL_SECONDS = 3.0
# An election on overloaded machines takes several attempts, each of two round trips.
STALL_ANSWER_COUNT = 8
# The turns of five candidates, each of four round trips.
STALL_ROUND_TRIP_COUNT = 20
# The Raft leader takes up to 10 s to close a blocked stream, and a removal of that member blocks it too.
RECONNECT_SECONDS = 12.0
UNJOINABLE_SECONDS = 10.0
MAX_UNJOINABLE_SECONDS = 160.0
# A new member connects to each other member in turn, several times.
JOIN_ROUND_TRIP_COUNT = 20
START_TIMEOUT_SECONDS, MAX_START_TIMEOUT_SECONDS = 30.0, 240.0
# A starting member looks up the other members' hosts in turn, several times.
START_LOOKUP_COUNT = 12
START_POLL_SECONDS = 0.02
# Failures count as consecutive until a majority has served for this long.
STABLE_SECONDS = 60.0
MAX_GROWN_ANSWER_SECONDS = 6.0


class MemberTimeouts:
    """The timeouts of the members that `etcd` starts."""

    def __init__(self, etcd: EtcdLauncher, peers: Peers) -> None:
        self._etcd = etcd
        self._peers = peers
        self._failure_answer_seconds = self._member_round_trip_seconds = 0.0
        self._failure_count = self._unjoinable_count = self._late_start_count = 0
        self._stable_seconds = 0.0

    def get_stall_seconds(self) -> float:
        """Return for how long a member may be without a Raft leader."""
        round_trip_seconds = max(self._member_round_trip_seconds, self._peers.get_majority_answer_seconds())
        link_seconds = STALL_ROUND_TRIP_COUNT * round_trip_seconds
        return max(STALL_SECONDS + STALL_ANSWER_COUNT * self._get_answer_seconds(), link_seconds)

    def get_reconnect_seconds(self) -> float:
        """Return for how long a stalled member is kept once its replica reaches others that commit."""
        return RECONNECT_SECONDS + JOIN_ROUND_TRIP_COUNT * self._peers.get_majority_answer_seconds()

    def get_unjoinable_seconds(self) -> float:
        """Return for how long a generation waits for a majority after a replica has failed to join it."""
        round_trip_seconds = max(self._peers.get_majority_round_trip(), self._get_answer_seconds())
        seconds = UNJOINABLE_SECONDS + JOIN_ROUND_TRIP_COUNT * round_trip_seconds
        return compute_timeout(
            seconds, self._estimate_lookup_seconds(), self._unjoinable_count, MAX_UNJOINABLE_SECONDS
        )

    def record_failure(self, is_unjoinable: bool) -> None:
        """Note that a member, or an attempt to start one, has just failed, or that nobody could join it."""
        self._failure_answer_seconds = min(self._peers.slow_answer_seconds, MAX_SLOW_ANSWER_SECONDS)
        self._failure_count += 1
        self._unjoinable_count += is_unjoinable
        self._stable_seconds = 0.0

    def record_service(self, seconds: float) -> None:
        """Note that the member has served for another `seconds`, with a leader."""
        self._stable_seconds += seconds
        if self._stable_seconds > STABLE_SECONDS:
            self._failure_count = self._unjoinable_count = self._late_start_count = 0

    def prepare_start(self, round_trip_seconds: float) -> None:
        """Fit the next member to `round_trip_seconds`, and to the delays under which the last one failed."""
        # The member keeps its election timeout, and the slowest answers overstate the round trip.
        self._member_round_trip_seconds = max(round_trip_seconds, self._failure_answer_seconds / 2)
        self._etcd.set_round_trip(self._member_round_trip_seconds)

    def prepare_requests(self, serving_name: str) -> None:
        """Fit the requests to the cluster of `serving_name`, whose own majority may be farther than it is."""
        report = self._peers.reports.get(serving_name)
        seconds = report.health.timings.round_trip if report else 0.0
        self._etcd.set_round_trip(max(seconds, self._member_round_trip_seconds))

    async def retry_until_started(self, request: Callable[[], Awaitable[object]]) -> None:
        """Repeat `request` while it raises `EtcdError`, for as long as a member may take to start."""
        link_seconds = JOIN_ROUND_TRIP_COUNT * self._member_round_trip_seconds
        seconds = compute_timeout(
            START_TIMEOUT_SECONDS,
            self._estimate_lookup_seconds() + link_seconds,
            self._late_start_count,
            MAX_START_TIMEOUT_SECONDS,
        )
        deadline = get_loop_time() + seconds
        while True:
            try:
                await request()
                return
            except EtcdError:
                if get_loop_time() > deadline + JOIN_ROUND_TRIP_COUNT * self._get_answer_seconds():
                    self._late_start_count += 1
                    raise
            await asyncio.sleep(START_POLL_SECONDS)

    def _estimate_lookup_seconds(self) -> float:
        return START_LOOKUP_COUNT * self._etcd.lookup_seconds

    def _get_answer_seconds(self) -> float:
        seconds = min(self._peers.slow_answer_seconds, MAX_SLOW_ANSWER_SECONDS)
        if seconds < MIN_SLOW_ANSWER_SECONDS:
            return seconds
        return compute_timeout(seconds, 0.0, self._failure_count, MAX_GROWN_ANSWER_SECONDS)
