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
from typing import NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.problem import Matrix, Vector
from fallowmere.data.rows import Rows
from fallowmere.models.dimensions import Dimensions

Indices: TypeAlias = NDArray[np.intp]

FIRST_GAIN, LATER_GAIN = 1.5, 0.6
TAIL_LOGIT = 7.0  # See `Dimensions.compresses_tail`.
DIRECT_SCALE = 0.3
KNOT_LIMIT, KNOT_SCALE = (
    3.2,
    1.5,
)  # The ramps end at these values, and are about equally wide up to the scale.


class Activations(NamedTuple):
    """What the backward pass needs from the forward pass."""

    values: list[Matrix]  # The inputs, then each layer's output, each followed by a row of ones.
    slopes: list[Matrix]  # The derivative of the activation function in each layer.

    @property
    def features(self) -> Matrix:
        """The encoder's output and a row of ones."""
        return self.values[-1]


def compact_indices(indices: Indices, fixed_count: int = 0) -> tuple[Indices, Indices]:
    """Return the distinct values of `indices` in order, and the rank among them of each of `indices`.

    The first `fixed_count` rows always count as present, so they keep their indices.
    """
    row_count = max(int(indices.max(initial=0)) + 1, fixed_count)
    is_active = np.zeros(row_count, np.bool_)
    is_active[:fixed_count] = is_active[indices] = True
    active = np.flatnonzero(is_active)
    ranks = np.empty(row_count, np.int32)
    ranks[active] = np.arange(len(active))
    return active, ranks[indices].astype(np.intp)


def _activate(inputs: Matrix, outputs: Matrix) -> Matrix:
    """Write `a(inputs)` to `outputs`, and return the derivative."""
    slopes = np.square(inputs)
    slopes += 1
    np.divide(0.25, slopes, out=slopes)
    gates = np.sqrt(slopes)
    gates *= inputs
    slopes *= gates
    slopes *= 4
    gates += 0.5
    slopes += gates
    np.multiply(inputs, gates, out=outputs)
    return slopes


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
    def encoder_size(self) -> int:
        """The number of parameters in the dense layers."""
        return sum(map(math.prod, self.layer_shapes))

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

    def unpack_layers(self, encoder: Vector) -> list[Matrix]:
        """Return views of the dense layers of `encoder`."""
        layers, start = [], 0
        for shape in self.layer_shapes:
            layers.append(encoder[start : start + math.prod(shape)].reshape(shape))
            start += layers[-1].size
        return layers

    def initialize_encoder(self, rng: np.random.Generator) -> Vector:
        """Return normal weights of variance gain^2 / input width, and zeros for ramps and biases."""
        encoder = np.zeros(self.encoder_size, np.float32)
        for depth, layer in enumerate(self.unpack_layers(encoder)):
            weights = layer[: -1 if depth else self.embedded_inputs.stop]
            weights[:] = rng.normal(
                0, (LATER_GAIN if depth else FIRST_GAIN) / math.sqrt(len(weights)), weights.shape
            )
        return encoder

    def get_embedding_indices(self, rows: Rows) -> Indices:
        """Return the table row of each value of `categorical_inputs`, as [column, row]."""
        return (rows.categorical.T[self.categorical_inputs] % self.dimensions.embedding_rows).astype(
            np.intp, order="C"
        )

    def get_head_indices(self, rows: Rows) -> Indices:
        """Return the head row of each row's segment. Row 0 is the shared one."""
        return (1 + rows.segment % self.dimensions.segment_rows).astype(np.intp)

    def run_forward(
        self, encoder: Vector, embedding: Vector, numeric: Matrix, embedding_indices: Indices
    ) -> Activations:
        """Run the encoder on one batch. `numeric` is [row count, numeric_width]."""
        activations = Activations([self._create_inputs(embedding, numeric, embedding_indices)], [])
        layers = self.unpack_layers(encoder)
        for layer in layers:
            width = layer.shape[1]
            direct_count = self.dimensions.direct_count if layer is layers[-1] else 0
            outputs = np.empty((width + direct_count + 1, len(numeric)), np.float32)
            outputs[width:-1], outputs[-1] = DIRECT_SCALE * activations.values[0][:direct_count], 1
            activations.slopes.append(_activate(layer.T @ activations.values[-1], outputs[:width]))
            activations.values.append(outputs)
        return activations

    def run_backward(
        self, encoder: Vector, activations: Activations, feature_gradient: Matrix
    ) -> tuple[Vector, Matrix]:
        """Return the gradients of `encoder` and of the embedded inputs. Overwrites `feature_gradient`."""
        encoder_gradient = np.empty_like(encoder)
        layers, layer_gradients = self.unpack_layers(encoder), self.unpack_layers(encoder_gradient)
        gradient = feature_gradient[: self.dimensions.hidden_widths[-1]]
        for depth in reversed(range(len(layers))):
            gradient *= activations.slopes[depth]
            np.matmul(activations.values[depth], gradient.T, out=layer_gradients[depth])
            gradient = layers[depth][slice(-1) if depth else self.embedded_inputs] @ gradient
        return encoder_gradient, gradient

    def sum_embedding_gradient(self, embedded_gradient: Matrix, indices: Indices, row_count: int) -> Matrix:
        """Return the gradient of a table of `row_count` rows as [width, row], given that of the lookups."""
        by_column = embedded_gradient.reshape(len(indices), self.dimensions.embedding_width, -1).swapaxes(
            0, 1
        )
        sums = [np.bincount(indices.ravel(), values.ravel(), row_count) for values in by_column]
        return np.array(sums, np.float32)

    def _create_inputs(self, embedding: Vector, numeric: Matrix, embedding_indices: Indices) -> Matrix:
        row_count, column_count, width = (
            len(numeric),
            self.embedded_inputs.start // 2,
            self.dimensions.embedding_width,
        )
        inputs = np.empty((self.layer_shapes[0][0], row_count), np.float32)
        inputs[: 2 * column_count] = numeric.T[self.numeric_inputs]
        embedded = embedding.reshape(-1, width).take(embedding_indices, axis=0)
        inputs[self.embedded_inputs].reshape(len(embedded), width, row_count)[:] = embedded.mT
        ramps = inputs[self.embedded_inputs.stop : -1].reshape(
            self.dimensions.knot_count, column_count, row_count
        )
        slopes, offsets = self.ramps
        np.multiply(inputs[:column_count], slopes[:, None, None], out=ramps)
        ramps -= offsets[:, None, None]
        ramps.clip(-0.5, 0.5, out=ramps)
        inputs[-1] = 1
        return inputs
