"""What 8324d74 stored resumes, passes the audit and scores as before."""

import shutil

import numpy as np
import pyarrow.parquet as pq
import pytest
import tomli_w

from fallowmere.api import load_scorer
from fallowmere.client.model_store import read_version
from tests.lifecycle.stored_service import BANKS, FIXTURE_NAME, SCHEMA, StoredService
from tests.support.commands import run_command
from tests.support.stored_runs import extract_fixture

# Processors differ in the rounding of float32 products.
SCORE_TOLERANCE = 1e-4


def read_scores(path):
    return pq.read_table(path)["score"].to_numpy()


def score_rows(service, export_directory):
    return (
        load_scorer(export_directory)
        .score_rows(pq.read_table(service.data_directory / "rows.parquet"))
        .scores
    )


def measure_precision(service, scores):
    """Return the average precision of `scores` on the stored rows."""
    labels = pq.read_table(service.data_directory / "rows.parquet")["fraud"].to_numpy()[np.argsort(-scores)]
    return (np.cumsum(labels) / np.arange(1, len(labels) + 1))[labels == 1].mean()


async def wait_for_final_version(service):
    """Wait until every bank has installed the version of the run's last round."""

    def has_installed_last_round(bank):
        version = read_version(service.get_current_path(bank))
        return version is not None and version.record.model == service.list_commits()[-1].model

    await service.wait_until(lambda: service.list_commits()[-1].metrics.get("converged"))
    await service.wait_until(lambda: all(map(has_installed_last_round, BANKS)))


@pytest.mark.parametrize("stage", ["mid_trees", "finished"])
def test_stored_export_scores_as_before(tmp_path, stage):
    extract_fixture(FIXTURE_NAME, tmp_path)
    export_directory, rows_path = (
        tmp_path / stage / "models/bank-a/default/current",
        tmp_path / "data/rows.parquet",
    )
    expected = read_scores(tmp_path / stage / "bank-a.parquet")
    run_command("predict", export_directory, rows_path, "--output", tmp_path / "scores.parquet")
    np.testing.assert_allclose(read_scores(tmp_path / "scores.parquet"), expected, rtol=SCORE_TOLERANCE)
    scorer = load_scorer(export_directory)
    single_scores = [scorer.score_rows(row).scores[0] for row in pq.read_table(rows_path).to_pylist()[:200]]
    np.testing.assert_allclose(single_scores, expected[:200], rtol=SCORE_TOLERANCE)


@pytest.mark.parametrize("stage", ["mid_training", "mid_trees"])
async def test_unfinished_run_resumes_and_passes_the_audit(tmp_path, stage):
    with StoredService.restore_stage(tmp_path, stage) as service:
        stored_records = service.list_commits()
        service.start_all()
        await wait_for_final_version(service)
        records = service.list_commits()
        assert records[: len(stored_records)] == stored_records, "a stored record has changed"
        assert sum(record.is_skipped for record in records[len(stored_records) :]) <= 1
        assert all(record.seal for record in records[len(stored_records) :] if not record.is_skipped)
        if stage == "mid_trees":
            assert records[-1].metrics["evaluation_tree_weight"] > 0
        # A masked run draws secret batches, so it does not repeat exactly.
        expected = measure_precision(service, read_scores(tmp_path / "stored/finished/bank-a.parquet"))
        assert (
            measure_precision(service, score_rows(service, service.get_current_path("bank-a")))
            > 0.95 * expected
        )
        exit_code, output = await service.audit_run()
        assert exit_code == 0, output


async def test_finished_run_keeps_its_scores_through_a_retraining_and_a_rollback(tmp_path):
    with StoredService.restore_stage(tmp_path, "finished") as service:
        expected, current_path = read_scores(tmp_path / "bank-a.parquet"), service.get_current_path("bank-a")
        # The client must export again, from the stored head.
        shutil.rmtree(tmp_path / "models" / "bank-a")
        service.start_all()
        await service.wait_for_version(2)
        np.testing.assert_allclose(score_rows(service, current_path), expected, rtol=SCORE_TOLERANCE)
        exit_code, output = await service.export_model("bank-a")
        assert exit_code == 0, output
        np.testing.assert_allclose(score_rows(service, tmp_path / "export"), expected, rtol=SCORE_TOLERANCE)

        table = {"schema": SCHEMA, "training": {"seed": 1}, "rounds": {"count": 6, "quorum": 3}}
        (tmp_path / "next.toml").write_text(tomli_w.dumps(table))
        await service.call_service("submit_run", tmp_path / "next.toml", parent="current")
        await service.wait_until(lambda: service.list_commits()[-1].round == 6)
        assert (await service.call_service("promote_version", "default")).current_number == 3
        await service.wait_for_version(3)
        precision = measure_precision(service, score_rows(service, current_path))
        assert precision > 0.98 * measure_precision(service, expected)

        await service.call_service("roll_back_model")
        await service.wait_for_version(2)
        np.testing.assert_allclose(score_rows(service, current_path), expected, rtol=SCORE_TOLERANCE)
        exit_code, output = await service.audit_run()
        assert exit_code == 0, output
