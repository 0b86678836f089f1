"""A warm start whose parent's vocabulary is full."""

import numpy as np

from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from tests.support.frame_banks import write_banks

MAX_SIZE, KEPT_ID_COUNT, TERMINAL_COUNT = 100, 10, 40


def test_values_of_every_day_enter_and_the_ids_of_the_trees_stay(tmp_path, monkeypatch):
    monkeypatch.setattr("fallowmere.privacy.census.MAX_VOCABULARY_SIZE", MAX_SIZE)
    monkeypatch.setattr("fallowmere.stages.encoding.COUNTED_ID_COUNT", KEPT_ID_COUNT, raising=False)
    parent, first_values = None, []
    for day in range(5):

        def create_columns(rng, table_name, row_count, day=day):
            rows = np.arange(row_count)
            return {"amount": rows, "terminal": 1000 * day + rows % TERMINAL_COUNT, "label": rows % 9 == 0}

        directory = write_banks(
            tmp_path / str(day), create_columns, (400, 50, 10), numeric=("amount",), categorical=("terminal",)
        )
        simulator = Simulator(TrainingSettings(), directory, directory.with_suffix(".cache"), parent=parent)
        simulator.run_round(simulator.bank_ids)
        parent, scaling = simulator.server.export_model(simulator.state), simulator.get_model().scaling
        ids = simulator.clients["bank-0"].open_bank(scaling).train.read(400).categorical
        assert ids.min() >= ids.shape[1]  # Lower ids stand for unknown values.
        first_values.append(scaling.vocabulary.values[: KEPT_ID_COUNT - ids.shape[1]].tolist())
    assert len(scaling.vocabulary.values) == MAX_SIZE
    assert first_values[-1] == first_values[0]
