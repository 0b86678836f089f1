"""The CPU time of indexing a bank's table after one more day of rows.

    python -m benchmarks.real_size.index_updates DATA_DIR/BANK_ID

The bank's `train.parquet` is the first file of a directory, which gets 1/365 of its rows in each new file.
"""

import shutil
import tempfile
import time
from pathlib import Path

import click
import pyarrow as pa
import pyarrow.parquet as pq

from fallowmere.data.indexing.index import open_index
from fallowmere.data.schema import SCHEMA_FILE_NAME, load_schema

DAY_COUNT = 3


@click.command(help=__doc__)
@click.argument("bank_directory", type=click.Path(exists=True, resolve_path=True, path_type=Path))
def main(bank_directory: Path) -> None:
    schema = load_schema(bank_directory.parent / SCHEMA_FILE_NAME)
    source = pq.ParquetFile(bank_directory / "train.parquet")
    days = source.iter_batches(source.metadata.num_rows // 365)
    with tempfile.TemporaryDirectory(dir=bank_directory.parents[1]) as name:
        (table_directory := (directory := Path(name)) / "train").mkdir()
        shutil.copy(bank_directory / "validation.parquet", directory)
        (table_directory / "0.parquet").symlink_to(bank_directory / "train.parquet")
        for day in range(DAY_COUNT + 1):
            if day:
                pq.write_table(pa.table(next(days)), table_directory / f"{day}.parquet")
            started_at = time.process_time()
            train = open_index(directory, schema, directory / "cache").train
            row_count, seconds = train.count_rows(0) + train.count_rows(1), time.process_time() - started_at
            click.echo(
                f"day {day}: {row_count:,} rows, {seconds:.2f} s, {train.path.stat().st_size / 1e6:.0f} MB"
            )


if __name__ == "__main__":
    main()
