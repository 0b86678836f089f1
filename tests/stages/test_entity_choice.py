"""The trees' private statistics describe a column that the network cannot learn."""

import numpy as np

from fallowmere.stages.states import TreeState
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from tests.support.frame_banks import write_banks

VALUE_COUNT = 400


def test_private_cards_are_chosen_over_shared_merchants_with_more_frauds(tmp_path):
    first_cards = iter(np.repeat(np.arange(3) * VALUE_COUNT, 3))

    def create_columns(rng, table_name, row_count):
        merchants, cards = rng.integers(VALUE_COUNT, size=(2, row_count))
        probabilities = 0.005 + 0.6 * (merchants < 16) + 0.3 * (cards < 16)
        return {
            "amount": rng.standard_normal(row_count),
            "merchant": merchants,
            "card": cards + next(first_cards),
            "channel": rng.integers(3, size=row_count),
            "label": rng.random(row_count) < probabilities,
        }

    directory = write_banks(
        tmp_path / "data",
        create_columns,
        (20_000, 1000, 10),
        numeric=("amount",),
        categorical=("merchant", "card"),
    )
    settings = TrainingSettings(options={"max_rounds": 14})
    simulator = Simulator(settings, directory, tmp_path / "cache", is_masked=True, has_trees=True)
    while not (isinstance(stage := simulator.state.stage, TreeState) and stage.step == "bins"):
        assert not simulator.run_round(simulator.bank_ids).get("converged")
    assert simulator.schema.categorical[stage.entity] == "card"
