"""Recognizes the totals rows that spreadsheets and reports add to a CSV file."""

import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fallowmere.data.files.format_declaration import format_advice
from fallowmere.data.values.text_numbers import GROUP_SEPARATORS, DecimalMarks, TextValueError, parse_numbers

TOTALS_MESSAGE = "this is a totals row or a footer, not a transaction; delete it, or " + format_advice(
    '{"check_totals": false}, if every row is a transaction,'
)
# `Total` is also a merchant, so that word alone identifies only the last row.
_SUBTOTAL_LABEL = r"(sub[- ]?totals?|grand totals?|sous-total|(zwischen|gesamt)summe|(gesamt|teil)ergebnis)"
_TOTAL_LABEL = rf"({_SUBTOTAL_LABEL}|totals?|total[ei]|totaa?l|sum|summe|summa|suma|gesamt|ergebnis)"
# The last of a spreadsheet's subtotals, such as `online Total`, or a statistic that follows the total.
_SUMMARY_LABEL = r".+ (total|subtotal|ergebnis)|average|mean|median|count|minimum|maximum|mittelwert|anzahl"
# Subtotals that could be merchants: `Total`, `online Total`, `Total for online`. The groups capture `online`.
_GROUP_WORD = (
    r"(?:(?:sub-?|sous-)?totals?|total[ei]|totaal|sum|(?:zwischen|gesamt)?summe|suma|somme|gesamt"
    r"|(?:gesamt|teil)?ergebnis|average|count)"
)
_GAP = "[\\s\u00a0\u202f:-]"
_GROUP_LABEL = rf"(?i)^\s*(?:(.+?){_GAP}+{_GROUP_WORD}|{_GROUP_WORD}(?:{_GAP}+(?:for |of )?(.+?))?){_GAP}*$"
# No merchant has such a name, so it may stand beside the name of its group.
_CERTAIN_LABEL = rf"(?i)^\s*{_SUBTOTAL_LABEL}{_GAP}*$"
# `Total Wine`, unlike `Total for online`.
_MERCHANT_NAME = re.compile(r"\s*(total|sum|average|count) (?!for |of )[^\W\d][^:]*", re.IGNORECASE)
_NUMBER = re.compile(rf"[-+(]?[\d.,{GROUP_SEPARATORS}]*(e[-+]?\d+)?[-)]?", re.IGNORECASE)
# With fewer terms, a value can be their sum by chance.
_MIN_TERM_COUNT = 10

RowReader = Callable[[], Iterator[tuple[pa.RecordBatch, NDArray[np.int64]]]]


def find_subtotal_row(cells: pa.RecordBatch) -> int | None:
    """Return the index of a row of `cells` that has only the label of a subtotal, numbers and blanks."""
    for column in cells.columns[:2]:
        has_label = pc.match_substring_regex(column, rf"(?i)^\s*{_SUBTOTAL_LABEL}\b")
        for index in pc.indices_nonzero(has_label).to_pylist():
            if has_totals_label([cell[index].as_py() for cell in cells.columns]):
                return int(index)
    return None


def has_group_word(text: bytes) -> bool:
    """Return whether the slower searches for a label of a subtotal could find one in the rows `text`."""
    return bool(pc.match_substring_regex(pa.scalar(text), rf"(?i)\b{_GROUP_WORD}\b").as_py())


def find_group_labels(cells: pa.RecordBatch) -> NDArray[np.intp]:
    """Return for each row the column of its label, or -1.

    A label is the row's only text if that is like `online Total`, or one of two texts if it is `Subtotal`.
    """
    text_counts = np.zeros(len(cells), np.intp)
    for column in cells.columns:
        text_counts += ~_match_cells(column, rf"(?i)^\s*{_NUMBER.pattern}\s*$")
        if (text_counts > 2).all():
            break
    label_columns = np.full(len(cells), -1)
    for text_count, pattern in ((1, _GROUP_LABEL), (2, _CERTAIN_LABEL)):
        row_indices = np.flatnonzero(text_counts == text_count)
        for index, column in enumerate(cells.take(row_indices).columns if len(row_indices) else ()):
            label_columns[row_indices[_match_cells(column, pattern)]] = index
    return label_columns


def find_group_subtotal(read_rows: RowReader, cell_count: int) -> int | None:
    """Return the number of a row of `find_group_labels` that the whole file shows to be no transaction.

    All rows with its label are blank in a column that the transactions always fill, and are not like a
    purchase. If the label names another value, as `online Total` names `online`, any such blank suffices; if
    that value is in the label's column, so does one that the transactions mostly fill.
    """
    labels: dict[tuple[int, str], tuple[int, NDArray[np.bool_]]] = {}
    blank_counts, row_count = np.zeros(cell_count, np.int64), 0
    for cells, row_numbers in read_rows():
        label_columns = find_group_labels(cells)
        is_blank = np.column_stack([_match_cells(column, r"^\s*$") for column in cells.columns])
        blank_counts += is_blank[label_columns < 0].sum(axis=0)
        row_count += int((label_columns < 0).sum())
        for row_index in np.flatnonzero(label_columns >= 0).tolist():
            index = int(label_columns[row_index])
            key = index, cells[index][row_index].as_py()
            row_number, is_always_blank = labels.get(key, (int(row_numbers[row_index]), is_blank[row_index]))
            labels[key] = row_number, is_always_blank & is_blank[row_index]
    groups: dict[int, dict[str, int]] = {}
    for (index, label), (row_number, is_always_blank) in labels.items():
        missing_count = int((is_always_blank & (blank_counts == 0)).sum()) if row_count else 0
        if missing_count and not _can_be_purchase(label, missing_count, int((~is_always_blank).sum())):
            return row_number
        group = re.sub(_GROUP_LABEL, r"\1\2", label)
        if group and (is_always_blank & (blank_counts < row_count / 2)).any():
            for group_index in range(cell_count) if missing_count else [index]:
                groups.setdefault(group_index, {}).setdefault(group, row_number)
    for cells, _ in read_rows() if groups else ():
        for index, group_rows in groups.items():
            for value in pc.utf8_trim_whitespace(pc.unique(cells[index])).to_pylist():
                if value in group_rows:
                    return group_rows[value]
    return None


def _can_be_purchase(label: str, missing_count: int, filled_count: int) -> bool:
    """Return whether `label` may be a merchant, in a row with the only nulls of `missing_count` columns."""
    if re.search(rf"(?i)\b{_SUBTOTAL_LABEL}\b|:|^\s*(average|count)\s*$", label):
        return False
    if _MERCHANT_NAME.fullmatch(label):
        return missing_count < filled_count
    return missing_count == 1 and filled_count > 2


def is_sum_label(text: str) -> bool:
    """Return whether `text` is like `Total`, `online Total` or `Total for online`."""
    return bool(re.match(_GROUP_LABEL, text)) and not re.search(r"(?i)\b(average|count)\b", text)


def _match_cells(column: pa.Array, pattern: str) -> NDArray[np.bool_]:
    matches: NDArray[np.bool_] = pc.match_substring_regex(column, pattern).to_numpy(zero_copy_only=False)
    return matches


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
        magnitudes = np.abs(parse_terms(column, name, marks))
        return bool(magnitudes[-1] > magnitudes[:-1].max(initial=0))
    return False


def ends_with_sum(columns: Iterable[pa.Array], name: str, marks: DecimalMarks) -> bool:
    """Return whether the last value of the text `columns` is the sum of all earlier values."""
    total, last, term_count = 0.0, 0.0, -1
    with suppress(TextValueError):
        for column in columns:
            numbers = parse_terms(column, name, marks)
            total, last, term_count = (
                total + numbers.sum(),
                numbers[-1],
                term_count + int(np.count_nonzero(numbers)),
            )
        return bool(term_count >= _MIN_TERM_COUNT and abs(total - 2 * last) <= 1e-5 * abs(last))
    return False


def parse_terms(column: pa.Array, name: str, marks: DecimalMarks) -> NDArray[np.float64]:
    """Return the numbers in the text `column`, with 0 for null and infinity."""
    numbers: NDArray[np.float64] = parse_numbers(column, name, marks).to_numpy(zero_copy_only=False)
    return np.nan_to_num(numbers, posinf=0, neginf=0)
