"""Ascending row indices in the code of Elias and Fano: about 2 + log2(row_count / capacity) bits each."""

import numpy as np
from numpy.typing import NDArray

from fallowmere.codec.layout import PayloadError, count_index_bits, get_index_size
from fallowmere.hashing import Buffer

Indices = NDArray[np.intp]


def are_valid_indices(indices: Indices, row_count: int) -> bool:
    """Return whether `indices` ascend strictly from at least 0 to less than `row_count`."""
    return len(indices) == 0 or bool(
        indices[0] >= 0 and indices[-1] < row_count and (indices[1:] > indices[:-1]).all()
    )


def pack_indices(indices: Indices, row_count: int, capacity: int) -> bytes:
    """Encode up to `capacity` indices: their high parts in unary, then one plane for each low bit."""
    low_bits, bitmap_length = count_index_bits(row_count, capacity)
    flags = np.zeros(8 * get_index_size(row_count, capacity), np.uint8)
    flags[(indices >> low_bits) + np.arange(len(indices))] = 1
    for plane in range(low_bits):
        flags[bitmap_length + plane * capacity :][: len(indices)] = indices >> plane & 1
    return np.packbits(flags, bitorder="little").tobytes()


def parse_indices(buffer: Buffer, row_count: int, capacity: int) -> Indices:
    """Invert `pack_indices`, or raise `PayloadError`."""
    low_bits, bitmap_length = count_index_bits(row_count, capacity)
    flags = np.unpackbits(np.frombuffer(buffer, np.uint8), bitorder="little")
    positions = np.flatnonzero(flags[:bitmap_length].view(bool))
    if len(positions) > capacity:
        raise PayloadError("malformed", f"a segment has {len(positions)} rows, above its capacity {capacity}")
    indices = positions - np.arange(len(positions))
    for plane in reversed(range(low_bits)):
        indices += indices + flags[bitmap_length + plane * capacity :][: len(indices)]
    if not are_valid_indices(indices, row_count):
        raise PayloadError("malformed", f"a segment's row indices do not ascend within {row_count} rows")
    return indices
