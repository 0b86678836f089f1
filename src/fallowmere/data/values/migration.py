"""The text of a category as the release of format version 1 hashed it. Its models know no other spelling."""

import unicodedata
from decimal import Decimal

import pyarrow as pa
import pyarrow.compute as pc

from fallowmere.data.values.categories import is_binary_type, list_texts

_CSV_NULL_TEXTS = pa.array(["NULL", "\\N"])


def format_version_one_categories(values: pa.Array, is_csv: bool) -> list[str]:
    """Return the text of each of `values`. Null is the empty text."""
    if is_csv:
        values = pc.replace_substring_regex(pc.utf8_trim_whitespace(values), r"^(-?\d+)\.0$", r"\1")
        values = pc.if_else(pc.is_in(values, _CSV_NULL_TEXTS), None, values)
        # In older versions of Arrow, `utf8_normalize` does not compose.
        return [unicodedata.normalize("NFC", value or "") for value in values.to_pylist()]
    if pa.types.is_floating(values.type) or pa.types.is_decimal(values.type):
        return list(map(_format_number, values.to_pylist()))
    if is_binary_type(values.type):
        return [(value or b"").decode(errors="backslashreplace") for value in values.to_pylist()]
    return list_texts(values)


def _format_number(value: float | Decimal | None) -> str:
    if value is None or value != value:
        return ""
    is_integer = value == value.to_integral_value() if isinstance(value, Decimal) else value.is_integer()
    return f"{value:.0f}" if is_integer else str(value)
