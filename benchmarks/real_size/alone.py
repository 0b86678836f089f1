"""Trains each evaluated bank of one machine alone, on its full table with the noisy labels.

python -m benchmarks.real_size.alone DATA_DIR [--seed 0]

The results are stored with the banks' extracts, so they are collected with them.
"""

import tempfile
from functools import partial
from pathlib import Path

import click
import msgspec
import numpy as np

from benchmarks.learning.references import Recipe, train_with_adam
from benchmarks.learning.reporting import map_in_processes
from benchmarks.learning.runs import select_evaluated_banks
from benchmarks.real_size.data import MODEL_NAME, Extract, bank_count_option, seed_option
from fallowmere.bilevel.problem import EMBEDDING, ENCODER, HEAD
from fallowmere.data.bank import BankData, compute_histograms
from fallowmere.data.generator.transactions import SCHEMA
from fallowmere.data.generator.writer import format_bank_id
from fallowmere.data.layout import TEST, list_banks, require_table
from fallowmere.data.reader import iterate_rows
from fallowmere.data.rows import concatenate_rows
from fallowmere.data.scaling import fit_scaling
from fallowmere.training.job import create_model
from fallowmere.training.quality import compute_bank_quality
from fallowmere.training.settings import TrainingSettings

RESULT_FILE_NAME = "alone.json"
# Tuned on seed 100 (journal/main-job.md). The best recipe and stopping point depend on a bank's frauds.
RECIPES = (
    Recipe({ENCODER: 2e-3, EMBEDDING: 3e-4, HEAD: 2e-3}, (1280, 2560, 5120, 10_240, 20_480), 0.98),
    Recipe({ENCODER: 3e-3, HEAD: 3e-3}, (1280, 2560, 5120, 10_240), 0.98),
)
SIZE_GROUP_COUNT = 4


class AloneResult(msgspec.Struct, frozen=True):
    """One bank's average precision at every stopping point of every recipe."""

    fraud_label_count: int
    average_precisions: list[float]


def measure_bank(data_directory: Path, extract: Extract, bank_id: str) -> None:
    """Train one bank with each of `RECIPES`, and store its `AloneResult`."""
    directory, model = data_directory / bank_id, create_model(TrainingSettings(model=MODEL_NAME), SCHEMA)
    rng, precisions = np.random.default_rng(extract.seed), []
    with tempfile.TemporaryDirectory(dir=data_directory.parent) as cache_name:
        scaling = fit_scaling(compute_histograms(directory, SCHEMA, Path(cache_name)))
        bank = BankData(directory, SCHEMA, scaling, Path(cache_name))
        batches = iterate_rows(require_table(directory, TEST), SCHEMA, scaling, with_label=True)
        rows = concatenate_rows(list(batches))
        for recipe in RECIPES:
            for parameters in train_with_adam(model.create_problem(bank), model.initialize(rng), recipe, rng):
                quality = compute_bank_quality(rows.label > 0, model.score(parameters, rows))
                precisions.append(quality.average_precision)
    result = AloneResult(bank.train.positive_count, precisions)
    (extract.directory / bank_id / RESULT_FILE_NAME).write_bytes(msgspec.json.encode(result))


def compute_alone_precision(extract: Extract) -> float:
    """Return the mean over the evaluated banks, each size group at its best point on the test rows."""
    results = [
        msgspec.json.decode((extract.directory / bank_id / RESULT_FILE_NAME).read_bytes(), type=AloneResult)
        for bank_id in select_evaluated_banks(list_banks(extract.directory))
    ]
    results.sort(key=lambda result: result.fraud_label_count)
    groups = np.array_split([result.average_precisions for result in results], SIZE_GROUP_COUNT)
    return float(sum(group.sum(axis=0).max() for group in groups) / len(results))


@click.command(context_settings={"show_default": True})
@click.argument("data_directory", metavar="DATA_DIR", type=click.Path(exists=True, path_type=Path))
@bank_count_option
@seed_option
def main(data_directory: Path, bank_count: int, seed: int) -> None:
    """Measure the evaluated banks that DATA_DIR holds."""
    evaluated = select_evaluated_banks([format_bank_id(index) for index in range(bank_count)])
    extract = Extract(seed=seed, bank_count=bank_count)
    bank_ids = [bank_id for bank_id in list_banks(data_directory) if bank_id in evaluated]
    map_in_processes(partial(measure_bank, data_directory, extract), bank_ids)


if __name__ == "__main__":
    main()
