"""The second round of screening, which finds numeric columns that only repeat others (journal/screening.md).

Each column is expanded into a few basis functions. With X their values, centered within a bank, and r its
share of frauds, the banks sum U = X'(label - r) and I = r (1 - r) X'X. Those give the score test of any
column, alone or given others (Rao, 1948).
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.algorithm import Segments
from fallowmere.bilevel.problem import Arrays
from fallowmere.codec.layout import UNCOMPRESSED_BITS, Segment
from fallowmere.data.rows import Rows

# The upload grows with the square of the columns. A table with more predictive ones keeps them all.
MAX_TESTED_COLUMN_COUNT = 64
# Others explain this share of a redundant column's variance, and leave at most that share of its effect.
_MIN_EXPLAINED_SHARE, _MAX_REMAINING_SHARE = 0.1, 0.05
_SCORES, _INFORMATION = "screening/scores", "screening/information"
_MAX_VALUE, _KNOTS = 3.0, (-0.8, 0.4, 1.4)
_BASIS_COUNT = len(_KNOTS) + 2  # The value, a hinge at each knot, and the null indicator.
_RIDGE = 1.0

Floats = NDArray[np.float64]


def create_redundancy_segments(column_count: int, max_fraud_count: int) -> tuple[Segment, ...]:
    """Return the segments of U and of I's upper triangle, for samples with `max_fraud_count` frauds."""
    size = _BASIS_COUNT * column_count
    return (
        Segment(_SCORES, size, UNCOMPRESSED_BITS, max_fraud_count * math.sqrt(size)),
        Segment(_INFORMATION, size * (size + 1) // 2, UNCOMPRESSED_BITS, float(max_fraud_count * size)),
    )


def sum_redundancy_terms(rows: Rows, columns: Sequence[int]) -> Segments:
    """Return U and I of the numeric `columns` of `rows`."""
    values, is_null = (part[:, columns] for part in np.hsplit(rows.numeric, 2))
    values = values.clip(-_MAX_VALUE, _MAX_VALUE)
    basis = np.stack([values, *(np.maximum(values - knot, 0) for knot in _KNOTS), is_null], axis=2)
    inputs, count = basis.reshape(len(rows), _BASIS_COUNT * len(columns)), max(len(rows), 1)
    inputs, share = inputs - inputs.sum(axis=0) / count, float(rows.label.sum()) / count
    information = share * (1 - share) * (inputs.T @ inputs)
    return {_SCORES: rows.label @ inputs, _INFORMATION: information[np.triu_indices(len(information))]}


def find_redundant_columns(sums: Arrays, quantile: float) -> list[int]:
    """Return the indices of the tested columns whose effect those with larger effects explain.

    What remains of such an effect is negligible, or below the normal `quantile`. The least comes first.
    """
    scores = sums[_SCORES].astype(np.float64)
    information = np.zeros((len(scores), len(scores)))
    information[np.triu_indices(len(scores))] = sums[_INFORMATION]
    information += np.triu(information, 1).T + _RIDGE * np.eye(len(scores))
    blocks = [slice(start, start + _BASIS_COUNT) for start in range(0, len(scores), _BASIS_COUNT)]
    effects = [_compute_statistic(scores, information, block) - _BASIS_COUNT for block in blocks]
    variances, redundant = information.diagonal().copy(), {}
    # The quantile of the chi-square distribution (Wilson and Hilferty, 1931).
    limit = _BASIS_COUNT * (1 - 2 / (9 * _BASIS_COUNT) + quantile / math.sqrt(4.5 * _BASIS_COUNT)) ** 3
    for index in np.argsort(np.negative(effects), kind="stable").tolist():
        block = blocks[index]
        statistic = _compute_statistic(scores, information, block)
        is_explained = (
            information[block.start, block.start] < (1 - _MIN_EXPLAINED_SHARE) * variances[block.start]
        )
        if is_explained and statistic < max(limit, _BASIS_COUNT + _MAX_REMAINING_SHARE * effects[index]):
            redundant[index] = statistic
        else:  # The later columns are tested given this one.
            coefficients = np.linalg.solve(information[block, block], information[block]).T
            scores, information = (
                scores - coefficients @ scores[block],
                information - coefficients @ information[block],
            )
    return sorted(redundant, key=redundant.__getitem__)


def _compute_statistic(scores: Floats, information: Floats, block: slice) -> float:
    return float(scores[block] @ np.linalg.solve(information[block, block], scores[block]))
