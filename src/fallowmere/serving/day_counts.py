"""Counts the days that a table's times cover, so that a few wrong times do not change the count."""

from collections.abc import Iterable

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

# The rows of one day span a little less than that.
_MIN_DAY_COUNT = 0.9
# Random arrivals leave a gap of this many mean intervals with a probability of 2e-9.
_GAP_INTERVAL_COUNT = 20
# A period with this many times fewer rows than that of the median row holds wrong times.
_OUTLIER_RATIO = 20
# Weekends and holidays count as days. A longer time without rows does not.
_MAX_COUNTED_GAP_DAYS = 7


def count_covered_days(day_batches: Iterable[NDArray[np.float64]]) -> float | None:
    """Return the days that times, in days and NaN for null, cover, or None if they cover less than one."""
    summaries = [_summarize_days(days[np.isfinite(days)]) for days in day_batches]
    if not any(map(len, summaries)):
        return None
    aggregations = [("day_min", "min"), ("day_max", "max"), ("day_count", "sum")]
    table = pa.concat_tables(summaries).group_by("date").aggregate(aggregations).sort_by("date")
    dates = table["date"].to_numpy()
    firsts, lasts, row_counts = (table[f"{name}_{function}"].to_numpy() for name, function in aggregations)

    lower, upper = np.quantile(dates, [0.25, 0.75], weights=row_counts, method="inverted_cdf")
    max_gap = max(1, _GAP_INTERVAL_COUNT * 2 * (upper - lower) / row_counts.sum())
    periods = np.cumsum(np.diff(dates, prepend=dates[0]) > max_gap)
    period_sizes = np.bincount(periods, row_counts)[periods]
    median_size = np.quantile(period_sizes, 0.5, weights=row_counts, method="inverted_cdf")
    is_kept = period_sizes * _OUTLIER_RATIO >= median_size
    dates, firsts, lasts = dates[is_kept], firsts[is_kept], lasts[is_kept]

    # A date stands for its whole day.
    lasts = lasts + np.array_equal(lasts, dates)
    gaps = firsts[1:] - lasts[:-1]
    day_count = float(lasts[-1] - firsts[0] - gaps[gaps > max(max_gap, _MAX_COUNTED_GAP_DAYS)].sum())
    return day_count if day_count >= _MIN_DAY_COUNT else None


def _summarize_days(days: NDArray[np.float64]) -> pa.Table:
    table = pa.table({"date": np.floor(days), "day": days})
    return table.group_by("date").aggregate([("day", "min"), ("day", "max"), ("day", "count")])
