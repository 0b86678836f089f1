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
from fallowmere.models.fraud.network import Network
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
    """Return the floating-point operations in the matrix products of one row's forward pass."""
    return 2 * network.encoder_size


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
    network, view = simulator.learner.model.network, simulator.get_view()
    with (
        mock.patch.object(Network, "run_forward", side_effect=network.run_forward) as forward,
        mock.patch.object(Network, "run_backward", side_effect=network.run_backward) as backward,
    ):
        client.train_on_view(view, private_state)
    # A backward pass has two products for each layer.
    row_count = sum(len(call.args[2]) for call in forward.call_args_list)
    row_count += sum(2 * call.args[0].features.shape[1] for call in backward.call_args_list)
    product_seconds, update_seconds = [], []
    with threadpool_limits(1):
        for _ in range(REPEAT_COUNT):
            product_seconds.append(measure_seconds(lambda: matrix @ matrix))
            update_seconds.append(measure_seconds(lambda: client.train_on_view(view, private_state)))
    peak_rate = 2 * MATRIX_SIZE**3 / statistics.median(product_seconds)
    rate = row_count * count_operations(network) / statistics.median(update_seconds)
    rows = [
        (f"Product of two {MATRIX_SIZE} x {MATRIX_SIZE} matrices", f"{peak_rate / 1e9:.0f} GFLOP/s"),
        ("Whole update: read rows, steps, encode", f"{1000 * statistics.median(update_seconds):.1f} ms"),
        ("Rate of the encoder's products in it", f"{rate / 1e9:.0f} GFLOP/s, {rate / peak_rate:.0%} of that"),
        (
            "Peak memory, with the server and 4 banks in the process",
            f"{read_peak_bytes(os.getpid()) / 1e6:.0f} MB",
        ),
    ]
    print_table(f"Client, {model} model", ["Measurement", "Median"], rows)


if __name__ == "__main__":
    main()
