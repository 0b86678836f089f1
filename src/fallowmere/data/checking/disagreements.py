"""Tells how the columns of a table differ from those that a scaling was fitted to."""

from statistics import NormalDist

import numpy as np
from numpy.typing import NDArray

from fallowmere.data.encoding.histograms import ValueCounts, count_values
from fallowmere.data.encoding.scaling import ColumnProfile, Scaling
from fallowmere.data.encoding.scaling_fit import compute_magnitude
from fallowmere.data.rows import Records, hash_category, restore_round_amounts
from fallowmere.data.schema import Schema
from fallowmere.data.vocabulary import Vocabulary
from fallowmere.intervals import compute_share_interval

# Fewer rows say nothing about a column's distribution.
MIN_ROW_COUNT = 20
ALL_NULL = "is null in every row"
_UNKNOWN_NULL_SHARE, _MIN_NULL_SHARE, _SIGNIFICANCE_LEVEL = 0.7, 0.02, 0.001
# Fewer rows do not show how many distinct values a column has.
_MIN_DISTINCT_ROW_COUNT = 500
_MAX_CODE_COUNT = 300
_MAX_MAGNITUDE_RATIO = 15
_MAX_NULL_SHARE_INCREASE = 0.6
_OUTLIER_DEVIATIONS = 5
# A column has a usual sign if zero is this many deviations from its mean, so that 3 of 4 values have it.
_MIN_SIGN_DEVIATIONS, _MIN_SIGN_SHARE = 0.7, 0.75
# It also has one if this share of its nonzero values has it, however many are zero.
_MIN_USUAL_SIGN_SHARE = 0.85
# Without a usual sign, the skew of the 5th, 50th and 95th percentiles can show a negation.
_MIN_SKEW_ROW_COUNT, _MIN_SKEW = 200, 0.25
_QUANTILE_LEVELS = np.linspace(0.05, 0.95, 11)
# The negated quantiles must be this many times nearer to the consortium's.
_MIN_ERROR_RATIO = 2
# The magnitudes of the years 1990 to 2060.
_TIME_ENCODINGS = {
    "days since 1970": (7.3e3, 3.28e4),
    "spreadsheet date serials": (3.28e4, 5.9e4),
    "dates as YYYYMMDD": (1.9e7, 2.1e7),
    "seconds since 1970": (6.3e8, 2.9e9),
    "milliseconds since 1970": (6.3e11, 2.9e12),
    "microseconds since 1970": (6.3e14, 2.9e15),
    "nanoseconds since 1970": (6.3e17, 2.9e18),
}


def find_disagreements(records: Records, schema: Schema, scaling: Scaling) -> dict[str, str]:
    """Return a description, such as "is null in every row", for each column of `records` that disagrees."""
    if len(records) == 0:
        return {}
    numbers = restore_round_amounts(records["numeric"])
    scaled = scaling.scale_numbers(numbers)
    signs, quantiles = _find_usual_signs(scaling), _compute_fitted_quantiles(scaling)
    descriptions = {
        name: _describe_numbers(numbers[:, index], scaled[:, index], scaling.get_profile(index), signs[index])
        # A null code has the scaled value 0.
        or _describe_skew(numbers[scaled[:, index] != 0, index], quantiles[index])
        for index, name in enumerate(schema.numeric)
    }
    hashes = scaling.get_category_hashes(records)
    for index, name in enumerate(schema.categorical):
        descriptions[name] = _describe_categories(hashes[:, index], index, scaling.vocabulary)
    return {name: description for name, description in descriptions.items() if description}


def _describe_categories(hashes: NDArray[np.uint32], seed: int, vocabulary: Vocabulary | None) -> str | None:
    present = hashes[hashes != hash_category("", seed)]
    if len(present) == 0 and len(hashes) >= MIN_ROW_COUNT:
        return ALL_NULL
    if vocabulary is None or vocabulary.is_encrypted or len(present) < _MIN_DISTINCT_ROW_COUNT:
        return None
    # A column of ids, such as card numbers, is expected to share no value with other banks.
    codes = np.unique(present)
    if 1 < len(codes) <= _MAX_CODE_COUNT and (vocabulary.find_positions(codes) < 0).all():
        return f"has {len(codes)} codes, none of which the consortium uses, so they count as one"
    return None


def _find_usual_signs(scaling: Scaling) -> NDArray[np.floating]:
    """Return the sign of most of the consortium's values in each numeric column, or 0 if none is usual."""
    scaled_zeros = (np.arcsinh(-scaling.center / scaling.width) - scaling.mean) / scaling.deviation
    signs = np.where(np.abs(scaled_zeros) >= _MIN_SIGN_DEVIATIONS, -np.sign(scaled_zeros), 0)
    if (shares := scaling.positive_shares) is None:
        return signs
    return np.where(np.maximum(shares, 1 - shares) >= _MIN_USUAL_SIGN_SHARE, np.sign(shares - 0.5), signs)


def _describe_signs(numbers: NDArray[np.float32], usual_sign: float) -> str | None:
    """Report `numbers`, which are not null, if clearly most of those that have a sign have the other one."""
    signs = np.sign(numbers[numbers != 0])
    if not usual_sign or len(signs) < MIN_ROW_COUNT:
        return None
    share = float(np.mean(signs != usual_sign))
    if compute_share_interval(share, len(signs))[0] < _MIN_SIGN_SHARE:
        return None
    actual, expected = ("negative", "positive") if usual_sign > 0 else ("positive", "negative")
    return (
        f"is {actual} in {share:.0%} of its nonzero values, but mostly {expected} in the consortium; "
        "check its sign"
    )


def _compute_fitted_quantiles(scaling: Scaling) -> NDArray[np.float64]:
    """Return [column, level]: the values that are scaled to the normal quantiles of `_QUANTILE_LEVELS`."""
    scores = np.array([[NormalDist().inv_cdf(level)] for level in _QUANTILE_LEVELS])
    quantiles: NDArray[np.float64] = np.sinh(scaling.mean + scaling.deviation * scores) * scaling.width
    return (quantiles + scaling.center).T


def _describe_skew(numbers: NDArray[np.float32], expected: NDArray[np.float64]) -> str | None:
    """Report `numbers` if they are skewed unlike the quantiles `expected`, and fit them when negated."""
    if len(numbers := numbers[np.isfinite(numbers)]) < _MIN_SKEW_ROW_COUNT:
        return None
    actual = np.quantile(numbers.astype(np.float64), _QUANTILE_LEVELS)
    if not actual[0] < 0 < actual[-1] or _find_skew_sign(actual) * _find_skew_sign(expected) >= 0:
        return None
    if np.abs(actual - expected).sum() < _MIN_ERROR_RATIO * np.abs(-actual[::-1] - expected).sum():
        return None
    return "is skewed the other way than in the consortium, and fits it when negated; check its sign"


def _find_skew_sign(quantiles: NDArray[np.float64]) -> int:
    """Return 1 if the upper tail is clearly longer than the lower, -1 if it is clearly shorter, or else 0."""
    low, median, high = quantiles[[0, len(quantiles) // 2, -1]]
    difference = low + high - 2 * median
    return int(np.sign(difference)) if abs(difference) > _MIN_SKEW * (high - low) else 0


def _describe_numbers(
    column: NDArray[np.float32], scaled: NDArray[np.float32], profile: ColumnProfile | None, usual_sign: float
) -> str | None:
    is_null = np.isnan(column)
    if is_null.all():
        null_share = _UNKNOWN_NULL_SHARE if profile is None else max(profile.null_share, _MIN_NULL_SHARE)
        return None if null_share ** len(column) > _SIGNIFICANCE_LEVEL else ALL_NULL
    if len(column) < MIN_ROW_COUNT:
        return None
    value_counts = count_values(column)
    if profile is not None and (description := _compare_with_profile(column, value_counts, profile)):
        return description
    values, _, is_sentinel = value_counts
    is_regular = ~is_null & ~np.isin(column, values[is_sentinel])
    # A null code has the scaled value 0.
    if description := _describe_signs(column[is_regular & (scaled != 0)], usual_sign):
        return description
    if is_regular.sum() >= MIN_ROW_COUNT and np.median(np.abs(scaled[is_regular])) > _OUTLIER_DEVIATIONS:
        return f"has values around {np.median(column[is_regular]):.4g}, far outside the consortium's range"
    return None


def _compare_with_profile(
    column: NDArray[np.float32], value_counts: ValueCounts, profile: ColumnProfile
) -> str | None:
    values, counts, is_sentinel = value_counts
    if (null_share := np.isnan(column).mean()) > profile.null_share + _MAX_NULL_SHARE_INCREASE:
        return f"is null in {null_share:.0%} of the rows, against {profile.null_share:.0%} in the consortium"
    if is_sentinel.any() and profile.sentinel_share <= 0.5:
        index = np.argmax(counts * is_sentinel)
        return (
            f"has the value {values[index]:.10g} in {counts[index] / len(column):.1%} of the rows, unlike "
            "the consortium; if it means that the value is missing, write null"
        )
    if len(values) == 1 and counts[0] >= _MIN_DISTINCT_ROW_COUNT and profile.varied_share >= 0.5:
        return f"is always {values[0]:.10g}, but varies in the consortium"
    is_measured = ~is_sentinel & (values != 0)
    if counts[is_measured].sum() < MIN_ROW_COUNT or profile.magnitude == 0:
        return None
    magnitude = compute_magnitude(values[is_measured], counts[is_measured].astype(np.float64))
    if 1 / _MAX_MAGNITUDE_RATIO < magnitude / profile.magnitude < _MAX_MAGNITUDE_RATIO:
        return None
    actual, expected = _find_time_encoding(magnitude), _find_time_encoding(profile.magnitude)
    advice = f"these look like {actual} instead of {expected}" if actual and expected else "check its unit"
    return (
        f"has a typical magnitude of {magnitude:.3g}, against {profile.magnitude:.3g} in the consortium; "
        + advice
    )


def _find_time_encoding(magnitude: float) -> str | None:
    return next((name for name, (low, high) in _TIME_ENCODINGS.items() if low <= magnitude < high), None)
