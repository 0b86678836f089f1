"""Trees that are grown from summed histograms, against direct computations and planted patterns."""

import numpy as np
import pytest

from fallowmere.training.quality import compute_bank_quality
from fallowmere.trees.bank import TrainingRows, advance_bank, compute_upload, initialize_bank
from fallowmere.trees.binning import (
    COUNTED_ID_COUNT,
    MAX_CATEGORY_RANK,
    NULL_BIN,
    Binning,
    bin_rows,
    count_bins,
    count_categories,
    rank_categories,
)
from fallowmere.trees.server import TreeOptions, initialize_forest, merge_sum, plan_round
from fallowmere.trees.tree import compute_logits

OPTIONS = TreeOptions(round_count=30, split_round_count=4, column_count=4, category_penalty=20)
CATEGORY_RANKS = rank_categories(count_categories(np.arange(1, 21, dtype=np.uint32)[:, None]), 1)
ALL_ROWS = 10**9


def draw_rows(seed, row_count=4000, noise_count=2, base_rate=0.02):
    """Frauds are large amounts at every third merchant, and rows whose second number is null."""
    rng = np.random.default_rng(seed)
    numbers = rng.standard_normal((row_count, 2 + noise_count), np.float32)
    numbers[rng.random(row_count) < 0.05, 1] = np.nan
    ids = rng.integers(1, 21, (row_count, 1), dtype=np.uint32)
    is_risky = ((numbers[:, 0] > 1) & (ids[:, 0] % 3 == 0)) | np.isnan(numbers[:, 1])
    probabilities = np.where(is_risky, 0.6, base_rate)
    labels, ones = (rng.random(row_count) < probabilities).astype(np.float32), np.ones(row_count, np.float32)
    return TrainingRows(bin_rows(numbers, ids, CATEGORY_RANKS), labels, 0 * ones, ones), probabilities


def start_forest(banks, options=OPTIONS):
    masses = sum(count_bins(rows.bins, rows.compute_balanced_weights()) for rows in banks)
    return initialize_forest(Binning.from_masses(masses, 1), options)


def train_forest(banks, options=OPTIONS, cohort_size=None, last_round=None):
    forest, rng = start_forest(banks, options), np.random.default_rng(0)
    states = list(map(initialize_bank, banks))
    while forest.round != last_round and (plan := plan_round(forest, options)).queries:
        total = np.zeros(plan.size, np.float32)
        for index in rng.permutation(len(banks))[:cohort_size]:
            states[index] = advance_bank(states[index], banks[index], forest.trees)
            total += compute_upload(states[index], banks[index], plan, 1000, rng)
        forest = merge_sum(forest, plan, total, options)
    return forest


@pytest.mark.parametrize("cohort_size", [None, 2])
def test_trees_find_an_interaction_and_a_null_pattern(cohort_size):
    forest = train_forest([draw_rows(seed)[0] for seed in range(5)], cohort_size=cohort_size)
    test, probabilities = draw_rows(99, 20_000)
    is_risky = probabilities > 0.5
    assert compute_bank_quality(is_risky, compute_logits(forest.trees, test.bins)).average_precision > 0.98
    assert forest.round == OPTIONS.round_count
    assert not forest.growing


def test_upload_holds_the_sums_of_each_leaf_and_cell():
    rows, _ = draw_rows(0)
    forest = train_forest([rows], last_round=8)
    plan, state = plan_round(forest, OPTIONS), advance_bank(initialize_bank(rows), rows, forest.trees)
    upload = compute_upload(state, rows, plan, ALL_ROWS, np.random.default_rng(0))
    scores = 1 / (1 + np.exp(-state.logits.astype(np.float64) - state.intercept))
    derivatives = np.column_stack([scores - rows.targets, scores * (1 - scores)])
    for query, histograms in zip(plan.queries, plan.split_upload(upload), strict=True):
        expected, tree = np.zeros(query.shape), query.tree
        for bins, row_derivatives in zip(rows.bins, derivatives, strict=True):
            node = 0
            while tree.columns[node] >= 0:
                node = tree.children[node] + tree.is_right[node, bins[tree.columns[node]]]
            for slot in np.flatnonzero(query.leaves == node):
                expected[slot, query.cells[np.arange(len(query.columns)), bins[query.columns]]] += (
                    row_derivatives
                )
        np.testing.assert_allclose(histograms, expected, rtol=1e-3, atol=1e-3)
    assert max(query.tree.depth for query in plan.queries) > 1


def test_sampled_upload_is_unbiased():
    rows, _ = draw_rows(0)
    plan, state = plan_round(start_forest([rows]), OPTIONS), initialize_bank(rows)
    rng = np.random.default_rng(0)
    expected = compute_upload(state, rows, plan, ALL_ROWS, rng)
    uploads = np.array([compute_upload(state, rows, plan, 400, rng) for _ in range(400)])
    standard_errors = uploads.std(axis=0) / np.sqrt(len(uploads))
    assert standard_errors.max() > 0.1
    assert (np.abs(uploads.mean(axis=0) - expected) <= 4.5 * standard_errors + 1e-2).all()


def test_bank_that_missed_rounds_catches_up():
    rows, _ = draw_rows(0)
    trees, state = train_forest([rows]).trees, initialize_bank(rows)
    late = advance_bank(state, rows, trees)
    for count in range(len(trees) + 1):
        state = advance_bank(state, rows, trees[:count])
    np.testing.assert_allclose(late.logits, state.logits, atol=1e-4)
    assert late.intercept == pytest.approx(state.intercept, abs=0.01)


def test_missed_frauds_count_in_the_predicted_rate():
    rows, probabilities = draw_rows(0, 40_000)
    labels = rows.targets * (np.random.default_rng(1).random(len(probabilities)) > 0.4)
    noisy = TrainingRows(rows.bins, labels, 0.4 * (1 - labels), rows.weights)
    state = advance_bank(initialize_bank(noisy), noisy, train_forest([noisy]).trees)
    scores = 1 / (1 + np.exp(-state.logits - state.intercept))
    assert scores.mean() == pytest.approx(probabilities.mean(), rel=0.1)


def test_columns_with_signal_are_drawn_more_often():
    options = TreeOptions(round_count=60, split_round_count=4, column_count=8)
    merits = train_forest(
        [draw_rows(seed, noise_count=60)[0] for seed in range(3)], options, last_round=12
    ).merits
    assert merits[:2].min() > 2 * np.median(merits)


@pytest.mark.parametrize("row_count", [0, 1, 50])
def test_bank_without_frauds_gives_finite_trees(row_count):
    rows, _ = draw_rows(0, row_count)
    rows = TrainingRows(rows.bins, 0 * rows.targets, rows.miss_rates, rows.weights)
    assert np.isfinite(compute_logits(train_forest([rows]).trees, draw_rows(1)[0].bins)).all()


def test_only_frequent_vocabulary_values_get_a_bin():
    first = np.repeat(np.arange(2, 102), np.arange(1, 101))
    ids = np.column_stack([first, np.where(first % 2, 1, 500)]).astype(np.uint32)
    ranks = rank_categories(count_categories(ids[::2]) + count_categories(ids[1::2]), 2)
    queried = np.array([[101, 500], [2, 1], [0, COUNTED_ID_COUNT + 7]], np.uint32)
    assert bin_rows(np.zeros((3, 0), np.float32), queried, ranks).tolist() == [[1, 1], *[[NULL_BIN] * 2] * 2]
    assert np.count_nonzero(ranks) == MAX_CATEGORY_RANK + 1


@pytest.mark.parametrize("shift", [0, 0.5, 0.999])
def test_cells_are_ordered_and_keep_null_apart(shift):
    rng = np.random.default_rng(0)
    numbers = np.column_stack([rng.standard_normal(5000), rng.integers(3, size=5000), np.full(5000, np.nan)])
    bins = bin_rows(numbers.astype(np.float32), np.zeros((5000, 0), np.uint32), CATEGORY_RANKS)
    binning = Binning.from_masses(count_bins(bins, np.ones(5000, np.float32)), 0)
    cells, starts = binning.assign_cells(np.arange(3, dtype=np.int32), np.full(3, shift, np.float32), 16)
    assert 14 <= starts[1] <= 16
    assert np.diff(starts)[1:].tolist() == [4, 2]
    assert (np.diff(cells.ravel()) >= 0).all()
    assert (cells[:, NULL_BIN] < cells[:, NULL_BIN + 1]).all()
