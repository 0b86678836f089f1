"""The stored form of trees. A split takes a bit for each bin, and a leaf its value."""

from collections.abc import Iterable

import msgspec
import numpy as np

from fallowmere.trees.binning import BIN_COUNT
from fallowmere.trees.kernels import LEAF_COLUMN
from fallowmere.trees.tree import Tree


class PackedTree(msgspec.Struct, frozen=True, array_like=True):
    """A `Tree`. `children` and `is_right` have only the splits, and `values` only the leaves."""

    columns: bytes
    children: bytes
    is_right: bytes
    values: bytes
    depth: int


def pack_tree(tree: Tree) -> PackedTree:
    """Return `tree` without any loss."""
    is_split = tree.columns != LEAF_COLUMN
    return PackedTree(
        tree.columns.astype("<i2").tobytes(),
        tree.children[is_split].astype("<u2").tobytes(),
        np.packbits(tree.is_right[is_split]).tobytes(),
        tree.values[~is_split].astype("<f4").tobytes(),
        tree.depth,
    )


def unpack_tree(packed: PackedTree) -> Tree:
    """Invert `pack_tree`, or raise `ValueError`. The kernels do not check the indices of the children."""
    columns = np.frombuffer(packed.columns, "<i2").astype(np.int32)
    is_split, node_count = columns != LEAF_COLUMN, len(columns)
    children, values = np.arange(node_count, dtype=np.int32), np.zeros(node_count, np.float32)
    is_right = np.zeros((node_count, BIN_COUNT), np.bool_)
    children[is_split] = np.frombuffer(packed.children, "<u2")
    is_right[is_split] = np.unpackbits(np.frombuffer(packed.is_right, np.uint8)).reshape(-1, BIN_COUNT)
    values[~is_split] = np.frombuffer(packed.values, "<f4")
    if not 0 <= packed.depth < node_count or (children + is_split).max() >= node_count:
        raise ValueError(f"a tree of {node_count} nodes has an invalid depth or child")
    return Tree(columns, children, is_right, values, packed.depth)


def pack_trees(trees: Iterable[Tree]) -> bytes:
    """Serialize `trees`."""
    return msgspec.msgpack.encode([pack_tree(tree) for tree in trees])


def unpack_trees(data: bytes | memoryview) -> list[Tree]:
    """Invert `pack_trees`."""
    return [unpack_tree(packed) for packed in msgspec.msgpack.decode(data, type=list[PackedTree])]
