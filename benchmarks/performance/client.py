"""A client's arithmetic against the core's matrix-multiply rate, and its peak memory.

python -m benchmarks.performance.client [--model small|full]
"""

import os
import statistics
import time
from collections.abc import Callable
from unittest import mock

import click
import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.learning.reporting import print_table
from benchmarks.learning.storage import Dataset
from benchmarks.performance.usage import read_peak_bytes
from fallowmere.bilevel.default.client import LocalRound
from fallowmere.models.fraud.network import Network
from fallowmere.models.stratified import TRAIN_BATCH, TRUSTED_BATCH
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator

MATRIX_SIZE = 1024
REPEAT_COUNT = 30


def measure_seconds(operation: Callable[[], object]) -> float:
    """Return the CPU time of one call of `operation`."""
    started_at = time.process_time()
    operation()
    return time.process_time() - started_at


def count_operations(network: Network) -> int:
    """Return the floating-point operations in the matrix products of one evaluation of the directions."""
    weight_count = sum(rows * columns for rows, columns in network.layer_shapes)
    # Forward, weight gradient and input gradient. Numeric inputs need no gradient.
    product_count = 3 * weight_count - network.numeric_width * network.hidden_widths[0]
    return 2 * product_count * sum((*TRAIN_BATCH, *TRUSTED_BATCH))


@click.command()
@click.option("--model", default="full", type=click.Choice(["small", "full"]))
def main(model: str) -> None:
    """Time one bank's rounds alternately with a large matrix product, and print the medians."""
    dataset, settings = Dataset(bank_count=4), TrainingSettings(model=model)
    dataset.generate()
    simulator = Simulator(settings, dataset.directory, dataset.cache_directory)
    for _ in range(4):
        simulator.run_round(simulator.bank_ids)
    client, private_state = (
        items[simulator.bank_ids[0]] for items in (simulator.clients, simulator.private_states)
    )
    matrix = np.random.default_rng(0).standard_normal((MATRIX_SIZE, MATRIX_SIZE), np.float32)
    product_seconds, update_seconds, step_seconds = [], [], []
    run_steps = LocalRound.run

    def time_steps(*arguments: object) -> object:
        started_at = time.process_time()
        result = run_steps(*arguments)
        step_seconds.append(time.process_time() - started_at)
        return result

    with threadpool_limits(1), mock.patch.object(LocalRound, "run", time_steps):
        for _ in range(REPEAT_COUNT):
            product_seconds.append(measure_seconds(lambda: matrix @ matrix))
            update_seconds.append(
                measure_seconds(lambda: client.compute_update(simulator.snapshot.view, private_state))
            )
    peak_rate = 2 * MATRIX_SIZE**3 / statistics.median(product_seconds)
    # One more evaluation than steps: the curvature estimate.
    operation_count = (settings.local_steps + 1) * count_operations(simulator.learner.model.network)
    step_rate = operation_count / statistics.median(step_seconds)
    rows = [
        (f"Product of two {MATRIX_SIZE} x {MATRIX_SIZE} matrices", f"{peak_rate / 1e9:.0f} GFLOP/s"),
        ("Local steps", f"{1000 * statistics.median(step_seconds):.1f} ms"),
        ("Their rate", f"{step_rate / 1e9:.0f} GFLOP/s, {step_rate / peak_rate:.0%} of the product's"),
        (
            "Whole update: decode, read rows, steps, encode",
            f"{1000 * statistics.median(update_seconds):.1f} ms",
        ),
        (
            "Peak memory, with the server and 4 banks in the process",
            f"{read_peak_bytes(os.getpid()) / 1e6:.0f} MB",
        ),
    ]
    print_table(f"Client, {model} model", ["Measurement", "Median"], rows)


if __name__ == "__main__":
    main()
