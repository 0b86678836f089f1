"""Whether shared trees follow the evaluation of the network, and for how many rounds."""

import dataclasses
import math
from dataclasses import dataclass
from typing import cast

import numpy as np
from msgspec.structs import replace

from fallowmere.bilevel.default.census import LOG_FACTOR_DEVIATION, Census
from fallowmere.bilevel.default.stopping import VALIDATION_SHARE
from fallowmere.bilevel.problem import Arrays
from fallowmere.codec.layout import Segment
from fallowmere.masking.masked_sum import UploadSum
from fallowmere.protocol.settings import MAX_AUTOMATIC_ROUND_COUNT
from fallowmere.stages.evaluation import EvaluationServer, complete_step
from fallowmere.stages.interface import RunState, StageResult, StageView
from fallowmere.stages.mixture import needs_new_forest
from fallowmere.stages.revision import is_before_third_revision, is_first_revision
from fallowmere.stages.states import TREE_WEIGHTS, EvaluationState, GainTest, TreeState
from fallowmere.trees.gain_test import GainEstimate

ROUNDS_PER_BUDGET_HOUR, MIN_ROUND_COUNT, MAX_ROUND_COUNT = 100, 30, 400
# With fewer fraud labels in the consortium, too few are held out to weight the trees.
MIN_FRAUD_COUNT, _FIRST_MIN_FRAUD_COUNT = 250, 2000
# With fewer, the rounds fall with the root of their number.
FULL_FRAUD_COUNT = 2500
# An upload with its envelope and the protocol's messages; and the first two rounds, for each column.
_ROUND_BYTES, _FIXED_BYTES, _COLUMN_BYTES = 75_000, 100_000, 1024
# The protocol keeps a reserve of the budget, and a bank may be selected more often than the average.
_USABLE_BUDGET_SHARE = 0.8
_SPARE_ROUND_SHARE = 0.2
# The trees end if their gain, in nats for each fraud label, is surely below that of their number of banks. In
# a large consortium they help less often, and every round waits for banks that prepare their rows. A smaller
# one holds out too few frauds for that test, and its rounds are cheap.
_MIN_GAINS, _BANK_COUNTS = (0.001, 0.005), (50, 300)
_FULL_GAIN_ROUND_COUNT = 24  # Earlier, the required gain is lower in proportion.
# Trees that surely gain this much get that many times their rounds (journal/tree-gain-test.md).
LARGE_GAIN, _EXTENSION_FACTOR = 0.02, 2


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

    def count_rounds(self, bank_count: float, factor: int = 1) -> int:
        """Return the most rounds of boosting of the usual size that fit, up to `factor` times the usual."""
        affordable_count = self.count_free_bytes(bank_count) / _ROUND_BYTES
        usual_count = ROUNDS_PER_BUDGET_HOUR * max(self.hours, 1)
        return int(min(affordable_count, factor * usual_count, MAX_ROUND_COUNT))


@dataclass(frozen=True)
class TreePlanningServer:
    """Implements `ServerStage`: the rounds of `evaluation`, whose last correction the trees follow.

    The run has no `rounds.count`, so it can omit a step.
    """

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
        if result.is_applied and _has_converged_correction(stage, state, result):
            stage = replace(stage, steps=stage.steps[1:])
            result = complete_step(stage, state, cast(Arrays, result.changes), result.metrics)
        step, *later_steps = stage.steps
        if not result.is_applied or step != "correction" or "correction" in later_steps:
            return result
        if not needs_new_forest(state.arrays, result.metrics):
            return result
        census = self.evaluation.algorithm.get_progress(state.arrays)[2]
        remaining_count = MAX_AUTOMATIC_ROUND_COUNT - state.round - len(stage.steps) - 3
        round_count, max_round_count = (
            min(
                self.budget.count_rounds(census.bank_count, factor),
                int(remaining_count / (1 + _SPARE_ROUND_SHARE)),
            )
            for factor in (1, _EXTENSION_FACTOR)
        )
        is_first = is_first_revision(state.arrays)
        if round_count < MIN_ROUND_COUNT or not has_enough_frauds(census, is_first):
            return result
        if not is_first:
            if (
                result.metrics.get("evaluation_min_fraud_count", math.inf)
                < VALIDATION_SHARE * MIN_FRAUD_COUNT
            ):
                return result
            share = math.sqrt(min(census.example_count / FULL_FRAUD_COUNT, 1))
            round_count, max_round_count = (
                max(int(share * count), MIN_ROUND_COUNT) for count in (round_count, max_round_count)
            )
        following = replace(stage, steps=("mixture", *later_steps), figures=result.metrics)
        trees = TreeState(
            following,
            round_count,
            int(_SPARE_ROUND_SHARE * round_count),
            free_bytes=self.budget.count_free_bytes(census.bank_count),
        )
        if not is_first:
            trees = replace(
                trees,
                evaluation=replace(following, tree_weights=TREE_WEIGHTS),
                gain_test=GainTest(round(census.bank_count), max_round_count),
            )
        return dataclasses.replace(result, next_stage=trees)


def _has_converged_correction(stage: EvaluationState, state: RunState, result: StageResult) -> bool:
    """Return whether a second Newton step is next, which would repeat a first one that changed nothing."""
    is_first_step = stage.steps[:2] == ("correction", "correction")
    return (
        is_first_step
        and not result.metrics["evaluation_is_corrected"]
        and not is_before_third_revision(state.arrays)
    )


def revise_rounds(stage: TreeState, estimate: GainEstimate) -> TreeState | None:
    """Return `stage` after a test of its gain, or None if the trees would get no useful weight."""
    assert stage.gain_test
    progress = min(stage.completed_round_count / _FULL_GAIN_ROUND_COUNT, 1)
    min_gain = np.interp(stage.gain_test.bank_count, _BANK_COUNTS, _MIN_GAINS, left=0)
    if estimate.upper_bound < progress * min_gain:
        return None
    if estimate.lower_bound < LARGE_GAIN or stage.gain_test.max_round_count <= stage.round_count:
        return stage
    added_count = stage.gain_test.max_round_count - stage.round_count
    return replace(
        stage,
        round_count=stage.round_count + added_count,
        spare_round_count=stage.spare_round_count + int(_SPARE_ROUND_SHARE * added_count),
        gain_test=replace(stage.gain_test, max_round_count=0),
    )


def has_enough_frauds(census: Census, is_first: bool) -> bool:
    """Return whether a run grows trees. `is_first` says whether it has the first revision of the rules."""
    if not is_first:
        return census.example_count >= MIN_FRAUD_COUNT
    # So high a limit is within the error of the banks' secret factors, which must not decide.
    log_error = LOG_FACTOR_DEVIATION / math.sqrt(max(census.contribution_count, 1))
    return census.example_count * math.exp(2 * log_error) >= _FIRST_MIN_FRAUD_COUNT
