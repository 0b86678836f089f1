"""The server's round: a chain of transforms, each of which maps a state and the round's sums to a state."""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from fallowmere.bilevel.algorithm import Segments
from fallowmere.bilevel.arrays import compute_means, get_scalar
from fallowmere.bilevel.default import category_codes
from fallowmere.bilevel.default.bounds import EncoderBounds
from fallowmere.bilevel.default.census import update_census
from fallowmere.bilevel.default.curvature import (
    DIRECTION,
    Basis,
    invert_whiteners,
    is_refresh_round,
    join_segments,
    update_curvature,
)
from fallowmere.bilevel.default.momentum import adapt_scale, add_step
from fallowmere.bilevel.default.objective import (
    FIFTH_REVISION,
    FIRST_REVISION,
    SECOND_REVISION,
    THIRD_REVISION,
)
from fallowmere.bilevel.default.outliers import DISAGREEMENT
from fallowmere.bilevel.default.prior import (
    INITIAL_PRECISION,
    compute_prior_gradient,
    decompose_curvature,
    solve_newton_step,
    update_precisions,
)
from fallowmere.bilevel.default.settings import Settings
from fallowmere.bilevel.default.state import (
    CATCH_UP_ROUND,
    HISTORY,
    NEW_ROWS,
    PRIOR_DIRECTION,
    TRAINS_WHILE_FROZEN,
    VALIDATION,
    WEIGHTING_DIRECTION,
    PrivatePrior,
    ServerState,
)
from fallowmere.bilevel.default.stopping import StoppingState, update_stopping
from fallowmere.bilevel.default.tables import update_table
from fallowmere.bilevel.default.weighting import update_weighting
from fallowmere.bilevel.optimizers import clip_in_place, clip_spectral_norm, update_average
from fallowmere.bilevel.problem import CORRECTION, EFFECTS, EMBEDDING, ENCODER, Arrays, Vector
from fallowmere.bilevel.segments import RowValues
from fallowmere.recurrences import Recurrences

STEP_SHARES = {CORRECTION: 0.5}
# The limit on the largest singular value of an ENCODER matrix's scaled step, as a multiple of `max_change`.
# The layers' changes multiply, and `max_change` alone lets a step of rank 1 have sqrt(width) times its value.
MAX_SPECTRAL_RATIO = 5 / 3
CORRECTION_PRECISION = 50.0  # A prior precision over the root of a typical bank's trusted frauds.
INITIAL_OFFSET_BANKS = 4.0  # In each round, the initial offsets count as much as this many banks.
FREE_OFFSET_COUNT = 2  # The leading offsets, which do not describe a source, are exempt.
WORSE_ROUND_COUNT = 20
RESTART_BANK_RATIO = 1.25
AVERAGE_SLOPE_RATIO = 0.5  # An average of checkpoints is too small, so scaling it up also helps on new rows.
HORIZON_SCALE, HORIZON_POWER = 2.4, 0.34
# `Structure.saved_round_count` grows from 0 between these. With the second, a further cycle follows.
SAVING_EXAMPLE_COUNTS = (4e6, 8e6)
FINAL_STEP_SHARE = 0.1
AVERAGE_POWER = 8  # An iterate's weight in the moving average grows with about this power of its round.
PRECISION_STEP, OFFSET_STEP = 0.5, 0.7
MAX_HEAD_PRECISION = 1e5
EXTENSION_WARMUP_ROUNDS = 10
MAX_FULL_WEIGHT_COUNT = 100  # A bank that claims a huge count cannot lower the weight of one with this many.


@dataclass(frozen=True)
class Round:
    """The sum of `contributor_count` uploads, with the arrays of the state that are not in `ServerState`."""

    settings: Settings
    sums: Segments
    contributor_count: int
    weighting_prior_scale: float
    revision: int
    bounds: EncoderBounds
    row_overlap: float = 0.0
    is_restarted: bool = False
    is_frozen: bool = False

    @property
    def dense_prior_factor(self) -> float:
        """The factor on the dense prior. It replaces early stopping for rows that were fitted before."""
        return 1 if self.is_restarted else 1 + self.row_overlap

    @cached_property
    def means(self) -> Arrays:
        """The cohort's mean of each dense segment."""
        dense = {name: total for name, total in self.sums.items() if not isinstance(total, RowValues)}
        return compute_means(dense, self.contributor_count)


def count_useful_rounds(state: ServerState) -> float:
    """Return the number of rounds after which more training would mostly fit the examples' noise."""
    return HORIZON_SCALE * math.pow(state.census.example_count, HORIZON_POWER)


def compute_horizon(settings: Settings, state: ServerState) -> float:
    """Return the number of steps after which the current cycle of training ends."""
    if settings.extension:
        return settings.extension[1]
    structure, example_count = settings.structure, state.census.example_count
    saved_count = round(np.interp(example_count, SAVING_EXAMPLE_COUNTS, (0, structure.saved_round_count)))
    max_rounds = settings.options.max_rounds or structure.max_rounds - saved_count
    return settings.horizon_share * min(count_useful_rounds(state), max_rounds)


def compute_schedule(settings: Settings, state: ServerState) -> float:
    """Return the factor on all dense steps. It falls linearly until the horizon, and has a finite sum."""
    start = settings.extension[0] if settings.extension else 0
    progress = (state.round - start) / (compute_horizon(settings, state) - start)
    schedule = max(1 - progress, FINAL_STEP_SHARE / max(progress, 1) ** 2)
    if settings.extension:
        return schedule * min((state.round - start + 1) / EXTENSION_WARMUP_ROUNDS, 1)
    return schedule * min(0.5 + (state.round + 1) / (state.warm_rounds + 1), 1)


def compute_mean_weight(settings: Settings, state: ServerState) -> float:
    """Return the banks' mean weight, by which a mean direction exceeds the gradient of one example."""
    return math.sqrt(min(state.census.bank_example_count, settings.max_example_count))


def compute_full_weight_count(settings: Settings, state: ServerState) -> float | None:
    """Return `View.full_weight_count`.

    The priors and the horizon suit the large banks' examples, so the model would memorize those of a small
    bank, which have far more weight.
    """
    if state.census.mean_count is None:
        return None
    return min(state.census.excess_count, settings.max_example_count, MAX_FULL_WEIGHT_COUNT)


def compute_penalties(settings: Settings, state: ServerState, prior_factor: float) -> Vector:
    """Return each row's prior precision for one example."""
    layout, census = settings.get_layout(state.block_sizes), state.census
    penalties = state.precisions / np.float32(census.example_count / prior_factor)
    for name, rows in zip(layout.block_names, layout.split_rows(penalties), strict=True):
        if name == CORRECTION:
            rows[:] = CORRECTION_PRECISION / census.bank_count / compute_mean_weight(settings, state)
    return np.float32(settings.options.prior_scale) * penalties


def count_examples(state: ServerState, current: Round) -> ServerState:
    """Update the number of banks and of examples."""
    return replace(state, census=update_census(state.census, current.sums, current.contributor_count))


def track_disagreement(state: ServerState, current: Round) -> ServerState:
    """Move the median disagreement by the banks' mean clipped difference from it."""
    median = state.median_disagreement + get_scalar(current.means, DISAGREEMENT)
    return replace(state, median_disagreement=max(median, 0))


def track_curvature(state: ServerState, current: Round) -> ServerState:
    """Update the Kronecker factors. The result's `direction` is not whitened until `whiten_direction`."""
    layout, curvature = current.settings.get_layout(state.block_sizes), state.curvature
    inverse = invert_whiteners(layout, curvature.whiteners)
    if is_refresh_round(state.round):
        damping = current.settings.options.damping
        curvature = update_curvature(curvature, inverse, current.means, state.round, damping)
    direction = inverse.multiply(join_segments(layout, current.means, DIRECTION))
    return replace(state, curvature=curvature, direction=direction)


def estimate_row_overlap(state: ServerState, current: Round) -> float:
    """Return how far the initial `state.point` was fitted on this run's rows, from 0 (new rows) to 1.

    On fitted rows the loss gradient balances the prior's, so scaling the encoder up lowers the loss. On new
    rows it does not. The result is that slope over the slope of a prior with INITIAL_PRECISION.
    """
    state = track_curvature(count_examples(state, current), current)
    layout = current.settings.get_layout(state.block_sizes)
    weights, direction = (layout.split_blocks(vector)[ENCODER] for vector in (state.point, state.direction))
    loss_slope = float(direction @ weights) / compute_mean_weight(current.settings, state)
    penalty = current.settings.options.prior_scale * INITIAL_PRECISION / state.census.example_count
    ratio = -loss_slope / (penalty * float(weights @ weights) + 1e-30)
    return min(max(ratio - AVERAGE_SLOPE_RATIO * (current.revision > SECOND_REVISION), 0), 1)


def restart_dense_matrices(
    state: ServerState, current: Round, point: Vector, parent_bank_count: float
) -> ServerState | None:
    """Return the initial `state` at the cold start's `point` if the consortium has grown, and otherwise None.

    Only the third revision does this. `fallowmere.bilevel.default.restart` has replaced it.
    """
    state = count_examples(state, current)
    if state.census.bank_count < RESTART_BANK_RATIO * parent_bank_count:
        return None
    return replace(state, point=point, average=point, stopping=StoppingState(point))


def adapt_private_prior(state: ServerState, current: Round) -> ServerState:
    """Move the prior of the private parameters toward the maximum of the evidence."""
    direction, prior = current.means[PRIOR_DIRECTION], state.private_prior
    precision = prior.head_precision * math.exp(PRECISION_STEP * direction[0])
    means = prior.offset_means + np.float32(OFFSET_STEP) * direction[1:]
    if current.revision > SECOND_REVISION:
        for index, (mean, strength) in current.settings.structure.offset_priors.items():
            means[index] -= OFFSET_STEP * strength / state.census.bank_count * (means[index] - mean)
    # Few banks cannot tell frauds from false positives that resemble them.
    decay = state.census.bank_count / (state.census.bank_count + INITIAL_OFFSET_BANKS)
    means[FREE_OFFSET_COUNT:] = update_average(means, state.initial_offset_means, decay)[FREE_OFFSET_COUNT:]
    structure, is_earlier = current.settings.structure, current.revision <= FIFTH_REVISION
    min_precision = structure.earlier_min_head_precision if is_earlier else structure.min_head_precision
    precision = min(max(precision, min_precision), MAX_HEAD_PRECISION)
    return replace(state, private_prior=PrivatePrior(means, precision))


def adapt_shared_prior(state: ServerState, current: Round) -> ServerState:
    """Do the same for the dense matrices after each refresh. It reads no sum: see `prepare_transforms`."""
    if state.round == 0 or not is_refresh_round(state.round - 1):
        return state
    layout = current.settings.get_layout(state.block_sizes)
    example_count = (
        state.census.example_count / current.settings.options.prior_scale / current.dense_prior_factor
    )
    precisions = update_precisions(
        state.precisions, layout, state.curvature.factors, state.average, example_count
    )
    return replace(state, precisions=precisions)


def take_newton_step(state: ServerState, current: Round) -> ServerState:
    """Move the dense matrices by a share of the Newton step, with momentum."""
    settings, options = current.settings, current.settings.options
    layout = settings.get_layout(state.block_sizes)
    penalties = compute_penalties(settings, state, current.dense_prior_factor)
    gradient = state.direction / np.float32(compute_mean_weight(settings, state))
    gradient += compute_prior_gradient(layout, penalties, state.point)
    gradient = current.bounds.project_gradient(layout, state.point, gradient)
    step = solve_newton_step(
        layout, state.curvature.factors, penalties, gradient, options.damping, state.precisions
    )
    newton_norm = float(np.linalg.norm(step))
    factors = settings.structure.list_step_factors(layout)
    momentum = adapt_scale(state.momentum, gradient, options.momentum)
    for name, matrix, factor in zip(layout.block_names, layout.split_matrices(step), factors, strict=True):
        matrix *= options.server_step
        clip_in_place(matrix.ravel(), options.max_change * math.sqrt(min(matrix.shape)))
        matrix *= factor * STEP_SHARES.get(name, 1) * compute_schedule(settings, state)
        if name == ENCODER and current.revision > FIFTH_REVISION:
            clip_spectral_norm(matrix, factor * MAX_SPECTRAL_RATIO * options.max_change / momentum.scale)
    momentum = add_step(momentum, step, gradient, options.momentum)
    step_size = float(np.linalg.norm(momentum.step)) / (newton_norm + 1e-30)
    point = current.bounds.project_point(layout, state.point - momentum.get_change(options.momentum))
    return replace(state, point=point, momentum=momentum, step_size=step_size)


def get_average_decay(round_index: int) -> float:
    """Return the weight of the previous moving average after the step of `round_index`."""
    return round_index / (round_index + AVERAGE_POWER)


def keep_best_average(state: ServerState, current: Round) -> ServerState:
    """Update the moving average of the point, and keep it unless the validation loss has risen."""
    average = update_average(state.average, state.point, get_average_decay(state.round))
    stopping = update_stopping(
        state.stopping,
        current.sums[VALIDATION],
        current.contributor_count,
        state.census.bank_example_count,
        state.average,
        state.round,
    )
    return replace(state, average=average, stopping=stopping)


def has_converged(settings: Settings, state: ServerState) -> bool:
    """Return whether the schedule has ended, or the validation loss has stayed above its best."""
    return state.round >= min(compute_horizon(settings, state), state.stopping.best_round + WORSE_ROUND_COUNT)


def whiten_direction(state: ServerState, current: Round) -> ServerState:
    """Express the mean direction in the basis of the next round."""
    whitening = Basis.unpack(current.settings.get_layout(state.block_sizes), state.curvature.whiteners)
    return replace(state, direction=whitening.multiply(state.direction))


def move_source_weights(state: ServerState, current: Round) -> ServerState:
    """Move the source weights along the hypergradient."""
    options = current.settings.options
    step = options.source_step * compute_schedule(current.settings, state)
    penalty = options.prior_scale * current.weighting_prior_scale / math.sqrt(state.census.bank_count)
    direction = current.means[WEIGHTING_DIRECTION]
    return replace(state, weighting=update_weighting(state.weighting, direction, step, penalty))


TRANSFORMS: tuple[Callable[[ServerState, Round], ServerState], ...] = (
    adapt_shared_prior,
    count_examples,
    track_disagreement,
    track_curvature,
    adapt_private_prior,
    take_newton_step,
    keep_best_average,
    whiten_direction,
    move_source_weights,
)
FROZEN_TRANSFORMS = (count_examples, track_disagreement, track_curvature, keep_best_average, whiten_direction)


def prepare_transforms(state: ServerState, current: Round) -> None:
    """Cache the decompositions of the next `TRANSFORMS` that do not depend on `current.sums`."""
    layout, state = current.settings.get_layout(state.block_sizes), adapt_shared_prior(state, current)
    invert_whiteners(layout, state.curvature.whiteners)
    if not is_refresh_round(state.round):
        damping = current.settings.options.damping
        decompose_curvature(layout, state.curvature.factors, state.precisions, damping)


def list_recurrences(settings: Settings, round_index: int) -> Recurrences:
    """Return the operations by which `TRANSFORMS` derive three arrays from the step, to shorten a delta."""
    step, velocity, decay = "momentum/step", "momentum/velocity", settings.options.momentum
    return {
        velocity: ((velocity, decay), (step, 1.0)),
        "point": ((velocity, decay), (step, -1.0), ("point", 1.0)),
        "average": (("average", -1.0), ("point", 1 - get_average_decay(round_index)), ("average", 1.0)),
    }


def compute_table_changes(state: ServerState, arrays: Arrays, current: Round) -> dict[str, RowValues]:
    """Return the new values of the rows that the round has read, for the tables and histories in `arrays`."""
    settings, options = current.settings, current.settings.options
    weight = compute_mean_weight(settings, state)
    # With too high a count, repeated examples count as new evidence, and the tables memorize them.
    census = state.census
    example_count = census.example_count if current.revision == FIRST_REVISION else census.lower_example_count
    # A private head learns its bank's region without them, and they help it to fit false labels.
    has_codes = current.revision > THIRD_REVISION and settings.head == "global" and EFFECTS in arrays
    has_new_rows = state.round >= get_scalar(arrays, CATCH_UP_ROUND, 0.0)
    changes = {}
    for name, values in settings.select_tables(arrays).items():
        table, total, history = settings.structure.tables[name], current.sums[name], f"{HISTORY}/{name}"
        if has_codes and name == EMBEDDING:
            table = replace(table, tail_weight=category_codes.TAIL_WEIGHT)
        is_fixed = current.is_frozen and not (name == EFFECTS and TRAINS_WHILE_FROZEN in arrays)
        changes[name], changes[history] = update_table(
            replace(
                table,
                step=0 if is_fixed else options.table_step * table.step,
                precision=options.prior_scale * table.precision,
                tail_weight=table.tail_weight * (current.revision > SECOND_REVISION),
                catch_up_gain=table.catch_up_gain * (current.revision > THIRD_REVISION),
            ),
            values,
            arrays[history],
            RowValues(total.indices, np.float32(weight) * total.values),
            round_index=state.warm_rounds + state.round,
            round_passes=settings.structure.member_count
            * current.contributor_count
            * weight**2
            / example_count,
            is_new=arrays.get(f"{NEW_ROWS}/{name}") if has_new_rows else None,
        )
    if has_codes and state.round == 1 and (current.is_restarted or not state.warm_rounds):
        changes[EMBEDDING] = category_codes.add_codes(
            arrays[EMBEDDING], changes[EMBEDDING], changes[f"{HISTORY}/{EFFECTS}"]
        )
    return changes
