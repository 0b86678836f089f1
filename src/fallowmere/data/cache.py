"""The cache file: a table's records, split into strata and shuffled once (journal/row-sampling.md).

Consecutive records of a shuffled stratum are a uniform sample of it, so drawing a batch is one read per
stratum, whatever the size of the table. A file is the records, a JSON footer, and a trailer: the footer's
size, the digest of the footer, and the digest of the records and the footer.
"""

import logging
import os
import struct
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import lru_cache
from pathlib import Path
from typing import BinaryIO

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from fallowmere.data.rows import Records, create_record_dtype
from fallowmere.data.schema import Schema
from fallowmere.data.snapshot import FileSizes
from fallowmere.errors import FallowmereError
from fallowmere.events import log_event
from fallowmere.hashing import DIGEST_LENGTH, compute_digest

CACHE_FORMAT_VERSION = 5
_TRAILER = struct.Struct(f"<Q{DIGEST_LENGTH}s{DIGEST_LENGTH}s")
_BLOCK_BYTES = 1 << 20

Counts = Sequence[int] | NDArray[np.integer]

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


class Footer(msgspec.Struct, frozen=True):
    """The extents, positives first, and the digest of the table, which a provisional cache lacks.

    Attributes:
        exact_columns: Whether each numeric column has a type that tells 99,999,999 from 100,000,000.
        split_extents: In a validation table, the extents under each version of the held-out split.
        id_column: In a validation table, the column that splits rows with equal features. It is empty if
            their order does, and None if no rows had to be split so far.
        file_sizes: Those of the `TableSnapshot`.
    """

    extents: tuple[Extent, ...]
    table_digest: str | None
    exact_columns: tuple[bool, ...]
    split_extents: tuple[tuple[Extent, ...], ...]
    id_column: str | None = None
    file_sizes: FileSizes = ()


@dataclass(frozen=True, slots=True)
class TableCache:
    """Extents of a cache file. All rows of a class had the same probability of becoming a record.

    No descriptor or mapping is kept: one process may hold thousands of these objects.
    """

    path: Path
    dtype: np.dtype[np.void]
    extents: tuple[Extent, ...]
    table_digest: str | None
    exact_columns: tuple[bool, ...]
    split_extents: tuple[tuple[Extent, ...], ...]
    id_column: str | None
    file_sizes: FileSizes = field(compare=False)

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

    def sample_extents(self, rng: np.random.Generator, counts: Counts) -> Records:
        """Return `counts[i]` consecutive records of each extent i, from a random start, wrapping around."""
        size = self.dtype.itemsize
        data = np.empty(int(sum(counts)) * size, np.uint8)
        end = 0
        with self.path.open("rb", buffering=0) as file:
            for extent, count in zip(self.extents, map(int, counts), strict=True):
                if count == 0:
                    continue
                target, end = data[end : end + count * size], end + count * size
                first = int(rng.random() * extent.record_count)
                distinct = target[: extent.record_count * size]
                tail_size = (extent.record_count - first) * size
                for part, index in ((distinct[:tail_size], first), (distinct[tail_size:], 0)):
                    if os.preadv(file.fileno(), [part.data], (extent.start + index) * size) != len(part):
                        raise FallowmereError(f"cache file {self.path} is truncated")
                if count > extent.record_count:
                    target[:] = np.tile(distinct, -(-count // extent.record_count))[: len(target)]
        return data.view(self.dtype)

    def sample_classes(self, rng: np.random.Generator, positive_count: int, negative_count: int) -> Records:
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
        return self.sample_extents(rng, counts).take(np.concatenate(orders))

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
    return TableCache(path, create_record_dtype(schema), **msgspec.structs.asdict(footer))


def is_intact(path: Path) -> bool:
    """Return whether the cache in `path` has its digests. It is read again only after a write to it."""
    try:
        status = path.stat()
        return _verify_file(path, status.st_ino, status.st_size, status.st_ctime_ns)
    except FileNotFoundError:
        return False


def forget_verified_caches() -> None:
    """Make `is_intact` read each file again, since a failing disk changes no metadata."""
    _verify_file.cache_clear()


@lru_cache(maxsize=1 << 14)
def _verify_file(path: Path, *_version: int) -> bool:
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
