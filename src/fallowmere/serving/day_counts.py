"""Counts the days that a table's times cover, so that a few wrong times do not change the count."""

from collections.abc import Iterable

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

# The rows of one day span a little less than that.
_MIN_DAY_COUNT = 0.9
# A first or last date with this many times fewer rows than that of the median row holds wrong times.
_OUTLIER_RATIO = 20
# The rows are divided into this many blocks in order of time. The median block gives their usual rate.
_BLOCK_COUNT = 9
# A span that is longer than the usual rate explains has holes or wrong times. Weekends give 1.4.
_MAX_SPAN_RATIO = 1.5
_MAX_DAYS_PER_DATE = 31


def count_covered_days(day_batches: Iterable[NDArray[np.float64]]) -> float | None:
    """Return the days that times, in days and NaN for null, cover, or None if they cover less than one."""
    summaries = [_summarize_days(days[np.isfinite(days)]) for days in day_batches]
    if not any(map(len, summaries)):
        return None
    aggregations = [("day_min", "min"), ("day_max", "max"), ("day_count", "sum")]
    table = pa.concat_tables(summaries).group_by("date").aggregate(aggregations).sort_by("date")
    dates = table["date"].to_numpy()
    firsts, lasts, row_counts = (table[f"{name}_{function}"].to_numpy() for name, function in aggregations)

    median_count = np.quantile(row_counts, 0.5, weights=row_counts, method="inverted_cdf")
    indices = np.flatnonzero(row_counts * _OUTLIER_RATIO >= median_count)
    kept = slice(indices[0], indices[-1] + 1)
    dates, firsts, lasts, row_counts = dates[kept], firsts[kept], lasts[kept], row_counts[kept]

    # A date stands for its whole day, or for the week or month until the next one.
    has_only_dates = np.array_equal(lasts, dates)
    days_per_date = np.median(np.diff(dates)) if has_only_dates and len(dates) > 2 else 1
    days_per_date = min(days_per_date, _MAX_DAYS_PER_DATE)
    span = float(lasts[-1] - firsts[0] + has_only_dates * days_per_date)
    usual_day_count = _estimate_usual_day_count(dates, row_counts, days_per_date)
    day_count = span if span <= _MAX_SPAN_RATIO * usual_day_count else usual_day_count
    return day_count if day_count >= _MIN_DAY_COUNT else None


def _estimate_usual_day_count(
    dates: NDArray[np.float64], row_counts: NDArray[np.int64], days_per_date: float
) -> float:
    """Return the days that all rows would take at the rate of the median block."""
    totals = np.cumsum(row_counts)
    ranks, times = np.stack([totals - row_counts, totals], 1), np.stack([dates, dates + days_per_date], 1)
    bounds = np.interp(np.linspace(0, totals[-1], _BLOCK_COUNT + 1), ranks.ravel(), times.ravel())
    return _BLOCK_COUNT * float(np.median(np.diff(bounds)))


def _summarize_days(days: NDArray[np.float64]) -> pa.Table:
    table = pa.table({"date": np.floor(days), "day": days})
    return table.group_by("date").aggregate([("day", "min"), ("day", "max"), ("day", "count")])
