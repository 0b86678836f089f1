"""Training on a consortium that follows the public layout and has nothing else in common with ours."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator

SCHEMA = {
    "numeric": ["Betrag €", "time", "constant", "empty"],
    "categorical": ["shop", "src"],
    "label": "y",
    "source": "src",
    "segment": "seg",
}


def create_table(rng, row_count, fraud_rate=0.05):
    """Return rows in which fraud has a large amount, on a scale of millions."""
    is_fraud = rng.random(row_count) < fraud_rate
    return pa.table(
        {
            "Betrag €": 1e6 * rng.lognormal(2.5 * is_fraud, 1),
            "time": pa.array(rng.integers(1_700_000_000, 1_710_000_000, row_count), pa.timestamp("s")),
            "constant": np.full(row_count, 7),
            "empty": pa.nulls(row_count),
            "shop": pa.array(rng.integers(-50, 50, row_count).astype(str)).dictionary_encode(),
            "seg": rng.integers(3, size=row_count),
            "y": is_fraud,
            "src": rng.integers(4, size=row_count, dtype=np.int8),
        }
    )


@pytest.fixture(scope="module")
def data_directory(tmp_path_factory):
    directory, rng = tmp_path_factory.mktemp("unusual"), np.random.default_rng(0)
    (directory / "schema.json").write_text(json.dumps(SCHEMA))
    tables = {
        "ordinary": (create_table(rng, 3000), create_table(rng, 500)),
        "tiny": (create_table(rng, 3, 0.5), create_table(rng, 1)),
        "no fraud": (create_table(rng, 500, 0), create_table(rng, 100, 0)),
        "only fraud": (create_table(rng, 20, 1), create_table(rng, 5, 1)),
        "no trusted rows": (create_table(rng, 1000), create_table(rng, 0)),
        "no training rows": (create_table(rng, 0), create_table(rng, 500)),
    }
    for name, (train, validation) in tables.items():
        (directory / name).mkdir()
        pq.write_table(train, directory / name / "train.parquet")
        pq.write_table(validation.drop_columns("src"), directory / name / "validation.parquet")
        pq.write_table(create_table(rng, 1000).drop_columns("src"), directory / name / "test.parquet")
    (directory / "csv").mkdir()
    for name in ("train", "validation"):
        pyarrow.csv.write_csv(create_table(rng, 1000), directory / "csv" / f"{name}.csv")
    return directory


@pytest.mark.parametrize("head", ["global", "local"])
def test_every_bank_gets_a_useful_model(data_directory, tmp_path, head):
    simulator = Simulator(TrainingSettings(head=head), data_directory, tmp_path)
    for _ in range(15):
        simulator.run_round(simulator.bank_ids)
    for bank_id in sorted(set(simulator.bank_ids) - {"csv"}):
        assert simulator.evaluate([bank_id]).mean_average_precision > 0.4, bank_id

    # This bank's 500 trusted rows determine its fraud rate.
    model, bank_id = simulator.get_model(), "no training rows"
    parameters = simulator.clients[bank_id].personalize_model(model, simulator.private_states.get(bank_id))
    (rows,) = simulator._get_test_rows(bank_id, model.scaling)
    scores = simulator.learner.resize(model.header.dimensions).model.score(parameters, rows)
    assert 0.5 < scores.mean() / rows.label.mean() < 2
