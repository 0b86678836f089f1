"""Emits the kernels that score rows with the shared trees. Their callers describe the arrays."""

from fallowmere.models.kernels.compiler import Array, Emitter, Value
from fallowmere.trees.binning import BIN_COUNT

_NODE_BYTES = 8 + BIN_COUNT // 8
# Adding it to both sides turns a signed comparison into an unsigned one.
_SIGN_BIT = -(2**63)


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
