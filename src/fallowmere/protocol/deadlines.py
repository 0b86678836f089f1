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
# With spare banks, the grace grows from 0 to its full length between these ratios of stragglers to uploads.
NO_GRACE_RATIO, FULL_GRACE_RATIO = 0.06, 0.4
# With spare banks, the leader closes a round at this ratio. More uploads arrive until the aggregators hear of
# that, and a cohort is complete soonest if 80% to 85% of the selected banks make it (journal/round-tail.md).
CLOSING_RATIO = 0.3
# It needs this share of a cohort, which a first round or a consortium with few spare banks reaches later.
MIN_CLOSING_COHORT_SHARE = 0.88
# Uploads that keep arriving extend the wait to at most this many grace periods.
MAX_GRACE_PERIOD_COUNT = 2
# The same with spare banks and a `FULL_GRACE_RATIO` of stragglers. A full link delivers them one by one.
# An earlier cutoff would waste them, and later rounds would select more banks to make up for that.
MAX_CONGESTED_PERIOD_COUNT = 4
MIN_TOP_UP_SECONDS = 0.25
# Stands for the time to the quorum until one round has been measured.
INITIAL_TOP_UP_SECONDS = 1.0
# A round without any upload is topped up after this multiple of the typical time to the quorum.
SILENCE_FACTOR = 4
MIN_SILENCE_SECONDS = 2.0
_RECENT_SAMPLE_COUNT = 9


class RecentDurations:
    """The median of the latest durations of one step; 0 before the first."""

    def __init__(self) -> None:
        self.median_seconds = 0.0
        self._samples: deque[float] = deque(maxlen=_RECENT_SAMPLE_COUNT)

    @property
    def is_settled(self) -> bool:
        """Whether the median has its full number of samples."""
        return len(self._samples) == _RECENT_SAMPLE_COUNT

    @property
    def current_seconds(self) -> float:
        """The median, but until that is settled at most the latest sample: the first ones are far longer."""
        return (
            self.median_seconds if self.is_settled else min([self.median_seconds, *list(self._samples)[-1:]])
        )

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
    has_spare_banks: bool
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

    def has_most_uploads(self, straggler_count: int, cohort_size: int) -> bool:
        """Return whether spare banks have nearly made up for `straggler_count` banks, which are few."""
        count = self._contribution_count
        is_enough = count >= MIN_CLOSING_COHORT_SHARE * cohort_size
        return self.has_spare_banks and is_enough and straggler_count <= CLOSING_RATIO * count

    def get_cutoff(self, straggler_count: int) -> float:
        """Return when `straggler_count` banks are no longer worth waiting for; infinity without a quorum."""
        if self.quorum_seconds is None:
            return math.inf
        grace_seconds = max(GRACE_FRACTION * self.quorum_seconds, MIN_GRACE_SECONDS)
        is_congested = self.has_spare_banks and straggler_count > FULL_GRACE_RATIO * self._contribution_count
        period_count = MAX_CONGESTED_PERIOD_COUNT if is_congested else MAX_GRACE_PERIOD_COUNT
        latest = self.started_at + self.quorum_seconds + period_count * grace_seconds
        if self.has_spare_banks:
            excess_ratio = straggler_count / self._contribution_count - NO_GRACE_RATIO
            grace_seconds *= min(max(excess_ratio / (FULL_GRACE_RATIO - NO_GRACE_RATIO), 0), 1)
        return min(self._progress_at + grace_seconds, latest)

    def get_top_up_time(self, quorum_durations: RecentDurations) -> float:
        """Return when arrivals count as having stopped short of the quorum, or as never having begun.

        The first rounds can take far longer than their predecessors, and selecting more banks could overload
        a shared machine. So until the durations are settled, only an arrival starts this timeout.
        """
        typical_seconds = quorum_durations.median_seconds or INITIAL_TOP_UP_SECONDS
        if self._progress_at == math.inf and quorum_durations.is_settled:
            return self.started_at + max(SILENCE_FACTOR * typical_seconds, MIN_SILENCE_SECONDS)
        return self._progress_at + max(
            self._progress_at - self.started_at, typical_seconds, MIN_TOP_UP_SECONDS
        )

    def record_top_up(self, now: float) -> None:
        """Measure the next silence from `now`, so that the intervals between top-ups double."""
        self._progress_at = now
