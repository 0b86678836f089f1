"""The locks that order the work of a bank. Each block opens the file anew, as a process would."""

from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from fallowmere import work_priority
from fallowmere.work_priority import (
    MAX_PAUSE_SECONDS,
    MIN_RUN_SECONDS,
    RoundPauser,
    Work,
    announce_work,
    is_announced,
    priority_lock_path,
)


@pytest.fixture(autouse=True)
def lock_path(tmp_path):
    token = priority_lock_path.set(tmp_path / "priority.lock")
    yield
    priority_lock_path.reset(token)


@pytest.fixture
def clock(monkeypatch):
    def sleep(seconds):
        clock.now += seconds
        clock.on_sleep()

    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now, sleep=sleep, on_sleep=lambda: None)
    monkeypatch.setattr(work_priority, "time", clock)
    return clock


def test_work_is_announced_until_its_last_block_ends():
    with announce_work(Work.ROUND):
        with announce_work(Work.ROUND):
            assert not is_announced(Work.COMPLETE_INDEX)
        assert is_announced(Work.ROUND)
    assert not is_announced(Work.ROUND)


def test_pause_ends_with_the_round(clock):
    with ExitStack() as stack:
        stack.enter_context(announce_work(Work.ROUND))
        clock.on_sleep = stack.close
        RoundPauser().pause_for_rounds()
    assert clock.now == work_priority.POLL_SECONDS


def test_round_that_never_ends_leaves_other_work_a_share_of_the_time(clock):
    pauser, step_count = RoundPauser(), 0
    with announce_work(Work.ROUND):
        while clock.now < 10 * (MAX_PAUSE_SECONDS + MIN_RUN_SECONDS):
            pauser.pause_for_rounds()
            clock.now, step_count = clock.now + MIN_RUN_SECONDS / 10, step_count + 1
    assert 90 <= step_count <= 115


def test_no_pause_begins_after_the_timeout(clock):
    pauser = RoundPauser(timeout_seconds=40)
    clock.now = 40
    with announce_work(Work.ROUND):
        pauser.pause_for_rounds()
    assert clock.now == 40


@pytest.mark.parametrize("has_path", [False, True])
def test_missing_lock_file_delays_nothing(tmp_path, has_path):
    priority_lock_path.set(tmp_path / "missing" / "priority.lock" if has_path else None)
    with announce_work(Work.ROUND):
        assert not is_announced(Work.ROUND)
