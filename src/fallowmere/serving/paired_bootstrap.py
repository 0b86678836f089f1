"""Confidence intervals for the difference between two rankings of the same rows (journal/evaluate.md)."""

import numpy as np
from numpy.typing import NDArray

from fallowmere.training.quality import compute_bank_quality

REPLICATE_COUNT = 2000
# Each ranking is reduced to about this many thresholds, so a replicate's cost does not grow with the rows.
MAX_FRAUD_THRESHOLD_COUNT = 200
OPERATING_POINT_THRESHOLD_COUNT = 50

Labels = NDArray[np.bool_]
Scores = NDArray[np.floating]
Metrics = NDArray[np.float64]
"""Average precision, and recall at the chosen false-positive rate."""


def compute_metrics(labels: Labels, scores: Scores, false_positive_rate: float) -> Metrics:
    """Return the metrics of `scores` for `labels`, which contain both classes. Tied rows have no order."""
    quality = compute_bank_quality(labels, scores, false_positive_rate)
    return np.array([quality.average_precision, quality.recall])


def resample_differences(
    labels: Labels, first: Scores, second: Scores, false_positive_rate: float, rng: np.random.Generator
) -> NDArray[np.float64]:
    """Return the metrics of `first` minus those of `second`, in one row for each bootstrap replicate.

    Each row gets the same Poisson(1) weight in both rankings. Rows with one label and one pair of ranks are
    interchangeable, so a single draw stands for all of them.
    """
    keys = labels.astype(np.int64)
    for scores in (first, second):
        keys = keys << 16 | _rank_rows(scores, _choose_thresholds(labels, scores, false_positive_rate))
    cells, row_counts = np.unique(keys, return_counts=True)
    cell_labels, cell_ranks = cells >> 32 > 0, (cells >> 16 & 0xFFFF, cells & 0xFFFF)

    def compute_difference(weights: NDArray[np.int64]) -> Metrics:
        first_metrics, second_metrics = (
            _compute_weighted_metrics(cell_labels, ranks, weights, false_positive_rate)
            for ranks in cell_ranks
        )
        return first_metrics - second_metrics

    samples = (rng.poisson(row_counts) for _ in range(REPLICATE_COUNT))
    differences = np.array([compute_difference(weights) for weights in samples if weights[cell_labels].any()])
    exact = compute_metrics(labels, first, false_positive_rate) - compute_metrics(
        labels, second, false_positive_rate
    )
    return differences + (exact - compute_difference(row_counts))


def _choose_thresholds(labels: Labels, scores: Scores, false_positive_rate: float) -> Scores:
    """Return the scores of evenly spaced frauds, and of legitimate rows around `false_positive_rate`."""
    frauds, legitimate = np.sort(scores[labels]), np.sort(scores[~labels])[::-1]
    fraud_indices = np.linspace(0, len(frauds) - 1, MAX_FRAUD_THRESHOLD_COUNT).round().astype(int)
    allowed_count = false_positive_rate * len(legitimate)
    offsets = np.linspace(-4, 4, OPERATING_POINT_THRESHOLD_COUNT) * np.sqrt(allowed_count)
    legitimate_indices = np.clip(allowed_count + offsets, 0, len(legitimate) - 1).astype(int)
    return np.unique(np.concatenate([frauds[fraud_indices], legitimate[legitimate_indices]]))


def _rank_rows(scores: Scores, thresholds: Scores) -> NDArray[np.int64]:
    """Return the number of the ascending `thresholds` above each score."""
    return len(thresholds) - np.searchsorted(thresholds, scores, side="right")


def _compute_weighted_metrics(
    labels: Labels,
    ranks: NDArray[np.int64],
    weights: NDArray[np.int64],
    false_positive_rate: float,
) -> Metrics:
    frauds = np.bincount(ranks, weights * labels)
    true_positives, false_positives = np.cumsum(frauds), np.cumsum(np.bincount(ranks, weights * ~labels))
    precision = true_positives / np.maximum(true_positives + false_positives, 1)
    is_allowed = false_positives <= false_positive_rate * false_positives[-1]
    metrics: Metrics = (
        np.array([precision @ frauds, true_positives[is_allowed].max(initial=0)]) / frauds.sum()
    )
    return metrics
