"""Schedules, which submit one run in each period. `now` is a Unix time."""

import math

from msgspec.structs import replace

from fallowmere.hashing import compute_digest
from fallowmere.runs.entries import ScheduleEntry
from fallowmere.runs.lifecycle import queue_run
from fallowmere.runs.spec import RUN_ID_LENGTH, encode_spec
from fallowmere.runs.state import ServiceState
from fallowmere.runs.status import RunEvent, RunStatus, apply_event

_SEED_DIGITS = 15


def control_schedule(state: ServiceState, schedule_id: str, event: RunEvent) -> ServiceState:
    """Pause, resume or cancel a schedule, or raise `InputError`. The runs that it has submitted go on."""
    entry = state.schedules[schedule_id]
    status = apply_event(entry.status, event)
    if status is entry.status:
        return state
    end_sequence = max(other.end_sequence for other in state.schedules.values()) + 1
    status = RunStatus.RUNNING if status is RunStatus.QUEUED else status
    return state.put_schedule(replace(entry, status=status, end_sequence=end_sequence))


def submit_period(state: ServiceState, schedule_id: str, now: float) -> ServiceState:
    """Queue the run of the period that has `now`, or of the next period if the clock is behind."""
    entry = state.schedules[schedule_id]
    period = max(entry.next_period, math.floor((now - entry.submit_time) / entry.every_seconds))
    digest = compute_digest(f"{entry.id}/{period}".encode())
    spec = state.get_spec(entry)
    # With one seed, each period would draw the same batches.
    training = replace(spec.training, seed=int(digest[-_SEED_DIGITS:], 16))
    # A restored leader may start this period again, and the banks still know the lost run's id.
    run_id = compute_digest(f"{digest}/{now!r}".encode())[:RUN_ID_LENGTH]
    spec = replace(spec, id=run_id, training=training)
    state = queue_run(
        state,
        encode_spec(spec),
        now,
        parent=entry.parent,
        schedule=entry.id,
        period=period,
        bundle_key_fingerprint=entry.bundle_key_fingerprint,
    )
    return state.put_schedule(
        replace(
            entry,
            next_period=period + 1,
            next_time=entry.submit_time + (period + 1) * entry.every_seconds,
            skipped_count=entry.skipped_count + period - entry.next_period,
            last_run=spec.id,
        )
    )


class PeriodTimers:
    """When each schedule is due, on the monotonic clock of one leader.

    The wall clock is read once for each period, so a later step of it changes nothing. A wall clock that is
    behind delays a run by at most one period.
    """

    def __init__(self) -> None:
        self._deadlines: dict[tuple[str, int], float] = {}

    def update_deadlines(self, state: ServiceState, now: float, monotonic_now: float) -> None:
        """Start a timer for each period that `state` names for the first time."""
        self._deadlines = {
            (key := (entry.id, entry.next_period)): self._deadlines.get(
                key, monotonic_now + min(entry.next_time - now, entry.every_seconds)
            )
            for entry in state.schedules.values()
        }

    def find_next_deadline(self, state: ServiceState) -> tuple[float, str] | None:
        """Return the earliest deadline of a schedule that has no unfinished run, and that schedule's id."""
        deadlines = [
            (self._deadlines[entry.id, entry.next_period], entry.id)
            for entry in state.schedules.values()
            if entry.status is RunStatus.RUNNING and not _has_unfinished_run(state, entry)
        ]
        return min(deadlines, default=None)


def _has_unfinished_run(state: ServiceState, schedule: ScheduleEntry) -> bool:
    return any(entry.schedule == schedule.id and not entry.status.has_ended for entry in state.runs.values())
