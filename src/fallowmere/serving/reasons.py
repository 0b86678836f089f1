"""The columns that raised a row's score most (journal/alerts.md).

A column's effect is the fall of the row's log-odds when that column alone gets a neutral value. This needs
only scores, so it covers the whole mixture and custom models.
"""

from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple, TypeAlias

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fallowmere.bilevel.problem import Vector
from fallowmere.data.encoding.group_ranks import list_spare_ranks
from fallowmere.data.encoding.scaling import Scaling
from fallowmere.data.reader import SCORING_ROW_COUNT
from fallowmere.data.rows import Rows
from fallowmere.data.schema import Schema, normalize_column_name
from fallowmere.data.values.categories import is_binary_type, spell_uuids

# A column that raises the odds by less than a tenth is no reason.
MIN_EFFECT = 0.1
# Stands for a category that no bank has.
_UNKNOWN_HASH = 0
_MIN_SCORE, _MAX_SCORE = np.finfo(np.float32).tiny, 1 - np.finfo(np.float32).epsneg

# Returns a feature column of the rows as `get_output_column` does, given its name in the schema.
ColumnReader: TypeAlias = Callable[[str], pa.Array]


class Reason(NamedTuple):
    """The `value` in `column`, both as the table has them, has raised the row's log-odds by `effect`."""

    column: str
    value: Any
    effect: float


def compute_effects(
    rows: Rows, schema: Schema, scaling: Scaling, score_rows: Callable[[Rows], Vector]
) -> NDArray[np.float32]:
    """Return the effect of each of `Schema.feature_columns` in the nonempty `rows`, as [row, column]."""
    variant_count = len(schema.feature_columns) + 1
    step = max(SCORING_ROW_COUNT // variant_count, 1)
    scores = np.concatenate(
        [
            score_rows(_create_variants(rows[start : start + step], schema, scaling))
            for start in range(0, len(rows), step)
        ],
        dtype=np.float64,
    ).clip(_MIN_SCORE, _MAX_SCORE)
    logits = (np.log(scores) - np.log1p(-scores)).reshape(len(rows), variant_count)
    effects: NDArray[np.float32] = (logits[:, -1:] - logits[:, :-1]).astype(np.float32)
    return effects


def select_reasons(
    effects: NDArray[np.float32], read_column: ColumnReader, names: Mapping[str, str], reason_count: int
) -> list[list[Reason]]:
    """Return up to `reason_count` reasons for each row of `effects`, the strongest first.

    `names` is the result of `match_own_names`. Only the columns that are reasons are read.
    """
    order = np.argsort(-effects, axis=1, stable=True)[:, :reason_count]
    strongest = np.take_along_axis(effects, order, axis=1)
    order[~(strongest >= MIN_EFFECT)] = -1
    reasons, name_pairs = np.full(order.shape, None, object), list(names.items())
    for column_index in np.unique(order[order >= 0]).tolist():
        (name, own_name), (row_indices, ranks) = name_pairs[column_index], np.nonzero(order == column_index)
        values = _list_values(read_column(name).take(row_indices))
        for row_index, rank, value in zip(row_indices, ranks, values, strict=True):
            reasons[row_index, rank] = Reason(own_name, value, float(strongest[row_index, rank]))
    return [list(filter(None, row)) for row in reasons.tolist()]


def match_own_names(schema: Schema, available: Sequence[str]) -> dict[str, str]:
    """Return the spelling of each feature column among a table's `available` names."""
    own_names = {normalize_column_name(name): name for name in available}
    return {
        name: name if name in available else own_names.get(normalize_column_name(name), name)
        for name in schema.feature_columns
    }


def _list_values(column: pa.Array) -> list[Any]:
    """Return Python values. A time that Python cannot hold, such as one in nanoseconds, is its text."""
    values: list[Any]
    column = spell_uuids(column)
    if is_binary_type(column.type):
        return [value if value is None else value.decode(errors="replace") for value in column.to_pylist()]
    if column.type == pa.float32():  # 0.1 would otherwise become 0.10000000149011612.
        column = column.cast(pa.string()).cast(pa.float64())
    try:
        values = column.to_pylist()
    except (OverflowError, ValueError, KeyError):
        values = column.cast(pa.string()).to_pylist()
    return values


def _create_variants(rows: Rows, schema: Schema, scaling: Scaling) -> Rows:
    """Return each row once for each feature column, which is neutral there, and then unchanged.

    A neutral number is the consortium's mean, or null in a column that is mostly null. A neutral category is
    one that the model does not know.
    """
    numeric_count, variant_count = len(schema.numeric), len(schema.feature_columns) + 1
    variants = rows[np.repeat(np.arange(len(rows)), variant_count)]

    def split_variants(array: NDArray[Any]) -> NDArray[Any]:
        return array.reshape(len(rows), variant_count, -1)

    indices, numeric = np.arange(numeric_count), split_variants(variants.numeric)
    profiles = map(scaling.get_profile, range(numeric_count))
    numeric[:, indices, indices] = 0
    numeric[:, indices, numeric_count + indices] = [bool(item and item.null_share > 0.5) for item in profiles]
    indices = np.arange(len(schema.categorical))
    # The id of an unknown value is the index of its column.
    split_variants(variants.categorical)[:, numeric_count + indices, indices] = indices
    if variants.hashes is not None:
        split_variants(variants.hashes)[:, numeric_count + indices, indices] = _UNKNOWN_HASH
    split_variants(variants.segment)[:, numeric_count + schema.segment_index, 0] = _find_neutral_segments(
        rows.segment, scaling
    )
    return variants


def _find_neutral_segments(ranks: NDArray[np.int64], scaling: Scaling) -> NDArray[np.int64]:
    """Return the rank of an unknown segment for each of `ranks`: itself, if it is that of an unknown one."""
    if scaling.segment_buckets is None or scaling.is_upgraded:
        # Such a model gives an unknown segment the head of a known one, so the largest stands for it.
        return np.zeros_like(ranks)
    spare_ranks = list_spare_ranks(scaling.segment_buckets)
    return np.where(np.isin(ranks, spare_ranks), ranks, spare_ranks.start)
