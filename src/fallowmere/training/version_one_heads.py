"""A bank's parameters for a model of format version 1, by the methods of the release that trained it.

That release stored no fitted head, and its encoders do not suit the present fit
(journal/bug-stored-run-scores.md).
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
from fallowmere.data.rows import concatenate_rows
from fallowmere.models.stratified import MAX_CALIBRATION_ROWS, StratifiedProblem, fit_shift

# The default options of that release's default algorithm.
_STEP_COUNT = 100
_INNER_STEP = 0.5
_STEP_SHARE = 0.5
_TRUSTED_COEFFICIENT = 0.6
_SHRINKAGE = 0.2
_MAX_DIRECTION_NORM = 1.0
_ABSENCE_DECAY = 0.7
_MIN_FRESHNESS = 0.05


def personalize_default_model(
    model: Arrays, private: Arrays, is_head_local: bool, problem: BilevelProblem, rng: np.random.Generator
) -> Arrays:
    """Return the blocks to calibrate, given the default algorithm's `model` and stored `private` state."""
    parameters = select_blocks(model, (*SCORED_BLOCKS, POSITIVE_RATIO))
    return parameters | {HEAD: _fit_head(model, private, problem, rng)} if is_head_local else parameters


def calibrate_on_all_rows(parameters: Arrays, problem: BilevelProblem) -> Arrays:
    """Calibrate on the whole validation table, including the rows that are now held out."""
    if not isinstance(problem, StratifiedProblem):
        return problem.calibrate(parameters)
    bank, classifier = problem.bank, problem.classifier
    prior_shift = problem.compute_balance_shift() + math.log(get_scalar(parameters, POSITIVE_RATIO, 1.0))
    rows = concatenate_rows([table.read(MAX_CALIBRATION_ROWS) for table in (bank.trusted, bank.held_out)])
    shift = fit_shift(classifier.compute_logits(parameters, rows), float(rows.label.sum()), prior_shift)
    return parameters | {HEAD: classifier.shift_logits(parameters[HEAD], shift)}


def _fit_head(model: Arrays, private: Arrays, problem: BilevelProblem, rng: np.random.Generator) -> Vector:
    """Return the shared head plus the bank's stored residual, after averaged SGD steps on the residual."""
    full_residual = _restore_residual(model, private)
    sample = problem.draw_sample(rng, _STEP_COUNT)
    point = gather_blocks(sample.support, model | {OFFSETS: private.get(OFFSETS, model[OFFSETS])})
    average = residual = sample.support.gather(HEAD, full_residual)
    step_size = _STEP_SHARE * _INNER_STEP / max(1.0, _INNER_STEP * get_scalar(model, "curvature"))
    shrinkage = _SHRINKAGE / (1 + problem.batches_per_epoch)
    for batch_index in range(_STEP_COUNT):
        own_point = point | {HEAD: point[HEAD] + residual}
        gradient = sample.compute_train_gradient(own_point, batch_index)[HEAD]
        gradient += _TRUSTED_COEFFICIENT * sample.compute_trusted_gradient(own_point, batch_index)[HEAD]
        direction = clip_in_place(gradient, _MAX_DIRECTION_NORM) + shrinkage * residual
        residual = np.subtract(residual, step_size * direction, dtype=np.float32)
        average = update_average(average, residual, compute_polynomial_decay(batch_index))
    return model[HEAD] + sample.support.scatter(HEAD, average, full_residual)


def _restore_residual(model: Arrays, private: Arrays) -> Vector:
    """Return the residual of the bank's last merged round, decayed by the rounds that it has missed since."""
    bank_round, model_round = get_scalar(private, "round"), get_scalar(model, "round")
    if private and get_scalar(model, "first_valid_round") <= bank_round < model_round:
        freshness = math.pow(_ABSENCE_DECAY, model_round - bank_round - 1)
        if freshness >= _MIN_FRESHNESS:
            return np.float32(freshness) * private[f"residual/{HEAD}"]
    return np.zeros_like(model[HEAD])
