"""Writes a generated consortium in the public data layout, one bank per task."""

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

from fallowmere.data.files.layout import TEST, TRAIN, VALIDATION
from fallowmere.data.schema import SCHEMA_FILE_NAME, Schema
from fallowmere.errors import InputError
from fallowmere.generator.banks import TableGenerator, create_table_generators
from fallowmere.generator.extra_columns import WIDE_SCHEMA
from fallowmere.generator.settings import REGIMES, GeneratorSettings
from fallowmere.generator.transactions import SCHEMA
from fallowmere.generator.truth import (
    BankTruth,
    SourceTruth,
    Truth,
    get_true_labels_path,
    get_truth_path,
)


def get_schema(settings: GeneratorSettings) -> Schema:
    """Return the schema of the data that `settings` describes."""
    return WIDE_SCHEMA if REGIMES[settings.regime].has_extra_columns else SCHEMA


def generate_data(directory: Path, settings: GeneratorSettings, worker_count: int = 1) -> Truth:
    """Fill the new or empty `directory`. The data does not depend on `worker_count`.

    The schema is written last, so a directory that has one is complete.
    """
    if directory.exists() and any(directory.iterdir()):
        raise InputError(f"{directory} is not empty; choose a new directory for generated data")
    get_truth_path(directory).parent.mkdir(parents=True)
    write = partial(write_bank, directory, settings)
    indices = range(settings.bank_count)
    if worker_count == 1:
        banks = dict(map(write, indices))
    else:
        with ProcessPoolExecutor(worker_count, multiprocessing.get_context("spawn")) as executor:
            banks = dict(executor.map(write, indices))
    truth = Truth(settings, banks)
    for path, value in (
        (get_truth_path(directory), truth),
        (directory / SCHEMA_FILE_NAME, get_schema(settings)),
    ):
        path.write_bytes(msgspec.json.format(msgspec.json.encode(value)) + b"\n")
    return truth


class _TableWriter:
    """A Parquet file that takes its schema from the first row group."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._writer: pq.ParquetWriter | None = None

    def write_table(self, table: pa.Table) -> None:
        if self._writer is None:
            self._writer = pq.ParquetWriter(self._path.absolute(), table.schema, compression="zstd")
        self._writer.write_table(table)

    def close(self) -> None:
        if self._writer is not None:
            self._writer.close()


def format_bank_id(index: int) -> str:
    """Return the id of the generated bank `index`."""
    return f"bank-{index:04d}"


def write_bank(directory: Path, settings: GeneratorSettings, index: int) -> tuple[str, BankTruth]:
    """Write the tables and true labels of bank `index`, and return its id and its ground truth."""
    bank_id = format_bank_id(index)
    (directory / bank_id).mkdir()
    with threadpool_limits(1):
        generators = create_table_generators(settings, index)
        for name in (VALIDATION, TEST):
            write_table(directory / bank_id / f"{name}.parquet", generators[name])
        train = generators[TRAIN]
        sources = _write_train(directory, bank_id, train)
    return bank_id, BankTruth(train.bank.customers.region, train.bank.fraud_rate, train.row_count, sources)


def write_table(path: Path, generator: TableGenerator) -> None:
    """Write all rows of `generator` to the Parquet file `path`."""
    with closing(_TableWriter(path)) as writer:
        for chunk in generator.draw_chunks():
            writer.write_table(generator.record_chunk(chunk))


def _write_train(directory: Path, bank_id: str, generator: TableGenerator) -> dict[str, SourceTruth]:
    source_names = generator.bank.noise_model.source_names
    confusion = np.zeros(4 * len(source_names), np.int64)
    with (
        closing(_TableWriter(directory / bank_id / f"{TRAIN}.parquet")) as writer,
        closing(_TableWriter(get_true_labels_path(directory, bank_id))) as truth_writer,
    ):
        for chunk in generator.draw_chunks():
            writer.write_table(generator.record_chunk(chunk))
            truth_writer.write_table(pa.table({SCHEMA.label: chunk.is_fraud.astype(np.int8)}))
            assert chunk.sources is not None
            cells = 4 * chunk.sources + 2 * chunk.is_fraud + chunk.labels
            confusion += np.bincount(cells, minlength=len(confusion))
    matrices = confusion.reshape(-1, 4).tolist()
    return {name: SourceTruth(*matrix) for name, matrix in zip(source_names, matrices, strict=True)}
