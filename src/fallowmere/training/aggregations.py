"""Decides which stages of a new run are masked."""

import math
from typing import Literal, TypeAlias, get_args

from fallowmere.bilevel.problem import EMBEDDING, SCORED_BLOCKS
from fallowmere.data.schema import Schema
from fallowmere.models.fraud import ModelSize
from fallowmere.stages.screening import is_wide_schema
from fallowmere.stages.states import (
    SCREENING_STAGE,
    TREE_STAGE,
    EncodingState,
    EvaluationState,
    TrainingState,
)
from fallowmere.training.job import create_model
from fallowmere.training.settings import TrainingSettings

Aggregation: TypeAlias = Literal["plain", "masked"]

# A masked value takes at least a byte, so an hour's budget then holds about 50 rounds.
MAX_MASKED_DENSE_SIZE = 500_000
# Every bank sends all rows of a table in turn. A larger one would wait more than 8 rounds for each update.
MAX_MASKED_TABLE_SIZE = 2**17
# Each matrix has up to three short parts, which the checks open in full.
MAX_MASKED_MATRIX_COUNT = 24


def choose_aggregations(
    settings: TrainingSettings, schema: Schema, *, has_trees: bool = True
) -> dict[str, Aggregation]:
    """Return the aggregation of each stage, by its tag. This imports a custom model.

    Only the default algorithm is masked: a baseline's updates are too large, and have no known norms.
    With `has_trees`, a masked built-in model also gets shared trees, unless the run has a `rounds.count`.
    """
    is_builtin = settings.model in get_args(ModelSize)
    is_masked = settings.algorithm == "default" and (is_builtin or _can_afford_masks(settings, schema))
    tags = [state.__struct_config__.tag for state in (EncodingState, TrainingState, EvaluationState)]
    if is_masked and is_builtin and is_wide_schema(schema):
        tags.append(SCREENING_STAGE)
    if has_trees and is_masked and is_builtin:
        tags.append(TREE_STAGE)
    return dict.fromkeys(map(str, tags), "masked" if is_masked else "plain")


def _can_afford_masks(settings: TrainingSettings, schema: Schema) -> bool:
    model = create_model(settings, schema)
    dense_size = math.fsum(model.block_sizes[name] for name in SCORED_BLOCKS if name != EMBEDDING)
    return (
        dense_size <= MAX_MASKED_DENSE_SIZE
        and model.block_sizes[EMBEDDING] <= MAX_MASKED_TABLE_SIZE
        and len(model.encoder_shapes) <= MAX_MASKED_MATRIX_COUNT
    )
