"""Estimates which of a bank's rows each source labels, such as one source for each channel.

    a_s(x) = log P(source s | x) - log P(source s)

Without a, the likelihood expects frauds from every source in every row. It then takes the frauds of a channel
that only one source labels for that source's false positives. a is a table over the values of a few columns.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.problem import Matrix
from fallowmere.data.bank import BankData, StratifiedRows
from fallowmere.data.rows import Rows
from fallowmere.models.bank_cache import cache_per_bank
from fallowmere.models.indices import Indices, rank_keys

MAX_CLASS_ROW_COUNT = 4000
BIN_WIDTH, MAX_BIN = 0.25, 12  # For scaled numeric values.
PRIOR_COUNT = 2.0  # Is added to the observed and to the expected rows of a source with a value.
MIN_GAIN = 0.01  # In nats for each row.
MAX_COLUMN_COUNT = 3
KEY_MULTIPLIER = 0x1E3779B97F4A7C15  # Combines the keys of several columns, modulo 2**64.
# A source is absent from a key if `expected >= MIN_ABSENT_COUNT * (observed + 1)` for its fraud labels.
MIN_ABSENT_COUNT = 5.0
MIN_RESTRICTED_SHARE = 0.9
# One source that some segment lacks may be a rule with only false labels. Several suffice with this share.
MIN_SEGMENT_SOURCES_SHARE = 0.5
# Sources meet at a threshold if this share of the fraud labels is in bins that one source has to this purity,
# and the rates of fraud labels on its two sides are within this ratio. A bin needs this many fraud labels.
MIN_PURE_SHARE, MIN_PURITY, MAX_RATE_RATIO, MIN_BIN_COUNT = 0.7, 0.95, 8.0, 10

Keys = NDArray[np.int64]


@dataclass(frozen=True)
class SourceAssignment:
    """`log_ratios` is a as [source, key], for the ascending `keys` of `_combine_keys`."""

    column_indices: tuple[int, ...]
    keys: Keys
    log_ratios: Matrix

    def get_log_ratios(self, sources: Indices, rows: Rows) -> Matrix:
        """Return a as [source, row]. It is 0 for a key that the estimate has not seen."""
        keys = _combine_keys(rows, self.column_indices)
        indices = np.searchsorted(self.keys[:-1], keys)
        log_ratios: Matrix = self.log_ratios[sources].take(indices, axis=1) * (self.keys[indices] == keys)
        return log_ratios


class _ContingencyTable:
    """The observed rows as [source, key], and those expected if the source did not depend on the key."""

    def __init__(self, rows: Rows, column_indices: tuple[int, ...], source_count: int) -> None:
        self.column_indices = column_indices
        self.keys, indices = rank_keys(_combine_keys(rows, column_indices))
        self.counts = _count_cells(rows.source % source_count, source_count, indices, len(self.keys))
        self.expected = np.outer(self.counts.sum(axis=1), self.counts.sum(axis=0)) / len(rows)

    def count_rows(self, rows: Rows) -> Keys:
        """Return the number of `rows` with each of `keys`."""
        keys = np.sort(_combine_keys(rows, self.column_indices))
        return np.searchsorted(keys, self.keys, "right") - np.searchsorted(keys, self.keys)

    def find_absent_cells(self, key_shares: NDArray[np.float64]) -> NDArray[np.bool_]:
        """Return as [source, key] where a source is absent, although it should have `key_shares` there."""
        expected = np.minimum(self.expected, np.outer(self.counts.sum(axis=1), key_shares))
        return np.asarray(expected >= MIN_ABSENT_COUNT * (self.counts + 1))

    def create_assignment(self) -> SourceAssignment:
        """Return the smoothed estimate of a."""
        ratios = (self.counts + PRIOR_COUNT) / (self.expected + PRIOR_COUNT)
        return SourceAssignment(self.column_indices, self.keys, np.log(ratios, dtype=np.float32))


@cache_per_bank
def estimate_source_assignment(bank: BankData, max_source_count: int) -> SourceAssignment | None:
    """Return a for the columns that best predict the source, or None. Every call reads the same rows."""
    table = bank.train
    counts = [_count_records(table, label) for label in (1, 0)]
    if not all(counts) or len({stratum.source for stratum in table.strata if stratum.label}) < 2:
        return None
    source_count = min(1 + max(stratum.source for stratum in table.strata), max_source_count)
    rng = np.random.default_rng(0)
    legitimate = table.sample(rng, 0, counts[1])
    sources = set(legitimate.source.tolist())
    covered_count = sum(
        stratum.row_count for stratum in table.strata if stratum.label and stratum.source in sources
    )
    frauds = table.sample(rng, counts[0], 0)
    column_indices = range(1 + frauds.categorical.shape[1] + frauds.numeric.shape[1])
    if 2 * covered_count < table.positive_count:
        trusted = bank.trusted.sample(rng, _count_records(bank.trusted, 1), 0)
        tables = (_ContingencyTable(frauds, (index,), source_count) for index in column_indices)
        indices = [index for index, table in enumerate(tables) if _is_partition(table, legitimate, trusted)]
        return _select_columns(frauds, indices, source_count)
    if (assignment := _select_columns(legitimate, column_indices, source_count)) is None:
        return None
    # The sources of the fraud labels may follow another rule than those of the legitimate ones.
    log_ratios = assignment.get_log_ratios(np.arange(source_count), frauds)
    # An equal mixture with no dependence limits the cost of each exception.
    gains = np.logaddexp(0, log_ratios[frauds.source % source_count, np.arange(len(frauds))]) - np.log(2)
    return assignment if gains.mean() > 0 else None


def _count_records(table: StratifiedRows, label: int) -> int:
    count = sum(stratum.record_count for stratum in table.strata if stratum.label == label)
    return min(count, MAX_CLASS_ROW_COUNT)


def _select_columns(rows: Rows, column_indices: Sequence[int], source_count: int) -> SourceAssignment | None:
    """Return a after forward selection among `column_indices`, or None if no column gains MIN_GAIN."""
    sources = rows.source % source_count
    present_sources, source_indices = rank_keys(sources)
    ranks = {index: rank_keys(_compute_keys(rows, index))[1] for index in column_indices}
    groups, group_count, gain = np.zeros(len(rows), np.intp), 1, 0.0
    selected: tuple[int, ...] = ()
    for _ in range(min(MAX_COLUMN_COUNT, len(column_indices))):
        splits = {index: rank_keys(ranks[index] * group_count + groups) for index in column_indices}
        gains = {
            index: _compute_gain(source_indices, len(present_sources), indices, len(keys))
            for index, (keys, indices) in splits.items()
        }
        best = max(gains, key=gains.__getitem__)
        if gains[best] <= gain + MIN_GAIN:
            break
        selected, gain = (*selected, best), gains[best]
        groups, group_count = splits[best][1], len(splits[best][0])
    return _ContingencyTable(rows, selected, source_count).create_assignment() if selected else None


def _count_cells(sources: Indices, source_count: int, keys: Indices, key_count: int) -> Keys:
    """Return the number of rows as [source, key]."""
    counts = np.bincount(sources * key_count + keys, minlength=source_count * key_count)
    return counts.reshape(source_count, key_count)


def _compute_gain(sources: Indices, source_count: int, keys: Indices, key_count: int) -> float:
    """Return the mean leave-one-out log-likelihood ratio of the rows' `sources`, with a against without."""
    counts = _count_cells(sources, source_count, keys, key_count).astype(np.float32)
    shares = counts.sum(axis=1) / np.float32(len(keys))
    inverses = 1 / (np.outer(shares, counts.sum(axis=0)) + PRIOR_COUNT)
    ratios = (counts + PRIOR_COUNT) * inverses
    left_out = (ratios - inverses) / (shares @ ratios - shares[:, None] * inverses)
    return float(np.vdot(counts, np.log(left_out))) / len(keys)


def _is_partition(table: _ContingencyTable, legitimate: Rows, trusted_frauds: Rows) -> bool:
    """Return whether the sources divide the frauds by the column of `table`, which counts fraud labels.

    False positives also make the source of a fraud label depend on the features. They cannot explain that
    nearly every source is absent from some key that has frauds. Every segment is taken to have frauds. For
    other columns, `trusted_frauds` must show them, unless the sources meet at a threshold.
    """
    is_numeric = table.column_indices[0] > legitimate.categorical.shape[1]
    if is_numeric and _is_threshold_partition(table, legitimate):
        return True
    if table.column_indices == (0,):
        is_absent = table.find_absent_cells(table.count_rows(legitimate) / len(legitimate))
        is_restricted = (is_absent & (table.counts == 0)).any(axis=1)
        min_share = MIN_SEGMENT_SOURCES_SHARE if is_restricted.sum() > 1 else MIN_RESTRICTED_SHARE
        if np.average(is_restricted, weights=table.counts.sum(axis=1)) >= min_share:
            return True
    trusted_counts = table.count_rows(trusted_frauds)

    def bound_shares(counts: Keys) -> NDArray[np.float64]:
        """Return the shares of the trusted frauds, two standard errors lower."""
        return np.asarray(np.maximum(np.sqrt(counts) - 1, 0) ** 2 / max(len(trusted_frauds), 1))

    is_restricted = table.find_absent_cells(bound_shares(trusted_counts)).any(axis=1)
    # Few trusted frauds rarely share a key, so the keys that lack a source also count together.
    is_sparse = table.expected >= MIN_ABSENT_COUNT * table.counts + 1
    expected = table.counts.sum(axis=1) * bound_shares(is_sparse @ trusted_counts)
    is_restricted |= expected >= MIN_ABSENT_COUNT * (
        (table.counts * is_sparse).sum(axis=1) + is_sparse.sum(axis=1) ** 0.5 + 1
    )
    fraud_counts = table.counts / table.counts.sum(axis=0) @ trusted_counts
    return bool(fraud_counts @ is_restricted > MIN_RESTRICTED_SHARE * fraud_counts.sum())


def _is_threshold_partition(table: _ContingencyTable, legitimate: Rows) -> bool:
    """Return whether one source takes over from another at about the same rate, along a numeric column.

    False labels would have to end exactly where the frauds begin, and to be about as frequent there.
    """
    totals = table.counts.sum(axis=0)
    is_pure = (table.counts.max(axis=0) >= MIN_PURITY * totals) & (totals >= MIN_BIN_COUNT)
    thresholds = np.flatnonzero(np.diff(table.counts.argmax(axis=0)[is_pure]))
    if not len(thresholds) or totals[is_pure].sum() < MIN_PURE_SHARE * totals.sum():
        return False
    log_rates = np.log(totals / (table.count_rows(legitimate) + 1))[is_pure]
    is_adjacent = np.diff(table.keys[is_pure]) <= 2  # The bin that contains a threshold has both sources.
    return bool((is_adjacent & (np.abs(np.diff(log_rates)) <= np.log(MAX_RATE_RATIO)))[thresholds].all())


def _combine_keys(rows: Rows, column_indices: tuple[int, ...]) -> Keys:
    keys = np.zeros(len(rows), np.int64)
    for index in column_indices:
        keys = keys * KEY_MULTIPLIER + _compute_keys(rows, index)
    return keys


def _compute_keys(rows: Rows, column_index: int) -> Keys:
    """Return a column as integers. The segment comes first, then the categorical and the numeric columns."""
    if column_index == 0:
        return rows.segment
    if (numeric_index := column_index - 1 - rows.categorical.shape[1]) < 0:
        return rows.categorical[:, column_index - 1].astype(np.int64)
    bins = np.floor(rows.numeric[:, numeric_index] / BIN_WIDTH).clip(-MAX_BIN - 1, MAX_BIN)
    return np.asarray(bins + MAX_BIN + 1, np.int64)
