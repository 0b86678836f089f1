"""Recognizes the subtotals of a CSV file by their values, whatever their labels are.

The subtotals of a report are blank in the same columns, and each is the sum of the rows since the previous
one, or of those up to the next one. A transaction can be such a sum by chance, but most rows with its blank
columns then are not. Without a blank or a label, it takes two sums, or one in the last row
(journal/bugs/subtotal-variants.md).
"""

import re
from collections.abc import Mapping
from contextlib import suppress
from copy import deepcopy

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fallowmere.data.formats.csv_state import CsvState
from fallowmere.data.formats.totals import is_sum_label, parse_terms
from fallowmere.data.values.text_numbers import DecimalMarks, TextValueError

_BLANK_TEXTS = pa.array(["", " ", "-", "NULL", "null", "\\N", "NaN", "nan", "NA"])
_RELATIVE_TOLERANCE = 1e-5
# Sums are no coincidence if they have this many terms and digits together.
_MIN_EVIDENCE = 10
_MIN_DIGIT_COUNT = 3
_MAX_TERM_SHARE = 0.99
# A label, the name of a group and a count.
_MAX_OTHER_CELL_COUNT = 3

Vector = NDArray[np.float64]


class _Series:
    """The rows with the same blank columns, and the evidence in each numeric column that they are sums.

    Every `totals` is [4, column]: the sums of the `_list_summands` of the rows so far.
    """

    def __init__(self, cells: list[str], row_number: int, column_count: int, precedes_terms: bool) -> None:
        self.row_number, self.row_count = row_number, 0
        self.has_label, self._precedes_terms = any(map(is_sum_label, cells)), precedes_terms
        self._totals, self._values = np.zeros((4, column_count)), np.zeros(column_count)
        self._match_counts, self._term_counts, self._digit_counts = np.zeros((3, column_count))

    @property
    def is_refuted(self) -> bool:
        """Whether so many rows were no sums that grand totals do not explain them."""
        return bool(self.row_count > 2 * self._match_counts.max() + 2)

    def add_row(self, values: Vector, totals: Vector) -> None:
        """Add the row `values`, which `totals` does not include."""
        self._close_group(self._values if self._precedes_terms else values, totals)
        self._totals, self._values = totals + _list_summands(values), values
        self.row_count += 1

    def count_sum_columns(self, totals: Vector) -> int:
        """Return the number of columns in which most rows are sums, given the `totals` of the whole file."""
        if self._precedes_terms:
            self._close_group(self._values, totals)
        is_sum = 2 * self._match_counts >= self.row_count
        is_certain = self.find_certain_columns() | (self.has_label & (self._digit_counts >= _MIN_DIGIT_COUNT))
        return int(is_sum.sum()) if (is_sum & is_certain).any() else 0

    def find_certain_columns(self) -> NDArray[np.bool_]:
        """Return in which columns the sums so far have too many terms and digits for a coincidence."""
        has_digits = self._digit_counts >= _MIN_DIGIT_COUNT
        return has_digits & (self._term_counts + self._digit_counts >= _MIN_EVIDENCE)

    def has_next_sum(self, values: Vector, totals: Vector) -> bool:
        """Return whether a row of `values` is the sum of the rows since this series, in a certain column."""
        groups = totals - self._totals[..., None]
        is_sum = _find_sums(values, groups) & _has_no_dominant_term(groups)
        return bool(is_sum[self.find_certain_columns()].any())

    def _close_group(self, values: Vector, totals: Vector) -> None:
        group = totals - self._totals
        self._match_counts += (is_sum := _find_sums(values, group))
        for index in np.flatnonzero(is_sum & _has_no_dominant_term(group)):
            self._term_counts[index] += group[2, index]
            self._digit_counts[index] += len(re.sub(r"e.*|\D", "", f"{values[index]:g}").lstrip("0"))


class SubtotalSearch:
    """One pass over the rows of a file. `names` has the name of each numeric column, by its index."""

    def __init__(
        self, names: Mapping[int, str], marks: DecimalMarks, state: CsvState | None, has_ids: bool
    ) -> None:
        """With `state`, this continues a search that has found nothing. `has_ids` if each row has an id."""
        self._names, self._marks, self._has_ids = names, marks, has_ids
        self._totals = np.array(state.totals) if state else np.zeros((4, len(names)))
        self._blank_counts: NDArray[np.intp] | None = np.array(state.blank_counts) if state else None
        self._series: dict[tuple[bytes, bool], _Series] = {}
        self._certain_row_numbers: list[int] = []
        # The first sum without a blank cell or a label. Before the last row, it may be a repayment.
        self._filled_series: _Series | None = None
        self._final_row_numbers: list[int] = []

    @np.errstate(over="ignore", invalid="ignore")
    def add_rows(self, cells: pa.RecordBatch, row_numbers: NDArray[np.int64]) -> None:
        """Add the next rows of the file."""
        is_blank = np.array([_find_blanks(column) for column in cells.columns])
        values = np.array([self._parse_column(cells[index], name) for index, name in self._names.items()])
        self._final_row_numbers = []
        # After the first rows, no value is near the sum of all earlier ones, and every series is refuted.
        if (
            self._blank_counts is not None
            and self._filled_series is None
            and (2 * np.abs(values).max(axis=1) <= self._totals[1]).all()
            and all(series.is_refuted for series in self._series.values())
        ):
            self._totals += _list_summands(values).sum(axis=2)
            self._blank_counts += np.count_nonzero(is_blank, axis=1)
            return
        totals = np.concatenate([self._totals[..., None], _list_summands(values)], axis=2).cumsum(axis=2)
        is_first_sum = _find_sums(values, totals[..., :-1]).any(axis=0)
        starts = [(index, False) for index in np.flatnonzero(is_first_sum).tolist()]
        if self._blank_counts is None:
            self._blank_counts = np.zeros(len(is_blank), np.intp)
            starts.append((0, True))
        for index, precedes_terms in starts:
            row = [column[index].as_py() for column in cells.columns]
            series = _Series(row, int(row_numbers[index]), len(values), precedes_terms)
            if is_blank[:, index].any():
                self._series.setdefault((is_blank[:, index].tobytes(), precedes_terms), deepcopy(series))
            series.add_row(values[:, index], totals[..., index])
            if series.has_label and series.find_certain_columns().any():
                self._certain_row_numbers.append(series.row_number)
            elif series.find_certain_columns().any() and not (self._has_ids or is_blank[:, index].any()):
                self._filled_series = self._filled_series or series
                if index == len(cells) - 1:
                    self._final_row_numbers = [series.row_number]
        if filled := self._filled_series:
            is_later = row_numbers > filled.row_number
            if filled.has_next_sum(values[:, is_later], totals[..., :-1][..., is_later]):
                self._certain_row_numbers.append(filled.row_number)
        for (pattern, _), series in self._series.items():
            if not series.is_refuted:
                has_pattern = (is_blank == np.frombuffer(pattern, bool)[:, None]).all(axis=0)
                for index in np.flatnonzero(has_pattern).tolist():
                    series.add_row(values[:, index], totals[..., index])
                    if series.is_refuted:
                        break
        self._totals = totals[..., -1].copy()
        self._blank_counts += is_blank.sum(axis=1)

    @np.errstate(over="ignore", invalid="ignore")
    def find_row_number(self) -> int | None:
        """Return the number of the first subtotal. Call it once, after the last rows."""
        row_numbers = [*self._certain_row_numbers, *self._final_row_numbers]
        for (pattern, _), series in self._series.items():
            assert self._blank_counts is not None
            is_blank = np.frombuffer(pattern, bool)
            sum_count = 0 if series.is_refuted else series.count_sum_columns(self._totals)
            # Each column that all transactions fill, and these rows do not, outweighs one other cell.
            required_count = (is_blank & (self._blank_counts <= 2 * series.row_count)).sum()
            if sum_count and (~is_blank).sum() - sum_count <= _MAX_OTHER_CELL_COUNT + required_count:
                row_numbers.append(series.row_number)
        return min(row_numbers, default=None)

    def get_state(self) -> CsvState | None:
        """Return the state after the rows so far, or None if later rows could change how they are read."""
        marks, is_settled = self._marks, all(series.is_refuted for series in self._series.values())
        if self._blank_counts is None or marks.has_searched or self._filled_series or not is_settled:
            return None
        return CsvState(
            dict(marks.column_marks), dict(marks.is_time), self._totals.tolist(), self._blank_counts.tolist()
        )

    def _parse_column(self, column: pa.Array, name: str) -> Vector:
        """Return the terms in `column`. Times have none, and its reader reports an invalid value."""
        if not self._marks.is_time.get(name):
            with suppress(TextValueError):
                return parse_terms(column, name, self._marks)
        return np.zeros(len(column))


def _find_blanks(column: pa.Array) -> NDArray[np.bool_]:
    is_blank: NDArray[np.bool_] = pc.is_in(column, _BLANK_TEXTS).to_numpy(zero_copy_only=False)
    return is_blank


def _list_summands(values: Vector) -> Vector:
    return np.array([values, np.abs(values), values != 0, values**2])


def _has_no_dominant_term(totals: Vector) -> NDArray[np.bool_]:
    """A repeated value is the sum of one term, and a repeated null code that of one dominant term."""
    has_none: NDArray[np.bool_] = np.sqrt(np.abs(totals[3])) < _MAX_TERM_SHARE * totals[1]
    return has_none


def _find_sums(values: Vector, totals: Vector) -> NDArray[np.bool_]:
    """Return which `values` are the sum in `totals`. Terms that mostly cancel can give any small value."""
    magnitudes = np.abs(values)
    is_sum: NDArray[np.bool_] = np.abs(values - totals[0]) <= _RELATIVE_TOLERANCE * magnitudes
    is_sum &= 2 * magnitudes > totals[1]
    return is_sum
