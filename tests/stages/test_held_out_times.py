"""What a declared `time` lets the evaluation see: bursts of similar frauds, and drift."""

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fallowmere.data.formats.ages import SECONDS_PER_DAY
from fallowmere.data.row_keys import group_stopping_rows
from fallowmere.data.schema import load_schema
from fallowmere.models.fraud import bursts
from fallowmere.models.fraud.evaluation import HeldOutNoisyRows
from fallowmere.models.logistic import apply_sigmoid
from tests.support.frame_banks import write_banks
from tests.support.synthetic_banks import run_simulator, write_consortium

BURST_SIZE, COLUMN_COUNT = 12, 12
MAX_SECONDS = 200 * SECONDS_PER_DAY


def write_burst_banks(directory, time_name, deviation=0.05):
    rng = np.random.default_rng(0)
    write_consortium(directory, 0, [-6.5] * 3, (2500, 300, 20_000), COLUMN_COUNT)
    for path in sorted(directory.glob("*/train.parquet")):
        table = pq.read_table(path)
        table = table.take(np.repeat(np.arange(len(table)), BURST_SIZE))
        columns = {name: table[name].to_numpy() for name in table.column_names}
        for index in range(COLUMN_COUNT):
            columns[f"n{index}"] = columns[f"n{index}"] + rng.normal(0, deviation, len(table))
        starts = np.random.default_rng(1).uniform(0, MAX_SECONDS, len(table) // BURST_SIZE)
        columns["time"] = np.add.outer(starts, 20 * np.arange(BURST_SIZE)).ravel()
        pq.write_table(pa.table(columns), path)
    schema = msgspec.structs.replace(load_schema(directory / "schema.json"), time=time_name)
    (directory / "schema.json").write_bytes(msgspec.json.encode(schema))
    return directory


def measure_burst_precision(directory, round_count=150):
    return run_simulator(directory, round_count).evaluate().mean_average_precision


@pytest.fixture(scope="module")
def burst_directories(tmp_path_factory):
    """The same rows without and with a declared `time`."""
    return [write_burst_banks(tmp_path_factory.mktemp("bursts") / "data", name) for name in (None, "time")]


@pytest.fixture(scope="module")
def undetected_precisions(burst_directories):
    """The average precision after 5 rounds, at the end, and at the end with `time`, if each row counts."""
    plain, timed = burst_directories
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(bursts, "MAX_EVENT_SHARE", 0)
        return [measure_burst_precision(*run) for run in ((plain, 5), (plain, 150), (timed, 150))]


def test_frauds_in_bursts_of_similar_rows_are_not_memorized(burst_directories, undetected_precisions):
    early = max(undetected_precisions[0], measure_burst_precision(burst_directories[0], 5))
    for directory in burst_directories:
        assert measure_burst_precision(directory) > 0.9 * early


def test_undetected_bursts_are_memorized_less_with_a_declared_time(undetected_precisions):
    _, plain, timed = undetected_precisions
    assert timed > 1.05 * plain


def test_bursts_of_equal_rows_are_memorized_less_with_a_declared_time(tmp_path):
    """The detection is on, and does not find these bursts."""
    plain, timed = (
        measure_burst_precision(write_burst_banks(tmp_path / str(name), name, deviation=0))
        for name in (None, "time")
    )
    assert timed > 1.05 * plain


@pytest.mark.parametrize("column_count", [1, 2, 12])
def test_independent_rows_have_no_bursts(column_count):
    rng = np.random.default_rng(0)
    for row_count in (0, 100, 3000):
        values = rng.standard_normal((row_count, column_count))
        for rows in (values, values.round(1), values > 0, np.exp(3 * values), np.tile(values[:, :1], 5)):
            assert bursts.measure_event_share(rows.astype(np.float32), rows[:0], 0) == 1


@pytest.mark.parametrize("max_size", [4, 30])
def test_each_burst_counts_as_one_event(max_size):
    rng = np.random.default_rng(0)
    values = rng.standard_normal((200, 8)).repeat(rng.integers(1, max_size + 1, 200), axis=0)
    rows = rng.permutation(values + rng.normal(0, 0.05, values.shape))
    missed = values[::2] + rng.normal(0, 0.05, values[::2].shape)
    legitimate = np.vstack([missed, rng.standard_normal((20_000, 8))])
    assert bursts.measure_event_share(rows, legitimate, 1) == pytest.approx(200 / len(rows), rel=0.25)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/bursts-counted-as-frauds.md")
def test_burst_of_equal_rows_counts_as_one_event():
    rows = np.random.default_rng(0).standard_normal((200, 8)).repeat(BURST_SIZE, axis=0)
    assert bursts.measure_event_share(rows, rows[:0], 0) < 0.5


@pytest.mark.parametrize("row_count", [10_000, 100_000])
def test_list_prices_are_no_bursts(tmp_path, row_count):
    def create_columns(rng, table_name, row_count):
        prices, hours = rng.choice([5, 10, 20, 50, 100, 200], row_count), rng.integers(24, size=row_count)
        labels = rng.random(row_count) < apply_sigmoid(-6.5 + 0.7 * np.log(prices) + (hours < 5))
        return {"amount": prices * rng.normal(1, 0.01, row_count), "hour": hours, "label": labels}

    directory = write_banks(
        tmp_path / "data", create_columns, (row_count, 10, 10), numeric=("amount", "hour")
    )
    simulator = run_simulator(directory, 1)
    assert (
        bursts.estimate_event_share(simulator.clients["bank-0"].open_bank(simulator.get_model().scaling)) == 1
    )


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
