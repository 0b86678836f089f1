"""The baselines overfit a small consortium. Their scores must still sum to about its frauds."""

import numpy as np
import pytest

from fallowmere.bilevel.problem import HEAD, RATE_CALIBRATION, SCORED_BLOCKS
from fallowmere.bilevel.registry import complete_options
from tests.support.synthetic_banks import run_simulator, write_consortium

ROUND_COUNT = 60


@pytest.mark.parametrize("algorithm", ["fedadam", "fedadam-finetune", "trusted-only", "fedbio"])
def test_scores_of_an_overfitted_baseline_sum_to_the_number_of_frauds(tmp_path, algorithm):
    ratios = []
    for seed in range(3):
        directory = write_consortium(
            tmp_path / str(seed), seed, [-7] * 3, (8000, 2000, 30_000), column_count=12
        )
        options = complete_options(algorithm, {}, round_count=ROUND_COUNT, bank_count=3)
        simulator = run_simulator(directory, ROUND_COUNT, algorithm=algorithm, options=options, seed=seed)
        ratios.append(simulator.evaluate().calibration_ratio)
    # About 75 trusted frauds determine the rate of one consortium to 12%.
    assert 0.7 < np.mean(ratios) < 1.4


def test_model_of_an_earlier_release_keeps_its_calibration(tmp_path):
    directory = write_consortium(tmp_path / "data", 0, [-6], (2000, 500, 1))
    simulator = run_simulator(directory, 3, algorithm="fedadam", head="global")
    model, client = simulator.get_model(), simulator.clients["bank-0"]
    del model.parameters[RATE_CALIBRATION]
    problem = simulator.learner.model.create_problem(client.open_bank(model.scaling))
    expected = problem.calibrate({name: model.parameters[name] for name in SCORED_BLOCKS})
    np.testing.assert_array_equal(client.personalize_model(model, None)[HEAD], expected[HEAD])
