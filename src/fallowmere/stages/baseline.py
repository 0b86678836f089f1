"""The baseline: a model of another run with which the evaluation compares the delivered one.

It keeps its own scaling, vocabulary, dimensions and head mode. A bank encodes the same held-out rows once
for each model, so the losses are paired whatever the two encodings are.
"""

from typing import NamedTuple

import msgspec
import numpy as np

from fallowmere.bilevel.arrays import get_scalar
from fallowmere.bilevel.default.algorithm import Fallowmere
from fallowmere.bilevel.default.options import FallowmereOptions
from fallowmere.bilevel.problem import BANK_COUNT, Arrays, HeadMode, Vector
from fallowmere.data.encoding.scaling import STOPPING_ROWS_BY_IDENTITY, Scaling
from fallowmere.data.schema import Schema
from fallowmere.models.dimensions import Dimensions
from fallowmere.models.fraud import FraudModel, restore_fraud_model
from fallowmere.models.model import Model
from fallowmere.stages.candidates import pack_candidate, unpack_candidate

BASELINE = "evaluation/baseline"  # An array of a state, and of the view of the step that reads it.
# The same form of the version that an extended run had delivered, until the step `extension` has scored it.
EXTENDED_VERSION, EXTENSION_GAIN_METRIC = "evaluation/extended_version", "extension_gain"
# Only if the delivered model has learned from clearly fewer banks than the baseline: the difference.
MISSING_BANK_METRIC = "baseline_missing_bank_count"


class _PackedBaseline(msgspec.Struct, frozen=True):
    dimensions: Dimensions | None
    head: HeadMode
    parameters: bytes
    scaling: bytes


class Baseline(NamedTuple):
    """A model with all that a bank needs in order to fit its head. The vocabulary is still encrypted."""

    model: Model
    algorithm: Fallowmere
    parameters: Arrays
    scaling: Scaling


def pack_baseline(
    dimensions: Dimensions | None, head: HeadMode, candidate: Vector, scaling: Scaling
) -> Vector:
    """Return the array BASELINE for the result of `pack_candidate`."""
    packed_scaling = pack_candidate(scaling.to_arrays(), {})
    baseline = _PackedBaseline(dimensions, head, candidate.tobytes(), packed_scaling.tobytes())
    packed: Vector = np.frombuffer(msgspec.msgpack.encode(baseline), np.uint8)
    return packed


def read_bank_count(packed: Vector) -> float:
    """Return the number of banks from which the baseline has learned, or 0 if that is unknown."""
    baseline = msgspec.msgpack.decode(packed.data, type=_PackedBaseline)
    return get_scalar(unpack_candidate(np.frombuffer(baseline.parameters, np.uint8)), BANK_COUNT, 0.0)


def has_stopping_rows_by_identity(packed: Vector) -> bool:
    """Return whether the baseline's scaling has STOPPING_ROWS_BY_IDENTITY."""
    baseline = msgspec.msgpack.decode(packed.data, type=_PackedBaseline)
    return STOPPING_ROWS_BY_IDENTITY in unpack_candidate(np.frombuffer(baseline.scaling, np.uint8))


def unpack_baseline(packed: Vector, schema: Schema, run_model: Model, run_algorithm: Fallowmere) -> Baseline:
    """Invert `pack_baseline`. A custom baseline has the run's model, so no other code is imported."""
    baseline = msgspec.msgpack.decode(packed.data, type=_PackedBaseline)
    model, algorithm = run_model, run_algorithm
    if isinstance(run_model, FraudModel):
        model = restore_fraud_model("small", schema, baseline.dimensions)
        algorithm = Fallowmere(baseline.head, 1, FallowmereOptions(), model.structure)
    parameters, scaling = (
        unpack_candidate(np.frombuffer(data, np.uint8)) for data in (baseline.parameters, baseline.scaling)
    )
    return Baseline(model, algorithm, parameters, Scaling.from_arrays(scaling))
