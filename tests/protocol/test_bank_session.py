"""What an aggregator pushes to one bank."""

import pytest
from msgspec.structs import replace

from fallowmere.codec.view_parts import ViewPart
from fallowmere.protocol.bank_messages import Decline, Join, PendingUpload
from fallowmere.protocol.bank_session import (
    BankSession,
    SendAssignment,
    SendCancellation,
    SendCatchUp,
    SendOutcome,
    SendPrefetch,
)
from fallowmere.protocol.messages import BankState
from fallowmere.protocol.records import Contribution
from fallowmere.protocol.work_share import WorkShareEstimator
from tests.protocol.script import Script

PARTS = (ViewPart("old part", 0), ViewPart("new part", 2))


@pytest.fixture
def script():
    """Banks a, b and c hold grants for round 1, and any two make the quorum."""
    script = Script()
    script.connect("abc")
    script.advance()
    return script


def commit_without_bank_a(script, **changes):
    script.upload("bc")
    script.advance(1)
    script.commit(**changes)
    script.advance()


def test_contributor_gets_the_outcome_and_the_next_assignment_with_one_blob(script):
    session = BankSession(script.cores["left"], "a", Join(0, is_caught_up=True))
    assert [type(action) for action in session.advance(script.now)] == [SendAssignment]
    assert session.advance(script.now) == []
    offer = script.create_offer("a")
    script.upload("a")
    session.receive_answer(offer, script.now)
    commit_without_bank_a(script, view="view 1", view_parts=PARTS[:1])
    outcome, assignment = session.advance(script.now)
    assert (outcome, assignment.round, assignment.blobs) == (SendOutcome(1), 1, ("view 1",))


def test_late_bank_is_told_once_and_is_not_selected_until_it_answers(script):
    session = BankSession(script.cores["left"], "a", Join(0, is_caught_up=True))
    session.advance(script.now)
    commit_without_bank_a(script)
    assert session.advance(script.now) == [SendCancellation(1)]
    assert session.advance(script.now) == []
    assert script.cores["left"].candidate_count == 2
    session.receive_answer(Decline(), script.now)
    session.advance(script.now)
    assert script.cores["left"].candidate_count == 3


def test_upcoming_bank_gets_one_prefetch_at_a_time_with_only_the_parts_it_lacks(script):
    core = script.cores["left"]
    session = BankSession(core, "z", Join(0, is_caught_up=True))
    assert session.advance(script.now) == []
    core.directive = replace(core.directive, upcoming_banks=frozenset("z"))
    assert session.advance(script.now) == [SendPrefetch(0, ("view",))]
    core.collector.head = replace(core.head, round=3, view="view 3", view_parts=PARTS)
    assert session.advance(script.now) == []
    session.confirm_prefetch()
    assert session.advance(script.now) == [SendPrefetch(3, ("new part", "view 3"))]


def test_bank_gets_nothing_before_its_catch_up_nor_a_round_below_the_leaders(script):
    session = BankSession(script.cores["left"], "a", Join(0))
    assert session.advance(script.now) == []
    assert session.accept_bank_state(BankState(21, (), None, None))
    assert session.advance(script.now) == []


@pytest.mark.parametrize(
    ("pending", "state", "is_answered"),
    [
        (None, BankState(0, (), None, unresolved_attempt=0), False),
        (None, BankState(0, (), Contribution("a", "first", 0), None), False),
        (PendingUpload(1, "other"), BankState(0, (), Contribution("a", "first", 0), None), False),
        (PendingUpload(1, "first"), BankState(0, (), Contribution("a", "first", 0), None), True),
    ],
)
def test_catch_up_waits_while_a_forgotten_payload_can_exist(script, pending, state, is_answered):
    session = BankSession(script.cores["left"], "a", Join(0, pending=pending))
    assert bool(session.accept_bank_state(state)) == bool(session.advance(script.now)) == is_answered


def test_outcome_in_the_catch_up_is_not_sent_again(script):
    commit_without_bank_a(script)
    session = BankSession(script.cores["left"], "a", Join(0, pending=PendingUpload(1, "digest")))
    state = BankState(1, (), None, None)
    assert session.accept_bank_state(state) == SendCatchUp(state, pending_round=1)
    assert SendOutcome(1) not in session.advance(script.now)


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
    session = BankSession(script.cores["left"], "a", Join(0, is_caught_up=True))
    session.advance(script.now)
    expected_bytes = script.leader.get_status(script.now).usage_by_bank["a"]
    commit_without_bank_a(script)
    for act in (lambda: session.advance(script.now), session.close):
        act()
        for _ in range(3):
            script.advance(1)
        assert script.leader.get_status(script.now).usage_by_bank["a"] == expected_bytes > 0


@pytest.mark.parametrize(("view", "expected_parts"), [("view 1", ()), ("lost view 1", ("old part",))])
def test_bank_with_the_view_of_a_lost_round_gets_the_whole_view(script, view, expected_parts):
    commit_without_bank_a(script, view="view 1")
    commit_without_bank_a(script, view="view 2", view_parts=PARTS[:1])
    session = BankSession(script.cores["left"], "a", Join(1, 1, is_caught_up=True, view=view))
    (action,) = session.advance(script.now)
    assert action.blobs == (*expected_parts, "view 2")
