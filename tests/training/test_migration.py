"""A run that release 0.1.0 stored, through the commands of this release.

The fixture has three banks' data, two rounds of `simulate --retain-payloads` with the option `input_penalty`,
and that release's scores for bank-a with the shared export. It has no keys, caches or etcd directories.
"""

import dataclasses
import json
import subprocess
import sys
from itertools import pairwise
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from fallowmere.bilevel.problem import EFFECTS, EMBEDDING
from fallowmere.cluster.history import CommitHistory
from fallowmere.cluster.run_directory import RunDirectory
from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.row_values import RowValues
from fallowmere.serving.export import export_model, load_export
from fallowmere.training.blobs import read_model_blob
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from tests.support.commands import run_command
from tests.support.stored_runs import extract_fixture
from tests.support.tables import replace_column


@pytest.fixture(autouse=True)
def extract_run(tmp_path, monkeypatch):
    extract_fixture("run_v1", tmp_path)
    monkeypatch.chdir(tmp_path)


def read_scores(path):
    return pq.read_table(path)["score"].to_numpy()


def compute_exported_scores(*options):
    run_command("export", "run", "--output", "export", *options)
    run_command("predict", "export", "data/bank-a/test.parquet", "--output", "scores.parquet")
    return read_scores("scores.parquet")


def resume_run(*options):
    command = [sys.executable, "-m", "fallowmere", "simulate", "data", "--output", "run", *options]
    subprocess.run(command, check=True, timeout=120)
    return CommitHistory(RunDirectory(Path("run"))).read_new_records()


def read_average_precision():
    return json.loads(Path("run/summary.json").read_text())["mean_average_precision"]


def test_stored_run_passes_the_audit_and_exports_the_same_scores():
    run_command("audit", "run")
    np.testing.assert_allclose(compute_exported_scores(), read_scores("shared_scores.parquet"), rtol=1e-4)
    for round_number in (0, 1):
        assert np.isfinite(compute_exported_scores("--round", round_number)).all()


def test_stored_run_with_other_settings_is_refused():
    path = Path("run/run.toml")
    path.write_text(path.read_text().replace("seed = 0", "seed = 1"))
    assert "belongs to job" in run_command("export", "run", "--output", "export", exit_code=1)


def test_finished_run_keeps_its_rounds_and_its_ranking():
    expected = read_average_precision()
    assert [record.format_version for record in resume_run()] == [1, 1, 1]
    assert read_average_precision() == pytest.approx(expected)


def test_stored_run_resumes_after_one_round_of_conversion():
    stored_precision = read_average_precision()
    records = resume_run("--rounds", "8")
    assert [record.is_skipped for record in records[3:]] == [True] + [False] * 5
    assert "6 recomputed rounds" in run_command("audit", "run")
    for round_number in (2, 3):
        scores = compute_exported_scores("--round", round_number)
        np.testing.assert_allclose(scores, read_scores("shared_scores.parquet"), rtol=1e-2)
    assert read_average_precision() > 0.8 * stored_precision


def test_resumed_run_keeps_the_spellings_of_its_categories():
    table = pq.read_table(path := "data/bank-a/test.parquet")
    for name in json.loads(Path("data/schema.json").read_text())["categorical"]:
        table = replace_column(table, name, pa.array(f"{value}  " for value in table[name].to_pylist()))
    pq.write_table(table, path)
    expected = compute_exported_scores()
    resume_run("--rounds", "4")
    np.testing.assert_allclose(compute_exported_scores("--round", 3), expected, rtol=1e-2)
    run_command("export", "run", "--output", "export")
    assert load_export(Path("export")).scaling.has_version_one_spellings


@pytest.mark.parametrize(("algorithm", "exit_code"), [("fedbioacc", 1), ("default", 0)])
def test_warm_start_from_a_baseline_is_not_evaluated_on_rows_that_it_has_fitted(algorithm, exit_code):
    run_command("export", "run", "--output", "export")
    model = load_export(Path("export"))
    settings = replace(model.header.settings, algorithm=algorithm, options={})
    export_model(
        dataclasses.replace(model, header=replace(model.header, settings=settings)), None, Path("start")
    )
    options = "--rounds", "3", "--warm-start", "start/model.safetensors"
    run_command("simulate", "data", "--output", "warm", *options)
    run_command("export", "warm", "--output", "model")
    output = run_command("evaluate", "model", "--data", "data/bank-a", exit_code=exit_code)
    assert ("began with format version 1" in output) == bool(exit_code)


@pytest.mark.parametrize("is_resumed", [False, True])
def test_new_export_is_not_evaluated_on_rows_that_its_run_has_trained_on(is_resumed):
    if is_resumed:
        resume_run("--rounds", "4")
    run_command("export", "run", "--output", "export")
    assert "--table" in run_command("evaluate", "export", "--data", "data/bank-a", exit_code=1)
    run_command("evaluate", "export", "--table", "data/bank-a/validation.parquet")


def test_bank_exports_the_scores_that_it_stored():
    expected = read_scores("run/predictions/bank-a.parquet")
    np.testing.assert_allclose(compute_exported_scores("--bank", "bank-a"), expected, rtol=1e-3)


def test_uploads_of_a_resumed_run_have_no_row_of_a_category_table():
    records = resume_run("--rounds", "5")
    for base, record in pairwise(records[3:]):
        for entry in record.contributions:
            total = IntegerSum(base.layout)
            total.add_payload(Path("run/clients", entry.bank, "payloads", entry.digest).read_bytes())
            tables = [
                values for name, values in total.decode().items() if name.endswith((EMBEDDING, EFFECTS))
            ]
            assert tables
            for values in tables:
                assert isinstance(values, RowValues)
                assert not len(values.indices)


def test_encrypted_export_of_a_new_baseline_is_not_taken_for_format_version_one():
    settings = TrainingSettings(algorithm="fedbioacc", local_steps=1)
    first = Simulator(settings, Path("data"), Path("cache"))
    first.run_round(first.bank_ids)
    export_model(read_model_blob(first.server.export_model(first.state)), None, Path("start"))
    second = Simulator(replace(settings, warm_start="start/model.safetensors"), Path("data"), Path("cache"))
    second.run_round(second.bank_ids)
    assert second.get_model().scaling.fitted_held_out_rows is None
