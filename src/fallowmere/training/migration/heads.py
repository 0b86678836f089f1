"""A bank's parameters for a model of format version 1, by the methods of the release that trained it.

That release stored no fitted head, and its encoders do not suit the present fit
(journal/bugs/stored-run-scores.md).
"""

import math

import numpy as np

from fallowmere.bilevel.arrays import gather_blocks, get_scalar, select_blocks
from fallowmere.bilevel.optimizers import clip_in_place, compute_polynomial_decay, update_average
from fallowmere.bilevel.problem import (
    HEAD,
    OFFSETS,
    POSITIVE_RATIO,
    SCORED_BLOCKS,
    Arrays,
    BilevelProblem,
    Vector,
)

# The options of that release's default algorithm that the fit reads, with their defaults.
FIT_OPTIONS = {
    "head_fit_steps": 100,
    "inner_step": 0.5,
    "hypergradient_coefficient": 0.6,
    "shrinkage": 0.2,
    "max_direction_norm": 1.0,
    "absence_decay": 0.7,
}
_STEP_SHARE = 0.5
_MIN_FRESHNESS = 0.05


def personalize_default_model(
    model: Arrays, private: Arrays, is_head_local: bool, problem: BilevelProblem, rng: np.random.Generator
) -> Arrays:
    """Return the blocks to calibrate, given the default algorithm's `model` and stored `private` state."""
    parameters = select_blocks(model, (*SCORED_BLOCKS, POSITIVE_RATIO))
    return parameters | {HEAD: _fit_head(model, private, problem, rng)} if is_head_local else parameters


def _fit_head(model: Arrays, private: Arrays, problem: BilevelProblem, rng: np.random.Generator) -> Vector:
    """Return the shared head plus the bank's stored residual, after averaged SGD steps on the residual."""
    full_residual = _restore_residual(model, private)
    step_count, inner_step = int(get_scalar(model, "head_fit_steps")), get_scalar(model, "inner_step")
    trusted_coefficient = get_scalar(model, "hypergradient_coefficient")
    sample = problem.draw_sample(rng, max(step_count, 1))
    point = gather_blocks(sample.support, model | {OFFSETS: private.get(OFFSETS, model[OFFSETS])})
    average = residual = sample.support.gather(HEAD, full_residual)
    step_size = _STEP_SHARE * inner_step / max(1.0, inner_step * get_scalar(model, "curvature"))
    shrinkage = get_scalar(model, "shrinkage") / (1 + problem.batches_per_epoch)
    for batch_index in range(step_count):
        own_point = point | {HEAD: point[HEAD] + residual}
        gradient = sample.compute_train_gradient(own_point, batch_index)[HEAD]
        gradient += trusted_coefficient * sample.compute_trusted_gradient(own_point, batch_index)[HEAD]
        direction = clip_in_place(gradient, get_scalar(model, "max_direction_norm")) + shrinkage * residual
        residual = np.subtract(residual, step_size * direction, dtype=np.float32)
        average = update_average(average, residual, compute_polynomial_decay(batch_index))
    return model[HEAD] + sample.support.scatter(HEAD, average, full_residual)


def _restore_residual(model: Arrays, private: Arrays) -> Vector:
    """Return the residual of the bank's last merged round, decayed by the rounds that it has missed since."""
    bank_round, model_round = get_scalar(private, "round"), get_scalar(model, "round")
    if private and get_scalar(model, "first_valid_round") <= bank_round < model_round:
        freshness = math.pow(get_scalar(model, "absence_decay"), model_round - bank_round - 1)
        if freshness >= _MIN_FRESHNESS:
            return np.float32(freshness) * private[f"residual/{HEAD}"]
    return np.zeros_like(model[HEAD])
