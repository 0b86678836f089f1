"""A bank's progress advances only on a commit, and never goes back."""

import pytest

from fallowmere.protocol import participant
from fallowmere.protocol.refusals import ProtocolViolationError
from fallowmere.protocol.settings import BudgetSettings, RoundSettings, resolve_policy

STARTED = participant.accept_round(participant.Progress(job="job", private_state=b"old"), 4, "state 4")
PENDING = participant.add_pending(STARTED, "state 4", 1, b"payload", b"new")


@pytest.mark.parametrize(("is_merged", "private_state"), [(True, b"new"), (False, b"old")])
def test_private_state_follows_the_outcome(is_merged, private_state):
    assert PENDING.private_state == b"old"
    progress = participant.accept_outcome(PENDING, 5, is_merged)
    assert (progress.private_state, progress.highest_round, progress.pending) == (private_state, 5, None)


def test_payload_keeps_its_attempt_and_is_reused_until_it_is_stale():
    rounds = RoundSettings(staleness_limit=2)
    policy = resolve_policy(rounds, BudgetSettings(), job="job", bank_count=3)
    progress = participant.accept_round(PENDING, 4, "state 4")
    pending = participant.get_reusable_payload(progress, 3, policy)
    assert (pending.payload, participant.create_offer("bank", "run", pending, grant=9).attempt) == (
        b"payload",
        1,
    )
    assert participant.get_reusable_payload(progress, 4, policy) is None


@pytest.mark.parametrize(
    ("progress", "round_number", "state"),
    [
        (STARTED, 3, "state 3"),
        (participant.accept_catch_up(participant.Progress(job="job"), 21), 4, "state 4"),
        (participant.accept_catch_up(STARTED, 2), 3, "state 3"),
        (PENDING, 4, "another state 4"),
        (PENDING, 5, "state 5"),
    ],
    ids=["earlier_round", "wiped_disk", "lost_rounds", "rewritten_round", "outcome_skipped"],
)
def test_impossible_round_is_rejected(progress, round_number, state):
    with pytest.raises(ProtocolViolationError):
        participant.accept_round(progress, round_number, state)


def test_catch_up_past_the_pending_round_needs_its_outcome():
    with pytest.raises(ProtocolViolationError):
        participant.accept_catch_up(PENDING, 5)


@pytest.mark.parametrize("progress", [STARTED, PENDING])
def test_outcome_of_another_round_is_rejected(progress):
    with pytest.raises(ProtocolViolationError):
        participant.accept_outcome(progress, 6, is_merged=True)
