"""Reads the labels and the scores that `fallowmere evaluate` compares."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fallowmere.bilevel.problem import HISTORY_BINS
from fallowmere.data.files.layout import VALIDATION, require_table
from fallowmere.data.files.output_paths import check_outside_tables
from fallowmere.data.files.snapshot import TableSnapshot, take_snapshot
from fallowmere.data.formats.ages import SECONDS_PER_DAY, convert_times
from fallowmere.data.formats.columns import convert_labels, convert_precise_numbers
from fallowmere.data.formats.tables import Batch, list_column_names, read_batches
from fallowmere.data.held_out import find_held_out_rows
from fallowmere.data.reader import write_batches
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError
from fallowmere.serving.day_counts import count_covered_days
from fallowmere.serving.paired_bootstrap import Labels
from fallowmere.serving.progress import track_batches
from fallowmere.serving.score_chunks import StoredVector, join_parts, store_parts
from fallowmere.serving.scorer import Scorer
from fallowmere.training.blobs import SharedModel


@dataclass(frozen=True)
class EvaluationRows:
    """The rows of the `table` for which `mask` is true, or all of them."""

    table: TableSnapshot
    schema: Schema
    mask: Labels | None = None

    @property
    def path(self) -> Path:
        """The file or directory of the table."""
        return self.table.path

    def read_labels(self, column_name: str) -> Labels:
        """Return whether each row is a fraud."""
        parts = (convert_labels(batch, column_name) > 0 for batch in self.read_batches([column_name]))
        return join_parts(parts, bool)

    def read_numbers(self, column_name: str, is_selected: Labels) -> NDArray[np.float64]:
        """Return a numeric column, with NaN for null, in the rows that `is_selected`."""
        parts, offset = [], 0
        for batch in self.read_batches([column_name]):
            start, offset = offset, offset + len(batch.columns)
            parts.append(convert_precise_numbers(batch, column_name)[is_selected[start:offset]])
        return join_parts(parts, np.float64)

    def count_days(self, column_name: str) -> float | None:
        """Return the days that the times in a column cover, or None if they cover less than one."""
        batches = self.read_batches([column_name])
        return count_covered_days(convert_times(batch, column_name) / SECONDS_PER_DAY for batch in batches)

    def compute_scores(self, model: SharedModel) -> StoredVector:
        """Return the scores that `fallowmere predict` gives to new rows with the features of these."""
        schema = model.header.schema
        id_names = [schema.id] if schema.id and HISTORY_BINS in model.parameters else []
        batches = self.read_batches(schema.feature_columns, id_names, schema, is_scoring=True)
        return store_parts(Scorer(model, omits_own_labels=True).score_batches(batches), np.float32)

    def write_rows(self, output_path: Path) -> int:
        """Write the rows with all their columns, and return their number."""
        if output_path.resolve().is_relative_to(self.path.parent.resolve()):
            raise InputError(f"{output_path} must be outside the bank's directory {self.path.parent}")
        check_outside_tables(output_path, self.path.parent)
        batches = self.read_batches((), list_column_names(self.table, self.schema))
        tables = [pa.Table.from_batches([batch.columns]) for batch in batches]
        if not tables:
            raise InputError(f"no row of {self.path} is held out")
        try:
            table = pa.concat_tables(tables, promote_options="permissive")
            output_path.parent.mkdir(parents=True, exist_ok=True)
            return write_batches(output_path, table.schema, (batch.columns for batch in table.to_batches()))
        except pa.ArrowException as error:
            raise InputError(f"cannot write the rows of {self.path} to {output_path}: {error}") from error

    def read_batches(
        self,
        column_names: Sequence[str],
        optional_names: Sequence[str] = (),
        schema: Schema | None = None,
        is_scoring: bool = False,
    ) -> Iterator[Batch]:
        """Yield these columns of the rows, in nonempty batches. Only scoring accepts dictionary types."""
        offset, batches = (
            0,
            read_batches(
                self.table,
                column_names,
                optional_names,
                schema or self.schema,
                keeps_dictionaries=is_scoring,
                uses_threads=is_scoring,
            ),
        )
        for batch in track_batches("Scoring" if is_scoring else "Reading", self.table, batches):
            start, offset = offset, offset + len(batch.columns)
            selected = (
                batch if self.mask is None else batch.take_rows(np.flatnonzero(self.mask[start:offset]))
            )
            if len(selected.columns):
                yield selected


def select_held_out_rows(
    bank_directory: Path, models: Sequence[SharedModel], id_columns: Sequence[str | None]
) -> EvaluationRows:
    """Return the rows of a bank's validation table that the training of each of `models` holds out."""
    table = take_snapshot(require_table(bank_directory, VALIDATION))
    splits = {
        (model.header.schema, model.scaling.split_version, id_column)
        for model, id_column in zip(models, id_columns, strict=True)
    }
    masks = [find_held_out_rows(table.path, *split) for split in splits]
    table.verify()
    return EvaluationRows(table, models[0].header.schema, np.logical_and.reduce(masks))
