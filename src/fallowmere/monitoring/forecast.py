"""Estimates when a run ends."""

import math
import statistics

from fallowmere.bilevel.default.options import DEFAULT_MAX_ROUNDS, FallowmereOptions
from fallowmere.bilevel.registry import ALGORITHMS, parse_options
from fallowmere.monitoring.observation import Observation
from fallowmere.protocol.settings import (
    ABANDONED_COUNT_METRIC,
    CONVERGED_METRIC,
    DEFAULT_ROUND_COUNT,
    MAX_AUTOMATIC_ROUND_COUNT,
)
from fallowmere.stages.states import EVALUATION_ROUNDS_METRIC

# The number of training rounds that the algorithm has planned for the banks' data.
HORIZON_METRIC = "horizon"
# The length of `stages.evaluation.list_steps` for a built-in model. A custom model has fewer steps.
MAX_EVALUATION_ROUND_COUNT = 4


def get_round_limit(observation: Observation) -> int:
    """Return the latest round with which the network's training and evaluation, or then the trees, end."""
    history = observation.history
    abandoned_count = round(history.find_metric(ABANDONED_COUNT_METRIC) or 0)
    if observation.run.rounds.count:
        return observation.run.rounds.count + abandoned_count
    if history.rounds and (remaining_count := history.rounds[-1].metrics.get(EVALUATION_ROUNDS_METRIC)):
        return history.committed_rounds + round(remaining_count)
    training, max_rounds = observation.run.training, None
    if training.algorithm in ALGORITHMS:
        options = parse_options(training.algorithm, training.head_mode, training.options)
        max_rounds = (
            (options.max_rounds or DEFAULT_MAX_ROUNDS) if isinstance(options, FallowmereOptions) else None
        )
    if horizon := history.find_metric(HORIZON_METRIC) or max_rounds:
        evaluation_count = MAX_EVALUATION_ROUND_COUNT if training.algorithm == "default" else 0
        # Round 1 fits the scaling, and the algorithm does not count it.
        return min(math.ceil(horizon) + 1 + evaluation_count + abandoned_count, MAX_AUTOMATIC_ROUND_COUNT)
    detects_convergence = history.find_metric(CONVERGED_METRIC) is not None
    return MAX_AUTOMATIC_ROUND_COUNT if detects_convergence else DEFAULT_ROUND_COUNT


def estimate_remaining_seconds(observation: Observation, round_limit: int) -> float | None:
    """Return the time until round `round_limit` is committed, or None before any round has been timed.

    If one window's budget pays for `n` rounds, a round cannot end earlier than one window after the
    round `n` before it.
    """
    history, leader = observation.history, observation.leader
    if leader is None or not (round_seconds := history.typical_round_seconds):
        return None
    window_seconds, head_round = observation.run.budget.window_seconds, history.committed_rounds
    now = history.rounds[-1].time + observation.seconds_since_commit

    def estimate_delay(round_number: int) -> float:
        if round_number <= head_round:
            return history.rounds[round_number].time - now
        return (leader.resume_seconds or 0) + (round_number - head_round) * round_seconds

    delays = [estimate_delay(max(round_limit, head_round + 1))]
    charged_round_count = sum(point.time > now - window_seconds for point in history.rounds[1:])
    usages = [usage for usage in observation.bytes_by_bank.values() if usage]
    if charged_round_count and usages:
        rounds_per_window = max(int(charged_round_count * leader.budget_bytes / statistics.fmean(usages)), 1)
        earlier_rounds = range(round_limit, max(head_round - rounds_per_window, 0), -rounds_per_window)
        delays += [
            estimate_delay(number) + index * window_seconds for index, number in enumerate(earlier_rounds)
        ]
    return max(delays)
