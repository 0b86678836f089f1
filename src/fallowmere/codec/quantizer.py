"""Unbiased quantization of one vector: EDEN (Vargaftik et al., 2022) after a shared rotation.

Each block is rotated by `shared_seed`, rotated again by `seed`, and rounded to a uniform grid. The
block's decoded norm is chosen so that the expectation over `seed` is the input.
"""

import math
import sys
from dataclasses import dataclass
from types import ModuleType

import numpy as np

from fallowmere.codec import kernels
from fallowmere.codec.kernels import Codes, Floats
from fallowmere.codec.layout import (
    BFLOAT_BITS,
    BLOCK_SIZE,
    MAX_QUANTIZED_BITS,
    UNCOMPRESSED_BITS,
    count_blocks,
)
from fallowmere.hashing import Buffer, compute_digest
from fallowmere.row_values import pack_bfloat16, unpack_bfloat16

COMPILED_KERNELS_MODULE = "fallowmere.codec.compiled_kernels"
# Norms are stored as bfloat16, whose relative rounding error is at most 2**-8.
_ROUNDING_MARGIN = 1 + 2**-7


def derive_seed(*parts: int | str) -> int:
    """Return a 63-bit seed that is a hash of `parts`."""
    return int(compute_digest(repr(parts).encode())[:16], 16) >> 1


def get_kernels() -> ModuleType:
    """Return the compiled kernels if this process has imported them, and otherwise the NumPy ones."""
    return sys.modules.get(COMPILED_KERNELS_MODULE, kernels)


def compute_norm(values: Floats) -> float:
    """Return the Euclidean norm, summed in float64 in a fixed order, unlike the norm of BLAS."""
    return float(get_kernels().compute_norm(values))


@dataclass(frozen=True)
class EncodedVector:
    """A vector as it is sent. The norm of `magnitudes` is the norm of the decoded vector.

    Quantized, `magnitudes` holds the norm of each block and `codes` the bit planes. Otherwise,
    `magnitudes` holds the values and `codes` is None.
    """

    bits: int
    magnitudes: Floats
    codes: Codes | None = None

    def clip(self, norm: float, norm_limit: float) -> "EncodedVector":
        """Scale this vector, whose norm is `norm`, so that it is within `norm_limit` after rounding."""
        if norm * (1 if self.bits == UNCOMPRESSED_BITS else _ROUNDING_MARGIN) <= norm_limit:
            return self
        factor = np.float64(norm_limit / (norm * _ROUNDING_MARGIN))
        return EncodedVector(self.bits, (self.magnitudes * factor).astype(np.float32), self.codes)

    def decode(self, shared_seed: int, seed: int) -> Floats:
        """Invert `encode_vector`. A quantized vector is padded to whole blocks."""
        if self.codes is None:
            return self.magnitudes
        values = np.empty(len(self.magnitudes) * BLOCK_SIZE, np.float32)
        get_kernels().decode_blocks(self.magnitudes, self.codes, self.bits, shared_seed, seed, values)
        return values

    def to_buffers(self) -> list[Buffer]:
        """Return the parts of the upload format."""
        if self.bits == UNCOMPRESSED_BITS:
            return [self.magnitudes.data]
        magnitudes = np.zeros(2 * math.ceil(len(self.magnitudes) / 2), np.uint16)
        magnitudes[: len(self.magnitudes)] = pack_bfloat16(self.magnitudes)
        return [magnitudes.data] if self.codes is None else [magnitudes.data, self.codes.data]


def encode_vector(values: Floats, bits: int, shared_seed: int, seed: int) -> EncodedVector:
    """Return `values` at `bits` bits each. A non-finite value makes its magnitude so."""
    if bits > MAX_QUANTIZED_BITS:
        return EncodedVector(bits, values)
    block_count = count_blocks(len(values))
    norms = np.empty(block_count, np.float32)
    codes = np.empty(block_count * BLOCK_SIZE * bits // 16, np.uint16)
    get_kernels().encode_blocks(values, bits, shared_seed, seed, norms, codes)
    return EncodedVector(bits, norms, codes)


def parse_vector(buffer: memoryview, size: int, bits: int) -> EncodedVector:
    """Invert `EncodedVector.to_buffers` for a vector of `size` values."""
    if bits == UNCOMPRESSED_BITS:
        return EncodedVector(bits, np.frombuffer(buffer, np.float32))
    if bits == BFLOAT_BITS:
        return EncodedVector(bits, unpack_bfloat16(np.frombuffer(buffer, np.uint16, size)))
    block_count = count_blocks(size)
    norms = unpack_bfloat16(np.frombuffer(buffer, np.uint16, block_count))
    return EncodedVector(bits, norms, np.frombuffer(buffer, np.uint16, offset=4 * math.ceil(block_count / 2)))
