"""Converts a column of any Arrow type to numbers, labels or category hashes."""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import islice, repeat

import mmh3
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fallowmere.data.formats.tables import Batch
from fallowmere.data.rows import ROUNDED_NULL_CODES, Spelling, hash_category
from fallowmere.data.values.categories import (
    check_float_texts,
    format_categories,
    is_uuid_type,
)
from fallowmere.data.values.migration import format_version_one_categories
from fallowmere.data.values.rounded_ids import check_rounded_integers
from fallowmere.data.values.spellings import convert_times_to_utc, remove_format_characters, unify_spellings
from fallowmere.data.values.text_numbers import TextValueError, parse_numbers
from fallowmere.errors import InputError

_FALSE_LABELS, _TRUE_LABELS = ("0", "false", "f", "no", "n"), ("1", "true", "t", "yes", "y")
_UNITS_PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}
# Matches only lower-case texts that are the same in every `Spelling`, except for NULL_WORDS: one word, an id
# with hyphens, or ASCII that starts with a letter and has no colon and only single inner spaces.
REGULAR_TEXT = r"^(\w*|\w{4,}(-\w+)+|[a-z][!-9;-~]*( [!-9;-~]+)*)$"
_EXACT_IN_FLOAT64 = (pa.int8(), pa.int16(), pa.int32(), pa.float64())
NULL_WORDS = ("null", "nan")


class ColumnError(InputError):
    """A column of a file has a value or a type that its role does not allow."""

    def __init__(self, batch: Batch, column: str, index: int, expected: str) -> None:
        self.path, self.column, self.row = batch.path, column, int(batch.row_numbers[index])
        try:
            value = batch.columns[column][index].as_py()
        except (OverflowError, ValueError, KeyError):  # Python has no such date or time zone.
            value = batch.columns[column].type
        self.reason = f"expected {expected}, found {'null' if value is None else repr(value)[:80]}"
        super().__init__(f"{self.path}, column {column!r}, row {self.row}: {self.reason}")


def convert_numbers(batch: Batch, name: str) -> NDArray[np.float32]:
    """Return the column `name` as float32 with NaN for null. Times become seconds since 1970."""
    if (column := batch.columns[name]).type == pa.float32():
        return np.asarray(column.to_numpy(zero_copy_only=False))
    is_plain = column.type in _EXACT_IN_FLOAT64
    precise = column.to_numpy(zero_copy_only=False) if is_plain else convert_precise_numbers(batch, name)
    with np.errstate(over="ignore"):
        numbers: NDArray[np.float32] = precise.astype(np.float32)
    magnitudes = np.abs(numbers)
    is_large = np.fmax.reduce(magnitudes, initial=0) >= ROUNDED_NULL_CODES[0]
    if is_large and get_scalar_column(batch, name).type != pa.float32():
        # The next float32 keeps `find_null_codes` from taking a frequent amount for a code.
        is_round = np.isin(magnitudes, ROUNDED_NULL_CODES.astype(np.float32))
        is_round &= ~np.isin(np.floor(np.abs(precise, dtype=np.float64)) + 1, ROUNDED_NULL_CODES)
        numbers[is_round] = np.nextafter(numbers[is_round], 2 * numbers[is_round])
    return numbers


def convert_precise_numbers(batch: Batch, name: str) -> NDArray[np.float64]:
    """Return the values of `convert_numbers` before they are rounded to float32."""
    column = get_scalar_column(batch, name)
    if pa.types.is_date(column.type):
        column = column.cast(pa.timestamp("s"))
    if pa.types.is_temporal(column.type):
        ticks = column.view(pa.int64() if column.type.bit_width == 64 else pa.int32())
        column = pc.divide(ticks.cast(pa.float64(), safe=False), _UNITS_PER_SECOND[column.type.unit])
    elif not (pa.types.is_primitive(column.type) or pa.types.is_decimal(column.type)):
        try:
            column = parse_numbers(column.cast(pa.string()), name, batch.decimal_marks)
        except TextValueError as error:
            raise ColumnError(batch, name, error.index, error.expected) from None
        except pa.ArrowInvalid:
            raise ColumnError(batch, name, 0, "a column of numbers or of UTF-8 text") from None
    numbers: NDArray[np.float64] = column.cast(pa.float64(), safe=False).to_numpy(zero_copy_only=False)
    return numbers


def convert_labels(batch: Batch, name: str) -> NDArray[np.float32]:
    """Return the column `name` as 0 and 1."""
    column = batch.columns[name]
    if pa.types.is_integer(column.type) and column.null_count == 0:
        integers = column.to_numpy()
        if integers.min(initial=0) == 0 and integers.max(initial=1) == 1:
            return np.asarray(integers, np.float32)
    values, indices = encode_categories(batch, name)
    known = dict.fromkeys(_FALSE_LABELS, 0.0) | dict.fromkeys(_TRUE_LABELS, 1.0)
    labels = np.array([known.get(value.lower(), np.nan) for value in values], np.float32)[indices]
    if np.isnan(labels).any():
        raise ColumnError(batch, name, int(np.isnan(labels).argmax()), "a label (0, 1, true or false)")
    return labels


def hash_categories(
    batch: Batch, name: str, seed: int, spelling: Spelling = Spelling.CURRENT
) -> NDArray[np.uint32]:
    """Return the hash of each value's text."""
    hashes, indices = hash_spellings(batch, name, seed, spelling)
    row_hashes: NDArray[np.uint32] = hashes[spelling].take(indices)
    return row_hashes


def hash_ids(batch: Batch, name: str) -> NDArray[np.uint32]:
    """Return `hash_categories` of the column `name`, in which no value may be null."""
    texts, indices = encode_categories(batch, name)
    if (is_null := np.array([not text for text in texts], np.bool_).take(indices)).any():
        raise ColumnError(batch, name, int(is_null.argmax()), "the id of a transaction")
    return np.array([hash_category(text, 0) for text in texts], np.uint32).take(indices)


def hash_spellings(
    batch: Batch, name: str, seed: int, last: Spelling = Spelling.CURRENT
) -> tuple[NDArray[np.uint32], NDArray[np.int32]]:
    """Return the hashes [`Spelling` up to `last`, value] of the column `name`, and each row's value index."""
    column = batch.columns[name]
    if _is_text_dictionary(column) and column.null_count == 0 and len(column.dictionary) < len(column):
        # An invalid entry may be unused. If not, the general path names its row.
        with suppress(TextValueError):
            return _hash_values(batch, name, column.dictionary, seed, last), column.indices.to_numpy()
    values, indices = _find_distinct_values(batch, name)
    with _translate_value_errors(batch, name, indices):
        return _hash_values(batch, name, values, seed, last), indices


def encode_categories(
    batch: Batch, name: str, spelling: Spelling = Spelling.CURRENT
) -> tuple[list[str], NDArray[np.int32]]:
    """Return the distinct values of the column `name` as text, and each row's index among them.

    Null is the empty text, and 17, 17.0 and "17" are the same value. A later `spelling` may refuse more.
    """
    values, indices = _find_distinct_values(batch, name)
    with _translate_value_errors(batch, name, indices):
        if spelling == Spelling.CURRENT:
            check_rounded_integers(values)
        return next(islice(list_spellings(batch, name, values), spelling, None)), indices


def _is_text_dictionary(column: pa.Array) -> bool:
    return bool(pa.types.is_dictionary(column.type) and column.type.value_type == pa.string())


def _find_distinct_values(batch: Batch, name: str) -> tuple[pa.Array, NDArray[np.int32]]:
    column = batch.columns[name]
    if _is_text_dictionary(column):
        encoded = pc.dictionary_encode(column.indices, null_encoding="encode")
        return column.dictionary.take(encoded.dictionary), encoded.indices.to_numpy()
    encoded = pc.dictionary_encode(get_scalar_column(batch, name), null_encoding="encode")
    return encoded.dictionary, encoded.indices.to_numpy()


@contextmanager
def _translate_value_errors(batch: Batch, name: str, indices: NDArray[np.int32]) -> Iterator[None]:
    try:
        yield
    except TextValueError as error:
        raise ColumnError(batch, name, int((indices == error.index).argmax()), error.expected) from None
    except pa.ArrowException as error:
        raise ColumnError(batch, name, 0, f"a value that can be written as text ({error})") from None


def find_regular_texts(texts: pa.Array) -> NDArray[np.bool_]:
    """Return which of the lower-case `texts`, none of which is null, are the same in every `Spelling`."""
    is_null_word = pc.is_in(texts, pa.array(NULL_WORDS, texts.type))
    # Most ids are one word, and this test is ten times as fast as the pattern.
    if (is_regular := pc.ascii_is_alnum(texts)).false_count:
        is_regular = pc.match_substring_regex(texts, REGULAR_TEXT)
    return np.asarray(pc.and_not(is_regular, is_null_word))


def _hash_values(batch: Batch, name: str, values: pa.Array, seed: int, last: Spelling) -> NDArray[np.uint32]:
    """Return the hashes [`Spelling` up to `last`, value]. Only irregular values get their spellings."""
    if last == Spelling.CURRENT:
        check_rounded_integers(values)
    hashes, indices = np.empty((last + 1, len(values)), np.uint32), np.arange(len(values))
    if pa.types.is_integer(values.type) or values.type in (pa.string(), pa.large_string()):
        texts = pc.ascii_lower(values.cast(pa.string()).fill_null(""))
        encoded = texts.cast(pa.binary()).to_numpy(zero_copy_only=False)
        hashes[:] = np.fromiter(map(mmh3.mmh3_32_uintdigest, encoded, repeat(seed)), np.uint32, len(values))
        indices = np.flatnonzero(~find_regular_texts(texts))
    if not len(indices):
        return hashes
    try:
        spellings = list(islice(list_spellings(batch, name, values.take(indices)), last + 1))
    except TextValueError as error:
        raise TextValueError(int(indices[error.index]), error.expected) from None
    for spelling, texts in enumerate(spellings):
        is_unchanged = spelling > 0 and texts == spellings[spelling - 1]
        hashes[spelling, indices] = (
            hashes[spelling - 1, indices] if is_unchanged else [hash_category(text, seed) for text in texts]
        )
    return hashes


def list_spellings(batch: Batch, name: str, values: pa.Array) -> Iterator[list[str]]:
    """Yield the texts of `values` of the column `name`, in each `Spelling`."""
    marks = batch.decimal_marks
    yield (texts := format_version_one_categories(values, is_csv=marks.separator is not None))
    if pa.types.is_integer(values.type):
        yield from [texts] * (len(Spelling) - 1)
        return
    yield (texts := format_categories(values, name, marks))
    yield (texts := unify_spellings(texts, values, name, marks, is_uuid_type(batch.columns[name].type)))
    # An error in an earlier spelling would change the id column of a stored model.
    check_float_texts(values, name, marks)
    yield convert_times_to_utc(remove_format_characters(texts))


def get_output_column(batch: Batch, name: str) -> pa.Array:
    """Return `get_scalar_column`, except that a UUID keeps its type."""
    return batch.columns[name] if is_uuid_type(batch.columns[name].type) else get_scalar_column(batch, name)


def get_scalar_column(batch: Batch, name: str) -> pa.Array:
    """Return the column `name` in a plain type that Arrow's kernels accept."""
    column = batch.columns[name]
    if pa.types.is_dictionary(column.type):
        column = column.dictionary_decode()
    if isinstance(column, pa.ExtensionArray):
        column = column.storage
    if pa.types.is_nested(column.type):
        raise ColumnError(batch, name, 0, "a single value")
    if pa.types.is_float16(column.type):
        return column.cast(pa.float32())
    if pa.types.is_decimal(column.type) and column.type.bit_width < 128:
        return column.cast(pa.decimal128(column.type.precision, column.type.scale))
    return column.cast(pa.string()) if pa.types.is_null(column.type) else column
