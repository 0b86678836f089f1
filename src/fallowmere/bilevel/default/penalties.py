"""Penalties that keep a small consortium from fitting irrelevant inputs and rare categories.

Weight decay cannot do that. The spectral step moves every singular direction equally far, so decay only
caps the singular values, and directions of pure noise reach the cap too. See journal/overfitting.md.
"""

import numpy as np

from fallowmere.bilevel.problem import Vector

MIN_RELEVANCE = 0.1  # Limits the penalty on an unused input to 11 times that on a typical one.


def compute_input_penalty(matrix: Vector) -> Vector:
    """Return the gradient of a ridge penalty on `matrix` that is stronger for rows of a smaller norm.

        relevance_j = n_j / (sum of n^2 / sum of n),  n_j = |row j|^2
        result_j    = row j * (1 + MIN_RELEVANCE) / (relevance_j + MIN_RELEVANCE)

    In the first layer a row belongs to an input. As in automatic relevance determination (MacKay, 1994),
    inputs of equal use get a plain ridge penalty, and the weights of the others are driven toward 0.
    """
    squared_norms = np.square(matrix).sum(axis=1, keepdims=True)
    relevance = squared_norms * squared_norms.sum() / max(np.square(squared_norms).sum(), 1e-30)
    gradient: Vector = matrix * ((1 + MIN_RELEVANCE) / (relevance + MIN_RELEVANCE))
    return gradient


def shrink_in_place(vector: Vector, threshold: float) -> Vector:
    """Move each value toward 0 by at most `threshold`, the proximal step of an L1 penalty, and return it."""
    vector -= np.clip(vector, -threshold, threshold)
    return vector
