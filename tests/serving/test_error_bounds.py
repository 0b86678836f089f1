"""`explain` reports an error rate only where the evidence determines it."""

import numpy as np
import pytest

from fallowmere.serving.error_bounds import compute_error_bounds, estimate_error_rates
from fallowmere.serving.label_noise import count_scores, fit_label_noise

ROW_COUNT = 200_000


def draw_rows(seed):
    """Return the generator, and each row's fraud probability, true label and source."""
    rng = np.random.default_rng(seed)
    probabilities = 1 / (1 + np.exp(rng.normal(5, 1.5, ROW_COUNT)))
    return rng, probabilities, rng.random(ROW_COUNT) < probabilities, rng.integers(3, size=ROW_COUNT)


def explain_sources(scores, sources, labels, is_fraud, trusted_count=16_000, is_kept=True):
    """Return the reported error rates by source and label, and each source's bounds."""
    groups = np.where(is_kept, 2 * sources + labels, -1)
    counts = [count_scores(scores[groups == group]) for group in range(2 * sources.max() + 2)]
    histograms = np.array(counts, float).reshape(len(counts) // 2, 2, -1)
    trusted = scores[:trusted_count], is_fraud[:trusted_count]
    noise = fit_label_noise(histograms, *trusted)
    bounds = compute_error_bounds(histograms, noise, *trusted)
    return estimate_error_rates(histograms, noise, bounds), bounds


@pytest.mark.parametrize("trusted_count", [0, 300, 16_000])
@pytest.mark.parametrize("seed", range(3))
def test_random_scores_blame_no_exact_source(seed, trusted_count):
    rng, probabilities, is_fraud, sources = draw_rows(seed)
    rates, bounds = explain_sources(
        rng.permutation(probabilities), sources, is_fraud, is_fraud, trusted_count
    )
    assert rates == {}
    assert [entry.minimum for entry in bounds] == [0, 0, 0]


def test_source_with_more_labels_than_the_bank_has_frauds_is_bounded_under_random_scores():
    rng, probabilities, is_fraud, sources = draw_rows(0)
    labels = is_fraud | (rng.random(ROW_COUNT) < 0.3 * (sources == 2))
    _, bounds = explain_sources(rng.permutation(probabilities), sources, labels, is_fraud)
    assert 0.7 < bounds[2].minimum < 1 - is_fraud[labels & (sources == 2)].mean()


def test_rule_source_without_legitimate_rows_gets_a_true_bound_and_no_estimate():
    _, scores, is_fraud, sources = draw_rows(0)
    labels = is_fraud | (sources == 2) & (scores > 0.1)
    sources = np.where(labels, sources, 3)
    rates, bounds = explain_sources(scores, sources, labels, is_fraud, 20_000)
    assert rates == pytest.approx({(0, 1): 0, (1, 1): 0}, abs=0.08)
    assert bounds[0].minimum == bounds[1].minimum == 0
    assert 0.1 < bounds[2].minimum < 1 - is_fraud[sources == 2].mean() < bounds[2].high


@pytest.mark.parametrize("pattern", ["random", "threshold"])
def test_determined_error_rates_are_reported(pattern):
    rng, scores, is_fraud, sources = draw_rows(0)
    is_flagged = scores > 0.1 if pattern == "threshold" else is_fraud | (rng.random(ROW_COUNT) < 0.03)
    labels = np.where(sources == 2, is_flagged, is_fraud)
    expected = {
        (source, label): np.mean(is_fraud[(sources == source) & (labels == label)] != label)
        for source, label in np.ndindex(3, 2)
    }
    assert explain_sources(scores, sources, labels, is_fraud)[0] == pytest.approx(expected, abs=0.08)


def test_source_that_draws_its_labels_from_the_risk_is_not_cleared():
    rng, scores, is_fraud, sources = draw_rows(0)
    labels = np.where(sources == 2, rng.random(ROW_COUNT) < 2 * scores, is_fraud)
    rates, _ = explain_sources(scores, sources, labels, is_fraud)
    assert {source for source, _ in rates} == {0, 1}


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("labels", [[0], [1], [1] * 50, [0, 1] * 25])
@pytest.mark.parametrize("scores", [[0], [1], [0, 1], [1, 0]])
def test_degenerate_rows_give_valid_bounds(labels, scores):
    labels, scores = np.array(labels), np.resize(np.array(scores, float), len(labels))
    rates, [bounds] = explain_sources(scores, 0 * labels, labels, labels)
    assert 0 == bounds.minimum <= bounds.low <= bounds.high <= 1
    assert 0 <= bounds.maximum <= 1
    assert 0 <= bounds.max_missed_rate <= 1
    assert all(0 <= rate <= 0.3 for rate in rates.values())


def test_source_that_labels_each_row_with_its_fraud_probability_is_not_cleared():
    """Its labels are distributed like exact ones, so only the interval can allow for it."""
    rng, scores, is_fraud, sources = draw_rows(0)
    labels = np.where(sources == 2, rng.random(ROW_COUNT) < scores, is_fraud)
    _, high = explain_sources(scores, sources, labels, is_fraud)[1][2].get_interval(1)
    assert 0.5 < 1 - is_fraud[labels & (sources == 2)].mean() <= high < 1


@pytest.mark.parametrize("kept_share", [1, 0.2])
@pytest.mark.parametrize("trusted_count", [300, 2000, 16_000])
def test_intervals_cover_the_true_error_rates(trusted_count, kept_share):
    are_covered = {0: [], 1: []}
    for seed in range(10, 22):
        rng, scores, is_fraud, _ = draw_rows(seed)
        draws, sources = rng.random(ROW_COUNT), rng.integers(6, size=ROW_COUNT)
        patterns = (
            is_fraud,
            is_fraud & (draws < 0.2),
            is_fraud | (draws < 0.1),
            scores > 0.1,
            draws < scores,
            draws < 0.02,
        )
        labels = np.choose(sources, patterns)
        is_kept = labels | (rng.random(ROW_COUNT) < kept_share)
        noisy_scores = scores * rng.lognormal(0, 0.5, ROW_COUNT)
        _, bounds = explain_sources(
            noisy_scores.clip(max=1), sources, labels, is_fraud, trusted_count, is_kept
        )
        for source, label in np.ndindex(6, 2):
            low, high = bounds[source].get_interval(label)
            error_rate = np.mean(is_fraud[is_kept & (sources == source) & (labels == label)] != label)
            are_covered[label].append(low <= error_rate <= high)
    assert min(map(np.mean, are_covered.values())) >= 0.95


@pytest.mark.parametrize("kept_share", [0.02, 0.05, 0.3])
@pytest.mark.parametrize("layout", ["one source", "three sources", "fraud labels only", "random scores"])
def test_undeclared_downsampling_blames_no_exact_source(layout, kept_share):
    rng, scores, is_fraud, sources = draw_rows(0)
    sources = {"one source": 0 * sources, "fraud labels only": np.where(is_fraud, sources, 3)}.get(
        layout, sources
    )
    scores = rng.permutation(scores) if layout == "random scores" else scores
    is_kept = is_fraud | (rng.random(ROW_COUNT) < kept_share)
    rates, bounds = explain_sources(scores, sources, is_fraud, is_fraud, is_kept=is_kept)
    assert {entry.minimum for entry in bounds} == {0}
    assert max(rates.values(), default=0) < 0.3


@pytest.mark.parametrize("kept_share", [1, 0.1])
def test_exact_source_is_not_blamed_if_the_others_miss_most_frauds(kept_share):
    rng, scores, is_fraud, sources = draw_rows(0)
    labels = is_fraud & ((sources == 0) | (rng.random(ROW_COUNT) < 0.1))
    is_kept = labels | (rng.random(ROW_COUNT) < kept_share)
    rates, bounds = explain_sources(scores, sources, labels, is_fraud, is_kept=is_kept)
    assert bounds[0].minimum == 0
    assert rates.get((0, 1), 0) < 0.3
