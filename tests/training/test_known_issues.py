"""Expected failures of null codes and of unmasked runs. Each asserts what a user would expect."""

import numpy as np
import pytest

from fallowmere.bilevel.default.restart import _count_examples
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from tests.support.encodings import ROW_COUNT, create_rows, score_rows, train_banks
from tests.support.frame_banks import write_banks


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
@pytest.mark.parametrize(
    ("code", "further_amounts"),
    [(9999, [*[9999] * (ROW_COUNT // 10), 25_000]), (-999_999, [None] * (ROW_COUNT // 10))],
    ids=["one_larger_amount", "only_in_scored_rows"],
)
def test_null_code_gets_the_score_of_a_null(tmp_path, code, further_amounts):
    amounts = np.random.default_rng(0).lognormal(3, 0.5, ROW_COUNT - len(further_amounts)).tolist()
    model = train_banks(tmp_path, *[create_rows(amount=[*amounts, *further_amounts])] * 2).get_model()
    coded, null = score_rows(tmp_path, model, "bank-0", amount=[code, None])
    assert coded == pytest.approx(null, rel=1e-5)


def estimate_fraud_count(directory, fraud_counts, seed=0):
    """Return the census of an unmasked run whose training tables have `fraud_counts`."""
    remaining_counts = iter(fraud_counts)

    def create_columns(rng, table_name, row_count):
        fraud_count = next(remaining_counts) if table_name == "train" else 5
        return {"amount": rng.standard_normal(row_count), "label": np.arange(row_count) < fraud_count}

    write_banks(directory, create_columns, (10 * max(fraud_counts), 500, 10), seed, numeric=("amount",))
    simulator = Simulator(TrainingSettings(), directory, directory.with_suffix(".cache"), is_masked=False)
    for _ in range(10):
        simulator.run_round(simulator.bank_ids)
    return _count_examples(simulator.state.get_arrays())


# These two are not strict, because each bank multiplies its count by a secret factor.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="journal/bugs/uneven-banks-undercounted.md")
def test_unmasked_run_counts_the_fraud_labels_of_one_large_bank(tmp_path):
    assert estimate_fraud_count(tmp_path / "data", (4000, 5, 5)) > 4000 / 3


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="docs/known-issues.md")
def test_unmasked_run_of_three_banks_counts_its_fraud_labels_within_a_factor_of_five(tmp_path):
    ratios = [estimate_fraud_count(tmp_path / f"data-{seed}", [100] * 3, seed) / 300 for seed in range(6)]
    assert np.abs(np.log(ratios)).max() < np.log(5), ratios
