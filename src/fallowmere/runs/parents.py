"""Turns a model into the parent of a run with further columns, or with another category key.

Either way the result gives every row the score that the model's network gave it (journal/run-service.md).
"""

import dataclasses

import msgspec
import numpy as np

from fallowmere.bilevel.problem import EFFECTS, EMBEDDING, ENCODER, MEMBER_BLOCKS, Matrix, Vector
from fallowmere.data.encoding.added_columns import add_columns
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError
from fallowmere.hashing import Buffer
from fallowmere.models.dimensions import ColumnSelection
from fallowmere.models.fraud import FraudModel
from fallowmere.models.fraud.network import Network
from fallowmere.privacy.base_tables import detach_encrypted_tables, shift_base_ids
from fallowmere.training.blobs import SharedModel, pack_model, read_model_blob
from fallowmere.training.job import create_rng, restore_model


def adapt_parent(blob: Buffer, schema: Schema, new_key_fingerprint: int | None = None) -> Buffer:
    """Return the model `blob` for a run with `schema`, or raise `InputError`.

    Args:
        new_key_fingerprint: That of the category key which has replaced the key of the model's run.
    """
    model = original = read_model_blob(blob)
    vocabulary = model.scaling.vocabulary
    if _has_added_columns(model.header.schema, schema):
        model = _add_columns(model, schema)
    if (
        vocabulary
        and new_key_fingerprint is not None
        and vocabulary.key_fingerprint not in (None, new_key_fingerprint)
    ):
        parameters, scaling = detach_encrypted_tables(
            model.parameters, model.scaling, len(model.header.schema.categorical)
        )
        model = dataclasses.replace(model, parameters=parameters, scaling=scaling)
    if model is original:
        return blob
    # The trees read the columns and the ids that have just changed.
    parameters = {name: array for name, array in model.parameters.items() if name not in MEMBER_BLOCKS}
    return pack_model(model.header, parameters, model.scaling.to_arrays(), {})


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
    return SharedModel(
        msgspec.structs.replace(header, schema=schema, dimensions=dimensions), parameters, scaling
    )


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
