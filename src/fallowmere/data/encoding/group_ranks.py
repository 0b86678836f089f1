"""Dense indices for segments and sources, whose names no server may see (journal/bugs/merged-segments.md)."""

import numpy as np
from numpy.typing import NDArray

from fallowmere.data.rows import FINE_BUCKET_COUNT, HASH_BUCKET_COUNT

# Every built-in model has parameters for at least this many segments and sources.
GROUP_SLOT_COUNT = 31
# The full model has heads for at least this many segments.
_FULL_SLOT_COUNT = 1700
# Two sources share parameters only if their ranks are equal modulo this number.
SOURCE_SLOT_COUNT = 32


def list_buckets(shares: NDArray[np.float64]) -> NDArray[np.int64] | None:
    """Return the nonempty fine buckets by descending share, or None if there is none."""
    buckets = np.flatnonzero(shares > 0).astype(np.int64)
    return buckets[np.lexsort((buckets % HASH_BUCKET_COUNT, -shares[buckets]))] if len(buckets) else None


def reserve_spare_slot(buckets: NDArray[np.int64] | None) -> NDArray[np.int64] | None:
    """Return `buckets` with a placeholder, which no hash matches, at each rank that has the last slot."""
    if buckets is None:
        return None
    positions = np.arange(GROUP_SLOT_COUNT - 1, len(buckets), GROUP_SLOT_COUNT - 1)
    return np.insert(buckets, positions, FINE_BUCKET_COUNT + positions)


def separate_collisions(
    shares: NDArray[np.float64], coarse_ranks: NDArray[np.int64], slot_count: int
) -> NDArray[np.int64] | None:
    """Return partial buckets for `rank_hashes`, or None if no nonempty fine bucket needs another rank.

    Of those whose `coarse_ranks` are equal modulo `slot_count`, all but the first get a free slot.
    """
    if (buckets := list_buckets(shares)) is None or len(buckets) > slot_count:
        return None
    ranks = coarse_ranks[buckets % HASH_BUCKET_COUNT]
    order = np.argsort(ranks, kind="stable")
    used_slots, first_indices = np.unique(ranks[order] % slot_count, return_index=True)
    moved_buckets = np.delete(buckets[order], first_indices)
    # The last slots are the least likely to have been trained for a value that `shares` lacks.
    free_slots = np.setdiff1d(np.arange(slot_count), used_slots)[::-1]
    result = FINE_BUCKET_COUNT + np.arange(slot_count, dtype=np.int64)
    result[free_slots[: len(moved_buckets)]] = moved_buckets
    return result if len(moved_buckets) else None


def list_spare_ranks(buckets: NDArray[np.int64]) -> range:
    """Return the ranks for the values that round 1 did not see."""
    if buckets.max() >= FINE_BUCKET_COUNT:
        return range(GROUP_SLOT_COUNT - 1, _FULL_SLOT_COUNT, GROUP_SLOT_COUNT)
    return range(len(buckets), GROUP_SLOT_COUNT) or range(len(buckets), len(buckets) + FINE_BUCKET_COUNT)


def rank_hashes(
    hashes: NDArray[np.uint32],
    buckets: NDArray[np.int64] | None,
    coarse_ranks: NDArray[np.int64],
    is_partial: bool,
) -> NDArray[np.int64]:
    """Return the index in `buckets` of the fine bucket of each of `hashes`, or else a spare rank.

    A scaling without `buckets` has a rank for each of HASH_BUCKET_COUNT buckets. With `is_partial`, these
    `coarse_ranks` also replace the spare ones.
    """
    if buckets is None:
        return coarse_ranks.take(hashes % HASH_BUCKET_COUNT)
    queries, order = (hashes % FINE_BUCKET_COUNT).astype(np.int64), np.argsort(buckets)
    ranks = order.take(np.searchsorted(buckets[order], queries), mode="clip")
    if is_partial:
        return np.where(buckets.take(ranks) == queries, ranks, coarse_ranks.take(hashes % HASH_BUCKET_COUNT))
    spare = list_spare_ranks(buckets)
    return np.where(buckets.take(ranks) == queries, ranks, spare.start + spare.step * (queries % len(spare)))
