"""An export of 9d71605, with the scores and the held-out rows that this commit gave for a table.

The table has a null code, round amounts, a narrow column, UUIDs, and spellings that new models unify.
"""

import lzma
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest

from fallowmere.data.bank import BankData
from fallowmere.data.held_out import find_held_out_rows
from fallowmere.serving.export import export_model, load_export
from fallowmere.serving.predict import predict_table
from tests.support.commands import run_command

FIXTURE_DIRECTORY = Path(__file__).parents[1] / "fixtures" / "encodings_9d71605"
TABLE_PATH = FIXTURE_DIRECTORY / "table.parquet"
EXPECTED = pq.read_table(FIXTURE_DIRECTORY / "expected.parquet")


@pytest.fixture
def model(tmp_path):
    content = lzma.decompress((FIXTURE_DIRECTORY / "model.safetensors.xz").read_bytes())
    (tmp_path / "model.safetensors").write_bytes(content)
    return load_export(tmp_path)


def test_scores_are_unchanged_also_after_another_export(tmp_path, model):
    export_model(model, None, tmp_path / "copy")
    for export in (model, load_export(tmp_path / "copy")):
        predict_table(export, TABLE_PATH, tmp_path / "scores.parquet")
        scores = pq.read_table(tmp_path / "scores.parquet")["score"]
        np.testing.assert_allclose(scores, EXPECTED["score"], rtol=1e-4)


def test_held_out_rows_are_unchanged(model):
    mask = find_held_out_rows(TABLE_PATH, model.header.schema, model.scaling.split_version)
    assert mask.tolist() == EXPECTED["is_held_out"].to_pylist()


def test_evaluation_omits_equal_rows_that_the_released_model_has_fitted(tmp_path, model):
    table = pq.read_table(TABLE_PATH).take([0] * 3000)
    pq.write_table(table, tmp_path / "without_ids.parquet")
    # 9d71605 told equal rows apart by their order, as is still done without ids.
    was_held_out = find_held_out_rows(tmp_path / "without_ids.parquet", model.header.schema, version=1)
    (bank_directory := tmp_path / "bank").mkdir()
    pq.write_table(table.append_column("id", [np.arange(3000)]), bank_directory / "validation.parquet")
    run_command("evaluate", tmp_path, "--data", bank_directory, "--write-held-out", tmp_path / "rows.parquet")
    assert was_held_out[pq.read_table(tmp_path / "rows.parquet")["id"].to_numpy()].all()


def test_index_holds_out_the_rows_that_the_released_run_held_out(tmp_path, model):
    schema, table, samples = model.header.schema, pq.read_table(TABLE_PATH), []
    table = table.take(np.arange(6 * len(table)) % len(table))
    for index, form in enumerate((table, table.append_column("id", [np.arange(len(table))]))):
        (directory := tmp_path / f"bank-{index}").mkdir()
        for name in ("train", "validation"):
            pq.write_table(form, directory / f"{name}.parquet")
        bank = BankData(directory, schema, model.scaling, tmp_path / "cache")
        samples.append([rows.cache.read_records(len(table)) for rows in (bank.held_out, bank.trusted)])
    assert [part.tobytes() for part in samples[0]] == [part.tobytes() for part in samples[1]]
    assert len(samples[1][0]) == find_held_out_rows(directory / "validation.parquet", schema, version=1).sum()
