"""Starts a run from an exported model."""

import msgspec
import numpy as np
from safetensors import SafetensorError, safe_open

from fallowmere.bilevel.problem import EFFECTS, EMBEDDING, EXPORTED_BLOCKS, SCORED_BLOCKS, WARM_START, Arrays
from fallowmere.data.scaling import Scaling, create_identity_scaling
from fallowmere.data.schema import Schema
from fallowmere.data.vocabulary import has_encrypted_vocabulary
from fallowmere.errors import InputError
from fallowmere.models.dimensions import Dimensions
from fallowmere.privacy.base_tables import detach_tables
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

    stored = [name for name in EXPORTED_BLOCKS if name in parameters and PARAMETERS_PREFIX + name in tensors]
    blocks = read_group(PARAMETERS_PREFIX, {name: parameters[name] for name in (*SCORED_BLOCKS, *stored)})
    blocks[WARM_START] = np.ones(1, np.float32)
    scaling = {
        name.removeprefix(SCALING_PREFIX): array
        for name, array in tensors.items()
        if name.startswith(SCALING_PREFIX)
    }
    required = create_identity_scaling(schema).to_arrays()
    scaling = Scaling.from_arrays(scaling | read_group(SCALING_PREFIX, required)).to_arrays()
    if EFFECTS in parameters:
        return detach_tables(parameters | blocks, scaling, len(schema.categorical), parameters[EFFECTS].size)
    if not has_encrypted_vocabulary(
        scaling
    ):  # The categories get new ids, which a custom table cannot follow.
        del blocks[EMBEDDING]
    return parameters | blocks, scaling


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
