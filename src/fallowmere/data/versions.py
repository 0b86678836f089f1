"""Tells whether a bank's labelled data has changed. Touching or copying a table is no change."""

from contextlib import suppress
from pathlib import Path

import msgspec

from fallowmere.data import watcher
from fallowmere.data.index import INDEXED_TABLES, CacheEntry, find_latest_footer, list_entries
from fallowmere.data.index_loader import OFFLINE_DIRECTORY_NAME
from fallowmere.data.schema import Schema
from fallowmere.data.snapshot import TableChangedError
from fallowmere.errors import InputError

MAX_HASHED_BYTES = 32_000_000


class DataVersion(msgspec.Struct, frozen=True, omit_defaults=True):
    """The signature and, if it is known, the digest of the train and of the validation table.

    With `is_partial`, this is only the start of a table that was still being written.
    """

    signatures: tuple[str, ...]
    digests: tuple[str | None, ...]
    is_partial: bool = False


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
            return _identify_entries(indexed)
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
    """Return whether `version` is partial, and the tables have been completed since."""
    if version is None or not version.is_partial:
        return False
    watchers = [watcher.watch_bank_table(bank_directory, name) for name in INDEXED_TABLES]
    with suppress(InputError, TableChangedError):
        watcher.wait_for_tables(watchers, watcher.QUIET_SECONDS)
        return has_changed(bank_directory, version)
    return False


def _identify_entries(entries: list[CacheEntry]) -> DataVersion:
    return DataVersion(
        tuple(entry.snapshot.signature for entry in entries), tuple(map(_find_digest, entries))
    )


def _find_digest(entry: CacheEntry) -> str | None:
    if cache := entry.find_cache():
        return cache.table_digest
    is_small = sum(file.size for file in entry.snapshot.files) <= MAX_HASHED_BYTES
    return entry.snapshot.compute_digest() if is_small else None
