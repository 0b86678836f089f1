"""The metrics by which a commit tells the leader about the next round."""

from fallowmere.bilevel.algorithm import CONVERGED
from fallowmere.bilevel.problem import Arrays
from fallowmere.protocol.settings import CONVERGED_METRIC, NEXT_MODEL_COUNT_METRIC
from fallowmere.protocol.verdicts import REPEATED_SUM_METRIC
from fallowmere.stages.states import (
    EVALUATION_ROUNDS_METRIC,
    EvaluationState,
    StageState,
    TrainingState,
    TreeState,
)

# Labelling and binning its rows takes a bank about as long as scoring this many models.
_TREE_PREPARATION_COST = 4.0


def describe_next_round(stage: StageState, arrays: Arrays) -> dict[str, float]:
    """Return the metrics by which the leader ends a run, or schedules its next round."""
    metrics: dict[str, float] = {}
    if CONVERGED in arrays:
        has_ended = arrays[CONVERGED][0] != 0 and not isinstance(stage, EvaluationState | TreeState)
        metrics[CONVERGED_METRIC] = float(has_ended)
    if isinstance(stage, EvaluationState):
        metrics[EVALUATION_ROUNDS_METRIC] = float(len(stage.steps))
        metrics[NEXT_MODEL_COUNT_METRIC] = float(stage.model_count)
    if isinstance(stage, TreeState):
        metrics[EVALUATION_ROUNDS_METRIC] = float(stage.remaining_round_count)
        if stage.step != "boosting":
            metrics[NEXT_MODEL_COUNT_METRIC] = _TREE_PREPARATION_COST
    return metrics


def report_repeated_sum(stage: StageState, next_stage: StageState, is_applied: bool) -> dict[str, float]:
    """Return REPEATED_SUM_METRIC if each bank's next upload has nearly the values of this round's.

    The difference of two such sums would reveal a bank that only one of them has. Other rounds draw new rows,
    but only training draws them anew when it repeats a skipped round.
    """
    is_evaluation = isinstance(stage, EvaluationState) and isinstance(next_stage, EvaluationState)
    is_repetition = not is_applied and not isinstance(stage, TrainingState)
    return {REPEATED_SUM_METRIC: 1.0} if is_evaluation or is_repetition else {}
