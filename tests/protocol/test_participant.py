"""A bank's progress advances only on a commit, and never goes back."""

import pytest

from fallowmere.protocol import participant
from fallowmere.protocol.bank_messages import Assignment, Finished, Outcome
from fallowmere.protocol.refusals import ProtocolViolationError

ASSIGNMENT = Assignment(round=5, base="state 4", view="view 4", grant=1)
STARTED = participant.accept_work(participant.Progress(job="job", private_state=b"old"), ASSIGNMENT)
PENDING = participant.add_pending(STARTED, ASSIGNMENT, b"payload", b"new")


@pytest.mark.parametrize(
    ("is_merged", "private_state", "missed_count"), [(True, b"new", 0), (False, b"old", 1)]
)
def test_private_state_follows_the_outcome(is_merged, private_state, missed_count):
    assert PENDING.private_state == b"old"
    progress = participant.accept_outcome(PENDING, Outcome(5, PENDING.pending.digest, is_merged))
    assert (progress.private_state, progress.missed_count) == (private_state, missed_count)
    assert (progress.highest_round, progress.pending) == (5, None)


def test_second_grant_for_the_same_round_keeps_the_payload():
    assert participant.accept_work(PENDING, Assignment(5, "state 4", (), grant=2)) == PENDING


@pytest.mark.parametrize(
    ("progress", "work"),
    [
        (STARTED, Assignment(4, "state 3", (), 2)),
        (STARTED, Finished(3, "state 3", "model")),
        (PENDING, Assignment(5, "another state 4", (), 2)),
        (PENDING, Assignment(6, "state 5", (), 2)),
    ],
    ids=["earlier_round", "earlier_final_round", "rewritten_round", "outcome_skipped"],
)
def test_impossible_work_is_rejected(progress, work):
    with pytest.raises(ProtocolViolationError):
        participant.accept_work(progress, work)


@pytest.mark.parametrize("progress", [STARTED, PENDING])
def test_outcome_of_another_payload_is_rejected(progress):
    with pytest.raises(ProtocolViolationError):
        participant.accept_outcome(progress, Outcome(5, "another digest", is_merged=True))
