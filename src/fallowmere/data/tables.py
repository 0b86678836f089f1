"""Streams the columns of a Parquet file, a CSV file or a partitioned directory in bounded memory."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from urllib.parse import unquote

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from fallowmere.data.csv_files import CSV_ERRORS, CsvFile
from fallowmere.data.layout import list_files
from fallowmere.data.schema import normalize_column_name
from fallowmere.data.text_numbers import DecimalMarks
from fallowmere.errors import InputError

BATCH_ROW_COUNT = 131_072
_MIN_BATCH_ROW_COUNT, _BATCH_CELL_COUNT = 4096, 1_000_000
_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"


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


class ParquetFile:
    """A Parquet file, of which any row groups can be read."""

    def __init__(self, path: Path) -> None:
        self._open_file = partial(
            pq.ParquetFile,
            # Arrow may take a relative path with a colon for a URI.
            path.absolute(),
            # The defaults would load a whole row group, which can be the whole file.
            pre_buffer=False,
            buffer_size=1 << 18,
            # Nanoseconds overflow after the year 2262.
            coerce_int96_timestamp_unit="us",
            page_checksum_verification=True,
        )
        self._file = self._open_file()
        self.metadata = self._file.metadata
        self.arrow_schema = self._file.schema_arrow
        self.column_names: list[str] = self.arrow_schema.names
        self.row_counts: list[int] = [
            self.metadata.row_group(index).num_rows for index in range(self.metadata.num_row_groups)
        ]

    def keep_dictionaries(self, names: Sequence[str]) -> None:
        """Read the text columns among `names`, which must have few distinct values, without decoding them."""
        text_names = [
            field.name for field in self.arrow_schema if field.name in names and field.type == pa.string()
        ]
        self._file = self._open_file(metadata=self.metadata, read_dictionary=text_names)

    def read_columns(
        self, names: Sequence[str], row_group: int | None = None
    ) -> Iterator[tuple[pa.RecordBatch, NDArray[np.int64]]]:
        """Yield batches of the columns `names` of one or all row groups, with the number of each row."""
        next_row = 1 + sum(self.row_counts[: row_group or 0])
        batch_size = min(BATCH_ROW_COUNT, max(_BATCH_CELL_COUNT // max(len(names), 1), _MIN_BATCH_ROW_COUNT))
        row_groups = None if row_group is None else [row_group]
        for columns in self._file.iter_batches(batch_size, row_groups, list(names), use_threads=False):
            for column in columns.columns:
                if not pa.types.is_primitive(column.type):
                    # Arrow checks neither dictionary indices nor UTF-8 while it reads.
                    column.validate(full=True)
            yield columns, np.arange(next_row, next_row + len(columns))
            next_row += len(columns)


class TableFile:
    """One file of a table. Directory names such as `channel=online` are columns too.

    Attributes:
        stored_names: The file's spelling of each requested column that it has.
    """

    def __init__(
        self, table_path: Path, path: Path, column_names: Sequence[str], optional_names: Sequence[str] = ()
    ) -> None:
        self.path = path
        directories = path.relative_to(table_path).parts[:-1]
        self.partition = {
            unquote(key): value for key, value in (name.split("=", 1) for name in directories if "=" in name)
        }
        names = [*column_names, *optional_names]
        with _translate_errors(path):
            self.reader = ParquetFile(path) if is_parquet(path) else CsvFile(path, names)
        in_file = self.reader.column_names
        available = [*in_file, *(key for key in self.partition if key not in in_file)]
        self.stored_names = {name: match for name in names if (match := _match_column(path, name, available))}
        if missing := [name for name in column_names if name not in self.stored_names]:
            raise InputError(f"{path} lacks the columns {missing}; it has {available}")

    def read_batches(self, names: Sequence[str], row_group: int | None = None) -> Iterator[Batch]:
        """Yield the columns `names` of the whole file, or of one row group of a Parquet file."""
        reader, stored_names = self.reader, {name: self.stored_names[name] for name in names}
        in_file = [name for name in dict.fromkeys(stored_names.values()) if name in reader.column_names]
        if isinstance(reader, CsvFile):
            batches, decimal_marks = reader.read_columns(in_file), DecimalMarks(reader.separator != ";")
        else:
            batches, decimal_marks = reader.read_columns(in_file, row_group), DecimalMarks(True)
        with _translate_errors(self.path):
            for stored_columns, row_numbers in batches:
                columns = pa.record_batch(
                    {
                        name: _replace_view(stored_columns[stored])
                        if stored in in_file
                        else _repeat_value(self.partition[stored], len(row_numbers))
                        for name, stored in stored_names.items()
                    }
                )
                decimal_marks.observe_batch(columns)
                yield Batch(self.path, columns, row_numbers, decimal_marks)


def read_batches(
    table_path: Path, column_names: Sequence[str], optional_names: Sequence[str] = ()
) -> Iterator[Batch]:
    """Yield the columns `column_names` of a table, and those of `optional_names` that it has.

    Names match whatever their letter case and order.
    """
    for path in list_files(table_path):
        file = TableFile(table_path, path, column_names, optional_names)
        yield from file.read_batches(list(file.stored_names))


def is_parquet(path: Path) -> bool:
    """Return whether the name or the first bytes of `path` are those of a Parquet file."""
    with path.open("rb") as file:
        return path.suffix.lower() == ".parquet" or file.read(4) == b"PAR1"


@contextmanager
def _translate_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except UnicodeDecodeError as error:
        raise InputError(
            f"{path} is not Parquet and not UTF-8 text ({error.reason}); save it as Parquet or CSV UTF-8"
        ) from error
    except (pa.ArrowException, OSError, *CSV_ERRORS) as error:
        raise InputError(f"cannot read {path}: {error}") from error


def _match_column(path: Path, name: str, available: Sequence[str]) -> str | None:
    matches = [stored for stored in available if stored == name] or [
        stored for stored in available if normalize_column_name(stored) == normalize_column_name(name)
    ]
    if len(matches) > 1:
        raise InputError(f"{path} has {len(matches)} columns named {name!r}")
    return matches[0] if matches else None


def _replace_view(column: pa.Array) -> pa.Array:
    """Return `column` without a view type, for which Arrow lacks kernels."""
    if pa.types.is_string_view(column.type):
        return column.cast(pa.string())
    return column.cast(pa.binary()) if pa.types.is_binary_view(column.type) else column


def _repeat_value(partition_value: str, row_count: int) -> pa.Array:
    value = None if partition_value == _NULL_PARTITION else unquote(partition_value)
    return pa.repeat(pa.scalar(value, pa.string()), row_count)
