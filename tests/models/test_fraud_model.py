"""The fraud model's sizes and guards, and what it learns on a small problem with known noise."""

from dataclasses import replace

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fallowmere.bilevel.problem import EFFECTS, EMBEDDING, ENCODER, HEAD, SCORED_BLOCKS, SOURCE_WEIGHTS
from fallowmere.data.reader import iterate_rows
from fallowmere.data.rows import concatenate_rows
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError
from fallowmere.models.fraud import create_fraud_model
from fallowmere.models.logistic import apply_sigmoid
from fallowmere.models.stratified import POSITIVE_SHARE
from fallowmere.training.quality import compute_bank_quality
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from tests.support.synthetic_banks import MASKED_AND_PLAIN, run_simulator

# By source: the share of the legitimate rows with a large second column that are labelled as fraud.
FALSE_POSITIVE_RATES = np.array([0.0, 0.15, 0.8])


def create_schema(numeric_count=2, categorical_count=1):
    return Schema(
        numeric=tuple(f"n{index}" for index in range(numeric_count)),
        categorical=tuple(f"c{index}" for index in range(categorical_count)),
        label="label",
        source="source",
        segment="c0",
    )


def write_banks(directory, banks, column_count, is_noisy, seed=0):
    """Fraud depends on the first column alone. `banks` has each bank's intercept and trusted row count."""
    rng = np.random.default_rng(seed)
    (directory / "schema.json").write_bytes(msgspec.json.encode(create_schema(column_count, 2)))
    for bank, (intercept, trusted_count) in banks.items():
        (directory / bank).mkdir()
        for name, count in (("train", 40_000), ("validation", trusted_count), ("test", 60_000)):
            values, sources = (
                rng.standard_normal((column_count, count), np.float32),
                rng.integers(3, size=count),
            )
            labels = rng.random(count) < apply_sigmoid(intercept + 2.5 * values[0])
            if is_noisy and name == "train":
                labels |= (values[1] > 1) & (rng.random(count) < FALSE_POSITIVE_RATES[sources])
            columns = {f"n{index}": column for index, column in enumerate(values)}
            columns |= {"c0": np.zeros(count, int), "c1": rng.integers(10_000, size=count)}
            pq.write_table(
                pa.table(columns | {"label": labels, "source": sources}), directory / bank / f"{name}.parquet"
            )


def train_consortium(directory, round_count, is_masked=False, **settings):
    cache_directory = directory.with_suffix(".cache")
    simulator = Simulator(TrainingSettings(**settings), directory, cache_directory, is_masked=is_masked)
    for _ in range(round_count):
        simulator.run_round(simulator.bank_ids)
    return simulator


def score_test_rows(simulator, directory, bank):
    model = simulator.get_model()
    batches = iterate_rows(
        directory / bank / "test.parquet", simulator.schema, model.scaling, with_label=True
    )
    rows = concatenate_rows(list(batches))
    return rows, simulator.learner.model.score(simulator.clients[bank].personalize_model(model, None), rows)


def compute_precision(rows, scores):
    return compute_bank_quality(rows.label > 0, scores).average_precision


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("fraud_model")
    banks = {"rare": (-7.5, 15_000), "typical": (-6, 2000), "frequent": (-5, 15_000), "untrusted": (-6, 1)}
    write_banks(directory, banks, 2, is_noisy=True)
    return directory


@pytest.fixture(scope="module", params=["global", "local"])
def simulator(request, directory):
    return train_consortium(directory, 25, head=request.param)


@pytest.fixture(scope="module", params=["global", "local"])
def converged_simulator(request, directory):
    return run_simulator(directory, head=request.param)


@pytest.fixture(scope="module")
def model():
    return create_fraud_model("small", create_schema(2, 2))


@pytest.fixture(scope="module")
def untrusted_bank(directory):
    simulator = train_consortium(directory, 1)
    return simulator.clients["untrusted"].open_bank(simulator.get_model().scaling)


@pytest.mark.parametrize("counts", [(0, 1), (12, 5), (400, 60)])
def test_full_model_has_the_required_size_for_any_schema(counts):
    sizes = create_fraud_model("full", create_schema(*counts)).block_sizes
    assert sizes[ENCODER] + sizes[EMBEDDING] + sizes[EFFECTS] == pytest.approx(5_000_000, abs=5)
    assert sizes[HEAD] == pytest.approx(200_000, abs=300)


def test_noisiest_source_gets_less_weight_than_the_clean_one(simulator):
    model = simulator.get_model()
    clean, noisiest = (model.parameters[SOURCE_WEIGHTS][model.scaling.get_source_rank(name)] for name in "02")
    assert clean > noisiest


def test_bank_without_trusted_frauds_ranks_almost_as_well_as_the_true_model(simulator, directory):
    rows, scores = score_test_rows(simulator, directory, "untrusted")
    baseline = train_consortium(directory, 25, algorithm="fedadam")
    unweighted = compute_precision(*score_test_rows(baseline, directory, "untrusted"))
    best = compute_precision(rows, rows.numeric[:, 0])
    assert best - compute_precision(rows, scores) < 0.3 * (best - unweighted)


@pytest.mark.parametrize("is_masked", MASKED_AND_PLAIN)
def test_small_consortium_with_irrelevant_columns_keeps_its_quality_in_a_long_run(tmp_path, is_masked):
    write_banks(tmp_path, dict.fromkeys(("first", "second", "third"), (-6, 1000)), 30, is_noisy=False)
    simulator = train_consortium(tmp_path, 80, is_masked=is_masked, head="global")
    rows, scores = score_test_rows(simulator, tmp_path, "first")
    assert compute_precision(rows, scores) > 0.9 * compute_precision(rows, rows.numeric[:, 0])


def assert_calibrated(simulator, directory, bank, tolerance=0.25):
    rows, scores = score_test_rows(simulator, directory, bank)
    # About 130 trusted frauds determine the rate to 9%. The noisy labels overstate it several times.
    assert scores.mean() == pytest.approx(rows.label.mean(), rel=tolerance)


@pytest.mark.parametrize("bank", ["rare", "frequent", "untrusted"])
def test_scores_of_the_converged_model_sum_to_the_number_of_frauds(converged_simulator, directory, bank):
    assert_calibrated(converged_simulator, directory, bank)


@pytest.mark.parametrize("bank", ["rare", "frequent", "untrusted"])
def test_calibrated_scores_sum_to_the_number_of_frauds(simulator, directory, bank):
    assert_calibrated(simulator, directory, bank)


def test_calibration_without_trusted_frauds_undoes_the_class_balancing(model, untrusted_bank):
    parameters, rows = model.initialize(np.random.default_rng(0)), untrusted_bank.train.read(40_000)
    parameters[HEAD] = model.shift_logits(parameters[HEAD], np.log(POSITIVE_SHARE / (1 - POSITIVE_SHARE)))
    scores = model.score(model.create_problem(untrusted_bank).calibrate(parameters), rows[:5])
    # The bank's one trusted row lowers the estimate a little.
    np.testing.assert_allclose(scores, rows.label.mean(), rtol=0.05)


def test_scores_do_not_depend_on_the_source(model, simulator, untrusted_bank):
    rows, parameters = untrusted_bank.train.read(100), simulator.get_model().parameters
    relabelled = replace(rows, source=rows.source + 1)
    np.testing.assert_array_equal(model.score(parameters, rows), model.score(parameters, relabelled))


@pytest.mark.parametrize("name", SCORED_BLOCKS)
def test_block_of_the_wrong_size_is_refused(model, untrusted_bank, name):
    parameters = model.initialize(np.random.default_rng(0))
    with pytest.raises(InputError, match=name):
        model.score(parameters | {name: parameters[name][:260]}, untrusted_bank.train.read(3))


def test_rows_of_another_schema_are_refused(untrusted_bank):
    model = create_fraud_model("small", create_schema(numeric_count=1))
    with pytest.raises(InputError, match=r"\(4, 2\).*\(2, 1\)"):
        model.score(model.initialize(np.random.default_rng(0)), untrusted_bank.train.read(3))
