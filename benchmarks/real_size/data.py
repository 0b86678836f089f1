"""Generates one machine's share of the banks, and an extract of each that is small enough to collect.

python -m benchmarks.real_size.data DATA_DIR --share INDEX COUNT [--seed 0]

An extract has the bank's trusted and test rows, and the first rows of each class of its training table.
Generated rows are independent, so those are a uniform sample. The extracts are written to `extracts/` in
the benchmark directory, once with the recorded labels and once with the true ones.
"""

import shutil
from functools import partial
from pathlib import Path

import click
import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.learning.reporting import map_in_processes
from benchmarks.learning.storage import REFERENCE_BANK_COUNT, Dataset
from fallowmere.data.cache import HEADER, open_cache
from fallowmere.data.generator.banks import draw_bank_sizes
from fallowmere.data.generator.settings import GeneratorSettings
from fallowmere.data.generator.transactions import SCHEMA
from fallowmere.data.generator.truth import get_true_labels_path, get_truth_path
from fallowmere.data.generator.writer import write_bank
from fallowmere.data.layout import TEST, TRAIN, VALIDATION
from fallowmere.data.schema import SCHEMA_FILE_NAME
from fallowmere.files import write_atomically

MODEL_NAME = "full"
NOISY, CLEAN = "noisy", "clean"
# By label. The default algorithm draws about as many from a typical bank in 1,000 rounds.
EXTRACT_ROW_COUNTS = {1: 40_000, 0: 160_000}
CLASS_COUNTS_FILE_NAME = "class_counts.json"

bank_count_option = click.option(
    "--banks", "bank_count", default=REFERENCE_BANK_COUNT, help="On all machines together."
)
seed_option = click.option("--seed", default=0, help="Of the data.")


class Extract(Dataset, frozen=True):
    """The extracts of a consortium's banks, with the `NOISY` or the `CLEAN` training labels."""

    labels: str = NOISY

    @property
    def name(self) -> str:
        """A unique relative path."""
        return f"extracts/{super().name}/{self.labels}"

    def index_bank(self, bank_id: str) -> None:
        """Build a bank's cache with the class counts of its full table, as if that had been thinned."""
        directory = self.directory / bank_id
        positives, negatives = open_cache(
            directory / f"{TRAIN}.parquet", SCHEMA, self.cache_directory / bank_id, with_source=True
        )
        class_counts = msgspec.json.decode((directory / CLASS_COUNTS_FILE_NAME).read_bytes())
        with positives.path.open("r+b") as file:
            file.write(HEADER.pack(*class_counts, positives.record_count, negatives.record_count))


def assign_banks(row_counts: list[int], machine_count: int) -> list[list[int]]:
    """Return each machine's bank indices, largest bank first, with about equal total rows."""
    shares: list[list[int]] = [[] for _ in range(machine_count)]
    for index in sorted(range(len(row_counts)), key=row_counts.__getitem__, reverse=True):
        min(shares, key=lambda share: sum(row_counts[other] for other in share)).append(index)
    return shares


def write_extract(bank_directory: Path, labels_path: Path, output_directory: Path) -> None:
    """Write the extract of a bank with the training labels of `labels_path`, and its full class counts."""
    output_directory.mkdir(parents=True)
    for name in (VALIDATION, TEST):
        shutil.copy(bank_directory / f"{name}.parquet", output_directory)
    train, labels_file = pq.ParquetFile(bank_directory / f"{TRAIN}.parquet"), pq.ParquetFile(labels_path)
    label_index = train.schema_arrow.get_field_index(SCHEMA.label)
    class_counts, parts = dict.fromkeys(EXTRACT_ROW_COUNTS, 0), []
    for group in range(train.num_row_groups):
        labels, kept = labels_file.read_row_group(group, [SCHEMA.label])[SCHEMA.label], []
        for label, limit in EXTRACT_ROW_COUNTS.items():
            indices = np.flatnonzero(labels.to_numpy() == label)
            kept.extend(indices[: max(limit - class_counts[label], 0)])
            class_counts[label] += len(indices)
        if kept:
            parts.append(train.read_row_group(group).set_column(label_index, SCHEMA.label, labels).take(kept))
    pq.write_table(pa.concat_tables(parts), output_directory / f"{TRAIN}.parquet", compression="zstd")
    (output_directory / CLASS_COUNTS_FILE_NAME).write_bytes(msgspec.json.encode(list(class_counts.values())))


def generate_bank(directory: Path, settings: GeneratorSettings, index: int) -> None:
    """Write bank `index` and both of its extracts."""
    bank_id, _ = write_bank(directory, settings, index, draw_bank_sizes(settings)[index])
    for labels, labels_path in (
        (NOISY, directory / bank_id / f"{TRAIN}.parquet"),
        (CLEAN, get_true_labels_path(directory, bank_id)),
    ):
        extract = Extract(seed=settings.seed, bank_count=settings.bank_count, labels=labels)
        write_extract(directory / bank_id, labels_path, extract.directory / bank_id)
        write_atomically(extract.directory / SCHEMA_FILE_NAME, msgspec.json.encode(SCHEMA))


@click.command(context_settings={"show_default": True})
@click.argument("directory", metavar="DATA_DIR", type=click.Path(path_type=Path))
@click.option("--share", type=(int, int), default=(0, 1), help="Generate share INDEX of COUNT.")
@bank_count_option
@click.option("--min-rows", default=2_000_000, help="The largest bank has 40 times as many.")
@seed_option
def main(directory: Path, share: tuple[int, int], bank_count: int, min_rows: int, seed: int) -> None:
    """Write the same tables as `fallowmere generate`, for some of the banks."""
    settings = GeneratorSettings(bank_count=bank_count, seed=seed, min_rows=min_rows)
    get_truth_path(directory).parent.mkdir(parents=True)
    indices = assign_banks(draw_bank_sizes(settings), share[1])[share[0]]
    map_in_processes(partial(generate_bank, directory, settings), indices)
    (directory / SCHEMA_FILE_NAME).write_bytes(msgspec.json.encode(SCHEMA))


if __name__ == "__main__":
    main()
