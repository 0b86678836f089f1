"""The label-noise likelihood and the directions that the default algorithm derives from it."""

from dataclasses import replace

import numpy as np
import pytest

from fallowmere.bilevel.default import FallowmereOptions
from fallowmere.bilevel.default.objective import RoundContext
from fallowmere.bilevel.problem import CORRECTION, ENCODER, HEAD, NOISE, OFFSET_MEANS, SOURCE_WEIGHTS
from fallowmere.generator import GeneratorSettings, generate_data
from fallowmere.generator.settings import REGIMES
from fallowmere.models.fraud.encoded_rows import EncodedRows
from fallowmere.models.fraud.fit import create_inner_problem
from fallowmere.models.fraud.inner import InnerProblem
from fallowmere.models.fraud.likelihood import Likelihood, Observations, RowAssignment
from fallowmere.models.fraud.sampling import draw_training_rows, draw_validation_rows
from fallowmere.models.kernels.target import Target, detect_target
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from tests.support.synthetic_banks import run_simulator, write_consortium

SOURCE_COUNT, ROW_COUNT, FEATURE_COUNT = 2, 50, 3


def create_problem(outcomes, weights):
    rng = np.random.default_rng(0)
    indicators = (np.arange(1 + SOURCE_COUNT)[:, None] == outcomes).astype(np.float32)
    observations = Observations(
        indicators, weights, rng.standard_normal((SOURCE_COUNT, ROW_COUNT), np.float32)
    )
    logits, *features = rng.standard_normal((1 + FEATURE_COUNT, ROW_COUNT), np.float32)
    return InnerProblem(observations, logits, np.array(features))


@pytest.fixture
def parameters():
    return np.random.default_rng(1).standard_normal(FEATURE_COUNT + 2 * SOURCE_COUNT + 1, np.float32)


@pytest.mark.parametrize("has_source_model", [False, True])
def test_gradient_of_the_likelihood_matches_finite_differences(parameters, has_source_model):
    problem = create_problem(np.arange(ROW_COUNT) % 3, np.linspace(0.5, 2, ROW_COUNT, dtype=np.float32))
    if has_source_model:
        log_ratios = np.random.default_rng(2).standard_normal((SOURCE_COUNT, ROW_COUNT), np.float32)
        assignment = RowAssignment(log_ratios, np.float32([1, -1]))
        observations = replace(problem.observations, assignment=assignment)
        problem = replace(problem, observations=observations)
    expected = [
        (
            problem.evaluate(parameters + step).compute_loss()
            - problem.evaluate(parameters - step).compute_loss()
        )
        / 0.02
        for step in 0.01 * np.eye(len(parameters), dtype=np.float32)
    ]
    np.testing.assert_allclose(
        problem.evaluate(parameters).compute_gradient(problem.features), expected, atol=5e-3
    )


def test_information_is_the_expected_outer_product_of_the_gradient(parameters):
    first_row, expected = np.eye(ROW_COUNT, dtype=np.float32)[0], 0
    for outcome in range(1 + SOURCE_COUNT):
        problem = create_problem(np.full(ROW_COUNT, outcome), first_row)
        likelihood = problem.evaluate(parameters)
        gradient = likelihood.compute_gradient(problem.features)
        expected += np.exp(-likelihood.compute_loss()) * np.outer(gradient, gradient)
    np.testing.assert_allclose(likelihood.compute_information(problem.features), expected, atol=1e-5)


def test_false_positives_do_not_explain_an_extreme_fraud():
    observations = Observations(np.float32([[0], [1]]), np.float32([1]), np.float32([[300]]))
    likelihood = Likelihood(observations, np.float32([200]), np.zeros(3, np.float32))
    assert (likelihood.fraud_probabilities[0], likelihood.logit_gradient[0]) == pytest.approx(
        (1, 0), abs=1e-6
    )


@pytest.fixture(scope="module")
def simulator(tmp_path_factory):
    directory = tmp_path_factory.mktemp("objective")
    generate_data(
        directory / "data", GeneratorSettings(bank_count=5, regime="misconfigured", test_frauds=1), 1
    )
    simulator = Simulator(TrainingSettings(), directory / "data", directory / "cache")
    for _ in range(6):
        simulator.run_round(simulator.bank_ids)
    return simulator


def open_problem(simulator, bank_id):
    return simulator.learner.model.create_problem(
        simulator.clients[bank_id].open_bank(simulator.get_model().scaling)
    )


def create_context(model):
    options = FallowmereOptions(trusted_weight=0)
    return RoundContext("local", 1, options, model, model[SOURCE_WEIGHTS], model[OFFSET_MEANS], 1.0, {})


def test_encoder_direction_is_the_gradient_under_the_private_head(simulator):
    model, structure = simulator.get_model().parameters, simulator.learner.model.structure
    sizes = {name: sum(map(np.prod, structure.matrices[name])) for name in (ENCODER, HEAD, NOISE, CORRECTION)}
    point = {name: model[name][:size] for name, size in sizes.items()}
    problem = open_problem(simulator, simulator.bank_ids[0])
    objective = problem.create_objective(point, create_context(model), np.random.default_rng(0))
    sample, rows = objective._noisy, slice(len(objective._noisy.rows))

    encoded = EncodedRows(problem.network, sample.rows, model, is_exact=True)

    def compute_loss(change):
        outputs = encoded.run_forward(point | {ENCODER: point[ENCODER] + change}, rows)
        outputs.features[:-1] -= np.average(outputs.features[:-1], axis=1, weights=sample.weights)[:, None]
        logits = outputs.logits - np.average(outputs.logits, weights=sample.weights)
        inner = create_inner_problem(sample, [rows], logits, outputs.features, point)
        return inner.evaluate(objective.private[HEAD]).compute_loss() / np.sqrt(objective.example_count)

    direction = objective.compute_directions(point, 0).dense[ENCODER]
    norm = np.linalg.norm(direction)
    change = 0.01 * direction / norm
    assert (compute_loss(change) - compute_loss(-change)) / 0.02 == pytest.approx(norm, rel=0.02)


def test_no_round_trains_on_a_validation_row(simulator):
    train = open_problem(simulator, simulator.bank_ids[0]).bank.train
    context = create_context(simulator.get_model().parameters)
    training, validation = (
        {row.tobytes() for row in sample.rows.numeric}
        for sample in (
            draw_training_rows(train, context, np.random.default_rng(0)),
            draw_validation_rows(train),
        )
    )
    assert min(len(training), len(validation)) > 50
    assert not training & validation


def test_only_the_bank_with_a_wrong_label_column_withholds_its_direction(simulator):
    view, rng = simulator.get_view().arrays, np.random.default_rng(0)
    for index, bank_id in enumerate(simulator.bank_ids):
        upload, _ = simulator.learner.algorithm.update_client(view, {}, open_problem(simulator, bank_id), rng)
        is_withheld = np.linalg.norm(upload["direction/0"]) < 1e-3 * view["norms"][0]
        assert is_withheld == REGIMES["misconfigured"].is_misconfigured(index)


def test_an_only_segment_has_no_correction_whose_norm_could_skip_a_round(tmp_path):
    simulator = run_simulator(write_consortium(tmp_path / "data", 0, [-4] * 3, (3000, 500, 1)), 2)
    correction = simulator.get_model().parameters[CORRECTION]
    features, segments = np.split(correction, [simulator.learner.model.network.head_width - 1])
    assert features.any()
    assert not segments.any()


def test_a_likelihood_refuses_arrays_of_other_shapes():
    observations = create_problem(np.zeros(ROW_COUNT), np.ones(ROW_COUNT, np.float32)).observations
    with pytest.raises(ValueError, match="fraud_logits has the shape"):
        Likelihood(observations, np.zeros(3, np.float32), np.zeros(2 * SOURCE_COUNT + 1, np.float32))


@pytest.mark.parametrize(
    "target", [detect_target(is_exact=True), Target("generic", "", 8)], ids=["host", "generic"]
)
@pytest.mark.parametrize("scale", [1, 30])
def test_likelihood_matches_its_table_of_probabilities(monkeypatch, scale, target):
    monkeypatch.setattr("fallowmere.models.fraud.likelihood.detect_target", lambda is_exact: target)
    rng, count, row_count = np.random.default_rng(0), 4, 5003
    indicators = (np.arange(count)[:, None] == rng.integers(count, size=row_count)).astype(np.float32)
    weights, delays = rng.random(row_count, np.float32), rng.standard_normal((count, row_count), np.float32)
    logits, *false_positives = scale * rng.standard_normal((count, row_count), np.float32)
    intercepts = rng.standard_normal(2 * count - 1, np.float32)
    observations = Observations(indicators, weights, np.array(false_positives), delay_offsets=delays)
    likelihood = Likelihood(observations, logits, intercepts)

    fraud = intercepts[:count, None].astype(np.float64) + logits + delays
    legitimate = np.zeros_like(fraud)
    legitimate[1:] = intercepts[count:, None] + np.minimum(false_positives, 5) + delays[1:]
    joint = np.exp([fraud, legitimate])
    joint /= joint.sum(axis=(0, 1))
    posteriors, prior = joint[0] / joint.sum(axis=0), joint[0].sum(axis=0)
    observed = (posteriors * indicators).sum(axis=0)
    curvatures = weights * (joint.sum(axis=0) * (posteriors - prior) ** 2).sum(axis=0)
    gradient = weights * (joint[1] - indicators * (1 - observed))[1:] * (np.array(false_positives) < 5)
    np.testing.assert_allclose(likelihood.fraud_probabilities, observed, atol=2e-5)
    np.testing.assert_allclose(likelihood.logit_gradient, weights * (prior - observed), atol=2e-5)
    np.testing.assert_allclose(likelihood.logit_curvatures, curvatures, atol=2e-5)
    np.testing.assert_allclose(likelihood.false_positive_gradient, gradient, atol=2e-5)
    information = likelihood.compute_information(np.ones((1, row_count), np.float32))
    assert information[0, 0] == pytest.approx(curvatures.sum(), rel=1e-4)


def test_information_of_many_rows_is_close_to_the_exact_one(monkeypatch):
    rng, row_count = np.random.default_rng(0), 40_000
    features = np.vstack([rng.standard_normal((5, row_count), np.float32), np.ones(row_count, np.float32)])
    indicators = (np.arange(3)[:, None] == rng.choice(3, row_count, p=[0.9, 0.05, 0.05])).astype(np.float32)
    observations = Observations(indicators, rng.random(row_count, np.float32), features[1:3] - 2)
    likelihood = Likelihood(observations, 2 * features[0] - 4, np.zeros(5, np.float32))
    estimate = likelihood.compute_information(features)
    monkeypatch.setattr("fallowmere.models.fraud.likelihood.MAX_INFORMATION_ROWS", row_count)
    exact = likelihood.compute_information(features)
    assert not np.array_equal(estimate, exact)
    # A prior fixes the direction in which the bias offsets the intercepts.
    prior = np.eye(len(exact))
    ratios = np.linalg.eigvals(np.linalg.solve(exact + prior, estimate + prior)).real
    assert 0.85 < ratios.min() < ratios.max() < 1.15
