"""Chooses the rows that a sparse segment of an upload sends (journal/sparse-uploads.md)."""

import math

import numpy as np
from numpy.typing import NDArray

from fallowmere.codec.kernels import Floats
from fallowmere.codec.layout import PayloadError, Segment
from fallowmere.codec.row_indices import Indices, are_valid_indices
from fallowmere.row_values import RowValues

# The bound on the variance that sampling adds, relative to the squared norm. Quantization to 1 bit adds 0.57.
_MAX_SAMPLING_VARIANCE = 0.5
# With a larger share of nonzero rows, a segment holds dense layers, whose small rows matter too.
_MAX_SAMPLED_DENSITY = 0.75


def check_rows(segment: Segment, rows: RowValues) -> RowValues:
    """Return `rows` with the codec's dtypes, or raise `PayloadError` if they do not fit `segment`."""
    indices, values = np.asarray(rows.indices, np.intp), np.asarray(rows.values, np.float32)
    has_expected_shape = segment.row_capacity is not None and values.shape == (
        len(indices),
        segment.row_width,
    )
    if not has_expected_shape or not are_valid_indices(indices, segment.row_count):
        raise PayloadError("malformed", f"rows of shape {values.shape} are not ascending rows of {segment!r}")
    if not np.isfinite(values).all():
        raise PayloadError("non_finite", f"segment {segment.name!r} contains NaN or infinity")
    return RowValues(indices, values)


def gather_rows(segment: Segment, values: Floats, indices: Indices) -> RowValues:
    """Return the rows `indices` of the whole vector `values`. An incomplete last row is padded with zeros."""
    positions = indices[:, None] * segment.row_width + np.arange(segment.row_width)
    matrix = np.where(positions < len(values), values.take(positions, mode="clip"), np.float32(0))
    if not np.isfinite(matrix).all():
        raise PayloadError("non_finite", f"segment {segment.name!r} contains NaN or infinity")
    return RowValues(indices, matrix)


def count_required_rows(segment: Segment, values: Floats, indices: Indices) -> int:
    """Return the capacity that `values` needs, given its nonzero rows `indices` (journal/upload-size.md).

    Sampling k rows by their norms r adds a variance of at most sum(r)^2 / k.
    """
    if not 0 < len(indices) <= _MAX_SAMPLED_DENSITY * segment.row_count:
        return len(indices)
    norms = compute_row_norms(gather_rows(segment, values, indices).values)
    return min(len(indices), math.ceil(norms.sum() ** 2 / (_MAX_SAMPLING_VARIANCE * np.square(norms).sum())))


def sample_rows(segment: Segment, rows: RowValues, seed: int) -> RowValues:
    """Return at most `segment.row_capacity` of `rows`.

    Excess rows are dropped by priority sampling (Duffield, Lund and Thorup, 2007), which is unbiased: large
    rows are always kept, and a small row is kept with a probability that its values are then divided by.
    A bin counts relative to its histogram, so that one of little mass keeps as many bins as the others.
    """
    capacity = segment.row_capacity
    if capacity is None or len(rows.indices) <= capacity:
        return rows
    norms = compute_row_norms(rows.values)
    if segment.histogram_shape is not None:
        histograms = rows.indices // segment.histogram_shape[0]
        norms /= np.bincount(histograms, norms)[histograms]
    priorities = norms / (1 - np.random.default_rng(seed).random(len(norms)))
    threshold = np.partition(priorities, -capacity - 1)[-capacity - 1]
    kept = np.flatnonzero(priorities > threshold)
    return RowValues(rows.indices[kept], rows.values[kept] * np.maximum(threshold / norms[kept], 1)[:, None])


def compute_row_norms(matrix: Floats) -> NDArray[np.float64]:
    """Return the Euclidean norm of each row."""
    norms: NDArray[np.float64] = np.sqrt(np.einsum("ij,ij->i", matrix, matrix, dtype=np.float64))
    return norms


def select_largest(norms: NDArray[np.float64], count: int) -> Indices:
    """Return the ascending positions of the `count` largest positive `norms`. Earlier positions win ties."""
    threshold = np.partition(norms, -count)[-count] if len(norms) > count else 0
    is_selected = norms > threshold
    if threshold > 0:
        is_selected[np.flatnonzero(norms == threshold)[: count - np.count_nonzero(is_selected)]] = True
    return np.flatnonzero(is_selected)
