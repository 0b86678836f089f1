from functools import reduce
from itertools import product

import pytest

from fallowmere.runs.status import TRANSITIONS, RunEvent, RunStatus, TransitionError, apply_event


def apply_events(events):
    return reduce(apply_event, map(RunEvent, events.split()), RunStatus.QUEUED)


@pytest.mark.parametrize(
    ("events", "expected_status"),
    [
        ("start finish", "finished"),
        ("start pause resume", "queued"),
        ("pause extend", "paused"),
        ("start finish extend start finish", "finished"),
        ("start pause cancel", "cancelled"),
        ("fail", "failed"),
    ],
)
def test_events_lead_to_their_status(events, expected_status):
    assert apply_events(events) == expected_status


@pytest.mark.parametrize(
    "events",
    ["finish", "pause start", "start pause finish", "start finish cancel", "cancel resume", "fail start"],
)
def test_last_event_is_refused(events):
    *earlier_events, last_event = events.split()
    status = apply_events(" ".join(earlier_events))
    with pytest.raises(TransitionError, match=f"cannot {last_event} a run whose status is {status}"):
        apply_event(status, RunEvent(last_event))


def test_repeated_event_changes_nothing():
    for status, event in product(RunStatus, RunEvent):
        if result := TRANSITIONS[status].get(event):
            assert apply_event(result, event) is result
