"""Gives the most frequent category values distinct embeddings after a network's first step.

An embedding and the weights that read it both start near 0, which is a saddle point: the evidence then prunes
those weights, and the network never learns how a country or a channel interacts with the other columns
(journal/category-codes.md). A rare value keeps the embedding 0, so that it adds no noise.
"""

import numpy as np

from fallowmere.bilevel.default.tables import HISTORY_WIDTH
from fallowmere.bilevel.problem import Vector
from fallowmere.bilevel.segments import RowValues
from fallowmere.row_values import overlay_rows

CODE_COUNT = 96
MIN_CURVATURE = 60.0  # About the fraud labels of one round. A value with fewer would be overfitted.
TAIL_WEIGHT = 0.2  # That of the embedding's prior. A Gaussian one would erase the codes.
_LEVELS = np.array([-1, -1 / 3, 1 / 3, 1], np.float32)
_MULTIPLIER = 157  # It is odd, so up to 256 codes of width 4 are distinct.


def add_codes(embedding: Vector, change: RowValues, history: RowValues) -> RowValues:
    """Return the embedding's `change` with codes for the rows that have the most curvature in `history`.

    `history` is that of a table with the same rows. A row that has a code from a parent keeps it.
    """
    curvatures = history.values.reshape(-1, HISTORY_WIDTH)[:, 0]
    count = min(np.count_nonzero(curvatures >= MIN_CURVATURE), CODE_COUNT)
    indices = np.sort(history.indices[np.argsort(-curvatures, kind="stable")[:count]])
    indices = indices[np.abs(embedding.reshape(-1, change.width)[indices]).max(axis=1) < _LEVELS[2] / 2]
    digits = (_MULTIPLIER * np.arange(1, len(indices) + 1))[:, None] // len(_LEVELS) ** np.arange(
        change.width
    )
    return overlay_rows([change, RowValues(indices, _LEVELS[digits % len(_LEVELS)])])
