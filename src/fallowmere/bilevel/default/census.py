"""The consortium's number of banks and of examples, estimated without any bank's own count."""

import math
from dataclasses import dataclass

import numpy as np

from fallowmere.bilevel.problem import Vector

SEGMENT_SIZE, NORM_LIMIT = 2, 2.0
LOG_FACTOR_DEVIATION = 1.7  # A bank multiplies its count by a secret log-normal factor.
LOG_UNIT = 10.0
MEAN_TO_MEDIAN = 1.5  # (mean of sqrt(count))^2 over the median count, if log(count) has a deviation of 1.3.


@dataclass(frozen=True)
class Census:
    """The banks that have contributed, and the running mean of the logarithm of their example counts."""

    bank_count: float = 0.0
    contribution_count: float = 0.0
    mean_log_count: float = 0.0

    @property
    def bank_example_count(self) -> float:
        """The distinct examples of a typical bank. An example is one fraud label and its legitimate rows."""
        return MEAN_TO_MEDIAN * math.exp(self.mean_log_count)

    @property
    def example_count(self) -> float:
        """The effective number of distinct examples in the consortium."""
        return self.bank_count * self.bank_example_count


def report_count(example_count: float, secret_seed: int, is_first_contribution: bool) -> Vector:
    """Return a bank's upload. The factor is the same in every round, so that it cannot be averaged out."""
    log_factor = np.random.default_rng(secret_seed).normal(0, LOG_FACTOR_DEVIATION)
    log_count = math.log(min(max(example_count, 1), 1e6)) + log_factor
    return np.array([log_count / LOG_UNIT, is_first_contribution], np.float32)


def update_census(census: Census, total: Vector, contributor_count: int) -> Census:
    """Return `census` with a round's sum of `report_count`."""
    log_total, new_count = total.tolist()
    contribution_count = census.contribution_count + contributor_count
    excess = LOG_UNIT * log_total - contributor_count * census.mean_log_count
    return Census(
        bank_count=max(census.bank_count + max(new_count, 0), contributor_count),
        contribution_count=contribution_count,
        mean_log_count=max(census.mean_log_count + excess / contribution_count, 0.0),
    )
