"""Lets a bank withhold its direction if its labels contradict the consortium's far more than is typical.

A bank's disagreement, from 0 to 1, is the share of its labels' variance that its features explain and the
shared model does not. The server tracks its median, in which every bank has one vote whatever its size.
"""

import math

import numpy as np

from fallowmere.bilevel.arrays import create_scalar
from fallowmere.bilevel.problem import Matrix, Vector
from fallowmere.bilevel.segments import Dense

DISAGREEMENT = "disagreement"
SEGMENT = Dense(1, 32, 0.2)  # A bank sends its difference from the median, which this limit clips.
INITIAL_MEDIAN = 0.2
MAX_CHANCE_SHARE = 0.5  # The limit on the R^2 that random features would have.
MEDIAN_SHARE, MARGIN, TRANSITION_WIDTH = 0.5, 0.2, 0.02
RIDGE = 1e-3


def measure_disagreement(
    features: Matrix, logits: Vector, labels: Vector, row_weights: Vector | None = None
) -> float | None:
    """Return the adjusted R^2 of class-balanced `labels` on `features`, minus that on `logits`.

    Return None if a class has too few rows. Such a bank does not vote, and is never an outlier.
    `row_weights` undo a selection of the rows within each class.
    """
    classes, masses = labels.astype(np.intp), np.ones(len(labels)) if row_weights is None else row_weights
    totals = np.bincount(classes, masses, 2)
    effective_counts = totals**2 / np.maximum(np.bincount(classes, masses**2, 2), 1e-30)
    chance_share = len(features) * float(np.sum(0.25 / (effective_counts + 1e-9)))
    if chance_share > MAX_CHANCE_SHARE:
        return None
    weights = ((0.5 / totals)[classes] * masses).astype(np.float32)
    # The tanh keeps a few extreme logits from hiding a good ranking.
    columns = np.vstack([features, np.tanh((logits - np.median(logits)) / 4), 2 * labels - 1])
    columns -= (columns @ weights)[:, None]
    columns *= np.sqrt(weights)
    moments = (columns @ columns.T).astype(np.float64)
    covariance, products = moments[:-2, :-2], moments[-1, :-2]
    covariance += (RIDGE * covariance.trace() / len(covariance) + 1e-12) * np.eye(len(covariance))
    unexplained = 1 - products @ np.linalg.solve(covariance, products)
    explained_by_logits = max(moments[-1, -2], 0) ** 2 / (moments[-2, -2] + 1e-12)
    return float(max(1 - unexplained / (1 - chance_share) - explained_by_logits, 0))


def report_disagreement(disagreement: float | None, median: float) -> tuple[Vector, float]:
    """Return a bank's vote, and the factor on its directions: 1 for a typical bank, and 0 for an outlier."""
    excess = 0.0 if disagreement is None else disagreement - median
    return create_scalar(excess), (
        1 + math.tanh((MEDIAN_SHARE * median + MARGIN - excess) / TRANSITION_WIDTH)
    ) / 2
