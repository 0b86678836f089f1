"""Writes a generated consortium in the public data layout, one bank per task."""

import math
import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from threadpoolctl import threadpool_limits

from fallowmere.data.generator.banks import Bank, create_bank, draw_bank_sizes
from fallowmere.data.generator.noise import SOURCES
from fallowmere.data.generator.settings import GeneratorSettings
from fallowmere.data.generator.transactions import SCHEMA
from fallowmere.data.generator.truth import (
    BankTruth,
    SourceTruth,
    Truth,
    get_true_labels_path,
    get_truth_path,
)
from fallowmere.data.layout import TEST, TRAIN, VALIDATION
from fallowmere.data.schema import SCHEMA_FILE_NAME
from fallowmere.errors import InputError

MIN_TEST_ROW_COUNT = 2_000


def generate_data(directory: Path, settings: GeneratorSettings, worker_count: int = 1) -> Truth:
    """Fill the new or empty `directory`. The data does not depend on `worker_count`.

    The schema is written last, so a directory that has one is complete.
    """
    if directory.exists() and any(directory.iterdir()):
        raise InputError(f"{directory} is not empty; choose a new directory for generated data")
    get_truth_path(directory).parent.mkdir(parents=True)
    write = partial(write_bank, directory, settings)
    arguments = (range(settings.bank_count), draw_bank_sizes(settings))
    if worker_count == 1:
        banks = dict(map(write, *arguments))
    else:
        with ProcessPoolExecutor(worker_count, multiprocessing.get_context("spawn")) as executor:
            banks = dict(executor.map(write, *arguments))
    truth = Truth(settings, banks)
    for path, value in ((get_truth_path(directory), truth), (directory / SCHEMA_FILE_NAME, SCHEMA)):
        path.write_bytes(msgspec.json.format(msgspec.json.encode(value)) + b"\n")
    return truth


class _TableWriter:
    """A Parquet file that takes its schema from the first row group."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._writer: pq.ParquetWriter | None = None

    def write_table(self, table: pa.Table) -> None:
        if self._writer is None:
            self._writer = pq.ParquetWriter(self._path, table.schema, compression="zstd")
        self._writer.write_table(table)

    def close(self) -> None:
        if self._writer is not None:
            self._writer.close()


def format_bank_id(index: int) -> str:
    """Return the id of the generated bank `index`."""
    return f"bank-{index:04d}"


def write_bank(
    directory: Path, settings: GeneratorSettings, index: int, row_count: int
) -> tuple[str, BankTruth]:
    """Write the tables and true labels of bank `index` with `row_count` training rows; return its id too."""
    bank_id = format_bank_id(index)
    (directory / bank_id).mkdir()
    bank_rng, validation_rng, test_rng, train_rng = np.random.default_rng([settings.seed, 2, index]).spawn(4)
    with threadpool_limits(1):
        bank = create_bank(bank_rng, settings)
        test_row_count = max(MIN_TEST_ROW_COUNT, math.ceil(settings.test_frauds / bank.fraud_rate))
        _write_trusted(
            directory / bank_id / f"{VALIDATION}.parquet", bank, validation_rng, settings.trusted_rows
        )
        _write_trusted(directory / bank_id / f"{TEST}.parquet", bank, test_rng, test_row_count)
        sources = _write_train(directory, bank_id, bank, train_rng, row_count)
    return bank_id, BankTruth(bank.customers.region, bank.fraud_rate, row_count, sources)


def _write_trusted(path: Path, bank: Bank, rng: np.random.Generator, row_count: int) -> None:
    with closing(_TableWriter(path)) as writer:
        for chunk in bank.draw_chunks(rng, row_count, is_noisy=False):
            writer.write_table(bank.record_table(chunk))


def _write_train(
    directory: Path, bank_id: str, bank: Bank, rng: np.random.Generator, row_count: int
) -> dict[str, SourceTruth]:
    confusion = np.zeros(4 * len(SOURCES), np.int64)
    with (
        closing(_TableWriter(directory / bank_id / f"{TRAIN}.parquet")) as writer,
        closing(_TableWriter(get_true_labels_path(directory, bank_id))) as truth_writer,
    ):
        for chunk in bank.draw_chunks(rng, row_count, is_noisy=True):
            writer.write_table(bank.record_table(chunk))
            truth_writer.write_table(pa.table({SCHEMA.label: chunk.is_fraud.astype(np.int8)}))
            assert chunk.sources is not None
            cells = 4 * chunk.sources + 2 * chunk.is_fraud + chunk.labels
            confusion += np.bincount(cells, minlength=len(confusion))
    matrices = confusion.reshape(len(SOURCES), 4).tolist()
    return {name: SourceTruth(*matrix) for name, matrix in zip(SOURCES, matrices, strict=True)}
