"""A run with shared trees: their weight, the banks' heads, and every use of the delivered mixture."""

import dataclasses
from unittest import mock

import numpy as np
import pyarrow.parquet as pq
import pytest

from fallowmere.api import load_scorer
from fallowmere.bilevel.arrays import create_scalar, name_group
from fallowmere.bilevel.default import restart
from fallowmere.bilevel.default.census import Census
from fallowmere.bilevel.default.packing import pack_state
from fallowmere.bilevel.default.row_sketch import SKETCH_WIDTH, report_sketch
from fallowmere.bilevel.default.state import ROW_OVERLAP
from fallowmere.bilevel.problem import ENTITY_BINS, FOREST, MEMBER_BLOCKS, TREE_WEIGHT
from fallowmere.errors import InputError
from fallowmere.models.logistic import apply_sigmoid
from fallowmere.serving.explain import explain_labels
from fallowmere.serving.export import export_model, load_export
from fallowmere.stages.candidates import DELIVERED_TREE_WEIGHT
from fallowmere.stages.mixture import choose_tree_weight, needs_new_forest
from fallowmere.stages.paired_losses import PairedLosses
from fallowmere.stages.states import FIRST_TREE_WEIGHTS, TreeState
from fallowmere.training.blobs import read_model_blob
from fallowmere.training.quality import compute_bank_quality
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from tests.models.test_fraud_model import score_test_rows
from tests.serving.test_export import run_onnx
from tests.stages.test_evaluation import finish_run
from tests.support.frame_banks import read_test_column, write_banks
from tests.support.synthetic_banks import open_local_bank

CARD_COUNT = 400


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """Fraud depends on a narrow range of amounts, and on cards that only one bank has."""
    first_cards = iter(np.repeat(np.arange(3) * CARD_COUNT, 3))

    def create_columns(rng, table_name, row_count):
        amounts, cards = rng.standard_normal(row_count), rng.integers(CARD_COUNT, size=row_count)
        probabilities = apply_sigmoid(-4.6 + 2 * (abs(amounts - 0.6) < 0.15) + 3.3 * (cards % 10 == 0))
        return {
            "amount": np.where(rng.random(row_count) < 0.05, np.nan, amounts),
            "card": cards + next(first_cards),
            "channel": rng.integers(3, size=row_count),
            "probability": probabilities,
            "label": rng.random(row_count) < probabilities,
        }

    path = tmp_path_factory.mktemp("mixture") / "data"
    return write_banks(path, create_columns, (30_000, 3000, 8000), numeric=("amount",), categorical=("card",))


def run_with_trees(directory, head, **arguments):
    settings = TrainingSettings(head=head, options={"max_rounds": 14})
    simulator = Simulator(
        settings, directory, directory.with_suffix(".cache"), is_masked=True, has_trees=True, **arguments
    )
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("fallowmere.stages.tree_schedule.ROUNDS_PER_BUDGET_HOUR", 30)
        return simulator, finish_run(simulator)


@pytest.fixture(scope="module", params=["local", "global"])
def simulator(directory, request):
    simulator, steps = run_with_trees(directory, request.param)
    assert steps[-1] == "mixture"
    return simulator


def has_private_head(simulator):
    return simulator.get_model().header.settings.head_mode == "local"


def test_mixture_is_calibrated_and_learns_private_entities(directory, simulator):
    model, metrics = simulator.get_model(), simulator.result.metrics
    assert model.parameters[TREE_WEIGHT] == pytest.approx(metrics["evaluation_tree_weight"])
    rows, scores = score_test_rows(simulator, directory, "bank-0")
    assert 0.8 < scores.sum() / read_test_column(directory, "probability").sum() < 1.2
    blocks = {name: block for name, block in model.parameters.items() if name not in MEMBER_BLOCKS}
    network = simulator.clients["bank-0"].personalize_model(
        dataclasses.replace(model, parameters=blocks), None
    )
    mixture_precision, network_precision = (
        compute_bank_quality(rows.label > 0, item).average_precision
        for item in (scores, simulator.learner.model.score(network, rows))
    )
    # Only the private statistics know the cards.
    assert mixture_precision > (2 if has_private_head(simulator) else 0.97) * network_precision


@pytest.mark.parametrize("is_bank_export", [True, False])
def test_export_and_onnx_give_the_same_scores(directory, simulator, tmp_path, is_bank_export):
    bank = dataclasses.replace(open_local_bank(directory), state_directory=tmp_path / "state")
    export_model(simulator.get_model(), bank if is_bank_export else None, tmp_path / "export")
    parameters, path = load_export(tmp_path / "export").parameters, directory / "bank-0/test.parquet"
    assert FOREST in parameters
    assert (ENTITY_BINS in parameters) == (is_bank_export and has_private_head(simulator))
    scores = load_scorer(tmp_path / "export").score_rows(pq.read_table(path))[0]
    if is_bank_export:
        np.testing.assert_allclose(scores, score_test_rows(simulator, directory, "bank-0")[1], rtol=1e-4)
    # A value on the edge of a bin can be rounded to either side.
    assert np.isclose(run_onnx(tmp_path / "export", path), scores, rtol=1e-4).mean() > 0.999


def test_explain_reads_a_mixture(directory, simulator, tmp_path):
    bank = dataclasses.replace(open_local_bank(directory), state_directory=tmp_path)
    explanation = explain_labels(simulator.get_model(), bank, 3)
    assert sum(entry.row_count for entry in explanation.sources) == 30_000


def test_warm_start_on_the_same_rows_keeps_the_trees_and_equals_its_baseline(directory, simulator):
    blob = simulator.server.export_model(simulator.state)
    warm, steps = run_with_trees(
        directory, read_model_blob(blob).header.settings.head, parent=blob, baseline=blob
    )
    assert "mixture" not in steps
    for name in MEMBER_BLOCKS:
        np.testing.assert_array_equal(
            warm.get_model().parameters[name], simulator.get_model().parameters[name]
        )
    assert abs(warm.result.metrics["baseline_gain"]) < 0.01


def test_bank_that_prepared_on_an_earlier_view_labels_no_rows_in_its_round(directory):
    settings = TrainingSettings(options={"max_rounds": 14})
    simulator = Simulator(
        settings, directory, directory.with_suffix(".cache"), is_masked=True, has_trees=True
    )
    while not isinstance(simulator.state.stage, TreeState):
        simulator.run_round(simulator.bank_ids)
    early_bank, late_bank, member = simulator.bank_ids
    simulator.clients[early_bank].prepare_rounds(simulator.get_view(), None)
    for _ in range(14):
        simulator.run_round([member])
    simulator.clients[late_bank].prepare_rounds(simulator.get_view(), None)
    simulator.run_round([member])
    with mock.patch("fallowmere.stages.tree_bank.create_tree_inputs", side_effect=AssertionError):
        assert simulator.train_bank(early_bank, simulator.get_view())[0] is not None
        with mock.patch("fallowmere.stages.tree_bank.bin_tree_inputs", side_effect=AssertionError):
            assert not simulator.run_round(simulator.bank_ids)["skipped"]


def test_frozen_run_replaces_trees_that_it_cannot_read():
    arrays = {restart.PARENT_SKETCH: report_sketch(np.ones(SKETCH_WIDTH)), ROW_OVERLAP: create_scalar(1)}
    arrays |= name_group("census", pack_state(Census(3, 3, 5)))
    assert not needs_new_forest(arrays, {})
    assert needs_new_forest(arrays | {DELIVERED_TREE_WEIGHT: create_scalar(0.3)}, {})


def test_damaged_forest_is_named(directory, simulator):
    rows, parameters = score_test_rows(simulator, directory, "bank-0")[0], simulator.get_model().parameters
    with pytest.raises(InputError, match="model block 'forest'"):
        simulator.learner.model.score(parameters | {FOREST: parameters[FOREST][:-9]}, rows)


@pytest.mark.parametrize(
    ("differences", "present_share", "low", "high"),
    [
        ([-7, -12, -17, -19], 1, 0.6, 0.75),
        ([-7, -12, -17, -19], 0.2, 0.1, 0.15),
        ([0, 0, 0, 0], 1, 0.2, 0.35),
        ([1, 2, 4, 8], 1, 0, 0),
    ],
)
def test_tree_weight_follows_the_losses(differences, present_share, low, high):
    losses = PairedLosses(20, 400, np.array(differences, float), np.array([0.2, 0.4, 0.6, 0.9]))
    assert low <= choose_tree_weight(losses, FIRST_TREE_WEIGHTS, present_share) <= high
