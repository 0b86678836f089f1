"""Finds the bins of new rows in a bank's `BinTable`s."""

from collections.abc import Sequence

import numpy as np

from fallowmere.trees.entity_bins import BinTable
from fallowmere.trees.kernels import Bins, load_tree_kernel
from fallowmere.trees.statistics import Keys

# A key begins with a hash. Its leading bits select a bucket of a few keys, which spares most cache misses.
_BUCKET_BITS = 14


class EntityLookup:
    """The nonempty sequence `tables` in a few arrays."""

    def __init__(self, tables: Sequence[BinTable]) -> None:
        bounds = np.arange(1 << _BUCKET_BITS, dtype=np.uint64) << np.uint64(64 - _BUCKET_BITS)
        offsets = np.cumsum([0, *(len(table.keys) for table in tables)])
        starts = np.concatenate([np.searchsorted(table.keys, bounds) for table in tables])
        starts += np.repeat(offsets[:-1], len(bounds))
        sizes = np.diff(starts, append=offsets[-1]).clip(0)
        step_counts = np.ceil(np.log2(sizes.clip(1)))
        self._column_count = 1 + max(table.column for table in tables)
        self._tables = np.array(
            [(table.column, table.unseen_bin, index * len(bounds)) for index, table in enumerate(tables)],
            np.int64,
        )
        self._buckets = np.column_stack([starts, sizes, step_counts]).astype(np.uint32, order="C")
        # An empty last bucket reads one further entry.
        self._keys = np.concatenate([*(table.keys for table in tables), np.zeros(1, np.uint64)])
        self._bins = np.concatenate([*(table.bins for table in tables), np.zeros(1, np.uint8)])

    def find_bins(self, pairs: Keys) -> Bins:
        """Return the [row, table] bins for a result of `create_pairs`."""
        if len(pairs) < self._column_count:
            raise ValueError(f"the tables read {self._column_count} columns, but pairs has {len(pairs)}")
        result = np.empty((pairs.shape[1], len(self._tables)), np.uint8)
        load_tree_kernel("entity_bins")(
            len(result),
            np.ascontiguousarray(pairs, np.uint64),
            len(self._tables),
            self._tables,
            64 - _BUCKET_BITS,
            self._buckets,
            self._keys,
            self._bins,
            result,
        )
        return result
