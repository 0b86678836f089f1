"""What indexing and sampling cost a bank, at 2M and at 80M training rows.

    fallowmere generate DATA_DIR --banks 2 --min-rows 2000000
    taskset --cpu-list 0,1 python -m benchmarks.bank_size DATA_DIR

Each measurement is a new process. The second table is of ten banks that start at once.
"""

import multiprocessing
import os
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from itertools import cycle, islice
from pathlib import Path

import click
import numpy as np

from benchmarks.performance.usage import read_peak_bytes
from fallowmere.cli._tables import format_table
from fallowmere.data.bank import BankData
from fallowmere.data.encoding.scaling import create_identity_scaling
from fallowmere.data.files.layout import list_banks
from fallowmere.data.indexing.index import BankIndex, open_first_index, open_index
from fallowmere.data.indexing.indexer import BankIndexer
from fallowmere.data.schema import SCHEMA_FILE_NAME, load_schema

REPEAT_COUNT = 3
SHARING_BANK_COUNT = 10
CLASS_COUNTS = (3000, 27_000)


def time_draws(index: BankIndex, draw_count: int) -> float:
    """Return the mean milliseconds of reading and scaling CLASS_COUNTS rows."""
    train, rng = (
        BankData.from_index(index, create_identity_scaling(index.schema)).train,
        np.random.default_rng(0),
    )
    started_at = time.perf_counter()
    for _ in range(draw_count):
        train.sample(rng, *CLASS_COUNTS)
    return 1000 * (time.perf_counter() - started_at) / draw_count


def measure_alone(bank_directory: Path) -> tuple[float, ...]:
    """Return one row of the first table. The first index includes the import of Arrow."""
    schema = load_schema(bank_directory.parent / SCHEMA_FILE_NAME)
    with tempfile.TemporaryDirectory(dir=bank_directory.parents[1]) as cache_directory:
        times = [time.process_time()]
        first = open_first_index(bank_directory, schema, Path(cache_directory)).train
        times.append(time.process_time())
        index = open_index(bank_directory, schema, Path(cache_directory))
        times.append(time.process_time())
        return (
            index.train.count_rows(0) + index.train.count_rows(1),
            *np.diff(times).tolist(),
            first.count_rows(1) / index.train.count_rows(1),
            time_draws(index, 50),
            read_peak_bytes(os.getpid()) / 1e6,
        )


def measure_sharing(bank_directory: Path, launch_time: float) -> tuple[str | float, ...]:
    """Return one row of the second table. The bank computes for about 0.1 s every 3 s, as in a run."""
    schema = load_schema(bank_directory.parent / SCHEMA_FILE_NAME)
    with (
        tempfile.TemporaryDirectory(dir=bank_directory.parents[1]) as cache_directory,
        BankIndexer(bank_directory, schema, Path(cache_directory)) as indexer,
    ):
        index = indexer.get_index()
        first_seconds, durations = time.time() - launch_time, []
        while not (durations and index.train.is_complete):
            time.sleep(np.random.default_rng().uniform(1, 5))
            durations.append(time_draws(index := indexer.get_index(), 25))
    return bank_directory.name, first_seconds, time.time() - launch_time, float(np.median(durations))


def evict_pages(directory: Path) -> None:
    """Drop the files of `directory` from the page cache."""
    for path in directory.iterdir():
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@click.command(help=__doc__)
@click.argument("data_directory", type=click.Path(exists=True, resolve_path=True, path_type=Path))
def main(data_directory: Path) -> None:
    directories = [data_directory / bank_id for bank_id in list_banks(data_directory)]
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(1, context, max_tasks_per_child=1) as executor:
        header = ("rows", "first CPU s", "complete CPU s", "estimated/true frauds", "draw ms", "peak MB")
        click.echo(format_table(header, list(executor.map(measure_alone, directories * REPEAT_COUNT))))
    for directory in directories:
        evict_pages(directory)
    with ProcessPoolExecutor(SHARING_BANK_COUNT, context) as executor:
        rows = executor.map(
            measure_sharing, islice(cycle(directories), SHARING_BANK_COUNT), cycle([time.time()])
        )
        click.echo(format_table(("table", "first index s", "complete s", "median draw ms"), list(rows)))


if __name__ == "__main__":
    main()
