"""Which rows are held out of training. A row's content decides, not its position."""

import re
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from fallowmere.data.encoding.scaling import SPLIT_VERSION
from fallowmere.data.files.snapshot import TableSnapshot, take_snapshot
from fallowmere.data.formats.columns import (
    ColumnError,
    encode_categories,
    get_scalar_column,
    hash_categories,
    hash_ids,
)
from fallowmere.data.formats.tables import Batch, DuplicateColumnError, list_column_names, read_batches
from fallowmere.data.reader import encode_batch
from fallowmere.data.row_keys import (
    MAX_UNSPLIT_ROW_COUNT,
    Keys,
    hash_numbers,
    mix_bits,
    mix_columns,
    number_equal_keys,
)
from fallowmere.data.rows import Spelling, get_hashes
from fallowmere.data.schema import Schema, normalize_column_name
from fallowmere.data.values.categories import is_binary_type
from fallowmere.errors import InputError

HELD_OUT_SHARE = 0.1
_ID_NAME = re.compile(
    r"(transaction|trans|txn?|trx|payment)_?(id|uuid|key|no|nr|num|number|ref|reference)|id|uuid|reference"
)
_POSITION_NAME = re.compile(
    r"_?(index|idx|row|row_?(id|index|no|nr|num|number)|(index_)?level_\d+|unnamed:_\d+)_?"
)
_NUMBER_OR_TIME = re.compile(r"[-\d:. ]+")


@dataclass(frozen=True)
class _Table:
    snapshot: TableSnapshot
    schema: Schema

    def read_batches(self, *extra_names: str) -> Iterator[Batch]:
        return read_batches(self.snapshot, self.schema.feature_columns, extra_names, self.schema)

    def list_column_names(self) -> list[str]:
        return list_column_names(self.snapshot, self.schema)


def find_held_out_rows(
    validation_path: Path, schema: Schema, version: int = SPLIT_VERSION, id_column: str | None = None
) -> NDArray[np.bool_]:
    """Return whether each row of a validation table is held out, in row order.

    The id that the schema declares decides. Without one, the features of `Schema.split_columns` do. A
    frequent combination must be split, or every bank would hold out the same few combinations. Its rows are
    told apart by a column that looks like an id, and without one by their order.
    `version` is the model's `Scaling.split_version`, and `id_column` is its `TableCache.id_column`.

    Raises:
        InputError: The table needs `id_column` and lacks it.
    """
    splits, used_column = list_splits(take_snapshot(validation_path), schema, id_column)
    if version == SPLIT_VERSION and id_column not in (None, used_column):
        raise InputError(
            f"{validation_path} has no valid column {id_column!r}, which selected the held-out rows in "
            "training; restore that column, or evaluate on another table"
        )
    return splits[version - 1]


def list_splits(
    snapshot: TableSnapshot, schema: Schema, id_column: str | None = None
) -> tuple[list[NDArray[np.bool_]], str | None]:
    """Return `find_held_out_rows` of each version, and the `TableCache.id_column`.

    Version 1 uses no ids, and depends on the file format. Version 2 is that of a model whose parent had no
    declared id: the features decide, and the id only splits equal ones. `id_column` stays if it exists.
    """
    table = _Table(snapshot, schema)
    stored_keys, keys = np.hstack(
        [np.empty((2, 0), np.uint64), *(_hash_features(batch, schema) for batch in table.read_batches())]
    )
    ids = None if schema.id is None else _hash_declared_ids(table, schema.id)
    _, indices, counts = np.unique(keys, return_inverse=True, return_counts=True)
    if (is_frequent := counts[indices] > MAX_UNSPLIT_ROW_COUNT).any():
        if ids is None:
            separated_keys, id_column = _add_row_ids(table, keys[is_frequent], is_frequent, id_column)
        else:
            separated_keys = keys[is_frequent] + ids[is_frequent]
        keys[is_frequent] = number_equal_keys(separated_keys)
    versions = np.array([number_equal_keys(stored_keys), keys, keys if ids is None else ids], np.uint64)
    return list(mix_bits(versions) < np.uint64(HELD_OUT_SHARE * 2**64)), id_column


def _hash_declared_ids(table: _Table, name: str) -> NDArray[np.uint32]:
    parts = [np.empty(0, np.uint32)]
    for batch in read_batches(table.snapshot, [name], schema=table.schema):
        parts.append(hash_ids(batch, name))
    return np.concatenate(parts)


def _add_row_ids(
    table: _Table, keys: Keys, mask: NDArray[np.bool_], id_column: str | None
) -> tuple[Keys, str]:
    """Return `keys`, which are those of the rows `mask`, plus the hashes of the id column, and its name.

    An id tells most of these rows apart. The earlier choice `id_column` comes first, and then names decide,
    not which column is more distinct: that changes with each added row. The name is empty if there is no id.
    """
    schema = table.schema
    names = sorted(
        map(normalize_column_name, table.list_column_names()),
        key=lambda name: (rank_id_name(name), name),
    )
    if id_column == "":
        return keys, ""
    if id_column in names:
        with suppress(ColumnError, DuplicateColumnError):
            return keys + _hash_column(table, id_column)[mask], id_column
    excluded_names = set(map(normalize_column_name, (*schema.feature_columns, schema.label, schema.source)))
    for name in (name for name in names if name not in excluded_names):
        with suppress(ColumnError, DuplicateColumnError):
            id_keys = keys + _hash_column(table, name)[mask]
            if len(np.unique(id_keys)) > len(keys) // 2:
                return id_keys, name
    return keys, ""


def rank_id_name(name: str) -> int:
    """Return 0 for the name of a transaction's id, 2 for that of a row's position, and otherwise 1."""
    return 0 if _ID_NAME.fullmatch(name) else 2 if _POSITION_NAME.fullmatch(name) else 1


def _hash_column(table: _Table, name: str) -> NDArray[np.uint32]:
    parts = [
        hash_categories(batch, name, seed=0)
        if name in batch.columns.column_names
        else np.zeros(len(batch.columns), np.uint32)
        for batch in table.read_batches(name)
    ]
    return np.concatenate(parts)


def _hash_features(batch: Batch, schema: Schema) -> Keys:
    """Return [2, row]: the hash of the features as they are stored, and one that no file format changes."""
    records = encode_batch(batch, schema)
    stored = get_hashes(records, "categorical", Spelling.FORMATTED)
    # A comparison with models of earlier releases needs their held-out rows, so other spellings stay apart.
    is_typed = np.column_stack([_find_typed_values(batch, name) for name in schema.categorical])
    split, portable = schema.split_columns, np.where(is_typed, records["categorical"], stored)
    keys = hash_numbers(records, split.numeric_count)
    return np.array([mix_columns(keys, words[:, : split.categorical_count]) for words in (stored, portable)])


def _find_typed_values(batch: Batch, name: str) -> NDArray[np.bool_]:
    """Return which values of the column `name` are bytes, numbers or times, whose text the writer chooses."""
    if is_binary_type(get_scalar_column(batch, name).type):
        return np.ones(len(batch.columns), np.bool_)
    texts, indices = encode_categories(batch, name)
    return np.array([_NUMBER_OR_TIME.fullmatch(text) is not None for text in texts], np.bool_).take(indices)
