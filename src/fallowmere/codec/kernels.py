"""Operations on blocks of `BLOCK_SIZE` values. They define the format, which `compiled_kernels` accelerates.

A quantized value is the odd integer `sum(+-2**plane for plane in range(bits))`. A code is the mask of the
negative terms of 16 values; codes are ordered by block, then plane, then position. Both modules use
the same IEEE 754 operations in the same order, so they give the same bits on every machine.
"""

import math
from functools import reduce
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fallowmere.codec.layout import BLOCK_SIZE, MAX_CONTRIBUTORS

Floats = NDArray[np.float32]
Codes = NDArray[np.uint16]

# Sums of products use this many partial sums, which fixes their rounding.
LANES, NORM_LANES = 16, 256

MAX_TERM = (2**31 - 1) // MAX_CONTRIBUTORS
"""The largest magnitude that one payload adds to an int32 total."""

STEPS = (math.nan, 1.596, 0.9957, 0.586, 0.3352, 0.1881, 0.1041, 0.0569, 0.0308)
"""The spacing of the uniform quantizer with the least squared error on N(0, 1), by bits."""

# The transform of a block is the Kronecker product of this matrix with itself.
_HADAMARD = reduce(np.kron, [np.array([[1, 1], [1, -1]], np.float32)] * (BLOCK_SIZE.bit_length() // 2))


def generate_sign_words(seed: Any, positions: Any) -> Any:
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
    planes, levels = np.empty((len(norms), bits, BLOCK_SIZE), bool), np.zeros_like(blocks)
    with np.errstate(all="ignore"):
        blocks = _apply_hadamard(_flip_signs(_apply_hadamard(_flip_signs(blocks, shared_seed)), seed))
        energies = _compute_dots(blocks, blocks)
        half_steps = (STEPS[bits] / 2 * np.sqrt(energies / BLOCK_SIZE)).astype(np.float32)[:, None]
        for plane in reversed(range(bits)):
            planes[:, plane] = is_negative = blocks < levels * half_steps
            levels += 2**plane - is_negative * np.float32(2 ** (plane + 1))
        decoded_norms = energies / _compute_dots(blocks, levels) * np.sqrt(_compute_dots(levels, levels))
        norms[:] = np.where(energies == 0, 0, decoded_norms / BLOCK_SIZE)
    codes[:] = np.packbits(planes, bitorder="little").view(np.uint16)


def decode_blocks(
    norms: Floats, codes: Codes, bits: int, shared_seed: int, seed: int, values: Floats
) -> None:
    """Invert `encode_blocks`, padding included."""
    blocks, lengths = _decode_codes(codes, bits, seed, 0)
    scales = (norms / lengths / math.sqrt(BLOCK_SIZE)).astype(np.float32)
    np.multiply(
        _flip_signs(_apply_hadamard(blocks), shared_seed), scales[:, None], out=values.reshape(blocks.shape)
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
    blocks, lengths = _decode_codes(codes[:, start * code_count : stop * code_count], bits, seeds, start)
    blocks *= (np.float64(factor) * norms[:, start:stop].ravel() / lengths).astype(np.float32)[:, None]
    terms = np.rint(blocks.clip(-MAX_TERM, MAX_TERM, out=blocks), out=blocks).astype(np.int32)
    for term in terms.reshape(len(seeds), -1):
        totals[start * BLOCK_SIZE : stop * BLOCK_SIZE] += term


def restore_blocks(totals: NDArray[np.int32], shared_seed: int, unit: float, values: Floats) -> None:
    """Write `totals` times `unit` to `values`, with the shared rotation inverted."""
    blocks = _flip_signs(_apply_hadamard(totals.astype(np.float32).reshape(-1, BLOCK_SIZE)), shared_seed)
    np.multiply(blocks.ravel(), np.float32(unit / math.sqrt(BLOCK_SIZE)), out=values)


def accumulate_values(values: Floats, factor: float, totals: NDArray[np.int64]) -> None:
    """Multiply `values` by `factor`, round, and add to `totals`."""
    totals += np.rint(values * np.float64(factor)).astype(np.int64)


def compute_norm(values: Floats) -> float:
    """Return the Euclidean norm, summed in float64."""
    squares = np.zeros((len(values) // NORM_LANES + 1, NORM_LANES))
    np.square(values, out=squares.ravel()[: len(values)], dtype=np.float64)
    return math.sqrt(squares.sum(axis=0).cumsum()[-1])


def _compute_dots(left: Floats, right: Floats) -> NDArray[np.float64]:
    products = (left * right).reshape(-1, BLOCK_SIZE // (2 * LANES), 2, LANES)
    sums = (products[:, :, 0] + products[:, :, 1]).sum(axis=1)
    while sums.shape[1] > 1:
        sums = sums[:, ::2] + sums[:, 1::2]
    return np.asarray(sums[:, 0], np.float64)


def _apply_hadamard(blocks: Floats) -> Floats:
    """Return the unnormalized Walsh-Hadamard transform of each block. Overwrites `blocks`.

    Each pass combines neighbours and rotates the bits of the index, so that all passes are alike.
    """
    source, target, half = blocks.ravel(), np.empty(blocks.size, np.float32), blocks.size // 2
    for _ in range(BLOCK_SIZE.bit_length() - 1):
        np.add(source[::2], source[1::2], out=target[:half])
        np.subtract(source[::2], source[1::2], out=target[half:])
        source, target = target, source
    return np.ascontiguousarray(source.reshape(BLOCK_SIZE, -1).T)


def _flip_signs(blocks: Floats, seeds: int | NDArray[np.uint64], first_block: int = 0) -> Floats:
    """Multiply an equal share of `blocks` by the signs of each of `seeds`, from `first_block` on."""
    column = np.array(seeds, np.uint64).reshape(-1, 1)
    start = first_block * BLOCK_SIZE // 64
    positions = np.arange(start, start + blocks.size // (64 * len(column)), dtype=np.uint64)
    flags = np.unpackbits(generate_sign_words(column, positions).view(np.uint8), bitorder="little")
    flipped: NDArray[Any] = blocks * (1 - 2 * flags.view(np.int8)).reshape(blocks.shape)
    return flipped


def _decode_codes(
    codes: Codes, bits: int, seeds: int | NDArray[np.uint64], first_block: int
) -> tuple[Floats, NDArray[np.float64]]:
    """Return the unscaled blocks in the shared rotation, and their norms."""
    planes = np.unpackbits(codes.ravel().view(np.uint8), bitorder="little").reshape(-1, bits, BLOCK_SIZE)
    weights = (1 << np.arange(bits, dtype=np.uint8))[:, None]
    levels = 2**bits - 1 - np.float32(2) * (planes * weights).sum(axis=1, dtype=np.uint8)
    # BLAS may reorder a sum, which is exact for integers below 2**24. Only an 8-bit energy can exceed that.
    energies = _compute_dots(levels, levels) if bits == 8 else np.vecdot(levels, levels).astype(np.float64)
    blocks = _HADAMARD @ levels.reshape(-1, *_HADAMARD.shape) @ _HADAMARD
    return _flip_signs(blocks.reshape(levels.shape), seeds, first_block), np.sqrt(BLOCK_SIZE * energies)
