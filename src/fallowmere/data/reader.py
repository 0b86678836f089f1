"""Streams a table as records or as model-ready rows, and writes scores."""

import logging
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
from numpy.typing import NDArray

from fallowmere.data.encoding.scaling import Scaling
from fallowmere.data.files.snapshot import TableSnapshot
from fallowmere.data.formats.columns import (
    ColumnError,
    convert_labels,
    convert_numbers,
    encode_categories,
    hash_categories,
    hash_spellings,
)
from fallowmere.data.formats.csv_output import format_csv_column
from fallowmere.data.formats.tables import Batch, read_batches
from fallowmere.data.rows import (
    AGE_FIELD,
    ID_FIELD,
    SOURCE_HASH_SEED,
    Records,
    Rows,
    Spelling,
    create_record_dtype,
)
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError
from fallowmere.files import open_atomically

SCORE_COLUMN = "score"
SCORE_FIELD = pa.field(SCORE_COLUMN, pa.float32())
# Bounds the memory of a model's activations.
SCORING_ROW_COUNT = 4096
_TILE_COLUMN_COUNT = 32

_logger = logging.getLogger(__name__)


def encode_batch(batch: Batch, schema: Schema, is_version_one: bool = False) -> Records:
    """Return `batch` as records. The label and the source are 0 if `batch` does not have them.

    With `is_version_one`, every hash is that of `Spelling.VERSION_ONE`, which refuses no category.
    """

    def hash_column(name: str, seed: int, row_masks: NDArray[np.uint32]) -> NDArray[np.uint32]:
        if is_version_one:
            return hash_categories(batch, name, seed, Spelling.VERSION_ONE)
        hashes, indices = hash_spellings(batch, name, seed)
        if (masks := (hashes[:-1] ^ hashes[-1]).T).any():
            row_masks[:] = masks.take(indices, axis=0)
        row_hashes: NDArray[np.uint32] = hashes[-1].take(indices)
        return row_hashes

    records = np.zeros(len(batch.columns), create_record_dtype(schema))
    _store_columns(records["numeric"], [convert_numbers(batch, name) for name in schema.numeric])
    _store_columns(
        records["categorical"],
        [
            hash_column(name, index, records["categorical_mask"][..., index])
            for index, name in enumerate(schema.categorical)
        ],
    )
    if schema.source in batch.columns.column_names:
        records["source"] = hash_column(schema.source, SOURCE_HASH_SEED, records["source_mask"])
    if schema.label in batch.columns.column_names:
        records["label"] = convert_labels(batch, schema.label)
    if schema.time:
        records[AGE_FIELD] = np.inf
    return records


def add_id_hashes(records: Records, batch: Batch, schema: Schema) -> bool:
    """Set the ID_FIELD of the `records` of `batch`, and return whether `batch` has a valid id column."""
    if schema.id is not None and schema.id in batch.columns.column_names:
        with suppress(ColumnError):
            records[ID_FIELD] = hash_categories(batch, schema.id, seed=0)
            return True
    return False


def _store_columns(target: NDArray[Any], columns: Sequence[NDArray[Any]]) -> None:
    """Copy `columns` to `target`, which is [row, column]. One column at a time would miss the cache."""
    for first in range(0, len(columns), _TILE_COLUMN_COUNT):
        tile = slice(first, first + _TILE_COLUMN_COUNT)
        target[:, tile] = np.stack(columns[tile]).T


def iterate_rows(
    table: Path | TableSnapshot, schema: Schema, scaling: Scaling, with_label: bool = False
) -> Iterator[Rows]:
    """Yield all rows of `table`, in order and in batches of bounded size."""
    names = (*schema.feature_columns, schema.label) if with_label else schema.feature_columns
    for batch in read_batches(table, names, schema=schema, keeps_dictionaries=True):
        yield from split_records(
            encode_batch(batch, schema, scaling.has_version_one_spellings), schema, scaling
        )


def split_records(records: Records, schema: Schema, scaling: Scaling) -> Iterator[Rows]:
    """Yield `records` as model input, in batches of at most SCORING_ROW_COUNT."""
    for start in range(0, len(records), SCORING_ROW_COUNT):
        yield scaling.transform_records(records[start : start + SCORING_ROW_COUNT], schema)


def has_labels(table: Path | TableSnapshot, schema: Schema) -> bool:
    """Return whether `table` has a label column that is not just a placeholder of nulls."""
    batch = next(read_batches(table, schema.feature_columns, [schema.label], schema), None)
    return (
        batch is not None
        and schema.label in batch.columns.column_names
        and any(encode_categories(batch, schema.label)[0])
    )


def write_scores(path: Path, batches: Iterable[NDArray[np.floating]]) -> int:
    """Write one `score` column as `write_batches` does."""
    return write_batches(path, pa.schema([SCORE_FIELD]), ([scores.astype(np.float32)] for scores in batches))


def write_batches(path: Path, input_schema: pa.Schema, batches: Iterable[list[pa.Array]]) -> int:
    """Atomically write the columns of `batches`, as CSV if `path` ends in `.csv`; return the row count."""
    is_csv, row_count, escape_count = path.suffix.lower() == ".csv", 0, 0

    def format_columns(columns: Iterable[pa.Array]) -> list[pa.Array]:
        nonlocal escape_count
        results = list(map(format_csv_column, columns))
        escape_count += sum(count for _, count in results)
        return [column for column, _ in results]

    file_schema = input_schema
    try:
        if is_csv:
            names, *empty_columns = format_columns(
                [pa.array(file_schema.names), *(pa.nulls(0, type) for type in file_schema.types)]
            )
            file_schema = pa.record_batch(empty_columns, names.to_pylist()).schema
        # Trying a dictionary on scores takes longer than writing them.
        repeated_names = [field.name for field in file_schema if not pa.types.is_floating(field.type)]
        create_parquet_writer = partial(
            pq.ParquetWriter, write_page_checksum=True, use_dictionary=repeated_names
        )
        writer_type = pyarrow.csv.CSVWriter if is_csv else create_parquet_writer
        with open_atomically(path, is_private=False) as file, writer_type(file, file_schema) as writer:
            for columns in batches:
                arrays = pa.record_batch(columns, schema=input_schema).columns
                writer.write_batch(
                    pa.record_batch(format_columns(arrays) if is_csv else arrays, schema=file_schema)
                )
                row_count += len(columns[0])
    except pa.ArrowException as error:
        advice = "; write Parquet, which holds every column type" if is_csv else ""
        raise InputError(f"cannot write {path}: {error}{advice}") from error
    if escape_count:
        _logger.warning(
            "warning: %d values in %r would be formulas in a spreadsheet, and have a leading apostrophe; "
            "remove it before a join, or write Parquet",
            escape_count,
            str(path),
        )
    return row_count
