"""How a bank's commands start a child: as a program, or by a fork."""

import os
import sys
import traceback
from collections.abc import Callable
from typing import NoReturn

from fallowmere.replication import exec_child


def create_child_command(module: str, argument: str) -> list[str]:
    """Return a command that is killed with the thread that starts it, so start it from the event loop."""
    guard = [sys.executable, "-I", exec_child.__file__, str(os.getpid())]
    return [*guard, sys.executable, "-P", "-m", module, argument]


def create_child_environment() -> dict[str, str]:
    """Return the environment in which a child finds a custom model where this process would."""
    return os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}


def fork_child(run_child: Callable[[], int]) -> int:
    """Return the id of a child that exits with the result of `run_child`."""
    return os.fork() or _run_and_exit(run_child)


def _run_and_exit(run_child: Callable[[], int]) -> NoReturn:
    exit_code = 1
    try:
        exit_code = run_child()
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(exit_code)
