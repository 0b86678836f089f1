"""Draws a bank's training rows without replacement across rounds (journal/distinct-rows.md)."""

from collections.abc import Sequence

import numpy as np

from fallowmere.data.indexing.cache import Counts, Extent, TableCache
from fallowmere.data.indexing.pages import request_page
from fallowmere.data.rows import Records, concatenate_records

# The next page is requested when the unused records are fewer than this share of the cache's.
LOW_SHARE = 0.3

_Source = tuple[TableCache, Extent]


class RowCursor:
    """The unused records of each extent, for one run. It is never stored, so no restart can repeat a draw.

    Each pass over an extent starts at a random record, so every draw is a uniform sample, and two passes
    are divided into different batches.
    """

    def __init__(self) -> None:
        # By file and start of the extent: the next record, and the number of unused ones.
        self._states: dict[tuple[str, int], tuple[int, int]] = {}
        self._requests: set[tuple[str, int]] = set()

    def draw_records(
        self, cache: TableCache, pages: Sequence[TableCache], rng: np.random.Generator, counts: Counts
    ) -> Records:
        """Like `cache.sample_extents`, but prefer the unused records of `pages` and `cache`."""
        parts = [np.empty(0, cache.dtype)]
        for index in np.flatnonzero(counts).tolist():
            extent, count = cache.extents[index], int(counts[index])
            records = self._draw_unused(_list_sources(cache, pages, [extent]), rng, count)
            if records is None:
                records = cache.sample_extents(rng, count * (np.arange(len(counts)) == index))
            parts.append(records)
        for label in {cache.extents[index].label for index in np.flatnonzero(counts)}:
            self._request_rows(cache, pages, label)
        return concatenate_records(parts)

    def _draw_unused(
        self, sources: Sequence[_Source], rng: np.random.Generator, count: int
    ) -> Records | None:
        sources = [source for source in sources if source[1].record_count >= count]
        if not any(self._count_unused(source) >= count for source in sources):
            for source in sources:
                self._states.pop(_identify_source(source), None)
        for source in sources:
            if (unused_count := self._count_unused(source)) >= count:
                (cache, extent), key = source, _identify_source(source)
                first = (
                    self._states[key][0] if key in self._states else int(rng.integers(extent.record_count))
                )
                self._states[key] = (first + count) % extent.record_count, unused_count - count
                try:
                    return cache.read_windows(extent.list_windows(first, count))
                except FileNotFoundError:  # Newer pages have replaced this one.
                    continue
        return None

    def _count_unused(self, source: _Source) -> int:
        return self._states.get(_identify_source(source), (0, source[1].record_count))[1]

    def _request_rows(self, cache: TableCache, pages: Sequence[TableCache], label: int) -> None:
        """Every fraud label is worth using, but the older legitimate rows may be yesterday's."""
        extents = [extent for extent in cache.extents if extent.label == label]
        sources = _list_sources(cache, pages, extents)
        newest_path = sources[0][0].path
        unused_count = sum(
            self._count_unused(source) for source in sources if label or source[0].path == newest_path
        )
        key = newest_path.name, label
        if unused_count < LOW_SHARE * cache.count_records(label).sum() and key not in self._requests:
            self._requests.add(key)
            request_page(cache, label)


def _list_sources(cache: TableCache, pages: Sequence[TableCache], extents: Sequence[Extent]) -> list[_Source]:
    """Return where the strata `extents` of `cache` have records, the newest page first."""
    strata = {(extent.label, extent.group) for extent in extents}
    return [
        (source, extent)
        for source in (*pages, cache)
        for extent in source.extents
        if extent.record_count and (extent.label, extent.group) in strata
    ]


def _identify_source(source: _Source) -> tuple[str, int]:
    return source[0].path.name, source[1].start
