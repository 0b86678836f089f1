"""Measures what quantized uploads, and views that publish only some rows, cost the default algorithm.

Usage: python -m benchmarks.codec.quality DATA_DIR [--rounds N]
"""

import tempfile
from dataclasses import replace
from functools import partial
from itertools import product
from pathlib import Path

import click
import numpy as np

from benchmarks.learning.reporting import format_range, map_in_processes, print_table
from fallowmere.bilevel.segments import Dense, SparseRows
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator

SEEDS = (0, 1, 2)
COHORT_SIZE, EVALUATED_BANK_COUNT = 30, 60


def remove_capacity(entry: Dense | SparseRows) -> Dense | SparseRows:
    """Return `entry` without a limit on its rows."""
    return replace(entry, capacity=entry.row_count) if isinstance(entry, SparseRows) else entry


# Each variant changes every declaration that one method of the algorithm returns.
VARIANTS = {
    "As declared": ("get_upload_sizes", replace),
    "Uploads in float32": ("get_upload_sizes", partial(replace, bits=32)),
    "Every changed row published": ("get_download_segments", remove_capacity),
}


def train_model(directories: tuple[Path, Path], round_count: int, run: tuple[str, int]) -> list[float]:
    """Return the mean average precision, and the mean kB uploaded and downloaded for one contribution."""
    variant, seed = run
    simulator = Simulator(TrainingSettings(model="full", seed=seed), *directories)
    method_name, change_entry = VARIANTS[variant]
    get_declarations = getattr(simulator.learner.algorithm, method_name)
    setattr(
        simulator.learner.algorithm,
        method_name,
        lambda state: {name: change_entry(entry) for name, entry in get_declarations(state).items()},
    )
    simulator.run_round(simulator.draw_cohort(COHORT_SIZE))
    simulator.uploaded_bytes.clear()
    for _ in range(round_count):
        simulator.run_round(simulator.draw_cohort(COHORT_SIZE))
    quality = simulator.evaluate(simulator.bank_ids[:EVALUATED_BANK_COUNT])
    byte_counts = simulator.uploaded_bytes.total(), simulator.downloaded_bytes.total()
    return [
        quality.mean_average_precision,
        *(count / (1e3 * round_count * COHORT_SIZE) for count in byte_counts),
    ]


@click.command(help=__doc__)
@click.argument("data_directory", type=Path)
@click.option("--rounds", "round_count", default=40)
def main(data_directory: Path, round_count: int) -> None:
    """Print one row for each variant. Differences are paired by seed."""
    with tempfile.TemporaryDirectory() as cache_directory:
        train = partial(train_model, (data_directory, Path(cache_directory)), round_count)
        results = np.reshape(map_in_processes(train, product(VARIANTS, SEEDS)), (len(VARIANTS), -1, 3))
    rows = []
    for variant, (precisions, uploads, downloads) in zip(VARIANTS, results.transpose(0, 2, 1), strict=True):
        sizes = f"{uploads.mean():,.0f}", f"{downloads.mean():,.0f}"
        changes = precisions - results[0, :, 0]
        rows.append([variant, *sizes, format_range(precisions, ".4f"), format_range(changes, "+.4f")])
    print_table(f"{round_count} rounds", ["", "upload kB", "download kB", "mean AP", "change in AP"], rows)


if __name__ == "__main__":
    main()
