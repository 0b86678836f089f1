"""No command overwrites its input, or replaces a link or a pipe."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from fallowmere.errors import InputError
from fallowmere.provisioning.provision import get_bundle_directory, provision
from fallowmere.serving.export import export_model, load_export
from fallowmere.serving.local_bank import LocalBank
from tests.support.bundles import create_run
from tests.support.commands import run_command
from tests.support.encodings import export_with_vocabulary
from tests.support.tables import SCHEMA, create_table, write_bank

FIXTURE_DIRECTORY = Path(__file__).parents[1] / "fixtures" / "export_v1"


@pytest.fixture(autouse=True)
def create_inputs(tmp_path, monkeypatch):
    """Change to a directory with the export `model`, the bank `bank` and the linked table `table`."""
    monkeypatch.chdir(tmp_path)
    export_model(load_export(FIXTURE_DIRECTORY), None, Path("model"))
    write_bank(Path("bank"), validation=create_table(500, 50), test=create_table())
    for name in ("table", "archive"):
        Path(name).mkdir()
    shutil.copy("bank/test.parquet", "archive/part.parquet")
    Path("table/month=3").symlink_to("../archive")


def read_files():
    return {path: path.read_bytes() for path in Path().rglob("*") if path.is_file()}


def check_refusal(*arguments, cause="the output", exit_code=1):
    files = read_files()
    assert cause in run_command(*arguments, exit_code=exit_code)
    assert read_files() == files


@pytest.mark.parametrize(
    "output",
    [
        "table/month=3/part.parquet",
        "archive/part.parquet",
        "archive/new/scores.parquet",
        "link.parquet",
        "model/model.safetensors",
        "model/model.onnx",
    ],
)
def test_predict_refuses_its_inputs(output):
    Path("link.parquet").symlink_to("archive/part.parquet")
    check_refusal("predict", "model", "table", "--output", output)


@pytest.mark.parametrize("has_target", [False, True])
def test_link_is_kept_and_its_target_is_written(has_target):
    if has_target:
        Path("published.parquet").write_text("old")
    Path("model/latest.parquet").symlink_to("../published.parquet")
    run_command("predict", "model", "table", "--output", "model/latest.parquet")
    assert Path("model/latest.parquet").is_symlink()
    assert pq.read_table("published.parquet").shape == (60, 1)


def test_pipe_is_refused_and_kept():
    os.mkfifo("pipe.csv")
    check_refusal("predict", "model", "table", "--output", "pipe.csv", cause="a pipe")
    assert Path("pipe.csv").is_fifo()


def test_link_to_the_file_of_standard_output_is_refused():
    Path("log.csv").write_text("earlier lines\n")
    Path("stdout.csv").symlink_to("log.csv")
    command = [sys.executable, "-m", "fallowmere", "predict", "model", "table", "--output", "stdout.csv"]
    with Path("log.csv").open("a") as file:
        result = subprocess.run(command, stdout=file, stderr=subprocess.PIPE, text=True, check=False)
    assert "standard output" in result.stderr
    assert Path("log.csv").read_text() == "earlier lines\n"


def test_export_writes_through_links():
    Path("linked").mkdir()
    for name in ("model.safetensors", "model.onnx"):
        Path("linked", name).symlink_to(f"../{name}")
    paths = export_model(load_export(Path("model")), None, Path("linked"))
    assert [(path.is_symlink(), path.exists()) for path in paths] == [(True, True)] * 2


def test_export_refuses_a_table_directory():
    Path("bank/train.parquet").unlink()
    Path("bank/train").symlink_to("../archive")
    with pytest.raises(InputError, match="part of the input"):
        export_model(
            load_export(Path("model")), LocalBank("bank", Path("bank"), Path("state")), Path("archive")
        )


@pytest.mark.parametrize("output", ["validation.parquet", "scores.parquet", "model/model.safetensors"])
def test_evaluate_refuses_its_inputs(output):
    export_with_vocabulary(FIXTURE_DIRECTORY, Path("model"))
    Path("bank/validation.parquet").rename("validation.parquet")
    Path("bank/validation.parquet").symlink_to("../validation.parquet")
    run_command("predict", "model", "validation.parquet", "--output", "scores.parquet")
    options = "--data", "bank", "--scores", "scores.parquet", "--write-held-out", output
    check_refusal("evaluate", "model", *options)


@pytest.mark.parametrize(
    "output", ["bank/test.parquet", "bank/train.parquet", "bank/TEST.csv", "bank/train/a.csv", "{}/key.pem"]
)
def test_client_refuses_its_inputs_before_it_starts(output, monkeypatch):
    monkeypatch.setattr("fallowmere.cli.client.run_client", lambda _: pytest.fail("the client has started"))
    provision(create_run(schema=SCHEMA), Path("deployment"))
    bundle = get_bundle_directory(Path("deployment"), "bank-a")
    check_refusal("client", bundle, "--data", "bank", "--predictions", output.format(bundle), exit_code=2)


def test_report_replaces_only_an_earlier_report(monkeypatch):
    monkeypatch.setattr(
        "fallowmere.cli.report.write_report", lambda _, path, run: path.write_text("<!doctype html>")
    )
    for _ in range(2):
        run_command("report", "bank")
    check_refusal("report", "bank", "--output", "bank/train.parquet")
