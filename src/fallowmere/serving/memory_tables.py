"""Reads an Arrow table, a DataFrame or a dict of columns with the rules for a Parquet file."""

from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa

from fallowmere.data.format_declaration import TableFormat
from fallowmere.data.schema import Schema
from fallowmere.data.tables import BATCH_ROW_COUNT, Batch, match_column, replace_view
from fallowmere.data.text_numbers import DecimalMarks
from fallowmere.errors import InputError

# Stands for the file in error messages.
_PATH = Path("the table")


def read_memory_batches(table: Any, schema: Schema) -> Iterator[Batch]:
    """Yield the feature columns of `table` in nonempty batches. A dict of single values is one row."""
    batches = [
        pa.record_batch(list(map(replace_view, batch.columns)), batch.schema.names)
        for batch in _select_features(table, schema).to_batches(BATCH_ROW_COUNT)
        if len(batch)
    ]

    def read_columns(names: Sequence[str]) -> Iterator[pa.RecordBatch]:
        return (batch.select(list(names)) for batch in batches)

    marks, row_number = DecimalMarks(None, read_columns, schema.numeric, TableFormat()), 1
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
    return pa.table(table)


def list_names(table: Any) -> list[str]:
    """Return the names of the columns of a result of `convert_stream`."""
    keys = table.column_names if isinstance(table, pa.Table) else table.keys()
    return [key for key in keys if isinstance(key, str)]


def _select_features(table: Any, schema: Schema) -> pa.Table:
    available = list_names(table := convert_stream(table))
    matches = {name: match_column(_PATH, name, available) for name in schema.feature_columns}
    if missing := [
        name for name, match in matches.items() if not match and name not in (schema.optional or ())
    ]:
        raise InputError(f"{_PATH} lacks the columns {missing}; it has {available}")
    columns = {name: _convert_column(table[match], match) for name, match in matches.items() if match}
    if len(row_counts := set(map(len, columns.values()))) > 1:
        raise InputError(f"the columns of {_PATH} have different lengths: {sorted(row_counts)}")
    nulls = pa.nulls(max(row_counts, default=0))
    return pa.table({name: columns.get(name, nulls) for name in matches})


def _convert_column(values: Any, name: str) -> pa.Array | pa.ChunkedArray:
    if isinstance(values, pa.Array | pa.ChunkedArray):
        return values
    is_scalar = isinstance(values, str | bytes) or not hasattr(values, "__len__")
    try:
        return pa.array([values] if is_scalar else values, from_pandas=True)
    except (pa.ArrowException, OverflowError, TypeError) as error:
        raise InputError(f"cannot read the column {name!r} of {_PATH} as one type: {error}") from error
