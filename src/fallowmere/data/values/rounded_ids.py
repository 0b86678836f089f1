"""Recognizes integer ids that float64 has rounded (journal/bugs/ids-rounded-to-whole-numbers.md)."""

import math
from collections.abc import Collection
from decimal import Decimal

import pyarrow as pa
import pyarrow.compute as pc

from fallowmere.data.values.categories import MAX_EXACT_FLOAT
from fallowmere.data.values.text_numbers import TextValueError

# Exact ids pass a test for rounded ones with a probability of 2 to the minus this. It reads so many ids.
_MIN_ROUNDING_BIT_COUNT, _MAX_TESTED_ID_COUNT = 40, 256
_MIN_PARITY_COUNT = 2
_TEXT_TYPES = pa.string(), pa.large_string(), pa.binary(), pa.large_binary()


def check_rounded_integers(values: pa.Array) -> None:
    """Raise `TextValueError` if the distinct `values` above 2^53 all have a form that float64 gives."""
    if len(values) < 2 * _MIN_PARITY_COUNT:
        return
    ids = {index: abs(int(values[index].as_py())) for index in _find_long_integers(values)}
    ids = {
        index: value for index, value in ids.items() if value > MAX_EXACT_FLOAT and not _is_placeholder(value)
    }
    if ids and (_are_float_values(ids.values()) or _are_shortest_forms(ids.values())):
        raise TextValueError(
            min(ids),
            f"an id that has not passed through a float, since float64 rounds ids above {MAX_EXACT_FLOAT} "
            "to values like those of this column (if they are exact, put a letter before each)",
        )


def _is_placeholder(value: int) -> bool:
    """Return whether all bits of `value` are 1, or all its digits are 9."""
    return value & (value + 1) == 0 or not str(value).strip("9")


def _are_float_values(ids: Collection[int]) -> bool:
    """Ids with constant low bits or round digits, such as Snowflake ids and times, also fit a float64.

    Only rounded ones vary in the last bit of its mantissa and in their last digits.
    """
    if any(float(value) != value for value in ids) or not any(value % 10 for value in ids):
        return False
    lost_bit_counts = {value: value.bit_length() - 53 for value in ids}
    odd_count = sum(value >> count & 1 for value, count in lost_bit_counts.items())
    return (
        sum(lost_bit_counts.values()) >= _MIN_ROUNDING_BIT_COUNT
        and min(odd_count, len(lost_bit_counts) - odd_count) >= _MIN_PARITY_COUNT
    )


def _are_shortest_forms(ids: Collection[int]) -> bool:
    """JavaScript prints the fewest digits that identify a float64, followed by zeros.

    Exact ids have that form by chance, and all do if their spacing is wider than that of float64.
    """
    if any(Decimal(repr(float(value))) != value for value in ids):
        return False
    spacing = math.gcd(*(value - min(ids) for value in ids)) or math.inf
    return sum(math.log2(max(math.ulp(value) / spacing, 1)) for value in ids) >= _MIN_ROUNDING_BIT_COUNT


def _find_long_integers(values: pa.Array) -> list[int]:
    """Return the indices of the first `values` that are integers near 2^53 or above it."""
    if values.type in (pa.int64(), pa.uint64()) or pa.types.is_decimal(values.type):
        is_long = pc.greater_equal(pc.abs(values.cast(pa.float64(), safe=False)), MAX_EXACT_FLOAT)
    elif values.type in _TEXT_TYPES and (pc.max(pc.binary_length(values)).as_py() or 0) >= len(
        str(MAX_EXACT_FLOAT)
    ):
        is_long = pc.match_substring_regex(values, r"^ *-?(9\d{15}|[1-9]\d{16,37}) *$")
    else:
        return []
    indices: list[int] = pc.indices_nonzero(is_long)[:_MAX_TESTED_ID_COUNT].to_pylist()
    return indices
