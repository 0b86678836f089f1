"""Starts a run from an exported model."""

import math
from pathlib import Path
from typing import get_args

import msgspec
import numpy as np

from fallowmere.bilevel.arrays import create_scalar
from fallowmere.bilevel.default.algorithm import Fallowmere
from fallowmere.bilevel.problem import (
    BANK_COUNT,
    EFFECTS,
    EMBEDDING,
    EXPORTED_BLOCKS,
    HEAD_PRECISION,
    SCORED_BLOCKS,
    WARM_START,
    Arrays,
)
from fallowmere.data.scaling import (
    FITTED_HELD_OUT_ROWS,
    SPLIT_BY_FEATURES,
    VERSION_ONE_SPELLINGS,
    Scaling,
    create_identity_scaling,
)
from fallowmere.data.schema import Schema
from fallowmere.data.vocabulary import ALIASES, HASHES, TOKENS, Vocabulary
from fallowmere.errors import InputError
from fallowmere.models.dimensions import Dimensions
from fallowmere.models.fraud import ModelSize
from fallowmere.privacy.base_tables import detach_tables
from fallowmere.stages.candidates import DELIVERED, list_table_widths, pack_candidate
from fallowmere.training.blobs import is_finite
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.tensor_files import TensorFile, read_tensor_file

PARAMETERS_PREFIX = "parameters."
SCALING_PREFIX = "scaling."
SCHEMA_KEY = "schema"
SETTINGS_KEY = "settings"
DIMENSIONS_KEY = "dimensions"

_NOISE_FITTING_ALGORITHMS = ("fedavg", "fedadam", "fedadam-finetune")


def read_warm_start_dimensions(path: str, settings: TrainingSettings) -> Dimensions | None:
    """Return the dimensions of the export at `path`, which must be able to start a run with `settings`."""
    model_name = settings.model
    metadata = _read_export(path).metadata
    try:
        text = metadata.get(DIMENSIONS_KEY, "null")
        dimensions: Dimensions | None = msgspec.json.decode(text, type=Dimensions | None)
        exported = msgspec.json.decode(metadata.get(SETTINGS_KEY, "{}"), type=dict)
    except msgspec.DecodeError as error:
        raise InputError(f"cannot read warm_start {path} as an exported model: {error}") from error
    exported_name = exported.get("model", model_name)
    # A custom model may have moved to another module. `load_warm_start` compares its sizes.
    if exported_name != model_name and {exported_name, model_name} & set(get_args(ModelSize)):
        raise InputError(
            f"warm_start {path} has model = {exported_name!r}, but training.model is {model_name!r}; "
            "a warm start cannot change the model"
        )
    if model_name in get_args(ModelSize):
        is_version_one = metadata.get("format_version") == "1"
        _check_algorithm(path, exported.get("algorithm"), settings.algorithm, is_version_one)
    return dimensions


def create_parent_arrays(path: str, algorithm: Fallowmere, state: Arrays) -> Arrays:
    """Return the arrays that make the model of the initial `state`, the export at `path`, a candidate.

    The baselines and format version 1 have trained on the held-out rows, so their exports are none.
    """
    export = _read_export(path)
    settings = msgspec.json.decode(export.metadata.get(SETTINGS_KEY, "{}"), type=dict)
    if settings.get("algorithm", "default") != "default" or export.metadata.get("format_version") == "1":
        return {}
    parent = algorithm.get_model(state)
    del parent[HEAD_PRECISION]
    for name in (BANK_COUNT, HEAD_PRECISION, HEAD_PRECISION):  # Exports up to bf1bf5d have neither.
        if (value := export.tensors.get(PARAMETERS_PREFIX + name)) is not None:
            if value.size != 1 or not 0 <= value.item() < math.inf:
                raise InputError(f"warm_start {path} has no valid scalar {PARAMETERS_PREFIX}{name}")
            parent[name] = create_scalar(value.item())
    return {DELIVERED: pack_candidate(parent, list_table_widths(algorithm, state))}


def _check_algorithm(path: str, exported_algorithm: str | None, algorithm: str, is_version_one: bool) -> None:
    """Refuse the changes of algorithm that damage a built-in model (journal/bugs/warm-start-algorithm.md)."""
    if algorithm == "default" and exported_algorithm in _NOISE_FITTING_ALGORITHMS:
        cause = "that export has fitted the label noise, and the default algorithm does not unlearn it"
    elif exported_algorithm == "default" != algorithm and not is_version_one:
        cause = "a baseline's steps destroy the parameters of the default algorithm"
    else:
        return
    raise InputError(
        f"warm_start {path} has algorithm = {exported_algorithm!r}, but training.algorithm is {algorithm!r}; "
        f"{cause}. Keep the algorithm, or remove warm_start"
    )


def keeps_plain_table(parameters: Arrays, scaling: Arrays) -> bool:
    """Return whether these are a custom model's warm start with a table that is indexed by plain hashes.

    Only the model's code knows which rows a value has, so they cannot be moved to the ids of a vocabulary.
    """
    is_plain = bool(scaling) and Vocabulary.from_arrays(scaling) is None
    return is_plain and EFFECTS not in parameters and parameters[EMBEDDING].size > 0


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
    scaling.pop(ALIASES, None)
    required = create_identity_scaling(schema).to_arrays()
    scaling = Scaling.from_arrays(scaling | read_group(SCALING_PREFIX, required)).to_arrays()
    if EFFECTS in parameters:
        return detach_tables(parameters | blocks, scaling, len(schema.categorical), parameters[EFFECTS].size)
    # In those spellings, a bank that pads unlike the others would share no category with them.
    scaling.pop(VERSION_ONE_SPELLINGS, None)
    if HASHES in scaling:  # The categories get new ids, which a custom table cannot follow.
        del blocks[EMBEDDING]
    return parameters | blocks, scaling


def _read_export(path: str) -> TensorFile:
    try:
        return read_tensor_file(Path(path))
    except InputError as error:
        raise InputError(f"cannot read warm_start {path} as an exported model: {error}") from error


def _read_tensors(path: str, schema: Schema) -> Arrays:
    tensors, metadata = _read_export(path)
    try:
        exported = msgspec.json.decode(metadata.get(SCHEMA_KEY, ""), type=Schema)
        settings = msgspec.json.decode(metadata.get(SETTINGS_KEY, "{}"), type=dict)
    except msgspec.DecodeError as error:
        raise InputError(f"cannot read warm_start {path} as an exported model: {error}") from error
    for role in ("numeric", "categorical", "segment"):
        if getattr(exported, role) != getattr(schema, role):
            raise InputError(
                f"warm_start {path} was trained with {role} = {getattr(exported, role)}, "
                f"but the schema has {getattr(schema, role)}"
            )
    if metadata.get("format_version") == "1":
        tensors[SCALING_PREFIX + VERSION_ONE_SPELLINGS] = np.ones(1, np.float32)
    # Rows that the parent was trained on must not become held-out rows.
    if exported.id is None and schema.id is not None:
        tensors[SCALING_PREFIX + SPLIT_BY_FEATURES] = np.ones(1, np.float32)
    elif exported.id is not None and schema.id is None:
        raise InputError(
            f"warm_start {path} was trained with id = {exported.id!r}, which selects the held-out rows, "
            "but the schema has no id"
        )
    has_vocabulary = any(SCALING_PREFIX + name in tensors for name in (HASHES, TOKENS))
    if not has_vocabulary and settings.get("algorithm", "default") != "default":
        tensors[SCALING_PREFIX + FITTED_HELD_OUT_ROWS] = np.ones(1, np.float32)
    return tensors
