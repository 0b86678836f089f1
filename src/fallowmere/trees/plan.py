"""What one round asks of the banks, and the layout of their answers."""

import math
from dataclasses import dataclass
from functools import cached_property
from itertools import accumulate

import numpy as np

from fallowmere.trees.binning import BIN_COUNT, Binning
from fallowmere.trees.kernels import Floats, Integers
from fallowmere.trees.tree import Tree


@dataclass(frozen=True, eq=False)
class Query:
    """Asks for the sums of gradients and Hessians in each cell of some leaves of `tree`.

    Attributes:
        scales: For each of `leaves`, about the size of its sums over all banks.
        columns: The columns with histograms.
        shifts, cell_count: See `Binning.assign_cells`. With a `cell_count` of 1, a leaf has one cell.
    """

    tree: Tree
    leaves: Integers
    scales: Floats
    binning: Binning
    columns: Integers
    shifts: Floats
    cell_count: int

    @cached_property
    def _assignment(self) -> tuple[Integers, Integers]:
        if self.cell_count == 1:
            return np.zeros((1, BIN_COUNT), np.int32), np.array([0, 1], np.int32)
        return self.binning.assign_cells(self.columns, self.shifts, self.cell_count)

    @property
    def cells(self) -> Integers:
        """The cell of each [index in `columns`, bin]."""
        return self._assignment[0]

    @property
    def starts(self) -> Integers:
        """The first cell of each column, and the end."""
        return self._assignment[1]

    @property
    def shape(self) -> tuple[int, int, int]:
        """The shape of the answer: leaves, cells, and the two derivatives."""
        return len(self.leaves), int(self.starts[-1]), 2


@dataclass(frozen=True, eq=False)
class Plan:
    """The queries of a round. An upload is their answers, one after another."""

    queries: tuple[Query, ...]

    @property
    def size(self) -> int:
        """The number of values in an upload."""
        return sum(math.prod(query.shape) for query in self.queries)

    def list_scales(self) -> Floats:
        """Return a divisor for each value of an upload, after which the sum has a norm of about 1 or less.

        Leaves differ in size by a factor of 1,000, and a masked sum has the same error in all its values.
        """
        count = sum(len(query.leaves) * len(query.columns) for query in self.queries)
        scales = [np.repeat(query.scales, 2 * query.shape[1]) for query in self.queries]
        return np.concatenate(scales) * np.float32(count**0.5)

    def split_upload(self, values: Floats) -> list[Floats]:
        """Return a view of each query's part of an upload, or of a sum of uploads."""
        ends = list(accumulate(math.prod(query.shape) for query in self.queries))
        parts = np.split(values, ends[:-1])
        return [part.reshape(query.shape) for part, query in zip(parts, self.queries, strict=True)]
