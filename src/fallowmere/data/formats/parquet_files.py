"""Reads the row groups of a Parquet file in bounded memory."""

from collections.abc import Iterator, Sequence
from functools import cached_property, partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

BATCH_ROW_COUNT = 131_072
_MIN_BATCH_ROW_COUNT, _BATCH_CELL_COUNT = 4096, 4_000_000
# Each batch copies its dictionary, and hashes all of it.
_MAX_DICTIONARY_BYTES = 50_000


class ParquetFile:
    """A Parquet file, of which any row groups can be read."""

    def __init__(self, path: Path) -> None:
        self._open_file = partial(
            pq.ParquetFile,
            # Arrow may take a relative path with a colon for a URI.
            path.absolute(),
            # The defaults would load a whole row group, which can be the whole file.
            pre_buffer=False,
            buffer_size=1 << 16,
            # Nanoseconds overflow after the year 2262.
            coerce_int96_timestamp_unit="us",
            page_checksum_verification=True,
        )
        self._file, self.uses_threads = self._open_file(), False
        self.metadata = self._file.metadata
        self.arrow_schema = self._file.schema_arrow
        self.column_names: list[str] = self.arrow_schema.names
        self.row_counts: list[int] = [
            self.metadata.row_group(index).num_rows for index in range(self.metadata.num_row_groups)
        ]

    def has_nulls(self, name: str) -> bool:
        """Return whether the statistics of a row group count a null in the column `name`."""
        return any(chunk.statistics and chunk.statistics.null_count for chunk in self._list_chunks(name))

    def keep_dictionaries(self, names: Sequence[str]) -> None:
        """Read the text columns among `names` that mostly repeat their values without decoding them."""
        text_names = [
            field.name
            for field in self.arrow_schema
            if field.name in names
            and field.type == pa.string()
            and all(
                chunk.has_dictionary_page
                and chunk.total_uncompressed_size <= _MAX_DICTIONARY_BYTES + 2 * chunk.num_values
                for chunk in self._list_chunks(field.name)
            )
        ]
        self._file = self._open_file(metadata=self.metadata, read_dictionary=text_names)

    @cached_property
    def leaves(self) -> dict[str, int]:
        """The index of each column in the metadata."""
        schema = self.metadata.schema
        return {schema.column(leaf).path: leaf for leaf in range(len(schema))}

    def _list_chunks(self, name: str) -> Iterator[pq.ColumnChunkMetaData]:
        for index in range(len(self.row_counts)) if name in self.leaves else ():
            yield self.metadata.row_group(index).column(self.leaves[name])

    def read_columns(
        self, names: Sequence[str], row_group: int | None = None
    ) -> Iterator[tuple[pa.RecordBatch, NDArray[np.int64]]]:
        """Yield batches of the columns `names` of one or all row groups, with the number of each row."""
        next_row = 1 + sum(self.row_counts[: row_group or 0])
        batch_size = min(BATCH_ROW_COUNT, max(_BATCH_CELL_COUNT // max(len(names), 1), _MIN_BATCH_ROW_COUNT))
        row_groups = None if row_group is None else [row_group]
        for columns in self._file.iter_batches(
            batch_size, row_groups, list(names), use_threads=self.uses_threads
        ):
            for column in columns.columns:
                if not pa.types.is_primitive(column.type):
                    # Arrow checks neither dictionary indices nor UTF-8 while it reads.
                    column.validate(full=True)
            yield columns, np.arange(next_row, next_row + len(columns))
            next_row += len(columns)


def is_parquet(path: Path) -> bool:
    """Return whether the name or the first bytes of `path` are those of a Parquet file."""
    with path.open("rb") as file:
        return path.suffix.lower() == ".parquet" or file.read(4) == b"PAR1"
