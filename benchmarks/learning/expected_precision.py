"""Expected average precision: each test label is replaced by its true probability, on many more rows.

Two runs that should be equal differ by up to 0.003 in average precision, and by about 0.001 in this measure.
Its level differs from that on a test table, so compare it only with itself.
"""

import fcntl
import io
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.learning.storage import Dataset, get_root_directory
from fallowmere.data.files.layout import TEST
from fallowmere.files import write_atomically
from fallowmere.generator.banks import create_table_generators
from fallowmere.generator.fraud import compute_sigmoid

EXPECTED_FRAUD_COUNT = 1500
# The importance sample has this many uniformly drawn rows, and this many in proportion to their probability.
UNIFORM_ROW_COUNT, PROPORTIONAL_ROW_COUNT = 8000, 15_000
PROBABILITY, WEIGHT = "probability", "weight"


def draw_weighted_table(dataset: Dataset, bank_index: int) -> pa.Table:
    """Return an importance sample of a generated bank's test distribution, with PROBABILITY and WEIGHT."""
    generator = create_table_generators(dataset.generator_settings, bank_index)[TEST]
    bank, rng, parts = generator.bank, np.random.default_rng([7, bank_index]), []
    generator = replace(generator, rng=rng, row_count=round(EXPECTED_FRAUD_COUNT / bank.fraud_rate))
    for chunk in generator.draw_chunks():
        probabilities = compute_sigmoid(bank.fraud_model.compute_logits(chunk.transactions))
        rates = probabilities * PROPORTIONAL_ROW_COUNT / EXPECTED_FRAUD_COUNT
        rates = np.minimum(rates + UNIFORM_ROW_COUNT / generator.row_count, 1)
        kept = np.flatnonzero(rng.random(len(rates)) < rates)
        table = generator.record_chunk(chunk.take_rows(kept)).append_column(WEIGHT, [1 / rates[kept]])
        parts.append(table.append_column(PROBABILITY, [probabilities[kept]]))
    return pa.concat_tables(parts)


def compute_expected_precision(scores: np.ndarray, probabilities: np.ndarray, weights: np.ndarray) -> float:
    """Return the average precision of `scores` if each row stands for `weights` rows."""
    order = np.argsort(-scores, kind="stable")
    masses = (probabilities * weights)[order]
    return float(masses @ (masses.cumsum() / weights[order].cumsum()) / masses.sum())


def measure_expected_precision(
    dataset: Dataset, bank_index: int, score_table: Callable[[Path], np.ndarray]
) -> float:
    """Return the measure at one bank, whose table is stored on first use. `score_table` scores a file."""
    name = f"{dataset.regime}-{dataset.seed}-{dataset.bank_count}"
    path = get_root_directory() / "expected" / name / f"{bank_index}.parquet"
    path.parent.mkdir(parents=True, exist_ok=True)
    # A second process must not replace the table while the first one scores it.
    with path.with_suffix(".lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not path.exists():
            pq.write_table(draw_weighted_table(dataset, bank_index), content := io.BytesIO())
            write_atomically(path, content.getvalue())
    columns = pq.read_table(path, columns=[PROBABILITY, WEIGHT]).columns
    return compute_expected_precision(score_table(path), *(column.to_numpy() for column in columns))
