"""Chooses each round's parts, units and word sizes from earlier sums alone (journal/masking.md).

Words need to hold only the sum that will occur, not the largest possible one. The banks' directions are
mostly independent noise, so that saves up to 2 bits. A sum that does not fit is recognized by its checksums,
and the next round repeats its work.
"""

import math
from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from fallowmere.codec.kernels import Floats
from fallowmere.codec.layout import (
    BLOCK_SIZE,
    MAX_CONTRIBUTORS,
    UNCOMPRESSED_BITS,
    Segment,
    UploadLayout,
    count_blocks,
)
from fallowmere.codec.mask_plan import MAX_WORD_BITS, MIN_WORD_BITS, MaskPlan, Part
from fallowmere.codec.row_indices import Indices, pack_indices
from fallowmere.errors import InputError
from fallowmere.masking.checks import MAX_JOINT_NORM, MIN_RANGE_DEVIATIONS
from fallowmere.masking.fixed_point import ROUNDING_VARIANCE
from fallowmere.masking.layout import MaskedLayout
from fallowmere.masking.rows import choose_frequent_rows, create_turn, list_turn_rows

NormEstimates = Mapping[str, float]
"""The expected norm of each rotated part's mean over the banks, as a share of its limit. It is committed."""

MAX_EXACT_SIZE = 512
# The least range of a rotating part's word, in standard deviations of independent banks at the limit.
_ROTATING_DEVIATIONS = 9.0
# Rare rows have a small share of a table's norm. The whole limit would cost each of their words 2 bits.
_ROTATING_LIMIT_SHARE = 0.25
_USUAL_LIMIT_SHARE = 0.25
# A word of a statistic wraps, or its error reaches half the resolution, with a probability of 1e-10.
_SAFE_DEVIATIONS = 6.5
_ESTIMATE_DECAY = 0.7
_MIN_ESTIMATE = 1e-4


class PlanSettings(msgspec.Struct, frozen=True, kw_only=True):
    """The trade between bytes and precision.

    Attributes:
        contributor_count: The expected number of payloads in a sum.
        cohort_size: The number at which the rounds aim, if that may be higher.
        max_precision_bits: A sum has the relative error that the plain codec gives one upload at a segment's
            bits, or at these if they are fewer.
        table_precision_bits: The same for tables. A few rows have most of a table's norm, so the others need
            more bits.
        frequent_row_factor, rotating_row_factor: A table's rows in every round and in rotation, as multiples
            of its `row_capacity`.
        min_narrowed_size: A shorter dense part holds any sum. The banks can suddenly agree on the direction
            of a small matrix, and its wider words cost few bytes.
        dense_deviations, table_deviations: The range of a word, in standard deviations of the sum that
            earlier ones predict. The largest word of a sum has about 5. A dense part can grow fivefold in
            one round, and a table's frequent rows by half as much.
        worst_case_deviations: The largest range, in those of a cohort of equal uploads at the norm limit.
        has_checksums: See `MaskPlan`.
    """

    contributor_count: int
    cohort_size: int | None = None
    max_precision_bits: int = 4
    table_precision_bits: int = 9
    frequent_row_factor: float = 4 / 3
    rotating_row_factor: float = 4
    min_narrowed_size: int = 4096
    dense_deviations: float = 72.0
    table_deviations: float = 36.0
    worst_case_deviations: float = 8.0
    has_checksums: bool = True

    @property
    def max_contributor_count(self) -> int:
        """The most payloads in a sum."""
        return compute_capacity(self.cohort_size or self.contributor_count)


def compute_capacity(cohort_size: int) -> int:
    """Return the most payloads in a sum that is planned for `cohort_size`. A top-up can double the cohort."""
    return min(2 * cohort_size, MAX_CONTRIBUTORS)


def plan_layout(
    source: UploadLayout,
    round_number: int,
    settings: PlanSettings,
    estimates: NormEstimates,
    row_scores: Mapping[str, Floats],
) -> MaskedLayout:
    """Return the masked form of `source`. `row_scores` has the `update_row_scores` of each table."""
    for segment in source.segments:
        if segment.histogram_shape is not None:
            raise InputError(f"segment {segment.name!r} holds histograms, whose mass limit cannot be masked")
    drafts, frequent_rows = [], []
    for index, segment in enumerate(source.segments):
        # A bank scales a calibrating segment to the norm 1.
        limit = 1.0 if segment.is_calibrating else segment.norm_limit
        if segment.is_public or not segment.size:
            continue
        if segment.table_width is None:
            drafts.append(Part(segment.name, index, segment.size, limit, limit, None))
            continue
        scores = row_scores[segment.name][: segment.row_count]
        frequent, table_drafts = _split_table(index, segment, limit, round_number, settings, scores)
        frequent_rows.append((index, len(frequent), pack_indices(frequent, segment.row_count, len(frequent))))
        drafts += table_drafts
    segments = [source.segments[draft.segment_index] for draft in drafts]
    # The counters are one more group. Rounding adds up to the root of a part's size to its norm.
    group_count = 1 + sum(
        1 + _is_statistic(segment)
        for draft, segment in zip(drafts, segments, strict=True)
        if _is_exact(draft, segment)
    )
    exact_limit = MAX_JOINT_NORM / math.sqrt(group_count) - math.sqrt(MAX_EXACT_SIZE) - 1
    parts: list[Part] = []
    for draft, segment in zip(drafts, segments, strict=True):
        if _is_exact(draft, segment):
            parts.append(part := replace(draft, unit=draft.norm_limit / exact_limit))
            if _is_statistic(segment):
                limit = part.unit * math.sqrt(part.size)
                parts.append(_create_residual(part, limit, limit / exact_limit, None))
        elif _is_statistic(segment):
            parts += _split_statistic(draft, segment, settings.max_contributor_count)
        else:
            estimate = None if segment.is_calibrating else estimates.get(draft.name)
            parts.append(_choose_words(draft, segment, settings, estimate))
    plan = MaskPlan(tuple(parts), tuple(frequent_rows), settings.max_contributor_count)
    plan = replace(plan, has_checksums=settings.has_checksums or msgspec.UNSET)
    unsized = MaskedLayout(replace(source, masking=plan))
    plan = replace(plan, share_size=unsized.payload_format.byte_count, sum_size=unsized.sum_format.byte_count)
    return MaskedLayout(replace(source, masking=plan))


def update_estimates(estimates: NormEstimates, mean_norms: Mapping[str, float | None]) -> dict[str, float]:
    """Return `estimates` after `MaskedSum.measure_mean_norms`. They rise at once and fall slowly."""
    updated = dict(estimates)
    for name, norm in mean_norms.items():
        if norm is None:
            updated.pop(name, None)
        else:
            updated[name] = max(norm, _ESTIMATE_DECAY * estimates.get(name, 0), _MIN_ESTIMATE)
    return updated


def _split_table(
    index: int, segment: Segment, norm_limit: float, round_number: int, settings: PlanSettings, scores: Floats
) -> tuple[Indices, list[Part]]:
    """Return the frequent rows of the table `segment`, and its nonempty parts without their unit and bits."""
    assert segment.row_capacity is not None
    frequent = choose_frequent_rows(scores, math.ceil(settings.frequent_row_factor * segment.row_capacity))
    turn = create_turn(
        round_number, len(scores), math.ceil(settings.rotating_row_factor * segment.row_capacity)
    )
    # One turn has 1 / period of the energy of all turns.
    rotating_limit = _ROTATING_LIMIT_SHARE * norm_limit / math.sqrt(turn.period)
    kinds = (
        ("frequent", len(frequent), norm_limit, None),
        ("rotating", len(list_turn_rows(turn, frequent)), rotating_limit, turn),
    )
    return frequent, [
        Part(f"{segment.name} ({kind})", index, row_count * segment.row_width, limit, limit, None, part_turn)
        for kind, row_count, limit, part_turn in kinds
        if row_count
    ]


def _choose_words(draft: Part, segment: Segment, settings: PlanSettings, estimate: float | None) -> Part:
    """Return `draft` as a rotated part. Without an `estimate`, or if it is small, it holds any honest sum."""
    count = settings.contributor_count
    # The range must hold a whole cohort after a round that had only a quorum.
    range_count = max(count, settings.cohort_size or 0)
    limit_deviation = draft.norm_limit / math.sqrt(BLOCK_SIZE * count_blocks(draft.size))
    deviations = settings.worst_case_deviations * range_count
    if estimate is None:
        # The precision must suffice for the smallest likely sum: that of independent banks with usual norms.
        estimate = _USUAL_LIMIT_SHARE / math.sqrt(count)
    elif draft.size >= settings.min_narrowed_size or segment.table_width is not None:
        # Turns of rotating rows differ tenfold in norm, so their words hold independent banks at the limit.
        factor = settings.dense_deviations if segment.table_width is None else settings.table_deviations
        min_deviations = 0.0 if draft.turn is None else _ROTATING_DEVIATIONS * (1 / math.sqrt(count))
        deviations = min(deviations, max(factor * estimate, min_deviations) * range_count)
    word_range = max(deviations, MIN_RANGE_DEVIATIONS) * limit_deviation
    max_bits = settings.max_precision_bits if segment.table_width is None else settings.table_precision_bits
    # The relative variance of the plain codec is about 3 / 4**bits.
    error = math.sqrt(3) / 2 ** min(segment.bits, max_bits) * estimate * count * limit_deviation
    required_unit = error / math.sqrt(ROUNDING_VARIANCE * count)
    bits = min(max(round(1 + math.log2(word_range / required_unit)), MIN_WORD_BITS), MAX_WORD_BITS)
    return replace(draft, unit=word_range / 2 ** (bits - 1), bits=bits)


def _is_statistic(segment: Segment) -> bool:
    """Return whether `segment`, such as a Hessian, needs more precision than one part has."""
    return segment.bits == UNCOMPRESSED_BITS and segment.table_width is None


def _is_exact(draft: Part, segment: Segment) -> bool:
    return draft.size <= MAX_EXACT_SIZE and segment.resolution is None


def _create_residual(part: Part, norm_limit: float, unit: float, bits: int | None) -> Part:
    return Part(f"{part.name}'", part.segment_index, part.size, norm_limit, unit, bits, is_residual=True)


def _split_statistic(draft: Part, segment: Segment, count: int) -> list[Part]:
    """Return rotated parts that hold any sum of `count` honest banks: two, or enough for the resolution.

    The banks round independently, so the sum of their residuals grows only with the root of `count`.
    """
    root_size = math.sqrt(BLOCK_SIZE * count_blocks(draft.size))
    error_deviation = math.sqrt(ROUNDING_VARIANCE * count)
    max_unit = segment.resolution / (2 * _SAFE_DEVIATIONS * error_deviation) if segment.resolution else 0.0

    def choose_unit(deviation: float, range_deviations: float) -> tuple[float, int]:
        word_range = max(range_deviations, MIN_RANGE_DEVIATIONS) * deviation
        bits = math.ceil(1 + math.log2(word_range / max_unit)) if max_unit else MAX_WORD_BITS
        bits = min(max(bits, MIN_WORD_BITS), MAX_WORD_BITS)
        return word_range / 2 ** (bits - 1), bits

    unit, bits = choose_unit(draft.norm_limit / root_size, _SAFE_DEVIATIONS * count)
    parts = [replace(draft, unit=unit, bits=bits)]
    while parts[-1].unit > max_unit if max_unit else len(parts) < 2:
        deviation = parts[-1].unit / 2
        unit, bits = choose_unit(deviation, _SAFE_DEVIATIONS * math.sqrt(count))
        parts.append(_create_residual(parts[-1], deviation * root_size, unit, bits))
    return parts
