"""Builds the cache file of a table: count the strata, thin the classes, shuffle."""

from collections.abc import Iterable
from itertools import chain
from typing import Annotated, BinaryIO

import msgspec
import numpy as np
from numpy.typing import NDArray

from fallowmere.data.files.snapshot import TableSnapshot
from fallowmere.data.formats.ages import TimeSummary, merge_summaries, require_newest_time
from fallowmere.data.formats.tables import Batch
from fallowmere.data.held_out import list_splits
from fallowmere.data.indexing.cache import Extent, Footer, TableCache, append_footer, verify_digests
from fallowmere.data.indexing.cache_update import TableUpdate
from fallowmere.data.indexing.catalog import Catalog, read_catalog
from fallowmere.data.indexing.chunks import select_chunks
from fallowmere.data.indexing.pages import Positions
from fallowmere.data.indexing.record_buffer import RecordBuffer
from fallowmere.data.indexing.strata import SourceGroups, Vector, list_extents
from fallowmere.data.indexing.table_sampler import (
    CountedChunk,
    GroupAssigner,
    TableSampler,
    count_classes,
    count_strata,
    limit_rates,
)
from fallowmere.data.rows import create_record_dtype
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError

# Positive and negative records. A larger class is sampled uniformly, and pages supply its other rows.
MAX_RECORD_COUNTS = (64_000, 500_000)
MAX_PROVISIONAL_RECORD_COUNTS = (50_000, 250_000)
# The records of a cache are in memory while it is built.
MAX_RECORD_BYTES = (90_000_000, 210_000_000)
# A provisional cache reads this many Parquet values (journal/first-sample.md).
PROVISIONAL_CELL_COUNT = 24_000_000
MIN_PROVISIONAL_CHUNK_COUNT = 12
# A smaller table is indexed anew after each change, so that its cache does not depend on earlier versions.
MIN_UPDATED_BYTES = 16_000_000
ROW_COUNTS_KEY = b"fallowmere.class_row_counts"

_RowCount = Annotated[int, msgspec.Meta(ge=0, le=2**53)]


def write_validation_cache(
    file: BinaryIO, snapshot: TableSnapshot, schema: Schema, id_column: str | None
) -> Footer:
    """Write the rows once for each distinct version of the held-out split, which stored models need."""
    sampler, buffer = TableSampler(snapshot, schema, with_source=False), RecordBuffer(schema)
    chunks = sampler.table.list_all_chunks()
    splits, used_column = list_splits(snapshot, schema, id_column)
    copies: dict[bytes, tuple[Extent, ...]] = {}
    for split in splits:
        if (key := split.tobytes()) not in copies:
            start, counted = (
                len(buffer),
                sampler.count_chunks(chunks, _iterate_split(split), is_complete=True),
            )
            row_counts = count_strata(item.entry for item in counted)
            rates = _compute_rates(schema, MAX_RECORD_COUNTS, row_counts)
            sampler.sample_chunks(counted, rates, _iterate_split(split), buffer)
            row_counts = _apply_declared_counts(sampler, row_counts)
            copies[key] = list_extents(row_counts, buffer.shuffle_records(), {}, start)
    split_extents = tuple(copies[split.tobytes()] for split in splits)
    footer = Footer(
        split_extents[-1],
        snapshot.compute_digest(),
        _list_exact_columns(schema, sampler.table.float32_names.values()),
        split_extents,
        # A column that this table lacks may return.
        id_column or used_column,
        snapshot.file_sizes,
        buffer.write_sections(file),
    )
    append_footer(file, footer)
    return footer


def write_training_cache(
    file: BinaryIO, snapshot: TableSnapshot, schema: Schema, can_estimate: bool, previous: TableCache | None
) -> Footer:
    """Write a cache, for which only the chunks that the `previous` one does not cover are read.

    With `can_estimate`, it is provisional if these are large. Without `previous`, it depends only on the
    content of the table.
    """
    sampler, update = TableSampler(snapshot, schema, with_source=True), None
    is_large = sum(version.size for version in snapshot.files) >= MIN_UPDATED_BYTES
    # A record that a failing disk has changed must not get a new digest.
    if previous and is_large and verify_digests(previous.path):
        update = TableUpdate(sampler, previous, can_append=True)
        can_estimate &= sampler.count_cells(item.chunk for item in update.new_chunks) > PROVISIONAL_CELL_COUNT
    footer = _write_provisional_records(file, sampler) if can_estimate else None
    try:
        footer = footer or _write_complete_records(file, sampler, update or TableUpdate(sampler, None))
    except InputError:
        if not (update and update.has_appended_rows):
            raise
        # Only a read of the whole file numbers its rows, and has all the evidence.
        sampler = TableSampler(snapshot, schema, with_source=True)
        footer = _write_complete_records(file, sampler, TableUpdate(sampler, previous))
    append_footer(file, footer)
    return footer


def write_page(
    file: BinaryIO,
    snapshot: TableSnapshot,
    schema: Schema,
    cache: TableCache,
    label: int,
    positions: Positions,
) -> Positions:
    """Write the next rows with `label` that `cache` and earlier pages lack; return the next positions."""
    sampler, buffer, catalog = TableSampler(snapshot, schema, True), RecordBuffer(schema), read_catalog(cache)
    for entry in catalog.chunks:
        entry.positions = tuple(np.fmax(entry.positions, positions.get(entry.key, 0)).tolist())
    chunks, groups = _pair_chunks(sampler, catalog), SourceGroups(schema, catalog.sources)
    row_counts = count_strata(catalog.chunks)
    rates = _compute_rates(schema, MAX_RECORD_COUNTS, row_counts) * (label, 1 - label)
    selected = sampler.select_sufficient_chunks(chunks, rates)
    sampler.sample_chunks(selected, limit_rates(rates, selected), groups.assign_groups, buffer)
    _set_ages(sampler, buffer, (entry.times for entry in catalog.chunks if entry.times))
    extents = list_extents(row_counts, buffer.shuffle_records(), groups.sources)
    sections = buffer.write_sections(file)
    append_footer(file, Footer(extents, cache.table_digest, cache.exact_columns, (), sections=sections))
    return {entry.key: entry.positions for entry in catalog.chunks}


def _write_provisional_records(file: BinaryIO, sampler: TableSampler) -> Footer | None:
    """Write a sample of a few row groups, or return None if that is no faster or may be biased."""
    schema, table, chunks = sampler.schema, sampler.table, sampler.table.list_all_chunks()
    cell_count = sampler.count_cells(chunks)
    if cell_count <= PROVISIONAL_CELL_COUNT or any(chunk.row_group is None for chunk in chunks):
        return None
    selected = select_chunks(chunks, PROVISIONAL_CELL_COUNT / cell_count, MIN_PROVISIONAL_CHUNK_COUNT)
    if len(selected) == len(chunks) or not table.is_representative(selected):
        return None
    groups, buffer = SourceGroups(schema, {}), RecordBuffer(schema)
    counted = sampler.count_chunks(selected, groups.assign_groups, is_complete=False)
    # A sample without both classes is of no use, and a table that is sorted by label can give one.
    if not count_classes(counted).any(axis=0).all():
        return None
    row_counts = np.sum([item.chunk.weight * count_strata([item.entry]) for item in counted], axis=0)
    rates = limit_rates(_compute_rates(schema, MAX_PROVISIONAL_RECORD_COUNTS, row_counts), counted)
    sampler.sample_chunks(counted, rates, groups.assign_groups, buffer)
    # The whole column is read, because a table is usually sorted by it.
    _set_ages(sampler, buffer, sampler.read_times(chunks))
    return Footer(
        list_extents(_apply_declared_counts(sampler, row_counts), buffer.shuffle_records(), groups.sources),
        None,
        _list_exact_columns(schema, table.float32_names.values()),
        (),
        file_sizes=sampler.snapshot.file_sizes,
        sections=buffer.write_sections(file),
    )


def _write_complete_records(file: BinaryIO, sampler: TableSampler, update: TableUpdate) -> Footer:
    schema, catalog, buffer = sampler.schema, update.catalog, RecordBuffer(sampler.schema)
    groups = SourceGroups(schema, catalog.sources)
    for item in update.new_chunks:
        sampler.count_chunk(item, groups.assign_groups, is_complete=True)
    row_counts = count_strata(catalog.chunks)
    target_rates = _compute_rates(schema, MAX_RECORD_COUNTS, row_counts)
    chunks = sampler.select_sufficient_chunks(update.new_chunks, target_rates)
    rates = limit_rates(np.minimum(target_rates, catalog.rates), chunks)
    if update.has_kept_chunks and not update.add_kept_records(buffer, rates, target_rates):
        for entry in catalog.chunks:
            entry.positions = 0, 0
        chunks = sampler.select_sufficient_chunks(_pair_chunks(sampler, catalog), target_rates)
        rates = limit_rates(target_rates, chunks)
    sampler.sample_chunks(chunks, rates, groups.assign_groups, buffer)
    _set_ages(sampler, buffer, (entry.times for entry in catalog.chunks if entry.times))
    catalog.sources, catalog.rates = groups.sources, tuple(rates.tolist())
    for version, file_entry in zip(sampler.snapshot.files, catalog.files, strict=True):
        file_entry.is_indivisible |= version.path in sampler.table.indivisible_paths
        file_entry.end_state = sampler.table.end_states.get(version.path, file_entry.end_state)
    return Footer(
        list_extents(_apply_declared_counts(sampler, row_counts), buffer.shuffle_records(), groups.sources),
        sampler.snapshot.combine_digests([entry.digest for entry in catalog.files]),
        _list_exact_columns(schema, (entry.float32_names for entry in catalog.files)),
        (),
        file_sizes=sampler.snapshot.file_sizes,
        sections=buffer.write_sections(file, msgspec.msgpack.encode(catalog)),
        thinned_labels=tuple(label for label in (1, 0) if rates[1 - label] < 1),
    )


def _pair_chunks(sampler: TableSampler, catalog: Catalog) -> list[CountedChunk]:
    files = zip(sampler.snapshot.files, catalog.files, strict=True)
    chunks = (
        chunk for version, file in files for chunk in sampler.table.list_chunks(version.path, file.ends)
    )
    pairs = zip(chunks, catalog.chunks, strict=True)
    return [CountedChunk(chunk, entry, index) for index, (chunk, entry) in enumerate(pairs)]


def _compute_rates(schema: Schema, max_counts: tuple[int, int], row_counts: Vector) -> Vector:
    """Return the share of each class that a cache keeps. It keeps a whole table that fits."""
    limits = np.minimum(max_counts, np.divide(MAX_RECORD_BYTES, create_record_dtype(schema).itemsize))
    totals = row_counts.reshape(2, -1).sum(axis=1)
    return np.ones(2) if totals.sum() <= limits.sum() else np.minimum(limits / totals.clip(1), 1)


def _iterate_split(is_held_out: NDArray[np.bool_]) -> GroupAssigner:
    """Return the assigner for one pass over the table."""
    end = 0

    def assign_groups(batch: Batch) -> NDArray[np.bool_]:
        nonlocal end
        end += len(batch.columns)
        return is_held_out[end - len(batch.columns) : end]

    return assign_groups


def _set_ages(sampler: TableSampler, buffer: RecordBuffer, times: Iterable[TimeSummary]) -> None:
    if sampler.time_name:
        buffer.set_ages(require_newest_time(merge_summaries(times), sampler.snapshot.path, sampler.time_name))


def _list_exact_columns(schema: Schema, float32_names: Iterable[Iterable[str]]) -> tuple[bool, ...]:
    names = set(chain.from_iterable(float32_names))
    return tuple(name not in names for name in schema.numeric)


def _apply_declared_counts(sampler: TableSampler, row_counts: Vector) -> Vector:
    """Scale each class to the row count that the footer of a down-sampled table declares."""
    if (text := sampler.table.footer_metadata.get(ROW_COUNTS_KEY)) is None:
        return row_counts
    try:
        declared = msgspec.json.decode(text, type=tuple[_RowCount, _RowCount])
    except msgspec.DecodeError as error:
        raise InputError(
            f"{sampler.snapshot.path}: {ROW_COUNTS_KEY.decode()} must be [frauds, legitimate rows]: {error}"
        ) from error
    by_class = row_counts.reshape(2, -1)
    scaled: Vector = by_class * (declared / by_class.sum(axis=1).clip(1))[:, None]
    return scaled.ravel()
