"""Whether a warm start continues from its parent's dense matrices or restarts them.

A network that was fitted to less data keeps its errors, and one that trains on with the same data overfits:
both end below a cold start (journal/warm-start-restarts.md). So a run with enough new rows restarts, and any
other is frozen: in a short horizon, only the table rows with significant new evidence change.
"""

from dataclasses import replace

import numpy as np

from fallowmere.bilevel.algorithm import CONVERGED
from fallowmere.bilevel.arrays import create_scalar, get_group, get_scalar
from fallowmere.bilevel.default import server, tables
from fallowmere.bilevel.default.census import Census
from fallowmere.bilevel.default.packing import pack_state, unpack_state
from fallowmere.bilevel.default.row_sketch import count_banks, create_empty_sketch, measure_novelty
from fallowmere.bilevel.default.settings import Settings
from fallowmere.bilevel.default.state import (
    INITIAL_HEAD_PRECISION,
    NEW_ROWS,
    ROW_OVERLAP,
    PrivatePrior,
    ServerState,
    create_server_state,
)
from fallowmere.bilevel.problem import EFFECTS, OFFSET_MEANS, ROW_SKETCH, Arrays, Vector
from fallowmere.bilevel.segments import Changes, RowValues

# Arrays of a warm start's state. A restart empties the first, which is the point of a cold start.
COLD_POINT, PARENT_SKETCH, PARENT_BANK_COUNT = "cold_point", "parent_sketch", "parent_bank_count"
# The share of new rows that restarts a run, at these numbers of fraud labels. A small consortium gains most
# from each new label, and trains quickly. At 0.04, tables have grown by a tenth or have a twentieth replaced.
MIN_NEW_SHARES, EXAMPLE_COUNTS = (0.004, 0.04), (30_000, 200_000)
# A restart forgets absent banks. It needs this share of the parent's, and more if the parent has no sketch.
MIN_PRESENT_SHARE, MIN_BLIND_PRESENT_SHARE = 0.8, 0.95
FROZEN_HORIZON_SHARE, MIN_ADOPTED_CHANGE = 0.4, 2.5
MIN_TRAINED_SHARE = 0.6  # A network counts as trained after this share of its horizon.


def is_restarted(state: Arrays) -> bool:
    """Return whether `state` is a warm start that has left its parent's dense matrices."""
    return COLD_POINT in state and not state[COLD_POINT].size


def has_parent_sketch(state: Arrays) -> bool:
    """Return whether `state` is a warm start that knows the rows of its parent."""
    return PARENT_SKETCH in state and count_banks(state[PARENT_SKETCH]) > 0


def is_continued(state: Arrays) -> bool:
    """Return whether `state` continues from the dense matrices of a parent that was trained to its end."""
    return has_parent_sketch(state) and not is_restarted(state)


def _get_min_new_share(state: Arrays) -> float:
    example_count = unpack_state(Census, get_group("census", state)).example_count
    return float(np.interp(example_count, EXAMPLE_COUNTS, MIN_NEW_SHARES))


def is_frozen(state: Arrays) -> bool:
    """Return whether only catch-up steps change the model, because the parent has fitted nearly all rows."""
    return is_continued(state) and get_scalar(state, ROW_OVERLAP) > 1 - _get_min_new_share(state)


def needs_restart(state: Arrays) -> bool:
    """Return whether the banks that have contributed so far have enough rows that the parent may lack."""
    if COLD_POINT not in state or is_restarted(state):
        return False
    present_share = count_banks(state[ROW_SKETCH]) / get_scalar(state, PARENT_BANK_COUNT)
    if not has_parent_sketch(state):
        return present_share >= MIN_BLIND_PRESENT_SHARE
    novelty = measure_novelty(state[ROW_SKETCH], state[PARENT_SKETCH])
    return present_share >= MIN_PRESENT_SHARE and novelty.overlap <= 1 - _get_min_new_share(state)


def restart_training(settings: Settings, previous: Arrays, step: Changes, max_step_count: float) -> Arrays:
    """Return the changes that restart a warm start after `step`, if it needs that and has the steps left.

    The tables stay, because they forget by themselves. So does the census.
    """
    state = previous | {name: change for name, change in step.items() if isinstance(change, np.ndarray)}
    if not needs_restart(state):
        return {}
    current = unpack_state(ServerState, state)
    if max_step_count < MIN_TRAINED_SHARE * server.compute_horizon(settings, current):
        return {}
    offset_means = settings.structure.create_optional_blocks().get(OFFSET_MEANS, current.initial_offset_means)
    initial = create_server_state(
        settings,
        current.block_sizes,
        state[COLD_POINT],
        np.zeros_like(current.weighting.logits),
        PrivatePrior(offset_means, INITIAL_HEAD_PRECISION),
        current.warm_rounds + current.round,
    )
    changes = {COLD_POINT: np.zeros(0, np.float32), CONVERGED: create_scalar(0)}
    for name, is_new in get_group(NEW_ROWS, state).items():
        if isinstance(rows := step.get(name), RowValues):
            moved = tables.find_moved_rows(rows.write_to(state[name].copy()), rows.width)
            changes[f"{NEW_ROWS}/{name}"] = is_new * moved
    return pack_state(replace(initial, census=current.census)) | changes


def adopt_large_changes(parent: Arrays, state: Arrays) -> Arrays:
    """Return the model of a frozen `state`. Its smaller changes of `parent` are mostly sampling noise."""
    is_large = np.abs(state[EFFECTS] - parent[EFFECTS]) >= MIN_ADOPTED_CHANGE
    return parent | {EFFECTS: np.where(is_large, state[EFFECTS], parent[EFFECTS])}


def select_model_sketch(state: Arrays, is_trained: bool) -> Vector:
    """Return the sketch of the rows on which the dense matrices were last trained from the start."""
    if is_continued(state):
        return state[PARENT_SKETCH]
    return state[ROW_SKETCH] if is_trained else create_empty_sketch()
