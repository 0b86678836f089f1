"""The kernels of the trees agree with the plain definitions, and need no numba."""

import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from fallowmere.models.fraud.entity_lookup import EntityLookup
from fallowmere.models.fraud.flat_forest import FlatForest
from fallowmere.trees.entity_bins import BinTable
from fallowmere.trees.tree import Tree, compute_logits

COLUMN_COUNT = 7


def create_tree(rng):
    tree = Tree.create_root()
    for _ in range(rng.integers(8)):
        leaves = tree.leaves[rng.random(len(tree.leaves)) < 0.7]
        columns = rng.integers(COLUMN_COUNT, size=len(leaves))
        tree = tree.split_leaves(leaves, columns, rng.random((len(leaves), 256)) < 0.5)
    return replace(tree, values=rng.normal(size=len(tree.values)).astype(np.float32))


@pytest.mark.parametrize("tree_count", [0, 1, 300])
@pytest.mark.parametrize("row_count", [0, 1, 3, 129, 256, 515])
def test_flat_forest_gives_the_bits_of_its_trees(tree_count, row_count):
    rng = np.random.default_rng(tree_count + row_count)
    trees = [create_tree(rng) for _ in range(tree_count)]
    bins = rng.integers(256, size=(row_count, COLUMN_COUNT), dtype=np.uint8)
    np.testing.assert_array_equal(FlatForest(trees).compute_logits(bins), compute_logits(trees, bins))


@pytest.mark.parametrize("key_counts", [(0, 0), (1, 0), (0, 2), (3000, 40), (17, 50_000)])
def test_entity_lookup_gives_the_bin_of_each_key(key_counts):
    rng = np.random.default_rng(0)
    # Few entities make large buckets, and the extremes test the unsigned comparison and the last bucket.
    entities = np.array([0, 5, 2**31 - 1, 2**31, 2**32 - 1], np.uint64) << np.uint64(32)
    pairs = rng.integers(2**64, size=(2, 60_000), dtype=np.uint64)
    pairs[:, ::2] = rng.choice(entities, (2, 30_000)) | pairs[:, ::2] >> np.uint64(32)
    pairs[:, -2:] = 0, 2**64 - 1
    tables = []
    for column, count in enumerate(key_counts):
        keys = np.unique(pairs[column, :count])
        tables.append(BinTable(column, keys, rng.integers(2, 256, len(keys), np.uint8), unseen_bin=column))
    tables.reverse()
    for table, actual in zip(tables, EntityLookup(tables).find_bins(pairs).T, strict=True):
        bins = dict(zip(table.keys.tolist(), table.bins.tolist(), strict=True))
        assert actual.tolist() == [bins.get(key, table.unseen_bin) for key in pairs[table.column].tolist()]


def test_too_few_columns_are_refused():
    tree = Tree.create_root().split_leaves(np.array([0]), np.array([3]), np.zeros((1, 256), bool))
    with pytest.raises(ValueError, match="read 4 columns"):
        FlatForest([tree]).compute_logits(np.zeros((1, 3), np.uint8))
    table = BinTable(2, np.zeros(0, np.uint64), np.zeros(0, np.uint8), 0)
    with pytest.raises(ValueError, match="read 3 columns"):
        EntityLookup([table]).find_bins(np.zeros((2, 1), np.uint64))


def test_growing_and_scoring_trees_imports_no_numba():
    script = """
import sys
from fallowmere.models.fraud.tree_member import FlatForest
from tests.trees.test_trees import draw_rows, train_forest
rows = draw_rows(0)[0]
FlatForest(train_forest([rows], last_round=6).trees).compute_logits(rows.bins)
assert "numba" not in sys.modules
"""
    subprocess.run([sys.executable, "-c", script], check=True, cwd=Path(__file__).parents[2])
