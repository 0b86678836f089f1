"""A score test of whether the trees so far lower the network's held-out loss (journal/tree-gain-test.md).

Let g and h be the gradient and the Fisher information of a held-out row's loss by the network's logit z, and
r the trees' logit after a regression on z at the row's bank. The best multiple of r lowers the loss by about
`(sum of g r)^2 / (2 sum of h r^2)`. That does not depend on the scale of the trees, so a few of them suffice.
"""

import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from fallowmere.trees.kernels import Floats

TERM_COUNT, MAX_TERM_NORM = 4, 4.0
# A bank's weight grows with the root of its held-out fraud labels, up to this many.
_FULL_FRAUD_COUNT = 500
_INTERVAL_QUANTILE = 1.96


@dataclass(frozen=True, eq=False)
class NetworkResiduals:
    """z, g and h of a bank's held-out rows. The mean weight of its `fraud_count` fraud labels is 1."""

    logits: Floats
    gradients: Floats
    curvatures: Floats
    fraud_count: int


class GainEstimate(NamedTuple):
    """The decrease of the loss, in nats for each fraud label, and its confidence interval."""

    gain: float
    lower_bound: float
    upper_bound: float


def compute_gain_terms(residuals: NetworkResiduals, tree_logits: Floats, weight: float) -> Floats:
    """Return one bank's weighted means of -g r and of h r^2, the weight, and the variance of the first."""
    if not residuals.fraud_count:
        return np.zeros(TERM_COUNT, np.float32)
    roots = np.sqrt(residuals.curvatures, dtype=np.float64)
    inputs = np.column_stack([np.ones_like(roots), residuals.logits])
    additions = tree_logits - inputs @ np.linalg.lstsq(inputs * roots[:, None], tree_logits * roots)[0]
    weight *= math.sqrt(min(residuals.fraud_count / _FULL_FRAUD_COUNT, 1))
    scale = weight / residuals.fraud_count
    scores = -scale * residuals.gradients * additions
    return np.array(
        [scores.sum(), scale * residuals.curvatures @ additions**2, weight, scores @ scores], np.float32
    )


def estimate_gain(terms: Floats) -> GainEstimate:
    """Return the gain for a sum of `compute_gain_terms`."""
    score, information, weight, variance = terms.tolist()
    if weight <= 0 or information <= 0:
        return GainEstimate(0, 0, math.inf)
    margin = _INTERVAL_QUANTILE * math.sqrt(max(variance, 0))
    scores = score, score - margin, score + margin
    return GainEstimate(*(max(item, 0) ** 2 / (2 * information * weight) for item in scores))
