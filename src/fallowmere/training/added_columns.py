"""Adapts a model to a schema with further columns. Its network and its trees keep their scores."""

import dataclasses
from typing import cast

import msgspec
import numpy as np

from fallowmere.bilevel.default.restart import clear_sketch_rows
from fallowmere.bilevel.problem import EFFECTS, EMBEDDING, ENCODER, FOREST, ROW_SKETCH, Matrix, Vector
from fallowmere.data.encoding.added_columns import add_columns
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError
from fallowmere.models.dimensions import ColumnSelection
from fallowmere.models.fraud import FraudModel
from fallowmere.models.fraud.network import Network
from fallowmere.privacy.base_tables import shift_base_ids
from fallowmere.training.blobs import SharedModel
from fallowmere.training.job import create_rng, restore_model
from fallowmere.trees.binning import NULL_BIN
from fallowmere.trees.forest import Forest, pack_forest, unpack_forest


def widen_model(model: SharedModel, schema: Schema) -> SharedModel:
    """Return `model` with the columns that `schema` appends, or itself if there are none.

    Raises:
        InputError: The columns of `model` are not the first of `schema`, or `model` cannot have further ones.
    """
    return _add_columns(model, schema) if _has_added_columns(model.header.schema, schema) else model


def _has_added_columns(parent: Schema, schema: Schema) -> bool:
    """Return whether `schema` has all features of `parent` and more. A column's index seeds its hashes."""
    roles = {
        "numeric": (parent.numeric, schema.numeric),
        "categorical": (parent.categorical, schema.categorical),
    }
    if parent.segment != schema.segment or not all(set(old) <= set(new) for old, new in roles.values()):
        return False
    for role, (old, new) in roles.items():
        if new[: len(old)] != old:
            raise InputError(
                f"the parent model was trained with {role} = {list(old)}; to continue from it, list these "
                "columns first and in this order, and new ones after them"
            )
    return len(schema.feature_columns) > len(parent.feature_columns)


def _add_columns(model: SharedModel, schema: Schema) -> SharedModel:
    header, scaling, parameters = model.header, model.scaling, dict(model.parameters)
    if header.dimensions is None or scaling.encoding_version is None or not header.schema.numeric:
        raise InputError(
            "columns can be added only to a built-in model with a numeric column, which this release or "
            "bf1bf5d has trained; retrain it once on its own columns, or start cold"
        )
    architecture = restore_model(header.settings, header.schema, header.dimensions)
    assert isinstance(architecture, FraudModel)
    old = architecture.network
    dimensions = header.dimensions
    if columns := dimensions.columns:  # A screened network also reads the new columns.
        columns = ColumnSelection(
            (*columns.numeric, *range(len(header.schema.numeric), len(schema.numeric))),
            (*columns.categorical, *range(old.categorical_count, len(schema.categorical))),
        )
        dimensions = msgspec.structs.replace(dimensions, columns=columns)
    new = Network(schema.numeric_width, len(schema.categorical), dimensions)
    parameters[ENCODER] = _widen_first_layer(parameters[ENCODER], old, new)
    if numeric_count := len(schema.numeric) - len(header.schema.numeric):
        scaling = add_columns(scaling, numeric_count)
    if shift := new.categorical_count - old.categorical_count:
        # The ids begin with one for each column's unknown values.
        for name in parameters.keys() & {EMBEDDING, EFFECTS}:
            table = parameters[name].reshape(header.dimensions.embedding_rows, -1)
            parameters[name] = np.insert(table, [old.categorical_count] * shift, 0, axis=0)[:-shift].ravel()
        if scaling.vocabulary is not None:
            scaling = dataclasses.replace(scaling, vocabulary=shift_base_ids(scaling.vocabulary, shift))
    if FOREST in parameters:
        parameters[FOREST] = widen_forest(parameters[FOREST], header.schema, schema)
    if ROW_SKETCH in parameters:  # The model has fitted no row with these columns.
        parameters[ROW_SKETCH] = clear_sketch_rows(parameters[ROW_SKETCH])
    return SharedModel(
        msgspec.structs.replace(header, schema=schema, dimensions=dimensions), parameters, scaling
    )


def widen_forest(packed: Vector, old: Schema, new: Schema) -> Vector:
    """Return the block FOREST with the column indices and the category ids of `new`."""
    forest, old_count = unpack_forest(packed.tobytes()), len(old.categorical)
    numeric_shift, shift = len(new.numeric) - len(old.numeric), len(new.categorical) - old_count
    # The numeric columns are followed by an entity's ratio for each categorical column, and then by the rest.
    ratio_count, ratio_shift = (0, 0) if forest.entity is None else (old_count, shift)
    ends, shifts = [len(old.numeric), len(old.numeric) + ratio_count], [numeric_shift, ratio_shift]
    trees = [
        dataclasses.replace(
            tree, columns=(tree.columns + (tree.columns[:, None] >= ends) @ shifts).astype(np.int32)
        )
        for tree in forest.trees
    ]
    ranks = np.insert(forest.category_ranks, [old_count] * shift, NULL_BIN)[: len(forest.category_ranks)]
    ranks[-1] = NULL_BIN
    return cast(Vector, pack_forest(Forest(ranks, forest.entity, trees)))


def _widen_first_layer(encoder: Vector, old: Network, new: Network) -> Vector:
    """A new numeric input has zero weights. A new category has zero rows, so it needs random weights."""
    widened = new.initialize_encoder(create_rng(0, "added columns"))
    for index, (source, target) in enumerate(
        zip(old.unpack_matrices(encoder), new.unpack_matrices(widened), strict=True)
    ):
        if index % len(old.layer_shapes):
            target[:] = source
        else:
            _copy_first_layer(source, target, old, new)
    return widened


def _copy_first_layer(old_first: Matrix, new_first: Matrix, old: Network, new: Network) -> None:
    old_count, new_count = old.embedded_inputs.start // 2, new.embedded_inputs.start // 2
    width = new_first.shape[1]
    for old_rows, new_rows in (
        (slice(2 * old_count), slice(2 * new_count)),
        (slice(old.embedded_inputs.stop, -1), slice(new.embedded_inputs.stop, -1)),
    ):
        target = new_first[new_rows].reshape(-1, new_count, width)
        target[:] = 0
        target[:, :old_count] = old_first[old_rows].reshape(-1, old_count, width)
    embedded = old_first[old.embedded_inputs]
    new_first[new.embedded_inputs][: len(embedded)], new_first[-1] = embedded, old_first[-1]
