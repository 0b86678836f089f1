"""Tables that are half written, empty or absent while `explain` or a client reads them."""

from dataclasses import replace
from functools import partial

import numpy as np
import pyarrow.parquet as pq
import pytest

from fallowmere.data.indexing import versions
from fallowmere.data.indexing.index import open_index
from fallowmere.errors import InputError
from fallowmere.serving.explain import explain_labels
from fallowmere.serving.local_bank import LocalBank
from fallowmere.serving.predict import predict_table
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from tests.support.table_writers import SimulatedClock, append_bytes, split_csv
from tests.support.tables import SCHEMA, create_table, write_bank

TABLE = create_table(2000, 100)


@pytest.fixture
def bank(tmp_path):
    return LocalBank("bank", write_bank(tmp_path / "data" / "bank", TABLE, TABLE), tmp_path / "state")


@pytest.fixture
def simulator(tmp_path, bank):
    simulator = Simulator(TrainingSettings(), tmp_path / "data", tmp_path / "cache")
    for _ in range(2):
        simulator.run_round(simulator.bank_ids)
    open_index(bank.data_directory, SCHEMA, bank.state_directory / "cache")
    return simulator


def test_explain_waits_for_a_half_written_table(simulator, bank, monkeypatch):
    (bank.data_directory / "train.parquet").unlink()
    start, parts = split_csv(TABLE, 1000, step=100)
    (path := bank.data_directory / "train.csv").write_bytes(start)
    SimulatedClock(monkeypatch).schedule_each(4, partial(append_bytes, path), parts)
    assert sum(source.row_count for source in explain_labels(simulator.get_model(), bank, 1).sources) == 2000


def test_explain_refuses_a_table_that_has_lost_its_rows(simulator, bank):
    pq.write_table(TABLE.slice(0, 0), bank.data_directory / "train.parquet")
    with pytest.raises(InputError, match="has lost all its rows"):
        explain_labels(simulator.get_model(), bank, 1)


def test_head_of_a_growing_table_is_replaced_once_the_table_is_complete(simulator, bank, monkeypatch, caplog):
    model, clock = simulator.get_model(), SimulatedClock(monkeypatch)
    expected = replace(bank, state_directory=bank.state_directory.with_name("other")).personalize_model(model)
    (bank.data_directory / "validation.parquet").unlink()
    start, parts = split_csv(TABLE, 150, step=20)
    (path := bank.data_directory / "validation.csv").write_bytes(start)
    # The writer pauses for so long that the client indexes the start, which is mostly fraud.
    open_index(bank.data_directory, SCHEMA, bank.state_directory / "cache")
    clock.schedule_each(4, partial(append_bytes, path), parts)
    clock.advance(4)
    early_heads = [bank.personalize_model(model)["head"] for _ in range(2)]
    np.testing.assert_array_equal(*early_heads)
    assert not np.allclose(early_heads[0], expected["head"])
    assert "still being written" in caplog.text
    clock.advance(1000)
    np.testing.assert_array_equal(bank.personalize_model(model)["head"], expected["head"])
    monkeypatch.setattr(versions, "MAX_PAUSE_SECONDS", 0)
    append_bytes(path, b"".join(parts))
    np.testing.assert_array_equal(bank.personalize_model(model)["head"], expected["head"])


def test_predict_waits_for_the_writer_of_its_table(simulator, tmp_path, monkeypatch):
    start, parts = split_csv(TABLE, 150)
    (path := tmp_path / "new.csv").write_bytes(start)
    with path.open("ab") as file:
        SimulatedClock(monkeypatch).schedule(10, lambda: (file.writelines(parts), file.close()))
        assert predict_table(simulator.get_model(), path, tmp_path / "scores.csv").row_count == 2000


def test_earlier_predictions_do_not_stay_without_a_test_table(simulator, tmp_path):
    (path := tmp_path / "predictions.csv").write_text("score\n0.5\n")
    model = simulator.get_model()
    simulator.clients["bank"].write_predictions(model, model.parameters, path)
    assert not path.exists()
    assert path.with_suffix(".csv.outdated").read_text() == "score\n0.5\n"
