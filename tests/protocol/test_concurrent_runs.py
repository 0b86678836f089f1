"""Several runs at one leader. Unless stated: cohort 3, quorum 2, timeout 10 s, window 100 s."""

from collections import Counter

import pytest

from fallowmere.codec.layout import Segment, UploadLayout
from fallowmere.protocol.leader_status import SCAN_STEP_SIZE
from fallowmere.protocol.messages import Query
from fallowmere.protocol.settings import LONG_GRANT_SECONDS
from fallowmere.protocol.status import Participation
from fallowmere.protocol.window import get_request_bound
from tests.protocol.script import LAYOUT, RUN, Script, start_round

UPLOAD_BYTES = get_request_bound(LAYOUT.payload_size)
SMALL_LAYOUT = UploadLayout((Segment("update", 2_500, 32, 1.0),), rotation_seed=0)


def add_run(script, run, banks, **changes):
    script.add_run(run, **changes)
    script.connect(banks, run=run)


def run_rounds(script, step_count, runs=None):
    """Let the banks of `runs` answer at once for `step_count` steps; return each run's cohorts."""
    cohorts = {run: [] for run in runs or script.leader.machines}
    for _ in range(step_count):
        script.advance(0.05)
        for run in cohorts:
            script.upload(script.get_assigned_banks(run))
            if run in script.seals:
                cohorts[run].append(script.commit(run))
    return cohorts


def test_runs_with_enough_banks_collect_at_the_same_time_from_different_banks():
    script = Script()
    script.connect("abcdef")
    add_run(script, "other", "abcdef")
    script.advance()
    first, second = map(script.get_assigned_banks, (RUN, "other"))
    assert (len(first), "".join(sorted(first + second))) == (3, "abcdef")
    assert script.get_status().banks[second[0]].state is Participation.BUSY
    script.upload(second + first)
    script.advance()
    assert (script.commit("other"), script.commit(RUN)) == (second, first)


def test_bank_is_free_for_another_run_before_its_round_is_committed():
    script = start_round()
    add_run(script, "other", "abc")
    script.advance()
    assert script.get_assigned_banks("other") == ""
    script.upload("abc")
    script.advance()
    assert (script.get_assigned_banks("other"), script.head.round) == ("abc", 0)


def test_waiting_run_starts_with_a_whole_cohort_and_not_with_the_first_banks_that_are_free():
    script = start_round("abcde", cohort_size=5, quorum=5)
    add_run(script, "other", "abcde", cohort_size=5)
    script.upload("abc")
    script.advance(0.5)
    assert script.get_assigned_banks("other") == ""
    script.upload("de")
    script.advance()
    assert script.get_assigned_banks("other") == "abcde"


def test_banks_that_never_answer_one_run_delay_another_only_briefly():
    script = start_round("ab")
    add_run(script, "other", "abcd")
    script.advance(1.3)
    assert script.get_assigned_banks("other") == "cd"


def test_four_runs_take_equal_turns_at_the_same_banks():
    script = Script()
    script.connect("abc")
    for run, quorum in (("second", 1), ("third", 3), ("fourth", 1)):
        add_run(script, run, "abc", quorum=quorum)
    cohorts = run_rounds(script, 160)
    counts = [len(rounds) for rounds in cohorts.values()]
    assert min(counts) >= max(counts) - 1 and min(counts) >= 10
    assert {cohort for rounds in cohorts.values() for cohort in rounds} == {"abc"}


def test_run_without_a_quorum_of_banks_takes_neither_time_nor_bytes_from_another():
    alone, shared = (start_round(budget_bytes=20 * UPLOAD_BYTES) for _ in range(2))
    add_run(shared, "other", "a")
    assert run_rounds(shared, 200) == run_rounds(alone, 200) | {"other": []}


def test_fast_run_leaves_a_slow_one_its_share_of_the_budget():
    script = start_round(budget_bytes=21 * UPLOAD_BYTES)
    add_run(script, "slow", "abc")
    while "slow" not in script.seals:
        run_rounds(script, 1, [RUN])
        script.upload(script.get_assigned_banks("slow"))
    # The merge of the slow run takes as long as the other could need for the whole budget.
    run_rounds(script, 200, [RUN])
    script.commit("slow")
    run_rounds(script, 200)
    assert sorted(head.round for head in script.heads.values()) == [10, 11]


def test_small_uploads_do_not_starve_large_ones_of_the_budget():
    script = start_round(budget_bytes=8 * UPLOAD_BYTES, window_seconds=10.0)
    add_run(script, "small", "abc", layout=SMALL_LAYOUT, round_count=10_000)
    run_rounds(script, 400)
    counts = Counter({run: len(rounds) for run, rounds in run_rounds(script, 400).items()})
    assert counts[RUN] >= 5 and counts["small"] >= 30


def test_share_of_a_run_that_has_left_goes_to_the_others():
    script = start_round(budget_bytes=21 * UPLOAD_BYTES)
    add_run(script, "other", "abc")
    run_rounds(script, 12)
    script.pause_run("other")
    run_rounds(script, 200)
    assert script.heads["other"].round >= 1
    assert script.head.round + script.heads["other"].round >= 20


def test_run_whose_upload_exceeds_the_budget_fails_alone():
    script = start_round(budget_bytes=5 * UPLOAD_BYTES)
    add_run(script, "large", "abc", layout=UploadLayout((Segment("update", 250_000, 32, 1.0),), 0))
    assert script.run_round() == "abc"
    assert "raise the limit" in script.failures["large"] and list(script.leader.machines) == [RUN]


def test_budget_that_one_run_has_spent_is_not_available_to_the_next():
    script = start_round(budget_bytes=4 * UPLOAD_BYTES)
    run_rounds(script, 100)
    script.pause_run()
    script.leader.forget_stream(script.head.run_id)
    script.elect_leader()
    add_run(script, "next", "abc")
    script.advance(50)
    assert (script.get_assigned_banks("next"), script.get_status("next").over_budget_count) == ("", 3)
    script.advance(50)
    assert script.get_assigned_banks("next") == "abc"


def test_charges_expire_without_any_run_also_for_a_later_leader():
    script = start_round()
    script.run_round()
    script.pause_run()
    script.advance(125)
    sequence = script.leader.scheduler.ledger.sequence
    script.elect_leader()
    script.advance(10)
    assert not any(script.leader.get_scheduler_status(script.now).usage_by_bank.values())
    assert script.leader.scheduler.ledger.sequence == sequence


@pytest.mark.parametrize("is_forgotten", [False, True])
def test_paused_run_keeps_its_attempt_after_its_entries_have_expired(is_forgotten):
    script = start_round()
    script.advance(10.5)
    script.pause_run()
    if is_forgotten:
        script.leader.forget_stream(script.head.run_id)
    add_run(script, "other", "")
    script.advance(130)
    assert all(entry.run_id != script.head.run_id for entry in script.entries)
    script.elect_leader()
    script.resume_run()
    assert script.machine.attempt == (0 if is_forgotten else 1)


def test_pause_frees_the_banks_and_their_reservations():
    script = start_round()
    add_run(script, "other", "abc")
    script.pause_run()
    script.advance(1.2)
    assert script.get_assigned_banks("other") == "abc"
    assert script.get_status("other").usage_by_bank["a"] == UPLOAD_BYTES


def test_resumed_run_has_only_the_candidates_that_enroll_again():
    script = start_round()
    script.pause_run()
    script.send_directive("left")
    script.leader.add_run(RUN, script.policy, script.head, script.now)
    # The leader still has the report from before the pause.
    script.send_directive("left")
    script.advance()
    script.connect("de")
    script.advance()
    assert script.get_assigned_banks() == "de"


def test_round_proceeds_without_the_banks_that_refuse_it_and_names_their_reasons():
    script = Script()
    script.connect("ab")
    for bank in "cd":
        script.cores["right"].remove_candidate(RUN, bank, "awaiting_approval")
    assert script.run_round() == "ab"
    status = script.get_status()
    assert status.refusal_counts == {"awaiting_approval": 2}
    assert (status.banks["c"].state, status.banks["c"].reason) == (Participation.REFUSED, "awaiting_approval")
    script.connect("c", "right")
    script.advance()
    assert script.get_status().refusal_counts == {"awaiting_approval": 1}


def test_bank_that_catches_up_with_one_run_still_works_for_another():
    script = Script()
    script.connect("abc")
    script.cores["left"].open_query(Query("a", "other"))
    query_id = script.cores["left"].open_query(Query("b"))
    script.advance()
    assert script.get_assigned_banks() == "ac"
    assert script.cores["left"].get_bank_state(query_id).run is None


def test_status_is_scanned_in_short_steps_while_the_runs_go_on():
    script, banks = start_round(), [f"bank-{index}" for index in range(2000)]
    add_run(script, "other", banks)
    script.advance()
    scan, step_count = script.leader.scan_status([RUN, "other"], ["absent"]), 0
    while scan.scan_banks(script.now):
        step_count += 1
        if step_count == 3:
            script.run_round()
            script.pause_run("other")
    assert step_count >= 2 * len(banks) / SCAN_STEP_SIZE
    status = scan.get_run_status(RUN, script.now)
    assert (status.round, status.banks.keys()) == (2, {"absent", *"abc", *banks})


def test_run_that_lacks_banks_does_not_end_the_suspensions_that_serve_another():
    script = start_round("", "abc")
    add_run(script, "other", "")
    script.advance()
    script.leader.scheduler.suspend_aggregator("left", "slow", script.now)
    run_rounds(script, 200)
    assert script.cores["left"].suspension == "slow"


def test_run_that_has_lost_its_banks_to_a_suspension_ends_it_although_another_proceeds():
    script = start_round("", "abc")
    add_run(script, "other", "de")
    script.advance()
    script.leader.scheduler.suspend_aggregator("left", "slow", script.now)
    run_rounds(script, 120, [RUN])
    assert script.cores["left"].suspension is None


def test_run_that_lacks_banks_adds_no_writes_to_the_rounds_of_another():
    alone, shared = start_round(), start_round()
    add_run(shared, "other", "")
    for script in (alone, shared):
        run_rounds(script, 100)
    assert shared.leader.scheduler.ledger.sequence == alone.leader.scheduler.ledger.sequence


def test_run_whose_sums_always_fail_neither_ends_the_epoch_nor_suspends_every_aggregator():
    script = start_round("abc")
    script.add_run("broken", cohort_size=4, quorum=4)
    for name, banks in (("left", "de"), ("right", "f"), ("root", "g")):
        script.connect(banks, name, run="broken")

    def fail_sums(step_count, runs):
        for _ in range(step_count):
            script.advance(0.05)
            script.upload(script.get_assigned_banks("broken"))
            if seal := script.seals.pop("broken", None):
                script.leader.machines["broken"].fail_sum(
                    seal.requests[-1].aggregator, "malformed", script.now
                )
            if runs:
                run_rounds(script, 1, runs)

    fail_sums(300, [RUN])
    assert (script.resignations, script.suspensions) == ([], [])
    assert "malformed" in script.get_status("broken").sum_failure
    # Once it would delay no other run, another replica gets its turn at the sums.
    script.pause_run()
    fail_sums(300, [])
    assert script.resignations


def test_exception_in_the_decisions_of_one_run_fails_only_that_run(monkeypatch):
    script = start_round()
    add_run(script, "other", "def")
    monkeypatch.setattr(script.leader.machines["other"].cohorts, "select_first_banks", lambda *_: 1 / 0)
    assert script.run_round() == "abc"
    assert "ZeroDivisionError" in script.failures["other"]


def test_lost_grants_of_a_run_with_a_long_timeout_soon_leave_the_budget_of_other_runs():
    script = start_round("ab", timeout_seconds=86_400.0)
    assert script.get_status().usage_by_bank["a"] > 0
    script.connected = ["right"]
    script.pause_run()
    add_run(script, "other", "")
    script.now += LONG_GRANT_SECONDS + script.budget.window_seconds
    script.advance(2)
    assert script.get_status("other").usage_by_bank["a"] == 0


def test_bank_whose_computation_outlasts_its_grant_gets_another_in_the_same_attempt():
    script = start_round("ab", timeout_seconds=86_400.0)
    script.upload("a")
    offer = script.create_offer("b")
    script.now += LONG_GRANT_SECONDS
    script.advance(1)
    assert script.create_offer("b").grant > offer.grant
    script.upload("b")
    script.advance()
    assert (script.machine.attempt, script.commit()) == (0, "ab")
