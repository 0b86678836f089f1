"""Ranks of integer keys, by counting instead of sorting."""

from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

Indices: TypeAlias = NDArray[np.intp]

_MAX_COUNTED_KEY_RATIO = 64  # Up to this many possible keys for each row, counting is faster than sorting.


def compact_indices(indices: Indices, fixed_count: int = 0) -> tuple[Indices, Indices]:
    """Return the distinct values of `indices` in order, and the rank among them of each of `indices`.

    The first `fixed_count` rows always count as present, so they keep their indices.
    """
    row_count = max(int(indices.max(initial=0)) + 1, fixed_count)
    is_active = np.zeros(row_count, np.bool_)
    is_active[:fixed_count] = is_active[indices] = True
    active = np.flatnonzero(is_active)
    ranks = np.empty(row_count, np.intp)
    ranks[active] = np.arange(len(active))
    return active, ranks.take(indices)


def rank_keys(keys: NDArray[np.int64]) -> tuple[NDArray[np.int64], Indices]:
    """Return `np.unique(keys, return_inverse=True)`, without a sort if the keys are small and nonnegative."""
    if len(keys) and keys.min() >= 0 and keys.max() < _MAX_COUNTED_KEY_RATIO * len(keys):
        return compact_indices(keys)
    return np.unique(keys, return_inverse=True)
