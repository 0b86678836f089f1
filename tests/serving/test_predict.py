"""The `predict` command and the documented ONNX path."""

import re
from dataclasses import replace
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from fallowmere.data.bank import compute_histograms
from fallowmere.data.encoding.scaling_fit import fit_scaling
from fallowmere.data.vocabulary import Vocabulary
from fallowmere.serving.export import export_model, load_export
from tests.support.commands import invoke_command, run_command
from tests.support.tables import SCHEMA, create_table, read_records, replace_column, write_bank

# Release 0.1.0 wrote the export, with seeded random parameters, and then the scores of table.parquet.
FIXTURE_DIRECTORY = Path(__file__).parents[1] / "fixtures" / "export_v1"
TABLE = create_table(500, 50)


def export_with_scaling(tmp_path, table):
    scaling = fit_scaling(
        compute_histograms(write_bank(tmp_path / "bank", table), SCHEMA, tmp_path / "cache")
    )
    export_model(replace(load_export(FIXTURE_DIRECTORY), scaling=scaling), None, tmp_path / "model")
    return tmp_path / "model"


@pytest.fixture
def model_directory(tmp_path):
    return export_with_scaling(tmp_path, TABLE)


def run_predict(model_directory, table, *options):
    input_path, output_path = (
        model_directory.parent / f"{name}.parquet" for name in ("transactions", "scores")
    )
    pq.write_table(table, input_path)
    result = invoke_command("predict", model_directory, input_path, "--output", output_path, *options)
    assert result.exit_code == 0, result.output
    return pq.read_table(output_path), result.stderr


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_released_export_gives_the_same_scores(tmp_path, suffix):
    write_table = pq.write_table if suffix == "parquet" else pyarrow.csv.write_csv
    write_table(pq.read_table(FIXTURE_DIRECTORY / "table.parquet"), tmp_path / f"table.{suffix}")
    run_command(
        "predict", FIXTURE_DIRECTORY, tmp_path / f"table.{suffix}", "--output", tmp_path / "scores.parquet"
    )
    scores, expected = (
        pq.read_table(path / "scores.parquet")["score"] for path in (tmp_path, FIXTURE_DIRECTORY)
    )
    np.testing.assert_allclose(scores, expected, rtol=1e-5)


def test_clean_table_gets_only_the_calibration_warning(model_directory):
    [warning] = run_predict(model_directory, TABLE)[1].splitlines()
    assert "uncalibrated" in warning


@pytest.mark.parametrize(
    ("column", "values", "message"),
    [
        ("amount", pa.nulls(500), "is null in every row"),
        ("merchant", pa.nulls(500), "is null in every row"),
        ("amount", 100 * TABLE["amount"].to_numpy(), "has a typical magnitude of"),
        ("amount", TABLE["amount"].fill_null(-999).to_numpy(), "has the value -999"),
    ],
)
def test_disagreeing_column_is_named(model_directory, column, values, message):
    assert (
        f"column {column!r} {message}"
        in run_predict(model_directory, replace_column(TABLE, column, values))[1]
    )
    path = model_directory.parent / "transactions.parquet"
    assert f"{column!r}: {message}" in run_command(
        "check-data", path, "--table", "test", "--model", model_directory
    )


def test_codes_that_the_model_does_not_know_are_named(model_directory):
    vocabulary = Vocabulary(
        np.unique(read_records(model_directory.parent / "bank" / "train.parquet")["categorical"])
    )
    model = load_export(model_directory)
    export_model(replace(model, scaling=replace(model.scaling, vocabulary=vocabulary)), None, model_directory)
    assert "codes" not in run_predict(model_directory, TABLE)[1]
    table = replace_column(TABLE, "card type", [0, 1] * 250)
    assert "column 'card type' has 2 codes, none of which" in run_predict(model_directory, table)[1]


def test_keys_are_copied_unchanged(model_directory):
    table = TABLE.append_column("reference", [[f"{index:05} " for index in range(500)]])
    scores, _ = run_predict(model_directory, table, "--key", "reference", "--key", "merchant")
    assert scores.drop_columns("score") == table.select(["reference", "merchant"])
    assert scores.select(["score"]) == run_predict(model_directory, table)[0]


@pytest.mark.parametrize(
    ("key", "cause"), [("absent", "lacks the columns ['absent']"), ("score", "must differ")]
)
def test_invalid_key_is_refused(tmp_path, key, cause):
    arguments = (FIXTURE_DIRECTORY, FIXTURE_DIRECTORY / "table.parquet", "--output", tmp_path / "scores.csv")
    result = invoke_command("predict", *arguments, "--key", key)
    assert result.exit_code != 0
    assert cause in result.output


def run_documented_example(model_directory, monkeypatch):
    document = (Path(__file__).parents[2] / "docs" / "models.md").read_text()
    monkeypatch.chdir(model_directory.parent)
    exec(re.search(r"```python\n(.*?)```", document, re.DOTALL)[1], namespace := {})
    return namespace["scores"]


def test_null_code_scores_as_null_in_predict_and_onnx(tmp_path, monkeypatch):
    table = replace_column(TABLE, "amount", TABLE["amount"].fill_null(-999_999).to_numpy())
    model_directory = export_with_scaling(tmp_path, table)
    expected = run_predict(model_directory, TABLE)[0]
    assert run_predict(model_directory, table)[0] == expected
    np.testing.assert_allclose(
        run_documented_example(model_directory, monkeypatch), expected["score"], rtol=1e-4
    )


@pytest.mark.parametrize("id_type", [pa.float64(), pa.decimal128(38, 10), pa.string()], ids=str)
def test_documented_onnx_example_matches_predict(model_directory, monkeypatch, id_type):
    expected = run_predict(model_directory, TABLE)[0]["score"]
    run_predict(
        model_directory, replace_column(TABLE, "merchant", TABLE["merchant"].combine_chunks().cast(id_type))
    )
    np.testing.assert_allclose(run_documented_example(model_directory, monkeypatch), expected, rtol=1e-4)
