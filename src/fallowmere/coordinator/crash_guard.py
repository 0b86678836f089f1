"""Keeps a run that kills its process, by native code or by its memory, from doing so at every leader.

A file marks each step of a trainer while it runs. A step whose file an earlier process has left was cut short
on this host, perhaps by an unrelated kill. It is first tried in a child process, whose death fails the run.
"""

import os
import resource
import signal
import threading
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from functools import partial, wraps
from pathlib import Path
from typing import Any, NoReturn

from fallowmere.errors import FallowmereError
from fallowmere.events import log_event
from fallowmere.training.server import ServerTrainer

MARKER_DIRECTORY_NAME = "steps"
# A child of a process with threads may deadlock. One that stops computing for this long proves nothing.
TRIAL_TIMEOUT_SECONDS = 30.0
PROGRESS_CPU_SECONDS = 0.01

_STEP_NAMES = ("create_initial_round", "load_state", "merge_round", "export_model")
_MAX_OOM_SCORE = "1000"
# The content of the marker of a step that runs after such a trial.
_UNTRIED = b"untried"

# By marker, the calls that have not returned. A cancelled task's thread goes on, and runs read their parents.
_call_counts: Counter[Path] = Counter()
_call_lock = threading.Lock()


def guard_trainer(trainer: ServerTrainer, state_directory: Path, run: str) -> ServerTrainer:
    """Make each step of the `trainer` of `run` raise `FallowmereError` if it is known to crash."""
    for name in _STEP_NAMES:
        marker_path = state_directory / MARKER_DIRECTORY_NAME / f"{run}.{name}"
        setattr(trainer, name, _guard_step(getattr(trainer, name), marker_path))
    return trainer


def _guard_step(step: Callable[..., Any], marker_path: Path) -> Callable[..., Any]:
    @wraps(step)
    def run_step(*arguments: Any, **options: Any) -> Any:
        with _call_lock:
            was_cut_short = not _call_counts[marker_path] and marker_path.exists()
        content = _try_step(partial(step, *arguments, **options), marker_path) if was_cut_short else b""
        # The file only needs to outlast the process, and a full disk must not fail the run.
        with _call_lock, suppress(OSError):
            _call_counts[marker_path] += 1
            marker_path.parent.mkdir(exist_ok=True)
            marker_path.write_bytes(content)
        try:
            return step(*arguments, **options)
        finally:
            with _call_lock, suppress(OSError):
                _call_counts[marker_path] -= 1
                if not _call_counts[marker_path]:
                    del _call_counts[marker_path]
                    marker_path.unlink()

    return run_step


def _try_step(step: Callable[[], object], marker_path: Path) -> bytes:
    """Return the content of the marker with which `step` may run, or raise `FallowmereError`."""
    subject = f"its step {marker_path.suffix[1:]} has ended a coordinator's process"
    exit_code = _try_in_child(step)
    log_event("step_tried", step=marker_path.name, exit_code=exit_code)
    if exit_code:
        raise FallowmereError(
            f"{subject}, and then a trial process with exit code {exit_code}; "
            "-9 usually means exhausted memory"
        )
    if exit_code is None and marker_path.read_bytes() == _UNTRIED:
        # The operator decides, by a resume, whether it runs again.
        marker_path.write_bytes(b"")
        raise FallowmereError(f"{subject} twice, and did not return in a trial process")
    return _UNTRIED if exit_code is None else b""


def _try_in_child(step: Callable[[], object]) -> int | None:
    """Return the exit code of a process that runs `step`, or None if it has stopped computing."""
    parent_pid = os.getpid()
    if (pid := os.fork()) == 0:
        _run_child(step, parent_pid)
    exit_code = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
    return None if exit_code == -signal.SIGALRM else exit_code


def _run_child(step: Callable[[], object], parent_pid: int) -> NoReturn:
    def extend_timeout(*_: object) -> None:
        if os.getppid() == parent_pid:
            signal.setitimer(signal.ITIMER_REAL, TRIAL_TIMEOUT_SECONDS)

    try:
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGALRM, signal.SIG_DFL)
        signal.setitimer(signal.ITIMER_REAL, TRIAL_TIMEOUT_SECONDS)
        signal.signal(signal.SIGPROF, extend_timeout)
        signal.siginterrupt(signal.SIGPROF, False)
        signal.setitimer(signal.ITIMER_PROF, PROGRESS_CPU_SECONDS, PROGRESS_CPU_SECONDS)
        # The child must not keep the ports and the lock if the coordinator is killed.
        os.closerange(3, resource.getrlimit(resource.RLIMIT_NOFILE)[0])
        with suppress(OSError):
            Path("/proc/self/oom_score_adj").write_text(_MAX_OOM_SCORE)
        step()
    finally:
        # The coordinator gets the same exception, and reports it.
        os._exit(0)
