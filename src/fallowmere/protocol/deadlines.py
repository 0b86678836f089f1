"""When to stop waiting for uploads. Aggregators and the leader apply the same rule to what they see.

Every deadline is relative to observed times, so the same rules suit rounds of 50 milliseconds and of minutes.
"""

import math
import statistics
from collections import deque
from dataclasses import dataclass

# After the quorum, wait for the next upload for this fraction of the time that the quorum took.
GRACE_FRACTION = 0.25
MIN_GRACE_SECONDS = 0.05
# The grace shrinks in proportion once the stragglers are fewer than this share of the contributors.
FULL_GRACE_SHARE = 0.4
# Uploads that keep arriving extend the wait to at most this many grace periods.
MAX_GRACE_PERIOD_COUNT = 2
MIN_TOP_UP_SECONDS = 0.25
# Stands for the time to the quorum until one round has been measured.
INITIAL_TOP_UP_SECONDS = 1.0
_RECENT_SAMPLE_COUNT = 9


class RecentDurations:
    """The median of the latest durations of one step; 0 before the first."""

    def __init__(self) -> None:
        self.median_seconds = 0.0
        self._samples: deque[float] = deque(maxlen=_RECENT_SAMPLE_COUNT)

    def add_sample(self, seconds: float) -> None:
        """Note that the step took `seconds`."""
        self._samples.append(seconds)
        self.median_seconds = statistics.median_low(self._samples)


@dataclass
class CollectionTimer:
    """The arrival of contributions since `started_at`.

    Attributes:
        quorum_seconds: How long the quorum took, or `None` without a quorum.
    """

    started_at: float
    quorum_seconds: float | None = None
    _contribution_count: int = 0
    _progress_at: float = math.inf

    def observe_count(self, contribution_count: int, quorum: int, now: float) -> None:
        """Note that `contribution_count` contributions are held at `now`."""
        if contribution_count > self._contribution_count:
            self._progress_at = now
        self._contribution_count = contribution_count
        if contribution_count < quorum:
            self.quorum_seconds = None
        elif self.quorum_seconds is None:
            self.quorum_seconds = now - self.started_at

    def get_cutoff(self, straggler_count: int) -> float:
        """Return when `straggler_count` banks are no longer worth waiting for; infinity without a quorum."""
        if self.quorum_seconds is None:
            return math.inf
        grace_seconds = max(GRACE_FRACTION * self.quorum_seconds, MIN_GRACE_SECONDS)
        latest = self.started_at + self.quorum_seconds + MAX_GRACE_PERIOD_COUNT * grace_seconds
        straggler_weight = min(straggler_count / (FULL_GRACE_SHARE * self._contribution_count), 1)
        return min(self._progress_at + straggler_weight * grace_seconds, latest)

    def get_top_up_time(self, typical_quorum_seconds: float) -> float:
        """Return when arrivals count as having stopped short of the quorum.

        Without any arrival there is no evidence of how long the work takes, and selecting more banks could
        overload a shared machine, so the result is infinity.
        """
        typical_seconds = typical_quorum_seconds or INITIAL_TOP_UP_SECONDS
        return self._progress_at + max(
            self._progress_at - self.started_at, typical_seconds, MIN_TOP_UP_SECONDS
        )

    def record_top_up(self, now: float) -> None:
        """Measure the next silence from `now`, so that the intervals between top-ups double."""
        self._progress_at = now
