"""The mechanisms of the default algorithm that the contract and the closed form do not cover."""

import numpy as np
import pytest

from fallowmere.bilevel.arrays import create_scalar
from fallowmere.bilevel.default import Fallowmere, FallowmereOptions, census, curvature, monitor, stopping
from fallowmere.bilevel.default.kronecker import Factors, pack_triangles, unpack_symmetric
from fallowmere.bilevel.default.momentum import MomentumState, adapt_scale, add_step
from fallowmere.bilevel.default.prior import solve_newton_step, update_precisions
from fallowmere.bilevel.default.structure import DenseLayout, Table
from fallowmere.bilevel.default.tables import initialize_history, update_table
from fallowmere.bilevel.default.version_one import REMOVED_OPTIONS
from fallowmere.bilevel.problem import ENCODER, HeldOutScores
from fallowmere.bilevel.registry import create_algorithm, parse_options
from fallowmere.bilevel.segments import RowValues
from fallowmere.errors import InputError
from fallowmere.training.quality import compute_bank_quality
from tests.support.federation import Federation
from tests.support.quadratic import (
    DEFAULT_OPTIONS,
    compute_hypergradient,
    create_banks,
    create_point,
    get_point,
    join_outer,
)


@pytest.fixture
def rng():
    return np.random.default_rng(0)


def create_federation(head="global", **options):
    algorithm = Fallowmere(head, 20, FallowmereOptions(**DEFAULT_OPTIONS | options))
    banks = create_banks(np.random.default_rng(0), 4)
    return Federation(algorithm, banks, create_point(np.random.default_rng(1)))


def draw_covariance(rng, size):
    root = rng.standard_normal((size, size), np.float32)
    return root @ root.T / size + np.float32(0.1) * np.eye(size, dtype=np.float32)


def add_arrays(all_arrays):
    return {name: sum(arrays[name] for arrays in all_arrays) for name in all_arrays[0]}


@pytest.mark.parametrize(
    "factor",
    [2, pytest.param(5, marks=pytest.mark.xfail(strict=True, reason="the drift correction misses its goal"))],
)
def test_correction_removes_most_of_the_drift(factor):
    def measure_mean_norm(correction):
        federation, norms = create_federation(correction=correction, local_step=5.0), []
        for _ in range(200):
            federation.run_round()
            point = join_outer(get_point(federation))
            norms.append(np.linalg.norm(compute_hypergradient(federation.problems, "global", point)))
        return np.mean(norms[100:])

    assert measure_mean_norm(1.0) < measure_mean_norm(0.0) / factor


@pytest.mark.parametrize("head", ["global", "local"])
def test_bank_that_missed_a_round_ignores_its_cached_state(head):
    federation = create_federation(head)
    federation.run_rounds(3)

    def compute_direction(private_state):
        view = federation.algorithm.get_view(federation.state)
        return federation.algorithm.update_client(view, private_state, federation.problems[0], None)[0][
            "direction/0"
        ]

    assert not np.array_equal(compute_direction(federation.private_states[0]), compute_direction({}))
    federation.run_round([1, 2, 3])
    np.testing.assert_array_equal(compute_direction(federation.private_states[0]), compute_direction({}))


def test_direction_of_the_shared_head_does_not_depend_on_the_private_head():
    federation = create_federation("local", local_step=0.0)
    federation.run_rounds(3)
    view, private = federation.algorithm.get_view(federation.state), federation.private_states[0]
    first, second = (
        federation.algorithm.update_client(view, state, federation.problems[0], None)[0]
        for state in (private, private | {"inner/head": private["inner/head"] + 1})
    )
    assert not np.array_equal(first["direction/0"], second["direction/0"])
    np.testing.assert_array_equal(first["direction/1"], second["direction/1"])


def test_factors_converge_to_the_covariance_of_the_mean_direction(rng):
    layout, covariances = DenseLayout({ENCODER: [(5, 3)]}), (draw_covariance(rng, 5), draw_covariance(rng, 3))
    root, batch_count = np.linalg.cholesky(np.kron(*covariances)), 2000
    state = curvature.initialize_curvature(layout, 0.1)
    for round_index in range(5):
        whitening = curvature.Basis.unpack(layout, state.whiteners)
        directions = np.sqrt(batch_count) * rng.standard_normal((batch_count, 15)) @ root.T
        moments = curvature.measure_moments(layout, [*map(whitening.multiply, directions)], state.norms)
        state = curvature.update_curvature(state, whitening.invert(), moments, round_index, 0.1)
    [factors] = unpack_symmetric(state.factors, layout.shapes)
    error = np.kron(factors.left[0], factors.right[0]) - np.kron(*covariances)
    assert np.linalg.norm(error) < 0.05 * np.linalg.norm(np.kron(*covariances))


def test_padded_blocks_of_a_large_matrix_are_inverted(rng):
    layout = DenseLayout({ENCODER: [(401, 7)]})
    state = curvature.initialize_curvature(layout, 0.1)
    whitening = curvature.Basis.unpack(layout, state.whiteners + rng.random(state.whiteners.size, np.float32))
    vector = rng.standard_normal(401 * 7, np.float32)
    np.testing.assert_allclose(whitening.invert().multiply(whitening.multiply(vector)), vector, atol=1e-4)


def test_newton_step_matches_a_dense_solve(rng):
    layout, left, right = DenseLayout({ENCODER: [(5, 3)]}), draw_covariance(rng, 5), draw_covariance(rng, 3)
    penalties, gradient = rng.random(5, np.float32) + 0.1, rng.standard_normal(15, np.float32)
    step = solve_newton_step(
        layout, pack_triangles([Factors(left[None], right[None])]), penalties, gradient, 0
    )
    expected = np.linalg.solve(np.kron(left, right) + np.diag(np.repeat(penalties, 3)), gradient)
    np.testing.assert_allclose(step, expected, atol=1e-4)


def test_precision_of_a_well_determined_row_is_its_inverse_mean_square():
    layout, identity = DenseLayout({ENCODER: [(2, 8)]}), np.eye(8, dtype=np.float32)[None]
    factors, precisions = pack_triangles([Factors(identity[:, :2, :2], identity)]), np.full(2, 10, np.float32)
    for _ in range(6):
        precisions = update_precisions(precisions, layout, factors, np.repeat(np.float32([0.3, 0.1]), 8), 1e6)
    np.testing.assert_allclose(precisions, [1 / 0.3**2, 1 / 0.1**2], rtol=0.03)


def test_step_scale_stabilizes_steps_that_are_ten_times_too_long():
    point, state = np.ones(3, np.float32), MomentumState(np.zeros(3, np.float32), np.zeros(3, np.float32))
    for _ in range(60):
        state = add_step(adapt_scale(state, point, 0.5), 10 * point, point, 0.5)
        point = point - state.get_change(0.5)
    assert np.abs(point).max() < 1e-3


@pytest.mark.parametrize(("threshold", "expected"), [(0, 16 / 21), (2, 8 / 21), (5, 0)])
def test_table_row_reaches_its_posterior_mode_however_often_the_data_repeats(threshold, expected):
    table, values = Table(1, 1, 1, precision=5, step=1, threshold=threshold), np.zeros(3, np.float32)
    history = initialize_history(table, values, 0)
    for round_index in range(300):
        # The whole data has the loss 16 (w - 1)^2 / 2, so the standard error of the gradient is 4.
        total = RowValues(np.array([1]), np.float32([[16 * (values[1] - 1), 16]]))
        changed_values, changed_history = update_table(table, values, history, total, round_index, 1)
        changed_values.write_to(values)
        changed_history.write_to(history)
    np.testing.assert_allclose(values, [0, expected, 0], atol=0.01)


def test_plain_census_is_within_a_bounded_factor_of_the_masked_one():
    rng = np.random.default_rng(0)
    for counts, masked_count in (([100] * 3, 450), ([4000, 5, 5], 2005)):
        ratios = []
        for seeds in rng.integers(2**32, size=(200, 3)).tolist():
            pairs = zip(counts, seeds, strict=True)
            sums = add_arrays([census.report_plain_count(count, 1, seed, True) for count, seed in pairs])
            ratios.append(census.update_census(census.Census(), sums, 3).example_count / masked_count)
        assert np.median(ratios) == pytest.approx(1, rel=0.25)
        assert np.abs(np.log(ratios)).max() < np.log(4.3)


def test_plain_upload_hides_the_count_as_well_in_both_segments():
    reports = [census.report_plain_count(1000, 1, secret_seed, True) for secret_seed in range(5000)]
    counts, log_counts = (
        np.hstack([item[key] for item in reports]) for key in (census.COUNT, census.LOG_COUNT)
    )
    np.testing.assert_allclose(np.log(counts), log_counts + census.CENTRAL_LOG_COUNT, rtol=1e-5)
    assert np.median(np.abs(np.log(counts / 1000))) > np.log(2)


def test_census_is_accurate_for_the_consortium_but_not_for_a_bank():
    reports = [census.report_count(1000, secret_seed, True) for secret_seed in range(600)]
    estimate = census.update_census(census.Census(), add_arrays(reports), 600)
    assert (estimate.bank_count, np.exp(estimate.mean_log_count)) == (600, pytest.approx(1000, rel=0.2))
    errors = [
        census.update_census(census.Census(), report, 1).mean_log_count - np.log(1000) for report in reports
    ]
    assert np.median(np.abs(errors)) > np.log(2)


@pytest.mark.parametrize(("counts", "expected"), [([16_000, *[14] * 6], 8000), ([1000] * 7, 10_500)])
def test_masked_census_counts_at_least_half_of_the_sum(rng, counts, expected):
    estimate = census.Census()
    for round_index in range(200):
        reports = [
            census.report_count(count, rng, round_index == 0)
            | {census.COUNT: census.report_summand(count, rng)}
            for count in counts
        ]
        estimate = census.update_census(estimate, add_arrays(reports), len(counts))
    assert estimate.example_count == pytest.approx(expected, rel=0.15)


@pytest.mark.parametrize(("absent_count", "is_kept"), [(0, True), (5, False)])
def test_slow_rise_of_the_validation_loss_counts_only_in_a_constant_cohort(absent_count, is_kept):
    state = stopping.StoppingState(create_scalar(0))
    for round_index, change in enumerate([-0.3] * 10 + [0.02] * 40):
        total = 20 * stopping.report_loss(change, 0.0)[0]
        state = stopping.update_stopping(
            state, total, 20 + absent_count, 1000, create_scalar(round_index - 1), round_index
        )
    assert stopping.get_best_point(state, create_scalar(49), 50) == state.best_round
    assert (10 <= state.best_round < 25) == is_kept


def test_live_average_precision_matches_the_exact_one(rng):
    labels = np.arange(200) < 2
    logits = (rng.standard_normal((3000, 200)) + 3 * labels - 3).astype(np.float32)
    sums = add_arrays([monitor.report_scores(HeldOutScores(1, 1, row, labels), rng) for row in logits])
    metrics = monitor.update_monitor(monitor.initialize_monitor(), sums)[1]
    expected = compute_bank_quality(np.tile(labels, 3000), logits.ravel())
    assert metrics["held_out_average_precision"] == pytest.approx(expected.average_precision, abs=0.02)
    assert metrics["held_out_recall"] == pytest.approx(expected.recall, abs=0.02)


def test_removed_options_are_ignored():
    assert parse_options("default", "local", dict.fromkeys(REMOVED_OPTIONS, 0.123)) == FallowmereOptions()


@pytest.mark.parametrize(("option", "value"), [("correction", 1.5), ("momentum", 1.0), ("damping", 0)])
def test_option_out_of_range_is_refused(option, value):
    with pytest.raises(InputError, match=option):
        create_algorithm("default", "global", 1, {option: value})
