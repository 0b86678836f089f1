"""The server's round: one step on each shared block along the cohort's mean direction, or a rollback.

With m the cohort's mean direction, K the local steps, t the round, and u the sum of c * (1 - f) over
the rounds so far:

    momentum   <- b * momentum + (1 - b) * (m + input_penalty * q(11) * s^2 * compute_input_penalty(layer 1))
    encoder    <- r(weight_decay) * encoder - a * spectral_step * equalize_spectra(momentum)
    embedding  <- shrink(embedding - a * clip(e * m, limit), a * e * embedding_penalty * q(6) sqrt(s) / n)
    weighting  <- r(weighting_decay) * weighting - a * project(weighting_scale * sqrt(d) K weighting_step m)
    head, v    <- themselves - c * max(d * h, min(h, 1 / curvature)) * m,  h = K * inner step  (if global)
    a           = c / sqrt(1 + t / step_decay_rounds) / max(1, min(2 t, epochs) / annealing_start)^2
    b           = (60 * initial_momentum + u * server_momentum) / (60 + u)
    c           = sqrt(f + (1 - f) * min(1, banks / 30)), where f is the mean weight of their caches
    d           = 1 / (1 + (u / local_decay_rounds)^2), the factor on the banks' local steps
    e           = embedding_step / (1 + epochs / 6)
    s           = 1 / (1 + n / 700), where the distinct examples fill n batches
    q(k)        = epochs^2 / (epochs^2 + k^2), which rises to 1 as the examples are reused
    r(w)        = 1 - a * w * q(11) * s

After a rollback or a warm start, the step scale multiplies every step, the decay and the shrinkage.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from fallowmere.bilevel.arrays import (
    apply_head_prior,
    create_scalar,
    create_zeros,
    get_group,
    get_scalar,
    name_group,
    select_blocks,
)
from fallowmere.bilevel.default.monitor import Statistics, initialize_monitor, update_monitor
from fallowmere.bilevel.default.options import FallowmereOptions
from fallowmere.bilevel.default.penalties import compute_input_penalty, shrink_in_place
from fallowmere.bilevel.default.spectral import equalize_spectra
from fallowmere.bilevel.default.state import (
    AVERAGE,
    CURVATURE,
    DENSE_BLOCKS,
    DIRECTION,
    DISTINCT_BATCHES,
    FIRST_VALID_ROUND,
    MEAN_IMPORTANCE,
    MOMENTUM,
    ROUND,
    SINGULAR_SCALES,
    STEP_SCALE,
    UNCORRECTED_ROUNDS,
    USED_BATCHES,
    get_mean_decay,
)
from fallowmere.bilevel.optimizers import compute_polynomial_decay, project_onto_ball, update_average
from fallowmere.bilevel.problem import (
    AUXILIARY,
    BLOCKS,
    EMBEDDING,
    ENCODER,
    HEAD,
    SCORED_BLOCKS,
    WARM_START,
    WEIGHTING,
    Arrays,
    HeadMode,
    Vector,
)

AVERAGED_BLOCKS = (*SCORED_BLOCKS, WEIGHTING)
_ZERO_SCALARS = (
    ROUND,
    FIRST_VALID_ROUND,
    CURVATURE,
    MEAN_IMPORTANCE,
    USED_BATCHES,
    DISTINCT_BATCHES,
    UNCORRECTED_ROUNDS,
)
HALF_DECAY_EPOCHS = 11  # Weight decay and the input penalty have half their strength after these epochs.
HALF_EMBEDDING_EPOCHS = 6  # By then the embedding's step is halved, and its penalty has half its strength.
HALF_MOMENTUM_ROUNDS = 60  # The momentum is halfway between its initial and its final value by then.
HALF_SCARCITY_BATCHES = 700  # Weight decay is halved if the distinct examples fill this many batches.
MAX_WEIGHTING_CHANGE = 0.9  # The limit on the norm of the weight model's change in a round.
FULL_COHORT_SIZE = 30  # Fewer contributors give a noisier direction, and smaller steps.
ROLLBACK_STEP_SHARE, STEP_RECOVERY = 0.5, 1.03
WARM_STEP_SCALE = 0.3  # Full steps on the first, unaveraged direction would undo much of a trained model.
CURVATURE_MARGIN = 2.0  # One power iteration underestimates, and some banks are above the mean.


def count_epochs(state: Arrays) -> float:
    """Return how often each distinct example has been used, on average."""
    return get_scalar(state, USED_BATCHES) / (1 + get_scalar(state, DISTINCT_BATCHES))


def compute_reuse(state: Arrays, half_epochs: float) -> float:
    """Return a factor that is 0 while the examples are new, and 1/2 after `half_epochs` epochs."""
    return 1 - 1 / (1 + (count_epochs(state) / half_epochs) ** 2)


def compute_scarcity(state: Arrays) -> float:
    """Return a factor that falls from 1 toward 0 with the number of distinct examples."""
    return 1 / (1 + get_scalar(state, DISTINCT_BATCHES) / HALF_SCARCITY_BATCHES)


def compute_cohort_scale(contributor_count: int, freshness: float) -> float:
    """Return the factor on a round's steps that keeps their noise from the sampling of banks constant.

    Banks with a cached direction take part often. They are most of the consortium rather than a sample.
    """
    return math.sqrt(freshness + (1 - freshness) * min(contributor_count / FULL_COHORT_SIZE, 1))


def compute_average(state: Arrays) -> Arrays:
    """Return the moving average with the current point included."""
    round_count = get_scalar(state, ROUND)
    decay = compute_polynomial_decay(max(round_count - 1, 0))
    return {
        name: update_average(vector, state[name], decay) for name, vector in get_group(AVERAGE, state).items()
    }


@dataclass(frozen=True)
class Server:
    """The server's side of `Fallowmere`."""

    head: HeadMode
    local_steps: int
    options: FallowmereOptions
    encoder_shapes: Sequence[tuple[int, int]]

    def initialize(self, parameters: Arrays) -> Arrays:
        """Return the state before the first round. A warm start's head replaces the prior."""
        parameters = apply_head_prior(self.head, parameters)
        return {
            **select_blocks(parameters, BLOCKS),
            **name_group(AVERAGE, select_blocks(parameters, AVERAGED_BLOCKS)),
            **name_group(DIRECTION, create_zeros(select_blocks(parameters, DENSE_BLOCKS[self.head]))),
            **initialize_monitor(),
            **{key: create_scalar(0) for key in _ZERO_SCALARS},
            MOMENTUM: np.zeros_like(parameters[ENCODER]),
            SINGULAR_SCALES: np.zeros(len(self._get_shapes(parameters)), np.float32),
            STEP_SCALE: create_scalar(WARM_STEP_SCALE if WARM_START in parameters else 1),
        }

    def update(self, state: Arrays, sums: Arrays, contributor_count: int) -> tuple[Arrays, dict[str, float]]:
        """Return the next state and the round's metrics."""
        totals = Statistics.from_segments(sums)
        monitor, metrics, has_diverged = update_monitor(state, totals, self.options.divergence_ratio)
        state = state | monitor | self._count_examples(state, totals, contributor_count)
        cohort_scale = compute_cohort_scale(contributor_count, totals.freshness)
        if has_diverged:
            changes = self._roll_back(state)
        else:
            changes = self._take_step(state, sums, contributor_count, cohort_scale)
            curvature = CURVATURE_MARGIN * totals.curvature / contributor_count
            changes[CURVATURE] = create_scalar((get_scalar(state, CURVATURE) + curvature) / 2)
        changes[UNCORRECTED_ROUNDS] = state[UNCORRECTED_ROUNDS] + cohort_scale * (1 - totals.freshness)
        state = state | changes | {ROUND: state[ROUND] + 1}
        return state, metrics | {"diverged": float(has_diverged), STEP_SCALE: get_scalar(state, STEP_SCALE)}

    def _count_examples(self, state: Arrays, totals: Statistics, contributor_count: int) -> Arrays:
        importance = create_scalar(totals.importance / contributor_count)
        return {
            MEAN_IMPORTANCE: update_average(state[MEAN_IMPORTANCE], importance, get_mean_decay(state)),
            DISTINCT_BATCHES: state[DISTINCT_BATCHES] + self.local_steps * totals.novelty,
            USED_BATCHES: state[USED_BATCHES] + self.local_steps * contributor_count,
        }

    def _roll_back(self, state: Arrays) -> Arrays:
        """Return to the moving average, which excludes the diverged point, with smaller steps."""
        return {
            **get_group(AVERAGE, state),
            **create_zeros(select_blocks(state, (AUXILIARY, MOMENTUM))),
            FIRST_VALID_ROUND: state[ROUND] + 1,
            STEP_SCALE: ROLLBACK_STEP_SHARE * state[STEP_SCALE],
        }

    def _take_step(self, state: Arrays, sums: Arrays, contributor_count: int, cohort_scale: float) -> Arrays:
        step_scale = get_scalar(state, STEP_SCALE)
        means = {name: sums[name] / np.float32(contributor_count) for name in DENSE_BLOCKS[self.head]}
        weighting_step_size, inner_step_size = self._compute_step_sizes(state)
        schedule = cohort_scale * self._compute_schedule(state)
        reuse = compute_reuse(state, HALF_DECAY_EPOCHS)
        decay_scale = schedule * step_scale * reuse * compute_scarcity(state)
        encoder = (1 - decay_scale * self.options.weight_decay) * state[ENCODER]
        weighting = (1 - decay_scale * self.options.weighting_decay) * state[WEIGHTING]

        direction = self._add_input_penalty(state, means[ENCODER])
        momentum = update_average(state[MOMENTUM], direction, self._compute_momentum_decay(state))
        encoder_step, singular_scales = self._compute_encoder_step(state, momentum)
        weighting_step = project_onto_ball(
            np.float32(weighting_step_size) * means[WEIGHTING], MAX_WEIGHTING_CHANGE
        )
        return {
            ENCODER: encoder - schedule * step_scale * encoder_step,
            EMBEDDING: self._move_embedding(state, sums[EMBEDDING], contributor_count, schedule * step_scale),
            WEIGHTING: weighting - schedule * weighting_step,
            **self._move_inner_blocks(state, means, cohort_scale * inner_step_size),
            **name_group(DIRECTION, means),
            **name_group(AVERAGE, compute_average(state)),
            MOMENTUM: momentum,
            SINGULAR_SCALES: singular_scales,
            STEP_SCALE: create_scalar(min(1.0, STEP_RECOVERY * step_scale)),
        }

    def _compute_step_sizes(self, state: Arrays) -> tuple[float, float]:
        """Return the server's step sizes for the weight model and for the inner blocks.

        The sum of a round's local step sizes gives the mean of the banks' local results. That sum goes to 0.
        The weight model's step follows it more slowly: it would stall otherwise, and would fit the trusted
        rows if constant. The inner blocks keep the step that is stable without any local steps.
        """
        curvature = get_scalar(state, CURVATURE)
        local_sizes = self.options.get_local_steps(get_scalar(state, STEP_SCALE), curvature)
        decay = self.options.compute_local_decay(get_scalar(state, UNCORRECTED_ROUNDS))
        weighting_sum, inner_sum = (self.local_steps * local_sizes[name] for name in (WEIGHTING, HEAD))
        return (
            self.options.weighting_scale * weighting_sum * math.sqrt(decay),
            inner_sum * max(decay, 1 / max(1.0, inner_sum * curvature)),
        )

    def _compute_momentum_decay(self, state: Arrays) -> float:
        """Early directions are outdated within a few rounds; late ones are mostly sampling noise."""
        initial_share = 1 / (1 + get_scalar(state, UNCORRECTED_ROUNDS) / HALF_MOMENTUM_ROUNDS)
        return (
            initial_share * self.options.initial_momentum + (1 - initial_share) * self.options.server_momentum
        )

    def _move_inner_blocks(self, state: Arrays, means: Arrays, step_size: float) -> Arrays:
        if self.head == "local":
            return {}
        head, auxiliary = (state[name] - np.float32(step_size) * means[name] for name in (HEAD, AUXILIARY))
        return {HEAD: head, AUXILIARY: project_onto_ball(auxiliary, self.options.auxiliary_radius)}

    def _compute_schedule(self, state: Arrays) -> float:
        """Return the factor on the outer steps. Its sum is finite once the data is exhausted."""
        round_count = get_scalar(state, ROUND)
        exhaustion = max(1.0, min(2 * round_count, count_epochs(state)) / self.options.annealing_start)
        return 1 / math.sqrt(1 + round_count / self.options.step_decay_rounds) / exhaustion**2

    def _add_input_penalty(self, state: Arrays, direction: Vector) -> Vector:
        """Return the encoder's `direction` with the gradient of the penalty on its first matrix added."""
        reuse = compute_reuse(state, HALF_DECAY_EPOCHS)
        strength = self.options.input_penalty * reuse * compute_scarcity(state) ** 2
        result = direction.copy()
        for shape in self._get_shapes(state)[:1]:
            size = math.prod(shape)
            result[:size] += strength * compute_input_penalty(state[ENCODER][:size].reshape(shape)).ravel()
        return result

    def _compute_encoder_step(self, state: Arrays, momentum: Vector) -> tuple[Vector, Vector]:
        step, singular_scales = equalize_spectra(
            momentum,
            self._get_shapes(state),
            state[SINGULAR_SCALES],
            scale_decay=get_mean_decay(state),
            damping=self.options.spectral_damping,
        )
        return self.options.spectral_step * step, singular_scales

    def _move_embedding(self, state: Arrays, total: Vector, contributor_count: int, scale: float) -> Vector:
        """Clipping lets a step be large enough for rare values and still stable for the frequent ones."""
        step_size = scale * self.options.embedding_step / (1 + count_epochs(state) / HALF_EMBEDDING_EPOCHS)
        limit = scale * self.options.max_embedding_change
        embedding = total * np.float32(-step_size / contributor_count)
        np.clip(embedding, -limit, limit, out=embedding)
        embedding += state[EMBEDDING]
        reuse = compute_reuse(state, HALF_EMBEDDING_EPOCHS)
        penalty = self.options.embedding_penalty * reuse * math.sqrt(compute_scarcity(state))
        return shrink_in_place(embedding, step_size * penalty / (1 + get_scalar(state, DISTINCT_BATCHES)))

    def _get_shapes(self, blocks: Arrays) -> Sequence[tuple[int, int]]:
        size = blocks[ENCODER].size
        return self.encoder_shapes or ([(1, size)] if size else [])
