"""The trusted correction changes which rows score high, and not how many frauds a bank predicts."""

from dataclasses import replace

import numpy as np
import pytest

from fallowmere.bilevel.problem import CORRECTION
from fallowmere.models.fraud.evaluation import get_head_coefficients
from tests.support.synthetic_banks import run_simulator, write_consortium


@pytest.fixture(scope="module")
def simulator(tmp_path_factory):
    # With 20 trusted rows, the prior decides the fraud rate.
    directory = write_consortium(tmp_path_factory.mktemp("banks") / "data", 0, [-6] * 2, (30_000, 20, 10))
    return run_simulator(directory, 14, is_masked=True)


def score_training_rows(simulator, scale_change):
    """Return the scores of the first bank, under a correction that adds `scale_change` times the head."""
    model, client = simulator.get_model(), simulator.clients["bank-0"]
    head = get_head_coefficients(simulator.learner.model.network, model.parameters)
    correction = np.zeros_like(model.parameters[CORRECTION])
    correction[: len(head)] = scale_change * head
    model = replace(model, parameters=model.parameters | {CORRECTION: correction})
    rows = client.open_bank(model.scaling).train.read(30_000)
    return simulator.learner.model.score(client.personalize_model(model, None), rows)


@pytest.mark.parametrize("scale_change", [-0.4, 0.4])
def test_change_of_the_logit_scale_keeps_the_predicted_fraud_rate(simulator, scale_change):
    scores, corrected_scores = (score_training_rows(simulator, change) for change in (0, scale_change))
    assert np.sign(corrected_scores.std() - scores.std()) == np.sign(scale_change)
    assert corrected_scores.mean() == pytest.approx(scores.mean(), rel=0.15)
