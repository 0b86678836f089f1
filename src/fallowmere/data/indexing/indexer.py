"""Keeps the index of a running client current. As a program, this is the background build."""

import importlib
import logging
import math
import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from dataclasses import replace
from pathlib import Path
from typing import Self, TypeVar

import msgspec

from fallowmere.client_imports import limit_client_imports
from fallowmere.data.files import watcher
from fallowmere.data.files.interruption import check_interruption, interrupt_on, pause_with
from fallowmere.data.files.snapshot import TableChangedError
from fallowmere.data.indexing import pages
from fallowmere.data.indexing.cache import clear_verified_caches, is_intact
from fallowmere.data.indexing.index import BankIndex, CacheEntry, find_latest_index, list_entries
from fallowmere.data.indexing.index_loader import IndexLoader
from fallowmere.data.schema import Schema
from fallowmere.errors import FallowmereError, InputError
from fallowmere.events import log_event
from fallowmere.memory import trim_heap, tune_client_memory
from fallowmere.work_priority import (
    RoundPauser,
    Work,
    announce_work,
    priority_lock_path,
    wait_for_work,
)

# A failed build is repeated, since a read error may be transient. The delay doubles up to the maximum.
RETRY_SECONDS, MAX_RETRY_SECONDS = 60.0, 3600.0
# Listing a table of thousands of files takes at most this share of the time.
_MAX_LISTING_SHARE = 0.01
_POLL_SECONDS = 0.2
# Pages take at most this share of one core.
MAX_PAGE_CPU_SHARE = 0.02
# A page waits at most this long for a complete index of the bank.
BACKGROUND_WAIT_SECONDS = 300.0
# An export needs the complete index, so a build that has not ended after this time stops pausing for rounds.
COMPLETE_INDEX_PAUSE_SECONDS = 40.0

_Result = TypeVar("_Result")
_logger = logging.getLogger(__name__)


class BankIndexer:
    """Serves the best index that exists, while a process of idle priority builds a better one.

    A thread would not do: at idle priority it could be descheduled while it holds the interpreter lock.
    """

    def __init__(self, bank_directory: Path, schema: Schema, cache_directory: Path) -> None:
        self._bank_directory, self._schema, self._cache_directory = bank_directory, schema, cache_directory
        self._loader = IndexLoader(bank_directory, schema, cache_directory, self._report_failure)
        self.closed = threading.Event()
        self._lock = threading.Lock()
        self._index: BankIndex | None = None
        self._indexed_signatures: list[str] = []
        self._observed_signatures: list[str] = []
        self._next_build_time = self._next_listing_time = self._next_page_time = 0.0
        self._retry_seconds = RETRY_SECONDS
        self._process: subprocess.Popen[bytes] | None = None
        self._reported_cause = ""
        self._needs_new_rows = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Interrupt every thread that reads a table, and end the background build."""
        self.closed.set()
        with self._lock:
            self._stop_build()

    def get_index(self) -> BankIndex:
        """Return the latest index. Only the first call reads rows, and only a bounded number of them.

        While a table is being replaced, or if its replacement is invalid, the result is the previous index,
        also after a restart. An invalid value that only the complete index reaches is reported as a warning.

        Raises:
            InputError: The first call found an invalid value, and no earlier index exists.
        """
        with self._lock, interrupt_on(self.closed):
            index = self._index
            if index is None or not (is_intact(index.train.path) and is_intact(index.validation.path)):
                index, self._next_listing_time = self._open_first_index(), 0.0
            if not all(is_intact(page.path) for page in index.pages):
                index = self._load_pages(index)
            if time.monotonic() < self._next_listing_time:
                return index
            started_at = time.thread_time()
            try:
                entries = self._loader.poll_entries()
            except InputError as error:
                self._report_failure(str(error))
                return index
            self._next_listing_time = (
                time.monotonic() + (time.thread_time() - started_at) / _MAX_LISTING_SHARE
            )
            return self._update_index(index, entries)

    def get_newest_index(self) -> BankIndex:
        """Return an index of the present tables, for a run that begins. It may be provisional.

        `get_index` serves earlier rows during a background build. This does so only for tables that are
        invalid, or still being written after a short wait, during which other threads get their index.
        """
        deadline = time.monotonic() + watcher.QUIET_SECONDS + 2 * _POLL_SECONDS
        with interrupt_on(self.closed):
            while not self._adopt_complete_tables():
                if time.monotonic() >= deadline:
                    self._report_failure(self._loader.describe_incomplete_table())
                    break
                check_interruption(_POLL_SECONDS)
        self.get_index()
        # The first run leaves this file, so that each later one gets other legitimate rows.
        positions_path = self._cache_directory / pages.POSITIONS_FILE_NAME
        self._needs_new_rows |= positions_path.exists()
        positions_path.touch(mode=0o600)
        return self.get_index()

    def _adopt_complete_tables(self) -> bool:
        """Index the tables if they have changed, and return False if they are being written."""
        with self._lock:
            try:
                entries = self._loader.poll_entries()
            except InputError:
                return True
            if entries and [entry.snapshot.signature for entry in entries] != self._indexed_signatures:
                self._open_first_index()
            return bool(entries) or self._index is None

    def use_complete_index(self, use: Callable[[BankIndex], _Result]) -> _Result:
        """Return `use` of the complete index, as `IndexLoader.use_complete_index` does in this thread.

        `use` must not call this object.

        Raises:
            InputError: The training table has an invalid value, and no earlier complete index exists.
        """
        with self._lock, interrupt_on(self.closed):
            self._stop_build()
            clear_verified_caches()
            return self._loader.use_complete_index(lambda *opened: use(self._adopt_index(*opened)))

    def get_complete_index(self) -> BankIndex:
        """Return the index that `use_complete_index` uses."""
        return self.use_complete_index(lambda index: index)

    def _open_first_index(self) -> BankIndex:
        try:
            # A round that uses an earlier index waits for this call, which must not pause for that round.
            with _pause_for_rounds() if self._index is None else nullcontext():
                return self._loader.use_first_index(self._adopt_index)
        except InputError as error:
            if self._index is None and not any(self._cache_directory.glob("validation.*.cache")):
                raise
            # A supervisor restarts the client after any error but InputError.
            raise FallowmereError(f"{error} (the table was valid earlier; is it being rewritten?)") from error

    def _update_index(self, index: BankIndex, entries: list[CacheEntry]) -> BankIndex:
        """`entries` is empty while a table is being written."""
        signatures = [entry.snapshot.signature for entry in entries]
        if (
            entries
            and signatures == self._indexed_signatures == self._observed_signatures
            and index.train.is_complete
        ):
            return self._update_pages(index)
        if signatures != self._observed_signatures:
            self._stop_build()
            self._observed_signatures, self._retry_seconds = signatures, RETRY_SECONDS
            self._next_build_time = 0.0
        if not entries:
            return index
        has_exited = self._process is not None and self._process.poll() is not None
        train, validation = (entry.find_cache() for entry in entries)
        if train and validation:
            index = self._adopt_index(BankIndex(self._schema, train, validation), entries)
        elif has_exited:
            exit_code, message = self._stop_build()
            if not index.train.is_complete and (
                previous := find_latest_index(self._schema, self._cache_directory)
            ):
                index = self._adopt_index(previous, [])
                self._observed_signatures = signatures
            self._report_failure(message or f"the indexing process ended with exit code {exit_code}")
            self._next_build_time = time.monotonic() + self._retry_seconds
            self._retry_seconds = min(2 * self._retry_seconds, MAX_RETRY_SECONDS)
        elif self._process is None and time.monotonic() >= self._next_build_time and not self.closed.is_set():
            self._start_build()
        return index

    def _update_pages(self, index: BankIndex) -> BankIndex:
        """Build the requested pages of `index`, which is the complete index of the current tables."""
        if self._needs_new_rows:
            self._needs_new_rows = False
            pages.request_page(index.train, 0)
        if self._process is None:
            is_due = time.monotonic() >= self._next_page_time and not self.closed.is_set()
            if is_due and pages.list_requested_labels(index.train):
                self._start_build(has_pages=True)
        elif self._process.poll() is not None:
            exit_code, message = self._stop_build()
            if exit_code:
                self._report_failure(message or f"the indexing process ended with exit code {exit_code}")
            delay_seconds = MAX_RETRY_SECONDS if exit_code else float(message) / MAX_PAGE_CPU_SHARE
            self._next_page_time = time.monotonic() + delay_seconds
            return self._load_pages(index)
        return index

    def _load_pages(self, index: BankIndex) -> BankIndex:
        self._index = replace(index, pages=pages.load_pages(index.train, self._schema))
        return self._index

    def _adopt_index(self, index: BankIndex, entries: list[CacheEntry]) -> BankIndex:
        """Serve `index`. `entries` is empty if it is not the index of the current tables."""
        self._stop_build()
        is_new = index != self._index
        previous, index = self._index or index, self._load_pages(index)
        self._indexed_signatures = self._observed_signatures = [entry.snapshot.signature for entry in entries]
        self._next_build_time, self._reported_cause = 0.0, ""
        pairs = (previous.train, index.train), (previous.validation, index.validation)
        for entry, (old, new) in zip(entries, pairs, strict=False):
            # The last complete cache stays until the new table is known to be valid.
            if new.is_complete:
                # Another thread may still be reading the previous index.
                entry.delete_other_caches([old.path, new.path])
                if old.path != new.path:
                    # `find_latest_index` must find this cache, also if it is older than the previous one.
                    os.utime(new.path)
            if old.is_complete and old.table_digest != new.table_digest:
                _logger.warning(
                    "%r has changed; training continues on its new rows", str(entry.snapshot.path)
                )
        if is_new:
            log_event(
                "index_loaded",
                is_complete=index.train.is_complete,
                train_digest=index.train.table_digest,
                validation_digest=index.validation.table_digest,
            )
        return index

    def _report_failure(self, cause: str) -> None:
        if cause != self._reported_cause:
            self._reported_cause = cause
            log_event("index_failed", cause=cause)
            _logger.warning("training continues on the rows that were indexed earlier: %r", cause)

    def _start_build(self, has_pages: bool = False) -> None:
        arguments: list[str | Path] = [self._bank_directory, self._cache_directory, str(int(has_pages))]
        arguments.append(priority_lock_path.get() or "")
        encoded_schema = msgspec.json.encode(self._schema)
        self._process = subprocess.Popen(
            [sys.executable, "-P", "-m", __name__, *arguments, encoded_schema, *self._observed_signatures],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
        )
        os.sched_setscheduler(self._process.pid, os.SCHED_IDLE, os.sched_param(0))

    def _stop_build(self) -> tuple[int, str]:
        """End the build, if any, and return its exit code and its error message or CPU seconds."""
        process, self._process = self._process, None
        if process is None:
            return 0, ""
        process.kill()
        message, _ = process.communicate()
        return process.returncode, message.decode()


@contextmanager
def _pause_for_rounds(timeout_seconds: float = math.inf) -> Iterator[None]:
    """Pause the block's reads during each round that begins within `timeout_seconds`."""
    with pause_with(RoundPauser(timeout_seconds).pause_for_rounds):
        check_interruption()
        yield
        # The next build gets these pages. On a virtual machine, the first use of other ones costs far more.
        trim_heap()


def _exit_with_parent() -> None:
    os.read(sys.stdin.fileno(), 1)
    os._exit(1)


def _run_build(
    bank_directory: str,
    cache_directory: str,
    has_pages: str,
    lock_path: str,
    encoded_schema: str,
    *signatures: str,
) -> int:
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    priority_lock_path.set(Path(lock_path) if lock_path else None)
    schema = msgspec.json.decode(encoded_schema, type=Schema)
    if int(has_pages):
        # An export needs the complete index, and would build a missing one while the bank cannot score.
        wait_for_work(Work.COMPLETE_INDEX, BACKGROUND_WAIT_SECONDS)
    pause_seconds = math.inf if int(has_pages) else COMPLETE_INDEX_PAUSE_SECONDS
    try:
        with (
            nullcontext() if int(has_pages) else announce_work(Work.COMPLETE_INDEX),
            _pause_for_rounds(pause_seconds),
        ):
            with limit_client_imports():
                importlib.import_module("fallowmere.data.indexing.cache_builder")
            tune_client_memory()
            entries = list_entries(Path(bank_directory), schema, Path(cache_directory))
            for entry, signature in zip(entries, signatures, strict=True):
                if entry.snapshot.signature != signature:
                    raise TableChangedError(f"{entry.snapshot.path} changed before it was read")
                cache = entry.open_cache(is_background=True, keep_others=True)
                for label in pages.list_requested_labels(cache) if int(has_pages) else ():
                    entry.build_page(label)
    except (FallowmereError, OSError) as error:
        # A longer message could fill the pipe, which the parent reads only after the exit.
        sys.stdout.buffer.write(str(error)[:4000].encode(errors="backslashreplace"))
        return 1
    sys.stdout.write(str(time.process_time()))
    return 0


if __name__ == "__main__":
    sys.exit(_run_build(*sys.argv[1:]))
