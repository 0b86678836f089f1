"""`fallowmere evaluate`, and the stored head that it and `export` rely on."""

import json
import shutil
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fallowmere.client.own_model import HEADS_DIRECTORY_NAME
from fallowmere.data.held_out import find_held_out_rows
from fallowmere.serving.export import export_model, load_export
from fallowmere.training.quality import compute_bank_quality
from tests.support.commands import invoke_command, run_command
from tests.support.tables import replace_column


@pytest.fixture
def bank(banks, tmp_path):
    """A copy of a trained bank that has not fitted its head yet."""
    original = banks["bank-0000"]
    ignore = shutil.ignore_patterns(HEADS_DIRECTORY_NAME)
    return replace(
        original,
        data_directory=shutil.copytree(original.data_directory, tmp_path / "data"),
        state_directory=shutil.copytree(original.state_directory, tmp_path / "state", ignore=ignore),
    )


@pytest.fixture
def model(simulator):
    return simulator.get_model()


@pytest.fixture
def export(model, bank, tmp_path):
    export_model(model, bank, tmp_path / "export")
    return tmp_path / "export"


def evaluate_models(*arguments):
    result = invoke_command("evaluate", *arguments, "--json")
    assert result.exit_code == 0, result.output
    return json.loads(result.stdout)


def write_scores(path, scores, name="score"):
    pq.write_table(pa.table({name: scores}), path)
    return path


def flip_labels(path, label, mask):
    table = pq.read_table(path)
    pq.write_table(replace_column(table, label, (table[label].to_numpy() != mask).astype(np.int8)), path)


def has_same_parameters(first_export, second_export):
    first, second = load_export(first_export).parameters, load_export(second_export).parameters
    return all(np.array_equal(first[name], second[name]) for name in first)


def test_model_beats_random_in_house_scores_on_a_labelled_table(model, bank, export, tmp_path):
    table_path = bank.data_directory / "test.parquet"
    labels = pq.read_table(table_path)[model.header.schema.label].to_numpy() > 0
    points = np.random.default_rng(0).integers(1000, size=len(labels))
    own_path = write_scores(tmp_path / "own.parquet", points, "points")
    arguments = export, "--table", table_path, "--scores", own_path, "--score-column", "points"
    result = evaluate_models(*arguments, "--false-positive-rate", 0.05)

    run_command("predict", export, table_path, "--output", tmp_path / "scores.parquet")
    scores = pq.read_table(tmp_path / "scores.parquet")["score"].to_numpy()
    expected, (first, second) = compute_bank_quality(labels, scores, 0.05), result["models"]
    assert first["average_precision"] == pytest.approx(expected.average_precision, rel=1e-12)
    assert first["recall"] == expected.recall
    assert (result["best_model"], result["fraud_count"]) == (str(export), labels.sum())
    assert second["calibration"] is None
    assert run_command("evaluate", *arguments).startswith(f"{export} is better than {own_path}.\n")


@pytest.mark.parametrize("file_name", ["held-out.parquet", "held-out.csv"])
def test_scores_of_the_written_rows_or_of_the_whole_table_line_up(bank, export, tmp_path, file_name):
    evaluate_models(export, "--data", bank.data_directory, "--write-held-out", tmp_path / file_name)
    options = []
    for index, table_path in enumerate([tmp_path / file_name, bank.data_directory / "validation.parquet"]):
        run_command("predict", export, table_path, "--output", tmp_path / f"scores-{index}.parquet")
        options += ["--scores", tmp_path / f"scores-{index}.parquet"]
    result = evaluate_models(export, "--data", bank.data_directory, *options)
    assert 400 < result["row_count"] < 800
    brier_scores = [entry["calibration"]["brier_score"] for entry in result["models"]]
    assert brier_scores == pytest.approx(3 * brier_scores[:1], rel=1e-4)


@pytest.mark.parametrize("is_held_out", [True, False])
def test_own_head_depends_on_the_trusted_labels_but_not_on_the_held_out_ones(
    model, bank, export, is_held_out
):
    path, schema = bank.data_directory / "validation.parquet", model.header.schema
    flip_labels(path, schema.label, find_held_out_rows(path, schema) == is_held_out)
    shutil.rmtree(bank.state_directory / HEADS_DIRECTORY_NAME)
    export_model(model, bank, export.with_name("refitted"))
    assert has_same_parameters(export, export.with_name("refitted")) == is_held_out


def test_corrected_labels_are_reported_and_do_not_change_an_export_of_the_same_round(
    model, bank, export, caplog
):
    flip_labels(bank.data_directory / "validation.parquet", model.header.schema.label, True)
    export_model(model, bank, export.with_name("again"))
    assert has_same_parameters(export, export.with_name("again"))
    assert "have changed since this round's head was fitted" in caplog.text


def test_bad_input_is_refused_with_its_cause(bank, export, tmp_path):
    held_out = export, "--data", bank.data_directory
    short_path = write_scores(tmp_path / "short.parquet", [0.5])
    null_path = write_scores(tmp_path / "null.parquet", [0.5, None])
    validation_path = bank.data_directory / "validation.parquet"
    for arguments, exit_code, cause in [
        ((export,), 2, "either --data"),
        ((export, *held_out), 2, "named twice"),
        ((*held_out, "--false-positive-rate", "nan"), 2, "--false-positive-rate"),
        ((*held_out, "--scores", short_path), 1, "has 1 score, expected"),
        ((*held_out, "--scores", null_path), 1, "row 2"),
        ((*held_out, "--scores", validation_path), 1, "lacks the columns ['score']"),
        ((*held_out, "--write-held-out", validation_path), 1, "outside the bank's directory"),
        ((export, "--table", short_path), 1, "lacks the columns"),
    ]:
        assert cause in run_command("evaluate", *arguments, exit_code=exit_code)


def test_export_keeps_its_id_column_after_an_added_row(model, bank, tmp_path):
    path, row_ids = bank.data_directory / "validation.parquet", np.arange(6001)
    table = pq.read_table(path, columns=[*model.header.schema.feature_columns, model.header.schema.label])
    table = table.take(row_ids % 1000).append_column("rrn", [row_ids + 10_000])
    table = table.append_column("booked_at", [row_ids % 6000])
    arguments = "evaluate", tmp_path / "export", "--data", bank.data_directory

    def list_held_out_ids(row_count):
        pq.write_table(table.slice(0, row_count), path)
        export_model(model, bank, tmp_path / "export")
        run_command(*arguments, "--write-held-out", tmp_path / "rows.parquet")
        return set(pq.read_table(tmp_path / "rows.parquet")["rrn"].to_pylist())

    expected = list_held_out_ids(6000)
    shutil.rmtree(bank.state_directory / "cache")
    assert list_held_out_ids(6001) - {16_000} == expected
    pq.write_table(table.drop_columns("booked_at"), path)
    assert "no valid column 'booked_at'" in invoke_command(*arguments).output
