"""Warm starts from an export whose categories are not encrypted.

The coordinator knows which value each row of such a table belongs to, and would recognize the rows under
any permutation. So it keeps them frozen, as base tables, and trains tables that start at zero. Only a bank
can add the two. The algorithm's prior cannot reach single base rows, so it shrinks all by BASE_TABLE_SCALE.
"""

from collections.abc import Mapping
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.arrays import get_scalar
from fallowmere.bilevel.problem import BASE_TABLE_SCALE, EFFECTS, EMBEDDING, Arrays
from fallowmere.data.scaling import VERSION_ONE_SPELLINGS, Scaling
from fallowmere.data.vocabulary import BASE_PREFIX, HASHES, Vocabulary, Words, has_encrypted_vocabulary
from fallowmere.privacy.census import decrypt_scaling, decrypt_vocabulary
from fallowmere.privacy.keys import CategoryKey

_TABLES = (EMBEDDING, EFFECTS)
# The other arrays of `Vocabulary.base`: the export's vocabulary if it has one, the indices of the tables'
# nonzero rows, and the numbers of categorical columns and of table rows.
_HASHES, _INDICES, _SHAPE = "hashes", "indices", "shape"
# Optional: pairs of a token and the token of its trained spelling, and an empty array that marks
# `Spelling.VERSION_ONE` as that of the rows.
_ALIASES, _VERSION_ONE = "aliases", "version_one"


def detach_tables(
    parameters: Arrays, scaling: Arrays, column_count: int, row_count: int
) -> tuple[Arrays, Arrays]:
    """Move the tables of a built-in model's export into its `scaling` arrays, unless they are encrypted."""
    if has_encrypted_vocabulary(scaling):
        return parameters, scaling
    tables = {name: parameters[name].reshape(row_count, -1) for name in _TABLES if name in parameters}
    indices = np.flatnonzero(np.hstack([*tables.values()]).any(axis=1))
    base: dict[str, NDArray[Any]] = {
        name: table[indices].ravel().view(np.uint32) for name, table in tables.items()
    }
    base |= {_INDICES: indices.astype(np.uint32), _SHAPE: np.array([column_count, row_count], np.uint32)}
    if HASHES in scaling:
        base[_HASHES] = scaling[HASHES].view(np.uint32)
    if VERSION_ONE_SPELLINGS in scaling:
        base[_VERSION_ONE] = np.zeros(0, np.uint32)
    zeros = {name: np.zeros(table.size, np.float32) for name, table in tables.items()}
    scaling = {name: array for name, array in scaling.items() if name != VERSION_ONE_SPELLINGS}
    return parameters | zeros, scaling | {BASE_PREFIX + name: array for name, array in base.items()}


def decrypt_model(parameters: Arrays, scaling: Scaling, key: CategoryKey | None) -> tuple[Arrays, Scaling]:
    """Return the arrays of a view or of a model, and their scaling, as a bank uses them."""
    plain_scaling = decrypt_scaling(scaling, key)
    if scaling.vocabulary is None or not (base := scaling.vocabulary.base):
        return parameters, plain_scaling
    assert plain_scaling.vocabulary is not None
    column_count, row_count = base[_SHAPE].tolist()
    # Where several ids share a row, the first, which is the most widely held value, decides its base.
    base_ids = _find_base_ids(base, plain_scaling.vocabulary.values)
    if _ALIASES in base:
        _apply_base_aliases(base_ids, scaling.vocabulary, key)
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
    return parameters | sums, plain_scaling


def find_exported_hashes(
    category_hashes: Words, scaling: Scaling, key: CategoryKey | None
) -> NDArray[np.bool_]:
    """Return which of `category_hashes` have a table row in the warm start whose round 0 has `scaling`."""
    vocabulary = decrypt_scaling(scaling, key).vocabulary
    assert vocabulary is not None
    assert scaling.vocabulary is not None
    base = scaling.vocabulary.base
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
