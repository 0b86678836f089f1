"""Tells whether a bank's labelled data has changed. Touching or copying a table is no change."""

from contextlib import suppress
from pathlib import Path

import msgspec

from fallowmere.data.fingerprints import compute_table_digest, compute_table_signature
from fallowmere.data.index import INDEXED_TABLES, CacheEntry, find_latest_index, list_entries
from fallowmere.data.indexer import OFFLINE_DIRECTORY_NAME
from fallowmere.data.layout import list_files, require_table
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError

MAX_HASHED_BYTES = 32_000_000


class DataVersion(msgspec.Struct, frozen=True):
    """The signature and, if it is known, the digest of the train and of the validation table."""

    signatures: tuple[str, ...]
    digests: tuple[str | None, ...]


def identify_data(bank_directory: Path, schema: Schema, cache_directory: Path) -> DataVersion:
    """Return the current version. A table above MAX_HASHED_BYTES has a digest once its index is complete."""
    entries = list_entries(bank_directory, schema, cache_directory)
    digests = (
        _get_digest(entry)
        if entry.find_cache() or _count_bytes(entry.table_path) <= MAX_HASHED_BYTES
        else None
        for entry in entries
    )
    return DataVersion(tuple(entry.signature for entry in entries), tuple(digests))


def identify_indexed_data(bank_directory: Path, schema: Schema, cache_directory: Path) -> DataVersion:
    """Return `identify_data`, or the digests of the latest index if only earlier tables are indexed."""
    # A table may be missing while it is rewritten.
    with suppress(InputError, OSError):
        if all(
            entry.find_cache() or entry.relocate(cache_directory / OFFLINE_DIRECTORY_NAME).find_cache()
            for entry in list_entries(bank_directory, schema, cache_directory)
        ):
            return identify_data(bank_directory, schema, cache_directory)
    index = find_latest_index(schema, cache_directory)
    digests = (index.train.table_digest, index.validation.table_digest) if index else (None, None)
    return DataVersion(("", ""), digests)


def has_changed(bank_directory: Path, version: DataVersion) -> bool:
    """Return whether the content differs from `version`. A touched table without a digest has changed."""
    paths = (require_table(bank_directory, name) for name in INDEXED_TABLES)
    return any(
        compute_table_signature(path) != signature
        and (digest is None or compute_table_digest(path) != digest)
        for path, signature, digest in zip(paths, version.signatures, version.digests, strict=True)
    )


def _get_digest(entry: CacheEntry) -> str:
    cache = entry.find_cache()
    return (cache.table_digest if cache else None) or compute_table_digest(entry.table_path)


def _count_bytes(table_path: Path) -> int:
    return sum(path.stat().st_size for path in list_files(table_path))
