"""The encoding stage's histograms as dense vectors whose masked sum is exact (journal/masking.md)."""

import math

import numpy as np

from fallowmere.bilevel.problem import Arrays, Vector
from fallowmere.codec.layout import UNCOMPRESSED_BITS, Segment
from fallowmere.data.encoding.histograms import (
    BIN_COUNT,
    BIN_WIDTH,
    MOMENT_COUNT,
    NARROW_WIDTH,
    SUMMARY_WIDTH,
    VOTE_SHARES,
    VOTE_WEIGHT,
    split_counts,
)
from fallowmere.data.rows import HASH_BUCKET_COUNT
from fallowmere.data.schema import Schema
from fallowmere.stages.bucket_sketches import ROW_COUNT, recover_buckets, sketch_buckets

MOMENTS, _NARROW, _VOTES, _SUMMARY = "bin_moments", "narrow_moments", "bin_votes", "column_summaries"
_SEGMENT, _SOURCE = "segment_sketch", "source_sketch"
_SKETCH_WIDTHS = {_SEGMENT: 512, _SOURCE: 128}
# A bank has one narrow bin in a column. Bins share their sums modulo this number, which keeps apart the
# columns of banks whose units differ by a power of 1,000.
_NARROW_CLASS_COUNT = 7
_MOMENT_RESOLUTION, _SHARE_RESOLUTION, _NULL_SHARE_RESOLUTION = 2.0**-24, 2.0**-16, 1 / 32
# Bounds on the mean squared norm of a column. A bank above them is scaled down. A column that fills 30 bins
# has about 48 votes, and the spare ones are for a schema with a few columns of a wider range.
_MAX_VOTE_COUNT, _SPARE_VOTE_COUNT, _MAX_SUMMARY_ENERGY = 48, 96, 10
_NORM_MARGIN = 1.01
_FIXED_BYTES, _COLUMN_BYTES = 40_000, 3000


def create_masked_segments(schema: Schema) -> tuple[Segment, ...]:
    """Return the segments that `split_masked_histograms` fills."""
    count = len(schema.numeric)
    entries = (
        (MOMENTS, count * BIN_COUNT * MOMENT_COUNT, count * MOMENT_COUNT, _MOMENT_RESOLUTION),
        (_NARROW, count * _NARROW_CLASS_COUNT * NARROW_WIDTH, count * NARROW_WIDTH, _MOMENT_RESOLUTION),
        (_VOTES, count * BIN_COUNT * len(VOTE_SHARES), count * _MAX_VOTE_COUNT + _SPARE_VOTE_COUNT, 1.0),
        (_SUMMARY, count * (SUMMARY_WIDTH + 1), count * _MAX_SUMMARY_ENERGY, _NULL_SHARE_RESOLUTION),
        *((name, ROW_COUNT * width, ROW_COUNT, _SHARE_RESOLUTION) for name, width in _SKETCH_WIDTHS.items()),
    )
    return tuple(
        Segment(name, size, UNCOMPRESSED_BITS, _NORM_MARGIN * math.sqrt(energy or 1), resolution=resolution)
        for name, size, energy, resolution in entries
    )


def subtract_histogram_bytes(budget_bytes: int, schema: Schema) -> int:
    """Return about what the histograms of a cohort of 60 leave of `budget_bytes` for the census."""
    return max(budget_bytes - _FIXED_BYTES - _COLUMN_BYTES * len(schema.numeric), 0)


def split_masked_histograms(histograms: Vector) -> Arrays:
    """Return the upload for the result of `compute_index_histograms`."""
    bins, summaries, narrow_bins, _, _, fine_segments, fine_sources, exact_codes = split_counts(histograms)
    moments, votes = np.hsplit(bins.reshape(-1, BIN_WIDTH), [MOMENT_COUNT])
    narrow_shape = len(exact_codes), BIN_COUNT // _NARROW_CLASS_COUNT, _NARROW_CLASS_COUNT, NARROW_WIDTH
    # Shares are rounded before they are added, so that a bucket's cells all have the same term.
    sketches = {
        name: sketch_buckets(np.ceil(shares / _SHARE_RESOLUTION) * _SHARE_RESOLUTION, _SKETCH_WIDTHS[name])
        for name, shares in ((_SEGMENT, fine_segments), (_SOURCE, fine_sources))
    }
    return {
        MOMENTS: moments.ravel(),
        _NARROW: narrow_bins.reshape(narrow_shape).sum(axis=1).ravel(),
        _VOTES: votes.ravel() / np.float32(VOTE_WEIGHT),
        _SUMMARY: np.concatenate([summaries, exact_codes]),
        **sketches,
    }


def join_masked_histograms(sums: Arrays) -> Vector:
    """Return the argument of `fit_scaling` for the sum of the uploads."""
    column_count = len(sums[_SUMMARY]) // (SUMMARY_WIDTH + 1)
    moments, votes = sums[MOMENTS].reshape(-1, MOMENT_COUNT), sums[_VOTES].reshape(-1, len(VOTE_SHARES))
    # The narrow sums of a class belong to its heaviest bin.
    masses = moments[:, 0].reshape(column_count, BIN_COUNT // _NARROW_CLASS_COUNT, _NARROW_CLASS_COUNT)
    is_heaviest = np.arange(masses.shape[1])[:, None] == masses.argmax(axis=1, keepdims=True)
    narrow_sums = sums[_NARROW].reshape(column_count, 1, _NARROW_CLASS_COUNT, NARROW_WIDTH)
    summaries, exact_codes = np.split(sums[_SUMMARY], [column_count * SUMMARY_WIDTH])
    fine_shares = [recover_buckets(sums[name]) for name in _SKETCH_WIDTHS]
    parts = (
        np.hstack([moments, VOTE_WEIGHT * votes]).ravel(),
        summaries,
        (is_heaviest[..., None] * narrow_sums).ravel(),
        *(shares.reshape(-1, HASH_BUCKET_COUNT).sum(axis=0) for shares in fine_shares),
        *fine_shares,
        exact_codes,
    )
    return np.concatenate(parts, dtype=np.float32).clip(0)
