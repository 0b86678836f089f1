"""Finds the numbers that one bank writes instead of nulls."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fallowmere.data.encoding.histograms import (
    NULL_CODES,
    count_values,
    find_null_codes,
)
from fallowmere.data.encoding.scaling import (
    NULL_CODE_COUNT,
    UNUSED_CODE,
)

# A common code is isolated if it is this many times as large as every other value of its sign.
_MIN_CODE_RATIO = 4


def list_bank_codes(numbers: NDArray[np.float32]) -> NDArray[np.bool_]:
    """Return whether each of NULL_CODES stands for null in each column of one bank's `numbers`."""
    has_codes = [find_null_codes(column, count_values(column)) for column in numbers.T]
    return np.array(has_codes, np.bool_).reshape(-1, len(NULL_CODES)).T


def confirm_common_codes(numbers: NDArray[np.float32], common_codes: Sequence[float]) -> NDArray[np.int64]:
    """Like `list_bank_codes`, but for `Scaling.common_codes`, which may be rare and occur beside nulls.

    A code must be isolated from the bank's other values. Unless it is negative, it must also occur.
    The result is 2 for a code that occurs, and 1 for one that does not.
    """
    has_codes = np.zeros((len(NULL_CODES), numbers.shape[1]), np.int64)
    codes = np.array(common_codes, np.float32).reshape(NULL_CODE_COUNT, -1)
    for code_index, index in np.argwhere(codes != UNUSED_CODE):
        code, column = codes[code_index, index], numbers[:, index]
        if code < 0 or code in column:
            # Both codes are repeated, because the outer one would hide the inner one.
            repeated = [item for item in codes[:, index] if item == code or item in column]
            values, _, is_sentinel = count_values(np.append(column, np.repeat(repeated, len(column))))
            nearest = (np.sign(code) * np.setdiff1d(values, repeated)).max(initial=0)
            is_isolated = code in values[is_sentinel] or abs(code) > _MIN_CODE_RATIO * nearest
            has_codes[code == NULL_CODES, index] = is_isolated * (1 + (code in column))
    return has_codes
