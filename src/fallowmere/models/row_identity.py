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
_BLOCK_ROW_COUNT = 8192  # The columns of a block stay in the processor's cache.


def get_hashes(rows: Rows) -> NDArray[np.uint32]:
    """Return the hashes of the categories. Rows that were not made from records have only their ids."""
    return rows.categorical if rows.hashes is None else rows.hashes


def compute_row_keys(rows: Rows) -> Keys:
    """Return a hash of each row's features."""
    keys, hashes = np.zeros(len(rows), np.uint64), get_hashes(rows)
    for start in range(0, len(rows), _BLOCK_ROW_COUNT):
        block = slice(start, start + _BLOCK_ROW_COUNT)
        steps = np.rint(np.multiply(rows.numeric[block].T, np.float32(_STEP_COUNT), order="C"))
        keys[block] = mix_columns(keys[block], steps.astype(np.int64).astype(np.uint32).T)
        keys[block] = mix_columns(keys[block], hashes[block])
    return keys


def add_row_keys(rows: Rows) -> Rows:
    """Return `rows` with `Rows.keys`, so that their scores do not depend on their own training labels."""
    return replace(rows, keys=compute_row_keys(rows))
