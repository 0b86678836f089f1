"""Measures how many of a run's fraud labels its parent has not been trained on.

Each fraud label has a pseudorandom vector. A bank's sketch is the sum of its labels' vectors, scaled to norm
1, so the inner product of two of its sketches is the cosine between the two sets of labels (Alon, Matias and
Szegedy, 1996). Sketches of different banks are nearly orthogonal. A run sums one sketch of each bank, and
its model keeps that sum. The distance between two sums is 0 for equal tables, and has a small relative error.
"""

import math
from typing import NamedTuple

import numpy as np

from fallowmere.bilevel.problem import Vector
from fallowmere.bilevel.segments import Dense

SKETCH_WIDTH = 256
SKETCH_SIZE = SKETCH_WIDTH + 1  # The last value counts the banks.
COUNT_UNIT = 0.125
SEGMENT = Dense(SKETCH_SIZE, 16, 1 + COUNT_UNIT)
_RELATIVE_MARGIN = 2 * math.sqrt(2 / SKETCH_WIDTH)  # Two standard errors of a squared distance.


class Novelty(NamedTuple):
    """Numbers of banks. One with twice the parent's rows adds 1 - sqrt(1/2) to `new_count`, a lower bound."""

    bank_count: int
    new_count: float

    @property
    def overlap(self) -> float:
        """The share of the run's fraud labels that the parent has fitted."""
        return max(1 - self.new_count / max(self.bank_count, 1), 0)


def create_empty_sketch() -> Vector:
    """Return the sketch of no bank. In a model, it means that the rows are unknown."""
    return np.zeros(SKETCH_SIZE, np.float32)


def report_sketch(total: Vector) -> Vector:
    """Return a bank's upload, given the sum of its labels' vectors."""
    return np.append(total / (np.linalg.norm(total) + 1e-30), COUNT_UNIT).astype(np.float32)


def count_banks(sketch: Vector) -> int:
    """Return the number of uploads in the sum `sketch`."""
    return max(round(float(sketch[-1]) / COUNT_UNIT), 0)


def measure_novelty(sketch: Vector, parent_sketch: Vector) -> Novelty:
    """Compare the sum of a run's uploads so far with that of its parent."""
    count, parent_count = count_banks(sketch), count_banks(parent_sketch)
    distance = float(np.square(sketch[:-1] - parent_sketch[:-1], dtype=np.float64).sum())
    new_count = ((1 - _RELATIVE_MARGIN) * distance + count - parent_count) / 2
    return Novelty(count, max(new_count, count - parent_count, 0))
