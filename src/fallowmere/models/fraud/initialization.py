"""The initial layers of a large network, whose first units each read one column.

A table's columns have separate meanings, which dense random weights mix up (Grinsztajn et al., 2022). So each
unit of the first layer starts as a hinge of one column, and each later layer as a multiple of the identity
(Le et al., 2015) plus random weights. journal/fewer-rounds.md has the gain of each part.
"""

import math

import numpy as np

from fallowmere.bilevel.problem import Matrix

COLUMN_WEIGHT, MAX_THRESHOLD = 2.0, 0.6  # The threshold is in standard deviations of the column.
IDENTITY_WEIGHT = 0.5
# The other weights have the variance gain^2 / input width.
FIRST_RANDOM_GAIN, LATER_RANDOM_GAIN = 0.45, 0.5


def initialize_first_layer(
    layer: Matrix, column_count: int, plain_count: int, rng: np.random.Generator
) -> None:
    """Fill the zero `layer`, whose inputs are `column_count` values, others up to `plain_count`, and ramps.

    The other inputs are null indicators and embeddings. The embeddings start at 0, and would get no gradient
    through zero weights.
    """
    others, units = layer[column_count:plain_count], np.arange(layer.shape[1])
    others[:] = rng.normal(0, FIRST_RANDOM_GAIN / math.sqrt(plain_count), others.shape)
    if column_count:
        layer[units % column_count, units] = COLUMN_WEIGHT * rng.choice([-1, 1], len(units))
        layer[-1] = -COLUMN_WEIGHT * rng.uniform(0, MAX_THRESHOLD, len(units))


def initialize_later_layer(layer: Matrix, rng: np.random.Generator) -> None:
    """Fill the zero `layer`, whose last row is the bias."""
    weights = layer[:-1]
    weights[:] = rng.normal(0, LATER_RANDOM_GAIN / math.sqrt(len(weights)), weights.shape)
    weights += IDENTITY_WEIGHT * np.eye(*weights.shape, dtype=np.float32)
