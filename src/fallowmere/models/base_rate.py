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

Floats = NDArray[np.float64]

# The prior of s is a mixture of Gaussians with these weights and standard deviations.
SHIFT_PRIOR = ((0.85, 0.3), (0.15, 1.2))
# The prior probabilities that a trusted table is enriched, and that its rows were selected by their features.
ENRICHED_SHARE, SELECTED_SHARE = 0.08, 0.15
# The deviation of the log mean score between two representative tables, beyond sampling noise.
DRIFT_DEVIATION = 0.12
MIN_CALIBRATED_FRAUD_COUNT = 10  # With fewer trusted frauds, the rate depends mostly on the prior.
INTERVAL_QUANTILES, INTERVAL_DEVIATION = (0.025, 0.975), 0.7

_STEP, _MIN_ENRICHMENT, _MAX_ENRICHMENT = 0.1, 0.6, 8.0
_SHIFTS = np.linspace(-8, 8, 161, dtype=np.float64)
_FINE_SHIFTS = np.linspace(-12, 12, 1201, dtype=np.float64)
_ENRICHMENTS = np.arange(round(_MIN_ENRICHMENT / _STEP), round(_MAX_ENRICHMENT / _STEP)) * _STEP
_LOGIT_BIN_WIDTH, _MAX_LOGIT = 0.25, 60


class RateInterval(NamedTuple):
    """A bank's fraud rate, and its 95% credible interval.

    Attributes:
        is_calibrated: Whether enough representative trusted frauds determine it, rather than the prior.
        enrichment: The factor by which the trusted table overstates the odds of fraud, or 1.
    """

    rate: float
    low: float
    high: float
    trusted_fraud_count: int
    is_calibrated: bool
    enrichment: float


@dataclass(frozen=True)
class LogitHistogram:
    """The logits of rows, reduced to the mean logit and the total weight in each bin."""

    logits: Floats
    weights: Floats

    @classmethod
    def from_logits(cls, logits: Vector, weights: Vector | None = None) -> "LogitHistogram":
        """Return the histogram of `logits`. A row has the weight 1 by default."""
        values = np.nan_to_num(logits.astype(np.float64)).clip(-_MAX_LOGIT, _MAX_LOGIT)
        row_weights = np.ones(len(values)) if weights is None else weights
        indices = ((values + _MAX_LOGIT) / _LOGIT_BIN_WIDTH).astype(np.intp)
        totals, sums = np.bincount(indices, row_weights), np.bincount(indices, row_weights * values)
        return cls(sums[totals > 0] / totals[totals > 0], np.asarray(totals[totals > 0], np.float64))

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
) -> float:
    """Return the posterior mean of w if the trusted table is more likely enriched than not, and otherwise 0.

    `trusted` and `population` are the logits of the trusted and of the training rows. `prior_shift` is
    the prior mean of s.
    """
    trusted, population = (replace(part, logits=part.logits + prior_shift) for part in (trusted, population))
    if not (trusted.weights.size and population.weights.size):
        return 0.0
    if fraud_count <= math.exp(_MIN_ENRICHMENT) * trusted.weights.sum() * population.compute_mean_score(0):
        return 0.0
    enrichments = np.append(0, _ENRICHMENTS)
    totals = np.arange(len(_SHIFTS) + round(_MAX_ENRICHMENT / _STEP)) * _STEP + _SHIFTS[0]
    indices = np.add.outer(np.arange(len(_SHIFTS)), np.round(enrichments / _STEP).astype(np.intp))
    log_posterior = trusted.compute_log_likelihood(fraud_count, totals)[indices]
    log_posterior += _compute_log_prior(_SHIFTS)[:, None]
    log_densities = _compute_feature_log_densities(trusted, population, enrichments)
    log_posterior[:, 0] += math.log(1 - ENRICHED_SHARE) + np.logaddexp(
        log_densities[:, 0] + math.log(1 - SELECTED_SHARE), math.log(SELECTED_SHARE / _MAX_ENRICHMENT)
    )
    log_posterior[:, 1:] += math.log(ENRICHED_SHARE / len(_ENRICHMENTS)) + log_densities[:, 1:]
    posterior = np.exp(log_posterior - log_posterior.max()).sum(axis=0)
    if posterior[0] >= posterior[1:].sum():
        return 0.0
    return float(np.average(_ENRICHMENTS, weights=posterior[1:]))


def estimate_rate_interval(trusted_scores: Vector, trusted_labels: Vector, scores: Vector) -> RateInterval:
    """Return the fraud rate of the rows that have the calibrated `scores`, a sample of the training table."""
    trusted, population = (
        LogitHistogram.from_logits(_compute_logits(part)) for part in (trusted_scores, scores)
    )
    fraud_count = int(trusted_labels.sum())
    enrichment = estimate_enrichment(trusted, fraud_count, population, 0)
    # The narrow part of the prior is centered on an estimate that has used these rows, so it is omitted.
    shifts, log_posterior = _FINE_SHIFTS, -np.square(_FINE_SHIFTS / INTERVAL_DEVIATION) / 2
    if not enrichment:
        log_posterior += trusted.compute_log_likelihood(fraud_count, shifts)
    cumulative = np.exp(log_posterior - log_posterior.max()).cumsum()
    limits = np.interp(INTERVAL_QUANTILES, cumulative / cumulative[-1], shifts)
    low, high = population.compute_mean_score(limits).tolist()
    rate = float(population.compute_mean_score(0))
    is_calibrated = not enrichment and fraud_count >= MIN_CALIBRATED_FRAUD_COUNT
    return RateInterval(
        rate, min(low, rate), max(high, rate), fraud_count, is_calibrated, math.exp(enrichment)
    )


def _compute_logits(scores: Vector) -> Vector:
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
    variances = (squares / means**2 - 1) / trusted.weights.sum()
    # A wrong model also misjudges how much enrichment raises the mean.
    variances += DRIFT_DEVIATION**2 * (1 + np.square(np.log(means / means[:, :1])))
    errors = np.log(trusted.compute_mean_score(0) / means)
    log_densities: Floats = -(errors**2 / variances + np.log(2 * math.pi * variances)) / 2
    return log_densities
