"""A finished `simulate` run and the exports that bf1bf5d wrote."""

import json
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest

from tests.lifecycle.stored_simulation import EXPORT_OPTIONS, SCORED_TABLE, STORED_ROUND_COUNT
from tests.support.commands import run_command
from tests.support.stored_runs import extract_fixture

COMMIT_LOG_PATH = Path("run/coordinators/coordinator-1/commits.jsonl")


@pytest.fixture(autouse=True)
def extract_run(tmp_path, monkeypatch):
    extract_fixture("run_bf1bf5d", tmp_path)
    monkeypatch.chdir(tmp_path)


def read_scores(path):
    return pq.read_table(path)["score"].to_numpy()


def predict_scores(model_directory):
    run_command("predict", model_directory, SCORED_TABLE, "--output", "scores.parquet")
    return read_scores("scores.parquet")


@pytest.mark.parametrize("name", EXPORT_OPTIONS)
def test_stored_export_and_new_export_give_the_recorded_scores(name):
    assert f"round {STORED_ROUND_COUNT} " in run_command(
        "export", "run", *EXPORT_OPTIONS[name], "--output", "export"
    )
    for directory in (name, "export"):
        np.testing.assert_allclose(
            predict_scores(directory), read_scores(f"{name}/scores.parquet"), rtol=1e-3
        )


def test_stored_run_is_audited_reported_and_explained():
    assert f"held in {STORED_ROUND_COUNT} committed rounds" in run_command("audit", "run")
    status = json.loads(run_command("status", "run", "--json"))
    assert (status["state"], status["committed_rounds"]) == ("finished", STORED_ROUND_COUNT)
    run_command("report", "run")
    assert "<html" in Path("run/report.html").read_text()
    assert "chargeback" in run_command("explain", "run", "--bank", "bank-0000")


def test_stored_run_is_extended_and_keeps_its_rounds():
    stored_log, round_count = COMMIT_LOG_PATH.read_bytes(), STORED_ROUND_COUNT + 2
    assert f"Committed {round_count} rounds" in run_command(
        "simulate", "data", "--output", "run", "--rounds", round_count
    )
    assert COMMIT_LOG_PATH.read_bytes().startswith(stored_log)
    assert f"held in {round_count} committed rounds" in run_command("audit", "run")
    options = (*EXPORT_OPTIONS["bank-export"], "--round", STORED_ROUND_COUNT)
    run_command("export", "run", *options, "--output", "export")
    np.testing.assert_allclose(predict_scores("export"), read_scores("bank-export/scores.parquet"), rtol=1e-3)


def test_warm_start_begins_with_the_stored_export():
    options = ("--head", "local", "--rounds", 2, "--warm-start", "operator-export/model.safetensors")
    run_command("simulate", "data", "--output", "next", *options)
    assert "held in 2 committed rounds" in run_command("audit", "next")
    # Round 1 only maps the category values to table rows.
    run_command("export", "next", "--round", 1, "--output", "export")
    np.testing.assert_allclose(
        predict_scores("export"), read_scores("operator-export/scores.parquet"), rtol=1e-3
    )
