"""The score test of the trees' gain, against the loss of the true model."""

import numpy as np
import pytest

from fallowmere.models.logistic import apply_sigmoid
from fallowmere.trees.gain_test import NetworkResiduals, compute_gain_terms, estimate_gain

BANK_COUNT, ROW_COUNT = 40, 5000


def measure_gains(seed, missing_effect, tree_scale=1.0, network_scale=1.0):
    """Return the estimate, and the true gain of a feature that the network lacks and the trees have."""
    rng, terms, loss_difference, fraud_count = np.random.default_rng(seed), 0, 0, 0
    for _ in range(BANK_COUNT):
        known, missing = rng.standard_normal((2, ROW_COUNT), np.float32)
        true_logits, logits = -3 + known + missing_effect * missing, -3 + network_scale * known
        labels, probabilities = rng.random(ROW_COUNT) < apply_sigmoid(true_logits), apply_sigmoid(logits)
        residuals = NetworkResiduals(
            logits, probabilities - labels, probabilities * (1 - probabilities), int(labels.sum())
        )
        terms += compute_gain_terms(residuals, tree_scale * (known + missing), rng.lognormal(0, 0.6))
        losses = np.logaddexp(0, np.where(labels, -1, 1) * np.array([logits, true_logits])).sum(axis=1)
        loss_difference, fraud_count = loss_difference + losses[0] - losses[1], fraud_count + labels.sum()
    return estimate_gain(terms), loss_difference / fraud_count


@pytest.mark.parametrize("tree_scale", [0.05, 1])
def test_estimate_is_the_gain_of_the_best_mixture_at_any_scale(tree_scale):
    estimate, true_gain = measure_gains(0, 0.3, tree_scale)
    assert estimate.gain == pytest.approx(true_gain, rel=0.2)
    assert 0 < estimate.lower_bound < estimate.gain < estimate.upper_bound


@pytest.mark.parametrize("network_scale", [1, 0.7])
def test_trees_that_repeat_the_network_gain_nothing(network_scale):
    estimates = [measure_gains(seed, 0, network_scale=network_scale)[0] for seed in range(10)]
    assert max(estimate.upper_bound for estimate in estimates) < 0.002
    assert sum(estimate.lower_bound > 0 for estimate in estimates) <= 1
