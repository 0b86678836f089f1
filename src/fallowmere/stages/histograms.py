"""The uploads of the encoding stage, from whose sum the scaling is fitted (journal/feature-scaling.md).

Most bins are empty, so the segments are sparse. A bank that fills more bins than fit samples them by mass.
"""

import math

import numpy as np

from fallowmere.bilevel.problem import Arrays, Vector
from fallowmere.codec.layout import UNCOMPRESSED_BITS, Segment
from fallowmere.data.encoding.histograms import (
    BIN_COUNT,
    BIN_WIDTH,
    NARROW_WIDTH,
    SUMMARY_WIDTH,
    list_part_sizes,
    split_counts,
)
from fallowmere.data.rows import FINE_BUCKET_COUNT, HASH_BUCKET_COUNT
from fallowmere.data.schema import Schema

_NAMES = _NUMERIC, _SUMMARY, _NARROW, _SEGMENT, _SOURCE, _FINE_SEGMENT, _FINE_SOURCE, _EXACT_CODES = (
    "numeric_histograms",
    "numeric_summaries",
    "narrow_histograms",
    "segment_histogram",
    "source_histogram",
    "fine_segment_histogram",
    "fine_source_histogram",
    "exact_null_codes",
)
# The columns share their capacity. The spare bins are for a schema with a few columns of a wide range.
_BINS_PER_COLUMN, _SPARE_BIN_COUNT = 20, 24
_BUCKET_CAPACITY = 64
# Each histogram holds shares of the bank's rows, so no bank can weigh more than another.
_MAX_MASS = 1.01


def create_histogram_segments(schema: Schema) -> tuple[Segment, ...]:
    """Return the segments that `split_histograms` fills."""

    def create_segment(name: str, count: int, shape: tuple[int, int], capacity: int) -> Segment:
        return Segment(name, count * math.prod(shape), UNCOMPRESSED_BITS, _MAX_MASS, shape, capacity)

    column_count = len(schema.numeric)
    bin_capacity = _BINS_PER_COLUMN * column_count + _SPARE_BIN_COUNT
    return (
        create_segment(_NUMERIC, column_count, (BIN_COUNT, BIN_WIDTH), bin_capacity),
        create_segment(_SUMMARY, column_count, (1, SUMMARY_WIDTH), max(column_count, 1)),
        create_segment(_NARROW, column_count, (BIN_COUNT, NARROW_WIDTH), max(column_count, 1)),
        create_segment(_SEGMENT, 1, (HASH_BUCKET_COUNT, 1), _BUCKET_CAPACITY),
        create_segment(_SOURCE, 1, (HASH_BUCKET_COUNT, 1), _BUCKET_CAPACITY),
        create_segment(_FINE_SEGMENT, 1, (FINE_BUCKET_COUNT, 1), _BUCKET_CAPACITY),
        create_segment(_FINE_SOURCE, 1, (FINE_BUCKET_COUNT, 1), _BUCKET_CAPACITY),
        create_segment(_EXACT_CODES, column_count, (1, 1), max(column_count, 1)),
    )


def split_histograms(histograms: Vector) -> Arrays:
    """Return the upload for the result of `compute_index_histograms`."""
    return dict(zip(_NAMES, split_counts(histograms), strict=True))


def join_histograms(sums: Arrays) -> Vector:
    """Return the argument of `fit_scaling` for the sum of the uploads.

    A stored round 0 may lack the narrow and the fine histograms and the exact codes, which are then zero.
    """
    sizes = zip(_NAMES, list_part_sizes(len(sums[_SUMMARY]) // SUMMARY_WIDTH), strict=True)
    return np.concatenate([sums.get(name, np.zeros(size, np.float32)) for name, size in sizes]).clip(0)
