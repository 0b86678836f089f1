"""How much of its usual work a slow bank does, so that a round can merge it (journal/bank-routing.md)."""

from collections import deque

MIN_WORK_SHARE = 0.1
# A computation above the first fraction of an assignment's time is cut to the second.
SLOW_FRACTION = 0.75
TARGET_FRACTION = 0.5


class WorkShareEstimator:
    """Follows the duration of a bank's computations. One slow run after a fast one changes nothing."""

    def __init__(self) -> None:
        self._full_seconds: deque[float] = deque(maxlen=2)

    def observe_computation(self, seconds: float, work_share: float) -> None:
        """Note that `work_share` of the usual rows took `seconds`."""
        self._full_seconds.append(seconds / work_share)

    def get_work_share(self, max_seconds: float) -> float:
        """Return the share of its rows for an assignment that may take `max_seconds`, or any time if 0."""
        full_seconds = min(self._full_seconds, default=0.0)
        if not 0 < SLOW_FRACTION * max_seconds < full_seconds:
            return 1.0
        return max(TARGET_FRACTION * max_seconds / full_seconds, MIN_WORK_SHARE)
