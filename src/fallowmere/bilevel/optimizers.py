"""Update rules that several algorithms share. Only the `clip_` functions modify an argument."""

import math
from typing import NamedTuple

import numpy as np

from fallowmere.bilevel.problem import Matrix, Vector

POWER_ITERATION_COUNT = 6


class AdamMoments(NamedTuple):
    """Exponential averages of the direction and of its square. Both start at 0."""

    first: Vector
    second: Vector


def update_adam(
    direction: Vector,
    moments: AdamMoments,
    step_number: int,
    first_decay: float = 0.9,
    second_decay: float = 0.99,
    epsilon: float = 1e-8,
) -> tuple[Vector, AdamMoments]:
    """Return Adam's step at learning rate 1, and the new moments. `step_number` starts at 1.

        m = b1 m + (1 - b1) d;   s = b2 s + (1 - b2) d^2
        step = (m / (1 - b1^t)) / (sqrt(s / (1 - b2^t)) + epsilon)

    Kingma and Ba, "Adam: A Method for Stochastic Optimization", 2015.
    """
    first = update_average(moments.first, direction, first_decay)
    second = update_average(moments.second, np.square(direction), second_decay)
    denominator = np.sqrt(second / np.float32(1 - second_decay**step_number)) + np.float32(epsilon)
    return first / np.float32(1 - first_decay**step_number) / denominator, AdamMoments(first, second)


def update_average(average: Vector, value: Vector, decay: float) -> Vector:
    """Return the exponential average `decay * average + (1 - decay) * value`."""
    result = value - average
    result *= np.float32(1 - decay)
    result += average
    return result


def compute_polynomial_decay(update_count: float) -> float:
    """Return the decay for a moving average that has had `update_count` updates.

    An iterate's weight grows with the cube of its index, which suits a run of any length.
    Shamir and Zhang, "Stochastic Gradient Descent for Non-smooth Optimization", 2013.
    """
    return update_count / (update_count + 4)


def clip_in_place(vector: Vector, max_norm: float) -> Vector:
    """Scale `vector` down to `max_norm` if it is longer, and return it."""
    norm = math.sqrt(vector @ vector)
    if norm > max_norm:
        vector *= max_norm / norm
    return vector


def clip_spectral_norm(matrix: Matrix, max_norm: float) -> None:
    """Scale `matrix` down if a power iteration finds a singular value above `max_norm`."""
    squared_norms = np.einsum("ij,ij->i", matrix, matrix)
    if squared_norms.sum() <= max_norm**2:
        return
    vector = matrix[squared_norms.argmax()]
    for _ in range(POWER_ITERATION_COUNT):
        vector = (matrix @ (vector / np.linalg.norm(vector))) @ matrix
    matrix *= min(max_norm / math.sqrt(np.linalg.norm(vector)), 1)


def project_onto_ball(vector: Vector, radius: float) -> Vector:
    """Return `vector * min(1, radius / |vector|)`."""
    return clip_in_place(vector.copy(), radius)
