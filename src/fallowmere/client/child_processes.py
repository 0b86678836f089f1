"""How a following client starts a module as a program."""

import os
import sys

from fallowmere.replication import exec_child


def create_child_command(module: str, argument: str) -> list[str]:
    """Return a command that is killed with the thread that starts it, so start it from the event loop."""
    guard = [sys.executable, "-I", exec_child.__file__, str(os.getpid())]
    return [*guard, sys.executable, "-P", "-m", module, argument]


def create_child_environment() -> dict[str, str]:
    """Return the environment in which a child finds a custom model where this process would."""
    return os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
