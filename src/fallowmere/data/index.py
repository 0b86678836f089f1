"""A bank's index: the cache files of its train and validation tables, which are built on demand."""

import fcntl
import os
from collections.abc import Collection, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec

from fallowmere.data import migration
from fallowmere.data.cache import CACHE_FORMAT_VERSION, Footer, TableCache, load_cache, read_footer
from fallowmere.data.layout import TRAIN, VALIDATION
from fallowmere.data.rows import create_record_dtype
from fallowmere.data.schema import Schema
from fallowmere.data.snapshot import TableSnapshot
from fallowmere.data.watcher import take_bank_snapshot
from fallowmere.errors import InputError
from fallowmere.hashing import compute_digest

INDEXED_TABLES = (TRAIN, VALIDATION)
_SIGNATURE_KEY_LENGTH = 24
# Runs with different schemas may alternate on one bank's tables.
_MAX_OTHER_SCHEMA_COUNT = 3


@dataclass(frozen=True, slots=True)
class BankIndex:
    """The records of one bank. `train` may be provisional."""

    schema: Schema
    train: TableCache
    validation: TableCache


@dataclass(frozen=True)
class CacheEntry:
    """The cache files of one version of the table `name`. Processes may share `directory`.

    Attributes:
        owner_directory: The client's own cache directory, if `directory` is another.
    """

    name: str
    snapshot: TableSnapshot
    schema: Schema
    directory: Path
    owner_directory: Path | None = None

    @property
    def _complete_path(self) -> Path:
        key = _compute_schema_key(self.schema) + self.snapshot.signature[:_SIGNATURE_KEY_LENGTH]
        return self.directory / f"{self.name}.{key}.cache"

    @property
    def _provisional_path(self) -> Path:
        return self._complete_path.with_suffix(".provisional.cache")

    def relocate(self, directory: Path) -> "CacheEntry":
        """Return the entry of the same version of the table in another `directory`."""
        return replace(self, directory=directory, owner_directory=self.directory)

    def has_file(self) -> bool:
        """Return whether this version was indexed, without reading its cache."""
        return self._complete_path.exists() or self._provisional_path.exists()

    def find_cache(self, can_estimate: bool = False) -> TableCache | None:
        """Return the complete cache or, with `can_estimate`, the provisional one, if it exists."""
        cache = load_cache(self._complete_path, self.schema)
        return cache or (load_cache(self._provisional_path, self.schema) if can_estimate else None)

    def open_cache(
        self, can_estimate: bool = False, is_background: bool = False, keep_others: bool = False
    ) -> TableCache:
        """Return the result of `find_cache`, after building it if necessary.

        A background build has its own lock, so that no process waits for one of idle priority. A complete
        build deletes the caches of earlier versions, unless `keep_others` is set.
        """
        while (cache := self.find_cache(can_estimate)) is None:
            self.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            lock_path = self.directory / ("background.lock" if is_background else "cache.lock")
            with lock_path.open("w") as lock_file:
                fcntl.flock(lock_file, fcntl.LOCK_EX)
                if self.find_cache(can_estimate) is None:
                    self._build_cache(lock_path.with_suffix(".tmp"), can_estimate)
                    if not keep_others and self._complete_path.exists():
                        self.delete_other_caches([self._provisional_path])
        return cache

    def delete_other_caches(self, kept_paths: Collection[Path]) -> None:
        """Delete the table's cache files, except for the current complete one and `kept_paths`.

        The newest cache of each of the latest _MAX_OTHER_SCHEMA_COUNT other schemas stays too.
        """
        own_key, other_schemas = _compute_schema_key(self.schema), dict[str, Path]()
        for path in _list_cache_paths(self.name, "", self.directory):
            key = path.name.removeprefix(f"{self.name}.")[: len(own_key)]
            if key != own_key and len(other_schemas) < _MAX_OTHER_SCHEMA_COUNT and read_footer(path):
                other_schemas.setdefault(key, path)
        for path in self.directory.glob(f"*{self.name}.*.cache*"):
            if path not in (self._complete_path, *kept_paths, *other_schemas.values()):
                path.unlink(missing_ok=True)

    def _build_cache(self, temporary_path: Path, can_estimate: bool) -> None:
        # Imported here so that a process that finds its cache never loads Arrow.
        from fallowmere.data.cache_builder import CacheBuilder

        owner_directory = self.owner_directory or self.directory
        id_column = find_id_column(self.schema, owner_directory, self.directory)
        snapshot = self.snapshot.ignore_other_files()
        try:
            temporary_path.touch(mode=0o600)
            with temporary_path.open("w+b") as file:
                try:
                    builder = CacheBuilder(snapshot, self.schema, self.name == TRAIN, id_column)
                    footer = builder.write_cache(file, self.directory, can_estimate)
                finally:
                    # A concurrent write is the cause of whatever else went wrong.
                    snapshot.verify()
                if not footer.extents:
                    self._refuse_lost_rows(owner_directory)
                file.flush()
                os.fsync(file.fileno())
            temporary_path.replace(self._complete_path if footer.table_digest else self._provisional_path)
        finally:
            temporary_path.unlink(missing_ok=True)

    def _refuse_lost_rows(self, owner_directory: Path) -> None:
        """Raise if an earlier version of the empty table had rows. A failed extract leaves only a header."""
        if (previous := find_latest_footer(self.name, self.schema, owner_directory)) and previous.extents:
            raise InputError(
                f"{self.snapshot.path} has no rows, but it had some before; if that is intended, stop the "
                f"client and delete {owner_directory}"
            )


def _compute_schema_key(schema: Schema, format_version: int = CACHE_FORMAT_VERSION) -> str:
    return compute_digest(msgspec.json.encode((format_version, schema, create_record_dtype(schema).descr)))[
        :16
    ]


def _list_cache_paths(name: str, schema_key: str, *directories: Path) -> list[Path]:
    """Return the caches of the table `name`: the complete ones first, and of each kind the newest first."""
    candidates = []
    for directory in directories:
        for path in directory.glob(f"{name}.{schema_key}*.cache"):
            with suppress(FileNotFoundError):
                candidates.append((".provisional" in path.suffixes, -path.stat().st_mtime_ns, path))
    return [path for *_, path in sorted(candidates)]


def find_latest_footer(name: str, schema: Schema, *directories: Path) -> Footer | None:
    """Return the newest intact footer of a cache of the table `name`, which may be of an earlier format."""

    def iterate_footers() -> Iterator[Footer | None]:
        yield from map(read_footer, _list_cache_paths(name, _compute_schema_key(schema), *directories))
        earlier_key = _compute_schema_key(schema, migration.UNCHECKED_CACHE_VERSION)
        yield from map(migration.read_unchecked_footer, _list_cache_paths(name, earlier_key, *directories))

    return next(filter(None, iterate_footers()), None)


def find_id_column(schema: Schema, *cache_directories: Path) -> str | None:
    """Return the latest `TableCache.id_column` in the first of `cache_directories` that has one."""
    footers = (find_latest_footer(VALIDATION, schema, path) for path in cache_directories)
    return next((footer.id_column for footer in footers if footer and footer.id_column is not None), None)


def find_latest_index(
    schema: Schema, *cache_directories: Path, can_estimate: bool = False
) -> BankIndex | None:
    """Return the newest complete caches of any version of the tables, without reading a table.

    With `can_estimate`, a table that has no complete cache may have a provisional one.
    """

    def find_cache(name: str) -> TableCache | None:
        paths = _list_cache_paths(name, _compute_schema_key(schema), *cache_directories)
        caches = filter(None, (load_cache(path, schema) for path in paths))
        return next((cache for cache in caches if cache.is_complete or can_estimate), None)

    train, validation = map(find_cache, INDEXED_TABLES)
    return BankIndex(schema, train, validation) if train and validation else None


def create_entries(
    snapshots: Sequence[TableSnapshot], schema: Schema, cache_directory: Path
) -> list[CacheEntry]:
    """Return the entries of the `snapshots` of INDEXED_TABLES."""
    pairs = zip(INDEXED_TABLES, snapshots, strict=True)
    return [CacheEntry(name, snapshot, schema, cache_directory) for name, snapshot in pairs]


def list_entries(bank_directory: Path, schema: Schema, cache_directory: Path) -> list[CacheEntry]:
    """Return the entries of the train and the validation table as they are now, complete or not."""
    snapshots = [take_bank_snapshot(bank_directory, name) for name in INDEXED_TABLES]
    return create_entries(snapshots, schema, cache_directory)


def open_index(bank_directory: Path, schema: Schema, cache_directory: Path) -> BankIndex:
    """Return the complete index, which depends only on the content of the tables and on `find_id_column`."""
    entries = list_entries(bank_directory, schema, cache_directory)
    return BankIndex(schema, *(entry.open_cache() for entry in entries))


def open_first_index(bank_directory: Path, schema: Schema, cache_directory: Path) -> BankIndex:
    """Return the complete index if it exists or is quick to build, and otherwise a provisional one."""
    entries = list_entries(bank_directory, schema, cache_directory)
    return BankIndex(schema, *(entry.open_cache(can_estimate=True) for entry in entries))
