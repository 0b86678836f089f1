"""`fallowmere.models.fraud.tree_member.TreeMember` in ONNX operators. All trees descend together."""

import numpy as np

from fallowmere.bilevel.problem import Arrays
from fallowmere.data.schema import Schema
from fallowmere.models.fraud.tree_member import read_members
from fallowmere.serving.onnx_builder import GraphBuilder
from fallowmere.serving.onnx_messages import (
    TensorProto,
)
from fallowmere.trees.binning import BIN_COUNT, COUNTED_ID_COUNT, MAX_VALUE, NULL_BIN
from fallowmere.trees.entity_bins import BinTable
from fallowmere.trees.forest import Forest


def add_tree_logits(
    graph: GraphBuilder,
    parameters: Arrays,
    schema: Schema,
    scaled: tuple[str, str],
    ids: list[str],
    hashes: list[str],
) -> str:
    """Return the forest's logits, given the `scaled` values with their null indicators, and each category."""
    forest, tables = read_members(parameters, len(schema.numeric), len(schema.categorical))
    ranks = graph.add_constant(forest.category_ranks.astype(np.int64))
    columns = [
        _add_entity_bins(graph, table, hashes[forest.entity or 0], hashes[table.column]) for table in tables
    ]
    columns += [
        graph.add_node("Gather", ranks, graph.add_node("Min", item, COUNTED_ID_COUNT)) for item in ids
    ]
    matrices = (graph.add_node("Unsqueeze", column, [1]) for column in columns)
    bins = graph.add_node("Concat", _add_numeric_bins(graph, *scaled), *matrices, axis=1)
    return _add_descent(graph, forest, graph.add_node("Cast", bins, to=TensorProto.INT32))


def _add_numeric_bins(graph: GraphBuilder, values: str, null_indicators: str) -> str:
    positions = graph.add_node("Asinh", graph.add_node("Clip", values, -MAX_VALUE, MAX_VALUE))
    positions = graph.add_node(
        "Mul", graph.add_node("Div", positions, np.arcsinh(MAX_VALUE)), BIN_COUNT / 2 - 1
    )
    grid = graph.add_node("Round", graph.add_node("Add", positions, BIN_COUNT / 2))
    is_null = graph.add_node("Greater", null_indicators, 0.0)
    return graph.add_node("Where", is_null, NULL_BIN, graph.add_node("Cast", grid, to=TensorProto.INT64))


def _add_entity_bins(graph: GraphBuilder, table: BinTable, entity_hashes: str, hashes: str) -> str:
    """The keys are lowered by 2**63, so that they fit an int64."""
    keys = graph.add_node(
        "Add", graph.add_node("Mul", graph.add_node("Sub", entity_hashes, 2**31), 2**32), hashes
    )
    # The operator needs a key.
    known_keys = (table.keys ^ np.uint64(2**63)).view(np.int64).tolist() or [0]
    return graph.add_lookup(keys, known_keys, table.bins.tolist() or [table.unseen_bin], table.unseen_bin)


def _add_descent(graph: GraphBuilder, forest: Forest, bins: str) -> str:
    trees = forest.trees
    roots = np.cumsum([0, *(len(tree.columns) for tree in trees[:-1])], dtype=np.int32)
    columns, children, values, is_right = (
        graph.add_constant(np.concatenate(parts))
        for parts in (
            [tree.columns.clip(0) for tree in trees],
            [tree.children + root for tree, root in zip(trees, roots, strict=True)],
            [tree.values for tree in trees],
            [tree.is_right.ravel() for tree in trees],
        )
    )
    shape = graph.add_node("Concat", graph.add_node("Shape", bins, end=1), [len(trees)], axis=0)
    nodes = graph.add_node("Reshape", graph.add_node("Expand", graph.add_constant(roots), shape), [-1])
    bin_count = graph.add_constant(np.array(BIN_COUNT, np.int32))

    def add_take(vector: str, indices: str) -> str:
        # ONNX Runtime's `Gather` calls memcpy for each element, which takes 20 times as long.
        return graph.add_node("GatherElements", vector, indices)

    for _ in range(max(tree.depth for tree in trees)):
        row_columns = graph.add_node("Reshape", add_take(columns, nodes), shape)
        row_bins = graph.add_node(
            "Reshape", graph.add_node("GatherElements", bins, row_columns, axis=1), [-1]
        )
        cells = graph.add_node("Add", graph.add_node("Mul", nodes, bin_count), row_bins)
        sides = graph.add_node("Cast", add_take(is_right, cells), to=TensorProto.INT32)
        nodes = graph.add_node("Add", add_take(children, nodes), sides)
    leaf_values = graph.add_node("Reshape", add_take(values, nodes), shape)
    return graph.add_node("ReduceSum", leaf_values, [1], keepdims=0)
