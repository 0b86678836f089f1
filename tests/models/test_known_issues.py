"""Open defects of the delivered model. See journal/model-after-fixes.md."""

import pytest

from fallowmere.bilevel.registry import complete_options
from fallowmere.generator import GeneratorSettings, generate_data
from tests.support.synthetic_banks import run_simulator


@pytest.mark.xfail(raises=AssertionError, reason="300 trusted rows do not determine a bank's fraud rate")
def test_baseline_is_calibrated_at_each_bank_with_few_trusted_rows(tmp_path):
    directory = tmp_path / "data"
    generate_data(directory, GeneratorSettings(bank_count=6, trusted_rows=300, test_frauds=100), 1)
    options = complete_options("fedadam", {}, round_count=150, bank_count=6)
    for bank in run_simulator(directory, 150, algorithm="fedadam", options=options).evaluate().banks.values():
        assert 0.5 < bank.mean_score / bank.fraud_rate < 2
