"""Emits the kernels that grow the shared trees and score with them. Their callers describe the arrays."""

from fallowmere.models.kernels.compiler import Array, Emitter, Value
from fallowmere.trees.binning import BIN_COUNT

_NODE_BYTES = 8 + BIN_COUNT // 8
# Adding it to both sides turns a signed comparison into an unsigned one.
_SIGN_BIT = -(2**63)
# Rows descend a tree in groups, so that the processor overlaps their dependent loads.
_GROUP_ROW_COUNT = 64


def emit_leaves(
    code: Emitter,
    row_count: Value,
    column_count: Value,
    bins: Array,
    depth: Value,
    columns: Array,
    children: Array,
    is_right: Array,
    nodes: Array,
) -> None:
    """Move each row's entry of `nodes` down `depth` levels. The other arrays are those of a `Tree`."""
    with code.loop(row_count, _GROUP_ROW_COUNT) as start:
        group_row_count, group_nodes = (row_count - start).limit(">", _GROUP_ROW_COUNT), nodes + start * 4
        with code.loop(depth):
            row_bins = [bins + start * column_count]
            with code.loop(group_row_count, carried=row_bins) as row:
                node = code.load_integer(group_nodes, row)
                value = code.load_integer(row_bins[0], code.load_integer(columns, node), 8)
                side = code.load_integer(is_right, node * BIN_COUNT + value, 8)
                code.store_integer(code.load_integer(children, node) + side, group_nodes, row)
                row_bins[0] += column_count


def emit_histograms(
    code: Emitter,
    row_count: Value,
    rows: Array,
    slots: Array,
    column_count: Value,
    bins: Array,
    derivatives: Array,
    query_column_count: Value,
    query_columns: Array,
    cells: Array,
    cell_count: Value,
    histograms: Array,
) -> None:
    """Add the two `derivatives` of each of `rows` to `histograms[slot, cell]`, for all `query_columns`."""
    with code.loop(row_count) as position:
        row = code.load_index(rows, position)
        row_bins, row_derivatives = bins + row * column_count, derivatives + row * 8
        sums, column_cells = histograms + code.load_integer(slots, row) * cell_count * 8, [cells]
        with code.loop(query_column_count, carried=column_cells) as index:
            value = code.load_integer(row_bins, code.load_integer(query_columns, index), 8)
            cell_sums = sums + code.load_integer(column_cells[0], value) * 8
            for part in range(2):
                code.add_element(row_derivatives, part, cell_sums, part)
            column_cells[0] += 4 * BIN_COUNT


def emit_leaf_sums(
    code: Emitter,
    row_count: Value,
    column_count: Value,
    bins: Array,
    tree_count: Value,
    roots: Array,
    depths: Array,
    nodes: Array,
    values: Array,
    group_size: Value,
    positions: Array,
    logits: Array,
) -> None:
    """Add each tree's leaf to `logits`, in the order of the trees.

    The innermost loop advances addresses, because no optimization pass moves a product out of it.
    """
    with code.loop(row_count, group_size) as start:
        group_row_count = (row_count - start).limit(">", group_size)
        step = group_size / group_row_count
        with code.loop(tree_count, step) as first:
            group_tree_count, depth = (tree_count - first).limit(">", step), [first * 0]
            with code.loop(group_tree_count, carried=depth) as tree:
                root = code.load_integer(roots, first + tree)
                depth[0] = depth[0].limit("<", code.load_integer(depths, first + tree))
                with code.loop(group_row_count) as row:
                    code.store_integer(root, positions, tree * group_row_count + row)
            group_bins = bins + start * column_count
            with code.loop(depth[0]), code.loop(group_tree_count) as tree:
                tree_positions, row_bins = positions + tree * group_row_count * 4, [group_bins]
                with code.loop(group_row_count, carried=row_bins) as row:
                    node = nodes + code.load_integer(tree_positions, row) * _NODE_BYTES
                    value = code.load_integer(row_bins[0], code.load_integer(node, 0), 8)
                    is_right = code.load_integer(node + 8, value >> 5) >> (value & 31) & 1
                    code.store_integer(code.load_integer(node, 1) + is_right, tree_positions, row)
                    row_bins[0] += column_count
            with code.loop(group_tree_count) as tree, code.loop(group_row_count) as row:
                leaf = code.load_integer(positions, tree * group_row_count + row)
                code.add_element(values, leaf, logits, start + row)


def emit_entity_bins(
    code: Emitter,
    row_count: Value,
    pairs: Array,
    table_count: Value,
    tables: Array,
    bucket_shift: Value,
    buckets: Array,
    keys: Array,
    bins: Array,
    result: Array,
) -> None:
    """Write the bin of each row's pair in each table, after a bisection of its bucket without branches."""
    with code.loop(table_count) as table:
        column, unseen_bin, first_bucket = (code.load_index(tables, table * 3 + field) for field in range(3))
        with code.loop(row_count) as row:
            key = code.load_index(pairs, column * row_count + row)
            bucket = first_bucket + (key >> bucket_shift)
            start, size, step_count = (code.load_integer(buckets, bucket * 3 + field) for field in range(3))
            interval = [start, size]
            with code.loop(step_count, carried=interval):
                index, count = interval
                middle = index + (count >> 1)
                is_above = (code.load_index(keys, middle) + _SIGN_BIT).compare("<=", key + _SIGN_BIT)
                interval[:] = is_above.select(middle, index), count - (count >> 1)
            is_found = size.compare(">", 0) & code.load_index(keys, interval[0]).compare("==", key)
            found_bin = is_found.select(code.load_integer(bins, interval[0], 8), unseen_bin)
            code.store_integer(found_bin, result, row * table_count + table, 8)
