"""The fraud model's architecture, and the forward and backward passes of its encoder.

    inputs   = [numeric, table[id_1 mod rows], ..., table[id_C mod rows], ramps of the numeric values]
    features = [a(... a(inputs W_1 + b_1) ... W_L + b_L), DIRECT_SCALE * numeric values]
    a(x)     = x (1 + x / sqrt(1 + x^2)) / 2
    logit    = (s_0 * head[0] + s_1 * head[1 + segment mod segment_rows]) . [features, 1]
               + sum over c of effects[id_c mod rows]

A ramp rises linearly from -1/2 to 1/2 around its knot: the piecewise-linear encoding of Gorishniy et al.
(2022). Activations are [unit, row], so that every elementwise operation runs over contiguous memory.
"""

import math
from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from msgspec import UNSET, structs

from fallowmere.bilevel.problem import Matrix, Vector
from fallowmere.data.rows import Rows
from fallowmere.models.dimensions import Dimensions
from fallowmere.models.fraud.initialization import initialize_first_layer, initialize_later_layer
from fallowmere.models.indices import Indices as Indices
from fallowmere.models.kernels.dense import (
    DenseKernels,
    PackedLayers,
    Trace,
    UnitMap,
    create_unit_map,
    load_kernels,
    run_forward,
)
from fallowmere.models.kernels.quantization import quantize_layers
from fallowmere.models.kernels.table_sums import sum_by_index

FIRST_GAIN, LATER_GAIN, LARGE_LATER_GAIN = 1.5, 0.6, 1.0
TAIL_LOGIT = 7.0  # See `Dimensions.compresses_tail`.
DIRECT_SCALE = 0.3
KNOT_LIMIT, KNOT_SCALE = (
    3.2,
    1.5,
)  # The ramps end at these values, and are about equally wide up to the scale.


class Activations(NamedTuple):
    """The result of the forward pass, and what the backward pass needs from it."""

    features: Matrix  # The encoder's output and a row of ones.
    kernels: DenseKernels
    layers: list[Matrix]
    trace: Trace | None


@dataclass(frozen=True)
class Network:
    """The network for `numeric_width` values and null indicators, and `categorical_count` ids."""

    numeric_width: int
    categorical_count: int
    dimensions: Dimensions

    @cached_property
    def numeric_inputs(self) -> Indices | slice:
        """The values and null indicators of `Rows.numeric` that the network reads."""
        if not (columns := self.dimensions.columns):
            return slice(None)
        return np.add.outer([0, self.numeric_width // 2], np.array(columns.numeric, np.intp)).ravel()

    @cached_property
    def categorical_inputs(self) -> Indices:
        """The categorical columns that it reads."""
        columns = self.dimensions.columns
        return np.array(columns.categorical if columns else range(self.categorical_count), np.intp)

    @cached_property
    def embedded_inputs(self) -> slice:
        """The first layer's inputs that come from the embedding table."""
        columns = self.dimensions.columns
        start = 2 * len(columns.numeric) if columns else self.numeric_width
        return slice(start, start + len(self.categorical_inputs) * self.dimensions.embedding_width)

    @cached_property
    def ramps(self) -> tuple[Vector, Vector]:
        """Each ramp's slope and offset. Ramps get wider toward the tails."""
        count = self.dimensions.knot_count
        edges = KNOT_SCALE * np.sinh(
            np.linspace(-1, 1, count + 1, dtype=np.float32) * math.asinh(KNOT_LIMIT / KNOT_SCALE)
        )
        slopes = 1 / np.diff(edges)
        return slopes, slopes * (edges[:-1] + edges[1:]) / 2

    @cached_property
    def layer_shapes(self) -> list[tuple[int, int]]:
        """The shape of each dense layer: a row for each input, then the bias."""
        input_width = self.embedded_inputs.stop + self.dimensions.knot_count * (
            self.embedded_inputs.start // 2
        )
        return [
            (inputs + 1, outputs)
            for inputs, outputs in pairwise((input_width, *self.dimensions.hidden_widths))
        ]

    @property
    def member_count(self) -> int:
        """The number of members; see `fallowmere.models.fraud.members`."""
        return self.dimensions.member_count or 1

    @cached_property
    def member(self) -> "Network":
        """The network of one member."""
        widths = tuple(width // self.member_count for width in self.dimensions.hidden_widths)
        dimensions = structs.replace(self.dimensions, hidden_widths=widths, member_count=UNSET)
        return Network(self.numeric_width, self.categorical_count, dimensions)

    @cached_property
    def matrix_shapes(self) -> list[tuple[int, int]]:
        """The shape of each matrix that an encoder stores: the layers of one member after another."""
        return self.member.layer_shapes * self.member_count

    @property
    def encoder_size(self) -> int:
        """The number of parameters in the dense layers."""
        return sum(map(math.prod, self.matrix_shapes))

    @property
    def head_width(self) -> int:
        """The length of one row of the head: a coefficient for each feature, then a bias."""
        return self.dimensions.hidden_widths[-1] + self.dimensions.direct_count + 1

    @cached_property
    def head_scales(self) -> Vector:
        """The factors of the shared head row and of a segment's, which the ridge penalty shrinks more.

        They make the curvature of the inner problem, and so its step size, independent of the width.
        """
        return np.array([8, 4], np.float32) / np.float32(math.sqrt(self.head_width - 1))

    def unpack_matrices(self, encoder: Vector) -> list[Matrix]:
        """Return views of the `matrix_shapes` of `encoder`."""
        matrices, start = [], 0
        for shape in self.matrix_shapes:
            matrices.append(encoder[start : start + math.prod(shape)].reshape(shape))
            start += matrices[-1].size
        return matrices

    def unpack_layers(self, encoder: Vector) -> list[Matrix]:
        """Return the dense layers: views of `encoder`, or with several members block-diagonal copies."""
        matrices = self.unpack_matrices(encoder)
        if self.member_count == 1:
            return matrices
        layers = [np.zeros(shape, encoder.dtype) for shape in self.layer_shapes]
        for position, matrix in enumerate(matrices):
            index, depth = divmod(position, len(layers))
            start, width = index * (len(matrix) - 1) if depth else 0, matrix.shape[1]
            columns = layers[depth][:, index * width : (index + 1) * width]
            columns[start : start + len(matrix) - 1], columns[-1] = matrix[:-1], matrix[-1]
        return layers

    def initialize_encoder(self, rng: np.random.Generator) -> Vector:
        """Return normal weights of variance gain^2 / input width, and zeros for ramps and biases.

        With `Dimensions.has_column_units`, see `fallowmere.models.fraud.initialization` instead.
        """
        encoder = np.zeros(self.encoder_size, np.float32)
        later_gain = LARGE_LATER_GAIN if self.dimensions.is_large else LATER_GAIN
        for position, layer in enumerate(self.unpack_matrices(encoder)):
            depth = position % len(self.layer_shapes)
            if not self.dimensions.has_column_units:
                weights = layer[: -1 if depth else self.embedded_inputs.stop]
                weights[:] = rng.normal(
                    0, (later_gain if depth else FIRST_GAIN) / math.sqrt(len(weights)), weights.shape
                )
            elif depth:
                initialize_later_layer(layer, rng)
            else:
                initialize_first_layer(layer, self.embedded_inputs.start // 2, self.embedded_inputs.stop, rng)
        return encoder

    def get_embedding_indices(self, rows: Rows) -> Indices:
        """Return the table row of each value of `categorical_inputs`, as [column, row]."""
        return (rows.categorical.T[self.categorical_inputs] % self.dimensions.embedding_rows).astype(
            np.intp, order="C"
        )

    def get_head_indices(self, rows: Rows) -> Indices:
        """Return the head row of each row's segment. Row 0 is the shared one."""
        return (1 + rows.segment % self.dimensions.segment_rows).astype(np.intp)

    def pack_layers(self, encoder: Vector, is_exact: bool = True) -> PackedLayers:
        """Return `encoder` in a form with which `run_forward` has less to do, and ignores its `is_exact`."""
        return self._load_kernels(is_exact).pack_layers(self.unpack_layers(encoder), self._input_map)

    def quantize_layers(
        self, encoder: Vector, embedding: Vector, numeric: Matrix, embedding_indices: Indices
    ) -> PackedLayers:
        """Like `pack_layers`, for the fastest and least precise forward pass over rows like these."""
        sample = self._gather_values(embedding, numeric, embedding_indices)
        return quantize_layers(self.unpack_layers(encoder), self._input_map, sample)

    def run_forward(
        self,
        encoder: Vector | PackedLayers,
        embedding: Vector,
        numeric: Matrix,
        embedding_indices: Indices,
        *,
        is_exact: bool = True,
        has_backward_pass: bool = False,
    ) -> Activations:
        """Run the encoder on one batch. `numeric` is [row count, numeric_width].

        Unless `is_exact`, some processors round the operands to bfloat16, for a relative error of 0.5%.
        """
        kernels, direct_count = self._load_kernels(is_exact), self.dimensions.direct_count
        layers = []
        if not isinstance(encoder, PackedLayers):
            layers = self.unpack_layers(kernels.round_weights(encoder) if has_backward_pass else encoder)
            encoder = kernels.pack_layers(layers, self._input_map)
        values = self._gather_values(embedding, numeric, embedding_indices)
        features, trace = run_forward(encoder, values, direct_count + 1, has_backward_pass)
        np.multiply(values[:direct_count], DIRECT_SCALE, out=features[-1 - direct_count : -1])
        features[-1] = 1
        return Activations(features, kernels, layers, trace)

    def run_backward(
        self, activations: Activations, vectors: Matrix, factors: Matrix
    ) -> tuple[Vector, Matrix]:
        """Return the encoder's and the embedded inputs' gradient. The features' is `vectors' factors`."""
        assert self.member_count == 1, "each member has its own backward pass"
        assert activations.trace is not None, "run_forward needs has_backward_pass"
        gradient = np.empty(self.encoder_size, np.float32)
        return gradient, activations.kernels.run_backward(
            activations.layers,
            activations.trace,
            (vectors, factors),
            self.unpack_layers(gradient),
            self.embedded_inputs,
        )

    def sum_embedding_gradient(self, embedded_gradient: Matrix, indices: Indices, row_count: int) -> Matrix:
        """Return the gradient of a table of `row_count` rows as [width, row], given that of the lookups."""
        return sum_by_index(embedded_gradient, indices, self.dimensions.embedding_width, row_count)

    def _load_kernels(self, is_exact: bool) -> DenseKernels:
        # Without numeric inputs, the activations of two rows can differ by less than the spacing of bfloat16.
        return load_kernels(is_exact or not self.embedded_inputs.start)

    @cached_property
    def _input_map(self) -> UnitMap:
        """Turns the result of `_gather_values` into the first layer's inputs."""
        columns, plain_count = range(self.embedded_inputs.start // 2), self.embedded_inputs.stop
        ramps = [(slope, -offset, 0.5) for slope, offset in zip(*self.ramps, strict=True) for _ in columns]
        units = [*range(plain_count), *list(columns) * self.dimensions.knot_count]
        return create_unit_map(units, [(1, 0, math.inf)] * plain_count + ramps)

    def _gather_values(self, embedding: Vector, numeric: Matrix, embedding_indices: Indices) -> Matrix:
        """Return the inputs without the ramps."""
        values, width = (
            np.empty((self.embedded_inputs.stop, len(numeric)), np.float32),
            self.dimensions.embedding_width,
        )
        values[: self.embedded_inputs.start] = numeric.T[self.numeric_inputs]
        embedded = embedding.reshape(-1, width).take(embedding_indices, axis=0)
        values[self.embedded_inputs].reshape(len(embedded), width, len(numeric))[:] = embedded.mT
        return values
