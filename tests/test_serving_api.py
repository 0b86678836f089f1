"""`api.export_model`, `api.predict_table` and `api.evaluate_models` do what their commands do."""

import json

import msgspec
import numpy as np
import pyarrow.parquet as pq
import pytest

from fallowmere import api
from tests.support.commands import run_command
from tests.support.deployment import Deployment
from tests.support.tables import SCHEMA, create_table, write_bank


async def test_functions_equal_the_commands_also_inside_an_event_loop(tmp_path):
    data = write_bank(tmp_path / "data", *(create_table(2000, 100, seed) for seed in range(3)))
    table_path, model = data / "test.parquet", tmp_path / "model"
    with Deployment(tmp_path, coordinator_count=1) as deployment:
        await deployment.provision(schema=SCHEMA, banks=("bank-a",), rounds=api.RoundSettings(count=3))
        deployment.start_servers()
        deployment.copy_bundle("bank-a")
        deployment.start_process("client", "bank-a", "--data", data)
        await deployment.wait_until(lambda: deployment.processes["bank-a"].poll() == 0)
        paths = api.export_model(
            str(deployment.get_bundle("bank-a")), model, data_directory=data, alert_rate=np.float32(0.25)
        )
    assert paths == [model / "model.safetensors", model / "model.onnx"]

    report = api.predict_table(model, table_path, tmp_path / "api.parquet", keys=["row_id"], reason_count=1)
    run_command(
        "predict", model, table_path, "--output", tmp_path / "cli.parquet", "--key", "row_id", "--reasons", 1
    )
    table = pq.read_table(tmp_path / "api.parquet")
    assert table == pq.read_table(tmp_path / "cli.parquet")
    assert (
        table["score"]
        == pq.read_table(deployment.get_state_directory("bank-a") / "predictions.parquet")["score"]
    )
    assert (report.row_count, table["alert"].to_numpy().sum()) == (2000, 500)

    evaluation = api.evaluate_models(
        model, table_path=table_path, alerts_per_day=10, transactions_per_day=500
    )
    options = "--alerts-per-day", 10, "--transactions-per-day", 500, "--json"
    assert json.loads(msgspec.json.encode(evaluation)) == json.loads(
        run_command("evaluate", model, "--table", table_path, *options)
    )
    assert evaluation.alerts[0].alert_count == 40


@pytest.mark.parametrize(
    ("call", "cause"),
    [
        (lambda: api.export_model(".", "model", alert_rate=float("nan")), "alert_rate"),
        (lambda: api.export_model(".", "model", round_number=-1), "round_number"),
        (lambda: api.export_model("absent", "model"), "absent is neither"),
        (lambda: api.predict_table("model", "table", "scores.csv", keys="id"), "keys"),
        (lambda: api.predict_table("absent", "table", "scores.csv"), "absent"),
        (lambda: api.evaluate_models(table_path="table"), "at least one MODEL"),
        (lambda: api.evaluate_models(["a", "b"], table_path="table"), "model_paths"),
        (lambda: api.evaluate_models("model"), "either"),
        (lambda: api.evaluate_models("model", table_path="table", score_paths="own.csv"), "score_paths"),
        (lambda: api.evaluate_models("model", table_path="table", alerts_per_day=0), "alerts_per_day"),
    ],
)
def test_invalid_argument_is_named(tmp_path, monkeypatch, call, cause):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(api.InputError, match=cause):
        call()
    assert not list(tmp_path.iterdir())
