"""Keeps the index of a running client current. As a program, this is the background build."""

import logging
import os
import subprocess
import sys
import threading
import time
from contextlib import suppress
from functools import partial
from itertools import count
from pathlib import Path
from typing import Self

import msgspec

from fallowmere.data.fingerprints import find_table_ctime
from fallowmere.data.index import (
    INDEXED_TABLES,
    BankIndex,
    CacheEntry,
    TableChangedError,
    can_complete_latest_index,
    complete_latest_index,
    find_latest_index,
    list_entries,
)
from fallowmere.data.schema import Schema
from fallowmere.errors import FallowmereError, InputError
from fallowmere.events import log_event

# A table is indexed once it has not been written for this long, since half a CSV file is valid too.
DEBOUNCE_SECONDS = 5.0
# A table that has only got new files after this many debounces is a stream, which never becomes stable.
MAX_DEBOUNCE_COUNT = 12
# A failed build is repeated, since a read error may be transient. The delay doubles up to the maximum.
RETRY_SECONDS, MAX_RETRY_SECONDS = 60.0, 3600.0
# The subdirectory of a client's cache directory to which `open_offline_index` writes.
OFFLINE_DIRECTORY_NAME = "offline"
# Listing a table of thousands of files takes at most this share of the time.
_MAX_LISTING_SHARE = 0.01

_logger = logging.getLogger(__name__)


class BankIndexer:
    """Serves the best index that exists, while a process of idle priority builds a better one.

    A thread would not do: at idle priority it could be descheduled while it holds the interpreter lock.
    """

    def __init__(self, bank_directory: Path, schema: Schema, cache_directory: Path) -> None:
        self._bank_directory, self._schema, self._cache_directory = bank_directory, schema, cache_directory
        self.closed = threading.Event()
        self._lock = threading.Lock()
        self._index: BankIndex | None = None
        self._indexed_signatures: list[str] = []
        self._observed_signatures: list[str] = []
        self._next_build_time = self._next_listing_time = 0.0
        self._retry_seconds = RETRY_SECONDS
        self._process: subprocess.Popen[bytes] | None = None
        self._reported_cause = ""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.closed.set()
        with self._lock:
            self._next_build_time = float("inf")
            self._stop_build()

    def get_index(self) -> BankIndex:
        """Return the latest index. Only the first call reads rows, and only a bounded number of them.

        While a table is being replaced, or if its replacement is invalid, the result is the previous index,
        also after a restart. An invalid value that only the complete index reaches is reported as a warning.

        Raises:
            InputError: The first call found an invalid value, and no earlier index exists.
        """
        with self._lock:
            index = self._index
            if index is None or not (index.train.path.exists() and index.validation.path.exists()):
                return self._open_first_index()
            if time.monotonic() < self._next_listing_time:
                return index
            started_at = time.thread_time()
            try:
                entries = self._list_entries()
            except InputError as error:
                self._report_failure(str(error))
                return index
            self._next_listing_time = (
                time.monotonic() + (time.thread_time() - started_at) / _MAX_LISTING_SHARE
            )
            return self._update_index(index, entries)

    def get_complete_index(self) -> BankIndex:
        """Return the complete index of the current tables, which this thread builds if necessary.

        While a table is being replaced or is invalid, the result is the previous index, with a warning.

        Raises:
            InputError: The training table has an invalid value, and no earlier complete index exists.
        """
        index = self.get_index()
        with self._lock, suppress(InputError):
            signatures = [entry.signature for entry in self._list_entries()]
            if index is self._index and index.train.is_complete and signatures == self._indexed_signatures:
                return index
        while True:
            try:
                with self._lock:
                    self._stop_build()
                    return self._open_index(can_estimate=False)
            except TableChangedError as error:
                if self.closed.is_set():
                    raise
                _logger.warning("the final head waits for the table: %r", str(error))

    def _list_entries(self) -> list[CacheEntry]:
        return list_entries(self._bank_directory, self._schema, self._cache_directory)

    def _open_first_index(self) -> BankIndex:
        try:
            index = self._open_index(can_estimate=True)
        except InputError as error:
            if self._index is None and not any(self._cache_directory.glob("validation.*.cache")):
                raise
            # A supervisor restarts the client after any error but InputError.
            raise FallowmereError(f"{error} (the table was valid earlier; is it being rewritten?)") from error
        if self._indexed_signatures and not index.train.is_complete:
            self._start_build()
        return index

    def _open_index(self, can_estimate: bool) -> BankIndex:
        """Adopt the index of the current tables or, if they are invalid or changing, the previous one."""
        previous = find_latest_index(self._schema, self._cache_directory, can_estimate)
        try:
            entries = _list_stable_entries(
                self._bank_directory, self._schema, self._cache_directory, self.closed, can_estimate
            )
            index = BankIndex(
                self._schema, *(entry.open_cache(can_estimate, keep_others=True) for entry in entries)
            )
        except (InputError, TableChangedError) as error:
            if previous is None and not can_estimate and isinstance(error, TableChangedError):
                directory = self._cache_directory
                previous = complete_latest_index(self._bank_directory, self._schema, directory, directory)
            if previous is None:
                raise
            self._adopt_index(previous, [])
            self._report_failure(str(error))
            return previous
        self._adopt_index(index, entries)
        return index

    def _update_index(self, index: BankIndex, entries: list[CacheEntry]) -> BankIndex:
        signatures = [entry.signature for entry in entries]
        if signatures == self._indexed_signatures == self._observed_signatures and index.train.is_complete:
            return index
        if signatures != self._observed_signatures:
            self._stop_build()
            self._observed_signatures, self._next_build_time = signatures, time.monotonic() + DEBOUNCE_SECONDS
            self._retry_seconds = RETRY_SECONDS
        has_exited = self._process is not None and self._process.poll() is not None
        train, validation = (entry.find_cache() for entry in entries)
        if train and validation:
            index = BankIndex(self._schema, train, validation)
            self._adopt_index(index, entries)
        elif has_exited:
            exit_code, message = self._stop_build()
            if not index.train.is_complete and (
                previous := find_latest_index(self._schema, self._cache_directory)
            ):
                index = previous
                self._adopt_index(index, [])
                self._observed_signatures = signatures
            self._report_failure(message or f"the indexing process ended with exit code {exit_code}")
            self._next_build_time = time.monotonic() + self._retry_seconds
            self._retry_seconds = min(2 * self._retry_seconds, MAX_RETRY_SECONDS)
        elif self._process is None and time.monotonic() >= self._next_build_time:
            self._start_build()
        return index

    def _adopt_index(self, index: BankIndex, entries: list[CacheEntry]) -> None:
        """Serve `index`. `entries` is empty if it is not the index of the current tables."""
        self._stop_build()
        previous, self._index = self._index or index, index
        self._indexed_signatures = self._observed_signatures = [entry.signature for entry in entries]
        self._next_build_time, self._reported_cause = 0.0, ""
        pairs = (previous.train, index.train), (previous.validation, index.validation)
        for entry, (old, new) in zip(entries, pairs, strict=False):
            # The last complete cache stays until the new table is known to be valid.
            if new.is_complete:
                # Another thread may still be reading the previous index.
                entry.delete_other_caches([old.path, new.path])
                # `find_latest_index` must find this cache, also if it is older than the previous one.
                os.utime(new.path)
            if old.is_complete and old.table_digest != new.table_digest:
                _logger.warning("%r has changed; training continues on its new rows", str(entry.table_path))
        log_event(
            "index_loaded",
            is_complete=index.train.is_complete,
            train_digest=index.train.table_digest,
            validation_digest=index.validation.table_digest,
        )

    def _report_failure(self, cause: str) -> None:
        if cause != self._reported_cause:
            self._reported_cause = cause
            log_event("index_failed", cause=cause)
            _logger.warning("training continues on the rows that were indexed earlier: %r", cause)

    def _start_build(self) -> None:
        arguments = [self._bank_directory, self._cache_directory]
        self._process = subprocess.Popen(
            [sys.executable, "-P", "-m", __name__, *arguments, msgspec.json.encode(self._schema)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
        )
        os.sched_setscheduler(self._process.pid, os.SCHED_IDLE, os.sched_param(0))

    def _stop_build(self) -> tuple[int, str]:
        """End the build, if any, and return its exit code and its error message."""
        process, self._process = self._process, None
        if process is None:
            return 0, ""
        process.kill()
        message, _ = process.communicate()
        return process.returncode, message.decode()


def open_offline_index(bank_directory: Path, schema: Schema, cache_directory: Path) -> BankIndex:
    """Return a complete index without changing the caches of the client that owns `cache_directory`.

    While a table is being rewritten or is invalid, the result is the previous index, as for that client.
    """
    offline_directory = cache_directory / OFFLINE_DIRECTORY_NAME
    try:
        entries = list_entries(bank_directory, schema, offline_directory)
        if not all(entry.find_cache() for entry in entries):
            entries = _list_stable_entries(bank_directory, schema, cache_directory, threading.Event())
        cache_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        caches = (entry.find_cache() or entry.relocate(offline_directory).open_cache() for entry in entries)
        return BankIndex(schema, *caches)
    except (InputError, TableChangedError) as error:
        previous = complete_latest_index(bank_directory, schema, cache_directory, offline_directory)
        if previous is None:
            raise
        _logger.warning("the head is fitted to the rows that the client indexed earlier: %r", str(error))
        return previous


def _list_stable_entries(
    bank_directory: Path,
    schema: Schema,
    cache_directory: Path,
    stopped: threading.Event,
    can_estimate: bool = False,
) -> list[CacheEntry]:
    """Return `list_entries`. Tables that are not indexed must not change for the debounce.

    New files are awaited if no earlier index can replace the tables. A provisional one can with
    `can_estimate`, or if its files are unchanged.
    """
    entries = list_entries(bank_directory, schema, cache_directory)
    if not all(entry.find_cache(can_estimate=True) for entry in entries):
        if find_latest_index(schema, cache_directory, can_estimate=True) is None:
            return _wait_for_first_entries(bank_directory, schema, cache_directory, stopped)
        ctime_ns = _find_latest_ctime(bank_directory)
        time.sleep(DEBOUNCE_SECONDS)
        if path := _find_changed_table(entries, list_entries(bank_directory, schema, cache_directory)):
            if not (
                can_estimate
                or can_complete_latest_index(bank_directory, schema, cache_directory)
                or _find_changed_table(
                    entries, list_entries(bank_directory, schema, cache_directory, ctime_ns)
                )
            ):
                return _wait_for_first_entries(bank_directory, schema, cache_directory, stopped)
            raise TableChangedError(f"{path} is being written")
    return entries


def _wait_for_first_entries(
    bank_directory: Path, schema: Schema, cache_directory: Path, stopped: threading.Event
) -> list[CacheEntry]:
    """Return `list_entries` once the tables are stable. The entries omit files that are added later.

    Raises:
        TableChangedError: `stopped` was set before the tables were stable.
    """
    list_tables = partial(list_entries, bank_directory, schema, cache_directory)
    for attempt in count():
        earlier = list_tables()
        ctime_ns = _find_latest_ctime(bank_directory)
        if stopped.wait(compute_debounce_delay(ctime_ns)):
            break
        entries = list_tables(ctime_ns)
        changed_path = _find_changed_table(earlier, list_tables())
        if _find_changed_table(earlier, entries) is None:
            if changed_path is None:
                return entries
            if attempt >= MAX_DEBOUNCE_COUNT:
                _logger.warning("%r keeps getting files; only the present ones are read", str(changed_path))
                return entries
        if attempt == 0:
            _logger.warning("waiting for %r, which is being written", str(changed_path or bank_directory))
    raise TableChangedError(f"stopped before the tables in {bank_directory} were read")


def _find_latest_ctime(bank_directory: Path) -> int:
    return max(find_table_ctime(bank_directory, name) for name in INDEXED_TABLES)


def _find_changed_table(earlier: list[CacheEntry], later: list[CacheEntry]) -> Path | None:
    pairs = zip(earlier, later, strict=True)
    return next((new.table_path for old, new in pairs if old.signature != new.signature), None)


def compute_debounce_delay(ctime_ns: int) -> float:
    """Return the seconds until a write at `ctime_ns` is `DEBOUNCE_SECONDS` old, which may be negative."""
    return DEBOUNCE_SECONDS - max(time.time() - ctime_ns / 1e9, 0)


def _exit_with_parent() -> None:
    os.read(sys.stdin.fileno(), 1)
    os._exit(1)


def _run_build(bank_directory: str, cache_directory: str, encoded_schema: str) -> int:
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    schema = msgspec.json.decode(encoded_schema, type=Schema)
    try:
        for entry in list_entries(Path(bank_directory), schema, Path(cache_directory)):
            entry.open_cache(is_background=True, keep_others=True)
    except (FallowmereError, OSError) as error:
        # A longer message could fill the pipe, which the parent reads only after the exit.
        sys.stdout.buffer.write(str(error)[:4000].encode(errors="backslashreplace"))
        return 1
    return 0


if __name__ == "__main__":
    sys.exit(_run_build(*sys.argv[1:]))
