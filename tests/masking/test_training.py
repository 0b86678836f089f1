"""The default algorithm, with its evaluation, learns as well from masked sums as from plain ones."""

import pytest

from benchmarks.learning.storage import Dataset
from benchmarks.privacy.masking import Trial, measure_trial
from fallowmere.training.settings import TrainingSettings

BANK_COUNT = 5


def test_masked_run_has_the_plain_quality_and_round_count(tmp_path, monkeypatch):
    monkeypatch.setenv("FALLOWMERE_BENCHMARK_DIRECTORY", str(tmp_path))
    dataset = Dataset(seed=100, bank_count=BANK_COUNT)
    dataset.generate()
    settings = TrainingSettings(seed=100, options={"max_rounds": 12})
    plain = measure_trial(Trial(dataset, settings, is_masked=False))
    masked = measure_trial(Trial(dataset, settings, is_masked=True))
    assert (masked.rejection_count, masked.overflow_count) == (0, 0)
    assert len(masked.byte_counts["payload"]) == masked.round_count == plain.round_count
    assert masked.average_precision == pytest.approx(plain.average_precision, rel=0.1)
