"""Plays a coordinator that regresses many sums of the effects table on their cohort lists.

Usage: python -m benchmarks.privacy.sum_regression DATASET... [--sums N]

A short run records about five uploads of each bank, without rounding. Each simulated sum draws from those.
The attacker then estimates each bank's count of fraud labels as in `count_attacks`.
A better attack may exist.
"""

import math
import random
from collections import defaultdict
from functools import partial, reduce
from itertools import chain
from unittest.mock import patch

import click
import numpy as np

from benchmarks.learning.reporting import format_range, map_in_processes, print_table
from benchmarks.learning.runs import COHORT_SIZE, create_run, create_simulator
from benchmarks.learning.storage import Dataset, parse_dataset
from benchmarks.privacy.count_attacks import describe_values, measure_estimates
from fallowmere.codec.layout import Segment, UploadLayout
from fallowmere.masking.groups import GroupSelector, assign_groups, choose_group_size
from fallowmere.masking.planning import PlanSettings, plan_layout
from fallowmere.masking.rows import update_row_scores
from fallowmere.models.fraud.model import EFFECTS
from fallowmere.protocol.selection import TENURE_ROUND_COUNT
from fallowmere.row_values import RowValues
from fallowmere.training import client

RIDGE = 1.0
# The group size, the share of each cohort that drops out, and whether the rows rotate.
OBSERVERS = {
    "sums of all rows": (1, 0.0, False),
    "sums of rotating rows": (1, 0.0, True),
    "sums of all rows, fixed groups": (choose_group_size(COHORT_SIZE), 0.0, False),
    "sums of rotating rows, fixed groups": (choose_group_size(COHORT_SIZE), 0.0, True),
    "the same with 30% dropout": (choose_group_size(COHORT_SIZE), 0.3, True),
}

Uploads = dict[str, list[RowValues]]


def record_uploads(dataset: Dataset) -> tuple[Uploads, np.ndarray, Segment]:
    """Return each bank's uploads of the effects, its count of fraud labels, and the effects' segment."""
    simulator = create_simulator(create_run(dataset, model="full"))
    simulator.run_round(simulator.draw_cohort(COHORT_SIZE))
    uploads: Uploads = defaultdict(list)
    for _ in range(TENURE_ROUND_COUNT * math.ceil(dataset.bank_count / COHORT_SIZE)):
        cohort = simulator.draw_cohort(COHORT_SIZE)
        with patch.object(client, "encode_payload", wraps=client.encode_payload) as encode_payload:
            simulator.run_round(cohort)
        for bank, call in zip(cohort, encode_payload.call_args_list, strict=True):
            uploads[bank].append(call.args[1][EFFECTS])
    scaling = simulator.get_model().scaling
    counts = [max(simulator.clients[bank].open_bank(scaling).train.positive_count, 1) for bank in uploads]
    (segment,) = (segment for segment in simulator.result.layout.segments if segment.name == EFFECTS)
    return dict(uploads), np.array(counts), segment


def add_gradients(uploads: list[RowValues], row_count: int) -> np.ndarray:
    """Return the summed gradient of each row."""
    indices = np.concatenate([rows.indices for rows in uploads])
    return np.bincount(indices, np.concatenate([rows.values[:, 0] for rows in uploads]), row_count)


def regress_sums(
    uploads: Uploads, segment: Segment, row_count: int, sum_count: int, observer: tuple[int, float, bool]
) -> np.ndarray:
    """Return each bank's estimated gradients, as correlations of its rounds with each row's sums."""
    group_size, dropout_rate, is_rotating = observer
    rng, plan = random.Random(0), PlanSettings(contributor_count=COHORT_SIZE)
    selector = GroupSelector(rng, assign_groups((), uploads, group_size, rng))
    cohorts, sums = [], []
    for _ in range(sum_count):
        cohort = [bank for bank in selector.select_cohort(COHORT_SIZE) if rng.random() >= dropout_rate]
        cohorts.append([bank in cohort for bank in uploads])
        sums.append(add_gradients([rng.choice(uploads[bank]) for bank in cohort], row_count))
    cohorts, sums = np.array(cohorts, float), np.array(sums)
    # Each set of rows, and the rounds in which it is sent.
    schedule = [(np.arange(row_count), slice(None))]
    if is_rotating:
        scores = reduce(update_row_scores, chain(*uploads.values()), np.zeros(row_count, np.float32))
        plan_round = partial(
            plan_layout,
            UploadLayout((segment,), 0),
            settings=plan,
            estimates={},
            row_scores={EFFECTS: scores},
        )
        frequent, rotating = (layout := plan_round(0)).parts
        schedule = [(layout.list_rows(frequent), slice(None))]
        for index in range(period := rotating.turn.period):
            layout = plan_round(index)
            schedule.append((layout.list_rows(layout.parts[1]), slice(index, None, period)))
    estimates = np.zeros((len(uploads), row_count))
    for rows, rounds in schedule:
        design, targets = cohorts[rounds], sums[rounds][:, rows]
        weighted = np.linalg.solve(design @ design.T + RIDGE * np.eye(len(design)), targets)
        estimates[:, rows] = design.T @ weighted / (np.sqrt((targets * weighted).sum(axis=0)) + 0.01)
    return estimates


def attack_dataset(sum_count: int, dataset: Dataset) -> dict[str, tuple[float, float]]:
    """Return the median and the 90th percentile of each observer's error factor."""
    uploads, counts, segment = record_uploads(dataset)
    row_count = 1 + max(int(rows.indices.max(initial=0)) for entries in uploads.values() for rows in entries)
    estimates = {"single uploads": [add_gradients(entries, row_count) for entries in uploads.values()]}
    for name, observer in OBSERVERS.items():
        estimates[name] = regress_sums(uploads, segment, row_count, sum_count, observer)
    factors = {}
    for name, rows in estimates.items():
        result = measure_estimates([describe_values(EFFECTS, values) for values in rows], counts)
        factors["nothing"] = result["median without uploads"], result["p90 without uploads"]
        factors[name] = result["median"], result["p90"]
    return factors


@click.command(help=__doc__)
@click.argument("datasets", nargs=-1, required=True, type=parse_dataset)
@click.option("--sums", "sum_count", default=150)
def main(datasets: tuple[Dataset, ...], sum_count: int) -> None:
    for dataset in datasets:
        dataset.generate()
    results = map_in_processes(partial(attack_dataset, sum_count), datasets)
    rows = (
        (name, *(format_range([result[name][index] for result in results], ".2f") for index in (0, 1)))
        for name in results[0]
    )
    print_table("Factor by which the fraud count is wrong", ("observer sees", "median", "p90"), rows)


if __name__ == "__main__":
    main()
