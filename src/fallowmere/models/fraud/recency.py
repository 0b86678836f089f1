"""Weights that favor a bank's newest rows, which the rows that it will score resemble most."""

import numpy as np

from fallowmere.bilevel.problem import Vector
from fallowmere.data.bank import StratifiedRows
from fallowmere.data.rows import Records

# The logarithm of the newest row's weight over that of a row of median age. If ages are uniform, the
# effective number of rows is 48% and 85% of all.
EVALUATION_RATE, TREE_RATE = 2.0, 0.75


def compute_recency_weights(table: StratifiedRows, records: Records, rate: float) -> Vector:
    """Return a weight for each of `records`, with a mean of 1. A row without a time has that weight."""
    ages, weights = table.get_age_days(records), np.ones(len(records), np.float32)
    has_age = np.isfinite(ages)
    # The fraud labels are older if they arrive late.
    is_reference = has_age & (records["label"] == 0)
    if is_reference.any() and (median := np.median(ages[is_reference])) > 0:
        weights[has_age] = np.exp(-rate * np.minimum(ages[has_age] / median, 2))
        weights[has_age] /= weights[is_reference].mean()
    return weights
