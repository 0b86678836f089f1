"""The trees of a model that gets further columns."""

import numpy as np
import pytest
from msgspec.structs import replace

from fallowmere.data.schema import Schema
from fallowmere.training.added_columns import widen_forest
from fallowmere.trees.binning import BIN_COUNT, COUNTED_ID_COUNT, bin_rows
from fallowmere.trees.forest import Forest, pack_forest, unpack_forest
from fallowmere.trees.tree import Tree, compute_logits

OLD = Schema(numeric=("a", "b"), categorical=("card", "channel"), label="y", source="s", segment="channel")
ROW_COUNT, ID_COUNT = 200, 40


def create_stump(rng, column):
    tree = Tree.create_root().split_leaves(
        np.array([0]), np.array([column]), rng.random((1, BIN_COUNT)) < 0.5
    )
    tree.values[1:] = column + 1, -column - 1
    return tree


@pytest.mark.parametrize("entity", [None, 0])
@pytest.mark.parametrize(("numeric_count", "categorical_count"), [(1, 0), (0, 1), (2, 3)])
def test_widened_forest_keeps_its_logits(entity, numeric_count, categorical_count):
    rng, has_entity = np.random.default_rng(0), entity is not None
    ranks = np.zeros(COUNTED_ID_COUNT + 1, np.uint8)
    ranks[2:ID_COUNT] = rng.integers(1, 60, ID_COUNT - 2)
    forest = Forest(ranks, entity, [create_stump(rng, column) for column in range(4 + 3 * has_entity)])
    new = replace(
        OLD,
        numeric=OLD.numeric + tuple("cd"[:numeric_count]),
        categorical=OLD.categorical + tuple("efg"[:categorical_count]),
    )
    numbers, ratios, counts = (
        rng.standard_normal((ROW_COUNT, width), np.float32)
        for width in (len(new.numeric), len(new.categorical) * has_entity, int(has_entity))
    )
    ids = rng.integers(ID_COUNT, size=(ROW_COUNT, len(new.categorical)), dtype=np.uint32)
    old_bins = bin_rows(np.hstack([numbers[:, :2], ratios[:, :2], counts]), ids[:, :2], ranks)
    widened = unpack_forest(widen_forest(pack_forest(forest), OLD, new).tobytes())
    new_ids = np.where(ids < 2, ids, ids + categorical_count)
    new_bins = bin_rows(np.hstack([numbers, ratios, counts]), new_ids, widened.category_ranks)
    expected = compute_logits(unpack_forest(pack_forest(forest).tobytes()).trees, old_bins)
    np.testing.assert_array_equal(compute_logits(widened.trees, new_bins), expected)
