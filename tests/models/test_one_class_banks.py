"""A bank whose training table lacks a label, or nearly so, still gets about the right fraud rate."""

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

from tests.support.synthetic_banks import run_simulator, write_consortium

# By bank: its legitimate and fraud labels, and its trusted rows.
ROW_COUNTS = {
    "bank-3": (20_000, 0, 3000),
    "bank-4": (0, 500, 3000),
    "bank-5": (5, 0, 5),
    "bank-6": (20_000, 3, 3000),
    "bank-7": (1, 1, 3),
    "bank-8": (0, 2, 3),
}


@pytest.fixture(scope="module")
def simulator(tmp_path_factory):
    directory = write_consortium(
        tmp_path_factory.mktemp("banks") / "data", 0, [-6] * 9, (20_000, 3000, 20_000)
    )
    for bank_id, (*label_counts, trusted_row_count) in ROW_COUNTS.items():
        train_path, trusted_path = (
            directory / bank_id / f"{name}.parquet" for name in ("train", "validation")
        )
        table = pq.read_table(train_path)
        parts = [
            table.filter(pc.field("label") == bool(label))[:count] for label, count in enumerate(label_counts)
        ]
        pq.write_table(pa.concat_tables(parts), train_path)
        pq.write_table(pq.read_table(trusted_path)[:trusted_row_count], trusted_path)
    return run_simulator(directory, 20, is_masked=True)


@pytest.mark.parametrize(
    ("bank_id", "max_factor"), [("bank-3", 1.5), ("bank-4", 1.5), ("bank-5", 3), ("bank-6", 1.5)]
)
def test_scores_are_near_the_fraud_rate(simulator, bank_id, max_factor):
    quality = simulator.evaluate([bank_id]).banks[bank_id]
    assert 1 / max_factor < quality.mean_score / quality.fraud_rate < max_factor


@pytest.mark.parametrize("bank_id", ["bank-7", "bank-8"])
def test_two_training_rows_do_not_set_the_fraud_rate(simulator, bank_id):
    quality = simulator.evaluate([bank_id]).banks[bank_id]
    assert 1 / 10 < quality.mean_score / quality.fraud_rate < 3
