"""The number of days of a table, from which `evaluate --alerts-per-day` gets its threshold."""

import numpy as np
import pytest

from fallowmere.serving.day_counts import count_covered_days

FIRST_DAY = 20_000
TIMES = FIRST_DAY + 30 * np.random.default_rng(0).random(60_000)


def count_days(days):
    return count_covered_days(np.array_split(np.asarray(days, np.float64), 3))


@pytest.mark.parametrize("convert_times", [np.asarray, np.floor])
@pytest.mark.parametrize(
    "wrong_times",
    [[], [np.nan], [0], [FIRST_DAY + 36 * 365], [FIRST_DAY - 3.5], [FIRST_DAY + 45.5, -25_000]],
)
def test_wrong_times_change_no_count(convert_times, wrong_times):
    assert count_days([*convert_times(TIMES), *wrong_times]) == pytest.approx(30, abs=0.01)


def test_weekends_count_and_months_without_rows_do_not():
    assert count_days(TIMES[(TIMES - FIRST_DAY) % 7 < 5]) == pytest.approx(30, abs=0.01)
    assert count_days([*TIMES, *(TIMES + 365)]) == pytest.approx(60, rel=0.02)


@pytest.mark.parametrize("seed", range(20))
def test_sparse_rows_cover_their_whole_span(seed):
    times = FIRST_DAY + 365 * np.random.default_rng(seed).random(100)
    assert count_days(times) == pytest.approx(np.ptp(times))
    assert count_days([*times, 0]) == pytest.approx(365, rel=0.35)


@pytest.mark.parametrize(
    "other_times",
    [
        np.zeros(1000),
        TIMES[:3600] - 365,
        FIRST_DAY - np.random.default_rng(1).exponential(30, 600),
    ],
)
def test_many_distant_times_change_no_daily_rate(other_times):
    times = [*TIMES, *other_times]
    assert len(times) / count_days(times) == pytest.approx(2000, rel=0.03)


@pytest.mark.parametrize("interval", [7, 30])
def test_date_of_a_week_or_a_month_stands_for_all_of_it(interval):
    assert count_days(FIRST_DAY + interval * np.arange(12).repeat(100)) == 12 * interval


@pytest.mark.parametrize("times", [[], [np.nan], FIRST_DAY + TIMES % 0.5, [*(FIRST_DAY + TIMES % 0.5), 0]])
def test_less_than_a_day_has_no_count(times):
    assert count_days(times) is None
