"""Recognizes a row of a bank's training table, in that table or as a copy in another one.

A bank's entity statistics contain the labels of its training rows. A row that is scored for a head, a
threshold or an evaluation must get the statistics of a new row, which lack its own label.
"""

from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from fallowmere.data.row_keys import Keys, mix_columns
from fallowmere.data.rows import Rows

# Scaled values are rounded to this many steps for each unit, so that a file format does not change a key.
_STEP_COUNT = 1024


def get_hashes(rows: Rows) -> NDArray[np.uint32]:
    """Return the hashes of the categories. Rows that were not made from records have only their ids."""
    return rows.categorical if rows.hashes is None else rows.hashes


def compute_row_keys(rows: Rows) -> Keys:
    """Return a hash of each row's features."""
    steps = np.rint(rows.numeric * np.float32(_STEP_COUNT)).astype(np.int64).astype(np.uint32)
    return mix_columns(np.zeros(len(rows), np.uint64), np.hstack([steps, get_hashes(rows)]))


def add_row_keys(rows: Rows) -> Rows:
    """Return `rows` with `Rows.keys`, so that their scores do not depend on their own training labels."""
    return replace(rows, keys=compute_row_keys(rows))
