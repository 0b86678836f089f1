"""A bank's round: local steps on the three sequences along a variance-reduced direction.

With D_i the bank's direction, c_i its mean over the bank's previous round, and m the server's estimate of
the consortium's direction:

    correction = gamma * (m - c_i),   gamma = options.correction * absence_decay^(rounds missed)
    local step:  z <- z - step * (D_i(z; batch) + correction)
    upload:      mean over the steps of D_i, plus direction_momentum * correction
    server:      m <- mean of the uploads

So m_t = mean_i [D_i(z_t) + b * (m_(t-1) - D_i(z_(t-1)))] with b = direction_momentum * gamma. This is the
STORM recursion (Cutkosky and Orabona, 2019) over rounds, with a cached D_i(z_(t-1)) as in FedMSA (Tarzanagh
et al., 2023). The local steps start along m rather than along the bank's own direction, which removes their
drift. An error in m, from quantization or from a dishonest bank, is amplified by 1 / (1 - b), so b is well
below gamma.

A bank that is selected rarely has no valid c_i. Its drift is proportional to the local step size, which
therefore shrinks with each round of such banks. Corrections that need no cache did worse; see
journal/variance-reduction.md.
"""

import math
from dataclasses import dataclass

import numpy as np

from fallowmere.bilevel.arrays import create_scalar, gather_blocks, get_group, get_scalar, name_group
from fallowmere.bilevel.default.monitor import Statistics
from fallowmere.bilevel.default.options import FallowmereOptions
from fallowmere.bilevel.default.state import (
    CONTRIBUTION_COUNT,
    CURVATURE,
    DENSE_BLOCKS,
    DIRECTION,
    FIRST_VALID_ROUND,
    INNER_BLOCKS,
    MEAN_IMPORTANCE,
    RESIDUAL,
    ROUND,
    STEP_SCALE,
    UNCORRECTED_ROUNDS,
)
from fallowmere.bilevel.optimizers import clip_in_place, compute_polynomial_decay, update_average
from fallowmere.bilevel.problem import (
    AUXILIARY,
    EMBEDDING,
    HEAD,
    OFFSETS,
    Arrays,
    BilevelProblem,
    HeadMode,
    Mixture,
    Sample,
    Vector,
)

# Cached state that has decayed below this share is dropped: after 9 missed rounds by default.
MIN_FRESHNESS = 0.05
MAX_TRAIN_WEIGHT = 8.0  # The limit on the weight of a training loss, relative to the mean over the banks.
FIT_STEP_SHARE = 0.5  # The final fit of a private head takes smaller steps than a round does.


def compute_freshness(shared: Arrays, private_state: Arrays, options: FallowmereOptions) -> float:
    """Return the weight of the bank's cached state: 1 after a contribution to the last round, 0 if stale."""
    cached_round, current_round = get_scalar(private_state, ROUND), get_scalar(shared, ROUND)
    if not private_state or not get_scalar(shared, FIRST_VALID_ROUND) <= cached_round < current_round:
        return 0.0
    freshness = math.pow(options.absence_decay, current_round - cached_round - 1)
    return freshness if freshness >= MIN_FRESHNESS else 0.0


def restore_residual(name: str, shared: Arrays, private_state: Arrays, freshness: float) -> Vector:
    """Return the private part of the inner block `name`, shrunk according to `freshness`."""
    if freshness == 0:
        return np.zeros_like(shared[name])
    return np.float32(freshness) * get_group(RESIDUAL, private_state)[name]


def compute_train_weight(importance: float, mean_importance: float) -> float:
    """Return the factor on a bank's training loss. The mean is 0 until the server has measured it."""
    return min(importance / mean_importance, MAX_TRAIN_WEIGHT) if mean_importance > 0 else 1.0


def add_residuals(point: Arrays, residuals: Arrays) -> Arrays:
    """Return `point` with the bank's own inner blocks."""
    return point | {name: point[name] + residual for name, residual in residuals.items()}


def estimate_curvature(sample: Sample, point: Arrays, directions: Arrays) -> float:
    """Return |H_yy(g) u| on batch 0 for the unit vector u along the head's direction: one power iteration.

    `directions` are those at `point` on that batch. The auxiliary direction is affine in v.
    """
    probe = directions[HEAD] / np.float32(max(float(np.linalg.norm(directions[HEAD])), 1e-30))
    shifted = sample.compute_directions(point | {AUXILIARY: point[AUXILIARY] + probe}, 0)
    return float(np.linalg.norm(shifted[AUXILIARY] - directions[AUXILIARY]))


@dataclass(frozen=True)
class LocalRound:
    """The constants of one bank's local steps. All blocks are compact.

    The bank's inner loss is `train_weight * g`. Both Hessian products are linear in v, and scale with it.
    `trusted_factor` falls from 1 as the bank reuses its trusted rows.
    """

    sample: Sample
    options: FallowmereOptions
    train_weight: float
    trusted_factor: float
    shrinkage: float
    step_sizes: dict[str, float]
    shared_names: tuple[str, ...]
    corrections: Arrays

    def run(self, point: Arrays, residuals: Arrays, step_count: int) -> tuple[Arrays, float]:
        """Advance `point` and `residuals` in place. Return the mean directions and the curvature."""
        totals = {name: np.zeros_like(point[name]) for name in (*self.shared_names, EMBEDDING)}
        mixture = self._create_mixture()
        for batch_index in range(step_count):
            own_point = add_residuals(point, residuals)
            own_point[AUXILIARY] = self.train_weight * own_point[AUXILIARY]
            directions = self.sample.compute_directions(own_point, batch_index, mixture)
            if batch_index == 0:
                curvature = self.train_weight * estimate_curvature(self.sample, own_point, directions)
            directions[HEAD] *= self.train_weight
            for name in self.step_sizes:
                clip_in_place(directions[name], self.options.max_direction_norm)
            for name, total in totals.items():
                total += directions[name]
            self._take_step(point, residuals, directions)
        return {name: total / np.float32(step_count) for name, total in totals.items()}, curvature

    def _create_mixture(self) -> Mixture:
        """The embedding's coefficient on the trusted rows has a finite sum over a bank's contributions."""
        outer = self.trusted_factor * self.options.hypergradient_coefficient
        embedding_share = self.trusted_factor**3 * self.options.trusted_embedding_share
        train = self.train_weight * self.options.train_coefficient
        return Mixture(outer, outer * self.options.indirect_share, train, embedding_share)

    def _take_step(self, point: Arrays, residuals: Arrays, directions: Arrays) -> None:
        for name, correction in self.corrections.items():
            directions[name] += correction
        for name, residual in residuals.items():
            directions[name] += self.train_weight * self.shrinkage * residual
        moving = point | residuals
        for name, step_size in self.step_sizes.items():
            directions[name] *= step_size
            moving[name] -= directions[name]
        clip_in_place(moving[AUXILIARY], self.options.auxiliary_radius)


@dataclass(frozen=True)
class Client:
    """The bank's side of `Fallowmere`."""

    head: HeadMode
    local_steps: int
    options: FallowmereOptions

    def update(
        self, view: Arrays, private_state: Arrays, problem: BilevelProblem, rng: np.random.Generator
    ) -> tuple[Arrays, Arrays]:
        """Return the full directions and the statistics to upload, and the next private state."""
        options = self.options
        freshness = compute_freshness(view, private_state, options)
        contribution_count = get_scalar(private_state, CONTRIBUTION_COUNT)
        offsets = np.float32(options.offsets_retention) * private_state.get(OFFSETS, view[OFFSETS])
        start = view | {OFFSETS: offsets}
        private_names = INNER_BLOCKS if self.head == "local" else ()
        residuals = {name: restore_residual(name, view, private_state, freshness) for name in private_names}
        corrections = self._compute_corrections(view, private_state, freshness)

        batch_count = problem.batches_per_epoch
        importance = batch_count / (batch_count + options.half_importance_batches)
        train_weight = compute_train_weight(importance, get_scalar(view, MEAN_IMPORTANCE))
        unused_share, novelty = self._compute_novelty(batch_count, contribution_count)
        step_count = self._count_steps(train_weight, unused_share)

        sample = problem.draw_sample(rng, step_count)
        support = sample.support
        point, compact_residuals = gather_blocks(support, start), support.gather_point(residuals)
        local_round = LocalRound(
            sample,
            options,
            train_weight,
            trusted_factor=1 / (1 + contribution_count / options.trusted_half_life),
            shrinkage=options.compute_shrinkage(batch_count),
            step_sizes=self._compute_step_sizes(view, step_count),
            shared_names=DENSE_BLOCKS[self.head],
            corrections=support.gather_point(corrections),
        )
        means, curvature = local_round.run(point, compact_residuals, step_count)

        directions = {name: support.expand(name, mean, view[name].size) for name, mean in means.items()}
        for name, residual in residuals.items():
            support.scatter(name, compact_residuals[name], residual)
        scores = problem.score_held_out(add_residuals(view, residuals))
        upload = self._create_upload(directions, corrections)
        upload |= Statistics.measure(scores, importance, novelty, curvature, freshness).to_segments()
        return upload, {
            **name_group(DIRECTION, {name: directions[name] for name in DENSE_BLOCKS[self.head]}),
            **name_group(RESIDUAL, residuals),
            OFFSETS: support.scatter(OFFSETS, point[OFFSETS], start[OFFSETS].copy()),
            ROUND: create_scalar(get_scalar(view, ROUND)),
            CONTRIBUTION_COUNT: create_scalar(contribution_count + 1),
        }

    def fit_head(
        self, model: Arrays, private_state: Arrays, problem: BilevelProblem, rng: np.random.Generator
    ) -> Vector:
        """Return the bank's own head for the encoder of `model`: the prior plus a fitted residual.

        No hypergradient depends on this fit, so it uses the trusted rows too.
        """
        options = self.options
        freshness = compute_freshness(model, private_state, options)
        full_residual = restore_residual(HEAD, model, private_state, freshness)
        sample = problem.draw_sample(rng, max(options.head_fit_steps, 1))
        offsets = private_state.get(OFFSETS, model[OFFSETS])
        point = gather_blocks(sample.support, model | {OFFSETS: offsets})
        average = residual = sample.support.gather(HEAD, full_residual)
        step_size = FIT_STEP_SHARE * options.get_local_steps(1, get_scalar(model, CURVATURE))[HEAD]
        shrinkage = options.compute_shrinkage(problem.batches_per_epoch)
        for batch_index in range(options.head_fit_steps):
            own_point = add_residuals(point, {HEAD: residual})
            gradient = sample.compute_train_gradient(own_point, batch_index)[HEAD]
            trusted_gradient = sample.compute_trusted_gradient(own_point, batch_index)[HEAD]
            gradient += options.hypergradient_coefficient * trusted_gradient
            direction = clip_in_place(gradient, options.max_direction_norm) + shrinkage * residual
            residual = np.subtract(residual, step_size * direction, dtype=np.float32)
            average = update_average(average, residual, compute_polynomial_decay(batch_index))
        return model[HEAD] + sample.support.scatter(HEAD, average, full_residual)

    def _count_steps(self, train_weight: float, unused_share: float) -> int:
        """Return more steps for a bank of high weight, whose sampling noise would dominate the sum."""
        extra_multiple = min(max(train_weight, 1), self.options.max_step_multiple) - 1
        return round(self.local_steps * (1 + extra_multiple * unused_share))

    def _compute_step_sizes(self, view: Arrays, step_count: int) -> dict[str, float]:
        """Return step sizes whose sum over the round does not depend on `step_count`."""
        scale = get_scalar(view, STEP_SCALE) * self.local_steps / step_count
        step_sizes = self.options.get_local_steps(scale, get_scalar(view, CURVATURE))
        decay = self.options.compute_local_decay(get_scalar(view, UNCORRECTED_ROUNDS))
        return step_sizes | {name: decay * step_sizes[name] for name in DENSE_BLOCKS[self.head]}

    def _compute_corrections(self, view: Arrays, private_state: Arrays, freshness: float) -> Arrays:
        weight = np.float32(self.options.correction * freshness)
        if weight == 0:
            return {}
        cached = get_group(DIRECTION, private_state)
        return {name: weight * (mean - cached[name]) for name, mean in get_group(DIRECTION, view).items()}

    def _create_upload(self, directions: Arrays, corrections: Arrays) -> Arrays:
        momentum = self.options.direction_momentum
        corrected = {name: directions[name] + momentum * vector for name, vector in corrections.items()}
        return directions | corrected

    def _compute_novelty(self, batches_per_epoch: float, contribution_count: float) -> tuple[float, float]:
        """Return the expected shares of the examples that are unused, and of this round's draws that are new.

        Like the server's epochs, both count `local_steps` batches for each contribution.
        """
        epochs = self.local_steps / max(batches_per_epoch, 1e-9)
        unused_share = math.exp(-contribution_count * epochs)
        return unused_share, unused_share * -math.expm1(-epochs) / epochs
