"""A decision tree over binned rows."""

from collections.abc import Iterable
from dataclasses import dataclass, replace

import numpy as np

from fallowmere.trees.binning import BIN_COUNT
from fallowmere.trees.kernels import LEAF_COLUMN, Bins, Flags, Floats, Integers, load_tree_kernel


@dataclass(frozen=True, eq=False)
class Tree:
    """Node i sends a row to `children[i] + is_right[i, the row's bin in columns[i]]`. The root is node 0.

    Attributes:
        children: The left child; for a leaf, the leaf itself.
        values: What a leaf adds to the logit. They are 0 until the tree is complete.
        depth: At least the number of splits above any leaf.
    """

    columns: Integers
    children: Integers
    is_right: Flags
    values: Floats
    depth: int = 0

    @classmethod
    def create_root(cls) -> "Tree":
        """Return a tree of one leaf."""
        return cls(*_create_leaves(0, 1))

    @property
    def leaves(self) -> Integers:
        """The nodes without children, in ascending order."""
        return np.flatnonzero(self.columns == LEAF_COLUMN).astype(np.int32)

    def find_leaves(self, bins: Bins) -> Integers:
        """Return the leaf of each row of `bins`."""
        leaves = np.zeros(len(bins), np.int32)
        load_tree_kernel("leaves")(
            *bins.shape,
            np.ascontiguousarray(bins, np.uint8),
            self.depth,
            np.maximum(self.columns, 0, dtype=np.int32),
            np.ascontiguousarray(self.children, np.int32),
            np.ascontiguousarray(self.is_right, np.bool_),
            leaves,
        )
        return leaves

    def split_leaves(self, leaves: Integers, columns: Integers, is_right: Flags) -> "Tree":
        """Return this tree with two children for each of `leaves`, which are appended in that order."""
        if not len(leaves):
            return self
        node_count = len(self.columns)
        arrays = self.columns, self.children, self.is_right, self.values
        added = _create_leaves(node_count, 2 * len(leaves))
        tree = Tree(*map(np.concatenate, zip(arrays, added, strict=True)))  # type: ignore[arg-type]
        tree.columns[leaves], tree.is_right[leaves] = columns, is_right
        tree.children[leaves] = node_count + 2 * np.arange(len(leaves))
        return replace(tree, depth=self.depth + 1)


def compute_logits(trees: Iterable[Tree], bins: Bins) -> Floats:
    """Return the sum of the values that `trees` give each row of `bins`."""
    logits = np.zeros(len(bins), np.float32)
    for tree in trees:
        logits += tree.values.take(tree.find_leaves(bins))
    return logits


def _create_leaves(start: int, count: int) -> tuple[Integers, Integers, Flags, Floats]:
    return (
        np.full(count, LEAF_COLUMN, np.int32),
        np.arange(start, start + count, dtype=np.int32),
        np.zeros((count, BIN_COUNT), np.bool_),
        np.zeros(count, np.float32),
    )
