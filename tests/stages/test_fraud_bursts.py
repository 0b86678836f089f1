"""The entity statistics and the threshold, at banks whose stolen cards have one burst of frauds each."""

import dataclasses
import itertools
import shutil

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fallowmere.api import load_scorer
from fallowmere.data.files.snapshot import take_snapshot
from fallowmere.models.logistic import apply_sigmoid
from fallowmere.serving.alerts import fit_threshold
from fallowmere.serving.evaluate import EvaluationRows
from fallowmere.serving.export import export_model, load_export, read_export
from tests.stages.test_mixture import run_with_trees
from tests.support.frame_banks import write_banks
from tests.support.synthetic_banks import open_local_bank

CARD_COUNT, BURST_SIZE, ALERT_RATE = 4000, 4, 0.01


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """The trusted rows are of the training period. `later.parquet` has the next period of `bank-0`."""
    bank_indices, periods = itertools.count(), []

    def draw_period(rng, row_count, first_card):
        cards, merchants = rng.integers([CARD_COUNT, 200], size=(row_count, 2)).T
        amounts = rng.standard_normal(row_count)
        labels = rng.random(row_count) < apply_sigmoid(-6.5 + amounts)
        bursts = rng.choice(row_count, (row_count // 250, BURST_SIZE), replace=False)
        cards[bursts], merchants[bursts], labels[bursts] = (
            cards[bursts[:, :1]],
            merchants[bursts[:, :1]],
            True,
        )
        amounts[bursts] += 1
        return {
            "reference": rng.integers(10**12, size=row_count),
            "amount": amounts,
            "card": first_card + cards,
            "merchant": merchants,
            "label": labels,
        }

    def create_columns(rng, table_name, row_count):
        if table_name == "train":
            first_card = next(bank_indices) * CARD_COUNT
            periods[:] = (draw_period(rng, 40_000, first_card) for _ in range(2))
        rows = slice(-row_count, None) if table_name == "validation" else slice(row_count)
        return {name: values[rows] for name, values in periods[table_name == "test"].items()}

    path = tmp_path_factory.mktemp("bursts") / "data"
    fields = {"numeric": ("amount",), "categorical": ("card", "merchant"), "id": "reference"}
    write_banks(path, create_columns, (30_000, 10_000, 40_000), **fields)
    (path / "bank-0/test.parquet").rename(path.parent / "later.parquet")
    return path


@pytest.fixture(scope="module")
def export_directory(directory):
    simulator = run_with_trees(directory, "local")[0]
    bank = dataclasses.replace(open_local_bank(directory), state_directory=directory.parent / "state")
    export_model(simulator.get_model(), bank, directory.parent / "export", ALERT_RATE)
    return directory.parent / "export"


def measure_alert_ratio(directory, export_directory, threshold):
    scores = load_scorer(export_directory).score_rows(pq.read_table(directory.parent / "later.parquet"))[0]
    return np.mean(scores >= threshold) / ALERT_RATE


# Not strict, because the test trains a model.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="docs/known-issues.md")
def test_later_rows_get_the_requested_alerts_without_a_declared_time(directory, export_directory):
    assert (
        0.7 < measure_alert_ratio(directory, export_directory, read_export(export_directory).threshold) < 1.3
    )


def test_small_test_table_refutes_the_threshold_of_the_training_table(directory, export_directory, tmp_path):
    shutil.copytree(directory / "bank-0", tmp_path / "bank-0")
    later_rows = pq.read_table(directory.parent / "later.parquet")
    pq.write_table(later_rows.slice(0, 4500), tmp_path / "bank-0/test.parquet")
    bank = dataclasses.replace(
        open_local_bank(directory), data_directory=tmp_path / "bank-0", state_directory=tmp_path / "state"
    )
    threshold = fit_threshold(load_export(export_directory), bank, ALERT_RATE)
    assert 0.6 < measure_alert_ratio(directory, export_directory, threshold) < 1.5


def test_evaluation_omits_the_label_of_a_training_row_whose_amount_was_rounded(directory, export_directory):
    model, table = load_export(export_directory), pq.read_table(directory / "bank-0/train.parquet")
    amounts = pa.array(table["amount"].to_numpy().round(2))
    table = table.drop_columns(["amount"]).append_column("amount", amounts)
    pq.write_table(table, directory.parent / "rounded.parquet")
    exact, rounded = (
        EvaluationRows(take_snapshot(path), model.header.schema).compute_scores(model)
        for path in (directory / "bank-0/train.parquet", directory.parent / "rounded.parquet")
    )
    labels = table["label"].to_numpy()
    assert rounded[labels].mean() == pytest.approx(exact[labels].mean(), rel=0.05)
