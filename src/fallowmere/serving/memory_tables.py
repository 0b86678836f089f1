"""Reads an Arrow table, a DataFrame or a dict of columns with the rules for a Parquet file."""

from collections.abc import Hashable, Iterator, Sequence, Set
from datetime import datetime
from functools import lru_cache
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa

from fallowmere.data.files.format_declaration import TableFormat
from fallowmere.data.formats.columns import get_output_column
from fallowmere.data.formats.parquet_files import BATCH_ROW_COUNT
from fallowmere.data.formats.tables import Batch, match_column, replace_view
from fallowmere.data.schema import Schema
from fallowmere.data.values.text_numbers import DecimalMarks
from fallowmere.errors import InputError

# Stands for the file in error messages.
_PATH = Path("the table")


def read_memory_batches(table: Any, schema: Schema) -> Iterator[Batch]:
    """Yield the feature columns of `table` in nonempty batches. A dict of single values is one row."""
    return create_batches(
        select_columns(convert_stream(table), schema, schema.feature_columns), schema.numeric
    )


def create_batches(table: pa.Table, numeric_names: Sequence[str]) -> Iterator[Batch]:
    """Yield `table` in nonempty batches. It may lack those of `numeric_names` that hold no text."""
    batches = [
        pa.record_batch(list(map(replace_view, batch.columns)), batch.schema.names)
        for batch in table.to_batches(BATCH_ROW_COUNT)
        if len(batch)
    ]

    def read_columns(names: Sequence[str]) -> Iterator[pa.RecordBatch]:
        return (batch.select([name for name in names if name in table.column_names]) for batch in batches)

    marks, row_number = DecimalMarks(None, read_columns, numeric_names, TableFormat(), is_in_memory=True), 1
    for batch in batches:
        yield Batch(_PATH, batch, np.arange(row_number, row_number + len(batch)), marks)
        row_number += len(batch)


def convert_stream(table: Any) -> Any:
    """Return `table` as an Arrow table or a mapping of columns, which can be read more than once."""
    if hasattr(table, "keys") or isinstance(table, pa.Table):
        return table
    if not hasattr(table, "__arrow_c_stream__"):
        raise InputError(
            f"table must be an Arrow table, a DataFrame or a dict of columns, not {type(table).__name__}"
        )
    try:
        return pa.table(table)
    except pa.ArrowException as error:
        raise InputError(f"cannot read {_PATH} as an Arrow table; pass only its features: {error}") from error


def list_names(table: Any) -> list[str]:
    """Return the names of the columns of a result of `convert_stream`."""
    keys = table.column_names if isinstance(table, pa.Table) else table.keys()
    return [key for key in keys if isinstance(key, str)]


@lru_cache(maxsize=16)
def match_features(schema: Schema, keys: tuple[Hashable, ...]) -> tuple[str | None, ...]:
    """Return each feature's name among a table's `keys`, or None if it is optional and absent."""
    available = [key for key in keys if isinstance(key, str)]
    matches = {name: match_column(_PATH, name, available) for name in schema.feature_columns}
    if missing := [
        name for name, match in matches.items() if not match and name not in (schema.optional or ())
    ]:
        raise InputError(f"{_PATH} lacks the columns {missing}; it has {available}")
    return tuple(matches.values())


def select_columns(table: Any, schema: Schema, names: Sequence[str]) -> pa.Table:
    """Return the features `names` of a result of `convert_stream`."""
    matches = dict(zip(schema.feature_columns, match_features(schema, tuple(list_names(table))), strict=True))
    entries = {name: table[match] for name in names if (match := matches[name])}
    columns = {name: _convert_column(values, matches[name] or name) for name, values in entries.items()}
    if len(row_counts := set(map(len, columns.values()))) > 1:
        raise InputError(f"the columns of {_PATH} have different lengths: {sorted(row_counts)}")
    _check_indexes({name: values.index for name, values in entries.items() if _is_series(values)})
    nulls = pa.nulls(max(row_counts, default=0))
    return pa.table({name: columns.get(name, nulls) for name in names})


def read_feature(table: Any, schema: Schema, row_count: int, name: str) -> pa.Array:
    """Return `get_output_column` for one feature of a small, nonempty result of `convert_stream`."""
    columns = select_columns(table, schema, [name]).combine_chunks()
    # An absent optional column has no length of its own.
    (batch,) = create_batches(columns if len(columns) else pa.table({name: pa.nulls(row_count)}), ())
    return get_output_column(batch, name)


def is_scalar(values: Any) -> bool:
    """Return whether an entry of a dict is one value and not a column."""
    return isinstance(values, str | bytes | bytearray) or not hasattr(values, "__len__")


def _is_series(values: Any) -> bool:
    return hasattr(values, "iloc") and values.ndim == 1


def _check_indexes(indexes: dict[str, Any]) -> None:
    """Raise `InputError` unless pairing Series by position gives the rows that pandas would give."""
    for (name, index), (other_name, other_index) in pairwise(indexes.items()):
        if not index.equals(other_index):
            raise InputError(
                f"the columns {name!r} and {other_name!r} of {_PATH} are Series with different indexes; "
                "pass a DataFrame to pair their values by index, or arrays to pair them by position"
            )


def _convert_column(values: Any, name: str) -> pa.Array | pa.ChunkedArray:
    if isinstance(values, pa.Array | pa.ChunkedArray):
        return values
    # Arrow would read the keys of a mapping as its values.
    if isinstance(values, Set) or (hasattr(values, "keys") and not _is_series(values)):
        raise InputError(
            f"the column {name!r} of {_PATH} is a {type(values).__name__}, not a sequence of values in row "
            "order; for a DataFrame, pass it unchanged or as to_dict('list')"
        )
    try:
        column = pa.array(values := [values] if is_scalar(values) else values, from_pandas=True)
    except (pa.ArrowException, OverflowError, TypeError, ValueError) as error:
        raise InputError(f"cannot read the column {name!r} of {_PATH} as one type: {error}") from error
    # After a date, Arrow drops the time of each datetime.
    if pa.types.is_date(column.type) and any(isinstance(value, datetime) for value in values):
        raise InputError(f"cannot read the column {name!r} of {_PATH} as one type: it mixes dates and times")
    return column
