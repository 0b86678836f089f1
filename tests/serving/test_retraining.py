"""Warm starts on tables that have grown, moved, or gained fraudulent merchants."""

import shutil

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fallowmere.bilevel.default.row_sketch import create_empty_sketch, measure_novelty
from fallowmere.bilevel.problem import ENCODER, ROW_SKETCH
from fallowmere.data.reader import iterate_rows
from fallowmere.generator import GeneratorSettings, generate_data
from fallowmere.privacy.keys import CategoryKey
from fallowmere.protocol.settings import is_final_round
from fallowmere.stages.row_sketch import compute_row_sketch
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator

NEW_MERCHANTS = ("new-0", "new-1", "new-2")


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    path = tmp_path_factory.mktemp("retraining") / "data"
    generate_data(path, GeneratorSettings(bank_count=8, seed=112, test_frauds=100), 1)
    return path


def copy_tables(directory, name, change_table):
    """Return a copy of the consortium in which `change_table` has replaced each training table."""
    copy = shutil.copytree(directory, directory.with_name(name))
    for path in sorted(copy.glob("*/train.parquet")):
        pq.write_table(change_table(pq.read_table(path)), path)
    return copy


def create_simulator(directory, parent=None, **arguments):
    blob = parent and parent.server.export_model(parent.state)
    return Simulator(TrainingSettings(), directory, directory.with_suffix(".cache"), parent=blob, **arguments)


def finish_run(simulator):
    """Return whether the run has restarted."""
    is_restarted = False
    while not is_final_round(simulator.server.round_count, simulator.round, simulator.result.metrics):
        is_restarted |= "restarted" in simulator.run_round(simulator.bank_ids)
    return is_restarted


@pytest.fixture(scope="module")
def cold(directory):
    finish_run(simulator := create_simulator(directory))
    return simulator


def test_warm_start_on_four_times_the_rows_is_as_good_as_a_cold_start(directory, cold):
    finish_run(
        parent := create_simulator(copy_tables(directory, "early", lambda table: table[: len(table) // 4]))
    )
    warm = create_simulator(directory, parent)
    assert finish_run(warm)
    assert warm.evaluate().mean_average_precision > 0.96 * cold.evaluate().mean_average_precision


def test_warm_start_on_the_same_rows_keeps_the_network_and_ends_early(directory, cold):
    warm = create_simulator(directory, cold)
    assert not finish_run(warm)
    assert warm.round < 0.6 * cold.round
    for name in (ENCODER, ROW_SKETCH):
        np.testing.assert_allclose(
            warm.get_model().parameters[name], cold.get_model().parameters[name], rtol=1e-5
        )


def create_merchant_frauds(table, row_count):
    """Return frauds that only their merchant tells from legitimate rows."""
    rows = table.filter(table["is_fraud"].to_numpy() == 0)[:row_count].to_pandas()
    rows = rows.assign(is_fraud=1, merchant_id=np.resize(NEW_MERCHANTS, row_count), label_source="chargeback")
    return pa.Table.from_pandas(rows[table.column_names]).cast(table.schema)


def measure_merchant_recall(simulator, directory, bank_id):
    """Return the recall at 1% false positives."""
    model, test_path, path = (
        simulator.get_model(),
        directory / bank_id / "test.parquet",
        directory / "new.parquet",
    )
    pq.write_table(create_merchant_frauds(pq.read_table(test_path), 300), path)
    parameters = simulator.clients[bank_id].personalize_model(model, None)

    def score_table(path, label):
        batches = iterate_rows(path, simulator.schema, model.scaling, with_label=True)
        return np.hstack(
            [simulator.learner.model.score(parameters, rows)[rows.label == label] for rows in batches]
        )

    return (score_table(path, 1) > np.quantile(score_table(test_path, 0), 0.99)).mean()


@pytest.mark.parametrize("min_new_share", [None, 0.5], ids=["restarted", "frozen"])
def test_new_fraudulent_merchants_are_learned_in_one_retraining(directory, cold, monkeypatch, min_new_share):
    if min_new_share:  # At banks of real size, 30 frauds are too small a share for a restart.
        monkeypatch.setattr("fallowmere.bilevel.default.restart.MIN_NEW_SHARES", (min_new_share,) * 2)
    later = copy_tables(
        directory,
        f"later-{min_new_share}",
        lambda table: pa.concat_tables([table, create_merchant_frauds(table, 30)]),
    )
    warm = create_simulator(later, cold)
    assert finish_run(warm) == (min_new_share is None)
    assert np.mean([measure_merchant_recall(warm, later, bank_id) for bank_id in warm.bank_ids]) > 0.8
    assert warm.evaluate().mean_average_precision > 0.97 * cold.evaluate().mean_average_precision


def test_run_without_the_rounds_for_a_restart_continues_from_its_parent(directory, cold):
    moved = copy_tables(directory, "moved", lambda table: table[len(table) // 2 :])
    warm = create_simulator(moved, cold, round_count=6)
    assert not finish_run(warm)
    assert warm.evaluate().mean_average_precision > 0.95 * cold.evaluate().mean_average_precision


@pytest.mark.parametrize("is_masked", [False, True])
def test_each_bank_enters_the_sketch_once(directory, cold, is_masked):
    simulator = create_simulator(directory, is_masked=is_masked)
    for cohort in (slice(None), slice(5), slice(2, None), slice(None)):
        simulator.run_round(simulator.bank_ids[cohort])
    expected = cold.get_model().parameters[ROW_SKETCH]
    np.testing.assert_allclose(simulator.state.get_arrays()[ROW_SKETCH], expected, atol=0.005)


@pytest.mark.parametrize(
    ("name", "change_table", "expected_overlap"),
    [
        ("reversed", lambda table: table[::-1], 1),
        ("halved", lambda table: table[::2], 0.5**0.5),
        (
            "rescaled",
            lambda table: table.drop_columns("amount").append_column(
                "amount", [table["amount"].to_numpy() + 1]
            ),
            0,
        ),
    ],
)
def test_sketch_measures_the_shared_fraud_labels(
    directory, cold, monkeypatch, name, change_table, expected_overlap
):
    monkeypatch.setattr("fallowmere.stages.row_sketch.MIN_UNSALTED_COUNT", 0)

    def sum_sketches(simulator, key):
        caches = (
            client.open_bank(cold.get_model().scaling).train.cache for client in simulator.clients.values()
        )
        return sum((compute_row_sketch(cache, key) for cache in caches), create_empty_sketch())

    changed = create_simulator(copy_tables(directory, name, change_table))
    parent_sketch = sum_sketches(cold, cold.category_key)
    overlap = measure_novelty(sum_sketches(changed, cold.category_key), parent_sketch).overlap
    assert expected_overlap <= overlap <= expected_overlap + 0.35 * (1 - expected_overlap)
    assert measure_novelty(sum_sketches(changed, CategoryKey.from_seed(1)), parent_sketch).overlap < 0.35


def test_key_does_not_reveal_the_fraud_labels_of_a_small_bank(directory, cold):
    def keep_frauds(frauds):
        def change_table(table):
            is_fraud = table["is_fraud"].to_numpy() > 0
            return pa.concat_tables([table.filter(is_fraud)[frauds], table.filter(~is_fraud)[:100]])

        simulator = create_simulator(copy_tables(directory, f"frauds-{frauds.stop}", change_table))
        caches = (
            client.open_bank(cold.get_model().scaling).train.cache for client in simulator.clients.values()
        )
        return np.array([compute_row_sketch(cache, cold.category_key)[:-1] for cache in caches])

    # Without a secret, one known fraud among 16 would have a cosine of 0.25 with the bank's sketch.
    cosines = np.sum(keep_frauds(slice(1)) * keep_frauds(slice(16)), axis=1)
    assert np.median(cosines) < 0.1
