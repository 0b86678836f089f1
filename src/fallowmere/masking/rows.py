"""The table rows that every bank sends in a round. A bank's own indices would reveal its categories.

A vocabulary lists the most widely held values first. A table's first rows are therefore sent in every round,
and the others in rotation, which also leaves a rare value in few of the sums (journal/masking.md).
"""

import math
from typing import Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from fallowmere.row_values import RowValues


class RowRange(msgspec.Struct, frozen=True, array_like=True):
    """The rows `range(start, stop, period)` of a table."""

    start: int
    stop: int
    period: int = 1

    @property
    def row_count(self) -> int:
        """The number of rows."""
        return len(range(self.start, self.stop, self.period))

    @classmethod
    def create_rotating(cls, start: int, stop: int, max_row_count: int, round_number: int) -> Self:
        """Return the turn of `round_number` among the rows from `start` to `stop`."""
        period = max(math.ceil((stop - start) / max_row_count), 1)
        return cls(start + round_number % period, stop, period)

    def list_indices(self) -> NDArray[np.intp]:
        """Return the ascending rows."""
        return np.arange(self.start, self.stop, self.period)

    def select_rows(self, rows: RowValues) -> NDArray[np.float32]:
        """Return these rows of a sparse table as a matrix, with zeros for absent rows."""
        positions, remainders = np.divmod(rows.indices - self.start, self.period)
        is_selected = (remainders == 0) & (positions >= 0) & (rows.indices < self.stop)
        matrix = np.zeros((self.row_count, rows.width), np.float32)
        matrix[positions[is_selected]] = rows.values[is_selected]
        return matrix
