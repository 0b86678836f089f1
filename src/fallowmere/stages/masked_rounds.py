"""Gives the rounds of any stage a masked layout, which follows from earlier sums alone."""

import dataclasses
from collections.abc import Mapping
from typing import NamedTuple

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
from fallowmere.masking.masked_sum import MaskedSum, create_empty_sum
from fallowmere.masking.planning import PlanSettings, plan_layout, update_estimates
from fallowmere.masking.rows import update_row_scores
from fallowmere.row_values import RowValues
from fallowmere.stages.interface import RunState, ServerStage, StageResult
from fallowmere.stages.states import StageState, TreeState

OVERFLOW_METRIC = "masked_sum_overflowed"
# A split's gain depends on small differences of large sums.
_TREE_PRECISION_BITS = 12
_ROW_SCORES_PREFIX = "masking/row_scores/"
# The tables send a half, a quarter and so on of their usual rows until this many uploads fit the budget.
_MIN_UPLOAD_COUNT, _MAX_HALVING_COUNT = 3, 6


class MaskingState(msgspec.Struct, frozen=True):
    """What a run with masked stages commits besides its arrays.

    Attributes:
        stages: The tags of the masked stages.
        cohort_size: That of the leader which planned the next round.
        contributor_count: The number of payloads in the last sum, or 0.
        estimates: See `planning.NormEstimates`.
        spent_bytes: The payload bytes of a bank that was in every sum.
    """

    stages: tuple[str, ...]
    cohort_size: int
    contributor_count: int = 0
    estimates: dict[str, float] = {}
    spent_bytes: int = 0

    def record_sum(self, total: MaskedSum) -> "MaskingState":
        """Return this state after a round whose sum is the readable `total`."""
        estimates = update_estimates(self.estimates, total.measure_mean_norms())
        spent_bytes = self.spent_bytes + total.layout.payload_size
        return replace(
            self, contributor_count=total.payload_count, estimates=estimates, spent_bytes=spent_bytes
        )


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
    settings = PlanSettings(
        contributor_count=masking.contributor_count or masking.cohort_size, cohort_size=masking.cohort_size
    )
    if isinstance(stage, TreeState):
        # The Hessians of all banks point the same way, and their limit changes from round to round.
        size = 1 + max(segment.size for segment in layout.segments)
        settings = replace(settings, max_precision_bits=_TREE_PRECISION_BITS, min_narrowed_size=size)
    for _ in range(1 + _MAX_HALVING_COUNT):
        masked = plan_layout(layout, state.round, settings, masking.estimates, scores).source
        if not usage or _MIN_UPLOAD_COUNT * masked.payload_size <= state.limits.budget_bytes:
            break
        settings = replace(
            settings,
            frequent_row_factor=settings.frequent_row_factor / 2,
            rotating_row_factor=settings.rotating_row_factor / 2,
        )
    return masked


def merge_masked_sum(stage: ServerStage, state: RunState, total: MaskedSum, schema: Schema) -> StageResult:
    """Return the result of `stage` for the readable `total`, with the new scores of the table rows."""
    if not total.is_usable:
        result = stage.merge_sum(state, create_empty_sum(total.layout))
        return dataclasses.replace(result, metrics=result.metrics | {OVERFLOW_METRIC: 1.0})
    result = stage.merge_sum(state, total)
    if not result.is_applied:
        return result
    scores = _add_row_scores(state.arrays, total, _list_table_usage(total.layout, state.scaling, schema))
    return dataclasses.replace(result, changes={**result.changes, **scores})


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
