"""Chooses each round's parts, units and word sizes from earlier sums alone (journal/masking.md).

Words need to hold only the sum that will occur, not the largest possible one. The banks' directions are
mostly independent noise, so that saves about 5 bits. A sum that does not fit is recognized by its norm, and
its round is skipped.
"""

import math
from collections.abc import Mapping

import msgspec

from fallowmere.codec.kernels import Floats
from fallowmere.codec.layout import BLOCK_SIZE, UNCOMPRESSED_BITS, Segment, UploadLayout, count_blocks
from fallowmere.codec.row_indices import Indices
from fallowmere.errors import InputError
from fallowmere.masking.checks import MAX_JOINT_NORM, MIN_RANGE_DEVIATIONS
from fallowmere.masking.fixed_point import ROUNDING_VARIANCE
from fallowmere.masking.layout import MaskedLayout, Part
from fallowmere.masking.rows import INDEX_TYPE, Turn, choose_frequent_rows
from fallowmere.masking.shares import MAX_WORD_BITS, MIN_WORD_BITS

NormEstimates = Mapping[str, float]
"""The expected norm of each rotated part's mean over the banks, as a share of its limit. It is committed."""

MAX_EXACT_SIZE = 512
# The range of a word, in standard deviations of the largest possible sum and of the expected one.
_WORST_CASE_DEVIATIONS, _EXPECTED_DEVIATIONS = 4.5, 9.0
# Rare rows have a small share of a table's norm. The whole limit would cost each of their words 2 bits.
_ROTATING_LIMIT_SHARE = 0.25
_USUAL_LIMIT_SHARE = 0.25
_ESTIMATE_DECAY = 0.7
_MIN_ESTIMATE = 1e-4


class PlanSettings(msgspec.Struct, frozen=True, kw_only=True):
    """The trade between bytes and precision.

    Attributes:
        contributor_count: The expected number of payloads in a sum.
        max_precision_bits: A sum has the relative error that the plain codec gives one upload at a segment's
            bits, or at these if they are fewer.
        table_precision_bits: The same for tables. A few rows have most of a table's norm, so the others need
            more bits.
        frequent_row_factor, rotating_row_factor: A table's rows in every round and in rotation, as multiples
            of its `row_capacity`.
    """

    contributor_count: int
    max_precision_bits: int = 4
    table_precision_bits: int = 9
    frequent_row_factor: float = 4 / 3
    rotating_row_factor: float = 4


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
    if any(segment.is_calibrating for segment in source.segments):
        return MaskedLayout(source, ())
    drafts, frequent_rows = [], [b""] * len(source.segments)
    for index, segment in enumerate(source.segments):
        if segment.table_width is not None:
            scores = row_scores[segment.name][: segment.row_count]
            frequent, table_drafts = _split_table(index, segment, round_number, settings, scores)
            frequent_rows[index] = frequent.astype(INDEX_TYPE).tobytes()
            drafts += table_drafts
        elif segment.size:
            drafts.append(
                Part(segment.name, index, segment.size, segment.norm_limit, segment.norm_limit, None)
            )
    # Rounding adds up to the root of a part's size to its norm. The counters are one more group.
    group_count = 1 + sum(draft.size <= MAX_EXACT_SIZE for draft in drafts)
    exact_limit = MAX_JOINT_NORM / math.sqrt(group_count) - math.sqrt(MAX_EXACT_SIZE) - 1
    parts = (
        msgspec.structs.replace(draft, unit=draft.norm_limit / exact_limit)
        if draft.size <= MAX_EXACT_SIZE
        else _choose_words(draft, source.segments[draft.segment_index], settings, estimates.get(draft.name))
        for draft in drafts
    )
    return MaskedLayout(source, tuple(parts), tuple(frequent_rows))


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
    index: int, segment: Segment, round_number: int, settings: PlanSettings, scores: Floats
) -> tuple[Indices, list[Part]]:
    """Return the frequent rows of the table `segment`, and its nonempty parts without their unit and bits."""
    assert segment.row_capacity is not None
    frequent = choose_frequent_rows(scores, math.ceil(settings.frequent_row_factor * segment.row_capacity))
    turn = Turn.create_for_round(
        round_number, len(scores), math.ceil(settings.rotating_row_factor * segment.row_capacity)
    )
    # One turn has 1 / period of the energy of all turns.
    rotating_limit = _ROTATING_LIMIT_SHARE * segment.norm_limit / math.sqrt(turn.period)
    kinds = (
        ("frequent", len(frequent), segment.norm_limit, None),
        ("rotating", len(turn.list_indices(frequent)), rotating_limit, turn),
    )
    return frequent, [
        Part(f"{segment.name} ({kind})", index, row_count * segment.row_width, limit, limit, None, part_turn)
        for kind, row_count, limit, part_turn in kinds
        if row_count
    ]


def _choose_words(draft: Part, segment: Segment, settings: PlanSettings, estimate: float | None) -> Part:
    """Return `draft` as a rotated part. Without an `estimate`, its words hold any sum of honest banks."""
    count = settings.contributor_count
    limit_deviation = draft.norm_limit / math.sqrt(BLOCK_SIZE * count_blocks(draft.size))
    deviations = _WORST_CASE_DEVIATIONS * count
    if segment.bits == UNCOMPRESSED_BITS:
        # A statistic, such as a Hessian, is summed once or twice. It must fit, and needs all the precision.
        word_range = max(deviations, MIN_RANGE_DEVIATIONS) * limit_deviation
        return msgspec.structs.replace(draft, unit=word_range / 2 ** (MAX_WORD_BITS - 1), bits=MAX_WORD_BITS)
    if estimate is None:
        # The precision must suffice for the smallest likely sum: that of independent banks with usual norms.
        estimate = _USUAL_LIMIT_SHARE / math.sqrt(count)
    else:
        # Turns of rotating rows differ tenfold in norm, so their words hold independent banks at the limit.
        is_rotating = draft.turn is not None
        expected_norm = max(estimate, 1 / math.sqrt(count)) if is_rotating else estimate
        deviations = min(deviations, _EXPECTED_DEVIATIONS * expected_norm * count)
    word_range = max(deviations, MIN_RANGE_DEVIATIONS) * limit_deviation
    max_bits = settings.max_precision_bits if segment.table_width is None else settings.table_precision_bits
    # The relative variance of the plain codec is about 3 / 4**bits.
    error = math.sqrt(3) / 2 ** min(segment.bits, max_bits) * estimate * count * limit_deviation
    required_unit = error / math.sqrt(ROUNDING_VARIANCE * count)
    bits = min(max(round(1 + math.log2(word_range / required_unit)), MIN_WORD_BITS), MAX_WORD_BITS)
    return msgspec.structs.replace(draft, unit=word_range / 2 ** (bits - 1), bits=bits)
