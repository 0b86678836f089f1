"""Converts a column of any Arrow type to numbers, labels or category hashes."""

from datetime import UTC, datetime

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fallowmere.data.csv_files import normalize_cells
from fallowmere.data.rows import hash_category
from fallowmere.data.tables import Batch
from fallowmere.errors import InputError

_NULL_NUMBERS = pa.array(["", "na", "n/a", "#n/a", "nan", "null", "none", "\\n"])
_FALSE_LABELS, _TRUE_LABELS = ("0", "false", "f", "no", "n"), ("1", "true", "t", "yes", "y")
_UNITS_PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}


class ColumnError(InputError):
    """A column of a file has a value or a type that its role does not allow."""

    def __init__(self, batch: Batch, column: str, index: int, expected: str) -> None:
        self.path, self.column, self.row = batch.path, column, int(batch.row_numbers[index])
        value = batch.columns[column][index].as_py()
        self.reason = f"expected {expected}, found {'null' if value is None else repr(value)[:80]}"
        super().__init__(f"{self.path}, column {column!r}, row {self.row}: {self.reason}")


def convert_numbers(batch: Batch, name: str) -> NDArray[np.float32]:
    """Return the column `name` as float32 with NaN for null. Times become seconds since 1970."""
    column = _get_scalar_column(batch, name)
    if pa.types.is_date(column.type):
        column = column.cast(pa.timestamp("s"))
    if pa.types.is_temporal(column.type):
        ticks = column.view(pa.int64() if column.type.bit_width == 64 else pa.int32())
        column = pc.divide(ticks.cast(pa.float64(), safe=False), _UNITS_PER_SECOND[column.type.unit])
    elif not (pa.types.is_primitive(column.type) or pa.types.is_decimal(column.type)):
        column = _parse_text(batch, name, column.cast(pa.string()))
    numbers: NDArray[np.float32] = (
        column.cast(pa.float64(), safe=False).cast(pa.float32()).to_numpy(zero_copy_only=False)
    )
    return numbers


def convert_labels(batch: Batch, name: str) -> NDArray[np.float32]:
    """Return the column `name` as 0 and 1."""
    values, indices = encode_categories(batch, name)
    known = dict.fromkeys(_FALSE_LABELS, 0.0) | dict.fromkeys(_TRUE_LABELS, 1.0)
    labels = np.array([known.get(value.strip().lower(), np.nan) for value in values], np.float32)[indices]
    if np.isnan(labels).any():
        raise ColumnError(batch, name, int(np.isnan(labels).argmax()), "a label (0, 1, true or false)")
    return labels


def hash_categories(batch: Batch, name: str, seed: int) -> NDArray[np.uint32]:
    """Return the hash of each value's text."""
    values, indices = encode_categories(batch, name)
    return np.array([hash_category(value, seed) for value in values], np.uint32)[indices]


def encode_categories(batch: Batch, name: str) -> tuple[list[str], NDArray[np.int32]]:
    """Return the distinct values of the column `name` as text, and each row's index among them.

    Null is the empty text, and 17, 17.0 and "17" are the same value.
    """
    encoded = pc.dictionary_encode(_get_scalar_column(batch, name), null_encoding="encode")
    values = normalize_cells(encoded.dictionary) if batch.is_csv else encoded.dictionary
    if pa.types.is_floating(values.type) or pa.types.is_decimal(values.type):
        texts = [
            "" if value is None or value != value else f"{value:.0f}" if value % 1 == 0 else str(value)
            for value in values.to_pylist()
        ]
    elif values.type in (pa.binary(), pa.large_binary()) or pa.types.is_fixed_size_binary(values.type):
        texts = [(value or b"").decode(errors="backslashreplace") for value in values.to_pylist()]
    else:
        texts = values.cast(pa.string()).fill_null("").to_pylist()
    return texts, encoded.indices.to_numpy()


def _get_scalar_column(batch: Batch, name: str) -> pa.Array:
    column = batch.columns[name]
    if pa.types.is_dictionary(column.type):
        column = column.dictionary_decode()
    if isinstance(column, pa.ExtensionArray):
        column = column.storage
    if pa.types.is_nested(column.type):
        raise ColumnError(batch, name, 0, "a single value")
    if pa.types.is_float16(column.type):
        return column.cast(pa.float32())
    return column.cast(pa.string()) if pa.types.is_null(column.type) else column


def _parse_text(batch: Batch, name: str, column: pa.Array) -> pa.Array:
    """Return the numbers or ISO 8601 times in `column` as float64, or name the first invalid value."""
    text = pc.ascii_lower(pc.utf8_trim_whitespace(column))
    text = pc.if_else(pc.is_in(text, _NULL_NUMBERS), None, text)
    if pc.match_substring_regex(text.drop_null()[:1], r"^\d{4}-\d\d-\d\d").true_count:
        return pa.array(
            [_parse_time(batch, name, *item) for item in enumerate(text.to_pylist())], pa.float64()
        )
    mark = batch.decimal_mark
    pattern = rf"^([-+]?((\d+[{mark}]?\d*|[{mark}]\d+)(e[-+]?\d+)?|inf|infinity)|true|false)$"
    invalid_index = pc.index(pc.match_substring_regex(text, pattern), False).as_py()
    if invalid_index >= 0:
        expected = (
            f"a number such as 1234{mark}5 without a thousands separator or a unit, or an ISO 8601 time"
        )
        raise ColumnError(batch, name, invalid_index, expected)
    if mark != ".":
        text = pc.replace_substring(text, mark, ".")
    for word, number in (("true", "1"), ("false", "0")):
        text = pc.if_else(pc.equal(text, word), number, text)
    return text.cast(pa.float64())


def _parse_time(batch: Batch, name: str, index: int, text: str | None) -> float | None:
    """Return seconds since 1970. A time without an offset is in UTC, as in Parquet."""
    if text is None:
        return None
    try:
        time = datetime.fromisoformat(text.upper())
    except ValueError:
        raise ColumnError(batch, name, index, "a time such as 2024-03-31 18:05:00") from None
    return time.replace(tzinfo=time.tzinfo or UTC).timestamp()
