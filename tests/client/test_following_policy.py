"""`client --follow` on real processes: approvals, and runs that fail at a bank."""

import os

import pytest
from msgspec.structs import replace

from fallowmere.client.storage import read_progress
from tests.client.following import start_following
from tests.support.deployment import run_command
from tests.support.tables import SCHEMA

# At a bank, its import leaves the file `imported`, and it runs the statement in `load.py` when it is created,
# and that in `compute.py` for each round.
CUSTOM_MODEL = """
import os, sys, time
from pathlib import Path

from fallowmere.models.fraud import create_fraud_model
from fallowmere.training.client import ClientTrainer

IS_AT_BANK = "client" in sys.argv or sys.argv[0].endswith("trainer_process.py")


def run_statement(name):
    if IS_AT_BANK and (path := Path(__file__).with_name(name)).exists():
        exec(path.read_text())


def open_bank(*arguments, open_bank=ClientTrainer.open_bank, **keywords):
    run_statement("compute.py")
    return open_bank(*arguments, **keywords)


def create_model(schema):
    run_statement("load.py")
    return create_fraud_model("small", schema)


if IS_AT_BANK:
    Path(__file__).with_name("imported").touch()
    ClientTrainer.open_bank = open_bank
"""
# The servers import only a model that their own bundle names.
MODEL = "bank_model:create_model"


@pytest.fixture
def code_directory(tmp_path, monkeypatch):
    (directory := tmp_path / "code").mkdir()
    (directory / "bank_model.py").write_text(CUSTOM_MODEL)
    monkeypatch.syspath_prepend(directory)
    monkeypatch.setenv("PYTHONPATH", str(directory), prepend=os.pathsep)
    return directory


async def test_run_with_another_column_waits_until_the_bank_approves_it(tmp_path):
    async with start_following(tmp_path) as deployment:
        await deployment.wait_for_version(1)
        run = await deployment.submit_run("wide", replace(SCHEMA, numeric=(*SCHEMA.numeric, "salary")))
        objection = "it reads the column 'salary' as numeric"
        await deployment.wait_for_operator_status(run, objection)
        other_run = await deployment.submit_run("challenger", seed=2)
        await deployment.wait_for_version(1, name="challenger")
        for bank in deployment.banks:
            assert not (deployment.get_state_directory(bank) / "cache" / "schemas").exists()
            assert [event["run"] for event in deployment.list_events(bank, "run_joined")][1:] == [other_run]
        assert (await deployment.read_bank_status("bank-a"))["runs"][1]["objections"] == [objection]
        assert (
            f"approve BUNDLE_DIR {run}" in (await run_command("status", deployment.get_bundle("bank-a")))[1]
        )

        exit_code, output = await run_command("approve", deployment.get_bundle("bank-a"), run[:6])
        assert (exit_code, objection in output) == (0, True)
        with (deployment.get_bundle("bank-b") / "node.toml").open("a") as file:
            file.write('[approval]\ncolumns.numeric = ["amount", "row_id", "salary"]\n')
        await deployment.wait_for_version(1, name="wide")
        for bank in deployment.banks:
            cache_directory = deployment.get_state_directory(bank) / "cache"
            assert (
                len(
                    [*cache_directory.glob("train.*.cache"), *cache_directory.glob("schemas/*/train.*.cache")]
                )
                == 2
            )
            assert len(deployment.list_events(bank, "process_started")) == 1


@pytest.mark.parametrize(
    ("statement", "cause"),
    [("os._exit(139)", "ended with exit code 139"), ("time.sleep(1e6)", "takes more than")],
)
async def test_custom_model_that_crashes_or_hangs_at_every_bank_stops_no_other_run(
    tmp_path, code_directory, statement, cause
):
    (code_directory / "compute.py").write_text(f"Path(__file__).with_name('computing').touch(); {statement}")
    # The lifetime of a grant does not end the computation.
    async with start_following(tmp_path, ("bank-a",), model=MODEL, timeout_seconds=10_000) as deployment:
        await deployment.wait_until((code_directory / "computing").exists)
        await deployment.submit_run("built-in")
        await deployment.wait_for_version(1, name="built-in")
        assert cause in deployment.list_events("bank-a", "run_failed")[0]["cause"]
        assert await deployment.stop_process("bank-a") == 0


async def test_custom_model_is_imported_only_after_approval_and_is_tried_again(tmp_path, code_directory):
    directory, model = code_directory, MODEL
    (directory / "load.py").write_text("sys.exit('a secret value')")

    def withhold_approval(deployment):
        with (deployment.get_bundle("bank-a") / "node.toml").open("a") as file:
            file.write("[approval]\n")

    async with start_following(tmp_path, ("bank-a",), prepare=withhold_approval, model=model) as deployment:
        run = (await deployment.call_service("list_runs")).runs[0].id
        await deployment.wait_for_operator_status(run, f"it uses the model '{model}'")
        assert not (directory / "imported").exists()

        assert (await run_command("approve", deployment.get_bundle("bank-a"), run))[0] == 0
        output = await deployment.wait_for_operator_status(
            run, "TrainerProcessError while it loaded the model"
        )
        assert "secret" not in output
        assert "a secret value" in (await deployment.read_bank_status("bank-a"))["runs"][0]["failure"]
        await deployment.submit_run("built-in")
        await deployment.wait_for_version(1, name="built-in")

        (directory / "load.py").unlink()
        await deployment.wait_for_version(1)
        assert (await deployment.read_bank_status("bank-a"))["runs"][0]["failure"] is None


async def test_concurrent_runs_share_a_connection_and_keep_their_own_state(tmp_path):
    async with start_following(tmp_path, count=10**6) as deployment:
        runs = [await deployment.submit_run(name, count=6, seed=seed) for seed, name in enumerate("abc", 1)]
        for name in "abc":
            await deployment.wait_for_version(1, name=name)
        first_run = (await deployment.call_service("list_runs")).runs[0].id
        await deployment.call_service("control_run", "cancel", first_run)
        await deployment.submit_run("d", seed=4)
        await deployment.wait_for_version(1, name="d")
        for bank in deployment.banks:
            directory = deployment.get_state_directory(bank)
            progresses = [read_progress(directory / "runs" / run) for run in runs]
            assert [(item.spec_id, item.highest_round) for item in progresses] == [(run, 6) for run in runs]
            assert len({item.private_state for item in progresses}) == 3
            assert not deployment.list_events(bank, "run_failed")
            # An assignment is answered before the next one is taken.
            events = deployment.list_events(bank, "work_received") + deployment.list_events(
                bank, "upload_started"
            )
            events.sort(key=lambda event: event["monotonic"])
            for event in events:
                if event["event"] == "upload_started":
                    assignment = next(item for item in events[events.index(event) :: -1] if "view" in item)
                    assert (assignment["run"], assignment["grant"]) == (event["run"], event["grant"])
            assert {event["run"] for event in events} > {first_run, *runs}


async def test_custom_model_that_is_installed_after_the_clients_start_is_exported(tmp_path, code_directory):
    bank_directory = tmp_path / "bank code"

    def hide_model(_):
        os.environ["PYTHONPATH"] = os.environ["PYTHONPATH"].replace(str(code_directory), str(bank_directory))

    async with start_following(tmp_path, ("bank-a",), prepare=hide_model, model=MODEL) as deployment:
        await deployment.wait_until(lambda: deployment.list_events("bank-a", "run_failed"))
        bank_directory.symlink_to(code_directory)
        await deployment.wait_for_version(1)
