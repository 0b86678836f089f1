"""What training and serving need from a model."""

from typing import Protocol, runtime_checkable

import numpy as np

from fallowmere.bilevel.problem import Arrays, BilevelProblem, Vector
from fallowmere.data.bank import BankData
from fallowmere.data.rows import Rows

DOMAIN_ERRORS = (ValueError, RuntimeError, ArithmeticError, AssertionError, IndexError)
"""What a model's code may raise for parameters that it does not accept."""


class Model(Protocol):
    """An architecture and its two losses. It holds no parameters."""

    @property
    def block_sizes(self) -> dict[str, int]:
        """The size of each of the six blocks of `fallowmere.bilevel.problem`."""

    @property
    def encoder_shapes(self) -> list[tuple[int, int]]:
        """The row-major matrices that make up the ENCODER block, in order. A vector of size n is (1, n)."""

    def initialize(self, rng: np.random.Generator) -> Arrays:
        """Return the initial value of each of the six blocks."""

    def create_problem(self, bank: BankData) -> BilevelProblem:
        """Return the bilevel problem on one bank's data."""

    def score(self, parameters: Arrays, rows: Rows) -> Vector:
        """Return the fraud probability of each row. `parameters` holds the SCORED_BLOCKS."""


@runtime_checkable
class InferredBounds(Protocol):
    """A model that replaces parameters which its code rejects by valid ones."""

    def remove_inferred_bounds(self) -> Model:
        """Return the model without that replacement."""
