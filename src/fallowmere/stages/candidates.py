"""The models among which the evaluation stage chooses, as single arrays of a state or of a view."""

from collections.abc import Mapping, Sequence

import msgspec
import numpy as np

from fallowmere.bilevel.algorithm import Algorithm
from fallowmere.bilevel.default.algorithm import Fallowmere
from fallowmere.bilevel.problem import CORRECTION, FOREST, HEAD_PRECISION, TREE_WEIGHT, Arrays, Vector
from fallowmere.bilevel.segments import SparseRows
from fallowmere.codec.downloads import (
    CompressedArray,
    GridTable,
    compress_array,
    compress_table,
    decompress_array,
    decompress_table,
)
from fallowmere.codec.layout import UNCOMPRESSED_BITS
from fallowmere.stages.bilevel import list_download_segments

# The arrays of a state. One that is absent or empty has no value.
DELIVERED = "evaluation/delivered"  # A warm start's parent, or the choice of the latest evaluation.
PROPOSAL = "evaluation/proposal"  # The weighted average of the checkpoints.
CHANGE = "evaluation/correction_change"  # What the trusted rows add to the CORRECTION of DELIVERED.
NEW_FOREST = "evaluation/new_forest"  # The trees that this run has grown, until they have a weight.
DELIVERED_FOREST = "evaluation/forest"  # Those of a warm start's parent, or of the latest evaluation.
DELIVERED_TREE_WEIGHT = "evaluation/tree_weight"
EMPTY = np.zeros(0, np.float32)


class _Candidate(msgspec.Struct, frozen=True):
    arrays: dict[str, CompressedArray]
    tables: dict[str, GridTable]


def get_checkpoint_name(round_number: int) -> str:
    """Return the name of the state's array with the model of `round_number`."""
    return f"evaluation/checkpoint-{round_number}"


def has_array(arrays: Arrays, name: str) -> bool:
    """Return whether `arrays` has a value for `name`."""
    return name in arrays and arrays[name].size > 0


def list_table_widths(algorithm: Algorithm, arrays: Arrays) -> dict[str, int]:
    """Return the row width of each table in the models of the state `arrays`."""
    declarations = list_download_segments(algorithm, arrays)
    return {name: entry.width for name, entry in declarations.items() if isinstance(entry, SparseRows)}


def pack_candidate(model: Arrays, table_widths: Mapping[str, int]) -> Vector:
    """Return the bytes of `model`. Its tables are rounded like those of a delivered model."""
    candidate = _Candidate(
        {
            name: compress_array(model[name], UNCOMPRESSED_BITS, 0)
            for name in model
            if name not in table_widths
        },
        {name: compress_table(model[name], table_widths[name]) for name in model if name in table_widths},
    )
    packed: Vector = np.frombuffer(msgspec.msgpack.encode(candidate), np.uint8)
    return packed


def pack_current_model(algorithm: Fallowmere, arrays: Arrays) -> Vector:
    """Return the candidate for the latest model of the state `arrays`."""
    model = algorithm.get_model(arrays) | algorithm.describe_training(arrays)
    return pack_candidate(model, list_table_widths(algorithm, arrays))


def read_delivered_model(arrays: Arrays) -> Arrays:
    """Return DELIVERED with its CHANGE. A parent that was exported without HEAD_PRECISION gets the run's."""
    model = unpack_candidate(arrays[DELIVERED])
    model.setdefault(HEAD_PRECISION, arrays[f"private_prior/{HEAD_PRECISION}"])
    return model | {CORRECTION: model[CORRECTION] + arrays[CHANGE]} if has_array(arrays, CHANGE) else model


def select_members(arrays: Arrays) -> Arrays:
    """Return the MEMBER_BLOCKS that complete the delivered network, or none."""
    if not has_array(arrays, DELIVERED_FOREST):
        return {}
    return {FOREST: arrays[DELIVERED_FOREST], TREE_WEIGHT: arrays[DELIVERED_TREE_WEIGHT]}


def unpack_candidate(packed: Vector) -> Arrays:
    """Invert `pack_candidate`."""
    candidate = msgspec.msgpack.decode(packed.data, type=_Candidate)
    arrays = {name: decompress_array(array).copy() for name, array in candidate.arrays.items()}
    return arrays | {name: decompress_table(table) for name, table in candidate.tables.items()}


def average_candidates(candidates: Sequence[Vector], weights: Sequence[float]) -> Arrays:
    """Return the weighted mean of the parameters. `weights` sum to 1.

    The models of a run and its parent lie on one trajectory, along which the loss is nearly convex (Wortsman
    et al., 2022). A value that they share stays exact, and so does an array that only some of them have.
    """
    mean: Arrays = {}
    total_weight = 0.0
    for candidate, weight in zip(candidates, weights, strict=True):
        if weight > 0:
            total_weight += weight
            share = np.float32(weight / total_weight)
            for name, array in unpack_candidate(candidate).items():
                mean[name] = mean[name] + share * (array - mean[name]) if name in mean else array
    return mean
