"""One scaling for all banks, fitted to the sum of their histograms (journal/feature-scaling.md).

A numeric column is mapped by `(asinh((x - center) / width) - mean) / deviation`, Johnson's S_U family. It is
linear for a large width and logarithmic for a small one, so one formula covers normal, log-normal and
two-sided heavy-tailed columns.
"""

from collections.abc import Mapping
from dataclasses import dataclass, fields
from statistics import NormalDist
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fallowmere.data.rows import SOURCE_HASH_SEED, Records, Rows, hash_category
from fallowmere.data.schema import Schema

Vector = NDArray[np.float64]

SCALED_LIMIT = 8.0
HASH_BUCKET_COUNT = 1024
# A bin with fewer rows reports the moments of a uniform distribution, so that it reveals no raw value.
MIN_BIN_ROW_COUNT = 10

# Bins are powers of 4 from 2^-40 to 2^64 for each sign, followed by one bin for zero.
_MIN_EXPONENT, _BINS_PER_SIGN = -20, 52
BIN_COUNT = 2 * _BINS_PER_SIGN + 1
MOMENT_COUNT = 3
# The smallest spread within a bin that float32 moments resolve.
_MIN_BIN_DEVIATION = 3e-4
_NORMAL_QUANTILE = np.vectorize(NormalDist().inv_cdf, otypes=[np.float64])
_BIN_NODES = _NORMAL_QUANTILE((np.arange(8) + 0.5) / 8)
_WIDTH_FACTORS = 2.0 ** np.arange(4, -15, -1)
# A more curved transform is chosen only if it raises the correlation with a normal variable by this much.
_CORRELATION_TOLERANCE = 0.003
# Outliers, or one bank's false histogram, count as at most this many typical distances from the median.
_WINSOR_SPREADS = 6


@dataclass(frozen=True, slots=True)
class Scaling:
    """The parameters of each numeric column, and the rank of each hash bucket of segments and sources."""

    center: NDArray[np.float32]
    width: NDArray[np.float32]
    mean: NDArray[np.float32]
    deviation: NDArray[np.float32]
    segment_ranks: NDArray[np.int64]
    source_ranks: NDArray[np.int64]

    def transform_records(self, records: Records, schema: Schema) -> Rows:
        """Return `records` as model input."""
        with np.errstate(over="ignore"):
            scaled = (
                np.arcsinh((records["numeric"] - self.center) / self.width) - self.mean
            ) / self.deviation
        is_null = np.isnan(scaled)
        # Unlike clip, fmin and fmax replace NaN, and unlike where, a product has no branch to mispredict.
        scaled = np.fmax(np.fmin(scaled, SCALED_LIMIT), -SCALED_LIMIT) * ~is_null
        categorical = records["categorical"].copy()
        return Rows(
            numeric=np.concatenate([scaled, is_null], axis=1, dtype=np.float32),
            categorical=categorical,
            segment=self.segment_ranks[categorical[:, schema.segment_index] % HASH_BUCKET_COUNT],
            source=self.source_ranks[records["source"] % HASH_BUCKET_COUNT],
            label=records["label"].copy(),
        )

    def get_source_rank(self, source: str) -> int:
        """Return the `Rows.source` of rows whose source has the text `source`."""
        return int(self.source_ranks[hash_category(source, SOURCE_HASH_SEED) % HASH_BUCKET_COUNT])

    def to_arrays(self) -> dict[str, NDArray[np.float32]]:
        """Return the parameters as float32 vectors, which hold the ranks exactly."""
        return {field.name: getattr(self, field.name).astype(np.float32) for field in fields(self)}

    @classmethod
    def from_arrays(cls, arrays: Mapping[str, NDArray[np.float32]]) -> "Scaling":
        """Invert `to_arrays`."""
        return cls(
            center=arrays["center"].copy(),
            width=arrays["width"].copy(),
            mean=arrays["mean"].copy(),
            deviation=arrays["deviation"].copy(),
            segment_ranks=arrays["segment_ranks"].astype(np.int64),
            source_ranks=arrays["source_ranks"].astype(np.int64),
        )


def get_histogram_size(schema: Schema) -> int:
    """Return the length of the vector that `count_records` returns."""
    return len(schema.numeric) * MOMENT_COUNT * BIN_COUNT + 2 * HASH_BUCKET_COUNT


def count_records(records: Records, schema: Schema) -> NDArray[np.float32]:
    """Return the histograms of `records` as shares of their count, so that all banks weigh the same."""
    hashes = (records["categorical"][:, schema.segment_index], records["source"])
    parts: list[NDArray[np.number]] = [_count_column(column).T.ravel() for column in records["numeric"].T]
    parts += [np.bincount(column % HASH_BUCKET_COUNT, minlength=HASH_BUCKET_COUNT) for column in hashes]
    return (np.concatenate(parts) / max(len(records), 1)).astype(np.float32)


def split_counts(histograms: NDArray[np.floating]) -> list[NDArray[Any]]:
    """Return the numeric, the segment and the source part of a result of `count_records`."""
    return np.split(histograms, [-2 * HASH_BUCKET_COUNT, -HASH_BUCKET_COUNT])


def fit_scaling(histograms: NDArray[np.floating]) -> Scaling:
    """Fit the scaling to the sum of any number of results of `count_records`."""
    moments, segment_shares, source_shares = split_counts(histograms.astype(np.float64))
    columns = [_fit_column(column.T) for column in moments.reshape(-1, BIN_COUNT, MOMENT_COUNT)]
    center, width, mean, deviation = np.array(columns, np.float32).reshape(-1, 4).T.copy()
    return Scaling(
        center, width, mean, deviation, _rank_buckets(segment_shares), _rank_buckets(source_shares)
    )


def create_identity_scaling(schema: Schema) -> Scaling:
    """Return the scaling that applies before any histogram is known: plain `asinh`."""
    return fit_scaling(np.zeros(get_histogram_size(schema)))


def _count_column(values: NDArray[np.float32]) -> Vector:
    """Return each bin's row count, and the sums of the rows' logarithmic offsets in it and their squares."""
    values = values[np.isfinite(values)]
    magnitude = np.abs(values, dtype=np.float64)
    smallest = 4.0**_MIN_EXPONENT
    position = np.log2(np.maximum(magnitude, smallest)) / 2 - _MIN_EXPONENT
    offset, index = np.modf(np.minimum(position, _BINS_PER_SIGN - 1e-9))
    bins = np.where(magnitude < smallest, BIN_COUNT - 1, index + _BINS_PER_SIGN * (values < 0)).astype(int)
    moments = np.stack([np.bincount(bins, offset**power, BIN_COUNT) for power in range(MOMENT_COUNT)])
    uniform_moments = moments[0] / np.arange(1, MOMENT_COUNT + 1)[:, None]
    return np.where(moments[0] < MIN_BIN_ROW_COUNT, uniform_moments, moments)


def _expand_bins(moments: Vector) -> tuple[Vector, Vector]:
    """Return sorted values and their weights that approximate the distribution with these `moments`."""
    bins = np.flatnonzero(moments[0] > 0)
    mass, first, second = moments[:, bins]
    variance = second / mass - (first / mass) ** 2
    deviation = np.sqrt(np.where(variance > _MIN_BIN_DEVIATION**2, variance, 0))
    offset = ((first / mass)[:, None] + deviation[:, None] * _BIN_NODES / _BIN_NODES.std()).clip(0, 1)
    sign = np.array([1, -1, 0])[bins // _BINS_PER_SIGN]
    values = sign[:, None] * 4.0 ** (offset + (bins % _BINS_PER_SIGN + _MIN_EXPONENT)[:, None])
    unique_values, inverse = np.unique(values.ravel(), return_inverse=True)
    weights = np.bincount(inverse, np.repeat(mass, len(_BIN_NODES)))
    return unique_values, weights / weights.sum()


def _fit_column(moments: Vector) -> tuple[float, float, float, float]:
    """Return the center, width, mean and deviation that make the column most nearly standard normal."""
    values, weights = _expand_bins(moments)
    if len(values) < 2:
        center = float(values.sum())
        return center, abs(center) * _MIN_BIN_DEVIATION or 1.0, 0.0, 1.0
    median, low, high = np.quantile(values, [0.5, 0.001, 0.999], weights=weights, method="inverted_cdf")
    differs = values != median
    spread = np.quantile(
        np.abs(values - median)[differs], 0.7, weights=weights[differs], method="inverted_cdf"
    )
    # A distant center would leave no float32 precision for the values themselves.
    near_centers = np.clip(
        [median, 0, low, high], median - _WINSOR_SPREADS * spread, median + _WINSOR_SPREADS * spread
    )
    # One candidate per row, from the least to the most curved.
    widths, centers = (
        grid.reshape(-1, 1) for grid in np.meshgrid(spread * _WIDTH_FACTORS, near_centers, indexing="ij")
    )
    below, middle, above = (np.arcsinh((median + step - centers) / widths) for step in (-spread, 0, spread))
    limit = _WINSOR_SPREADS * np.maximum(above - middle, middle - below)
    transformed = np.arcsinh((values - centers) / widths).clip(middle - limit, middle + limit)
    means = transformed @ weights
    centered = transformed - means[:, None]
    deviations = np.sqrt(centered**2 @ weights)
    correlations = centered @ (weights * _compute_normal_scores(weights)) / deviations
    best = np.argmax(correlations >= correlations.max() - _CORRELATION_TOLERANCE)
    return centers[best, 0], widths[best, 0], means[best], deviations[best]


def _compute_normal_scores(weights: Vector) -> Vector:
    """Return the standardized normal quantile of each of a sorted list of weighted values."""
    scores: Vector = _NORMAL_QUANTILE((np.cumsum(weights) - weights / 2).clip(1e-9, 1 - 1e-9))
    scores -= scores @ weights
    scores /= np.sqrt(scores**2 @ weights)
    return scores


def _rank_buckets(shares: Vector) -> NDArray[np.int64]:
    """Return each bucket's rank by descending share; empty buckets follow in index order."""
    return np.argsort(np.argsort(-shares, kind="stable")).astype(np.int64)
