"""The shared trees' logits."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import lru_cache

import numpy as np

from fallowmere.bilevel.problem import ENTITY_BINS, FOREST, Arrays, Matrix, Vector
from fallowmere.data.row_keys import mix_columns
from fallowmere.data.rows import Rows
from fallowmere.errors import InputError
from fallowmere.models.fraud.entity_lookup import EntityLookup
from fallowmere.models.fraud.flat_forest import FlatForest
from fallowmere.trees.binning import Words, bin_rows
from fallowmere.trees.entity_bins import BinTable, pack_entity_bins, unpack_entity_bins
from fallowmere.trees.forest import Forest, unpack_forest
from fallowmere.trees.kernels import Integers
from fallowmere.trees.statistics import FOLD_COUNT, EntityStatistics, History, create_pairs


def restore_nulls(rows: Rows) -> Matrix:
    """Return the scaled values of `rows`, with NaN for null."""
    count = rows.numeric.shape[1] // 2
    return np.where(rows.numeric[:, count:] > 0, np.float32(np.nan), rows.numeric[:, :count])


def get_hashes(rows: Rows) -> Words:
    """Return the hashes of the categories. Rows that were not made from records have only their ids."""
    return rows.categorical if rows.hashes is None else rows.hashes


def assign_folds(rows: Rows) -> Integers:
    """Return the fold of each training row. Its features decide, so it is the same in every sample."""
    keys = mix_columns(
        np.zeros(len(rows), np.uint64), np.hstack([rows.numeric.view(np.uint32), get_hashes(rows)])
    )
    return (keys % np.uint64(FOLD_COUNT)).astype(np.int32)


def read_members(
    parameters: Arrays, numeric_count: int, categorical_count: int
) -> tuple[Forest, list[BinTable]]:
    """Return the FOREST and the ENTITY_BINS of `parameters`, or raise `InputError` if they do not fit."""
    try:
        forest, tables = unpack_forest(parameters[FOREST].tobytes()), []
        if forest.entity is not None:
            if not 0 <= forest.entity < categorical_count:
                raise ValueError(f"its entity is column {forest.entity} of {categorical_count}")
            tables = unpack_entity_bins(parameters.get(ENTITY_BINS), forest.entity, categorical_count)
        column_count = numeric_count + len(tables) + categorical_count
        if any(tree.columns.max() >= column_count for tree in forest.trees):
            raise ValueError(f"a tree reads more than {column_count} columns")
    except ValueError as error:
        raise InputError(f"model block {FOREST!r} or {ENTITY_BINS!r} is invalid: {error}") from error
    return forest, tables


class TreeMember:
    """The unpacked result of `read_members`. Without ENTITY_BINS, no entity has a history."""

    def __init__(self, parameters: Arrays, numeric_count: int, categorical_count: int) -> None:
        self._forest, tables = read_members(parameters, numeric_count, categorical_count)
        self._lookup = EntityLookup(tables) if tables else None
        self._flat_forest = _flatten_forest(self._forest)

    def compute_logits(self, rows: Rows) -> Vector:
        """Return the forest's logits of new rows."""
        forest, numbers = self._forest, restore_nulls(rows)
        bins, numeric_count = bin_rows(numbers, rows.categorical, forest.category_ranks), numbers.shape[1]
        if self._lookup and forest.entity is not None:
            entity_bins = self._lookup.find_bins(create_pairs(get_hashes(rows), forest.entity))
            bins = np.concatenate([bins[:, :numeric_count], entity_bins, bins[:, numeric_count:]], axis=1)
        return self._flat_forest.compute_logits(bins)


@lru_cache(maxsize=2)
def _flatten_forest(forest: Forest) -> FlatForest:
    return FlatForest(forest.trees)


@dataclass(frozen=True, eq=False)
class BankTrees:
    """A forest with one bank's statistics of its entity."""

    forest: Forest
    history: History | None
    statistics: EntityStatistics | None

    @classmethod
    def from_block(cls, packed: Vector, create_history: Callable[[], History]) -> "BankTrees":
        """Return the trees of the block FOREST. The history is only created if they have an entity."""
        if (forest := unpack_forest(packed.tobytes())).entity is None:
            return cls(forest, None, None)
        history = create_history()
        return cls(forest, history, EntityStatistics.from_history(history, forest.entity))

    def compute_logits(self, rows: Rows, is_training: bool) -> Vector:
        """Return the logits of new rows, or of training rows, whose statistics omit their own fold."""
        numbers = restore_nulls(rows)
        if self.statistics is not None:
            folds = assign_folds(rows) if is_training else None
            numbers = np.hstack([numbers, self.statistics.compute_columns(get_hashes(rows), folds)])
        bins = bin_rows(numbers, rows.categorical, self.forest.category_ranks)
        return _flatten_forest(self.forest).compute_logits(bins)

    def create_blocks(self) -> Arrays:
        """Return what the bank's export needs besides the shared blocks."""
        if self.statistics is None or self.history is None:
            return {}
        return {ENTITY_BINS: pack_entity_bins(self.statistics, self.history.hashes)}
