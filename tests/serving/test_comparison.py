"""The statistics of `fallowmere evaluate`."""

import numpy as np
import pytest

from fallowmere.serving import paired_bootstrap
from fallowmere.serving.comparison import MIN_CLASS_ROW_COUNT, Verdict, compare_scores
from fallowmere.training.quality import compute_bank_quality


def draw_scores(rng, fraud_count, legitimate_count, **separations):
    """Return labels, and for each name scores that share part of their noise with the others."""
    labels = np.arange(fraud_count + legitimate_count) < fraud_count
    shared = rng.standard_normal(len(labels))
    return labels, {
        name: (separation * labels + 0.8 * shared + 0.6 * rng.standard_normal(len(labels))).astype(np.float32)
        for name, separation in separations.items()
    }


def test_figures_of_a_worked_example():
    labels = np.array([True, False, True, False, False, False])
    scores = np.array([0.9, 0.6, 0.3, 0.3, 0.05, 0.0], np.float32)
    (model,) = compare_scores(labels, {"model": scores}, false_positive_rate=0.25).models
    assert (model.average_precision, model.recall) == (0.75, 0.5)
    assert compare_scores(labels, {"model": scores}, 0.5).models[0].recall == 1
    assert model.calibration.ratio == pytest.approx(2.15 / 2)
    assert model.calibration.brier_score == pytest.approx((0.01 + 0.36 + 0.49 + 0.09 + 0.0025) / 6)
    counts = [(entry.row_count, entry.fraud_count) for entry in model.calibration.bins]
    assert counts == [(1, 0), (0, 0), (1, 0), (2, 1), (2, 1)]
    assert compare_scores(labels, {"points": 1000 * scores}, 0.25).models[0].calibration is None


@pytest.mark.parametrize(("fraud_count", "decimals"), [(60, 6), (60, 0), (3000, 6)])
def test_interval_matches_a_bootstrap_over_single_rows(fraud_count, decimals):
    rng = np.random.default_rng(0)
    labels, scores = draw_scores(rng, fraud_count, 6000, a=2.5, b=2.0)
    scores = {name: values.round(decimals) for name, values in scores.items()}
    differences = []
    for rows in rng.integers(len(labels), size=(1000, len(labels))):
        first, second = (compute_bank_quality(labels[rows], values[rows]) for values in scores.values())
        differences.append((first.average_precision - second.average_precision, first.recall - second.recall))
    (pair,) = compare_scores(labels, scores, 0.01).pairs
    expected_intervals = np.quantile(differences, [0.025, 0.975], axis=0).T
    for difference, expected in zip((pair.average_precision, pair.recall), expected_intervals, strict=True):
        assert difference.interval == pytest.approx(expected, abs=0.12 * (expected[1] - expected[0]))


def test_equally_good_models_are_rarely_told_apart(monkeypatch):
    monkeypatch.setattr(paired_bootstrap, "REPLICATE_COUNT", 400)
    rng = np.random.default_rng(1)
    trials = (draw_scores(rng, MIN_CLASS_ROW_COUNT, 1000, a=2.0, b=2.0) for _ in range(200))
    assert sum(compare_scores(*trial, 0.01).best_model is not None for trial in trials) <= 16


@pytest.mark.parametrize(("fraud_count", "legitimate_count"), [(MIN_CLASS_ROW_COUNT, 1000), (300, 6000)])
def test_shuffled_labels_rarely_give_a_better_model(monkeypatch, fraud_count, legitimate_count):
    monkeypatch.setattr(paired_bootstrap, "REPLICATE_COUNT", 200)
    rng = np.random.default_rng(4)
    labels, scores = draw_scores(rng, fraud_count, legitimate_count, a=2.5, b=1.0)
    assert (
        sum(compare_scores(rng.permutation(labels), scores, 0.01).best_model is not None for _ in range(200))
        <= 16
    )


@pytest.mark.parametrize("noise", [1e-4, 1e-3])
def test_rounding_errors_make_no_model_better(monkeypatch, noise):
    monkeypatch.setattr(paired_bootstrap, "REPLICATE_COUNT", 200)
    rng = np.random.default_rng(5)
    for _ in range(15):
        labels, scores = draw_scores(rng, 400, 20_000, exact=2.5)
        scores["rounded"] = scores["exact"] + noise * rng.standard_normal(len(labels))
        (pair,) = compare_scores(labels, scores, 0.01).pairs
        assert pair.verdict is Verdict.EQUIVALENT


def test_one_exchanged_pair_of_rows_gives_intervals_that_reach_zero():
    labels, scores = draw_scores(np.random.default_rng(6), 3000, 50_000, exact=2.5)
    first_unflagged = np.flatnonzero(~labels)[np.argsort(-scores["exact"][~labels])[500]]
    scores["exact"][0] = np.nextafter(scores["exact"][first_unflagged], np.inf)
    scores["exchanged"] = scores["exact"].copy()
    scores["exchanged"][[0, first_unflagged]] = scores["exact"][[first_unflagged, 0]]
    (pair,) = compare_scores(labels, scores, 0.01).pairs
    for difference in (pair.average_precision, pair.recall):
        assert difference.interval[0] <= 0 < difference.value


def test_conclusion_names_each_verdict():
    rng = np.random.default_rng(2)
    labels, scores = draw_scores(rng, 80, 4000, weak=0.5, strong=2.6, close=2.35)
    comparison = compare_scores(labels, scores | {"copy": scores["strong"] * 2}, 0.01)
    assert comparison.best_model is None
    assert comparison.conclusion == (
        "strong is better than weak. strong is as good as copy, within 5% of its average precision. "
        "Too few frauds to tell whether strong is better than close."
    )
    del scores["close"]
    assert compare_scores(labels, scores, 0.01).best_model == "strong"


@pytest.mark.parametrize(
    ("fraud_count", "legitimate_count", "expected"),
    [(0, 0, "frauds"), (0, 50, "frauds"), (5, 500, "frauds"), (50, 0, "legitimate"), (50, 3, "legitimate")],
)
def test_too_few_rows_decide_nothing(fraud_count, legitimate_count, expected):
    labels, scores = draw_scores(np.random.default_rng(3), fraud_count, legitimate_count, a=20.0, b=-20.0)
    comparison = compare_scores(labels, scores, 0.01)
    assert comparison.conclusion.startswith(f"Too few {expected}")
    assert {pair.verdict for pair in comparison.pairs} <= {Verdict.TOO_FEW_FRAUDS}
