"""Lossy compression of the arrays that banks download (journal/download-compression.md)."""

import math
from typing import Any, cast

import msgspec
import numpy as np
from numpy.typing import NDArray

from fallowmere.codec.kernels import Floats
from fallowmere.codec.layout import BFLOAT_BITS, BLOCK_SIZE, UNCOMPRESSED_BITS, count_blocks
from fallowmere.codec.quantizer import EncodedVector, encode_vector
from fallowmere.codec.row_indices import pack_indices, parse_indices
from fallowmere.row_values import RowValues, allocate_table, pack_bfloat16, unpack_bfloat16


class CompressedArray(msgspec.Struct, frozen=True, array_like=True):
    """A whole array. If quantized, it has a float32 norm for each block, but no codes for zero blocks."""

    dtype: str
    shape: tuple[int, ...]
    bits: int
    seed: int
    norms: bytes
    data: bytes  # Until it is serialized, this may be a view of the array, which saves a copy.


class CompressedRows(msgspec.Struct, frozen=True, array_like=True):
    """Some rows of a table, in bfloat16."""

    row_count: int
    width: int
    indices: bytes
    values: bytes


def compress_array(array: NDArray[Any], bits: int, seed: int) -> CompressedArray:
    """Return `array` at `bits` bits a value. `UNCOMPRESSED_BITS` keeps any dtype as it is."""
    if bits == UNCOMPRESSED_BITS:
        data = cast(bytes, array.ravel().view(np.uint8).data)
        return CompressedArray(array.dtype.str, array.shape, bits, 0, b"", data)
    values = np.ascontiguousarray(array, np.float32).ravel()
    if bits == BFLOAT_BITS:
        return CompressedArray("<f4", array.shape, bits, 0, b"", pack_bfloat16(values).tobytes())
    vector = encode_vector(values, bits, seed, seed + 1)
    assert vector.codes is not None
    codes = vector.codes.reshape(-1, bits * BLOCK_SIZE // 16)[vector.magnitudes != 0]
    return CompressedArray("<f4", array.shape, bits, seed, vector.magnitudes.tobytes(), codes.tobytes())


def decompress_array(array: CompressedArray) -> NDArray[Any]:
    """Invert `compress_array`, with the same read-only result on every machine."""
    if array.bits == UNCOMPRESSED_BITS:
        return np.frombuffer(array.data, array.dtype).reshape(array.shape)
    size, words = math.prod(array.shape), np.frombuffer(array.data, np.uint16)
    if array.bits == BFLOAT_BITS:
        values = unpack_bfloat16(words)
    else:
        norms = np.frombuffer(array.norms, np.float32).reshape(count_blocks(size))
        codes = np.zeros((len(norms), array.bits * BLOCK_SIZE // 16), np.uint16)
        codes[norms != 0] = words.reshape(np.count_nonzero(norms), codes.shape[1])
        values = EncodedVector(array.bits, norms, codes.ravel()).decode(array.seed, array.seed + 1)
    values.flags.writeable = False
    return values[:size].reshape(array.shape)


def compress_rows(rows: RowValues, row_count: int) -> CompressedRows:
    """Return `rows`, which belong to a table of `row_count` rows."""
    indices = pack_indices(rows.indices, row_count, len(rows.indices))
    return CompressedRows(row_count, rows.width, indices, pack_bfloat16(rows.values).tobytes())


def decompress_rows(rows: CompressedRows) -> RowValues:
    """Invert `compress_rows`."""
    values = unpack_bfloat16(np.frombuffer(rows.values, np.uint16)).reshape(-1, rows.width)
    return RowValues(parse_indices(rows.indices, rows.row_count, len(values)), values)


def expand_table(rows: CompressedRows) -> Floats:
    """Return the flat table that has `rows`, and zeros elsewhere."""
    return decompress_rows(rows).write_to(allocate_table(rows.row_count * rows.width))
