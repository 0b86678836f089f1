"""Reads a part of a large training table that represents all of it (journal/first-sample.md)."""

import math
from collections.abc import Hashable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import lru_cache, partial
from itertools import permutations
from operator import attrgetter
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fallowmere.data.columns import hash_categories
from fallowmere.data.schema import Schema
from fallowmere.data.snapshot import TableSnapshot
from fallowmere.data.tables import Batch, EmptyTableError, ParquetFile, TableFile

# A small kind, such as the frauds of a table that is sorted by label, may take this part of the budget.
_MIN_KIND_SHARE = 0.25
# The ranges of smaller row groups can be disjoint by chance.
_MIN_RANGE_ROW_COUNT = 100
# A table is grouped by a column if this share of a chunk's rows repeats a value that another chunk lacks.
# In random order the expected share is below 0.15, for chunks of one size and any frequencies.
_MIN_GROUPED_SHARE = 0.3


@dataclass(frozen=True, slots=True)
class Chunk:
    """A row group of a Parquet file, or a CSV file.

    Attributes:
        row_count: 0 for a CSV file, whose rows are not counted in advance.
        kind: The labels and sources that the chunk holds, as far as its metadata tells.
        weight: The number of the table's rows that each row read from this chunk stands for.
    """

    path: Path
    row_group: int | None
    row_count: int
    kind: Hashable
    weight: float = 1.0


class ChunkedTable:
    """The chunks of a table. Opening it checks that every file has the columns `names`.

    Attributes:
        fallible_names: The feature columns whose type allows an invalid value, such as numbers as text.
        float32_names: The feature columns that any file stores as float32.
        footer_metadata: The key-value metadata of a table that is one Parquet file.
    """

    def __init__(self, snapshot: TableSnapshot, schema: Schema, names: Sequence[str]) -> None:
        self._schema = schema
        table_path, paths = snapshot.path, [file.path for file in snapshot.files]
        self._open_file = lru_cache(1)(partial(_open_file, snapshot, schema, names))
        self.fallible_names: set[str] = set()
        self.float32_names: set[str] = set()
        self.footer_metadata: dict[bytes, bytes] = {}
        self._partition_values: dict[str, set[str | None]] = {}
        self._category_ranges: dict[tuple[str, type], list[tuple[Any, Any]]] = {}
        self.chunks = [chunk for path in paths for chunk in self._list_chunks(path)]
        if not self.chunks and all(self._open_file(path).is_empty for path in paths):
            raise EmptyTableError(table_path)
        if table_path.is_file() and isinstance(reader := self._open_file(table_path).reader, ParquetFile):
            self.footer_metadata = reader.metadata.metadata or {}

    def read_chunks(self, chunks: Sequence[Chunk], names: Sequence[str]) -> Iterator[tuple[Chunk, Batch]]:
        """Yield the columns `names` of `chunks`."""
        for chunk in chunks:
            for batch in self._open_file(chunk.path).read_batches(names, chunk.row_group):
                yield chunk, batch

    def is_representative(self, sample: Sequence[Chunk]) -> bool:
        """Return False if the rows may be arranged by a category, so that `sample` lacks its values."""
        return not (
            any(len(values) > 1 for values in self._partition_values.values())
            or any(map(_has_ordered_ranges, self._category_ranges.values()))
            or self._has_grouped_values(sample)
        )

    def _has_grouped_values(self, sample: Sequence[Chunk]) -> bool:
        """Compare a chunk from each end of `sample`. Statistics do not show a partitioning by hash."""
        count, names = math.ceil(len(sample) / 4), self._schema.categorical
        batches = [
            next(self.read_chunks([max(chunks, key=attrgetter("row_count"))], names))[1]
            for chunks in (sample[:count], sample[-count:])
        ]
        for name in names:
            columns = [np.unique_counts(hash_categories(batch, name, 0)) for batch in batches]
            for (hashes, counts), (other_hashes, _) in permutations(columns):
                is_missing = ~np.isin(hashes, other_hashes, assume_unique=True)
                if (counts[is_missing] - 1).sum() > _MIN_GROUPED_SHARE * counts.sum():
                    return True
        return False

    def _add_range(self, name: str, minimum: object, maximum: object) -> None:
        # Files may store a column in types that cannot be compared.
        self._category_ranges.setdefault((name, type(minimum)), []).append((minimum, maximum))

    def _list_chunks(self, path: Path) -> Iterator[Chunk]:
        file, schema = self._open_file(path), self._schema
        reader = file.reader
        strata_names = [file.stored_names.get(name, "") for name in (schema.label, schema.source)]
        partition = tuple(map(file.partition.get, strata_names))
        category_names = {file.stored_names[name]: name for name in schema.categorical}
        for stored_name in category_names.keys() - reader.column_names:
            values = self._partition_values.setdefault(category_names[stored_name], set())
            values.add(file.partition[stored_name])
        if not isinstance(reader, ParquetFile):
            self.fallible_names.update(schema.feature_columns)
            if not reader.is_empty:
                yield Chunk(path, None, 0, partition)
            return
        types = dict(zip(reader.column_names, reader.arrow_schema.types, strict=True))
        for name in schema.feature_columns:
            column_type = types.get(file.stored_names[name], pa.string())
            if column_type == pa.float32():
                self.float32_names.add(name)
            is_number = pa.types.is_primitive(column_type) or pa.types.is_decimal(column_type)
            if not is_number if name in schema.numeric else pa.types.is_floating(column_type):
                self.fallible_names.add(name)
        leaves = {
            reader.metadata.schema.column(leaf).path: leaf for leaf in range(reader.metadata.num_columns)
        }
        for index, row_count in enumerate(reader.row_counts):
            read_ranges = partial(_read_ranges, reader.metadata.row_group(index), leaves)
            if row_count >= _MIN_RANGE_ROW_COUNT:
                for stored_name, bounds in read_ranges(category_names).items():
                    self._add_range(category_names[stored_name], *bounds)
            if row_count:
                yield Chunk(path, index, row_count, (partition, tuple(read_ranges(strata_names).values())))


def _has_ordered_ranges(ranges: Sequence[tuple[Any, Any]]) -> bool:
    """Return whether `ranges` differ, and one of them ends where another starts or earlier."""
    minimums, maximums = zip(*ranges, strict=True)
    return len(set(ranges)) > 1 and bool(min(maximums) <= max(minimums))


def _read_ranges(
    row_group: pq.RowGroupMetaData, leaves: Mapping[str, int], names: Iterable[str]
) -> dict[str, tuple[Any, Any]]:
    """Return the stored minimum and maximum of each of the columns `names` that has them."""
    statistics = {name: row_group.column(leaves[name]).statistics for name in names if name in leaves}
    return {
        name: (entry.min_raw, entry.max_raw)
        for name, entry in statistics.items()
        if entry and entry.has_min_max
    }


def _open_file(snapshot: TableSnapshot, schema: Schema, names: Sequence[str], path: Path) -> TableFile:
    file = TableFile(snapshot, path, names, schema=schema)
    if isinstance(file.reader, ParquetFile):
        file.reader.keep_dictionaries(
            [file.stored_names.get(name, "") for name in (schema.source, schema.segment)]
        )
    return file


def select_chunks(chunks: Sequence[Chunk], share: float, min_count: int) -> list[Chunk]:
    """Return about `share` of the chunks of each kind, at least `min_count`, spread over the table."""
    kinds: dict[Hashable, list[int]] = {}
    for index, chunk in enumerate(chunks):
        kinds.setdefault(chunk.kind, []).append(index)
    selected, rng = {}, np.random.default_rng(0)
    min_row_count = (
        share * sum(chunk.row_count for chunk in chunks) * min(_MIN_KIND_SHARE, 1 / max(len(kinds), 1))
    )
    for indices in kinds.values():
        row_count = sum(chunks[index].row_count for index in indices)
        kind_share = max(share, min_row_count / row_count)
        count = min(math.ceil(len(indices) * max(kind_share, min_count / len(chunks))), len(indices))
        # A fixed stride could coincide with a period of the table, such as the day of the week.
        drawn = [int(rng.choice(interval)) for interval in np.array_split(indices, count)]
        drawn_row_count = sum(chunks[index].row_count for index in drawn)
        for index in drawn:
            selected[index] = replace(chunks[index], weight=row_count / drawn_row_count)
    return [selected[index] for index in sorted(selected)]
