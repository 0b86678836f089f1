"""The age of a row, which is relative to the newest time of its table and never to a clock."""

from collections.abc import Iterable
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from fallowmere.data.formats.columns import ColumnError, convert_precise_numbers
from fallowmere.data.formats.tables import Batch
from fallowmere.errors import InputError

SECONDS_PER_DAY = 86_400
# Days from 1970 to 2200. Later times, such as 9999-12-31, are codes for null.
_DAY_COUNT = 84_006
# March 1973. A smaller number is no Unix time.
_MIN_UNIX_SECONDS = 10**8
# The first second of the year 10001. Larger numbers have another unit.
_MAX_SECONDS = 253_433_923_200
# Among the newest _OUTLIER_SHARE of the rows, one is an outlier if it follows the others by a gap of more
# than _MIN_GAP_DAYS, and of more than _MIN_GAP_SHARE of the time since the median.
_OUTLIER_SHARE, _MIN_GAP_DAYS, _MIN_GAP_SHARE = 0.01, 7, 0.1


def convert_times(batch: Batch, name: str) -> NDArray[np.float64]:
    """Return the column `name` in seconds, with NaN for null."""
    seconds = convert_precise_numbers(batch, name)
    if (is_invalid := np.isfinite(seconds) & (seconds > _MAX_SECONDS)).any():
        raise ColumnError(batch, name, int(is_invalid.argmax()), "a time or seconds, not a smaller unit")
    return np.where(np.isfinite(seconds) & (seconds < _DAY_COUNT * SECONDS_PER_DAY), seconds, np.nan)


class TimeSummary(msgspec.Struct, frozen=True, array_like=True):
    """Results of `convert_times`: the least positive one, and each day's maximum and number of rows."""

    oldest: float
    maximums: list[float]
    row_counts: list[int]


def summarize_times(seconds: NDArray[np.float64]) -> TimeSummary:
    """Return the summary of a result of `convert_times`."""
    seconds = seconds[~np.isnan(seconds)]
    oldest = float(np.min(seconds, initial=np.inf, where=seconds > 0))
    return _summarize_days(oldest, seconds, 1)


def merge_summaries(summaries: Iterable[TimeSummary]) -> TimeSummary:
    """Return the summary of all rows of `summaries`."""
    oldest, maximums, row_counts = np.inf, list[float](), list[int]()
    for summary in summaries:
        oldest = min(oldest, summary.oldest)
        maximums += summary.maximums
        row_counts += summary.row_counts
    return _summarize_days(oldest, np.array(maximums), np.array(row_counts, np.int64))


def _summarize_days(oldest: float, seconds: NDArray[np.float64], counts: ArrayLike) -> TimeSummary:
    days = _convert_to_days(seconds)
    days -= days.min(initial=_DAY_COUNT)
    row_counts = np.zeros(days.max(initial=0) + 1, np.int64)
    maximums = np.full(len(row_counts), -np.inf)
    np.add.at(row_counts, days, counts)
    np.maximum.at(maximums, days, seconds)
    return TimeSummary(oldest, maximums[row_counts > 0].tolist(), row_counts[row_counts > 0].tolist())


def _convert_to_days(seconds: NDArray[np.float64]) -> NDArray[np.intp]:
    return np.asarray(seconds.clip(0) / SECONDS_PER_DAY, np.intp)


def require_newest_time(summary: TimeSummary, path: Path, name: str) -> float:
    """Return `find_newest_time`, or raise `InputError` if the column `name` of `path` holds no seconds."""
    oldest, newest = summary.oldest, find_newest_time(summary)
    if 0 < newest - oldest < SECONDS_PER_DAY and newest < _MIN_UNIX_SECONDS:
        raise InputError(
            f"{path}, column {name!r}: as seconds, the values from {oldest:.10g} to {newest:.10g} span less "
            "than a day; write a date as 2024-03-31, not as a day number or as 20240331"
        )
    return newest


def find_newest_time(summary: TimeSummary) -> float:
    """Return the newest time that is no outlier, or NaN if all are null.

    One mistyped year would otherwise make every label of the table look final.
    """
    if not summary.maximums:
        return np.nan
    days, shares = _convert_to_days(np.array(summary.maximums)), np.cumsum(summary.row_counts)
    median, last = np.searchsorted(shares / shares[-1], [0.5, 1 - _OUTLIER_SHARE])
    max_gap = max(_MIN_GAP_DAYS, _MIN_GAP_SHARE * (days[last] - days[median]))
    is_followed_by_gap = np.diff(days[last:], append=np.inf) > max_gap
    return summary.maximums[int(last + is_followed_by_gap.argmax())]


def compute_age_days(seconds: NDArray[np.float64], newest_time: float) -> NDArray[np.float32]:
    """Return the days from each of `seconds` to `newest_time`: at least 0, and infinite for NaN."""
    ages = ((newest_time - seconds) / SECONDS_PER_DAY).clip(0).astype(np.float32)
    return np.where(np.isnan(ages), np.float32(np.inf), ages)
