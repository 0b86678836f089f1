"""The stored form of the server state: one delta of results for each round (journal/state-deltas.md).

A snapshot is a delta from the empty state. The only arithmetic is that of `fallowmere.recurrences`, so all
replicas get equal bytes.
"""

import dataclasses
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fallowmere.bilevel.problem import Arrays, Vector
from fallowmere.codec.container import (
    CONTAINER_FORMAT_VERSION,
    ContainerError,
    NamedArrays,
    pack_container,
    unpack_container,
)
from fallowmere.codec.layout import UploadLayout
from fallowmere.hashing import Buffer
from fallowmere.models.dimensions import Dimensions
from fallowmere.protocol.settings import FULL_BUDGET_BYTES
from fallowmere.recurrences import Recurrences, evaluate_recurrences, select_exact_recurrences
from fallowmere.row_values import RowValues, overlay_rows, pack_bfloat16, unpack_bfloat16
from fallowmere.stages.masked_rounds import MaskingState
from fallowmere.stages.states import StageState
from fallowmere.stages.upload_layouts import UploadLimits
from fallowmere.training.model_probe import ProbeScores

# Bounds the memory that compacting a long chain takes.
_MAX_LAYER_COUNT = 16
_BFLOAT_DROPPED_BITS = 0xFFFF


class StateHeader(msgspec.Struct, frozen=True):
    """The header of a committed state. The defaults describe a blob of format version 1.

    Attributes:
        layout: The uploads of round `round + 1`.
        norm_limits, row_counts: What earlier rounds measured, by segment.
        is_snapshot: Whether the blob has the whole state, and not the changes since round `round - 1`.
        needs_conversion: Whether the job digest and the algorithm's arrays are those of format version 1.
        zero_sizes: The size of each array that this blob sets to zeros.
        view_digests: The digest of each dense array of the view before its compression.
        budget_bytes: A bank's upload budget when the run started.
        stage: The stage of round `round + 1`. Releases up to bf1bf5d stored none (`stages.migration`).
        round_count: The `rounds.count` under which this round was merged, if there was one.
        masking: Absent unless the run began with masked stages.
        recurrences: The replaced arrays that this blob does not store, if there are any.
    """

    job: str
    round: int
    layout: UploadLayout
    norm_limits: dict[str, float]
    row_counts: dict[str, int]
    dimensions: Dimensions | None = None
    is_snapshot: bool = True
    needs_conversion: bool = True
    zero_sizes: dict[str, int] = {}
    view_digests: dict[str, str] = {}
    budget_bytes: int = FULL_BUDGET_BYTES
    probe_scores: ProbeScores = msgspec.UNSET
    stage: StageState | msgspec.UnsetType = msgspec.UNSET
    round_count: int | msgspec.UnsetType = msgspec.UNSET
    masking: MaskingState | msgspec.UnsetType = msgspec.UNSET
    recurrences: Recurrences | msgspec.UnsetType = msgspec.UNSET

    @property
    def limits(self) -> UploadLimits:
        """The fields that decide the next layout."""
        return UploadLimits(self.norm_limits, self.row_counts, self.budget_bytes)

    def check_parent(self, parent_round: int) -> None:
        """Raise `ContainerError` unless this blob applies to the state of `parent_round`, or -1 for none."""
        if not self.is_snapshot and self.round - 1 != parent_round:
            raise ContainerError(f"the delta of round {self.round} cannot follow round {parent_round}")


@dataclass(frozen=True)
class StateDelta:
    """What one or more rounds changed.

    Attributes:
        arrays: The algorithm's arrays that are replaced, except those of `header.recurrences`.
        rows: The rows that are overwritten after that.
        scaling: Replaces the whole scaling, unless it is empty.
        backlogs: For each table of the view, the rows that wait to be published.
    """

    header: StateHeader
    arrays: Arrays = field(default_factory=dict)
    rows: dict[str, RowValues] = field(default_factory=dict)
    scaling: Arrays = field(default_factory=dict)
    backlogs: NamedArrays = field(default_factory=dict)

    def compute_arrays(self, get_previous: Callable[[str], Vector]) -> Arrays:
        """Return all arrays that are replaced. `get_previous` returns an array of the previous round."""
        return self.arrays | evaluate_recurrences(
            self.header.recurrences or {},
            lambda name: self.arrays[name] if name in self.arrays else get_previous(name),
        )


def omit_derived_arrays(delta: StateDelta, previous: Arrays, candidates: Recurrences) -> StateDelta:
    """Return `delta` without the arrays that `candidates` derive from it and from the `previous` state."""
    if delta.header.is_snapshot:
        return delta
    recurrences = select_exact_recurrences(candidates, previous, delta.arrays)
    return dataclasses.replace(
        delta,
        header=replace(delta.header, recurrences=recurrences or msgspec.UNSET),
        arrays={name: array for name, array in delta.arrays.items() if name not in recurrences},
    )


def encode_delta(delta: StateDelta) -> Buffer:
    """Serialize `delta`. Only one with recurrences needs the latest format, which is also more compact."""
    indices = {name: rows.indices.astype(np.uint32) for name, rows in delta.rows.items()}
    groups: dict[str, NamedArrays] = {
        "algorithm": delta.arrays,
        "scaling": delta.scaling,
        "indices": indices,
        "rows": {name: rows.values for name, rows in delta.rows.items()},
        "backlogs": {name: _compute_gaps(backlog) for name, backlog in delta.backlogs.items()},
    }
    if not delta.header.recurrences:
        return pack_container(delta.header, **groups)
    narrow = {name: pack_bfloat16(array) for name, array in delta.arrays.items() if _is_bfloat16(array)}
    groups |= {
        "algorithm": {name: array for name, array in delta.arrays.items() if name not in narrow},
        "bfloat16": narrow,
        "indices": {},
        "gaps": {name: _compute_gaps(array) for name, array in indices.items()},
    }
    return pack_container(delta.header, CONTAINER_FORMAT_VERSION, **groups)


def decode_delta(blob: Buffer) -> StateDelta:
    """Invert `encode_delta`. The values may be read-only views of `blob`."""
    header, groups = unpack_container(blob, StateHeader)
    arrays = groups["algorithm"] | {
        name: unpack_bfloat16(codes) for name, codes in groups.get("bfloat16", {}).items()
    }
    indices = groups.get("indices", {}) | {
        name: gaps.cumsum() for name, gaps in groups.get("gaps", {}).items()
    }
    rows = {
        name: RowValues(indices[name].astype(np.intp), values)
        for name, values in groups.get("rows", {}).items()
    }
    backlogs = {name: gaps.cumsum(dtype=np.uint32) for name, gaps in groups.get("backlogs", {}).items()}
    return StateDelta(header, arrays, rows, groups["scaling"], backlogs)


def compact_chain(chain: Iterable[Buffer]) -> Buffer:
    """Return the snapshot of the last round of `chain`: a snapshot, then the deltas of the following rounds.

    A table that started as zeros is stored as the rows that were ever written.
    """
    delta: StateDelta | None = None
    arrays: Arrays = {}
    scaling: Arrays = {}
    zero_sizes: dict[str, int] = {}
    layers: defaultdict[str, list[RowValues]] = defaultdict(list)

    def get_array(name: str) -> Vector:
        array = arrays[name] if name in arrays else np.zeros(zero_sizes[name], np.float32)
        return overlay_rows(layers[name]).write_to(array.copy()) if name in layers else array

    for blob in chain:
        parent, delta = delta, decode_delta(blob)
        delta.header.check_parent(parent.header.round if parent else -1)
        replaced = delta.compute_arrays(get_array)
        removed_names = [*arrays, *zero_sizes] if delta.header.is_snapshot else []
        for name in (*removed_names, *replaced, *delta.header.zero_sizes):
            for entries in (arrays, zero_sizes, layers):
                entries.pop(name, None)
        arrays |= replaced
        zero_sizes |= delta.header.zero_sizes
        scaling = delta.scaling or scaling
        for name, rows in delta.rows.items():
            layers[name].append(rows)
            if len(layers[name]) > _MAX_LAYER_COUNT:
                layers[name] = [overlay_rows(layers[name])]
    if delta is None:
        raise ValueError("chain is empty")
    written_rows = {name: overlay_rows(layers[name]) for name in sorted(layers)}
    for name in arrays.keys() & written_rows.keys():
        arrays[name] = written_rows.pop(name).write_to(arrays[name].copy())
    header = replace(
        delta.header, is_snapshot=True, zero_sizes=dict(sorted(zero_sizes.items())), recurrences=msgspec.UNSET
    )
    return encode_delta(
        StateDelta(header, dict(sorted(arrays.items())), written_rows, scaling, delta.backlogs)
    )


def _is_bfloat16(array: NDArray[Any]) -> bool:
    return array.dtype == np.float32 and not (array.view(np.uint32) & _BFLOAT_DROPPED_BITS).any()


def _compute_gaps(indices: NDArray[np.uint32]) -> NDArray[Any]:
    """Return the differences of the ascending `indices`, in the smallest type that holds them."""
    gaps = np.diff(indices, prepend=np.uint32(0))
    return gaps.astype(np.min_scalar_type(gaps.max(initial=0)))
