"""The scaling of a run whose schema has more numeric columns than its parent's."""

from dataclasses import replace
from typing import Any

import numpy as np

from fallowmere.data.encoding.scaling import ADDED_COLUMN_COUNT, UNUSED_CODE, ColumnProfile, Scaling

# Of each array whose last axis is the column, the value that leaves a column as it is.
_NEUTRAL_VALUES: dict[str, float] = {
    "center": 0.0,
    "width": 1.0,
    "mean": 0.0,
    "deviation": 1.0,
    "exact_codes": 0.0,
    "positive_shares": 0.5,
    **dict.fromkeys(("null_codes", "common_codes"), float(UNUSED_CODE)),
}


def add_columns(scaling: Scaling, count: int) -> Scaling:
    """Return `scaling` with `count` further columns, which the encoding stage must fit."""
    column_count = len(scaling.center)
    arrays: dict[str, Any] = {
        name: np.pad(array.reshape(-1, column_count), ((0, 0), (0, count)), constant_values=value).ravel()
        for name, value in _NEUTRAL_VALUES.items()
        if (array := getattr(scaling, name)) is not None
    }
    if scaling.profiles is not None:
        arrays["profiles"] = np.pad(scaling.profiles, (0, count * len(ColumnProfile._fields)))
    unfitted_count = count + (0 if scaling.added_column_count is None else scaling.added_column_count[0])
    return replace(scaling, **arrays, added_column_count=np.array([unfitted_count], np.float32))


def fit_added_columns(scaling: Scaling, fitted: Scaling) -> Scaling:
    """Return the result of `add_columns` with the added columns of `fitted`. The parent's columns stay."""
    assert scaling.added_column_count is not None
    column_count = len(scaling.center)
    is_added = np.arange(column_count) >= column_count - int(scaling.added_column_count[0])
    arrays: dict[str, Any] = {ADDED_COLUMN_COUNT: None}
    for name, default in _NEUTRAL_VALUES.items():
        pair = getattr(fitted, name), getattr(scaling, name)
        if any(array is not None for array in pair):
            new, old = (default if array is None else array.reshape(-1, column_count) for array in pair)
            arrays[name] = np.where(is_added, new, old).astype(np.float32).ravel()
    if scaling.profiles is not None and fitted.profiles is not None:
        is_added_profile = is_added.repeat(len(ColumnProfile._fields))
        arrays["profiles"] = np.where(is_added_profile, fitted.profiles, scaling.profiles)
    return replace(scaling, **arrays)
