"""Keeps a run that kills its process, by native code or by its memory, from doing so at every leader.

A file marks each step of a trainer while it runs. A step whose file exists has been cut short on this host,
perhaps by an unrelated kill. It is first tried in a child process, and only that child's death fails the run.
"""

import os
import resource
import signal
from collections.abc import Callable
from contextlib import suppress
from functools import partial, wraps
from pathlib import Path
from typing import Any, NoReturn

from fallowmere.errors import FallowmereError
from fallowmere.events import log_event
from fallowmere.training.server import ServerTrainer

MARKER_DIRECTORY_NAME = "steps"
# A child of a process with threads may deadlock. That is no evidence against the run.
TRIAL_TIMEOUT_SECONDS = 30

_STEP_NAMES = ("create_initial_round", "load_state", "merge_round", "export_model")
_MAX_OOM_SCORE = "1000"


def guard_trainer(trainer: ServerTrainer, state_directory: Path, run: str) -> ServerTrainer:
    """Make each step of the `trainer` of `run` raise `FallowmereError` if it is known to crash."""
    for name in _STEP_NAMES:
        marker_path = state_directory / MARKER_DIRECTORY_NAME / f"{run}.{name}"
        setattr(trainer, name, _guard_step(getattr(trainer, name), marker_path))
    return trainer


def _guard_step(step: Callable[..., Any], marker_path: Path) -> Callable[..., Any]:
    @wraps(step)
    def run_step(*arguments: Any, **options: Any) -> Any:
        if marker_path.exists():
            exit_code = _try_in_child(partial(step, *arguments, **options))
            log_event("step_tried", step=marker_path.name, exit_code=exit_code)
            if exit_code:
                raise FallowmereError(
                    f"its step {marker_path.suffix[1:]} has ended a coordinator's process, and then a "
                    f"trial process with exit code {exit_code}; -9 usually means exhausted memory"
                )
        # The file only needs to outlast the process, and a full disk must not fail the run.
        with suppress(OSError):
            marker_path.parent.mkdir(exist_ok=True)
            marker_path.touch()
        try:
            return step(*arguments, **options)
        finally:
            with suppress(OSError):
                marker_path.unlink()

    return run_step


def _try_in_child(step: Callable[[], object]) -> int | None:
    """Return the exit code of a process that runs `step`, or None after the timeout."""
    if (pid := os.fork()) == 0:
        _run_child(step)
    exit_code = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
    return None if exit_code == -signal.SIGALRM else exit_code


def _run_child(step: Callable[[], object]) -> NoReturn:
    try:
        signal.signal(signal.SIGALRM, signal.SIG_DFL)
        signal.alarm(TRIAL_TIMEOUT_SECONDS)
        # The child must not keep the ports and the lock if the coordinator is killed.
        os.closerange(3, resource.getrlimit(resource.RLIMIT_NOFILE)[0])
        with suppress(OSError):
            Path("/proc/self/oom_score_adj").write_text(_MAX_OOM_SCORE)
        step()
    finally:
        # The coordinator gets the same exception, and reports it.
        os._exit(0)
