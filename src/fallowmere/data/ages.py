"""The age of a row, which is relative to the newest time of its table and never to a clock."""

from collections.abc import Iterable, Iterator

import numpy as np
from numpy.typing import NDArray

from fallowmere.data.columns import ColumnError, convert_precise_numbers
from fallowmere.data.tables import Batch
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


def read_newest_time(batches: Iterable[Batch], name: str) -> float:
    """Return `find_newest_time` of the column `name`, or raise `InputError` if its numbers are no seconds."""
    oldest, path = np.inf, None

    def iterate_times() -> Iterator[NDArray[np.float64]]:
        nonlocal oldest, path
        for batch in batches:
            yield (seconds := convert_times(batch, name))
            oldest, path = np.fmin.reduce(seconds[seconds > 0], initial=oldest), batch.path

    newest = find_newest_time(iterate_times())
    if 0 < newest - oldest < SECONDS_PER_DAY and newest < _MIN_UNIX_SECONDS:
        raise InputError(
            f"{path}, column {name!r}: as seconds, the values from {oldest:.10g} to {newest:.10g} span less "
            "than a day; write a date as 2024-03-31, not as a day number or as 20240331"
        )
    return newest


def find_newest_time(batches: Iterable[NDArray[np.float64]]) -> float:
    """Return the newest of the results of `convert_times` that is no outlier, or NaN if all are null.

    One mistyped year would otherwise make every label of the table look final.
    """
    row_counts, maximums = np.zeros(_DAY_COUNT, np.int64), np.full(_DAY_COUNT, -np.inf)
    for batch in batches:
        seconds = batch[~np.isnan(batch)]
        indices = (seconds.clip(0) / SECONDS_PER_DAY).astype(np.intp)
        np.add.at(row_counts, indices, 1)
        np.maximum.at(maximums, indices, seconds)
    days = np.flatnonzero(row_counts)
    if not len(days):
        return np.nan
    median, last = np.searchsorted(row_counts[days].cumsum() / row_counts.sum(), [0.5, 1 - _OUTLIER_SHARE])
    max_gap = max(_MIN_GAP_DAYS, _MIN_GAP_SHARE * (days[last] - days[median]))
    is_followed_by_gap = np.diff(days[last:], append=np.inf) > max_gap
    return float(maximums[days[last + is_followed_by_gap.argmax()]])


def compute_age_days(seconds: NDArray[np.float64], newest_time: float) -> NDArray[np.float32]:
    """Return the days from each of `seconds` to `newest_time`: at least 0, and infinite for NaN."""
    ages = ((newest_time - seconds) / SECONDS_PER_DAY).clip(0).astype(np.float32)
    return np.where(np.isnan(ages), np.float32(np.inf), ages)
