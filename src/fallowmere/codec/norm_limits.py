"""Norm limits that follow the honest banks, computed from sums alone (journal/norm-limits.md).

Every payload has the half-octave bucket of each segment's norm before clipping, and a sum counts the
buckets. The next limit is their 90th percentile, and never the largest norm, so that one bank can move it
no further than the neighbouring honest norm.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fallowmere.codec.layout import Segment
from fallowmere.codec.payload import ZERO_BUCKET, list_bucket_edges

_IGNORED_SHARE = 0.1
_MAX_CLIPPING = 4.0
# How far above the next limit an admitted norm may be. An established limit reflects recent honest norms.
_NEW_OUTLIER_FACTOR, _OUTLIER_FACTOR = 8.0, 64.0
# Of two norms, the reference is the smaller one, and honest pairs differ by factors of up to 100.
_PAIR_FACTOR = 1024.0
# A slow decay keeps the limit above the peaks of an algorithm whose norms cycle over several rounds.
_DECAY_PER_ROUND = 0.9

INITIAL_LIMIT = 2.0**16
"""The limit of a calibrating segment, whose sum resolves norms down to about 1e-8."""
_LIMIT_WITHOUT_EVIDENCE = 4.0


class Assessment(NamedTuple):
    """A segment's next limit, or None while it is unknown, and whether this round's sum may be applied."""

    norm_limit: float | None
    is_usable: bool
    clipped_count: int


def assess_segment(segment: Segment, histogram: NDArray[np.int64]) -> Assessment:
    """Judge a round's sum of `segment` by the histogram of its banks' norms.

    The sum is unusable if the limit admitted an outlier or was too large for fixed point, or if most norms
    of an unquantized segment were far above it: a clipped update is a shorter step, but a clipped statistic
    is wrong. The next limit then fits the norms, so the next round is usable.
    """
    limit, is_new = segment.norm_limit, segment.is_calibrating
    norms = list_bucket_edges(histogram)
    clipped_count = sum(norm > math.sqrt(2) * limit for norm in norms)
    largest_admitted = min(max(norms, default=0), limit)
    if is_new and not norms:
        return Assessment(None, True, 0)
    if not norms or (len(norms) == 1 and histogram[ZERO_BUCKET] > 0):
        # One norm among zeros is no evidence, so it cannot move the limit.
        next_limit = _LIMIT_WITHOUT_EVIDENCE if is_new else limit
        return Assessment(next_limit, largest_admitted <= next_limit, clipped_count)
    reference = norms[min(math.ceil(_IGNORED_SHARE * len(norms)), len(norms) - 1)]
    outlier_factor = _NEW_OUTLIER_FACTOR if is_new else _OUTLIER_FACTOR
    is_usable = (
        (segment.is_quantized or norms[len(norms) // 2] <= _MAX_CLIPPING * limit)
        and largest_admitted <= (outlier_factor if len(norms) > 2 else _PAIR_FACTOR) * reference
        and segment.unit * math.sqrt(segment.value_count) <= 2 * reference
    )
    next_limit = max(reference, _DECAY_PER_ROUND * limit) if is_usable and not is_new else reference
    return Assessment(next_limit, is_usable, clipped_count)
