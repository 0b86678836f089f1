"""Cases in which the noisy labels alone do not tell frauds from label errors."""

import itertools

import numpy as np
import pytest

from tests.models.test_fraud_model import score_test_rows
from tests.models.test_source_assignment import write_assigned_consortium
from tests.support.synthetic_banks import run_simulator, write_consortium


def assert_groups_are_calibrated(directory, column_index, threshold):
    rows, scores = score_test_rows(run_simulator(directory), directory, "bank-0")
    groups = rows.numeric[:, column_index] > np.quantile(rows.numeric[:, column_index], threshold)
    np.testing.assert_allclose(np.bincount(groups, scores), np.bincount(groups, rows.label), rtol=0.3)


def test_fraud_sources_that_split_by_amount_are_both_believed(tmp_path):
    def compute_sources(columns):
        return np.where(columns["label"], np.where(columns["n0"] > 2, "analyst", "chargeback"), "none")

    assert_groups_are_calibrated(write_assigned_consortium(tmp_path / "data", 0, compute_sources), 0, 0.977)


@pytest.mark.xfail(raises=AssertionError, reason="journal/bug-latent-classes-confused.md")
@pytest.mark.parametrize("has_swapped_sources", [False, True])
def test_errors_of_the_preferred_source_are_not_learned_as_frauds(tmp_path, has_swapped_sources):
    bank_indices = itertools.count()

    def compute_rates(draw):
        is_night, is_preferred = draw.values[1] > 1.3, draw.sources < 2
        if has_swapped_sources:
            return 0.5 * is_night * (is_preferred == (next(bank_indices) == 0))
        return np.where(is_preferred, 0.07 * is_night, 0.3)

    directory = write_consortium(tmp_path / "data", 0, [-7.5] * 4, (80_000, 3000, 60_000), 2, compute_rates)
    assert_groups_are_calibrated(directory, 1, 0.9)


@pytest.mark.parametrize(("seed", "head"), [(0, "local"), (1, "global")])
def test_trusted_rows_reveal_the_errors_of_the_source_of_most_frauds(tmp_path, seed, head):
    def compute_rates(draw):
        return np.where(draw.sources < 2, 0.1 * (draw.values[1] > 1.5), 0.1)

    directory = write_consortium(tmp_path / "data", seed, [-7] * 4, (60_000, 4000, 30_000), 2, compute_rates)
    rows, scores = score_test_rows(run_simulator(directory, 60, head=head, seed=seed), directory, "bank-0")
    is_night = rows.numeric[:, 1] > np.quantile(rows.numeric[:, 1], 0.93)
    assert scores[is_night].mean() < 2.4 * scores[~is_night].mean()
