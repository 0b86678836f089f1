"""`export`, `predict` and `explain` on the files that a real cluster leaves."""

import json
import shutil

import numpy as np
import pyarrow.parquet as pq
import pytest

from fallowmere.serving.export import load_export
from tests.support.commands import run_command

BANK = "bank-0001"


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("commands")
    run_command(
        "generate", directory / "data", "--banks=3", "--min-rows=500", "--test-frauds=3", "--workers=1"
    )
    (directory / "run.toml").write_text("[retention]\nrecent_rounds = 2\n")
    options = ("--head", "local", "--rounds", 5, "--config", directory / "run.toml")
    run_command("simulate", directory / "data", "--output", directory / "run", *options)
    return directory / "run"


def get_bundle_arguments(run_directory, role, name):
    return run_directory / "bundles" / name, "--state-directory", run_directory / f"{role}s" / name


@pytest.mark.parametrize("origin", ["run", "bundle"])
def test_export_and_predict_reproduce_the_predictions_of_the_run(run_directory, tmp_path, origin):
    bank_directory = run_directory.parent / "data" / BANK
    arguments = {
        "run": (run_directory, "--bank", BANK),
        "bundle": (*get_bundle_arguments(run_directory, "client", BANK), "--data", bank_directory),
    }
    assert "round 5" in run_command("export", *arguments[origin], "--output", tmp_path)
    run_command("predict", tmp_path, bank_directory / "test.parquet", "--output", tmp_path / "scores.parquet")
    expected = pq.read_table(run_directory / "predictions" / f"{BANK}.parquet")["score"]
    np.testing.assert_allclose(pq.read_table(tmp_path / "scores.parquet")["score"], expected, rtol=1e-4)


@pytest.mark.parametrize("round_number", range(6))
def test_coordinator_exports_every_round(run_directory, tmp_path, round_number):
    arguments = get_bundle_arguments(run_directory, "coordinator", "coordinator-1")
    assert "shared head" in run_command("export", *arguments, "--round", round_number, "--output", tmp_path)
    assert load_export(tmp_path).header.round == round_number


def test_damaged_replicas_are_skipped(run_directory, tmp_path):
    copy = shutil.copytree(run_directory, tmp_path / "run", ignore=shutil.ignore_patterns("etcd*", "clients"))
    for replica, exit_code in (("coordinator-1", 0), ("coordinator-2", 0), ("coordinator-3", 1)):
        for path in (copy / "coordinators" / replica / "blobs").iterdir():
            path.write_bytes(path.read_bytes()[:-1] + b"?")
        output = run_command(
            "export", copy, "--round", 4, "--output", tmp_path / "export", exit_code=exit_code
        )
    assert "damaged" in output


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        (("--round", 6), "round 6 is not committed"),
        (("--bank", "../bank"), "the run has no bank '../bank'"),
    ],
)
def test_export_names_what_is_missing(run_directory, tmp_path, options, cause):
    assert cause in run_command(
        "export", run_directory, *options, "--output", tmp_path / "export", exit_code=1
    )
    assert not (tmp_path / "export").exists()


def test_other_directory_is_refused(tmp_path):
    assert "neither the RUN_DIR" in run_command("export", tmp_path, "--output", tmp_path, exit_code=1)


def test_explain_prints_a_table_and_json(run_directory):
    report = json.loads(run_command("explain", run_directory, "--bank", BANK, "--top", 2, "--json"))
    assert [suspect["label"] for suspect in report["suspects"]] == [1, 1, 0, 0]
    output = run_command("explain", run_directory, "--bank", BANK)
    assert all(entry["source"] in output for entry in report["sources"])
    for entry, line in zip(report["sources"], output.splitlines()[2:], strict=False):
        assert ("unknown" in line) == (entry["error_rate"] is None)
    assert "needs a bank" in run_command("explain", run_directory, exit_code=1)
