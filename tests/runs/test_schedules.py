import random

import pytest

from fallowmere.errors import InputError
from fallowmere.runs.catalog import encode_catalog
from fallowmere.runs.requests import SubmitRun
from fallowmere.runs.schedules import PeriodTimers, control_schedule, submit_period
from fallowmere.runs.state import create_catalog
from fallowmere.runs.status import RunEvent
from fallowmere.runs.submissions import inherit_key, submit_run
from fallowmere.runs.versions import MAX_VERSION_COUNT
from tests.runs.states import create_service_with_version, create_spec, describe_parent_gain

HOUR_SECONDS = 3600.0
DAY_SECONDS = 24 * HOUR_SECONDS


class DailySchedule:
    """A schedule under a leader whose wall clock is `clock_error` ahead of the true time `elapsed`."""

    def __init__(self):
        self.service = create_service_with_version()
        self.id = self.service.submit_run(parent="current", every_seconds=DAY_SECONDS)
        self.elapsed = self.clock_error = 0.0
        self.starts = [(0.0, self.get_last_run())]
        self._origin = self.service.now
        self.elect_leader()

    @property
    def entry(self):
        return self.service.state.schedules[self.id]

    def get_last_run(self):
        return self.service.state.runs[self.entry.last_run]

    def elect_leader(self):
        self._timers = PeriodTimers()

    def advance_time(self, hour_count, step_hours=1, finishes_runs=True):
        for _ in range(hour_count // step_hours):
            self._update_timers()
            self.elapsed += step_hours * HOUR_SECONDS
            if finishes_runs and self.get_last_run().status == "running":
                self.service.finish_run(self.entry.last_run, describe_parent_gain(1))
            self._update_timers()
            due = self._timers.find_next_deadline(self.service.state)
            if due and due[0] <= self.elapsed:
                self.service.apply_change(submit_period, self.id, self.service.now)
                self.service.start_runs()
                self.starts.append((self.elapsed / HOUR_SECONDS, self.get_last_run()))

    def list_start_hours(self):
        return [hour for hour, _ in self.starts]

    def _update_timers(self):
        self.service.now = self._origin + self.elapsed + self.clock_error
        self._timers.update_deadlines(self.service.state, self.service.now, self.elapsed)


@pytest.mark.parametrize(("declared", "bundled", "expected"), [(1, 1, 1), (1, 3, 3), (2, 1, 2), (2, 3, 3)])
def test_key_that_a_schedule_declares_holds_until_that_of_the_bundle_is_replaced(declared, bundled, expected):
    service = create_service_with_version()
    spec = create_spec("1" * 16, key_fingerprint=declared, is_key_declared=True)
    service.apply_change(submit_run, SubmitRun(spec=spec, every_seconds=DAY_SECONDS), service.now, 1)
    entry = service.state.runs[service.state.schedules[spec.id].last_run]
    provisioned = create_spec("0" * 16, key_fingerprint=bundled, is_key_declared=True)
    inherited = inherit_key(service.state.get_spec(entry), provisioned, entry.bundle_key_fingerprint)
    assert inherited.key_fingerprint == expected


def test_period_that_a_restore_repeats_gets_another_id():
    schedule = DailySchedule()
    backup, now = schedule.service.state, schedule.service.now + DAY_SECONDS
    lost, repeated = (
        submit_period(backup, schedule.id, now + delay).schedules[schedule.id] for delay in (1, 60)
    )
    assert lost.next_period == repeated.next_period
    assert lost.last_run != repeated.last_run


def test_each_period_has_its_own_id_and_seed_and_the_parent_of_its_day():
    schedule = DailySchedule()
    schedule.advance_time(72)
    specs = [schedule.service.get_spec(run.id) for _, run in schedule.starts]
    assert schedule.list_start_hours() == [0, 24, 48, 72]
    assert [run.parent_version for _, run in schedule.starts] == [1, 2, 3, 4]
    assert len({spec.id for spec in specs}) == len({spec.training.seed for spec in specs}) == 4


def test_leader_changes_move_no_period():
    schedule, rng = DailySchedule(), random.Random(0)
    while schedule.elapsed < 5 * DAY_SECONDS:
        schedule.advance_time(rng.randint(1, 9))
        schedule.elect_leader()
    assert schedule.list_start_hours() == [0, 24, 48, 72, 96, 120]


def test_outage_of_several_periods_starts_one_run():
    schedule = DailySchedule()
    schedule.elapsed += 100 * HOUR_SECONDS
    schedule.elect_leader()
    schedule.advance_time(30)
    assert (schedule.list_start_hours(), schedule.entry.skipped_count) == ([0, 101, 120], 3)


def test_periods_do_not_pile_up_behind_a_slow_run():
    schedule = DailySchedule()
    schedule.advance_time(80, finishes_runs=False)
    schedule.advance_time(20)
    assert (schedule.list_start_hours(), schedule.entry.skipped_count) == ([0, 81, 96], 2)


@pytest.mark.parametrize("has_new_leaders", [False, True])
@pytest.mark.parametrize("error_days", [-400, -2, -0.5])
def test_clock_that_goes_back_and_returns_starts_one_run_a_day(error_days, has_new_leaders):
    schedule = DailySchedule()
    for clock_error in (0, error_days * DAY_SECONDS, 0):
        schedule.clock_error = clock_error
        if has_new_leaders:
            schedule.elect_leader()
        schedule.advance_time(54)
    assert [hour // 24 for hour in schedule.list_start_hours()] == list(range(7))


def test_clock_that_jumps_ahead_and_returns_neither_repeats_nor_stops_the_periods():
    schedule = DailySchedule()
    for clock_error in (0, 400 * DAY_SECONDS, 0):
        schedule.clock_error = clock_error
        schedule.advance_time(54)
    periods = [run.period for _, run in schedule.starts]
    assert schedule.list_start_hours() == list(range(0, 162, 24))
    assert periods == sorted(set(periods))


def test_paused_schedule_submits_nothing_and_a_cancelled_one_cannot_resume():
    schedule = DailySchedule()
    for event in (RunEvent.PAUSE, RunEvent.RESUME, RunEvent.CANCEL):
        for _ in range(2):
            schedule.service.apply_change(control_schedule, schedule.id, event)
        schedule.advance_time(50)
    assert schedule.list_start_hours() == [0, 51, 72, 96]
    with pytest.raises(InputError, match="cannot resume"):
        control_schedule(schedule.service.state, schedule.id, RunEvent.RESUME)


def test_keys_and_catalog_stop_growing_and_an_old_version_can_be_promoted():
    schedule, sizes = DailySchedule(), []
    service = schedule.service
    for day_count in (MAX_VERSION_COUNT + 10, 100):
        schedule.advance_time(24 * day_count, step_hours=24)
        catalog = encode_catalog(create_catalog(service.state))
        sizes.append((len(service.keys), sum(map(len, service.keys.values())), len(catalog)))
    assert sizes[1] == pytest.approx(sizes[0], rel=0.01)
    assert all(size < limit for size, limit in zip(sizes[1], (140, 400_000, 6_000), strict=True)), sizes
    service.change_series("promote_version", 150)
    version = create_catalog(service.state).models[0].current_version
    assert version.run not in service.state.runs
    assert version.run in service.state.specs[version.spec_digest]
