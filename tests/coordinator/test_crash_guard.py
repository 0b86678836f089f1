"""The trial of a step that an earlier process did not finish."""

import os
import signal
import threading
import time
from types import SimpleNamespace

import pytest

from fallowmere.coordinator import crash_guard
from fallowmere.errors import FallowmereError

pytestmark = pytest.mark.filterwarnings("ignore:.*use of fork.*:DeprecationWarning")


def guard_merge(directory, merge_round):
    """Return the guarded `merge_round`, and the path of its marker."""
    trainer = SimpleNamespace(
        create_initial_round=id, load_state=id, merge_round=merge_round, export_model=id
    )
    marker_path = directory / crash_guard.MARKER_DIRECTORY_NAME / "run.merge_round"
    marker_path.parent.mkdir()
    return crash_guard.guard_trainer(trainer, directory, "run").merge_round, marker_path


def test_step_that_still_runs_in_this_process_is_no_crash(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "fork", lambda: pytest.fail("the step was tried in a child"))
    merge_round, marker_path = guard_merge(tmp_path, lambda action: action())
    assert merge_round(lambda: (merge_round(lambda: "inner"), marker_path.exists())) == ("inner", True)
    assert not marker_path.exists()


def test_timeout_of_a_trial_starts_again_while_it_computes(tmp_path):
    test_pid = os.getpid()

    def compute_and_die():
        assert os.getpid() != test_pid
        signal.setitimer(signal.ITIMER_REAL, 1e6)
        while time.process_time() < 100 * crash_guard.PROGRESS_CPU_SECONDS:
            if signal.getitimer(signal.ITIMER_REAL)[0] <= crash_guard.TRIAL_TIMEOUT_SECONDS:
                os.kill(os.getpid(), signal.SIGKILL)

    merge_round, marker_path = guard_merge(tmp_path, compute_and_die)
    marker_path.touch()
    with pytest.raises(FallowmereError, match="exit code -9"):
        merge_round()


def test_step_that_hangs_in_its_trials_ends_a_coordinator_twice_at_most(tmp_path, monkeypatch):
    monkeypatch.setattr(crash_guard, "TRIAL_TIMEOUT_SECONDS", 0.05)
    test_pid = os.getpid()
    merge_round, marker_path = guard_merge(
        tmp_path, lambda: marker_path.read_bytes() if os.getpid() == test_pid else threading.Event().wait()
    )
    marker_path.touch()
    marker_path.write_bytes(merge_round())
    with pytest.raises(FallowmereError, match="twice"):
        merge_round()
    merge_round()
