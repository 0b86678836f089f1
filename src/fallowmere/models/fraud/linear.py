"""A linear function of the features whose coefficients depend on the example's groups.

The head has this form, with segments as groups. So has the weight model, with sources as groups.
"""

from dataclasses import dataclass

import numpy as np

from fallowmere.bilevel.problem import Matrix, Vector
from fallowmere.models.fraud.network import Indices


def create_membership(group_count: int, first: Indices | int, second: Indices, scales: Vector) -> Matrix:
    """Return [group, example] with `scales` at each example's `first` and `second` group, and 0 elsewhere."""
    membership, examples = np.zeros((group_count, len(second)), np.float32), np.arange(len(second))
    membership[first, examples], membership[second, examples] = scales
    return membership


@dataclass(frozen=True, slots=True)
class GroupedLinear:
    """output[i] = sum over g of membership[g, i] * coefficients[g] . features[:, i]

    `coefficients` is a flat vector with one row for each group.
    """

    features: Matrix
    membership: Matrix

    def __getitem__(self, examples: slice) -> "GroupedLinear":
        return GroupedLinear(self.features[:, examples], self.membership[:, examples])

    def apply(self, coefficients: Vector) -> Vector:
        """Return the output for each example."""
        outputs: Vector = np.einsum("gi,gi->i", self._unpack(coefficients) @ self.features, self.membership)
        return outputs

    def compute_coefficient_gradient(self, output_gradient: Vector) -> Vector:
        """Return the coefficients' gradient of `output_gradient . output`."""
        return ((self.membership * output_gradient) @ self.features.T).ravel()

    def _unpack(self, coefficients: Vector) -> Matrix:
        return coefficients.reshape(-1, len(self.features))
