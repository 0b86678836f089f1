"""Plays a coordinator that regresses many sums on their cohort lists, to estimate each bank's fraud count.

Usage: python -m benchmarks.privacy.sum_regression DATASET... [--sums N]

One masked run records about five uploads of each bank for the effects table, and as many for the trees'
histograms. Each simulated sum draws from those. A smaller consortium is a part of the data set's banks.
The estimates are those of `count_attacks`. A better attack may exist.
"""

import math
import random
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

import click
import numpy as np

from benchmarks.learning.reporting import format_range, print_table
from benchmarks.learning.runs import COHORT_SIZE, create_run
from benchmarks.learning.storage import Dataset, parse_dataset
from benchmarks.privacy.count_attacks import describe_values, measure_estimates
from fallowmere.masking.layout import MaskedLayout
from fallowmere.masking.masked_sum import MaskedSum, add_encoded_uploads
from fallowmere.models.fraud.model import EFFECTS
from fallowmere.protocol.groups import STORED_GROUP_SIZE, GroupSelector, assign_groups, split_groups
from fallowmere.protocol.selection import TENURE_ROUND_COUNT
from fallowmere.runs.approval import DEFAULT_MIN_BANK_COUNT
from fallowmere.stages.states import TrainingState
from fallowmere.stages.tree_arrays import HISTOGRAMS
from fallowmere.training.simulator import Simulator

RIDGE = 1.0
QUORUM_SHARE = 0.6
DAY_COUNT = 30
# The first rounds calibrate, and rank the table's rows.
WARM_UP_ROUND_COUNT = 6
UNRECORDED_COHORT_SIZE = 15


class Observer(NamedTuple):
    """Which sums a coordinator sees. Without `bank_count`, the consortium is the whole data set."""

    has_groups: bool = True
    dropout_rate: float = 0.0
    run_count: int = 1
    bank_count: int | None = None


OBSERVERS = {
    "one run without groups": Observer(has_groups=False),
    "one run": Observer(),
    "one run, 5% dropout": Observer(dropout_rate=0.05),
    "one run, 30% dropout": Observer(dropout_rate=0.3),
    "30 runs": Observer(run_count=DAY_COUNT),
    "30 runs, 5% dropout": Observer(dropout_rate=0.05, run_count=DAY_COUNT),
    "30 runs, 30% dropout": Observer(dropout_rate=0.3, run_count=DAY_COUNT),
    "10 banks": Observer(bank_count=10),
    "10 banks, 5% dropout": Observer(dropout_rate=0.05, bank_count=10),
    "10 banks, 30% dropout": Observer(dropout_rate=0.3, bank_count=10),
    "3 banks": Observer(bank_count=3),
}


class Pool(NamedTuple):
    """For each bank, one row for each of its uploads, of values that add up in a sum."""

    uploads: dict[str, np.ndarray]
    describe_estimate: Callable[[np.ndarray], dict[str, float]]


def record_pools(dataset: Dataset) -> tuple[dict[str, Pool], dict[str, int]]:
    """Return what single uploads of both kinds decode to, and each bank's count of fraud labels."""
    settings = create_run(dataset, model="full").settings
    simulator = Simulator(
        settings, dataset.directory, dataset.cache_directory, is_masked=True, has_trees=True
    )
    round_count = TENURE_ROUND_COUNT * math.ceil(dataset.bank_count / COHORT_SIZE)
    rows = {EFFECTS: defaultdict(list), HISTOGRAMS: defaultdict(list)}
    recorded_counts = dict.fromkeys(rows, 0)
    while recorded_counts[HISTOGRAMS] < round_count and not simulator.result.metrics.get("converged"):
        layout = simulator.result.layout
        # The training rounds after the recorded ones only lead to the trees.
        is_unrecorded = recorded_counts[EFFECTS] == round_count and isinstance(
            simulator.state.stage, TrainingState
        )
        cohort = simulator.draw_cohort(UNRECORDED_COHORT_SIZE if is_unrecorded else COHORT_SIZE)
        results = {bank: simulator.train_bank(bank, simulator.get_view()) for bank in cohort}
        for name, read_values in ((EFFECTS, read_effects), (HISTOGRAMS, read_histograms)):
            has_segment = any(segment.name == name for segment in layout.segments)
            if has_segment and simulator.round > WARM_UP_ROUND_COUNT and recorded_counts[name] < round_count:
                recorded_counts[name] += 1
                totals = {
                    bank: add_encoded_uploads(layout, [item]) for bank, (item, _) in results.items() if item
                }
                for bank, values in zip(totals, read_values(list(totals.values())), strict=True):
                    rows[name][bank].append(values)
        simulator.run_round(cohort, results.values())
    scaling = simulator.get_model().scaling
    counts = {
        bank: max(client.open_bank(scaling).train.positive_count, 1)
        for bank, client in simulator.clients.items()
    }
    describe = {
        EFFECTS: partial(describe_values, EFFECTS),
        HISTOGRAMS: lambda row: dict(zip(map(str, range(len(row))), row, strict=True)),
    }
    return {
        name: Pool({bank: np.array(items) for bank, items in rows[name].items()}, describe[name])
        for name in rows
    }, counts


def read_effects(totals: list[MaskedSum]) -> Iterator[np.ndarray]:
    """Yield each upload's gradient of the rows that are sent in every round, and 0 for the others."""
    layout: MaskedLayout = totals[0].masked_layout
    part = next(part for part in layout.parts if part.name == f"{EFFECTS} (frequent)")
    frequent_rows = layout.list_rows(part)
    # The table has far more rows than are in use.
    row_count = max([frequent_rows[-1] + 1, *(item.turn.stop for item in layout.parts if item.turn)])
    for total in totals:
        rows, values = total.decode()[EFFECTS], np.zeros(row_count, np.float32)
        is_frequent = np.isin(rows.indices, frequent_rows)
        values[rows.indices[is_frequent]] = rows.values[is_frequent, 0]
        yield values


def read_histograms(totals: list[MaskedSum]) -> np.ndarray:
    """Return each upload's total gradient and Hessian relative to the round's, and its counter of the norm.

    The cells change from round to round, so only such totals can be compared between sums.
    """
    sums = np.array([total.decode()[HISTOGRAMS].reshape(-1, 2).sum(axis=0) for total in totals])
    buckets = np.array([total.get_norm_histograms()[HISTOGRAMS].argmax() for total in totals])
    return np.column_stack([sums / sums[:, 1].mean(), buckets - buckets.mean()]).astype(np.float32)


def draw_cohorts(
    banks: list[str], observer: Observer, sum_count: int, rng: random.Random
) -> Iterator[list[str]]:
    """Yield the banks of each sum. A round below the quorum has no sum."""
    size = min(COHORT_SIZE, len(banks))
    groups = (
        split_groups(assign_groups((), banks, STORED_GROUP_SIZE, rng), size) if observer.has_groups else ()
    )
    selector = GroupSelector(rng, groups or tuple((bank,) for bank in banks))
    for _ in range(sum_count * observer.run_count):
        cohort = [bank for bank in selector.select_cohort(size) if rng.random() >= observer.dropout_rate]
        if len(cohort) >= max(QUORUM_SHARE * size, DEFAULT_MIN_BANK_COUNT):
            yield cohort


def regress_sums(pool: Pool, banks: list[str], observer: Observer, sum_count: int) -> np.ndarray:
    """Return the ridge estimate of each bank's mean upload from the sums."""
    rng, uploads = random.Random(banks[0]), np.concatenate([pool.uploads[bank] for bank in banks])
    owners = np.repeat(np.arange(len(banks)), [len(pool.uploads[bank]) for bank in banks])
    indices = {bank: np.flatnonzero(owners == index) for index, bank in enumerate(banks)}
    cohorts = list(draw_cohorts(banks, observer, sum_count, rng))
    # The sums are `choices @ uploads`, which is never computed in full.
    choices = np.zeros((len(cohorts), len(uploads)))
    for row, cohort in zip(choices, cohorts, strict=True):
        row[[rng.choice(indices[bank]) for bank in cohort]] = 1
    design = choices @ np.eye(len(banks))[owners]
    return np.linalg.solve(design.T @ design + RIDGE * np.eye(len(banks)), design.T @ choices) @ uploads


def subtract_sums(pool: Pool, size: int) -> np.ndarray:
    """Return, for each bank, the difference of two runs' sums over `size` banks, one of which lacks it.

    Both runs have the same parent, and each draws other batches.
    """
    rng, differences = random.Random(0), []
    for bank, uploads in pool.uploads.items():
        others = rng.sample(sorted(pool.uploads.keys() - {bank}), size - 1)
        pairs = (rng.sample(list(pool.uploads[other]), 2) for other in others if len(pool.uploads[other]) > 1)
        differences.append(uploads[0] + sum(first - second for first, second in pairs))
    return np.array(differences)


def attack_pool(pool: Pool, counts: dict[str, int], sum_count: int) -> dict[str, tuple[float, float]]:
    """Return the median and the 90th percentile of each observer's error factor."""
    banks = sorted(pool.uploads)
    pool = pool._replace(uploads={bank: pool.uploads[bank] for bank in banks})
    estimates = {"single uploads": np.array([uploads.mean(axis=0) for uploads in pool.uploads.values()])}
    for name, observer in OBSERVERS.items():
        parts = np.array_split(banks, len(banks) // (observer.bank_count or len(banks)))
        estimates[name] = np.concatenate(
            [regress_sums(pool, part.tolist(), observer, sum_count) for part in parts]
        )
    for size in (COHORT_SIZE, 10, DEFAULT_MIN_BANK_COUNT + 1):
        estimates[f"difference of two runs, {size} banks"] = subtract_sums(pool, size)
    factors, truths = {}, np.array([counts[bank] for bank in banks])
    for name, rows in estimates.items():
        result = measure_estimates(list(map(pool.describe_estimate, rows)), truths)
        factors["nothing"] = result["median without uploads"], result["p90 without uploads"]
        factors[name] = result["median"], result["p90"]
    return factors


@click.command(help=__doc__)
@click.argument("datasets", nargs=-1, required=True, type=parse_dataset)
@click.option("--sums", "sum_count", default=150, help="The sums of one run.")
def main(datasets: tuple[Dataset, ...], sum_count: int) -> None:
    results = defaultdict(list)
    for dataset in datasets:
        dataset.generate()
        pools, counts = record_pools(dataset)
        for name, pool in pools.items():
            results[name].append(attack_pool(pool, counts, sum_count))
    for name, factors in results.items():
        rows = (
            (
                observer,
                *(format_range([item[observer][index] for item in factors], ".2f") for index in (0, 1)),
            )
            for observer in factors[0]
        )
        print_table(
            f"Factor by which the fraud count is wrong: {name}", ("observer sees", "median", "p90"), rows
        )


if __name__ == "__main__":
    main()
