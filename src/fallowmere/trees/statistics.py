"""Numeric columns that a bank derives from its own history of an entity, such as a card.

Few banks share a card, so no shared model can learn it. The trees can learn what a card's history means, from
columns that mean the same at every bank. The values and their sums never leave the bank.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fallowmere.trees.binning import MAX_CATEGORY_RANK, Words
from fallowmere.trees.kernels import Floats, Integers

FOLD_COUNT = 3
# More rows with equal features are different transactions, and one label hardly changes their statistics.
MAX_COPY_COUNT = 4
_BURST_SHARE = 0.04  # The longest burst, as a share of the history's duration.
_PRIOR_FRAUD_COUNT = 1.0
# With fewer rows outside its most frequent values, the trees read a column well enough as a category.
_MIN_TAIL_SHARE = 0.1
_MIN_GAIN_SHARE = 0.02  # A column of shared values is still better than no entity.
LOG_COUNT_OFFSET = 3.0  # Moves typical counts to the middle of the numeric grid.

Keys = NDArray[np.uint64]


@dataclass(frozen=True, eq=False)
class History:
    """The labelled rows that the statistics sum.

    Attributes:
        hashes: [row, categorical column] hashes of the values, not vocabulary ids.
        frauds: The number of frauds that each row stands for, out of `weights` rows.
        keys: Hashes of the rows' features. A copy of a row in any table has the same key.
        ages: See `StratifiedRows.get_age_days`.
        id_hashes: See `Rows.id_hashes`.
    """

    hashes: Words
    frauds: Floats
    weights: Floats
    keys: Keys
    ages: Floats
    id_hashes: Words | None = None

    @cached_property
    def folds(self) -> Integers:
        """The result of `assign_folds`."""
        return assign_folds(self.keys)

    @cached_property
    def copies(self) -> "Copies":
        """The rows, grouped by `keys`."""
        distinct, indices, counts = np.unique(self.keys, return_inverse=True, return_counts=True)
        sums = np.column_stack([np.bincount(indices, values) for values in (self.frauds, self.weights)])
        sums[counts > MAX_COPY_COUNT] = 0
        first_rows = np.full(len(distinct), len(indices))
        np.minimum.at(first_rows, indices, np.arange(len(indices)))
        return Copies(distinct, first_rows, sums.astype(np.float32))

    def list_id_keys(self, entity: int) -> tuple[Keys, NDArray[np.intp]]:
        """Return the ascending `create_id_keys` that only one row has, and the index of each one's row."""
        if self.id_hashes is None:
            return np.zeros(0, np.uint64), np.zeros(0, np.intp)
        keys, rows, _, counts = np.unique_all(create_id_keys(self.id_hashes, self.hashes, entity))
        is_unique = (counts == 1) & (self.id_hashes[rows] != 0)
        return keys[is_unique], rows[is_unique]

    def resolve_keys(self, keys: Keys, id_hashes: Words | None, hashes: Words, entity: int) -> Keys:
        """Return `keys`, in which a row with the id and the entity of one of the history has that one's."""
        if id_hashes is None:
            return keys
        (id_keys, rows), keys = self.list_id_keys(entity), keys.copy()
        positions, is_found = find_keys(id_keys, create_id_keys(id_hashes, hashes, entity))
        keys[is_found] = self.keys[rows[positions]]
        return keys

    def sum_copies(self, keys: Keys) -> Floats:
        """Return [row, 2]: the frauds and the weights that copies of the rows `keys` add to the sums."""
        positions, is_found = find_keys(self.copies.keys, keys)
        result = np.zeros((len(keys), 2), np.float32)
        result[is_found] = self.copies.sums[positions]
        return result

    def sum_bursts(self, pairs: Keys) -> Floats:
        """Return [row, 2]: the frauds and weights of the rows with the same of `pairs` and a similar age.

        An entity's frauds come in bursts, and the history lacks the burst of a later row.
        """
        result, indices = np.zeros((len(pairs), 2), np.float32), np.flatnonzero(np.isfinite(self.ages))
        ages = self.ages[indices].astype(np.float64)
        if not len(ages) or not (span := np.ptp(np.quantile(ages, (0.01, 0.99)))):
            return result
        positions = np.unique(pairs[indices], return_inverse=True)[1] * 2 * np.ptp(ages) + ages
        order, radius = np.argsort(positions), _BURST_SHARE * span
        indices, positions = indices[order], positions[order]
        values = np.column_stack([self.frauds[indices], self.weights[indices]])
        sums = np.pad(values.cumsum(axis=0, dtype=np.float64), ((1, 0), (0, 0)))
        starts, ends = np.searchsorted(positions, [positions - radius, positions + radius])
        result[indices] = sums[ends] - sums[starts]
        return result


class Copies(NamedTuple):
    """A history's ascending distinct keys, the first row with each, and each one's `History.sum_copies`."""

    keys: Keys
    first_rows: NDArray[np.intp]
    sums: Floats


def assign_folds(keys: Keys) -> Integers:
    """Return the fold of each row. The trees train on statistics that omit a row's fold, and so its label."""
    return (keys % np.uint64(FOLD_COUNT)).astype(np.int32)


def find_keys(ascending: Keys, keys: Keys) -> tuple[NDArray[np.intp], NDArray[np.bool_]]:
    """Return the index in `ascending` of each of `keys` that it contains, and which of `keys` those are."""
    positions = np.searchsorted(ascending, keys)
    is_found = positions < len(ascending)
    is_found[is_found] = ascending[positions[is_found]] == keys[is_found]
    return positions[is_found], is_found


@dataclass(frozen=True, eq=False)
class _Table:
    """The sums of a history by key.

    Attributes:
        keys: Ascending. The last is unseen.
        sums: [fold, key, 2] frauds and rows outside each fold, and then those that a new row gets.
        indices: That in `keys` of each row of the history.
    """

    keys: Keys
    sums: Floats
    indices: Integers

    @classmethod
    def from_history(cls, keys: Keys, history: History) -> "_Table":
        distinct, indices = np.unique(keys, return_inverse=True)
        count = len(distinct) + 1
        cells, sums = (
            indices + count * history.folds.astype(np.intp),
            np.empty((FOLD_COUNT + 1, count, 2), np.float32),
        )
        for index, values in enumerate((history.frauds, history.weights)):
            by_fold = np.bincount(cells, values, FOLD_COUNT * count).reshape(FOLD_COUNT, count)
            others = by_fold.sum(axis=0) - by_fold
            # A new row gets the mean over the folds, which has the scale that the trees were trained on.
            sums[:FOLD_COUNT, :, index], sums[FOLD_COUNT, :, index] = others, others.mean(axis=0)
        distinct = np.append(distinct, np.iinfo(np.uint64).max)
        return cls(distinct, sums.clip(0, out=sums), indices.astype(np.int32))

    def find_indices(self, keys: Keys) -> NDArray[np.intp]:
        """Return the index of each of `keys`. Searching them in ascending order spares most cache misses."""
        order, indices = np.argsort(keys), np.empty(len(keys), np.intp)
        positions = np.searchsorted(self.keys, ascending := keys[order])
        indices[order] = np.where(self.keys[positions] == ascending, positions, len(self.keys) - 1)
        return indices

    def get_sums(self, indices: NDArray[np.integer], folds: Integers | int) -> Floats:
        return self.sums.reshape(-1, 2).take(indices + len(self.keys) * np.asarray(folds, np.intp), axis=0)


@dataclass(frozen=True, eq=False)
class EntityStatistics:
    """For each categorical column, the sums by the pair of its value and that of the column `entity`."""

    entity: int
    fraud_rate: float
    tables: tuple[_Table, ...]

    @classmethod
    def from_history(cls, history: History, entity: int) -> "EntityStatistics":
        """Return the statistics of one bank."""
        pairs = create_pairs(history.hashes, entity)
        tables = tuple(_Table.from_history(keys, history) for keys in pairs)
        return cls(entity, _compute_fraud_rate(history), tables)

    def compute_columns(
        self, hashes: Words, folds: Integers | None = None, copies: Floats | None = None
    ) -> Floats:
        """Return each pair's `log(frauds / expected frauds)`, and then the entity's log row count.

        Rows on which trees are trained need `folds`. Other rows that may be in the history need `copies`,
        the result of `History.sum_copies` or one such array for each column, to get the columns of a new row.
        """
        pairs = zip(self.tables, create_pairs(hashes, self.entity), strict=True)
        return self._convert_sums([table.find_indices(keys) for table, keys in pairs], folds, copies)

    def compute_history_columns(self, rows: NDArray[np.intp], copies: Floats | None = None) -> Floats:
        """Return `compute_columns` without `folds` for the history's `rows`, which need no search."""
        return self._convert_sums([table.indices[rows] for table in self.tables], None, copies)

    def list_columns_by_key(self) -> list[tuple[Keys, Floats]]:
        """Return for each of `compute_columns` the history's ascending pairs, and what a new row gets."""
        sums = [table.sums[FOLD_COUNT, :-1] for table in self.tables]
        keys = [table.keys[:-1] for table in (*self.tables, self.tables[self.entity])]
        return list(zip(keys, self._list_columns(sums), strict=True))

    def _convert_sums(
        self, indices: Sequence[NDArray[np.integer]], folds: Integers | None, copies: Floats | None
    ) -> Floats:
        pairs = zip(self.tables, indices, strict=True)
        sums = [table.get_sums(item, FOLD_COUNT if folds is None else folds) for table, item in pairs]
        if copies is not None:
            sums = list((np.array(sums) - np.float32(1 - 1 / FOLD_COUNT) * copies).clip(0))
        return np.column_stack(self._list_columns(sums))

    def _list_columns(self, sums: Sequence[Floats]) -> list[Floats]:
        ratios = [_compute_log_ratios(pair_sums, self.fraud_rate) for pair_sums in sums]
        return [*ratios, np.log1p(sums[self.entity][:, 1]) - np.float32(LOG_COUNT_OFFSET)]


def measure_entity_gains(history: History) -> Floats:
    """Return by how much each column's statistic raises one bank's out-of-fold Poisson log-likelihood."""
    fraud_rate, gains = _compute_fraud_rate(history), np.zeros(history.hashes.shape[1], np.float32)
    for index, column in enumerate(history.hashes.T):
        if np.count_nonzero(np.diff(np.sort(column))) < MAX_CATEGORY_RANK:
            continue  # All its values have a rank.
        table = _Table.from_history(column.astype(np.uint64), history)
        counts = np.sort(table.sums[FOLD_COUNT, :, 1])
        if counts[:-MAX_CATEGORY_RANK].sum() > _MIN_TAIL_SHARE * counts.sum():
            # The raw ratio is overconfident, because an entity's frauds come in bursts.
            effects = _compute_log_ratios(table.get_sums(table.indices, history.folds), fraud_rate) / 2
            gains[index] = history.frauds @ effects - fraud_rate * history.weights @ np.expm1(effects)
    return gains


def compute_gain_shares(ids: Words, fraud_masses: Floats) -> Floats:
    """Return the share of each column's entity gain that the network lacks, given the vocabulary `ids`.

    The network has a term for each value in the vocabulary, such as a merchant that many banks share.
    """
    private_shares = fraud_masses @ (ids < ids.shape[1]) / max(float(fraud_masses.sum()), 1e-9)
    return np.asarray(np.maximum(private_shares, _MIN_GAIN_SHARE), np.float32)


def choose_entity(gains: Floats) -> int | None:
    """Return the column with the largest sum of `measure_entity_gains`, or None if none has a gain."""
    return int(gains.argmax()) if gains.max(initial=0) > 0 else None


def create_pairs(hashes: Words, entity: int) -> Keys:
    """Return [column, row]: the key of each value's pair with that of the column `entity`."""
    columns = hashes.T.astype(np.uint64)
    keys: Keys = columns[entity] << np.uint64(32) | columns
    return keys


def create_id_keys(id_hashes: Words, hashes: Words, entity: int) -> Keys:
    """Return the key of each row's id and entity. Two tables may number different rows alike."""
    keys: Keys = id_hashes.astype(np.uint64) << np.uint64(32) | hashes[:, entity]
    return keys


def _compute_fraud_rate(history: History) -> float:
    return float(history.frauds.sum() / max(history.weights.sum(), 1))


def _compute_log_ratios(sums: Floats, fraud_rate: float) -> Floats:
    ratios: Floats = np.log(
        (sums[:, 0] + _PRIOR_FRAUD_COUNT) / (fraud_rate * sums[:, 1] + _PRIOR_FRAUD_COUNT)
    )
    return ratios
