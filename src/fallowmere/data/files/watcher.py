"""Decides when a table is complete, and reads it then (journal/bugs/table-completion-guessed-from-clocks.md).

Every duration is measured on this process's monotonic clock, or between two times of the file server.
"""

import logging
import math
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

from fallowmere.data.files import completion
from fallowmere.data.files.interruption import check_interruption
from fallowmere.data.files.layout import TEST, find_table, require_table
from fallowmere.data.files.snapshot import FileVersion, TableChangedError, TableSnapshot, take_snapshot
from fallowmere.errors import InputError
from fallowmere.events import log_event

# Without a sign from its writer, a table is complete once it has been seen unchanged for this long.
QUIET_SECONDS = 5.0
# After this wait, a part of the table or its earlier version is used, if there is one.
FALLBACK_SECONDS = 60.0
TIMEOUT_SECONDS = 150.0
MAX_READ_COUNT = 3
# A table that has lost its marker and shrunk below this share of its bytes is a failed extract.
_MIN_SIZE_SHARE = 0.9
_MIN_POLL_SECONDS = 0.1
# Listing a table of thousands of files takes at most this share of a wait.
_MAX_POLL_SHARE = 0.1

_Result = TypeVar("_Result")
_logger = logging.getLogger(__name__)


class TableWatcher:
    """Observes one table from its construction on, so create it early: only the rest of a wait is waited.

    Attributes:
        cause: Why the last `poll` returned None.
        is_being_written: Whether that cause is a sign of a writer, rather than a lack of observations.
    """

    def __init__(
        self,
        list_table: Callable[[], TableSnapshot],
        is_known: Callable[[TableSnapshot], bool] = lambda _: False,
        is_presumed_complete: bool = False,
    ) -> None:
        """`is_known` tells whether a version was found complete earlier.

        With `is_presumed_complete`, there is a wait only after a sign of a writer.
        """
        self._list_table, self._is_known = list_table, is_known
        self._is_presumed_complete = is_presumed_complete
        self.cause, self.is_being_written = "", False
        self._state: TableSnapshot | InputError | None = None
        self._complete_state: TableSnapshot | None = None
        self._is_complete = self._has_changed = self._had_marker = False
        self._changed_at, self._quiet_seconds = 0.0, QUIET_SECONDS
        self._first_seen_times: dict[FileVersion, float] = {}
        self.observe_table()

    def observe_table(self) -> TableSnapshot | InputError:
        """Return the present version of the table, or the reason why it cannot be listed."""
        state: TableSnapshot | InputError
        try:
            state = self._list_table()
        except InputError as error:
            state = error
        if self._state is None or _identify_state(state) != _identify_state(self._state):
            self._record_change(state)
        self._state = state
        return state

    def _record_change(self, state: TableSnapshot | InputError) -> None:
        earlier, self._changed_at = self._state, time.monotonic()
        self._is_complete, self._has_changed = False, earlier is not None
        if isinstance(state, InputError):
            return
        self._had_marker |= completion.get_marker_path(state.path).exists()
        self._first_seen_times = {
            file: self._first_seen_times.get(file, self._changed_at) for file in state.files
        }
        pause_seconds = _measure_pause(earlier, state) if isinstance(earlier, TableSnapshot) else math.inf
        # A writer that has continued after a pause may pause for as long again.
        is_same_write = 2 * pause_seconds < FALLBACK_SECONDS
        self._quiet_seconds = max(self._quiet_seconds, 2 * pause_seconds) if is_same_write else QUIET_SECONDS

    def poll(self, can_omit_files: bool = False) -> TableSnapshot | None:
        """Return the table if it is complete or, with `can_omit_files`, those of its files that are.

        Raises:
            InputError: The table cannot be listed, and that is no phase of a write.
        """
        state = self.observe_table()
        self.cause, self.is_being_written = "", self._has_changed
        if isinstance(state, InputError):
            self.cause = str(state)
            if self._has_changed and time.monotonic() - self._changed_at < QUIET_SECONDS:
                return None
            raise state
        self._is_complete = self._is_complete or self._is_known(state)
        if self._is_complete:
            self._complete_state = state
            return state
        marker_path = completion.get_marker_path(state.path)
        lead_ns = completion.find_marker_lead(state, marker_path)
        self._had_marker = lead_ns is not None or (self._had_marker and not self._has_dropped_marker(state))
        if self._had_marker and (lead_ns is None or lead_ns < 0 or not state.files):
            self.is_being_written = True
            self.cause = (
                f"{state.path} is being written, or {marker_path} was not touched or deleted after it"
            )
            return None
        # Equal times do not tell whether the marker was touched before or after the write.
        self._is_complete = bool(lead_ns) or self._check_unmarked_table(state)
        if self._is_complete:
            self._complete_state = state
            return state
        return self._select_complete_files(state) if can_omit_files else None

    def _has_dropped_marker(self, snapshot: TableSnapshot) -> bool:
        """Return whether the writer no longer uses its deleted marker, and has not paused or failed."""
        if time.monotonic() - self._changed_at < TIMEOUT_SECONDS + QUIET_SECONDS:
            return False
        earlier = self._complete_state
        if earlier is None or earlier.path != snapshot.path or completion.has_final_footer(snapshot):
            return True
        size, earlier_size = (sum(file.size for file in item.files) for item in (snapshot, earlier))
        return size >= _MIN_SIZE_SHARE * earlier_size

    def _check_unmarked_table(self, snapshot: TableSnapshot) -> bool:
        if not self._has_changed and completion.has_final_footer(snapshot):
            return True
        quiet_seconds = time.monotonic() - self._changed_at
        advice = f"to declare a table complete, touch {completion.get_marker_path(snapshot.path)} after it"
        is_presumed = self._is_presumed_complete and not self._has_changed
        if not (is_presumed or quiet_seconds >= self._quiet_seconds or completion.is_committed(snapshot)):
            self.cause = f"{snapshot.path} is being written ({advice})"
            return False
        for path, process_id in completion.find_open_files(snapshot).items():
            self.is_being_written = True
            self.cause = f"{path} is being written by process {process_id}, which has it open ({advice})"
            if not is_presumed or quiet_seconds < FALLBACK_SECONDS:
                return False
            _logger.warning("%r is read although process %d has it open for writing", str(path), process_id)
        return True

    def _select_complete_files(self, snapshot: TableSnapshot) -> TableSnapshot | None:
        max_time = time.monotonic() - QUIET_SECONDS
        if not snapshot.path.is_dir():
            return None
        open_files = completion.find_open_files(snapshot)
        files = [
            file
            for file, seen_at in self._first_seen_times.items()
            if seen_at <= max_time and file.path not in open_files
        ]
        return snapshot.select_files(files) if files else None


def _measure_pause(earlier: TableSnapshot, later: TableSnapshot) -> float:
    """Return the seconds from the last write of `earlier` to the next, or infinity if it was replaced."""
    written_files = {*later.files} - {*earlier.files}
    is_continued = later.extends(earlier.file_sizes) and not completion.has_final_footer(later)
    if not (earlier.files and written_files and is_continued):
        return math.inf
    return (min(file.ctime_ns for file in written_files) - earlier.last_write_ns) / 1e9


def _identify_state(state: TableSnapshot | InputError) -> object:
    return str(state) if isinstance(state, InputError) else (state.path, state.signature)


def take_bank_snapshot(bank_directory: Path, name: str) -> TableSnapshot:
    """Return the present version of a bank's table `name`. Only the test table may be absent."""
    path = find_table(bank_directory, name) if name == TEST else require_table(bank_directory, name)
    return take_snapshot(path) if path else TableSnapshot(bank_directory / name, (), {})


def watch_bank_table(bank_directory: Path, name: str, is_presumed_complete: bool = False) -> TableWatcher:
    """Start to observe a bank's table `name`."""
    list_table = partial(take_bank_snapshot, bank_directory, name)
    return TableWatcher(list_table, is_presumed_complete=is_presumed_complete)


def watch_table(table_path: Path) -> TableWatcher:
    """Start to observe a table that the user has named, and that is therefore presumed complete."""
    return TableWatcher(partial(take_snapshot, table_path), is_presumed_complete=True)


def wait_for_tables(
    watchers: Sequence[TableWatcher], timeout_seconds: float, can_omit_files: bool = True
) -> list[TableSnapshot]:
    """Return the tables once all are complete, or raise `TableChangedError` after `timeout_seconds`.

    With `can_omit_files`, a directory that keeps changing is reduced to its complete files, with a warning.
    """
    started_at, is_reported = time.monotonic(), False
    while True:
        polled_at = time.monotonic()
        is_late = can_omit_files and polled_at - started_at >= FALLBACK_SECONDS
        polls = [watcher.poll(is_late) for watcher in watchers]
        pending = [watcher for watcher, snapshot in zip(watchers, polls, strict=True) if snapshot is None]
        if not pending:
            break
        watcher = max(pending, key=lambda watcher: watcher.is_being_written)
        if polled_at - started_at >= timeout_seconds:
            raise TableChangedError(f"after {timeout_seconds:g} s, {watcher.cause}")
        if watcher.is_being_written and not is_reported:
            is_reported = True
            log_event("table_changed", cause=watcher.cause)
            _logger.warning("waiting for up to %g s: %r", timeout_seconds, watcher.cause)
        check_interruption(max(_MIN_POLL_SECONDS, (time.monotonic() - polled_at) / _MAX_POLL_SHARE))
    snapshots = list(filter(None, polls))
    _report_omitted_files(snapshot for snapshot in snapshots if snapshot.ignores_other_files)
    return snapshots


def read_complete_tables(
    wait: Callable[[], list[TableSnapshot]], read: Callable[[list[TableSnapshot]], _Result]
) -> _Result:
    """Return `read(wait())`, and repeat both if a table changes meanwhile.

    The last of MAX_READ_COUNT attempts ignores new files, and raises `TableChangedError` for other changes.
    """
    for _ in range(MAX_READ_COUNT - 1):
        snapshots = wait()
        with suppress(TableChangedError):
            return _read_and_verify(snapshots, read)
    snapshots = wait()
    result = _read_and_verify([snapshot.ignore_other_files() for snapshot in snapshots], read)
    _report_omitted_files(snapshot for snapshot in snapshots if not snapshot.is_current())
    return result


def _report_omitted_files(snapshots: Iterable[TableSnapshot]) -> None:
    for snapshot in snapshots:
        _logger.warning("%r keeps getting files; only the complete ones are read", str(snapshot.path))


def _read_and_verify(
    snapshots: list[TableSnapshot], read: Callable[[list[TableSnapshot]], _Result]
) -> _Result:
    try:
        return read(snapshots)
    finally:
        # A concurrent write is the cause of whatever else went wrong.
        for snapshot in snapshots:
            snapshot.verify()


def read_complete_table(watcher: TableWatcher, read: Callable[[TableSnapshot], _Result]) -> _Result:
    """Return `read` of the table of `watcher`, as `read_complete_tables` does."""
    wait = partial(wait_for_tables, [watcher], TIMEOUT_SECONDS)
    return read_complete_tables(wait, lambda snapshots: read(snapshots[0]))
