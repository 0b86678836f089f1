"""A bank's index: the cache files of its train and validation tables, which are built on demand."""

import fcntl
import os
from collections.abc import Collection
from contextlib import suppress
from copy import copy
from dataclasses import dataclass
from pathlib import Path
from typing import Self

import msgspec

from fallowmere.data.cache import CACHE_FORMAT_VERSION, TableCache, load_cache
from fallowmere.data.fingerprints import compute_table_signature
from fallowmere.data.layout import TRAIN, VALIDATION, require_table
from fallowmere.data.rows import create_record_dtype
from fallowmere.data.schema import Schema
from fallowmere.errors import FallowmereError, InputError
from fallowmere.hashing import compute_digest

INDEXED_TABLES = (TRAIN, VALIDATION)
_SIGNATURE_KEY_LENGTH = 24


class TableChangedError(FallowmereError):
    """A table was written while it was read. Another attempt may succeed."""


@dataclass(frozen=True, slots=True)
class BankIndex:
    """The records of one bank. `train` may be provisional."""

    schema: Schema
    train: TableCache
    validation: TableCache


class CacheEntry:
    """The cache files of the current version of one table. Processes may share `cache_directory`."""

    def __init__(
        self,
        bank_directory: Path,
        name: str,
        schema: Schema,
        cache_directory: Path,
        max_ctime_ns: int | None = None,
    ) -> None:
        """With `max_ctime_ns`, the version is the table without the files that were written later."""
        self._max_ctime_ns = max_ctime_ns
        self._name, self._schema, self._directory = name, schema, cache_directory
        self._original_directory = cache_directory
        self.table_path = require_table(bank_directory, name)
        self.signature = compute_table_signature(self.table_path, max_ctime_ns)
        key = _compute_schema_key(schema) + self.signature[:_SIGNATURE_KEY_LENGTH]
        self._stem = f"{name}.{key}"

    @property
    def _complete_path(self) -> Path:
        return self._directory / f"{self._stem}.cache"

    @property
    def _provisional_path(self) -> Path:
        return self._directory / f"{self._stem}.provisional.cache"

    def relocate(self, cache_directory: Path) -> Self:
        """Return the entry of the same version of the table in another `cache_directory`."""
        entry = copy(self)
        entry._directory = cache_directory
        return entry

    def find_cache(self, can_estimate: bool = False) -> TableCache | None:
        """Return the complete cache or, with `can_estimate`, the provisional one, if it exists."""
        cache = load_cache(self._complete_path, self._schema)
        return cache or (load_cache(self._provisional_path, self._schema) if can_estimate else None)

    def open_cache(
        self, can_estimate: bool = False, is_background: bool = False, keep_others: bool = False
    ) -> TableCache:
        """Return the result of `find_cache`, after building it if necessary.

        A background build has its own lock, so that no process waits for one of idle priority. A complete
        build deletes the caches of earlier versions, unless `keep_others` is set.
        """
        while (cache := self.find_cache(can_estimate)) is None:
            self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            lock_path = self._directory / ("background.lock" if is_background else "cache.lock")
            with lock_path.open("w") as lock_file:
                fcntl.flock(lock_file, fcntl.LOCK_EX)
                if self.find_cache(can_estimate) is None:
                    self._build_cache(lock_path.with_suffix(".tmp"), can_estimate)
                    if not keep_others and self._complete_path.exists():
                        self.delete_other_caches([self._provisional_path])
        return cache

    def delete_other_caches(self, kept_paths: Collection[Path]) -> None:
        """Delete the table's cache files, except for the current complete one and `kept_paths`."""
        for path in self._directory.glob(f"*{self._name}.*.cache*"):
            if path != self._complete_path and path not in kept_paths:
                path.unlink(missing_ok=True)

    def _build_cache(self, temporary_path: Path, can_estimate: bool) -> None:
        # Imported here so that a process that finds its cache never loads Arrow.
        from fallowmere.data.cache_builder import CacheBuilder

        id_column = find_id_column(self._schema, self._original_directory, self._directory)
        try:
            temporary_path.touch(mode=0o600)
            with temporary_path.open("wb") as file:
                try:
                    builder = CacheBuilder(
                        self.table_path, self._schema, self._name == TRAIN, self._max_ctime_ns, id_column
                    )
                    footer = builder.write_cache(file, self._directory, can_estimate)
                finally:
                    # A concurrent write is the cause of whatever else went wrong.
                    if compute_table_signature(self.table_path, self._max_ctime_ns) != self.signature:
                        raise TableChangedError(f"{self.table_path} changed while it was read")
                if not footer.extents:
                    self._refuse_lost_rows()
                file.flush()
                os.fsync(file.fileno())
            if self._max_ctime_ns is not None and not footer.table_digest:
                # `complete_latest_index` selects the table's files by this time.
                os.utime(temporary_path, ns=(self._max_ctime_ns, self._max_ctime_ns))
            temporary_path.replace(self._complete_path if footer.table_digest else self._provisional_path)
        finally:
            temporary_path.unlink(missing_ok=True)

    def _refuse_lost_rows(self) -> None:
        """Raise if an earlier version of the empty table had rows. A failed extract leaves only a header."""
        previous = _find_latest_cache(self._name, self._schema, self._original_directory, can_estimate=True)
        if previous and previous.extents:
            raise InputError(
                f"{self.table_path} has no rows, but it had some before; if that is intended, stop the "
                f"client and delete {self._original_directory}"
            )


def _compute_schema_key(schema: Schema) -> str:
    return compute_digest(
        msgspec.json.encode((CACHE_FORMAT_VERSION, schema, create_record_dtype(schema).descr))
    )[:16]


def _find_latest_cache(
    name: str, schema: Schema, cache_directory: Path, can_estimate: bool
) -> TableCache | None:
    candidates = []
    for path in cache_directory.glob(f"{name}.{_compute_schema_key(schema)}*.cache"):
        with suppress(FileNotFoundError):
            if (cache := load_cache(path, schema)) and (cache.is_complete or can_estimate):
                candidates.append(((cache.is_complete, path.stat().st_mtime_ns), cache))
    return max(candidates, key=lambda candidate: candidate[0])[1] if candidates else None


def find_id_column(schema: Schema, *cache_directories: Path) -> str | None:
    """Return the latest `TableCache.id_column` in the first of `cache_directories` that has one."""
    caches = (_find_latest_cache(VALIDATION, schema, path, can_estimate=False) for path in cache_directories)
    return next((cache.id_column for cache in caches if cache and cache.id_column is not None), None)


def find_latest_index(schema: Schema, cache_directory: Path, can_estimate: bool = False) -> BankIndex | None:
    """Return the newest complete caches of any version of the tables, without reading a table.

    With `can_estimate`, a table that has no complete cache may have a provisional one.
    """
    train, validation = (
        _find_latest_cache(name, schema, cache_directory, can_estimate) for name in INDEXED_TABLES
    )
    return BankIndex(schema, train, validation) if train and validation else None


def complete_latest_index(
    bank_directory: Path, schema: Schema, cache_directory: Path, output_directory: Path
) -> BankIndex | None:
    """Return the newest index in complete form, or None if the files that it stands for have changed.

    Files that the training table has got since then are ignored. A new cache goes to `output_directory`.
    """
    index = find_latest_index(schema, cache_directory, can_estimate=True)
    if index is None or index.train.is_complete:
        return index
    with suppress(InputError, TableChangedError, FileNotFoundError):
        if entry := _find_provisional_entry(bank_directory, index):
            return BankIndex(schema, entry.relocate(output_directory).open_cache(), index.validation)
    return None


def can_complete_latest_index(bank_directory: Path, schema: Schema, cache_directory: Path) -> bool:
    """Return whether the newest index is complete, or the files that it stands for are unchanged."""
    index = find_latest_index(schema, cache_directory, can_estimate=True)
    return bool(index and (index.train.is_complete or _find_provisional_entry(bank_directory, index)))


def _find_provisional_entry(bank_directory: Path, index: BankIndex) -> CacheEntry | None:
    """Return the entry of the files that the provisional `index.train` stands for, if they are unchanged."""
    path = index.train.path
    with suppress(InputError, FileNotFoundError):
        entry = CacheEntry(bank_directory, TRAIN, index.schema, path.parent, path.stat().st_mtime_ns)
        if entry.find_cache(can_estimate=True):
            return entry
    return None


def list_entries(
    bank_directory: Path, schema: Schema, cache_directory: Path, max_ctime_ns: int | None = None
) -> list[CacheEntry]:
    """Return the entries of the train and the validation table."""
    return [
        CacheEntry(bank_directory, name, schema, cache_directory, max_ctime_ns) for name in INDEXED_TABLES
    ]


def open_index(bank_directory: Path, schema: Schema, cache_directory: Path) -> BankIndex:
    """Return the complete index, which depends only on the content of the tables and on `find_id_column`."""
    entries = list_entries(bank_directory, schema, cache_directory)
    return BankIndex(schema, *(entry.open_cache() for entry in entries))


def open_first_index(bank_directory: Path, schema: Schema, cache_directory: Path) -> BankIndex:
    """Return the complete index if it exists or is quick to build, and otherwise a provisional one."""
    entries = list_entries(bank_directory, schema, cache_directory)
    return BankIndex(schema, *(entry.open_cache(can_estimate=True) for entry in entries))
