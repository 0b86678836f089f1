"""CSV as spreadsheets and database exports write it: any separator, a title above the header, empty rows."""

import codecs
import csv
import io
import lzma
import re
import zipfile
import zlib
from collections.abc import Callable, Iterator, Sequence
from functools import cached_property, partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
from numpy.typing import NDArray

from fallowmere.data.files.format_declaration import TableFormat, format_advice
from fallowmere.data.formats.csv_quoting import split_escaped_rows, split_rows
from fallowmere.data.formats.text_streams import check_declared_encoding, open_text
from fallowmere.data.formats.totals import (
    TOTALS_MESSAGE,
    find_group_labels,
    find_group_subtotal,
    find_subtotal_row,
    has_group_word,
)
from fallowmere.data.schema import normalize_column_name
from fallowmere.errors import InputError

CSV_ERRORS = (csv.Error, EOFError, lzma.LZMAError, zipfile.BadZipFile, zlib.error)
BLOCK_BYTES = 1 << 20
_SEPARATORS = ",;\t|"
_SAMPLE_BYTES, _SAMPLE_LINE_COUNT = 1 << 18, 200
_read_cells = partial(csv.reader, skipinitialspace=True)
_QUOTING_ADVICE = 'enclose a value that has a quote in quotes, and double that quote: "TV 55"""'
_BACKSLASH_PAIR = r'^[^"]*\\\\[^"]*$'
# A writer that escapes backslashes leaves no single one, as `\\host\share` has.
_ONLY_BACKSLASH_PAIRS = r'^[^"\\]*(\\\\[^"\\]*)+$'
_BACKSLASH_MESSAGE = "two backslashes may stand for one; " + format_advice(
    r'{"escape_character": "\\"} if they do,', r'{"escape_character": "\""} if they do not,'
)


class CsvFile:
    """A CSV file whose header is the first line with the most of `expected_names`.

    Attributes:
        is_empty: Whether the file has no text at all. It then has the columns `expected_names`, and no row.
        last_cells: All cells of the last row, once `read_columns` has reached the end of the file.
    """

    def __init__(
        self, path: Path, expected_names: Sequence[str], checked_names: Sequence[str], declared: TableFormat
    ) -> None:
        """Ambiguous backslashes are an error only in the columns `checked_names`."""
        self.encoding, self._escape_character = declared.encoding, declared.escape_character
        self._checks_totals = declared.check_totals
        with open_text(path, self.encoding) as stream:
            sample = stream.read(_SAMPLE_BYTES)
        raw_lines = sample.splitlines(keepends=True)
        whole_lines = raw_lines[:-1] if len(sample) == _SAMPLE_BYTES else raw_lines
        lines = [line.decode("utf-8-sig") for line in whole_lines[:_SAMPLE_LINE_COUNT]]
        self._path, self._has_group_label, self._is_encoding_checked = path, False, False
        self._checked_names = set(map(normalize_column_name, checked_names))
        self._has_escaped_quote = self._has_backslash_pair = False
        self.last_cells: list[str] = []
        self.is_empty = len(sample) < _SAMPLE_BYTES and not sample.removeprefix(codecs.BOM_UTF8).strip()
        if self.is_empty:
            self.column_names, self.separator = list(expected_names), ","
            return
        self._header_index, self.separator = _find_header(
            path, lines, expected_names, declared.separator or _SEPARATORS
        )
        rows = _read_cells(lines[self._header_index :], delimiter=self.separator)
        self.column_names = next(rows)
        self._header_size = sum(map(len, raw_lines[: self._header_index + rows.line_num]))
        self._cell_count = len(self.column_names)
        while not self.column_names[-1].strip():
            self.column_names.pop()
        # Either the header or the rows may end in separators.
        text, *_ = self._split_rows(b"".join(whole_lines)[self._header_size :] + b"\n")
        rows = _read_cells(io.StringIO(text.decode(), newline=""), delimiter=self.separator)
        first_row = next((row for row in rows if "".join(row).strip()), [])
        if len(first_row) >= len(self.column_names) and not "".join(first_row[self._cell_count :]).strip():
            self._padding_indices = range(self._cell_count, len(first_row))
            self._cell_count = len(first_row)
        else:
            self._padding_indices = range(0)

    def read_columns(
        self,
        names: Sequence[str],
        inspect_rows: Callable[[pa.RecordBatch, NDArray[np.int64]], None] | None = None,
        byte_range: range | None = None,
    ) -> Iterator[tuple[pa.RecordBatch, NDArray[np.int64]]]:
        """Yield batches of the columns `names` as text, with the number of each row.

        `inspect_rows` receives all columns of each batch. Only with it are labels of subtotals refused.
        A `byte_range` holds whole rows of a file that `is_appendable`. Their numbers start at the header.
        """
        if self.is_empty:
            return
        last_row = pair_location = None
        for cells, row_numbers in self._read_rows(inspect_rows is not None, byte_range):
            if self._has_group_label and self._group_subtotal_row is not None:
                raise InputError(f"{self._path}, row {self._group_subtotal_row}: {TOTALS_MESSAGE}")
            if self._escape_character is None:
                pair_location = pair_location or self._find_value(cells, row_numbers, _BACKSLASH_PAIR)
                location = self._find_value(cells, row_numbers, _ONLY_BACKSLASH_PAIRS)
                if location := (pair_location if self._has_escaped_quote else location):
                    raise InputError(f"{self._path}, {location}: {_BACKSLASH_MESSAGE}")
            self._has_backslash_pair |= pair_location is not None
            if inspect_rows:
                inspect_rows(cells, row_numbers)
            last_row = cells.slice(len(cells) - 1)
            columns = {name: cells.column(self.column_names.index(name)) for name in names}
            yield pa.record_batch(columns), row_numbers
        if last_row is not None:
            self.last_cells = [column[0].as_py() for column in last_row.columns[: len(self.column_names)]]

    def is_appendable(self) -> bool:
        """Return whether the file is plain text that ends a row, and no row so far depends on others."""
        has_open_question = self._has_group_label or self._has_escaped_quote or self._has_backslash_pair
        if (
            has_open_question
            or self.is_empty
            or self.encoding
            or self._path.suffix.lower() not in (".csv", ".tsv")
        ):
            return False
        with self._path.open("rb") as file:
            file.seek(-1, io.SEEK_END)
            return file.read(1) == b"\n"

    def _split_rows(self, text: bytes) -> tuple[bytes, bytes, bool]:
        if self._escape_character == "\\":
            return *split_escaped_rows(text, self.separator), True
        return split_rows(text, self.separator, can_escape=self._escape_character is None)

    def _find_value(self, cells: pa.RecordBatch, row_numbers: NDArray[np.int64], pattern: str) -> str | None:
        """Return the column and row of a value of `checked_names` that has a backslash and matches."""
        for name, column in zip(self.column_names, cells.columns, strict=False):
            if normalize_column_name(name) in self._checked_names and b"\\" in bytes(
                column.buffers()[2] or b""
            ):
                index = pc.index(pc.match_substring_regex(column, pattern), True).as_py()
                if index >= 0:
                    return f"column {name!r}, row {row_numbers[index]}"
        return None

    @cached_property
    def _group_subtotal_row(self) -> int | None:
        return find_group_subtotal(self._read_rows, self._cell_count)

    def _read_rows(
        self, finds_labels: bool = False, byte_range: range | None = None
    ) -> Iterator[tuple[pa.RecordBatch, NDArray[np.int64]]]:
        next_row, remainder, is_last = self._header_index + 2, b"", False
        with open_text(self._path, self.encoding) as stream:
            if byte_range is None:
                stream.read(self._header_size)
            else:
                stream.seek(max(byte_range.start, self._header_size))
            while not is_last:
                block = stream.read(
                    min(BLOCK_BYTES, byte_range.stop - stream.tell()) if byte_range else BLOCK_BYTES
                )
                is_last = len(block) < BLOCK_BYTES
                if self.encoding and not (self._is_encoding_checked or block.isascii()):
                    check_declared_encoding(self._path, self.encoding)
                    self._is_encoding_checked = True
                text, remainder, is_escaped = self._split_rows(remainder + block + b"\n" * is_last)
                self._has_escaped_quote |= is_escaped
                if text:
                    cells, row_numbers, next_row = self._parse_rows(text, next_row)
                    if finds_labels and self._checks_totals and has_group_word(text):
                        self._find_labels(cells, row_numbers)
                    if len(cells):
                        yield cells, row_numbers
                if len(remainder) > (0 if is_last else BLOCK_BYTES):
                    raise InputError(
                        f"{self._path}, row {next_row}: a quoted value does not end before a separator or a "
                        f"line break; {_QUOTING_ADVICE}"
                    )

    def _parse_rows(self, text: bytes, first_row: int) -> tuple[pa.RecordBatch, NDArray[np.int64], int]:
        """Return the rows of `text` that are not blank, their numbers, and the number of the next row."""
        text.decode()
        irregular_rows: list[pyarrow.csv.InvalidRow] = []

        def skip_row(row: pyarrow.csv.InvalidRow) -> str:
            irregular_rows.append(row)
            return "skip"

        names = list(map(str, range(self._cell_count)))
        table = pyarrow.csv.read_csv(
            pa.py_buffer(text),
            pyarrow.csv.ReadOptions(use_threads=False, column_names=names, block_size=len(text) + 1),
            pyarrow.csv.ParseOptions(
                delimiter=self.separator,
                newlines_in_values=True,
                ignore_empty_lines=False,
                invalid_row_handler=skip_row,
            ),
            # Inferred types would drop the leading zeros of ids and could change from batch to batch.
            pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(names, pa.string()), check_utf8=False),
        )
        for row in irregular_rows:
            if row.text.replace(self.separator, "").strip():
                raise InputError(
                    f"{self._path}, row {first_row + row.number - 1}: expected {row.expected_columns} cells, "
                    f"found {row.actual_columns}"
                )
        next_row = first_row + len(table) + len(irregular_rows)
        row_numbers = np.delete(np.arange(first_row, next_row), [row.number - 1 for row in irregular_rows])
        cells = pa.record_batch([column.combine_chunks() for column in table.columns], names)
        if not (is_padding := _find_blank_rows(cells, self._padding_indices)).all():
            raise InputError(f"{self._path}, row {row_numbers[is_padding.argmin()]}: a value has no header")
        if b'"' in text and len(text.splitlines()) > next_row - first_row:
            self._check_line_breaks(cells, row_numbers)
        if (is_blank := _find_blank_rows(cells, range(self._cell_count))).any():
            cells, row_numbers = cells.filter(~is_blank), row_numbers[~is_blank]
        return cells, row_numbers, next_row

    def _find_labels(self, cells: pa.RecordBatch, row_numbers: NDArray[np.int64]) -> None:
        if (index := find_subtotal_row(cells)) is not None:
            raise InputError(f"{self._path}, row {row_numbers[index]}: {TOTALS_MESSAGE}")
        self._has_group_label = self._has_group_label or bool((find_group_labels(cells) >= 0).any())

    def _check_line_breaks(self, cells: pa.RecordBatch, row_numbers: NDArray[np.int64]) -> None:
        """Refuse a value that holds the end of its row and the start of the next, after a stray quote."""
        cell = f"([^{self.separator}\r\n]*[{self.separator}])"
        for index, column in enumerate(cells.columns):
            pattern = re.compile(f"{cell}{{{self._cell_count - 1 - index}}}[^\r\n]*[\r\n]+{cell}{{{index}}}")
            for row_index in pc.indices_nonzero(pc.match_substring_regex(column, "[\r\n]")).to_pylist():
                if pattern.match(column[row_index].as_py()):
                    raise InputError(
                        f"{self._path}, row {row_numbers[row_index]}: the quote that opens cell {index + 1} "
                        f"encloses the following rows; {_QUOTING_ADVICE}"
                    )


def _find_header(
    path: Path, lines: Sequence[str], expected_names: Sequence[str], separators: str
) -> tuple[int, str]:
    """Return the index of the header line and the separator."""
    expected = set(map(normalize_column_name, expected_names))
    match_counts = {}
    for index, line in enumerate(lines):
        for separator in separators:
            cells = next(_read_cells([line], delimiter=separator), [])
            match_counts[index, separator] = len(expected.intersection(map(normalize_column_name, cells)))
            if match_counts[index, separator] == len(expected):
                return index, separator
    if not any(match_counts.values()):
        description = (
            "comma, semicolon, tab or pipe" if len(separators) > 1 else f"the declared {separators!r}"
        )
        raise InputError(
            f"{path} has no header: none of its first {_SAMPLE_LINE_COUNT} lines names one of "
            f"{list(expected_names)}, separated by {description}"
        )
    return max(match_counts, key=match_counts.__getitem__)


def _find_blank_rows(cells: pa.RecordBatch, column_indices: range) -> NDArray[np.bool_]:
    is_blank = np.ones(len(cells), np.bool_)
    for index in column_indices:
        if is_blank.any():
            is_blank &= pc.equal(pc.utf8_trim_whitespace(cells[index]), "").to_numpy(zero_copy_only=False)
    return is_blank
