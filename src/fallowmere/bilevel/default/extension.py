"""A further cycle of training, after the evaluation of a first one that `max_rounds` has cut short.

The first cycle delivers a model early. The steps then grow again, and shrink until a later horizon: a warm
restart (Loshchilov and Hutter, 2017). journal/large-consortia.md has the gain.
"""

from dataclasses import replace

import numpy as np

from fallowmere.bilevel.algorithm import CONVERGED
from fallowmere.bilevel.arrays import create_scalar, get_scalar
from fallowmere.bilevel.default import server
from fallowmere.bilevel.default.packing import pack_state, unpack_state
from fallowmere.bilevel.default.settings import Settings
from fallowmere.bilevel.default.state import ServerState
from fallowmere.bilevel.problem import Arrays

EXTENSION = "extension"  # The array of a state with `Settings.extension`.
MAX_PASS_COUNT = 4  # Once a run has drawn each example this often on average, further rounds gain little.


def get_extension(state: Arrays) -> tuple[float, float] | None:
    """Return the `Settings.extension` of `state`."""
    return (float(state[EXTENSION][0]), float(state[EXTENSION][1])) if EXTENSION in state else None


def count_fresh_rounds(settings: Settings, state: ServerState) -> float:
    """Return the number of rounds in which cohorts like the earlier ones make MAX_PASS_COUNT passes."""
    cohort_size = state.census.contribution_count / state.round
    round_example_count = cohort_size * server.compute_mean_weight(settings, state) ** 2
    return MAX_PASS_COUNT * state.census.example_count / round_example_count


def extend_training(settings: Settings, state: Arrays, max_step_count: float) -> Arrays:
    """Return the changes that begin a cycle of at most `max_step_count` steps, or none.

    A run has at most one. It must be at least as long as the first, since a shorter one gains little.
    """
    is_first_cycle = settings.extension is None and settings.horizon_share == 1
    if not (settings.structure.max_extension_rounds and is_first_cycle and get_scalar(state, CONVERGED)):
        return {}
    current = unpack_state(ServerState, state)
    useful_count = min(server.count_useful_rounds(current), count_fresh_rounds(settings, current))
    useful_count -= current.round
    if (max_round_count := settings.options.max_extension_rounds) is None:
        max_round_count = settings.structure.max_extension_rounds
    step_count = int(min(useful_count, max_step_count, max_round_count))
    has_stopped_early = current.round < server.compute_horizon(settings, current)
    if has_stopped_early or step_count < current.round:
        return {}
    stopping = replace(
        current.stopping, best_loss=current.stopping.smoothed_loss, best_round=current.round - 1
    )
    return pack_state(replace(current, stopping=stopping)) | {
        EXTENSION: np.array([current.round, current.round + step_count], np.float32),
        CONVERGED: create_scalar(0),
    }
