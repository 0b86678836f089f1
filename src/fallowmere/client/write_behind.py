"""Files whose new content survives the process at once, and a power loss a moment later.

A bank catches up from the leader at each start, so an old disk is safe, and no upload waits for an fsync
(journal/bank-catch-up.md).
"""

import os
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from fallowmere.errors import InputError
from fallowmere.files import sync_directory
from fallowmere.hashing import Buffer

_Content = TypeVar("_Content")


class WriteBehindFile:
    """Writes a staged copy next to `path`, which a thread then syncs and renames to `path`."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._executor = ThreadPoolExecutor(1, "sync")
        self._sync: Future[None] | None = None

    def write(self, *parts: Buffer) -> None:
        """Make `read_latest` return the concatenation of `parts`. Waits for the previous write's sync."""
        self.flush()
        temporary_path = self._path.with_name(f".{self._path.name}.tmp")
        with os.fdopen(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
            file.writelines(parts)
        temporary_path.replace(get_staged_path(self._path))
        self._sync = self._executor.submit(self._sync_staged_copy)

    def flush(self) -> None:
        """Wait until the latest write is durable. Its failure is raised once; a later write replaces it."""
        sync, self._sync = self._sync, None
        if sync is not None:
            sync.result()

    def close(self) -> None:
        """Flush, and end the thread."""
        self._executor.shutdown()
        self.flush()

    def _sync_staged_copy(self) -> None:
        staged_path = get_staged_path(self._path)
        with staged_path.open("rb") as file:
            os.fsync(file.fileno())
        staged_path.replace(self._path)
        sync_directory(self._path.parent)


def get_staged_path(path: Path) -> Path:
    """Return where the next content of `path` is until it is durable."""
    return path.with_name(f"{path.name}.staged")


def read_latest(path: Path, read_file: Callable[[Path], _Content]) -> _Content | None:
    """Return the latest whole content of `path`, if any. `read_file` raises `InputError` for a torn file."""
    with suppress(FileNotFoundError, InputError):
        return read_file(get_staged_path(path))
    try:
        return read_file(path)
    except FileNotFoundError:
        return None
