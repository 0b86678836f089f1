from dataclasses import replace

import numpy as np
import pyarrow.parquet as pq
import pytest

from fallowmere.generator.truth import get_true_labels_path, load_truth
from fallowmere.serving.explain import explain_labels
from fallowmere.serving.label_noise import count_scores, fit_label_noise
from fallowmere.serving.score_calibration import fit_score_calibration
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from tests.support.synthetic_banks import open_local_bank, run_simulator, write_consortium

SUSPECT_COUNT = 100


@pytest.fixture(scope="module")
def bank_truth(data_directory):
    """The name and the truth of the bank with the most frauds."""
    banks = load_truth(data_directory).banks
    return max(banks.items(), key=lambda item: item[1].fraud_rate * item[1].train_row_count)


@pytest.fixture(scope="module")
def explanation(simulator, banks, bank_truth):
    return explain_labels(simulator.get_model(), banks[bank_truth[0]], SUSPECT_COUNT)


def test_error_rates_follow_the_truth_of_each_source(explanation, bank_truth):
    _, truth = bank_truth
    assert sum(entry.row_count for entry in explanation.sources) == truth.train_row_count
    entries = [entry for entry in explanation.sources if entry.label == 1]
    sources = [truth.sources[entry.source] for entry in entries]
    row_counts = [source.true_positives + source.false_positives for source in sources]
    assert [entry.row_count for entry in entries] == row_counts
    weights = [entry.weight for entry in entries]
    assert np.average(weights, weights=row_counts) == pytest.approx(1, abs=0.01)
    error_rates = np.array([source.false_positives for source in sources]) / row_counts
    for entry, error_rate in zip(entries, error_rates, strict=True):
        assert entry.min_error_rate <= error_rate <= entry.max_error_rate
    assert np.corrcoef([entry.error_rate for entry in entries], error_rates)[0, 1] > 0.5


@pytest.mark.parametrize("label", [0, 1])
def test_suspects_are_located_and_wrong_more_often_than_by_chance(explanation, data_directory, label):
    train = pq.read_table(data_directory / explanation.bank / "train.parquet")
    labels = train["is_fraud"].to_numpy()
    is_wrong = (
        labels != pq.read_table(get_true_labels_path(data_directory, explanation.bank))["is_fraud"].to_numpy()
    )
    suspects = [suspect for suspect in explanation.suspects if suspect.label == label]
    indices = [suspect.row - 1 for suspect in suspects]
    assert labels[indices].tolist() == [label] * SUSPECT_COUNT
    assert train["label_source"].take(indices).to_pylist() == [suspect.source for suspect in suspects]
    base_rate = is_wrong[labels == label].mean()
    standard_error = np.sqrt(base_rate * (1 - base_rate) / SUSPECT_COUNT)
    assert is_wrong[indices].mean() > base_rate + 4 * standard_error


def test_baseline_has_suspects_and_uniform_weights(data_directory, banks, tmp_path):
    simulator = Simulator(TrainingSettings(algorithm="fedavg"), data_directory, tmp_path / "cache")
    for _ in range(2):
        simulator.run_round(["bank-0000"])
    bank = replace(banks["bank-0000"], state_directory=tmp_path)
    explanation = explain_labels(simulator.get_model(), bank, 1)
    assert {entry.weight for entry in explanation.sources} == {1}
    assert [suspect.label for suspect in explanation.suspects] == [1, 0]
    assert {entry.error_rate for entry in explanation.sources} == {None}
    assert {suspect.error_probability for suspect in explanation.suspects} == {None}


def test_exact_labels_of_a_downsampled_table_are_not_blamed(tmp_path):
    directory = write_consortium(tmp_path / "data", 0, [-7] * 2, (100_000, 15_000, 1))
    for path in directory.glob("*/train.parquet"):
        table = pq.read_table(path)
        labels = table["label"].to_numpy()
        table = table.filter(labels | (np.arange(len(labels)) % 20 == 0))
        metadata = {"fallowmere.class_row_counts": f"[{labels.sum()}, {(~labels).sum()}]"}
        pq.write_table(table.replace_schema_metadata(metadata), path)
    explanation = explain_labels(run_simulator(directory, 25).get_model(), open_local_bank(directory), 1)
    assert max(entry.error_rate for entry in explanation.sources) < 0.15
    assert {entry.min_error_rate for entry in explanation.sources} == {0}


def test_explain_finds_the_errors_of_a_source_that_flags_all_risky_rows(tmp_path):
    def compute_rates(draw):
        return (draw.sources == 2) * (draw.probabilities > 0.1)

    directory = write_consortium(tmp_path / "data", 0, [-7] * 3, (40_000, 5000, 1), 2, compute_rates)
    model, bank = run_simulator(directory, 25).get_model(), open_local_bank(directory)
    explanation = explain_labels(model, bank, 5)
    error_rates = {entry.source: entry.error_rate for entry in explanation.sources if entry.label}
    # About two thirds of that source's fraud labels are false.
    assert error_rates.pop("noisy") > 0.5
    assert max(error_rates.values()) < 0.15
    assert {suspect.source for suspect in explanation.suspects[:5]} == {"noisy"}
    # The most suspect labels do not have the lowest scores here.
    assert explanation.suspects[:5] == explain_labels(model, bank, 40_000).suspects[:5]


def test_wrong_labels_are_told_from_frauds_that_the_model_cannot_detect():
    """A third of the frauds have a low score. Source 0 is exact, and source 1 adds false fraud labels."""
    rng = np.random.default_rng(0)
    scores = np.where(rng.random(400_000) < 0.01, 0.6, 10 ** rng.uniform(-6, -3, 400_000))
    is_fraud, sources = rng.random(len(scores)) < scores + 0.003, rng.integers(2, size=len(scores))
    labels = is_fraud | (rng.random(len(scores)) < 0.03 * sources)
    assert_error_rates_match(scores, sources, labels, is_fraud)


def assert_error_rates_match(scores, sources, labels, is_fraud):
    masks = [2 * sources + labels == group for group in range(2 * sources.max() + 2)]
    histograms = np.array([count_scores(scores[mask]) for mask in masks]).reshape(len(masks) // 2, 2, -1)
    noise = fit_label_noise(histograms, scores[:20_000], is_fraud[:20_000])
    for group, mask in enumerate(masks):
        if mask.any():
            estimate = noise.compute_error_probabilities(*divmod(group, 2), scores[mask]).mean()
            assert estimate == pytest.approx(np.mean(labels[mask] != is_fraud[mask]), abs=0.08)


@pytest.mark.parametrize("pattern", ["threshold", "added", "gradual", "alerts", "routed"])
def test_error_rates_are_right_if_errors_or_sources_depend_on_the_score(pattern):
    rng = np.random.default_rng(0)
    scores = 1 / (1 + np.exp(rng.normal(5, 1.5, 200_000)))
    is_fraud, sources = rng.random(len(scores)) < scores, rng.integers(3, size=len(scores))
    is_flagged = rng.random(len(scores)) < 2 * scores if pattern == "gradual" else scores > 0.1
    if pattern == "alerts":
        sources = np.where(is_flagged, 2, sources % 2)
    if pattern == "routed":
        sources = (scores * rng.lognormal(size=len(scores)) > 0.03).astype(int)
    labels = np.where(sources == 2, is_flagged | (is_fraud & (pattern != "threshold")), is_fraud)
    assert_error_rates_match(scores, sources, labels, is_fraud)


def test_calibration_corrects_slope_and_segments_and_keeps_correct_scores():
    rng = np.random.default_rng(0)
    logits, segments = rng.normal(-4, 1.5, 16_000), rng.integers(2, size=16_000)
    correct, distorted = 1 / (1 + np.exp([-logits, -1.3 * logits - 2 * segments]))
    labels = (rng.random(len(logits)) < correct).astype(np.float32)
    adjusted = fit_score_calibration(distorted, segments, labels).adjust_scores(distorted, segments)
    assert np.abs(adjusted - correct).sum() < 0.15 * correct.sum()
    assert fit_score_calibration(correct, segments, labels).coefficients is None


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("labels", [[], [0], [1], [1] * 50, [0, 1] * 25])
@pytest.mark.parametrize("score", [0, 0.5, 1])
def test_degenerate_trusted_rows_give_valid_probabilities(labels, score):
    labels, segments = np.array(labels, np.float32), np.arange(len(labels))
    scores = np.full(len(labels), score, np.float32)
    scores = fit_score_calibration(scores, segments, labels).adjust_scores(scores, segments)
    histogram = count_scores(np.full(10, score))
    noise = fit_label_noise(np.array([[0 * histogram, histogram]]), scores, labels)
    errors = noise.compute_error_probabilities(0, 1, np.array([0, 0.5, 1]))
    assert ((errors >= 0) & (errors <= 1)).all()
