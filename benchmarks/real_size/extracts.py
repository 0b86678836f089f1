"""Extracts, which stand in for generated training tables that are too large for one machine.

An extract holds the first rows of each class of the table. Generated rows are independent, so they are a
uniform sample of that class. Generation stops once both classes are full.
"""

from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fallowmere.data.files.layout import TEST, TRAIN, VALIDATION
from fallowmere.generator.banks import TableGenerator, create_table_generators
from fallowmere.generator.settings import GeneratorSettings
from fallowmere.generator.writer import format_bank_id, write_table

CLASS_ROW_COUNTS_KEY = b"fallowmere.class_row_counts"
TRUE_LABEL = "true_label"


def draw_extract(
    generator: TableGenerator, row_limits: tuple[int, int], use_true_labels: bool = False
) -> pa.Table:
    """Return at most `row_limits` positive and negative rows, with the additional column `TRUE_LABEL`.

    The metadata has the class counts of the full table, extrapolated from the rows that were generated.
    """
    class_counts, parts = np.zeros(2, np.int64), []
    for chunk in generator.draw_chunks():
        if use_true_labels:
            chunk = replace(chunk, labels=chunk.is_fraud)
        positives, negatives = np.flatnonzero(chunk.labels), np.flatnonzero(~chunk.labels)
        positive_limit, negative_limit = np.maximum(row_limits - class_counts, 0)
        kept = chunk.take_rows(np.union1d(positives[:positive_limit], negatives[:negative_limit]))
        parts.append(generator.record_chunk(kept).append_column(TRUE_LABEL, [kept.is_fraud.astype(np.int8)]))
        class_counts += (len(positives), len(negatives))
        if (class_counts >= row_limits).all():
            break
    positive_count = round(class_counts[0] * generator.row_count / class_counts.sum())
    full_counts = [positive_count, generator.row_count - positive_count]
    metadata = {CLASS_ROW_COUNTS_KEY: msgspec.json.encode(full_counts)}
    return pa.concat_tables(parts).replace_schema_metadata(metadata)


def write_extract(directory: Path, settings: GeneratorSettings, job: tuple[int, tuple[int, int]]) -> None:
    """Write the trusted and test tables of a bank, and its extract. `job` is its index and its row limits."""
    index, row_limits = job
    generators, bank_directory = create_table_generators(settings, index), directory / format_bank_id(index)
    bank_directory.mkdir(parents=True, exist_ok=True)
    for name in (VALIDATION, TEST):
        write_table(bank_directory / f"{name}.parquet", generators[name])
    extract = draw_extract(generators[TRAIN], row_limits).drop_columns(TRUE_LABEL)
    pq.write_table(extract, bank_directory / f"{TRAIN}.parquet", compression="zstd")
