"""What a declared `time` lets the evaluation see: bursts of similar frauds, and drift."""

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fallowmere.data.formats.ages import SECONDS_PER_DAY
from fallowmere.data.row_keys import group_stopping_rows
from fallowmere.data.schema import load_schema
from fallowmere.models.fraud.evaluation import HeldOutNoisyRows
from fallowmere.models.logistic import apply_sigmoid
from tests.support.frame_banks import write_banks
from tests.support.synthetic_banks import run_simulator, write_consortium

BURST_SIZE, COLUMN_COUNT = 12, 12
MAX_SECONDS = 200 * SECONDS_PER_DAY


def write_burst_banks(directory, time_name):
    rng = np.random.default_rng(0)
    write_consortium(directory, 0, [-6.5] * 3, (2500, 300, 20_000), COLUMN_COUNT)
    for path in sorted(directory.glob("*/train.parquet")):
        table = pq.read_table(path)
        table = table.take(np.repeat(np.arange(len(table)), BURST_SIZE))
        columns = {name: table[name].to_numpy() for name in table.column_names}
        for index in range(COLUMN_COUNT):
            columns[f"n{index}"] = columns[f"n{index}"] + rng.normal(0, 0.05, len(table))
        starts = np.random.default_rng(1).uniform(0, MAX_SECONDS, len(table) // BURST_SIZE)
        columns["time"] = np.add.outer(starts, 20 * np.arange(BURST_SIZE)).ravel()
        pq.write_table(pa.table(columns), path)
    schema = msgspec.structs.replace(load_schema(directory / "schema.json"), time=time_name)
    (directory / "schema.json").write_bytes(msgspec.json.encode(schema))
    return directory


@pytest.fixture(scope="module")
def burst_precisions(tmp_path_factory):
    """The average precision after 5 rounds, at the end, and at the end with a declared `time`."""
    plain, timed = (
        write_burst_banks(tmp_path_factory.mktemp("bursts") / "data", name) for name in (None, "time")
    )
    return [
        run_simulator(*run).evaluate().mean_average_precision
        for run in ((plain, 5), (plain, 150), (timed, 150))
    ]


@pytest.mark.xfail(raises=AssertionError, reason="journal/evaluation-stage.md")
def test_frauds_in_bursts_of_similar_rows_are_not_memorized(burst_precisions):
    early, final, _ = burst_precisions
    assert final > 0.9 * early


def test_bursts_are_memorized_less_with_a_declared_time(burst_precisions):
    _, plain, timed = burst_precisions
    assert timed > 1.05 * plain


def test_hours_are_held_out_whole_unless_the_times_are_coarse():
    rng = np.random.default_rng(0)
    seconds, by_row = rng.uniform(0, MAX_SECONDS, 50_000), rng.random(50_000) < 0.08
    grouped = group_stopping_rows(by_row, seconds, len(seconds))
    assert grouped.mean() == pytest.approx(0.08, abs=0.01)
    assert not set(seconds[grouped] // 3600) & set(seconds[~grouped] // 3600)
    for coarse in (seconds // SECONDS_PER_DAY * SECONDS_PER_DAY, 0 * seconds + 61, np.nan * seconds):
        np.testing.assert_array_equal(group_stopping_rows(by_row, coarse, len(seconds)), by_row)


def test_growing_table_of_a_few_days_keeps_its_held_out_rows():
    seconds, by_row = 7.3 * np.arange(1, 80_000), np.random.default_rng(0).random(79_999) < 0.08
    grown = group_stopping_rows(by_row, seconds, len(seconds))
    for count in (12_000, 45_000):  # One day, and 3.8 days.
        np.testing.assert_array_equal(
            group_stopping_rows(by_row[:count], seconds[:count], count), grown[:count]
        )


def write_drifting_banks(directory, change_share, time_name):
    """Fraud follows the column `old`, and from `change_share` of the history on the column `new`."""

    def create_columns(rng, table_name, row_count):
        (old, new), shares = rng.standard_normal((2, row_count)), rng.random(row_count)
        labels = rng.random(row_count) < apply_sigmoid(-4 + 1.5 * np.where(shares < change_share, old, new))
        return {"old": old, "new": new, "time": shares * MAX_SECONDS, "label": labels}

    return write_banks(
        directory, create_columns, (30_000, 1000, 1000), numeric=("old", "new"), time=time_name
    )


@pytest.mark.parametrize(("time_name", "prefers_new_pattern"), [("time", True), (None, False)])
def test_losses_prefer_the_pattern_of_the_newest_third(tmp_path, time_name, prefers_new_pattern):
    simulators = [
        run_simulator(write_drifting_banks(tmp_path / str(share), share, time_name), 8, head="global")
        for share in (1, 0)
    ]
    directory = write_drifting_banks(tmp_path / "drifting", 2 / 3, time_name)
    drifting, losses = run_simulator(directory, 1, head="global"), []
    for simulator in simulators:
        model, learner = simulator.get_model(), simulator.learner
        problem = learner.model.create_problem(drifting.clients["bank-0"].open_bank(model.scaling))
        point, context = learner.algorithm.create_fit_inputs(model.parameters)
        rows = HeldOutNoisyRows(problem, context, np.random.default_rng(0))
        losses.append(rows.compute_losses(point, context).losses.sum())
    assert (losses[1] < losses[0]) == prefers_new_pattern
