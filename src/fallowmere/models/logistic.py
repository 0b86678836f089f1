"""Logistic regression on a few inputs, and on a shift alone."""

from collections.abc import Callable

import numpy as np

from fallowmere.bilevel.problem import Matrix, Vector

BASE_RATE_DEVIATION = 0.7  # Prior standard deviation of a bank's true log-odds.
_RIDGE, _MAX_STEP_COUNT, _MAX_LOGIT_STEP = 0.1, 30, 2.0


def apply_sigmoid(logits: Vector) -> Vector:
    """Return `1 / (1 + exp(-logits))`, without overflow and with full precision near 0."""
    result: Vector = 1 / (1 + np.exp(np.minimum(-logits, 80)))
    return result


def fit_logistic(inputs: Matrix, labels: Vector) -> float:
    """Return the highest log-likelihood with an intercept and a coefficient for each centered input."""
    features = np.vstack([inputs, np.ones(len(labels))])
    coefficients = np.append(np.zeros(len(inputs)), np.log(labels.mean() / (1 - labels.mean())))
    precisions = np.append(np.full(len(inputs), _RIDGE), 1e-6)
    for _ in range(_MAX_STEP_COUNT):
        probabilities = apply_sigmoid(coefficients @ features)
        gradient = features @ (probabilities - labels) + precisions * coefficients
        hessian = features * probabilities * (1 - probabilities) @ features.T + np.diag(precisions)
        step = np.linalg.solve(hessian, gradient)
        coefficients -= step / max(np.std(step @ features) / _MAX_LOGIT_STEP, 1)
        if gradient @ step < 1e-4:
            break
    logits = coefficients @ features
    return float(logits @ labels - np.logaddexp(0, logits).sum())


def fit_shift(
    logits: Vector, positive_count: float, prior_shift: float, prior_deviation: float = BASE_RATE_DEVIATION
) -> float:
    """Return the posterior mode of a shift of `logits`."""
    if not len(logits) and prior_deviation == np.inf:
        # Every shift is a mode, and the bisection would end at its upper bound.
        return prior_shift

    def compute_derivative(shift: float) -> float:
        expected_count = float(apply_sigmoid(logits + np.float32(shift)).sum())
        return expected_count - positive_count + (shift - prior_shift) / prior_deviation**2

    return find_root(compute_derivative, prior_shift)


def find_root(function: Callable[[float], float], start: float) -> float:
    """Return the root of an increasing `function` within 30 of `start`, by bisection."""
    low, high = start - 30, start + 30
    while high - low > 1e-4:
        middle = (low + high) / 2
        low, high = (low, middle) if function(middle) > 0 else (middle, high)
    return (low + high) / 2
