"""Stratified sampling from one bank's tables."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property, lru_cache
from pathlib import Path
from typing import Self

import numpy as np
from numpy.typing import NDArray

from fallowmere.data.checking.disagreements import find_disagreements
from fallowmere.data.copies import find_excluded_records
from fallowmere.data.encoding.histograms import count_records
from fallowmere.data.encoding.null_codes import confirm_common_codes, list_bank_codes
from fallowmere.data.encoding.scaling import Scaling
from fallowmere.data.files.layout import TRAIN, VALIDATION
from fallowmere.data.indexing.cache import Counts, TableCache
from fallowmere.data.indexing.index import BankIndex, open_index
from fallowmere.data.indexing.row_cursor import RowCursor
from fallowmere.data.rows import AGE_FIELD, Records, Rows, Spelling, get_hashes
from fallowmere.data.schema import Schema

HISTOGRAM_ROW_COUNT = 50_000
# The rarest value that a comparison reports, a sentinel in 0.5% of the rows, occurs 50 times among these.
COMPARISON_ROW_COUNT = 10_000
_ALIAS_ROW_COUNT = 250_000


@dataclass(frozen=True, slots=True)
class Stratum:
    """The training rows with one label and one source.

    Attributes:
        source: The value of `Rows.source`.
        row_count: The rows in the table. It is an estimate until the index is complete.
        record_count: The distinct rows that sampling can return, at least 1.
    """

    label: int
    source: int
    row_count: int
    record_count: int


@dataclass(frozen=True)
class StratifiedRows:
    """Labelled rows on disk. The cost of reading them does not depend on how many there are.

    Attributes:
        cache: A fixed sample, which is the same in every round and run while the table is.
        pages: Further samples, which only `select_unused_rows` reads.
    """

    cache: TableCache
    schema: Schema
    scaling: Scaling
    pages: tuple[TableCache, ...] = ()
    cursor: RowCursor | None = None
    advances_cursor: bool = False

    @property
    def positive_count(self) -> int:
        """The number of rows that are labelled as fraud."""
        return self.cache.count_rows(1)

    @property
    def negative_count(self) -> int:
        """The number of rows that are labelled as legitimate."""
        return self.cache.count_rows(0)

    @cached_property
    def strata(self) -> tuple[Stratum, ...]:
        """The strata that can be sampled, positives first."""
        extents = [extent for extent in self.cache.extents if extent.record_count]
        hashes = [extent.source_hashes[self.scaling.spelling] for extent in extents]
        ranks = self.scaling.rank_sources(np.array(hashes, np.uint32)).tolist()
        return tuple(
            Stratum(extent.label, rank, extent.row_count, extent.record_count)
            for extent, rank in zip(extents, ranks, strict=True)
        )

    def select_unused_rows(self) -> Self:
        """Return a table whose `sample` methods advance `cursor`, if there is one."""
        return self._unused_rows

    @cached_property
    def _unused_rows(self) -> Self:
        return replace(self, advances_cursor=True)

    def sample(self, rng: np.random.Generator, positive_count: int, negative_count: int) -> Rows:
        """Return uniformly drawn positive rows, then negative rows.

        Rows repeat only if their class has too few. An empty class contributes no rows.
        """
        return self.transform_records(self.sample_class_records(rng, positive_count, negative_count))

    def sample_class_records(
        self, rng: np.random.Generator, positive_count: int, negative_count: int
    ) -> Records:
        """Return the records that `sample` transforms."""
        return self.cache.sample_classes(rng, positive_count, negative_count, self._sample_extents)

    def sample_strata(self, rng: np.random.Generator, counts: Counts) -> Rows:
        """Return `counts[i]` uniformly drawn rows of each of `strata`, in that order.

        Rows repeat only if their stratum has too few.
        """
        return self.transform_records(self.sample_stratum_records(rng, counts))

    def sample_stratum_records(self, rng: np.random.Generator, counts: Counts) -> Records:
        """Return the records that `sample_strata` transforms."""
        extent_counts = np.zeros(len(self.cache.extents), np.int64)
        extent_counts[np.flatnonzero([extent.record_count for extent in self.cache.extents])] = counts
        return self._sample_extents(rng, extent_counts)

    def _sample_extents(self, rng: np.random.Generator, counts: Counts) -> Records:
        if self.cursor is None or not self.advances_cursor:
            return self.cache.sample_extents(rng, counts)
        return self.cursor.draw_records(self.cache, self.pages, rng, counts)

    def get_age_days(self, records: Records) -> NDArray[np.float32]:
        """Return the days from the time of each of `records` to the newest time of the training table.

        The age is infinite for a validation row, for a null time, and if the schema declares no `time`.
        """
        return records[AGE_FIELD].copy() if self.schema.time else np.full(len(records), np.inf, np.float32)

    def transform_records(self, records: Records) -> Rows:
        """Return records of `cache` as a model reads them."""
        return self.scaling.transform_records(records, self.schema)

    def read(self, max_row_count: int) -> Rows:
        """Return a fixed sample of at most `max_row_count` rows in the true class ratio, positives first."""
        return self.transform_records(self.cache.read_records(max_row_count))


class BankData:
    """One bank's labelled rows. It holds neither rows nor file descriptors.

    Attributes:
        train: The rows with noisy labels and a source.
        trusted: The validation rows that training may use.
        held_out: The other validation rows, for the live quality estimate.
    """

    train: StratifiedRows

    def __init__(self, bank_directory: Path, schema: Schema, scaling: Scaling, cache_directory: Path) -> None:
        """Open the complete index in `cache_directory`, after building it if it is absent or stale."""
        self._attach_index(open_index(bank_directory, schema, cache_directory), scaling)

    @classmethod
    def from_index(cls, index: BankIndex, scaling: Scaling, cursor: RowCursor | None = None) -> Self:
        """Return the rows of an index that is already open, and may be provisional."""
        bank = cls.__new__(cls)
        bank._attach_index(index, scaling, cursor)
        return bank

    def set_pages(self, pages: Sequence[TableCache]) -> None:
        """Let `train` draw from these `pages` of the same index. All other rows stay the same."""
        self.train = replace(
            self.train, pages=tuple(_adapt_cache(page, self.train.scaling) for page in pages)
        )

    def _attach_index(self, index: BankIndex, scaling: Scaling, cursor: RowCursor | None = None) -> None:
        scaling = adapt_scaling(scaling, index)
        train, validation, *pages = (
            _adapt_cache(cache, scaling) for cache in (index.train, index.validation, *index.pages)
        )
        trusted, held_out = (validation.select_group(group, scaling.split_version) for group in (0, 1))
        excluded = find_excluded_records(train, trusted, held_out)
        train = replace(train, excluded_indices=excluded.train)
        self.train = StratifiedRows(train, index.schema, scaling, tuple(pages), cursor)
        self.trusted, self.held_out = (
            StratifiedRows(cache, index.schema, scaling)
            for cache in (replace(trusted, excluded_indices=excluded.trusted), held_out)
        )


def _adapt_cache(cache: TableCache, scaling: Scaling) -> TableCache:
    cache = cache.omit_masks() if scaling.spelling == Spelling.CURRENT else cache
    return cache.select_split(scaling.stopping_rows_by_identity is not None)


def adapt_scaling(scaling: Scaling, index: BankIndex) -> Scaling:
    """Return `scaling` with the null codes and the `Vocabulary.aliases` of this bank's training table."""
    if scaling.encoding_version is None:
        return scaling
    if scaling.is_upgraded and scaling.vocabulary is not None:
        hashes = _list_respelled_hashes(index.train, scaling.spelling)
        scaling = replace(scaling, vocabulary=scaling.vocabulary.add_aliases(*hashes))
    has_codes: NDArray[np.bool_ | np.integer] = _list_codes(index.train)
    if scaling.common_codes is not None:
        # The bank's own codes take precedence.
        has_codes = 3 * has_codes + _confirm_codes(index.train, tuple(scaling.common_codes.tolist()))
    return scaling.adopt_null_codes(has_codes, index.train.exact_columns)


@lru_cache(maxsize=4096)
def _confirm_codes(cache: TableCache, common_codes: tuple[float, ...]) -> NDArray[np.int64]:
    return confirm_common_codes(cache.read_records(HISTOGRAM_ROW_COUNT)["numeric"], common_codes)


@lru_cache(maxsize=4096)
def _list_codes(cache: TableCache) -> NDArray[np.bool_]:
    return list_bank_codes(cache.read_records(COMPARISON_ROW_COUNT)["numeric"])


@lru_cache(maxsize=64)
def _list_respelled_hashes(
    cache: TableCache, spelling: Spelling
) -> tuple[NDArray[np.uint32], NDArray[np.uint32]]:
    """Return the distinct category hashes in `spelling` that are not current, and the current ones."""
    records = cache.read_records(_ALIAS_ROW_COUNT)
    hashes, aliases = get_hashes(records, "categorical", spelling), records["categorical"]
    is_changed = hashes != aliases
    distinct_hashes, indices = np.unique(hashes[is_changed], return_index=True)
    return distinct_hashes, aliases[is_changed][indices]


def compute_index_histograms(index: BankIndex, spelling: Spelling = Spelling.CURRENT) -> NDArray[np.float32]:
    """Return the bank's term of the sum that `fit_scaling` takes. All values are in [0, 1]."""
    source_hashes = [extent.source_hashes[spelling] for extent in index.train.extents]
    records = index.train.read_records(HISTOGRAM_ROW_COUNT)
    return count_records(records, index.schema, source_hashes, index.train.exact_columns, spelling)


def compute_histograms(bank_directory: Path, schema: Schema, cache_directory: Path) -> NDArray[np.float32]:
    """Return `compute_index_histograms` of the complete index."""
    return compute_index_histograms(open_index(bank_directory, schema, cache_directory))


def find_column_disagreements(index: BankIndex, scaling: Scaling) -> list[str]:
    """Return a message for each column of the bank's tables that disagrees with the consortium's."""
    return [
        f"column {column!r} of the {name} table {description}"
        for name, cache in ((TRAIN, index.train), (VALIDATION, index.validation))
        for column, description in find_disagreements(
            cache.read_records(COMPARISON_ROW_COUNT), index.schema, scaling
        ).items()
    ]
