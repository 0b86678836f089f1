"""When a further cycle of training follows the first (`fallowmere.bilevel.default.extension`).

A cold start evaluates its first cycle, so that the banks can score with it meanwhile. A warm start does not:
they have its parent, with which its only evaluation must compare the result.
"""

import dataclasses
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from fallowmere.bilevel.default.algorithm import Fallowmere
from fallowmere.codec.layout import Segment
from fallowmere.masking.masked_sum import UploadSum
from fallowmere.protocol.settings import MAX_AUTOMATIC_ROUND_COUNT
from fallowmere.stages.interface import RunState, ServerStage, StageResult, StageView
from fallowmere.stages.states import EvaluationState, TrainingState
from fallowmere.stages.tree_schedule import ROUNDS_PER_BUDGET_HOUR, TreeBudget

_ROUND_BYTES = 450_000  # An upload of the large network, with its envelope and the protocol's messages.
# For the evaluation and the trees. The trees' bytes are those of a quarter as many training rounds.
_RESERVED_ROUND_COUNT = 2 * ROUNDS_PER_BUDGET_HOUR


@dataclass(frozen=True)
class ExtendingServer:
    """Implements `ServerStage`: the rounds of `server`, whose state is `stage`."""

    server: ServerStage
    stage: TrainingState | EvaluationState
    algorithm: Fallowmere
    budget: TreeBudget

    def create_segments(self, state: RunState) -> tuple[Segment, ...]:
        """Return the segments of `server`."""
        return self.server.create_segments(state)

    def create_view(self, state: RunState) -> StageView:
        """Return the view of `server`."""
        return self.server.create_view(state)

    def merge_sum(self, state: RunState, total: UploadSum) -> StageResult:
        """Return the result of `server`, after which training goes on if a further cycle is due."""
        result = self.server.merge_sum(state, total)
        if not result.is_applied or (training := self._find_continuation(state, result)) is None:
            return result
        arrays = {name: item for name, item in result.changes.items() if isinstance(item, np.ndarray)}
        bank_count = self.algorithm.get_progress(state.arrays)[2].bank_count
        step_count = min(
            self.budget.count_free_bytes(bank_count) / _ROUND_BYTES - _RESERVED_ROUND_COUNT / 4,
            MAX_AUTOMATIC_ROUND_COUNT - state.round - _RESERVED_ROUND_COUNT,
        )
        if not (changes := self.algorithm.extend_training(state.arrays | arrays, step_count)):
            return result
        return dataclasses.replace(result, next_stage=training, changes={**result.changes, **changes})

    def _find_continuation(self, state: RunState, result: StageResult) -> TrainingState | None:
        """Return the first state of a further cycle, or None if none can follow this round."""
        stage, following = self.stage, result.next_stage
        if isinstance(stage, TrainingState):
            return (
                following.training
                if isinstance(following, EvaluationState) and following.has_parent
                else None
            )
        is_correcting = isinstance(following, EvaluationState) and "correction" in following.steps
        if stage.has_parent or stage.steps[0] != "correction" or is_correcting:
            return None
        return replace(stage.training, evaluated_round=state.round + 1, is_further_cycle=True)
