"""Row capacities that follow the sparsity of the banks' uploads (journal/sparse-uploads.md).

This applies to segments that an algorithm declares by size alone. Every payload reports how many rows each
of them requires.
"""

import math

import msgspec
import numpy as np
from numpy.typing import NDArray

from fallowmere.codec.layout import BLOCK_SIZE, ROW_WIDTH, Segment
from fallowmere.codec.payload import list_bucket_edges

_SPARSE_BITS = 2
_MAX_SPARSE_DENSITY = 1 / 2
_MAX_INITIAL_CAPACITY = 4096
_ROWS_PER_BLOCK = BLOCK_SIZE // ROW_WIDTH


def choose_encoding(segment: Segment, row_count: int | None, min_bits: int) -> Segment:
    """Return the dense `segment`, or its sparse form with at least `min_bits` if `row_count` rows are few.

    Before the first report, `row_count` is None and the form is sparse, so that rows of zeros stay zero.
    """
    if not segment.is_quantized:
        return segment
    required_count = min(segment.row_count, _MAX_INITIAL_CAPACITY) if row_count is None else row_count
    capacity = _ROWS_PER_BLOCK * math.ceil(required_count / _ROWS_PER_BLOCK)
    sparse = msgspec.structs.replace(segment, bits=max(min_bits, _SPARSE_BITS), row_capacity=capacity)
    if row_count is None:
        return sparse
    is_sparse = (
        row_count <= _MAX_SPARSE_DENSITY * segment.row_count and sparse.encoded_size < segment.encoded_size
    )
    return sparse if is_sparse else segment


def estimate_row_count(histogram: NDArray[np.int64]) -> int | None:
    """Return the lower median of the banks' required row counts, or None if all their uploads were zero."""
    squared_counts = list_bucket_edges(histogram)
    return math.ceil(math.sqrt(squared_counts[len(squared_counts) // 2])) if squared_counts else None
