"""The shared trees' logits."""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import cached_property, lru_cache

import numpy as np

from fallowmere.bilevel.problem import ENTITY_BINS, FOREST, HISTORY_BINS, Arrays, Matrix, Vector
from fallowmere.data.rows import Rows
from fallowmere.errors import InputError
from fallowmere.models.fraud.entity_lookup import EntityLookup
from fallowmere.models.fraud.flat_forest import FlatForest
from fallowmere.models.row_identity import compute_row_keys, get_hashes
from fallowmere.trees.binning import bin_rows
from fallowmere.trees.entity_bins import (
    BinTable,
    pack_entity_bins,
    pack_history_bins,
    unpack_entity_bins,
    unpack_history_bins,
)
from fallowmere.trees.forest import Forest, unpack_forest
from fallowmere.trees.kernels import Bins
from fallowmere.trees.statistics import (
    EntityStatistics,
    History,
    Keys,
    assign_folds,
    create_id_keys,
    create_pairs,
    find_keys,
)


def restore_nulls(rows: Rows) -> Matrix:
    """Return the scaled values of `rows`, with NaN for null."""
    count = rows.numeric.shape[1] // 2
    return np.where(rows.numeric[:, count:] > 0, np.float32(np.nan), rows.numeric[:, :count])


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
        self._packed_history, self._table_count = parameters.get(HISTORY_BINS), len(tables)

    @cached_property
    def _history_bins(self) -> tuple[Keys, Bins]:
        if self._packed_history is None:  # The shared head, or one that 8324d74 has fitted.
            return np.zeros(0, np.uint64), np.zeros((0, self._table_count), np.uint8)
        try:
            return unpack_history_bins(self._packed_history, self._table_count)
        except ValueError as error:
            raise InputError(f"model block {HISTORY_BINS!r} is invalid: {error}") from error

    def compute_logits(self, rows: Rows) -> Vector:
        """Return the forest's logits. Rows without `keys` count as new ones."""
        forest, numbers = self._forest, restore_nulls(rows)
        bins, numeric_count = bin_rows(numbers, rows.categorical, forest.category_ranks), numbers.shape[1]
        if self._lookup and forest.entity is not None:
            entity_bins = self._lookup.find_bins(create_pairs(get_hashes(rows), forest.entity))
            if rows.keys is not None:
                (keys, history_bins), lookups = self._history_bins, [rows.keys]
                if rows.id_hashes is not None:
                    lookups.append(create_id_keys(rows.id_hashes, get_hashes(rows), forest.entity))
                for row_keys in lookups:
                    positions, is_found = find_keys(keys, row_keys)
                    entity_bins[is_found] = history_bins[positions]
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
    # The latest rows of each kind, which the evaluation scores under every weight of the trees.
    _scored_rows: dict[bool, tuple[Rows, Vector]] = field(default_factory=dict)

    @classmethod
    def from_block(cls, packed: Vector, create_history: Callable[[], History]) -> "BankTrees":
        """Return the trees of the block FOREST. The history is only created if they have an entity."""
        if (forest := unpack_forest(packed.tobytes())).entity is None:
            return cls(forest, None, None)
        history = create_history()
        return cls(forest, history, EntityStatistics.from_history(history, forest.entity))

    def compute_logits(self, rows: Rows, is_training: bool) -> Vector:
        """Return the logits of `rows`. Their statistics omit their copies, or their fold if `is_training`."""
        if (scored := self._scored_rows.get(is_training)) is None or scored[0] is not rows:
            scored = self._scored_rows[is_training] = rows, self._score_rows(rows, is_training)
        return scored[1]

    def _score_rows(self, rows: Rows, is_training: bool) -> Vector:
        numbers = restore_nulls(rows)
        if self.statistics is not None and self.history is not None:
            entity = self.statistics.entity
            keys = self.history.resolve_keys(compute_row_keys(rows), rows.id_hashes, get_hashes(rows), entity)
            omitted = (assign_folds(keys), None) if is_training else (None, self.history.sum_copies(keys))
            numbers = np.hstack([numbers, self.statistics.compute_columns(get_hashes(rows), *omitted)])
        bins = bin_rows(numbers, rows.categorical, self.forest.category_ranks)
        return _flatten_forest(self.forest).compute_logits(bins)

    def create_blocks(self) -> Arrays:
        """Return what the bank's export needs besides the shared blocks."""
        if self.statistics is None or self.history is None:
            return {}
        return {
            ENTITY_BINS: pack_entity_bins(self.statistics),
            HISTORY_BINS: pack_history_bins(self.statistics, self.history),
        }
