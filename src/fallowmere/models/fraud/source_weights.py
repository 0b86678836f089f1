"""The direction of the source weights w.

A head that models the sources' errors has the same expected solution for any w, so its hypergradient is
mostly noise. A head that takes the weighted labels as true gets worse with each false one. That inner problem
needs no fit. With p_s a row's probability of a fraud label from source s, its solution is

    logit = log(sum over s of p_s / p_0) + constant,    d logit / d log w_s = p_s / sum of p_s - m_s

where m_s is the source's share of the weighted fraud labels. The weights minimize the trusted loss of both
heads for each trusted fraud, plus PENALTY times the Kullback-Leibler divergence of m from the unweighted
shares. The direction is that gradient over m_s, so that a rare source moves as fast as a frequent one.
"""

import math

import numpy as np

from fallowmere.bilevel.default.objective import SECOND_REVISION
from fallowmere.bilevel.problem import Matrix, Vector
from fallowmere.data.bank import StratifiedRows
from fallowmere.models.fraud.likelihood import Observations
from fallowmere.models.fraud.sampling import MAX_SOURCE_COUNT, NoisyRows
from fallowmere.models.fraud.trusted import TrustedSample
from fallowmere.models.indices import Indices, rank_keys

PENALTY = 0.3  # Without it, only the most precise source would keep any weight.
UPLOAD_SCALE = 0.1  # Keeps a typical direction within the upload's norm limit.
CATEGORY_PRIOR_COUNT = 2.0  # At a category value, the label model counts as this many fraud labels.
FALSE_POSITIVE_PENALTY = 0.1  # The curvature of `differentiate_false_positive_penalty` for one fraud label.
MAX_PENALTY_SHARE = 0.15  # A larger share of that curvature overrules the trusted rows.


def differentiate_uncorrected_loss(
    noisy: NoisyRows, trusted: TrustedSample, logits: Vector, probabilities: Matrix, categories: Indices
) -> Vector:
    """Return the derivative by log w of the trusted loss of the head that takes the labels as true.

    The last three arguments cover the fraud labels of `noisy`, then the rows of `trusted`. They are the
    results of `Likelihood.predict_fraud_labels`, and the category values as [column, row].
    """
    count = len(logits) - len(trusted.rows)
    indicators = noisy.outcomes[:count] == 1 + np.arange(len(noisy.sources))[:, None]
    probabilities = _add_category_residuals(probabilities, indicators, noisy.weights[:count], categories)
    logit_gradient = trusted.compute_gradient(logits[count:], trusted.rows.label, precision=1)
    gradient: Vector = (probabilities[:, count:] - noisy.shares[:, None]) @ logit_gradient
    return gradient


def compute_weighting_direction(hypergradient: Vector, weights: Vector, shares: Vector) -> Vector:
    """Return the direction, given the `hypergradient` by log w for one trusted fraud. `shares` is m."""
    direction: Vector = hypergradient / shares + PENALTY * np.log(weights)
    return np.float32(UPLOAD_SCALE) * (direction - shares @ direction)


def differentiate_false_positive_penalty(
    observations: Observations, source_logits: Vector, revision: int
) -> Matrix:
    """Return the gradient for b of a quadratic penalty on b > 0 at the fraud labels of preferred sources.

    The noisy labels alone can swap the latent classes: errors that several sources share become the frauds,
    and a clean source's frauds become its false positives. The weights show which source is clean. The
    source with the largest weight always counts as preferred, also if it is the only one.
    """
    shares = 2 * source_logits
    if revision > SECOND_REVISION:
        shares = np.maximum(shares, shares - shares.max(initial=-np.inf) + MAX_PENALTY_SHARE)
    strengths = np.float32(FALSE_POSITIVE_PENALTY) * shares.clip(0, MAX_PENALTY_SHARE)
    masses = observations.indicators[1:] * observations.weights
    gradient: Matrix = strengths[:, None] * masses * np.maximum(observations.false_positive_logits, 0)
    return gradient


def compute_effective_share(table: StratifiedRows, source_rates: Vector) -> float:
    """Return the fraud labels' mean rate over their largest. The heaviest repeat that much more often.

    The priors tolerate a factor of 2, so the result is doubled, up to 1. It is rounded to a power of 2,
    because the exact values of several rounds would reveal the counts.
    """
    strata = [stratum for stratum in table.strata if stratum.label]
    if not strata:
        return 1
    counts = np.array([stratum.record_count for stratum in strata])
    weights = source_rates[[stratum.source % MAX_SOURCE_COUNT for stratum in strata]]
    share = counts @ weights / (weights.max() * counts.sum())
    return min(math.pow(2, round(math.log2(2 * share))), 1)


def _add_category_residuals(
    probabilities: Matrix, indicators: Matrix, weights: Vector, categories: Indices
) -> Matrix:
    """Return `probabilities` [source, row] after one backfitting pass over the categorical columns.

    The first rows have the source `indicators`. The label model's false-positive logits read no category
    effects, so it takes the false labels that one source gives to a few merchants for frauds.
    """
    count = len(weights)
    for column in categories:
        values, indices = rank_keys(column)
        masses = np.bincount(indices[:count], weights, len(values)) + CATEGORY_PRIOR_COUNT
        residuals = [
            np.bincount(indices[:count], source_residuals, len(values))
            for source_residuals in weights * (indicators - probabilities[:, :count])
        ]
        probabilities = probabilities + (residuals / masses).astype(np.float32).take(indices, axis=1)
    return probabilities
