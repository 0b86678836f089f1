"""The share of a source's fraud labels that has arrived, by the age of the transaction.

It is the rate of that source's labels at each age over the rate among rows whose labels are final, fitted as
a nondecreasing step function. A source with few labels is shrunk toward the curve of all sources.
"""

from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.problem import Matrix, Vector
from fallowmere.data.indexing.cache import TableCache
from fallowmere.data.rows import AGE_FIELD

YOUNG_BIN_COUNT = 16
MAX_LEGITIMATE_ROWS, MAX_STRATUM_ROWS = 50_000, 10_000
PRIOR_LABEL_COUNT = 100  # The curve of all sources counts as this many labels of each.
MIN_REPORTED_SHARE = 0.01
# Every share has the error of the final rate, so the oldest bins are merged until they have this many labels,
# or this share of all.
MIN_FINAL_LABEL_COUNT, MAX_FINAL_LABEL_SHARE = 100, 1 / 3

Floats = NDArray[np.float64]


@dataclass(frozen=True)
class ReportingCurves:
    """For each fraud stratum of a table, the reported share in each bin of ages, and over all its rows."""

    delay_days: float
    shares: Floats
    mean_shares: Floats

    def get_shares(self, age_days: Vector) -> Matrix:
        """Return the reported shares as [stratum, row]."""
        return self.shares[:, _find_bins(age_days, self.delay_days)].astype(np.float32)


@lru_cache(maxsize=4096)
def estimate_reporting_curves(cache: TableCache, delay_days: float) -> ReportingCurves:
    """Return the curves of the fraud strata of the training table `cache`, which must have both classes."""
    rng, record_counts = np.random.default_rng(0), cache.count_records(1).clip(max=MAX_STRATUM_ROWS)
    legitimate = cache.sample_classes(rng, 0, min(int(cache.count_records(0).sum()), MAX_LEGITIMATE_ROWS))
    exposures = _count_ages(legitimate[AGE_FIELD], delay_days) / len(legitimate)
    ages = cache.sample_extents(rng, record_counts)[AGE_FIELD]
    strata = np.split(ages, record_counts[record_counts > 0].cumsum()[:-1])
    counts = np.array([_count_ages(stratum, delay_days) for stratum in strata])
    # One label at a constant rate keeps the oldest bin from being empty.
    pooled = _merge_oldest_bins(counts.sum(axis=0) + exposures, exposures) / (counts.sum() + 1)
    merged = (_merge_oldest_bins(row, exposures) + PRIOR_LABEL_COUNT * pooled for row in counts)
    rates = np.array([_fit_isotonic_rates(row, exposures) for row in merged])
    shares = (rates / rates[:, -1:]).clip(MIN_REPORTED_SHARE)
    return ReportingCurves(delay_days, shares, shares @ exposures)


def _find_bins(age_days: Vector, delay_days: float) -> NDArray[np.intp]:
    return np.asarray(np.minimum(age_days / delay_days, 1) * YOUNG_BIN_COUNT, np.intp)


def _count_ages(age_days: Vector, delay_days: float) -> Floats:
    return np.bincount(_find_bins(age_days, delay_days), minlength=YOUNG_BIN_COUNT + 1).astype(np.float64)


def _merge_oldest_bins(counts: Floats, exposures: Floats) -> Floats:
    """Return `counts` with one rate in as many of the oldest bins as determine it."""
    older_counts, older_exposures = (values[::-1].cumsum()[::-1] for values in (counts, exposures))
    min_count = min(MIN_FINAL_LABEL_COUNT, MAX_FINAL_LABEL_SHARE * counts.sum())
    start = np.flatnonzero((older_counts >= min_count) & (older_exposures > 0))[-1]
    return np.append(counts[:start], older_counts[start] / older_exposures[start] * exposures[start:])


def _fit_isotonic_rates(counts: Floats, exposures: Floats) -> Floats:
    """Return the nondecreasing maximum-likelihood rates: at bin k, min over j >= k of max over i <= k.

    A bin without rows gets the rate of the next younger one.
    """
    is_observed = exposures > 0
    count_sums, exposure_sums = (np.append(0, values[is_observed].cumsum()) for values in (counts, exposures))
    rates = [
        (
            np.subtract.outer(count_sums[end:], count_sums[:end])
            / np.subtract.outer(exposure_sums[end:], exposure_sums[:end])
        )
        .max(axis=1)
        .min()
        for end in range(1, len(count_sums))
    ]
    return np.asarray(np.take(rates, np.maximum(is_observed.cumsum() - 1, 0)), np.float64)
