"""Chooses the rows that a bank uses: its tables once they are complete, or else their previous index."""

import logging
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import TypeVar

from fallowmere.data.files import watcher
from fallowmere.data.files.snapshot import TableChangedError, TableSnapshot
from fallowmere.data.indexing.cache import TableCache, clear_verified_caches
from fallowmere.data.indexing.index import (
    INDEXED_TABLES,
    BankIndex,
    CacheEntry,
    create_entries,
    find_latest_footer,
    find_latest_index,
)
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError

# The subdirectory of a client's cache directory to which other commands write.
OFFLINE_DIRECTORY_NAME = "offline"

_Result = TypeVar("_Result")
# The entries are empty if the index is that of earlier tables.
IndexUser = Callable[[BankIndex, list[CacheEntry]], _Result]

_logger = logging.getLogger(__name__)


def _report_previous_index(cause: str) -> None:
    _logger.warning("the rows that were indexed earlier are used: %r", cause)


class IndexLoader:
    """Observes a bank's train and validation table from its construction on.

    A cache is built only from a complete table, so a version that has one needs no wait.
    """

    def __init__(
        self,
        bank_directory: Path,
        schema: Schema,
        cache_directory: Path,
        report_fallback: Callable[[str], None] = _report_previous_index,
        is_offline: bool = False,
        is_presumed_complete: bool = False,
    ) -> None:
        """With `is_offline`, the caches of the client that owns `cache_directory` are only read.

        `is_presumed_complete` is for tables that another process has just awaited.
        """
        self._schema, self._cache_directory, self._report_fallback = schema, cache_directory, report_fallback
        self._offline_directory = cache_directory / OFFLINE_DIRECTORY_NAME if is_offline else None
        self.watchers = [
            watcher.TableWatcher(
                partial(watcher.take_bank_snapshot, bank_directory, name),
                partial(self._is_indexed, name),
                is_presumed_complete,
            )
            for name in INDEXED_TABLES
        ]

    def poll_entries(self) -> list[CacheEntry]:
        """Return the entries of the tables if both are complete, and otherwise none. This does not wait."""
        snapshots = list(filter(None, [table_watcher.poll() for table_watcher in self.watchers]))
        is_complete = len(snapshots) == len(self.watchers)
        return create_entries(snapshots, self._schema, self._cache_directory) if is_complete else []

    def describe_incomplete_table(self) -> str:
        """Return why the latest `poll_entries` returned nothing."""
        return "; ".join(item.cause for item in self.watchers if item.cause)

    def use_first_index(self, use: IndexUser[_Result]) -> _Result:
        """Return `use` of an index that may be provisional, and omits files that are added during its build.

        If there is a previous index, this waits only briefly for tables that are being written.
        """
        has_previous = self._has_previous_index(can_estimate=True)
        timeout_seconds = watcher.QUIET_SECONDS if has_previous else watcher.TIMEOUT_SECONDS

        def wait_for_tables() -> list[TableSnapshot]:
            snapshots = watcher.wait_for_tables(self.watchers, timeout_seconds)
            return [snapshot.ignore_other_files() for snapshot in snapshots]

        return self._use_index(wait_for_tables, use, can_estimate=True)

    def use_complete_index(self, use: IndexUser[_Result]) -> _Result:
        """Return `use` of the complete index, and call it again if a table has changed when it returns.

        If a table is invalid or is still being written after the wait, the index is the previous one.
        """

        def wait_for_tables() -> list[TableSnapshot]:
            if not self._has_previous_index(can_estimate=False):
                return watcher.wait_for_tables(self.watchers, watcher.TIMEOUT_SECONDS)
            # The first files of a replacement are worse than the previous rows.
            is_extended = all(map(self._extends_previous_index, INDEXED_TABLES, self.watchers))
            return watcher.wait_for_tables(self.watchers, watcher.FALLBACK_SECONDS, is_extended)

        return self._use_index(wait_for_tables, use, can_estimate=False)

    def _use_index(
        self, wait_for_tables: Callable[[], list[TableSnapshot]], use: IndexUser[_Result], can_estimate: bool
    ) -> _Result:
        def use_tables(snapshots: list[TableSnapshot]) -> _Result:
            entries = create_entries(snapshots, self._schema, self._cache_directory)
            caches = (self._open_cache(entry, can_estimate) for entry in entries)
            return use(BankIndex(self._schema, *caches), entries)

        try:
            return watcher.read_complete_tables(wait_for_tables, use_tables)
        except (InputError, TableChangedError) as error:
            previous = find_latest_index(self._schema, self._cache_directory, can_estimate=can_estimate)
            if previous is None:
                raise
            result = use(previous, [])
            self._report_fallback(str(error))
            return result

    def _open_cache(self, entry: CacheEntry, can_estimate: bool) -> TableCache:
        if self._offline_directory is None:
            return entry.open_cache(can_estimate, keep_others=True)
        self._cache_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        return entry.find_cache() or entry.relocate(self._offline_directory).open_cache()

    def _is_indexed(self, name: str, snapshot: TableSnapshot) -> bool:
        directories = filter(None, (self._cache_directory, self._offline_directory))
        return any(CacheEntry(name, snapshot, self._schema, path).has_file() for path in directories)

    def _has_previous_index(self, can_estimate: bool) -> bool:
        return find_latest_index(self._schema, self._cache_directory, can_estimate=can_estimate) is not None

    def _extends_previous_index(self, name: str, table_watcher: watcher.TableWatcher) -> bool:
        table = table_watcher.observe_table()
        footer = find_latest_footer(name, self._schema, self._cache_directory)
        return footer is not None and isinstance(table, TableSnapshot) and table.extends(footer.file_sizes)


def use_offline_index(
    bank_directory: Path, schema: Schema, cache_directory: Path, use: Callable[[BankIndex], _Result]
) -> _Result:
    """Return `use` of the complete index, for a command other than the client that owns `cache_directory`."""
    clear_verified_caches()
    loader = IndexLoader(bank_directory, schema, cache_directory, is_offline=True)
    return loader.use_complete_index(lambda index, _: use(index))


def open_offline_index(bank_directory: Path, schema: Schema, cache_directory: Path) -> BankIndex:
    """Return the index that `use_offline_index` uses, without verifying an unchanged cache again."""
    loader = IndexLoader(bank_directory, schema, cache_directory, is_offline=True)
    return loader.use_complete_index(lambda index, _: index)
