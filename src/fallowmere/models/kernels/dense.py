"""The forward and backward passes of dense layers, each in one kernel (journal/bank-computation.md).

A plain matrix is float32 as [unit, row]. An operand is padded with zeros to whole blocks of units and whole
tiles of rows. Each of its 32-bit lanes holds one float32, or two bfloat16 that a product adds up:

    by unit    [tile, pack of units, row of the tile]    for a product that sums over the units
    by row     [unit, pack of rows]                      for a product that sums over the rows
    weights    [block of outputs, pack of inputs, output of the block]

Operands exist for a few tiles at a time. Only the arguments of the activations are kept for all rows.
"""

import math
from collections.abc import Callable, Sequence
from functools import cache, lru_cache
from itertools import accumulate, pairwise
from typing import Literal, NamedTuple, TypeAlias, get_args

import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.problem import Matrix, Vector
from fallowmere.models.kernels.loader import load_kernel
from fallowmere.models.kernels.target import (
    ALIGNMENT_PADDING,
    BACKWARD_ROW_COUNT,
    MAX_BLOCK_SIZE,
    Target,
    detect_target,
)

_KernelName: TypeAlias = Literal["weight_packing", "forward_pass", "backward_pass"]
_BACKWARD_OPERAND_COUNT = 5


class UnitMap(NamedTuple):
    """Unit i of an operand is `clip(scales[i] * source[units[i]] + shifts[i], -limits[i], limits[i])`.

    Attributes:
        source_count: The least number of units of the source.
        units, coefficients: Padded with units that are 0. The scale, the shift and the limit form a row.
    """

    unit_count: int
    source_count: int
    units: NDArray[np.int64]
    coefficients: Matrix


class Geometry(NamedTuple):
    """Where the kernels find a sequence of matrices, each of which reads the previous one's outputs.

    Attributes:
        widths: The padded number of inputs, and of each matrix's outputs. `width_array` has the same.
        weight_starts, unit_starts: The first lane and the first output of each matrix, then their totals.
        spans: For each block of outputs, the first pack of inputs that it reads, and their number.
    """

    widths: list[int]
    width_array: NDArray[np.int64]
    weight_starts: list[int]
    unit_starts: list[int]
    spans: NDArray[np.int64]


class PackedLayers(NamedTuple):
    """Layers in the form that `target` reads. The first reads `unit_map`, and the last has `width` outputs.

    Only the layers of `fallowmere.models.kernels.quantization` have `scales`.
    """

    target: Target
    geometry: Geometry
    unit_map: UnitMap
    width: int
    weights: Vector
    biases: Vector
    scales: Matrix | None = None


class Trace(NamedTuple):
    """What a backward pass needs: the inputs, and the activations' `arguments` as [tile, unit, lane]."""

    source: Matrix
    unit_map: UnitMap
    geometry: Geometry
    arguments: Vector


def create_unit_map(units: Sequence[int], coefficients: Sequence[Sequence[float]]) -> UnitMap:
    """Return the map with these `units` and their `coefficients`."""
    padding = -len(units) % MAX_BLOCK_SIZE
    return UnitMap(
        len(units),
        1 + max(units, default=-1),
        np.array([*units, *[0] * padding], np.int64),
        np.array([*coefficients, *[(0, 0, 0)] * padding], np.float32),
    )


@cache
def _create_identity_map(count: int) -> UnitMap:
    return create_unit_map(range(count), [(1, 0, math.inf)] * count)


@cache
def _create_dither(size: int) -> NDArray[np.uint32]:
    return np.random.default_rng(0).integers(1 << 16, size=size, dtype=np.uint32)


@lru_cache(maxsize=64)
def create_geometry(shapes: tuple[tuple[int, ...], ...], block_size: int, pack_size: int) -> Geometry:
    """Return the geometry of matrices whose `shapes` are [inputs, outputs]. No caller may modify it."""
    for (_, width), (input_count, _) in pairwise(shapes):
        if width != input_count:
            raise ValueError(f"weights for {input_count} inputs do not match {width} units")
    widths = [count + -count % block_size for count in (shapes[0][0], *(width for _, width in shapes))]
    sizes = [depth * width // pack_size for depth, width in pairwise(widths)]
    spans = [(0, depth // pack_size) for depth, width in pairwise(widths) for _ in range(width // block_size)]
    return Geometry(
        widths,
        np.array(widths, np.int64),
        list(accumulate(sizes, initial=0)),
        list(accumulate(widths[1:], initial=0)),
        np.array(spans, np.int64).reshape(-1, 2),
    )


def _allocate(size: int) -> Vector:
    """Return an uninitialized `AlignedArray`."""
    return np.empty(size + ALIGNMENT_PADDING, np.float32)


class DenseKernels:
    """The passes for one `Target`. A layer is a matrix with a row for each input, then the bias."""

    def __init__(self, target: Target) -> None:
        self._target = target

    def compile_all(self, has_backward_pass: bool) -> None:
        """Compile now what would otherwise be compiled at first use."""
        for name in get_args(_KernelName)[: None if has_backward_pass else 2]:
            self._get_kernel(name)

    def round_weights(self, weights: Vector) -> Vector:
        """Return `weights` in the precision of an operand, rounded without bias by a fixed dither.

        A view's weights are bfloat16, so rounding to the nearest would undo most of a local step.
        """
        if not self._target.uses_bfloat16:
            return weights
        words = weights.view(np.uint32) + _create_dither(weights.size)
        words &= np.uint32(0xFFFF0000)
        return np.asarray(words.view(np.float32))

    def pack_layers(self, layers: Sequence[Matrix], unit_map: UnitMap | None = None) -> PackedLayers:
        """Return `layers`, whose inputs are by default the source's units, for any calls of `run_forward`."""
        unit_map = unit_map or _create_identity_map(len(layers[0]) - 1)
        if unit_map.unit_count != len(layers[0]) - 1:
            raise ValueError(
                f"weights for {len(layers[0]) - 1} inputs do not match {unit_map.unit_count} units"
            )
        geometry, weights = self._pack_weights([layer[:-1] for layer in layers])
        biases = np.zeros(geometry.unit_starts[-1], np.float32)
        for layer, start in zip(layers, geometry.unit_starts, strict=False):
            biases[start : start + layer.shape[1]] = layer[-1]
            # Only a layer with zeros in two corners can be block-diagonal.
            if layer[:-1].size and not (layer[0, -1] or layer[-2, 0]):
                spans, found = geometry.spans.copy(), self._find_spans(layer[:-1])
                spans[start // self._target.block_size :][: len(found)] = found
                geometry = geometry._replace(spans=spans)
        return PackedLayers(self._target, geometry, unit_map, layers[-1].shape[1], weights, biases)

    def run_backward(
        self,
        layers: Sequence[Matrix],
        trace: Trace,
        output_gradient: tuple[Matrix, Matrix],
        layer_gradients: Sequence[Matrix],
        input_units: slice,
    ) -> Matrix:
        """Write `layer_gradients`, and return the gradient of `input_units` of the first layer.

        With `output_gradient = (vectors, factors)`, the gradient of the last output is `vectors' factors`.
        """
        matrices = [output_gradient[0][:, : layers[-1].shape[1]], *(layer[:-1].T for layer in layers[::-1])]
        matrices[-1] = matrices[-1][:, input_units]
        geometry, weights = self._pack_weights(matrices)
        factor_map = _create_identity_map(len(matrices[0]))
        factors = _check_source(output_gradient[1], factor_map)
        widths, row_count = trace.geometry.widths, trace.source.shape[1]
        if factors.shape[1] != row_count or geometry.widths[1:-1] != widths[:0:-1]:
            raise ValueError(f"output_gradient does not match the forward pass of {row_count} rows")
        shapes = [(1 + depth, self._target.pad_tile(width)) for depth, width in pairwise(widths)][::-1]
        scratch_stride = self._target.pad_tile(max(*geometry.widths, widths[0])) * BACKWARD_ROW_COUNT
        scratch_stride //= self._target.pack_size
        scratch = _allocate(_BACKWARD_OPERAND_COUNT * scratch_stride)
        # The last two operands are read beyond their widths, where subnormal numbers would be slow.
        scratch[-2 * scratch_stride - ALIGNMENT_PADDING :] = 0
        gradients = np.zeros(sum(map(math.prod, shapes)) + ALIGNMENT_PADDING, np.float32)
        plain = np.empty((geometry.widths[-1], row_count), np.float32)
        self._get_kernel("backward_pass")(
            factors,
            factor_map.units,
            factor_map.coefficients,
            trace.source,
            trace.unit_map.units,
            trace.unit_map.coefficients,
            widths[0],
            row_count,
            len(layers),
            geometry.width_array,
            weights,
            trace.arguments,
            trace.geometry.unit_starts[-1],
            scratch,
            scratch_stride,
            gradients,
            plain,
        )
        start = -gradients.ctypes.data // gradients.itemsize % ALIGNMENT_PADDING
        for result, shape in zip(layer_gradients[::-1], shapes, strict=True):
            padded = gradients[start : (start := start + math.prod(shape))].reshape(shape)
            result[-1], result[:-1] = padded[0, : result.shape[1]], padded[1 : len(result), : result.shape[1]]
        return plain[: matrices[-1].shape[1]]

    def _pack_weights(self, matrices: Sequence[Matrix]) -> tuple[Geometry, Vector]:
        target, pack_matrix = self._target, self._get_kernel("weight_packing")
        geometry = create_geometry(
            tuple(matrix.shape for matrix in matrices), target.block_size, target.pack_size
        )
        # The kernel writes two blocks at a time, so it may overrun a matrix by one block.
        weights = np.empty(geometry.weight_starts[-1] + max(geometry.widths) * target.block_size, np.float32)
        for matrix, depth, start in zip(matrices, geometry.widths, geometry.weight_starts, strict=False):
            pack_matrix(np.ascontiguousarray(matrix, np.float32), *matrix.shape, depth, weights, start)
        return geometry, weights

    def _find_spans(self, weights: Matrix) -> NDArray[np.int64]:
        """Return `Geometry.spans` without the packs of zeros at both ends."""
        size, starts = self._target.pack_size, np.arange(0, weights.shape[1], self._target.block_size)
        is_read = np.logical_or.reduceat(np.ascontiguousarray(weights.T != 0), starts)
        first = is_read.argmax(axis=1) // size
        last = (len(weights) - 1 - is_read[:, ::-1].argmax(axis=1)) // size
        return np.column_stack([first, last + 1 - first])

    def _get_kernel(self, name: _KernelName) -> Callable[..., None]:
        return load_kernel("dense_code", name, self._target)


def run_forward(
    layers: PackedLayers, source: Matrix, extra_count: int = 0, has_trace: bool = False
) -> tuple[Matrix, Trace | None]:
    """Return the last layer's output for a plain `source`, with `extra_count` more uninitialized units."""
    geometry, target, unit_map, trace = layers.geometry, layers.target, layers.unit_map, None
    source = _check_source(source, unit_map)
    row_count, width = source.shape[1], layers.width + extra_count
    plain = np.empty((max(width, geometry.widths[-1]), row_count), np.float32)
    if has_trace:
        size = geometry.unit_starts[-1] * target.pad_tile(row_count) // target.pack_size
        trace = Trace(source, unit_map, geometry, _allocate(size))
    scratch_stride = max(geometry.widths) * target.tile_lane_count
    load_kernel("dense_code", "forward_pass", target)(
        source,
        unit_map.units,
        unit_map.coefficients,
        row_count,
        len(geometry.widths) - 1,
        geometry.width_array,
        layers.weights,
        layers.biases,
        layers.scales,
        geometry.spans,
        _allocate(2 * scratch_stride),
        scratch_stride,
        None if trace is None else trace.arguments,
        plain,
    )
    return plain[:width], trace


def _check_source(source: Matrix, unit_map: UnitMap) -> Matrix:
    """Return `source` as a kernel reads it."""
    if unit_map.source_count > len(source):
        raise ValueError(
            f"unit_map reads unit {unit_map.source_count - 1} of a source with {len(source)} units"
        )
    return np.ascontiguousarray(source, np.float32)


def load_kernels(is_exact: bool) -> DenseKernels:
    """Return the kernels for this machine; see `detect_target`."""
    return DenseKernels(detect_target(is_exact))
