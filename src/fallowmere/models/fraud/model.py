"""The built-in fraud model in its two sizes."""

import math
from dataclasses import dataclass, replace
from typing import Literal

import numpy as np

from fallowmere.bilevel.problem import (
    AUXILIARY,
    EMBEDDING,
    ENCODER,
    HEAD,
    HEAD_PRIOR,
    INITIAL_HEAD,
    OFFSETS,
    WEIGHTING,
    Arrays,
    Vector,
)
from fallowmere.data.bank import BankData
from fallowmere.data.rows import Rows
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError
from fallowmere.models.dimensions import Dimensions
from fallowmere.models.fraud.kernels import Matrix
from fallowmere.models.fraud.linear import GroupedLinear
from fallowmere.models.fraud.network import Network
from fallowmere.models.fraud.sample import FraudSample
from fallowmere.models.fraud.weights import WEIGHTING_ROWS, ExampleWeights, get_weighting_indices
from fallowmere.models.stratified import POSITIVE_SHARE, BatchLayout, StratifiedProblem, apply_sigmoid

FULL_ENCODER_SIZE = 5_000_000
FULL_HEAD_SIZE = 200_000
# Norms of a head's feature coefficients. A larger one learns faster, and overfits a small consortium sooner.
PRIOR_NORM, INITIAL_HEAD_NORM = 1.0, 2.0


@dataclass(frozen=True)
class FraudModel:
    """Implements `fallowmere.models.model.Model` and `fallowmere.models.stratified.Classifier`."""

    network: Network

    @property
    def dimensions(self) -> Dimensions:
        """The sizes that the schema does not determine."""
        network = self.network
        return Dimensions(
            embedding_rows=network.embedding_rows,
            embedding_width=network.embedding_width,
            knot_count=0,
            hidden_widths=network.hidden_widths,
            segment_rows=network.segment_rows,
        )

    @property
    def block_sizes(self) -> dict[str, int]:
        """The size of each block."""
        head_size = (1 + self.network.segment_rows) * self.network.head_width
        return {
            ENCODER: self.network.encoder_size,
            EMBEDDING: self.network.embedding_rows * self.network.embedding_width,
            WEIGHTING: WEIGHTING_ROWS * self.network.head_width,
            OFFSETS: WEIGHTING_ROWS,
            HEAD: head_size,
            AUXILIARY: head_size,
        }

    @property
    def encoder_shapes(self) -> list[tuple[int, int]]:
        """The shape of each dense layer, with its bias as the last row."""
        return [(input_width + 1, output_width) for input_width, output_width in self.network.layer_shapes]

    def initialize(self, rng: np.random.Generator) -> Arrays:
        """Return random dense layers and zeros elsewhere, so that an unseen category has no effect."""
        parameters = {name: np.zeros(size, np.float32) for name, size in self.block_sizes.items()}
        return parameters | {
            ENCODER: self.network.initialize_encoder(rng),
            HEAD_PRIOR: self._create_head(PRIOR_NORM),
            INITIAL_HEAD: self._create_head(INITIAL_HEAD_NORM),
        }

    def _create_head(self, norm: float) -> Vector:
        """Return a head at the batches' base rate in which features alternately raise and lower the logit."""
        feature_count = self.network.head_width - 1
        head = np.zeros(self.block_sizes[HEAD], np.float32)
        head[:feature_count] = np.resize([norm, -norm], feature_count) / math.sqrt(feature_count)
        return self.shift_logits(head, math.log(POSITIVE_SHARE / (1 - POSITIVE_SHARE)))

    def create_problem(self, bank: BankData) -> StratifiedProblem:
        """Return the bilevel problem on one bank's data."""
        return StratifiedProblem(self, bank)

    def score(self, parameters: Arrays, rows: Rows) -> Vector:
        """Return the fraud probability of each row."""
        return apply_sigmoid(self.compute_logits(parameters, rows))

    def compute_features(self, parameters: Arrays, rows: Rows) -> Matrix:
        """Return the encoder's output for `rows`, given full blocks."""
        self._check_sizes(parameters, rows)
        indices = self.network.get_embedding_indices(rows)
        return self.network.run_forward(
            parameters[ENCODER], parameters[EMBEDDING], rows.numeric, indices
        ).values[-1]

    def compute_logits(self, parameters: Arrays, rows: Rows) -> Vector:
        """Return the logit of each of `rows`, given full blocks."""
        features = self.compute_features(parameters, rows)
        head = GroupedLinear(features, self.network.get_head_indices(rows), self.network.head_scales)
        return head.apply(parameters[HEAD])

    def shift_logits(self, head: Vector, shift: float) -> Vector:
        """Return `head` with its shared bias raised so that every logit is greater by `shift`."""
        shifted = head.copy()
        shifted[self.network.head_width - 1] += shift / self.network.head_scales[0]
        return shifted

    def create_sample(self, rows: Rows, layout: BatchLayout) -> FraudSample:
        """Return the derivatives on `rows`, which holds the batches one after another."""
        return FraudSample(self.network, rows, layout)

    def compute_weights(self, parameters: Arrays, rows: Rows) -> Vector:
        """Return the learned weight of each training row, with mean 1 in each class of `rows`.

        `parameters` holds the full ENCODER, EMBEDDING, WEIGHTING and OFFSETS blocks.
        """
        features = self.compute_features(parameters, rows)
        return ExampleWeights(parameters, features, get_weighting_indices(rows)).values

    def _check_sizes(self, parameters: Arrays, rows: Rows) -> None:
        """The compiled kernels do not check their indices, and `parameters` may come from a file."""
        for name, size in self.block_sizes.items():
            if name in parameters and parameters[name].size != size:
                raise InputError(f"model block {name!r} has {parameters[name].size} values, expected {size}")
        widths = rows.numeric.shape[1], rows.categorical.shape[1]
        if widths != (expected := (self.network.numeric_width, self.network.categorical_count)):
            raise InputError(f"rows have {widths} numeric and categorical values, expected {expected}")


def create_fraud_model(size: Literal["small", "full"], schema: Schema) -> FraudModel:
    """Return the model for the columns of `schema`.

    `full` has 5M encoder and 200k head parameters for any schema: the embedding table takes what the
    dense layers leave.
    """
    small = Network(
        numeric_width=schema.numeric_width,
        categorical_count=len(schema.categorical),
        embedding_rows=16384,
        embedding_width=4,
        hidden_widths=(128, 64),
        segment_rows=31,
    )
    if size == "small":
        return FraudModel(small)
    full = replace(small, hidden_widths=(256, 256))
    return FraudModel(
        replace(
            full,
            embedding_rows=max((FULL_ENCODER_SIZE - full.encoder_size) // full.embedding_width, 16384),
            segment_rows=FULL_HEAD_SIZE // full.head_width - 1,
        )
    )
