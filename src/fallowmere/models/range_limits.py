"""Keeps a bank's scores from extrapolating in columns that grow with time, such as a timestamp or a counter.

Such a column ends abruptly at its largest training value, and every new row lies beyond that limit. Those
rows get a fixed value instead. It is the limit itself, unless the scores are low there, as they are if the
newest frauds have not been reported yet. Then it is the value at which the mean score stays the same.
A column that does not grow never exceeds its limit, so its scores do not change.

A cyclic column, such as the week of the year, has its newest values below a gap instead of at its end. If the
scores are low there and ordinary above the gap, where its oldest values are, a value in the gap counts as the
first one above it. An age can grow into a gap too, so the caller drops a gap that trusted rows confirm.
"""

from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple

import numpy as np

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
MAX_OLDEST_SCORE_RATIO = 4.0  # That of rows with final labels, if three quarters of all labels are missing.
MIN_MISSING_COUNT = 20
# A gap is this many times as wide as the steps between the distinct values beside it, and this share of the
# column's range. Each side has at least the last share of the rows.
MIN_GAP_STEP_RATIO, MIN_GAP_SHARE, MIN_SIDE_SHARE = 3.0, 0.05, 0.02
CANDIDATE_QUANTILES = np.linspace(0.1, 0.9, 17)


class ColumnEnds(NamedTuple):
    """The RANGE_LIMITS and RANGE_GAPS blocks, and the mean score at each column's lowest-scoring abrupt end.

    That score is relative to the mean of all rows. It is 1 for a column without an abrupt end or a gap.
    """

    limits: Vector
    gaps: Vector
    score_ratios: Vector


def apply_range_limits(rows: Rows, limits: Vector) -> Rows:
    """Return `rows` with substitutes for values beyond their limit. `limits` is the RANGE_LIMITS block."""
    bounds, substitutes = limits.reshape(2, -1)
    return _replace_intervals(rows, bounds, None, substitutes)


def apply_range_gaps(rows: Rows, gaps: Vector) -> Rows:
    """Return `rows` with substitutes for values within their gap. `gaps` is the RANGE_GAPS block."""
    return _replace_intervals(rows, *gaps.reshape(3, -1))


def _replace_intervals(rows: Rows, starts: Vector, ends: Vector | None, substitutes: Vector) -> Rows:
    numeric = rows.numeric.copy()
    values, null_indicators = numeric[:, : len(starts)], numeric[:, len(starts) :]
    is_replaced = (values > starts) & (null_indicators == 0)
    np.copyto(values, substitutes, where=is_replaced if ends is None else is_replaced & (values < ends))
    return replace(rows, numeric=numeric)


def fit_range_limits(
    legitimate: Rows, frauds: Rows, reference: Rows, compute_scores: Callable[[Rows], Vector]
) -> ColumnEnds:
    """Return the limits and the gaps of all numeric columns. The mean score of `reference` is right."""
    column_count = legitimate.numeric.shape[1] // 2
    limits, gaps = np.zeros((2, column_count), np.float32), np.zeros((3, column_count), np.float32)
    limits[0], score_ratios = NO_LIMIT, np.ones(column_count, np.float32)
    mean_score = float(compute_scores(reference).mean())

    def compute_score_ratio(index: int, value: float) -> float:
        return _compute_mean_score(reference, index, value, compute_scores) / (mean_score + 1e-30)

    for index in range(column_count):
        # Sorting once is faster than the partitions of each `quantile`.
        values = np.sort(select_values(legitimate.numeric, index))
        fraud_values = select_values(frauds.numeric, index)
        gap = _find_gap(values, fraud_values)
        if (
            gap
            and (score_ratio := compute_score_ratio(index, gap[0])) < LOW_END_SCORE_RATIO
            and LOW_END_SCORE_RATIO < compute_score_ratio(index, gap[1]) < MAX_OLDEST_SCORE_RATIO
        ):
            gaps[:, index] = gap[0] + ROUNDING_MARGIN, gap[1] - ROUNDING_MARGIN, gap[1]
            score_ratios[index] = score_ratio
        if (limit := _find_limit(values, fraud_values)) is None:
            continue
        substitute, score_ratio = limit, compute_score_ratio(index, limit)
        if score_ratio < MIN_SCORE_RATIO:
            candidates = np.quantile(values, CANDIDATE_QUANTILES)
            ratios = [compute_score_ratio(index, value) for value in candidates]
            substitute = candidates[np.abs(np.subtract(ratios, 1)).argmin()]
            limit = _limit_to_reference(limit, values, select_values(reference.numeric, index))
        limits[:, index] = limit + ROUNDING_MARGIN, substitute
        score_ratios[index] = min(score_ratios[index], score_ratio)
    return ColumnEnds(limits.ravel(), gaps.ravel(), score_ratios)


def _find_gap(values: Vector, fraud_values: Vector) -> tuple[float, float] | None:
    """Return the neighbors of the widest gap in the sorted `values`, or None if it is ordinary."""
    margin = round(MIN_SIDE_SHARE * len(values))
    if len(values) < MIN_ROW_COUNT:
        return None
    inner = values[margin:-margin]
    index = int(np.diff(inner).argmax())
    start, end = float(inner[index]), float(inner[index + 1])
    below, above = values.searchsorted(start), values.searchsorted(end, "right")
    # A single value beside a gap is a flag or a code, such as a zero among positive amounts.
    if below == 0 or above == len(values) or ((fraud_values > start) & (fraud_values < end)).any():
        return None
    step = max(start - values[below - 1], values[above] - end)
    is_wide = end - start > max(MIN_GAP_STEP_RATIO * step, MIN_GAP_SHARE * (inner[-1] - inner[0]))
    return (start, end) if is_wide else None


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
