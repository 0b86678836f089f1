from dataclasses import replace

import numpy as np
import pyarrow.parquet as pq
import pytest

from fallowmere.data.generator.truth import get_true_labels_path, load_truth
from fallowmere.serving.explain import explain_labels
from fallowmere.serving.label_noise import count_scores, fit_label_noise
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator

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


def test_wrong_labels_are_told_from_frauds_that_the_model_cannot_detect():
    """A third of the frauds have a low score. Source 0 is exact, and source 1 adds false fraud labels."""
    rng = np.random.default_rng(0)
    scores = np.where(rng.random(400_000) < 0.01, 0.6, 10 ** rng.uniform(-6, -3, 400_000))
    is_fraud, sources = rng.random(len(scores)) < scores + 0.003, rng.integers(2, size=len(scores))
    labels = is_fraud | (rng.random(len(scores)) < 0.03 * sources)
    masks = [2 * sources + labels == group for group in range(4)]
    histograms = np.array([count_scores(scores[mask]) for mask in masks])
    noise = fit_label_noise(histograms, np.arange(4) % 2 == 1, scores[:20_000], is_fraud[:20_000])
    for group, mask in enumerate(masks):
        estimate = noise.compute_error_probabilities(group, scores[mask]).mean()
        assert estimate == pytest.approx(np.mean(labels[mask] != is_fraud[mask]), abs=0.08)
