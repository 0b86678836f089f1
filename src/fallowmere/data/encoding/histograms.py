"""The statistics that a bank contributes to the scaling (journal/feature-scaling.md).

They are coarse by design: no value of a single row, no row count and no share of a source can be read
from them. Every bank has the same total weight.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fallowmere.data.rows import (
    FINE_BUCKET_COUNT,
    HASH_BUCKET_COUNT,
    ROUNDED_NULL_CODES,
    Records,
    Spelling,
    get_hashes,
    restore_round_amounts,
)
from fallowmere.data.schema import Schema

Vector = NDArray[np.float64]
ValueCounts = tuple[Vector, NDArray[np.intp], NDArray[np.bool_]]

# Bins are powers of 4 from 2^-40 to 2^64 for each sign, followed by one bin for zero.
MIN_EXPONENT, BINS_PER_SIGN = -20, 52
BIN_COUNT = 2 * BINS_PER_SIGN + 1
# A bin has three moments of its values' logarithmic offsets, then a vote for each share that it exceeds.
MOMENT_COUNT = 3
VOTE_SHARES = np.array([0, 0.01, 0.1])
BIN_WIDTH = MOMENT_COUNT + len(VOTE_SHARES)
VOTE_WEIGHT = 1 / 128
# The numbers that are commonly written for null. A bank can name only these, so it reveals no other value.
NULL_CODES = np.array(
    [
        *(sign * (10**digit_count - 1) for digit_count in range(1, 13) for sign in (-1, 1)),
        *(0, -1, -(2**15), 2**15 - 1, 2**16 - 1, -(2**31), 2**31, 2**32, -(2.0**63), 2.0**63),
        # The dates 0001-01-01, 1753-01-01, 1899-12-30, 1900-01-01 and 9999-12-31, and that day's end.
        *(-62_135_596_800, -6_847_804_800, -2_209_161_600, -2_208_988_800, 253_402_214_400, 253_402_300_799),
    ],
    np.float32,
)
# A column's summary: 1, its share of nulls, whether it has a sentinel, whether its values vary, and then
# whether it has each of NULL_CODES instead of nulls.
SUMMARY_WIDTH = 4 + len(NULL_CODES)
# A bin with fewer rows reports the moments of a uniform distribution.
MIN_BIN_ROW_COUNT = 10
# The smallest spread within a bin that float32 moments resolve.
MIN_BIN_DEVIATION = 3e-4
# The offsets in a narrower bin are also summed as points on circles with these periods, which resolves their
# mean and spread down to the precision of float32. A bin has a weight, then a cosine and a sine for each.
NARROW_DEVIATION, NARROW_PERIODS = 2 * MIN_BIN_DEVIATION, np.array([2.0**-8, 2.0**-13])
NARROW_WIDTH = 1 + 2 * len(NARROW_PERIODS)
_CORE_QUANTILES = np.array([0.02, 0.98])
# A column is sparse if one value has this share of its weight.
SPARSE_MODE_SHARE = 0.65

# Offsets have this resolution, except in a bin that holds the bulk of a narrow column.
_COARSE_STEP = 1 / 16
_BULK_ROW_COUNT, _BULK_SHARE = 50, 0.2
# Each of the two most frequent values weighs at most this many times as much as all rarer ones.
_MAX_MODE_RATIO = 3
_MIN_SENTINEL_SHARE, _SENTINEL_GAP_FACTOR, _MIN_DISTINCT_COUNT = 0.005, 8, 8


def get_histogram_size(schema: Schema) -> int:
    """Return the length of the vector that `count_records` returns."""
    return sum(list_part_sizes(len(schema.numeric)))


def list_part_sizes(column_count: int) -> list[int]:
    """Return the length of each part that `split_counts` returns."""
    widths = BIN_COUNT * BIN_WIDTH, SUMMARY_WIDTH, BIN_COUNT * NARROW_WIDTH
    return [
        *(column_count * width for width in widths),
        *[HASH_BUCKET_COUNT] * 2,
        *[FINE_BUCKET_COUNT] * 2,
        column_count,
    ]


def count_records(
    records: Records,
    schema: Schema,
    source_hashes: Sequence[int] = (),
    exact_columns: Sequence[bool] | bool = False,
    spelling: Spelling = Spelling.CURRENT,
) -> NDArray[np.float32]:
    """Return the statistics of `records`. `source_hashes` adds sources too rare to be among them.

    `exact_columns` is that of the cache of `records`.
    """
    columns = [_count_column(column) for column in records["numeric"].T]
    parts = [part.ravel() for group in zip(*columns, strict=True) for part in group]
    segments = get_hashes(records, "categorical", spelling)[:, schema.segment_index]
    sources = np.concatenate([get_hashes(records, "source", spelling), np.array(source_hashes, np.uint32)])
    for bucket_count in (HASH_BUCKET_COUNT, FINE_BUCKET_COUNT):
        for hashes, is_presence in ((segments, False), (sources, True)):
            buckets, counts = np.unique(hashes % bucket_count, return_counts=True)
            parts.append(np.zeros(bucket_count, np.float32))
            # Only presence: where chargebacks are a source, their share would be the fraud rate.
            parts[-1][buckets] = _compute_shares(counts > 0 if is_presence else counts)
    has_codes = np.reshape(
        [summary[-len(NULL_CODES) :] > 0 for _, summary, _ in columns], (-1, len(NULL_CODES))
    )
    return np.concatenate([*parts, find_exact_codes(has_codes.T, exact_columns)], dtype=np.float32)


def split_counts(histograms: NDArray[np.floating]) -> list[NDArray[Any]]:
    """Return the parts of a result of `count_records`.

    They are the bins, the summaries and the narrow bins; then the segment shares and the sources, first in
    coarse and then in fine buckets; then the result of `find_exact_codes`.
    """
    fixed_size = sum(list_part_sizes(0))
    column_count = (len(histograms) - fixed_size) // (sum(list_part_sizes(1)) - fixed_size)
    return np.split(histograms, np.cumsum(list_part_sizes(column_count))[:-1])


def count_values(column: NDArray[np.float32]) -> ValueCounts:
    """Return the sorted distinct finite values, their counts, and which of them are sentinels.

    A sentinel stands for null: a frequent extreme far from all other values, or the only negative one.
    """
    distinct, counts = np.unique(column[np.isfinite(column)], return_counts=True)
    values, is_sentinel = distinct.astype(np.float64), np.zeros(len(distinct), np.bool_)
    # The amount 100,000,000 is one float32 beyond the code 99,999,999, which must still count as the extreme.
    restored = restore_round_amounts(distinct)
    is_beside_code = (restored != distinct) & np.isin(restored, distinct[np.isin(distinct, NULL_CODES)])
    for end in (0, -1, 0, -1):
        indices = np.flatnonzero(~is_sentinel & ~is_beside_code)
        if len(indices) < 3 or counts[indices[end]] < max(_MIN_SENTINEL_SHARE * counts.sum(), 3):
            continue
        value, others = values[indices[end]], values[np.delete(indices, end)]
        low, high = others[len(others) // 20], others[-1 - len(others) // 20]
        # Among few values, such as price tiers, only a much larger gap is unusual.
        has_few_values = len(others) < _MIN_DISTINCT_COUNT
        is_distant = abs(value - others[end]) > _SENTINEL_GAP_FACTOR ** (1 + has_few_values) * (high - low)
        is_sentinel[indices[end]] = is_distant or (value < 0 <= others[0] and not has_few_values)
    return values, counts, is_sentinel


def find_null_codes(column: NDArray[np.float32], value_counts: ValueCounts) -> NDArray[np.bool_]:
    """Return which of NULL_CODES `column` has instead of nulls, given its `count_values`."""
    values, _, is_sentinel = value_counts
    return np.isin(NULL_CODES, values[is_sentinel]) & ~np.isnan(column).any()


def find_exact_codes(has_codes: NDArray[np.bool_], exact_columns: Sequence[bool] | bool) -> NDArray[np.bool_]:
    """Return which columns have, unrounded, a code that float32 rounds. `has_codes` is [code, column]."""
    is_rounded = np.isin(np.abs(NULL_CODES), ROUNDED_NULL_CODES.astype(np.float32))
    return np.asarray(has_codes[is_rounded].any(axis=0) & np.array(exact_columns, np.bool_))


def _count_column(column: NDArray[np.float32]) -> tuple[Vector, Vector, Vector]:
    """Return the bins, the summary and the narrow bins of a numeric column."""
    values, counts, is_sentinel = value_counts = count_values(column)
    null_share = np.round(32 * np.isnan(column).sum() / max(len(column), 1)) / 32
    is_varied = counts.max(initial=0) < 0.9 * counts.sum()
    has_codes = find_null_codes(column, value_counts)
    summary = np.array([len(column) > 0, null_share, is_sentinel.any(), is_varied, *has_codes], np.float64)
    values, counts = _trim_narrow_column(values[~is_sentinel], counts[~is_sentinel])
    bins = _fill_bins(values, counts)
    return bins, summary, _fill_narrow_bins(values, counts, bins[:, 0])


def _locate_values(values: Vector) -> tuple[NDArray[np.int64], Vector]:
    """Return the bin of each of `values`, and its logarithmic offset in that bin."""
    smallest = 4.0**MIN_EXPONENT
    position = np.log2(np.maximum(np.abs(values), smallest)) / 2 - MIN_EXPONENT
    offset, index = np.modf(np.minimum(position, BINS_PER_SIGN - 1e-9))
    bins = np.where(np.abs(values) < smallest, BIN_COUNT - 1, index + BINS_PER_SIGN * (values < 0))
    return bins.astype(np.int64), offset


def _is_narrow(offsets: Vector, counts: NDArray[np.intp]) -> bool:
    """Return whether the `offsets` vary, but by less than the moments of a bin resolve."""
    return bool(
        counts.sum() >= _BULK_ROW_COUNT
        and counts.max() < SPARSE_MODE_SHARE * counts.sum()
        and np.cov(offsets, fweights=counts) < NARROW_DEVIATION**2
    )


def _trim_narrow_column(values: Vector, counts: NDArray[np.intp]) -> tuple[Vector, NDArray[np.intp]]:
    """Drop the outliers of a column that is narrow without them. One would outweigh the spread of its bin."""
    if len(values) == 0:
        return values, counts
    low, high = values[counts.cumsum().searchsorted(_CORE_QUANTILES * counts.sum())]
    is_core = (values >= 2 * low - high) & (values <= 2 * high - low)
    bins, offsets = _locate_values(values[is_core])
    return (
        (values[is_core], counts[is_core])
        if _is_narrow(bins + offsets, counts[is_core])
        else (values, counts)
    )


def _fill_narrow_bins(values: Vector, counts: NDArray[np.intp], shares: Vector) -> Vector:
    """Return the circular moments of the bin with the largest of `shares`, if it is narrow."""
    narrow, index = np.zeros((BIN_COUNT, NARROW_WIDTH)), shares.argmax()
    bins, offsets = _locate_values(values)
    offsets, counts = offsets[bins == index], counts[bins == index]
    if _is_narrow(offsets, counts):
        # The exact shares of few values would reveal the row count.
        weights = _compute_shares(counts)
        points = np.exp(2j * np.pi * offsets / NARROW_PERIODS[:, None]) @ weights
        narrow[index] = shares[index] * np.array([1, *(1 + points.real) / 2, *(1 + points.imag) / 2])
    return narrow.clip(0, 1)


def _fill_bins(values: Vector, counts: NDArray[np.intp]) -> Vector:
    bins, offset = _locate_values(values)
    row_counts, weights = np.bincount(bins, counts, BIN_COUNT), _limit_modes(counts)
    mass, first, second = (np.bincount(bins, weights * offset**power, BIN_COUNT) for power in range(3))
    # The few rows of each tail count towards the last bin before them.
    interior = np.flatnonzero(np.minimum(counts.cumsum(), counts[::-1].cumsum()[::-1]) >= MIN_BIN_ROW_COUNT)
    if len(interior) == 0:
        return np.zeros((BIN_COUNT, BIN_WIDTH))
    clipped_bins = bins[np.arange(len(bins)).clip(interior[0], interior[-1])]
    shares = _compute_shares(np.bincount(clipped_bins, weights, BIN_COUNT))
    mean = first / mass.clip(1)
    deviation = np.sqrt((second / mass.clip(1) - mean**2).clip(0))
    if weights.max() >= SPARSE_MODE_SHARE * weights.sum():
        # The other values in the mode's bin would make it look like a narrow distribution.
        mode = weights.argmax()
        mean[bins[mode]], deviation[bins[mode]] = offset[mode], 0
    mean[row_counts < MIN_BIN_ROW_COUNT], deviation[row_counts < MIN_BIN_ROW_COUNT] = 0.5, 12**-0.5
    is_bulk = (row_counts >= _BULK_ROW_COUNT) & (shares >= _BULK_SHARE)
    fine_step = 2 ** np.floor(np.log2(deviation.clip(MIN_BIN_DEVIATION) / 4))
    step = np.where(is_bulk, fine_step, _COARSE_STEP)
    mean, deviation = (np.round(moment / step) * step for moment in (mean, deviation))
    deviation = np.where(is_bulk, deviation, deviation.clip(_COARSE_STEP))
    moments = shares * [np.ones(BIN_COUNT), mean, mean**2 + deviation**2]
    return np.column_stack([*moments.clip(0, 1), VOTE_WEIGHT * (shares[:, None] > VOTE_SHARES)])


def _limit_modes(counts: NDArray[np.intp]) -> Vector:
    """Return the weight of each distinct value, such that 99% zeros do not hide the other values."""
    weights = counts.astype(np.float64)
    # At least two values keep their counts, so a flag stays as it is.
    order = np.argsort(counts, kind="stable")
    for rank in range(max(len(counts) - 2, 2), len(counts)):
        weights[order[rank]] = min(weights[order[rank]], _MAX_MODE_RATIO * weights[order[:rank]].sum())
    return weights


def _compute_shares(counts: NDArray[Any]) -> Vector:
    """Return shares whose ratios have three significant bits, so that no row count is their denominator."""
    mantissas, exponents = np.frexp(counts / max(counts.sum(), 1))
    rounded: Vector = np.ldexp(np.round(mantissas * 8) / 8, exponents)
    return rounded / (rounded.sum() or 1.0)
