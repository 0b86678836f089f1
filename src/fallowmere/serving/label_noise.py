"""The probability that a recorded label is wrong, given a row's score and source (journal/label-errors.md).

A group is a pair of source and label. A row with the fraud probability p is in group g with probability

    p a_g + (1 - p) b_g

where a and b are fitted to the training table. A share e of the rows that the model takes for legitimate are
frauds that it cannot detect, and those follow a. So the row is legitimate with probability

    (1 - p) (b_g - e a_g) / (p a_g + (1 - p) b_g)

That takes a and b as independent of the score. Two kinds of source contradict it and are treated apart:

- A source whose rows are selected by their features, such as the channel, is fitted to its own rows alone.
- A source whose false fraud labels rise with the score has more fraud labels than its rows have frauds. At
  each score, the expected frauds bound its correct labels.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.floating]

BIN_LOGITS = np.linspace(-16, 8, 97)
BIN_SCORES = 1 / (1 + np.exp(-BIN_LOGITS))
_ITERATION_COUNT = 200
_PRIOR_ROW_COUNT = 0.5
_GRID_SIZE = 50
_CLASS_PROBABILITIES = np.array([BIN_SCORES, 1 - BIN_SCORES])
SMOOTHING_KERNEL = np.exp(-0.5 * ((BIN_LOGITS[:, None] - BIN_LOGITS) / 0.5) ** 2)
# A source's rows are selected by their features if its histogram exceeds both limits of misfit.
_MAX_DEVIANCE_PER_BIN, _MAX_RELATIVE_RESIDUAL = 4.0, 0.2
# The strength of the prior that such a source has as many frauds as its scores predict.
_PRIOR_FRAUD_COUNT = 8.0
# The bound applies to a source if it admits less than this share of the fitted correct fraud labels.
_MIN_ADMITTED_SHARE = 0.75


def find_bins(scores: Floats) -> NDArray[np.intp]:
    """Return the index of the nearest of `BIN_SCORES` for each of `scores`."""
    return np.searchsorted((BIN_SCORES[1:] + BIN_SCORES[:-1]) / 2, scores)


def count_scores(scores: Floats) -> NDArray[np.intp]:
    """Return how many of `scores` are nearest to each of `BIN_SCORES`."""
    return np.bincount(find_bins(scores), minlength=len(BIN_SCORES))


@dataclass(frozen=True)
class LabelNoise:
    """The fitted errors of a bank's sources.

    Attributes:
        shares: [source, label, 2], a and b.
        undetected_share: e.
        max_lifts: [source, bin], the largest factor by which a fraud label raises the fraud probability.
        is_selected: Whether each source's rows are selected by their features.
        has_excess: Whether each source has more fraud labels than its rows have frauds.
    """

    shares: Floats
    undetected_share: float
    max_lifts: Floats
    is_selected: NDArray[np.bool_]
    has_excess: NDArray[np.bool_]

    def compute_error_probabilities(self, source: int, label: int, scores: Floats) -> Floats:
        """Return the probability that `label` is wrong at these `scores`. It is monotonic within a bin."""
        fraud_share, other_share = self.shares[source, label]
        lifts = fraud_share / (scores * fraud_share + (1 - scores) * other_share)
        if label:
            lifts = np.minimum(lifts, self.max_lifts[source, find_bins(scores)])
        probabilities: Floats = np.minimum(_add_undetected(scores, self.undetected_share) * lifts, 1)
        return 1 - probabilities if label else probabilities


def fit_label_noise(histograms: Floats, trusted_scores: Floats, trusted_labels: Floats) -> LabelNoise:
    """Fit a and b to `histograms` [source, label, bin] of `count_scores`, and e to the trusted rows."""
    counts = histograms.astype(np.float64)
    source_counts = counts.sum(axis=1)
    source_shares = _fit_shares(source_counts[:, None])[:, 0]
    is_selected = _find_selected_sources(counts, source_shares)
    shares = _fit_shares(counts)
    shares[is_selected] = _fit_conditional_shares(counts[is_selected])

    # The test for excess labels allows a standard error in the level of the scores and in the label counts.
    unbounded_share = _fit_undetected_share(trusted_scores, trusted_labels, 1.0)
    probabilities = _add_undetected(BIN_SCORES, unbounded_share)
    fraud_count = trusted_labels.sum() + 1
    tolerance = max(1, fraud_count / (trusted_scores.sum() + 1)) * (1 + fraud_count**-0.5)
    label_counts = counts[:, 1] @ SMOOTHING_KERNEL
    lower_counts = np.maximum(label_counts - np.sqrt(counts[:, 1] @ SMOOTHING_KERNEL**2) - 1, 1e-9)
    lifts = _compute_max_lifts(counts, source_shares, probabilities)
    lifts *= tolerance * label_counts / lower_counts
    fitted = BIN_SCORES * shares[:, 1, :1] / (shares[:, 1] @ _CLASS_PROBABILITIES)
    admitted = np.minimum(fitted, probabilities * np.maximum(lifts, 1))
    has_excess = (counts[:, 1] * (admitted - _MIN_ADMITTED_SHARE * fitted)).sum(axis=1) < 0
    if has_excess.any():
        # The excess inflates its source's a, so the normalization would lower that of the other sources.
        is_regular = ~(is_selected | has_excess)
        shares[is_regular, 1] = _fit_shares(counts, is_normalized=False)[is_regular, 1]

    # No group has fewer rows than undetected frauds, which bounds e.
    fraud_shares, other_shares = shares[counts.any(axis=2) & ~has_excess[:, None]].T
    bound = np.min(other_shares / fraud_shares, initial=1)
    undetected_share = _fit_undetected_share(trusted_scores, trusted_labels, bound)
    probabilities = _add_undetected(BIN_SCORES, undetected_share)
    lifts = _compute_max_lifts(counts, source_shares, probabilities)
    max_lifts = np.where(has_excess[:, None], np.maximum(lifts, 1), np.inf)
    return LabelNoise(shares, undetected_share, max_lifts, is_selected, has_excess)


def _add_undetected(scores: Floats, undetected_share: float) -> Floats:
    return scores + (1 - scores) * undetected_share


def _count_classes(counts: Floats, shares: Floats) -> Floats:
    """Return each group's expected number of detectable frauds and of other rows, as [source, label, 2]."""
    class_counts: Floats = shares * ((counts / (shares @ _CLASS_PROBABILITIES)) @ _CLASS_PROBABILITIES.T)
    return class_counts


def _fit_shares(counts: Floats, *, is_normalized: bool = True) -> Floats:
    """Fit a and b by expectation maximization. If `is_normalized`, each sums to 1 over the groups."""
    shares: Floats = np.ones((*counts.shape[:2], 2))
    shares[:, -1, 0] = 10
    totals = _CLASS_PROBABILITIES @ counts.sum(axis=(0, 1)) + _PRIOR_ROW_COUNT * shares.size / 2
    for _ in range(_ITERATION_COUNT):
        class_counts = _count_classes(counts, shares) + _PRIOR_ROW_COUNT
        shares = class_counts / (class_counts.sum(axis=(0, 1)) if is_normalized else totals)
    return shares


def _fit_conditional_shares(counts: Floats) -> Floats:
    """Fit a and b, up to a factor for each source, to the labels given the source and the score."""
    shares: Floats = np.ones((len(counts), 2, 2))
    shares[:, 1, 1] = 0.01
    for _ in range(_ITERATION_COUNT):
        exposures = counts.sum(axis=1) / (shares.sum(axis=1) @ _CLASS_PROBABILITIES)
        class_counts, predicted = _count_classes(counts, shares), exposures @ _CLASS_PROBABILITIES.T
        ratios = (class_counts.sum(axis=1) + _PRIOR_FRAUD_COUNT) / (predicted + _PRIOR_FRAUD_COUNT)
        class_counts += _PRIOR_ROW_COUNT
        shares = class_counts / class_counts.sum(axis=1, keepdims=True) * ratios[:, None]
    return shares


def _find_selected_sources(counts: Floats, source_shares: Floats) -> NDArray[np.bool_]:
    """Return whether each source's share of the rows depends on the score beyond the true class.

    A source with mostly fraud labels, or with none, is an outcome: its own rows determine neither a nor b.
    """
    observed = counts.sum(axis=1)
    expected = observed.sum(axis=0) * (source_shares @ _CLASS_PROBABILITIES)
    deviances = 2 * (observed * np.log((observed + 1e-9) / (expected + 1e-9)) - observed + expected)
    legitimate_counts, fraud_counts = counts.sum(axis=2).T
    is_selected: NDArray[np.bool_] = (
        (deviances.sum(axis=1) > _MAX_DEVIANCE_PER_BIN * (expected > 1).sum(axis=1))
        & (np.abs(observed - expected) @ BIN_SCORES > _MAX_RELATIVE_RESIDUAL * (observed @ BIN_SCORES))
        & (fraud_counts > 0)
        & (fraud_counts < legitimate_counts)
    )
    return is_selected


def _compute_max_lifts(counts: Floats, source_shares: Floats, probabilities: Floats) -> Floats:
    """Return the lift [source, bin] of a source that labels all its frauds, at these fraud `probabilities`.

    A source has the frauds of its own rows. Since a source can depend on the true class, it can have more:
    its share of all frauds, as far as the other sources' fraud labels do not account for them.
    """
    own = (counts.sum(axis=1) * probabilities) @ SMOOTHING_KERNEL
    labelled, total = np.minimum(own, counts[:, 1] @ SMOOTHING_KERNEL), own.sum(axis=0)
    shared = np.minimum(source_shares[:, :1] * total, total - labelled.sum(axis=0) + labelled)
    lifts: Floats = np.maximum(own, shared) / ((counts[:, 1] * probabilities) @ SMOOTHING_KERNEL + 1e-30)
    return lifts


def _fit_undetected_share(trusted_scores: Floats, trusted_labels: Floats, bound: float) -> float:
    """Return the posterior mean of e, for a uniform prior below `bound`."""
    candidates = (np.arange(_GRID_SIZE) + 0.5) / _GRID_SIZE * bound
    fraud_scores = trusted_scores[trusted_labels > 0]
    log_likelihoods = np.log(fraud_scores + np.outer(candidates, 1 - fraud_scores)).sum(axis=1)
    log_likelihoods += (len(trusted_scores) - len(fraud_scores)) * np.log1p(-candidates)
    return float(np.average(candidates, weights=np.exp(log_likelihoods - log_likelihoods.max())))
