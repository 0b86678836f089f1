"""Finds the rows that a bank has in both of its labelled tables.

A row that one table holds out must not be trained on through its copy in the other. Two records are copies
if they have the same id or the same features (journal/bugs/entity-statistics-contain-own-label.md).
"""

from collections.abc import Iterator, Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fallowmere.data.indexing.cache import Extent, TableCache
from fallowmere.data.row_keys import MAX_UNSPLIT_ROW_COUNT, Keys, mix_bits
from fallowmere.data.rows import ID_FIELD, Records, restore_round_amounts

_BLOCK_BYTES = 1 << 20

Indices = NDArray[np.intp]


class ExcludedRecords(NamedTuple):
    """The `TableCache.excluded_indices` of the training rows and of the trusted rows."""

    train: Indices
    trusted: Indices


class _KeyedRecords(NamedTuple):
    """The [kind, record] result of `_compute_keys`, and each record's index in its file and its flag."""

    keys: Keys
    indices: Indices
    is_stopping_row: NDArray[np.bool_]


@lru_cache(maxsize=4096)
def find_excluded_records(train: TableCache, trusted: TableCache, held_out: TableCache) -> ExcludedRecords:
    """Return the copies of `held_out` rows in `train`, and those of its stopping rows in `trusted`.

    `trusted` and `held_out` are the two groups of a validation table. Unless that table has a copy of a fraud
    label of `train`, the legitimate rows of `train` are not read.
    """
    validation = _read_keys(trusted, trusted.extents + held_out.extents)
    is_held_out = np.arange(len(validation.indices)) >= sum(item.record_count for item in trusted.extents)
    frauds = _read_keys(train, [extent for extent in train.extents if extent.label])
    if not _find_copies(frauds.keys, validation.keys, np.ones_like(is_held_out)).any():
        return ExcludedRecords(np.empty(0, np.intp), np.empty(0, np.intp))
    noisy = _read_keys(train, train.extents)
    is_noisy_copy = _find_copies(noisy.keys, validation.keys, is_held_out) & ~noisy.is_stopping_row
    is_trusted_copy = _find_copies(validation.keys, noisy.keys, noisy.is_stopping_row) & ~is_held_out
    return ExcludedRecords(
        np.sort(noisy.indices[is_noisy_copy]), np.sort(validation.indices[is_trusted_copy])
    )


def _find_copies(keys: Keys, originals: Keys, is_selected: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Return which records share a key with a selected original, unless that key is frequent in a table."""
    is_copy = np.zeros(keys.shape[1], np.bool_)
    for own, others in zip(keys, originals, strict=True):
        distinct, counts = np.unique_counts(others)
        rare = np.intersect1d(others[is_selected], distinct[counts <= MAX_UNSPLIT_ROW_COUNT])
        matches = np.flatnonzero(np.isin(own, rare))
        _, _, inverse, counts = np.unique_all(own[matches])
        is_copy[matches[counts[inverse] <= MAX_UNSPLIT_ROW_COUNT]] = True
    return is_copy


def _read_keys(cache: TableCache, extents: Sequence[Extent]) -> _KeyedRecords:
    parts = [
        _KeyedRecords(_compute_keys(records), start + np.arange(len(records)), records["is_stopping_row"] > 0)
        for start, records in _iterate_blocks(cache.omit_masks(), extents)
    ]
    return _KeyedRecords(*map(np.hstack, zip(*parts, strict=True)))


def _iterate_blocks(cache: TableCache, extents: Sequence[Extent]) -> Iterator[tuple[int, Records]]:
    """Yield one or more blocks of records, each with the index of its first one."""
    yield 0, np.empty(0, cache.dtype)
    step = max(_BLOCK_BYTES // cache.dtype.itemsize, 1)
    for extent in extents:
        for start in range(extent.start, end := extent.start + extent.record_count, step):
            yield start, cache.read_windows([(start, min(step, end - start))])


def _compute_keys(records: Records) -> Keys:
    """Return a hash of each record's features and, if the schema declares an id, a hash of that."""
    # NaN and zero each have several bit patterns.
    numbers = restore_round_amounts(records["numeric"]) + np.float32(0)
    numbers[np.isnan(numbers)] = np.nan
    words = np.hstack([numbers.view(np.uint32), records["categorical"]], dtype=np.uint64)
    keys = words @ (mix_bits(np.arange(words.shape[1], dtype=np.uint64)) | np.uint64(1))
    if ID_FIELD not in (records.dtype.names or ()):
        return np.array([keys])
    return np.array([keys, np.where(records[ID_FIELD], records[ID_FIELD], keys)])
