"""`client --follow` on real processes: versions, rollbacks, and banks that were away."""

import re
import shutil
import signal
import sys
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest
from pyarrow import csv

from fallowmere.api import InputError, load_scorer
from fallowmere.client.model_store import read_version
from fallowmere.client.storage import read_progress
from fallowmere.events import read_events
from fallowmere.protocol.settings import RoundSettings
from fallowmere.serving.export import read_export
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.tensor_files import read_tensor_file
from tests.client.following import ROUND_COUNT, ROWS, create_bank_table, start_following
from tests.support.deployment import run_command
from tests.support.tables import SCHEMA, write_bank


async def test_banks_follow_versions_and_a_rollback_restores_their_scores(tmp_path):
    banks = ("bank-a", "bank-b", "away")
    async with start_following(tmp_path, banks, absent_banks=("away",)) as deployment:
        await deployment.wait_for_version(1, "bank-a", "bank-b")
        current_path = deployment.get_current_path("bank-a")
        scorer = load_scorer(current_path)
        first = scorer.score_rows(ROWS)
        assert first.version_number == 1

        # The next run reads the next day's tables from its first round on.
        write_bank(deployment.get_data_directory("bank-a"), create_bank_table(5), create_bank_table(6))
        run = await deployment.submit_run(quorum=2, seed=1)
        assert await deployment.promote_run(run) == 2
        await deployment.wait_for_version(2, "bank-a", "bank-b")
        indexes = deployment.list_events("bank-a", "index_loaded")
        assert indexes[0]["train_digest"] != indexes[-1]["train_digest"]
        assert (
            indexes[-1]["monotonic"]
            < deployment.list_run_events("bank-a", "work_received", run)[0]["monotonic"]
        )
        second = scorer.score_rows(ROWS)
        assert second.version_number == 2
        assert not np.array_equal(first.scores, second.scores)
        assert not np.array_equal(second.scores, deployment.score_rows("bank-b").scores)
        assert read_tensor_file(current_path / "model.safetensors")[1]["run_id"] == run
        pq.write_table(ROWS, tmp_path / "rows.parquet")
        arguments = current_path, tmp_path / "rows.parquet", "--output", tmp_path / "scores.parquet"
        exit_code, output = await run_command("predict", *arguments)
        assert exit_code == 0, output
        np.testing.assert_array_equal(pq.read_table(tmp_path / "scores.parquet")["score"], second.scores)

        async def export_scores(*options):
            arguments = "--data", deployment.get_data_directory("bank-a"), "--output", tmp_path / "export"
            exit_code, output = await run_command(
                "export", deployment.get_bundle("bank-a"), *options, *arguments
            )
            assert exit_code == 0, output
            return load_scorer(tmp_path / "export").score_rows(ROWS).scores

        # `export` gives the same head, by default that of the current version.
        np.testing.assert_array_equal(await export_scores(), second.scores)
        with pytest.raises(InputError, match=f"is not an export; pass {re.escape(str(current_path))}$"):
            load_scorer(current_path.parent.parent)

        deployment.start_banks("away")
        await deployment.wait_for_version(2, "away")
        assert read_export(deployment.get_current_path("away")).bank == "away"
        assert not deployment.list_events("away", "payload_computed")

        # One bank has lost the export of the first version, and is stopped during the rollback.
        first_of_b = load_scorer(next(deployment.get_current_path("bank-b").parent.glob("versions/1-*")))
        expected_scores = first_of_b.score_rows(ROWS).scores
        await deployment.stop_process("bank-b", signal.SIGKILL)
        shutil.rmtree(next(deployment.get_current_path("bank-b").parent.glob("versions/1-*")))
        write_bank(deployment.get_data_directory("bank-b"), create_bank_table(7), create_bank_table(8))
        await deployment.call_service("roll_back_model")
        deployment.start_banks("bank-b")
        await deployment.wait_for_version(1)
        restored = scorer.score_rows(ROWS)
        assert restored.version == first.version
        np.testing.assert_array_equal(restored.scores, first.scores)
        np.testing.assert_array_equal(deployment.score_rows("bank-b").scores, expected_scores)
        np.testing.assert_array_equal(await export_scores(), first.scores)
        np.testing.assert_array_equal(await export_scores("--run", run), second.scores)

        status = await deployment.read_bank_status("bank-a")
        assert [(item["status"], item["round"]) for item in status["runs"]] == 2 * [("finished", 3)]
        assert [(item["name"], item["current"], item["installed"]) for item in status["models"]] == [
            ("default", 1, 1)
        ]
        assert status["is_client_running"]
        assert 0 < status["usage_bytes"] < status["budget_bytes"]
        assert await deployment.stop_process("bank-a") == 0


async def test_bank_that_was_killed_before_its_last_outcome_fits_the_same_head(tmp_path):
    async with start_following(
        tmp_path, ("bank-a", "bank-b"), absent_banks=("bank-b",), quorum=2
    ) as deployment:
        # The last round needs the upload of the other bank, which is paused until this one is killed.
        deployment.program = (sys.executable, "-m", "tests.client.pausing_command")
        deployment.start_banks("bank-b")
        await deployment.wait_until(
            lambda: any(
                item["round"] == ROUND_COUNT for item in deployment.list_events("bank-a", "upload_answered")
            )
        )
        await deployment.stop_process("bank-a", signal.SIGKILL)
        pending = read_progress(deployment.get_state_directory("bank-a")).pending
        (deployment.get_bundle("bank-b") / "resume").touch()
        await deployment.wait_for_version(1, "bank-b")
        deployment.start_banks("bank-a")
        await deployment.wait_for_version(1, "bank-a")
        # The bank logs this after it has switched the link.
        await deployment.wait_until(lambda: deployment.list_events("bank-a", "version_installed"))
        progress = read_progress(deployment.get_state_directory("bank-a"))
        assert deployment.list_commits()[ROUND_COUNT].includes("bank-a", pending.digest)
        assert (progress.pending, progress.private_state) == (None, pending.private_state)
        events = [event["event"] for event in read_events(deployment.get_state_directory("bank-a"))]
        assert (
            "outcome_received"
            in events[events.index("process_started", 1) : events.index("version_installed")]
        )


async def test_head_is_fitted_again_when_a_paused_writer_completes_the_table(tmp_path):
    lines = []

    def write_first_half(deployment):
        directory = deployment.get_data_directory("bank-a")
        table = pq.read_table(directory / "validation.parquet")
        (directory / "validation.parquet").unlink()
        csv.write_csv(table.take(np.random.default_rng(0).permutation(len(table))), tmp_path / "whole.csv")
        lines.extend((tmp_path / "whole.csv").read_bytes().splitlines(keepends=True))
        (directory / "validation.csv").write_bytes(b"".join(lines[:500]))

    async with start_following(tmp_path, ("bank-a",), prepare=write_first_half) as deployment:
        await deployment.wait_for_version(1)
        partial = deployment.score_rows("bank-a")
        with (deployment.get_data_directory("bank-a") / "validation.csv").open("ab") as file:
            file.writelines(lines[500:])
        await deployment.wait_until(lambda: len(deployment.list_events("bank-a", "version_installed")) == 2)
        refitted = deployment.score_rows("bank-a")
        assert refitted.version_number == 1
        assert not np.array_equal(refitted.scores, partial.scores)

        await deployment.stop_process("bank-a")
        shutil.rmtree(deployment.get_state_directory("bank-a") / "heads")
        arguments = "--data", deployment.get_data_directory("bank-a"), "--output", tmp_path / "export"
        assert (await run_command("export", deployment.get_bundle("bank-a"), *arguments))[0] == 0
        np.testing.assert_array_equal(
            load_scorer(tmp_path / "export").score_rows(ROWS).scores, refitted.scores
        )


async def test_running_client_replaces_a_damaged_or_deleted_file_of_current(tmp_path):
    async with start_following(tmp_path, ("bank-a",)) as deployment:
        await deployment.wait_for_version(1)
        directory = Path((await deployment.read_bank_status("bank-a"))["models"][0]["path"])
        expected = deployment.score_rows("bank-a").scores
        (directory / "model.onnx").unlink()
        await deployment.wait_until((directory / "model.onnx").exists)
        (directory / "model.safetensors").write_bytes(b"damaged")
        await deployment.wait_until(lambda: read_version(directory).is_intact())
        np.testing.assert_array_equal(deployment.score_rows("bank-a").scores, expected)

        await deployment.stop_process("bank-a")
        assert (await deployment.read_bank_status("bank-a"))["models"][0]["installed"] == 1
        (directory / "model.safetensors").write_bytes(b"damaged")
        assert (await deployment.read_bank_status("bank-a"))["models"][0]["installed"] is None


async def test_each_version_has_the_threshold_for_the_banks_alert_rate(tmp_path):
    rows = create_bank_table(20, 2000)

    def set_alert_rate(deployment):
        pq.write_table(rows, deployment.get_data_directory("bank-a") / "test.parquet")
        with (deployment.get_bundle("bank-a") / "node.toml").open("a") as file:
            file.write("alert_rate = 0.05\n")

    async with start_following(tmp_path, ("bank-a",), prepare=set_alert_rate) as deployment:
        await deployment.wait_for_version(1)
        scorer = load_scorer(deployment.get_current_path("bank-a"))
        first = scorer.score_rows(rows)
        await deployment.wait_for_version(await deployment.promote_run(await deployment.submit_run(seed=1)))
        second = scorer.score_rows(rows)
        assert first.threshold != second.threshold
        assert first.alerts.sum() == second.alerts.sum() == 100

        await deployment.wait_until(lambda: len(deployment.list_events("bank-a", "version_installed")) == 2)
        await deployment.stop_process("bank-a")
        deployment.start_banks("bank-a", options=("--alert-rate", "0.1"))
        await deployment.wait_until(lambda: len(deployment.list_events("bank-a", "version_installed")) == 3)
        third = scorer.score_rows(rows)
        np.testing.assert_array_equal(third.scores, second.scores)
        assert third.alerts.sum() == 200


async def test_export_gives_the_current_version_of_a_run_that_has_a_later_one(tmp_path):
    async with start_following(tmp_path, ("bank-a",)) as deployment:
        await deployment.wait_for_version(1)
        for name in deployment.server_roles:
            await deployment.stop_process(name)
        await deployment.provision(
            schema=SCHEMA,
            banks=deployment.banks,
            training=TrainingSettings(local_steps=1),
            rounds=RoundSettings(count=2 * ROUND_COUNT, quorum=1),
        )
        deployment.start_servers()
        await deployment.wait_for_version(2)
        await deployment.call_service("roll_back_model")
        await deployment.wait_for_version(1)
        arguments = "--data", deployment.get_data_directory("bank-a"), "--output", tmp_path / "export"
        exit_code, output = await run_command("export", deployment.get_bundle("bank-a"), *arguments)
        assert (exit_code, f"Exported round {ROUND_COUNT} " in output) == (0, True), output
        np.testing.assert_array_equal(
            load_scorer(tmp_path / "export").score_rows(ROWS).scores, deployment.score_rows("bank-a").scores
        )
