"""Shared boosted trees after the bilevel network, with all banks in one process.

python -m benchmarks.learning.trees ieee-100 typical-100-20 --option round_count=100 --cohort 10

The server reads only sums of the banks' uploads. They are exact sums: no codec rounds them.
"""

import time
from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial

import click
import msgspec
import numpy as np

from benchmarks.learning.reporting import map_in_processes
from benchmarks.learning.runs import COHORT_SIZE, parse_assignments
from benchmarks.learning.scores import evaluate_scores, read_test_labels, unpack_scores
from benchmarks.learning.storage import Dataset, parse_dataset
from benchmarks.learning.tree_inputs import BankInputs, Features, load_tree_inputs
from fallowmere.concurrency import count_cores
from fallowmere.models.stratified import apply_sigmoid
from fallowmere.trees.bank import TrainingRows, advance_bank, compute_upload, initialize_bank
from fallowmere.trees.binning import Binning, bin_rows, count_bins, count_categories, rank_categories
from fallowmere.trees.server import TreeOptions, initialize_forest, merge_sum, plan_round
from fallowmere.trees.statistics import (
    FOLD_COUNT,
    EntityStatistics,
    History,
    choose_entity,
    measure_entity_gains,
)
from fallowmere.trees.tree import compute_logits

BYTES_PER_VALUE = 2


@dataclass(frozen=True)
class Scenario:
    """The banks of a round, the rows that each of them draws, and whether they have entity statistics."""

    cohort_size: int = COHORT_SIZE
    row_count: int = 2000
    has_statistics: bool = True


@dataclass(frozen=True)
class TreeResult:
    """Each bank's fraud probabilities for its test rows, and the busiest bank's uploaded values."""

    scores: dict[str, np.ndarray]
    value_count: int


def bin_banks(banks: Sequence[BankInputs], has_statistics: bool) -> list[tuple[TrainingRows, np.ndarray]]:
    """Return each bank's training rows and test bins, after one sum of category counts and entity gains."""
    rng = np.random.default_rng(0)
    histories = [
        History(
            bank.train.hashes,
            bank.targets * bank.weights,
            bank.weights,
            rng.integers(FOLD_COUNT, size=len(bank.weights), dtype=np.int32),
        )
        for bank in banks
    ]
    entity = choose_entity(sum(map(measure_entity_gains, histories))) if has_statistics else None
    ranks = rank_categories(
        sum(count_categories(bank.train.ids) for bank in banks), banks[0].train.ids.shape[1]
    )

    def bin_features(features: Features, statistics: EntityStatistics | None, folds: np.ndarray | None):
        added = [statistics.compute_columns(features.hashes, folds)] if statistics else []
        return bin_rows(np.hstack([features.numbers, *added]), features.ids, ranks)

    results = []
    for bank, history in zip(banks, histories, strict=True):
        statistics = None if entity is None else EntityStatistics.from_history(history, entity)
        bins = bin_features(bank.train, statistics, history.folds)
        rows = TrainingRows(bins, bank.targets, bank.miss_rates, bank.weights)
        results.append((rows, bin_features(bank.test, statistics, None)))
    return results


def train_trees(banks: dict[str, BankInputs], options: TreeOptions, scenario: Scenario) -> TreeResult:
    """Run all rounds, each with a new random cohort."""
    inputs, rng = list(banks.values()), np.random.default_rng(options.seed)
    rows, test_bins = zip(*bin_banks(inputs, scenario.has_statistics), strict=True)
    masses = sum(count_bins(bank.bins, bank.compute_balanced_weights()) for bank in rows)
    forest = initialize_forest(Binning.from_masses(masses, inputs[0].train.ids.shape[1]), options)
    states, value_counts = list(map(initialize_bank, rows)), np.zeros(len(rows), np.int64)
    while (plan := plan_round(forest, options)).queries:
        cohort, total = rng.permutation(len(rows))[: scenario.cohort_size], np.zeros(plan.size, np.float32)
        for index in cohort:
            states[index] = advance_bank(states[index], rows[index], forest.trees)
            total += compute_upload(states[index], rows[index], plan, scenario.row_count, rng)
        value_counts[cohort] += plan.size
        forest = merge_sum(forest, plan, total, options)
    intercepts = (advance_bank(*pair, forest.trees).intercept for pair in zip(states, rows, strict=True))
    scores = {
        bank_id: apply_sigmoid(compute_logits(forest.trees, bins) + np.float32(intercept))
        for bank_id, bins, intercept in zip(banks, test_bins, intercepts, strict=True)
    }
    return TreeResult(scores, int(value_counts.max()))


def print_quality(options: TreeOptions, scenario: Scenario, dataset: Dataset) -> None:
    """Print the mean average precision of the network, the trees and their mixture with equal weights."""
    inputs, labels = load_tree_inputs(dataset, 1), read_test_labels(dataset)
    start_time = time.process_time()
    result = train_trees(inputs.banks, options, scenario)
    seconds, network = (
        (time.process_time() - start_time) / len(inputs.banks),
        unpack_scores(inputs.network_scores),
    )
    mixture = {bank_id: (network[bank_id] + result.scores[bank_id]) / 2 for bank_id in labels}
    figures = ", ".join(
        f"{name} {evaluate_scores(labels, scores).mean_average_precision:.4f}"
        for name, scores in (("network", network), ("trees", result.scores), ("mixture", mixture))
    )
    print(
        f"{dataset.name}: {figures}; {result.value_count * BYTES_PER_VALUE / 1e6:.1f} MB at 16 bits, "
        f"{seconds:.1f} s for each bank",
        flush=True,
    )


@click.command(context_settings={"show_default": True})
@click.argument("datasets", nargs=-1, required=True, type=parse_dataset)
@click.option("--option", "options", multiple=True, metavar="NAME=VALUE", help="A field of TreeOptions.")
@click.option("--cohort", "cohort_size", default=Scenario.cohort_size)
@click.option("--rows", "row_count", default=Scenario.row_count)
@click.option("--statistics/--no-statistics", "has_statistics", default=Scenario.has_statistics)
def main(datasets: Sequence[Dataset], options: Sequence[str], **scenario: int) -> None:
    """Print the quality of shared trees on DATASETS, which are named [real-]REGIME-SEED[-BANK_COUNT]."""
    for dataset in datasets:
        dataset.generate()
        load_tree_inputs(dataset, count_cores())
    tree_options = msgspec.convert(parse_assignments(options), TreeOptions)
    map_in_processes(partial(print_quality, tree_options, Scenario(**scenario)), datasets)


if __name__ == "__main__":
    main()
