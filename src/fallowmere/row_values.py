"""Selected rows of a table, and the 16-bit format in which single values travel."""

import mmap
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

_POSITION_BITS = 31  # An index has at most 32 bits, so both fit an int64.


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
        # With a row as one element, indexing copies it at once.
        row_type = np.dtype((np.void, self.width * table.itemsize))
        table.view(row_type)[self.indices] = (
            np.ascontiguousarray(self.values, table.dtype).ravel().view(row_type)
        )
        return table


def allocate_table(size: int) -> NDArray[np.float32]:
    """Return `size` zeros of which only the written pages take memory, whatever the allocator's settings."""
    return np.frombuffer(mmap.mmap(-1, max(4 * size, 1), mmap.MAP_PRIVATE), np.float32, size)


def read_rows(table: NDArray[np.float32], indices: NDArray[np.intp], width: int) -> RowValues:
    """Return a copy of the rows `indices` of the flat `table`."""
    return RowValues(indices, table.reshape(-1, width).take(indices, axis=0))


def find_nonzero_rows(table: NDArray[np.float32], width: int) -> NDArray[np.intp]:
    """Return the ascending indices of the rows with a value other than zero. The last may be incomplete."""
    is_nonzero = np.zeros((-(-len(table) // width), width), bool)
    np.not_equal(table, 0, out=is_nonzero.ravel()[: len(table)])
    # Comparing the flags of a row as one word is 10 times as fast as `any`.
    return np.flatnonzero(
        is_nonzero.view(f"u{width}") != 0 if width in (1, 2, 4, 8) else is_nonzero.any(axis=1)
    )


def group_indices(indices: NDArray[np.intp]) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return the stable sort order of `indices`, and the last position of each distinct index in it."""
    # Sorting each index together with its position is several times as fast as a stable `argsort`.
    keys = np.sort(indices << _POSITION_BITS | np.arange(len(indices)))
    return keys & (1 << _POSITION_BITS) - 1, np.flatnonzero(np.diff(keys >> _POSITION_BITS, append=-1) != 0)


def overlay_rows(layers: Sequence[RowValues]) -> RowValues:
    """Return the rows that are in any of `layers`, each with its values in the last layer that has it."""
    indices = np.concatenate([layer.indices for layer in layers])
    order, ends = group_indices(indices)
    positions = order[ends]
    return RowValues(
        indices[positions], np.concatenate([layer.values for layer in layers]).take(positions, axis=0)
    )


def pack_bfloat16(values: NDArray[np.float32]) -> NDArray[np.uint16]:
    """Return the upper 16 bits of each finite value, rounded to the nearest."""
    return ((np.ascontiguousarray(values, np.float32).view(np.uint32) + 0x8000) >> 16).astype(np.uint16)


def unpack_bfloat16(codes: NDArray[np.uint16]) -> NDArray[np.float32]:
    """Invert `pack_bfloat16`, with a relative error of at most 2**-8."""
    return (codes.astype(np.uint32) << 16).view(np.float32)


def round_to_bfloat16(values: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return `values` as a receiver decodes them from a segment of 16 bits."""
    return unpack_bfloat16(pack_bfloat16(values))
