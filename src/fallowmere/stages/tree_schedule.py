"""Whether shared trees follow the evaluation of the network, and for how many rounds."""

import dataclasses
from dataclasses import dataclass

from msgspec.structs import replace

from fallowmere.codec.layout import Segment
from fallowmere.masking.masked_sum import UploadSum
from fallowmere.protocol.settings import MAX_AUTOMATIC_ROUND_COUNT
from fallowmere.stages.evaluation import EvaluationServer
from fallowmere.stages.interface import RunState, StageResult, StageView
from fallowmere.stages.mixture import needs_new_forest
from fallowmere.stages.states import TreeState

ROUNDS_PER_BUDGET_HOUR, MIN_ROUND_COUNT, MAX_ROUND_COUNT = 100, 30, 400
# With fewer fraud labels in the consortium, the trees do not improve on the network.
MIN_FRAUD_COUNT = 2000
# An upload with its envelope and the protocol's messages; and the first two rounds, for each column.
_ROUND_BYTES, _FIXED_BYTES, _COLUMN_BYTES = 75_000, 100_000, 1024
# The protocol keeps a reserve of the budget, and a bank may be selected more often than the average.
_USABLE_BUDGET_SHARE = 0.8
_SPARE_ROUND_SHARE = 0.2


@dataclass(frozen=True)
class TreeBudget:
    """What the trees may upload.

    Attributes:
        window_bytes, hours: A bank's budget in one window, and `training.budget_hours`.
        spent_bytes: What a bank has uploaded if it was in every round so far.
    """

    window_bytes: int
    hours: float
    spent_bytes: int
    cohort_size: int
    column_count: int

    def count_free_bytes(self, bank_count: float) -> int:
        """Return the bytes for one upload in each round of boosting, if `bank_count` banks take turns."""
        share = min(self.cohort_size / max(bank_count, 1), 1)
        free_bytes = _USABLE_BUDGET_SHARE * self.hours * self.window_bytes / share - self.spent_bytes
        return int(free_bytes - _FIXED_BYTES - _COLUMN_BYTES * self.column_count)

    def count_rounds(self, bank_count: float) -> int:
        """Return the most rounds of boosting of the usual size that fit."""
        affordable_count = self.count_free_bytes(bank_count) / _ROUND_BYTES
        return int(min(affordable_count, ROUNDS_PER_BUDGET_HOUR * max(self.hours, 1), MAX_ROUND_COUNT))


@dataclass(frozen=True)
class TreePlanningServer:
    """Implements `ServerStage`: the rounds of `evaluation`, whose last correction the trees follow."""

    evaluation: EvaluationServer
    budget: TreeBudget

    def create_segments(self, state: RunState) -> tuple[Segment, ...]:
        """Return the evaluation's segments."""
        return self.evaluation.create_segments(state)

    def create_view(self, state: RunState) -> StageView:
        """Return the evaluation's view."""
        return self.evaluation.create_view(state)

    def merge_sum(self, state: RunState, total: UploadSum) -> StageResult:
        """Complete the evaluation's step, and insert the trees and their weighting if they are due."""
        result, stage = self.evaluation.merge_sum(state, total), self.evaluation.stage
        step, *later_steps = stage.steps
        if not result.is_applied or step != "correction" or "correction" in later_steps:
            return result
        if not needs_new_forest(state.arrays, result.metrics):
            return result
        census = self.evaluation.algorithm.get_progress(state.arrays)[2]
        remaining_count = MAX_AUTOMATIC_ROUND_COUNT - state.round - len(stage.steps) - 3
        round_count = min(
            self.budget.count_rounds(census.bank_count), int(remaining_count / (1 + _SPARE_ROUND_SHARE))
        )
        if round_count < MIN_ROUND_COUNT or census.example_count < MIN_FRAUD_COUNT:
            return result
        following = replace(stage, steps=("mixture", *later_steps), figures=result.metrics)
        trees = TreeState(
            following,
            round_count,
            int(_SPARE_ROUND_SHARE * round_count),
            free_bytes=self.budget.count_free_bytes(census.bank_count),
        )
        return dataclasses.replace(result, next_stage=trees)
