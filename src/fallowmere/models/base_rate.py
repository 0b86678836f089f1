"""What a bank's trusted rows say about its fraud rate.

Trusted rows can have more frauds than predicted for two reasons: the training labels miss frauds, or the
table was enriched with them. Only enrichment also changes the distribution of the features, as in a
case-control sample with a supplementary population sample (Cosslett, 1981). With s the shift of the logits
and w the logarithm of the enrichment, the labels measure s + w, and the rows' mean score measures w.
"""

import math
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.problem import Vector
from fallowmere.models.logistic import find_root

Floats = NDArray[np.float64]

# The prior of s is a mixture of Gaussians with these weights and standard deviations.
SHIFT_PRIOR = ((0.85, 0.3), (0.15, 1.2))
# The prior probability that a trusted table is enriched. The prior of w is a mixture of exponential
# distributions with these weights and means: most such tables have a few times the frauds.
ENRICHED_SHARE, ENRICHMENT_PRIOR = 0.05, ((0.6, 1.0), (0.4, 3.0))
# Beyond sampling noise, the log mean score of the trusted rows differs from that of the training rows by a
# mixture of Gaussians: they are a random sample, or from another period, or selected by their features.
DRIFT_PRIOR = ((0.6, 0.01), (0.28, 0.12), (0.12, 2.0))
MODEL_ERROR = 0.25  # The relative error with which a model predicts how much enrichment raises that mean.
# Between these posterior probabilities of enrichment, the rate is a compromise between both explanations.
UNDECIDED_PROBABILITIES = (0.4, 0.7)
MIN_REPORTED_PROBABILITY = 0.15  # From here on, the bank is told that its rate is in doubt.
# So it is if its trusted frauds exceed what its labels explain by these standard deviations, unless
# the features rule enrichment out. The prior alone must not make that rate look certain.
MIN_EXCESS_DEVIATIONS, MIN_EXCESS_PROBABILITY = 3.0, 0.015
MIN_CALIBRATED_FRAUD_COUNT = 10  # With fewer trusted frauds, the rate depends mostly on the prior.
MISSED_SHIFT = 0.15  # The usual logarithm of all frauds over those that have a fraud label.
# The prior mean and deviation of a bank's log-odds of a fraud label. They matter only for a handful of rows.
TYPICAL_LOG_ODDS, LOG_ODDS_DEVIATION = math.log(0.01), 1.3
INTERVAL_QUANTILES, INTERVAL_DEVIATION = (0.025, 0.975), 0.7

_STEP, _MIN_ENRICHMENT, _MAX_ENRICHMENT = 0.1, 0.5, 8.0
_SHIFTS = np.linspace(-8, 8, 161, dtype=np.float64)
_FINE_SHIFTS = np.linspace(-12, 12, 1201, dtype=np.float64)
_ENRICHMENTS = np.arange(round(_MIN_ENRICHMENT / _STEP), round(_MAX_ENRICHMENT / _STEP)) * _STEP
_LOGIT_BIN_WIDTH, _MAX_LOGIT = 0.25, 60
_MIN_FRAUD_RATIO = 1.35  # With fewer trusted frauds over the expected ones, a table is representative.


class RateInterval(NamedTuple):
    """A bank's fraud rate, and its 95% credible interval.

    Attributes:
        is_calibrated: Whether enough representative trusted frauds determine it, rather than the prior.
    """

    rate: float
    low: float
    high: float
    trusted_fraud_count: int
    is_calibrated: bool
    enrichment: "Enrichment"


class Enrichment(NamedTuple):
    """The probability that a trusted table is enriched, and the posterior mean of w if it is.

    Attributes:
        has_excess: Whether the table has significantly more frauds than the training labels explain.
    """

    probability: float = 0.0
    log_factor: float = 0.0
    has_excess: bool = False

    @property
    def is_plausible(self) -> bool:
        """Whether the bank must be told that the table may be enriched."""
        return self.probability >= (MIN_EXCESS_PROBABILITY if self.has_excess else MIN_REPORTED_PROBABILITY)

    @property
    def share(self) -> float:
        """How far the table counts as enriched, from 0 to 1."""
        return float(np.interp(self.probability, UNDECIDED_PROBABILITIES, (0, 1)))

    def describe_effect(self) -> str:
        """Return what the bank must know about its trusted table, or an empty text."""
        if not self.is_plausible:
            return ""
        excess = (
            f"The validation table has about {math.exp(self.log_factor):.1f} times the training table's odds "
            "of fraud"
        )
        if self.share == 1:
            return (
                f"{excess}, as if it was enriched with frauds. The fraud rate therefore follows the training "
                "labels."
            )
        return (
            f"{excess}. Either it was enriched with frauds or the training labels miss them, and its "
            "features do not show which. Unless its rows were drawn at random, the scores are too high by up "
            "to that factor."
        )

    def blend_shifts(self, representative: float, enriched: float) -> float:
        """Return the shift, given the best one under each explanation."""
        return representative + self.share * (enriched - representative)


@dataclass(frozen=True)
class LogitHistogram:
    """The logits of rows, reduced to the mean logit and the total weight in each bin.

    `sample_size` is the effective number of rows (Kish, 1965).
    """

    logits: Floats
    weights: Floats
    sample_size: float

    @classmethod
    def from_logits(cls, logits: Vector, weights: Vector | None = None) -> "LogitHistogram":
        """Return the histogram of `logits`. A row has the weight 1 by default."""
        values = np.nan_to_num(logits.astype(np.float64)).clip(-_MAX_LOGIT, _MAX_LOGIT)
        row_weights = np.ones(len(values)) if weights is None else weights
        indices = ((values + _MAX_LOGIT) / _LOGIT_BIN_WIDTH).astype(np.intp)
        totals, sums = np.bincount(indices, row_weights), np.bincount(indices, row_weights * values)
        sample_size = float(totals.sum() ** 2 / (np.square(row_weights, dtype=np.float64).sum() + 1e-30))
        weights_by_bin = np.asarray(totals[totals > 0], np.float64)
        return cls(sums[totals > 0] / weights_by_bin, weights_by_bin, sample_size)

    def compute_scores(self, shifts: Floats | float) -> Floats:
        """Return each bin's fraud probability under each of `shifts`, with the bins on the last axis."""
        scores: Floats = np.exp(-np.logaddexp(0, -np.add.outer(shifts, self.logits)))
        return scores

    def compute_mean_score(self, shifts: Floats | float) -> Floats:
        """Return the rows' mean fraud probability under each of `shifts`."""
        means: Floats = self.compute_scores(shifts) @ self.weights / self.weights.sum()
        return means

    def compute_log_likelihood(self, fraud_count: float, shifts: Floats) -> Floats:
        """Return the log-likelihood of the rows' labels under each of `shifts`, up to a constant."""
        normalizers: Floats = np.logaddexp(0, np.add.outer(shifts, self.logits)) @ self.weights
        return fraud_count * shifts - normalizers


def compute_odds_shrinkage(fraud_count: int, legitimate_count: int) -> float:
    """Return the posterior mode of a table's log-odds minus their raw value. Both counts are positive."""

    def compute_derivative(log_odds: float) -> float:
        expected_count = (fraud_count + legitimate_count) / (1 + math.exp(-log_odds))
        return expected_count - fraud_count + (log_odds - TYPICAL_LOG_ODDS) / LOG_ODDS_DEVIATION**2

    raw_log_odds = math.log(fraud_count / legitimate_count)
    return find_root(compute_derivative, raw_log_odds) - raw_log_odds


def compute_shift_posterior(trusted: LogitHistogram, fraud_count: float) -> tuple[Floats, Floats]:
    """Return a grid of shifts, and their unnormalized log-posterior given representative trusted rows."""
    return _FINE_SHIFTS, _compute_log_prior(_FINE_SHIFTS) + trusted.compute_log_likelihood(
        fraud_count, _FINE_SHIFTS
    )


def compute_posterior_mean(values: Floats, log_posterior: Floats) -> float:
    """Return the mean of `values` under the unnormalized `log_posterior`."""
    return float(np.average(values, weights=np.exp(log_posterior - log_posterior.max())))


def estimate_enrichment(
    trusted: LogitHistogram, fraud_count: float, population: LogitHistogram, prior_shift: float
) -> Enrichment:
    """Return whether and how much the trusted table is enriched.

    `trusted` and `population` are the logits of the trusted and of the training rows. `prior_shift` is
    the prior mean of s.
    """
    trusted, population = (replace(part, logits=part.logits + prior_shift) for part in (trusted, population))
    if not (trusted.weights.size and population.weights.size):
        return Enrichment()
    expected_count = float(trusted.weights.sum() * population.compute_mean_score(0))
    if fraud_count <= _MIN_FRAUD_RATIO * expected_count:
        return Enrichment()
    enrichments = np.append(0, _ENRICHMENTS)
    totals = np.arange(len(_SHIFTS) + round(_MAX_ENRICHMENT / _STEP)) * _STEP + _SHIFTS[0]
    indices = np.add.outer(np.arange(len(_SHIFTS)), np.round(enrichments / _STEP).astype(np.intp))
    log_posterior = trusted.compute_log_likelihood(fraud_count, totals)[indices]
    log_posterior += _compute_log_prior(_SHIFTS)[:, None]
    log_posterior += _compute_feature_log_densities(trusted, population, enrichments)
    prior = sum(
        share / mean * np.exp((_MIN_ENRICHMENT - enrichments) / mean) for share, mean in ENRICHMENT_PRIOR
    )
    log_posterior += np.log(np.where(enrichments, ENRICHED_SHARE * _STEP * prior, 1 - ENRICHED_SHARE))
    posterior = np.exp(log_posterior - log_posterior.max()).sum(axis=0)
    log_factor = float(np.average(_ENRICHMENTS, weights=posterior[1:] + 1e-300))
    # The root of a Poisson count has the deviation 1/2.
    has_excess = 2 * (math.sqrt(fraud_count) - math.sqrt(expected_count)) > MIN_EXCESS_DEVIATIONS
    return Enrichment(float(1 - posterior[0] / posterior.sum()), log_factor, has_excess)


def estimate_rate_interval(
    trusted_scores: Vector, trusted_labels: Vector, scores: Vector, label_rate: float | None = None
) -> RateInterval:
    """Return the fraud rate of the rows that have the calibrated `scores`, a sample of the training table.

    `label_rate` is the share of those rows that have a fraud label.
    """
    trusted, population = (
        LogitHistogram.from_logits(compute_logits(part)) for part in (trusted_scores, scores)
    )
    fraud_count, shifts = int(trusted_labels.sum()), _FINE_SHIFTS
    rates, rate = population.compute_mean_score(shifts), float(population.compute_mean_score(0))
    # Scores above the labels' rate rest on the trusted rows, and so cannot confirm them.
    label_shift = min(float(np.interp(label_rate, rates, shifts)) + MISSED_SHIFT, 0) if label_rate else 0
    enrichment = estimate_enrichment(trusted, fraud_count, population, label_shift)
    is_doubtful, weight = enrichment.is_plausible, max(enrichment.probability, MIN_REPORTED_PROBABILITY)
    # The narrow part of the prior is centered on an estimate that has used these rows, so it is omitted.
    representative, enriched = (
        _compute_cumulative(log_density - np.square((shifts - mean) / INTERVAL_DEVIATION) / 2)
        for log_density, mean in ((trusted.compute_log_likelihood(fraud_count, shifts), 0), (0, label_shift))
    )
    cumulative = representative + is_doubtful * weight * (enriched - representative)
    low, high = np.interp(INTERVAL_QUANTILES, cumulative, rates).tolist()
    is_calibrated = not is_doubtful and fraud_count >= MIN_CALIBRATED_FRAUD_COUNT
    return RateInterval(rate, min(low, rate), max(high, rate), fraud_count, is_calibrated, enrichment)


def _compute_cumulative(log_density: Floats) -> Floats:
    cumulative = np.exp(log_density - log_density.max()).cumsum()
    shares: Floats = cumulative / cumulative[-1]
    return shares


def compute_logits(scores: Vector) -> Vector:
    """Return the log-odds of `scores`. They are infinite for 0 and 1."""
    with np.errstate(divide="ignore"):
        logits: Vector = np.log(scores) - np.log1p(-scores)
    return logits


def _compute_log_prior(shifts: Floats) -> Floats:
    narrow, wide = (
        math.log(share / deviation) - np.square(shifts / deviation) / 2 for share, deviation in SHIFT_PRIOR
    )
    log_prior: Floats = np.logaddexp(narrow, wide)
    return log_prior


def _compute_feature_log_densities(
    trusted: LogitHistogram, population: LogitHistogram, enrichments: Floats
) -> Floats:
    """Return the log-density of the trusted rows' log mean score for each of `_SHIFTS` and `enrichments`."""
    scores = population.compute_scores(0)
    frauds, weights = population.compute_scores(_SHIFTS) * population.weights, population.weights
    factors = np.expm1(enrichments)
    totals = weights.sum() + np.outer(frauds.sum(axis=1), factors)
    means, squares = (
        (weights @ values + np.outer(frauds @ values, factors)) / totals for values in (scores, scores**2)
    )
    variances = (squares / means**2 - 1) * (1 / trusted.sample_size + 1 / population.sample_size)
    variances += np.square(MODEL_ERROR * np.log(means / means[:, :1]))
    errors = np.log(trusted.compute_mean_score(0) / means)
    shares, deviations = np.array(DRIFT_PRIOR).T[:, :, None, None]
    variances = variances + deviations**2
    log_densities: Floats = np.logaddexp.reduce(
        np.log(shares) - (errors**2 / variances + np.log(variances)) / 2
    )
    return log_densities
