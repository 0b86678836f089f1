"""Confidence intervals for the difference between two rankings of the same rows (journal/evaluate.md).

Each row gets the same Poisson(1) weight in both rankings. No rank is approximated, so an interval has the
width 0 only if no sample of the rows would give another difference.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial

import numpy as np
from numpy.typing import NDArray

from fallowmere.training.quality import compute_bank_quality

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


def compute_metrics(labels: Labels, scores: Scores, false_positive_rate: float) -> Metrics:
    """Return the metrics of `scores` for `labels`, which contain both classes. Tied rows have no order."""
    quality = compute_bank_quality(labels, scores, false_positive_rate)
    return np.array([quality.average_precision, quality.recall])


def resample_differences(
    labels: Labels, first: Scores, second: Scores, false_positive_rate: float, rng: np.random.Generator
) -> NDArray[np.float64]:
    """Return the metrics of `first` minus those of `second`, in one row for each bootstrap replicate."""
    cells = _Cells.from_ranks(labels, [_rank_rows(scores, scores[labels]) for scores in (first, second)])
    if labels.sum() <= MAX_RESAMPLED_FRAUD_COUNT:
        precisions = cells.resample_differences(_compute_average_precision, rng)
    else:
        precisions = cells.draw_normal_precision_differences(rng)
    ranks = [
        _rank_rows(scores, _list_operating_thresholds(scores[~labels], false_positive_rate))
        for scores in (first, second)
    ]
    compute_recall = partial(_compute_recall, false_positive_rate)
    return np.column_stack(
        [precisions, _Cells.from_ranks(labels, ranks).resample_differences(compute_recall, rng)]
    )


@dataclass(frozen=True)
class _Cells:
    """Rows with one label and one pair of ranks are interchangeable, so one draw stands for all of them."""

    labels: Labels
    ranks: tuple[Counts, Counts]
    row_counts: Counts

    @classmethod
    def from_ranks(cls, labels: Labels, ranks: Sequence[Counts]) -> "_Cells":
        keys, row_counts = np.unique(ranks[0] << 32 | ranks[1] << 1 | labels, return_counts=True)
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

    def draw_normal_precision_differences(self, rng: np.random.Generator) -> Scores:
        """Replace the bootstrap by its linearization, the infinitesimal jackknife."""
        (first, first_slopes), (second, second_slopes) = map(self._differentiate_precision, self.ranks)
        deviation = np.sqrt(self.row_counts @ (first_slopes - second_slopes) ** 2)
        return rng.normal(first - second, deviation, REPLICATE_COUNT)

    def _count_classes(self, ranks: Counts, weights: Counts) -> tuple[Scores, Scores]:
        frauds, legitimate = (np.bincount(ranks, weights * mask) for mask in (self.labels, ~self.labels))
        return frauds.astype(np.float64), legitimate.astype(np.float64)

    def _differentiate_precision(self, ranks: Counts) -> tuple[float, Scores]:
        """Return the average precision, and its derivative by the weight of one row of each cell."""
        frauds, legitimate = self._count_classes(ranks, self.row_counts)
        flagged_counts = np.cumsum(frauds + legitimate)
        precisions = np.cumsum(frauds) / flagged_counts
        average = _compute_average_precision(frauds, legitimate)
        # A row changes the precision at its own rank and at all later ones.
        fraud_slopes, legitimate_slopes = (
            np.cumsum((frauds * (label - precisions) / flagged_counts)[::-1])[::-1] for label in (1, 0)
        )
        slopes = np.where(self.labels, (fraud_slopes + precisions - average)[ranks], legitimate_slopes[ranks])
        return average, slopes / frauds.sum()


def _list_operating_thresholds(legitimate_scores: Scores, false_positive_rate: float) -> Scores:
    """Return thresholds at and just above each legitimate row that can be the first one not to be flagged."""
    allowed_count = false_positive_rate * len(legitimate_scores)
    margin = _OPERATING_POINT_DEVIATIONS * (np.sqrt(allowed_count) + 2)
    start, end = max(int(allowed_count - margin), 0), int(allowed_count + margin)
    scores = np.sort(legitimate_scores)[::-1][start:end]
    return np.concatenate([scores, np.nextafter(scores, np.inf)])


def _rank_rows(scores: Scores, thresholds: Scores) -> Counts:
    """Return the number of distinct `thresholds` above each score."""
    distinct = np.unique(thresholds)
    return len(distinct) - np.searchsorted(distinct, scores, side="right")


def _compute_average_precision(frauds: Scores, legitimate: Scores) -> float:
    precisions = np.cumsum(frauds) / np.maximum(np.cumsum(frauds + legitimate), 1)
    return float(precisions @ frauds / frauds.sum())


def _compute_recall(false_positive_rate: float, frauds: Scores, legitimate: Scores) -> float:
    false_positives = np.cumsum(legitimate)
    return float(frauds[false_positives <= false_positive_rate * false_positives[-1]].sum() / frauds.sum())
