"""What a leader learns of single banks by regressing its sums on their cohort lists."""

import math
import random

import numpy as np
import pytest

from benchmarks.privacy.sum_regression import DAY_COUNT, Observer, draw_cohorts

BANK_COUNT, SUM_COUNT = 240, 150
# The spread of the logarithms of the banks' fraud counts, and the noise of an upload relative to its mean.
# One number for each bank then leaks about as much as the recorded uploads in docs/security.md.
LOG_DEVIATION, NOISE_SHARE = 1.5, 0.15
KNOWN_ISSUE = pytest.mark.xfail(strict=True, reason="absences separate the banks of a group")


def measure_error_factor(estimates, counts):
    """Return the median factor between `counts` and their best linear prediction, in logarithms."""
    features = np.column_stack([np.ones(len(counts)), np.log(np.maximum(estimates, counts.min()))])
    errors = np.log(counts) - features @ np.linalg.lstsq(features, np.log(counts))[0]
    return math.exp(np.median(np.abs(errors)))


@pytest.mark.parametrize("dropout_rate", [0.0, pytest.param(0.05, marks=KNOWN_ISSUE)])
def test_a_month_of_sums_keeps_most_of_the_uncertainty_about_a_bank(dropout_rate):
    rng, banks = np.random.default_rng(0), [str(index) for index in range(BANK_COUNT)]
    counts = rng.lognormal(0, LOG_DEVIATION, BANK_COUNT)
    observer = Observer(dropout_rate=dropout_rate, run_count=DAY_COUNT)
    cohorts = list(draw_cohorts(banks, observer, SUM_COUNT, random.Random(0)))
    design = np.zeros((len(cohorts), BANK_COUNT))
    for row, cohort in zip(design, cohorts, strict=True):
        row[list(map(int, cohort))] = 1
    sums = (design * rng.normal(1, NOISE_SHARE, design.shape)) @ counts

    estimates = np.linalg.lstsq(design, sums)[0]

    assert measure_error_factor(estimates, counts) >= 0.9 * measure_error_factor(np.ones(BANK_COUNT), counts)
