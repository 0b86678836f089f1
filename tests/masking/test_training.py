"""The default algorithm, with its evaluation, learns as well from masked sums as from plain ones."""

import pytest

from benchmarks.learning.storage import Dataset
from benchmarks.privacy.masking import Trial, measure_trial
from fallowmere.masking.planning import PlanSettings
from fallowmere.training.settings import TrainingSettings

BANK_COUNT = 5


def test_masked_run_has_the_plain_quality_and_one_calibration_round(tmp_path, monkeypatch):
    monkeypatch.setenv("FALLOWMERE_BENCHMARK_DIRECTORY", str(tmp_path))
    dataset = Dataset(seed=100, bank_count=BANK_COUNT)
    dataset.generate()
    settings = TrainingSettings(seed=100, options={"max_rounds": 12})
    plain = measure_trial(Trial(dataset, settings, None))
    masked = measure_trial(Trial(dataset, settings, PlanSettings(contributor_count=BANK_COUNT)))
    assert (masked.rejection_count, masked.overflow_count) == (0, 0)
    assert len(masked.byte_counts["upload"]) == masked.round_count - 1 == plain.round_count
    assert masked.average_precision == pytest.approx(plain.average_precision, rel=0.1)
