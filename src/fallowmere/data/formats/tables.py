"""Streams the columns of a Parquet file, a CSV file or a partitioned directory in bounded memory."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import cast

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fallowmere.data.files.format_declaration import format_advice
from fallowmere.data.files.interruption import check_interruption
from fallowmere.data.files.snapshot import TableSnapshot, take_snapshot
from fallowmere.data.formats.csv_files import CSV_ERRORS, CsvFile
from fallowmere.data.formats.csv_state import CsvState
from fallowmere.data.formats.parquet_files import ParquetFile, is_parquet
from fallowmere.data.formats.subtotal_sums import SubtotalSearch
from fallowmere.data.formats.totals import (
    TOTALS_MESSAGE,
    can_be_sum_row,
    ends_with_maximum,
    ends_with_sum,
    has_totals_label,
    is_footer,
)
from fallowmere.data.schema import Schema, normalize_column_name
from fallowmere.data.values.categories import NULL_TEXTS
from fallowmere.data.values.text_numbers import DecimalMarks
from fallowmere.errors import InputError

NULL_ID_MESSAGE = "the id is null, so this is no transaction; remove the row if it is a subtotal or a comment"


class EmptyTableError(InputError):
    """No file of a table has any content."""

    def __init__(self, table_path: Path) -> None:
        super().__init__(f"{table_path} is empty, so it has no header")


class DuplicateColumnError(InputError):
    """A file has several columns with a requested name."""


@dataclass(frozen=True, slots=True)
class Batch:
    """Rows of one file, with the column types that the file has.

    Attributes:
        row_numbers: The number of each row in `path`, from 1. In CSV it is the row that a spreadsheet shows.
        decimal_marks: How the file writes numbers that are stored as text.
    """

    path: Path
    columns: pa.RecordBatch
    row_numbers: NDArray[np.int64]
    decimal_marks: DecimalMarks

    def take_rows(self, indices: NDArray[np.intp]) -> "Batch":
        """Return the rows at `indices`."""
        return replace(self, columns=self.columns.take(indices), row_numbers=self.row_numbers[indices])


class TableFile:
    """One file of a table.

    Attributes:
        partition: The columns that have one value in the whole file, as `list_file_constants` returns them.
        available_names: All its columns, with those of `partition`.
        stored_names: The file's spelling of each requested column that it has.
        end_state: That of a CSV file once it has been checked to its end, if it has one.
    """

    def __init__(
        self,
        snapshot: TableSnapshot,
        path: Path,
        column_names: Sequence[str],
        optional_names: Sequence[str] = (),
        schema: Schema | None = None,
    ) -> None:
        """With `schema`, the header and the decimal marks are the same whichever columns are requested."""
        self.path, partition, table_format = path, snapshot.constants[path], snapshot.table_format
        names = list(
            dict.fromkeys([*column_names, *optional_names, *(schema.feature_columns if schema else ())])
        )
        checked_names = [*column_names, *schema.feature_columns] if schema else names
        with _translate_errors(path, table_format.encoding):
            if path.suffix.lower() == ".parquet" and path.stat().st_size == 0:
                raise InputError(f"{path} is empty, which no complete Parquet file is")
            self.reader = (
                ParquetFile(path) if is_parquet(path) else CsvFile(path, names, checked_names, table_format)
            )
        in_file = self.reader.column_names
        self.partition = partition = _add_optional_columns(partition, schema)
        normalized_names = set(map(normalize_column_name, in_file)) if partition else set()
        self.available_names = available = [
            *in_file,
            *(key for key in partition if normalize_column_name(key) not in normalized_names),
        ]
        self.stored_names = {name: match for name in names if (match := match_column(path, name, available))}
        if missing := [name for name in column_names if name not in self.stored_names]:
            raise InputError(f"{path} lacks the columns {missing}; it has {available}")
        self._id_name = match_column(path, schema.id, in_file) if schema and schema.id else None
        if self._id_name and isinstance(self.reader, ParquetFile) and self.reader.has_nulls(self._id_name):
            raise InputError(f"{path}, column {self._id_name!r}: {NULL_ID_MESSAGE}")
        self._feature_names = schema.feature_columns if schema else names
        self._numeric_names = [
            name for name in (schema.numeric if schema else names) if name in self.stored_names
        ]
        self._passed_checks = snapshot.passed_checks
        self.end_state: CsvState | None = None
        self._check_key = path, self._id_name, *self._numeric_names
        self._read_columns = partial(_read_columns, path, self.reader, self.stored_names, partition)
        self.decimal_marks = DecimalMarks(
            self.reader.separator if isinstance(self.reader, CsvFile) else None,
            partial(_drop_row_numbers, self._read_columns),
            self._numeric_names,
            table_format,
        )

    @property
    def is_empty(self) -> bool:
        """Whether the file lacks even a header, as the part that Spark writes for an empty partition does."""
        return isinstance(self.reader, CsvFile) and self.reader.is_empty

    def keep_dictionaries(self, schema: Schema) -> None:
        """Let the source and the categorical columns have dictionary types, which are faster to read."""
        if isinstance(self.reader, ParquetFile):
            names = (*schema.categorical, schema.source)
            self.reader.keep_dictionaries([self.stored_names.get(name, "") for name in names])

    def read_batches(
        self, names: Sequence[str], part: int | range | None = None, state: CsvState | None = None
    ) -> Iterator[Batch]:
        """Yield the columns `names` of the file, of a row group of Parquet, or of a range of bytes of CSV.

        A range must have been checked earlier, unless `state` is the `end_state` of the bytes before it.
        """
        is_checked = state is None if isinstance(part, range) else self._check_key in self._passed_checks
        batch, search = None, None if is_checked else self._create_subtotal_search(state)
        if state:
            self.decimal_marks.column_marks |= state.column_marks
            self.decimal_marks.is_time |= state.is_time

        def inspect_rows(cells: pa.RecordBatch, row_numbers: NDArray[np.int64]) -> None:
            if self._id_name:
                self._check_ids(cells.column(self.reader.column_names.index(self._id_name)), row_numbers)
            if search:
                search.add_rows(cells, row_numbers)

        for columns, row_numbers in self._read_columns(names, part, None if is_checked else inspect_rows):
            yield (batch := Batch(self.path, columns, row_numbers, self.decimal_marks))
        if not isinstance(self.reader, CsvFile):
            return
        if self.decimal_marks.declared.check_totals:
            if batch and (part is None or state) and self._is_totals_row(self.reader.last_cells, batch):
                raise InputError(f"{self.path}, row {batch.row_numbers[-1]}: {TOTALS_MESSAGE}")
            if search and (row_number := search.find_row_number()):
                raise InputError(f"{self.path}, row {row_number}: {TOTALS_MESSAGE}")
        if search and self.reader.is_appendable():
            self.end_state = search.get_state()
        if part is None:
            self._passed_checks.add(self._check_key)

    def _check_ids(self, ids: pa.Array, row_numbers: NDArray[np.int64]) -> None:
        is_null = pc.is_in(pc.utf8_trim_whitespace(ids), pa.array(["", *NULL_TEXTS]))
        if is_null.true_count:
            row_number = row_numbers[pc.index(is_null, True).as_py()]
            raise InputError(f"{self.path}, column {self._id_name!r}, row {row_number}: {NULL_ID_MESSAGE}")

    def _create_subtotal_search(self, state: CsvState | None) -> SubtotalSearch | None:
        names = {
            self.reader.column_names.index(self.stored_names[name]): name
            for name in (self._numeric_names if isinstance(self.reader, CsvFile) else ())
            if self.stored_names[name] in self.reader.column_names
        }
        return SubtotalSearch(names, self.decimal_marks, state, bool(self._id_name)) if names else None

    def _is_totals_row(self, cells: Sequence[str], last_batch: Batch) -> bool:
        marks, columns = self.decimal_marks, last_batch.columns
        starts_with_feature = self.available_names[0] in map(self.stored_names.get, self._feature_names)
        return (
            has_totals_label(cells)
            or (is_footer(cells) and not starts_with_feature)
            or (
                can_be_sum_row(cells)
                and any(
                    ends_with_maximum(columns[name].cast(pa.string()), name, marks)
                    and ends_with_sum((part[name] for part, _ in self._read_columns([name])), name, marks)
                    for name in self._numeric_names
                    if name in columns.column_names
                )
            )
        )


def read_batches(
    table: Path | TableSnapshot,
    column_names: Sequence[str],
    optional_names: Sequence[str] = (),
    schema: Schema | None = None,
    keeps_dictionaries: bool = False,
    uses_threads: bool = False,
) -> Iterator[Batch]:
    """Yield the columns `column_names` of a table, and those of `optional_names` that it has.

    Names match whatever their letter case and order. See `TableFile` for the last two arguments.
    With `uses_threads`, Arrow decodes the columns of a Parquet file in parallel.

    Raises:
        TableChangedError: The table changed before the last batch was consumed.
    """
    snapshot, has_header = take_snapshot(table), False
    for path, *_ in snapshot.files:
        file = TableFile(snapshot, path, column_names, optional_names, schema)
        has_header |= not file.is_empty
        if schema and keeps_dictionaries:
            file.keep_dictionaries(schema)
        if isinstance(file.reader, ParquetFile):
            file.reader.uses_threads = uses_threads
        names = dict.fromkeys([*column_names, *optional_names])
        yield from file.read_batches([name for name in names if name in file.stored_names])
    snapshot.verify()
    if not has_header:
        raise EmptyTableError(snapshot.path)


def list_column_names(table: Path | TableSnapshot, schema: Schema) -> list[str]:
    """Return the names of the columns that any file of a table has."""
    snapshot = take_snapshot(table)
    names: dict[str, str] = {}
    for path, *_ in snapshot.files:
        for name in filter(str.strip, TableFile(snapshot, path, (), schema=schema).available_names):
            names.setdefault(normalize_column_name(name), name)
    return list(names.values())


def _add_optional_columns(
    partition: Mapping[str, str | None], schema: Schema | None
) -> Mapping[str, str | None]:
    """Return `partition` with a null for each optional column. A column of the file takes precedence."""
    present = set(map(normalize_column_name, partition))
    names = schema.optional if schema and schema.optional else ()
    return {**partition, **{name: None for name in names if normalize_column_name(name) not in present}}


def _read_columns(
    path: Path,
    reader: ParquetFile | CsvFile,
    stored_names: Mapping[str, str],
    partition: Mapping[str, str | None],
    names: Sequence[str],
    part: int | range | None = None,
    inspect_rows: Callable[[pa.RecordBatch, NDArray[np.int64]], None] | None = None,
) -> Iterator[tuple[pa.RecordBatch, NDArray[np.int64]]]:
    available = set(reader.column_names)
    in_file = list(dict.fromkeys(stored_names[name] for name in names if stored_names[name] in available))
    batches = (
        reader.read_columns(in_file, inspect_rows, cast(range | None, part))
        if isinstance(reader, CsvFile)
        else reader.read_columns(in_file, cast(int | None, part))
    )
    with _translate_errors(path, reader.encoding if isinstance(reader, CsvFile) else None):
        for stored_columns, row_numbers in batches:
            check_interruption()
            arrays = dict(zip(stored_columns.schema.names, stored_columns.columns, strict=True))
            columns = {
                name: replace_view(arrays[stored_names[name]])
                if stored_names[name] in arrays
                else pa.repeat(partition[stored_names[name]], len(row_numbers))
                for name in names
            }
            yield pa.record_batch(columns), row_numbers


def _drop_row_numbers(
    read_columns: Callable[[Sequence[str]], Iterator[tuple[pa.RecordBatch, object]]], names: Sequence[str]
) -> Iterator[pa.RecordBatch]:
    return (columns for columns, _ in read_columns(names))


@contextmanager
def _translate_errors(path: Path, encoding: str | None) -> Iterator[None]:
    try:
        yield
    except UnicodeError as error:
        advice = format_advice('its encoding, such as {"encoding": "cp1252"},')
        raise InputError(
            f"{path} is not Parquet and not {encoding or 'UTF-8'} text ({getattr(error, 'reason', error)}); "
            f"save it as Parquet or CSV UTF-8, or {advice}"
        ) from error
    except (pa.ArrowException, OSError, *CSV_ERRORS) as error:
        raise InputError(f"cannot read {path}: {error}") from error


def match_column(path: Path, name: str, available: Sequence[str]) -> str | None:
    """Return the spelling of the column `name` among those `available` in `path`, if it is there."""
    matches = [stored for stored in available if stored == name] or [
        stored for stored in available if normalize_column_name(stored) == normalize_column_name(name)
    ]
    if len(matches) > 1:
        raise DuplicateColumnError(f"{path} has {len(matches)} columns named {name!r}")
    return matches[0] if matches else None


def replace_view(column: pa.Array) -> pa.Array:
    """Return `column` without a view type, for which Arrow lacks kernels."""
    if pa.types.is_dictionary(column.type) and (values := replace_view(column.dictionary)).type != (
        column.type.value_type
    ):
        return pa.DictionaryArray.from_arrays(column.indices, values)
    if pa.types.is_string_view(column.type):
        return column.cast(pa.string())
    return column.cast(pa.binary()) if pa.types.is_binary_view(column.type) else column
