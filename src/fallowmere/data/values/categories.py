"""The one spelling of a category, whatever the file format and the column type that it was stored in."""

import re
import unicodedata
from decimal import Decimal
from uuid import UUID

import numpy as np
import pyarrow as pa

from fallowmere.data.values.column_scans import find_matches, is_text_type
from fallowmere.data.values.text_numbers import (
    GROUP_SEPARATORS,
    MARK_ADVICE,
    PADDED_GROUP,
    SHORT_INTEGER,
    DecimalMarks,
    TextValueError,
)

NULL_TEXTS = frozenset({"NULL", "null", "\\N", "NaN", "nan", "<NA>", "#N/A"})
# Matches at least the values that `_normalize_text` changes. It spares most ids a Python call.
_IRREGULAR_TEXT = r"[^ -~]|^ | $|^[-+\d]*[.,' ][-+\d.,' eE]*$|^-?\d[eE][-+]|00:00:00|^(?i:null|nan)$|^[\\<#]"
_FRACTION = re.compile(r"(-?)(\d*)\.(\d*?)0*", re.ASCII)
# A hexadecimal id such as 12e45 has neither a point nor a signed exponent.
_SCIENTIFIC = re.compile(r"-?\d(\.\d+[eE][-+]?|[eE][-+])0?\d\d?", re.ASCII)
_SPREADSHEET_ROUNDING = re.compile(r"\d(\.\d{1,5})?E\+(1[1-9]|[2-9]\d)")
# What `%g` and `%e` write. A short form of a small number, such as 2.5e+07, is a round value and no id.
_PRINTF_FORM = re.compile(r"-?\d\.(\d{5,}[eE]\+\d\d|\d+[eE]\+(1[1-9]|[2-9]\d))", re.ASCII)
MAX_EXACT_FLOAT = 2**53
_LONG_WHOLE_NUMBER = r"^ *-?[1-9]\d{15,}[.,]0+ *$"
_ABOVE_MAX_EXACT_FLOAT = "|".join(
    rf"{str(MAX_EXACT_FLOAT)[:index]}[{int(digit) + 1}-9]\d{{{14 - index}}}"
    for index, digit in enumerate(str(MAX_EXACT_FLOAT)[:-1])
    if digit != "9"
)
# No float64 above `MAX_EXACT_FLOAT` is odd.
_LONG_ODD_NUMBER = rf"^-?([1-9]\d{{15,}}|{_ABOVE_MAX_EXACT_FLOAT})[13579][.,]0+$"
_ROUNDED_FLOAT_MESSAGE = (
    f"an id exported as an integer or text, since float64 rounds ids above {MAX_EXACT_FLOAT}"
)
IPV4_ADDRESS = re.compile(r"(25[0-5]|2[0-4]\d|1?\d?\d)(\.(25[0-5]|2[0-4]\d|1?\d?\d)){3}", re.ASCII)
# Digits with thousands points that are no IPv4 address.
_POINT_GROUPED_ID = (
    r"^-?[1-9]\d{0,2}((\.\d{3}){1,2}|(\.\d{3}){4,}|(\.\d{3})*\.(0\d\d|25[6-9]|2[6-9]\d|[3-9]\d\d)(\.\d{3})*)$"
)
# By mark: digits in which it is no thousands separator.
_UNGROUPED = {
    mark: r"^-?((0\d*|\d{4,})[M][\dM]*|[\dM]*[M](\d\d?|\d{4,})([M][\dM]*)?)$".replace("M", mark)
    for mark in ".,"
}
_COMMA_GROUPS = re.compile(r"-?[1-9]\d{0,2}(,\d{3})+(\.0+)?", re.ASCII)
_POINT_GROUPS = re.compile(r"-?[1-9]\d{0,2}(\.\d{3})+(,0+)?", re.ASCII)
_SPACE_GROUPS = re.compile(rf"-?[1-9]\d{{0,2}}([{GROUP_SEPARATORS}]\d{{3}})+([.,]0+)?", re.ASCII)
_DECIMAL_COMMA = re.compile(r"-?\d+,(?P<certain>0+|\d+[eE][-+]?\d+)?(?(certain)|\d+)", re.ASCII)
_MIDNIGHT = re.compile(r"(\d{4}-\d\d-\d\d)[ T]00:00:00(\.0+)?(Z| UTC|\+00:?00)?")


def format_categories(values: pa.Array, name: str, marks: DecimalMarks) -> list[str]:
    """Return the canonical text of `values` of the column `name`, or raise `TextValueError`.

    Null is the empty text.
    """
    # A stored number has no locale.
    text_marks = marks if is_text_type(values.type) else None
    if pa.types.is_floating(values.type):
        _check_precision(values)
    if pa.types.is_decimal(values.type):
        values = pa.array([None if value is None else f"{value:f}" for value in values.to_pylist()])
    elif is_binary_type(values.type):
        values = pa.array([(value or b"").decode(errors="backslashreplace") for value in values.to_pylist()])
    texts = list_texts(values)
    for index in find_matches(texts, _IRREGULAR_TEXT):
        texts[index] = _normalize_text(index, texts[index], name, text_marks)
    return texts


def list_texts(values: pa.Array) -> list[str]:
    """Return `values` as Arrow writes them, with the empty text for null."""
    values = values if values.type == pa.string() else values.cast(pa.string())
    texts: list[str] = (values.fill_null("") if values.null_count else values).to_pylist()
    return texts


def is_binary_type(column_type: pa.DataType) -> bool:
    """Return whether a column of `column_type` holds bytes."""
    return column_type in (pa.binary(), pa.large_binary()) or bool(pa.types.is_fixed_size_binary(column_type))


def is_uuid_type(column_type: pa.DataType) -> bool:
    """Return whether `column_type` is Parquet's UUID."""
    return getattr(column_type, "extension_name", None) == "arrow.uuid"


def format_uuid(value: bytes, is_uuid: bool) -> str | None:
    """Return the text of `value` if its type says `is_uuid`, or if it is 16 bytes that are not text."""
    text = value.rstrip(b"\0").decode(errors="surrogateescape")
    is_text = "".join(text.split()).isprintable()
    return str(UUID(bytes=value)) if is_uuid or (len(value) == 16 and not is_text) else None


def _check_precision(values: pa.Array) -> None:
    numbers = values.to_numpy(zero_copy_only=False)
    limit = 2 ** (np.finfo(numbers.dtype).nmant + 1)
    if (is_rounded := np.isfinite(numbers) & (np.abs(numbers) > limit)).any():
        raise TextValueError(
            int(is_rounded.argmax()),
            f"an id stored as an integer or text, since type {values.type} rounds ids above {limit}",
        )


def _normalize_text(index: int, text: str, name: str, marks: DecimalMarks | None) -> str:
    # Unlike Python, Arrow before version 25 does not compose accents.
    text = unicodedata.normalize("NFC", text.rstrip("\0").strip())
    if text in NULL_TEXTS:
        return ""
    if match := _MIDNIGHT.fullmatch(text):
        return match[1]
    if marks is not None:
        text = _remove_locale(index, text, name, marks)
        if _SPREADSHEET_ROUNDING.fullmatch(text):
            raise TextValueError(index, "an id with all its digits, not one that a spreadsheet has rounded")
        if _PRINTF_FORM.fullmatch(text):
            _check_digit_count(index, Decimal(text), name, marks)
    if _SCIENTIFIC.fullmatch(text):
        if abs(Decimal(text)) > MAX_EXACT_FLOAT:
            raise TextValueError(
                index, f"an id without an exponent, since float64 rounds ids above {MAX_EXACT_FLOAT}"
            )
        text = f"{Decimal(text):f}"
    return trim_fraction(text)


def _check_digit_count(index: int, value: Decimal, name: str, marks: DecimalMarks) -> None:
    """Raise if the exponent of `value` implies zeros, unless the column `name` has more digits elsewhere."""
    count = len(value.as_tuple().digits)
    longer_value = rf"^-?(\d{{{count + 1},}}([.,]0*)?|\d[.,]\d{{{count},}}[eE][-+]?\d+)$"
    if count <= value.adjusted() and not marks.has_value(name, longer_value):
        raise TextValueError(index, f"an id with all its digits, not one that is rounded to {count}")


def check_float_texts(values: pa.Array, name: str, marks: DecimalMarks) -> None:
    """Raise `TextValueError` if `values` of the column `name` are the texts of rounded float64 ids."""
    if is_text_type(values.type) and not is_binary_type(values.type):
        texts = list_texts(values)
        for index in find_matches(texts, _LONG_WHOLE_NUMBER):
            _check_float_text(index, Decimal(texts[index].replace(",", ".")), name, marks)


def _check_float_text(index: int, value: Decimal, name: str, marks: DecimalMarks) -> None:
    """Raise if `value` may be a rounded float64, unless the column `name` has an id that cannot be one."""
    is_large_float = abs(value) > MAX_EXACT_FLOAT and float(value) == value
    if is_large_float and not marks.has_value(name, _LONG_ODD_NUMBER):
        raise TextValueError(index, _ROUNDED_FLOAT_MESSAGE)


def trim_fraction(text: str) -> str:
    """Return a decimal fraction without trailing zeros, and other text unchanged."""
    if text.strip("-.") and (match := _FRACTION.fullmatch(text)):
        return f"{match[1]}{match[2] or 0}.{match[3]}".removesuffix(".")
    return text


def _remove_locale(index: int, text: str, name: str, marks: DecimalMarks) -> str:
    """Return a number with a decimal point and without thousands separators, and other text unchanged."""
    if _SPACE_GROUPS.fullmatch(text):
        return re.sub(f"[{GROUP_SEPARATORS}]|[.,]0+$", "", text)
    if _COMMA_GROUPS.fullmatch(text) and _has_thousands_separator(index, text, ",", name, marks):
        return text.replace(",", "")
    if _POINT_GROUPS.fullmatch(text) and _has_thousands_separator(index, text, ".", name, marks):
        return text.replace(".", "").replace(",", ".")
    if (match := _DECIMAL_COMMA.fullmatch(text)) and (match["certain"] or marks.has_decimal_commas):
        return text.replace(",", ".")
    return text


def _has_thousands_separator(index: int, text: str, mark: str, name: str, marks: DecimalMarks) -> bool:
    """Return whether `mark` groups the digits of `text`, which has that shape. Raise if it is ambiguous."""
    if marks.declared.thousands_mark not in (None, mark):
        return False
    mark_count = text.count(".") + text.count(",")
    if mark_count > text.count(mark) or (mark == "," and mark_count > 1):
        return True
    file_mark = marks.find_file_mark()
    if file_mark == mark:
        is_default = mark == "." and marks.is_point_assumed()
        if not (is_default and marks.has_value(name, SHORT_INTEGER) and marks.has_value(name, PADDED_GROUP)):
            return False
        file_mark = None
    if marks.has_value(name, _UNGROUPED[mark]):
        return False
    if file_mark is None and mark_count == 1:
        raise TextValueError(
            index, f"a category without a thousands separator, since it could be a fraction ({MARK_ADVICE})"
        )
    is_address = IPV4_ADDRESS.fullmatch(text) and not marks.has_value(name, _POINT_GROUPED_ID)
    return file_mark is not None and not is_address


def spell_uuids(column: pa.Array) -> pa.Array:
    """Return `column` without a dictionary or extension type, and with each UUID as the bytes of its text."""
    is_uuid = is_uuid_type(column.type)
    if pa.types.is_dictionary(column.type):
        column = column.dictionary_decode()
    if isinstance(column, pa.ExtensionArray):
        column = column.storage
    if not is_binary_type(column.type):
        return column
    values = column.to_pylist()
    return pa.array([value and (format_uuid(value, is_uuid) or value) for value in values], pa.binary())
