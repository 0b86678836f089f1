"""Which aggregator a bank prefers, and when it suspects the current one (journal/bank-routing.md)."""

from collections import Counter
from collections.abc import Mapping

from fallowmere.hashing import compute_digest

# Round trips within this factor and margin of the shortest count as equal, so that the load stays spread.
NEAR_FACTOR = 1.25
NEAR_MARGIN_SECONDS = 0.01
# The margin among the later choices, so that a lost aggregator's banks do not all move to the same one.
FALLBACK_MARGIN_SECONDS = 0.03

MIN_SILENCE_MARGIN_SECONDS = 0.6
MAX_JITTER = 2.0
MAX_LATENESS_SECONDS = 15.0
LATENESS_DECAY = 0.9


def rank_aggregators(
    bank: str, round_trips: Mapping[str, float | None], parents: Mapping[str, str | None]
) -> list[str]:
    """Order the aggregators in `round_trips` by distance, then by rendezvous hash.

    One whose round trip in seconds is unknown counts as near. The parent of a single aggregator is that
    one's standby, and follows the others at its distance.
    """
    first = _sort_aggregators(bank, round_trips, parents, NEAR_MARGIN_SECONDS)[:1]
    others = {name: seconds for name, seconds in round_trips.items() if name not in first}
    return first + _sort_aggregators(bank, others, parents, FALLBACK_MARGIN_SECONDS)


def _sort_aggregators(
    bank: str,
    round_trips: Mapping[str, float | None],
    parents: Mapping[str, str | None],
    margin_seconds: float,
) -> list[str]:
    shortest = min((seconds for seconds in round_trips.values() if seconds is not None), default=0.0)
    near_seconds = NEAR_FACTOR * shortest + margin_seconds
    child_counts = Counter(parents.values())
    return sorted(
        round_trips,
        key=lambda name: (
            max(round_trips[name] or 0.0, near_seconds),
            child_counts[name] == 1,
            compute_digest(f"{name}/{bank}".encode()),
        ),
    )


class SilenceEstimator:
    """Follows how late the bytes of aggregators arrive at one bank, whichever side is slow.

    An idle bank, whose heartbeats are rare, waits for up to `jitter` more intervals. Hundreds of simultaneous
    handshakes would delay the round at the remaining aggregators.
    """

    def __init__(self, jitter: float = 0.0) -> None:
        self._jitter = jitter
        self._peak_lateness = 0.0

    def observe_silence(self, silence_seconds: float, interval_seconds: float) -> None:
        """Note that nothing arrived for `silence_seconds`, with a heartbeat due after `interval_seconds`."""
        lateness = min(silence_seconds - interval_seconds, MAX_LATENESS_SECONDS)
        self._peak_lateness = max(self._peak_lateness, lateness)

    def observe_message(self) -> None:
        """Let earlier lateness count for less."""
        self._peak_lateness *= LATENESS_DECAY

    def get_timeout(self, interval_seconds: float) -> float:
        """Return the silence after which the bank also tries other aggregators."""
        idle_seconds = self._jitter * max(interval_seconds - MIN_SILENCE_MARGIN_SECONDS, 0.0)
        return interval_seconds + idle_seconds + MIN_SILENCE_MARGIN_SECONDS + 2 * self._peak_lateness
