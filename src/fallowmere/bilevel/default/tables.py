"""The lazy update of a table: each row is a curvature-weighted running mean of its Newton targets.

With g and c a row's summed gradient and curvature in this round, and k its decay since its last update:

    h <- k h + c
    w <- w - (step * g + (1 - k) P w) / (h + P),    P = step * precision * passes

So w = sum(c w - step * g) / (sum(c) + P) over a window that grows with the run. `passes` is how often the
window has read each distinct example, since a repeated example adds no evidence. A round costs only its rows.
A soft threshold follows, which is the proximal step of an L1 penalty of `threshold` standard errors.
With a `tail_weight`, the precision falls as |w| grows: the reweighting of a Student-t prior.
The running mean approaches a distant value slowly, such as that of a new merchant with only frauds. With a
`catch_up_gain`, a row whose gradient exceeds its sampling noise also takes a Newton step on the excess.
"""

import math

import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.default.structure import Table
from fallowmere.bilevel.problem import Matrix, Vector
from fallowmere.bilevel.segments import RowValues

HISTORY_WIDTH = 2  # A row's h, and the round of its last update.
WINDOW_OFFSET, WINDOW_POWER = 3, 2  # A round's weight is (round + offset)^power.
MAX_CHANGE = 0.4
MIN_CURVATURE = 1e-3
# The step applies to new rows, and to others from these values on. Below them, slow learning keeps the false
# labels of a disputed merchant from being fitted (journal/warm-start-restarts.md).
MAX_NEW_VALUE, CATCH_UP_VALUES = 0.2, (2.5, 3.5)
CATCH_UP_DEVIATIONS, MIN_CATCH_UP_VARIANCE, MAX_CATCH_UP = 2.0, 1.0, 1.0
NORM_LIMIT_SHARE = 0.6  # An upload's norm limit, as a share of the banks' mean weight.


def initialize_history(table: Table, values: Vector, warm_rounds: int) -> Vector:
    """Return the history of a table. Rows that an earlier run has trained start with some evidence."""
    history = np.zeros((values.size // table.width, HISTORY_WIDTH), np.float32)
    if warm_rounds:
        history[values.reshape(-1, table.width).any(axis=1)] = table.precision, warm_rounds
    return history.ravel()


def find_new_rows(table: Table, values: Vector) -> Vector:
    """Return 1 for each row for which a warm start's parent has found little or no evidence, and else 0."""
    return np.asarray(np.abs(values.reshape(-1, table.width)).max(axis=1) < MAX_NEW_VALUE, np.float32)


def find_moved_rows(values: Vector, width: int) -> Vector:
    """Return 1 for each row that is larger than one ordinary step can make a new row, and else 0.

    Only these stay new after a restart in a run of 8324d74.
    """
    return np.asarray(np.abs(values.reshape(-1, width)).max(axis=1) > MAX_NEW_VALUE + MAX_CHANGE, np.float32)


def compute_initial_decay(warm_rounds: int, round_count: int) -> float:
    """Return the share of its initial value that the prior leaves a rare row after `round_count` rounds."""
    return math.pow((warm_rounds + WINDOW_OFFSET) / (warm_rounds + round_count + WINDOW_OFFSET), WINDOW_POWER)


def create_table_upload(
    table: Table, indices: NDArray[np.intp], gradients: Matrix, curvatures: Vector, max_norm: float = math.inf
) -> RowValues:
    """Return each row's gradient and curvature. With a `max_curvature`, they are also scaled to `max_norm`.

    An embedding's curvature grows with the weights that read it, which would weaken its fixed prior without
    limit. A common factor keeps the prior's share, and changes no row's Newton target.
    """
    scales = 1 / np.maximum(curvatures / table.max_curvature, 1)
    values = np.column_stack([gradients, curvatures]) * scales[:, None]
    if table.max_curvature == math.inf:
        return RowValues(indices, values)
    norm = _estimate_sampled_norm(np.linalg.norm(values, axis=1), table.upload_rows)
    return RowValues(indices, values * np.float32(max_norm / norm) if norm > max_norm else values)


def _estimate_sampled_norm(row_norms: Vector, capacity: int) -> float:
    """Return the expected norm after priority sampling, which raises the smaller rows to a common norm."""
    if len(row_norms) <= capacity:
        return float(np.linalg.norm(row_norms))
    ascending = np.sort(row_norms)
    # That norm is the mean of what remains after the largest rows, over the remaining capacity.
    threshold = (ascending.cumsum()[-capacity:] / np.arange(1, capacity + 1)).min()
    return math.sqrt(row_norms @ np.maximum(row_norms, threshold))


def _compute_catch_up_steps(table: Table, totals: Matrix, precision: float | Vector) -> Matrix:
    """Return Newton steps on the part of each gradient that this round's sampling noise cannot explain."""
    gradients, curvatures = totals[:, :-1], np.abs(totals[:, -1:])
    limits = CATCH_UP_DEVIATIONS * np.sqrt(curvatures + MIN_CATCH_UP_VARIANCE)
    steps = (gradients - gradients.clip(-limits, limits)) / (curvatures + np.reshape(precision, (-1, 1)))
    clipped: Matrix = (table.catch_up_gain * steps).clip(-MAX_CATCH_UP, MAX_CATCH_UP).astype(np.float32)
    return clipped


def update_table(
    table: Table,
    values: Vector,
    history: Vector,
    total: RowValues,
    round_index: int,
    round_passes: float,
    is_new: Vector | None = None,
) -> tuple[RowValues, RowValues]:
    """Return the changed rows of `values` and of `history`. A round reads `round_passes` of the examples.

    `is_new` is the result of `find_new_rows` in a warm start.
    """
    rows = values.reshape(-1, table.width).take(total.indices, axis=0)
    curvatures, last_rounds = history.reshape(-1, HISTORY_WIDTH).take(total.indices, axis=0).T
    window_end = round_index + 1 + WINDOW_OFFSET
    decays = ((last_rounds + WINDOW_OFFSET) / window_end) ** WINDOW_POWER
    prior_scale = table.step * max(1, round_passes * window_end / WINDOW_POWER) + 1e-9
    curvatures = decays * curvatures + np.abs(total.values[:, -1])
    # A Python float rounds as in earlier releases, whose rounds the audit recomputes bit for bit.
    precision: float | Vector = table.precision
    if table.tail_weight:
        squared_norms = np.square(rows).sum(axis=1)
        precision = np.float32(table.precision) / (1 + table.tail_weight * table.precision * squared_norms)
    inverses = 1 / (curvatures + prior_scale * precision + MIN_CURVATURE)
    shares = prior_scale * (1 - decays) * inverses
    steps = (table.step * inverses)[:, None] * total.values[:, :-1] + (precision * shares)[:, None] * rows
    rows -= steps.clip(-MAX_CHANGE, MAX_CHANGE)
    if table.catch_up_gain:
        gates = np.interp(np.abs(rows), CATCH_UP_VALUES, (0, 1)).astype(np.float32)
        if is_new is not None:
            gates = np.maximum(gates, is_new[total.indices, None])
        # Many legitimate rows have a significant gradient at any value, so this step stops at 0.
        rows -= np.minimum(gates * _compute_catch_up_steps(table, total.values, precision), rows.clip(0))
    passes = max(1, round_passes * window_end / (WINDOW_POWER + 1))
    thresholds = table.threshold * shares * np.sqrt(curvatures / passes)
    rows *= np.maximum(1 - thresholds / (np.linalg.norm(rows, axis=1) + 1e-20), 0)[:, None]
    return (
        RowValues(total.indices, rows),
        RowValues(total.indices, np.column_stack([curvatures, np.full_like(curvatures, round_index + 1)])),
    )
