"""When the training rounds keep a checkpoint, when an evaluation follows them, and what a run delivers."""

from dataclasses import dataclass, replace

import msgspec

from fallowmere.bilevel.algorithm import CONVERGED
from fallowmere.bilevel.default import restart
from fallowmere.bilevel.default.algorithm import Fallowmere
from fallowmere.bilevel.problem import Arrays
from fallowmere.bilevel.segments import Changes
from fallowmere.codec.layout import Segment
from fallowmere.masking.masked_sum import UploadSum
from fallowmere.models.model import Model
from fallowmere.protocol.settings import MAX_AUTOMATIC_ROUND_COUNT
from fallowmere.stages import presence
from fallowmere.stages.baseline import BASELINE
from fallowmere.stages.bilevel import BilevelServer
from fallowmere.stages.candidates import (
    DELIVERED,
    get_checkpoint_name,
    has_array,
    pack_current_model,
    read_delivered_model,
    select_members,
)
from fallowmere.stages.evaluation import keeps_checkpoints, list_steps, start_evaluation
from fallowmere.stages.interface import RunState, StageResult, StageView
from fallowmere.stages.revision import is_before_fourth_revision, is_first_revision
from fallowmere.stages.states import EvaluationState, EvaluationStep, StageState, TrainingState

# The shares of the algorithm's horizon at which a model is kept. Their number bounds the evaluation's cost.
CHECKPOINT_PROGRESS = (0.15, 0.25, 0.35, 0.5, 0.7)
# A shorter run is still improving in every round, so it only needs a comparison with its parent.
MIN_STEP_COUNT = 12
RESTART_METRIC = "restarted"  # 1 in the round in which a warm start restarts its dense matrices.


@dataclass(frozen=True)
class EvaluatedTrainingServer:
    """Implements `ServerStage`: the rounds of `training`, in a run whose `rounds.count` is `round_count`."""

    training: BilevelServer
    stage: TrainingState
    model: Model
    algorithm: Fallowmere
    round_count: int | None

    def create_segments(self, state: RunState) -> tuple[Segment, ...]:
        """Return the algorithm's segments. Late in a run that may replace a model, they count its banks."""
        step_count, horizon, census = self.algorithm.get_progress(state.arrays)
        counts_presence = (
            (has_array(state.arrays, DELIVERED) or BASELINE in state.arrays)
            and not is_first_revision(state.arrays)
            and 0 < census.bank_count <= restart.PRESENCE_BANK_COUNTS[0]
            and step_count >= presence.START_SHARE * min(horizon, self.round_count or horizon)
        )
        return self.training.create_segments(state, counts_presence)

    def create_view(self, state: RunState) -> StageView:
        """Return the algorithm's view. Checkpoints are not downloaded before the evaluation."""
        return self.training.create_view(state)

    def merge_sum(self, state: RunState, total: UploadSum) -> StageResult:
        """Take the algorithm's step, keep the previous model if a checkpoint is due, and pick the stage."""
        result, stage = self.training.merge_sum(state, total), self.stage
        if changes := self._restart_training(state, result):
            metrics = result.metrics | {CONVERGED: 0.0, RESTART_METRIC: 1.0}
            result = replace(result, changes={**result.changes, **changes}, metrics=metrics)
            if is_first_revision(state.arrays):
                return result
            # Under an untrained network the banks' directions are larger, and they agree.
            return replace(result, limits=state.limits._replace(norm_limits={}), resets_estimates=True)
        step_count, horizon, _ = self.algorithm.get_progress(state.arrays)
        passed_count = sum(0 < share * horizon <= step_count for share in CHECKPOINT_PROGRESS)
        if passed_count > stage.passed_checkpoint_count and keeps_checkpoints(self.model):
            checkpoint = {get_checkpoint_name(state.round): pack_current_model(self.algorithm, state.arrays)}
            result = replace(result, changes={**result.changes, **checkpoint})
            stage = msgspec.structs.replace(
                stage,
                checkpoint_rounds=(*stage.checkpoint_rounds, state.round),
                passed_checkpoint_count=passed_count,
            )
        if steps := self._plan_steps(state, result, step_count + result.is_applied):
            return replace(result, next_stage=start_evaluation(stage, steps, self.algorithm, state))
        return replace(result, next_stage=stage)

    def _restart_training(self, state: RunState, result: StageResult) -> Changes:
        """Return the changes of a warm start that restarts after the step `result`, or none."""
        if self.stage.evaluated_round:
            return {}
        remaining_count = (self.round_count or MAX_AUTOMATIC_ROUND_COUNT) - state.round - 1
        step_count = remaining_count - len(list_steps(self.model)) - (BASELINE in state.arrays)
        if step_count < MIN_STEP_COUNT:
            return {}
        return self.algorithm.restart_training(
            state.arrays, result.changes, step_count, is_first_revision=is_first_revision(state.arrays)
        )

    def _is_extended(self, state: RunState) -> bool:
        """Return whether the run had finished, and is of a revision that compares its two versions."""
        has_finished = self.stage.evaluated_round is not None and not self.stage.is_further_cycle
        return has_finished and not is_before_fourth_revision(state.arrays)

    def _plan_steps(
        self, state: RunState, result: StageResult, step_count: int
    ) -> tuple[EvaluationStep, ...]:
        """Return the steps that begin after this round: none, or as many as the run has rounds left."""
        has_parent = has_array(state.arrays, DELIVERED)
        steps = list_steps(self.model, has_parent)
        last_steps: tuple[EvaluationStep, ...] = ("baseline",) if BASELINE in state.arrays else ()
        remaining_count = (self.round_count or MAX_AUTOMATIC_ROUND_COUNT) - state.round - 1 - len(last_steps)
        if has_parent and self._is_extended(state) and remaining_count > 0:
            if remaining_count == 1:  # The network must not change without a comparison of the versions.
                return ()
            last_steps, remaining_count = (*last_steps, "extension"), remaining_count - 1
        has_converged = result.metrics.get(CONVERGED, state.arrays[CONVERGED][0])
        if self.round_count is None and has_converged and not self.stage.has_evaluated_convergence:
            return *steps, *last_steps
        if has_parent and remaining_count == 1:
            return "comparison", *last_steps
        if 0 < remaining_count <= len(steps) and step_count >= MIN_STEP_COUNT:
            return *steps[:remaining_count], *last_steps
        return last_steps if remaining_count == 0 else ()


def find_delivered_model(stage: StageState, round_count: int | None, state: RunState) -> Arrays | None:
    """Return the model of `state`, or None if that is the algorithm's latest.

    No evaluation has checked the latest model, so it does not replace the parent at the end of a run, nor
    while a restarted network or a further cycle is still being trained.
    """
    is_chosen = isinstance(stage, EvaluationState) or state.round >= (
        round_count or MAX_AUTOMATIC_ROUND_COUNT
    )
    if isinstance(stage, TrainingState):
        is_chosen |= stage.evaluated_round == state.round or stage.is_further_cycle
        is_chosen |= round_count is None and stage.has_evaluated_convergence
        is_chosen |= restart.is_restarted(state.arrays) and stage.evaluated_round is None
    if not (is_chosen and has_array(state.arrays, DELIVERED)):
        return None
    return read_delivered_model(state.arrays) | select_members(state.arrays)
