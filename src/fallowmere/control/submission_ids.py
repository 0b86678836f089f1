"""Gives a submission that is repeated after a lost answer the id of its first attempt."""

import fcntl
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from fallowmere.errors import InputError
from fallowmere.hashing import compute_digest
from fallowmere.runs.spec import draw_run_id

SUBMISSIONS_DIRECTORY_NAME = "submissions"
# A later equal request is a new submission, such as that of the next day.
RETRY_WINDOW_SECONDS = 3600.0


@contextmanager
def reserve_run_id(state_directory: Path, request: bytes) -> Iterator[str]:
    """Yield the id for `request`, and keep it for the next equal request unless the leader has answered.

    An empty file `DIGEST.ID` stands for an unanswered request. Its process holds a lock on it, so equal
    requests at the same time get different ids.
    """
    directory, digest = state_directory / SUBMISSIONS_DIRECTORY_NAME, compute_digest(request)
    new_path = directory / f"{digest}.{draw_run_id()}"
    with suppress(OSError):
        for path in directory.glob("*"):
            if time.time() - path.stat().st_mtime > RETRY_WINDOW_SECONDS:
                path.unlink()
    with ExitStack() as stack:
        path = next(
            (path for path in sorted(directory.glob(f"{digest}.*")) if _lock_file(stack, path, "r")), new_path
        )
        if path is new_path:
            # The bundle may be read-only.
            with suppress(OSError):
                directory.mkdir(parents=True, exist_ok=True)
            _lock_file(stack, path, "x")
        try:
            yield path.suffix[1:]
        except InputError:
            _delete_file(path)
            raise
        _delete_file(path)


def _lock_file(stack: ExitStack, path: Path, mode: str) -> bool:
    with suppress(OSError):
        fcntl.flock(stack.enter_context(path.open(mode)), fcntl.LOCK_EX | fcntl.LOCK_NB)
        return path.exists()
    return False


def _delete_file(path: Path) -> None:
    with suppress(OSError):
        path.unlink()
