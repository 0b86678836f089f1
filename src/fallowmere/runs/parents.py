"""Turns a model into the parent of a run with further columns, or with another category key.

Either way the result gives every row the score that the model's network gave it (journal/run-service.md).
"""

import dataclasses

import msgspec

from fallowmere.bilevel.problem import FOREST
from fallowmere.data.schema import Schema
from fallowmere.hashing import Buffer
from fallowmere.privacy.base_tables import detach_encrypted_tables
from fallowmere.training.added_columns import widen_model
from fallowmere.training.blobs import pack_model, read_model_blob


def inherit_split(schema: Schema, blob: Buffer | None) -> Schema:
    """Return `schema` with the held-out rows of the model `blob`, if it begins with that model's columns.

    Otherwise an added column would select other rows, most of which that model has fitted.
    """
    if blob is None:
        return schema
    earlier, plain = read_model_blob(blob).header.schema, msgspec.structs.replace(schema, split=None)
    pairs = (earlier.numeric, schema.numeric), (earlier.categorical, schema.categorical)
    if any(new[: len(old)] != old for old, new in pairs):
        return schema
    inherited = msgspec.structs.replace(schema, split=earlier.split_columns)
    return plain if inherited.split_columns == plain.split_columns else inherited


def adapt_parent(blob: Buffer, schema: Schema, new_key_fingerprint: int | None = None) -> Buffer:
    """Return the model `blob` for a run with `schema`, or raise `InputError`.

    Args:
        new_key_fingerprint: That of the category key which has replaced the key of the model's run.
    """
    original = read_model_blob(blob)
    model, vocabulary = widen_model(original, schema), original.scaling.vocabulary
    if (
        vocabulary
        and new_key_fingerprint is not None
        and vocabulary.key_fingerprint not in (None, new_key_fingerprint)
    ):
        parameters, scaling = detach_encrypted_tables(
            model.parameters, model.scaling, len(model.header.schema.categorical)
        )
        # The trees read the ids of the replaced vocabulary. With only TREE_WEIGHT, a run grows new ones.
        parameters = {name: array for name, array in parameters.items() if name != FOREST}
        model = dataclasses.replace(model, parameters=parameters, scaling=scaling)
    if model is original:
        return blob
    return pack_model(model.header, model.parameters, model.scaling.to_arrays(), {})
