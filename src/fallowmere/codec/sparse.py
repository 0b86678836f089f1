"""Uploads of which few rows are nonzero, such as an embedding's (journal/sparse-uploads.md).

A sparse segment sends the indices of at most `row_capacity` rows, and only their values.
"""

import math

import numpy as np
from numpy.typing import NDArray

from fallowmere.codec.kernels import Floats
from fallowmere.codec.layout import INDEX_GROUP_SIZE, ROW_WIDTH, PayloadError, Segment

Indices = NDArray[np.intp]

# The bound on the variance that sampling adds, relative to the squared norm. Quantization to 1 bit adds 0.57.
_MAX_SAMPLING_VARIANCE = 0.5
# With a larger share of nonzero rows, a segment holds dense layers, whose small rows matter too.
_MAX_SAMPLED_DENSITY = 0.75


def find_nonzero_rows(segment: Segment, values: Floats) -> Indices:
    """Return the ascending indices of the rows that have a value other than zero."""
    is_nonzero = np.zeros((segment.row_count, segment.row_width), bool)
    np.not_equal(values, 0, out=is_nonzero.ravel()[: len(values)])
    # Comparing the flags of a row as one word is 10 times as fast as `any`.
    is_word = segment.row_width == ROW_WIDTH
    return np.flatnonzero(is_nonzero.view(np.uint64) != 0 if is_word else is_nonzero.any(axis=1))


def count_required_rows(segment: Segment, values: Floats, rows: Indices) -> int:
    """Return the capacity that `values` needs, given its nonzero `rows` (journal/upload-size.md).

    Sampling k rows by their norms r adds a variance of at most sum(r)^2 / k.
    """
    if not 0 < len(rows) <= _MAX_SAMPLED_DENSITY * segment.row_count:
        return len(rows)
    norms = _compute_row_norms(_gather_rows(segment, values, rows))
    return min(len(rows), math.ceil(norms.sum() ** 2 / (_MAX_SAMPLING_VARIANCE * np.square(norms).sum())))


def select_rows(
    segment: Segment, values: Floats, rows: Indices, capacity: int, seed: int
) -> tuple[Indices, Floats]:
    """Return at most `capacity` of `rows`, and their values padded with zeros to `capacity` rows.

    Excess rows are dropped by priority sampling (Duffield, Lund and Thorup, 2007), which is unbiased: large
    rows are always kept, and a small row is kept with a probability that its values are then divided by.
    A bin counts relative to its histogram, so that one of little mass keeps as many bins as the others.
    """
    matrix = _gather_rows(segment, values, rows)
    if len(rows) > capacity:
        norms = _compute_row_norms(matrix)
        if segment.histogram_shape is not None:
            histograms = rows // segment.histogram_shape[0]
            norms /= np.bincount(histograms, norms)[histograms]
        priorities = norms / (1 - np.random.default_rng(seed).random(len(rows)))
        threshold = np.partition(priorities, -capacity - 1)[-capacity - 1]
        is_kept = priorities > threshold
        rows, matrix = rows[is_kept], matrix[is_kept] * np.maximum(threshold / norms[is_kept], 1)[:, None]
    compact = np.zeros(segment.value_count, np.float32)
    compact[: matrix.size] = matrix.ravel()
    return rows, compact


def expand_rows(segment: Segment, rows: Indices, compact: Floats) -> Floats:
    """Return the whole vector for a result of `select_rows`."""
    matrix = np.zeros((segment.row_count, segment.row_width), np.float32)
    matrix[rows] = compact.reshape(-1, segment.row_width)[: len(rows)]
    return matrix.ravel()[: segment.size]


def pack_indices(segment: Segment, rows: Indices) -> bytes:
    """Return the number of `rows` in each group, then each row's offset in its group: one byte each."""
    groups, offsets = np.divmod(rows, INDEX_GROUP_SIZE)
    counts = np.bincount(groups, minlength=segment.group_count)
    return np.concatenate([counts, offsets]).astype(np.uint8).tobytes().ljust(segment.index_size, b"\0")


def parse_indices(segment: Segment, buffer: memoryview, capacity: int) -> Indices:
    """Invert `pack_indices`, or raise `PayloadError`. The indices are distinct and within the segment."""
    counts, offsets = np.split(np.frombuffer(buffer, np.uint8), [segment.group_count])
    if (row_count := int(counts.sum())) > capacity:
        raise PayloadError("malformed", f"segment {segment.name!r} has {row_count} rows, above {capacity}")
    rows = np.repeat(np.arange(segment.group_count) * INDEX_GROUP_SIZE, counts) + offsets[:row_count]
    if (np.diff(rows, append=segment.row_count) <= 0).any():
        raise PayloadError("malformed", f"segment {segment.name!r} has unordered or out-of-range rows")
    return rows


def _gather_rows(segment: Segment, values: Floats, rows: Indices) -> Floats:
    positions = rows[:, None] * segment.row_width + np.arange(segment.row_width)
    matrix = np.where(positions < len(values), values.take(positions, mode="clip"), np.float32(0))
    if not np.isfinite(matrix).all():
        raise PayloadError("non_finite", f"segment {segment.name!r} contains NaN or infinity")
    return matrix


def _compute_row_norms(matrix: Floats) -> NDArray[np.float64]:
    norms: NDArray[np.float64] = np.sqrt(np.square(matrix, dtype=np.float64).sum(axis=1))
    return norms
