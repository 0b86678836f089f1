"""The loss by which the default algorithm selects the model that it delivers."""

from unittest.mock import Mock

import msgspec
import numpy as np
import pytest
from threadpoolctl import threadpool_limits

from fallowmere.bilevel.default import FallowmereOptions
from fallowmere.bilevel.default.gradient_objective import GradientSource
from fallowmere.bilevel.default.objective import RoundContext
from fallowmere.bilevel.problem import EFFECTS, EMBEDDING, OFFSETS, WEIGHTING
from fallowmere.data.schema import load_schema
from fallowmere.models.fraud.likelihood import Likelihood, Observations
from fallowmere.models.logistic import apply_sigmoid
from fallowmere.models.stratified import StratifiedProblem
from tests.support.synthetic_banks import MERCHANT_COUNT, run_simulator, write_consortium


def test_tempered_loss_rises_with_a_worse_ranking_but_not_with_overconfidence():
    rng = np.random.default_rng(0)
    logits, noise = 2 * rng.standard_normal((2, 5000), np.float32)
    labels = rng.random(5000) < apply_sigmoid(logits)
    observations = Observations(np.float32([~labels, labels]), np.ones_like(logits), 0 * logits[None])
    exact, overconfident, worse = (
        Likelihood(observations, values, np.float32([-20, 0, -20])).compute_tempered_loss(np.float32([0, 0]))
        for values in (logits, 2.5 * logits, logits + noise)
    )
    assert overconfident == pytest.approx(exact, rel=0.01)
    assert worse > 1.1 * exact


@pytest.mark.parametrize(("seed", "head"), [(0, "local"), (1, "global"), (2, "local")])
@threadpool_limits.wrap(limits=1)
def test_run_with_many_irrelevant_columns_does_not_keep_an_early_model(tmp_path, seed, head):
    directory = write_consortium(tmp_path / "data", seed, [-9] * 3, (20_000, 500, 1), 600, lambda draw: 0.008)
    simulator = run_simulator(directory, 1, head=head, seed=seed)
    for round_index in range(14):
        simulator.run_round(simulator.bank_ids)
        assert simulator.state.get_arrays()["stopping/best_round"] == round_index


def test_round_without_a_measured_change_has_no_validation_loss(tmp_path):
    simulator = run_simulator(write_consortium(tmp_path / "data", 0, [-5] * 2, (3000, 500, 1)), 1)
    cohorts = [["bank-0"], ["bank-1"], ["bank-1"], ["bank-0"]]
    assert ["validation_loss" in simulator.run_round(cohort) for cohort in cohorts] == [
        False,
        False,
        True,
        False,
    ]


def test_every_value_of_the_only_feature_is_trained(tmp_path):
    directory = write_consortium(tmp_path / "data", 0, [-3] * 2, (20_000, 1, 1))
    schema = load_schema(directory / "schema.json")
    (directory / "schema.json").write_bytes(msgspec.json.encode(msgspec.structs.replace(schema, numeric=())))
    effects = run_simulator(directory, 4).get_model().parameters[EFFECTS]
    assert np.count_nonzero(effects) >= MERCHANT_COUNT


def test_custom_model_stops_on_rows_that_are_neither_fitted_nor_evaluated(tmp_path):
    simulator = run_simulator(write_consortium(tmp_path / "data", 0, [-3], (2000, 1000, 1)), 1)
    model, classifier = simulator.get_model(), Mock(wraps=simulator.learner.model)
    bank, point = (
        simulator.clients["bank-0"].open_bank(model.scaling),
        classifier.initialize(np.random.default_rng(0)),
    )
    tables = {EMBEDDING: point[EMBEDDING]}
    context = RoundContext(
        "global", 50, FallowmereOptions(), tables, point[WEIGHTING], point[OFFSETS], 1.0, {}
    )
    source = GradientSource(StratifiedProblem(classifier, bank))
    source.create_objective(point, context, np.random.default_rng(0)).compute_validation_loss(point)
    stopping, fitted, evaluated = (
        {row.tobytes() for row in rows.numeric}
        for rows in (
            classifier.compute_logits.call_args.args[1],
            classifier.create_sample.call_args.args[0],
            bank.held_out.read(1000),
        )
    )
    assert len(stopping) > 40
    assert not stopping & (fitted | evaluated)
