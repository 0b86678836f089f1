"""Dense indices for segments and sources, whose names no server may see (journal/bug-merged-segments.md)."""

import numpy as np
from numpy.typing import NDArray

from fallowmere.data.rows import FINE_BUCKET_COUNT, HASH_BUCKET_COUNT

# Every built-in model has parameters for at least this many segments and sources.
GROUP_SLOT_COUNT = 31


def list_buckets(shares: NDArray[np.float64]) -> NDArray[np.int64] | None:
    """Return the nonempty fine buckets by descending share, or None if there is none."""
    buckets = np.flatnonzero(shares > 0).astype(np.int64)
    return buckets[np.lexsort((buckets % HASH_BUCKET_COUNT, -shares[buckets]))] if len(buckets) else None


def count_spare_ranks(buckets: NDArray[np.int64]) -> int:
    """Return the number of ranks that follow those of `buckets`, for the values that round 1 did not see."""
    return GROUP_SLOT_COUNT - len(buckets) if len(buckets) < GROUP_SLOT_COUNT else FINE_BUCKET_COUNT


def rank_hashes(
    hashes: NDArray[np.uint32], buckets: NDArray[np.int64] | None, coarse_ranks: NDArray[np.int64]
) -> NDArray[np.int64]:
    """Return the index in `buckets` of the fine bucket of each of `hashes`, or else a spare rank.

    A scaling without `buckets` has a rank for each of HASH_BUCKET_COUNT buckets.
    """
    if buckets is None:
        return coarse_ranks.take(hashes % HASH_BUCKET_COUNT)
    queries, order = (hashes % FINE_BUCKET_COUNT).astype(np.int64), np.argsort(buckets)
    ranks = order.take(np.searchsorted(buckets[order], queries), mode="clip")
    return np.where(
        buckets.take(ranks) == queries, ranks, len(buckets) + queries % count_spare_ranks(buckets)
    )
