"""The mechanisms of the default algorithm that the contract and the closed form do not cover."""

from dataclasses import replace
from unittest import mock

import numpy as np
import pytest

from fallowmere.bilevel.arrays import create_scalar, get_group
from fallowmere.bilevel.default import Fallowmere, FallowmereOptions
from fallowmere.bilevel.default.client import compute_freshness
from fallowmere.bilevel.default.monitor import (
    Statistics,
    estimate_positive_ratio,
    initialize_monitor,
    update_monitor,
)
from fallowmere.bilevel.default.penalties import compute_input_penalty, shrink_in_place
from fallowmere.bilevel.default.server import FULL_COHORT_SIZE
from fallowmere.bilevel.default.spectral import equalize_spectra
from fallowmere.bilevel.default.state import (
    AVERAGE,
    CURVATURE,
    DIRECTION,
    DISTINCT_BATCHES,
    RESIDUAL,
    ROUND,
    STEP_SCALE,
    UNCORRECTED_ROUNDS,
)
from fallowmere.bilevel.problem import EMBEDDING, ENCODER, HEAD, WEIGHTING, HeldOutScores
from fallowmere.bilevel.registry import create_algorithm
from fallowmere.errors import InputError
from fallowmere.training.quality import compute_bank_quality
from tests.support.federation import Federation
from tests.support.quadratic import (
    DEFAULT_OPTIONS,
    OUTER_SIZES,
    QuadraticBank,
    compute_hypergradient,
    create_banks,
    create_point,
    join_outer,
)

LOCAL_STEPS = 20


@pytest.fixture
def banks():
    return create_banks(np.random.default_rng(0), 4)


def create_federation(banks, head="global", **options):
    algorithm = Fallowmere(head, LOCAL_STEPS, FallowmereOptions(**DEFAULT_OPTIONS | options))
    return Federation(algorithm, banks, create_point(np.random.default_rng(1)))


def compute_hypergradient_norm(federation):
    return np.linalg.norm(compute_hypergradient(federation.problems, "global", join_outer(federation.state)))


def test_correction_removes_most_of_the_drift(banks):
    corrected, uncorrected = create_federation(banks), create_federation(banks, correction=0.0)
    for federation in (corrected, uncorrected):
        federation.run_rounds(300)
    assert compute_hypergradient_norm(corrected) < compute_hypergradient_norm(uncorrected) / 10


def test_decay_of_the_local_steps_removes_the_drift_of_stateless_banks():
    banks = create_banks(np.random.default_rng(0), FULL_COHORT_SIZE)
    decaying, constant = create_federation(banks), create_federation(banks, local_decay_rounds=1e9)
    for federation in (decaying, constant):
        for _ in range(300):
            federation.run_round()
            federation.discard_private_states()
    assert compute_hypergradient_norm(decaying) < compute_hypergradient_norm(constant) / 10


def test_rounds_count_as_uncorrected_by_the_share_of_stale_caches():
    federation = create_federation(create_banks(np.random.default_rng(0), 32))
    federation.run_rounds(5)
    assert federation.state[UNCORRECTED_ROUNDS] == 1
    federation.private_states[0] = {}
    federation.run_round()
    assert federation.state[UNCORRECTED_ROUNDS] == 1 + 1 / 32


def test_steps_of_a_small_sample_of_banks_shrink_with_the_root_of_its_size(banks):
    def measure_step(contributor_count, has_cache):
        federation = create_federation(banks[:1], divergence_ratio=1e9)
        federation.run_rounds(2)
        state = federation.state
        if not has_cache:
            federation.discard_private_states()
        [upload] = federation.run_round()
        sums = {name: contributor_count * vector for name, vector in upload.items()}
        next_state, _ = federation.algorithm.update_server(state, sums, contributor_count)
        return np.concatenate([next_state[name] - state[name] for name in (*OUTER_SIZES, HEAD)])

    for has_cache, expected_share in ((False, np.sqrt(1 / 3)), (True, 1)):
        full_step = measure_step(FULL_COHORT_SIZE, has_cache)
        small_step = measure_step(FULL_COHORT_SIZE // 3, has_cache)
        np.testing.assert_allclose(small_step, expected_share * full_step, rtol=0.02)


def test_indirect_share_scales_the_hessian_term_of_the_encoder_but_not_of_the_weights(banks):
    federation = create_federation(banks)
    federation.run_rounds(3)
    view = federation.algorithm.get_view(federation.state)
    none, quarter, whole = (
        Fallowmere(
            "global", 1, FallowmereOptions(**DEFAULT_OPTIONS | {"indirect_share": share})
        ).update_client(view, {}, banks[0], None)[0]
        for share in (0, 0.25, 1)
    )
    hessian_term = whole[ENCODER] - none[ENCODER]
    assert np.linalg.norm(hessian_term) > 0.1
    np.testing.assert_allclose(quarter[ENCODER] - none[ENCODER], hessian_term / 4, atol=1e-5)
    np.testing.assert_array_equal(none[WEIGHTING], whole[WEIGHTING])


def test_large_bank_takes_more_steps_only_while_its_examples_are_new(banks):
    def list_step_counts(large_size, round_count):
        sizes = [large_size, *[1] * 7]
        federation = create_federation([replace(banks[0], batches_per_epoch=size) for size in sizes])
        federation.run_rounds(round_count)
        with mock.patch.object(QuadraticBank, "draw_sample", autospec=True) as draw_sample:
            draw_sample.side_effect = lambda bank, rng, batch_count: bank
            federation.run_round([0, 1])
        return [call.args[2] for call in draw_sample.call_args_list]

    assert list_step_counts(1e9, 10) == [4 * LOCAL_STEPS, LOCAL_STEPS]
    assert list_step_counts(30, 10) == [LOCAL_STEPS, LOCAL_STEPS]


@pytest.mark.parametrize("head", ["global", "local"])
def test_bank_that_was_absent_for_long_ignores_its_cached_state(banks, head):
    federation = create_federation(banks, head)
    federation.run_rounds(3)
    private_state = federation.private_states[0]
    corrupted = {
        key: vector + 100 if key.startswith((DIRECTION, RESIDUAL)) else vector
        for key, vector in private_state.items()
    }

    def compute_difference():
        view = federation.algorithm.get_view(federation.state)
        first, second = (
            federation.algorithm.update_client(view, state, banks[0], None)[0]
            for state in (private_state, corrupted)
        )
        return max(np.abs(first[key] - second[key]).max() for key in first)

    assert compute_difference() > 1
    for _ in range(10):
        federation.run_round([1, 2, 3])
    assert compute_difference() == 0


def test_state_cached_in_a_later_round_of_another_run_is_ignored():
    assert compute_freshness({ROUND: create_scalar(3)}, {ROUND: create_scalar(2)}, FallowmereOptions()) == 1
    assert compute_freshness({ROUND: create_scalar(3)}, {ROUND: create_scalar(40)}, FallowmereOptions()) == 0


def test_diverged_point_is_rolled_back_and_training_recovers(banks):
    federation = create_federation(banks)
    federation.run_rounds(30)
    average = get_group(AVERAGE, federation.state)
    federation.state = federation.state | {ENCODER: federation.state[ENCODER] + 1000}
    federation.run_round()
    np.testing.assert_equal({name: federation.state[name] for name in average}, average)
    assert federation.state[STEP_SCALE] == 0.5
    assert compute_freshness(federation.state, federation.private_states[0], FallowmereOptions()) == 0

    undisturbed = create_federation(banks)
    undisturbed.run_rounds(331)
    federation.run_rounds(300)
    assert federation.state[STEP_SCALE] == 1
    np.testing.assert_allclose(federation.state[ENCODER], undisturbed.state[ENCODER], atol=0.05)


def test_inner_step_follows_the_curvature(banks):
    """At the configured step, a Hessian with eigenvalues of 30 to 300 would diverge within a round."""
    stiff_banks = [replace(bank, inner_hessian=100 * bank.inner_hessian) for bank in banks]
    federation = create_federation(stiff_banks, max_direction_norm=1.0)
    federation.run_rounds(20)
    assert 100 < federation.state[CURVATURE] < 600
    gradient = np.mean(
        [bank.compute_train_gradient(federation.state, 0)[HEAD] for bank in stiff_banks], axis=0
    )
    assert np.linalg.norm(gradient) < 1


def test_distinct_batches_saturate_at_the_data_of_the_consortium(banks):
    sizes = [2, 10, 30, 0]
    federation = create_federation(
        [replace(bank, batches_per_epoch=size) for bank, size in zip(banks, sizes, strict=True)]
    )
    federation.run_rounds(20)
    assert federation.state[DISTINCT_BATCHES] == pytest.approx(sum(sizes), rel=1e-3)


def test_outer_steps_are_annealed_only_when_the_data_is_exhausted(banks):
    def measure_last_step(batches_per_epoch):
        problems = [replace(bank, batches_per_epoch=batches_per_epoch) for bank in banks]
        federation = create_federation(problems, spectral_step=1e-3, annealing_start=2.0)
        federation.run_rounds(20)
        before = federation.state[ENCODER]
        federation.run_round()
        return np.linalg.norm(federation.state[ENCODER] - before)

    assert measure_last_step(5) == pytest.approx(measure_last_step(1e9) / (2 * 20 / 2) ** 2, rel=0.3)


@pytest.mark.parametrize(
    ("option", "value", "block"),
    [
        ("weight_decay", 0.05, ENCODER),
        ("weighting_decay", 0.05, WEIGHTING),
        ("input_penalty", 1.0, ENCODER),
        ("embedding_penalty", 2.0, EMBEDDING),
    ],
)
def test_regularizer_acts_only_on_reused_examples(banks, option, value, block):
    def compute_norm_ratio(batches_per_epoch):
        problems = [replace(bank, batches_per_epoch=batches_per_epoch) for bank in banks]
        regularized, plain = create_federation(problems, **{option: value}), create_federation(problems)
        for federation in (regularized, plain):
            federation.run_rounds(20)
        return np.linalg.norm(regularized.state[block]) / np.linalg.norm(plain.state[block])

    assert compute_norm_ratio(1) < 0.95
    assert compute_norm_ratio(1e9) == pytest.approx(1, abs=0.005)


def test_input_penalty_is_a_ridge_that_is_stronger_for_rows_of_small_norm():
    matrix = np.array([[3, 4], [0, -5], [0.003, 0.004], [0, 0]], np.float32)
    np.testing.assert_allclose(compute_input_penalty(matrix), matrix * [[1], [1], [11], [0]], rtol=1e-4)
    assert not compute_input_penalty(np.zeros_like(matrix)).any()


def test_shrinkage_stops_at_zero():
    assert shrink_in_place(np.array([-3, -1, 0.5, 2], np.float32), 1).tolist() == [-2, 0, 0, 1]


def test_private_head_of_a_small_bank_stays_closer_to_the_prior(banks):
    problems = [replace(banks[0], batches_per_epoch=size) for size in (1, 1000)]
    federation = create_federation(problems, "local", shrinkage=10.0)
    small, large = (
        np.linalg.norm(federation.personalize(index)[HEAD] - federation.state[HEAD]) for index in (0, 1)
    )
    assert small < large / 2


def measure_statistics(loss, weight, logits=(), labels=()):
    scores = HeldOutScores(loss * weight, weight, np.array(logits, np.float32), np.array(labels, bool))
    return Statistics.from_segments(Statistics.measure(scores, 1, 0, 0, 0).to_segments())


def test_live_average_precision_matches_the_exact_one():
    rng = np.random.default_rng(0)
    labels = rng.random(50_000) < 0.02
    logits = rng.normal(-3, 1, len(labels)) + 2 * labels
    _, metrics, _ = update_monitor(initialize_monitor(), measure_statistics(0.2, 1, logits, labels), 2)
    expected = compute_bank_quality(labels, logits).average_precision
    assert metrics == pytest.approx({"held_out_average_precision": expected, "outer_loss": 0.2}, rel=0.03)


@pytest.mark.parametrize(
    ("loss", "weight", "expected"),
    [(0.3, 5, False), (0.6, 5, True), (1.0, 0.05, False), (20, 0.05, True), (20, 0, False)],
)
def test_divergence_needs_evidence(loss, weight, expected):
    state, _, _ = update_monitor(initialize_monitor(), measure_statistics(0.2, 5), 2)
    assert update_monitor(state, measure_statistics(loss, weight), 2)[2] == expected


def test_lasting_rise_of_the_loss_stops_causing_rollbacks():
    state, _, _ = update_monitor(initialize_monitor(), measure_statistics(0.2, 5), 2)
    verdicts = []
    for _ in range(10):
        state, _, has_diverged = update_monitor(state, measure_statistics(1.0, 5), 2)
        verdicts.append(has_diverged)
    assert verdicts[0]
    assert not verdicts[-1]


@pytest.mark.parametrize(
    ("positive_counts", "expected"),
    [
        ([(0, 0)], 1),
        ([(0, 2)], 0.5),
        ([(20, 40)] * 30, 0.5),
        ([(30, 20)] * 30, 1.5),
        ([(10, 20)] * 29 + [(900, 0)], 0.51),
    ],
    ids=[
        "no trusted rows",
        "little evidence",
        "false positives",
        "missed frauds",
        "one bank with added frauds",
    ],
)
def test_positive_ratio_compares_the_trusted_with_the_noisy_fraud_rate(positive_counts, expected):
    scores = [HeldOutScores(0, 0, np.zeros(0), np.zeros(0, bool), counts) for counts in positive_counts]
    segments = [Statistics.measure(item, 1, 0, 0, 0).to_segments() for item in scores]
    totals = Statistics.from_segments({name: sum(item[name] for item in segments) for name in segments[0]})
    state, _, _ = update_monitor(initialize_monitor(), totals, 2)
    assert estimate_positive_ratio(state) == pytest.approx(expected, rel=0.03)


def test_spectral_step_keeps_singular_vectors_and_equalizes_values():
    rng = np.random.default_rng(0)
    left, right = (np.linalg.qr(rng.standard_normal((size, 3)))[0] for size in (5, 4))
    values = np.array([8, 1, 0])
    direction = np.concatenate([(left * values @ right.T).ravel(), np.zeros(6)], dtype=np.float32)
    step, scales = equalize_spectra(direction, [(5, 4), (1, 6)], np.array([0.25, 0], np.float32), 0.5, 0.08)
    np.testing.assert_allclose(scales, [1.25, 0], rtol=1e-5)
    np.testing.assert_allclose(step[:20].reshape(5, 4), left * (values / (values + 0.1)) @ right.T, atol=1e-4)
    assert not step[20:].any()


@pytest.mark.parametrize(
    ("option", "value"), [("correction", 1.5), ("inner_step", float("nan")), ("divergence_ratio", 1.0)]
)
def test_option_out_of_range_is_refused(option, value):
    with pytest.raises(InputError, match=option):
        create_algorithm("default", "global", 1, {option: value})
