"""Recognizes the totals rows that spreadsheets and reports add to a CSV file."""

import re
from collections.abc import Iterable, Sequence
from contextlib import suppress

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fallowmere.data.text_numbers import DecimalMarks, TextValueError, parse_numbers

TOTALS_MESSAGE = "this is a totals row or a footer, not a transaction; delete it"
# `Total` is also a merchant, so only the last row is recognized by that word.
_SUBTOTAL_LABEL = r"(sub[- ]?totals?|grand totals?|sous-total|zwischensumme|gesamtsumme|gesamtergebnis)"
_TOTAL_LABEL = rf"({_SUBTOTAL_LABEL}|totals?|total[ei]|totaa?l|sum|summe|summa|suma|gesamt|ergebnis)"
# The last of a spreadsheet's subtotals, such as `online Total`, or a statistic that follows the total.
_SUMMARY_LABEL = r".+ (total|subtotal|ergebnis)|average|mean|median|count|minimum|maximum|mittelwert|anzahl"
_NUMBER = re.compile(r"[-+(]?[\d.,' \u00a0\u202f]*(e[-+]?\d+)?[-)]?", re.IGNORECASE)
# With fewer terms, a value can be their sum by chance.
_MIN_TERM_COUNT = 10


def find_subtotal_row(cells: pa.RecordBatch) -> int | None:
    """Return the index of a row of `cells` that has only the label of a subtotal, numbers and blanks."""
    for column in cells.columns[:2]:
        has_label = pc.match_substring_regex(column, rf"(?i)^\s*{_SUBTOTAL_LABEL}\b")
        for index in pc.indices_nonzero(has_label).to_pylist():
            if has_totals_label([cell[index].as_py() for cell in cells.columns]):
                return int(index)
    return None


def has_totals_label(cells: Sequence[str]) -> bool:
    """Return whether the row `cells` starts with a word such as `Total`, and has only numbers and blanks."""
    values = [cell.strip() for cell in cells if cell.strip()]
    label = rf"({_TOTAL_LABEL}( (rows|records|amount|général|general))?|{_SUMMARY_LABEL})[\s:\d]*"
    return (
        0 < len(values) < len(cells)
        and re.fullmatch(label, values[0], re.IGNORECASE) is not None
        and all(map(_NUMBER.fullmatch, values[1:]))
    )


def is_footer(cells: Sequence[str]) -> bool:
    """Return whether the row `cells` has words in its first cell, and nothing in two or more others."""
    has_words = re.search(r"[^\W\d_]{3}:? +\S", cells[0]) is not None
    return has_words and len(cells) > 2 and not any(map(str.strip, cells[1:]))


def can_be_sum_row(cells: Sequence[str]) -> bool:
    """Return whether the row `cells` has a blank, and at most one cell that is not a number."""
    return not all(map(str.strip, cells)) and sum(not _NUMBER.fullmatch(cell.strip()) for cell in cells) <= 1


def ends_with_maximum(column: pa.Array, name: str, marks: DecimalMarks) -> bool:
    """Return whether the last value of the text `column` has a larger magnitude than every other."""
    with suppress(TextValueError):
        magnitudes = np.abs(_parse_column(column, name, marks))
        return bool(magnitudes[-1] > magnitudes[:-1].max(initial=0))
    return False


def ends_with_sum(columns: Iterable[pa.Array], name: str, marks: DecimalMarks) -> bool:
    """Return whether the last value of the text `columns` is the sum of all earlier values."""
    total, last, term_count = 0.0, 0.0, -1
    with suppress(TextValueError):
        for column in columns:
            numbers = _parse_column(column, name, marks)
            total, last, term_count = (
                total + numbers.sum(),
                numbers[-1],
                term_count + int(np.count_nonzero(numbers)),
            )
        return bool(term_count >= _MIN_TERM_COUNT and abs(total - 2 * last) <= 1e-5 * abs(last))
    return False


def _parse_column(column: pa.Array, name: str, marks: DecimalMarks) -> NDArray[np.float64]:
    numbers: NDArray[np.float64] = parse_numbers(column, name, marks).to_numpy(zero_copy_only=False)
    return np.nan_to_num(numbers, posinf=0, neginf=0)
