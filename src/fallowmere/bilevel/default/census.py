"""The consortium's number of banks and of examples, estimated without any bank's own count."""

import math
from dataclasses import dataclass

import numpy as np

from fallowmere.bilevel.arrays import create_scalar, get_scalar
from fallowmere.bilevel.problem import Arrays, Vector
from fallowmere.bilevel.segments import Dense

LOG_COUNT, NEW_BANK = "log_example_count", "new_bank"
CENTRAL_LOG_COUNT = 7.0  # A logarithm is sent minus this value, which limits what one bank can distort.
SEGMENTS = {LOG_COUNT: Dense(1, 32, CENTRAL_LOG_COUNT), NEW_BANK: Dense(1, 32, 1.0)}
LOG_FACTOR_DEVIATION = 1.7  # A bank multiplies its count by a secret log-normal factor.
# The logarithm of a plain upload's factor is uniform within this. Its median size is above that of 2.
MAX_PLAIN_LOG_FACTOR = 1.45
MEAN_TO_MEDIAN = 1.5  # (mean of sqrt(count))^2 over the median count, if log(count) has a deviation of 1.3.
COUNT = "example_count"  # Uploads of runs up to the fourth revision lack this segment.
# A bank sends at most MAX_COUNT. A sum beyond MAX_SUM has an invalid upload, or banks that need no COUNT.
MAX_COUNT, MAX_SUM = 2.0**15, 2.0**21
COUNT_SEGMENT = Dense(1, 32, 2 * MAX_SUM)
COUNT_FACTOR_DEVIATION = 0.6  # That of the trees' Hessians, whose sum also shows the number of frauds.
# With that deviation of 1.3, the effective number is 0.65 of the sum. It is never taken for less than this.
MIN_EFFECTIVE_SHARE = 0.5
# A count cannot be verified, so the sum raises the effective number to at most this. More would gain little.
MAX_RAISED_COUNT = 8000


@dataclass(frozen=True)
class Census:
    """The banks that have contributed, and the running mean of the logarithm of their example counts.

    Attributes:
        mean_count: The running mean of the counts themselves, or None without the segment COUNT.
    """

    bank_count: float = 0.0
    contribution_count: float = 0.0
    mean_log_count: float = 0.0
    mean_count: float | None = None

    @property
    def bank_example_count(self) -> float:
        """The distinct examples of a typical bank. An example is one fraud label and its legitimate rows."""
        return MEAN_TO_MEDIAN * math.exp(self.mean_log_count)

    @property
    def example_count(self) -> float:
        """The effective number of distinct examples in the consortium."""
        return self.bank_count * (self.bank_example_count + self.excess_count)

    @property
    def excess_count(self) -> float:
        """What a few large banks add to `bank_example_count`. It is 0 unless the banks are very uneven."""
        count = min(MIN_EFFECTIVE_SHARE * (self.mean_count or 0), MAX_RAISED_COUNT / max(self.bank_count, 1))
        return max(count - self.bank_example_count, 0.0)

    @property
    def lower_example_count(self) -> float:
        """`example_count`, lowered by one standard error of the mean of the banks' secret log-factors."""
        return self.example_count * math.exp(-LOG_FACTOR_DEVIATION / math.sqrt(self.bank_count))


def report_count(
    example_count: float, secret_seed: int | np.random.Generator, is_first_contribution: bool
) -> Arrays:
    """Return a bank's masked upload, or a plain one up to the fifth revision.

    A plain upload needs the same `secret_seed` in every round, so that its factor cannot be averaged out.
    A masked one draws a new factor: the other banks' factors hide it, and the estimate becomes precise.
    """
    log_factor = np.random.default_rng(secret_seed).normal(0, LOG_FACTOR_DEVIATION)
    return _report_log_count(example_count, log_factor, is_first_contribution)


def report_plain_count(
    example_count: float, weight: float, secret_seed: int, is_first_contribution: bool
) -> Arrays:
    """Return a bank's plain upload. COUNT is also multiplied by `weight`, which is 0 for an outlier.

    Both segments have the same factor in every round, so an aggregator cannot average it out. Neither can
    the server, so the factor is bounded: a log-normal one would make some runs count ten times too many.
    """
    log_factor = np.random.default_rng([secret_seed, 2]).uniform(-MAX_PLAIN_LOG_FACTOR, MAX_PLAIN_LOG_FACTOR)
    summand = create_scalar(min(weight * example_count * math.exp(log_factor), MAX_COUNT))
    return _report_log_count(example_count, log_factor, is_first_contribution) | {COUNT: summand}


def _report_log_count(example_count: float, log_factor: float, is_first_contribution: bool) -> Arrays:
    log_count = math.log(max(example_count, 1)) + log_factor - CENTRAL_LOG_COUNT
    return {LOG_COUNT: create_scalar(log_count), NEW_BANK: create_scalar(is_first_contribution)}


def report_summand(example_count: float, rng: np.random.Generator) -> Vector:
    """Return the segment COUNT of a masked upload: `example_count` times a new secret factor with mean 1."""
    factor = rng.lognormal(-(COUNT_FACTOR_DEVIATION**2) / 2, COUNT_FACTOR_DEVIATION)
    return create_scalar(min(example_count * factor, MAX_COUNT))


def compute_size_factor(example_count: float, full_weight_count: float) -> float:
    """Return the factor on the weight of a bank with `example_count`. See `View.full_weight_count`."""
    count = max(example_count, 1)
    return math.sqrt(count / max(full_weight_count, count))


def update_census(census: Census, sums: Arrays, contributor_count: int) -> Census:
    """Return `census` with a round's `sums` of `report_count`."""
    contribution_count, new_count = (
        census.contribution_count + contributor_count,
        round(get_scalar(sums, NEW_BANK)),
    )
    excess = get_scalar(sums, LOG_COUNT) + contributor_count * (CENTRAL_LOG_COUNT - census.mean_log_count)
    mean_count = None
    if COUNT in sums:
        mean_count = census.mean_count or 0.0
        if 0 < (total := get_scalar(sums, COUNT)) < MAX_SUM:
            mean_count += (total - contributor_count * mean_count) / contribution_count
    return Census(
        bank_count=max(census.bank_count + max(new_count, 0), contributor_count),
        contribution_count=contribution_count,
        mean_log_count=max(census.mean_log_count + excess / contribution_count, 0.0),
        mean_count=mean_count,
    )
