"""What an export says about a bank's fraud rate."""

import re

import numpy as np
import pytest

from fallowmere.models.logistic import apply_sigmoid
from fallowmere.serving.fraud_rates import describe_fraud_rates
from tests.support.frame_banks import read_test_column, write_banks
from tests.support.synthetic_banks import open_local_bank, run_simulator


def describe_bank(directory, trusted_row_count, legitimate_share=1):
    def create_columns(rng, table_name, row_count):
        amounts, is_branch = rng.standard_normal(row_count), rng.random(row_count) < 0.03
        probabilities = apply_sigmoid(-5 + 2 * amounts)
        labels = rng.random(row_count) < probabilities
        is_kept = labels | (rng.random(row_count) < legitimate_share) | (table_name != "validation")
        channels = np.where(is_branch, "branch", "web")
        columns = {"amount": amounts, "channel": channels, "probability": probabilities, "label": labels}
        return {name: values[is_kept] for name, values in columns.items()}

    write_banks(directory, create_columns, (10_000, trusted_row_count, 10_000), numeric=("amount",))
    lines = describe_fraud_rates(run_simulator(directory, 15).get_model(), open_local_bank(directory))
    low, high = map(float, re.search(r"interval ([\d.]+)% to ([\d.]+)%", lines[0]).groups())
    assert low < 100 * read_test_column(directory, "probability").mean() < high
    return lines


@pytest.mark.parametrize(("trusted_row_count", "expected"), [(60, [True] * 3), (3000, [False, False, True])])
def test_groups_with_few_trusted_frauds_are_called_uncalibrated(tmp_path, trusted_row_count, expected):
    lines = describe_bank(tmp_path / "data", trusted_row_count)
    assert [line.split(":")[0] for line in lines] == [
        "Fraud rate",
        "  channel = 'web'",
        "  channel = 'branch'",
    ]
    assert ["uncalibrated" in line for line in lines] == expected


def test_enriched_validation_table_is_named(tmp_path):
    overall, cause = describe_bank(tmp_path / "data", 10_000, legitimate_share=0.05)
    assert "uncalibrated" in overall
    assert "enriched with frauds" in cause
