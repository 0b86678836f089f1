"""The derivatives of the fraud model's two losses on a fixed sequence of minibatches.

    g = sum over noisy rows of coefficient * weight * cross_entropy + RIDGE / 2 * |active head rows|^2
    f = sum over trusted rows of coefficient * cross_entropy

The noisy and the trusted rows of a batch go through the encoder together, and all encoder terms share
one backward pass, so the three directions cost about as much as one gradient.
"""

from dataclasses import dataclass

import numpy as np

from fallowmere.bilevel.problem import (
    AUXILIARY,
    EMBEDDING,
    ENCODER,
    HEAD,
    HYPERGRADIENT,
    OFFSETS,
    WEIGHTING,
    ActiveRows,
    Arrays,
    Matrix,
    Mixture,
    Support,
    Vector,
)
from fallowmere.data.rows import Rows
from fallowmere.models.fraud.linear import GroupedLinear, create_membership
from fallowmere.models.fraud.network import Activations, Network
from fallowmere.models.fraud.weights import ExampleWeights, get_weighting_indices
from fallowmere.models.indices import compact_indices
from fallowmere.models.logistic import apply_sigmoid
from fallowmere.models.stratified import BatchLayout

RIDGE = 1e-3


@dataclass(frozen=True)
class _Forward:
    """The forward pass over a range of rows."""

    rows: slice
    activations: Activations
    head: GroupedLinear
    probabilities: Vector
    residuals: Vector  # The derivative of the cross-entropy with respect to the logit.


class FraudSample:
    """Implements `fallowmere.bilevel.problem.Sample`. `rows` holds the batches one after another."""

    def __init__(self, network: Network, rows: Rows, layout: BatchLayout) -> None:
        self._network, self._rows, self._layout = network, rows, layout
        embedding_rows, self._embedding_indices = compact_indices(network.get_embedding_indices(rows))
        head_rows, self._head_indices = compact_indices(network.get_head_indices(rows), 1)
        weighting_rows, self._weighting_indices = compact_indices(get_weighting_indices(rows), 2)
        head = ActiveRows(head_rows, network.head_width)
        self.support = Support(
            {
                EMBEDDING: ActiveRows(embedding_rows, network.dimensions.embedding_width),
                WEIGHTING: ActiveRows(weighting_rows, network.head_width),
                OFFSETS: ActiveRows(weighting_rows, 1),
                HEAD: head,
                AUXILIARY: head,
            }
        )

    def compute_directions(self, point: Arrays, batch_index: int, mixture: Mixture = HYPERGRADIENT) -> Arrays:
        """Return the direction of each block; see `Sample.compute_directions`."""
        count, coefficients = self._layout.train_count, self._layout.coefficients
        forward = self._run_forward(point, batch_index, 0, len(coefficients))
        weights = self._compute_weights(point, forward)
        train_head, probabilities = forward.head[:count], forward.probabilities[:count]
        # The derivative of each logit along v, so that v . grad_y g = sum(train_gradient * tangents).
        tangents = train_head.apply(point[AUXILIARY])
        residuals = coefficients * forward.residuals
        train_gradient, trusted_gradient = residuals[:count] * weights.values, residuals[count:]
        curvature = coefficients[:count] * weights.values * probabilities * (1 - probabilities) * tangents

        along_head = np.concatenate(
            [
                mixture.train * train_gradient - mixture.indirect * curvature,
                mixture.trusted * trusted_gradient,
            ]
        )
        along_auxiliary = np.float32(-mixture.indirect) * train_gradient
        encoder_terms = (point[HEAD], along_head), (point[AUXILIARY], along_auxiliary)
        encoder_gradient, embedded_gradient = self._run_backward(forward, *encoder_terms)
        embedded_gradient[:, count:] *= mixture.trusted_embedding_share
        auxiliary_gradient = np.concatenate([curvature, -trusted_gradient])
        return {
            ENCODER: encoder_gradient,
            EMBEDDING: self._accumulate_embedding_gradient(point, forward, embedded_gradient),
            **weights.compute_gradients(-residuals[:count] * tangents),
            HEAD: train_head.compute_coefficient_gradient(train_gradient) + RIDGE * point[HEAD],
            AUXILIARY: forward.head.compute_coefficient_gradient(auxiliary_gradient)
            + RIDGE * point[AUXILIARY],
        }

    def compute_train_gradient(self, point: Arrays, batch_index: int) -> Arrays:
        """Return the gradient of `g` for the scored blocks."""
        count = self._layout.train_count
        forward = self._run_forward(point, batch_index, 0, count)
        coefficients = self._layout.coefficients[:count] * self._compute_weights(point, forward).values
        gradient = self._compute_gradient(point, forward, coefficients)
        gradient[HEAD] += RIDGE * point[HEAD]
        return gradient

    def compute_trusted_gradient(self, point: Arrays, batch_index: int) -> Arrays:
        """Return the gradient of `f` for the scored blocks."""
        count, coefficients = self._layout.train_count, self._layout.coefficients
        forward = self._run_forward(point, batch_index, count, len(coefficients))
        return self._compute_gradient(point, forward, coefficients[count:])

    def _run_forward(self, point: Arrays, batch_index: int, start: int, end: int) -> _Forward:
        batch_start = batch_index * len(self._layout.coefficients)
        rows = slice(batch_start + start, batch_start + end)
        activations = self._network.run_forward(
            point[ENCODER],
            point[EMBEDDING],
            self._rows.numeric[rows],
            self._embedding_indices[:, rows],
            has_backward_pass=True,
        )
        group_count = len(point[HEAD]) // self._network.head_width
        membership = create_membership(group_count, 0, self._head_indices[rows], self._network.head_scales)
        head = GroupedLinear(activations.features, membership)
        probabilities = apply_sigmoid(head.apply(point[HEAD]))
        return _Forward(rows, activations, head, probabilities, probabilities - self._rows.label[rows])

    def _compute_weights(self, point: Arrays, forward: _Forward) -> ExampleWeights:
        count = self._layout.train_count
        groups = self._weighting_indices[forward.rows][:count]
        return ExampleWeights(point, forward.head.features[:, :count], groups)

    def _compute_gradient(self, point: Arrays, forward: _Forward, coefficients: Vector) -> Arrays:
        logit_gradient = coefficients * forward.residuals
        encoder_gradient, embedded_gradient = self._run_backward(forward, (point[HEAD], logit_gradient))
        return {
            ENCODER: encoder_gradient,
            EMBEDDING: self._accumulate_embedding_gradient(point, forward, embedded_gradient),
            HEAD: forward.head.compute_coefficient_gradient(logit_gradient),
        }

    def _run_backward(self, forward: _Forward, *terms: tuple[Vector, Vector]) -> tuple[Vector, Matrix]:
        """Return `Network.run_backward` for a sum of terms (head coefficients, gradient of their logits)."""
        membership = forward.head.membership
        factors = [
            membership * np.pad(gradient, (0, membership.shape[1] - len(gradient))) for _, gradient in terms
        ]
        vectors = np.concatenate([coefficients for coefficients, _ in terms]).reshape(
            -1, self._network.head_width
        )
        return self._network.run_backward(forward.activations, vectors, np.vstack(factors))

    def _accumulate_embedding_gradient(self, point: Arrays, forward: _Forward, embedded: Matrix) -> Vector:
        indices = self._embedding_indices[:, forward.rows]
        row_count = len(point[EMBEDDING]) // self._network.dimensions.embedding_width
        return self._network.sum_embedding_gradient(embedded, indices, row_count).T.ravel()
