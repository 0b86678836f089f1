"""The gradient of a table, given that of its lookups."""

import numpy as np

from fallowmere.bilevel.problem import Matrix
from fallowmere.models.indices import Indices
from fallowmere.models.kernels.loader import load_kernel
from fallowmere.models.kernels.target import detect_target


def sum_by_index(values: Matrix, indices: Indices, width: int, sum_count: int) -> Matrix:
    """Return as [width, sum_count] the sums of `values` at their `indices`, which are [column, row].

    `values` is [column * width, row], or [width, row] if all columns have the same.
    """
    column_count, row_count = indices.shape
    if values.shape not in ((width, row_count), (column_count * width, row_count)):
        raise ValueError(f"values of shape {values.shape} do not match indices of shape {indices.shape}")
    indices = np.ascontiguousarray(indices, np.int64)
    if indices.size and indices.view(np.uint64).max() >= sum_count:
        raise ValueError(f"an index is outside the {sum_count} sums")
    sums = np.zeros((width, sum_count), np.float32)
    load_kernel("row_code", "table_sums", detect_target(is_exact=True))(
        row_count,
        column_count,
        indices,
        np.ascontiguousarray(values, np.float32),
        width * (len(values) > width),
        width,
        sums,
        sum_count,
    )
    return sums
