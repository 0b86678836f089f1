"""Finds the category values that several banks share, without showing any value to a server.

Each bank lists the tokens of its most frequent values, whatever their labels. The tokens that enough banks
list form the vocabulary, and the model reads no other value (journal/label-privacy.md).
"""

from collections.abc import Mapping
from dataclasses import replace
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.segments import RowValues, SparseRows
from fallowmere.data.encoding.scaling import Scaling
from fallowmere.data.vocabulary import Vocabulary, Words
from fallowmere.errors import InputError
from fallowmere.privacy.keys import CategoryKey

CENSUS_ROW_COUNT = 250_000
MAX_TOKENS_PER_BANK = 1 << 15
MAX_VOCABULARY_SIZE = 1 << 18
# With two holders, each could attribute the rest of a value's effect to one other bank.
MIN_HOLDER_COUNT = 3
# Fewer banks than this have little in common three at a time, so two holders suffice among them.
SMALL_CENSUS_SIZE = 7

TOKEN_SEGMENT, FINGERPRINT_SEGMENT = "category_census", "key_census"
PARENT_SEGMENT = "parent_census"
# A bound on a token's size in a payload: its index and a 16-bit value.
_TOKEN_BYTES = 6


def choose_token_capacity(budget_bytes: int) -> int:
    """Return how many tokens a bank may list: at most what takes a third of `budget_bytes`."""
    return min(max(budget_bytes // 3 // _TOKEN_BYTES, 1), MAX_TOKENS_PER_BANK)


def declare_census(token_capacity: int, parent_count: int = 0) -> dict[str, SparseRows]:
    """Return the segments that `create_census` and, with a `parent_count`, `create_parent_census` fill."""
    capacities = {TOKEN_SEGMENT: token_capacity, FINGERPRINT_SEGMENT: 1, PARENT_SEGMENT: parent_count}
    return {
        name: SparseRows(2**32, 1, count, norm_limit=1.01 * count**0.5)
        for name, count in capacities.items()
        if count
    }


def create_parent_census(parent_hashes: Words, vocabulary: Vocabulary, key: CategoryKey | None) -> RowValues:
    """Return the tokens of a plain export's vocabulary, which no server can compute.

    Every bank lists them, so a value keeps its row although the banks that have it miss this round.
    """
    return _create_indicators(np.unique(encrypt_hashes(parent_hashes, vocabulary, key)))


def create_census(
    category_hashes: Words,
    vocabulary: Vocabulary,
    key: CategoryKey | None,
    token_capacity: int = MAX_TOKENS_PER_BANK,
) -> dict[str, RowValues]:
    """Return one bank's segments, given a [row_count, column_count] sample of its values.

    The columns share the capacity equally, so that a column of cards cannot displace one of merchants.
    """
    key, _ = _check_key(vocabulary, key)
    columns = [np.unique(column, return_counts=True) for column in category_hashes.T]
    columns.sort(key=lambda column: len(column[0]))
    all_tokens = encrypt_hashes(np.concatenate([values for values, _ in columns]), vocabulary, key)
    listed, remaining_count = [], token_capacity
    for index, (_, counts) in enumerate(columns):
        tokens, all_tokens = np.split(all_tokens, [len(counts)])
        # All banks break ties alike, so they list the same part of a column without frequent values.
        listed.append(tokens[np.lexsort((tokens, -counts))[: remaining_count // (len(columns) - index)]])
        remaining_count -= len(listed[-1])
    return {
        TOKEN_SEGMENT: _create_indicators(np.unique(np.concatenate(listed))),
        FINGERPRINT_SEGMENT: _create_indicators(np.array([key.fingerprint], np.uint32)),
    }


def create_empty_census() -> dict[str, RowValues]:
    """Return the segments of a bank that lists no value and has no key."""
    return {name: _create_indicators(np.zeros(0, np.uint32)) for name in (TOKEN_SEGMENT, FINGERPRINT_SEGMENT)}


def extend_vocabulary(
    vocabulary: Vocabulary,
    sums: Mapping[str, RowValues],
    bank_count: int,
    expected_fingerprint: int | None = None,
    adopts_common_key: bool = True,
    importances: NDArray[np.floating] | None = None,
) -> Vocabulary:
    """Append the shared tokens in `sums`, the sum of `bank_count` censuses, to the encrypted `vocabulary`.

    The most widely held come first, so they never collide with each other in a table that is too small.
    The first census also fixes the key's fingerprint: `expected_fingerprint` if most banks sent it, or any
    that two thirds of the banks sent (all banks, without `adopts_common_key`). Otherwise it changes nothing.
    Tokens beyond MAX_VOCABULARY_SIZE replace those that no bank has listed, in ascending order of their
    `importances`. One whose importance is infinite stays, and so do all without that argument.
    """
    tokens, fingerprints = vocabulary.values, sums[FINGERPRINT_SEGMENT]
    for census in (sums[name] for name in (TOKEN_SEGMENT, PARENT_SEGMENT) if name in sums):
        holder_counts = np.rint(census.values.ravel())
        is_shared = holder_counts >= (2 if bank_count < SMALL_CENSUS_SIZE else MIN_HOLDER_COUNT)
        shared = census.indices[is_shared].astype(np.uint32)
        shared = shared[np.lexsort((shared, -holder_counts[is_shared]))]
        tokens = np.concatenate([tokens, shared[~np.isin(shared, tokens)]])
    fingerprint = vocabulary.key_fingerprint
    if fingerprint is None and len(fingerprints.indices):
        key_counts = np.rint(fingerprints.values.ravel())
        if 2 * key_counts[fingerprints.indices == expected_fingerprint].sum() > bank_count:
            fingerprint = expected_fingerprint
        elif len(key_counts) == 1 or (adopts_common_key and 3 * key_counts.max() >= 2 * bank_count):
            fingerprint = int(fingerprints.indices[key_counts.argmax()])
        else:
            return vocabulary
    tokens, excess_tokens = np.split(tokens, [MAX_VOCABULARY_SIZE])
    if len(excess_tokens) and importances is not None:
        is_listed = np.isin(vocabulary.values, sums[TOKEN_SEGMENT].indices)
        positions = np.flatnonzero(~is_listed & np.isfinite(importances))
        positions = positions[np.argsort(importances[positions], kind="stable")[: len(excess_tokens)]]
        tokens[positions] = excess_tokens[: len(positions)]
    return replace(vocabulary, values=tokens, key_fingerprint=fingerprint)


def encrypt_hashes(category_hashes: Words, vocabulary: Vocabulary, key: CategoryKey | None) -> Words:
    """Return the tokens of `category_hashes` in the run of the encrypted `vocabulary`."""
    key, salt = _check_key(vocabulary, key)
    return key.encrypt_hashes(category_hashes, salt)


def decrypt_scaling(scaling: Scaling, key: CategoryKey | None) -> Scaling:
    """Return `scaling` with a vocabulary of plain hashes, or raise `InputError` if `key` is not the run's."""
    vocabulary = scaling.vocabulary
    if vocabulary is None or not vocabulary.is_encrypted:
        return scaling
    return replace(scaling, vocabulary=decrypt_vocabulary(vocabulary, key))


def decrypt_vocabulary(vocabulary: Vocabulary, key: CategoryKey | None) -> Vocabulary:
    """Return the encrypted `vocabulary` with plain hashes, and without its base tables."""
    if vocabulary.key_fingerprint is None and not len(vocabulary.values):
        return Vocabulary(vocabulary.values, prefers_current_spelling=vocabulary.prefers_current_spelling)
    if key and vocabulary.key_fingerprint is not None:
        key = key.backups.get(vocabulary.key_fingerprint, key)
    key, salt = _check_key(vocabulary, key)
    return _decrypt_tokens(vocabulary.values.tobytes(), key, salt, vocabulary.prefers_current_spelling)


# The run's vocabulary, the aliases of its base tables, and the vocabularies under earlier keys.
@lru_cache(maxsize=6)
def _decrypt_tokens(
    tokens: bytes, key: CategoryKey, salt: bytes, prefers_current_spelling: bool
) -> Vocabulary:
    hashes = key.decrypt_tokens(np.frombuffer(tokens, np.uint32), salt)
    return Vocabulary(hashes, prefers_current_spelling=prefers_current_spelling)


def _check_key(vocabulary: Vocabulary, key: CategoryKey | None) -> tuple[CategoryKey, bytes]:
    """Return `key` and the salt of the encrypted `vocabulary`, if the two belong together."""
    assert vocabulary.salt is not None
    if key is None:
        raise InputError(
            "this run encrypts its categories, but the bank's bundle has no category.key; get it from "
            "another bank, or have the operator run `fallowmere provision` again"
        )
    if vocabulary.key_fingerprint not in (None, key.fingerprint):
        message = (
            f"this bank's category key has fingerprint {key.fingerprint:08x}, but the run uses "
            f"{vocabulary.key_fingerprint:08x}; all banks need the same key, and a warm start keeps its key"
        )
        if vocabulary.key_fingerprint in key.backups:
            message += (
                ". To use that key, which a bank that has left may hold, copy "
                f"category-{vocabulary.key_fingerprint:08x}.key from the bundle or the state directory over "
                "category.key, or over the file at category_key_path"
            )
        raise InputError(message)
    return key, vocabulary.salt


def _create_indicators(tokens: Words) -> RowValues:
    return RowValues(tokens.astype(np.int64), np.ones((len(tokens), 1), np.float32))
