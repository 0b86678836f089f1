"""Counts and samples the rows of a table's chunks."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from fallowmere.data.files.snapshot import TableSnapshot
from fallowmere.data.formats.ages import TimeSummary, convert_times, merge_summaries, summarize_times
from fallowmere.data.formats.columns import convert_numbers, hash_spellings
from fallowmere.data.formats.tables import Batch
from fallowmere.data.indexing.catalog import ChunkEntry
from fallowmere.data.indexing.chunks import Chunk, ChunkedTable, select_chunks
from fallowmere.data.indexing.record_buffer import STOPPING_ID, TRAINING_ID, RecordBuffer, create_origin_dtype
from fallowmere.data.indexing.strata import STRATUM_COUNT, Vector, combine_strata, find_negative_rows
from fallowmere.data.reader import add_id_hashes, encode_batch
from fallowmere.data.row_keys import find_stopping_ids
from fallowmere.data.rows import ID_FIELD
from fallowmere.data.schema import Schema

MIN_CHUNK_COUNT = 50

# Returns the group of each row of a batch.
GroupAssigner = Callable[[Batch], NDArray[np.uint16 | np.bool_]]


@dataclass(frozen=True)
class CountedChunk:
    """A chunk with its entry, and the index of that in `Catalog.chunks`."""

    chunk: Chunk
    entry: ChunkEntry
    index: int


def count_strata(entries: Iterable[ChunkEntry]) -> Vector:
    """Return the rows of `entries` in each stratum."""
    counts = np.zeros(STRATUM_COUNT)
    for entry in entries:
        counts[entry.strata] += entry.row_counts
    return counts


def count_classes(chunks: Sequence[CountedChunk]) -> Vector:
    """Return the rows of `chunks` as [chunk, class], positives first."""
    return np.reshape([count_strata([item.entry]).reshape(2, -1).sum(axis=1) for item in chunks], (-1, 2))


def limit_rates(rates: Vector, chunks: Sequence[CountedChunk]) -> Vector:
    """Return at most `rates`. All rows of a class need one probability, which no chunk's may be below."""
    weights = np.array([item.chunk.weight for item in chunks]).reshape(-1, 1)
    has_class = count_classes(chunks) > 0
    limited: Vector = np.minimum(rates, 1 / (weights * has_class).max(axis=0, initial=1))
    return limited


class TableSampler:
    """Reads a training table, or a validation table if not `with_source`."""

    def __init__(self, snapshot: TableSnapshot, schema: Schema, with_source: bool) -> None:
        self.snapshot, self.schema, self._is_trusted = snapshot, schema, not with_source
        self.time_name = schema.time if with_source else None
        self._strata_names = [schema.label, *([schema.source] if with_source else [])]
        time_names = [self.time_name] if self.time_name else []
        self.names = list(dict.fromkeys([*schema.feature_columns, *self._strata_names, *time_names]))
        self.table = ChunkedTable(snapshot, schema, self.names)

    def count_cells(self, chunks: Iterable[Chunk]) -> int:
        """Return the number of values that a sample of the Parquet `chunks` decodes."""
        return len(self.names) * sum(chunk.row_count for chunk in chunks)

    def count_chunks(
        self, chunks: Sequence[Chunk], assign_groups: GroupAssigner, is_complete: bool
    ) -> list[CountedChunk]:
        """Return `chunks` after `count_chunk`, for a cache without a catalog."""
        counted = [CountedChunk(chunk, ChunkEntry(f"{index:x}"), index) for index, chunk in enumerate(chunks)]
        for item in counted:
            self.count_chunk(item, assign_groups, is_complete)
        return counted

    def count_chunk(self, item: CountedChunk, assign_groups: GroupAssigner, is_complete: bool) -> None:
        """Fill in the entry of `item`. With `is_complete`, also read its times, and check its values."""
        checked_names = sorted(self.table.fallible_names) if is_complete else []
        time_names = [self.time_name] if is_complete and self.time_name else []
        names = list(dict.fromkeys([*self._strata_names, *checked_names, *time_names]))
        counts, times = np.zeros(STRATUM_COUNT, np.int64), []
        for batch in self.table.read_chunk(item.chunk, names):
            strata = combine_strata(find_negative_rows(batch, self.schema), assign_groups(batch))
            counts += np.bincount(strata, minlength=STRATUM_COUNT)
            for name in checked_names:
                if name in self.schema.numeric:
                    convert_numbers(batch, name)
                else:
                    hash_spellings(batch, name, 0)
            times += [summarize_times(convert_times(batch, name)) for name in time_names]
        item.entry.strata, item.entry.row_counts = counts.nonzero()[0].tolist(), counts[counts > 0].tolist()
        item.entry.times = merge_summaries(times) if times else None

    def read_times(self, chunks: Sequence[Chunk]) -> Iterator[TimeSummary]:
        """Yield the summaries of the time column."""
        assert self.time_name is not None
        for chunk in chunks:
            for batch in self.table.read_chunk(chunk, [self.time_name]):
                yield summarize_times(convert_times(batch, self.time_name))

    def select_sufficient_chunks(self, chunks: Sequence[CountedChunk], rates: Vector) -> list[CountedChunk]:
        """Return weighted chunks from which each class can be sampled at about `rates`, or all of them.

        Chunks whose rows earlier samples have not taken are preferred.
        """
        counts = count_classes(chunks)
        class_index = int((rates * counts.any(axis=0)).argmax())
        share = float(rates[class_index])
        # A CSV file has no statistics, so only reading it shows which values it holds.
        if share >= 1 or not counts.any() or any(item.chunk.row_group is None for item in chunks):
            return list(chunks)
        candidates = {
            replace(
                item.chunk,
                row_count=int(row.sum()),
                kind=tuple(row > 0),
                priority=item.entry.positions[class_index],
            ): item
            for item, row in zip(chunks, counts, strict=True)
            if row @ rates
        }
        selected = select_chunks(list(candidates), share, MIN_CHUNK_COUNT)
        if len(selected) < len(candidates) and not self.table.is_representative(selected):
            return list(chunks)
        return [replace(candidates[replace(chunk, weight=1.0)], chunk=chunk) for chunk in selected]

    def sample_chunks(
        self,
        chunks: Sequence[CountedChunk],
        rates: Vector,
        assign_groups: GroupAssigner,
        buffer: RecordBuffer,
    ) -> None:
        """Add the next rows of `chunks` to `buffer`, at `rates`, and advance their `positions`."""
        for item in chunks:
            starts, widths = np.mod(item.entry.positions, 1), np.minimum(item.chunk.weight * rates, 1)
            rng = np.random.default_rng(int(item.entry.key, 16))
            for batch in self.table.read_chunk(item.chunk, [*self.names, *filter(None, [self.schema.id])]):
                is_negative = find_negative_rows(batch, self.schema)
                strata = combine_strata(is_negative, assign_groups(batch))
                positions = rng.random(len(is_negative))
                kept = _find_rows(positions, is_negative, starts, widths)
                if len(kept):
                    batch = batch.take_rows(kept) if len(kept) < len(is_negative) else batch
                    origins = np.empty(len(kept), create_origin_dtype(self.schema))
                    origins["chunk"], origins["position"] = item.index, positions[kept]
                    if self.schema.time:
                        origins["time"] = convert_times(batch, self.time_name) if self.time_name else np.nan
                    records = encode_batch(batch, self.schema)
                    if add_id_hashes(records, batch, self.schema) and self.schema.split_columns.has_id:
                        is_stopping_id = find_stopping_ids(records[ID_FIELD], self._is_trusted)
                        records["is_stopping_row"] = np.where(is_stopping_id, STOPPING_ID, TRAINING_ID)
                    buffer.add_records(records, strata[kept], origins)
            item.entry.positions = tuple((item.entry.positions + widths).tolist())


def _find_rows(
    positions: Vector, is_negative: NDArray[np.bool_], starts: Vector, widths: Vector
) -> NDArray[np.intp]:
    """Return the rows whose position is in the interval of their class, which wraps around."""
    positive, negative = (
        (positions >= start) & (positions < start + width) | (positions < start + width - 1)
        for start, width in zip(starts, widths, strict=True)
    )
    return np.flatnonzero(positive & ~is_negative | negative & is_negative)
