"""Confidence intervals for the difference between two rankings of the same rows (journal/evaluate.md).

Each row gets the same Poisson(1) weight in both rankings. No rank is approximated, so an interval has the
width 0 only if no sample of the rows would give another difference.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial

import numpy as np
from numpy.typing import NDArray

from fallowmere.serving.score_chunks import (
    StoredVector,
    iterate_chunks,
    map_chunks,
    select_largest,
    select_rows,
)

REPLICATE_COUNT = 2000
# With more frauds, the difference in average precision is nearly normal, and resampling it is slow.
MAX_RESAMPLED_FRAUD_COUNT = 200
# No replicate moves the operating point by this many standard deviations of its rank.
_OPERATING_POINT_DEVIATIONS = 6

Labels = NDArray[np.bool_]
Scores = NDArray[np.floating]
Counts = NDArray[np.int64]
Metrics = NDArray[np.float64]
"""Average precision, and recall at the chosen false-positive rate."""


def compute_metrics(labels: Labels, scores: StoredVector, false_positive_rate: float) -> Metrics:
    """Return the metrics of `scores` for `labels`, which contain both classes. Tied rows have no order."""
    counts = _count_classes(labels, scores, np.unique(select_rows(scores, labels)))
    return np.array([_compute_average_precision(*counts), _compute_recall(false_positive_rate, *counts)])


def resample_differences(
    labels: Labels,
    first: StoredVector,
    second: StoredVector,
    false_positive_rate: float,
    rng: np.random.Generator,
) -> NDArray[np.float64]:
    """Return the metrics of `first` minus those of `second`, in one row for each bootstrap replicate."""
    pair = first, second
    thresholds = [np.unique(select_rows(scores, labels)) for scores in pair]
    if np.count_nonzero(labels) <= MAX_RESAMPLED_FRAUD_COUNT:
        cells = _Cells.from_scores(labels, pair, thresholds)
        precisions = cells.resample_differences(_compute_average_precision, rng)
    else:
        precisions = _draw_normal_precision_differences(labels, pair, thresholds, rng)
    thresholds = [_list_operating_thresholds(labels, scores, false_positive_rate) for scores in pair]
    compute_recall = partial(_compute_recall, false_positive_rate)
    recalls = _Cells.from_scores(labels, pair, thresholds).resample_differences(compute_recall, rng)
    return np.column_stack([precisions, recalls])


@dataclass(frozen=True)
class _Cells:
    """Rows with one label and one pair of ranks are interchangeable, so one draw stands for all of them."""

    labels: Labels
    ranks: tuple[Counts, Counts]
    row_counts: Counts

    @classmethod
    def from_scores(
        cls, labels: Labels, pair: Sequence[StoredVector], thresholds: Sequence[Scores]
    ) -> "_Cells":
        def count_cells(is_fraud: Labels, *parts: Scores) -> tuple[Counts, Counts]:
            first, second = map(_rank_rows, parts, thresholds)
            return np.unique(first << 32 | second << 1 | is_fraud, return_counts=True)

        keys, row_counts = np.empty(0, np.int64), np.empty(0, np.int64)
        for new_keys, new_counts in map_chunks(count_cells, labels, *pair):
            keys, indices = np.unique(np.concatenate([keys, new_keys]), return_inverse=True)
            row_counts = np.bincount(indices, np.concatenate([row_counts, new_counts])).astype(np.int64)
        return cls(keys & 1 > 0, (keys >> 32, keys >> 1 & 0x7FFFFFFF), row_counts)

    def resample_differences(
        self, compute_metric: Callable[[Scores, Scores], float], rng: np.random.Generator
    ) -> Scores:
        """`compute_metric` gets the frauds and the legitimate rows at each rank."""
        differences: list[float] = []
        while len(differences) < REPLICATE_COUNT:
            if (weights := rng.poisson(self.row_counts))[self.labels].any():
                first, second = (compute_metric(*self._count_classes(ranks, weights)) for ranks in self.ranks)
                differences.append(first - second)
        return np.array(differences)

    def _count_classes(self, ranks: Counts, weights: Counts) -> tuple[Scores, Scores]:
        frauds, legitimate = (np.bincount(ranks, weights * mask) for mask in (self.labels, ~self.labels))
        return frauds.astype(np.float64), legitimate.astype(np.float64)


def _draw_normal_precision_differences(
    labels: Labels, pair: Sequence[StoredVector], thresholds: Sequence[Scores], rng: np.random.Generator
) -> Scores:
    """Replace the bootstrap by its linearization, the infinitesimal jackknife."""
    (first, first_slopes), (second, second_slopes) = (
        _differentiate_precision(*_count_classes(labels, *arguments))
        for arguments in zip(pair, thresholds, strict=True)
    )

    def sum_squares(is_fraud: Labels, *parts: Scores) -> float:
        (first_ranks, second_ranks), classes = map(_rank_rows, parts, thresholds), is_fraud.astype(np.intp)
        return float(np.sum((first_slopes[classes, first_ranks] - second_slopes[classes, second_ranks]) ** 2))

    variance = sum(map_chunks(sum_squares, labels, *pair))
    return rng.normal(first - second, np.sqrt(variance), REPLICATE_COUNT)


def _differentiate_precision(frauds: Scores, legitimate: Scores) -> tuple[float, Scores]:
    """Return the average precision, and its derivative by the weight of one row, as [label, rank]."""
    flagged_counts = np.cumsum(frauds + legitimate)
    precisions = np.cumsum(frauds) / flagged_counts
    average = _compute_average_precision(frauds, legitimate)
    # A row changes the precision at its own rank and at all later ones.
    fraud_slopes, legitimate_slopes = (
        np.cumsum((frauds * (label - precisions) / flagged_counts)[::-1])[::-1] for label in (1, 0)
    )
    return average, np.stack([legitimate_slopes, fraud_slopes + precisions - average]) / frauds.sum()


def _list_operating_thresholds(labels: Labels, scores: StoredVector, false_positive_rate: float) -> Scores:
    """Return thresholds at and just above each legitimate row that can be the first one not to be flagged."""
    allowed_count = false_positive_rate * (len(labels) - np.count_nonzero(labels))
    margin = _OPERATING_POINT_DEVIATIONS * (np.sqrt(allowed_count) + 2)
    start, end = max(int(allowed_count - margin), 0), int(allowed_count + margin)
    largest = select_largest((part[~is_fraud] for is_fraud, part in iterate_chunks(labels, scores)), end)[
        start:
    ]
    return np.unique(np.concatenate([largest, np.nextafter(largest, np.inf)]))


def _rank_rows(scores: Scores, thresholds: Scores) -> Counts:
    """Return the number of `thresholds`, which are distinct and sorted, above each score."""
    return len(thresholds) - np.searchsorted(thresholds, scores, side="right")


def _count_classes(labels: Labels, scores: StoredVector, thresholds: Scores) -> tuple[Scores, Scores]:
    """Return the number of frauds and of legitimate rows at each rank."""
    counts = np.zeros((len(thresholds) + 1, 2))

    def list_cells(is_fraud: Labels, part: Scores) -> Counts:
        # In ascending order, consecutive searches and additions share their cache lines.
        ranks = (_rank_rows(np.sort(part[mask]), thresholds) for mask in (~is_fraud, is_fraud))
        return np.concatenate([2 * class_ranks + label for label, class_ranks in enumerate(ranks)])

    for cells in map_chunks(list_cells, labels, scores):
        np.add.at(counts.ravel(), cells, 1.0)
    return counts[:, 1], counts[:, 0]


def _compute_average_precision(frauds: Scores, legitimate: Scores) -> float:
    precisions = np.cumsum(frauds) / np.maximum(np.cumsum(frauds + legitimate), 1)
    return float(precisions @ frauds / frauds.sum())


def _compute_recall(false_positive_rate: float, frauds: Scores, legitimate: Scores) -> float:
    false_positives = np.cumsum(legitimate)
    return float(frauds[false_positives <= false_positive_rate * false_positives[-1]].sum() / frauds.sum())
