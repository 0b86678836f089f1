"""Consortia whose true fraud probability is known, and runs of the simulator on them."""

from dataclasses import dataclass

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fallowmere.bilevel.algorithm import CONVERGED
from fallowmere.data.schema import Schema
from fallowmere.models.stratified import apply_sigmoid
from fallowmere.serving.local_bank import LocalBank
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator

SOURCES = np.array(["clean", "mixed", "noisy"])
MERCHANT_COUNT = 200
MASKED_AND_PLAIN = [pytest.param(True, id="masked"), pytest.param(False, id="plain")]  # For `is_masked`.


@dataclass(frozen=True)
class Draw:
    """The rows of one table. `values` is [column, row], and `probabilities` are the true ones."""

    values: np.ndarray
    merchants: np.ndarray
    sources: np.ndarray
    probabilities: np.ndarray


def write_consortium(
    directory, seed, intercepts, row_counts, column_count=2, compute_false_positive_rates=lambda draw: 0
):
    """Write one bank for each of `intercepts`. Fraud depends on the first column alone.

    `row_counts` are those of the training, the validation and the test table.
    """
    rng, names = np.random.default_rng(seed), tuple(f"n{index}" for index in range(column_count))
    schema = Schema(
        numeric=names, categorical=("channel", "merchant"), label="label", source="source", segment="channel"
    )
    directory.mkdir(exist_ok=True)
    (directory / "schema.json").write_bytes(msgspec.json.encode(schema))
    for index, intercept in enumerate(intercepts):
        (directory / f"bank-{index}").mkdir()
        for name, count in zip(("train", "validation", "test"), row_counts, strict=True):
            values = rng.standard_normal((column_count, count), np.float32)
            draw = Draw(
                values,
                rng.integers(MERCHANT_COUNT, size=count),
                rng.integers(len(SOURCES), size=count),
                apply_sigmoid(intercept + 2.5 * values[0]),
            )
            labels = rng.random(count) < draw.probabilities
            if name == "train":
                labels |= rng.random(count) < compute_false_positive_rates(draw)
            columns = dict(zip(names, values, strict=True)) | {
                "channel": np.zeros(count, int),
                "merchant": draw.merchants,
                "label": labels,
                "source": SOURCES[draw.sources],
            }
            pq.write_table(pa.table(columns), directory / f"bank-{index}" / f"{name}.parquet")
    return directory


def run_simulator(directory, max_round_count=150, *, is_masked=False, **settings):
    """Return the simulator after the algorithm has converged, or after `max_round_count` rounds."""
    cache_directory = directory.with_suffix(".cache")
    simulator = Simulator(TrainingSettings(**settings), directory, cache_directory, is_masked=is_masked)
    while simulator.round < max_round_count and not simulator.run_round(simulator.bank_ids).get(CONVERGED):
        pass
    return simulator


def open_local_bank(directory, bank_id="bank-0"):
    """Return a bank of the consortium in `directory`, with an empty state directory."""
    return LocalBank(bank_id, directory / bank_id, directory.with_suffix(".state") / bank_id)
