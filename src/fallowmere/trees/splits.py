"""The best split of each histogram. Sums are sequential and in float64, so a replay gives the same bits."""

from dataclasses import dataclass
from typing import NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from fallowmere.trees.kernels import Flags, Floats, Integers

MIN_HESSIAN = 0.5
# Histograms are padded to the longest of their group. A group has one kind, and one of these classes of size.
_SIZE_CLASS_LIMITS = (8, 24)

_Doubles: TypeAlias = NDArray[np.float64]


class Splits(NamedTuple):
    """The gain of each histogram's best split, and whether each cell is on the right of that split."""

    gains: Floats
    is_right: Flags


def find_splits(
    sums: Floats, sizes: Integers, is_categorical: Flags, penalty: float, category_penalty: float
) -> Splits:
    """Search the consecutive histograms of [cell, 2] `sums`, which have `sizes` cells and their nulls first.

    Categories are ordered by their shrunken Newton steps (Fisher, 1958), from either end. Nulls are tried on
    both sides of a numeric threshold.
    """
    padded = np.zeros((2, len(sums) + 1))  # The last cell is the padding.
    padded[:, :-1] = sums.T
    gains, is_right = np.zeros(len(sizes), np.float32), np.ones(len(sums) + 1, np.bool_)
    starts, groups = sizes.cumsum() - sizes, 2 * np.searchsorted(_SIZE_CLASS_LIMITS, sizes) + is_categorical
    for group in np.unique(groups):
        indices = np.flatnonzero(groups == group)
        offsets = np.arange(sizes[indices].max())[:, None]
        cells = np.where(offsets < sizes[indices], starts[indices] + offsets, len(sums))
        if is_categorical[indices[0]]:
            sequences, side_penalty = _order_categories(padded, cells, penalty), penalty + category_penalty
        else:
            sequences, side_penalty = np.stack([cells, cells]), penalty
            sequences[1, 0] = len(sums)
        gains[indices], left_cells = _Search(padded, penalty, side_penalty).split_sequences(cells, sequences)
        is_right[left_cells] = False
    return Splits(gains, is_right[:-1])


def _order_categories(padded: _Doubles, cells: NDArray[np.intp], penalty: float) -> NDArray[np.intp]:
    """Return the [position, histogram] `cells` with enough Hessian in both orders, and then the padding."""
    gradients, hessians = padded.take(cells, axis=1)
    is_member = hessians > 2 * MIN_HESSIAN
    steps = gradients / np.where(is_member, hessians + penalty / 2, 1)
    order = np.argsort(np.where(is_member, np.stack([-steps, steps]), np.inf), axis=1, kind="stable")
    members = np.where(is_member, cells, padded.shape[1] - 1)
    sequences: NDArray[np.intp] = members[
        order[:, : max(is_member.sum(axis=0).max(), 1)], np.arange(cells.shape[1])
    ]
    return sequences


@dataclass(frozen=True)
class _Search:
    """`padded` has the gradient and the Hessian of each cell, and 0 in its last."""

    padded: _Doubles
    parent_penalty: float
    side_penalty: float

    def split_sequences(
        self, cells: NDArray[np.intp], sequences: NDArray[np.intp]
    ) -> tuple[_Doubles, NDArray[np.intp]]:
        """Split a prefix of one of the [2, position, histogram] `sequences` from the other `cells`.

        Return each histogram's best gain, and all cells of those prefixes. Of equal gains, the first counts.
        """
        total_gradients, total_hessians = self.padded.take(cells, axis=1).cumsum(axis=1)[:, -1]
        gradients, hessians = self.padded.take(sequences, axis=1).cumsum(axis=2)
        other_hessians = total_hessians - hessians
        with np.errstate(divide="ignore", invalid="ignore"):
            gains = gradients**2 / (hessians + self.side_penalty)
            gains += (total_gradients - gradients) ** 2 / (other_hessians + self.side_penalty)
            gains -= total_gradients**2 / (total_hessians.clip(0) + self.parent_penalty)
        is_valid = (np.minimum(hessians, other_hessians) >= MIN_HESSIAN) & (gains > 0)
        gains = np.where(is_valid, gains, 0).reshape(-1, cells.shape[1])
        indices, best = np.arange(cells.shape[1]), gains.argmax(axis=0)
        variants, positions = np.divmod(best, sequences.shape[1])
        lengths = np.where(gains[best, indices] > 0, positions + 1, 0)
        is_prefix = np.arange(sequences.shape[1]) < lengths[:, None]
        return gains[best, indices], sequences[variants, :, indices][is_prefix]
