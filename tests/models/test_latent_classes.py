"""Cases in which the noisy labels alone do not tell frauds from label errors."""

import itertools

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fallowmere.models.logistic import apply_sigmoid
from tests.models.test_fraud_model import score_test_rows
from tests.models.test_source_assignment import write_assigned_consortium
from tests.support.frame_banks import read_test_column, write_banks
from tests.support.synthetic_banks import run_simulator, write_consortium

CONFUSED = pytest.mark.xfail(raises=AssertionError, reason="journal/bugs/latent-classes-confused.md")


def assert_groups_are_calibrated(directory, column_index, threshold):
    rows, scores = score_test_rows(run_simulator(directory), directory, "bank-0")
    groups = rows.numeric[:, column_index] > np.quantile(rows.numeric[:, column_index], threshold)
    np.testing.assert_allclose(np.bincount(groups, scores), np.bincount(groups, rows.label), rtol=0.3)


def test_fraud_sources_that_split_by_amount_are_both_believed(tmp_path):
    def compute_sources(columns):
        return np.where(columns["label"], np.where(columns["n0"] > 2, "analyst", "chargeback"), "none")

    assert_groups_are_calibrated(write_assigned_consortium(tmp_path / "data", 0, compute_sources), 0, 0.977)


def write_night_errors(tmp_path, has_swapped_sources):
    bank_indices = itertools.count()

    def compute_rates(draw):
        is_night, is_preferred = draw.values[1] > 1.3, draw.sources < 2
        if has_swapped_sources:
            return 0.5 * is_night * (is_preferred == (next(bank_indices) == 0))
        return np.where(is_preferred, 0.07 * is_night, 0.3)

    return write_consortium(tmp_path / "data", 0, [-7.5] * 4, (80_000, 3000, 60_000), 2, compute_rates)


@CONFUSED  # Not strict, because rounding can decide whether a case passes.
@pytest.mark.parametrize("has_swapped_sources", [False, True])
def test_errors_of_the_preferred_source_are_not_learned_as_frauds(tmp_path, has_swapped_sources):
    assert_groups_are_calibrated(write_night_errors(tmp_path, has_swapped_sources), 1, 0.9)


@CONFUSED
def test_private_head_does_not_keep_the_label_errors_of_its_bank(tmp_path):
    directory = write_night_errors(tmp_path, has_swapped_sources=True)
    simulator = run_simulator(directory, is_masked=True)
    for bank_id in ("bank-1", "bank-0"):
        _, scores = score_test_rows(simulator, directory, bank_id)
        is_night = read_test_column(directory, "n1", bank_id) > 1.3
        assert scores[is_night].mean() < 2.5 * scores[~is_night].mean()  # The private head gives 20 times.


@pytest.mark.parametrize("is_delivered", [True, pytest.param(False, marks=CONFUSED)])
@pytest.mark.parametrize(("seed", "head"), [(0, "local"), (1, "global")])
def test_trusted_rows_reveal_the_errors_of_the_source_of_most_frauds(tmp_path, seed, head, is_delivered):
    def compute_rates(draw):
        return np.where(draw.sources < 2, 0.1 * (draw.values[1] > 1.5), 0.1)

    directory = write_consortium(tmp_path / "data", seed, [-7] * 4, (60_000, 4000, 30_000), 2, compute_rates)
    # Before the evaluation's correction, rounding decides on a ratio between 2 and 4. The true one is 1.
    simulator = run_simulator(
        directory, 150 if is_delivered else 60, is_masked=is_delivered, head=head, seed=seed
    )
    rows, scores = score_test_rows(simulator, directory, "bank-0")
    is_night = rows.numeric[:, 1] > np.quantile(rows.numeric[:, 1], 0.93)
    assert scores[is_night].mean() < 2.4 * scores[~is_night].mean()


def assign_overlapping_sources(columns, uniform_values):
    sources = np.where(uniform_values < 0.2, "all_channels", columns["channel"])
    return {"source": np.where(columns["label"], sources, "none")}


def add_errors_in_one_channel(columns, uniform_values):
    labels = columns["label"] | (columns["channel"] == "noisy") & (uniform_values < 0.1)
    return {"label": labels, "source": np.where(labels, np.arange(len(labels)) % 2, 2)}


def assign_sources_by_amount(columns, uniform_values):
    return {"source": np.where(columns["label"], columns["n0"] > 2, 2)}


def add_equal_random_errors(columns, uniform_values):
    return {"label": columns["label"] | (uniform_values < 0.1), "source": np.arange(len(uniform_values)) % 2}


@pytest.mark.parametrize(
    ("compute_columns", "trusted_row_count"),
    [
        pytest.param(assign_overlapping_sources, 4000, id="partly_overlapping_sources"),
        pytest.param(add_errors_in_one_channel, 4000, id="errors_in_one_channel"),
        pytest.param(assign_sources_by_amount, 100, id="almost_no_trusted_frauds"),
        pytest.param(add_equal_random_errors, 4000, id="equal_random_errors"),
    ],
)
def test_each_channel_and_amount_range_is_calibrated(tmp_path, compute_columns, trusted_row_count):
    intercept, rng = -6, np.random.default_rng(99)
    directory = write_consortium(tmp_path / "data", 0, [intercept] * 3, (30_000, trusted_row_count, 30_000))
    for path in sorted(directory.glob("*/*.parquet")):
        table = pq.read_table(path)
        columns = {name: table[name].to_numpy() for name in table.column_names}
        columns["channel"] = columns["source"]
        if path.stem == "train":
            columns |= compute_columns(columns, rng.random(len(table)))
        pq.write_table(pa.table(columns), path)
    rows, scores = score_test_rows(run_simulator(directory), directory, "bank-0")
    amounts = pq.read_table(directory / "bank-0" / "test.parquet")["n0"].to_numpy()
    probabilities = apply_sigmoid(intercept + 2.5 * amounts)
    # Shares of the total, because few trusted rows do not determine the bank's fraud rate.
    for groups in (rows.segment, amounts > 2):
        predicted, expected = (np.bincount(groups, item) / item.sum() for item in (scores, probabilities))
        np.testing.assert_allclose(predicted, expected, rtol=0.2)


@pytest.mark.parametrize("source_count", [1, 3])
def test_pattern_that_the_trusted_rows_lack_is_kept_with_a_warning(tmp_path, caplog, source_count):
    """It is real and newer than the trusted rows. Errors of the sources would give the same two tables."""
    table_indices = itertools.count()

    def create_columns(rng, table_name, row_count):
        amounts, hours = rng.standard_normal((2, row_count))
        has_pattern = next(table_indices) < 3 and table_name != "validation"  # Only at the first bank.
        labels = rng.random(row_count) < apply_sigmoid(-5 + 1.8 * amounts + 4 * has_pattern * (hours > 1.3))
        sources = rng.integers(source_count, size=row_count)
        return {"amount": amounts, "hour": hours, "source": sources, "label": labels}

    directory = write_banks(
        tmp_path / "data", create_columns, (20_000, 5000, 5000), numeric=("amount", "hour")
    )
    simulator = run_simulator(directory, 30, is_masked=True)
    score_test_rows(simulator, directory, "bank-1")
    assert "contradict a pattern" not in caplog.text
    _, scores = score_test_rows(simulator, directory, "bank-0")
    assert "contradict a pattern" in caplog.text
    is_night = read_test_column(directory, "hour") > 1.3
    assert scores[is_night].mean() > 5 * scores[~is_night].mean()
