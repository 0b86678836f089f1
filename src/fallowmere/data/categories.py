"""The one spelling of a category, whatever the file format and the column type that it was stored in."""

import re
import unicodedata
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fallowmere.data.text_numbers import GROUP_SEPARATORS, DecimalMarks, TextValueError

_NULL_TEXTS = frozenset({"NULL", "null", "\\N", "NaN", "nan", "<NA>", "#N/A"})
# Matches at least the values that `_normalize_text` changes. It spares most ids a Python call.
_IRREGULAR_TEXT = r"[^ -~]|^ | $|^[-+\d]*[.,' ][-+\d.,' eE]*$|^-?\d[eE][-+]|00:00:00|^(?i:null|nan)$|^[\\<#]"
_FRACTION = re.compile(r"(-?)(\d*)\.(\d*?)0*", re.ASCII)
# A hexadecimal id such as 12e45 has neither a point nor a signed exponent.
_SCIENTIFIC = re.compile(r"-?\d(\.\d+[eE][-+]?|[eE][-+])0?\d\d?", re.ASCII)
_SPREADSHEET_ROUNDING = re.compile(r"\d(\.\d{1,5})?E\+(1[1-9]|[2-9]\d)")
_COMMA_GROUPS = re.compile(r"-?[1-9]\d{0,2}(,\d{3})+(\.0+)?", re.ASCII)
_POINT_GROUPS = re.compile(r"-?[1-9]\d{0,2}(\.\d{3})+(,0+)?", re.ASCII)
_SPACE_GROUPS = re.compile(rf"-?[1-9]\d{{0,2}}([{GROUP_SEPARATORS}]\d{{3}})+([.,]0+)?", re.ASCII)
_DECIMAL_COMMA = re.compile(r"-?\d+,(?P<certain>0+|\d+[eE][-+]?\d+)?(?(certain)|\d+)", re.ASCII)
_MIDNIGHT = re.compile(r"(\d{4}-\d\d-\d\d)[ T]00:00:00(\.0+)?(Z| UTC|\+00:?00)?")


def format_categories(values: pa.Array, marks: DecimalMarks) -> list[str]:
    """Return the canonical text of each of `values`, or raise `TextValueError`. Null is the empty text."""
    if pa.types.is_floating(values.type):
        _check_precision(values)
    if pa.types.is_decimal(values.type):
        values = pa.array([None if value is None else f"{value:f}" for value in values.to_pylist()])
    elif values.type in (pa.binary(), pa.large_binary()) or pa.types.is_fixed_size_binary(values.type):
        values = pa.array([(value or b"").decode(errors="backslashreplace") for value in values.to_pylist()])
    values = values.cast(pa.string()).fill_null("")
    texts: list[str] = values.to_pylist()
    for index in pc.indices_nonzero(pc.match_substring_regex(values, _IRREGULAR_TEXT)).to_pylist():
        texts[index] = _normalize_text(index, texts[index], marks)
    return texts


def _check_precision(values: pa.Array) -> None:
    numbers = values.to_numpy(zero_copy_only=False)
    limit = 2 ** (np.finfo(numbers.dtype).nmant + 1)
    if (is_rounded := np.isfinite(numbers) & (np.abs(numbers) > limit)).any():
        raise TextValueError(
            int(is_rounded.argmax()),
            f"an id stored as an integer or text, since type {values.type} rounds ids above {limit}",
        )


def _normalize_text(index: int, text: str, marks: DecimalMarks) -> str:
    # Unlike Python, Arrow before version 25 does not compose accents.
    text = unicodedata.normalize("NFC", text.rstrip("\0").strip())
    if text in _NULL_TEXTS:
        return ""
    if match := _MIDNIGHT.fullmatch(text):
        return match[1]
    text = _remove_locale(text, marks)
    if _SPREADSHEET_ROUNDING.fullmatch(text):
        raise TextValueError(index, "an id with all its digits, not one that a spreadsheet has rounded")
    if _SCIENTIFIC.fullmatch(text):
        text = f"{Decimal(text):f}"
    if text.strip("-.") and (match := _FRACTION.fullmatch(text)):
        text = f"{match[1]}{match[2] or 0}.{match[3]}".removesuffix(".")
    return text


def _remove_locale(text: str, marks: DecimalMarks) -> str:
    """Return a number with a decimal point and without thousands separators, and other text unchanged."""
    if _SPACE_GROUPS.fullmatch(text):
        return re.sub(f"[{GROUP_SEPARATORS}]|[.,]0+", "", text)
    if _COMMA_GROUPS.fullmatch(text) and marks.file_marks != {","}:
        return text.replace(",", "")
    if _POINT_GROUPS.fullmatch(text) and marks.file_marks == {","} and not marks.is_point_default:
        return text.replace(".", "").replace(",", ".")
    if (match := _DECIMAL_COMMA.fullmatch(text)) and (match["certain"] or not marks.is_point_default):
        return text.replace(",", ".")
    return text
