"""Estimates which of a bank's rows each source labels, such as one source for each channel.

    a_s(x) = log P(source s | x) - log P(source s)

Without a, the likelihood expects frauds from every source in every row. It then takes the frauds of a channel
that only one source labels for that source's false positives. a is a table over the values of one column.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.problem import Matrix
from fallowmere.data.bank import StratifiedRows
from fallowmere.data.rows import Rows
from fallowmere.models.fraud.network import Indices

MAX_CLASS_ROW_COUNT = 4000
BIN_WIDTH, MAX_BIN = 0.25, 8  # For scaled numeric values.
PRIOR_COUNT = 2.0  # Is added to the observed and to the expected rows of a source with a value.
MIN_GAIN = 0.01  # In nats for each row.
MIN_ABSENT_COUNT = 5.0  # A source is absent from a segment if it has none of this many expected fraud labels.
MIN_RESTRICTED_SHARE = 0.9

Keys = NDArray[np.int64]


@dataclass(frozen=True)
class SourceAssignment:
    """`log_ratios` is a as [source, key], for the ascending `keys` of one column; see `_compute_keys`."""

    column_index: int
    keys: Keys
    log_ratios: Matrix

    def get_log_ratios(self, sources: Indices, rows: Rows) -> Matrix:
        """Return a as [source, row]. It is 0 for a key that the estimate has not seen."""
        keys = _compute_keys(rows, self.column_index)
        indices = np.searchsorted(self.keys[:-1], keys)
        log_ratios: Matrix = self.log_ratios[sources].take(indices, axis=1) * (self.keys[indices] == keys)
        return log_ratios


class _ContingencyTable:
    """The observed rows as [source, key], and those expected if the source did not depend on the column."""

    def __init__(self, rows: Rows, column_index: int, source_count: int) -> None:
        self._column_index = column_index
        self.keys, indices = np.unique(_compute_keys(rows, column_index), return_inverse=True)
        cells = rows.source % source_count * len(self.keys) + indices
        self.counts = np.bincount(cells, minlength=source_count * len(self.keys)).reshape(source_count, -1)
        self.expected = np.outer(self.counts.sum(axis=1), self.counts.sum(axis=0)) / len(rows)

    def compute_gain(self) -> float:
        """Return the mean leave-one-out log-likelihood ratio of the sources, with a against without."""
        ratios = (self.counts + PRIOR_COUNT) / (self.expected + PRIOR_COUNT)
        shares = self.counts.sum(axis=1) / self.counts.sum()
        sources, keys = cells = np.nonzero(self.counts)
        own = 1 / (self.expected[cells] + PRIOR_COUNT)
        gains = np.log((ratios[cells] - own) / ((shares @ ratios)[keys] - shares[sources] * own))
        return float(np.average(gains, weights=self.counts[cells]))

    def create_assignment(self) -> SourceAssignment:
        """Return the smoothed estimate of a."""
        ratios = (self.counts + PRIOR_COUNT) / (self.expected + PRIOR_COUNT)
        return SourceAssignment(self._column_index, self.keys, np.log(ratios, dtype=np.float32))


def estimate_source_assignment(table: StratifiedRows, max_source_count: int) -> SourceAssignment | None:
    """Return a for the column that best predicts the source, or None. Every call reads the same rows."""
    counts = [
        min(
            sum(stratum.record_count for stratum in table.strata if stratum.label == label),
            MAX_CLASS_ROW_COUNT,
        )
        for label in (1, 0)
    ]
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
    if 2 * covered_count < table.positive_count:
        return _estimate_from_fraud_labels(frauds, legitimate, source_count)
    column_count = 1 + legitimate.categorical.shape[1] + legitimate.numeric.shape[1]
    tables = (_ContingencyTable(legitimate, index, source_count) for index in range(column_count))
    best = max(tables, key=_ContingencyTable.compute_gain)
    if best.compute_gain() <= MIN_GAIN:
        return None
    # The sources of the fraud labels may follow another rule than those of the legitimate ones.
    assignment = best.create_assignment()
    log_ratios = assignment.get_log_ratios(np.arange(source_count), frauds)
    # An equal mixture with no dependence limits the cost of each exception.
    gains = np.logaddexp(0, log_ratios[frauds.source % source_count, np.arange(len(frauds))]) - np.log(2)
    return assignment if gains.mean() > 0 else None


def _estimate_from_fraud_labels(frauds: Rows, legitimate: Rows, source_count: int) -> SourceAssignment | None:
    """Return a by segment, for a bank whose legitimate labels do not name the sources of its fraud labels.

    False positives also make the source of a fraud label depend on the features. They cannot explain that
    nearly every source is absent from some segment.
    """
    table = _ContingencyTable(frauds, 0, source_count)
    source_counts = table.counts.sum(axis=1)
    row_shares = (legitimate.segment == table.keys[:, None]).mean(axis=1)
    expected = np.minimum(table.expected, np.outer(source_counts, row_shares))
    is_restricted = (expected * (table.counts == 0)).max(axis=1) >= MIN_ABSENT_COUNT
    is_partition = source_counts @ is_restricted >= MIN_RESTRICTED_SHARE * len(frauds)
    return table.create_assignment() if is_partition else None


def _compute_keys(rows: Rows, column_index: int) -> Keys:
    """Return a column as integers. The segment comes first, then the categorical and the numeric columns."""
    if column_index == 0:
        return rows.segment
    if (numeric_index := column_index - 1 - rows.categorical.shape[1]) < 0:
        return rows.categorical[:, column_index - 1].astype(np.int64)
    bins: Keys = np.floor(rows.numeric[:, numeric_index] / BIN_WIDTH).astype(np.int64)
    return bins.clip(-MAX_BIN - 1, MAX_BIN)
