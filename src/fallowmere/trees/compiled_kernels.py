"""The loops over rows and histogram cells. No fast-math, so a replay gives the same bits."""

import numpy as np
from numpy.typing import NDArray

from fallowmere.kernel_cache import compile_cached
from fallowmere.trees.kernels import Bins, Flags, Floats, Integers

# Rows descend a tree in groups, so that the processor overlaps their dependent loads.
_GROUP_SIZE = 64


@compile_cached
def find_leaves(bins: Bins, columns: Integers, children: Integers, is_right: Flags, depth: int) -> Integers:
    """Return the leaf of each row of `bins` in a tree with the arrays of `Tree`."""
    nodes = np.zeros(len(bins), np.int32)
    for start in range(0, len(bins), _GROUP_SIZE):
        for _ in range(depth):
            for row in range(start, min(start + _GROUP_SIZE, len(bins))):
                node = np.uint32(nodes[row])
                # A leaf is its own child, and sends no bin to the right.
                nodes[row] = children[node] + is_right[node, bins[row, np.uint32(max(columns[node], 0))]]
    return nodes


@compile_cached
def assign_cells(
    cells: Integers,
    starts: Integers,
    positions: Floats,
    ranks: Integers,
    is_categorical: Flags,
    columns: Integers,
    shifts: Floats,
    cell_count: int,
) -> None:
    """Write the results of `Binning.assign_cells` to `cells` and `starts`."""
    scale = np.float32(cell_count - 2)
    starts[0] = 0
    for index in range(len(columns)):
        column, start = columns[index], starts[index]
        is_exact = is_categorical[column] or ranks[column, -1] < cell_count
        cells[index, 0], cell, last_interval = start, 0, -1
        for bin_index in range(1, ranks.shape[1]):
            # A bin without mass joins the preceding bin.
            if ranks[column, bin_index] > ranks[column, bin_index - 1]:
                interval = int(positions[column, bin_index] * scale + shifts[index])
                if is_exact or interval > last_interval:
                    cell, last_interval = cell + 1, interval
            cells[index, bin_index] = start + (cell if cell else 1)
        starts[index + 1] = cells[index, -1] + 1


@compile_cached
def add_to_histograms(
    histograms: NDArray[np.complex64],
    bins: Bins,
    slots: Integers,
    derivatives: NDArray[np.complex64],
    columns: Integers,
    cells: Integers,
) -> None:
    """Add each row's `derivatives` to `histograms[slot, cell]` for each of `columns`.

    A gradient and its Hessian are one complex number. `cells` maps [index in `columns`, bin] to a cell. A row
    with a negative slot is left out.
    """
    for row in range(len(bins)):
        if slots[row] >= 0:
            slot, value = np.uint32(slots[row]), derivatives[row]
            for index in range(len(columns)):
                histograms[slot, np.uint32(cells[index, bins[row, np.uint32(columns[index])]])] += value


@compile_cached
def find_best_prefix(
    histogram: Floats, order: NDArray[np.intp], penalty: float, parent_penalty: float, min_hessian: float
) -> tuple[float, int]:
    """Return the gain and the length of the prefix of the cells `order` that is best split from the rest."""
    total_gradient = total_hessian = 0.0
    for cell in range(len(histogram)):
        total_gradient += histogram[cell, 0]
        total_hessian += histogram[cell, 1]
    parent_score = total_gradient**2 / (max(total_hessian, 0.0) + parent_penalty)
    gradient = hessian = best_gain = 0.0
    best_length = 0
    for index in range(len(order)):
        gradient += histogram[order[index], 0]
        hessian += histogram[order[index], 1]
        other_gradient, other_hessian = total_gradient - gradient, total_hessian - hessian
        if min(hessian, other_hessian) >= min_hessian:
            score = gradient**2 / (hessian + penalty) + other_gradient**2 / (other_hessian + penalty)
            if score - parent_score > best_gain:
                best_gain, best_length = score - parent_score, index + 1
    return best_gain, best_length


@compile_cached
def split_column(
    histogram: Floats, is_categorical: bool, penalty: float, category_penalty: float, min_hessian: float
) -> tuple[float, Flags]:
    """Return the gain of one column's best split, and the cells on its right. Cell 0 holds the nulls.

    Categories are ordered by their shrunken Newton steps (Fisher, 1958), from either end. Nulls are tried on
    both sides of a numeric threshold.
    """
    cell_count, side_penalty = len(histogram), penalty + category_penalty * is_categorical
    best_gain, is_right = 0.0, np.ones(cell_count, np.bool_)
    order, keys = np.empty(cell_count, np.intp), np.empty(cell_count)
    for variant in range(2):
        # An insertion sort: there are at most 63 cells, and `argsort` would take 3 s to compile.
        count = 0
        for cell in range(cell_count):
            gradient, hessian = histogram[cell, 0], histogram[cell, 1]
            if hessian > 2 * min_hessian if is_categorical else cell >= variant:
                key = (2 * variant - 1) * gradient / (hessian + penalty / 2) if is_categorical else cell
                position = count
                while position and keys[position - 1] > key:
                    order[position], keys[position] = order[position - 1], keys[position - 1]
                    position -= 1
                order[position], keys[position] = cell, key
                count += 1
        gain, length = find_best_prefix(histogram, order[:count], side_penalty, penalty, min_hessian)
        if gain > best_gain:
            best_gain = gain
            is_right[:] = True
            for index in range(length):
                is_right[order[index]] = False
    return best_gain, is_right


@compile_cached
def compute_gains(
    histograms: Floats,
    starts: Integers,
    is_categorical: Flags,
    penalty: float,
    category_penalty: float,
    min_hessian: float,
) -> Floats:
    """Return [node, column] gains of `split_column`. Column i has the cells from `starts[i]` to the next."""
    gains = np.empty((len(histograms), len(is_categorical)), np.float32)
    for node in range(len(histograms)):
        for index in range(len(is_categorical)):
            histogram = histograms[node, starts[index] : starts[index + 1]]
            gains[node, index] = split_column(
                histogram, is_categorical[index], penalty, category_penalty, min_hessian
            )[0]
    return gains
