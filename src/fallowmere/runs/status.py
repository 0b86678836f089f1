"""The life cycle of a run."""

from collections.abc import Mapping
from enum import StrEnum

from fallowmere.errors import InputError


class RunStatus(StrEnum):
    """Where a run is. The values are stored and appear in JSON output."""

    QUEUED = "queued"
    RUNNING = "running"
    PAUSED = "paused"
    FINISHED = "finished"
    FAILED = "failed"
    CANCELLED = "cancelled"

    @property
    def has_ended(self) -> bool:
        """Whether no further round is committed, unless the operator extends the run or resumes it."""
        return self in (RunStatus.FINISHED, RunStatus.FAILED, RunStatus.CANCELLED)


class RunEvent(StrEnum):
    """What the scheduler (`START`, `FINISH`, `FAIL`) or the operator (the others) does to a run."""

    START = "start"
    PAUSE = "pause"
    RESUME = "resume"
    EXTEND = "extend"
    FINISH = "finish"
    FAIL = "fail"
    CANCEL = "cancel"


# An event that may be repeated, by a retry or by a new leader, also leads from its result to itself.
# The result of a resume may be that the run has finished.
# A resumed or extended run is queued again, because other runs may have taken its slot.
TRANSITIONS: Mapping[RunStatus, Mapping[RunEvent, RunStatus]] = {
    RunStatus.QUEUED: {
        RunEvent.START: RunStatus.RUNNING,
        RunEvent.PAUSE: RunStatus.PAUSED,
        RunEvent.RESUME: RunStatus.QUEUED,
        RunEvent.EXTEND: RunStatus.QUEUED,
        RunEvent.FAIL: RunStatus.FAILED,
        RunEvent.CANCEL: RunStatus.CANCELLED,
    },
    RunStatus.RUNNING: {
        RunEvent.START: RunStatus.RUNNING,
        RunEvent.PAUSE: RunStatus.PAUSED,
        RunEvent.RESUME: RunStatus.RUNNING,
        RunEvent.EXTEND: RunStatus.RUNNING,
        RunEvent.FINISH: RunStatus.FINISHED,
        RunEvent.FAIL: RunStatus.FAILED,
        RunEvent.CANCEL: RunStatus.CANCELLED,
    },
    RunStatus.PAUSED: {
        RunEvent.PAUSE: RunStatus.PAUSED,
        RunEvent.RESUME: RunStatus.QUEUED,
        RunEvent.EXTEND: RunStatus.PAUSED,
        RunEvent.CANCEL: RunStatus.CANCELLED,
    },
    RunStatus.FINISHED: {
        RunEvent.FINISH: RunStatus.FINISHED,
        RunEvent.RESUME: RunStatus.FINISHED,
        RunEvent.EXTEND: RunStatus.QUEUED,
    },
    RunStatus.FAILED: {RunEvent.FAIL: RunStatus.FAILED, RunEvent.RESUME: RunStatus.QUEUED},
    RunStatus.CANCELLED: {RunEvent.CANCEL: RunStatus.CANCELLED},
}


class TransitionError(InputError):
    """The event is not allowed in the run's status."""


def apply_event(status: RunStatus, event: RunEvent) -> RunStatus:
    """Return the status after `event`, or raise `TransitionError`."""
    try:
        return TRANSITIONS[status][event]
    except KeyError:
        raise TransitionError(f"cannot {event} a run whose status is {status}") from None
