"""The default algorithm's objective for any `BilevelProblem`, such as a PyTorch model.

A private head and its auxiliary vector take gradient steps, whose size follows the inner curvature.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import Protocol, runtime_checkable

import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.default.objective import Directions, RoundContext
from fallowmere.bilevel.optimizers import compute_polynomial_decay, update_average
from fallowmere.bilevel.problem import (
    AUXILIARY,
    EMBEDDING,
    ENCODER,
    HEAD,
    OFFSETS,
    WEIGHTING,
    Arrays,
    BilevelProblem,
    HeldOutScores,
    Mixture,
    Vector,
)

# A stratified batch has this many frauds, and they carry 1 / LOSS_SCALE of its mean loss.
BATCH_EXAMPLE_COUNT, LOSS_SCALE = 32, 12.5
TRUSTED_SHARE = 0.125  # Distinct trusted frauds for each noisy one, in a typical round.
MAX_INNER_STEP = 0.5
HEAD_SHRINKAGE = 0.2  # The ridge penalty on a private head, after division by 1 plus the batches in an epoch.
HEAD_FIT_STEPS = 100


@runtime_checkable
class StoppingRows(Protocol):
    """Optional for a `BilevelProblem` whose held-out rows must not select the model."""

    def reserve_stopping_rows(self) -> BilevelProblem:
        """Return a problem whose batches lack the rows of `score_stopping_rows`."""

    def score_stopping_rows(self, parameters: Arrays) -> HeldOutScores:
        """Evaluate `parameters` on other trusted rows than `score_held_out` does."""


class GradientObjective:
    """Implements `Objective`. The OFFSETS block stays at `context.offset_means`."""

    def __init__(
        self, problem: BilevelProblem, point: Arrays, context: RoundContext, rng: np.random.Generator
    ) -> None:
        self._problem, self._context = problem, context
        self._sample = problem.draw_sample(rng, context.batch_count)
        self._embedding = context.tables.get(EMBEDDING, np.zeros(0, np.float32))
        self._constants = self._sample.support.gather_point(
            {EMBEDDING: self._embedding, WEIGHTING: context.weighting, OFFSETS: context.offset_means}
        )
        self.total_example_count = max(BATCH_EXAMPLE_COUNT * problem.batches_per_epoch, 1)
        self.example_count = min(self.total_example_count, BATCH_EXAMPLE_COUNT * context.batch_count)
        self.secret_seed = getattr(problem, "secret_seed", 0)
        self.data_version = self.secret_seed % 2**24
        self.disagreement: float | None = None
        self.trusted_disagreement: float | None = None
        self.table_rows: Mapping[str, NDArray[np.intp]] = dict.fromkeys(context.tables, self._list_rows())
        self.prior_direction = np.zeros(1 + context.offset_means.size, np.float32)
        self.private: Arrays = {}
        if context.head == "local":
            zeros = np.zeros_like(point[HEAD])
            self.private = {name: context.private.get(name, zeros).copy() for name in (HEAD, AUXILIARY)}
            self._inner_step = np.float32(MAX_INNER_STEP / max(1, self._estimate_curvature(point)))

    def compute_directions(self, point: Arrays, batch_index: int) -> Directions:
        """Return the directions at the dense parts `point` and at `private`."""
        directions = self._compute_block_directions(self._add_private(point), batch_index)
        shrinkage = np.float32(HEAD_SHRINKAGE / (1 + self._problem.batches_per_epoch))
        private_steps = {
            name: self._inner_step * (directions[name] + shrinkage * value)
            for name, value in self.private.items()
        }
        if self.private:
            shared = self._sample.compute_train_gradient(self._gather_point(point), batch_index)[HEAD]
            directions[HEAD] = self._sample.support.expand(HEAD, shared, point[HEAD].size)
        scale = np.float32(LOSS_SCALE * math.sqrt(self.example_count))
        return Directions(
            {name: scale * directions[name] for name in point},
            {name: scale * directions[name][None] for name in self.table_rows},
            directions[WEIGHTING],
            private_steps,
        )

    def score_held_out(self, point: Arrays) -> HeldOutScores:
        """Evaluate `point` and `private` on the held-out trusted rows."""
        return self._problem.score_held_out(self._add_private(point) | {EMBEDDING: self._embedding})

    def compute_validation_loss(self, point: Arrays) -> float:
        """Return the loss on the problem's `StoppingRows`, or without those on its held-out rows."""
        problem = self._problem
        score_rows = (
            problem.score_stopping_rows if isinstance(problem, StoppingRows) else problem.score_held_out
        )
        scores = score_rows(self._add_private(point) | {EMBEDDING: self._embedding})
        return LOSS_SCALE * scores.loss * math.sqrt(BATCH_EXAMPLE_COUNT / max(scores.weight, 1e-9))

    def _list_rows(self) -> NDArray[np.intp]:
        """Return the active values of EMBEDDING, each of which is a row of the default structure's table."""
        active = self._sample.support.active_rows.get(EMBEDDING)
        if active is None:
            return np.arange(self._embedding.size)
        return (active.width * active.indices[:, None] + np.arange(active.width)).ravel()

    def _add_private(self, point: Arrays) -> Arrays:
        return point | self.private | {HEAD: point[HEAD] + self.private[HEAD]} if self.private else point

    def _gather_point(self, point: Arrays) -> Arrays:
        return self._constants | self._sample.support.gather_point(point)

    def _compute_block_directions(self, point: Arrays, batch_index: int) -> Arrays:
        """Return the directions of the problem: compact for EMBEDDING, and otherwise full."""
        options = self._context.options
        outer = TRUSTED_SHARE * options.trusted_weight
        mixture = Mixture(trusted=outer, indirect=outer, train=options.train_weight)
        compact = self._sample.compute_directions(self._gather_point(point), batch_index, mixture)
        full = point | {WEIGHTING: self._context.weighting}
        return compact | {
            name: self._sample.support.expand(name, compact[name], full[name].size)
            for name in (ENCODER, WEIGHTING, HEAD, AUXILIARY)
        }

    def _estimate_curvature(self, point: Arrays) -> float:
        """Return the largest eigenvalue of H_yy g by power iteration. The auxiliary direction is affine."""
        point = self._add_private(point)
        directions = self._compute_block_directions(point, 0)
        probe: Vector = directions[HEAD]
        for _ in range(2):
            probe = probe / np.float32(max(float(np.linalg.norm(probe)), 1e-30))
            shifted = self._compute_block_directions(point | {AUXILIARY: point[AUXILIARY] + probe}, 0)
            probe = shifted[AUXILIARY] - directions[AUXILIARY]
        return float(np.linalg.norm(probe))


@dataclass(frozen=True)
class GradientSource:
    """Implements `ObjectiveSource`."""

    problem: BilevelProblem

    def create_objective(
        self, point: Arrays, context: RoundContext, rng: np.random.Generator
    ) -> GradientObjective:
        """Draw a round's batches. A private head continues from the bank's last round."""
        problem = (
            self.problem.reserve_stopping_rows() if isinstance(self.problem, StoppingRows) else self.problem
        )
        return GradientObjective(problem, point, context, rng)

    def fit_head(self, point: Arrays, context: RoundContext, rng: np.random.Generator) -> Arrays:
        """Return the shared head, plus the moving average of a private difference from it."""
        average = np.zeros_like(point[HEAD])
        if context.head == "local":
            objective = GradientObjective(
                self.problem, point, replace(context, batch_count=HEAD_FIT_STEPS), rng
            )
            for batch_index in range(HEAD_FIT_STEPS):
                objective.private[HEAD] -= objective.compute_directions(point, batch_index).private_steps[
                    HEAD
                ]
                decay = compute_polynomial_decay(batch_index)
                average = update_average(average, objective.private[HEAD], decay)
        return {HEAD: point[HEAD] + average}
