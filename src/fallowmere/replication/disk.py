"""Runs file operations off the event loop, and stops the replica at the first one that fails."""

import asyncio
import os
import sqlite3
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import TypeVar, TypeVarTuple

from fallowmere.hashing import Buffer
from fallowmere.replication.errors import StorageError

BLOB_THREAD_COUNT = 8
# Concurrent fsyncs share the disk's flushes, so a replica with a slow disk catches up that much sooner.
SYNC_THREAD_COUNT = 32
STALL_SECONDS = 20.0

_Result = TypeVar("_Result")
_Arguments = TypeVarTuple("_Arguments")


def overwrite_file(path: Path, content: Buffer) -> None:
    """Durably overwrite the start of `path`. Within its old size, that needs no commit of the journal."""
    with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        file.write(content)
        file.flush()
        os.fdatasync(file.fileno())


class Disk:
    """The state directory of one replica.

    After a failed fsync the kernel may drop the dirty pages and report success next time. No operation is
    therefore retried, and none runs after a failure.
    """

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._failure_message: str | None = None
        self._failed = asyncio.Event()
        self._start_times: dict[int, float] = {}
        self._ordered_executor = ThreadPoolExecutor(1, "replica-metadata")
        self._log_executor = ThreadPoolExecutor(1, "replica-log")
        self._parallel_executor = ThreadPoolExecutor(BLOB_THREAD_COUNT, "replica-blobs")
        self._sync_executor = ThreadPoolExecutor(SYNC_THREAD_COUNT, "replica-sync")

    @property
    def is_stalled(self) -> bool:
        """Whether an operation has been running for longer than `STALL_SECONDS`."""
        return any(time.monotonic() - start > STALL_SECONDS for start in list(self._start_times.values()))

    async def run_ordered(
        self, function: Callable[[*_Arguments], _Result], *arguments: *_Arguments
    ) -> _Result:
        """Call `function` on the one thread that owns the mirror."""
        return await self._run_in_executor(self._ordered_executor, partial(function, *arguments))

    async def run_on_log(
        self, function: Callable[[*_Arguments], _Result], *arguments: *_Arguments
    ) -> _Result:
        """Call `function` on the one thread that owns the commit log, where a commit waits for no fsync."""
        return await self._run_in_executor(self._log_executor, partial(function, *arguments))

    async def run_parallel(
        self, function: Callable[[*_Arguments], _Result], *arguments: *_Arguments
    ) -> _Result:
        """Call `function` on one of the threads for blobs."""
        return await self._run_in_executor(self._parallel_executor, partial(function, *arguments))

    async def run_sync(self, function: Callable[[*_Arguments], _Result], *arguments: *_Arguments) -> _Result:
        """Call `function`, which only waits for fsyncs, beside all other operations."""
        return await self._run_in_executor(self._sync_executor, partial(function, *arguments))

    async def raise_on_failure(self) -> None:
        """Raise `StorageError` as soon as any operation has failed."""
        await self._failed.wait()
        raise StorageError(self._failure_message)

    async def close(self) -> None:
        """Refuse further operations, and wait for those that are running."""
        self._failure_message = self._failure_message or f"the replica in {self.directory} has stopped"
        for executor in (
            self._ordered_executor,
            self._log_executor,
            self._parallel_executor,
            self._sync_executor,
        ):
            await asyncio.to_thread(executor.shutdown)

    async def _run_in_executor(
        self, executor: ThreadPoolExecutor, function: Callable[[], _Result]
    ) -> _Result:
        self._check_health()
        loop = asyncio.get_running_loop()
        return await loop.run_in_executor(executor, self._call_function, function, loop)

    def _call_function(self, function: Callable[[], _Result], loop: asyncio.AbstractEventLoop) -> _Result:
        self._check_health()
        self._start_times[threading.get_ident()] = time.monotonic()
        try:
            return function()
        except (OSError, sqlite3.Error) as error:
            # The failure is recorded on the worker thread, because the caller may have been cancelled.
            self._failure_message = self._failure_message or (
                f"storage failure in {self.directory}: {error}. This replica has stopped; free or "
                "replace the disk and start it again, and it catches up from the other replicas"
            )
            loop.call_soon_threadsafe(self._failed.set)
            raise StorageError(self._failure_message) from error
        finally:
            del self._start_times[threading.get_ident()]

    def _check_health(self) -> None:
        if self._failure_message is not None:
            raise StorageError(self._failure_message)
