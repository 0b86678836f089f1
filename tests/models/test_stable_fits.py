"""Fits that neither rounding nor their start may flip."""

import numpy as np
import pytest

from fallowmere.data.encoding.scaling import Scaling
from fallowmere.models.fraud.inner import OFFSET_PRECISIONS, InnerProblem, Prior
from fallowmere.models.fraud.likelihood import Observations
from fallowmere.models.logistic import apply_sigmoid
from tests.support.rounding import perturb_scaling
from tests.support.synthetic_banks import run_simulator, write_consortium


def test_last_bit_of_the_inputs_does_not_change_the_horizon_of_a_plain_run(tmp_path, monkeypatch):
    directory = write_consortium(tmp_path / "data", 0, [-6] * 3, (5000, 500, 5))
    expected = run_simulator(directory, 3).result.metrics["horizon"]
    monkeypatch.setattr(Scaling, "scale_numbers", perturb_scaling(Scaling.scale_numbers, 1))
    assert run_simulator(directory, 3).result.metrics["horizon"] == pytest.approx(expected, rel=0.01)


@pytest.mark.parametrize(("false_positive_slope", "head_precision"), [(0.4, 20), (0.6, 5), (0.6, 20)])
def test_labels_that_the_shared_model_takes_for_false_are_believed(false_positive_slope, head_precision):
    rng = np.random.default_rng(0)
    amounts = rng.standard_normal(12_000, np.float32)
    labels, ones = rng.random(len(amounts)) < apply_sigmoid(amounts - 2.8), np.ones_like(amounts)
    # The false-positive logit explains a part of the dependence on the amount, and the shared head none.
    observations = Observations(np.float32([~labels, labels]), ones, false_positive_slope * amounts[None])
    problem = InnerProblem(observations, np.zeros_like(amounts), np.float32([amounts, ones]))
    prior = Prior(np.float32([-0.5, -3.5, -2.3, -3.5]), np.float32(OFFSET_PRECISIONS))
    start = np.pad(problem.find_mode(prior, prior.mean)[0], (1, 0))
    likelihood = problem.find_mode(prior.add_features(1, head_precision), start)[2]
    assert likelihood.fraud_probabilities[labels].mean() > 0.6
