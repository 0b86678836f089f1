"""Builds the cache file of a table in bounded memory: count the strata, thin the classes, shuffle."""

import math
import tempfile
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path
from typing import Annotated, BinaryIO

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fallowmere.data.ages import compute_age_days, convert_times, read_newest_time
from fallowmere.data.cache import Extent, Footer, append_footer
from fallowmere.data.chunks import Chunk, ChunkedTable, select_chunks
from fallowmere.data.columns import convert_labels, convert_numbers, encode_categories, hash_spellings
from fallowmere.data.held_out import find_stopping_rows, hash_numbers, list_splits
from fallowmere.data.reader import encode_batch
from fallowmere.data.rows import (
    AGE_FIELD,
    HASH_BUCKET_COUNT,
    SOURCE_HASH_SEED,
    Records,
    Spelling,
    create_record_dtype,
)
from fallowmere.data.schema import Schema
from fallowmere.data.snapshot import TableSnapshot
from fallowmere.data.tables import Batch
from fallowmere.errors import InputError

# Positive and negative records: about as many as a bank draws in a run. A larger class is sampled uniformly.
MAX_RECORD_COUNTS = (64_000, 500_000)
MAX_PROVISIONAL_RECORD_COUNTS = (50_000, 250_000)
# A provisional cache reads this many Parquet values (journal/first-sample.md).
PROVISIONAL_CELL_COUNT = 24_000_000
MIN_PROVISIONAL_CHUNK_COUNT, MIN_CHUNK_COUNT = 12, 50
BUCKET_BYTES = 16_000_000
ROW_COUNTS_KEY = b"fallowmere.class_row_counts"

# A stratum's index is its class (0 for positives) times HASH_BUCKET_COUNT, plus its group.
_STRATUM_COUNT = 2 * HASH_BUCKET_COUNT
Strata = NDArray[np.uint16]
Vector = NDArray[np.float64]
_RowCount = Annotated[int, msgspec.Meta(ge=0, le=2**53)]


class CacheBuilder:
    """Writes the cache of a training table, or of a validation table if not `with_source`."""

    def __init__(
        self, snapshot: TableSnapshot, schema: Schema, with_source: bool, id_column: str | None = None
    ) -> None:
        self._snapshot, self._schema = snapshot, schema
        self._strata_names = [schema.label, *([schema.source] if with_source else [])]
        self._names = [*schema.feature_columns, *self._strata_names]
        self._time_name = schema.time if with_source else None
        if self._time_name and self._time_name not in self._names:
            self._names.append(self._time_name)
        self._table = ChunkedTable(snapshot, schema, self._names)
        self._newest_time = self._find_newest_time(self._time_name) if self._time_name else math.nan
        # A CSV file has no statistics, so only reading it shows which values it holds.
        self._can_skip_chunks = with_source and all(
            chunk.row_group is not None for chunk in self._table.chunks
        )
        self._groups: dict[tuple[int, int], int] = {}
        self._sources: dict[int, tuple[int, ...]] = {}
        self._splits, used_column = ([], None) if with_source else list_splits(snapshot, schema, id_column)
        # A column that this table lacks may return.
        self._id_column = id_column or used_column
        self._is_held_out: NDArray[np.bool_] | None = None

    def write_cache(self, file: BinaryIO, scratch_directory: Path, can_estimate: bool) -> Footer:
        """Write the cache to `file`. With `can_estimate`, that of a large training table is provisional.

        The result depends only on the arguments and the content of the table. A validation table is written
        once for each version of the held-out split that differs, so that stored models get the same samples.
        """
        copies: dict[bytes, tuple[Extent, ...]] = {}
        for split in self._splits:
            if (key := split.tobytes()) not in copies:
                self._is_held_out = split
                copies[key], digest = self._write_records(file, scratch_directory, can_estimate)
        split_extents = tuple(copies[split.tobytes()] for split in self._splits)
        if split_extents:
            extents = split_extents[-1]
        else:
            extents, digest = self._write_records(file, scratch_directory, can_estimate)
        exact_columns = tuple(name not in self._table.float32_names for name in self._schema.numeric)
        footer = Footer(
            extents, digest, exact_columns, split_extents, self._id_column, self._snapshot.file_sizes
        )
        append_footer(file, footer)
        pa.default_memory_pool().release_unused()
        return footer

    def _write_records(
        self, file: BinaryIO, scratch_directory: Path, can_estimate: bool
    ) -> tuple[tuple[Extent, ...], str | None]:
        """Append the records to `file`, and return their extents and the digest of the table."""
        chunks = self._select_provisional_chunks() if can_estimate else None
        if chunks is not None:
            row_counts, class_counts = self._count_rows(chunks, self._strata_names)
        # A sample without both classes is of no use, and a table that is sorted by label can give one.
        if chunks is not None and class_counts.any(axis=0).all():
            limits, digest = MAX_PROVISIONAL_RECORD_COUNTS, None
        else:
            limits, digest = MAX_RECORD_COUNTS, self._snapshot.compute_digest()
            names = [*self._strata_names, *sorted(self._table.fallible_names)]
            row_counts, class_counts = self._count_rows(self._table.chunks, names)
            chunks, class_counts = self._select_sufficient_chunks(class_counts)
        weights = np.array([chunk.weight for chunk in chunks]).reshape(-1, 1)
        totals = (weights * class_counts).sum(axis=0)
        # Every row of a class gets the same probability, which no chunk's own probability may be below.
        rates = np.minimum(limits / totals.clip(1), 1 / (weights * (class_counts > 0)).max(axis=0, initial=1))
        dtype = create_record_dtype(self._schema)
        # The buckets determine the order of the records, which stored models need to keep their heads.
        nominal_size = 4 * len(self._schema.numeric) + 8 * len(self._schema.categorical) + 16
        bucket_count = math.ceil(rates @ totals * nominal_size / BUCKET_BYTES)
        start = file.tell() // dtype.itemsize
        record_counts = _shuffle_records(
            self._thin_rows(chunks, rates), file, dtype, bucket_count, scratch_directory
        )
        extents = _list_extents(self._apply_declared_counts(row_counts), record_counts, self._sources)
        return tuple(
            msgspec.structs.replace(extent, start=start + extent.start) for extent in extents
        ), digest

    def _select_provisional_chunks(self) -> list[Chunk] | None:
        chunks = self._table.chunks
        cell_count = sum(chunk.row_count for chunk in chunks) * len(self._names)
        if cell_count <= PROVISIONAL_CELL_COUNT or not self._can_skip_chunks:
            return None
        share = PROVISIONAL_CELL_COUNT / cell_count
        selected = select_chunks(chunks, share, MIN_PROVISIONAL_CHUNK_COUNT)
        return selected if len(selected) < len(chunks) and self._table.is_representative(selected) else None

    def _select_sufficient_chunks(self, class_counts: Vector) -> tuple[list[Chunk], Vector]:
        """Return chunks that hold MAX_RECORD_COUNTS rows of each class or all, and their class counts."""
        share = float((MAX_RECORD_COUNTS / class_counts.sum(axis=0).clip(1)).max())
        if share >= 1 or not self._can_skip_chunks:
            return self._table.chunks, class_counts
        counts = {
            replace(chunk, row_count=int(row.sum()), kind=tuple(row > 0)): row
            for chunk, row in zip(self._table.chunks, class_counts, strict=True)
            if row.any()
        }
        chunks = select_chunks(list(counts), share, MIN_CHUNK_COUNT)
        if not self._table.is_representative(chunks):
            return self._table.chunks, class_counts
        return chunks, np.array([counts[replace(chunk, weight=1.0)] for chunk in chunks])

    def _read_strata(
        self, chunks: Sequence[Chunk], names: Sequence[str]
    ) -> Iterator[tuple[Chunk, Batch, Strata]]:
        position = 0
        for chunk, batch in self._table.read_chunks(chunks, names):
            strata = (convert_labels(batch, self._schema.label) == 0) * np.uint16(HASH_BUCKET_COUNT)
            if self._is_held_out is None:
                strata += self._group_sources(batch)
            else:
                strata += self._is_held_out[position : position + len(strata)]
            position += len(strata)
            yield chunk, batch, strata

    def _group_sources(self, batch: Batch) -> Strata:
        """Return the group of each row. Sources share one only if there are more than HASH_BUCKET_COUNT."""
        hashes, indices = hash_spellings(batch, self._schema.source, SOURCE_HASH_SEED)
        encoded = pa.array(indices).dictionary_encode()
        groups = list(map(self._assign_group, hashes.T[encoded.dictionary.to_numpy()].tolist()))
        row_groups: Strata = np.array(groups, np.uint16).take(encoded.indices.to_numpy())
        return row_groups

    def _assign_group(self, source_hashes: list[int]) -> int:
        source = source_hashes[Spelling.UNIFIED], source_hashes[Spelling.FORMATTED]
        group = source[0] % HASH_BUCKET_COUNT
        if source not in self._groups and len(self._groups) < HASH_BUCKET_COUNT:
            while group in self._sources:
                group = (group + 1) % HASH_BUCKET_COUNT
            self._groups[source], self._sources[group] = group, tuple(source_hashes)
        return self._groups.get(source, group)

    def _count_rows(self, chunks: Sequence[Chunk], names: Sequence[str]) -> tuple[Vector, Vector]:
        """Check the columns `names`; return the table's rows by stratum and each chunk's rows by class."""
        row_counts, class_counts = np.zeros(_STRATUM_COUNT), {chunk: np.zeros(2) for chunk in chunks}
        for chunk, batch, strata in self._read_strata(chunks, names):
            for name in names:
                if name in self._schema.numeric:
                    convert_numbers(batch, name)
                elif name in self._schema.categorical:
                    encode_categories(batch, name)
            counts = np.bincount(strata, minlength=_STRATUM_COUNT)
            row_counts += chunk.weight * counts
            class_counts[chunk] += counts.reshape(2, -1).sum(axis=1)
        return row_counts, np.reshape(list(class_counts.values()), (-1, 2))

    def _thin_rows(self, chunks: Sequence[Chunk], rates: Vector) -> Iterator[tuple[Records, Strata, Vector]]:
        """Yield the share `rates` of each class, with each record's stratum and a random key in [0, 1)."""
        rng = np.random.default_rng(0)
        for chunk, batch, strata in self._read_strata(chunks, self._names):
            positions = rng.random(len(strata)) / (chunk.weight * rates)[strata // HASH_BUCKET_COUNT]
            kept = np.flatnonzero(positions < 1)
            if len(kept):
                yield self._encode_batch(batch.take_rows(kept)), strata[kept], positions[kept]

    def _encode_batch(self, batch: Batch) -> Records:
        records = encode_batch(batch, self._schema)
        if self._time_name:
            records[AGE_FIELD] = compute_age_days(convert_times(batch, self._time_name), self._newest_time)
        return records

    def _find_newest_time(self, name: str) -> float:
        """A provisional cache reads the whole column too, because a table is usually sorted by it."""
        batches = self._table.read_chunks(self._table.chunks, [name])
        return read_newest_time((batch for _, batch in batches), name)

    def _apply_declared_counts(self, row_counts: Vector) -> Vector:
        """Scale each class to the row count that the footer of a down-sampled table declares."""
        if (text := self._table.footer_metadata.get(ROW_COUNTS_KEY)) is None:
            return row_counts
        try:
            declared = msgspec.json.decode(text, type=tuple[_RowCount, _RowCount])
        except msgspec.DecodeError as error:
            raise InputError(
                f"{self._snapshot.path}: {ROW_COUNTS_KEY.decode()} must be [frauds, legitimate rows]: {error}"
            ) from error
        by_class = row_counts.reshape(2, -1)
        scaled: Vector = by_class * (declared / by_class.sum(axis=1).clip(1))[:, None]
        return scaled.ravel()


def _shuffle_records(
    batches: Iterable[tuple[Records, Strata, Vector]],
    file: BinaryIO,
    dtype: np.dtype[np.void],
    bucket_count: int,
    scratch_directory: Path,
) -> NDArray[np.int64]:
    """Append the records by stratum, each stratum in random order, and return the count of each."""
    entry_dtype = np.dtype([("record", f"V{dtype.itemsize}"), ("stratum", np.uint16)])
    record_counts, rng = np.zeros(_STRATUM_COUNT, np.int64), np.random.default_rng(1)
    offset = file.tell()
    with ExitStack() as stack:
        buckets = [
            stack.enter_context(tempfile.TemporaryFile(dir=scratch_directory)) for _ in range(bucket_count)
        ]
        summaries = [(np.empty(0, np.uint64), np.empty(0, bool), np.empty(0, np.intp))]
        for records, strata, positions in batches:
            entries = np.empty(len(records), entry_dtype)
            entries["record"], entries["stratum"] = records.view(entry_dtype["record"]), strata
            record_counts += np.bincount(strata, minlength=_STRATUM_COUNT)
            bucket_indices = (positions * bucket_count).astype(np.intp)
            summaries.append((hash_numbers(records), records["label"] > 0, bucket_indices))
            for index, bucket in enumerate(buckets):
                bucket.write(entries.compress(bucket_indices == index).view(np.uint8).data)
        cursors = np.cumsum(record_counts) - record_counts
        keys, labels, bucket_indices = map(np.concatenate, zip(*summaries, strict=True))
        is_stopping_row = find_stopping_rows(keys, labels)
        for index, bucket in enumerate(buckets):
            bucket.seek(0)
            entries = np.fromfile(bucket, entry_dtype)
            entries["record"].view(dtype)["is_stopping_row"] = is_stopping_row[bucket_indices == index]
            order = rng.permutation(len(entries))
            strata = entries["stratum"][order]
            for stratum in np.flatnonzero(record_counts):
                indices = order[strata == stratum]
                file.seek(offset + int(cursors[stratum]) * dtype.itemsize)
                file.write(entries["record"][indices].data)
                cursors[stratum] += len(indices)
    file.seek(offset + int(record_counts.sum()) * dtype.itemsize)
    return record_counts


def _list_extents(
    row_counts: Vector, record_counts: NDArray[np.int64], sources: Mapping[int, tuple[int, ...]]
) -> tuple[Extent, ...]:
    starts = np.cumsum(record_counts) - record_counts
    # Rounding the cumulative counts preserves the total of each class.
    rounded = np.maximum(np.diff(np.cumsum(row_counts).round(), prepend=0), record_counts)
    return tuple(
        Extent(
            label=int(index < HASH_BUCKET_COUNT),
            group=int(index % HASH_BUCKET_COUNT),
            start=int(starts[index]),
            record_count=int(record_counts[index]),
            row_count=int(rounded[index]),
            source_hashes=sources.get(int(index % HASH_BUCKET_COUNT), (0,) * len(Spelling)),
        )
        for index in np.flatnonzero(rounded)
    )
