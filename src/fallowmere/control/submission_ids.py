"""What an operator's bundle knows of its commands: the unanswered ones, and the undelivered confirmations."""

import fcntl
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import msgspec

from fallowmere.errors import InputError
from fallowmere.files import write_atomically
from fallowmere.hashing import compute_digest
from fallowmere.runs.requests import RETRY_WINDOW_SECONDS, Confirmation, OperatorRequest
from fallowmere.runs.spec import draw_run_id

SUBMISSIONS_DIRECTORY_NAME = "submissions"
_REQUEST_PREFIX = "request-"
_CONFIRMATION_PREFIX = "confirmation-"


@contextmanager
def reserve_run_id(state_directory: Path, request: bytes) -> Iterator[str]:
    """Yield the id for `request`, and keep it for the next equal request unless the leader has answered."""
    with _reserve_file(state_directory, compute_digest(request)) as path:
        yield path.suffix[1:]


def list_reserved_run_ids(state_directory: Path, request: bytes) -> list[str]:
    """Return the ids that `reserve_run_id` keeps for `request`."""
    with suppress(OSError):
        paths = (state_directory / SUBMISSIONS_DIRECTORY_NAME).glob(f"{compute_digest(request)}.*")
        return [path.suffix[1:] for path in paths]
    return []


def store_confirmation(state_directory: Path, confirmation: Confirmation) -> None:
    """Keep `confirmation` for `deliver_confirmations`, unless the bundle is read-only."""
    content, directory = msgspec.json.encode(confirmation), state_directory / SUBMISSIONS_DIRECTORY_NAME
    with suppress(OSError):
        directory.mkdir(parents=True, exist_ok=True)
        write_atomically(directory / (_CONFIRMATION_PREFIX + compute_digest(content)), content)


def deliver_confirmations(state_directory: Path, send_request: Callable[[Confirmation], object]) -> None:
    """Pass each stored confirmation to `send_request`, and delete it once the leader has answered."""
    paths = []
    with suppress(OSError):
        paths = list((state_directory / SUBMISSIONS_DIRECTORY_NAME).glob(f"{_CONFIRMATION_PREFIX}*"))
    for path in paths:
        # A restore may have lost its model.
        with suppress(OSError, msgspec.DecodeError, InputError):
            send_request(msgspec.json.decode(path.read_bytes(), type=Confirmation))
        _delete_file(path)


@contextmanager
def reserve_request(
    state_directory: Path, command: object, create_request: Callable[[], OperatorRequest]
) -> Iterator[OperatorRequest]:
    """Yield the unanswered request of an equal `command`, or else the result of `create_request`.

    That result depends on the leader's state, which the first attempt may have changed. Any other command
    about runs in between shows that the operator has gone on, so that this one is no repeat.
    """
    name = _REQUEST_PREFIX + compute_digest(msgspec.json.encode(command))
    discard_requests(state_directory, kept_name=name)
    with _reserve_file(state_directory, name) as path:
        try:
            request: OperatorRequest = msgspec.json.decode(path.read_bytes(), type=OperatorRequest)
        except (OSError, msgspec.DecodeError):
            request = create_request()
            with suppress(OSError):
                path.write_bytes(msgspec.json.encode(request))
        yield request


def discard_requests(state_directory: Path, kept_name: str = "") -> None:
    """Forget the unanswered requests, except those in the files with the stem `kept_name`."""
    with suppress(OSError):
        for path in (state_directory / SUBMISSIONS_DIRECTORY_NAME).glob(f"{_REQUEST_PREFIX}*"):
            if path.stem != kept_name:
                _delete_file(path)


def discard_run_id(state_directory: Path, run_id: str) -> bool:
    """Forget this bundle's unanswered submission of `run_id`, and return whether it had one."""
    paths = []
    with suppress(OSError):
        paths = list((state_directory / SUBMISSIONS_DIRECTORY_NAME).glob(f"*.{run_id}"))
    for path in paths:
        _delete_file(path)
    return bool(paths)


@contextmanager
def _reserve_file(state_directory: Path, name: str) -> Iterator[Path]:
    """Yield the file `NAME.ID`, which stands for a command until the leader has answered.

    Its process holds a lock on it, so equal commands at the same time get different files.
    """
    directory = state_directory / SUBMISSIONS_DIRECTORY_NAME
    new_path = directory / f"{name}.{draw_run_id()}"
    with suppress(OSError):
        for path in directory.glob("*"):
            if time.time() - path.stat().st_mtime > RETRY_WINDOW_SECONDS:
                path.unlink()
    with ExitStack() as stack:
        path = next(
            (path for path in sorted(directory.glob(f"{name}.*")) if _lock_file(stack, path, "r")), new_path
        )
        if path is new_path:
            # The bundle may be read-only.
            with suppress(OSError):
                directory.mkdir(parents=True, exist_ok=True)
            _lock_file(stack, path, "x")
        try:
            yield path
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
