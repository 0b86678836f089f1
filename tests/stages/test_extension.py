"""The stages of a large consortium's run, whose training has a further cycle."""

import numpy as np
import pytest

from fallowmere.bilevel.default import extension, server
from fallowmere.bilevel.problem import ENCODER
from fallowmere.generator import GeneratorSettings, generate_data
from fallowmere.stages import tree_schedule, trusted_correction
from fallowmere.stages.states import EvaluationState
from fallowmere.training import job
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from tests.stages.test_evaluation import finish_run

STEP_COUNT = 3
SETTINGS = TrainingSettings(model="full", options={"max_rounds": STEP_COUNT})


@pytest.fixture(autouse=True)
def treat_as_large(monkeypatch):
    monkeypatch.setattr(job, "MIN_LARGE_BANK_COUNT", 4)
    monkeypatch.setattr(job, "LARGE_RUN_BYTES", 0)
    monkeypatch.setattr(server, "count_useful_rounds", lambda state: 3 * STEP_COUNT)
    monkeypatch.setattr(extension, "MAX_PASS_COUNT", np.inf)
    monkeypatch.setattr(tree_schedule, "MIN_FRAUD_COUNT", np.inf)


def create_simulator(directory, bank_count, **arguments):
    generate_data(directory, GeneratorSettings(bank_count=bank_count, seed=100))
    cache_directory = directory.with_suffix(".cache")
    return Simulator(SETTINGS, directory, cache_directory, is_masked=True, has_trees=True, **arguments)


@pytest.mark.parametrize(
    ("revision", "step", "correction_count"),
    [(3, 0, 1), (3, 1e-3, 2), (2, 0, 2)],
    ids=["no change", "change", "915eace"],
)
def test_cold_start_delivers_its_first_cycle_until_the_second_is_evaluated(
    tmp_path, monkeypatch, revision, step, correction_count
):
    monkeypatch.setattr("fallowmere.stages.revision._CURRENT_REVISION", revision)
    monkeypatch.setattr(trusted_correction, "fit_change", lambda sums, change, *_: change + np.float32(step))
    simulator = create_simulator(tmp_path / "data", 5)
    for _ in range(1 + STEP_COUNT + correction_count):
        assert not simulator.run_round(simulator.bank_ids).get("converged")
    assert simulator.state.stage.is_further_cycle
    first = simulator.get_model().parameters
    while not isinstance(simulator.state.stage, EvaluationState):
        np.testing.assert_equal(simulator.get_model().parameters, first)
        simulator.run_round(simulator.bank_ids)
    assert simulator.round == 1 + 3 * STEP_COUNT + correction_count
    assert finish_run(simulator) == ["comparison", *["correction"] * correction_count]
    assert simulator.result.metrics["evaluation_share"] > 0
    assert not np.array_equal(simulator.get_model().parameters[ENCODER], first[ENCODER])


def test_warm_start_is_evaluated_once_after_both_cycles(tmp_path, monkeypatch):
    monkeypatch.setattr(trusted_correction, "fit_change", lambda sums, change, *_: change + np.float32(1e-3))
    earlier = create_simulator(tmp_path / "earlier", 4)
    finish_run(earlier)
    simulator = create_simulator(tmp_path / "data", 6, parent=earlier.server.export_model(earlier.state))
    steps = finish_run(simulator)
    assert steps.count("training") >= 3 * STEP_COUNT
    assert steps[steps.index("comparison") :] == ["comparison", "correction", "correction"]
