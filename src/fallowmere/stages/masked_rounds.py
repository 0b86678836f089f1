"""Gives the rounds of any stage a masked layout, which follows from earlier sums alone."""

import dataclasses
from collections.abc import Mapping
from typing import NamedTuple, Self

import msgspec
import numpy as np
from msgspec.structs import replace

from fallowmere.bilevel.default.restart import find_rising_rows
from fallowmere.bilevel.problem import EFFECTS, EMBEDDING, HEAD, Arrays, Vector
from fallowmere.bilevel.segments import Changes
from fallowmere.codec.layout import UploadLayout
from fallowmere.data.encoding.scaling import Scaling
from fallowmere.data.rows import HASH_BUCKET_COUNT
from fallowmere.data.schema import Schema
from fallowmere.masking.masked_sum import UNCHECKED_RANGE_DEVIATIONS, MaskedSum, create_empty_sum
from fallowmere.masking.planning import PlanSettings, plan_layout, update_estimates
from fallowmere.masking.rows import update_row_scores
from fallowmere.row_values import RowValues
from fallowmere.stages.interface import RunState, ServerStage, StageResult
from fallowmere.stages.states import EvaluationState, StageState, TreeState

OVERFLOW_METRIC = "masked_sum_overflowed"
# A split's gain depends on small differences of large sums.
_TREE_PRECISION_BITS = 12
_ROW_SCORES_PREFIX = "masking/row_scores/"
# The tables send a half, a quarter and so on of their usual rows until this many uploads fit the budget.
_MIN_UPLOAD_COUNT, _MAX_HALVING_COUNT = 3, 6
# The trees' words have all 16 bits, so a wider range costs precision. Only a few banks come near their limit
# together, so the range has a margin that does not grow beyond this many.
_TREE_DEVIATIONS, _TREE_MARGIN_DEVIATIONS, _TREE_MARGIN_BANK_COUNT = 4.5, 3.5, 10
# After an overflow, the words hold twice a cohort of equal uploads at the limit, and need no checksum.
_RETRY_DEVIATIONS = 2.2 * UNCHECKED_RANGE_DEVIATIONS
# The rules of 8324d74, by which the audit recomputes the rounds that it has merged.
_LEGACY_EXPECTED_DEVIATIONS, _LEGACY_WORST_CASE_DEVIATIONS, _LEGACY_RANGE_DEVIATIONS = 9.0, 4.5, 3.1


class RetryState(msgspec.Struct, frozen=True):
    """What a run remembers of its rounds without a usable sum.

    Attributes:
        abandoned_count: The rounds that count neither towards `rounds.count` nor towards a stage's schedule.
        has_overflowed: The last sum has left its range. If the next does too, some banks exceed their limits.
            That round counts, so that they cannot keep the run from ending.
        has_false_checksum: A checksum was wrong although its sum was far within its range, so a bank has
            forged it. The run goes on without checksums, or that bank could void every other round.
    """

    abandoned_count: int = 0
    has_overflowed: bool = False
    has_false_checksum: bool = False


class MaskingState(msgspec.Struct, frozen=True):
    """What a run with masked stages commits besides its arrays.

    Attributes:
        stages: The tags of the masked stages.
        cohort_size: That of the leader which planned the next round.
        contributor_count: The number of payloads in the last sum, or 0.
        estimates: See `planning.NormEstimates`.
        spent_bytes: The payload bytes of a bank that was in every sum.
        retries: Absent in a round that 8324d74 has merged.
    """

    stages: tuple[str, ...]
    cohort_size: int
    contributor_count: int = 0
    estimates: dict[str, float] = {}
    spent_bytes: int = 0
    retries: RetryState | msgspec.UnsetType = msgspec.UNSET

    @property
    def abandoned_count(self) -> int:
        """See `RetryState`."""
        return self.retries.abandoned_count if self.retries else 0

    def record_sum(self, total: MaskedSum) -> tuple[Self, bool]:
        """Return this state after a round whose sum is the readable `total`, and whether that is usable."""
        norms = total.measure_mean_norms(None if self.retries else _LEGACY_RANGE_DEVIATIONS)
        is_usable = total.is_within_capacity and None not in norms.values()
        state = replace(
            self,
            contributor_count=total.payload_count,
            estimates=update_estimates(self.estimates, norms),
            spent_bytes=self.spent_bytes + total.layout.payload_size,
        )
        if not (retries := self.retries):
            return state, is_usable
        is_forged = (
            None in norms.values()
            and None not in total.measure_mean_norms(UNCHECKED_RANGE_DEVIATIONS).values()
        )
        retries = RetryState(
            retries.abandoned_count + (not is_usable and not retries.has_overflowed),
            has_overflowed=not is_usable,
            has_false_checksum=retries.has_false_checksum or is_forged,
        )
        return replace(state, retries=retries), is_usable

    def record_missing_sum(self) -> Self:
        """Return this state after a round without a sum."""
        if not self.retries:
            return self
        return replace(self, retries=replace(self.retries, abandoned_count=self.abandoned_count + 1))


class _TableUsage(NamedTuple):
    """The number of leading rows of a table that banks can change, and the table that ranks them."""

    row_count: int
    ranking_table: str


def _list_table_usage(layout: UploadLayout, scaling: Arrays, schema: Schema) -> dict[str, _TableUsage]:
    """Return the usage of each masked table of `layout`. A custom model may use any of its rows."""
    tables = {
        segment.name: _TableUsage(segment.row_count, segment.name)
        for segment in layout.segments
        if segment.table_width is not None and not segment.is_public
    }
    if not {EFFECTS, EMBEDDING, HEAD} <= tables.keys():
        return tables
    fitted = Scaling.from_arrays(scaling)
    category_count = len(fitted.vocabulary.values) + len(schema.categorical) if fitted.vocabulary else 0
    has_all_buckets = fitted.segment_buckets is not None and not fitted.is_upgraded
    segment_count = len(scaling["segment_buckets"]) if has_all_buckets else HASH_BUCKET_COUNT
    categories = _TableUsage(min(category_count, tables[EFFECTS].row_count), EFFECTS)
    segments = _TableUsage(min(1 + segment_count, tables[HEAD].row_count), HEAD)
    return tables | {EFFECTS: categories, EMBEDDING: categories, HEAD: segments}


def mask_layout(
    layout: UploadLayout, masking: MaskingState, state: RunState, schema: Schema, stage: StageState
) -> UploadLayout:
    """Return the masked form of `layout`, that of the round after `state`."""
    usage = _list_table_usage(layout, state.scaling, schema)
    scores = {name: _get_row_scores(state.arrays, item) for name, item in usage.items()}
    if EFFECTS in scores:
        scores[EFFECTS] = _promote_rising_rows(scores[EFFECTS], state.arrays)
    settings = _choose_settings(layout, masking, stage)
    estimates = {} if masking.retries and masking.retries.has_overflowed else masking.estimates
    for _ in range(1 + _MAX_HALVING_COUNT):
        masked = plan_layout(
            layout, state.round - masking.abandoned_count, settings, estimates, scores
        ).source
        if not usage or _MIN_UPLOAD_COUNT * masked.payload_size <= state.limits.budget_bytes:
            break
        settings = replace(
            settings,
            frequent_row_factor=settings.frequent_row_factor / 2,
            rotating_row_factor=settings.rotating_row_factor / 2,
        )
    return masked


def _choose_settings(layout: UploadLayout, masking: MaskingState, stage: StageState) -> PlanSettings:
    cohort_size, retries = masking.cohort_size, masking.retries
    settings = PlanSettings(
        contributor_count=masking.contributor_count or cohort_size, cohort_size=cohort_size
    )
    if isinstance(stage, TreeState):
        # The Hessians of all banks point the same way, and their limit changes from round to round.
        margin = _TREE_MARGIN_DEVIATIONS * min(_TREE_MARGIN_BANK_COUNT / cohort_size, 1)
        settings = replace(
            settings,
            max_precision_bits=_TREE_PRECISION_BITS,
            min_narrowed_size=1 + max(segment.size for segment in layout.segments),
            worst_case_deviations=_TREE_DEVIATIONS + margin,
        )
    if not retries:
        return replace(
            settings,
            dense_deviations=_LEGACY_EXPECTED_DEVIATIONS,
            table_deviations=_LEGACY_EXPECTED_DEVIATIONS,
            worst_case_deviations=_LEGACY_WORST_CASE_DEVIATIONS,
            has_checksums=False,
        )
    if retries.has_overflowed:
        return replace(settings, worst_case_deviations=_RETRY_DEVIATIONS, has_checksums=False)
    return replace(settings, has_checksums=not retries.has_false_checksum)


def merge_masked_sum(
    server: ServerStage,
    stage: StageState,
    state: RunState,
    masking: MaskingState,
    total: MaskedSum,
    schema: Schema,
) -> tuple[MaskingState, StageResult]:
    """Return the next `masking`, and the result of `server`, which has `stage`, for the readable `total`.

    An abandoned round never reaches `server`, so the next round repeats its step.
    """
    updated, is_usable = (
        masking.record_sum(total) if total.payload_count else (masking.record_missing_sum(), True)
    )
    if updated.abandoned_count > masking.abandoned_count:
        figures = stage.figures if isinstance(stage, EvaluationState) else {}
        result = StageResult(stage, metrics=figures, is_applied=False)
    else:
        result = server.merge_sum(state, total if is_usable else create_empty_sum(total.layout))
    if not is_usable:
        return updated, dataclasses.replace(result, metrics=result.metrics | {OVERFLOW_METRIC: 1.0})
    if not (result.is_applied and total.payload_count):
        return updated, result
    scores = _add_row_scores(state.arrays, total, _list_table_usage(total.layout, state.scaling, schema))
    return updated, dataclasses.replace(result, changes={**result.changes, **scores})


def _add_row_scores(arrays: Arrays, total: MaskedSum, usage: Mapping[str, _TableUsage]) -> Changes:
    """Return the changes that add the norm of each table row in `total` to its score."""
    changes: dict[str, Vector | RowValues] = {}
    for name, item in usage.items():
        if item.ranking_table == name:
            key, rows = _ROW_SCORES_PREFIX + name, total.decode()[name]
            scores = update_row_scores(_get_row_scores(arrays, item), rows)
            changes[key] = RowValues(rows.indices, scores[rows.indices, None]) if key in arrays else scores
    return changes


def _promote_rising_rows(scores: Vector, arrays: Arrays) -> Vector:
    """Return `scores` with the `find_rising_rows` first. The rotation would give them too few steps."""
    if not len(indices := find_rising_rows(arrays, len(scores))):
        return scores
    promoted = scores.copy()
    promoted[indices] = scores.max() * (1 + arrays[EFFECTS][indices])
    return promoted


def _get_row_scores(arrays: Arrays, usage: _TableUsage) -> Vector:
    scores = arrays.get(_ROW_SCORES_PREFIX + usage.ranking_table)
    return np.zeros(usage.row_count, np.float32) if scores is None else scores
