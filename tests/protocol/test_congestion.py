"""Aggregators that are late because of their load, and rounds on full links."""

import pytest

from fallowmere.protocol.deadlines import CollectionTimer
from fallowmere.protocol.membership import SUSPENSION_RESET_SECONDS, SUSPENSIONS_SECONDS, Latency
from fallowmere.protocol.routing import rank_aggregators
from tests.protocol.script import STEP_SECONDS, start_round
from tests.protocol.test_health import DENSE_LAYOUT, run_timed_rounds
from tests.protocol.test_lasting_faults import start_delayed_round


def list_late_aggregators(left_seconds, round_starts):
    membership = start_round("a", "b").leader.scheduler.membership
    latencies = {"left": Latency(left_seconds, 24), "right": Latency(0.6, 24), "root": Latency(0.6, 24)}
    return [
        name for start in round_starts for name in membership.record_latencies(latencies, start, start + 2)
    ]


def test_one_delay_that_four_runs_see_suspends_no_aggregator():
    assert list_late_aggregators(5.0, [1.0, 1.3, 1.6, 1.9]) == []
    assert list_late_aggregators(5.0, [1.0, 3.0, 5.0]) == ["left"]


def test_aggregator_is_not_suspended_if_the_others_would_be_as_late_with_its_banks():
    assert list_late_aggregators(1.2, range(1, 20, 2)) == []


def test_aggregator_is_not_suspended_because_half_of_its_banks_miss_the_rounds():
    script = start_round("abcde", "fghij", cohort_size=10, quorum=6)
    run_timed_rounds(script, dict.fromkeys("abc", 200) | dict.fromkeys("defghij", 0.5), 15)
    assert script.suspensions == []


def test_suspension_grows_only_if_the_fault_returns_soon_after_it():
    scheduler = start_round().leader.scheduler
    suspension = scheduler.membership.members["left"].suspension
    first_seconds, second_seconds, _ = SUSPENSIONS_SECONDS
    late_time = 100 + SUSPENSION_RESET_SECONDS
    for now, expected_end in (
        (1, 1 + first_seconds),
        (2, 1 + first_seconds),
        (20, 20 + second_seconds),
        (late_time, late_time + first_seconds),
    ):
        scheduler.suspend_aggregator("left", "late", now)
        assert suspension.ends_at == expected_end


def test_aggregator_is_not_suspended_while_its_directives_queue_behind_large_uploads():
    script = start_delayed_round("abcdefgh", "i", layout=DENSE_LAYOUT, cohort_size=9, quorum=9)
    script.delay_seconds = 1.0
    script.advance(7)
    script.upload("abcdefghi")
    script.delay_seconds = 0.0
    script.advance(1.5)
    assert (script.suspensions, script.commit()) == ([], "abcdefghi")


@pytest.mark.parametrize(("round_seconds", "expected_count"), [(0.2, 0), (3.0, 2)])
def test_aggregator_may_lag_by_the_time_that_rounds_take(round_seconds, expected_count):
    script = start_delayed_round("ab", "c", quorum=3)
    run_timed_rounds(script, dict.fromkeys("abc", round_seconds), 2)
    script.advance()
    script.upload("ab")
    script.delay_seconds = 2.0
    script.advance(1.5)
    assert script.get_status().contributed_count == expected_count


def test_batch_of_a_distant_aggregator_is_awaited_for_its_round_trip():
    script = start_delayed_round("", "")
    script.connected, script.delay_seconds = ["left"], 2.5
    script.advance(3)
    script.connect("abc")
    script.advance(3)
    script.cores["left"].collectors["run"].has_cutoff = lambda: (
        script.cores["left"].directive.runs["run"].is_closing
    )
    script.upload("ab")
    while script.seal is None:
        script.advance(STEP_SECONDS)
    assert script.cores["left"].collectors["run"].batch is not None


def test_cutoff_lets_a_full_link_deliver_a_whole_cohort():
    timer, count = CollectionTimer(0.0, has_spare_banks=True), 0
    while count + 1 <= timer.get_cutoff(100 - count):
        count += 1
        timer.observe_count(count, 36, float(count))
    assert count >= 60


def test_banks_of_a_lost_aggregator_move_to_both_others():
    round_trips = {"west": 0.015, "central": 0.045, "east": 0.075, "overseas": 0.2}
    orders = [rank_aggregators(f"bank-{index}", round_trips, {}) for index in range(300)]
    assert {(order[0], order[3]) for order in orders} == {("west", "overseas")}
    assert 120 < sum(order[1] == "east" for order in orders) < 180


@pytest.mark.xfail(strict=True, reason="Every round would have to wait for its most distant bank.")
def test_banks_that_are_a_little_later_get_an_equal_share_if_there_are_spare_banks():
    near_banks, far_banks = "abcdefghijklmnopqr", "stuvwxyz"
    script = start_round(near_banks + far_banks, cohort_size=10, quorum=6)
    work_seconds = dict.fromkeys(near_banks, 0.5) | dict.fromkeys(far_banks, 0.7)
    merged = "".join(banks for banks, _ in run_timed_rounds(script, work_seconds, 30))
    far_share = sum(map(merged.count, far_banks)) / len(merged)
    assert far_share >= 0.95 * len(far_banks) / len(work_seconds)
