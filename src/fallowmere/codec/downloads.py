"""Lossy compression of the arrays that banks download (journal/download-compression.md)."""

import math
import zlib
from typing import Any, cast

import msgspec
import numpy as np
from numpy.typing import NDArray

from fallowmere.codec.kernels import Floats
from fallowmere.codec.layout import BFLOAT_BITS, BLOCK_SIZE, UNCOMPRESSED_BITS, count_blocks
from fallowmere.codec.quantizer import EncodedVector, encode_vector
from fallowmere.codec.row_indices import pack_indices, parse_indices
from fallowmere.row_values import (
    RowValues,
    allocate_table,
    find_nonzero_rows,
    pack_bfloat16,
    read_rows,
    unpack_bfloat16,
)

# A table with more nonzero values is rounded to multiples of this share of their root mean square.
_MAX_FINE_TABLE_SIZE, _COARSE_STEP = 2**16, 0.25
_MAX_FINE_LEVEL = 2**15 - 1
_DEFLATED_BFLOAT = "deflated bfloat16"


class CompressedArray(msgspec.Struct, frozen=True, array_like=True):
    """A whole array. If quantized, it has a float32 norm for each block, but no codes for zero blocks.

    An array of uint32, such as a vocabulary, has ascending runs. It is stored as deflated differences.
    """

    dtype: str
    shape: tuple[int, ...]
    bits: int
    seed: int
    norms: bytes
    data: bytes  # Until it is serialized, this may be a view of the array, which saves a copy.


class CompressedRows(msgspec.Struct, frozen=True, array_like=True):
    """Some rows of a table, in bfloat16. Views of format version 2 have no deflated `values`."""

    row_count: int
    width: int
    indices: bytes
    values: bytes
    is_deflated: bool = False


class GridTable(msgspec.Struct, frozen=True, array_like=True):
    """A whole table: the gaps between its nonzero rows, and their values as multiples of `step`."""

    size: int
    width: int
    step: float
    gaps: bytes
    levels: bytes


def compress_array(array: NDArray[Any], bits: int, seed: int) -> CompressedArray:
    """Return `array` at `bits` bits a value. `UNCOMPRESSED_BITS` keeps any dtype as it is."""
    if array.dtype == np.uint32:
        data = _deflate_words(np.diff(array.ravel(), prepend=np.uint32(0)))
        return CompressedArray(array.dtype.str, array.shape, UNCOMPRESSED_BITS, 0, b"", data)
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


def compress_view_array(array: NDArray[Any], bits: int, seed: int) -> CompressedArray:
    """Like `compress_array`, with the same values in a third fewer bytes if they are bfloat16."""
    compressed = compress_array(array, bits, seed)
    if compressed.bits != BFLOAT_BITS:
        return compressed
    data = _deflate_bfloat16(np.frombuffer(compressed.data, np.uint16))
    return msgspec.structs.replace(compressed, dtype=_DEFLATED_BFLOAT, data=data)


def decompress_array(array: CompressedArray) -> NDArray[Any]:
    """Invert `compress_array`, with the same result on every machine."""
    if array.dtype == "<u4":
        return _inflate_words(array.data).cumsum(dtype=np.uint32).reshape(array.shape)
    if array.bits == UNCOMPRESSED_BITS:
        return np.frombuffer(array.data, array.dtype).reshape(array.shape)
    is_deflated, size = array.dtype == _DEFLATED_BFLOAT, math.prod(array.shape)
    words = _inflate_bfloat16(array.data) if is_deflated else np.frombuffer(array.data, np.uint16)
    if array.bits == BFLOAT_BITS:
        values = unpack_bfloat16(words)
    else:
        norms = np.frombuffer(array.norms, np.float32).reshape(count_blocks(size))
        codes = np.zeros((len(norms), array.bits * BLOCK_SIZE // 16), np.uint16)
        codes[norms != 0] = words.reshape(np.count_nonzero(norms), codes.shape[1])
        values = EncodedVector(array.bits, norms, codes.ravel()).decode(array.seed, array.seed + 1)
    values.flags.writeable = False
    return values[:size].reshape(array.shape)


def compress_rows(rows: RowValues, row_count: int, is_deflated: bool = False) -> CompressedRows:
    """Return `rows`, which belong to a table of `row_count` rows."""
    indices = pack_indices(rows.indices, row_count, len(rows.indices))
    words = pack_bfloat16(rows.values).ravel()
    values = _deflate_bfloat16(words) if is_deflated else words.tobytes()
    return CompressedRows(row_count, rows.width, indices, values, is_deflated)


def decompress_rows(rows: CompressedRows) -> RowValues:
    """Invert `compress_rows`."""
    words = _inflate_bfloat16(rows.values) if rows.is_deflated else np.frombuffer(rows.values, np.uint16)
    values = unpack_bfloat16(words).reshape(-1, rows.width)
    return RowValues(parse_indices(rows.indices, rows.row_count, len(values)), values)


def compress_table(table: Floats, width: int) -> GridTable:
    """Return the flat `table` of a model. A large one takes about 4 bits a nonzero value."""
    rows = read_rows(table, find_nonzero_rows(table, width), width)
    values = rows.values.astype(np.float64).ravel()
    if len(values) > _MAX_FINE_TABLE_SIZE:
        step = _choose_coarse_step(values)
    else:
        step = float(np.abs(values).max(initial=0)) / _MAX_FINE_LEVEL
    levels = np.rint(values / step).astype(np.int32)
    gaps = _deflate_words(np.diff(rows.indices, prepend=0))
    return GridTable(len(table), width, step, gaps, _deflate_words(levels << 1 ^ levels >> 31))


def _choose_coarse_step(values: NDArray[np.float64]) -> float:
    """Return the step of a large table. One that is on such a grid already keeps it, and so its values.

    Rounding raises the root mean square, so a new step would enlarge the table each time that it is stored.
    """
    step = _COARSE_STEP * math.sqrt(np.square(values).mean())
    smallest = float(np.abs(values[values != 0]).min())
    if step / 2 < smallest < 2 * step and np.abs(values / smallest - np.rint(values / smallest)).max() < 1e-3:
        return smallest
    return step


def decompress_table(table: GridTable) -> Floats:
    """Invert `compress_table`."""
    codes = _inflate_words(table.levels).view(np.int32).reshape(-1, table.width)
    values = ((codes >> 1 ^ -(codes & 1)) * table.step).astype(np.float32)
    return RowValues(_inflate_words(table.gaps).cumsum(dtype=np.intp), values).write_to(
        allocate_table(table.size)
    )


def _deflate_bfloat16(words: NDArray[np.uint16]) -> bytes:
    """Return the Huffman code of the exponents, and then one byte with the mantissa and the sign of each."""
    compressor = zlib.compressobj(strategy=zlib.Z_HUFFMAN_ONLY)
    rotated = words << 1 | words >> 15
    exponents = compressor.compress((rotated >> 8).astype(np.uint8).tobytes()) + compressor.flush()
    return exponents + rotated.astype(np.uint8).tobytes()


def _inflate_bfloat16(data: bytes) -> NDArray[np.uint16]:
    decompressor = zlib.decompressobj()
    exponents = np.frombuffer(decompressor.decompress(data), np.uint8).astype(np.uint16)
    rotated = exponents << 8 | np.frombuffer(decompressor.unused_data, np.uint8)
    return np.asarray(rotated >> 1 | rotated << 15, np.uint16)


def _deflate_words(words: NDArray[np.integer]) -> bytes:
    """Entropy-code uint32 values, one plane of bytes after the other."""
    compressor = zlib.compressobj(strategy=zlib.Z_RLE)
    planes = words.astype(np.uint32).view(np.uint8).reshape(-1, 4).T
    return compressor.compress(planes.tobytes()) + compressor.flush()


def _inflate_words(data: bytes) -> NDArray[np.uint32]:
    return np.frombuffer(zlib.decompress(data), np.uint8).reshape(4, -1).T.ravel().view(np.uint32)
