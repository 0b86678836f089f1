"""No row's own label reaches its score through the entity statistics, even if two tables have the row."""

import dataclasses

import numpy as np
import pyarrow.parquet as pq
import pytest

from fallowmere.api import load_scorer
from fallowmere.data.files.snapshot import take_snapshot
from fallowmere.models.logistic import apply_sigmoid
from fallowmere.serving.alerts import fit_threshold
from fallowmere.serving.evaluate import EvaluationRows, select_held_out_rows
from fallowmere.serving.export import export_model, load_export, read_export
from fallowmere.training.quality import compute_bank_quality
from tests.stages.test_mixture import run_with_trees
from tests.support.frame_banks import BANK_IDS, write_banks
from tests.support.synthetic_banks import open_local_bank

CARD_COUNT, ROW_COUNT, ALERT_RATE = 4000, 30_000, 0.02


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """The trusted rows are a third of the training rows. `new-bank-0.parquet` has further rows."""
    first_cards = iter(np.repeat(np.arange(3) * CARD_COUNT, 3))

    def create_columns(rng, table_name, row_count):
        amounts, cards = rng.standard_normal(row_count), rng.integers(CARD_COUNT, size=row_count)
        probabilities = apply_sigmoid(-5.2 + 1.2 * amounts + 3.5 * (cards % 20 == 0))
        return {
            "amount": amounts,
            "card": cards + next(first_cards),
            "merchant": rng.integers(200, size=row_count),
            "channel": rng.integers(3, size=row_count),
            "probability": probabilities,
            "label": rng.random(row_count) < probabilities,
        }

    path = tmp_path_factory.mktemp("own-labels") / "data"
    row_counts = ROW_COUNT, 10, 2 * ROW_COUNT
    write_banks(path, create_columns, row_counts, numeric=("amount",), categorical=("card", "merchant"))
    for bank_id in BANK_IDS:
        reviewed = pq.read_table(path / bank_id / "train.parquet").slice(0, ROW_COUNT // 3)
        pq.write_table(reviewed, path / bank_id / "validation.parquet")
        (path / bank_id / "test.parquet").rename(path.parent / f"new-{bank_id}.parquet")
    return path


@pytest.fixture(scope="module")
def export_directory(directory):
    simulator = run_with_trees(directory, "local")[0]
    assert simulator.result.metrics["evaluation_tree_weight"] > 0
    bank = dataclasses.replace(open_local_bank(directory), state_directory=directory.parent / "state")
    export_model(simulator.get_model(), bank, directory.parent / "export", ALERT_RATE)
    return directory.parent / "export"


def test_new_rows_get_the_requested_alerts_and_calibrated_scores(directory, export_directory):
    rows = pq.read_table(directory.parent / "new-bank-0.parquet")
    scores = load_scorer(export_directory).score_rows(rows)[0]
    assert 0.75 < np.mean(scores >= read_export(export_directory).threshold) / ALERT_RATE < 1.25
    assert 0.75 < scores.sum() / rows["probability"].to_numpy().sum() < 1.25


def test_threshold_from_training_rows_without_times_is_reported(directory, export_directory, caplog):
    bank = dataclasses.replace(open_local_bank(directory), state_directory=directory.parent / "state")
    fit_threshold(load_export(export_directory), bank, ALERT_RATE)
    assert "no declared `time`" in caplog.text


def test_held_out_rows_score_no_better_than_the_true_probabilities(directory, export_directory):
    model, ratios = load_export(export_directory), []
    new_rows = EvaluationRows(take_snapshot(directory.parent / "new-bank-0.parquet"), model.header.schema)
    for rows in (select_held_out_rows(directory / "bank-0", [model], [None]), new_rows):
        labels = rows.read_labels("label")
        probabilities = rows.read_numbers("probability", np.ones_like(labels))
        actual, best = (
            compute_bank_quality(labels, scores).average_precision
            for scores in (rows.compute_scores(model), probabilities)
        )
        ratios.append(actual / best)
    assert ratios[0] < 1
    assert ratios[1] > 0.35


def test_evaluation_omits_the_label_of_a_training_row(directory, export_directory):
    model, table = load_export(export_directory), take_snapshot(directory / "bank-0/train.parquet")
    rows = EvaluationRows(table, model.header.schema)
    labels, scores = rows.read_labels("label"), rows.compute_scores(model)
    leaked_scores = load_scorer(export_directory).score_rows(pq.read_table(table.path))[0]
    assert scores[labels].mean() < 0.8 * leaked_scores[labels].mean()
