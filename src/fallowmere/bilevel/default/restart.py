"""Whether a warm start continues from its parent's dense matrices or restarts them.

A network that was fitted to less data keeps its errors, and one that trains on with the same data overfits:
both end below a cold start (journal/warm-start-restarts.md). So a run with enough new rows restarts, and any
other is frozen: after a short horizon, it delivers only the EFFECTS that have changed much. With many fraud
labels, a frozen run also fine-tunes the dense matrices (journal/daily-fine-tuning.md).
"""

from dataclasses import replace
from typing import cast

import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.algorithm import CONVERGED
from fallowmere.bilevel.arrays import create_scalar, get_group, get_scalar, select_blocks
from fallowmere.bilevel.default import server, tables
from fallowmere.bilevel.default.census import Census
from fallowmere.bilevel.default.packing import pack_state, unpack_state
from fallowmere.bilevel.default.row_sketch import count_banks, create_empty_sketch, measure_novelty
from fallowmere.bilevel.default.settings import Settings
from fallowmere.bilevel.default.state import (
    CATCH_UP_ROUND,
    HISTORY,
    INITIAL_HEAD_PRECISION,
    NEW_ROWS,
    ROW_OVERLAP,
    TRAINS_WHILE_FROZEN,
    PrivatePrior,
    ServerState,
    create_server_state,
)
from fallowmere.bilevel.problem import BANK_COUNT, EFFECTS, OFFSET_MEANS, ROW_SKETCH, Arrays, Vector
from fallowmere.bilevel.segments import Changes, RowValues

# Arrays of a warm start's state. A restart empties the first, which is the point of a cold start.
COLD_POINT, PARENT_SKETCH, PARENT_BANK_COUNT = "cold_point", "parent_sketch", "parent_bank_count"
# The share of new rows that restarts a run, at these numbers of fraud labels. A small consortium gains most
# from each new label, and trains quickly. At 0.04, tables have grown by a tenth or have a twentieth replaced.
MIN_NEW_SHARES, EXAMPLE_COUNTS = (0.004, 0.04), (30_000, 200_000)
# With this many fraud labels, fine-tuning is as good as a restart until the tables have grown by 40%.
RICH_MIN_NEW_SHARE, RICH_EXAMPLE_COUNTS = 0.15, (200_000, 2_000_000)
# A restart forgets absent banks. It needs this share of the parent's, and more if the parent has no sketch.
MIN_PRESENT_SHARE, MIN_BLIND_PRESENT_SHARE = 0.8, 0.95
# Up to the first of these numbers of banks, a network learns patterns that only one has, so none may be
# absent. MIN_PRESENT_SHARE holds from the second on (journal/bugs/restart-forgets-absent-bank.md).
PRESENCE_BANK_COUNTS = (50, 300)
FROZEN_HORIZON_SHARE, MIN_ADOPTED_CHANGE = 0.4, 2.5
MIN_FINE_TUNED_COUNT = 30_000  # With fewer fraud labels, a day's new ones restart the run.
MAX_RISING_ROW_COUNT = 512
MIN_TRAINED_SHARE = 0.6  # A network counts as trained after this share of its horizon.
# Until this share of a restart's horizon, many table rows have a significant gradient that the network will
# explain (journal/bugs/restart-forgets-new-merchants.md).
CATCH_UP_SHARE = 0.25


def is_restarted(state: Arrays) -> bool:
    """Return whether `state` is a warm start that has left its parent's dense matrices."""
    return COLD_POINT in state and not state[COLD_POINT].size


def has_parent_sketch(state: Arrays) -> bool:
    """Return whether `state` is a warm start that knows the rows of its parent."""
    return PARENT_SKETCH in state and count_banks(state[PARENT_SKETCH]) > 0


def is_continued(state: Arrays) -> bool:
    """Return whether `state` continues from the dense matrices of a parent that was trained to its end."""
    return has_parent_sketch(state) and not is_restarted(state)


def _count_examples(state: Arrays) -> float:
    return unpack_state(Census, get_group("census", state)).example_count


def _get_min_new_share(state: Arrays) -> float:
    example_count = _count_examples(state)
    share = float(np.interp(example_count, EXAMPLE_COUNTS, MIN_NEW_SHARES))
    if TRAINS_WHILE_FROZEN not in state:
        return share
    return max(share, float(np.interp(example_count, RICH_EXAMPLE_COUNTS, (0, RICH_MIN_NEW_SHARE))))


def is_frozen(state: Arrays) -> bool:
    """Return whether the parent has fitted nearly all rows, so that its tables change only by large steps."""
    return is_continued(state) and get_scalar(state, ROW_OVERLAP) > 1 - _get_min_new_share(state)


def is_fine_tuned(state: Arrays) -> bool:
    """Return whether the dense matrices of a frozen `state` train on, because it has many fraud labels."""
    return (
        TRAINS_WHILE_FROZEN in state and is_frozen(state) and _count_examples(state) >= MIN_FINE_TUNED_COUNT
    )


def has_enough_banks(bank_count: float, model_bank_count: float) -> bool:
    """Return whether a new network of `bank_count` banks may replace one of `model_bank_count`."""
    share = float(np.interp(model_bank_count, PRESENCE_BANK_COUNTS, (1, MIN_PRESENT_SHARE)))
    return bank_count + 0.5 > share * model_bank_count


def needs_restart(state: Arrays, is_first_revision: bool) -> bool:
    """Return whether the banks that have contributed so far have enough rows that the parent may lack."""
    if COLD_POINT not in state or is_restarted(state):
        return False
    bank_count, parent_count = count_banks(state[ROW_SKETCH]), get_scalar(state, PARENT_BANK_COUNT)
    if not (is_first_revision or has_enough_banks(bank_count, parent_count)):
        return False
    present_share = bank_count / parent_count
    if not has_parent_sketch(state):
        return present_share >= MIN_BLIND_PRESENT_SHARE
    novelty = measure_novelty(state[ROW_SKETCH], state[PARENT_SKETCH])
    return present_share >= MIN_PRESENT_SHARE and novelty.overlap <= 1 - _get_min_new_share(state)


def restart_training(
    settings: Settings, previous: Arrays, step: Changes, max_step_count: float, is_first_revision: bool
) -> Changes:
    """Return the changes that restart a warm start after `step`, if it needs that and has the steps left.

    The census stays. So do the tables, unless the run has few enough fraud labels to learn them again. A run
    for which `is_first_revision` holds keeps them always, and only the NEW_ROWS that `step` has moved.
    """
    state = previous | {name: change for name, change in step.items() if isinstance(change, np.ndarray)}
    if not needs_restart(state, is_first_revision):
        return {}
    current = unpack_state(ServerState, state)
    if max_step_count < MIN_TRAINED_SHARE * (horizon := server.compute_horizon(settings, current)):
        return {}
    offset_means = settings.structure.create_optional_blocks().get(OFFSET_MEANS, current.initial_offset_means)
    is_small = current.census.example_count < EXAMPLE_COUNTS[0]
    resets_tables = is_small and EFFECTS in state and not is_first_revision
    initial = create_server_state(
        settings,
        current.block_sizes,
        state[COLD_POINT],
        np.zeros_like(current.weighting.logits),
        PrivatePrior(offset_means, INITIAL_HEAD_PRECISION),
        0 if resets_tables else current.warm_rounds + current.round,
    )
    changes = {COLD_POINT: np.zeros(0, np.float32), CONVERGED: create_scalar(0)}
    changes |= pack_state(replace(initial, census=current.census))
    if is_first_revision:
        return changes | _select_moved_rows(state, step)
    changes[CATCH_UP_ROUND] = create_scalar(CATCH_UP_SHARE * min(horizon, max_step_count))
    return {**changes, **_reset_tables(settings, state, step)} if resets_tables else changes


def _select_moved_rows(state: Arrays, step: Changes) -> Arrays:
    """Return the changes that reduce NEW_ROWS to those that have moved after `step`."""
    return {
        f"{NEW_ROWS}/{name}": is_new * tables.find_moved_rows(rows.write_to(state[name].copy()), rows.width)
        for name, is_new in get_group(NEW_ROWS, state).items()
        if isinstance(rows := step.get(name), RowValues)
    }


def _reset_tables(settings: Settings, state: Arrays, step: Changes) -> Changes:
    """Return the changes that clear the tables and histories after `step`. Large EFFECTS stay."""
    changes = {}
    for name in settings.select_tables(state):
        table, history_name = settings.structure.tables[name], f"{HISTORY}/{name}"
        values, history = (
            cast(RowValues, step[key]).write_to(state[key].copy()).reshape(-1, width)
            for key, width in ((name, table.width), (history_name, tables.HISTORY_WIDTH))
        )
        indices = np.flatnonzero(values.any(axis=1) | history.any(axis=1))
        values, history = values[indices], np.zeros_like(history[indices])
        is_kept = (np.abs(values[:, 0]) >= MIN_ADOPTED_CHANGE) & (name == EFFECTS)
        values[~is_kept], history[is_kept, 0] = 0, table.precision
        changes[name], changes[history_name] = RowValues(indices, values), RowValues(indices, history)
    return changes


def find_rising_rows(state: Arrays, row_count: int) -> NDArray[np.intp]:
    """Return the new rows below `row_count` whose EFFECTS are highest, if `state` is frozen."""
    if TRAINS_WHILE_FROZEN not in state or not is_frozen(state):
        return np.zeros(0, np.intp)
    effects = state[EFFECTS][:row_count] * state[f"{NEW_ROWS}/{EFFECTS}"][:row_count]
    indices = np.flatnonzero(effects > tables.MAX_NEW_VALUE)
    return indices[np.argsort(-effects[indices], kind="stable")[:MAX_RISING_ROW_COUNT]]


def adopt_large_changes(parent: Arrays, state: Arrays) -> Arrays:
    """Return the model of a frozen `state`. Its smaller changes of `parent` are mostly sampling noise."""
    is_large = np.abs(state[EFFECTS] - parent[EFFECTS]) >= MIN_ADOPTED_CHANGE
    return parent | {EFFECTS: np.where(is_large, state[EFFECTS], parent[EFFECTS])}


def adopt_large_increases(parent: Arrays, state: Arrays) -> Arrays:
    """Return the model of a `state` that lacks banks. An effect may have fallen only for that reason."""
    return parent | {EFFECTS: np.maximum(adopt_large_changes(parent, state)[EFFECTS], parent[EFFECTS])}


def adopt_dense_matrices(reference: Arrays, model: Arrays) -> Arrays:
    """Return the fine-tuned `model` with the EFFECTS and the BANK_COUNT of `reference`."""
    return model | select_blocks(reference, (EFFECTS, BANK_COUNT))


def clear_sketch_rows(sketch: Vector) -> Vector:
    """Return the sketch of a model that has the banks of `sketch`, and to which all their rows are new."""
    return np.pad(sketch[-1:], (sketch.size - 1, 0))


def select_model_sketch(state: Arrays, is_trained: bool) -> Vector:
    """Return the sketch of the rows on which the dense matrices were last trained from the start."""
    if is_continued(state):
        return state[PARENT_SKETCH]
    return state[ROW_SKETCH] if is_trained else create_empty_sketch()
