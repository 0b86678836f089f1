"""Tracks the sums of a run's latest seal: which are missing, when they time out, and who is suspended."""

import math
from collections import Counter
from collections.abc import Iterable, Mapping

from fallowmere.protocol.actions import Resignation, Seal
from fallowmere.protocol.deadlines import RecentDurations
from fallowmere.protocol.membership import Member
from fallowmere.protocol.messages import SumRequest
from fallowmere.protocol.scheduler import Scheduler
from fallowmere.protocol.timeouts import EXPECTED_TIME_FACTOR, compute_timeout
from fallowmere.protocol.tree import walk_requests

# Sums may take this multiple of their typical time. The timeout doubles each time it expires in a round.
SUM_TIMEOUT_FACTOR = 4
MIN_SUM_TIMEOUT_SECONDS = 2.0
INITIAL_TREE_TIMEOUT_SECONDS = 20.0
# The handshakes of TCP and TLS, and the request.
PULL_ROUND_TRIP_COUNT = 3
# A suspension makes banks move and upload again, so one slow handshake or lost connection does not cause it.
SUSPENSION_FAILURE_COUNT = 2
# The last usable aggregator cannot be suspended, so a sum that fails at once would be retried without end.
SUM_RETRY_SECONDS = 0.1
# Another replica may reach the aggregators. It gets its turn once this many seals of a round have got no
# answer over this time, plus this many of their round trips.
MAX_SUM_FAILURE_COUNT = 3
MAX_SUM_FAILURE_SECONDS = 8.0
SUM_FAILURE_ROUND_TRIP_COUNT = 8
# While other runs get their sums, the fault is likely in this one. It then retries alone, at this interval.
ISOLATED_RETRY_SECONDS = 1.0


class SumTracker:
    """The seals of one run.

    Attributes:
        reseal_at: No seal begins before this time.
        failure: Why the latest seal of the open round did not get its sums, if it did not.
    """

    seal: Seal

    def __init__(self, scheduler: Scheduler) -> None:
        self.reseal_at = -math.inf
        self.failure: str | None = None
        self._scheduler = scheduler
        self._pull_durations = RecentDurations()
        self._latest_pull_seconds = 0.0
        # These describe the seals of the open round.
        self._timeout_count = 0
        self._failure_times: list[float] = []
        self._failure_counts = Counter[str]()
        # These describe the latest seal.
        self._sealed_at = 0.0
        self._members: list[Member] = []
        self._missing_sums: dict[str, SumRequest] = {}
        self._answering_aggregators: set[str] = set()

    def begin_seal(self, seal: Seal, members: Mapping[str, Member], now: float) -> None:
        """Wait for the sums of `seal` from the aggregator processes `members`."""
        self.seal, self._sealed_at = seal, now
        self._members = [members[request.aggregator] for request in walk_requests(seal.requests)]
        self._missing_sums = {request.aggregator: request for request in seal.requests}
        self._answering_aggregators = set()

    def confirm_pushed_sums(self, aggregators: Iterable[str]) -> None:
        """Note that the sums of `aggregators` have arrived without a pull."""
        for aggregator in aggregators:
            del self._missing_sums[aggregator]

    def confirm_answer(self, aggregator: str) -> None:
        """Note that `aggregator` has begun to send its sum."""
        self._answering_aggregators.add(aggregator)

    def fail_sum(self, aggregator: str, cause: str, now: float) -> None:
        """Note that the sum of `aggregator` is not available."""
        (request,) = (request for request in self.seal.requests if request.aggregator == aggregator)
        self._suspend_sender(request, cause, now)
        self._record_failure(cause, now)
        self.reseal_at = now + (ISOLATED_RETRY_SECONDS if self._is_failing_alone(now) else SUM_RETRY_SECONDS)

    def reset_failures(self) -> None:
        """Note that the next seal is of another round."""
        self.failure, self._timeout_count, self._failure_times = None, 0, []
        self._failure_counts.clear()

    def complete_seal(self, now: float) -> None:
        """Note that all sums have arrived."""
        self.reset_failures()
        self._scheduler.summed_at = now
        if self._missing_sums:
            self._latest_pull_seconds = now - self._sealed_at
            self._pull_durations.add_sample(self._latest_pull_seconds)

    def check_sums(self, is_sum_pushed: bool, now: float) -> str | None:
        """Return why the seal must be abandoned: one of its aggregators is down, or its sums timed out."""
        for member in self._members:
            if now >= member.live_until or self._scheduler.membership.members.get(member.name) is not member:
                return f"aggregator {member.name} is down"
        timeout_seconds = self._get_timeout(is_sum_pushed)
        deadline = self._sealed_at + timeout_seconds
        if not self._missing_sums or not self._scheduler.outbox.has_passed(deadline, now):
            return None
        self._timeout_count += 1
        cause = f"a sum took more than {timeout_seconds:.1f} seconds"
        silent_names = self._missing_sums.keys() - self._answering_aggregators
        for name, request in self._missing_sums.items():
            # Sums are read in lockstep, so among several that have begun the slow one is not known.
            is_only_silent = name in silent_names and bool(self._answering_aggregators)
            if request.children or len(self._missing_sums) == 1 or is_only_silent:
                self._suspend_sender(request, cause, now)
        if silent_names:
            self._record_failure(f"no answer from aggregator {min(silent_names)}: {cause}", now)
        return cause

    def _get_timeout(self, is_sum_pushed: bool) -> float:
        typical_seconds = SUM_TIMEOUT_FACTOR / EXPECTED_TIME_FACTOR * self._pull_durations.median_seconds
        expected_seconds = max(typical_seconds, self._latest_pull_seconds)
        is_unknown = not expected_seconds and not is_sum_pushed
        min_seconds = INITIAL_TREE_TIMEOUT_SECONDS if is_unknown else MIN_SUM_TIMEOUT_SECONDS
        round_trip_seconds = max(member.round_trip_seconds for member in self._members)
        expected_seconds = max(expected_seconds, PULL_ROUND_TRIP_COUNT * round_trip_seconds)
        return compute_timeout(min_seconds, expected_seconds, self._timeout_count)

    def _record_failure(self, cause: str, now: float) -> None:
        self.failure = cause
        self._failure_times.append(self._sealed_at)
        if self._is_failing_alone(now):
            return
        round_trip_seconds = max(now - member.acknowledged_at for member in self._members)
        max_seconds = MAX_SUM_FAILURE_SECONDS + SUM_FAILURE_ROUND_TRIP_COUNT * round_trip_seconds
        if len(self._failure_times) >= MAX_SUM_FAILURE_COUNT and now > self._failure_times[0] + max_seconds:
            resignation = Resignation(f"the sums of round {self.seal.round} cannot be fetched: {cause}")
            self._scheduler.outbox.actions.append(resignation)

    def _suspend_sender(self, request: SumRequest, cause: str, now: float) -> None:
        # A sum with children may have failed in a descendant. Asking them directly next shows where.
        is_relay_only = bool(request.children)
        self._failure_counts[request.aggregator] += not is_relay_only
        is_repeated = self._failure_counts[request.aggregator] >= SUSPENSION_FAILURE_COUNT
        if is_relay_only or (is_repeated and not self._is_failing_alone(now)):
            self._scheduler.suspend_aggregator(request.aggregator, cause, now, is_relay_only)

    def _is_failing_alone(self, now: float) -> bool:
        """Return whether another run has got its sums since this round's first failure, and recently."""
        summed_at = self._scheduler.summed_at
        is_later = bool(self._failure_times) and summed_at > self._failure_times[0]
        return is_later and now < summed_at + MAX_SUM_FAILURE_SECONDS
