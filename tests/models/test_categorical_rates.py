"""Right labels that depend only on a category, with too few trusted frauds to confirm them."""

import numpy as np
import pytest

from fallowmere.models.fraud.score_floor import fit_floor_and_shift
from fallowmere.models.logistic import apply_sigmoid
from fallowmere.models.stratified import CalibrationRows
from tests.models.test_fraud_model import score_test_rows
from tests.support.frame_banks import read_test_column, write_banks
from tests.support.synthetic_banks import run_simulator

RATES = np.tile([0.05, 0.0025], 40)


@pytest.mark.parametrize(
    ("numeric", "source_count", "head", "is_masked"),
    [
        ((), 1, "local", False),
        (("noise",), 1, "local", False),
        ((), 2, "global", True),
        ((), 2, "global", False),
    ],
)
def test_each_category_gets_its_share_of_the_frauds(tmp_path, numeric, source_count, head, is_masked):
    def create_columns(rng, table_name, row_count):
        merchants = rng.integers(len(RATES), size=row_count)
        return {
            "merchant": merchants,
            "noise": rng.standard_normal(row_count),
            "source": rng.integers(source_count, size=row_count),
            "label": rng.random(row_count) < RATES[merchants],
        }

    row_counts = (200_000, 150, 5000)
    directory = write_banks(
        tmp_path / "data", create_columns, row_counts, numeric=numeric, categorical=("merchant",)
    )
    simulator = run_simulator(directory, 50, is_masked=is_masked, head=head)
    _, scores = score_test_rows(simulator, directory, "bank-0")
    merchants = read_test_column(directory, "merchant")
    ratios = np.bincount(merchants, scores) / np.bincount(merchants) / RATES
    assert 0.5 < np.median(ratios[::2]) < 2
    assert 0.5 < np.median(ratios[1::2]) / np.median(ratios[::2]) < 2
    assert np.abs(np.log(ratios / np.median(ratios))).max() < np.log(3)


@pytest.mark.parametrize(("fraud_share", "low", "high"), [(0, 0, 0.1), (1, 0.8, 1)])
def test_trusted_rows_decide_whether_uniform_labels_are_frauds(fraud_share, low, high):
    rng, uniform_rate = np.random.default_rng(0), 0.02
    logits = (-7 + 2.5 * rng.standard_normal(8000)).astype(np.float32)
    labels = rng.random(len(logits)) < apply_sigmoid(logits) + fraud_share * uniform_rate
    rows = CalibrationRows(logits, logits, labels.astype(np.float32), label_rate=0.03)
    floor, _ = fit_floor_and_shift(rows, np.log(uniform_rate), 0)
    assert low < np.exp(floor) / uniform_rate <= high
