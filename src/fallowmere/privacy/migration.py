"""Moves the table rows of a warm start from an earlier release's spellings to the current ones.

Only a bank knows that `CAFÉ` is now `café`. Its census lists the current spelling, and an *alias* tells the
server under which token the export has trained that value. All spellings of a value then read one row, at
every bank (journal/bugs/warm-start-keeps-encoding.md).
"""

from dataclasses import replace

import numpy as np

from fallowmere.bilevel.segments import RowValues, SparseRows
from fallowmere.data.encoding.scaling import Scaling
from fallowmere.data.rows import Records, Spelling, get_hashes
from fallowmere.data.vocabulary import Vocabulary, Words
from fallowmere.privacy.base_tables import (
    add_base_aliases,
    find_exported_hashes,
    has_hashed_base,
    has_version_one_base,
)
from fallowmere.privacy.census import TOKEN_SEGMENT, encrypt_hashes
from fallowmere.privacy.keys import CategoryKey

ALIAS_SEGMENT = "category_aliases"
# A row's index is the trained token. Its values are 1 and the bytes of the current token, which bfloat16
# holds exactly. Banks agree on those bytes, so the sum divided by its first value gives them again.
_ROW_WIDTH, _MAX_BYTE = 5, 255
_BYTE_TOLERANCE = 0.1


def declare_aliases(token_capacity: int) -> dict[str, SparseRows]:
    """Return the segment that `create_aliases` fills. It takes about half the bytes of the census."""
    capacity = max(token_capacity // 4, 1)
    norm_limit = _MAX_BYTE * (capacity * _ROW_WIDTH) ** 0.5
    return {ALIAS_SEGMENT: SparseRows(2**32, _ROW_WIDTH, capacity, norm_limit=norm_limit)}


def create_aliases(
    records: Records, segment_index: int, exported: Scaling, key: CategoryKey | None, capacity: int
) -> tuple[Words, RowValues]:
    """Return the hashes for one bank's census, and the aliases of its `capacity` most frequent values.

    A trained value without an alias is listed in the export's spelling, so that it keeps its row. So is every
    segment, which has a trained head even outside the vocabulary.
    """
    vocabulary = exported.vocabulary
    assert vocabulary is not None
    current, earlier = (
        get_hashes(records, "categorical", item) for item in (Spelling.CURRENT, exported.spelling)
    )
    trained = (
        get_hashes(records, "categorical", Spelling.VERSION_ONE)
        if has_version_one_base(vocabulary)
        else earlier
    )
    is_pending = find_exported_hashes(trained, exported, key)
    if vocabulary.prefers_current_spelling:
        is_pending &= ~find_exported_hashes(current, exported, key)
    is_respelled = is_pending & (trained != current)
    is_respelled[:, segment_index], is_pending[:, segment_index] = False, True
    hashes, first_indices, _, counts = np.unique_all(trained[is_respelled])
    chosen = np.argsort(-counts, kind="stable")[:capacity]
    listed = np.where(is_pending & ~np.isin(trained, hashes[chosen]), earlier, current)
    trained_tokens, current_tokens = (
        encrypt_hashes(values[chosen], vocabulary, key)
        for values in (hashes, current[is_respelled][first_indices])
    )
    token_bytes = current_tokens.astype("<u4").view(np.uint8).reshape(-1, _ROW_WIDTH - 1)
    values, order = np.insert(token_bytes, 0, 1, axis=1).astype(np.float32), np.argsort(trained_tokens)
    return listed, RowValues(trained_tokens[order].astype(np.int64), values[order])


def apply_aliases(vocabulary: Vocabulary, sums: dict[str, RowValues]) -> Vocabulary:
    """Give each token of the extended `vocabulary` the row of its most widely held spelling."""
    current, trained, holder_counts = _decode_aliases(sums[ALIAS_SEGMENT])
    is_used = vocabulary.find_positions(current) >= 0
    if has_hashed_base(vocabulary):
        # Every spelling has a row there, so the current one competes too.
        census = sums[TOKEN_SEGMENT]
        positions = Vocabulary(census.indices.astype(np.uint32)).find_positions(current)
        is_used &= 2 * holder_counts >= np.rint(np.append(census.values, np.inf)[positions])
    order = np.flatnonzero(is_used)[np.argsort(-holder_counts[is_used], kind="stable")]
    order = order[np.unique(current[order], return_index=True)[1]]
    current, trained = current[order], trained[order]
    current_positions, trained_positions = map(vocabulary.find_positions, (current, trained))
    # An encrypted export's rows belong to positions, which are ordered by the number of holders.
    is_swapped = (
        (trained_positions >= 0) & (trained_positions < current_positions) & ~np.isin(trained, current)
    )
    values = vocabulary.values.copy()
    values[trained_positions[is_swapped]] = current[is_swapped]
    values[current_positions[is_swapped]] = trained[is_swapped]
    vocabulary = replace(vocabulary, values=values, prefers_current_spelling=True)
    return add_base_aliases(vocabulary, current, trained)


def _decode_aliases(rows: RowValues) -> tuple[Words, Words, Words]:
    """Return the current tokens, trained tokens and holder counts of the rows on which the banks agree."""
    holder_counts = np.rint(rows.values[:, 0])
    means = rows.values[:, 1:] / holder_counts.clip(1)[:, None]
    token_bytes = np.rint(means).clip(0, _MAX_BYTE)
    is_valid = (holder_counts >= 1) & (np.abs(means - token_bytes) < _BYTE_TOLERANCE).all(axis=1)
    current = token_bytes[is_valid].astype(np.uint8).ravel().view("<u4")
    return current, rows.indices[is_valid].astype(np.uint32), holder_counts[is_valid].astype(np.uint32)
