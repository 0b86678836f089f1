"""Start-up time, round time and peak memory of one client, at 2M and at 80M training rows.

    fallowmere generate DATA_DIR --banks 2 --min-rows 2000000
    python -m benchmarks.bank_size DATA_DIR [--model full]

Each measurement is a new process. The banks alternate, and the first start of each builds its cache.
"""

import multiprocessing
import os
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import click

from benchmarks.performance.usage import read_peak_bytes
from fallowmere.cli._tables import format_table
from fallowmere.data.bank import BankData
from fallowmere.data.layout import list_banks
from fallowmere.data.scaling import create_identity_scaling
from fallowmere.data.schema import SCHEMA_FILE_NAME, load_schema
from fallowmere.training.client import ClientTrainer
from fallowmere.training.settings import TrainingSettings

ROUND_COUNT = 20
RESTART_COUNT = 3


def create_view(settings: TrainingSettings, data_directory: Path, cache_directory: Path) -> bytes:
    """Return the view that a client trains on after a few rounds."""
    from fallowmere.training.simulator import Simulator

    simulator = Simulator(settings, data_directory, cache_directory)
    for _ in range(3):
        simulator.run_round(simulator.bank_ids[:1])
    return bytes(simulator.snapshot.view)


def measure_client(
    settings: TrainingSettings, bank_directory: Path, cache_directory: Path, view: bytes
) -> tuple[int, float, float, float, float]:
    """Return the row count, start-up seconds, median and worst round milliseconds, and peak megabytes."""
    schema = load_schema(bank_directory.parent / SCHEMA_FILE_NAME)
    started_at = time.perf_counter()
    train = BankData(bank_directory, schema, create_identity_scaling(schema), cache_directory).train
    start_up_seconds = time.perf_counter() - started_at
    durations = []
    # The bank id seeds the batches, so each round reads other rows. The first round loads compiled code.
    for index in range(ROUND_COUNT + 1):
        evict_pages(cache_directory)
        trainer = ClientTrainer(settings, schema, f"bank-{index}", bank_directory, cache_directory)
        started_at = time.perf_counter()
        trainer.compute_update(view, None)
        durations.append(1000 * (time.perf_counter() - started_at))
    row_count = train.positive_count + train.negative_count
    return (
        row_count,
        start_up_seconds,
        statistics.median(durations[1:]),
        max(durations[1:]),
        read_peak_bytes(os.getpid()) / 1e6,
    )


def evict_pages(directory: Path) -> None:
    """Drop the files of `directory` from the page cache, so that a round reads its rows from disk."""
    for path in directory.iterdir():
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@click.command(help=__doc__)
@click.argument("data_directory", type=click.Path(exists=True, path_type=Path))
@click.option("--model", type=click.Choice(["small", "full"]), default="full")
def main(data_directory: Path, model: str) -> None:
    settings = TrainingSettings(model=model)
    results = []
    with (
        tempfile.TemporaryDirectory(dir=data_directory.parent) as scratch,
        ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), max_tasks_per_child=1) as executor,
    ):
        view = executor.submit(create_view, settings, data_directory, Path(scratch, "view")).result()
        for start in ["first", *["restart"] * RESTART_COUNT]:
            for bank_id in list_banks(data_directory):
                task = executor.submit(
                    measure_client, settings, data_directory / bank_id, Path(scratch, bank_id), view
                )
                results.append((start, *task.result()))
    header = ("start", "rows", "start-up s", "median round ms", "worst round ms", "peak MB")
    click.echo(format_table(header, results))


if __name__ == "__main__":
    main()
