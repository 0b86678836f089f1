"""A bank's side: the derivatives of its loss, and their histograms.

A row with a fraud label counts as a fraud with its posterior probability under the bilevel network's noise
model. A fraud among the other noisy rows has no label with probability m, so under the odds o of the trees
such a row counts as a fraud with probability `m * o / (1 + m * o)`. The loss is the cross-entropy with those
targets. Each bank has a private intercept, which holds its fraud rate.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from fallowmere.trees.kernels import Bins, Floats, load_tree_kernel
from fallowmere.trees.plan import Plan, Query
from fallowmere.trees.tree import Tree, compute_logits

MAX_FRAUD_MASS = 1500.0
"""A bank with more frauds counts as one with this many. The rows of one upload say no more than that."""
_MAX_LOGIT = 20.0
_INTERCEPT_TOLERANCE, _MAX_INTERCEPT_STEP_COUNT = 0.02, 30
_SAMPLING_STEP_COUNT = 3


@dataclass(frozen=True, eq=False)
class TrainingRows:
    """A bank's fixed sample.

    Attributes:
        targets: The probability that the row has a fraud label which is true.
        miss_rates: m; 0 for a trusted row and for one with a fraud label.
        weights: The number of the table's rows that each row stands for, or more for a recent row.
    """

    bins: Bins
    targets: Floats
    miss_rates: Floats
    weights: Floats

    def compute_balanced_weights(self) -> Floats:
        """Return weights that sum to 1, in which frauds and legitimate rows have equal mass."""
        masses = np.stack([self.targets, 1 - self.targets]) * self.weights
        balanced: Floats = (masses / masses.sum(axis=1, keepdims=True).clip(1)).mean(axis=0)
        return balanced


@dataclass(frozen=True, eq=False)
class BankState:
    """A cache of the first `tree_count` trees' output for the `TrainingRows`. It can always be recomputed."""

    logits: Floats
    intercept: float
    tree_count: int = 0


def initialize_bank(rows: TrainingRows) -> BankState:
    """Return the state without any tree."""
    odds = (rows.weights @ rows.targets + 0.5) / (rows.weights @ (1 - rows.targets) + 0.5)
    return BankState(np.zeros(len(rows.targets), np.float32), float(np.log(odds)))


def advance_bank(state: BankState, rows: TrainingRows, trees: Sequence[Tree]) -> BankState:
    """Add those of `trees` that `state` lacks, after any number of missed rounds, and refit the intercept."""
    logits = state.logits + compute_logits(trees[state.tree_count :], rows.bins)
    intercept = state.intercept
    for _ in range(_MAX_INTERCEPT_STEP_COUNT):
        gradients, hessians = _compute_derivatives(rows, logits, intercept)
        step = float(np.clip(gradients.sum() / (hessians.sum() + 1), -1, 1))
        intercept -= step
        if abs(step) < _INTERCEPT_TOLERANCE:
            break
    return BankState(logits, intercept, len(trees))


def compute_upload(
    state: BankState, rows: TrainingRows, plan: Plan, max_row_count: int, rng: np.random.Generator
) -> Floats:
    """Return an unbiased estimate of the answers to `plan`, from about `max_row_count` of `rows`.

    Rows are drawn in proportion to the size of their derivatives (Ibragimov and Gusev, 2019).
    """
    gradients, hessians = _compute_derivatives(rows, state.logits, state.intercept)
    probabilities = _compute_inclusion_probabilities(np.sqrt(gradients**2 + hessians**2), max_row_count)
    indices = np.flatnonzero(rng.random(len(probabilities), np.float32) < probabilities)
    bins = rows.bins.take(indices, axis=0)
    derivatives = np.column_stack([gradients[indices], hessians[indices]])
    derivatives *= np.reciprocal(probabilities[indices, None])
    upload = np.zeros(plan.size, np.float32)
    for query, histograms in zip(plan.queries, plan.split_upload(upload), strict=True):
        _add_to_histograms(histograms, query, bins, derivatives)
    return upload


def _add_to_histograms(histograms: Floats, query: Query, bins: Bins, derivatives: Floats) -> None:
    is_queried, slots = np.zeros((2, len(query.tree.columns)), np.int32)
    is_queried[query.leaves], slots[query.leaves] = 1, np.arange(len(query.leaves))
    leaves = query.tree.find_leaves(bins)
    rows = np.flatnonzero(is_queried.take(leaves))
    load_tree_kernel("histograms")(
        len(rows),
        rows,
        slots.take(leaves),
        bins.shape[1],
        np.ascontiguousarray(bins, np.uint8),
        np.ascontiguousarray(derivatives, np.float32),
        len(query.columns),
        np.ascontiguousarray(query.columns, np.int32),
        np.ascontiguousarray(query.cells, np.int32),
        histograms.shape[1],
        histograms,
    )


def _compute_derivatives(rows: TrainingRows, logits: Floats, intercept: float) -> tuple[Floats, Floats]:
    odds = np.exp((logits + np.float32(intercept)).clip(-_MAX_LOGIT, _MAX_LOGIT))
    probabilities, missed_odds = odds / (1 + odds), rows.miss_rates * odds
    targets = rows.targets + missed_odds / (1 + missed_odds)
    return rows.weights * (probabilities - targets), rows.weights * probabilities * (1 - probabilities)


def _compute_inclusion_probabilities(sizes: Floats, row_count: int) -> Floats:
    """Return `min(scale * sizes, 1)`, with a scale at which the sum is about `row_count`."""
    probabilities: Floats = sizes * np.float32(row_count / (sizes.sum() + 1e-30))
    for _ in range(_SAMPLING_STEP_COUNT):
        probabilities *= np.float32(row_count / (np.minimum(probabilities, 1).sum() + 1e-3))
    return np.minimum(probabilities, 1)
