"""Reads a bank's own scores, and pairs them with the evaluated rows by an id or by position."""

from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fallowmere.data.columns import ColumnError, convert_numbers, convert_precise_numbers, encode_categories
from fallowmere.data.held_out import rank_id_name
from fallowmere.data.schema import Schema, normalize_column_name
from fallowmere.data.snapshot import TableSnapshot, take_snapshot
from fallowmere.data.tables import Batch, DuplicateColumnError, TableFile, list_column_names, read_batches
from fallowmere.errors import InputError
from fallowmere.plurals import format_count
from fallowmere.serving.evaluate import EvaluationRows
from fallowmere.serving.paired_bootstrap import Scores

Indices = NDArray[np.intp]


def read_own_scores(
    rows: EvaluationRows, row_count: int, path: Path, column_name: str, key_name: str | None = None
) -> Scores:
    """Return the score in the table `path` of each of the `row_count` `rows`.

    They are joined on `key_name`, or else on an id that both tables have. Without one, their order decides.
    """
    table, parts = take_snapshot(path), [np.empty(0, np.float64)]
    for batch in read_batches(table, [column_name]):
        parts.append(convert_precise_numbers(batch, column_name))
        if not (is_finite := np.isfinite(parts[-1])).all():
            raise ColumnError(batch, column_name, int(is_finite.argmin()), "a finite score")
    scores = np.concatenate(parts)
    pairing = _Pairing(rows, row_count, table, len(scores))
    return scores[pairing.join_rows(key_name) if key_name else pairing.find_indices(column_name)]


@dataclass(frozen=True)
class _Pairing:
    """Each method that returns indices returns that of the score of each of `rows`."""

    rows: EvaluationRows
    row_count: int
    scores: TableSnapshot
    score_count: int

    def find_indices(self, score_name: str) -> Indices:
        """Use the declared id, or the columns with an id's name, or those that identify every row."""
        schema, names = self.rows.schema, self._list_shared_names(score_name)
        declared_names = [name for name in names if schema.id and _is_same_name(name, schema.id)]
        roles = set(map(normalize_column_name, (*schema.numeric, schema.label, schema.source)))
        ranks = {
            name: rank_id_name(key) for name in names if (key := normalize_column_name(name)) not in roles
        }
        id_names = declared_names or [name for name, rank in ranks.items() if rank == 0]
        joins = {name: self.join_rows(name) for name in id_names}
        for name in () if joins else (name for name, rank in ranks.items() if rank == 1):
            if self._identifies_rows(name):
                joins[name] = self.join_rows(name)
        if not joins:
            return self._check_order(names, score_name)
        first, *others = joins.values()
        if not all(np.array_equal(first, other) for other in others):
            raise InputError(
                f"the columns {list(joins)} pair the rows of {self.scores.path} differently with those of "
                f"{self.rows.path}; name the id with --key"
            )
        return first

    def join_rows(self, name: str) -> Indices:
        """Join on the column `name`. Its values need not be distinct if they are already in order."""
        expected, actual = self._read_column(name)
        positions = self._list_positions()
        if positions is not None and actual.take(positions).equals(expected):
            return positions
        return self._join_values(name, expected, actual)

    def _identifies_rows(self, name: str) -> bool:
        """Return whether the rows have distinct values in the column `name`, and the scores most of those."""
        try:
            expected, actual = self._read_column(name)
        except (ColumnError, DuplicateColumnError):
            return False
        return bool(len(expected.unique()) == len(expected) < 2 * pc.is_in(expected, actual).true_count)

    def _join_values(self, name: str, expected: pa.Array, actual: pa.Array) -> Indices:
        prefix = f"cannot join {self.scores.path} with {self.rows.path} on the column {name!r}"
        indices = pc.index_in(expected, actual)
        if indices.null_count:
            example = expected.filter(indices.is_null())[0].as_py()
            raise InputError(
                f"{prefix}: no score for {format_count(indices.null_count, 'row')}, such as {example!r}"
            )
        for path, values in (
            (self.rows.path, expected),
            (self.scores.path, actual.filter(pc.is_in(actual, expected))),
        ):
            distinct, counts = pc.value_counts(values).flatten()
            if len(distinct) < len(values):
                example = distinct[int(counts.to_numpy().argmax())].as_py()
                raise InputError(f"{prefix}: {path} has {example!r} more than once")
        return np.asarray(indices, np.intp)

    def _list_positions(self) -> Indices | None:
        if self.rows.mask is not None and self.score_count == len(self.rows.mask):
            return np.flatnonzero(self.rows.mask)
        return np.arange(self.row_count) if self.score_count == self.row_count else None

    def _check_order(self, shared_names: list[str], score_name: str) -> Indices:
        """Pair by position, unless the two tables have a column with the same values in another order."""
        rows, positions = self.rows, self._list_positions()
        if positions is None:
            expected_count = f"{self.row_count} (one for each row of {rows.path})"
            if rows.mask is not None:
                expected_count = (
                    f"{self.row_count} (the held-out rows) or {len(rows.mask)} (all rows of {rows.path})"
                )
            scores = format_count(self.score_count, "score")
            raise InputError(f"{self.scores.path} has {scores}, expected {expected_count}")
        for name in shared_names:
            with suppress(ColumnError, DuplicateColumnError):
                expected, actual = self._read_column(name, is_masked=self.score_count == self.row_count)
                if _is_reordered(actual, expected):
                    raise InputError(
                        f"{self.scores.path} has the values of the column {name!r} in another order than "
                        f"{rows.path}; keep the order of the rows, or name an id with --key"
                    )
        self._check_renamed_ids(shared_names, score_name)
        return positions

    def _check_renamed_ids(self, shared_names: list[str], score_name: str) -> None:
        """Raise if a column of the scores has the distinct values of a row column, in another order."""
        rows, schema = self.rows, self.rows.schema
        excluded = set(map(normalize_column_name, (*schema.numeric, *shared_names, score_name)))
        score_names, row_names = (
            [name for name in names if normalize_column_name(name) not in excluded]
            for names in (self._list_score_names(score_name), list_column_names(rows.table, schema))
        )
        for name in score_names:
            with suppress(ColumnError, DuplicateColumnError):
                actual = _convert_column(read_batches(self.scores, [name]), name, schema)
                for row_name in row_names if len(actual.unique()) == len(actual) else ():
                    with suppress(ColumnError, DuplicateColumnError):
                        expected = self._read_row_column(row_name, self.score_count == self.row_count)
                        if _is_reordered(actual, expected):
                            raise InputError(
                                f"the column {name!r} of {self.scores.path} has the values of the column "
                                f"{row_name!r} of {rows.path} in another order; give both the same name"
                            )

    def _list_score_names(self, score_name: str) -> list[str]:
        files = (TableFile(self.scores, path, [score_name]) for path, *_ in self.scores.files)
        return sorted({name for file in files for name in file.available_names})

    def _list_shared_names(self, score_name: str) -> list[str]:
        names = set(map(normalize_column_name, self._list_score_names(score_name)))
        names.discard(normalize_column_name(score_name))
        row_names = list_column_names(self.rows.table, self.rows.schema)
        return [name for name in row_names if normalize_column_name(name) in names]

    def _read_column(self, name: str, is_masked: bool = True) -> tuple[pa.Array, pa.Array]:
        """Return the column `name` of the rows and of the scores, in a form that no file format changes."""
        expected = self._read_row_column(name, is_masked)
        return expected, _convert_column(read_batches(self.scores, [name]), name, self.rows.schema)

    def _read_row_column(self, name: str, is_masked: bool) -> pa.Array:
        rows, schema = self.rows, self.rows.schema
        batches = rows.read_batches([name]) if is_masked else read_batches(rows.table, [name], schema=schema)
        return _convert_column(batches, name, schema)


def _is_reordered(first: pa.Array, second: pa.Array) -> bool:
    return bool(not first.equals(second) and first.sort().equals(second.sort()))


def _is_same_name(first: str, second: str) -> bool:
    return normalize_column_name(first) == normalize_column_name(second)


def _convert_column(batches: Iterator[Batch], name: str, schema: Schema) -> pa.Array:
    is_id = schema.id is not None and _is_same_name(name, schema.id)
    if not is_id and any(_is_same_name(name, feature) for feature in schema.numeric):
        numbers = np.concatenate(
            [np.empty(0, np.float32), *(convert_numbers(batch, name) for batch in batches)]
        )
        return pa.array(numbers, from_pandas=True)
    parts = (encode_categories(batch, name) for batch in batches)
    texts = [pa.array(values, pa.large_string()).take(indices) for values, indices in parts]
    return pa.chunked_array(texts, pa.large_string()).combine_chunks()
