"""Tells whether a bank's labelled data has changed. Touching or copying a table is no change."""

import logging
from contextlib import suppress
from pathlib import Path

import msgspec

from fallowmere.data.files import completion, watcher
from fallowmere.data.files.snapshot import FileSizes, TableChangedError, TableSnapshot
from fallowmere.data.indexing.index import INDEXED_TABLES, CacheEntry, find_latest_footer, list_entries
from fallowmere.data.indexing.index_loader import OFFLINE_DIRECTORY_NAME
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError

MAX_HASHED_BYTES = 32_000_000
# Rows that are appended later than this are new data, and not the rest of an interrupted write.
MAX_PAUSE_SECONDS = 300

_logger = logging.getLogger(__name__)


class UnmarkedWrite(msgspec.Struct, frozen=True):
    """The `TableSnapshot` of a table whose writer gave no sign that it had finished."""

    last_write_ns: int
    file_sizes: FileSizes


class DataVersion(msgspec.Struct, frozen=True, omit_defaults=True):
    """The signature and, if it is known, the digest of the train and of the validation table.

    With `is_partial`, this is only the start of a table that was still being written.
    """

    signatures: tuple[str, ...]
    digests: tuple[str | None, ...]
    is_partial: bool = False
    unmarked_writes: tuple[UnmarkedWrite | None, ...] = ()


def identify_data(bank_directory: Path, schema: Schema, cache_directory: Path) -> DataVersion:
    """Return the current version. A table above MAX_HASHED_BYTES has a digest once its index is complete."""
    return _identify_entries(list_entries(bank_directory, schema, cache_directory))


def identify_indexed_data(bank_directory: Path, schema: Schema, cache_directory: Path) -> DataVersion:
    """Return `identify_data`, or the digests of the latest index if only earlier tables are indexed."""
    offline_directory, entries = cache_directory / OFFLINE_DIRECTORY_NAME, []
    # A table may be missing while it is rewritten.
    with suppress(InputError):
        entries = list_entries(bank_directory, schema, cache_directory)
        indexed = [entry if entry.find_cache() else entry.relocate(offline_directory) for entry in entries]
        if all(entry.find_cache() for entry in indexed):
            writes = tuple(_find_unmarked_write(entry.snapshot) for entry in entries)
            return msgspec.structs.replace(_identify_entries(indexed), unmarked_writes=writes)
    footers = [
        find_latest_footer(name, schema, cache_directory, offline_directory) for name in INDEXED_TABLES
    ]
    is_partial = any(
        footer
        and entry.snapshot.extends(footer.file_sizes)
        and entry.snapshot.file_sizes != footer.file_sizes
        for entry, footer in zip(entries, footers, strict=False)
    )
    return DataVersion(
        ("", ""), tuple(footer.table_digest if footer else None for footer in footers), is_partial
    )


def has_changed(bank_directory: Path, version: DataVersion) -> bool:
    """Return whether the content differs from `version`. A touched table without a digest has changed."""
    snapshots = (watcher.take_bank_snapshot(bank_directory, name) for name in INDEXED_TABLES)
    return any(
        snapshot.signature != signature and (digest is None or snapshot.compute_digest() != digest)
        for snapshot, signature, digest in zip(snapshots, version.signatures, version.digests, strict=True)
    )


def is_superseded(bank_directory: Path, version: DataVersion | None) -> bool:
    """Return whether `version` is only the start of tables that have been completed since."""
    with suppress(InputError, TableChangedError):
        if version and (version.is_partial or _was_continued(bank_directory, version)):
            watchers = [watcher.watch_bank_table(bank_directory, name) for name in INDEXED_TABLES]
            watcher.wait_for_tables(watchers, watcher.QUIET_SECONDS)
            if has_changed(bank_directory, version):
                _logger.warning(
                    "a table in %r was incomplete, so the head is fitted again", str(bank_directory)
                )
                return True
    return False


def _was_continued(bank_directory: Path, version: DataVersion) -> bool:
    """Return whether the writer of a table had only paused: it appended, and ended soon afterwards."""
    for name, write, digest in zip(INDEXED_TABLES, version.unmarked_writes, version.digests, strict=False):
        snapshot = watcher.take_bank_snapshot(bank_directory, name)
        if (
            write is not None
            and snapshot.file_sizes != write.file_sizes
            and snapshot.last_write_ns - write.last_write_ns < MAX_PAUSE_SECONDS * 1e9
            and snapshot.compute_prefix_digest(write.file_sizes) == digest
        ):
            return True
    return False


def _find_unmarked_write(snapshot: TableSnapshot) -> UnmarkedWrite | None:
    has_marker = completion.get_marker_path(snapshot.path).exists()
    is_marked = has_marker or completion.is_committed(snapshot) or completion.has_final_footer(snapshot)
    return None if is_marked else UnmarkedWrite(snapshot.last_write_ns, snapshot.file_sizes)


def _identify_entries(entries: list[CacheEntry]) -> DataVersion:
    return DataVersion(
        tuple(entry.snapshot.signature for entry in entries), tuple(map(_find_digest, entries))
    )


def _find_digest(entry: CacheEntry) -> str | None:
    if cache := entry.find_cache():
        return cache.table_digest
    is_small = sum(file.size for file in entry.snapshot.files) <= MAX_HASHED_BYTES
    return entry.snapshot.compute_digest() if is_small else None
