"""The server's side: plans each round, and grows the trees from the sum of its uploads.

Trees are pipelined. Every round starts some, splits leaves of all that are growing, and fits the leaf values
of the oldest. No upload refers to an earlier one, so each round may have another cohort.

For summed gradients G and Hessians H, a leaf's value is `-rate * G / (H + penalty)`, and a split's gain is
the rise of `G^2 / (H + penalty)` (Chen and Guestrin, 2016).
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace

import msgspec
import numpy as np

from fallowmere.trees.binning import BIN_COUNT, Binning
from fallowmere.trees.kernels import Floats, Integers
from fallowmere.trees.plan import Plan, Query
from fallowmere.trees.splits import MIN_HESSIAN, Splits, find_splits
from fallowmere.trees.tree import Tree

_MAX_NEWTON_STEP = 2.0
# The factor on the priority of a leaf whose histograms showed no split.
_FAILURE_DECAY = 0.3
# The share of a column's merit that each round's observation replaces.
_MERIT_RATE = 0.1
# A column that has had a gain keeps the first. One with the second is drawn only for lack of others.
_MIN_MERIT, _IGNORED_MERIT = 1e-3, 1e-20


class TreeOptions(msgspec.Struct, frozen=True, kw_only=True):
    """The hyperparameters.

    Attributes:
        round_count: The last tree is complete after this many rounds.
        trees_per_round: The trees that a round starts.
        split_round_count: The rounds in which a tree is split. One more fits its leaf values.
        leaf_count: The most leaves of one tree that get histograms in a round.
        column_count: The columns that are drawn for each tree and round.
        cell_count: The most cells of a numeric column's histogram.
        category_penalty: Added to `penalty` in the gain of a categorical split.
    """

    round_count: int = 100
    trees_per_round: int = 2
    split_round_count: int = 9
    leaf_count: int = 8
    column_count: int = 16
    cell_count: int = 8
    learning_rate: float = 0.2
    penalty: float = 5.0
    category_penalty: float = 200.0
    min_gain: float = 0.5
    seed: int = 0


@dataclass(frozen=True, eq=False)
class GrowingTree:
    """A tree that has been queried in `age` rounds.

    Attributes:
        priorities: Each node's Hessian sum, or less.
        magnitudes: Each node's Hessian sum plus the absolute value of its gradient sum.
    """

    tree: Tree
    priorities: Floats
    magnitudes: Floats
    age: int = 0


@dataclass(frozen=True, eq=False)
class ForestState:
    """The state after `round` rounds.

    Attributes:
        merits: For each column, a moving average of its relative gain for each uploaded cell. Columns are
            drawn in proportion to it.
        root_magnitude: That of the latest root.
    """

    binning: Binning
    merits: Floats
    root_magnitude: float
    trees: tuple[Tree, ...] = ()
    growing: tuple[GrowingTree, ...] = ()
    round: int = 0


def initialize_forest(
    binning: Binning, options: TreeOptions, hessian: float = 0.0, ignored_columns: Sequence[int] = ()
) -> ForestState:
    """Return the state before the first round, in which the Hessians of all rows add up to `hessian`."""
    merits = np.ones(len(binning.ranks), np.float32)
    merits[list(ignored_columns)] = _IGNORED_MERIT
    return _start_trees(ForestState(binning, merits, hessian), options)


def plan_round(state: ForestState, options: TreeOptions) -> Plan:
    """Return one query for each of `state.growing`. It has none once the forest is complete."""
    rng = np.random.default_rng([options.seed, state.round])
    queries = []
    for growing in state.growing:
        leaves, columns, cell_count = growing.tree.leaves, np.zeros(1, np.int32), 1
        if not _is_ready_for_values(growing, state.round, options):
            leaves = leaves[np.argsort(-growing.priorities[leaves], kind="stable")[: options.leaf_count]]
            leaves = leaves[growing.priorities[leaves] >= 2 * MIN_HESSIAN]
            order = np.argsort(rng.standard_exponential(len(state.merits)) / state.merits)
            columns, cell_count = np.sort(order[: options.column_count]).astype(np.int32), options.cell_count
        scales, shifts = growing.magnitudes[leaves] + options.penalty, rng.random(len(columns), np.float32)
        queries.append(Query(growing.tree, leaves, scales, state.binning, columns, shifts, cell_count))
    return Plan(tuple(queries))


def merge_sum(state: ForestState, plan: Plan, total: Floats, options: TreeOptions) -> ForestState:
    """Return the next state, given `total`, an estimate of the sum of all banks' answers to `plan`."""
    trees, growing_trees, merits = list(state.trees), [], state.merits.copy()
    root_magnitude = state.root_magnitude
    parts = zip(
        state.growing, plan.queries, plan.split_upload(total), _find_splits(plan, total, options), strict=True
    )
    for growing, query, sums, splits in parts:
        if _is_ready_for_values(growing, state.round, options):
            trees.append(_fit_values(query, sums[:, 0], options))
            continue
        growing_trees.append(_split_leaves(growing, query, sums, splits, options))
        _update_merits(merits, query, splits.gains)
        if growing.age == 0:
            root_magnitude = float(np.abs(sums[0, : query.starts[1]].sum(axis=0)).sum())
    state = ForestState(
        state.binning, merits, root_magnitude, tuple(trees), tuple(growing_trees), state.round + 1
    )
    return _start_trees(state, options)


def _find_splits(plan: Plan, total: Floats, options: TreeOptions) -> Iterator[Splits]:
    """Search all queries at once. Yield each one's `Splits` by [leaf, column] and by [leaf, cell]."""
    sizes = [np.tile(np.diff(query.starts), len(query.leaves)) for query in plan.queries]
    kinds = [
        np.tile(query.binning.is_categorical[query.columns], len(query.leaves)) for query in plan.queries
    ]
    gains, is_right = find_splits(
        total.reshape(-1, 2),
        np.concatenate(sizes),
        np.concatenate(kinds),
        options.penalty,
        options.category_penalty,
    )
    for query in plan.queries:
        (leaf_count, cell_count, _), column_count = query.shape, len(query.columns)
        own_gains, gains = gains[: leaf_count * column_count], gains[leaf_count * column_count :]
        own_sides, is_right = is_right[: leaf_count * cell_count], is_right[leaf_count * cell_count :]
        yield Splits(own_gains.reshape(leaf_count, column_count), own_sides.reshape(leaf_count, cell_count))


def _is_ready_for_values(growing: GrowingTree, round_index: int, options: TreeOptions) -> bool:
    return growing.age == options.split_round_count or round_index + 1 == options.round_count


def _start_trees(state: ForestState, options: TreeOptions) -> ForestState:
    if state.round + options.split_round_count >= options.round_count and state.round:
        return state
    root = GrowingTree(
        Tree.create_root(), np.ones(1, np.float32), np.full(1, state.root_magnitude, np.float32)
    )
    return replace(state, growing=state.growing + (root,) * options.trees_per_round)


def _fit_values(query: Query, sums: Floats, options: TreeOptions) -> Tree:
    steps = -sums[:, 0] / (sums[:, 1].clip(0) + options.penalty)
    values = np.zeros_like(query.tree.values)
    values[query.leaves] = options.learning_rate * steps.clip(-_MAX_NEWTON_STEP, _MAX_NEWTON_STEP)
    return replace(query.tree, values=values)


def _split_leaves(
    growing: GrowingTree, query: Query, sums: Floats, splits: Splits, options: TreeOptions
) -> GrowingTree:
    is_split = splits.gains.max(axis=1, initial=0) > options.min_gain
    indices: Integers = splits.gains[is_split].argmax(axis=1)
    is_right = np.zeros((len(indices), BIN_COUNT), np.bool_)
    gradients, hessians = np.zeros((2, len(indices), 2), np.float32)
    for position, (index, slot) in enumerate(zip(indices, np.flatnonzero(is_split), strict=True)):
        start, end = query.starts[index : index + 2]
        histogram, right_cells = sums[slot, start:end], splits.is_right[slot, start:end]
        is_right[position] = right_cells[query.cells[index] - start]
        gradients[position], hessians[position] = (np.bincount(right_cells, item, 2) for item in histogram.T)
    magnitudes = np.concatenate([growing.magnitudes, (np.abs(gradients) + hessians).ravel()])
    priorities = np.concatenate([growing.priorities, hessians.ravel()])
    priorities[query.leaves[~is_split]] *= _FAILURE_DECAY
    tree = growing.tree.split_leaves(query.leaves[is_split], query.columns[indices], is_right)
    return GrowingTree(tree, priorities, magnitudes, growing.age + 1)


def _update_merits(merits: Floats, query: Query, gains: Floats) -> None:
    if (means := gains.sum(axis=0) / np.diff(query.starts)).any():
        observed = means / means.mean() * merits[query.columns].mean()
        merits[query.columns] += _MERIT_RATE * (observed - merits[query.columns])
        is_used = merits > _IGNORED_MERIT
        merits[is_used] = np.maximum(merits[is_used] / merits[is_used].mean(), _MIN_MERIT)
