"""The fraud model's sizes and guards, and what it learns on a small problem with known noise."""

from dataclasses import dataclass, replace

import numpy as np
import pytest
from threadpoolctl import threadpool_limits

from fallowmere.bilevel.default import Fallowmere, FallowmereOptions
from fallowmere.bilevel.problem import EMBEDDING, ENCODER, HEAD, OFFSETS, SCORED_BLOCKS
from fallowmere.data.rows import Rows
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError
from fallowmere.models.fraud import create_fraud_model
from fallowmere.models.stratified import POSITIVE_SHARE, apply_sigmoid
from fallowmere.training.quality import compute_bank_quality
from tests.support.federation import Federation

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


def draw_rows(rng, count, intercept=-6.0, is_noisy=False):
    """Fraud depends on the first column alone."""
    numeric = np.pad(rng.standard_normal((count, 2), np.float32), ((0, 0), (0, 2)))
    source, zeros = rng.integers(3, size=count), np.zeros(count, np.int64)
    label = rng.random(count) < apply_sigmoid(intercept + 2.5 * numeric[:, 0])
    if is_noisy:
        label |= (numeric[:, 1] > 1) & (rng.random(count) < FALSE_POSITIVE_RATES[source])
    return Rows(numeric, zeros[:, None].astype(np.uint32), zeros, source, label.astype(np.float32))


class MemoryTable:
    """The interface of `StratifiedRows`, in memory."""

    def __init__(self, rows):
        self.rows, self.classes = rows, [np.flatnonzero(rows.label == label) for label in (1, 0)]
        self.positive_count, self.negative_count = map(len, self.classes)

    def sample(self, rng, *counts):
        chosen = [
            rng.choice(ids, count * bool(len(ids))) for ids, count in zip(self.classes, counts, strict=True)
        ]
        return self.rows[np.concatenate(chosen)]

    def read(self, max_row_count):
        return self.rows[:max_row_count]


@dataclass(frozen=True)
class MemoryBank:
    train: MemoryTable
    trusted: MemoryTable
    held_out: MemoryTable


def create_bank(rng, intercept=-6.0, trusted_count=2000):
    tables = [draw_rows(rng, 20_000, intercept, is_noisy=True)]
    tables += [draw_rows(rng, count, intercept) for count in (trusted_count, trusted_count // 10)]
    return MemoryBank(*map(MemoryTable, tables))


@pytest.fixture(scope="module", autouse=True)
def limit_blas_threads():
    """On busy cores, several BLAS threads make these small products many times slower."""
    with threadpool_limits(1):
        yield


@pytest.fixture(scope="module")
def model():
    return create_fraud_model("small", create_schema())


def train(model, head, **options):
    """Train three banks with trusted rows and a fourth without any."""
    rng = np.random.default_rng(0)
    problems = [
        model.create_problem(create_bank(rng, trusted_count=count)) for count in (2000, 2000, 2000, 0)
    ]
    algorithm = Fallowmere(head, 20, FallowmereOptions(**options), model.encoder_shapes)
    federation = Federation(algorithm, problems, model.initialize(rng))
    federation.run_rounds(25)
    return federation


@pytest.fixture(scope="module", params=["global", "local"])
def federation(request, model):
    return train(model, request.param)


@pytest.mark.parametrize("counts", [(0, 1), (12, 5), (400, 60)])
def test_full_model_has_the_required_size_for_any_schema(counts):
    sizes = create_fraud_model("full", create_schema(*counts)).block_sizes
    assert sizes[ENCODER] + sizes[EMBEDDING] == pytest.approx(5_000_000, abs=4)
    assert sizes[HEAD] == pytest.approx(200_000, abs=300)


def test_weights_rank_the_sources_by_their_noise(model, federation):
    rows = federation.problems[0].bank.train.sample(np.random.default_rng(0), 2000, 0)
    parameters = federation.algorithm.get_model(federation.state) | federation.private_states[0]
    weights = model.compute_weights(parameters, rows)
    clean, noisy, noisiest = (weights[rows.source == source].mean() for source in range(3))
    assert clean > noisy > noisiest
    assert clean > 2 * noisiest


def test_bank_without_trusted_rows_ranks_almost_as_well_as_the_true_model(model, federation):
    rows = draw_rows(np.random.default_rng(1), 50_000)
    plain = train(model, "global", weighting_step=0.0, offsets_step=0.0, hypergradient_coefficient=0.0)
    learned, unweighted, best = (
        compute_bank_quality(rows.label > 0, scores).average_precision
        for scores in (
            *(model.score(run.personalize(3), rows) for run in (federation, plain)),
            rows.numeric[:, 0],
        )
    )
    assert best - learned < 0.3 * (best - unweighted)


def test_source_offsets_grow_less_with_their_decay(model):
    decaying, constant = train(model, "global"), train(model, "global", offsets_retention=1.0)
    decaying_norm, constant_norm = (
        np.linalg.norm(run.private_states[0][OFFSETS]) for run in (decaying, constant)
    )
    assert decaying_norm < constant_norm / 2


def add_irrelevant_columns(rng, rows, column_count):
    """Return `rows` with `column_count` more numeric columns, and a category that rarely repeats."""
    values = np.hstack([rows.numeric[:, :2], rng.standard_normal((len(rows), column_count), np.float32)])
    categorical = rng.integers(10_000, size=(len(rows), 1), dtype=np.uint32)
    return replace(rows, numeric=np.hstack([values, np.zeros_like(values)]), categorical=categorical)


def test_small_consortium_with_irrelevant_columns_keeps_its_quality_in_a_long_run():
    rng, model = np.random.default_rng(0), create_fraud_model("small", create_schema(numeric_count=30))

    def create_table(row_count):
        return MemoryTable(add_irrelevant_columns(rng, draw_rows(rng, row_count), 28))

    problems = [model.create_problem(MemoryBank(*map(create_table, (40_000, 1000, 100)))) for _ in range(3)]
    rows = create_table(50_000).rows

    def measure_precision(**options):
        algorithm = Fallowmere("global", 20, FallowmereOptions(**options), model.encoder_shapes)
        federation = Federation(algorithm, problems, model.initialize(np.random.default_rng(1)))
        federation.run_rounds(80)
        scores = model.score(federation.personalize(0), rows)
        return compute_bank_quality(rows.label > 0, scores).average_precision

    best = compute_bank_quality(rows.label > 0, rows.numeric[:, 0]).average_precision
    assert measure_precision() > 0.9 * best
    assert measure_precision(input_penalty=0.0, embedding_penalty=0.0) < 0.8 * best


@pytest.mark.parametrize("intercept", [-7.5, -5.0])
def test_calibrated_scores_sum_to_the_number_of_frauds(model, federation, intercept):
    rng = np.random.default_rng(2)
    problem = model.create_problem(create_bank(rng, intercept, trusted_count=15_000))
    rows = draw_rows(rng, 100_000, intercept)
    scores = model.score(problem.calibrate(federation.personalize(0)), rows)
    # About 130 trusted frauds determine the rate to 9%. The noisy labels overstate it several times.
    assert scores.mean() == pytest.approx(rows.label.mean(), rel=0.25)


def test_bank_without_trusted_rows_is_calibrated_by_those_of_the_others(model, federation):
    problem, rows = federation.problems[3], draw_rows(np.random.default_rng(2), 100_000)
    scores = model.score(problem.calibrate(federation.personalize(3)), rows)
    assert problem.bank.train.rows.label.mean() > 2 * rows.label.mean()
    assert scores.mean() == pytest.approx(rows.label.mean(), rel=0.25)


def test_calibration_without_trusted_rows_undoes_the_class_balancing(model):
    bank = create_bank(np.random.default_rng(0), trusted_count=0)
    parameters = model.initialize(np.random.default_rng(0))
    parameters[HEAD] = model.shift_logits(parameters[HEAD], np.log(POSITIVE_SHARE / (1 - POSITIVE_SHARE)))
    scores = model.score(model.create_problem(bank).calibrate(parameters), bank.train.rows[:5])
    np.testing.assert_allclose(scores, bank.train.rows.label.mean(), rtol=0.01)


def test_scores_do_not_depend_on_the_source(model, federation):
    rows, parameters = draw_rows(np.random.default_rng(0), 100), federation.personalize(0)
    relabelled = replace(rows, source=rows.source + 1)
    np.testing.assert_array_equal(model.score(parameters, rows), model.score(parameters, relabelled))


@pytest.mark.parametrize("name", SCORED_BLOCKS)
def test_block_of_the_wrong_size_is_refused(model, name):
    rng = np.random.default_rng(0)
    parameters = model.initialize(rng)
    with pytest.raises(InputError, match=name):
        model.score(parameters | {name: parameters[name][:260]}, draw_rows(rng, 3))


def test_rows_of_another_schema_are_refused():
    model, rng = create_fraud_model("small", create_schema(numeric_count=1)), np.random.default_rng(0)
    with pytest.raises(InputError, match=r"\(4, 1\).*\(2, 1\)"):
        model.score(model.initialize(rng), draw_rows(rng, 3))
