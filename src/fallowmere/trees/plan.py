"""What one round asks of the banks, and the layout of their answers."""

from dataclasses import dataclass
from itertools import accumulate

import numpy as np

from fallowmere.trees.kernels import Floats, Integers
from fallowmere.trees.tree import Tree


@dataclass(frozen=True, eq=False)
class Query:
    """Asks for the sums of gradients and Hessians in each cell of some leaves of `tree`.

    Attributes:
        columns: The columns with histograms. Without any, each leaf has one cell.
        cells: See `Binning.assign_cells`, as for `starts`.
    """

    tree: Tree
    leaves: Integers
    columns: Integers
    cells: Integers
    starts: Integers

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
        return sum(int(np.prod(query.shape)) for query in self.queries)

    def split_upload(self, values: Floats) -> list[Floats]:
        """Return a view of each query's part of an upload, or of a sum of uploads."""
        ends = list(accumulate(int(np.prod(query.shape)) for query in self.queries))
        parts = np.split(values, ends[:-1])
        return [part.reshape(query.shape) for part, query in zip(parts, self.queries, strict=True)]
