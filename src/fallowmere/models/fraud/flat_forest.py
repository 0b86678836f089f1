"""All trees of a forest in a few arrays, which one call scores."""

from collections.abc import Sequence

import numpy as np

from fallowmere.trees.binning import BIN_COUNT
from fallowmere.trees.kernels import Bins, Floats, load_tree_kernel
from fallowmere.trees.tree import Tree

# This many pairs of a row and a tree descend together, so that the processor overlaps their dependent loads.
_GROUP_SIZE = 256
# A node's words: its column, its left child, and a bit for each bin that goes right.
_NODE_WORD_COUNT = 2 + BIN_COUNT // 32


class FlatForest:
    """Takes a sixth of the memory of `trees`, so that it stays in the processor's cache."""

    def __init__(self, trees: Sequence[Tree]) -> None:
        self._roots = np.cumsum([0, *(len(tree.columns) for tree in trees)]).astype(np.uint32)
        self._depths = np.array([tree.depth for tree in trees], np.uint32)
        self._nodes = np.empty((self._roots[-1], _NODE_WORD_COUNT), np.uint32)
        self._values = np.empty(self._roots[-1], np.float32)
        for tree, start, end in zip(trees, self._roots, self._roots[1:], strict=False):
            nodes, self._values[start:end] = self._nodes[start:end], tree.values
            # A leaf is its own child, and sends no bin to the right.
            nodes[:, 0], nodes[:, 1] = tree.columns.clip(0), tree.children + start
            nodes[:, 2:] = np.packbits(tree.is_right, axis=1, bitorder="little").view("<u4")
        self._column_count = int(self._nodes[:, 0].max(initial=0)) + 1

    def compute_logits(self, bins: Bins) -> Floats:
        """Return the bits of `fallowmere.trees.tree.compute_logits`, without holding the GIL."""
        if bins.shape[1] < self._column_count:
            raise ValueError(f"the trees read {self._column_count} columns, but bins has {bins.shape[1]}")
        logits = np.zeros(len(bins), np.float32)
        load_tree_kernel("leaf_sums")(
            *bins.shape,
            np.ascontiguousarray(bins, np.uint8),
            len(self._depths),
            self._roots,
            self._depths,
            self._nodes,
            self._values,
            _GROUP_SIZE,
            np.empty(_GROUP_SIZE, np.uint32),
            logits,
        )
        return logits
