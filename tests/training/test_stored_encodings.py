"""Models that earlier releases trained with other spellings of a category."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fallowmere.serving.export import load_export
from fallowmere.serving.predict import predict_table
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from tests.support.stored_runs import FIXTURE_DIRECTORY, extract_fixture
from tests.support.tables import replace_column


def score_merchants(directory, merchants):
    """Return the scores that an export of 8a9433c gives to one row with each of `merchants`."""
    table = pq.read_table(FIXTURE_DIRECTORY / "export_v1" / "table.parquet").take([0] * len(merchants))
    pq.write_table(replace_column(table, "merchant", pa.array(merchants)), directory / "table.parquet")
    model = load_export(FIXTURE_DIRECTORY / "export_v1")
    predict_table(model, directory / "table.parquet", directory / "scores.parquet")
    return pq.read_table(directory / "scores.parquet")["score"].to_numpy()


@pytest.mark.parametrize(("merchant", "expected_count"), [("shop", 0), ("shop  ", 1)])
def test_changed_spelling_gets_one_warning(tmp_path, caplog, merchant, expected_count):
    score_merchants(tmp_path, [None, merchant, merchant])
    assert caplog.text.count("is now read as 'shop'") == expected_count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-stored-export-loses-categories.md")
def test_export_of_format_version_one_keeps_padded_categories_apart(tmp_path):
    assert np.ptp(score_merchants(tmp_path, ["100000000011", "100000000011  "])) > 1e-6


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a warm start keeps the encoding of its export")
def test_warm_start_from_format_version_two_gets_the_present_encoding(tmp_path):
    for name in ("run_v1", "deployments_9d71605"):
        extract_fixture(name, tmp_path)
    settings = TrainingSettings(warm_start=str(tmp_path / "finished" / "model.safetensors"))
    simulator = Simulator(settings, tmp_path / "data", tmp_path / "cache")
    simulator.run_round(simulator.bank_ids)
    assert simulator.get_model().scaling.unifies_spellings
