"""Reads a part of a large training table that represents all of it (journal/first-sample.md)."""

import math
from collections.abc import Hashable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import lru_cache, partial
from itertools import pairwise, permutations
from operator import attrgetter
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fallowmere.data.files.snapshot import FileVersion, TableSnapshot, hash_prefixes
from fallowmere.data.formats.columns import hash_categories
from fallowmere.data.formats.csv_state import CsvState
from fallowmere.data.formats.parquet_files import ParquetFile
from fallowmere.data.formats.tables import Batch, EmptyTableError, TableFile
from fallowmere.data.schema import Schema

# A small kind, such as the frauds of a table that is sorted by label, may take this part of the budget.
_MIN_KIND_SHARE = 0.25
# The ranges of smaller row groups can be disjoint by chance.
_MIN_RANGE_ROW_COUNT = 100
# A table is grouped by a column if this share of a chunk's rows repeats a value that another chunk lacks.
# In random order the expected share is below 0.15, for chunks of one size and any frequencies.
_MIN_GROUPED_SHARE = 0.3


@dataclass(frozen=True, slots=True)
class Chunk:
    """A row group of a Parquet file, a CSV file, or one of the parts that were appended to it.

    Attributes:
        row_count: 0 for a CSV file, whose rows are not counted in advance.
        kind: The labels and sources that the chunk holds, as far as its metadata tells.
        weight: The number of the table's rows that each row read from this chunk stands for.
        priority: Of neighboring chunks, `select_chunks` takes one with the least.
    """

    path: Path
    row_group: int | None
    row_count: int
    kind: Hashable
    weight: float = 1.0
    priority: float = 0.0
    byte_range: range | None = None


class ChunkedTable:
    """The chunks of a table. `list_chunks` checks that a file has the columns `names`.

    Attributes:
        fallible_names: The feature columns whose type allows an invalid value, such as numbers as text.
        float32_names: The feature columns that each file stores as float32.
        indivisible_paths: The files in which the reading of a value has depended on other rows.
        start_states: The state before each appended part of a CSV file, until that part is checked.
        end_states: The `TableFile.end_state` of each CSV file that has been checked.
        footer_metadata: The key-value metadata of a table that is one Parquet file.
    """

    def __init__(self, snapshot: TableSnapshot, schema: Schema, names: Sequence[str]) -> None:
        self._snapshot, self._schema, self._names = snapshot, schema, names
        self._open_file = lru_cache(1)(partial(_open_file, snapshot, schema, names))
        self.fallible_names: set[str] = set()
        self.float32_names: dict[Path, list[str]] = {}
        self.indivisible_paths: set[Path] = set()
        self.footer_metadata: dict[bytes, bytes] = {}
        self._partition_values: dict[str, set[str | None]] = {}
        self._category_ranges: dict[tuple[str, type], list[tuple[Any, Any]]] = {}
        self._chunks: dict[Path, list[Chunk]] = {}
        self.end_states: dict[Path, CsvState] = {}
        self.start_states: dict[tuple[Path, range | None], CsvState] = {}

    def list_chunks(self, path: Path, ends: Sequence[int] = ()) -> list[Chunk]:
        """Return the chunks of a file. The attributes and `is_representative` cover only listed files.

        Several byte offsets `ends` divide a CSV file. Each part needs an earlier check or a start state.
        """
        if path not in self._chunks:
            self._chunks[path] = list(self._read_metadata(path))
        if len(ends) < 2:
            return self._chunks[path]
        return [replace(self._chunks[path][0], byte_range=range(*bounds)) for bounds in pairwise([0, *ends])]

    def list_all_chunks(self) -> list[Chunk]:
        """Return the chunks of all files, or raise `EmptyTableError`."""
        paths = [file.path for file in self._snapshot.files]
        chunks = [chunk for path in paths for chunk in self.list_chunks(path)]
        if not chunks and all(self._open_file(path).is_empty for path in paths):
            raise EmptyTableError(self._snapshot.path)
        return chunks

    def hash_chunks(self, version: FileVersion, ends: Sequence[int] = ()) -> tuple[str, list[str]]:
        """Return the digest of a file, and for each chunk one that changes whenever its rows do.

        That of a row group covers the file up to its end, so one pass yields all of them.
        """
        chunks, file = self.list_chunks(version.path, ends), self._open_file(version.path)
        layouts = [
            _describe_layout(file, self._names, chunk.row_group, chunk.byte_range or range(version.size))
            for chunk in chunks
        ]
        digest, *prefixes = hash_prefixes(version, [version.size, *(end for end, _ in layouts)])
        return digest, [
            self._snapshot.hash_context(version.path, prefix, layout)
            for prefix, (_, layout) in zip(prefixes, layouts, strict=True)
        ]

    def read_chunk(self, chunk: Chunk, names: Sequence[str]) -> Iterator[Batch]:
        """Yield the columns `names` of `chunk`, without the schema's id if its file lacks that."""
        file = self._open_file(chunk.path)
        names = [name for name in dict.fromkeys(names) if name in file.stored_names]
        state = self.start_states.pop((chunk.path, chunk.byte_range), None)
        yield from file.read_batches(names, chunk.byte_range or chunk.row_group, state)
        if file.end_state:
            self.end_states[chunk.path] = file.end_state
        if file.decimal_marks.has_used_evidence:
            self.indivisible_paths.add(chunk.path)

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
            next(self.read_chunk(max(chunks, key=attrgetter("row_count")), names))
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

    def _read_metadata(self, path: Path) -> Iterator[Chunk]:
        file, schema = self._open_file(path), self._schema
        self.float32_names[path] = []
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
                self.float32_names[path].append(name)
            is_number = pa.types.is_primitive(column_type) or pa.types.is_decimal(column_type)
            if not is_number if name in schema.numeric else pa.types.is_floating(column_type):
                self.fallible_names.add(name)
        if path == self._snapshot.path:
            self.footer_metadata = reader.metadata.metadata or {}
        for index, row_count in enumerate(reader.row_counts):
            read_ranges = partial(_read_ranges, reader.metadata.row_group(index), reader.leaves)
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
    file = TableFile(snapshot, path, names, [schema.id] if schema.id else [], schema)
    file.keep_dictionaries(schema)
    return file


def _describe_layout(
    file: TableFile, names: Sequence[str], row_group: int | None, text_range: range
) -> tuple[int, object]:
    """Return where the columns `names` of a chunk end, and the metadata with which they are decoded."""
    if not isinstance(reader := file.reader, ParquetFile):
        # An appended part and the whole file end at the same byte.
        return text_range.stop, text_range.start or None
    end, metadata = 0, reader.metadata.row_group(row_group)
    layout: list[object] = [metadata.num_rows]
    for name in names:
        if (leaf := reader.leaves.get(stored_name := file.stored_names[name])) is not None:
            column = metadata.column(leaf)
            start = column.dictionary_page_offset or column.data_page_offset
            end = max(end, start + column.total_compressed_size)
            layout.append((name, start, column.compression, str(reader.arrow_schema.field(stored_name))))
    return end, layout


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
        intervals = np.split(indices, np.arange(1, count) * len(indices) // count)
        drawn = [
            int(min(rng.permutation(interval), key=lambda index: chunks[index].priority))
            for interval in intervals
        ]
        drawn_row_count = sum(chunks[index].row_count for index in drawn)
        for index in drawn:
            selected[index] = replace(chunks[index], weight=row_count / drawn_row_count)
    return [selected[index] for index in sorted(selected)]
