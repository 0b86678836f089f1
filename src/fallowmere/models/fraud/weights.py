"""The weight of a noisy example in the baselines.

    logit  = (weighting[label] + weighting[label, source]) . [features / |features|, 1]
             + offsets[label, source]
    weight = sigmoid(logit) / mean of sigmoid(logit) over the examples of the same class

The features are constants here: the encoder receives no gradient through the weights.
"""

import numpy as np

from fallowmere.bilevel.problem import OFFSETS, WEIGHTING, Arrays, Matrix, Vector
from fallowmere.data.rows import Rows
from fallowmere.models.fraud.linear import GroupedLinear, create_membership
from fallowmere.models.fraud.network import Indices
from fallowmere.models.logistic import apply_sigmoid

SOURCE_COUNT = 64  # Sources are ranked by frequency, so up to this many have a row of their own.
WEIGHTING_ROWS = 2 + 2 * SOURCE_COUNT  # One row for each class, then one for each source and class.
_SCALES = np.ones(2, np.float32)


def get_weighting_indices(rows: Rows) -> Indices:
    """Return the two weighting rows that each example reads: its label's, and its source's for that label."""
    labels = rows.label.astype(np.intp)
    return np.column_stack([labels, 2 + 2 * (rows.source % SOURCE_COUNT) + labels])


class ExampleWeights:
    """The weights of one batch, in `values`. `groups` comes from `get_weighting_indices`."""

    def __init__(self, point: Arrays, features: Matrix, groups: Indices) -> None:
        self._point, self._labels, self._sources = point, groups[:, 0], groups[:, 1]
        normalized = features / np.sqrt(
            np.einsum("ji,ji->i", features[:-1], features[:-1]) + np.float32(1e-12)
        )
        normalized[-1] = 1
        group_count = len(point[WEIGHTING]) // len(features)
        self._linear = GroupedLinear(
            normalized, create_membership(group_count, self._labels, self._sources, _SCALES)
        )
        logits = self._linear.apply(point[WEIGHTING]) + point[OFFSETS][self._sources]
        self._confidence = apply_sigmoid(logits)
        self.values = self._confidence / self._compute_class_means(self._confidence)

    def compute_gradients(self, value_gradient: Vector) -> Arrays:
        """Return the gradient of `value_gradient . values` for WEIGHTING and OFFSETS."""
        centered = value_gradient - self._compute_class_means(self.values * value_gradient)
        logit_gradient = centered * self.values * (1 - self._confidence)
        offsets = np.bincount(self._sources, logit_gradient, len(self._point[OFFSETS]))
        return {
            WEIGHTING: self._linear.compute_coefficient_gradient(logit_gradient),
            OFFSETS: offsets.astype(np.float32),
        }

    def _compute_class_means(self, values: Vector) -> Vector:
        """Return for each example the mean of `values` over its class."""
        means = np.bincount(self._labels, values) / np.maximum(np.bincount(self._labels), 1)
        return means.astype(np.float32)[self._labels]
