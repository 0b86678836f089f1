"""Scores a table with an exported model."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa

from fallowmere.bilevel.problem import SCORED_BLOCKS
from fallowmere.data.columns import ColumnError, get_scalar_column
from fallowmere.data.disagreements import find_disagreements
from fallowmere.data.reader import SCORE_COLUMN, SCORE_FIELD, encode_batch, split_records, write_batches
from fallowmere.data.reservoir import Reservoir
from fallowmere.data.tables import Batch, read_batches
from fallowmere.errors import InputError
from fallowmere.models.model import Model
from fallowmere.training.blobs import SharedModel
from fallowmere.training.job import restore_model


@dataclass(frozen=True)
class PredictionReport:
    """The number of scores, and how each column that disagrees with the training data does so."""

    row_count: int
    disagreements: dict[str, str]


def predict_table(
    model: SharedModel, table_path: Path, output_path: Path, key_names: Sequence[str] = ()
) -> PredictionReport:
    """Write the columns `key_names` and the score of each row of a table, in order and in bounded memory."""
    if output_path.resolve().is_relative_to(table_path.resolve()):
        raise InputError(f"the output {output_path} would overwrite or become part of the input {table_path}")
    if SCORE_COLUMN in key_names or len(set(key_names)) < len(key_names):
        raise InputError(
            f"the key columns {list(key_names)} must differ from each other and from {SCORE_COLUMN!r}"
        )
    schema, architecture = model.header.schema, restore_architecture(model)
    column_names = list(dict.fromkeys([*schema.feature_columns, *key_names]))
    first_batch = next(read_batches(table_path, column_names), None) if key_names else None
    key_fields = [
        pa.field(name, pa.string() if first_batch is None else get_scalar_column(first_batch, name).type)
        for name in key_names
    ]
    reservoir = Reservoir(schema)

    def iterate_columns() -> Iterator[list[pa.Array]]:
        for batch in read_batches(table_path, column_names):
            records = encode_batch(batch, schema)
            reservoir.add_batch(batch)
            scores = [
                architecture.score(model.parameters, rows)
                for rows in split_records(records, schema, model.scaling)
            ]
            yield [
                *(_convert_key(batch, field) for field in key_fields),
                np.concatenate(scores, dtype=np.float32),
            ]

    output_path.parent.mkdir(parents=True, exist_ok=True)
    row_count = write_batches(output_path, pa.schema([*key_fields, SCORE_FIELD]), iterate_columns())
    return PredictionReport(row_count, find_disagreements(reservoir.records, schema, model.scaling))


def restore_architecture(model: SharedModel) -> Model:
    """Return the model that the parameters of `model` belong to."""
    header = model.header
    architecture = restore_model(header.settings, header.schema, header.dimensions)
    for name in SCORED_BLOCKS:
        size, expected_size = model.parameters[name].size, architecture.block_sizes[name]
        if size != expected_size:
            raise InputError(
                f"the export has {size} {name} parameters, but model {header.settings.model!r} "
                f"of this release has {expected_size}"
            )
    return architecture


def _convert_key(batch: Batch, field: pa.Field) -> pa.Array:
    try:
        column = get_scalar_column(batch, field.name)
        converted = column.cast(field.type)
        if column.type == field.type or converted.cast(column.type).equals(column):
            return converted
    except pa.ArrowException:
        pass
    raise ColumnError(batch, field.name, 0, f"keys of type {field.type}, as in the table's first file")
