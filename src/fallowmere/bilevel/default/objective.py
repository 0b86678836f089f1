"""What the default algorithm needs from a bank in one round.

An example is one fraud label with its share of the legitimate rows. For a round that draws n distinct ones,
a direction is the gradient of their summed log-loss, divided by sqrt(n). Its sampling noise, and so its norm,
is then the same at every bank, and a bank's weight in the consortium's loss is sqrt(n).
"""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol, runtime_checkable

import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.default.curvature import Basis
from fallowmere.bilevel.default.options import FallowmereOptions
from fallowmere.bilevel.problem import Arrays, HeadMode, HeldOutScores, Matrix, Vector

# A run keeps its revision, so that its merges can be audited and its exported scores do not change.
FIRST_REVISION, SECOND_REVISION, THIRD_REVISION, FOURTH_REVISION, FIFTH_REVISION = 1, 2, 3, 4, 5
CURRENT_REVISION = 6


@dataclass(frozen=True)
class RoundContext:
    """What stays constant during a bank's round.

    Attributes:
        tables: The full tables.
        weighting: The parameters of the source weights.
        offset_means, head_precision: The prior mean of the private intercepts, and the prior precision of a
            private head's difference from the shared one.
        private: The objective's `private` arrays after the bank's last round, or none if they are stale.
        revision: The revision of the method with which the run began.
        members: The MEMBER_BLOCKS of a delivered mixture. Training rounds have none.
        median_disagreement: See `fallowmere.bilevel.default.outliers`. By default no table is an outlier.
    """

    head: HeadMode
    batch_count: int
    options: FallowmereOptions
    tables: Arrays
    weighting: Vector
    offset_means: Vector
    head_precision: float
    private: Arrays
    revision: int = CURRENT_REVISION
    members: Arrays = field(default_factory=dict)
    median_disagreement: float = 1.0


class Directions(NamedTuple):
    """The directions on one minibatch. Their mean over a round's batches is the round's direction.

    Attributes:
        dense: For the dense part of each shared block. With a global head, that includes AUXILIARY.
        tables: For the rows `Objective.table_rows`, as [width, rows].
        weighting: The hypergradient of the source weights, on any scale that all banks share.
        private_steps: What to subtract from each of `Objective.private`.
    """

    dense: Arrays
    tables: Mapping[str, Matrix]
    weighting: Vector
    private_steps: Arrays


class Objective(Protocol):
    """A bank's minibatches of one round.

    Attributes:
        example_count, total_example_count: The distinct examples in this round, and at the bank.
        secret_seed: A number that is the same in each round, and that only the bank knows.
        data_version: A number below 2**24 that changes when the held-out examples do.
        disagreement, trusted_disagreement: See `fallowmere.bilevel.default.outliers`. The directions omit
            trusted rows that are an outlier.
        table_rows: The ascending rows of each table that the batches read.
        private: The bank's own part of the inner solution and of the auxiliary vector. Updated in place.
        prior_direction: How to raise the evidence for the private parameters: the change of the logarithm of
            `head_precision`, then of `offset_means`. Entries are of order 1.
    """

    example_count: float
    total_example_count: float
    secret_seed: int
    data_version: int
    disagreement: float | None
    trusted_disagreement: float | None
    table_rows: Mapping[str, NDArray[np.intp]]
    private: Arrays
    prior_direction: Vector

    def compute_directions(self, point: Arrays, batch_index: int) -> Directions:
        """Return the directions at the dense parts `point` and at `private`."""

    def score_held_out(self, point: Arrays) -> HeldOutScores:
        """Evaluate `point` and `private` on trusted rows that no batch contains."""

    def compute_validation_loss(self, point: Arrays) -> float:
        """Return the summed loss of fixed held-out examples, divided by the root of their number."""


@runtime_checkable
class ObjectiveSource(Protocol):
    """Optional for a `BilevelProblem`. Without it, the algorithm uses `GradientObjective`."""

    def create_objective(self, point: Arrays, context: RoundContext, rng: np.random.Generator) -> Objective:
        """Draw a round's batches, and fit the private parameters to the dense parts `point`."""

    def fit_head(self, point: Arrays, context: RoundContext, rng: np.random.Generator) -> Arrays:
        """Return the dense part of the HEAD with which the bank scores, and optionally POSITIVE_RATIO."""


@runtime_checkable
class BatchPreparation(Protocol):
    """Optional for an `ObjectiveSource` that chooses its rows by their scores."""

    def prepare_batches(
        self, point: Arrays, context: RoundContext, step_count: int, rng: np.random.Generator
    ) -> None:
        """Choose rows for the next `create_objective`, whose point may be later than `step_count`."""


class LinearMap(Protocol):
    """A `Basis`, or a faster form of one."""

    def multiply(self, vector: Vector) -> Vector:
        """Return the image of `vector`."""


@runtime_checkable
class WhiteningKernels(Protocol):
    """Optional for an `ObjectiveSource` that has compiled kernels."""

    def create_whitening(self, whiteners: Basis) -> tuple[LinearMap, LinearMap]:
        """Return `whiteners`, whose factors are lower triangular, and their transpose."""
