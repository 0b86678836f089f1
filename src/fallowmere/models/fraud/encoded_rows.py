"""The forward and backward passes of the whole model over rows, with compact copies of the tables."""

from collections.abc import Mapping, Sequence
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np

from fallowmere.bilevel.problem import (
    EFFECTS,
    EMBEDDING,
    ENCODER,
    HEAD,
    Arrays,
    Matrix,
    Vector,
)
from fallowmere.data.rows import Rows
from fallowmere.models.fraud.linear import GroupedLinear, create_membership
from fallowmere.models.fraud.network import Activations, Network
from fallowmere.models.indices import Indices, compact_indices
from fallowmere.models.kernels.dense import PackedLayers
from fallowmere.models.kernels.table_sums import sum_by_index

DENSE_HEAD_ROWS = 12  # The shared row and those of the most frequent segments. The others form a table.
MAX_SHARED_EFFECT = 1.0
RANGE_ROW_COUNT = 512  # The rows from which `estimate_logits` takes the ranges of the activations.
CHUNK_ROW_COUNT = 2048  # Activations of this many rows stay in the processor's cache.


def list_chunks(row_count: int) -> list[slice]:
    """Return at least one slice, which together cover `row_count` rows."""
    return [slice(start, start + CHUNK_ROW_COUNT) for start in range(0, max(row_count, 1), CHUNK_ROW_COUNT)]


class Center(NamedTuple):
    """A bank's mean features, and the mean logit of the shared head."""

    features: Vector
    logit: float


class TreeTerm(NamedTuple):
    """The trees' logit of each row, and their share of a mixture's logit."""

    logits: Vector
    weight: float

    def mix_logits(self, logits: Vector, batch: slice | Indices = slice(None)) -> None:
        """Turn the network's `logits` of `batch`, which lack the EFFECTS, into the mixture's."""
        logits += np.float32(self.weight) * (self.logits[batch] - logits)


def scale_effects(effects: Vector, tree_weight: float) -> Vector:
    """Return the EFFECTS in a mixture. The trees know few category values, so a large effect stays large."""
    shared: Vector = effects.clip(-MAX_SHARED_EFFECT, MAX_SHARED_EFFECT)
    return effects - np.float32(tree_weight) * shared


class Outputs(NamedTuple):
    """The forward pass over a batch. `logits` are those of the shared head, whose rows are `coefficients`."""

    activations: Activations
    embedding_indices: Indices
    head: GroupedLinear
    coefficients: Vector
    logits: Vector

    @property
    def features(self) -> Matrix:
        """The centered features and a row of ones."""
        return self.head.features

    def skip_rows(self, count: int) -> "Outputs":
        """Return the outputs from row `count` on. They have no backward pass."""
        return self._replace(
            embedding_indices=self.embedding_indices[:, count:],
            head=self.head[count:],
            logits=self.logits[count:],
        )

    def get_correction_inputs(self, start: int) -> Matrix:
        """Return what CORRECTION multiplies from row `start` on: features and segment indicators."""
        return np.vstack([self.features[:-1, start:], self.head.membership[1:DENSE_HEAD_ROWS, start:] > 0])


class EncodedRows:
    """Rows, and compact copies of the table rows that they read. With `trees`, there is no backward pass.

    Scores are `is_exact`. Fits and gradients are not: see `Network.run_forward`.
    """

    def __init__(
        self,
        network: Network,
        rows: Rows,
        tables: Arrays,
        trees: TreeTerm | None = None,
        *,
        is_exact: bool = False,
    ) -> None:
        dimensions, self._is_exact = network.dimensions, is_exact
        self._network, self._numeric, self.labels = network, rows.numeric, rows.label
        categories, self._embedding_indices = compact_indices(network.get_embedding_indices(rows))
        head_rows, self._head_indices = compact_indices(network.get_head_indices(rows), DENSE_HEAD_ROWS)
        self.table_rows: Mapping[str, Indices] = {
            EMBEDDING: categories,
            EFFECTS: categories,
            HEAD: head_rows[DENSE_HEAD_ROWS:],
        }
        self._embedding = tables[EMBEDDING].reshape(dimensions.embedding_rows, -1).take(categories, axis=0)
        self._effects = (
            tables[EFFECTS].take(categories) if EFFECTS in tables else np.zeros(len(categories), np.float32)
        )
        self._head = tables[HEAD].reshape(-1, network.head_width).take(head_rows, axis=0)
        self._trees = trees
        if trees is not None:
            self._effects = scale_effects(self._effects, trees.weight)

    def compute_features(self, point: Arrays, batches: Sequence[slice]) -> tuple[Vector, Matrix]:
        """Return the logits and the features of `batches`, one after another."""
        layers = self._network.pack_layers(point[ENCODER], self._is_exact)
        ends = list(accumulate(len(self.labels[batch]) for batch in batches))
        results = np.empty((1 + self._network.head_width, ends[-1]), np.float32)
        for batch, (start, end) in zip(batches, pairwise([0, *ends]), strict=True):
            outputs = self.run_forward(point, batch, layers=layers)
            results[0, start:end], results[1:, start:end] = outputs.logits, outputs.features
        return results[0], results[1:]

    def estimate_logits(self, point: Arrays, coefficients: Vector) -> Vector:
        """Return the logits plus `coefficients . features`, precisely enough to rank the rows."""
        sample = slice(None, None, max(len(self.labels) // RANGE_ROW_COUNT, 1))
        layers = self._network.quantize_layers(
            point[ENCODER], self._embedding, self._numeric[sample], self._embedding_indices[:, sample]
        )
        head = point[HEAD].copy()
        head[: len(coefficients)] += coefficients / self._network.head_scales[0]
        chunks = list_chunks(len(self.labels))
        return np.concatenate(
            [self.run_forward({HEAD: head}, chunk, layers=layers).logits for chunk in chunks]
        )

    def run_forward(
        self,
        point: Arrays,
        batch: slice | Indices,
        center: Center | None = None,
        *,
        has_backward_pass: bool = False,
        layers: PackedLayers | None = None,
    ) -> Outputs:
        """Run the network on `batch`. `point` has the first values of HEAD and, without `layers`, ENCODER."""
        network, indices = self._network, np.ascontiguousarray(self._embedding_indices[:, batch])
        activations = network.run_forward(
            layers or point[ENCODER],
            self._embedding,
            self._numeric[batch],
            indices,
            is_exact=self._is_exact,
            has_backward_pass=has_backward_pass,
        )
        membership = create_membership(len(self._head), 0, self._head_indices[batch], network.head_scales)
        coefficients = self._head.flatten()
        dense = slice(DENSE_HEAD_ROWS * network.head_width)
        coefficients[dense] = point[HEAD][dense]
        head = GroupedLinear(activations.features, membership)
        logits = head.apply(coefficients)
        if self._trees is not None:
            self._trees.mix_logits(logits, batch)
        logits += self._effects.take(indices).sum(axis=0)
        if center is None:
            return Outputs(activations, indices, head, coefficients, logits)
        head.features[:-1] -= center.features[:, None]
        return Outputs(activations, indices, head, coefficients, logits - np.float32(center.logit))

    def run_backward(
        self,
        outputs: Outputs,
        center: Center,
        logit_gradient: Vector,
        feature_gradient: tuple[Matrix, Matrix],
    ) -> tuple[Vector, dict[str, Matrix]]:
        """Return the gradient of ENCODER, and that of each table's `table_rows` as [width, row].

        `feature_gradient` has the two factors of `Network.run_backward`.
        """
        network, indices, row_count = self._network, outputs.embedding_indices, len(self._embedding)
        encoder_gradient, embedded = network.run_backward(outputs.activations, *feature_gradient)
        head = outputs.head.compute_coefficient_gradient(logit_gradient).reshape(self._head.shape)[1:].T
        head[:-1] += center.features[:, None] * head[-1]  # The segments' rows read uncentered features.
        return encoder_gradient, {
            EMBEDDING: network.sum_embedding_gradient(embedded, indices, row_count),
            EFFECTS: sum_by_index(logit_gradient[None], indices, 1, row_count),
            HEAD: head,
        }
