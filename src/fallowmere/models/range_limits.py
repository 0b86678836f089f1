"""Keeps a bank's scores from extrapolating in columns that grow with time, such as a timestamp or a counter.

Such a column ends abruptly at its largest training value, and every new row lies beyond that limit. Those
rows get a fixed value instead. It is the limit itself, unless the scores are low there, as they are if the
newest frauds have not been reported yet. Then it is the value at which the mean score stays the same.
A column that does not grow never exceeds its limit, so its scores do not change.
"""

from collections.abc import Callable
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.problem import Matrix, Vector
from fallowmere.data.rows import Rows

NO_LIMIT = np.finfo(np.float32).max
MIN_ROW_COUNT = 1000
# A column ends abruptly if its 99% to 99.9% quantiles span at most this share of its 80% to 99% quantiles.
# That share is 0.05 for a uniform distribution, and 0.51 for a normal one.
MAX_TAIL_RATIO = 0.25
# The upper third of its range must also hold this share of the rows. That of a skewed count does not.
MIN_UPPER_SHARE = 0.04
# Values further beyond the 99.9% quantile are outliers, such as mistyped dates. This is in the same unit.
OUTLIER_DISTANCE = 0.5
MAX_OUTLIER_FRAUD_SHARE = (
    0.005  # If outliers have a larger share of the fraud labels, they keep their values.
)
ROUNDING_MARGIN = 1e-3
MIN_SCORE_RATIO, LOW_END_SCORE_RATIO = 0.9, 0.7
MIN_MISSING_COUNT = 20
CANDIDATE_QUANTILES = np.linspace(0.1, 0.9, 17)


def apply_range_limits(rows: Rows, limits: Vector) -> Rows:
    """Return `rows` with substitutes for values beyond their limit. `limits` is the RANGE_LIMITS block."""
    bounds, substitutes = limits.reshape(2, -1)
    numeric = rows.numeric.copy()
    values, null_indicators = numeric[:, : len(bounds)], numeric[:, len(bounds) :]
    np.copyto(values, substitutes, where=(values > bounds) & (null_indicators == 0))
    return replace(rows, numeric=numeric)


def fit_range_limits(
    legitimate: Rows, frauds: Rows, reference: Rows, compute_scores: Callable[[Rows], Vector]
) -> tuple[Vector, NDArray[np.bool_]]:
    """Return the argument of `apply_range_limits`, and which columns end abruptly with low scores.

    `reference` holds the rows whose mean score is right.
    """
    column_count = legitimate.numeric.shape[1] // 2
    limits, has_low_end = np.zeros((2, column_count), np.float32), np.zeros(column_count, np.bool_)
    limits[0] = NO_LIMIT
    mean_score = float(compute_scores(reference).mean())
    for index in range(column_count):
        # Sorting once is faster than the partitions of each `quantile`.
        values = np.sort(select_values(legitimate.numeric, index))
        if (limit := _find_limit(values, select_values(frauds.numeric, index))) is None:
            continue
        substitute = limit
        score_ratio = _compute_mean_score(reference, index, limit, compute_scores) / (mean_score + 1e-30)
        if score_ratio < MIN_SCORE_RATIO:
            candidates = np.quantile(values, CANDIDATE_QUANTILES)
            means = [_compute_mean_score(reference, index, value, compute_scores) for value in candidates]
            substitute = candidates[np.abs(np.subtract(means, mean_score)).argmin()]
            limit = _limit_to_reference(limit, values, select_values(reference.numeric, index))
        limits[:, index] = limit + ROUNDING_MARGIN, substitute
        has_low_end[index] = score_ratio < LOW_END_SCORE_RATIO
    return limits.ravel(), has_low_end


def _limit_to_reference(limit: float, values: Vector, reference_values: Vector) -> float:
    """Return where the reference rows end, if that is earlier than by chance: newer labels are not final."""
    end = float(reference_values.max(initial=-np.inf))
    return end if (values > end).mean() * len(reference_values) > MIN_MISSING_COUNT else limit


def select_values(numeric: Matrix, column_index: int) -> Vector:
    """Return a column's scaled values that are not null."""
    values: Vector = numeric[:, column_index].compress(numeric[:, numeric.shape[1] // 2 + column_index] == 0)
    return values


def _find_limit(values: Vector, fraud_values: Vector) -> float | None:
    """Return the largest value that is no outlier, or None if the column does not end abruptly."""
    if len(values) < MIN_ROW_COUNT:
        return None
    middle, inner, outer, end = np.quantile(values, [0.5, 0.8, 0.99, 0.999])
    # A column of few values, such as a month, can have its largest one in a fifth of the rows.
    unit = max(outer - inner, (outer - middle) / 3)
    # A number such as 20250301 can jump between the two highest quantiles.
    if min(end - outer, values.max() - end) > MAX_TAIL_RATIO * unit or end == values.min():
        return None
    start = np.quantile(values, 0.001)
    if (values >= end - (end - start) / 3).mean() < MIN_UPPER_SHARE:
        return None
    all_values = np.concatenate([values, fraud_values])
    limit = float(all_values[all_values <= end + OUTLIER_DISTANCE * unit].max())
    return limit if (fraud_values > limit).sum() <= MAX_OUTLIER_FRAUD_SHARE * len(fraud_values) else None


def _compute_mean_score(
    rows: Rows, column_index: int, value: float, compute_scores: Callable[[Rows], Vector]
) -> float:
    """Return the mean score of `rows` if all that are not null had `value` in this column."""
    numeric = rows.numeric.copy()
    numeric[numeric[:, numeric.shape[1] // 2 + column_index] == 0, column_index] = value
    return float(compute_scores(replace(rows, numeric=numeric)).mean())
