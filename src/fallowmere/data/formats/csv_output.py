"""Prepares columns for a CSV file: bytes become text, and no text becomes a spreadsheet's formula."""

import pyarrow as pa
import pyarrow.compute as pc

from fallowmere.data.values.categories import spell_uuids
from fallowmere.data.values.column_scans import is_text_type

# Text that starts with apostrophes and then a formula is escaped too, so that the escape can be undone.
_FORMULA = r"^'*\s*[-+=@]"
# A signed number or an id such as `-k3_x` calls no function, and must stay as it is for a join.
_SIGNED_WORD = r"^'*\s*[-+][\w.,' -]*([eE]\+\d+)?$"


def format_csv_column(column: pa.Array) -> tuple[pa.Array, int]:
    """Return `column` for a CSV file, and the number of values that got a leading apostrophe."""
    column = spell_uuids(column)
    if not is_text_type(column.type):
        return column, 0
    text = column.cast(pa.string())
    is_formula = pc.and_not(
        *(pc.match_substring_regex(text, pattern) for pattern in (_FORMULA, _SIGNED_WORD))
    )
    return pc.if_else(is_formula, pc.binary_join_element_wise("'", text, ""), text), is_formula.true_count
