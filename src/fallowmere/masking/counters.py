"""One-hot counters of a segment's norm, whose sum replaces the norm buckets of plain payloads.

An established limit needs only a coarse histogram around it. A class counts as its highest bucket, and the
last class also takes every higher one.
"""

import bisect
import math
from collections.abc import Sequence
from functools import cache

from fallowmere.codec.layout import BUCKET_COUNT, Segment
from fallowmere.codec.payload import ZERO_BUCKET, get_bucket, get_bucket_edge

# Half-octaves above the bucket of the norm limit.
_OFFSETS = (-8, -4, -2, -1, 0, 1, 2, 4, 8)
# From `INITIAL_LIMIT` down to the 1e-8 that a plain calibrating sum resolves.
_CALIBRATION_OFFSETS = tuple(range(-86, 1))
_LIMITED_SHARE = 0.1
_BUCKET_CENTER = 2**-0.25


def list_counter_buckets(segment: Segment) -> list[int]:
    """Return the highest bucket of each counter of `segment`, ascending. The first counts zeros."""
    return list(_list_buckets(get_bucket(segment.norm_limit), segment.is_calibrating))


@cache
def _list_buckets(limit_bucket: int, is_calibrating: bool) -> tuple[int, ...]:
    offsets = _CALIBRATION_OFFSETS if is_calibrating else _OFFSETS
    return ZERO_BUCKET, *(limit_bucket + step for step in offsets if 0 < limit_bucket + step < BUCKET_COUNT)


def find_counter(segment: Segment, norm: float) -> int:
    """Return the index of the counter for `norm`, the norm of `segment` before clipping."""
    buckets = list_counter_buckets(segment)
    return min(bisect.bisect_left(buckets, get_bucket(norm)), len(buckets) - 1)


def estimate_mean_norm(segment: Segment, counts: Sequence[int]) -> float:
    """Return the mean of the nonzero norms that `counts` has. No bank can raise it above the other norms."""
    pairs = zip(list_counter_buckets(segment)[1:], counts[1:], strict=True)
    edges = [get_bucket_edge(bucket) for bucket, count in pairs for _ in range(count)]
    if not edges:
        return 0.0
    limit = edges[max(len(edges) - 1 - math.ceil(_LIMITED_SHARE * len(edges)), 0)]
    return _BUCKET_CENTER * math.fsum(min(edge, limit) for edge in edges) / len(edges)
