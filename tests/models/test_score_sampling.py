"""Legitimate rows that are drawn by their scores."""

import numpy as np
import pytest

from fallowmere.models.fraud.sampling import LegitimateSample
from fallowmere.models.fraud.score_sampling import compute_score_rates, thin_sample

LEGITIMATE_COUNT = 4000


def create_sample(rng):
    """A record and its row are a logit."""
    logits = 2 * rng.standard_normal(LEGITIMATE_COUNT, np.float32)
    return LegitimateSample(logits, logits, np.full(LEGITIMATE_COUNT, 1 / LEGITIMATE_COUNT))


def compute_gradient(sample):
    return float(sample.shares @ (1 / (1 + np.exp(5 - sample.records))))


def test_scores_give_an_unbiased_gradient_with_less_variance_than_a_uniform_sample():
    sample = create_sample(rng := np.random.default_rng(0))
    rates = compute_score_rates(sample.records)
    scored, uniform = (
        [compute_gradient(thin_sample(sample, item, 500, rng)) for _ in range(300)]
        for item in (rates, np.ones_like(rates))
    )
    assert np.mean(scored) == pytest.approx(compute_gradient(sample), rel=0.01)
    assert np.mean(uniform) == pytest.approx(compute_gradient(sample), rel=0.05)
    assert np.var(scored) < np.var(uniform) / 10


def test_equal_rates_keep_the_count_and_the_total_share():
    sample = create_sample(rng := np.random.default_rng(1))
    kept = thin_sample(sample, np.ones(LEGITIMATE_COUNT, np.float32), 500, rng)
    assert len(np.unique(kept.records)) == 500
    np.testing.assert_array_equal(kept.rows, kept.records)
    assert kept.shares.sum() == pytest.approx(1)


@pytest.mark.parametrize("logits", [[0.0, 0.0], [-1e4, 1e4, 0.0], [3.0]])
def test_rates_are_positive_for_extreme_scores(logits):
    rates = compute_score_rates(np.array(logits, np.float32))
    assert np.isfinite(rates).all()
    assert rates.min() > 0
