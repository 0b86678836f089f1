"""The strata of a table: its rows by label, and by source or held-out split."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from fallowmere.data.formats.columns import convert_labels, hash_spellings
from fallowmere.data.formats.tables import Batch
from fallowmere.data.indexing.cache import Extent
from fallowmere.data.rows import HASH_BUCKET_COUNT, SOURCE_HASH_SEED, Spelling
from fallowmere.data.schema import Schema

# A stratum's index is its class (0 for positives) times HASH_BUCKET_COUNT, plus its group.
STRATUM_COUNT = 2 * HASH_BUCKET_COUNT
Strata = NDArray[np.uint16]
Vector = NDArray[np.float64]


class SourceGroups:
    """Numbers the sources of a training table. They share a group only beyond HASH_BUCKET_COUNT of them.

    Attributes:
        sources: The hashes of each group's first source, in each `Spelling`.
    """

    def __init__(self, schema: Schema, sources: Mapping[int, tuple[int, ...]]) -> None:
        self._schema, self.sources = schema, dict(sources)
        self._groups = {_identify_source(hashes): group for group, hashes in sources.items()}

    def assign_groups(self, batch: Batch) -> Strata:
        """Return the group of each row."""
        hashes, indices = hash_spellings(batch, self._schema.source, SOURCE_HASH_SEED)
        sources = list(map(tuple, hashes.T.tolist()))
        if any(_identify_source(source) not in self._groups for source in sources):
            # The order of the rows decides a collision, and an unused entry of a dictionary gets no group.
            first_rows = np.full(len(sources), len(indices))
            first_rows[indices[::-1]] = np.arange(len(indices))[::-1]
            for index in np.sort(first_rows[first_rows < len(indices)]):
                self._add_source(sources[indices[index]])
        groups = [self._groups.get(key, key[0] % HASH_BUCKET_COUNT) for key in map(_identify_source, sources)]
        row_groups: Strata = np.array(groups, np.uint16).take(indices)
        return row_groups

    def _add_source(self, hashes: tuple[int, ...]) -> None:
        if (key := _identify_source(hashes)) not in self._groups and len(self._groups) < HASH_BUCKET_COUNT:
            group = key[0] % HASH_BUCKET_COUNT
            while group in self.sources:
                group = (group + 1) % HASH_BUCKET_COUNT
            self._groups[key], self.sources[group] = group, hashes


def _identify_source(hashes: tuple[int, ...]) -> tuple[int, int]:
    return hashes[Spelling.UNIFIED], hashes[Spelling.FORMATTED]


def find_negative_rows(batch: Batch, schema: Schema) -> NDArray[np.bool_]:
    """Return the class of each row."""
    is_negative: NDArray[np.bool_] = convert_labels(batch, schema.label) == 0
    return is_negative


def combine_strata(is_negative: NDArray[np.bool_], groups: NDArray[np.uint16 | np.bool_]) -> Strata:
    """Return the stratum of each row."""
    strata: Strata = is_negative * np.uint16(HASH_BUCKET_COUNT) + groups
    return strata


def list_extents(
    row_counts: Vector,
    record_counts: NDArray[np.int64],
    sources: Mapping[int, tuple[int, ...]],
    start: int = 0,
) -> tuple[Extent, ...]:
    """Return the extents of the strata that have rows, whose first record has the index `start`."""
    starts = start + np.cumsum(record_counts) - record_counts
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
