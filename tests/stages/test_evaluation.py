"""Whole runs that end with an evaluation, in the simulator."""

import numpy as np
import pytest
from msgspec.structs import replace

from fallowmere.bilevel.problem import BANK_COUNT, EFFECTS, ENCODER
from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.generator import GeneratorSettings, generate_data
from fallowmere.protocol.settings import is_final_round
from fallowmere.serving.export import export_model
from fallowmere.stages import trusted_correction
from fallowmere.stages.candidates import pack_candidate, unpack_candidate
from fallowmere.stages.schedule import CHECKPOINT_PROGRESS
from fallowmere.stages.states import EvaluationState, TrainingState
from fallowmere.training.blobs import read_model_blob
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from fallowmere.training.state_deltas import compact_chain

OPTIONS = {"max_rounds": 14, "legitimate_rows": 2000}


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    path = tmp_path_factory.mktemp("evaluation")
    generate_data(path / "data", GeneratorSettings(bank_count=8, seed=120, min_rows=2000, test_frauds=40), 1)
    return path


def create_simulator(directory, round_count=None, parent=None, algorithm="default", **options):
    warm_start = None
    if parent:
        model = read_model_blob(parent.server.export_model(parent.state))
        warm_start = str(export_model(model, None, directory / "export")[0])
    options = OPTIONS | options if algorithm == "default" else {}
    settings = TrainingSettings(algorithm=algorithm, local_steps=2, options=options, warm_start=warm_start)
    return Simulator(settings, directory / "data", directory / "cache", round_count=round_count)


def finish_run(simulator, bank_ids=None):
    """Return the stage of each remaining round, or for an evaluation its step."""
    steps = []
    while not is_final_round(simulator.server.round_count, simulator.round, simulator.result.metrics):
        stage = simulator.state.stage
        steps.append(
            stage.steps[0] if isinstance(stage, EvaluationState) else type(stage).__struct_config__.tag
        )
        simulator.run_round(bank_ids or simulator.bank_ids)
    return steps


def assert_equal_models(first, second):
    for name in (ENCODER, EFFECTS):
        np.testing.assert_allclose(first.parameters[name], second.parameters[name], rtol=1e-5)


@pytest.fixture(scope="module")
def first_run(directory):
    simulator = create_simulator(directory)
    assert finish_run(simulator) == [
        "encoding",
        *["training"] * 14,
        "weighting",
        "comparison",
        *["correction"] * 2,
    ]
    return simulator


def test_delivered_model_is_an_average_of_checkpoints_with_their_tables(first_run):
    metrics, delivered = first_run.result.metrics, first_run.get_model().parameters
    assert len(first_run.state.stage.checkpoint_rounds) == len(CHECKPOINT_PROGRESS)
    assert first_run.state.stage.checkpoint_rounds[0] < metrics["evaluation_mean_round"] < 14.9
    assert metrics["evaluation_gain_low"] < metrics["evaluation_gain"] < metrics["evaluation_gain_high"]
    latest = first_run.learner.algorithm.get_model(first_run.state.get_arrays())
    assert np.linalg.norm(delivered[EFFECTS]) < 0.99 * np.linalg.norm(latest[EFFECTS])
    assert delivered[BANK_COUNT] == 8


@pytest.mark.parametrize(
    ("round_count", "expected_steps"),
    [
        (13, []),
        (15, ["weighting", "comparison"]),
        (21, ["weighting", "comparison", "correction", "correction"]),
    ],
)
def test_run_has_exactly_its_round_count(directory, round_count, expected_steps):
    simulator = create_simulator(directory, round_count)
    training_count = round_count - 1 - len(expected_steps)
    assert finish_run(simulator, simulator.bank_ids[:2]) == [
        "encoding",
        *["training"] * training_count,
        *expected_steps,
    ]


def test_baseline_is_not_evaluated(directory):
    simulator = create_simulator(directory, 18, algorithm="fedavg")
    assert set(finish_run(simulator, simulator.bank_ids[:1])) == {"encoding", "training"}


@pytest.mark.parametrize("round_count", [2, 6, None])
def test_warm_start_that_damages_the_model_delivers_its_parent(directory, first_run, round_count):
    simulator = create_simulator(directory, round_count, first_run, prior_scale=1e4)
    steps = finish_run(simulator)
    assert ("comparison" in steps) == (round_count != 2)
    assert simulator.result.metrics.get("evaluation_gain_high", -1) < 0
    assert_equal_models(simulator.get_model(), first_run.get_model())


def test_warm_start_that_learns_more_replaces_its_parent(directory):
    parent = create_simulator(directory, 3)
    finish_run(parent)
    simulator = create_simulator(directory, None, parent)
    finish_run(simulator)
    assert simulator.result.metrics["evaluation_gain_low"] > 0
    assert simulator.result.metrics["evaluation_share"] == 1
    assert simulator.evaluate().mean_average_precision > 1.2 * parent.evaluate().mean_average_precision


@pytest.mark.parametrize(("parent_bank_count", "is_replaced"), [(8, False), (4, True)])
def test_undecided_comparison_favors_the_model_with_more_banks(
    directory, first_run, parent_bank_count, is_replaced
):
    simulator = create_simulator(directory, 6, first_run, max_rounds=15)  # Equal options would freeze it.
    while not isinstance(stage := simulator.state.stage, EvaluationState):
        simulator.run_round(simulator.bank_ids)
    assert stage.bank_ratio == 1
    simulator.state.header = replace(
        simulator.state.header, stage=replace(stage, bank_ratio=8 / parent_bank_count)
    )
    metrics = simulator.run_round(simulator.bank_ids)
    assert metrics["evaluation_gain_low"] < 0 < metrics["evaluation_gain_high"]
    assert (metrics["evaluation_share"] > 0) == is_replaced


def test_few_banks_replace_at_most_their_share_of_the_parent(directory, first_run):
    simulator = create_simulator(directory, 6, first_run)
    while not isinstance(simulator.state.stage, EvaluationState):
        simulator.run_round(simulator.bank_ids[:2])
    assert max(simulator.state.stage.shares) == 2 / 8


def test_too_few_frauds_keep_the_parent_and_are_reported(directory, first_run):
    scaling = first_run.get_model().scaling
    bank_id = min(
        first_run.bank_ids, key=lambda name: first_run.clients[name].open_bank(scaling).train.positive_count
    )
    simulator = create_simulator(directory, 6, first_run)
    finish_run(simulator, [bank_id])
    assert simulator.result.metrics["evaluation_has_few_frauds"] == 1
    assert "evaluation_gain" not in simulator.result.metrics
    assert_equal_models(simulator.get_model(), first_run.get_model())


def test_evaluation_survives_a_skipped_round_dropouts_and_restarts(directory):
    simulator = create_simulator(directory, 18)
    chain, banks = [simulator.result.state], simulator.bank_ids
    while simulator.round < 18:
        if simulator.round == 14:
            stage = simulator.state.stage
            assert simulator.commit_sum(IntegerSum(simulator.result.layout))["skipped"] == 1
            assert simulator.state.stage == stage
        else:
            simulator.run_round(banks[simulator.round % 2 :: 2])
        chain.append(simulator.result.state)
        if simulator.round >= 14:
            parts, expected = (
                simulator.state.publisher.get_part_blobs(),
                simulator.server.export_model(simulator.state),
            )
            simulator.state = simulator.server.load_state(
                [compact_chain(chain)], simulator.result.view, parts
            )
            assert simulator.server.export_model(simulator.state) == expected
    assert simulator.result.metrics["evaluation_bank_count"] <= 4
    assert "evaluation_is_corrected" in simulator.result.metrics


def test_extended_run_compares_its_result_with_the_model_that_it_had_delivered(directory):
    simulator = create_simulator(directory, 17)
    bank_ids = simulator.bank_ids[:4]
    finish_run(simulator, bank_ids)
    delivered = simulator.get_model()
    simulator.server.round_count = 18
    assert finish_run(simulator, bank_ids) == ["training"]
    assert_equal_models(simulator.get_model(), delivered)
    simulator.server.round_count = 24
    assert finish_run(simulator, bank_ids) == [
        "training",
        "weighting",
        "comparison",
        *["correction"] * 2,
        "extension",
    ]
    assert simulator.result.metrics["evaluation_has_parent"] == 1
    assert isinstance(simulator.state.stage, TrainingState)


def test_extension_that_damages_the_correction_is_found_worse_than_the_earlier_version(
    directory, monkeypatch
):
    simulator = create_simulator(directory, 17)
    finish_run(simulator)
    monkeypatch.setattr(
        trusted_correction,
        "fit_change",
        lambda sums, change, coefficients, share: np.pad(
            -2 * coefficients, (0, len(change) - len(coefficients))
        ),
    )
    simulator.server.round_count = 23
    assert finish_run(simulator)[-1] == "extension"
    assert simulator.result.metrics["extension_gain_high"] < 0


def test_custom_model_is_evaluated_on_its_reserved_trusted_rows(directory):
    settings = TrainingSettings(
        model="tests.support.table_model:create_model",
        head="global",
        local_steps=2,
        options={"max_rounds": 12},
    )
    simulator = Simulator(settings, directory / "data", directory / "cache")
    assert finish_run(simulator)[-3:] == ["training", "weighting", "comparison"]
    assert simulator.result.metrics["evaluation_min_fraud_count"] > 0
    assert simulator.evaluate().mean_average_precision > 0


def test_large_table_keeps_its_values_however_often_it_is_stored():
    model = {"table": np.random.default_rng(0).standard_normal(400_000, np.float32)}
    first = latest = unpack_candidate(pack_candidate(model, {"table": 4}))
    for _ in range(10):
        latest = unpack_candidate(pack_candidate(latest, {"table": 4}))
    np.testing.assert_allclose(latest["table"], first["table"], rtol=1e-5)


@pytest.mark.parametrize("is_masked", [False, True])
def test_only_masked_rounds_average_out_the_secret_factors_of_the_census(directory, is_masked):
    settings = TrainingSettings(local_steps=2, options=OPTIONS)
    simulator = Simulator(settings, directory / "data", directory / "cache", is_masked=is_masked)
    means = []
    for _ in range(5):
        simulator.run_round(simulator.bank_ids[:4])
        means.append(simulator.learner.algorithm.get_progress(simulator.state.get_arrays())[2].mean_log_count)
    assert (np.ptp(means[1:]) > 0.01) == is_masked
