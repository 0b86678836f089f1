"""The cache file: a table's records, split into strata and shuffled once (journal/row-sampling.md).

Consecutive records of a shuffled stratum are a uniform sample of it, so drawing a batch is one read per
stratum, whatever the size of the table. A file is the records without their masks, the optional `Sections`, a
JSON footer, and a trailer: the footer's size, the digest of the footer, and that of all before the trailer.
"""

import logging
import os
import struct
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import lru_cache
from pathlib import Path
from typing import BinaryIO

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from fallowmere.data.files.snapshot import FileSizes
from fallowmere.data.row_keys import EXCLUDED_BIT, decode_stopping_flags
from fallowmere.data.rows import Records, create_record_dtype, view_words
from fallowmere.data.schema import Schema
from fallowmere.errors import FallowmereError
from fallowmere.events import log_event
from fallowmere.hashing import DIGEST_LENGTH, compute_digest

CACHE_FORMAT_VERSION = 6
_TRAILER = struct.Struct(f"<Q{DIGEST_LENGTH}s{DIGEST_LENGTH}s")
_BLOCK_BYTES = 1 << 20

Counts = Sequence[int] | NDArray[np.integer]
ExtentSampler = Callable[[np.random.Generator, Counts], Records]
# The index of a record in the file, and a number of records.
Window = tuple[int, int]

_logger = logging.getLogger(__name__)


class Extent(msgspec.Struct, frozen=True):
    """The shuffled records of one stratum, which stand for `row_count` rows of the table.

    Attributes:
        group: An index of the source in a training table. In a validation table, 1 for held-out rows.
        start: The index of the first record in the file.
        source_hashes: The hash of the source of a training table's stratum, in each `Spelling`.
    """

    label: int
    group: int
    start: int
    record_count: int
    row_count: int
    source_hashes: tuple[int, ...]

    def list_windows(self, first: int, count: int) -> list[Window]:
        """Return `count` of at most all records, from the extent's record `first` on, wrapping around."""
        tail_count = min(count, self.record_count - first)
        return [
            (self.start + first, tail_count),
            *([(self.start, count - tail_count)] * (tail_count < count)),
        ]


class Sections(msgspec.Struct, frozen=True):
    """The offsets of what follows the records.

    Attributes:
        masks: The mask fields of each record. None if they are all 0.
        origins: The chunk, position and time of each record, in the complete cache of a training table.
        catalog: The start and the size of the table's `Catalog`, in such a cache.
    """

    masks: int | None = None
    origins: int | None = None
    catalog: tuple[int, int] | None = None


class Footer(msgspec.Struct, frozen=True):
    """The extents, positives first, and the digest of the table, which a provisional cache lacks.

    Attributes:
        exact_columns: Whether each numeric column has a type that tells 99,999,999 from 100,000,000.
        split_extents: In a validation table, the extents under each version of the held-out split.
        id_column: In a validation table, the column that splits rows with equal features. It is empty if
            their order does, and None if no rows had to be split so far.
        file_sizes: Those of the `TableSnapshot`.
        thinned_labels: In the complete cache of a training table, the labels of which pages have more rows.
    """

    extents: tuple[Extent, ...]
    table_digest: str | None
    exact_columns: tuple[bool, ...]
    split_extents: tuple[tuple[Extent, ...], ...]
    id_column: str | None = None
    file_sizes: FileSizes = ()
    sections: Sections = Sections()
    thinned_labels: tuple[int, ...] = ()


@dataclass(frozen=True, slots=True)
class TableCache:
    """Extents of a cache file. All rows of a class had the same probability of becoming a record.

    No descriptor or mapping is kept: one process may hold thousands of these objects.

    Attributes:
        dtype: That of the records that are returned.
        stored_dtype: The same without masks.
        is_split_by_identity: See `select_split`. With None, `is_stopping_row` has the flags of both splits.
        excluded_indices: The ascending indices of the records whose `is_stopping_row` gets EXCLUDED_BIT.
    """

    path: Path
    dtype: np.dtype[np.void]
    stored_dtype: np.dtype[np.void]
    extents: tuple[Extent, ...]
    table_digest: str | None
    exact_columns: tuple[bool, ...]
    split_extents: tuple[tuple[Extent, ...], ...]
    id_column: str | None
    file_sizes: FileSizes = field(compare=False)
    sections: Sections
    thinned_labels: tuple[int, ...]
    is_split_by_identity: bool | None = None
    excluded_indices: NDArray[np.intp] | None = field(default=None, compare=False)

    @property
    def is_complete(self) -> bool:
        """Whether the row counts are exact, rather than estimated from a part of the table."""
        return self.table_digest is not None

    def count_rows(self, label: int) -> int:
        """Return the number of the table's rows that have `label`."""
        return sum(extent.row_count for extent in self.extents if extent.label == label)

    def count_records(self, label: int) -> NDArray[np.int64]:
        """Return the number of records with `label` in each extent."""
        return np.array([extent.record_count * (extent.label == label) for extent in self.extents], np.int64)

    def select_group(self, group: int, split_version: int) -> "TableCache":
        """Return the extents of `group` in a validation table, for a model that has `split_version`."""
        extents = self.split_extents[split_version - 1]
        return replace(self, extents=tuple(extent for extent in extents if extent.group == group))

    def select_split(self, is_by_identity: bool) -> "TableCache":
        """Return a cache whose records have an `is_stopping_row` of 0 or 1, by id and time or by values."""
        return replace(self, is_split_by_identity=is_by_identity)

    def omit_masks(self) -> "TableCache":
        """Return a cache whose records have only the current `Spelling`, and about half the size."""
        return replace(self, dtype=self.stored_dtype)

    def read_windows(self, windows: Sequence[Window]) -> Records:
        """Return the records of `windows`, one after another."""
        records = self.read_section(0, self.stored_dtype, windows)
        if self.is_split_by_identity is not None:
            records["is_stopping_row"] = decode_stopping_flags(
                records["is_stopping_row"], self.is_split_by_identity
            )
        if self.excluded_indices is not None and len(self.excluded_indices) and len(records):
            indices = np.concatenate([np.arange(first, first + count) for first, count in windows])
            records["is_stopping_row"][np.isin(indices, self.excluded_indices)] |= EXCLUDED_BIT
        if self.dtype == self.stored_dtype:
            return records
        result, width = np.zeros(len(records), self.dtype), records.itemsize // 4
        view_words(result)[:, :width] = view_words(records)
        if self.sections.masks is not None:
            mask_dtype = np.dtype(f"V{result.itemsize - records.itemsize}")
            masks = self.read_section(self.sections.masks, mask_dtype, windows)
            view_words(result)[:, width:] = view_words(masks)
        return result

    def read_section(self, offset: int, dtype: np.dtype[np.void], windows: Sequence[Window]) -> Records:
        """Return `windows` of the array of `dtype` that starts at `offset` of the file."""
        size, end = dtype.itemsize, 0
        data = np.empty(sum(count for _, count in windows) * size, np.uint8)
        with self.path.open("rb", buffering=0) as file:
            for first, count in windows:
                target, end = data[end : end + count * size], end + count * size
                if os.preadv(file.fileno(), [target.data], offset + first * size) != len(target):
                    raise FallowmereError(f"cache file {self.path} is truncated")
        return data.view(dtype)

    def sample_extents(self, rng: np.random.Generator, counts: Counts) -> Records:
        """Return `counts[i]` consecutive records of each extent i, from a random start, wrapping around."""
        windows, indices, end = [], [], 0
        for extent, count in zip(self.extents, map(int, counts), strict=True):
            if count:
                distinct_count = min(count, extent.record_count)
                windows += extent.list_windows(int(rng.random() * extent.record_count), distinct_count)
                indices.append((end, count, distinct_count))
                end += distinct_count
        records = self.read_windows(windows)
        if end == sum(counts):
            return records
        return records.take(np.concatenate([first + np.arange(count) % n for first, count, n in indices]))

    def sample_classes(
        self,
        rng: np.random.Generator,
        positive_count: int,
        negative_count: int,
        sample_extents: ExtentSampler | None = None,
    ) -> Records:
        """Return uniformly drawn positive records, then negative ones, each class in random order."""
        counts = np.zeros(len(self.extents), np.int64)
        orders = [np.empty(0, np.int64)]
        for label, count in ((1, positive_count), (0, negative_count)):
            if (record_counts := self.count_records(label)).any():
                orders.append(counts.sum() + rng.permutation(count))
                repeat_count, remainder = divmod(count, int(record_counts.sum()))
                counts += repeat_count * record_counts + rng.multivariate_hypergeometric(
                    record_counts, remainder
                )
        return (sample_extents or self.sample_extents)(rng, counts).take(np.concatenate(orders))

    def read_records(self, max_row_count: int) -> Records:
        """Return a fixed sample of up to `max_row_count` records in the true class ratio, positives first."""
        row_counts = {label: self.count_rows(label) for label in (1, 0)}
        share = min(
            [
                max_row_count / max(sum(row_counts.values()), 1),
                *(
                    int(self.count_records(label).sum()) / count
                    for label, count in row_counts.items()
                    if count
                ),
            ]
        )
        positive_count = round(row_counts[1] * share)
        negative_count = min(round(row_counts[0] * share), max_row_count - positive_count)
        return self.sample_classes(np.random.default_rng(0), positive_count, negative_count)


def append_footer(file: BinaryIO, footer: Footer) -> None:
    """Complete `file`, whose position is the end of its records."""
    file.write(encoded := msgspec.json.encode(footer))
    digest = _hash_prefix(file, file.tell())
    file.write(_TRAILER.pack(len(encoded), compute_digest(encoded).encode(), digest))


def read_footer(path: Path) -> Footer | None:
    """Return the footer of the cache in `path` if it is intact, even if the records are not."""
    try:
        with path.open("rb") as file:
            end = file.seek(-_TRAILER.size, os.SEEK_END)
            size, digest, _ = _TRAILER.unpack(file.read())
            file.seek(max(end - size, -1))
            encoded = file.read(size)
    except OSError:
        return None
    return msgspec.json.decode(encoded, type=Footer) if compute_digest(encoded).encode() == digest else None


def load_cache(path: Path, schema: Schema) -> TableCache | None:
    """Return the cache in `path`, or None if the file is absent or damaged."""
    if not is_intact(path) or (footer := read_footer(path)) is None:
        return None
    dtypes = create_record_dtype(schema), create_record_dtype(schema, has_masks=False)
    return TableCache(path, *dtypes, **msgspec.structs.asdict(footer))


def is_intact(path: Path) -> bool:
    """Return whether the cache in `path` has its digests. It is read again only after a write to it."""
    try:
        status = path.stat()
        return _verify_file(path, status.st_ino, status.st_size, status.st_ctime_ns)
    except FileNotFoundError:
        return False


def clear_verified_caches() -> None:
    """Make `is_intact` read each file again, since a failing disk changes no metadata."""
    _verify_file.cache_clear()


@lru_cache(maxsize=1 << 14)
def _verify_file(path: Path, *_version: int) -> bool:
    return verify_digests(path)


def verify_digests(path: Path) -> bool:
    """Like `is_intact`, but always read the file, which must exist."""
    with path.open("rb") as file, suppress(OSError):
        end = file.seek(-_TRAILER.size, os.SEEK_END)
        *_, digest = _TRAILER.unpack(file.read())
        if _hash_prefix(file, end) == digest and read_footer(path):
            return True
    log_event("cache_damaged", name=path.name)
    _logger.warning("%r is damaged, and is built again from its table", str(path))
    return False


def _hash_prefix(file: BinaryIO, size: int) -> bytes:
    hasher = blake3()
    for offset in range(file.seek(0), size, _BLOCK_BYTES):
        hasher.update(file.read(min(_BLOCK_BYTES, size - offset)))
    return hasher.hexdigest().encode()
