"""A bank's index: the cache files of its train and validation tables, which are built on demand."""

import fcntl
import os
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import BinaryIO

import msgspec

from fallowmere.data.files.layout import TRAIN, VALIDATION
from fallowmere.data.files.snapshot import TableSnapshot
from fallowmere.data.files.watcher import take_bank_snapshot
from fallowmere.data.indexing import migration, pages
from fallowmere.data.indexing.cache import (
    CACHE_FORMAT_VERSION,
    Footer,
    TableCache,
    load_cache,
    read_footer,
)
from fallowmere.data.rows import create_record_dtype
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError
from fallowmere.files import write_atomically
from fallowmere.hashing import compute_digest

INDEXED_TABLES = (TRAIN, VALIDATION)
SCHEMAS_DIRECTORY_NAME = "schemas"  # In a cache directory: that of each further schema.
_SCHEMA_KEY_LENGTH, _SIGNATURE_KEY_LENGTH = 16, 24
# Runs with different schemas may alternate on one bank's tables.
_MAX_OTHER_SCHEMA_COUNT = 3


@dataclass(frozen=True, slots=True)
class BankIndex:
    """The records of one bank. `train` may be provisional. Only a `BankIndexer` adds its `pages`."""

    schema: Schema
    train: TableCache
    validation: TableCache
    pages: tuple[TableCache, ...] = field(default=(), compare=False, kw_only=True)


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
            with self._lock_directory(is_background) as temporary_path:
                if self.find_cache(can_estimate) is None:
                    self._build_cache(temporary_path, can_estimate)
                    if not keep_others and self._complete_path.exists():
                        self.delete_other_caches([self._provisional_path])
        return cache

    def delete_other_caches(self, kept_paths: Collection[Path]) -> None:
        """Delete the table's cache files, except for the current complete one and `kept_paths`.

        The newest cache of each of the latest _MAX_OTHER_SCHEMA_COUNT other schemas stays too.
        """
        own_keys, other_schemas = _list_schema_keys(self.schema), dict[str, Path]()
        for path in _list_cache_paths(self.name, "", self.directory):
            key = path.name.removeprefix(f"{self.name}.")[:_SCHEMA_KEY_LENGTH]
            if key not in own_keys and len(other_schemas) < _MAX_OTHER_SCHEMA_COUNT and read_footer(path):
                other_schemas.setdefault(key, path)
        kept_names = tuple(path.name for path in (self._complete_path, *kept_paths, *other_schemas.values()))
        for path in self.directory.glob(f"*{self.name}.*.cache*"):
            # The name of a page starts with that of its cache.
            if not path.name.startswith(kept_names):
                path.unlink(missing_ok=True)

    def build_page(self, label: int) -> None:
        """Add the next page with `label` to the complete cache, and delete the oldest and the request."""
        from fallowmere.data.indexing.cache_builder import write_page

        cache = self.open_cache(is_background=True, keep_others=True)
        positions_path = self.directory / pages.POSITIONS_FILE_NAME
        with self._lock_directory(is_background=True) as temporary_path:
            with self._write_file(temporary_path) as (file, snapshot):
                positions = write_page(
                    file, snapshot, self.schema, cache, label, pages.read_positions(positions_path)
                )
            write_atomically(positions_path, msgspec.msgpack.encode(positions))
            temporary_path.replace(pages.get_next_page_path(cache, label))
            for path in pages.list_page_paths(cache, label)[pages.SERVED_PAGE_COUNT + 1 :]:
                path.unlink(missing_ok=True)
            pages.get_request_path(cache, label).unlink(missing_ok=True)

    @contextmanager
    def _lock_directory(self, is_background: bool) -> Iterator[Path]:
        """Yield the path of the lock's temporary file."""
        self.directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        lock_path = self.directory / ("background.lock" if is_background else "cache.lock")
        with lock_path.open("w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            try:
                yield lock_path.with_suffix(".tmp")
            finally:
                lock_path.with_suffix(".tmp").unlink(missing_ok=True)

    @contextmanager
    def _write_file(self, path: Path) -> Iterator[tuple[BinaryIO, TableSnapshot]]:
        import pyarrow as pa

        snapshot = self.snapshot.ignore_other_files()
        path.touch(mode=0o600)
        with path.open("w+b") as file:
            try:
                yield file, snapshot
            finally:
                # A concurrent write is the cause of whatever else went wrong.
                snapshot.verify()
        pa.default_memory_pool().release_unused()

    def _build_cache(self, temporary_path: Path, can_estimate: bool) -> None:
        # Imported here so that a process that finds its cache never loads Arrow.
        from fallowmere.data.indexing.cache_builder import write_training_cache, write_validation_cache

        schema, owner_directory = self.schema, self.owner_directory or self.directory
        with self._write_file(temporary_path) as (file, snapshot):
            if self.name == TRAIN:
                previous = _find_latest_cache(TRAIN, schema, owner_directory, self.directory)
                footer = write_training_cache(file, snapshot, schema, can_estimate, previous)
            else:
                id_column = find_id_column(schema, owner_directory, self.directory)
                footer = write_validation_cache(file, snapshot, schema, id_column)
            # Only a complete cache may have to replace its table. The digest detects any other torn file.
            if footer.table_digest:
                file.flush()
                os.fsync(file.fileno())
        if not footer.extents:
            self._refuse_lost_rows(owner_directory)
        temporary_path.replace(self._complete_path if footer.table_digest else self._provisional_path)

    def _refuse_lost_rows(self, owner_directory: Path) -> None:
        """Raise if the empty table had rows under any schema. A failed extract leaves only a header."""
        is_nested = owner_directory.parent.name == SCHEMAS_DIRECTORY_NAME
        root = owner_directory.parent.parent if is_nested else owner_directory
        paths = _list_cache_paths(self.name, "", root, *root.glob(f"{SCHEMAS_DIRECTORY_NAME}/*/"))
        footers = (read(path) for path in paths for read in (read_footer, *migration.FOOTER_READERS.values()))
        if any(footer and footer.extents for footer in footers):
            raise InputError(
                f"{self.snapshot.path} has no rows, but it had some before; if that is intended, stop the "
                f"client and delete {root}"
            )


def _compute_schema_key(schema: Schema) -> str:
    return _hash_schema(CACHE_FORMAT_VERSION, schema, create_record_dtype(schema).descr)


def _list_schema_keys(schema: Schema) -> dict[str, Callable[[Path], Footer | None]]:
    """Return the key of `schema` in each format, the newest first, with the reader of its footer."""
    description = migration.describe_earlier_record(schema)
    key_without_id = _hash_schema(CACHE_FORMAT_VERSION, schema, migration.describe_record_without_id(schema))
    return {_compute_schema_key(schema): read_footer, key_without_id: read_footer} | {
        _hash_schema(version, schema, description): reader
        for version, reader in migration.FOOTER_READERS.items()
    }


def _hash_schema(format_version: int, schema: Schema, record_description: object) -> str:
    return compute_digest(msgspec.json.encode((format_version, schema, record_description)))[
        :_SCHEMA_KEY_LENGTH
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
    footers = (
        read(path)
        for key, read in _list_schema_keys(schema).items()
        for path in _list_cache_paths(name, key, *directories)
    )
    return next(filter(None, footers), None)


def find_id_column(schema: Schema, *cache_directories: Path) -> str | None:
    """Return the latest `TableCache.id_column` in the first of `cache_directories` that has one."""
    footers = (find_latest_footer(VALIDATION, schema, path) for path in cache_directories)
    return next((footer.id_column for footer in footers if footer and footer.id_column is not None), None)


def _find_latest_cache(
    name: str, schema: Schema, *directories: Path, can_estimate: bool = False
) -> TableCache | None:
    paths = _list_cache_paths(name, _compute_schema_key(schema), *directories)
    caches = (
        load_cache(path, schema) for path in paths if can_estimate or ".provisional" not in path.suffixes
    )
    return next(filter(None, caches), None)


def find_latest_index(
    schema: Schema, *cache_directories: Path, can_estimate: bool = False
) -> BankIndex | None:
    """Return the newest complete caches of any version of the tables, without reading a table.

    With `can_estimate`, a table that has no complete cache may have a provisional one.
    """
    train, validation = (
        _find_latest_cache(name, schema, *cache_directories, can_estimate=can_estimate)
        for name in INDEXED_TABLES
    )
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
    """Return the complete index. See `write_training_cache` and `find_id_column` for what it depends on."""
    entries = list_entries(bank_directory, schema, cache_directory)
    return BankIndex(schema, *(entry.open_cache() for entry in entries))


def open_first_index(bank_directory: Path, schema: Schema, cache_directory: Path) -> BankIndex:
    """Return the complete index if it exists or is quick to build, and otherwise a provisional one."""
    entries = list_entries(bank_directory, schema, cache_directory)
    return BankIndex(schema, *(entry.open_cache(can_estimate=True) for entry in entries))
