"""Reuses the counts and the records of the chunks that a table shares with its previous version."""

from collections import defaultdict, deque

import numpy as np
from msgspec.structs import replace

from fallowmere.data.files.snapshot import FileVersion
from fallowmere.data.indexing.cache import TableCache
from fallowmere.data.indexing.catalog import Catalog, ChunkEntry, FileEntry, read_catalog
from fallowmere.data.indexing.record_buffer import BLOCK_BYTES, RecordBuffer, create_origin_dtype
from fallowmere.data.indexing.strata import Vector
from fallowmere.data.indexing.table_sampler import CountedChunk, TableSampler, count_strata
from fallowmere.data.rows import HASH_BUCKET_COUNT

# An update cannot raise the rate of a class. Below this share of the target, the table is sampled anew.
MIN_RATE_SHARE = 0.7
# The same happens if the kept records of a class are off by this share of its records, beyond chance.
MAX_RECORD_ERROR = 0.1


class TableUpdate:
    """The difference between a table and the version that the cache `previous` has. Changed files are hashed.

    Attributes:
        catalog: That of the table. The entries of `new_chunks` are still empty.
        has_appended_rows: Whether one of `new_chunks` is the end of a CSV file.
    """

    def __init__(self, sampler: TableSampler, previous: TableCache | None, can_append: bool = False) -> None:
        """With `can_append`, the rows that were appended to a CSV file are a chunk of their own."""
        self._sampler, self._previous = sampler, previous
        earlier = read_catalog(previous) if previous else Catalog([], {})
        if not earlier.files:
            sampler.table.list_all_chunks()
        self._files = {file.version: file for file in earlier.files}
        self._appendable_files = {file.name: file for file in earlier.files if file.end_state and can_append}
        self.has_appended_rows = False
        self._indivisible_digests = {file.digest for file in earlier.files if file.is_indivisible}
        # Two files may be copies of each other.
        self._indices = defaultdict[tuple[str, str], deque[int]](deque)
        self._entries = entries = earlier.chunks
        files = (file for file in earlier.files for _ in file.chunks)
        for index, (file, entry) in enumerate(zip(files, entries, strict=True)):
            self._indices[entry.key, file.digest if file.is_indivisible else ""].append(index)
        self._new_indices = np.full(len(entries), -1)
        self._chunk_count = 0
        self.new_chunks: list[CountedChunk] = []
        self.catalog = Catalog(list(map(self._match_file, sampler.snapshot.files)), earlier.sources)
        if self.has_kept_chunks:
            self.catalog.rates = earlier.rates

    @property
    def has_kept_chunks(self) -> bool:
        """Whether the two versions share a chunk."""
        return bool((self._new_indices >= 0).any())

    def add_kept_records(self, buffer: RecordBuffer, rates: Vector, target_rates: Vector) -> bool:
        """Add the previous records of the shared chunks at `rates`, or return False if they are too few."""
        cache, schema = self._previous, self._sampler.schema
        assert cache is not None
        assert cache.sections.origins is not None
        counts = [extent.record_count for extent in cache.extents]
        extent_strata = [(1 - extent.label) * HASH_BUCKET_COUNT + extent.group for extent in cache.extents]
        strata = np.repeat(np.array(extent_strata, np.uint16), counts)
        origins = cache.read_section(cache.sections.origins, create_origin_dtype(schema), [(0, len(strata))])
        classes, indices = strata // HASH_BUCKET_COUNT, self._new_indices[origins["chunk"]]
        # Each chunk's interval of positions shrinks, so that pages get the rows that are dropped.
        ends = np.array([entry.positions for entry in self._entries]) * (rates / self.catalog.rates)
        is_kept = (indices >= 0) & (origins["position"] < ends[origins["chunk"], classes])
        if not self._is_sufficient(np.bincount(classes[is_kept], minlength=2), rates, target_rates):
            return False
        for entry, positions in zip(self._entries, ends.tolist(), strict=True):
            entry.positions = tuple(positions)
        origins["chunk"], cache = indices, cache.omit_masks() if cache.sections.masks is None else cache
        step = max(BLOCK_BYTES // cache.dtype.itemsize, 1)
        for start in range(0, len(strata), step):
            kept = np.flatnonzero(is_kept[start : start + step])
            records = cache.read_windows([(start, min(step, len(strata) - start))])
            buffer.add_records(records.take(kept), strata[start + kept], origins.take(start + kept))
        buffer.keep_stopping_rows()
        return True

    def _is_sufficient(self, record_counts: np.ndarray, rates: Vector, target_rates: Vector) -> bool:
        """The previous cache may have read only a few chunks, so a removal can take many of its records."""
        kept = [self._entries[index] for index in np.flatnonzero(self._new_indices >= 0)]
        expected, totals = (
            rates * count_strata(entries).reshape(2, -1).sum(axis=1)
            for entries in (kept, self.catalog.chunks)
        )
        is_close = np.abs(record_counts - expected) <= MAX_RECORD_ERROR * totals + 5 * np.sqrt(expected)
        return bool((is_close & (rates >= MIN_RATE_SHARE * target_rates)).all())

    def _match_file(self, version: FileVersion) -> FileEntry:
        snapshot, table, path = self._sampler.snapshot, self._sampler.table, version.path
        name = ascii(str(path.relative_to(snapshot.path)))
        key = snapshot.hash_context(path, name, *version[1:])
        # The metadata of a table that is one file is always needed.
        if (known := self._files.get(key)) and path != snapshot.path:
            file, keys = replace(known, chunks=[]), [entry.key for entry in known.chunks]
            earlier_digest = known.digest
        else:
            file, keys, earlier_digest = self._hash_file(version, key, name)
        for position, chunk_key in enumerate(keys):
            if indices := self._indices[chunk_key, earlier_digest] or self._indices[chunk_key, ""]:
                self._new_indices[index := indices.popleft()] = self._chunk_count
                file.chunks.append(self._entries[index])
            else:
                file.chunks.append(ChunkEntry(chunk_key))
                chunk = table.list_chunks(path, file.ends)[position]
                self.new_chunks.append(CountedChunk(chunk, file.chunks[-1], self._chunk_count))
            self._chunk_count += 1
        return file

    def _hash_file(self, version: FileVersion, key: str, name: str) -> tuple[FileEntry, list[str], str]:
        """Return an entry without chunks, their keys, and the digest of the file that had them earlier."""
        table, path = self._sampler.table, version.path
        is_text = any(chunk.row_group is None for chunk in table.list_chunks(path))
        if is_text and (earlier := self._appendable_files.get(name)) and version.size > earlier.ends[-1]:
            digest, keys = table.hash_chunks(version, ends := [*earlier.ends, version.size])
            if earlier.end_state and keys[:-1] == [entry.key for entry in earlier.chunks]:
                table.start_states[path, range(*ends[-2:])] = earlier.end_state
                self.has_appended_rows = True
                return FileEntry(key, digest, [], [], True, name, ends), keys, earlier.digest
        digest, keys = table.hash_chunks(version)
        is_indivisible, ends = digest in self._indivisible_digests, [version.size] * is_text
        return FileEntry(key, digest, table.float32_names[path], [], is_indivisible, name, ends), keys, digest
