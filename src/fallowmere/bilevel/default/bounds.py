"""Keeps the encoder inside the domain of a model that rejects some values, such as a negative variance.

Each step is projected onto one interval for each matrix. The intervals are constant in a run, and absent if
the model accepts every value.
"""

from dataclasses import dataclass

import numpy as np

from fallowmere.bilevel.default.structure import DenseLayout
from fallowmere.bilevel.problem import ENCODER, Arrays, Vector

# Among the initial parameters, in a state and in a view: the minimum and the maximum of each ENCODER matrix.
ENCODER_BOUNDS = "encoder_bounds"
UNBOUNDED = float(np.finfo(np.float32).max)  # A stored array must be finite.


@dataclass(frozen=True)
class EncoderBounds:
    """The projections onto ENCODER_BOUNDS. Without `intervals`, they are the identity."""

    intervals: Vector | None

    @classmethod
    def from_arrays(cls, arrays: Arrays) -> "EncoderBounds":
        """Return the bounds of a state or a view."""
        return cls(arrays.get(ENCODER_BOUNDS))

    def project_point(self, layout: DenseLayout, point: Vector) -> Vector:
        """Return the nearest point within the bounds."""
        if self.intervals is None:
            return point
        point = point.copy()
        matrices = layout.split_matrices(point)[: len(layout.blocks[ENCODER])]  # ENCODER is the first block.
        for matrix, (minimum, maximum) in zip(matrices, self.intervals.reshape(-1, 2), strict=True):
            matrix.clip(minimum, maximum, out=matrix)
        return point

    def project_gradient(self, layout: DenseLayout, point: Vector, gradient: Vector) -> Vector:
        """Return `gradient` with 0 where `point` is on a bound that a descent step would cross."""
        if self.intervals is None:
            return gradient
        adjacent = np.nextafter(point, np.copysign(np.float32(np.inf), -gradient))
        return np.where(self.project_point(layout, adjacent) == adjacent, gradient, np.float32(0))
