"""Orders the work of a bank's processes, through a lock file.

The scheduler's idle priority does not suffice: an idle process still takes the sibling of a busy hardware
thread (journal/start-and-export.md).

Each kind of work locks its own byte of the file. The kernel releases a lock when its process ends. The locks
only affect speed, so every wait is bounded, and a file that cannot be locked is ignored.
"""

import fcntl
import math
import os
import struct
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from contextvars import ContextVar
from enum import IntEnum
from pathlib import Path

PRIORITY_LOCK_FILE_NAME = "priority.lock"
POLL_SECONDS = 0.025
# After a pause of this length, the work continues for MIN_RUN_SECONDS although a round is being computed.
MAX_PAUSE_SECONDS, MIN_RUN_SECONDS = 2.0, 1.0

# Locks of an open file description, which two threads do not share. conda's builds of Python lack the names.
_F_OFD_GETLK, _F_OFD_SETLK = 36, 37
_FLOCK = struct.Struct("hhqqi4x")

# None if this process coordinates its work with no other.
priority_lock_path: ContextVar[Path | None] = ContextVar("priority_lock_path", default=None)


class Work(IntEnum):
    """A kind of work. Its value is the offset of the byte that `announce_work` locks."""

    ROUND = 0
    COMPLETE_INDEX = 1
    FIRST_EXPORT = 2


@contextmanager
def announce_work(work: Work) -> Iterator[None]:
    """Make `is_announced(work)` true during the block. This never waits."""
    with _open_lock_file() as descriptor:
        if descriptor is not None:
            with suppress(OSError):
                fcntl.fcntl(descriptor, _F_OFD_SETLK, _FLOCK.pack(fcntl.F_RDLCK, os.SEEK_SET, work, 1, 0))
        yield


def is_announced(work: Work) -> bool:
    """Return whether any thread is in `announce_work(work)`. The test takes no lock."""
    with _open_lock_file() as descriptor, suppress(OSError):
        if descriptor is not None:
            reply = fcntl.fcntl(descriptor, _F_OFD_GETLK, _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, work, 1, 0))
            return bool(_FLOCK.unpack(reply)[0] != fcntl.F_UNLCK)
    return False


def wait_for_work(work: Work, timeout_seconds: float) -> bool:
    """Return True once `work` is not announced, or False after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while is_announced(work):
        if time.monotonic() >= deadline:
            return False
        time.sleep(POLL_SECONDS)
    return True


class RoundPauser:
    """Pauses a long computation, which calls `pause_for_rounds` often, while a round is being computed.

    No pause begins later than `timeout_seconds` from now.
    """

    def __init__(self, timeout_seconds: float = math.inf) -> None:
        self._next_pause_time, self._deadline = 0.0, time.monotonic() + timeout_seconds

    def pause_for_rounds(self) -> None:
        """Return once no `Work.ROUND` is announced, or after MAX_PAUSE_SECONDS."""
        is_due = self._next_pause_time <= time.monotonic() < self._deadline
        if is_due and not wait_for_work(Work.ROUND, MAX_PAUSE_SECONDS):
            self._next_pause_time = time.monotonic() + MIN_RUN_SECONDS


@contextmanager
def _open_lock_file() -> Iterator[int | None]:
    with ExitStack() as stack:
        descriptor = None
        if path := priority_lock_path.get():
            with suppress(OSError):
                descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
                stack.callback(os.close, descriptor)
        yield descriptor
