"""What an aggregator pushes to one bank."""

import pytest
from msgspec.structs import replace

from fallowmere.codec.view_parts import ViewPart
from fallowmere.protocol.aggregator import RunEnd
from fallowmere.protocol.bank_messages import (
    MAX_RUNS_PER_CONNECTION,
    Cancellation,
    CatalogUpdate,
    Charges,
    Decline,
    Enroll,
    Join,
    PendingUpload,
    RefuseRun,
    RunUnavailable,
)
from fallowmere.protocol.bank_session import BankSession
from fallowmere.protocol.messages import BankRunState, BankState
from fallowmere.protocol.records import Contribution
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.session_actions import (
    SendAssignment,
    SendCatchUp,
    SendModel,
    SendOutcome,
    SendPrefetch,
)
from fallowmere.protocol.settings import NEXT_MODEL_COUNT_METRIC
from fallowmere.protocol.work_share import WorkShareEstimator
from tests.protocol.script import RUN, Script, start_round

PARTS = (ViewPart("old part", 0), ViewPart("new part", 2))


@pytest.fixture
def script():
    """Banks a, b and c hold grants for round 1, and any two make the quorum."""
    script = Script()
    script.connect("abc")
    script.advance()
    return script


def open_session(script, bank="a", *enrollments, has_charges=True):
    session = BankSession(script.cores["left"], bank, Join(has_charges))
    for enroll in enrollments or [Enroll(RUN, is_caught_up=True)]:
        session.enroll(enroll)
    return session


def answer_queries(script, session, state):
    """Return the actions of `session` after the leader has answered its open queries with `state`."""
    core = script.cores["left"]
    answers = dict.fromkeys(core.create_report(script.now).queries, BankState((), state))
    directive = replace(script.leader.get_directive("left", script.now), bank_states=answers)
    core.receive_directive(directive, script.now)
    return session.advance(script.now)


def list_actions(script, session, seconds=0.5):
    """Return what `session` sends in `seconds`."""
    actions = session.advance(script.now)
    for _ in range(round(seconds / 0.05)):
        script.advance(0.05)
        actions += session.advance(script.now)
    return actions


def commit_without_bank_a(script, **changes):
    script.upload("bc")
    script.advance(1)
    script.commit(**changes)
    script.advance()


def test_contributor_gets_the_outcome_and_the_next_assignment_with_one_blob(script):
    session = open_session(script)
    assert [type(action) for action in session.advance(script.now)] == [SendAssignment]
    assert session.advance(script.now) == []
    offer = script.create_offer("a")
    script.upload("a")
    session.receive_answer(offer, script.now)
    commit_without_bank_a(script, view="view 1", view_parts=PARTS[:1])
    outcome, assignment = session.advance(script.now)
    assert (outcome, assignment.round, assignment.blobs) == (SendOutcome(RUN, 1), 1, ("view 1",))


def test_late_bank_is_told_once_and_is_not_selected_until_it_answers(script):
    session = open_session(script)
    session.advance(script.now)
    commit_without_bank_a(script)
    assert session.advance(script.now) == [Cancellation(RUN, 1)]
    assert session.advance(script.now) == []
    assert len(script.cores["left"].collectors[RUN].candidates) == 2
    session.receive_answer(Decline(RUN), script.now)
    session.advance(script.now)
    assert len(script.cores["left"].collectors[RUN].candidates) == 3


def test_upcoming_bank_gets_one_prefetch_at_a_time_with_only_the_parts_it_lacks(script):
    collector, session = script.cores["left"].collectors[RUN], open_session(script, "z")
    assert session.advance(script.now) == []
    collector.directive = replace(collector.directive, upcoming_banks=frozenset("z"), is_sealed=True)
    assert session.advance(script.now) == [SendPrefetch(RUN, 0, ("view",))]
    collector.head = replace(collector.head, round=3, view="view 3", view_parts=PARTS)
    assert session.advance(script.now) == []
    session.confirm_prefetch(RUN)
    assert session.advance(script.now) == [SendPrefetch(RUN, 3, ("new part", "view 3"))]


@pytest.mark.parametrize(("missed_round_count", "is_sent_early"), [(1, False), (2, True)])
def test_prefetch_leaves_the_link_to_the_assignments(script, missed_round_count, is_sent_early):
    collector, session = script.cores["left"].collectors[RUN], open_session(script, "z")
    collector.directive = replace(collector.directive, upcoming_banks=frozenset("z"))
    head = collector.head

    def is_prefetched():
        collector.head = replace(head, round=missed_round_count - 1)
        actions, collector.head = session.advance(script.now), head
        return bool(actions)

    assert not is_prefetched()
    script.upload("a")
    assert is_prefetched() == is_sent_early
    collector.directive = replace(collector.directive, is_sealed=True)
    assert is_prefetched() != is_sent_early


def test_bank_gets_nothing_before_its_catch_up_nor_a_round_below_the_leaders(script):
    session, state = open_session(script, "a", Enroll(RUN)), BankRunState(21, None, None)
    assert session.advance(script.now) == []
    assert answer_queries(script, session, state) == [SendCatchUp(RUN, state, None)]
    assert list_actions(script, session) == []


@pytest.mark.parametrize(
    ("pending", "state", "is_answered"),
    [
        (None, BankRunState(0, None, unresolved_attempt=0), False),
        (None, BankRunState(0, Contribution("z", "first", 0), None), False),
        (PendingUpload(1, "other"), BankRunState(0, Contribution("z", "first", 0), None), False),
        (PendingUpload(1, "first"), BankRunState(0, Contribution("z", "first", 0), None), True),
    ],
)
def test_catch_up_waits_while_a_forgotten_payload_can_exist(script, pending, state, is_answered):
    session = open_session(script, "z", Enroll(RUN, pending=pending))
    session.advance(script.now)
    assert bool(answer_queries(script, session, state)) == is_answered
    assert script.cores["left"].collectors[RUN].candidates.is_offered("z") == is_answered


def test_outcome_in_the_catch_up_is_not_sent_again(script):
    commit_without_bank_a(script)
    actions = list_actions(script, open_session(script, "a", Enroll(RUN, pending=PendingUpload(1, "digest"))))
    assert (type(actions[0]), actions[0].pending_round) == (SendCatchUp, 1)
    assert SendOutcome(RUN, 1) not in actions


@pytest.mark.parametrize("is_restarted", [False, True])
def test_decline_binds_the_process_and_not_its_successor(is_restarted):
    script = start_round("ab")
    session = open_session(script)
    session.advance(script.now)
    session.receive_answer(Decline(RUN), script.now)
    session.close()
    actions = list_actions(
        script, open_session(script, "a", Enroll(RUN, is_caught_up=not is_restarted)), seconds=3
    )
    assert any(isinstance(action, SendAssignment) for action in actions) == is_restarted


def test_bank_that_is_ahead_of_the_leader_is_told_so_once(script):
    (action,) = list_actions(
        script, open_session(script, "z", Enroll(RUN, highest_round=7, is_caught_up=True))
    )
    assert action.state.head_round == 0


def test_starting_bank_gets_the_catalog_and_then_its_charges_and_catch_up_from_one_directive(script):
    script.cores["left"].set_catalog(b"catalog", {RUN: None})
    session, state = open_session(script, "z", Enroll(RUN), has_charges=False), BankRunState(0, None, None)
    assert session.advance(script.now) == [CatalogUpdate(b"catalog")]
    assert answer_queries(script, session, state) == [Charges(()), SendCatchUp(RUN, state, None)]


def test_bank_in_two_runs_has_one_assignment_at_a_time_and_a_view_of_each():
    script = Script(cohort_size=1, quorum=1)
    script.add_run("other", cohort_size=1, quorum=1)
    session = open_session(script, "a", Enroll(RUN, is_caught_up=True), Enroll("other", is_caught_up=True))
    views = {}
    for _ in range(2):
        actions = list_actions(script, session)
        (assignment,) = (action for action in actions if isinstance(action, SendAssignment))
        assert assignment.run not in views
        views[assignment.run] = assignment.blobs
        session.receive_answer(Decline("other" if assignment.run == RUN else RUN), script.now)
        assert not any(isinstance(action, SendAssignment) for action in list_actions(script, session))
        session.receive_answer(Decline(assignment.run), script.now)
    assert views.keys() == {RUN, "other"}
    assert views[next(iter(views))] == ("view",)


def test_grant_of_one_run_admits_no_upload_to_another_with_the_same_state(script):
    script.add_run("other")
    assert script.heads["other"].state == script.head.state
    with pytest.raises(RefusalError) as caught:
        script.admit_offer(replace(script.create_offer("a"), run="other"))
    assert caught.value.reason is Reason.INVALID_GRANT


def test_pause_cancels_the_assignment_and_the_enrollment_outlasts_it():
    script = Script(cohort_size=1, quorum=1)
    script.cores["left"].set_catalog(b"catalog", {RUN: None})
    session = open_session(script)
    assert isinstance(list_actions(script, session)[-1], SendAssignment)
    script.pause_run()
    assert list_actions(script, session) == [Cancellation(RUN, 1)]
    assert not script.cores["left"].collectors
    session.receive_answer(Decline(RUN), script.now)
    assert list_actions(script, session) == []
    assert not session.is_waiting
    script.resume_run()
    assert [type(action) for action in list_actions(script, session)] == [SendAssignment]


def test_upload_that_spans_a_pause_is_refused(script):
    admission = script.admit_offer(script.create_offer("a"))
    script.pause_run()
    script.advance()
    script.resume_run()
    script.connect("bc")
    script.advance()
    script.upload("b")
    script.advance()
    assert script.cores["left"].create_report(script.now).runs[RUN].working_banks == {"c"}
    with pytest.raises(RefusalError, match="stopped during the upload"):
        script.cores["left"].accept_upload(admission, script.now)


@pytest.mark.parametrize(
    ("end", "expected_action"),
    [
        (RunEnd(5, "model"), SendModel("ended", 5, "model")),
        (RunEnd(5, None, "cancelled"), RunUnavailable("ended", "cancelled")),
    ],
)
def test_enrollment_in_an_ended_run_gets_the_pending_outcome_after_a_fence(script, end, expected_action):
    script.cores["left"].set_catalog(b"catalog", {RUN: None, "ended": end})
    session = open_session(script, "z", Enroll("ended", highest_round=2, pending=PendingUpload(3, "digest")))
    assert session.advance(script.now) == [CatalogUpdate(b"catalog")]
    expected_catch_up = SendCatchUp("ended", BankRunState(5, None, None), pending_round=3)
    assert list_actions(script, session) == [expected_catch_up, expected_action]


def test_unlisted_run_is_unavailable_unless_the_fence_reveals_it(script):
    core = script.cores["left"]
    core.set_catalog(b"catalog", {RUN: None})
    session = open_session(script, "z", Enroll("new"), Enroll("unknown"))
    session.advance(script.now)
    script.add_run("new")
    actions = list_actions(script, session)
    assert {(type(action), action.run) for action in actions} == {
        (SendCatchUp, "new"),
        (RunUnavailable, "unknown"),
    }
    assert not core.create_report(script.now).queries


def test_refusal_reaches_the_leader_as_one_line_until_the_bank_enrolls(script):
    core, session = script.cores["left"], open_session(script, "z")

    def get_reported_change():
        session.advance(script.now)
        return core.create_report(script.now).runs[RUN].candidate_changes.candidates["z"]

    session.refuse_run(RefuseRun(RUN, "awaiting_approval", "it reads\n\x1b[2Jthe column"))
    assert get_reported_change() == "awaiting approval: it reads  [2Jthe column"
    session.enroll(Enroll(RUN, is_caught_up=True))
    assert get_reported_change().work_seconds == 0
    session.close()
    assert get_reported_change() is None


def test_connection_with_too_many_runs_is_refused_and_leaves_no_query(script):
    core = script.cores["left"]
    core.set_catalog(b"catalog", {})
    session = open_session(script, "z", *(Enroll(str(index)) for index in range(MAX_RUNS_PER_CONNECTION)))
    session.advance(script.now)
    with pytest.raises(RefusalError, match="at most 256 runs"):
        session.enroll(Enroll(RUN))
    session.close()
    assert not core.create_report(script.now).queries


def test_slow_bank_shrinks_its_work_until_it_fits_and_recovers():
    estimator = WorkShareEstimator()

    def compute_updates(slowdown, count):
        for _ in range(count):
            share = estimator.get_work_share(max_seconds=0.8)
            estimator.observe_computation(seconds := slowdown * (0.01 + 0.14 * share), share)
        return seconds

    compute_updates(1, count=2)
    compute_updates(10, count=1)
    assert estimator.get_work_share(0.8) == 1
    assert 0.3 < compute_updates(10, count=3) < 0.6
    assert estimator.get_work_share(0.0) == 1
    compute_updates(1, count=1)
    assert estimator.get_work_share(0.8) == 1


def test_ledger_keeps_a_payload_that_may_have_been_sent_into_a_cut_link(script):
    session = open_session(script)
    session.advance(script.now)
    expected_bytes = script.get_status().usage_by_bank["a"]
    commit_without_bank_a(script)
    for act in (lambda: session.advance(script.now), session.close):
        act()
        for _ in range(3):
            script.advance(1)
        assert script.get_status().usage_by_bank["a"] == expected_bytes > 0


@pytest.mark.parametrize(("view", "expected_parts"), [("view 1", ()), ("lost view 1", ("old part",))])
def test_bank_with_the_view_of_a_lost_round_gets_the_whole_view(script, view, expected_parts):
    commit_without_bank_a(script, view="view 1")
    commit_without_bank_a(script, view="view 2", view_parts=PARTS[:1])
    session = open_session(script, "a", Enroll(RUN, 1, 1, view, is_caught_up=True))
    (action,) = session.advance(script.now)
    assert action.blobs == (*expected_parts, "view 2")


@pytest.mark.parametrize(("is_paused", "expected_seconds"), [(True, 5), (False, 18)])
def test_evaluation_awaits_only_a_bank_that_answers_pings(is_paused, expected_seconds):
    script = start_round("abc", bank_count=3, timeout_seconds=120.0)
    script.upload("abc")
    script.advance()
    script.commit(metrics={NEXT_MODEL_COUNT_METRIC: 6})
    script.advance()
    session, started_at, active_at = open_session(script), script.now, 0.0
    session.advance(script.now)
    script.upload("bc")
    while script.seal is None:
        if session.observe_activity(active_at, script.now) and not is_paused:
            active_at = script.now
        script.advance()
    assert script.now - started_at == pytest.approx(expected_seconds, abs=0.5)


def test_others_do_not_upload_again_while_the_quorum_needs_a_bank_whose_own_meter_is_full():
    script = start_round("ab")
    session = open_session(script)
    session.advance(script.now)
    session.receive_answer(Decline(RUN, budget_wait_seconds=60.0), script.now)
    for _ in range(59):
        assert not list_actions(script, session, 1.0) and session.is_waiting
        script.upload(script.get_assigned_banks())
    assert script.upload_log == "b"
    assert isinstance(list_actions(script, session, 2.0)[-1], SendAssignment)


def test_bank_whose_own_meter_is_full_is_offered_for_the_next_round(script):
    session = open_session(script)
    session.advance(script.now)
    session.receive_answer(Decline(RUN, budget_wait_seconds=60.0), script.now)
    commit_without_bank_a(script)
    list_actions(script, session)
    assert script.cores["left"].collectors[RUN].candidates.is_offered("a")
