"""`codec.kernels` for large vectors, with each block in registers. No bounds checks, and no GIL.

Importing this module compiles it, or loads it from numba's on-disk cache. Nothing uses fast-math, so every
result is determined by IEEE 754 and is the same on every machine.
"""

import math
from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba
import numpy as np
from numba import types
from numpy.typing import NDArray

from fallowmere.codec import simd
from fallowmere.codec.kernels import LANES, MAX_TERM, NORM_LANES, STEPS, Codes, Floats, generate_sign_words
from fallowmere.codec.layout import BLOCK_SIZE
from fallowmere.codec.simd import ROWS
from fallowmere.kernel_cache import compile_cached

_Block = Any  # A pointer to `ROWS` vectors.
_Function = TypeVar("_Function", bound=Callable[..., Any])

_FLOATS_IN = types.Array(types.float32, 1, "C", readonly=True)
_CODES_IN = types.Array(types.uint16, 1, "C", readonly=True)
_FLOATS_OUT = types.float32[::1]


def _compile_kernel(*argument_types: object) -> Callable[[_Function], _Function]:
    """Compile an entry point for `argument_types` now, or without them a helper when it is first called."""
    if argument_types:
        return lambda function: compile_cached(function, argument_types)
    return cast(Callable[[_Function], _Function], numba.njit(no_cpython_wrapper=True, error_model="numpy"))


_generate_sign_words = _compile_kernel()(generate_sign_words)


@_compile_kernel()
def _flip_signs(block: _Block, seed: int, block_index: int) -> None:
    for word_index in range(ROWS // 4):
        word = _generate_sign_words(np.uint64(seed), np.uint64(block_index * (ROWS // 4) + word_index))
        for part in range(4):
            row = 4 * word_index + part
            block[row] = simd.negate_lanes(block[row], word >> np.uint64(LANES * part))


@_compile_kernel()
def _combine_rows(block: _Block, row: int, stride: int) -> None:
    """Apply the 4-point Walsh-Hadamard transform to four rows that are `stride` apart."""
    first, second, third, fourth = row, row + stride, row + 2 * stride, row + 3 * stride
    low_sum, low_difference = block[first] + block[second], block[first] - block[second]
    high_sum, high_difference = block[third] + block[fourth], block[third] - block[fourth]
    block[first], block[second] = low_sum + high_sum, low_difference + high_difference
    block[third], block[fourth] = low_sum - high_sum, low_difference - high_difference


@_compile_kernel()
def _apply_hadamard(block: _Block, array: NDArray[Any], block_index: int) -> None:
    """Apply the unnormalized Walsh-Hadamard transform: within rows, then in three passes across them.

    Meanwhile prefetch the block after `block_index` of `array`, so that memory and arithmetic overlap.
    """
    for group in range(0, ROWS, 4):
        for row in range(group, group + 4):
            simd.prefetch_row(array, (block_index + 1) * ROWS + row)
            block[row] = simd.transform_lanes(block[row])
        _combine_rows(block, group, 1)
    for index in range(ROWS // 4):
        _combine_rows(block, index // 4 * 16 + index % 4, 4)
    for row in range(ROWS // 4):
        _combine_rows(block, row, 16)


@_compile_kernel()
def _compute_dot(left: _Block, right: _Block) -> float:
    total = simd.broadcast_value(0.0)
    for row in range(0, ROWS, 2):
        total += left[row] * right[row] + left[row + 1] * right[row + 1]
    return float(simd.sum_lanes(total))


@_compile_kernel()
def _quantize_block(block: _Block, bits: int, block_index: int, codes: Codes, levels: _Block) -> float:
    """Write the codes of `block` by binary search, and return the decoded norm that is unbiased."""
    energy = _compute_dot(block, block)
    half_step = STEPS[bits] / 2 * math.sqrt(energy / BLOCK_SIZE)
    for row in range(ROWS):
        levels[row] = simd.broadcast_value(0.0)
    for plane in range(bits - 1, -1, -1):
        step, weight = simd.broadcast_value(half_step), simd.broadcast_value(float(1 << plane))
        for row in range(ROWS):
            mask = simd.find_negative_lanes(block[row] - levels[row] * step)
            codes[np.uint64((block_index * bits + plane) * ROWS + row)] = mask
            levels[row] += simd.negate_lanes(weight, mask)
    if energy == 0:
        return 0.0
    return energy / _compute_dot(block, levels) * math.sqrt(_compute_dot(levels, levels))


@_compile_kernel()
def _decode_block(
    codes: Codes, bits: int, seed: int, block_index: int, block: _Block, output: NDArray[Any]
) -> float:
    """Decode into the shared rotation, exactly, and return the norm of `block`. Prefetches `output`."""
    for row in range(ROWS):
        block[row] = simd.negate_lanes(
            simd.broadcast_value(1.0), codes[np.uint64(block_index * bits * ROWS + row)]
        )
    for plane in range(1, bits):
        weight = simd.broadcast_value(float(1 << plane))
        for row in range(ROWS):
            block[row] += simd.negate_lanes(
                weight, codes[np.uint64((block_index * bits + plane) * ROWS + row)]
            )
    energy = BLOCK_SIZE if bits == 1 else _compute_dot(block, block)
    _apply_hadamard(block, output, block_index)
    _flip_signs(block, seed, block_index)
    return math.sqrt(BLOCK_SIZE * energy)


@_compile_kernel()
def _restore_block(block: _Block, seed: int, block_index: int, factor: float, values: Floats) -> None:
    """Invert the shared rotation, multiply by `factor`, and write to `values`."""
    _apply_hadamard(block, values, block_index)
    _flip_signs(block, seed, block_index)
    scale = simd.broadcast_value(factor / math.sqrt(BLOCK_SIZE))
    for row in range(ROWS):
        simd.store_row(values, block_index * ROWS + row, block[row] * scale)


@_compile_kernel(_FLOATS_IN, types.int64, types.uint64, types.uint64, _FLOATS_OUT, types.uint16[::1])
def encode_blocks(
    values: Floats, bits: int, shared_seed: int, seed: int, norms: Floats, codes: Codes
) -> None:
    """Rotate and quantize `values`, padded with zeros, into `codes` and each block's decoded norm."""
    block, levels = simd.allocate_block(), simd.allocate_block()
    full_count = len(values) // BLOCK_SIZE
    tail = np.empty(BLOCK_SIZE, np.float32)
    for index in range(BLOCK_SIZE):
        source_index = full_count * BLOCK_SIZE + index
        tail[index] = values[source_index] if source_index < len(values) else 0
    for block_index in range(len(norms)):
        for row in range(ROWS):
            if block_index < full_count:
                block[row] = simd.load_row(values, block_index * ROWS + row)
            else:
                block[row] = simd.load_row(tail, row)
        for rotation_seed in (shared_seed, seed):
            _flip_signs(block, rotation_seed, block_index)
            _apply_hadamard(block, values, block_index)
        norms[block_index] = _quantize_block(block, bits, block_index, codes, levels) / BLOCK_SIZE


@_compile_kernel(_FLOATS_IN, _CODES_IN, types.int64, types.uint64, types.uint64, _FLOATS_OUT)
def decode_blocks(
    norms: Floats, codes: Codes, bits: int, shared_seed: int, seed: int, values: Floats
) -> None:
    """Invert `encode_blocks`, padding included."""
    block = simd.allocate_block()
    for block_index in range(len(norms)):
        factor = norms[block_index] / _decode_block(codes, bits, seed, block_index, block, values)
        _restore_block(block, shared_seed, block_index, factor, values)


@_compile_kernel(
    types.float32[:, ::1],
    types.uint16[:, ::1],
    types.int64,
    types.uint64[::1],
    types.float64,
    types.int32[::1],
    types.int64,
    types.int64,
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

    `norms`, `codes` and `seeds` have one row for each payload. All payloads share one pass over the blocks
    `start` to `stop` of `totals`, so calls with disjoint ranges can run at the same time.
    """
    block = simd.allocate_block()
    bound = simd.broadcast_value(float(MAX_TERM))
    for block_index in range(start, stop):
        for index in range(len(seeds)):
            if norms[index, block_index] != 0:
                norm = _decode_block(codes[index], bits, seeds[index], block_index, block, totals)
                scale = simd.broadcast_value(factor * norms[index, block_index] / norm)
                for row in range(ROWS):
                    simd.add_to_integer_row(
                        totals, block_index * ROWS + row, simd.clamp_lanes(block[row] * scale, bound)
                    )


@_compile_kernel(types.Array(types.int32, 1, "C", readonly=True), types.uint64, types.float64, _FLOATS_OUT)
def restore_blocks(totals: NDArray[np.int32], shared_seed: int, unit: float, values: Floats) -> None:
    """Write `totals` times `unit` to `values`, with the shared rotation inverted."""
    block = simd.allocate_block()
    for block_index in range(len(totals) // BLOCK_SIZE):
        for row in range(ROWS):
            simd.prefetch_row(totals, (block_index + 1) * ROWS + row)
            block[row] = simd.load_integer_row(totals, block_index * ROWS + row)
        _restore_block(block, shared_seed, block_index, unit, values)


@_compile_kernel(_FLOATS_IN, types.float64, types.int64[::1])
def accumulate_values(values: Floats, factor: float, totals: NDArray[np.int64]) -> None:
    """Multiply `values` by `factor`, round, and add to `totals`."""
    for index in range(len(values)):
        totals[index] += np.int64(np.rint(values[index] * factor))


@_compile_kernel(_FLOATS_IN)
def compute_norm(values: Floats) -> float:
    """Return the Euclidean norm, summed in float64 in a fixed order, unlike the norm of BLAS."""
    sums = np.zeros(NORM_LANES)
    for start in range(0, len(values), len(sums)):
        part = values[start : start + len(sums)]
        for index in range(len(part)):
            sums[index] += np.float64(part[index]) * part[index]
    total = 0.0
    for index in range(len(sums)):
        total += sums[index]
    return math.sqrt(total)
