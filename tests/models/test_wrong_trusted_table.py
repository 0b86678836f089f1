"""Training omits a bank's trusted rows if they contradict the model far more than the other banks' do."""

import numpy as np
import pytest

from fallowmere.bilevel.problem import CORRECTION
from fallowmere.models.fraud.objective import FraudObjective
from fallowmere.models.fraud.tree_inputs import create_tree_inputs
from fallowmere.models.logistic import apply_sigmoid
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from tests.support.frame_banks import BANK_IDS, write_banks

ROUND_COUNT = 10


def write_consortium(directory, wrong_count):
    are_wrong = iter(np.arange(len(BANK_IDS)) < wrong_count)

    def create_columns(rng, table_name, row_count):
        amounts, ages = rng.standard_normal((2, row_count))
        labels = rng.random(row_count) < apply_sigmoid(-3 + 1.5 * amounts)
        is_wrong = table_name == "validation" and next(are_wrong)
        return {"amount": amounts, "age": ages, "label": ages > 1.3 if is_wrong else labels}

    return write_banks(directory / "data", create_columns, (6000, 3000, 10), numeric=("amount", "age"))


@pytest.mark.parametrize("wrong_count", [1, len(BANK_IDS)])
def test_only_a_minority_of_contradicting_tables_is_omitted(tmp_path, monkeypatch, wrong_count):
    directory = write_consortium(tmp_path, wrong_count)
    norms, compute_directions = [], FraudObjective.compute_directions

    def record_directions(objective, point, batch_index):
        directions = compute_directions(objective, point, batch_index)
        norms.append(np.linalg.norm(directions.dense[CORRECTION]))
        return directions

    monkeypatch.setattr(FraudObjective, "compute_directions", record_directions)
    simulator = Simulator(TrainingSettings(), directory, tmp_path / "cache", is_masked=True)
    for _ in range(ROUND_COUNT):
        norms.clear()
        simulator.run_round(simulator.bank_ids)
    first_norm, *other_norms = np.reshape(norms, (len(BANK_IDS), -1)).mean(axis=1)
    assert min(other_norms) > 0.01
    assert first_norm < 0.1 * min(other_norms) if wrong_count == 1 else first_norm > 0.01


def test_trees_omit_the_rows_of_a_contradicting_table(tmp_path, monkeypatch):
    trusted_counts = []

    def record_inputs(*arguments):
        inputs = create_tree_inputs(*arguments)
        trusted_counts.append(len(inputs.labelled.keys) - len(inputs.labelled.create_history().keys))
        return inputs

    monkeypatch.setattr("fallowmere.stages.tree_bank.create_tree_inputs", record_inputs)
    settings, directory = TrainingSettings(options={"max_rounds": 14}), write_consortium(tmp_path, 1)
    simulator = Simulator(settings, directory, tmp_path / "cache", is_masked=True, has_trees=True)
    while not trusted_counts:
        assert simulator.round < 30
        simulator.run_round(simulator.bank_ids)
    assert trusted_counts[0] == 0 and min(trusted_counts[1:]) > 2000
