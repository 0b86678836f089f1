"""Scores a table with an exported model."""

from collections.abc import Generator, Iterator, Mapping, Sequence
from contextlib import closing
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa

from fallowmere.bilevel.problem import Vector
from fallowmere.data.checking.disagreements import find_disagreements
from fallowmere.data.checking.reservoir import Reservoir
from fallowmere.data.files.output_paths import check_output_path
from fallowmere.data.files.snapshot import TableSnapshot
from fallowmere.data.files.watcher import read_complete_table, watch_table
from fallowmere.data.formats.columns import ColumnError, get_output_column
from fallowmere.data.formats.tables import Batch, list_column_names, read_batches
from fallowmere.data.reader import SCORE_COLUMN, SCORE_FIELD, write_batches
from fallowmere.data.rows import Records
from fallowmere.errors import InputError
from fallowmere.serving.export import list_export_files, read_export
from fallowmere.serving.parallel import map_batches
from fallowmere.serving.progress import track_batches
from fallowmere.serving.reasons import Reason, match_own_names
from fallowmere.serving.scorer import Scorer
from fallowmere.training.blobs import SharedModel

MAX_REASON_COUNT = 100
# Reasons are Python objects of about 1 kB a row, so each worker holds only this many rows of them.
REASON_ROW_COUNT = 2048


@dataclass(frozen=True)
class PredictionReport:
    """The number of scores, and how each column that disagrees with the training data does so."""

    row_count: int
    disagreements: dict[str, str]
    has_shared_head: bool = False


@dataclass(frozen=True)
class AlertColumns:
    """The columns that follow the score.

    Attributes:
        threshold: If given, `alert` says whether the score reaches it.
        reason_count: The number of `reason_N`, `reason_N_value` and `reason_N_effect`.
        min_reason_score: These are null in a row with a lower score.
    """

    threshold: float | None = None
    reason_count: int = 0
    min_reason_score: float = 0.0

    def list_fields(self) -> list[pa.Field]:
        """Return the names and the types."""
        types = {"": pa.string(), "_value": pa.string(), "_effect": pa.float32()}
        return [pa.field("alert", pa.bool_())] * (self.threshold is not None) + [
            pa.field(f"reason_{rank}{suffix}", field_type)
            for rank in range(1, self.reason_count + 1)
            for suffix, field_type in types.items()
        ]

    def compute_columns(
        self, scorer: Scorer, batch: Batch, records: Records, scores: Vector, names: Mapping[str, str]
    ) -> list[Any]:
        """Return the values of `list_fields` for `batch`."""
        columns: list[Any] = [] if self.threshold is None else [scores >= self.threshold]
        parts = []
        for start in range(0, len(scores), REASON_ROW_COUNT) if self.reason_count else ():
            indices = np.arange(start, min(start + REASON_ROW_COUNT, len(scores)))
            read_column = partial(get_output_column, batch.take_rows(indices))
            is_selected = scores[indices] >= self.min_reason_score
            rows = scorer.find_reasons(read_column, records[indices], is_selected, names, self.reason_count)
            parts.append(list(self._convert_reasons(rows)))
        return columns + [pa.concat_arrays(arrays) for arrays in zip(*parts, strict=True)]

    def _convert_reasons(self, rows: Sequence[Sequence[Reason]]) -> Iterator[pa.Array]:
        for rank in range(self.reason_count):
            reasons = [row[rank] if rank < len(row) else None for row in rows]
            values = [
                None if reason is None or reason.value is None else str(reason.value) for reason in reasons
            ]
            yield pa.array([reason and reason.column for reason in reasons], pa.string())
            yield pa.array(values, pa.string())
            yield pa.array([reason and reason.effect for reason in reasons], pa.float32())


def predict_export(
    model_path: Path,
    table_path: Path,
    output_path: Path,
    key_names: Sequence[str] = (),
    reason_count: int = 0,
    explains_only_alerts: bool = False,
) -> PredictionReport:
    """Call `predict_table` for the export at `model_path`, with its alerts if it has a threshold."""
    check_output_path(output_path, list_export_files(model_path))
    export = read_export(model_path)
    if explains_only_alerts and not (reason_count and export.threshold is not None):
        raise InputError("--reasons-for-alerts needs --reasons, and an export with --alert-rate")
    min_score = export.threshold if explains_only_alerts else None
    alerts = AlertColumns(export.threshold, reason_count, min_score or 0.0)
    report = predict_table(export.model, table_path, output_path, key_names, alerts)
    return replace(report, has_shared_head=export.bank is None)


def predict_table(
    model: SharedModel,
    table_path: Path,
    output_path: Path,
    key_names: Sequence[str] = (),
    alerts: AlertColumns | None = None,
) -> PredictionReport:
    """Write the columns `key_names` and the score of each row of a table, in order and in bounded memory."""
    check_output_path(output_path, [table_path])
    alerts = alerts or AlertColumns()
    output_names = [SCORE_COLUMN, *(field.name for field in alerts.list_fields())]
    if len({*key_names, *output_names}) < len(key_names) + len(output_names):
        raise InputError(
            f"the key columns {list(key_names)} must differ from each other and from "
            + ", ".join(map(repr, output_names))
        )
    write_scores = partial(_write_scores, model, Scorer(model), output_path, key_names, alerts)
    return read_complete_table(watch_table(table_path), write_scores)


def _write_scores(
    model: SharedModel,
    scorer: Scorer,
    output_path: Path,
    key_names: Sequence[str],
    alerts: AlertColumns,
    table: TableSnapshot,
) -> PredictionReport:
    schema = model.header.schema
    column_names = list(dict.fromkeys([*schema.feature_columns, *key_names]))
    first_batch = next(read_batches(table, column_names, schema=schema), None) if key_names else None
    key_fields = [
        pa.field(name, pa.string() if first_batch is None else get_output_column(first_batch, name).type)
        for name in key_names
    ]
    reservoir = Reservoir(schema)
    names = match_own_names(schema, list_column_names(table, schema)) if alerts.reason_count else {}

    output_schema = pa.schema([*key_fields, SCORE_FIELD, *alerts.list_fields()])

    def select_features(batch: Batch) -> Batch:
        # A key may be the label or the source, which scoring must not validate.
        return replace(batch, columns=batch.columns.select(schema.feature_columns))

    def iterate_batches() -> Iterator[Batch]:
        batches = read_batches(table, column_names, schema=schema, keeps_dictionaries=True, uses_threads=True)
        for batch in track_batches("Scoring", table, batches):
            yield batch
            reservoir.add_valid_batch(select_features(batch))

    def compute_columns(batch: Batch, records: Records) -> list[pa.Array]:
        scores = scorer.score_records(records)
        keys = [_convert_key(batch, field) for field in key_fields]
        columns = [*keys, scores, *alerts.compute_columns(scorer, batch, records, scores, names)]
        return list(pa.record_batch(columns, schema=output_schema).columns)

    def iterate_columns() -> Generator[list[pa.Array]]:
        yield from map_batches(
            iterate_batches(),
            schema,
            lambda batch: scorer.encode_batch(select_features(batch)),
            compute_columns,
            scorer.can_fork,
        )

    output_path.parent.mkdir(parents=True, exist_ok=True)
    with closing(iterate_columns()) as columns:
        row_count = write_batches(output_path, output_schema, columns)
    return PredictionReport(row_count, find_disagreements(reservoir.records, schema, model.scaling))


def _convert_key(batch: Batch, field: pa.Field) -> pa.Array:
    try:
        column = get_output_column(batch, field.name)
        if column.type == field.type:
            return column
        converted = column.cast(field.type)
        if converted.cast(column.type).equals(column):
            return converted
    except pa.ArrowException:
        pass
    raise ColumnError(batch, field.name, 0, f"keys of type {field.type}, as in the table's first file")
