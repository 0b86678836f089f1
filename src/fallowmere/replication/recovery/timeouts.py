"""How long a replica waits for its etcd member (journal/bugs/slow-elections-end-generations.md).

Replacing a member causes more load than waiting for it, so each timeout grows while the peers answer slowly.
"""

import asyncio
from collections.abc import Awaitable, Callable

from fallowmere.concurrency import get_loop_time
from fallowmere.replication.errors import EtcdError
from fallowmere.replication.peers import Peers
from fallowmere.replication.ports import EtcdLauncher

MAX_SLOW_ANSWER_SECONDS = 1.5
STALL_SECONDS = 3.0
# An election on overloaded machines takes several attempts, each of two round trips.
STALL_ANSWER_COUNT = 8
UNJOINABLE_SECONDS = 10.0
# A new member connects to each other member in turn, several times.
JOIN_ROUND_TRIP_COUNT = 20
START_TIMEOUT_SECONDS = 30.0
START_POLL_SECONDS = 0.02


class MemberTimeouts:
    """The timeouts of the members that `etcd` starts."""

    def __init__(self, etcd: EtcdLauncher, peers: Peers) -> None:
        self._etcd = etcd
        self._peers = peers
        self._failure_answer_seconds = 0.0

    def get_stall_seconds(self) -> float:
        """Return for how long a member may be without a Raft leader."""
        return STALL_SECONDS + STALL_ANSWER_COUNT * self._get_answer_seconds()

    def get_unjoinable_seconds(self) -> float:
        """Return for how long a generation waits for a majority after a replica has failed to join it."""
        round_trip_seconds = max(self._peers.get_majority_round_trip(), self._get_answer_seconds())
        return UNJOINABLE_SECONDS + JOIN_ROUND_TRIP_COUNT * round_trip_seconds

    def record_failure(self) -> None:
        """Note that a member, or an attempt to start one, has just failed."""
        self._failure_answer_seconds = self._get_answer_seconds()

    def prepare_start(self, round_trip_seconds: float) -> None:
        """Fit the next member to `round_trip_seconds`, and to the delays under which the last one failed."""
        self._etcd.set_round_trip(max(round_trip_seconds, self._failure_answer_seconds))

    async def retry_until_started(self, request: Callable[[], Awaitable[object]]) -> None:
        """Repeat `request` while it raises `EtcdError`, for as long as a member may take to start."""
        deadline = get_loop_time() + START_TIMEOUT_SECONDS
        while True:
            try:
                await request()
                return
            except EtcdError:
                if get_loop_time() > deadline + JOIN_ROUND_TRIP_COUNT * self._get_answer_seconds():
                    raise
            await asyncio.sleep(START_POLL_SECONDS)

    def _get_answer_seconds(self) -> float:
        return min(self._peers.slow_answer_seconds, MAX_SLOW_ANSWER_SECONDS)
