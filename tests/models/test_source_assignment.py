"""Exact labels whose source depends on the features."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fallowmere.bilevel.default.state import REVISION
from fallowmere.bilevel.problem import HEAD
from fallowmere.models.fraud.sampling import MAX_SOURCE_COUNT
from fallowmere.models.fraud.source_assignment import estimate_source_assignment
from tests.models.test_fraud_model import compute_precision, score_test_rows
from tests.support.synthetic_banks import run_simulator, write_consortium

SOURCE_RULES = {
    "by_channel": lambda columns: columns["channel"],
    "by_channel_for_frauds": lambda columns: np.where(columns["label"], columns["channel"], "undisputed"),
    "by_channel_for_legitimate_rows": lambda columns: np.where(
        columns["label"], np.roll(columns["channel"], 1), columns["channel"]
    ),
    "by_channel_with_exceptions": lambda columns: np.where(
        columns["label"] & (np.arange(len(columns["label"])) % 10 < 3), "clean", columns["channel"]
    ),
    "by_channel_for_most_frauds": lambda columns: np.where(
        columns["label"],
        np.where(np.arange(len(columns["label"])) % 20, columns["channel"], np.roll(columns["channel"], 1)),
        "undisputed",
    ),
    "by_two_columns": lambda columns: 2 * (columns["channel"] == "clean") + (columns["n1"] > 0),
    "by_amount": lambda columns: np.where(columns["n1"] > 0.6, "review", "chargeback"),
}


def write_assigned_consortium(directory, seed, compute_sources):
    write_consortium(directory, seed, [-6] * 3, (30_000, 4000, 30_000))
    for path in directory.glob("*/*.parquet"):
        table = pq.read_table(path)
        columns = {name: table[name].to_numpy() for name in table.column_names}
        columns["channel"] = columns["source"]
        pq.write_table(pa.table(columns | {"source": compute_sources(columns)}), path)
    return directory


@pytest.mark.parametrize("rule", SOURCE_RULES)
@pytest.mark.parametrize(("seed", "head"), [(5, "local"), (6, "global")])
def test_frauds_of_every_source_are_predicted(tmp_path, rule, seed, head):
    directory = write_assigned_consortium(tmp_path / "data", seed, SOURCE_RULES[rule])
    rows, scores = score_test_rows(run_simulator(directory, 25, head=head, seed=seed), directory, "bank-0")
    assert compute_precision(rows, scores) > 0.95 * compute_precision(rows, rows.numeric[:, 0])
    groups = rows.numeric[:, 1] > 0.6 if rule == "by_amount" else rows.segment
    np.testing.assert_allclose(np.bincount(groups, scores), np.bincount(groups, rows.label), rtol=0.3)


@pytest.mark.parametrize("has_legitimate_sources", [False, True])
def test_random_sources_have_no_assignment(tmp_path, has_legitimate_sources):
    def draw_sources(columns):
        sources = np.random.default_rng(9).integers(3, size=len(columns["label"]))
        return np.where(columns["label"] | has_legitimate_sources, sources, 3)

    simulator = run_simulator(write_assigned_consortium(tmp_path / "data", 0, draw_sources), 1)
    bank = simulator.clients["bank-0"].open_bank(simulator.get_model().scaling)
    assert estimate_source_assignment(bank, MAX_SOURCE_COUNT) is None


def test_few_trusted_frauds_show_most_partitions_by_amount(tmp_path):
    directory = write_consortium(tmp_path / "data", 0, [-6] * 12, (30_000, 600, 1))
    for path in directory.glob("*/train.parquet"):
        table = pq.read_table(path)
        sources = np.where(table["label"].to_numpy(), table["n0"].to_numpy() > 2, 2)
        pq.write_table(pa.table(table.to_pydict() | {"source": sources}), path)
    simulator = run_simulator(directory, 1)
    banks = [client.open_bank(simulator.get_model().scaling) for client in simulator.clients.values()]
    assert sum(estimate_source_assignment(bank, MAX_SOURCE_COUNT) is not None for bank in banks) >= 9


@pytest.mark.parametrize(
    ("false_label_range", "false_label_rate", "has_assignment"),
    [
        pytest.param((0, 0), 0, True, id="sources_meet_at_a_threshold"),
        pytest.param((-1, 0), 0.3, False, id="false_labels_far_from_the_frauds"),
        pytest.param((0, 1), 0.9, False, id="false_labels_at_another_rate"),
    ],
)
def test_threshold_between_sources_needs_no_trusted_frauds(
    tmp_path, false_label_range, false_label_rate, has_assignment
):
    directory = write_consortium(tmp_path / "data", 0, [-7] * 3, (60_000, 2, 10))
    for path in directory.glob("*/train.parquet"):
        table = pq.read_table(path)
        columns = {name: table[name].to_numpy() for name in table.column_names}
        amounts, (start, end) = columns["n0"], false_label_range
        is_fraud = columns["label"] & (amounts > 1)
        is_drawn = np.random.default_rng(0).random(len(table)) < false_label_rate
        labels = is_fraud | (start < amounts) & (amounts < end) & is_drawn
        sources = np.where(labels, amounts > 2 if has_assignment else is_fraud, 2)
        pq.write_table(pa.table(columns | {"label": labels, "source": sources}), path)
    simulator = run_simulator(directory, 1)
    for client in simulator.clients.values():
        bank = client.open_bank(simulator.get_model().scaling)
        assert (estimate_source_assignment(bank, MAX_SOURCE_COUNT) is not None) == has_assignment


def test_source_of_only_false_labels_gives_no_assignment(tmp_path):
    directory = write_consortium(tmp_path / "data", 0, [-6], (30_000, 4000, 1))
    path = directory / "bank-0" / "train.parquet"
    table = pq.read_table(path)
    is_fraud, is_alert = table["label"].to_numpy(), table["n0"].to_numpy() < -1
    columns = {"label": is_fraud | is_alert, "source": np.select([is_fraud, is_alert], [1, 2])}
    pq.write_table(pa.table(table.to_pydict() | columns), path)
    simulator = run_simulator(directory, 1)
    bank = simulator.clients["bank-0"].open_bank(simulator.get_model().scaling)
    assert estimate_source_assignment(bank, MAX_SOURCE_COUNT) is None


def test_model_without_a_revision_gets_the_head_of_earlier_releases(tmp_path, monkeypatch):
    simulator = run_simulator(write_assigned_consortium(tmp_path / "data", 0, SOURCE_RULES["by_channel"]), 4)
    model, client = simulator.get_model(), simulator.clients["bank-0"]
    current = client.personalize_model(model, None)[HEAD]
    del model.parameters[REVISION]
    stored = client.personalize_model(model, None)[HEAD]
    monkeypatch.setattr("fallowmere.models.fraud.problem.add_source_model", lambda sample, *_: sample)
    np.testing.assert_array_equal(stored, client.personalize_model(model, None)[HEAD])
    assert not np.array_equal(stored, current)
