"""The threshold for a budget, against a search over all thresholds."""

import tracemalloc

import numpy as np
import pytest

from fallowmere.serving import score_chunks
from fallowmere.serving.alerts import describe_alerts, find_threshold
from fallowmere.serving.comparison import compare_scores
from fallowmere.training.quality import compute_bank_quality


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
@pytest.mark.parametrize("counts_all_rows", [False, True])
def test_threshold_has_the_most_alerts_within_the_budget(monkeypatch, dtype, counts_all_rows):
    monkeypatch.setattr(score_chunks, "CHUNK_ROW_COUNT", 7)
    rng = np.random.default_rng(0)
    for _ in range(500):
        # Tied, negative and adjacent values.
        values = rng.standard_normal(5).astype(dtype)
        scores = rng.choice(np.concatenate([values, np.nextafter(values, np.inf, dtype=dtype)]), 100)
        is_counted = np.ones(100, bool) if counts_all_rows else rng.random(100) < 0.8
        percent = int(rng.integers(101))
        counts = [
            (scores >= threshold).sum()
            for threshold in (*scores, np.inf)
            if 100 * (scores[is_counted] >= threshold).sum() <= percent * is_counted.sum()
        ]
        threshold = find_threshold(scores, percent / 100, None if counts_all_rows else ~is_counted)
        assert (scores >= threshold).sum() == (scores.astype(float) >= threshold).sum() == max(counts)


def test_amounts_count_by_magnitude_and_undefined_figures_are_none():
    scores, labels = np.array([0.9, 0.8, 0.1, 0.1]), np.array([True, True, True, False])
    point = describe_alerts("model", scores, labels, 0.85, np.array([-30, np.nan, 10]), rows_per_day=8)
    assert (point.recall, point.recall_by_amount, point.alerts_per_day) == (1 / 3, 0.75, 2)
    point = describe_alerts("model", scores, np.zeros(4, bool), 1.0, np.ones(0))
    assert (point.precision, point.recall, point.recall_by_amount, point.false_positive_rate) == (
        None,
        None,
        None,
        0,
    )


def draw_scores(row_count, fraud_rate):
    rng = np.random.default_rng(0)
    labels = rng.random(row_count) < fraud_rate
    logits = 3 * labels + rng.standard_normal((2, row_count)) + rng.standard_normal(row_count) - 5
    return labels, dict(zip("ab", (1 / (1 + np.exp(-logits))).round(4).astype(np.float32), strict=True))


@pytest.mark.parametrize("fraud_rate", [0.01, 0.1])
def test_comparison_does_not_depend_on_the_chunks(monkeypatch, fraud_rate):
    labels, scores = draw_scores(5000, fraud_rate)
    whole = compare_scores(labels, scores, 0.01)
    monkeypatch.setattr(score_chunks, "CHUNK_ROW_COUNT", 97)
    chunked = compare_scores(labels, scores, 0.01)
    for name in ("average_precision", "recall"):
        assert getattr(chunked.pairs[0], name).interval == pytest.approx(
            getattr(whole.pairs[0], name).interval
        )
    for model, expected in zip(chunked.models, whole.models, strict=True):
        quality = compute_bank_quality(labels, scores[model.name], 0.01)
        assert (model.average_precision, model.recall) == pytest.approx(
            (quality.average_precision, quality.recall)
        )
        assert model.calibration.brier_score == pytest.approx(np.mean((scores[model.name] - labels) ** 2))
        assert [item.row_count for item in model.calibration.bins] == [
            item.row_count for item in expected.calibration.bins
        ]


def test_comparison_and_threshold_need_no_copy_of_the_scores(monkeypatch):
    # `tracemalloc` would not see the workers.
    monkeypatch.setattr("fallowmere.serving.worker_pool.count_cores", lambda: 1)
    monkeypatch.setattr(score_chunks, "CHUNK_ROW_COUNT", 10_000)
    labels, scores = draw_scores(2_000_000, 0.002)
    tracemalloc.start()
    try:
        compare_scores(labels, scores, 0.01)
        describe_alerts("a", scores["a"], labels, find_threshold(scores["a"], 0.01, labels))
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak_bytes < scores["a"].nbytes / 2
