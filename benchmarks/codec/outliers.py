"""Measures what one bank with huge updates costs when it takes part in every round.

Usage: python -m benchmarks.codec.outliers [--rounds N]
"""

from functools import partial
from itertools import product

import click
import numpy as np

from benchmarks.learning.reporting import format_range, map_in_processes, print_table
from benchmarks.learning.runs import COHORT_SIZE
from benchmarks.learning.storage import REPORTED_SEEDS, Dataset, select_evaluated_banks
from fallowmere.bilevel.segments import RowValues
from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.codec.payload import encode_payload
from fallowmere.training.client import ClientTrainer
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from fallowmere.training.views import View

# Each fault maps a segment's honest values and the round to the direction that is sent instead.
FAULTS = {
    "none": None,
    "noise": lambda values, round_number: np.random.default_rng(round_number).standard_normal(values.size),
    "negated update": lambda values, round_number: -values,
    "first value, every third round": lambda values, round_number: (
        np.eye(1, values.size) * (round_number % 3 == 0)
    ),
}
SCALE = 1e9


class FaultyClient:
    """Replaces a bank's update by `SCALE` times the result of a fault."""

    def __init__(self, honest: ClientTrainer, fault: str) -> None:
        self._honest = honest
        self._corrupt = FAULTS[fault]

    def train_on_view(self, view: View, private_state: bytes | None) -> tuple[bytes, bytes]:
        """Return a valid payload, clipped to the norm limit of every segment."""
        payload, private_state = self._honest.train_on_view(view, private_state)
        total = IntegerSum(view.header.layout)
        total.add_payload(payload)
        upload = total.decode()
        for name, honest in upload.items():
            values = honest.values if isinstance(honest, RowValues) else honest
            faulty = SCALE * self._corrupt(values, view.header.round).reshape(values.shape)
            upload[name] = RowValues(honest.indices, faulty) if isinstance(honest, RowValues) else faulty
        return encode_payload(view.header.layout, upload, view.header.round), private_state


def train_model(round_count: int, run: tuple[str, int]) -> tuple[float, float, float]:
    """Return the mean average precision, the skipped rounds, and the clipped uploads in a round."""
    fault, seed = run
    dataset = Dataset(seed=seed)
    simulator = Simulator(TrainingSettings(seed=seed), dataset.directory, dataset.cache_directory)
    bank_id = simulator.bank_ids[1]
    if fault != "none":
        simulator.clients[bank_id] = FaultyClient(simulator.clients[bank_id], fault)
    rounds = [
        simulator.run_round([bank_id, *simulator.draw_cohort(COHORT_SIZE - 1, absent=[bank_id])])
        for _ in range(round_count)
    ]
    return (
        simulator.evaluate(select_evaluated_banks(simulator.bank_ids)).mean_average_precision,
        sum(metrics["skipped"] for metrics in rounds),
        np.mean([metrics["clipped_count"] for metrics in rounds[1:]]),
    )


@click.command(help=__doc__)
@click.option("--rounds", "round_count", default=60)
def main(round_count: int) -> None:
    """Print one row for each fault."""
    for seed in REPORTED_SEEDS:
        Dataset(seed=seed).generate()
    results = iter(map_in_processes(partial(train_model, round_count), product(FAULTS, REPORTED_SEEDS)))
    rows = []
    for fault in FAULTS:
        columns = zip(*(next(results) for _ in REPORTED_SEEDS), strict=True)
        rows.append([fault, *map(format_range, columns, (".4f", ".1f", ".2f"))])
    header = ["fault", "mean AP", "skipped rounds", "clipped uploads a round"]
    print_table(f"One bank in a cohort of {COHORT_SIZE}, {round_count} rounds", header, rows)


if __name__ == "__main__":
    main()
