"""Keeps the best model by the loss on held-out noisy rows, and decides when training has converged.

Cohorts differ from round to round, so a bank reports only the change of its loss since the previous round.
The sum of the mean changes is a validation curve. It drifts by chance as banks are replaced, so the best loss
is relaxed in proportion to the share of banks that report no change.
"""

import math
from dataclasses import dataclass, replace

import numpy as np

from fallowmere.bilevel.problem import Vector
from fallowmere.bilevel.segments import Dense

MAX_CHANGE, COUNT_UNIT = 0.5, 1 / 64  # The limit keeps one bank from stopping the run.
SEGMENT = Dense(2, 32, MAX_CHANGE + COUNT_UNIT)
VALIDATION_SHARE = 0.08  # The share of the noisy rows that no round trains on: STOPPING_SHARE of a cache.
MAX_VALIDATION_EXAMPLES = 128
TOLERANCE = 0.3  # A difference counts if it exceeds this number over the root of the held-out examples.
DRIFT_PER_REPLACEMENT = 0.03
SMOOTHING_DECAY = 0.7


@dataclass(frozen=True)
class StoppingState:
    """The validation curve in nats for each example, and the model to deliver.

    Attributes:
        loss, smoothed_loss, best_loss: The curve, its moving average, and that average's lowest value.
        best_round: The last round that was not significantly worse than `best_loss`.
        best_point: That round's point, once a later round is worse. Until then it is not rewritten.
    """

    best_point: Vector
    loss: float = 0.0
    smoothed_loss: float = 0.0
    best_loss: float = 0.0
    best_round: int = -1


def report_loss(loss: float, reported_loss: float | None) -> tuple[Vector, float]:
    """Return a bank's upload, and the loss that it has then reported. A large change takes several rounds."""
    if reported_loss is None:
        return np.zeros(2, np.float32), loss
    change = min(max(loss - reported_loss, -MAX_CHANGE), MAX_CHANGE)
    return np.array([change, COUNT_UNIT], np.float32), reported_loss + change


def update_stopping(
    state: StoppingState,
    total: Vector,
    contributor_count: int,
    bank_example_count: float,
    previous_point: Vector,
    round_index: int,
) -> StoppingState:
    """Return the state after a round whose sum of `report_loss` is `total`."""
    change, report_count = float(total[0]), min(float(total[1]) / COUNT_UNIT, contributor_count)
    root = math.sqrt(min(VALIDATION_SHARE * bank_example_count, MAX_VALIDATION_EXAMPLES))
    loss = state.loss + change / max(report_count, 1) / root
    smoothed_loss = loss + SMOOTHING_DECAY * (state.smoothed_loss - loss)
    drift = DRIFT_PER_REPLACEMENT * max(1 - report_count / contributor_count, 0)
    state = replace(
        state, loss=loss, smoothed_loss=smoothed_loss, best_loss=min(state.best_loss + drift, smoothed_loss)
    )
    if smoothed_loss <= state.best_loss + TOLERANCE / root / math.sqrt(contributor_count):
        return replace(state, best_round=round_index)
    return replace(state, best_point=previous_point) if state.best_round == round_index - 1 else state


def get_best_point(state: StoppingState, point: Vector, round_count: int) -> Vector:
    """Return the model to deliver, given the `point` after `round_count` rounds."""
    return point if state.best_round == round_count - 1 else state.best_point
