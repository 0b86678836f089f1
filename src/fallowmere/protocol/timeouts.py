"""The one rule for how long a server waits for another (journal/bugs/slow-taken-for-dead.md).

A timeout has a minimum, which decides how fast a failure is noticed among healthy machines. Beyond that it
follows the time that the work is expected to take, and doubles with each consecutive failure. Slowness
therefore costs time in proportion, and never all progress.
"""

import math

# A timeout is at least this multiple of the expected time.
EXPECTED_TIME_FACTOR = 2.0
MAX_DOUBLING_COUNT = 16


def compute_timeout(
    min_seconds: float, expected_seconds: float = 0.0, failure_count: int = 0, max_seconds: float = math.inf
) -> float:
    """Return the timeout of an attempt that follows `failure_count` consecutive timeouts.

    Args:
        expected_seconds: How long the work has recently taken, or what its size needs at a known rate.
        max_seconds: Bounds the doubling, so that a peer that returns is noticed. It never cuts an attempt
            shorter than the first one.
    """
    seconds = max(min_seconds, EXPECTED_TIME_FACTOR * expected_seconds)
    return min(math.ldexp(seconds, min(failure_count, MAX_DOUBLING_COUNT)), max(max_seconds, seconds))
