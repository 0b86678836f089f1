"""Scores a table with an exported model."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import pyarrow as pa

from fallowmere.data.categories import is_uuid_type
from fallowmere.data.columns import ColumnError, get_scalar_column
from fallowmere.data.disagreements import find_disagreements
from fallowmere.data.output_paths import check_output_path
from fallowmere.data.reader import SCORE_COLUMN, SCORE_FIELD, write_batches
from fallowmere.data.reservoir import Reservoir
from fallowmere.data.snapshot import TableSnapshot
from fallowmere.data.tables import Batch, read_batches
from fallowmere.data.watcher import read_complete_table, watch_table
from fallowmere.errors import InputError
from fallowmere.serving.scorer import Scorer
from fallowmere.training.blobs import SharedModel


@dataclass(frozen=True)
class PredictionReport:
    """The number of scores, and how each column that disagrees with the training data does so."""

    row_count: int
    disagreements: dict[str, str]


def predict_table(
    model: SharedModel, table_path: Path, output_path: Path, key_names: Sequence[str] = ()
) -> PredictionReport:
    """Write the columns `key_names` and the score of each row of a table, in order and in bounded memory."""
    check_output_path(output_path, [table_path])
    if SCORE_COLUMN in key_names or len(set(key_names)) < len(key_names):
        raise InputError(
            f"the key columns {list(key_names)} must differ from each other and from {SCORE_COLUMN!r}"
        )
    write_scores = partial(_write_scores, model, Scorer(model), output_path, key_names)
    return read_complete_table(watch_table(table_path), write_scores)


def _write_scores(
    model: SharedModel, scorer: Scorer, output_path: Path, key_names: Sequence[str], table: TableSnapshot
) -> PredictionReport:
    schema = model.header.schema
    column_names = list(dict.fromkeys([*schema.feature_columns, *key_names]))
    first_batch = next(read_batches(table, column_names, schema=schema), None) if key_names else None
    key_fields = [
        pa.field(name, pa.string() if first_batch is None else _get_key_column(first_batch, name).type)
        for name in key_names
    ]
    reservoir = Reservoir(schema)

    def iterate_columns() -> Iterator[list[pa.Array]]:
        for batch in read_batches(table, column_names, schema=schema):
            # A key may be the label or the source, which scoring must not validate.
            features = replace(batch, columns=batch.columns.select(schema.feature_columns))
            scores = scorer.score_batch(features)
            reservoir.add_batch(features)
            yield [*(_convert_key(batch, field) for field in key_fields), scores]

    output_path.parent.mkdir(parents=True, exist_ok=True)
    row_count = write_batches(output_path, pa.schema([*key_fields, SCORE_FIELD]), iterate_columns())
    return PredictionReport(row_count, find_disagreements(reservoir.records, schema, model.scaling))


def _get_key_column(batch: Batch, name: str) -> pa.Array:
    return batch.columns[name] if is_uuid_type(batch.columns[name].type) else get_scalar_column(batch, name)


def _convert_key(batch: Batch, field: pa.Field) -> pa.Array:
    try:
        column = _get_key_column(batch, field.name)
        if column.type == field.type:
            return column
        converted = column.cast(field.type)
        if converted.cast(column.type).equals(column):
            return converted
    except pa.ArrowException:
        pass
    raise ColumnError(batch, field.name, 0, f"keys of type {field.type}, as in the table's first file")
