"""Expected failures of null codes and of unmasked runs. Each asserts what a user would expect."""

import numpy as np
import pytest

from fallowmere.training.job import is_large_consortium
from tests.support.encodings import ROW_COUNT, create_rows, score_rows, train_banks
from tests.training.test_plain_census import estimate_fraud_count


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/uneven-banks-undercounted.md")
def test_unmasked_run_counts_the_fraud_labels_of_any_large_bank(tmp_path):
    """The total is nearly that bank's own count, which its secret factor must hide."""
    counts = [estimate_fraud_count(tmp_path / f"data-{seed}", (4000, 5, 5), seed) for seed in range(6)]
    assert min(counts) > 4000 / 3, counts


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_pilot_of_three_among_200_listed_banks_gets_the_smaller_network():
    assert not is_large_consortium(bank_count=200, cohort_size=3)
