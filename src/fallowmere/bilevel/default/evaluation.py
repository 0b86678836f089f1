"""What the evaluation stage measures at one bank, and its implementation for any `BilevelProblem`."""

from dataclasses import dataclass
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.default.gradient_objective import GradientSource, StoppingRows
from fallowmere.bilevel.default.objective import RoundContext
from fallowmere.bilevel.problem import EMBEDDING, Arrays, BilevelProblem, Matrix, Vector

_LEGITIMATE_MASS = 10.0  # The total weight of the legitimate trusted rows over that of the frauds.
TEMPERING_EXPONENTS = np.linspace(0.1, 1, 10)


class TrustedLogits(NamedTuple):
    """A model's logits of a bank's trusted rows without CORRECTION, and what that adds to each."""

    logits: Vector
    corrections: Vector
    is_fraud: NDArray[np.bool_]


class RowLosses(NamedTuple):
    """One model's loss on each held-out row, weighted so that the mean weight of a fraud label is 1.

    `disagreement` is that of `fallowmere.bilevel.default.outliers`.
    """

    losses: NDArray[np.floating]
    is_fraud: NDArray[np.bool_]
    disagreement: float | None = None


NO_LOSSES = RowLosses(np.zeros(0), np.zeros(0, np.bool_))


def compute_tempered_losses(logits: Vector, is_fraud: NDArray[np.bool_], weights: Vector) -> RowLosses:
    """Return the weighted cross-entropy of `logits`, shrunk toward the base rate as far as that lowers it.

    A model that only becomes overconfident ranks no worse, and its tempered loss does not rise.
    """
    if is_fraud.all() or not is_fraud.any():
        return NO_LOSSES
    exponents, base_logit = TEMPERING_EXPONENTS[:, None], np.log(weights @ is_fraud / (weights @ ~is_fraud))
    tempered = exponents * logits + (1 - exponents) * base_logit
    losses = weights / weights[is_fraud].mean() * np.logaddexp(0, np.where(is_fraud, -tempered, tempered))
    return RowLosses(losses[losses.sum(axis=1).argmin()], is_fraud)


class CorrectionTerms(NamedTuple):
    """The derivatives by CORRECTION of the log-loss on a bank's trusted rows, given a free intercept."""

    gradient: Vector
    hessian: Matrix
    fraud_count: int
    disagreement: float | None = None


class HeldOutRows(Protocol):
    """Rows that no round has trained on. Every call reads the same ones, so that losses are paired."""

    def compute_losses(self, point: Arrays, context: RoundContext) -> RowLosses:
        """Fit the bank's head to the dense parts `point` without these rows, and return its losses."""


@dataclass(frozen=True)
class ReservedTrustedRows:
    """Implements `HeldOutRows` with a problem's `StoppingRows`. Any other problem has no rows."""

    problem: BilevelProblem
    seed: int

    def compute_losses(self, point: Arrays, context: RoundContext) -> RowLosses:
        """Return the class-balanced losses of the true labels."""
        if not isinstance(self.problem, StoppingRows):
            return NO_LOSSES
        source = GradientSource(self.problem.reserve_stopping_rows())
        head = source.fit_head(point, context, np.random.default_rng(self.seed))
        embedding = context.tables.get(EMBEDDING, np.zeros(0, np.float32))
        scores = self.problem.score_stopping_rows(point | head | {EMBEDDING: embedding})
        is_fraud = scores.labels
        weights = np.where(is_fraud, 1, _LEGITIMATE_MASS * is_fraud.sum() / max((~is_fraud).sum(), 1))
        return compute_tempered_losses(scores.logits, is_fraud, weights.astype(np.float32))
