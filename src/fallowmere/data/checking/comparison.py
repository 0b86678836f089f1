"""Compares samples of several banks' training tables with each other, for `check-data`."""

from collections.abc import Iterator, Sequence
from dataclasses import replace

import numpy as np

from fallowmere.data.checking.disagreements import MIN_ROW_COUNT
from fallowmere.data.encoding.group_ranks import GROUP_SLOT_COUNT
from fallowmere.data.encoding.histograms import count_records, count_values, get_histogram_size
from fallowmere.data.encoding.scaling import ColumnProfile, Scaling
from fallowmere.data.encoding.scaling_fit import compute_magnitude, fit_scaling
from fallowmere.data.rows import Records, get_hashes
from fallowmere.data.schema import Schema

# A column has common codes if they cover this share of the median bank's rows.
_MIN_TYPICAL_COVERAGE = 0.8
_MIN_COVERAGE = 0.05


def fit_reference(samples: Sequence[Records], schema: Schema) -> Scaling:
    """Return the scaling that round 1 would fit to `samples`, with the magnitudes of the median bank."""
    total = sum((count_records(records, schema) for records in samples), np.zeros(get_histogram_size(schema)))
    scaling = fit_scaling(total)
    profiles = np.array(scaling.profiles).reshape(-1, len(ColumnProfile._fields))
    for index, profile in enumerate(profiles):
        columns = (count_values(records["numeric"][:, index]) for records in samples)
        magnitudes = [
            compute_magnitude(values[~is_sentinel], counts[~is_sentinel].astype(np.float64))
            for values, counts, is_sentinel in columns
        ]
        profile[0] = np.quantile(list(filter(None, magnitudes)) or [0], 0.5, method="lower")
    return replace(scaling, profiles=profiles.ravel())


def find_merged_groups(
    samples: Sequence[Records], schema: Schema, scaling: Scaling
) -> Iterator[tuple[int, str, str]]:
    """Yield as `find_foreign_codes` does, for a segment or a source that has the rank of another one."""
    spelling = scaling.spelling
    segments = [get_hashes(records, "categorical", spelling)[:, schema.segment_index] for records in samples]
    sources = [get_hashes(records, "source", spelling) for records in samples]
    for name, columns, rank_hashes in (
        (schema.segment, segments, scaling.rank_segments),
        (schema.source, sources, scaling.rank_sources),
    ):
        hashes = np.unique(np.concatenate([np.empty(0, np.uint32), *columns]))
        ranks = rank_hashes(hashes)
        merged = hashes[np.bincount(ranks)[ranks] > 1]
        # With more values than slots, some share parameters anyway.
        for index, column in enumerate(columns if len(hashes) <= GROUP_SLOT_COUNT else ()):
            if np.isin(merged, column).any():
                yield index, name, "has a value whose hash gives it the parameters of another; rename one"


def find_foreign_codes(samples: Sequence[Records], schema: Schema) -> Iterator[tuple[int, str, str]]:
    """Yield the index of each sample whose codes most banks do not use, the column, and a description."""
    indices = [index for index, records in enumerate(samples) if len(records) >= MIN_ROW_COUNT]
    if len(indices) < 2:
        return
    matrices = [
        np.column_stack([samples[index]["categorical"], samples[index]["source"]]) for index in indices
    ]
    for column_index, name in enumerate((*schema.categorical, schema.source)):
        columns = [matrix[:, column_index] for matrix in matrices]
        hashes, bank_counts = np.unique(np.concatenate(list(map(np.unique, columns))), return_counts=True)
        common_hashes = hashes[bank_counts > len(columns) / 2]
        coverages = [float(np.isin(column, common_hashes).mean()) for column in columns]
        if np.median(coverages) < _MIN_TYPICAL_COVERAGE:
            continue
        for index, coverage in zip(indices, coverages, strict=True):
            if coverage < _MIN_COVERAGE:
                yield index, name, f"{1 - coverage:.0%} of the rows have a code that most banks do not use"
