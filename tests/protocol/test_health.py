"""Slow banks, and aggregators that are slow, cut off or failing."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from fallowmere.codec.layout import Segment, UploadLayout
from fallowmere.protocol.cohorts import EXTENDED_ROUND_INTERVAL, CohortPlanner
from tests.protocol.script import PARENTS, POLICY, RUN, STEP_SECONDS, start_round

DENSE_LAYOUT = UploadLayout((Segment("update", 5_000_000, 1, 1.0),), rotation_seed=0)


def run_timed_rounds(script, work_seconds, round_count):
    """Return the banks and the duration of each round. A bank that misses its round abandons the work."""
    rounds = []
    for _ in range(round_count):
        started_at, start_times = script.now, {}
        while script.seal is None:
            for bank in script.get_assigned_banks():
                if script.now >= start_times.setdefault(bank, script.now) + work_seconds[bank] - 1e-6:
                    script.upload(bank)
            script.advance(STEP_SECONDS)
        rounds.append((script.commit(), script.now - started_at))
        for bank in start_times:
            script.get_core(bank).set_candidate(RUN, bank, 0, work_seconds[bank])
    return rounds


def test_slow_bank_contributes_to_extended_rounds_only():
    script = start_round("abs")
    rounds = run_timed_rounds(script, {"a": 1, "b": 1, "s": 2}, 2 * EXTENDED_ROUND_INTERVAL)
    assert [banks for banks, _ in rounds] == 2 * (["ab"] * (EXTENDED_ROUND_INTERVAL - 1) + ["abs"])
    assert max(seconds for banks, seconds in rounds[3:] if banks == "ab") < 1.15


def test_slow_bank_that_recovers_contributes_to_every_round():
    script = start_round("abs")
    run_timed_rounds(script, {"a": 1, "b": 1, "s": 2}, EXTENDED_ROUND_INTERVAL - 1)
    assert {banks for banks, _ in run_timed_rounds(script, dict.fromkeys("abs", 1), 6)[2:]} == {"abs"}


def test_no_round_waits_for_a_bank_that_fits_no_round():
    rounds = run_timed_rounds(start_round("abs"), {"a": 1, "b": 1, "s": 9}, 2 * EXTENDED_ROUND_INTERVAL)
    assert max(seconds for _, seconds in rounds) < 1.5


def test_slow_bank_is_selected_when_the_quorum_needs_it():
    script, work_seconds = start_round("abs"), {"a": 1, "b": 1, "s": 2}
    run_timed_rounds(script, work_seconds, 3)
    assert script.get_status().banks["s"].is_slow
    script.get_core("b").remove_candidate(RUN, "b")
    assert {banks for banks, _ in run_timed_rounds(script, work_seconds, 2)} == {"as"}


@pytest.mark.parametrize(
    ("slow_banks", "expected"), [("abc", [("left", False)]), ("a", []), ("abcdef", []), ("", [])]
)
def test_aggregator_is_suspended_only_if_it_is_later_than_the_others(slow_banks, expected):
    script = start_round("abc", "def", cohort_size=6, quorum=6)
    run_timed_rounds(script, {bank: 2 if bank in slow_banks else 0.2 for bank in "abcdef"}, 11)
    script.advance()
    assert script.suspensions == expected


def test_suspension_ends_if_the_banks_cannot_move():
    script = start_round("ab", "c")
    script.upload("abc")
    for _ in range(2):
        script.advance(0.2)
        script.machine.fail_sum("left", "connection refused", script.now)
    script.advance(1)
    assert script.seal is None
    assert script.cores["left"].suspension == "connection refused"
    script.advance(4.5)
    assert script.commit() == "abc"


def test_failed_sum_of_a_leaf_does_not_suspend_the_root():
    script = start_round("a", "bc", layout=DENSE_LAYOUT)
    script.upload("abc")
    script.advance()
    for failed_name, expected_names in (
        ("root", ["left", "right"]),
        ("left", ["left", "right"]),
        ("left", ["right"]),
    ):
        script.machine.fail_sum(failed_name, "no sum from left", script.now)
        script.advance()
        assert [request.aggregator for request in script.seal.requests] == expected_names
    assert script.get_status().live_aggregators == ("right", "root")


def test_slow_root_is_bypassed_for_sums_and_blobs():
    script = start_round("a", "bc", layout=DENSE_LAYOUT)
    script.run_round()
    script.advance()
    assert script.cores["left"].directive.parent == "root"
    script.upload("abc")
    script.advance(2.2)
    assert [request.aggregator for request in script.seal.requests] == ["left", "right"]
    assert (script.suspensions, script.cores["left"].directive.parent) == ([("root", True)], None)


def test_aggregator_that_reports_but_gets_no_directive_is_left_out():
    script = start_round("abc")
    script.connect("de", "right")
    script.connected = ["right"]
    for _ in range(4):
        script.send_report("left")
        script.advance()
    script.upload("de")
    script.advance()
    assert script.commit() == "de"


def test_aggregator_with_a_full_disk_gets_no_grant_until_it_recovers():
    script = start_round("ab", "cd", cohort_size=4)
    script.cores["left"].failure = "disk full"
    script.upload("cd")
    script.advance()
    assert (script.commit(), script.run_round()) == ("cd", "cd")
    assert script.get_status().suspended_aggregators == {"left": "disk full"}
    script.cores["left"].failure = None
    script.run_round()
    assert script.run_round() == "abcd"


def test_round_without_any_upload_is_topped_up():
    script = start_round("abcdef")
    run_timed_rounds(script, dict.fromkeys("abcdef", 0.2), 10)
    script.advance(1.9)
    assert len(script.get_assigned_banks()) == 3
    script.advance(0.3)
    assert script.get_assigned_banks() == "abcdef"


def test_aggregator_that_is_later_under_a_larger_load_is_not_suspended():
    script = start_round("abcdefgh", "ij", cohort_size=10, quorum=10)
    run_timed_rounds(script, dict.fromkeys("abcdefgh", 1) | dict.fromkeys("ij", 0.2), 15)
    assert script.suspensions == []


def test_top_up_avoids_the_aggregator_whose_banks_are_late():
    script = start_round("ab", "c")
    script.connect("defghijk", "left")
    script.connect("yz", "right")
    script.upload("c")
    script.advance(1.5)
    assert script.get_assigned_banks() == "abyz"


def test_failed_sum_of_the_only_aggregator_is_retried_after_a_delay():
    script = start_round()
    script.connected = ["left"]
    script.upload("abc")
    script.advance(1.8)
    script.machine.fail_sum("left", "connection refused", script.now)
    script.advance(STEP_SECONDS)
    assert script.seal is None
    script.advance()
    assert script.commit() == "abc"


@pytest.mark.parametrize(("slow_banks", "expected"), [("st", "ab"), ("stu", "abstu")])
def test_extended_round_waits_longer_only_for_many_slow_banks(slow_banks, expected):
    script = start_round("ab" + slow_banks, cohort_size=12)
    work_seconds = dict.fromkeys("ab", 1) | dict.fromkeys(slow_banks, 4)
    assert run_timed_rounds(script, work_seconds, EXTENDED_ROUND_INTERVAL)[-1][0] == expected


@pytest.mark.parametrize(("slowdown", "interval"), [(4, 16), (7, 16), (10, 32), (25, 64)])
def test_bank_that_fits_no_extended_round_is_merged_at_a_longer_interval(slowdown, interval):
    script = start_round("abs", timeout_seconds=120.0)
    rounds = run_timed_rounds(script, {"a": 0.5, "b": 0.5, "s": slowdown / 2}, 64)
    merged_rounds = [number for number, (banks, _) in enumerate(rounds, 1) if "s" in banks]
    assert merged_rounds == list(range(interval, 65, interval))


def test_very_slow_bank_is_not_busy_when_its_round_begins():
    script, work_seconds = start_round("abs", timeout_seconds=120.0), {"a": 0.5, "b": 0.5, "s": 5}
    run_timed_rounds(script, work_seconds, 22)
    for _ in range(9):
        script.advance(STEP_SECONDS)
        assert script.get_assigned_banks() == "ab"
        run_timed_rounds(script, work_seconds, 1)


def test_extended_round_waits_for_a_slow_bank_whose_time_varies():
    script = start_round("abs", timeout_seconds=120.0)
    run_timed_rounds(script, {"a": 1, "b": 1, "s": 3}, 15)
    assert run_timed_rounds(script, {"a": 1, "b": 1, "s": 5}, 1)[0][0] == "abs"


@pytest.mark.parametrize(("leaf_seconds", "expected_names"), [((1.2, 1.2), []), ((1.2, 4.0), ["right"])])
def test_leaves_are_not_suspended_for_the_time_that_a_large_view_takes_through_the_root(
    leaf_seconds, expected_names
):
    script = start_round("", layout=DENSE_LAYOUT, cohort_size=24, quorum=24)
    work_seconds = {}
    for name, banks, seconds in zip(
        PARENTS, ("abcdefgh", "ijklmnop", "qrstuvwx"), (*leaf_seconds, 0.5), strict=True
    ):
        script.connect(banks, name)
        work_seconds |= dict.fromkeys(banks, seconds)
    run_timed_rounds(script, work_seconds, 11)
    script.advance()
    assert [name for name, _ in script.suspensions] == expected_names


def test_slow_banks_of_a_large_consortium_get_as_many_turns_as_the_others():
    slow_banks, banks = [f"slow-{index}" for index in range(8)], [f"bank-{index}" for index in range(72)]
    planner = CohortPlanner(replace(POLICY, bank_count=80, cohort_size=8, quorum=5), random.Random(0), ())
    planner.quorum_durations.add_sample(1.0)
    for bank in (*banks, *slow_banks):
        planner.observe_bank(bank, 2.0 if bank in slow_banks else 1.0)
    counts = Counter()
    for round_number in range(1, 481):
        cohort = planner.select_first_banks(round_number, lambda bank: True)
        merged = [bank for bank in cohort if bank in banks or planner.get_wait_seconds(bank, round_number)]
        planner.observe_round(cohort, merged)
        assert len(merged) <= 10 or round_number <= 80
        counts.update(merged if round_number > 80 else ())
    assert min(counts[bank] for bank in slow_banks) >= 0.8 * min(counts[bank] for bank in banks)


@pytest.mark.xfail(
    strict=True, reason="Without spare banks, rounds would have to run at the slow bank's speed."
)
def test_slow_bank_of_a_small_consortium_is_merged_in_half_of_the_rounds():
    rounds = run_timed_rounds(start_round("abs"), {"a": 0.5, "b": 0.5, "s": 1.5}, 32)
    assert sum("s" in banks for banks, _ in rounds) >= 16


def test_pause_of_the_leader_does_not_make_the_second_aggregator_to_answer_lag():
    script = start_round("a", "bc", quorum=3)
    script.upload("a")
    script.advance()
    script.now += 1.0
    script.send_report("left")
    script.send_directive("right")
    script.send_report("right")
    assert script.get_status().contributed_count == 1


@pytest.mark.parametrize(
    ("bank_count", "lag_seconds", "is_used"), [(600, 2.5, False), (10_000, 2.5, True), (10_000, 3.5, False)]
)
def test_aggregator_may_lag_longer_in_a_large_consortium(bank_count, lag_seconds, is_used):
    script = start_round("a", "bc", quorum=3, bank_count=bank_count)
    script.upload("a")
    script.advance()
    for _ in range(round(lag_seconds / 0.25)):
        script.now += 0.25
        script.send_report("left")
        script.send_directive("right")
        script.send_report("right")
    assert script.get_status().contributed_count == is_used


@pytest.mark.parametrize(("was_on_time", "expected_miss_count"), [(False, 2), (True, 4)])
def test_bank_that_was_on_time_needs_more_misses_to_be_slow_if_there_are_spare_banks(
    was_on_time, expected_miss_count
):
    planner = CohortPlanner(replace(POLICY, bank_count=100, cohort_size=10), random.Random(0), ())
    planner.quorum_durations.add_sample(1.0)
    planner.observe_bank("a", 2.0)
    planner.observe_round("b" + "a" * was_on_time, "b" + "a" * was_on_time)
    for _ in range(expected_miss_count):
        assert (planner.is_slow("a"), planner.get_wait_seconds("a", 8)) == (False, 0)
        planner.observe_round("ab", "b")
    assert planner.is_slow("a")
    assert planner.get_wait_seconds("a", 8) > 0


@pytest.mark.parametrize(("host_count", "expected_count"), [(1, 10), (40, 2)])
def test_slow_banks_of_one_host_take_turns_if_there_are_other_hosts(host_count, expected_count):
    planner = CohortPlanner(replace(POLICY, bank_count=400, cohort_size=40), random.Random(0), ())
    planner.quorum_durations.add_sample(1.0)
    banks = [f"bank-{index}" for index in range(400)]
    slow_banks = banks[::40]
    for index, bank in enumerate(banks):
        planner.observe_bank(bank, 2.0 if bank in slow_banks else 1.0, 1 + index % host_count)
    for _ in range(2):
        planner.observe_round(slow_banks, ())
    selected_banks = set()
    for round_number in range(EXTENDED_ROUND_INTERVAL, 6 * EXTENDED_ROUND_INTERVAL, EXTENDED_ROUND_INTERVAL):
        upcoming_banks = set(filter(planner.is_slow, planner.list_upcoming_banks(round_number - 1)))
        cohort = set(filter(planner.is_slow, planner.select_first_banks(round_number, lambda bank: True)))
        assert len(cohort) == expected_count and cohort == upcoming_banks
        selected_banks |= cohort
    assert selected_banks == set(slow_banks)


def test_slow_first_rounds_do_not_lengthen_the_wait_for_a_straggler():
    policy = replace(POLICY, bank_count=100, cohort_size=10)
    planner, wait_seconds = CohortPlanner(policy, random.Random(0), ()), []
    for quorum_seconds in (4.0, 2.0, 2.0, 0.8):
        planner.quorum_durations.add_sample(quorum_seconds)
        planner.observe_bank("straggler", 1.1)
        planner.observe_round(["straggler"], ())
        wait_seconds.append(planner.get_wait_seconds("straggler", 5))
    assert wait_seconds[2:] == pytest.approx([1.2 * 1.1, 1.5 * 0.8])


def test_extended_round_takes_one_slow_bank_of_a_host_that_has_a_bank_in_the_cohort():
    planner = CohortPlanner(replace(POLICY, bank_count=100, cohort_size=40), random.Random(0), ())
    planner.quorum_durations.add_sample(1.0)
    slow_hosts = {"a": 1, "b": 1, "c": 100, "d": 100}
    for bank, host in slow_hosts.items():
        planner.observe_bank(bank, 2.0, host)
    for host in range(1, 41):
        planner.observe_bank(f"bank-{host}", 1.0, host)
    for _ in range(2):
        planner.observe_round(["bank-1", *slow_hosts], ["bank-1"])
    cohorts = [planner.select_first_banks(number, lambda bank: True) for number in (8, 16)]
    assert [sorted(filter(planner.is_slow, cohort)) for cohort in cohorts] == [list("acd"), list("bcd")]
