"""The page of an overview, without a cluster."""

from collections import Counter

import pytest

from fallowmere.monitoring.overview import History, Overview, RoundPoint
from fallowmere.monitoring.page import render_page
from tests.support.bundles import create_run


def render_history(history):
    overview = Overview(
        run=create_run(),
        is_live=True,
        progress="",
        history=history,
        servers=[],
        refusals={},
        budget_bytes=0,
        bytes_by_bank={},
    )
    return render_page(overview)


def test_bank_that_joined_after_the_start_is_counted_and_listed():
    page = render_history(History(participation=Counter({"late-bank": 3})))
    assert "3 banks." in page
    assert "<td>late-bank</td>" in page


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize(
    ("times", "expected_labels"), [([0, 900, 900.2], ["0.3", "1000"]), ([0, 0.5, 0.4], ["0.3"]), ([5, 5], [])]
)
def test_round_times_are_legible_after_a_long_wait_or_a_clock_step(times, expected_labels):
    page = render_history(History([RoundPoint(index, time, 0, 2, 2, {}) for index, time in enumerate(times)]))
    plot = page.split('aria-label="Round time and aborts"')[1].split("</section>")[0]
    assert all(f">{label}</text>" in plot for label in ["seconds", *expected_labels])
