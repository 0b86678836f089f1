"""Row capacities that follow the sparsity of the banks' uploads (journal/sparse-uploads.md).

Every payload reports how many rows each segment requires, so the codec needs to know nothing about the
model or the algorithm.
"""

import math

import msgspec
import numpy as np
from numpy.typing import NDArray

from fallowmere.codec.layout import BLOCK_SIZE, ROW_WIDTH, Segment
from fallowmere.codec.payload import list_bucket_edges

_SPARSE_BITS = 2
_MAX_SPARSE_DENSITY = 1 / 2
_INITIAL_DENSITY, _MAX_INITIAL_ROW_COUNT = 1 / 24, 1024
_MAX_SUBSAMPLING = 4
_ROWS_PER_BLOCK = BLOCK_SIZE // ROW_WIDTH


def guess_row_count(segment: Segment) -> int:
    """Return the rows to expect of a `segment` that no round has uploaded yet.

    It is assumed to be sparse, because a wrong guess costs one round of small uploads.
    """
    return min(math.ceil(_INITIAL_DENSITY * segment.row_count), _MAX_INITIAL_ROW_COUNT)


def choose_encoding(segment: Segment, row_count: int, min_bits: int) -> Segment:
    """Return the dense `segment`, or its sparse form with at least `min_bits` if `row_count` rows are few."""
    if not segment.is_quantized or row_count > _MAX_SPARSE_DENSITY * segment.row_count:
        return segment
    capacity = _ROWS_PER_BLOCK * math.ceil(row_count / _ROWS_PER_BLOCK)
    sparse = msgspec.structs.replace(segment, bits=max(min_bits, _SPARSE_BITS), row_capacity=capacity)
    return sparse if sparse.encoded_size < segment.encoded_size else segment


def estimate_row_count(histogram: NDArray[np.int64]) -> int | None:
    """Return the lower median of the banks' required row counts, or None if all their uploads were zero."""
    squared_counts = list_bucket_edges(histogram)
    return math.ceil(math.sqrt(squared_counts[len(squared_counts) // 2])) if squared_counts else None


def has_enough_rows(segment: Segment, row_count: int | None) -> bool:
    """Return whether uploads that require `row_count` rows survive the sampling down to the capacity."""
    capacity = segment.row_capacity
    return capacity is None or row_count is None or row_count <= _MAX_SUBSAMPLING * capacity
