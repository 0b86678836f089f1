"""Confidence intervals of counts and shares."""

import math
from statistics import NormalDist

CONFIDENCE = 0.95

Interval = tuple[float, float]


def compute_share_interval(share: float, count: float, confidence: float = CONFIDENCE) -> Interval:
    """Return the Wilson score interval of the `share` of `count` independent trials."""
    ratio = _get_deviation_count(confidence) ** 2 / count
    center = (share + ratio / 2) / (1 + ratio)
    radius = math.sqrt(ratio * max(share * (1 - share), 0) + ratio**2 / 4) / (1 + ratio)
    return max(center - radius, 0.0), min(center + radius, 1.0)


def compute_count_interval(count: float, confidence: float = CONFIDENCE) -> Interval:
    """Return the exact interval of the mean of a Poisson `count`, in the approximation of Byar."""
    deviation_count = _get_deviation_count(confidence)

    def compute_gamma_quantile(shape: float, deviations: float) -> float:
        return shape * max(1 - 1 / (9 * shape) + deviations / (3 * math.sqrt(shape)), 0) ** 3

    low = compute_gamma_quantile(count, -deviation_count) if count > 0 else 0.0
    return low, compute_gamma_quantile(count + 1, deviation_count)


def _get_deviation_count(confidence: float) -> float:
    return NormalDist().inv_cdf((1 + confidence) / 2)
