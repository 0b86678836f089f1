"""The server limits aligned steps, and reverts one that still makes the logits diverge."""

from dataclasses import replace

import numpy as np
import pytest

from fallowmere.bilevel.default import algorithm, server
from fallowmere.bilevel.default.divergence import MAX_REVERT_COUNT, DivergenceState, detect_divergence
from fallowmere.bilevel.default.momentum import MomentumState
from fallowmere.bilevel.default.objective import CURRENT_REVISION, FIFTH_REVISION
from fallowmere.bilevel.optimizers import clip_spectral_norm
from fallowmere.training import server as training_server
from tests.support.synthetic_banks import run_simulator, write_consortium

STEP_COUNT = 12  # The number of rounds before the injected step.


@pytest.fixture
def directory(tmp_path):
    return write_consortium(tmp_path / "data", 0, [-4] * 3, (20_000, 2000, 10_000))


def list_reverted_rounds(losses, round_indices=None):
    state, reverted = DivergenceState(), []
    for index, (round_index, loss) in enumerate(
        zip(round_indices or range(len(losses)), losses, strict=True)
    ):
        state, should_revert = detect_divergence(state, loss, round_index)
        reverted += [index] * should_revert
    return reverted


def inject_overshoot(simulator, monkeypatch):
    """Run a round whose step triples every dense matrix, and return the metrics of the next round."""
    point = simulator.state.get_arrays()["point"]
    momentum = MomentumState(np.zeros_like(point), -2 * point, scale=1.0)
    with monkeypatch.context() as patch:
        patch.setattr(server, "add_step", lambda *_: momentum)
        simulator.run_round(simulator.bank_ids)
    return simulator.run_round(simulator.bank_ids)


def disable_detection(monkeypatch):
    """Make round 0 lack the detector's arrays, like that of an earlier release."""
    monkeypatch.setattr(training_server, "create_divergence_arrays", dict)


@pytest.mark.parametrize("head", ["global", "local"])
def test_run_recovers_from_an_overshoot(directory, monkeypatch, head):
    simulator = run_simulator(directory, STEP_COUNT, is_masked=True, head=head)
    expected = simulator.evaluate().mean_average_precision
    metrics = inject_overshoot(simulator, monkeypatch)
    losses = [simulator.run_round(simulator.bank_ids)["outer_loss"] for _ in range(10)]
    assert max(losses) < 1
    assert metrics["reverted"] == 1
    assert simulator.evaluate().mean_average_precision > 0.97 * expected


def test_run_of_an_earlier_release_keeps_its_merges(directory, monkeypatch):
    disable_detection(monkeypatch)
    simulator = run_simulator(directory, STEP_COUNT, is_masked=True, head="global")
    metrics = inject_overshoot(simulator, monkeypatch)
    assert metrics["outer_loss"] > 2
    assert "reverted" not in metrics
    assert not any(name.startswith("divergence") for name in simulator.state.get_arrays())


def test_detection_does_not_change_a_stable_run(directory, monkeypatch):
    actual = run_simulator(directory, STEP_COUNT, is_masked=True).state.get_arrays()
    disable_detection(monkeypatch)
    for name, expected in run_simulator(directory, STEP_COUNT, is_masked=True).state.get_arrays().items():
        np.testing.assert_array_equal(actual[name], expected, err_msg=name)


@pytest.mark.parametrize(
    ("losses", "expected"),
    [
        pytest.param([0.5, 0.2, 1.9, 0.2], [2], id="abrupt"),
        pytest.param([0.15, 0.7, 0.8, 1.4], [3], id="gradual"),
        pytest.param([0.2, None, 0.0, 1.9], [3], id="missing_reports"),
        pytest.param([0.02, 0.9, 0.02], [], id="below_minimum_loss"),
        pytest.param([3.0, 4.0, 3.0], [], id="high_from_the_start"),
    ],
)
def test_only_a_high_and_rising_loss_is_divergence(losses, expected):
    assert list_reverted_rounds(losses) == expected


def test_restart_discards_the_reference_loss():
    assert list_reverted_rounds([0.1, 0.1, 1.5, 1.5], [0, 1, 0, 1]) == []


def test_false_losses_revert_a_limited_number_of_steps():
    assert len(list_reverted_rounds([0.1, 4.0] * 20)) == MAX_REVERT_COUNT


@pytest.mark.parametrize("revision", [FIFTH_REVISION, CURRENT_REVISION])
def test_aligned_steps_are_limited_without_trusted_frauds(tmp_path, monkeypatch, revision):
    """A step of rank 1 at the limit `max_change` multiplies the logits, and no `outer_loss` would show it."""
    monkeypatch.setattr(algorithm, "CURRENT_REVISION", revision)
    directory = write_consortium(tmp_path / "data", 0, [-4] * 3, (20_000, 1, 10))
    simulator = run_simulator(directory, STEP_COUNT, is_masked=True, head="global")
    monkeypatch.setattr(server, "solve_newton_step", lambda *arguments: np.full_like(arguments[3], 100))
    monkeypatch.setattr(server, "adapt_scale", lambda state, *_: replace(state, scale=1.0))
    assert "outer_loss" not in simulator.run_round(simulator.bank_ids)
    network, step = simulator.learner.model.network, simulator.state.get_arrays()["momentum/step"]
    largest_norm = max(np.linalg.norm(matrix, 2) for matrix in network.unpack_matrices(step))
    assert (largest_norm < 0.51) == (revision == CURRENT_REVISION)


@pytest.mark.parametrize("scale", [0.01, 1])
def test_spectral_norm_is_clipped_only_above_its_limit(scale):
    rng = np.random.default_rng(0)
    matrix = scale * (np.outer(rng.normal(size=65), rng.normal(size=64)) + rng.normal(size=(65, 64)))
    expected = matrix * min(0.8 / np.linalg.norm(matrix, 2), 1)
    clip_spectral_norm(matrix, 0.8)
    np.testing.assert_allclose(matrix, expected, rtol=1e-3)
