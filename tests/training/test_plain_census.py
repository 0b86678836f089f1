"""The number of fraud labels that an unmasked run estimates. Each bank's secret factor follows its rows."""

import numpy as np

from fallowmere.bilevel.default.restart import _count_examples
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from tests.support.frame_banks import write_banks


def estimate_fraud_count(directory, fraud_counts, seed=0):
    """Return the census of an unmasked run whose training tables have `fraud_counts`."""
    remaining_counts = iter(fraud_counts)

    def create_columns(rng, table_name, row_count):
        fraud_count = next(remaining_counts) if table_name == "train" else 5
        return {"amount": rng.standard_normal(row_count), "label": np.arange(row_count) < fraud_count}

    write_banks(directory, create_columns, (10 * max(fraud_counts), 500, 10), seed, numeric=("amount",))
    simulator = Simulator(TrainingSettings(), directory, directory.with_suffix(".cache"), is_masked=False)
    for _ in range(10):
        simulator.run_round(simulator.bank_ids)
    return _count_examples(simulator.state.get_arrays())


def test_unmasked_run_counts_the_fraud_labels_of_one_large_bank(tmp_path):
    assert estimate_fraud_count(tmp_path / "data", (4000, 5, 5)) > 4000 / 3


def test_unmasked_run_of_three_banks_counts_its_fraud_labels_within_a_factor_of_five(tmp_path):
    ratios = [estimate_fraud_count(tmp_path / f"data-{seed}", [100] * 3, seed) / 300 for seed in range(6)]
    assert np.abs(np.log(ratios)).max() < np.log(5), ratios
