"""Starts a run from an exported model."""

import msgspec
import numpy as np
from safetensors import SafetensorError, safe_open

from fallowmere.bilevel.problem import SCORED_BLOCKS, WARM_START, WEIGHTING, Arrays
from fallowmere.data.scaling import create_identity_scaling
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError
from fallowmere.models.dimensions import Dimensions
from fallowmere.training.blobs import is_finite

PARAMETERS_PREFIX = "parameters."
SCALING_PREFIX = "scaling."
SCHEMA_KEY = "schema"
DIMENSIONS_KEY = "dimensions"


def read_warm_start_dimensions(path: str) -> Dimensions | None:
    """Return the dimensions that the exported model at `path` was stored with."""
    try:
        with safe_open(path, framework="numpy") as file:
            text = (file.metadata() or {}).get(DIMENSIONS_KEY, "null")
        dimensions: Dimensions | None = msgspec.json.decode(text, type=Dimensions | None)
    except (OSError, SafetensorError, msgspec.DecodeError) as error:
        raise InputError(f"cannot read warm_start {path} as an exported model: {error}") from error
    return dimensions


def load_warm_start(path: str, parameters: Arrays, schema: Schema) -> tuple[Arrays, Arrays]:
    """Return `parameters` with the blocks of the safetensors file `path`, and that file's scaling.

    The scaling is kept because the parameters are only meaningful under it.
    """
    tensors = _read_tensors(path, schema)

    def read_group(prefix: str, expected: Arrays) -> Arrays:
        for name, array in expected.items():
            size = tensors[prefix + name].size if prefix + name in tensors else "no"
            if size != array.size:
                raise InputError(
                    f"warm_start {path} has {size} values for {prefix}{name}, but this model and schema "
                    f"need {array.size}"
                )
        group = {name: tensors[prefix + name].astype(np.float32).ravel() for name in expected}
        if not is_finite(group):
            raise InputError(f"warm_start {path} contains NaN or infinity in {prefix}*")
        return group

    names = (*SCORED_BLOCKS, WEIGHTING) if PARAMETERS_PREFIX + WEIGHTING in tensors else SCORED_BLOCKS
    blocks = read_group(PARAMETERS_PREFIX, {name: parameters[name] for name in names})
    blocks[WARM_START] = np.ones(1, np.float32)
    return parameters | blocks, read_group(SCALING_PREFIX, create_identity_scaling(schema).to_arrays())


def _read_tensors(path: str, schema: Schema) -> Arrays:
    try:
        with safe_open(path, framework="numpy") as file:
            exported = msgspec.json.decode((file.metadata() or {}).get(SCHEMA_KEY, ""), type=Schema)
            names = file.keys()
            tensors = {name: file.get_tensor(name) for name in names}
    except (OSError, SafetensorError, msgspec.DecodeError, TypeError) as error:
        raise InputError(f"cannot read warm_start {path} as an exported model: {error}") from error
    for role in ("numeric", "categorical", "segment"):
        if getattr(exported, role) != getattr(schema, role):
            raise InputError(
                f"warm_start {path} was trained with {role} = {getattr(exported, role)}, "
                f"but the schema has {getattr(schema, role)}"
            )
    return tensors
