"""How far the evidence determines each source's error rate (journal/bugs/explain-unidentified-rates.md).

Unlike `label_noise`, this does not take the scores as probabilities. It considers every curve, from the score
to the fraud probability, that the trusted rows do not reject. Each curve bounds the correct fraud labels:

- At each score, they are at most the frauds of all rows. That needs no assumption about the source.
- They are at most the frauds of the source's own rows, which its rows' scores estimate.
- If the false labels are independent of the score, the fraud labels are a mixture of the frauds and the
  legitimate rows. Their mean score gives the proportions, as far as the scores of those classes differ.
- If the false labels rise with the score, the labels are only taken to be no worse than chance.
"""

from dataclasses import dataclass, replace

import numpy as np

from fallowmere.serving.label_noise import (
    BIN_LOGITS,
    BIN_SCORES,
    SMOOTHING_KERNEL,
    Floats,
    LabelNoise,
    count_scores,
)

MAX_UNCERTAINTY = 0.3
_SLOPES = np.geomspace(0.1, 2.5, 29)
_UNDETECTED_SHARES = np.linspace(0, 0.95, 20)
_RATE_DEVIATIONS = np.linspace(-2.5, 2.5, 21)
_MAX_LOG_LIKELIHOOD_LOSS = 1.92  # A 95% profile likelihood interval.
# Random scores that pass for informative would blame every source, so this test is much stricter.
_MAX_CONSTANT_LOG_LIKELIHOOD_LOSS = 7.0
_STANDARD_ERROR_COUNT = 2.0
_SCORE_RANGE_COUNT = 5
# A complete table passes for down-sampled with a probability under exp(-3), or 5%.
_MIN_SAMPLING_LOG_RATIO = 3.0
_EPSILON = 1e-12


@dataclass(frozen=True)
class ErrorBounds:
    """Bounds of the share of a source's fraud labels that are false.

    Attributes:
        minimum: The lower bound for any kind of source.
        low, high: The range for the kinds of source that `label_noise` assumes.
        maximum: The upper bound for any source whose labels are no worse than its rows' scores.
        max_missed_rate: The upper bound of the share of frauds among its legitimate labels.
    """

    minimum: float
    low: float
    high: float
    maximum: float = 1.0
    max_missed_rate: float = 1.0

    def get_interval(self, label: int) -> tuple[float, float]:
        """Return an interval that has the share of wrong labels among `label` with a probability of 95%."""
        return (self.minimum, self.maximum) if label else (0.0, self.max_missed_rate)

    def supports_estimate(self, error_rate: float) -> bool:
        """Return whether `error_rate` is within the outer bounds, and within MAX_UNCERTAINTY of the inner."""
        lowest = max(self.minimum, self.high - MAX_UNCERTAINTY)
        return lowest <= error_rate <= min(self.maximum, self.low + MAX_UNCERTAINTY)


def compute_error_bounds(
    histograms: Floats, noise: LabelNoise, trusted_scores: Floats | None, trusted_labels: Floats
) -> list[ErrorBounds]:
    """Return the bounds of each source of `histograms` [source, label, bin].

    If `trusted_scores` is None, the scores are no evidence, and only the bank's fraud rate bounds the errors.
    """
    totals = histograms.sum(axis=(0, 1))
    # The square root of a Poisson count has the standard deviation 1/2.
    fraud_counts = np.maximum(np.sqrt(trusted_labels.sum() + 0.5) + _RATE_DEVIATIONS / 2, 0.01) ** 2
    rates = np.minimum(fraud_counts / max(len(trusted_labels), 1), 1 - 1e-6)
    curves = None
    if trusted_scores is not None and totals.any():
        curves = _fit_curves(totals, rates, trusted_scores, trusted_labels)
    if _may_be_downsampled(histograms, rates, curves, trusted_scores):
        return [ErrorBounds(0.0, 0.0, 1.0)] * len(histograms)
    if curves is None:
        label_counts = histograms[:, 1].sum(axis=1)
        minimums = (_bound_error_rate(count, rates[-1] * totals.sum(), 2) for count in label_counts)
        bounds = [ErrorBounds(minimum, minimum, 1.0) for minimum in minimums]
    else:
        bounds = [
            _bound_source_errors(counts, totals, curves, is_selected, has_excess)
            for counts, is_selected, has_excess in zip(
                histograms, noise.is_selected, noise.has_excess, strict=True
            )
        ]
    # A source can have all of the bank's frauds, and miss them.
    return [
        replace(
            entry, max_missed_rate=1 - _bound_error_rate(count, rates[-1] * totals.sum(), 2) if count else 1
        )
        for entry, count in zip(bounds, histograms[:, 0].sum(axis=1), strict=True)
    ]


def estimate_error_rates(
    histograms: Floats, noise: LabelNoise, bounds: list[ErrorBounds]
) -> dict[tuple[int, int], float]:
    """Return the error rates that `bounds` support, by source index and label."""
    rates = {
        (source, label): float(
            np.average(
                noise.compute_error_probabilities(source, label, BIN_SCORES),
                weights=histograms[source, label],
            )
        )
        for source, label in np.argwhere(histograms.any(axis=2)).tolist()
    }
    is_supported = {
        source: bounds[source].supports_estimate(rate) for (source, label), rate in rates.items() if label
    }
    # A source without fraud labels has the frauds that all others missed.
    are_all_supported = bool(is_supported) and all(is_supported.values())
    return {key: rate for key, rate in rates.items() if is_supported.get(key[0], are_all_supported)}


def _may_be_downsampled(
    histograms: Floats, rates: Floats, curves: Floats | None, trusted_scores: Floats | None
) -> bool:
    """Return whether omitted legitimate rows explain an excess of fraud labels as well as false labels do.

    Down-sampling raises the odds of a fraud label by one factor, at every score and in every source.
    """
    rows, labelled = histograms.sum(axis=1), histograms[:, 1]
    totals, all_labelled = rows.sum(axis=0), labelled.sum(axis=0)
    probabilities = np.full((1, len(totals)), rates[-1]) if curves is None else curves
    frauds = probabilities * totals
    fraud_count = frauds.sum(axis=1).max()
    if not _bound_error_rate(all_labelled.sum(), fraud_count, 1):
        return False
    factor = all_labelled.sum() / fraud_count

    if (
        trusted_scores is not None
        and _compare_sampling(histograms, factor, trusted_scores) < -_MIN_SAMPLING_LOG_RATIO
    ):
        return True

    def contradicts_factor(label_count: float, max_correct: float) -> bool:
        is_lower = np.sqrt(label_count) < np.sqrt(factor * max_correct) - _STANDARD_ERROR_COUNT / 2
        return bool(is_lower) and not _bound_error_rate(label_count, max_correct, 1)

    # One source may miss most of its frauds, so only the sources of most rows are evidence.
    contradicting_row_count = sum(
        source_rows.sum()
        for labels, source_rows in zip(labelled, rows, strict=True)
        if labels.any() and contradicts_factor(labels.sum(), (probabilities @ source_rows).max())
    )
    if contradicting_row_count > totals.sum() / 2:
        return False
    if curves is None:
        return True
    # Labels with the scores of legitimate rows are false in any sample.
    if contradicts_factor(_bound_fraud_counts(all_labelled, totals, curves).mean(axis=0).max(), fraud_count):
        return False
    is_low = frauds.sum(axis=0).cumsum() < frauds.sum() / 2
    return not any(
        contradicts_factor(all_labelled @ mask, (frauds @ mask).max()) for mask in (is_low, ~is_low)
    )


def _compare_sampling(histograms: Floats, factor: float, trusted_scores: Floats) -> float:
    """Return the log-likelihood ratio of `trusted_scores` for a complete table against a down-sampled one.

    Down-sampling by `factor` adds the scores of fraud labels to the table's scores. False labels do not.
    """
    counts = histograms.sum(axis=0)
    # Few ranges of scores, with equal shares of the fraud labels, so that each has enough rows.
    ranges = (_SCORE_RANGE_COUNT * (counts[1].cumsum() - counts[1] / 2) / (counts[1].sum() + 1)).astype(int)
    legitimate, labelled, trusted = (
        np.bincount(ranges, row) for row in (*counts, count_scores(trusted_scores))
    )
    complete, restored = (legitimate + 0.5 + labelled / divisor for divisor in (1, factor))
    return float(np.log(complete / complete.sum() / (restored / restored.sum())) @ trusted)


def _bound_source_errors(
    counts: Floats, totals: Floats, curves: Floats, is_selected: bool, has_excess: bool
) -> ErrorBounds:
    """Return the bounds of one source with `counts` [label, bin]."""
    rows, labelled, all_frauds = counts.sum(axis=0), counts[1], curves * totals
    # The source of a row can depend on its true class, so a source can have more frauds than its scores say.
    shares = np.minimum(_bound_fraud_counts(rows, totals, curves) / (curves @ totals), 1)
    # The correct labels that fit into its estimated share of the frauds, plus 0, 1 and 2 standard errors.
    max_correct, likely_max, possible_max = (
        _count_admitted_labels(labelled, np.maximum(curves * rows, share[:, None] * all_frauds))
        for share in np.linspace(shares.mean(axis=0), shares[1], 3)
    )
    # A source with mostly fraud labels is an outcome: its rows are not those that it has examined.
    is_outcome = labelled.sum() >= counts[0].sum()
    populations = [totals] if is_outcome else [rows] if is_selected else [rows, totals]
    mixture_counts = np.vstack([_bound_fraud_counts(labelled, item, curves) for item in populations])
    min_correct = mixture_counts.min(axis=0)
    if has_excess or (min_correct > max_correct + _STANDARD_ERROR_COUNT * np.sqrt(max_correct)).all():
        min_correct = curves @ labelled
    else:
        likely_max = np.minimum(likely_max, mixture_counts.max(axis=0))
    return ErrorBounds(
        _bound_error_rate(labelled.sum(), _count_admitted_labels(labelled, all_frauds).max(), 2),
        _bound_error_rate(labelled.sum(), likely_max.max(), 1),
        _bound_error_rate(labelled.sum(), np.minimum(min_correct, possible_max).min(), -1),
        _bound_error_rate(labelled.sum(), (curves @ labelled).min(), -2),
    )


def _count_admitted_labels(labelled: Floats, frauds: Floats) -> Floats:
    """Return, for each curve, how many fraud labels [bin] the `frauds` [curve, bin] can account for."""
    ratios = (frauds @ SMOOTHING_KERNEL) / (labelled @ SMOOTHING_KERNEL + _EPSILON)
    admitted_counts: Floats = np.minimum(ratios, 1) @ labelled
    return admitted_counts


def _bound_error_rate(label_count: float, expected_correct: float, deviation_count: int) -> float:
    """Return the error rate if the correct labels exceed `expected_correct` by so many Poisson deviations."""
    correct_count = expected_correct + deviation_count * np.sqrt(expected_correct + 1)
    return float(np.clip((label_count - correct_count) / max(label_count, 1), 0, 1))


def _bound_fraud_counts(histogram: Floats, population: Floats, curves: Floats) -> Floats:
    """Return the bounds [2, curve] of the frauds in `histogram`, a mixture of the classes of `population`."""
    row_count, mean_curve = histogram.sum(), curves.mean(axis=0)
    # A bounded function of the score, so that a few extreme rows do not decide its mean.
    statistic = mean_curve / (mean_curve + np.average(mean_curve, weights=population))
    classes = np.array([curves, 1 - curves]) * population
    fraud_means, legitimate_means = classes @ statistic / classes.sum(axis=2)
    mean = histogram @ statistic / max(row_count, 1)
    # The added term is one row at the largest deviation, for a histogram of very few rows.
    error = _STANDARD_ERROR_COUNT * np.sqrt(histogram @ (statistic - mean) ** 2 + 0.25) / max(row_count, 1)
    separations = np.maximum(fraud_means - legitimate_means, _EPSILON)
    shares = (mean + np.array([[-error], [error]]) - legitimate_means) / separations
    shares[1, separations == _EPSILON] = 1
    fraud_counts: Floats = row_count * np.maximum(shares, 0)
    return fraud_counts


def _fit_curves(totals: Floats, rates: Floats, scores: Floats, labels: Floats) -> Floats | None:
    """Return the curves [curve, bin] that the trusted rows admit, or None if a constant one is among them."""
    constants = np.outer(rates, np.ones(len(BIN_SCORES)))
    curves = np.vstack([constants, _build_curves(totals, rates)]).clip(_EPSILON, 1 - _EPSILON)
    log_likelihoods = np.log(curves) @ count_scores(scores[labels > 0])
    log_likelihoods += np.log1p(-curves) @ count_scores(scores[labels == 0])
    losses = log_likelihoods.max() - log_likelihoods
    if losses[: len(rates)].min() < _MAX_CONSTANT_LOG_LIKELIHOOD_LOSS:
        return None
    admitted: Floats = curves[losses < _MAX_LOG_LIKELIHOOD_LOSS]
    return admitted


def _build_curves(totals: Floats, rates: Floats) -> Floats:
    """Return logistic curves above a floor [curve, bin], whose means over the rows `totals` are `rates`."""
    slopes, shares, means = (grid.reshape(-1, 1) for grid in np.meshgrid(_SLOPES, _UNDETECTED_SHARES, rates))
    floors, inverse_odds = shares * means, np.exp(-slopes * BIN_LOGITS)
    shifts = np.zeros_like(means)
    for step in 32 / 2.0 ** np.arange(18):  # Bisection.
        curves: Floats = floors + (1 - floors) / (1 + inverse_odds * np.exp(-shifts))
        shifts += step * np.sign(means - curves @ totals[:, None] / totals.sum())
    return curves
