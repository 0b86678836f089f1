"""Turns an algorithm's declarations, and what earlier rounds measured, into the segments of an upload."""

from collections.abc import Mapping
from typing import NamedTuple

from msgspec.structs import replace

from fallowmere.bilevel.algorithm import STATISTICS
from fallowmere.bilevel.problem import ENCODER
from fallowmere.bilevel.segments import Dense, SparseRows
from fallowmere.codec.layout import (
    BLOCK_SIZE,
    MAX_QUANTIZED_BITS,
    UNCOMPRESSED_BITS,
    Segment,
    UploadLayout,
    choose_bits,
)
from fallowmere.codec.norm_limits import INITIAL_LIMIT, assess_segment
from fallowmere.codec.row_capacities import choose_encoding, estimate_row_count
from fallowmere.masking.masked_sum import UploadSum

Declarations = Mapping[str, int | Dense | SparseRows]


class UploadLimits(NamedTuple):
    """What earlier rounds measured, by segment, and a bank's upload budget when the run started."""

    norm_limits: dict[str, float]
    row_counts: dict[str, int]
    budget_bytes: int


class UploadBits(NamedTuple):
    """The settings `upload_bits` and `small_upload_bits`."""

    large: int
    small: int


class SumAssessment(NamedTuple):
    """The limits of the next round, and whether the sum may be applied."""

    limits: UploadLimits
    is_usable: bool
    clipped_count: int


def create_segment(name: str, entry: Dense | SparseRows, default_bits: int, limit: float | None) -> Segment:
    """Return the segment that `entry` declares. Without a norm `limit`, it is calibrating."""
    bits = entry.bits or default_bits
    segment = Segment(name, entry.size, bits, float(limit or INITIAL_LIMIT), is_calibrating=limit is None)
    if isinstance(entry, Dense):
        return segment
    return replace(
        segment, row_capacity=max(min(entry.capacity, entry.row_count), 1), table_width=entry.width
    )


def create_segments(
    declarations: Declarations, limits: UploadLimits, bits: UploadBits
) -> tuple[Segment, ...]:
    """Return the segments of the uploads that `declarations` describe.

    Declared precisions of large dense segments are lowered until three uploads fit the budget.
    """
    sizes = {name: entry if isinstance(entry, int) else entry.size for name, entry in declarations.items()}
    widths = choose_bits(sizes, bits.large, bits.small) | {STATISTICS: UNCOMPRESSED_BITS}
    segments = []
    for name, entry in declarations.items():
        limit = _get_declared_limit(entry) or limits.norm_limits.get(name)
        segment = create_segment(name, Dense(entry) if isinstance(entry, int) else entry, widths[name], limit)
        if isinstance(entry, int) and (name in limits.row_counts or not name.endswith(ENCODER)):
            segment = choose_encoding(segment, limits.row_counts.get(name), bits.large)
        segments.append(segment)
    reducible_names = {
        name
        for name, entry in declarations.items()
        if isinstance(entry, Dense) and entry.bits and entry.size > BLOCK_SIZE
    }
    for max_bits in range(MAX_QUANTIZED_BITS, 0, -1):
        if 3 * UploadLayout(tuple(segments), 0).payload_size <= limits.budget_bytes:
            break
        segments = [
            replace(segment, bits=min(segment.bits, max_bits)) if segment.name in reducible_names else segment
            for segment in segments
        ]
    return tuple(segments)


def assess_sum(declarations: Declarations, limits: UploadLimits, total: UploadSum) -> SumAssessment:
    """Judge `total` by the norms that its banks reported. A declared limit never makes it unusable."""
    norm_limits, row_counts = dict(limits.norm_limits), dict(limits.row_counts)
    norm_histograms, row_histograms = total.get_norm_histograms(), total.get_row_histograms()
    is_usable, clipped_count = True, 0
    for segment in total.layout.segments:
        assessment = assess_segment(segment, norm_histograms[segment.name])
        clipped_count = max(clipped_count, assessment.clipped_count)
        if assessment.norm_limit is not None and _get_declared_limit(declarations[segment.name]) is None:
            norm_limits[segment.name] = assessment.norm_limit
            is_usable &= assessment.is_usable
        is_measured = isinstance(declarations[segment.name], int)
        if is_measured and (row_count := estimate_row_count(row_histograms[segment.name])) is not None:
            row_counts[segment.name] = row_count
    return SumAssessment(UploadLimits(norm_limits, row_counts, limits.budget_bytes), is_usable, clipped_count)


def _get_declared_limit(entry: int | Dense | SparseRows) -> float | None:
    return None if isinstance(entry, int) else entry.norm_limit
