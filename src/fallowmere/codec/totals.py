"""The parts of a sum: integer totals that travel as one frame each. docs/codec.md specifies the frames."""

import struct
from functools import reduce
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fallowmere.codec.layout import MAX_CONTRIBUTORS, PayloadError, Segment
from fallowmere.codec.row_indices import Indices, are_valid_indices
from fallowmere.hashing import Buffer
from fallowmere.row_values import group_indices

FRAME_HEADER_SIZE = 8
_DENSE_HEADER = struct.Struct("<Q")  # Bytes per total.
_SPARSE_HEADER = struct.Struct("<HHI")  # Bytes per total, bytes per gap between indices, row count.
_ITEM_SIZES = (1, 2, 4, 8)
_MIN_PENDING_ROW_COUNT = 2**16


class DenseTotals:
    """A range of the totals of a dense segment."""

    def __init__(self, totals: NDArray[Any]) -> None:
        self._totals = totals
        self.max_frame_size = FRAME_HEADER_SIZE + totals.nbytes

    def list_buffers(self) -> list[memoryview]:
        """Return the parts of the frame. Rotated totals use their 32 bits, so they are not narrowed."""
        totals = self._totals if self._totals.dtype == np.int32 else _narrow_integers(self._totals)
        return [memoryview(_DENSE_HEADER.pack(totals.itemsize)), totals.data]

    def add_frame(self, frame: Buffer) -> None:
        """Add the totals of `frame`."""
        (item_size,) = _DENSE_HEADER.unpack_from(frame)
        self._totals += _parse_integers(memoryview(frame)[_DENSE_HEADER.size :], item_size, len(self._totals))

    def copy_from(self, other: "DenseTotals") -> None:
        """Take the totals of `other`."""
        self._totals[:] = other._totals


class SparseTotals:
    """The nonzero rows of the totals of a sparse segment. No cost depends on the size of the table."""

    def __init__(self, segment: Segment) -> None:
        self._segment = segment
        self.max_frame_size = get_max_sparse_frame_size(segment, MAX_CONTRIBUTORS)
        # The first term is the result of the last reduction. No array is ever modified.
        self._terms = [(np.zeros(0, np.intp), np.zeros((0, segment.row_width), np.int64))]
        self._pending_row_count = 0

    def add_rows(self, indices: Indices, totals: NDArray[np.int64]) -> None:
        """Add `totals` to the rows `indices`."""
        self._terms.append((indices, totals))
        self._pending_row_count += len(indices)
        if self._pending_row_count > max(len(self._terms[0][0]), _MIN_PENDING_ROW_COUNT):
            self.reduce_rows()

    def reduce_rows(self) -> tuple[Indices, NDArray[np.int64]]:
        """Return the ascending indices and the totals of the nonzero rows."""
        if self._pending_row_count:
            indices, terms = (np.concatenate(arrays) for arrays in zip(*self._terms, strict=True))
            order, ends = group_indices(indices)
            # The running sum may wrap around, but its differences are exact.
            totals = np.diff(terms.take(order, axis=0).cumsum(axis=0).take(ends, axis=0), axis=0, prepend=0)
            kept = np.flatnonzero(reduce(np.bitwise_or, totals.T) != 0)
            self._terms = [(indices[order[ends[kept]]], totals.take(kept, axis=0))]
            self._pending_row_count = 0
        return self._terms[0]

    def list_buffers(self) -> list[memoryview]:
        """Return the parts of the frame."""
        indices, totals = self.reduce_rows()
        values, gaps = _narrow_integers(totals.ravel()), _narrow_integers(np.diff(indices, prepend=0))
        header = _SPARSE_HEADER.pack(values.itemsize, gaps.itemsize, len(gaps))
        return [memoryview(header), values.data, gaps.data]

    def add_frame(self, frame: Buffer) -> None:
        """Add the rows of `frame`."""
        value_size, gap_size, row_count = _SPARSE_HEADER.unpack_from(frame)
        body, width = memoryview(frame)[_SPARSE_HEADER.size :], self._segment.row_width
        values = _parse_integers(body[: value_size * row_count * width], value_size, row_count * width)
        indices = _parse_integers(body[values.nbytes :], gap_size, row_count).cumsum(dtype=np.intp)
        if not are_valid_indices(indices, self._segment.row_count):
            raise PayloadError(
                "malformed", f"the rows of a frame do not ascend within {self._segment.name!r}"
            )
        self.add_rows(indices, values.astype(np.int64).reshape(-1, width))

    def copy_from(self, other: "SparseTotals") -> None:
        """Take the totals of `other`."""
        self._terms, self._pending_row_count = [other.reduce_rows()], 0


def get_max_sparse_frame_size(segment: Segment, payload_count: int) -> int:
    """Return a bound on the frame length of a sparse `segment` in a sum of `payload_count` payloads."""
    row_count = min(payload_count * (segment.row_capacity or 0), segment.row_count)
    max_total = payload_count * int(1.01 * segment.norm_limit / segment.unit)
    gap_size, total_size = (
        np.min_scalar_type(-1 - bound).itemsize for bound in (segment.row_count, max_total)
    )
    return FRAME_HEADER_SIZE + row_count * (gap_size + total_size * segment.row_width)


def _narrow_integers(values: NDArray[Any]) -> NDArray[Any]:
    """Return `values` in the smallest signed type that holds them."""
    bound = min(int(values.min(initial=0)), -1 - int(values.max(initial=0)))
    return values.astype(np.min_scalar_type(bound), copy=False)


def _parse_integers(buffer: memoryview, item_size: int, count: int) -> NDArray[Any]:
    if item_size not in _ITEM_SIZES or len(buffer) != item_size * count:
        raise PayloadError(
            "malformed", f"a frame has {len(buffer)} bytes for {count} items of size {item_size}"
        )
    return np.frombuffer(buffer, f"<i{item_size}")
