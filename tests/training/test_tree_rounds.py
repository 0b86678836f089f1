"""The rounds of the shared trees: their plan, their replay, and faults."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from fallowmere.masking.fixed_point import encode_upload
from fallowmere.masking.layout import MaskedLayout
from fallowmere.masking.masked_sum import add_encoded_uploads
from fallowmere.masking.streams import KeyStream
from fallowmere.stages import tree_schedule
from fallowmere.stages.candidates import DELIVERED, DELIVERED_FOREST, NEW_FOREST, has_array
from fallowmere.stages.interface import RunState
from fallowmere.stages.masked_rounds import mask_layout
from fallowmere.stages.states import GainTest, TreeState
from fallowmere.stages.tree_arrays import GAIN_TERMS, HISTOGRAMS
from fallowmere.stages.tree_schedule import TreeBudget
from fallowmere.training.server import ServerTrainer
from fallowmere.training.settings import TrainingSettings, compute_job_digest
from fallowmere.training.simulator import Simulator
from fallowmere.training.state import ServerState
from fallowmere.training.state_deltas import decode_delta
from fallowmere.trees.forest import unpack_forest

SETTINGS = TrainingSettings(local_steps=2, options={"max_rounds": 4})
ROUND_COUNT = 15
BUDGET = TreeBudget(window_bytes=40_000_000, hours=1, spent_bytes=19_000_000, cohort_size=60, column_count=40)


@pytest.fixture(scope="module")
def start(data_directory):
    """A simulator whose next round is the first of the trees, and the results that lead there."""
    simulator = Simulator(
        SETTINGS, data_directory, data_directory.parent / "cache", is_masked=True, has_trees=True
    )
    results = [simulator.result]
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(tree_schedule, "ROUNDS_PER_BUDGET_HOUR", ROUND_COUNT)
        patch.setattr(tree_schedule, "MIN_ROUND_COUNT", 1)
        patch.setattr(tree_schedule, "MIN_FRAUD_COUNT", 0)
        patch.setattr(tree_schedule, "FULL_FRAUD_COUNT", 1)
        while not isinstance(simulator.state.stage, TreeState):
            assert not simulator.run_round(simulator.bank_ids[-3:]).get("converged")
            results.append(simulator.result)
    return simulator, results


def load_state(results):
    state = ServerState()
    for result in results:
        state.apply_result(result)
    return state


@pytest.fixture
def simulator(start):
    simulator, results = start
    simulator.state, simulator.result = load_state(results), results[-1]
    for client in simulator.clients.values():
        client._tree_cache = None
    return simulator


def count_trees(simulator):
    return len(unpack_forest(simulator.state.get_arrays()[NEW_FOREST].tobytes()).trees)


def test_rounds_are_masked_and_replayed_with_changing_cohorts(start, simulator):
    auditor, state = ServerTrainer(SETTINGS, simulator.schema), load_state(start[1])
    for remaining_count in range(ROUND_COUNT + 2, 0, -1):
        cohort, view = simulator.draw_cohort(3), simulator.get_view()
        total = add_encoded_uploads(
            view.header.layout, (simulator.train_bank(bank, view)[0] for bank in cohort)
        )
        metrics = simulator.commit_sum(total)
        assert (metrics["skipped"], metrics["converged"], metrics["evaluation_rounds_left"]) == (
            0,
            0,
            remaining_count,
        )
        result = auditor.merge_round(state, total, len(cohort), decode_delta(simulator.result.state).header)
        assert result.state == simulator.result.state
        state.apply_result(result)
    assert count_trees(simulator) == 2 * (ROUND_COUNT - 9)
    assert not any(array.size for name, array in state.get_arrays().items() if name.startswith("trees/"))
    assert simulator.run_round(simulator.bank_ids[:3])["converged"]


def test_banks_of_the_correction_do_not_download_the_network_again(start, simulator):
    assert len(start[1][-1].view) < simulator.state.get_arrays()[DELIVERED].size / 2


def test_histograms_fit_whatever_the_earlier_sums_were(simulator):
    for _ in range(6):
        simulator.run_round(simulator.bank_ids[-3:])
    masking = msgspec.structs.replace(
        simulator.state.header.masking, cohort_size=60, estimates={HISTOGRAMS: 0.01}
    )
    state = RunState(
        simulator.round, simulator.state.get_arrays(), simulator.state.scaling, simulator.state.header.limits
    )
    layout = MaskedLayout(
        mask_layout(simulator.result.layout, masking, state, simulator.schema, simulator.state.stage)
    )
    [segment] = layout.source.segments
    values = np.full(segment.size, 0.5 * segment.norm_limit / segment.size**0.5, np.float32)
    upload = encode_upload(layout, {HISTOGRAMS: values}, KeyStream(b"", "rounding"))
    assert add_encoded_uploads(layout.source, [upload] * 120).is_usable


def test_bank_has_a_new_secret_weight_in_each_upload(simulator):
    for _ in range(2):
        simulator.run_round(simulator.bank_ids[-3:])
    client, view, totals = simulator.clients[simulator.bank_ids[-1]], simulator.get_view(), []
    for index in range(20):
        upload, _ = client.train_masked(view, None, secret=bytes([index]))
        totals.append(add_encoded_uploads(view.header.layout, [upload]).decode()[HISTOGRAMS][1::2].sum())
    assert np.log(totals).std() > 0.3


def test_stage_ends_early_if_its_uploads_exceed_the_free_bytes(simulator):
    for _ in range(2):
        simulator.run_round(simulator.bank_ids[-3:])
    stage = msgspec.structs.replace(simulator.state.stage, free_bytes=60_000)
    simulator.state.header, sizes = msgspec.structs.replace(simulator.state.header, stage=stage), []
    while isinstance(simulator.state.stage, TreeState):
        sizes.append(simulator.result.layout.payload_size)
        simulator.run_round(simulator.bank_ids[-3:])
    assert len(sizes) < ROUND_COUNT and sum(sizes) <= 60_000 and count_trees(simulator) >= 2


@pytest.mark.parametrize(("applied_count", "expected_tree_count"), [(0, 0), (13, 4)])
def test_lasting_overflows_end_the_stage_with_the_complete_trees(
    simulator, applied_count, expected_tree_count
):
    for _ in range(applied_count):
        simulator.run_round(simulator.bank_ids[-3:])
    stage = simulator.state.stage
    for _ in range(ROUND_COUNT // 5 + 1):
        simulator.result = simulator.server.skip_round(simulator.state)
        simulator.state.apply_result(simulator.result)
    assert simulator.state.stage == stage
    # The first overflow is abandoned too.
    for _ in range(ROUND_COUNT // 5 + 2):
        assert isinstance(simulator.state.stage, TreeState)
        upload, _ = simulator.train_bank(simulator.bank_ids[-1], simulator.get_view())
        upload.values.words[:] = KeyStream(b"", "words").read_uint16(len(upload.values.words))
        simulator.commit_sum(add_encoded_uploads(simulator.result.layout, [upload]))
    has_forest = NEW_FOREST in simulator.state.get_arrays()
    assert (count_trees(simulator) if has_forest else 0) == expected_tree_count
    assert simulator.run_round(simulator.bank_ids[-3:])["converged"]


def commit_gain_terms(simulator, gain_test, terms):
    """Run the stage up to its first test of the gain, and commit that round with the summed `terms`."""
    stage = msgspec.structs.replace(simulator.state.stage, gain_test=gain_test)
    simulator.state.header = msgspec.structs.replace(simulator.state.header, stage=stage)
    while not simulator.state.stage.has_gain_test:
        simulator.run_round(simulator.bank_ids[-3:])
    view = simulator.get_view()
    upload = simulator.train_bank(simulator.bank_ids[-1], view)[0]
    values = add_encoded_uploads(view.header.layout, [upload]).decode()
    values |= {GAIN_TERMS: np.array(terms, np.float32)}
    upload = encode_upload(MaskedLayout(view.header.layout), values, KeyStream(b"", "rounding"))
    return simulator.commit_sum(add_encoded_uploads(view.header.layout, [upload]))


def test_run_ends_with_the_network_if_the_trees_surely_gain_nothing(simulator):
    network = simulator.get_model().parameters
    metrics = commit_gain_terms(simulator, GainTest(600, 30), [0.001, 0.2, 1, 1e-5])
    assert (metrics["converged"], metrics["evaluation_tree_weight"]) == (1, 0)
    assert "evaluation_share" in metrics
    arrays = simulator.state.get_arrays()
    assert not any(has_array(arrays, name) for name in arrays if name.startswith("trees/"))
    assert not has_array(arrays, DELIVERED_FOREST)
    np.testing.assert_equal(simulator.get_model().parameters, network)


def test_small_consortium_grows_its_trees_whatever_their_early_gain(simulator):
    commit_gain_terms(simulator, GainTest(49, 30), [-0.1, 0.2, 1, 1e-5])
    assert simulator.state.stage.round_count == ROUND_COUNT


@pytest.mark.parametrize(
    ("terms", "expected_round_count"),
    [([0.001, 0.2, 1, 1e-3], ROUND_COUNT), ([0, 0, 0, 0], ROUND_COUNT), ([0.2, 0.2, 1, 1e-4], 30)],
    ids=["uncertain", "no held-out frauds", "large"],
)
def test_other_gains_keep_or_extend_the_rounds(simulator, terms, expected_round_count):
    commit_gain_terms(simulator, GainTest(600, 30), terms)
    assert simulator.state.stage.round_count == expected_round_count


@pytest.mark.parametrize(
    ("changes", "bank_count", "expected"),
    [
        ({}, 10, 100),
        ({"hours": 2}, 10, 200),
        ({"hours": 24}, 10, 400),
        ({"spent_bytes": 28_000_000}, 10, 51),
        ({"spent_bytes": 28_000_000}, 600, 100),
        ({"hours": 0.7}, 60, 43),
    ],
)
def test_rounds_fit_the_free_bytes(changes, bank_count, expected):
    assert replace(BUDGET, **changes).count_rounds(bank_count) == expected


def test_budget_hours_is_positive_and_part_of_the_job(simulator):
    digests = [
        compute_job_digest(TrainingSettings(budget_hours=hours), simulator.schema) for hours in (1, 1.0, 2)
    ]
    assert digests[0] == digests[1] != digests[2]
    with pytest.raises(ValueError, match="budget_hours must be positive"):
        TrainingSettings(budget_hours=0)
