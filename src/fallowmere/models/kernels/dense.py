"""The forward and backward passes of dense layers, with the activation function fused into the products.

A plain matrix is float32 as [unit, row]. An operand is padded with zeros to whole blocks of units and whole
tiles of rows. Each of its 32-bit lanes holds one float32, or two bfloat16 that a product adds up:

    by unit    [tile, pack of units, row of the tile]    for a product that sums over the units
    by row     [unit, pack of rows]                      for a product that sums over the rows
"""

import math
from collections.abc import Callable, Sequence
from functools import cache
from typing import Literal, NamedTuple, TypeAlias, get_args

import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.problem import Matrix, Vector
from fallowmere.models.kernels.loader import load_kernel
from fallowmere.models.kernels.target import ALIGNMENT_PADDING, MAX_BLOCK_SIZE, Target, detect_target

_KernelName: TypeAlias = Literal["packing", "forward_layer", "backward_layer", "row_products"]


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


class Operand(NamedTuple):
    """A matrix of `unit_count` units, padding included, in the layouts that its products need."""

    unit_count: int
    row_count: int
    by_unit: Vector | None
    by_row: Vector | None


class PackedLayer(NamedTuple):
    """A layer of `width` units for `run_forward`. Its `biases` are padded."""

    input_count: int
    width: int
    weights: Operand
    biases: Vector
    spans: NDArray[
        np.int64
    ]  # For each block of outputs, the first pack of inputs that it reads, and their number.


class LayerTrace(NamedTuple):
    """What a layer's backward pass needs: its inputs by row, and its activation's slopes by unit."""

    inputs: Operand
    slopes: Vector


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

    def pack(self, source: Matrix, unit_map: UnitMap | None = None, has_rows: bool = False) -> Operand:
        """Return the plain matrix `source`, or its image under `unit_map`, by unit and optionally by row."""
        source = np.ascontiguousarray(source, np.float32)
        if unit_map is None:
            unit_map = _create_identity_map(len(source))
        if unit_map.source_count > len(source):
            raise ValueError(
                f"unit_map reads unit {unit_map.source_count - 1} of a source with {len(source)} units"
            )
        operand = self._create_operand(self._pad_units(unit_map.unit_count), source.shape[1], True, has_rows)
        self._get_kernel("packing")(
            source, unit_map.units, unit_map.coefficients, *self._list_outputs(operand)
        )
        return operand

    def pack_layer(self, layer: Matrix) -> PackedLayer:
        """Return `layer` for any number of calls of `run_forward`."""
        biases = np.zeros(self._pad_units(layer.shape[1]), np.float32)
        biases[: layer.shape[1]] = layer[-1]
        return PackedLayer(
            len(layer) - 1, layer.shape[1], self.pack(layer[:-1]), biases, self._find_spans(layer[:-1])
        )

    def run_forward(
        self, layers: Sequence[Matrix | PackedLayer], inputs: Operand, extra_count: int
    ) -> tuple[Matrix, list[LayerTrace]]:
        """Return the last layer's output, followed by `extra_count` uninitialized units.

        If `inputs` is also by row, the second result is for `run_backward`. Otherwise it is empty.
        """
        has_trace, row_count, traces = inputs.by_row is not None, inputs.row_count, []
        packed_layers = [item if isinstance(item, PackedLayer) else self.pack_layer(item) for item in layers]
        width = packed_layers[-1].width
        plain = np.empty((max(width + extra_count, self._pad_units(width)), row_count), np.float32)
        for depth, layer in enumerate(packed_layers, 1):
            is_last, unit_count = depth == len(layers), len(layer.biases)
            outputs = self._create_operand(unit_count, row_count, not is_last, has_trace and not is_last)
            if has_trace:
                slopes = _allocate(unit_count * self._get_stride(row_count))
                traces.append(LayerTrace(inputs._replace(by_unit=None), slopes))
            self._get_kernel("forward_layer")(
                *self._list_factors(layer, inputs),
                *self._list_outputs(outputs),
                plain if is_last else None,
                layer.biases,
                layer.spans,
                slopes if has_trace else None,
            )
            inputs = outputs
        return plain[: width + extra_count], traces

    def run_backward(
        self,
        layers: Sequence[Matrix],
        traces: Sequence[LayerTrace],
        output_gradient: tuple[Matrix, Matrix],
        layer_gradients: Sequence[Matrix],
        input_units: slice,
    ) -> Matrix:
        """Write `layer_gradients`, and return the gradient of `input_units` of the first layer.

        With `output_gradient = (vectors, factors)`, the gradient of the last output is `vectors' factors`.
        """
        weights, gradient = output_gradient[0][:, : layers[-1].shape[1]], self.pack(output_gradient[1])
        row_count, run_layer = gradient.row_count, self._get_kernel("backward_layer")
        for layer, trace, result in reversed(list(zip(layers, traces, layer_gradients, strict=True))):
            if trace.inputs.row_count != row_count or weights.shape[1] != layer.shape[1]:
                raise ValueError(
                    f"output_gradient does not match the forward pass of {trace.inputs.row_count} rows"
                )
            outputs = self._create_operand(self._pad_units(layer.shape[1]), row_count, True, True)
            lane_sums = np.zeros((outputs.unit_count, self._target.lane_count), np.float32)
            run_layer(
                *self._list_factors(weights, gradient),
                *self._list_outputs(outputs),
                None,
                lane_sums,
                trace.slopes,
            )
            result[:-1] = self.multiply_rows(trace.inputs, outputs)[: len(layer) - 1, : layer.shape[1]]
            result[-1] = lane_sums[: layer.shape[1]].sum(axis=1)
            weights, gradient = layer[:-1].T, outputs
        weights = weights[:, input_units]
        outputs = self._create_operand(self._pad_units(weights.shape[1]), row_count, False, False)
        plain = np.empty((outputs.unit_count, row_count), np.float32)
        run_layer(*self._list_factors(weights, gradient), *self._list_outputs(outputs), plain, None, None)
        return plain[: weights.shape[1]]

    def multiply_rows(self, left: Operand, right: Operand) -> Matrix:
        """Return `left right'` for two operands by row, with their padding units."""
        product = np.empty((left.unit_count, right.unit_count), np.float32)
        self._get_kernel("row_products")(
            left.by_row,
            left.unit_count,
            right.by_row,
            right.unit_count,
            self._get_stride(left.row_count),
            product,
        )
        return product

    def _find_spans(self, weights: Matrix) -> NDArray[np.int64]:
        """Return `PackedLayer.spans`. Only a layer with zeros in two corners can be block-diagonal."""
        size, block_size = self._target.pack_size, self._target.block_size
        spans = np.zeros((self._pad_units(weights.shape[1]) // block_size, 2), np.int64)
        spans[:, 1] = self._pad_units(len(weights)) // size
        if weights.size and not (weights[0, -1] or weights[-1, 0]):
            is_read = np.logical_or.reduceat(
                np.ascontiguousarray(weights.T != 0), np.arange(0, weights.shape[1], block_size)
            )
            spans[:, 0] = is_read.argmax(axis=1) // size
            spans[:, 1] = (len(weights) - 1 - is_read[:, ::-1].argmax(axis=1)) // size + 1 - spans[:, 0]
        return spans

    def _get_kernel(self, name: _KernelName) -> Callable[..., None]:
        return load_kernel("dense_code", name, self._target)

    def _pad_units(self, count: int) -> int:
        return count + -count % self._target.block_size

    def _get_stride(self, row_count: int) -> int:
        """Return the number of 32-bit lanes that hold one unit."""
        return (row_count + -row_count % self._target.tile_size) // self._target.pack_size

    def _create_operand(self, unit_count: int, row_count: int, has_units: bool, has_rows: bool) -> Operand:
        size = unit_count * self._get_stride(row_count)
        return Operand(
            unit_count,
            row_count,
            _allocate(size) if has_units else None,
            _allocate(size) if has_rows else None,
        )

    def _list_factors(
        self, weights: Matrix | PackedLayer, inputs: Operand
    ) -> tuple[Vector | int | None, ...]:
        if isinstance(weights, PackedLayer):
            input_count, packed = weights.input_count, weights.weights
        else:
            input_count, packed = len(weights), self.pack(weights)
        if packed.unit_count != inputs.unit_count:
            raise ValueError(
                f"weights for {input_count} inputs do not match {inputs.unit_count} padded units"
            )
        return packed.by_unit, inputs.by_unit, inputs.unit_count

    def _list_outputs(self, operand: Operand) -> tuple[Vector | int | None, ...]:
        return (
            operand.row_count,
            operand.unit_count,
            operand.by_unit,
            operand.by_row,
            self._get_stride(operand.row_count),
        )


def load_kernels(is_exact: bool) -> DenseKernels:
    """Return the kernels for this machine; see `detect_target`."""
    return DenseKernels(detect_target(is_exact))
