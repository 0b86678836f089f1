"""Validates the result of a stage, and turns it into the delta that its round stores."""

import dataclasses
from typing import cast

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from fallowmere.bilevel.problem import Arrays
from fallowmere.bilevel.segments import Changes
from fallowmere.codec.row_indices import Indices, are_valid_indices
from fallowmere.row_values import RowValues
from fallowmere.stages.interface import RunState, StageResult
from fallowmere.training.blobs import is_finite
from fallowmere.training.state import ServerState
from fallowmere.training.state_deltas import (
    StateDelta,
    StateHeader,
)


def list_candidate_rows(state: ServerState, delta: StateDelta) -> dict[str, Indices]:
    """Return the rows of each published table that may differ from the view, where that is known."""
    candidates = {}
    for name in state.backlogs.keys() - delta.arrays.keys():
        changed = delta.rows[name].indices if name in delta.rows else np.zeros(0, np.intp)
        indices = np.sort(np.concatenate([state.backlogs[name], changed.astype(np.uint32)])).astype(np.intp)
        candidates[name] = indices[np.diff(indices, append=-1) != 0]
    return candidates


def create_stage_delta(header: StateHeader, state: RunState, result: StageResult) -> StateDelta:
    """Return the stored form of `result`, or raise `FloatingPointError` if it is not finite."""
    if header.stage is not UNSET:
        header = replace(header, stage=result.next_stage)
    if result.dimensions:
        header = replace(header, dimensions=result.dimensions)
    if result.limits:
        header = replace(header, **result.limits._asdict())
    if result.resets_estimates and header.masking:
        header = replace(header, masking=replace(header.masking, estimates={}))
    if result.replaces_arrays:
        return create_snapshot(header, cast(Arrays, result.changes), result.scaling)
    if not is_finite(result.scaling):
        raise FloatingPointError("the merged scaling contains NaN or infinity")
    delta = _create_delta(header, state.arrays, state.scaling, result.changes)
    return dataclasses.replace(delta, scaling=result.scaling or delta.scaling)


def create_snapshot(header: StateHeader, arrays: Arrays, scaling: Arrays) -> StateDelta:
    zero_sizes = {
        name: array.size for name, array in arrays.items() if array.dtype == np.float32 and not array.any()
    }
    others = {name: array for name, array in arrays.items() if name not in zero_sizes}
    return StateDelta(replace(header, is_snapshot=True, zero_sizes=zero_sizes), others, scaling=scaling)


def _create_delta(header: StateHeader, arrays: Arrays, scaling: Arrays, changes: Changes) -> StateDelta:
    """Validate `changes` of `arrays`. If they replace most of the state, return a snapshot."""
    rows = {name: change for name, change in changes.items() if isinstance(change, RowValues)}
    replaced = {
        name: change
        for name, change in changes.items()
        if not isinstance(change, RowValues) and change is not arrays.get(name)
    }
    for name, change in rows.items():
        row_count, remainder = divmod(arrays[name].size, change.width)
        if (
            remainder
            or len(change.values) != len(change.indices)
            or not are_valid_indices(change.indices, row_count)
        ):
            raise ValueError(
                f"update_server returned rows of {name!r} that are not ascending rows of that array"
            )
        rows[name] = RowValues(np.asarray(change.indices, np.intp), np.asarray(change.values, np.float32))
    if not is_finite(replaced | {name: change.values for name, change in rows.items()}):
        raise FloatingPointError("the merged state contains NaN or infinity")
    unchanged = [*scaling.values(), *(array for name, array in arrays.items() if name not in replaced)]
    if not rows and sum(array.nbytes for array in replaced.values()) > sum(
        array.nbytes for array in unchanged
    ):
        return StateDelta(replace(header, is_snapshot=True), arrays | replaced, scaling=scaling)
    return StateDelta(header, replaced, rows)
