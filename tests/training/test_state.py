"""The server state as a snapshot plus deltas."""

import numpy as np
import pytest

from fallowmere.bilevel.segments import RowValues, apply_changes
from fallowmere.codec.container import ContainerError
from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.training.state_deltas import compact_chain
from tests.training.sparse_algorithm import (
    CONVERGED_STEP,
    ROW_COUNT,
    WIDTH,
    SparseAlgorithm,
    commit_rounds,
    create_sum,
)


def copy_arrays(state):
    return {name: array.copy() for name, array in state.get_arrays().items()}


def start_chain(simulator):
    return [simulator.server.create_initial_round().state, simulator.result.state]


def test_every_round_can_be_loaded_from_small_deltas(sparse_simulator):
    chain, expected = start_chain(sparse_simulator), copy_arrays(sparse_simulator.state)
    for _ in range(20):
        total = create_sum(sparse_simulator)
        expected = apply_changes(expected, SparseAlgorithm().update_server(expected, total.decode(), 2)[0])
        sparse_simulator.commit_sum(total)
        chain.append(sparse_simulator.result.state)
        assert not sparse_simulator.result.is_snapshot
        assert len(chain[-1]) < 40_000
        for blobs in (chain, [compact_chain(chain)]):
            np.testing.assert_equal(sparse_simulator.server.load_state(blobs).get_arrays(), expected)


def test_snapshot_does_not_depend_on_when_earlier_ones_were_taken(sparse_simulator):
    chain = start_chain(sparse_simulator) + [result.state for result in commit_rounds(sparse_simulator, 40)]
    for length in (1, 2, 19, 42):
        assert compact_chain([compact_chain(chain[:length]), *chain[length:]]) == compact_chain(chain)


def test_new_leader_merges_to_the_same_bytes(sparse_simulator):
    server, chain = sparse_simulator.server, start_chain(sparse_simulator)
    parts = dict(sparse_simulator.result.new_parts)
    for result in commit_rounds(sparse_simulator, 16):
        chain.append(result.state)
        parts |= result.new_parts
        state, total = (
            server.load_state([compact_chain(chain)], result.view, parts),
            create_sum(sparse_simulator),
        )
        assert server.merge_round(state, total, 2) == server.merge_round(sparse_simulator.state, total, 2)


def test_chain_with_a_gap_or_without_a_snapshot_is_refused(sparse_simulator):
    chain = start_chain(sparse_simulator) + [result.state for result in commit_rounds(sparse_simulator, 2)]
    for blobs in (chain[1:], [*chain[:2], chain[3]], [*chain, chain[3]]):
        for load in (compact_chain, sparse_simulator.server.load_state):
            with pytest.raises(ContainerError, match="cannot follow"):
                load(blobs)


def test_merge_that_is_not_committed_leaves_the_state_unchanged(sparse_simulator, monkeypatch):
    list(commit_rounds(sparse_simulator, 3))
    server, state, total = sparse_simulator.server, sparse_simulator.state, create_sum(sparse_simulator)
    expected = copy_arrays(state)
    result = server.merge_round(state, total, 2)
    model = server.export_model(state, result)
    with monkeypatch.context() as patch, pytest.raises(KeyError):
        patch.setattr(SparseAlgorithm, "get_view", lambda _, arrays: arrays["missing"])
        server.merge_round(state, total, 2)
    np.testing.assert_equal(state.get_arrays(), expected)
    assert server.merge_round(state, total, 2) == result
    state.apply_result(result)
    assert server.export_model(state) == model


def test_round_with_a_missing_part_can_be_applied_again(sparse_simulator):
    list(commit_rounds(sparse_simulator, 3))
    state = sparse_simulator.state
    result = sparse_simulator.server.merge_round(state, create_sum(sparse_simulator), 2)
    with pytest.raises(ContainerError, match="missing"):
        state.apply_chain([result.state], result.view, {})
    assert state.round == sparse_simulator.round
    state.apply_result(result)
    assert state.round == sparse_simulator.round + 1


@pytest.mark.parametrize("indices", [[3, 3], [-1, 0], [0, ROW_COUNT]])
def test_invalid_rows_of_an_algorithm_are_never_committed(sparse_simulator, monkeypatch, indices):
    rows = RowValues(np.array(indices), np.ones((2, WIDTH), np.float32))
    monkeypatch.setattr(SparseAlgorithm, "update_server", lambda *_: ({"table": rows}, {}))
    with pytest.raises(ValueError, match="rows of 'table'"):
        sparse_simulator.commit_sum(create_sum(sparse_simulator))


def test_model_has_only_the_nonzero_rows_of_a_table(sparse_simulator):
    list(commit_rounds(sparse_simulator, 10))
    arrays, parameters = sparse_simulator.state.get_arrays(), sparse_simulator.get_model().parameters
    np.testing.assert_array_equal(parameters["dense"], arrays["dense"])
    np.testing.assert_allclose(parameters["table"], arrays["table"], atol=1e-3)
    assert len(sparse_simulator.server.export_model(sparse_simulator.state)) < arrays["table"].nbytes / 10


def test_every_round_says_whether_the_algorithm_has_converged(sparse_simulator):
    assert sparse_simulator.result.metrics["converged"] == 0
    assert sparse_simulator.commit_sum(IntegerSum(sparse_simulator.result.layout))["converged"] == 0
    flags = [result.metrics["converged"] for result in commit_rounds(sparse_simulator, CONVERGED_STEP)]
    assert flags == [0] * (CONVERGED_STEP - 1) + [1]
