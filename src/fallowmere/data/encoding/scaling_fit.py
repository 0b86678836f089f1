"""Fits the `Scaling` to the sum of the banks' histograms (journal/feature-scaling.md)."""

from dataclasses import replace
from statistics import NormalDist

import numpy as np
from numpy.typing import NDArray

from fallowmere.data.encoding.group_ranks import (
    GROUP_SLOT_COUNT,
    SOURCE_SLOT_COUNT,
    list_buckets,
    reserve_spare_slot,
    separate_collisions,
)
from fallowmere.data.encoding.histograms import (
    BIN_COUNT,
    BIN_WIDTH,
    BINS_PER_SIGN,
    MIN_BIN_DEVIATION,
    MIN_EXPONENT,
    MOMENT_COUNT,
    NARROW_DEVIATION,
    NARROW_PERIODS,
    NARROW_WIDTH,
    NULL_CODES,
    SPARSE_MODE_SHARE,
    SUMMARY_WIDTH,
    VOTE_SHARES,
    VOTE_WEIGHT,
    Vector,
    split_counts,
)
from fallowmere.data.encoding.scaling import (
    SPLIT_VERSION,
    UPGRADED_VERSION,
    Scaling,
    choose_null_codes,
    encode_flags,
)

# If the majority of the banks agrees on less than this share of a column, all banks' values count.
_MIN_AGREED_SHARE = 0.3
# The mode of a sparse column becomes 0, and the 99% quantile of the other values at most this.
_MAX_SPARSE_VALUE = 6.0
# A code from 0 to this value is also a plausible amount, so it is common only if most banks write it.
_MAX_PLAUSIBLE_CODE = 10**7
# Below this length of the mean point on a circle, the values wrap around it.
_MIN_RESULTANT = 0.3
_NORMAL_QUANTILE = np.vectorize(NormalDist().inv_cdf, otypes=[np.float64])
_BIN_NODES = _NORMAL_QUANTILE((np.arange(8) + 0.5) / 8)
_WIDTH_FACTORS = 2.0 ** np.arange(4, -15, -1)
# A more curved transform is chosen only if it raises the correlation with a normal variable by this much.
_CORRELATION_TOLERANCE = 0.003
# Outliers, or one bank's false histogram, count as at most this many typical distances from the median.
_WINSOR_SPREADS = 6


def fit_scaling(histograms: NDArray[np.floating]) -> Scaling:
    """Fit the scaling to the sum of any number of results of `count_records`."""
    bins, summaries, narrow_bins, segment_shares, source_shares, fine_segments, fine_sources, _ = (
        split_counts(histograms.astype(np.float64))
    )
    column_bins = bins.reshape(-1, BIN_COUNT, BIN_WIDTH), narrow_bins.reshape(-1, BIN_COUNT, NARROW_WIDTH)
    columns = [
        _expand_bins(_limit_minorities(wide.T), narrow) for wide, narrow in zip(*column_bins, strict=True)
    ]
    parameters = [_fit_column(*column) for column in columns]
    center, width, mean, deviation = np.array(parameters, np.float32).reshape(-1, 4).T.copy()
    bank_counts, shares, _ = _split_summaries(summaries)
    profiles = np.column_stack(
        [[compute_magnitude(*column) for column in columns], shares / bank_counts.clip(1)]
    )
    ranks = _rank_buckets(segment_shares), _rank_buckets(source_shares)
    scaling = Scaling(center, width, mean, deviation, *ranks, profiles=profiles.astype(np.float32).ravel())
    return replace(
        _fit_null_codes(scaling, histograms),
        segment_buckets=reserve_spare_slot(list_buckets(fine_segments)),
        source_buckets=list_buckets(fine_sources),
        encoding_version=np.array([SPLIT_VERSION], np.float32),
        positive_shares=np.array([_compute_positive_share(*column) for column in columns], np.float32),
    )


def upgrade_scaling(scaling: Scaling, histograms: NDArray[np.floating]) -> Scaling:
    """Return the scaling of a warm start from `scaling`, which has no `encoding_version`.

    The null codes are fitted again, and segments or sources that share parameters get their own. The export's
    transforms, other ranks and held-out split remain.
    """
    *_, fine_segments, fine_sources, _ = split_counts(histograms.astype(np.float64))
    return replace(
        _fit_null_codes(scaling, histograms),
        segment_buckets=separate_collisions(fine_segments, scaling.segment_ranks, GROUP_SLOT_COUNT),
        source_buckets=separate_collisions(fine_sources, scaling.source_ranks, SOURCE_SLOT_COUNT),
        encoding_version=np.array([UPGRADED_VERSION], np.float32),
    )


def _split_summaries(summaries: Vector) -> list[Vector]:
    """Return each column's bank count, profile shares and votes for NULL_CODES."""
    return np.hsplit(summaries.reshape(-1, SUMMARY_WIDTH), [1, -len(NULL_CODES)])


def _fit_null_codes(scaling: Scaling, histograms: NDArray[np.floating]) -> Scaling:
    _, summaries, *_, exact_votes = split_counts(histograms.astype(np.float64))
    bank_counts, _, code_votes = _split_summaries(summaries)
    is_plausible = (NULL_CODES >= 0) & (NULL_CODES <= _MAX_PLAUSIBLE_CODE)
    common_votes = code_votes * (code_votes > is_plausible * bank_counts / 2 + 0.25)
    return replace(
        scaling,
        # A code that some bank does not write may be a real value there.
        null_codes=choose_null_codes(scaling, (code_votes * (code_votes > bank_counts - 0.5)).T),
        common_codes=choose_null_codes(scaling, common_votes.T) if common_votes.any() else None,
        exact_codes=encode_flags(exact_votes > bank_counts.ravel().clip(1) - 0.5),
    )


def compute_magnitude(values: Vector, weights: Vector) -> float:
    """Return the weighted geometric mean of the absolute values other than zero, or 0 if there are none."""
    if not (is_nonzero := values != 0).any():
        return 0.0
    return float(np.exp(np.average(np.log(np.abs(values[is_nonzero])), weights=weights[is_nonzero])))


def _compute_positive_share(values: Vector, weights: Vector) -> float:
    is_nonzero = values != 0
    return float(np.average(values[is_nonzero] > 0, weights=weights[is_nonzero])) if is_nonzero.any() else 0.5


def _limit_minorities(bins: Vector) -> Vector:
    """Return the moments, with each bin's share limited to the first of VOTE_SHARES that few banks exceed."""
    moments, votes = np.split(bins, [MOMENT_COUNT])
    bank_count = moments[0].sum()
    # The margin keeps rounding from breaking a tie.
    level = (votes / VOTE_WEIGHT > bank_count / 2 - 0.25).sum(axis=0)
    mass = np.minimum(moments[0], np.append(VOTE_SHARES, 1)[level] * bank_count)
    if mass.sum() < _MIN_AGREED_SHARE * bank_count:
        return moments
    limited: Vector = moments * mass / moments[0].clip(1e-300)
    return limited


def _expand_bins(moments: Vector, narrow_bins: Vector) -> tuple[Vector, Vector]:
    """Return sorted values and their weights that approximate the distribution with these `moments`."""
    bins = np.flatnonzero(moments[0] > 0)
    mass, first, second = moments[:, bins]
    variance = second / mass - (first / mass) ** 2
    deviation = np.sqrt(np.where(variance > MIN_BIN_DEVIATION**2, variance, 0))
    mean = first / mass
    for index in np.flatnonzero((narrow_bins[bins, 0] > mass / 2) & (variance < NARROW_DEVIATION**2)):
        mean[index], deviation[index] = _resolve_narrow_bin(
            mean[index], deviation[index], narrow_bins[bins[index]]
        )
    offset = (mean[:, None] + deviation[:, None] * _BIN_NODES / _BIN_NODES.std()).clip(0, 1)
    sign = np.array([1, -1, 0])[bins // BINS_PER_SIGN]
    values = sign[:, None] * 4.0 ** (offset + (bins % BINS_PER_SIGN + MIN_EXPONENT)[:, None])
    unique_values, inverse = np.unique(values.ravel(), return_inverse=True)
    weights = np.bincount(inverse, np.repeat(mass, len(_BIN_NODES)))
    return unique_values, weights / weights.sum()


def _resolve_narrow_bin(mean: float, deviation: float, sums: Vector) -> tuple[float, float]:
    """Refine the `mean` and the `deviation` of a bin's offsets, on each circle that they do not fill."""
    cosines, sines = (2 * sums[1:] / sums[0] - 1).reshape(2, -1)
    for period, point in zip(NARROW_PERIODS, cosines + 1j * sines, strict=True):
        if abs(point) < _MIN_RESULTANT:
            break
        radius = period / (2 * np.pi)
        mean += radius * float(np.angle(point * np.exp(-1j * mean / radius)))
        deviation = radius * float(np.sqrt(-2 * np.log(min(abs(point), 1))))
        if deviation > NARROW_PERIODS[-1] / 4:
            break
    return mean, deviation


def _fit_column(values: Vector, weights: Vector) -> tuple[float, float, float, float]:
    """Return the center, width, mean and deviation that make the column most nearly standard normal."""
    if len(values) < 2:
        # The scale of any other value is unknown, so seven orders of magnitude stay distinct.
        center = float(values.sum())
        return center, abs(center) * MIN_BIN_DEVIATION or 1.0, 0.0, 1.0 + len(values)
    if weights.max() >= SPARSE_MODE_SHARE:
        return _fit_sparse_column(values, weights)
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


def _fit_sparse_column(values: Vector, weights: Vector) -> tuple[float, float, float, float]:
    """Map the mode to 0, and the other values to the logarithm of their distance from it."""
    mode = values[weights.argmax()]
    distances, other_weights = np.abs(values - mode)[values != mode], weights[values != mode]
    median, high = np.quantile(distances, [0.5, 0.99], weights=other_weights, method="inverted_cdf")
    width = median / 4
    transformed = np.arcsinh((values - mode) / width)
    deviation = np.sqrt((transformed - transformed @ weights) ** 2 @ weights)
    return mode, width, 0.0, max(deviation, np.arcsinh(high / width) / _MAX_SPARSE_VALUE)


def _compute_normal_scores(weights: Vector) -> Vector:
    """Return the standardized normal quantile of each of a sorted list of weighted values."""
    scores: Vector = _NORMAL_QUANTILE((np.cumsum(weights) - weights / 2).clip(1e-9, 1 - 1e-9))
    scores -= scores @ weights
    scores /= np.sqrt(scores**2 @ weights)
    return scores


def _rank_buckets(shares: Vector) -> NDArray[np.int64]:
    """Return each bucket's rank by descending share; empty buckets follow in index order."""
    return np.argsort(np.argsort(-shares, kind="stable")).astype(np.int64)
