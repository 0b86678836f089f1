"""The table rows that every bank sends in a round. A bank's own indices would reveal its categories.

The rows with the largest values in earlier sums are sent in every round, and the others in rotation, which
also leaves a rare value in few of the sums (journal/masking.md).
"""

import math

import numpy as np
from numpy.typing import NDArray

from fallowmere.codec.kernels import Floats
from fallowmere.codec.mask_plan import Turn
from fallowmere.codec.row_indices import Indices
from fallowmere.codec.sparse import compute_row_norms
from fallowmere.row_values import RowValues


def create_turn(round_number: int, row_count: int, max_turn_size: int) -> Turn:
    """Return the turn of `round_number` among the first `row_count` rows."""
    period = max(math.ceil(row_count / max_turn_size), 1)
    return Turn(round_number % period, row_count, period)


def list_turn_rows(turn: Turn, frequent_indices: Indices) -> Indices:
    """Return the ascending rows of `turn`."""
    indices = np.arange(turn.start, turn.stop, turn.period)
    positions, remainders = np.divmod(frequent_indices - turn.start, turn.period)
    return np.delete(indices, positions[(remainders == 0) & (positions >= 0) & (positions < len(indices))])


def choose_frequent_rows(scores: Floats, count: int) -> Indices:
    """Return the ascending indices of the `count` highest `scores`.

    Earlier rows win ties, because a vocabulary lists the most widely held values first.
    """
    if not 0 < count < len(scores):
        return np.arange(min(count, len(scores)))
    threshold = np.partition(scores, -count)[-count]
    is_chosen = scores > threshold
    is_chosen[np.flatnonzero(scores == threshold)[: count - np.count_nonzero(is_chosen)]] = True
    return np.flatnonzero(is_chosen)


def update_row_scores(scores: Floats, total: RowValues) -> Floats:
    """Return `scores`, which begin as a zero for each row in use, plus the norm of each row in `total`."""
    updated = scores.copy()
    updated[total.indices] += compute_row_norms(total.values).astype(np.float32)
    return updated


def select_rows(rows: RowValues, indices: Indices) -> NDArray[np.float32]:
    """Return the ascending, nonempty `indices` of a sparse table as a matrix, with zeros for absent rows."""
    positions = np.searchsorted(indices, rows.indices).clip(max=len(indices) - 1)
    is_selected = indices[positions] == rows.indices
    matrix = np.zeros((len(indices), rows.width), np.float32)
    matrix[positions[is_selected]] = rows.values[is_selected]
    return matrix
