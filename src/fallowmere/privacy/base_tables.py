"""Warm starts from an export whose categories are not encrypted, or are so under a replaced key.

The coordinator knows which value each row of such a table belongs to, and would recognize the rows under
any permutation. So it keeps them frozen, as base tables, and trains tables that start at zero. Only a bank
can add the two. The algorithm's prior cannot reach single base rows, so it shrinks all by BASE_TABLE_SCALE.
After a change of key the same hides the new tokens and rows from whoever holds the earlier key.
"""

from collections.abc import Mapping
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.arrays import get_scalar
from fallowmere.bilevel.problem import BASE_TABLE_SCALE, EFFECTS, EMBEDDING, Arrays
from fallowmere.data.encoding.scaling import VERSION_ONE_SPELLINGS, Scaling
from fallowmere.data.vocabulary import (
    BASE_PREFIX,
    HASHES,
    Vocabulary,
    Words,
    has_encrypted_vocabulary,
)
from fallowmere.hashing import compute_digest
from fallowmere.privacy.census import decrypt_scaling, decrypt_vocabulary
from fallowmere.privacy.keys import CategoryKey

_TABLES = (EMBEDDING, EFFECTS)
# The other arrays of `Vocabulary.base`: the export's vocabulary if it has one, the indices of the tables'
# nonzero rows, and the numbers of categorical columns and of table rows.
_HASHES, _INDICES, _SHAPE = "hashes", "indices", "shape"
# Optional: pairs of a token and the token of its trained spelling, and an empty array that marks
# `Spelling.VERSION_ONE` as that of the rows.
_ALIASES, _VERSION_ONE = "aliases", "version_one"
# Only under a replaced key, where _HASHES has tokens: their salt, that key's fingerprint, the width of
# EMBEDDING, and with this prefix the base that these tables had themselves.
_SALT, _FINGERPRINT, _WIDTH, _INNER_PREFIX = "salt", "fingerprint", "width", "inner_"
# A base under a replaced key is dropped once it has shrunk so far, and that key is then no longer needed.
_NEGLIGIBLE_VALUE = 1e-4


def detach_tables(
    parameters: Arrays, scaling: Arrays, column_count: int, row_count: int
) -> tuple[Arrays, Arrays]:
    """Move the tables of a built-in model's export into its `scaling` arrays, unless they are encrypted."""
    if has_encrypted_vocabulary(scaling):
        return parameters, scaling
    base = _pack_tables(parameters, column_count, row_count)
    if HASHES in scaling:
        base[_HASHES] = scaling[HASHES].view(np.uint32)
    if VERSION_ONE_SPELLINGS in scaling:
        base[_VERSION_ONE] = np.zeros(0, np.uint32)
    scaling = {name: array for name, array in scaling.items() if name != VERSION_ONE_SPELLINGS}
    return _clear_tables(parameters), scaling | {BASE_PREFIX + name: array for name, array in base.items()}


def detach_encrypted_tables(
    parameters: Arrays, scaling: Scaling, column_count: int
) -> tuple[Arrays, Scaling]:
    """Return a model with an empty vocabulary, which adopts a new key. A custom model loses its table."""
    old = fold_base_scale(scaling, parameters).vocabulary
    assert old is not None and old.salt is not None and old.key_fingerprint is not None
    base: dict[str, Words] = {}
    if EFFECTS in parameters:
        base = _pack_tables(parameters, column_count, parameters[EFFECTS].size)
        base[_WIDTH] = np.array([parameters[EMBEDDING].size // parameters[EFFECTS].size], np.uint32)
        base |= {_HASHES: old.values, _SALT: np.frombuffer(old.salt, "<u4")}
        base |= {_FINGERPRINT: np.array([old.key_fingerprint], np.uint32)}
        base |= {_INNER_PREFIX + name: array for name, array in old.base.items()}
    salt = bytes.fromhex(compute_digest(old.salt, old.values.tobytes()))
    vocabulary = replace(old, values=old.values[:0], salt=salt, key_fingerprint=None, base=base)
    unscaled = {name: array for name, array in parameters.items() if name != BASE_TABLE_SCALE}
    return _clear_tables(unscaled), replace(scaling, vocabulary=vocabulary)


def fold_base_scale(scaling: Scaling, parameters: Arrays) -> Scaling:
    """Return `scaling` with base tables that no longer need the BASE_TABLE_SCALE of `parameters`."""
    vocabulary, scale = scaling.vocabulary, np.float32(get_scalar(parameters, BASE_TABLE_SCALE, 1.0))
    if vocabulary is None or not vocabulary.base or scale == 1:
        return scaling
    tables = {
        name: scale * array.view(np.float32)
        for name, array in vocabulary.base.items()
        if name.endswith(_TABLES)
    }
    if _SALT in vocabulary.base and all((abs(table) < _NEGLIGIBLE_VALUE).all() for table in tables.values()):
        return replace(scaling, vocabulary=replace(vocabulary, base={}))
    base = {**vocabulary.base, **{name: table.view(np.uint32) for name, table in tables.items()}}
    return replace(scaling, vocabulary=replace(vocabulary, base=base))


def shift_base_ids(vocabulary: Vocabulary, added_count: int) -> Vocabulary:
    """Return `vocabulary` for a schema with `added_count` further categorical columns."""
    base = dict(vocabulary.base)
    for prefix in (name.removesuffix(_SHAPE) for name in vocabulary.base if name.endswith(_SHAPE)):
        column_count, row_count = base[prefix + _SHAPE].tolist()
        base[prefix + _SHAPE] = np.array([column_count + added_count, row_count], np.uint32)
        if prefix + _HASHES in base:
            indices = base[prefix + _INDICES]
            shifted = np.where(indices < column_count, indices, (indices + added_count) % row_count)
            base[prefix + _INDICES] = shifted.astype(np.uint32)
    return replace(vocabulary, base=base)


def decrypt_base(vocabulary: Vocabulary, key: CategoryKey | None) -> Vocabulary:
    """Return `vocabulary` with a base of plain hashes. One under a replaced key needs a backup of that."""
    if _SALT not in (base := vocabulary.base):
        return vocabulary
    inner = {name.removeprefix(_INNER_PREFIX): base[name] for name in base if name.startswith(_INNER_PREFIX)}
    earlier = Vocabulary(base[_HASHES], base[_SALT].tobytes(), int(base[_FINGERPRINT][0]), inner)
    plain = {name: base[name] for name in base.keys() & {*_TABLES, _INDICES, _SHAPE, _ALIASES}}
    hashes = decrypt_vocabulary(earlier, key).values
    if inner:
        column_count, row_count = base[_SHAPE].tolist()
        tables = {}
        for name in base.keys() & set(_TABLES):
            rows = base[name].view(np.float32).reshape(-1, base[_WIDTH][0] if name == EMBEDDING else 1)
            tables[name] = np.zeros((row_count, rows.shape[1]), np.float32)
            tables[name][base[_INDICES]] = rows
        plain |= _pack_tables(_add_base_tables(tables, earlier, hashes, key), column_count, row_count)
    return replace(vocabulary, base=plain | {_HASHES: hashes})


def decrypt_model(parameters: Arrays, scaling: Scaling, key: CategoryKey | None) -> tuple[Arrays, Scaling]:
    """Return the arrays of a view or of a model, and their scaling, as a bank uses them."""
    plain_scaling = decrypt_scaling(scaling, key)
    if scaling.vocabulary is None or not scaling.vocabulary.base:
        return parameters, plain_scaling
    assert plain_scaling.vocabulary is not None
    return _add_base_tables(
        parameters, scaling.vocabulary, plain_scaling.vocabulary.values, key
    ), plain_scaling


def _add_base_tables(
    parameters: Arrays, vocabulary: Vocabulary, category_hashes: Words, key: CategoryKey | None
) -> Arrays:
    """`category_hashes` are the values of the encrypted `vocabulary`."""
    vocabulary = decrypt_base(vocabulary, key)
    base = vocabulary.base
    column_count, row_count = base[_SHAPE].tolist()
    # Where several ids share a row, the first, which is the most widely held value, decides its base.
    base_ids = _find_base_ids(base, category_hashes)
    if _ALIASES in base:
        _apply_base_aliases(base_ids, vocabulary, key)
    column_ids = np.arange(column_count) if _HASHES in base else np.full(column_count, -1)
    base_ids = np.concatenate([column_ids, base_ids])[:row_count]
    positions = np.full(row_count, -1, np.int32)
    positions[base[_INDICES]] = np.arange(len(base[_INDICES]))
    positions = np.where(base_ids < 0, -1, positions[base_ids % row_count])
    indices = np.flatnonzero(positions >= 0)
    sums, scale = {}, get_scalar(parameters, BASE_TABLE_SCALE, 1.0)
    for name in base.keys() & parameters.keys() & set(_TABLES):
        table = parameters[name].reshape(row_count, -1).copy()
        table[indices] += scale * base[name].view(np.float32).reshape(-1, table.shape[1])[positions[indices]]
        sums[name] = table.ravel()
    return parameters | sums


def find_exported_hashes(
    category_hashes: Words, scaling: Scaling, key: CategoryKey | None
) -> NDArray[np.bool_]:
    """Return which of `category_hashes` have a table row in the warm start whose round 0 has `scaling`."""
    vocabulary = decrypt_scaling(scaling, key).vocabulary
    assert vocabulary is not None
    assert scaling.vocabulary is not None
    base = decrypt_base(scaling.vocabulary, key).base
    if has_hashed_base(scaling.vocabulary):
        return np.ones(category_hashes.shape, np.bool_)
    return np.isin(category_hashes, vocabulary.values) | np.isin(category_hashes, base.get(_HASHES, []))


def list_parent_hashes(vocabulary: Vocabulary, token_capacity: int) -> Words:
    """Return the most widely held values of the plain export that `vocabulary` is about to replace."""
    if len(vocabulary.values) or _HASHES not in vocabulary.base:
        return vocabulary.values[:0]
    return vocabulary.base[_HASHES][: token_capacity // 2]


def has_hashed_base(vocabulary: Vocabulary) -> bool:
    """Return whether `vocabulary` has the base tables of an export in which every hash has a row."""
    return bool(vocabulary.base) and _HASHES not in vocabulary.base


def has_version_one_base(vocabulary: Vocabulary) -> bool:
    """Return whether the base tables of `vocabulary` were trained on `Spelling.VERSION_ONE`."""
    return _VERSION_ONE in vocabulary.base


def add_base_aliases(vocabulary: Vocabulary, current: Words, trained: Words) -> Vocabulary:
    """Return `vocabulary`, in whose base tables the tokens `current` also have the rows of `trained`."""
    if not vocabulary.base or not len(current):
        return vocabulary
    aliases = np.hstack([vocabulary.base.get(_ALIASES, current[:0]).reshape(2, -1), [current, trained]])
    return replace(vocabulary, base={**vocabulary.base, _ALIASES: aliases.ravel()})


def _pack_tables(parameters: Arrays, column_count: int, row_count: int) -> dict[str, NDArray[Any]]:
    tables = {name: parameters[name].reshape(row_count, -1) for name in _TABLES if name in parameters}
    indices = np.flatnonzero(np.hstack([*tables.values()]).any(axis=1))
    base: dict[str, NDArray[Any]] = {
        name: table[indices].ravel().view(np.uint32) for name, table in tables.items()
    }
    return base | {
        _INDICES: indices.astype(np.uint32),
        _SHAPE: np.array([column_count, row_count], np.uint32),
    }


def _clear_tables(parameters: Arrays) -> Arrays:
    return parameters | {name: np.zeros_like(parameters[name]) for name in _TABLES if name in parameters}


def _apply_base_aliases(base_ids: NDArray[np.int64], vocabulary: Vocabulary, key: CategoryKey | None) -> None:
    """Replace the export's ids of respelled values. Of two in its vocabulary, the lower had more holders."""
    current, trained = vocabulary.base[_ALIASES].reshape(2, -1)
    hashes = decrypt_vocabulary(replace(vocabulary, values=trained), key).values
    positions, alias_ids = vocabulary.find_positions(current), _find_base_ids(vocabulary.base, hashes)
    is_better = has_hashed_base(vocabulary) | (base_ids[positions] < 0) | (alias_ids < base_ids[positions])
    is_used = is_better & (alias_ids >= 0)
    base_ids[positions[is_used]] = alias_ids[is_used]


def _find_base_ids(base: Mapping[str, Words], category_hashes: Words) -> NDArray[np.int64]:
    """Return the export's id for each of `category_hashes`, or -1 if it has none."""
    if _HASHES not in base:
        return category_hashes.astype(np.int64)
    positions = Vocabulary(base[_HASHES]).find_positions(category_hashes).astype(np.int64)
    return np.where(positions < 0, -1, positions + base[_SHAPE][0])
