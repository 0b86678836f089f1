"""The probability that a recorded label is wrong, given a row's score and source (journal/label-errors.md).

A group is a pair of source and label. A row with the fraud probability p is in group g with probability

    p a_g + (1 - p) b_g

where a and b are fitted to the training table. A share e of the rows that the model takes for legitimate are
frauds that it cannot detect, and those follow a. So the row is legitimate with probability

    (1 - p) (b_g - e a_g) / (p a_g + (1 - p) b_g)
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.floating]

_BIN_LOGITS = np.linspace(-16, 8, 97)
BIN_SCORES = 1 / (1 + np.exp(-_BIN_LOGITS))
_ITERATION_COUNT = 200
_PRIOR_ROW_COUNT = 0.5
_GRID_SIZE = 50


def count_scores(scores: Floats) -> NDArray[np.intp]:
    """Return how many of `scores` are nearest to each of `BIN_SCORES`."""
    edges = (BIN_SCORES[1:] + BIN_SCORES[:-1]) / 2
    return np.bincount(np.searchsorted(edges, scores), minlength=len(BIN_SCORES))


@dataclass(frozen=True)
class LabelNoise:
    """For each group, its label, a and b; and e."""

    labels: NDArray[np.bool_]
    fraud_shares: Floats
    other_shares: Floats
    undetected_share: float

    def compute_error_probabilities(self, group: int, scores: Floats) -> Floats:
        """Return the probability of a wrong label for rows of `group` with these `scores`."""
        fraud = (scores + (1 - scores) * self.undetected_share) * self.fraud_shares[group]
        total = scores * self.fraud_shares[group] + (1 - scores) * self.other_shares[group]
        probabilities: Floats = np.minimum(fraud / total, 1)
        return 1 - probabilities if self.labels[group] else probabilities


def fit_label_noise(
    histograms: NDArray[np.intp], labels: NDArray[np.bool_], trusted_scores: Floats, trusted_labels: Floats
) -> LabelNoise:
    """Fit a and b to each group's `count_scores` by expectation maximization, and e to the trusted rows.

    No group has fewer rows than undetected frauds, which bounds e. It is the posterior mean below that bound.
    """
    fraud_shares, other_shares = np.where(labels, 10.0, 1.0), np.ones(len(labels))
    for _ in range(_ITERATION_COUNT):
        fraud, other = np.outer(fraud_shares, BIN_SCORES), np.outer(other_shares, 1 - BIN_SCORES)
        fraud_counts, other_counts = (
            (histograms * part / (fraud + other)).sum(axis=1) + _PRIOR_ROW_COUNT for part in (fraud, other)
        )
        fraud_shares, other_shares = fraud_counts / fraud_counts.sum(), other_counts / other_counts.sum()
    candidates = (np.arange(_GRID_SIZE) + 0.5) / _GRID_SIZE * np.min(other_shares / fraud_shares)
    fraud_scores = trusted_scores[trusted_labels > 0]
    log_likelihoods = np.log(fraud_scores + np.outer(candidates, 1 - fraud_scores)).sum(axis=1)
    log_likelihoods += (len(trusted_scores) - len(fraud_scores)) * np.log1p(-candidates)
    undetected_share = np.average(candidates, weights=np.exp(log_likelihoods - log_likelihoods.max()))
    return LabelNoise(labels, fraud_shares, other_shares, float(undetected_share))
