"""Selected rows of a table, and the 16-bit format in which single values travel."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray


@dataclass(frozen=True)
class RowValues:
    """Some rows of a flat array that is viewed as a matrix.

    Attributes:
        indices: Ascending and distinct.
        values: One row for each index.
    """

    indices: NDArray[np.intp]
    values: NDArray[np.float32]

    @property
    def width(self) -> int:
        """The number of values in a row."""
        return int(self.values.shape[1])

    def write_to(self, table: NDArray[np.float32]) -> NDArray[np.float32]:
        """Overwrite these rows of the flat `table`, and return it."""
        table.reshape(-1, self.width)[self.indices] = self.values
        return table


def pack_bfloat16(values: NDArray[np.float32]) -> NDArray[np.uint16]:
    """Return the upper 16 bits of each finite value, rounded to the nearest."""
    return ((np.ascontiguousarray(values, np.float32).view(np.uint32) + 0x8000) >> 16).astype(np.uint16)


def unpack_bfloat16(codes: NDArray[np.uint16]) -> NDArray[np.float32]:
    """Invert `pack_bfloat16`, with a relative error of at most 2**-8."""
    return (codes.astype(np.uint32) << 16).view(np.float32)


def round_to_bfloat16(values: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return `values` as a receiver decodes them from a segment of 16 bits."""
    return unpack_bfloat16(pack_bfloat16(values))
