"""The loss by which the default algorithm selects the model that it delivers."""

import numpy as np
import pytest

from fallowmere.models.fraud.likelihood import Likelihood, Observations
from fallowmere.models.stratified import apply_sigmoid
from tests.support.synthetic_banks import run_simulator, write_consortium


def test_tempered_loss_rises_with_a_worse_ranking_but_not_with_overconfidence():
    rng = np.random.default_rng(0)
    logits, noise = 2 * rng.standard_normal((2, 5000), np.float32)
    labels = rng.random(5000) < apply_sigmoid(logits)
    observations = Observations(np.float32([~labels, labels]), np.ones_like(logits), 0 * logits[None])
    exact, overconfident, worse = (
        Likelihood(observations, values, np.float32([-20, 0, -20])).compute_tempered_loss(np.float32([0, 0]))
        for values in (logits, 2.5 * logits, logits + noise)
    )
    assert overconfident == pytest.approx(exact, rel=0.01)
    assert worse > 1.1 * exact


@pytest.mark.parametrize(("seed", "head"), [(0, "local"), (1, "global"), (2, "local")])
def test_run_with_many_irrelevant_columns_does_not_keep_an_early_model(tmp_path, seed, head):
    directory = write_consortium(tmp_path / "data", seed, [-9] * 3, (20_000, 500, 1), 600, lambda draw: 0.008)
    simulator = run_simulator(directory, 1, head=head, seed=seed)
    for round_index in range(14):
        simulator.run_round(simulator.bank_ids)
        assert simulator.state.get_arrays()["stopping/best_round"] == round_index


def test_round_without_a_measured_change_has_no_validation_loss(tmp_path):
    simulator = run_simulator(write_consortium(tmp_path / "data", 0, [-5] * 2, (3000, 500, 1)), 1)
    cohorts = [["bank-0"], ["bank-1"], ["bank-1"], ["bank-0"]]
    assert ["validation_loss" in simulator.run_round(cohort) for cohort in cohorts] == [
        False,
        False,
        True,
        False,
    ]
