"""Operations on blocks of `BLOCK_SIZE` values. They define the format, which `compiled_kernels` accelerates.

A quantized value is the odd integer `sum(+-2**plane for plane in range(bits))`. A code is the mask of the
negative terms of 16 values; codes are ordered by block, then plane, then position. Decoding transforms only
integers below 2**24, so it is exact with every BLAS.
"""

import math
from functools import reduce
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fallowmere.codec.layout import BLOCK_SIZE, MAX_CONTRIBUTORS

Floats = NDArray[np.float32]
Codes = NDArray[np.uint16]

MAX_TERM = (2**31 - 1) // MAX_CONTRIBUTORS
"""The largest magnitude that one payload adds to an int32 total."""

STEPS = (math.nan, 1.596, 0.9957, 0.586, 0.3352, 0.1881, 0.1041, 0.0569, 0.0308)
"""The spacing of the uniform quantizer with the least squared error on N(0, 1), by bits."""

_SIDE = math.isqrt(BLOCK_SIZE)
_HADAMARD = reduce(np.kron, [np.array([[1, 1], [1, -1]], np.float32)] * (_SIDE.bit_length() - 1))


def generate_sign_words(seed: np.uint64, positions: Any) -> Any:
    """Return the words of the SplitMix64 stream of `seed` at the uint64 `positions`."""
    words = seed + (positions + np.uint64(1)) * np.uint64(0x9E3779B97F4A7C15)
    words = (words ^ (words >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    words = (words ^ (words >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return words ^ (words >> np.uint64(31))


def encode_blocks(
    values: Floats, bits: int, shared_seed: int, seed: int, norms: Floats, codes: Codes
) -> None:
    """Rotate and quantize `values`, padded with zeros, into `codes` and each block's decoded norm."""
    blocks = np.zeros((len(norms), BLOCK_SIZE), np.float32)
    blocks.ravel()[: len(values)] = values
    max_code = 2**bits - 1
    with np.errstate(all="ignore"):
        blocks = _transform(_flip_signs(_transform(_flip_signs(blocks, shared_seed)), seed))
        energies = np.vecdot(blocks, blocks)
        steps = np.where(energies > 0, STEPS[bits] * np.sqrt(energies / BLOCK_SIZE), 1)
        masks = (2 ** (bits - 1) - blocks / steps[:, None]).clip(0, max_code).astype(np.uint8)
        levels = max_code - 2 * masks.astype(np.float32)
        ratios = np.where(energies == 0, 0, energies / np.vecdot(blocks, levels))
        norms[:] = ratios * np.sqrt(np.vecdot(levels, levels)) / BLOCK_SIZE
    planes = masks[:, None] & (1 << np.arange(bits, dtype=np.uint8))[:, None]
    codes[:] = np.packbits(planes, bitorder="little").view(np.uint16)


def decode_blocks(
    norms: Floats, codes: Codes, bits: int, shared_seed: int, seed: int, values: Floats
) -> None:
    """Invert `encode_blocks`, padding included."""
    blocks, lengths = _decode_codes(codes, bits, seed, 0)
    scales = (norms / lengths / _SIDE).astype(np.float32)
    np.multiply(
        _flip_signs(_transform(blocks), shared_seed), scales[:, None], out=values.reshape(blocks.shape)
    )


def accumulate_blocks(
    norms: Floats,
    codes: Codes,
    bits: int,
    seeds: NDArray[np.uint64],
    factor: float,
    totals: NDArray[np.int32],
    start: int,
    stop: int,
) -> None:
    """Decode into the shared rotation, multiply by `factor`, round, limit to `MAX_TERM`, and add.

    `norms`, `codes` and `seeds` have one row for each payload. Only the blocks `start` to `stop` of `totals`
    change, so calls with disjoint ranges can run at the same time.
    """
    code_count = bits * BLOCK_SIZE // 16
    for index, seed in enumerate(seeds):
        blocks, lengths = _decode_codes(
            codes[index, start * code_count : stop * code_count], bits, seed, start
        )
        blocks *= (np.float64(factor) * norms[index, start:stop] / lengths).astype(np.float32)[:, None]
        terms = np.rint(blocks.clip(-MAX_TERM, MAX_TERM, out=blocks), out=blocks)
        totals[start * BLOCK_SIZE : stop * BLOCK_SIZE] += terms.astype(np.int32).ravel()


def restore_blocks(totals: NDArray[np.int32], shared_seed: int, unit: float, values: Floats) -> None:
    """Write `totals` times `unit` to `values`, with the shared rotation inverted."""
    values[:] = _flip_signs(_transform(totals.astype(np.float64)), shared_seed).ravel() * (unit / _SIDE)


def accumulate_values(values: Floats, factor: float, totals: NDArray[np.int64]) -> None:
    """Multiply `values` by `factor`, round, and add to `totals`."""
    totals += np.rint(values * np.float64(factor)).astype(np.int64)


def compute_norm(values: Floats) -> float:
    """Return the Euclidean norm, summed in float64."""
    return math.sqrt(np.square(values, dtype=np.float64).sum())


def _transform(values: NDArray[Any]) -> NDArray[Any]:
    """Return the unnormalized Walsh-Hadamard transform of each block, as a Kronecker product."""
    blocks: NDArray[Any] = _HADAMARD @ values.reshape(-1, _SIDE, _SIDE) @ _HADAMARD
    return blocks.reshape(-1, BLOCK_SIZE)


def _flip_signs(blocks: NDArray[Any], seed: int, first_block: int = 0) -> NDArray[Any]:
    positions = first_block * BLOCK_SIZE // 64 + np.arange(blocks.size // 64, dtype=np.uint64)
    flags = np.unpackbits(generate_sign_words(np.uint64(seed), positions).view(np.uint8), bitorder="little")
    flipped: NDArray[Any] = blocks * (1 - 2 * flags.view(np.int8)).reshape(blocks.shape)
    return flipped


def _decode_codes(codes: Codes, bits: int, seed: int, first_block: int) -> tuple[Floats, NDArray[np.float64]]:
    """Return the unscaled blocks in the shared rotation, and their norms."""
    planes = np.unpackbits(codes.view(np.uint8), bitorder="little").reshape(-1, bits, BLOCK_SIZE)
    masks = reduce(lambda high, low: high + high + low, planes.swapaxes(0, 1)[::-1])
    levels = 2**bits - 1 - 2 * masks.astype(np.float32)
    # A quarter of a block has an energy below 2**24, which float32 holds exactly.
    quarters = levels.reshape(-1, 4, BLOCK_SIZE // 4)
    energies = np.vecdot(quarters, quarters).sum(axis=1, dtype=np.float64)
    return _flip_signs(_transform(levels), seed, first_block), np.sqrt(BLOCK_SIZE * energies)
