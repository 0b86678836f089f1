"""Scenarios of the leader and its aggregators. Unless stated: cohort 3, quorum 2, timeout 10 s."""

import random
import string
from collections import Counter

import pytest
from msgspec.structs import replace

from fallowmere.protocol.aggregator import AggregatorCore
from fallowmere.protocol.cohorts import CohortPlanner
from fallowmere.protocol.messages import Query
from fallowmere.protocol.refusals import RefusalError
from fallowmere.protocol.settings import is_final_round
from fallowmere.protocol.status import Participation
from tests.protocol.script import LAYOUT, POLICY, RUN, get_serial, start_round


def test_no_bank_is_assigned_until_a_quorum_is_possible():
    script = start_round("a")
    script.advance(30)
    assert (script.get_assigned_banks(), script.machine.attempt) == ("", 0)
    script.connect("b", "right")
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
    assert (script.machine.attempt, script.seal) == (1, None)
    script.upload("b")
    script.advance()
    assert (script.commit(), script.upload_log, script.head.attempt) == ("ab", "ab", 1)


def test_contribution_past_the_staleness_limit_needs_a_new_upload():
    script = start_round("ab")
    script.upload("a")
    script.advance(21)
    assert script.machine.attempt == 2
    script.upload("b")
    script.advance(2)
    assert script.seal is None
    script.upload("a")
    script.advance()
    assert script.seal.contributions[0].attempt == 2
    assert (script.commit(), script.upload_log) == ("ab", "aba")


def test_silence_short_of_the_quorum_tops_up_the_cohort_without_an_abort():
    script = start_round("abc")
    script.connect("de")
    script.upload("a")
    script.advance(0.8)
    assert script.get_assigned_banks() == "bc"
    script.advance(0.5)
    script.upload("de")
    script.advance()
    assert (script.commit(), script.head.attempt) == ("ade", 0)


def test_selection_does_not_depend_on_which_aggregator_reports_first():
    banks = string.ascii_letters[:40]
    script = start_round(banks[:20], banks[20:], bank_count=40, cohort_size=30, quorum=18)
    counts = Counter()
    for _ in range(100):
        counts.update(script.run_round())
        script.connected = ["left"]
        script.advance(0.1)
        script.connected = ["left", "right"]
    assert len(counts) == 40
    assert min(counts.values()) >= 70 and max(counts.values()) <= 80


def test_commit_carries_the_grants_of_the_next_round():
    script = start_round("ab", "c")
    script.run_round()
    entry_count = len(script.entries)
    for _ in range(5):
        for name in script.connected:
            script.send_directive(name)
        script.upload("abc")
        script.advance(0.05)
        assert script.commit() == "abc"
    assert len(script.entries) == entry_count + 5


def test_abstentions_do_not_fill_the_quorum():
    script = start_round("abc", "def", cohort_size=6, quorum=4)
    for bank in "bcdef":
        script.get_core(bank).decline(RUN, bank)
    script.upload("a")
    script.advance(9)
    assert (script.seal, script.get_assigned_banks()) == (None, "")
    script.advance(2)
    assert (script.machine.attempt, script.get_assigned_banks()) == (1, "bcdef")


def test_round_does_not_wait_for_a_bank_that_abstains():
    script = start_round()
    script.advance(4)
    script.get_core("c").decline(RUN, "c")
    script.upload("ab")
    script.advance(0.05)
    assert (script.commit(), script.run_round()) == ("ab", "abc")


def test_skipped_round_merges_no_bank():
    script = start_round()
    offer = script.create_offer("a")
    script.upload("abc")
    script.advance()
    script.commit(is_applied=False)
    assert not script.head.includes("a", offer.digest)
    assert script.get_status().banks["a"].last_merged_round is None


@pytest.mark.parametrize(
    ("round_count", "converged_round", "expected_round"),
    [(None, None, 150), (None, 40, 40), (None, 400, 400), (None, 5000, 1000), (7, None, 7), (90, 40, 90)],
)
def test_run_ends_at_its_round_count_or_else_at_convergence(round_count, converged_round, expected_round):
    def is_final(number):
        metrics = {} if converged_round is None else {"converged": float(number >= converged_round)}
        return is_final_round(round_count, number, metrics)

    assert next(filter(is_final, range(10_000))) == expected_round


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


@pytest.mark.parametrize(("cohort_size", "expected_count"), [(1, 1), (4, 6), (30, 50), (1000, 1024)])
def test_selection_count_is_limited(cohort_size, expected_count):
    planner = CohortPlanner(replace(POLICY, cohort_size=cohort_size), random.Random(0), ())
    for _ in range(20):
        planner.observe_round("abcdefghij", merged_banks="a")
    assert planner.selection_count == expected_count


@pytest.mark.parametrize(("bank_count", "is_awaited"), [(3, True), (30, False)])
def test_evaluation_awaits_a_slow_bank_unless_there_are_spare_banks(bank_count, is_awaited):
    planner = CohortPlanner(replace(POLICY, bank_count=bank_count), random.Random(0), "abc")
    planner.quorum_durations.add_sample(0.1)
    for bank, work_seconds in zip("abc", (0.1, 0.1, 0.4), strict=True):
        planner.observe_bank(bank, work_seconds)
    for _ in range(2):
        planner.observe_round("abc", merged_banks="ab")
    assert "c" not in planner.select_first_banks(3, lambda bank: True)
    planner.model_count = 6
    assert ("c" in planner.select_first_banks(4, lambda bank: True)) == is_awaited
    assert (planner.get_wait_seconds("c", 4) >= 6 * 0.4) == is_awaited


def create_boosting_planner(work_seconds):
    """Return the planner of a mixture round, after fast rounds that `c` missed with these `work_seconds`."""
    planner = CohortPlanner(replace(POLICY, bank_count=3, timeout_seconds=120), random.Random(0), "abc")
    planner.quorum_durations.add_sample(0.02)
    for seconds in work_seconds:
        planner.observe_bank("c", seconds)
        planner.observe_round("abc", merged_banks="ab")
    planner.model_count = 5
    return planner


@pytest.mark.parametrize(
    "work_seconds", [(), (0.06, 0.07) * 3, (0.2, 0.3) * 3], ids=["fast", "slow", "very slow"]
)
def test_mixture_round_awaits_a_large_bank_however_short_the_earlier_rounds_were(work_seconds):
    planner = create_boosting_planner(work_seconds)
    assert not planner.find_replaced_banks(["c"], 2)
    assert "c" in planner.select_first_banks(7, lambda bank: True)
    assert planner.get_wait_seconds("c", 7) >= 10


def test_evaluation_awaits_a_paused_bank_for_long_at_most_once():
    assert create_boosting_planner([0.02] * 6).get_wait_seconds("c", 7) < 1
    planner = create_boosting_planner([0.02])
    planner.observe_round("abc", merged_banks="ab")
    assert planner.get_wait_seconds("c", 3) < 1
    planner.observe_bank("c", 2.0)
    assert planner.get_wait_seconds("c", 3) >= 10


def test_top_up_prefers_a_bank_that_may_have_a_payload():
    script = start_round("ab", "c")
    script.connect("defghijk", "right")
    script.connect("ab", "right")
    assert script.run_round() == "abc"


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
    script.connect("a", "right")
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
    script.connect("a", "right", is_silent=True)
    script.connected = ["right"]
    script.advance(0.5)
    assert script.get_assigned_banks() == "b"


@pytest.mark.parametrize("is_silent", [False, True])
def test_banks_that_leave_a_live_aggregator_are_granted_again_without_an_abort(is_silent):
    script = start_round("abc")
    script.connect("abc", "right", is_silent=is_silent)
    script.advance(0.6)
    assert (script.run_round(), script.head.attempt) == ("abc", 0)


def test_new_leader_continues_the_open_attempt():
    script = start_round()
    script.advance(11)
    script.elect_leader()
    assert script.machine.attempt == 1


def test_aggregator_lost_after_the_seal_costs_an_upload_but_no_abort():
    script = start_round("a", "b")
    script.advance(3)
    script.upload("ab")
    script.advance()
    assert script.seal is not None
    script.connected = ["right"]
    script.leader.scheduler.membership.mark_down("left")
    script.connect("a", "right")
    assert (script.run_round(), script.upload_log, script.head.attempt) == ("ab", "aba", 0)


def test_restarted_aggregator_unseals_the_round():
    script = start_round("a", "b")
    script.upload("ab")
    script.advance()
    script.cores["left"] = AggregatorCore(script.budget, "left again")
    script.advance()
    assert script.seal is None


def test_budget_paces_rounds_across_aggregators_and_leaders():
    script = start_round("ab", bank_count=2, budget_bytes=int(2.5 * LAYOUT.payload_size))
    assert script.run_round() == "ab"
    script.connect("ab", "right")
    assert script.run_round() == "ab"
    script.advance(1)
    script.elect_leader()
    script.connect("ab", "left")
    script.advance(95)
    assert (script.get_assigned_banks(), script.machine.attempt) == ("", 0)
    script.advance(8)
    assert script.get_assigned_banks() == "ab"


def test_budget_below_one_upload_is_an_error():
    assert "budget.limit_bytes is 110000" in start_round(budget_bytes=110_000).failures[RUN]


@pytest.mark.parametrize("changes", [{"round": 0}, {"state": "another state"}])
def test_aggregator_on_an_abandoned_history_is_refused(changes):
    script = start_round()
    script.run_round()
    script.advance()
    script.heads[RUN] = replace(script.head, **changes)
    script.elect_leader()
    with pytest.raises(RefusalError, match="not in this history"):
        script.advance()


def exhaust_budget():
    """Return a script whose two banks have no budget until about time 100."""
    script = start_round("ab", bank_count=2, budget_bytes=int(2.5 * LAYOUT.payload_size))
    script.run_round()
    script.run_round()
    return script


def test_failovers_do_not_prolong_a_wait_for_budget():
    script = exhaust_budget()
    for _ in range(3):
        script.advance(4.5)
        script.elect_leader()
    script.advance(90)
    assert script.get_assigned_banks() == "ab"
    assert len(script.entries) < 10


def test_status_tells_when_a_wait_for_budget_ends():
    script = exhaust_budget()
    script.advance(30)
    status = script.leader.get_status(RUN, script.now, "abz")
    assert status.round_seconds == pytest.approx(30)
    assert [(bank.state, bank.last_merged_round, bank.usage_bytes) for bank in status.banks.values()] == [
        *[(Participation.OVER_BUDGET, 2, 2 * LAYOUT.payload_size)] * 2,
        (Participation.UNAVAILABLE, None, 0),
    ]
    script.advance(status.resume_seconds - 0.2)
    assert script.get_assigned_banks() == ""
    script.advance(0.4)
    assert (script.get_assigned_banks(), script.get_status().resume_seconds) == ("ab", None)
    assert script.get_status().idle_seconds == pytest.approx(script.get_status().round_seconds, abs=0.4)


@pytest.mark.parametrize("revoked_name", ["a", "left"])
@pytest.mark.parametrize("uploaded", ["a", "abc"], ids=["collecting", "sealed"])
def test_revoked_contribution_is_not_merged_although_its_aggregator_is_not_told(revoked_name, uploaded):
    script = start_round("a", "bc")
    script.upload(uploaded)
    script.advance()
    script.connected = ["right"]
    script.leader.revoke_serials([get_serial(revoked_name)])
    assert script.run_round() == "bc"


def test_report_of_a_revoked_aggregator_is_refused():
    script = start_round()
    script.leader.revoke_serials([get_serial("left")])
    with pytest.raises(RefusalError, match="left is revoked"):
        script.advance()


def test_bank_state_needs_a_write_that_began_after_the_query():
    script = start_round()
    core, leader = script.cores["right"], script.leader
    script.now += 1.1
    assert leader.advance(script.now) and leader.scheduler.pending_write
    query_id = core.open_query(Query("a", RUN))
    script.send_report("right")
    for is_answered in (False, True):
        leader.confirm_entry()
        script.send_directive("right")
        assert (core.get_bank_state(query_id) is not None) is is_answered
        leader.advance(script.now)


def test_bank_state_shows_whether_a_payload_may_exist():
    script = start_round()

    def query_state():
        query_id = script.cores["right"].open_query(Query("a", RUN))
        script.advance()
        return script.cores["right"].get_bank_state(query_id)

    script.connected = ["right"]
    digest = script.create_offer("a").digest
    script.upload("a")
    state = query_state()
    assert (state.run.contribution, state.run.unresolved_attempt) == (None, 0)
    assert sum(byte_count for _, byte_count in state.charges) >= LAYOUT.payload_size
    script.connected = ["left", "right"]
    state = query_state()
    assert (state.run.contribution.digest, state.run.unresolved_attempt) == (digest, None)


def test_restarted_banks_of_a_lost_aggregator_do_not_wait_for_the_timeout():
    script = start_round("ab", "c", timeout_seconds=120.0)
    script.connected, core = ["right"], script.cores["right"]
    for expected_attempt in (0, None):
        query_id = core.open_query(Query("a", RUN))
        script.advance(7)
        assert core.get_bank_state(query_id).run.unresolved_attempt == expected_attempt


def test_bank_whose_uploads_keep_failing_does_not_keep_the_others_out():
    script = start_round("a", cohort_size=1, quorum=1)
    script.connect("b")
    for _ in range(2):
        script.cores["left"].finish_upload(script.admit_offer(script.create_offer("a")))
        script.advance()
    assert script.get_assigned_banks() == "b"


def test_quorum_that_is_slower_than_the_timeout_delivers_in_a_later_attempt():
    script = start_round("ab", staleness_limit=0)
    script.advance(31)
    assert script.machine.attempt == 2
    script.advance(35)
    assert (script.run_round(), script.head.attempt) == ("ab", 2)


@pytest.mark.parametrize(("bank_count", "is_sealed"), [(10, False), (20, True)])
def test_only_a_round_with_spare_banks_closes_at_once_with_most_uploads(bank_count, is_sealed):
    script = start_round("abcde", "fghij", bank_count=bank_count, cohort_size=10, quorum=6)
    script.advance(2)
    script.upload("abcdefghi")
    script.advance(0.1)
    assert (script.seal is not None) == is_sealed


def test_attempts_are_short_while_the_quorum_needs_a_bank_with_a_forbidden_payload():
    script = start_round("ab", timeout_seconds=120.0)
    script.upload("a")
    for attempt in range(script.policy.staleness_limit + 1):
        assert script.machine.attempt == attempt
        script.get_core("b").decline(RUN, "b", has_forbidden_payload=True)
        script.advance(3.3)
    assert script.get_assigned_banks() == "ab"
    script.advance(60)
    assert script.machine.attempt == script.policy.staleness_limit + 1
