"""Encodes a few rows from Python values, since Arrow's kernels take 2 ms for any batch of 17 columns.

Numbers and texts that no rule of `encode_batch` changes are converted here. All other values go through the
functions that read a file.
"""

import math
import re
from contextlib import suppress
from decimal import Decimal
from functools import lru_cache
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa

from fallowmere.data.files.format_declaration import TableFormat
from fallowmere.data.formats.columns import (
    NULL_WORDS,
    REGULAR_TEXT,
    convert_numbers,
    hash_spellings,
    list_spellings,
)
from fallowmere.data.formats.tables import Batch
from fallowmere.data.rows import ROUNDED_NULL_CODES, Records, Spelling, create_record_dtype, hash_category
from fallowmere.data.schema import Schema
from fallowmere.data.values.text_numbers import TextValueError
from fallowmere.serving.evidence import EvidenceNeededError, refuse_search
from fallowmere.serving.memory_tables import create_batches, is_scalar, match_features, select_columns

MAX_ROW_COUNT = 32
_REGULAR_TEXT = re.compile(REGULAR_TEXT, re.ASCII)
# The matching of a longer text could backtrack, and its hashes are not worth keeping.
_MAX_TEXT_LENGTH, _CACHED_TEXT_COUNT = 128, 1 << 15
_MAX_EXACT_INTEGER, _MAX_EXACT_FLOAT32 = 2**53, 2**24
_ROUNDED_CODES = frozenset(ROUNDED_NULL_CODES.astype(np.float32).tolist())
_MAX_UNROUNDED = 0.99 * min(_ROUNDED_CODES)
# Gives `list_spellings` the type of the column "text".
_TEXT_BATCH = Batch(
    Path(),
    pa.record_batch([pa.nulls(0, pa.string())], ["text"]),
    np.zeros(0, np.int64),
    refuse_search(TableFormat()),
)

_Values = list[Any] | None
# A hash for each `Spelling`.
_Hashes = tuple[int, ...]


class SmallTableEncoder:
    """Gives the feature fields of `encode_batch` for tables of up to MAX_ROW_COUNT rows."""

    def __init__(self, schema: Schema) -> None:
        self._schema, self._dtype = schema, create_record_dtype(schema)

    def encode_table(self, table: Any) -> Records | None:
        """Return the records of a result of `convert_stream`, or None if it is not small and rectangular."""
        schema = self._schema
        if (found := _read_columns(table, schema)) is None:
            return None
        columns, row_count = found
        numbers: list[Any] = [
            values if values and _has_plain_numbers(values) else None
            for values in columns[: len(schema.numeric)]
        ]
        hashes: list[Any] = [
            _hash_column(values, seed) for seed, values in enumerate(columns[len(schema.numeric) :])
        ]
        other_names = [
            name
            for name, values in zip(schema.feature_columns, numbers + hashes, strict=True)
            if values is None
        ]
        if other_names:
            # Only text columns are evidence of decimal marks, and all numeric ones of them are in this batch.
            others = select_columns(table, schema, other_names)
            if len(others) != row_count:
                return None
            (batch,) = create_batches(others.combine_chunks(), schema.numeric)
            for index, name in enumerate(schema.numeric):
                if numbers[index] is None:
                    numbers[index] = convert_numbers(batch, name)
            for index, name in enumerate(schema.categorical):
                if hashes[index] is None:
                    distinct, indices = hash_spellings(batch, name, index)
                    hashes[index] = distinct.T[indices]
        records, spellings = np.zeros(row_count, self._dtype), np.array(hashes, np.uint32).transpose(1, 2, 0)
        records["numeric"] = np.array(numbers, np.float64).reshape(-1, row_count).T
        records["categorical"] = spellings[:, -1]
        records["categorical_mask"] = spellings[:, :-1] ^ spellings[:, -1:]
        return records


def _read_columns(table: Any, schema: Schema) -> tuple[list[_Values], int] | None:
    """Return the values of each feature, or None for one that needs Arrow, and the number of rows."""
    is_frame = hasattr(table, "iloc") and table.ndim == 2
    if (is_frame or isinstance(table, pa.Table)) and len(table) > MAX_ROW_COUNT:
        return None
    if is_frame:
        # Selecting a column of a DataFrame takes 30 microseconds.
        table = dict(zip(keys := table.columns.tolist(), table.to_numpy(object).T.tolist(), strict=True))
    elif isinstance(table, pa.Table):
        table = dict(zip(keys := table.schema.names, table.columns, strict=True))
    else:
        keys = list(table.keys())
    matches = match_features(schema, tuple(keys))
    columns = {match: _list_values(table[match]) for match in matches if match}
    if len(row_counts := {len(values) for values in columns.values() if values is not None}) != 1:
        return None
    nulls = [None] * (row_count := row_counts.pop())
    return ([columns[match] if match else nulls for match in matches], row_count) if row_count else None


def _list_values(column: Any) -> _Values:
    if isinstance(column, np.generic) and column.dtype.kind in "biuf":
        return [column.item()]
    if is_scalar(column):
        return [column]
    if isinstance(column, list | tuple) and len(column) <= MAX_ROW_COUNT:
        return list(column)
    if isinstance(column, pa.Array | pa.ChunkedArray) and len(column) <= MAX_ROW_COUNT:
        with suppress(OverflowError, ValueError, KeyError):  # Python has no such date or time zone.
            return list(column.to_pylist())
    is_vector = isinstance(column, np.ndarray) and column.ndim == 1 and column.dtype.kind in "biufO"
    return column.tolist() if is_vector and len(column) <= MAX_ROW_COUNT else None


def _has_plain_numbers(values: list[Any]) -> bool:
    # Arrow refuses a column that mixes these kinds.
    return (
        all(map(_is_plain_number, values))
        or all(value is None or type(value) is bool for value in values)
        or all(value is None or _is_plain_decimal(value) for value in values)
    )


def _is_plain_decimal(value: Any) -> bool:
    """Return whether `value` is a short decimal whose float32 does not depend on how Arrow rounds it."""
    if type(value) is not Decimal or not value.is_finite() or not -9 <= int(value.as_tuple().exponent) <= 0:
        return False
    number = abs(float(value))
    return number < _MAX_UNROUNDED and bool(
        np.float32(number * (1 - 1e-14)) == np.float32(number * (1 + 1e-14))
    )


def _is_plain_number(value: Any) -> bool:
    """Return whether `convert_numbers` only rounds `value`, whatever the type of its column."""
    if type(value) is not float and type(value) is not int:
        return value is None
    if not (magnitude := abs(value)) >= _MAX_UNROUNDED:
        return True
    return magnitude < _MAX_EXACT_INTEGER and float(np.float32(magnitude)) not in _ROUNDED_CODES


def _hash_column(values: _Values, seed: int) -> list[_Hashes] | None:
    hashes, types = [], set()
    for value in values or ():
        if value is None or (type(value) is float and math.isnan(value)):
            row = _hash_text("", seed)
        elif type(value) is str and len(value) <= _MAX_TEXT_LENGTH:
            row = _hash_text(value, seed)
            types.add("text")
        elif type(value) is int and abs(value) < _MAX_EXACT_INTEGER:
            row = (hash_category(str(value), seed),) * len(Spelling)
            types.add("integer")
        elif type(value) is float and value.is_integer() and 0 < value < _MAX_EXACT_FLOAT32:
            # pandas has a column of integers with a null as floats.
            row = (hash_category(str(int(value)), seed),) * len(Spelling)
            types.add("float")
        else:
            return None
        if row is None:
            return None
        hashes.append(row)
    return hashes if hashes and len(types) < 2 else None


@lru_cache(_CACHED_TEXT_COUNT)
def _hash_text(text: str, seed: int) -> _Hashes | None:
    """Return None if `text` is invalid, or if its spelling depends on the rest of its table."""
    if text.isascii() and _REGULAR_TEXT.fullmatch(lower := text.lower()) and lower not in NULL_WORDS:
        return (hash_category(text, seed),) * len(Spelling)
    with suppress(EvidenceNeededError, TextValueError, UnicodeError):
        values = pa.array([text], pa.string())
        return tuple(
            hash_category(spelled, seed) for (spelled,) in list_spellings(_TEXT_BATCH, "text", values)
        )
    return None
