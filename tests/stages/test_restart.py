"""What a restart keeps of its parent's category tables."""

from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fallowmere.bilevel.default import restart
from fallowmere.bilevel.problem import BANK_COUNT, EFFECTS, EMBEDDING, ENCODER, OUTLIER_COUNT
from fallowmere.models.logistic import apply_sigmoid
from fallowmere.stages import outlier_banks, paired_losses
from fallowmere.stages.baseline import MISSING_BANK_METRIC
from fallowmere.stages.mixture import LACKS_BANKS_METRIC
from fallowmere.stages.presence import count_present_banks
from fallowmere.stages.revision import create_revision_arrays
from fallowmere.stages.schedule import RESTART_METRIC
from fallowmere.stages.states import AbsentBanks, EvaluationState
from fallowmere.training.blobs import read_model_blob
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from fallowmere.training.state_deltas import decode_delta
from tests.stages.test_evaluation import finish_run
from tests.support.frame_banks import write_banks
from tests.support.synthetic_banks import MASKED_AND_PLAIN


def create_simulator(directory, seed, source="source", row_count=8000, **arguments):
    def create_columns(rng, table_name, row_count):
        amounts, merchants = rng.standard_normal(row_count), rng.integers(100, size=row_count)
        logits = -3.5 + amounts + (merchants % 5 == 1) + 6 * (merchants == 0)
        return {
            "amount": amounts,
            "merchant": merchants,
            "reviewer": merchants % 2,
            "label": rng.random(row_count) < apply_sigmoid(logits),
        }

    write_banks(
        directory,
        create_columns,
        (row_count, 500, 10),
        seed,
        numeric=("amount",),
        categorical=("merchant",),
        source=source,
    )
    return Simulator(TrainingSettings(), directory, directory.with_suffix(".cache"), **arguments)


@pytest.fixture(scope="module")
def parent(tmp_path_factory, request):
    is_masked = getattr(request, "param", True)
    simulator = create_simulator(tmp_path_factory.mktemp("parent") / "data", 0, is_masked=is_masked)
    finish_run(simulator)
    return simulator.server.export_model(simulator.state)


@pytest.mark.parametrize("parent", MASKED_AND_PLAIN, indirect=True)
@pytest.mark.parametrize("is_small", [True, False])
def test_only_a_small_consortium_clears_all_but_its_large_effects(parent, tmp_path, monkeypatch, is_small):
    monkeypatch.setattr(restart, "MIN_ADOPTED_CHANGE", 0.5)  # The parent's run is short.
    if not is_small:
        monkeypatch.setattr(restart, "EXAMPLE_COUNTS", (10, 20))
    simulator = create_simulator(tmp_path / "data", 1, parent=parent)
    simulator.run_round(simulator.bank_ids)
    assert simulator.run_round(simulator.bank_ids)[RESTART_METRIC]
    arrays = simulator.state.get_arrays()
    assert arrays[EFFECTS].max() >= restart.MIN_ADOPTED_CHANGE
    is_slight = (arrays[EFFECTS] != 0) & (np.abs(arrays[EFFECTS]) < restart.MIN_ADOPTED_CHANGE)
    assert is_slight.any() != is_small
    assert arrays[EMBEDDING].any() != is_small


@pytest.mark.parametrize(
    ("bank_count", "model_bank_count", "is_enough"),
    [(4, 5, False), (39, 40, False), (5, 5, True), (4, 4.48, True), (500, 600, True), (470, 600, False)],
)
def test_only_a_large_consortium_restarts_without_all_banks(bank_count, model_bank_count, is_enough):
    assert restart.has_enough_banks(bank_count, model_bank_count) == is_enough


@pytest.mark.parametrize("is_bank_lost", [False, True])
def test_restart_replaces_no_parent_if_a_bank_goes_down_after_it(parent, tmp_path, is_bank_lost):
    simulator = create_simulator(tmp_path / "data", 1, parent=parent, is_masked=True)
    while not simulator.run_round(simulator.bank_ids).get(RESTART_METRIC):
        assert simulator.round < 5
    while not isinstance(stage := simulator.state.stage, EvaluationState):
        # No round has all banks.
        absent_id = simulator.bank_ids[0 if is_bank_lost else simulator.round % 3]
        simulator.run_round([name for name in simulator.bank_ids if name != absent_id])
    assert (stage.lacks_banks is True) == is_bank_lost


@pytest.mark.parametrize(("source", "is_restarted"), [("source", False), ("reviewer", True)])
def test_same_rows_are_new_under_another_source_column(parent, tmp_path, source, is_restarted):
    simulator = create_simulator(tmp_path / "data", 0, source, parent=parent)
    for _ in range(3):
        simulator.run_round(simulator.bank_ids)
    assert restart.is_restarted(simulator.state.get_arrays()) == is_restarted


def test_gains_beyond_the_limit_still_say_which_share_is_best(tmp_path, monkeypatch):
    untrained = create_simulator(tmp_path / "first", 0, round_count=2)
    finish_run(untrained)
    parent = untrained.server.export_model(untrained.state)
    simulator = create_simulator(tmp_path / "second", 0, round_count=6, parent=parent)
    monkeypatch.setattr(paired_losses, "MAX_DIFFERENCE", 0.001)
    with mock.patch.object(paired_losses, "report_losses", wraps=paired_losses.report_losses) as report:
        assert finish_run(simulator)[-1] == "comparison"
    upload = paired_losses.report_losses(*report.call_args.args)
    assert upload["difference/1"][0] < 1.1 * upload["difference/0"][0] < 0


@pytest.mark.parametrize(("contribution_count", "expected_count"), [(56, 14), (130, 13)])
def test_late_banks_are_counted_only_after_two_tenures_of_each(contribution_count, expected_count):
    arrays = create_revision_arrays() | {"presence/counts": np.array([13, contribution_count], np.float32)}
    assert count_present_banks(arrays, 14) == expected_count


def test_restart_on_too_few_frauds_replaces_no_parent_that_had_enough(parent, tmp_path):
    simulator = create_simulator(tmp_path / "data", 1, row_count=400, parent=parent)
    finish_run(simulator)
    assert restart.is_restarted(simulator.state.get_arrays())
    metrics = simulator.result.metrics
    assert (metrics["evaluation_has_few_frauds"], metrics["evaluation_share"]) == (1, 0)


def test_bank_whose_labels_have_become_wrong_counts_as_absent(parent, tmp_path):
    def train_model(name, seed, parent):
        simulator = create_simulator(tmp_path / name, seed, parent=parent, is_masked=True)
        table = pq.read_table(path := tmp_path / name / "bank-0/train.parquet")
        labels = pa.array(table["amount"].to_numpy() < -1.5)
        pq.write_table(table.drop_columns("label").append_column("label", labels), path)
        finish_run(simulator)
        assert simulator.result.metrics["evaluation_outlier_count"] == 1
        return simulator

    simulator = train_model("changed", 1, parent)
    parameters = simulator.get_model().parameters
    np.testing.assert_array_equal(parameters[ENCODER], read_model_blob(parent).parameters[ENCODER])
    assert parameters[OUTLIER_COUNT] == pytest.approx(0.1)
    # A parent that has not learned from that bank either is replaced as usual.
    cold = train_model("cold", 1, None)
    assert (
        LACKS_BANKS_METRIC not in train_model("next", 2, cold.server.export_model(cold.state)).result.metrics
    )


@pytest.mark.parametrize(("bank_count", "expected"), [(4, True), (5, False)], ids=["known", "joined"])
def test_only_an_outlier_from_which_the_parent_has_learned_is_absent(bank_count, expected):
    parent = {BANK_COUNT: np.float32([4]), OUTLIER_COUNT: np.float32([0])}
    assert outlier_banks.has_new_outliers(1, parent, bank_count) == expected


def test_round_without_all_banks_gives_the_model_no_outlier_count(tmp_path):
    simulator = create_simulator(tmp_path / "data", 0, is_masked=True)
    while not isinstance(simulator.state.stage, EvaluationState):
        simulator.run_round(simulator.bank_ids)
    finish_run(simulator, simulator.bank_ids[1:])
    assert OUTLIER_COUNT not in simulator.get_model().parameters


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_new_bank_does_not_hide_an_absent_one_of_a_parent_without_commit_records(tmp_path):
    first = create_simulator(tmp_path / "first", 0, is_masked=True)
    finish_run(first, first.bank_ids[:2])
    parent = first.server.export_model(first.state)
    second = create_simulator(tmp_path / "second", 1, parent=parent, is_masked=True)
    finish_run(second, second.bank_ids[1:])
    assert LACKS_BANKS_METRIC in second.result.metrics


def test_absence_by_name_keeps_the_network_also_in_a_replay(parent, tmp_path, monkeypatch):
    simulator = create_simulator(tmp_path / "data", 1, parent=parent, baseline=parent, is_masked=True)
    merge_round = simulator.server.merge_round

    def merge_round_twice(state, total, contributor_count):
        result = merge_round(state, total, contributor_count, absent_banks=AbsentBanks(1, 2))
        assert merge_round(state, total, contributor_count, decode_delta(result.state).header) == result
        return result

    monkeypatch.setattr(simulator.server, "merge_round", merge_round_twice)
    finish_run(simulator)
    assert restart.is_restarted(simulator.state.get_arrays())
    metrics = simulator.result.metrics
    assert (metrics[LACKS_BANKS_METRIC], metrics[MISSING_BANK_METRIC]) == (1, 2)
    np.testing.assert_array_equal(
        simulator.get_model().parameters[ENCODER], read_model_blob(parent).parameters[ENCODER]
    )
