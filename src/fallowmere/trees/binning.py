"""Turns rows into one byte for each column, and groups those bins into the cells of an uploaded histogram.

A number is already scaled alike at all banks, so its bin is on a fixed grid. A category's bin is its rank by
frequency in the consortium. The numeric columns come first.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from fallowmere.trees.kernels import Bins, Flags, Floats, Integers

BIN_COUNT = 256
NULL_BIN = 0  # Also holds the categories without a rank.
MAX_CATEGORY_RANK = 62
# Vocabulary ids are ordered by the number of banks that have the value, so the frequent ones are low.
COUNTED_ID_COUNT = 8192
MAX_VALUE = 8.0
_MIN_MASS = 1e-4  # Of a column's total. Less is rounding noise of the sum.

Words = NDArray[np.uint32]


def count_categories(ids: Words) -> Floats:
    """Return one bank's [COUNTED_ID_COUNT, 2] share of the rows with each id, and that times its column."""
    counts = np.zeros((COUNTED_ID_COUNT, 2), np.float32)
    for index, column in enumerate(ids.T):
        shares = np.bincount(column[column < COUNTED_ID_COUNT], minlength=COUNTED_ID_COUNT) / max(len(ids), 1)
        counts += np.outer(shares, [1, index])
    return counts


def rank_categories(counts: Floats, column_count: int) -> Bins:
    """Return the bin of each vocabulary id, then that of all higher ones, from summed `count_categories`."""
    # The lowest ids stand for the values of each column that are outside the vocabulary.
    ids = np.flatnonzero(counts[column_count:, 0] > _MIN_MASS) + column_count
    ids = ids[np.argsort(-counts[ids, 0], kind="stable")]
    columns = np.rint(counts[ids, 1] / counts[ids, 0])
    ranks = np.full(COUNTED_ID_COUNT + 1, NULL_BIN, np.uint8)
    for index in range(column_count):
        frequent = ids[columns == index][:MAX_CATEGORY_RANK]
        ranks[frequent] = 1 + np.arange(len(frequent))
    return ranks


def bin_rows(numbers: Floats, ids: Words, category_ranks: Bins) -> Bins:
    """Return the [row, column] bins of scaled `numbers`, in which NaN is null, and of vocabulary `ids`."""
    return np.hstack([bin_numbers(numbers), category_ranks.take(ids, mode="clip")])


def bin_numbers(numbers: Floats) -> Bins:
    """Return the bin of each of the scaled `numbers`."""
    positions = np.arcsinh(numbers.clip(-MAX_VALUE, MAX_VALUE)) / np.float32(np.arcsinh(MAX_VALUE))
    # Every number has a higher bin, so this replaces only NaN.
    grid = np.fmax(np.rint(BIN_COUNT // 2 + (BIN_COUNT // 2 - 1) * positions), NULL_BIN)
    return np.asarray(grid, np.uint8)


def count_bins(bins: Bins, weights: Floats) -> Floats:
    """Return one bank's [column, BIN_COUNT] sums of the rows' `weights`."""
    sums = [np.bincount(column, weights, BIN_COUNT) for column in bins.T]
    return np.array(sums, np.float32).reshape(-1, BIN_COUNT)


@dataclass(frozen=True, eq=False)
class Binning:
    """How much of the data each bin holds.

    Attributes:
        positions: [column, BIN_COUNT], ascending from 0 to 1: the cumulative root of the bins' masses. The
            root gives the tails, where frauds are, more cells than quantiles would.
        ranks: [column, BIN_COUNT]: how many bins up to this one have mass.
    """

    positions: Floats
    ranks: Integers
    is_categorical: Flags

    @classmethod
    def from_masses(cls, masses: Floats, categorical_count: int) -> "Binning":
        """Return the binning for a sum of `count_bins`."""
        has_mass = masses > _MIN_MASS * masses.sum(axis=1, keepdims=True)
        has_mass[:, NULL_BIN] = False
        roots = np.sqrt(np.where(has_mass, masses, 0))
        positions = (roots.cumsum(axis=1) - roots / 2) / roots.sum(axis=1, keepdims=True).clip(1e-30)
        is_categorical = np.arange(len(masses)) >= len(masses) - categorical_count
        return cls(positions.astype(np.float32), has_mass.cumsum(axis=1, dtype=np.int32), is_categorical)

    def assign_cells(self, columns: Integers, shifts: Floats, cell_count: int) -> tuple[Integers, Integers]:
        """Return the cell of each [index in `columns`, bin], and the first cell of each column and the end.

        A numeric column has at most `cell_count` cells, whose edges move with its shift in [0, 1). Other
        shifts in later rounds therefore reach the other thresholds. A column's first cell is NULL_BIN alone.
        """
        cells = self.ranks[columns]
        merged = np.flatnonzero(~self.is_categorical[columns] & (cells[:, -1] >= cell_count))
        positions = self._filled_positions[columns[merged]]
        intervals = np.floor(positions * np.float32(cell_count - 2) + shifts[merged, None])
        cells[merged, 1:] = (intervals[:, 1:] > intervals[:, :-1]).cumsum(axis=1, dtype=np.int32)
        np.maximum(cells, 1, out=cells)
        cells[:, NULL_BIN] = 0
        starts = np.zeros(len(columns) + 1, np.int32)
        np.cumsum(cells[:, -1] + 1, out=starts[1:])
        return cells + starts[:-1, None], starts

    @cached_property
    def _filled_positions(self) -> Floats:
        """`positions`, in which a bin without mass joins the preceding bin. Before the first mass, -inf."""
        has_mass = np.diff(self.ranks, prepend=0) > 0
        return np.maximum.accumulate(np.where(has_mass, self.positions, np.float32(-np.inf)), axis=1)
