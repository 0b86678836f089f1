"""Byte counting over a sliding window, and bounds on what a request costs."""

import math
from collections import deque
from collections.abc import Iterable

# A TLS handshake with a client certificate, a proxy CONNECT and the request headers.
REQUEST_OVERHEAD_BYTES = 6_000
# What the setup of one connection is expected to cost at most. A direct one costs about 2,200 bytes.
CONNECTION_BYTES = 3_000
# The size of the token bucket of `get_connection_reserve`.
CONNECTION_BURST_BYTES = 100_000
# A bank without a stored meter waits for that bucket before its first connection. The wait may take this
# share of the window, but always the first of these times and never more than the second.
_MAX_START_WAIT_SHARE = 1 / 120
SHORT_START_WAIT_SECONDS, MAX_START_WAIT_SECONDS = 4.0, 30.0
# Expiry times are rounded up to this fraction of the window, which bounds the number of charges kept.
_RESOLUTION = 1 / 1000


def get_request_bound(body_size: int) -> int:
    """Return an upper bound on the TLS bytes of a request with a body of `body_size` bytes."""
    return body_size + body_size // 256 + REQUEST_OVERHEAD_BYTES


def get_connection_reserve(budget_bytes: int, window_seconds: float) -> int:
    """Return the bytes that the ledger leaves free for a bank's connections, which no server may record.

    It is 0 for a budget so small that a bank's first connection would wait too long for it.
    """
    reserve_bytes = budget_bytes // 14
    wait_seconds = max(_MAX_START_WAIT_SHARE * window_seconds, SHORT_START_WAIT_SECONDS)
    connection_count = window_seconds / min(wait_seconds, MAX_START_WAIT_SECONDS)
    min_bytes = CONNECTION_BURST_BYTES + CONNECTION_BYTES * connection_count
    return reserve_bytes if reserve_bytes >= min_bytes else 0


class SlidingWindow:
    """The bytes charged in the last `window_seconds`. It never forgets a charge early."""

    def __init__(self, window_seconds: float, charges: Iterable[tuple[float, int]] = ()) -> None:
        self._window_seconds = window_seconds
        self._charges = deque(charges)
        self._total = sum(byte_count for _, byte_count in self._charges)

    @property
    def charges(self) -> tuple[tuple[float, int], ...]:
        """Pairs of time and byte count, oldest first."""
        return tuple(self._charges)

    def charge(self, byte_count: int, now: float) -> None:
        """Add `byte_count` bytes that were sent no later than `now`."""
        self._expire(now)
        self._total += byte_count
        if self._charges and self._charges[-1][0] >= now:
            time, previous_count = self._charges[-1]
            self._charges[-1] = (time, previous_count + byte_count)
        else:
            step = self._window_seconds * _RESOLUTION
            self._charges.append((max(now, math.ceil(now / step) * step), byte_count))

    def merge_charges(self, charges: Iterable[tuple[float, int]]) -> None:
        """Take in another count of the same bytes, as pairs of time and byte count.

        At every later time, the total is the greater of the two counts.
        """
        entries = [(time, byte_count, 0) for time, byte_count in self._charges]
        entries += [(time, 0, byte_count) for time, byte_count in charges]
        self._charges.clear()
        self._total = own_total = other_total = 0
        for time, own_count, other_count in sorted(entries, reverse=True):
            own_total, other_total = own_total + own_count, other_total + other_count
            if increase := max(own_total, other_total) - self._total:
                self._charges.appendleft((time, increase))
                self._total += increase

    def get_total(self, now: float) -> int:
        """Return the bytes charged in the window that ends at `now`."""
        self._expire(now)
        return self._total

    def get_delay(self, allowed_total: int, now: float) -> float:
        """Return the seconds after which the total is at most `allowed_total`, or the window is empty."""
        total, delay = self.get_total(now), 0.0
        for time, byte_count in self._charges:
            if total <= allowed_total:
                break
            total -= byte_count
            delay = time + self._window_seconds - now
        return delay

    def _expire(self, now: float) -> None:
        while self._charges and self._charges[0][0] + self._window_seconds <= now:
            self._total -= self._charges.popleft()[1]
