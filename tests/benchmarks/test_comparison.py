"""The statistics behind the comparison's verdicts."""

import numpy as np
import pytest
from threadpoolctl import threadpool_limits

from benchmarks.learning.comparison import find_useful_round
from benchmarks.learning.references import Reference, References, select_reference
from benchmarks.learning.runs import Checkpoint, create_run, create_simulator, iterate_checkpoints
from benchmarks.learning.scores import (
    compute_mean_interval,
    compute_share_significantly_worse,
    compute_weighted_precisions,
    resample_differences,
)
from benchmarks.learning.storage import Dataset, parse_dataset
from fallowmere.generator import GeneratorSettings, generate_data
from fallowmere.training.quality import Quality, compute_bank_quality


def create_checkpoints(precisions):
    return [Checkpoint(count, 0, 0.0, Quality({}, precision)) for count, precision in precisions.items()]


def test_integer_weights_equal_repeated_rows_with_tied_scores():
    rng = np.random.default_rng(0)
    labels, weights = rng.random(300) < 0.2, rng.integers(1, 4, (3, 300))
    scores = (labels + rng.standard_normal(300)).round()
    expected = [
        compute_bank_quality(labels.repeat(row), scores.repeat(row)).average_precision for row in weights
    ]
    assert compute_weighted_precisions(labels, scores, weights) == pytest.approx(expected)


def test_only_the_bank_with_worse_scores_is_significantly_worse():
    rng = np.random.default_rng(0)
    labels = dict.fromkeys("abcd", rng.random(2_000) < 0.05)
    reference = {name: 2 * values + rng.standard_normal(2_000) for name, values in labels.items()}
    scores = reference | {"a": rng.standard_normal(2_000), "b": reference["b"] + 0.1 * labels["b"]}
    differences = resample_differences(labels, scores, reference)
    assert compute_share_significantly_worse(differences) == 0.25
    low, high = compute_mean_interval(differences)
    assert low < high < 0


def test_useful_needs_the_gap_share_and_a_lead_over_the_baselines_of_no_more_rounds():
    references = References(*(Reference(value, {}, {}) for value in (0.1, 0.2, 0.15)))
    threshold = references.compute_threshold(0.8)
    assert (threshold, references.compute_gap_share(threshold)) == pytest.approx((0.18, 0.8))
    checkpoints = create_checkpoints({10: 0.17, 20: 0.185, 40: 0.195})
    assert find_useful_round(checkpoints, threshold, create_checkpoints({40: 0.3})) == 20
    assert find_useful_round(checkpoints, threshold, create_checkpoints({10: 0.19, 20: 0.1})) == 40
    assert find_useful_round(checkpoints, threshold, create_checkpoints({20: 0.3})) is None


def test_each_group_of_banks_uses_its_best_candidate():
    labels = dict.fromkeys("abc", np.array([True, False]))
    right, wrong = np.array([1.0, 0.0]), np.array([0.0, 1.0])
    early, late = {("model", 0): right, ("model", 1): wrong}, {("model", 0): wrong, ("model", 1): right}
    candidates = {"a": early, "b": late, "c": late}
    assert select_reference(labels, candidates, ["a", "bc"]).average_precision == pytest.approx(1)
    assert select_reference(labels, candidates, ["abc"]).average_precision == pytest.approx(2.5 / 3)


@pytest.mark.parametrize(
    "dataset", [Dataset(), Dataset("ulb", 100), Dataset("wide", 2, 20, is_real_size=True)]
)
def test_dataset_names_are_parsed(dataset):
    assert parse_dataset(dataset.name) == dataset


def test_parallel_run_equals_the_plain_simulator(tmp_path, monkeypatch):
    monkeypatch.setenv("FALLOWMERE_BENCHMARK_DIRECTORY", str(tmp_path))
    run = create_run(Dataset(bank_count=3), (4,))
    generate_data(run.dataset.directory, GeneratorSettings(bank_count=3, min_rows=500))
    simulator = create_simulator(run)
    with threadpool_limits(1):
        [checkpoint] = iterate_checkpoints(run, create_simulator(run), worker_count=2)
    for _ in range(4):
        simulator.run_round(simulator.draw_cohort(run.cohort_size))
    assert checkpoint.quality == simulator.evaluate()
