"""The server's side of the shared boosted trees (journal/shared-trees.md). All its rounds are masked.

    categories   The banks count their categories, and measure which column is an entity such as a card.
    bins         They count the rows in each bin of each column.
    boosting     They sum the derivatives of their loss in the cells that the round's queries name.

The trees learn the posterior labels of the delivered network. Some rounds of boosting also test their gain on
held-out rows, which can end the stage or extend it. An evaluation step then weights the two members.
"""

import dataclasses
import math
from dataclasses import dataclass
from typing import cast

import numpy as np
from msgspec.structs import replace

from fallowmere.bilevel.default.algorithm import Fallowmere
from fallowmere.bilevel.problem import Arrays, Vector
from fallowmere.bilevel.segments import Dense
from fallowmere.codec.layout import BFLOAT_BITS, UNCOMPRESSED_BITS, Segment
from fallowmere.codec.payload import list_bucket_edges
from fallowmere.data.schema import Schema
from fallowmere.masking.masked_sum import UploadSum
from fallowmere.models.dimensions import ColumnSelection
from fallowmere.stages import tree_arrays
from fallowmere.stages.bilevel import list_download_segments
from fallowmere.stages.candidates import CHANGE, DELIVERED, EMPTY, NEW_FOREST, has_array
from fallowmere.stages.evaluation import complete_step
from fallowmere.stages.interface import RunState, StageResult, StageView
from fallowmere.stages.mixture import TREE_GAIN_METRICS, TREE_WEIGHT_METRIC, deliver_forest
from fallowmere.stages.revision import is_before_third_revision
from fallowmere.stages.states import TreeState
from fallowmere.stages.tree_arrays import (
    BIN_MASSES,
    CATEGORY_COUNTS,
    CATEGORY_RANKS,
    ENTITY_GAINS,
    GAIN_TERMS,
    GROWTH,
    HESSIAN,
    HISTOGRAMS,
    NETWORK,
    QUERIES,
)
from fallowmere.stages.tree_schedule import revise_rounds
from fallowmere.trees import gain_test
from fallowmere.trees.bank import MAX_FRAUD_MASS
from fallowmere.trees.binning import BIN_COUNT, COUNTED_ID_COUNT, rank_categories
from fallowmere.trees.forest import Forest, pack_forest
from fallowmere.trees.plan import Plan
from fallowmere.trees.server import ForestState, TreeOptions, initialize_forest, merge_sum, plan_round
from fallowmere.trees.statistics import choose_entity

_MAX_ENTITY_GAIN = 500.0  # In nats.
# The histograms' limit is this multiple of the 90th percentile of the last round's norms. A bank above it
# scales its gradients and Hessians alike, which only lowers its weight.
_LIMIT_FACTOR, _IGNORED_SHARE = 2.0, 0.1
_MAX_LEARNING_RATE = 0.3
_TOTAL_RATE_EXPONENT = 0.25  # The sum of all rounds' learning rates grows with this power of their number.
_FIRST_OPTIONS = TreeOptions(penalty=20.0, min_gain=3.0)  # Those of the stages' first revision.
_OVERHEAD_BYTES = 4000  # An upload's envelope and the protocol's messages.


@dataclass(frozen=True)
class TreeServer:
    """Implements `ServerStage`. The trees split only the `columns` of a screened network."""

    stage: TreeState
    algorithm: Fallowmere
    schema: Schema
    seed: int
    columns: ColumnSelection | None

    def create_segments(self, state: RunState) -> tuple[Segment, ...]:
        """Return the segments of the next step."""
        count = len(self.schema.categorical)
        match self.stage.step:
            case "categories":
                limit = math.sqrt(sum(1 + index**2 for index in range(count)))
                return (
                    Segment(CATEGORY_COUNTS, 2 * COUNTED_ID_COUNT, UNCOMPRESSED_BITS, limit),
                    Segment(ENTITY_GAINS, count, UNCOMPRESSED_BITS, _MAX_ENTITY_GAIN),
                )
            case "bins":
                count += len(self.schema.numeric) + (0 if self.stage.entity is None else count + 1)
                return (
                    Segment(BIN_MASSES, count * BIN_COUNT, UNCOMPRESSED_BITS, math.sqrt(count)),
                    Segment(HESSIAN, 1, UNCOMPRESSED_BITS, MAX_FRAUD_MASS),
                )
            case "boosting":
                size = self._read_plan(state.arrays).size
                histograms = Segment(HISTOGRAMS, size, BFLOAT_BITS, self.stage.norm_limit)
                terms = Segment(GAIN_TERMS, gain_test.TERM_COUNT, UNCOMPRESSED_BITS, gain_test.MAX_TERM_NORM)
                return (histograms, terms) if self.stage.has_gain_test else (histograms,)

    def create_view(self, state: RunState) -> StageView:
        """Return the network that labels the rows, and the trees so far. The algorithm's view stays."""
        names = DELIVERED, CHANGE, CATEGORY_RANKS, BIN_MASSES, QUERIES, *tree_arrays.list_blocks(state.arrays)
        arrays = {name: state.arrays[name] for name in names if has_array(state.arrays, name)}
        if not is_before_third_revision(state.arrays):
            arrays[NETWORK] = arrays.pop(DELIVERED)
        declarations = {name: Dense(array.size, UNCOMPRESSED_BITS) for name, array in arrays.items()}
        return StageView(
            self.algorithm.get_view(state.arrays) | arrays,
            {**list_download_segments(self.algorithm, state.arrays), **declarations},
        )

    def merge_sum(self, state: RunState, total: UploadSum) -> StageResult:
        """Complete the step. Each skipped round of boosting uses up one of the spare rounds."""
        stage = self.stage
        if not total.payload_count:
            if stage.spare_round_count:
                return StageResult(
                    replace(stage, spare_round_count=stage.spare_round_count - 1), is_applied=False
                )
            return dataclasses.replace(self._finish_forest(state.arrays, {}), is_applied=False)
        sums = total.decode()
        match stage.step:
            case "categories":
                ranks = rank_categories(sums[CATEGORY_COUNTS].reshape(-1, 2), len(self.schema.categorical))
                stage = replace(stage, step="bins", entity=choose_entity(sums[ENTITY_GAINS]))
                return StageResult(stage, {CATEGORY_RANKS: cast(Vector, ranks)})
            case "bins":
                binning = tree_arrays.read_binning(sums, self.schema)
                forest = initialize_forest(
                    binning,
                    self._options,
                    max(float(sums[HESSIAN][0]), 0),
                    self._list_ignored_columns(len(binning.ranks)),
                )
                stage = replace(stage, step="boosting", norm_limit=min(1.0, 4 / total.payload_count))
                return StageResult(stage, {BIN_MASSES: sums[BIN_MASSES]} | self._pack_growth(forest))
            case "boosting":
                if not stage.has_gain_test:
                    return self._grow_trees(state.arrays, total)
                return self._test_gain(state, total, gain_test.estimate_gain(sums[GAIN_TERMS]))

    def _test_gain(self, state: RunState, total: UploadSum, estimate: gain_test.GainEstimate) -> StageResult:
        """Grow the trees further, or discard them together with the evaluation's step that weights them."""
        figures = dict(zip(TREE_GAIN_METRICS, estimate, strict=True))
        if stage := revise_rounds(self.stage, estimate):
            result = dataclasses.replace(self, stage=stage)._grow_trees(state.arrays, total)
            return dataclasses.replace(result, metrics=figures)
        changes = _clear_arrays(state.arrays) | deliver_forest(state.arrays, 0)
        return complete_step(self.stage.evaluation, state, changes, figures | {TREE_WEIGHT_METRIC: 0.0})

    @property
    def _options(self) -> TreeOptions:
        default, round_count = TreeOptions(), self.stage.round_count
        rate = default.learning_rate * default.round_count / round_count
        if self.stage.gain_test:
            rate = min(
                rate * (round_count / default.round_count) ** _TOTAL_RATE_EXPONENT, default.learning_rate
            )
        return replace(
            default if self.stage.gain_test else _FIRST_OPTIONS,
            round_count=round_count,
            learning_rate=min(rate, _MAX_LEARNING_RATE),
            seed=self.seed,
        )

    def _list_ignored_columns(self, column_count: int) -> list[int]:
        if self.columns is None:
            return []
        start = column_count - len(self.schema.categorical)
        selected = {*self.columns.numeric, *(start + index for index in self.columns.categorical)}
        return sorted({*range(len(self.schema.numeric)), *range(start, column_count)} - selected)

    def _read_plan(self, arrays: Arrays) -> Plan:
        return tree_arrays.unpack_plan(arrays[QUERIES], tree_arrays.read_binning(arrays, self.schema))

    def _pack_growth(self, forest: ForestState) -> Arrays:
        plan = plan_round(forest, self._options)
        return {GROWTH: tree_arrays.pack_growth(forest), QUERIES: tree_arrays.pack_plan(plan)}

    def _grow_trees(self, arrays: Arrays, total: UploadSum) -> StageResult:
        stage, binning = self.stage, tree_arrays.read_binning(arrays, self.schema)
        plan = tree_arrays.unpack_plan(arrays[QUERIES], binning)
        forest = tree_arrays.unpack_growth(arrays[GROWTH], binning, stage.completed_round_count)
        forest = merge_sum(forest, plan, total.decode()[HISTOGRAMS] * plan.list_scales(), self._options)
        changes = tree_arrays.append_trees(arrays, forest.trees)
        if not forest.growing:
            return self._finish_forest(arrays, changes)
        norms, limit = list_bucket_edges(total.get_norm_histograms()[HISTOGRAMS]), stage.norm_limit
        if norms:
            limit = _LIMIT_FACTOR * norms[min(math.ceil(_IGNORED_SHARE * len(norms)), len(norms) - 1)]
        stage = replace(stage, completed_round_count=forest.round, norm_limit=limit)
        if stage.free_bytes is not None:
            # An upload's size depends on the drawn columns, so the plan can be too optimistic.
            free_bytes = stage.free_bytes - (byte_count := total.layout.payload_size + _OVERHEAD_BYTES)
            round_count = min(stage.round_count, forest.round + max(free_bytes // byte_count, 1))
            stage = replace(stage, free_bytes=free_bytes, round_count=round_count)
        return StageResult(stage, changes | dataclasses.replace(self, stage=stage)._pack_growth(forest))

    def _finish_forest(self, arrays: Arrays, changes: Arrays) -> StageResult:
        """Hand the complete trees to the evaluation, and clear this stage's arrays."""
        arrays = arrays | changes
        result = _clear_arrays(arrays)
        if trees := tree_arrays.read_trees(arrays):
            ranks = np.asarray(arrays[CATEGORY_RANKS], np.uint8)
            result[NEW_FOREST] = cast(Vector, pack_forest(Forest(ranks, self.stage.entity, trees)))
        return StageResult(self.stage.evaluation, result)


def _clear_arrays(arrays: Arrays) -> Arrays:
    return dict.fromkeys(
        (CATEGORY_RANKS, BIN_MASSES, GROWTH, QUERIES, *tree_arrays.list_blocks(arrays)), EMPTY
    )
