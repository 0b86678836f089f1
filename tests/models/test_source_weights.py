"""The weights that the default algorithm learns for the sources of fraud labels."""

import numpy as np
import pyarrow.parquet as pq
import pytest

from fallowmere.bilevel.default import FallowmereOptions
from fallowmere.bilevel.default.objective import RoundContext
from fallowmere.bilevel.problem import NOISE, OFFSET_MEANS, SOURCE_WEIGHTS
from fallowmere.models.fraud.sampling import draw_training_rows
from fallowmere.serving.explain import explain_labels
from fallowmere.training.quality import compute_bank_quality
from tests.support.synthetic_banks import SOURCES, open_local_bank, run_simulator, write_consortium

# In each form, about 0%, 30% and 70% of the three sources' fraud labels are false.
FALSE_POSITIVE_RATES = {
    "uniform": lambda draw: np.array([0, 0.012, 0.065])[draw.sources],
    "by_column": lambda draw: (draw.values[1] > 1) * np.array([0, 0.075, 0.4])[draw.sources],
    "by_merchant": lambda draw: (draw.merchants < 20) * np.array([0, 0.12, 0.65])[draw.sources],
}


def compute_shared_rates(draw):
    """Return false-positive rates at which nine of ten fraud labels are false, in the same rows."""
    return (draw.values[1] > 1) * np.array([0, 0.15, 0.8])[draw.sources]


def train_consortium(directory, seed, form, trusted_count=3000, **settings):
    row_counts = (15_000, trusted_count, 1)
    write_consortium(directory, seed, [-6] * 3, row_counts, 2, FALSE_POSITIVE_RATES[form])
    return run_simulator(directory, 25, seed=seed, **settings)


def measure_applied_weights(simulator, fraud_rows=1300):
    """Return the weight of a fraud label of each of SOURCES in a round of the first bank, with mean 1."""
    model, options = simulator.get_model(), FallowmereOptions(fraud_rows=fraud_rows)
    logits, offset_means = model.parameters[SOURCE_WEIGHTS], model.parameters[OFFSET_MEANS]
    train = simulator.clients["bank-0"].open_bank(model.scaling).train
    context = RoundContext("local", 1, options, {}, logits, offset_means, 1.0, {})
    sample = draw_training_rows(train, context, np.random.default_rng(0))
    row_counts = {stratum.source: stratum.row_count for stratum in train.strata if stratum.label}
    shares = dict(zip(sample.sources.tolist(), np.exp(sample.log_masses), strict=True))
    ranks = [model.scaling.get_source_rank(name) for name in SOURCES]
    scale = train.positive_count / sum(shares.values())
    return np.array([scale * shares[rank] / row_counts[rank] for rank in ranks])


@pytest.mark.parametrize("form", FALSE_POSITIVE_RATES)
@pytest.mark.parametrize(("seed", "head"), [(0, "local"), (1, "global"), (2, "local")])
def test_weight_falls_with_the_share_of_false_labels(tmp_path, form, seed, head):
    clean, mixed, noisy = measure_applied_weights(train_consortium(tmp_path / "data", seed, form, head=head))
    assert noisy < mixed < clean
    assert noisy < clean / 2


@pytest.mark.parametrize("seed", range(5))
def test_errors_that_two_sources_share_are_not_learned_as_frauds(tmp_path, seed):
    directory = write_consortium(
        tmp_path / "data", seed, [-6] * 3, (150_000, 2000, 30_000), 2, compute_shared_rates
    )
    quality = run_simulator(directory, 30, head="global", seed=seed).evaluate(["bank-0"])
    table = pq.read_table(directory / "bank-0" / "test.parquet")
    best = compute_bank_quality(table["label"].to_numpy(), table["n0"].to_numpy())
    assert quality.mean_average_precision > 0.95 * best.average_precision


def test_false_positive_logits_are_penalized_only_for_a_preferred_source(tmp_path, monkeypatch):
    simulator = train_consortium(tmp_path / "data", 0, "by_column")
    model, architecture = simulator.get_model(), simulator.learner.model
    blocks, shapes = model.parameters, architecture.structure.matrices
    point = {name: blocks[name][: sum(map(np.prod, shapes[name]))] for name in shapes.keys() & blocks.keys()}
    problem = architecture.create_problem(simulator.clients["bank-0"].open_bank(model.scaling))
    context = RoundContext(
        "local", 1, FallowmereOptions(), blocks, blocks[SOURCE_WEIGHTS], blocks[OFFSET_MEANS], 200.0, {}
    )
    objective = problem.create_objective(point, context, np.random.default_rng(0))
    penalized = objective.compute_directions(point, 0).dense[NOISE]
    monkeypatch.setattr("fallowmere.models.fraud.source_weights.FALSE_POSITIVE_PENALTY", 0)
    gradient = penalized - objective.compute_directions(point, 0).dense[NOISE]
    slopes = (gradient * point[NOISE]).reshape(len(context.weighting), -1).sum(axis=1)
    clean, _, noisy = (slopes[model.scaling.get_source_rank(name)] for name in SOURCES)
    assert clean > noisy == 0


def test_horizon_shrinks_when_most_fraud_labels_lose_their_weight(tmp_path):
    directory = write_consortium(tmp_path / "data", 0, [-6] * 3, (15_000, 3000, 1), 2, compute_shared_rates)
    simulator = run_simulator(directory, 1)
    simulator.server.round_count = 100  # The 25 rounds then all train, also past the horizon.
    horizons = [simulator.run_round(simulator.bank_ids)["horizon"] for _ in range(25)]
    assert horizons[-1] < 0.99 * horizons[0]


def test_weights_stay_equal_without_trusted_rows(tmp_path):
    simulator = train_consortium(tmp_path / "data", 0, "by_column", trusted_count=1)
    np.testing.assert_allclose(measure_applied_weights(simulator), 1, atol=1e-3)


def test_explain_reports_the_weights_of_a_bank_that_draws_part_of_its_fraud_labels(tmp_path):
    simulator = train_consortium(tmp_path / "data", 0, "by_column", options={"fraud_rows": 200})
    entries = explain_labels(simulator.get_model(), open_local_bank(tmp_path / "data"), 1).sources
    weights = {entry.source: entry.weight for entry in entries if entry.label}
    expected = measure_applied_weights(simulator, fraud_rows=200)
    np.testing.assert_allclose([weights[name] for name in SOURCES], expected, rtol=0.01)
