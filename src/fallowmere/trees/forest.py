"""The shared trees as a block of a model."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import lru_cache

import msgspec
import numpy as np

from fallowmere.trees.binning import COUNTED_ID_COUNT
from fallowmere.trees.kernels import Bins
from fallowmere.trees.packing import pack_trees, unpack_trees
from fallowmere.trees.tree import Tree


@dataclass(frozen=True, eq=False)
class Forest:
    """Trees over the bins of the numeric columns, the entity's statistics, and the categorical columns.

    Attributes:
        category_ranks: The result of `rank_categories`.
        entity: The categorical column of which each bank keeps statistics, or None.
    """

    category_ranks: Bins
    entity: int | None
    trees: Sequence[Tree]


class _PackedForest(msgspec.Struct, frozen=True):
    category_ranks: bytes
    entity: int | None
    trees: bytes


def pack_forest(forest: Forest) -> Bins:
    """Return the bytes of `forest`."""
    packed = _PackedForest(forest.category_ranks.tobytes(), forest.entity, pack_trees(forest.trees))
    return np.frombuffer(msgspec.msgpack.encode(packed), np.uint8)


@lru_cache(maxsize=2)
def unpack_forest(data: bytes) -> Forest:
    """Invert `pack_forest`, or raise `ValueError`."""
    packed = msgspec.msgpack.decode(data, type=_PackedForest)
    if len(packed.category_ranks) != COUNTED_ID_COUNT + 1:
        raise ValueError(f"a forest has {len(packed.category_ranks)} category ranks")
    return Forest(np.frombuffer(packed.category_ranks, np.uint8), packed.entity, unpack_trees(packed.trees))
