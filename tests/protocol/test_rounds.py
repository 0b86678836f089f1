"""Scenarios of the leader and two aggregators. Unless stated: cohort 3, quorum 2, timeout 10 s."""

import string

import pytest
from msgspec.structs import replace

from fallowmere.errors import InputError
from fallowmere.protocol.bank_messages import PendingUpload
from fallowmere.protocol.leaf import Leaf
from fallowmere.protocol.ledger import Ledger
from fallowmere.protocol.ranking import (
    ARRIVAL_GAP_SECONDS,
    CATCH_UP_INTERVAL,
    SLOW_MISSED_COUNT,
    DeliveryRate,
)
from fallowmere.protocol.refusals import RefusalError
from tests.protocol.script import LAYOUT, POLICY, Script


def start_round(left="abc", right="", **policy_changes):
    script = Script(**policy_changes)
    script.poll(left, "left")
    script.poll(right, "right")
    script.advance()
    return script


def test_no_bank_is_assigned_until_a_quorum_is_possible():
    script = start_round("a")
    script.advance(30)
    assert (script.get_assigned_banks(), script.leader.attempt) == ("", 0)
    script.poll("b", "right")
    assert script.run_round() == "ab"


def test_straggler_gets_a_grace_period_and_no_more():
    script = start_round()
    script.advance(4)
    script.upload("ab")
    script.advance(0.8)
    assert script.seal is None
    script.advance(0.4)
    assert script.commit() == "ab"


def test_straggler_within_the_grace_period_is_merged():
    script = start_round()
    script.advance(4)
    script.upload("ab")
    script.advance(0.8)
    script.upload("c")
    script.advance(0.05)
    assert script.commit() == "abc"


def test_retry_reuses_the_contribution_of_an_aborted_attempt():
    script = start_round("ab")
    script.upload("a")
    script.advance(11)
    assert (script.leader.attempt, script.seal) == (1, None)
    script.upload("b")
    script.advance()
    assert (script.commit(), script.upload_log, script.head.attempt) == ("ab", "ab", 1)


def test_contribution_past_the_staleness_limit_needs_a_new_upload():
    script = start_round("ab")
    script.upload("a")
    script.advance(21)
    assert script.leader.attempt == 2
    script.upload("b")
    script.advance(2)
    assert script.seal is None
    script.upload("a")
    script.advance()
    assert script.seal.contributions[0].attempt == 2
    assert (script.commit(), script.upload_log) == ("ab", "aba")


def test_silence_short_of_the_quorum_tops_up_the_cohort_without_an_abort():
    script = start_round("abc")
    script.poll("de")
    script.upload("a")
    script.advance(0.8)
    assert script.get_assigned_banks() == "bc"
    script.advance(0.5)
    script.upload("de")
    script.advance()
    assert (script.commit(), script.head.attempt) == ("ade", 0)


def test_every_bank_is_selected_in_turn():
    script = start_round("abcd", "efg")
    cohorts = [script.run_round() for _ in range(20)]
    for index in range(18):
        assert set("".join(cohorts[index : index + 3])) == set("abcdefg")


def finish_first_round(upload_seconds):
    """Banks a to c contribute, and one upload takes `upload_seconds` of the budget."""
    script = start_round(budget_bytes=100 * LAYOUT.payload_size, window_seconds=100 * upload_seconds)
    assert script.run_round() == "abc"
    return script


def test_bank_is_not_selected_again_while_others_are_connecting():
    script = finish_first_round(upload_seconds=60)
    for bank in "def":
        script.advance(0.1 if bank == "d" else 0.8 * ARRIVAL_GAP_SECONDS)
        assert script.get_assigned_banks() == ""
        script.poll(bank)
    assert script.run_round() == "def"


def test_bank_is_selected_again_once_no_more_connect():
    script = finish_first_round(upload_seconds=60)
    script.poll("d")
    script.advance(ARRIVAL_GAP_SECONDS + 0.1)
    assigned = script.get_assigned_banks()
    assert len(assigned) == 3 and "d" in assigned


def test_round_does_not_wait_for_more_banks_where_wall_time_exceeds_budget_time():
    script = finish_first_round(upload_seconds=0.1)
    script.poll("d")
    script.advance(0.1)
    assert len(script.get_assigned_banks()) == 3


def test_new_leader_does_not_take_known_banks_for_arrivals():
    script = finish_first_round(upload_seconds=60)
    script.elect_leader()
    script.advance(0.1)
    assert script.get_assigned_banks() == "abc"


def list_selection_counts(script, delivered_shares):
    """Run one round for each of `delivered_shares`; the other selected banks drop out and return."""
    counts = []
    for share in delivered_shares:
        script.advance()
        banks = script.get_assigned_banks()
        counts.append(len(banks))
        script.upload(banks[: round(share * len(banks))])
        script.advance(0.5)
        script.commit()
    return counts


@pytest.mark.parametrize(("share", "expected_count"), [(1, 12), (0.75, 16), (0.25, 20)])
def test_selection_makes_up_for_dropout_within_a_limit_and_only_while_it_lasts(share, expected_count):
    script = start_round(string.ascii_lowercase, cohort_size=12)
    counts = list_selection_counts(script, [share] * 15 + [1] * 15)
    assert (counts[0], counts[14], max(counts), counts[-1]) == (12, expected_count, expected_count, 12)


def test_selection_does_not_make_up_for_dropout_where_budget_time_exceeds_wall_time():
    script = start_round(string.ascii_lowercase, cohort_size=12, budget_bytes=20 * LAYOUT.payload_size)
    assert list_selection_counts(script, [0.75] * 10) == [12] * 10


@pytest.mark.parametrize(("cohort_size", "expected_count"), [(1, 1), (4, 6), (30, 50), (1000, 1024)])
def test_selection_count_is_limited(cohort_size, expected_count):
    delivery_rate = DeliveryRate(Ledger(POLICY))
    for _ in range(20):
        delivery_rate.observe_round(selected_count=10, merged_count=1)
    assert delivery_rate.compute_selection_count(cohort_size) == expected_count


def test_top_up_does_not_wait_for_banks_that_are_still_connecting():
    script = finish_first_round(upload_seconds=60)
    script.poll("def")
    script.advance()
    script.upload("d")
    script.advance(0.7)
    script.poll("g")
    script.advance(0.5)
    assert len(set(script.get_assigned_banks()) & set("abc")) == 1


def test_bank_with_a_finished_payload_is_selected_first():
    script = Script()
    script.poll("abcdefg")
    script.poll("h", pending=PendingUpload(1, "0" * 64))
    assert "h" in script.run_round()


def test_only_a_catch_up_round_selects_and_awaits_a_slow_bank():
    script = Script()
    script.poll("ab")
    script.poll("s", missed_count=SLOW_MISSED_COUNT, work_seconds=4.0)
    assert {script.run_round() for _ in range(CATCH_UP_INTERVAL - 1)} == {"ab"}
    script.advance()
    script.upload("ab")
    script.advance(4)
    script.upload("s")
    script.advance()
    assert script.commit() == "abs"


def test_slow_bank_is_selected_when_the_quorum_needs_it():
    script = Script()
    script.poll("a")
    script.poll("s", missed_count=SLOW_MISSED_COUNT)
    assert script.run_round() == "as"


@pytest.mark.parametrize("uploaded", ["a", "abc"], ids=["collecting", "sealed"])
def test_new_leader_merges_held_contributions_without_a_second_upload(uploaded):
    script = start_round("ab", "c")
    script.upload(uploaded)
    script.advance()
    script.elect_leader()
    assert (script.run_round(), script.upload_log) == ("abc", "abc")


def test_new_leader_waits_for_the_aggregator_that_holds_a_contribution():
    script = start_round("a", "bc")
    script.upload("a")
    script.poll("a", "right")
    script.connected = ["right"]
    script.elect_leader()
    script.advance(1)
    assert script.get_assigned_banks() == "bc"
    script.connected = ["left", "right"]
    assert (script.run_round(), script.upload_log) == ("abc", "abc")


def test_bank_that_changes_aggregator_after_its_upload_gets_no_second_grant():
    script = start_round("a", "b")
    script.advance(3)
    script.upload("a")
    script.poll("a", "right")
    script.connected = ["right"]
    script.advance(1)
    assert script.get_assigned_banks() == "b"


def test_banks_that_leave_a_live_aggregator_are_granted_again_without_an_abort():
    script = start_round("abc")
    script.poll("abc", "right")
    script.advance(0.6)
    assert (script.run_round(), script.head.attempt) == ("abc", 0)


def test_new_leader_continues_the_open_attempt():
    script = start_round()
    script.advance(11)
    script.elect_leader()
    assert script.leader.attempt == 1


def test_aggregator_lost_after_the_seal_costs_an_upload_but_no_abort():
    script = start_round("a", "b")
    script.advance(3)
    script.upload("ab")
    script.advance()
    assert script.seal is not None
    script.connected = ["right"]
    script.leader.lose_link("left")
    script.poll("a", "right")
    assert (script.run_round(), script.upload_log, script.head.attempt) == ("ab", "aba", 0)


def test_restarted_aggregator_unseals_the_round():
    script = start_round("a", "b")
    script.upload("ab")
    script.advance()
    script.leaves["left"] = Leaf(script.policy, "left again")
    script.advance()
    assert script.seal is None


def test_budget_paces_rounds_across_aggregators_and_leaders():
    script = start_round("ab", bank_count=2, budget_bytes=int(2.5 * LAYOUT.payload_size))
    assert script.run_round() == "ab"
    script.poll("ab", "right")
    assert script.run_round() == "ab"
    script.advance(1)
    script.elect_leader()
    script.poll("ab", "left")
    script.advance(95)
    assert (script.get_assigned_banks(), script.leader.attempt) == ("", 0)
    script.advance(8)
    assert script.get_assigned_banks() == "ab"


def test_budget_below_one_upload_is_an_error():
    with pytest.raises(InputError, match=r"budget\.limit_bytes is 110000"):
        Script(budget_bytes=110_000)


@pytest.mark.parametrize("changes", [{"round": 0}, {"state": "another state"}])
def test_aggregator_on_an_abandoned_history_is_refused(changes):
    script = start_round()
    script.run_round()
    script.advance()
    script.head = replace(script.head, **changes)
    script.elect_leader()
    with pytest.raises(RefusalError, match="not in this history"):
        script.advance()


def test_aggregator_whose_sums_keep_failing_is_suspended_until_its_banks_can_leave():
    script = start_round("ab", "c", timeout_seconds=100.0)
    script.upload("abc")
    for suspension_seconds in (0, 2, 4):
        script.advance(suspension_seconds + 0.2)
        script.leader.fail_sum("left", script.now)
        script.seal = None
    script.advance(20)
    assert script.seal is None
    assert script.leaves["left"].directive.is_suspended
    script.poll("ab", "right")
    assert script.run_round() == "abc"
