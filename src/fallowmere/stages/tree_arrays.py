"""The arrays of a state and of a view, and the segments of an upload, while the shared trees grow."""

from collections.abc import Sequence
from functools import lru_cache

import msgspec
import numpy as np

from fallowmere.bilevel.problem import Arrays, Vector
from fallowmere.data.schema import Schema
from fallowmere.trees.binning import BIN_COUNT, Binning
from fallowmere.trees.packing import PackedTree, pack_tree, pack_trees, unpack_tree, unpack_trees
from fallowmere.trees.plan import Plan, Query
from fallowmere.trees.server import ForestState, GrowingTree
from fallowmere.trees.tree import Tree

CATEGORY_RANKS, BIN_MASSES = "trees/category_ranks", "trees/bin_masses"
# A view's DELIVERED. The correction's view has it under this name, so its banks do not download it again.
NETWORK = "evaluation/candidate-0"
GROWTH, QUERIES = "trees/growth", "trees/queries"
CATEGORY_COUNTS, ENTITY_GAINS = "trees/category_counts", "trees/entity_gains"
HESSIAN, HISTOGRAMS, GAIN_TERMS = "trees/hessian", "trees/histograms", "trees/gain_terms"

# Complete trees are stored in blocks, so that a round stores and sends only the last.
_BLOCK_PREFIX, _BLOCK_SIZE = "trees/block-", 8


class _PackedQuery(msgspec.Struct, frozen=True, array_like=True):
    tree: PackedTree
    leaves: list[int]
    scales: bytes
    columns: list[int]
    shifts: bytes
    cell_count: int


class _PackedGrowingTree(msgspec.Struct, frozen=True, array_like=True):
    tree: PackedTree
    priorities: bytes
    magnitudes: bytes
    age: int


class _PackedGrowth(msgspec.Struct, frozen=True):
    merits: bytes
    root_magnitude: float
    growing: list[_PackedGrowingTree]


def read_binning(arrays: Arrays, schema: Schema) -> Binning:
    """Return the binning of a state, a view or a sum with BIN_MASSES."""
    return Binning.from_masses(arrays[BIN_MASSES].reshape(-1, BIN_COUNT), len(schema.categorical))


def pack_plan(plan: Plan) -> Vector:
    """Return the array QUERIES."""
    return _encode_array(
        [
            _PackedQuery(
                pack_tree(query.tree),
                query.leaves.tolist(),
                _pack_floats(query.scales),
                query.columns.tolist(),
                _pack_floats(query.shifts),
                query.cell_count,
            )
            for query in plan.queries
        ]
    )


def unpack_plan(packed: Vector, binning: Binning) -> Plan:
    """Invert `pack_plan`."""
    return Plan(
        tuple(
            Query(
                unpack_tree(query.tree),
                np.array(query.leaves, np.int32),
                _unpack_floats(query.scales),
                binning,
                np.array(query.columns, np.int32),
                _unpack_floats(query.shifts),
                query.cell_count,
            )
            for query in msgspec.msgpack.decode(packed.data, type=list[_PackedQuery])
        )
    )


def pack_growth(forest: ForestState) -> Vector:
    """Return the array GROWTH, which has all of `forest` but its binning and its complete trees."""
    growing = [
        _PackedGrowingTree(
            pack_tree(item.tree), _pack_floats(item.priorities), _pack_floats(item.magnitudes), item.age
        )
        for item in forest.growing
    ]
    return _encode_array(_PackedGrowth(_pack_floats(forest.merits), forest.root_magnitude, growing))


def unpack_growth(packed: Vector, binning: Binning, round_count: int) -> ForestState:
    """Invert `pack_growth` for a forest that has grown for `round_count` rounds."""
    growth = msgspec.msgpack.decode(packed.data, type=_PackedGrowth)
    growing = tuple(
        GrowingTree(
            unpack_tree(item.tree), _unpack_floats(item.priorities), _unpack_floats(item.magnitudes), item.age
        )
        for item in growth.growing
    )
    return ForestState(
        binning, _unpack_floats(growth.merits), growth.root_magnitude, (), growing, round_count
    )


def list_blocks(arrays: Arrays) -> list[str]:
    """Return the names of the blocks of complete trees, in order."""
    return sorted(name for name in arrays if name.startswith(_BLOCK_PREFIX) and arrays[name].size)


def append_trees(arrays: Arrays, trees: Sequence[Tree]) -> Arrays:
    """Return the changes of `arrays` that add the complete `trees`."""
    if not trees:
        return {}
    names = list_blocks(arrays)
    last = unpack_trees(arrays[names[-1]].data) if names else []
    if 0 < len(last) < _BLOCK_SIZE:
        trees, names = [*last, *trees], names[:-1]
    block: Vector = np.frombuffer(pack_trees(trees), np.uint8)
    return {f"{_BLOCK_PREFIX}{len(names):04}": block}


def read_trees(arrays: Arrays) -> list[Tree]:
    """Return the complete trees."""
    return [tree for name in list_blocks(arrays) for tree in _unpack_block(arrays[name].tobytes())]


# A bank reads every block in every round.
_unpack_block = lru_cache(maxsize=128)(unpack_trees)


def _encode_array(value: object) -> Vector:
    packed: Vector = np.frombuffer(msgspec.msgpack.encode(value), np.uint8)
    return packed


def _pack_floats(values: Vector) -> bytes:
    return values.astype("<f4").tobytes()


def _unpack_floats(data: bytes) -> Vector:
    return np.frombuffer(data, "<f4").astype(np.float32)
