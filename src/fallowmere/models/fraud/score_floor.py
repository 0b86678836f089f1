"""The lowest odds of fraud that a bank's scores have.

False labels that every source gives to low-risk rows at one rate cannot be told from frauds that no feature
reveals: the likelihood is the same for z and for log(exp(z) + rho), up to the cleanest source's rate rho.
Training ends near one end of that range, where z of the low-risk rows is far too low and mostly noise.
Scores therefore get a share of rho back, which the trusted rows decide. The ranking does not change.
"""

import math
from dataclasses import replace

import numpy as np

from fallowmere.bilevel.problem import Matrix, Vector
from fallowmere.models.base_rate import (
    Floats,
    LogitHistogram,
    compute_posterior_mean,
    compute_shift_posterior,
)
from fallowmere.models.logistic import apply_sigmoid
from fallowmere.models.stratified import CalibrationRows

# The shares of rho that are frauds, and their prior probabilities: labels are right, or wrong, or in between.
FRAUD_SHARES = np.array([0.01, 0.1, 0.3, 0.6, 1.0])
PRIOR_PROBABILITIES = np.array([0.15, 0.1, 0.1, 0.15, 0.5])


def compute_floor_limit(false_positive_logits: Matrix, logits: Vector, intercepts: Vector) -> float:
    """Return log(rho) on the scale of z, given b as [source, row], z, and l - f of each source."""
    is_low_risk = logits <= np.median(logits)
    return float(np.median((false_positive_logits[:, is_low_risk] + intercepts[:, None]).min(axis=0)))


def fit_floor_and_shift(rows: CalibrationRows, limit: float, prior_shift: float) -> tuple[float, float]:
    """Return the posterior means of the floor, as a logarithm, and of the shift of the floored logits.

    `limit` is log(rho). `prior_shift` gives the expected fraud rate, which a floor does not raise.
    """
    enrichment = rows.estimate_enrichment(prior_shift)
    floor, shift = _fit_posterior(rows, limit, prior_shift, 0)
    if not enrichment.share:
        return floor, shift
    enriched = _fit_posterior(rows, limit, rows.limit_shift(prior_shift), enrichment.log_factor)
    return enrichment.blend_shifts(floor, enriched[0]), enrichment.blend_shifts(shift, enriched[1])


def _fit_posterior(
    rows: CalibrationRows, limit: float, prior_shift: float, enrichment: float
) -> tuple[float, float]:
    scores = apply_sigmoid(rows.train_logits + np.float32(prior_shift))
    rate, fraud_count = float(scores.mean()) if len(scores) else 0.0, float(rows.labels.sum())

    def compute_posterior(share: float) -> tuple[float, Floats, Floats]:
        """Return the prior mean of the shift, a grid of differences from it, and their log-posterior."""
        floor = np.float32(limit + math.log(share))
        shift = replace(rows, train_logits=np.logaddexp(rows.train_logits, floor)).solve_shift(
            rate, prior_shift
        )
        logits = np.logaddexp(rows.trusted_logits, floor) + np.float32(shift + enrichment)
        differences, log_posterior = compute_shift_posterior(LogitHistogram.from_logits(logits), fraud_count)
        return shift, differences, log_posterior + float(logits @ rows.labels)

    log_evidence = [np.logaddexp.reduce(compute_posterior(share)[2]) for share in FRAUD_SHARES]
    share = compute_posterior_mean(FRAUD_SHARES, np.log(PRIOR_PROBABILITIES) + log_evidence)
    shift, *posterior = compute_posterior(share)
    return limit + math.log(share), shift + (0 if enrichment else compute_posterior_mean(*posterior))
