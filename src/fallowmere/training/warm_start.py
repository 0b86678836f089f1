"""Starts a run from an exported model or from a model blob, and packs a run's baseline."""

import math
from pathlib import Path
from typing import NamedTuple, get_args

import msgspec
import numpy as np

from fallowmere.bilevel.arrays import create_scalar
from fallowmere.bilevel.default.algorithm import Fallowmere
from fallowmere.bilevel.default.restart import PARENT_SKETCH, clear_sketch_rows, has_parent_sketch
from fallowmere.bilevel.default.row_sketch import create_empty_sketch
from fallowmere.bilevel.problem import (
    BANK_COUNT,
    EFFECTS,
    EMBEDDING,
    ENCODER,
    EXPORTED_BLOCKS,
    FOREST,
    HEAD,
    HEAD_PRECISION,
    HELD_OUT_FRAUD_COUNT,
    INITIAL_ENCODER,
    NEWTON_HEAD,
    OUTLIER_COUNT,
    RANGE_GAPS,
    ROW_SKETCH,
    SCORED_BLOCKS,
    TREE_WEIGHT,
    WARM_START,
    Arrays,
)
from fallowmere.data.encoding.scaling import (
    FITTED_HELD_OUT_ROWS,
    SPLIT_BY_FEATURES,
    VERSION_ONE_SPELLINGS,
    Scaling,
    create_identity_scaling,
)
from fallowmere.data.schema import Schema
from fallowmere.data.vocabulary import ALIASES, HASHES, TOKENS, Vocabulary
from fallowmere.errors import InputError
from fallowmere.hashing import Buffer
from fallowmere.models.dimensions import Dimensions
from fallowmere.models.fraud import ModelSize
from fallowmere.privacy.base_tables import detach_tables, fold_base_scale
from fallowmere.stages.baseline import BASELINE, pack_baseline
from fallowmere.stages.candidates import (
    DELIVERED,
    DELIVERED_FOREST,
    DELIVERED_TREE_WEIGHT,
    list_table_widths,
    pack_candidate,
)
from fallowmere.training.added_columns import widen_model
from fallowmere.training.blobs import SharedModel, is_finite, read_model_blob
from fallowmere.training.job import create_learner, create_rng
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.tensor_files import (
    EXPORT_FORMAT_VERSION,
    FORMAT_VERSION_KEY,
    VERSION_WITHOUT_GAPS,
    TensorFile,
    read_tensor_file,
)

PARAMETERS_PREFIX = "parameters."
SCALING_PREFIX = "scaling."
SCHEMA_KEY = "schema"
SETTINGS_KEY = "settings"
DIMENSIONS_KEY = "dimensions"

_FEATURE_ROLES = ("numeric", "categorical", "segment")
_NOISE_FITTING_ALGORITHMS = ("fedavg", "fedadam", "fedadam-finetune")


class Parent(NamedTuple):
    """The model that a run starts from, in the form of an export. Messages call it `name`."""

    name: str
    file: TensorFile


def read_parent(settings: TrainingSettings, blob: Buffer | None = None) -> Parent | None:
    """Return the model `blob`, or else the export at `settings.warm_start`, or None for a cold start."""
    if blob is not None:
        model = read_model_blob(blob)
        name, file = "the parent model", create_export_file(model, model.parameters)
        if model.version_one_arrays is not None:
            file.metadata[FORMAT_VERSION_KEY] = "1"
    elif (path := settings.warm_start) is None:
        return None
    else:
        try:
            name, file = f"warm_start {path}", read_tensor_file(Path(path))
        except InputError as error:
            raise InputError(f"cannot read warm_start {path} as an exported model: {error}") from error
    if PARAMETERS_PREFIX + ROW_SKETCH in file.tensors and not _trains_alike(file, settings):
        del file.tensors[PARAMETERS_PREFIX + ROW_SKETCH]
    return Parent(name, file)


def _trains_alike(file: TensorFile, settings: TrainingSettings) -> bool:
    """Return whether `settings` would train the export's network again. If not, the same rows are new."""
    exported = msgspec.json.decode(file.metadata[SETTINGS_KEY], type=TrainingSettings)
    return (exported.head_mode, exported.options) == (settings.head_mode, settings.options)


def create_export_file(model: SharedModel, blocks: Arrays) -> TensorFile:
    """Return the tensors of an export of `blocks`, and the metadata that the header of `model` gives."""
    tensors = {PARAMETERS_PREFIX + name: blocks[name] for name in EXPORTED_BLOCKS if name in blocks}
    scaling = fold_base_scale(model.scaling.restore_null_codes(blocks), blocks)
    tensors |= {SCALING_PREFIX + name: array for name, array in scaling.to_arrays().items()}
    fields = msgspec.to_builtins(model.header)
    metadata = {name: msgspec.json.encode(value).decode() for name, value in fields.items()}
    version = EXPORT_FORMAT_VERSION if PARAMETERS_PREFIX + RANGE_GAPS in tensors else VERSION_WITHOUT_GAPS
    return TensorFile(tensors, metadata | {FORMAT_VERSION_KEY: version})


def check_parent_blob(blob: Buffer, settings: TrainingSettings, schema: Schema) -> None:
    """Raise `InputError` with the cause if a run with `settings` and `schema` cannot start from `blob`."""
    parent = read_parent(settings, blob)
    assert parent is not None
    read_warm_start_dimensions(parent, settings)
    _read_tensors(parent, schema)


def create_baseline_arrays(blob: Buffer, settings: TrainingSettings, schema: Schema) -> Arrays:
    """Return the arrays that make the model `blob` a run's baseline, or none if it cannot be compared.

    The other algorithms and format version 1 have trained on the held-out rows. Banks have only the run's
    columns, and only its custom model's code.
    """
    try:
        model = widen_model(stored := read_model_blob(blob), schema)
    except InputError:
        return {}
    header, names = model.header, {model.header.settings.model, settings.model}
    if (
        {header.settings.algorithm, settings.algorithm} != {"default"}
        or stored.version_one_arrays is not None
        or not _follows_split(schema, stored.header.schema)
        or (len(names) > 1 and not names <= set(get_args(ModelSize)))
        or any(getattr(header.schema, role) != getattr(schema, role) for role in _FEATURE_ROLES)
    ):
        return {}
    learner = create_learner(header.settings, schema).resize(header.dimensions)
    initial_state = learner.algorithm.initialize(learner.model.initialize(create_rng(0)))
    widths = list_table_widths(learner.algorithm, initial_state)
    candidate = pack_candidate(model.parameters, widths)
    return {BASELINE: pack_baseline(header.dimensions, header.settings.head_mode, candidate, model.scaling)}


def _follows_split(schema: Schema, earlier: Schema) -> bool:
    """Return whether `schema` has the split of `earlier`, except for an id or a time that it lacks."""
    return msgspec.structs.replace(schema, split=earlier.split_columns).split_columns == schema.split_columns


def read_warm_start_dimensions(parent: Parent, settings: TrainingSettings) -> Dimensions | None:
    """Return the dimensions of `parent`, which must be able to start a run with `settings`."""
    model_name, metadata = settings.model, parent.file.metadata
    try:
        text = metadata.get(DIMENSIONS_KEY, "null")
        dimensions: Dimensions | None = msgspec.json.decode(text, type=Dimensions | None)
        exported = msgspec.json.decode(metadata.get(SETTINGS_KEY, "{}"), type=dict)
    except msgspec.DecodeError as error:
        raise InputError(f"cannot read {parent.name} as an exported model: {error}") from error
    exported_name = exported.get("model", model_name)
    # A custom model may have moved to another module. `load_warm_start` compares its sizes.
    if exported_name != model_name and {exported_name, model_name} & set(get_args(ModelSize)):
        raise InputError(
            f"{parent.name} has model = {exported_name!r}, but training.model is {model_name!r}; "
            "a warm start cannot change the model"
        )
    if model_name in get_args(ModelSize):
        is_version_one = metadata.get(FORMAT_VERSION_KEY) == "1"
        _check_algorithm(parent, exported.get("algorithm"), settings.algorithm, is_version_one)
    return dimensions


def create_parent_arrays(parent: Parent, algorithm: Fallowmere, state: Arrays) -> Arrays:
    """Return the arrays that make the model of the initial `state`, `parent`, a candidate.

    The baselines and format version 1 have trained on the held-out rows, so their exports are none.
    """
    export = parent.file
    settings = msgspec.json.decode(export.metadata.get(SETTINGS_KEY, "{}"), type=dict)
    if settings.get("algorithm", "default") != "default" or export.metadata.get(FORMAT_VERSION_KEY) == "1":
        return {}
    model = algorithm.get_model(state)
    del model[HEAD_PRECISION]
    # Exports up to bf1bf5d have none of these.
    for name in (BANK_COUNT, HEAD_PRECISION, HELD_OUT_FRAUD_COUNT, OUTLIER_COUNT):
        if (value := export.tensors.get(PARAMETERS_PREFIX + name)) is not None:
            if value.size != 1 or not 0 <= value.item() < math.inf:
                raise InputError(f"{parent.name} has no valid scalar {PARAMETERS_PREFIX}{name}")
            model[name] = create_scalar(value.item())
    if has_parent_sketch(state):
        model[ROW_SKETCH] = state[PARENT_SKETCH]
    return {DELIVERED: pack_candidate(model, list_table_widths(algorithm, state))} | _read_members(parent)


def _read_members(parent: Parent) -> Arrays:
    """Return the parent's trees, or only their weight if they read category ids that a warm start changes."""
    tensors, names = parent.file.tensors, {DELIVERED_TREE_WEIGHT: PARAMETERS_PREFIX + TREE_WEIGHT}
    if SCALING_PREFIX + TOKENS in tensors:
        names[DELIVERED_FOREST] = PARAMETERS_PREFIX + FOREST
    return {name: tensors[key] for name, key in names.items() if key in tensors}


def _check_algorithm(
    parent: Parent, exported_algorithm: str | None, algorithm: str, is_version_one: bool
) -> None:
    """Refuse the changes of algorithm that damage a built-in model (journal/bugs/warm-start-algorithm.md)."""
    if algorithm == "default" and exported_algorithm in _NOISE_FITTING_ALGORITHMS:
        cause = "that export has fitted the label noise, and the default algorithm does not unlearn it"
    elif exported_algorithm == "default" != algorithm and not is_version_one:
        cause = "a baseline's steps destroy the parameters of the default algorithm"
    else:
        return
    raise InputError(
        f"{parent.name} has algorithm = {exported_algorithm!r}, but training.algorithm is {algorithm!r}; "
        f"{cause}. Keep the algorithm, or remove warm_start"
    )


def keeps_plain_table(parameters: Arrays, scaling: Arrays) -> bool:
    """Return whether these are a custom model's warm start with a table that is indexed by plain hashes.

    Only the model's code knows which rows a value has, so they cannot be moved to the ids of a vocabulary.
    """
    is_plain = bool(scaling) and Vocabulary.from_arrays(scaling) is None
    return is_plain and EFFECTS not in parameters and parameters[EMBEDDING].size > 0


def load_warm_start(parent: Parent, parameters: Arrays, schema: Schema) -> tuple[Arrays, Arrays]:
    """Return `parameters` with the blocks of `parent`, and its scaling.

    The scaling is kept because the parameters are only meaningful under it.
    """
    tensors = _read_tensors(parent, schema)

    def read_group(prefix: str, expected: Arrays) -> Arrays:
        for name, array in expected.items():
            size = tensors[prefix + name].size if prefix + name in tensors else "no"
            if size != array.size:
                raise InputError(
                    f"{parent.name} has {size} values for {prefix}{name}, but this model and schema "
                    f"need {array.size}"
                )
        group = {name: tensors[prefix + name].astype(np.float32).ravel() for name in expected}
        if not is_finite(group):
            raise InputError(f"{parent.name} contains NaN or infinity in {prefix}*")
        return group

    parameters = {INITIAL_ENCODER: parameters[ENCODER], NEWTON_HEAD: parameters[HEAD]} | parameters
    parameters |= {BANK_COUNT: create_scalar(0), ROW_SKETCH: create_empty_sketch()}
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


def _read_tensors(parent: Parent, schema: Schema) -> Arrays:
    tensors, metadata = dict(parent.file.tensors), parent.file.metadata
    try:
        exported = msgspec.json.decode(metadata.get(SCHEMA_KEY, ""), type=Schema)
        settings = msgspec.json.decode(metadata.get(SETTINGS_KEY, "{}"), type=dict)
    except msgspec.DecodeError as error:
        raise InputError(f"cannot read {parent.name} as an exported model: {error}") from error
    for role in _FEATURE_ROLES:
        if getattr(exported, role) != getattr(schema, role):
            raise InputError(
                f"{parent.name} was trained with {role} = {getattr(exported, role)}, "
                f"but the schema has {getattr(schema, role)}"
            )
    if metadata.get(FORMAT_VERSION_KEY) == "1":
        tensors[SCALING_PREFIX + VERSION_ONE_SPELLINGS] = np.ones(1, np.float32)
    # The sketch has only the numbers of the fraud labels, which these fields give another meaning.
    has_other_labels = (exported.source, exported.label_delay_days) != (
        schema.source,
        schema.label_delay_days,
    )
    if has_other_labels and (name := PARAMETERS_PREFIX + ROW_SKETCH) in tensors:
        tensors[name] = clear_sketch_rows(tensors[name])
    # Rows that the parent was trained on must not become held-out rows.
    if exported.split is not None and not _follows_split(schema, exported):
        raise InputError(
            f"{parent.name} was trained with split = {msgspec.to_builtins(exported.split)}, which selects "
            "the held-out rows; copy that into the schema"
        )
    if exported.id is None and schema.id is not None:
        tensors[SCALING_PREFIX + SPLIT_BY_FEATURES] = np.ones(1, np.float32)
    elif exported.id is not None and schema.id is None:
        raise InputError(
            f"{parent.name} was trained with id = {exported.id!r}, which selects the held-out rows, "
            "but the schema has no id"
        )
    has_vocabulary = any(SCALING_PREFIX + name in tensors for name in (HASHES, TOKENS))
    if not has_vocabulary and settings.get("algorithm", "default") != "default":
        tensors[SCALING_PREFIX + FITTED_HELD_OUT_ROWS] = np.ones(1, np.float32)
    return tensors
