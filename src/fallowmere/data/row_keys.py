"""64-bit hashes of rows, and the rows that they reserve for the stopping rule. This needs no Arrow."""

import numpy as np
from numpy.typing import NDArray

from fallowmere.data.rows import Records, restore_round_amounts

STOPPING_SHARE = 0.08
MAX_UNSPLIT_ROW_COUNT = 4
# The bits of a decoded `is_stopping_row`. An excluded row is a copy of one that the other table holds out.
STOPPING_BIT, EXCLUDED_BIT = 1, 2
# The period is about 1 / STOPPING_SHARE, and visits every hour of the week.
_SECONDS_PER_HOUR, _STOPPING_HOUR_PERIOD = 3600, 13
# A row changes its rule when its hour's share falls below this, so only a table of about a day may exceed it.
_MAX_HOUR_SHARE = 0.1
# The keys of a block stay in the processor's cache.
_BLOCK_ROW_COUNT = 8192

Keys = NDArray[np.uint64]


def find_stopping_rows(number_keys: Keys, labels: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Return whether each row is reserved for the stopping rule, given its `hash_numbers` and its label.

    Equal rows are numbered and decided separately, so that training sees every frequent combination.
    The index of its first row varies that decision between banks, each of which may have one such fraud.
    Categories are ignored: a value that only this bank has must not affect its uploads.
    """
    salts, repeated = np.zeros(len(number_keys), np.uint64), _find_repeated_keys(number_keys)
    _, first_indices, indices, counts = np.unique_all(number_keys[repeated])
    salts[repeated] = np.where(counts > MAX_UNSPLIT_ROW_COUNT, 2 * repeated[first_indices], 0)[indices]
    keys = mix_bits(number_keys + salts + labels)
    keys[repeated] = number_equal_keys(keys[repeated])
    return mix_bits(keys) < np.uint64(STOPPING_SHARE * 2**64)


def find_stopping_ids(id_hashes: NDArray[np.uint32], is_trusted: bool) -> NDArray[np.bool_]:
    """Return whether each row is reserved for the stopping rule, given the hash of its id.

    The ids that a training table reserves are among those that a validation table holds out, so training
    does not read such a row through that table either. Its other rows therefore need another hash.
    """
    keys = mix_bits(id_hashes.astype(np.uint64))
    return (mix_bits(keys) if is_trusted else keys) < np.uint64(STOPPING_SHARE * 2**64)


def encode_stopping_flags(
    by_numbers: NDArray[np.bool_], by_identity: NDArray[np.bool_]
) -> NDArray[np.uint32]:
    """Return the stored `is_stopping_row`: bit 0 is `by_numbers`, and bit 1 whether `by_identity` differs."""
    return np.asarray(by_numbers + np.uint32(2) * (by_numbers != by_identity), np.uint32)


def decode_stopping_flags(flags: NDArray[np.uint32], is_by_identity: bool) -> NDArray[np.uint32]:
    """Return one argument of `encode_stopping_flags`, as 0 or 1."""
    return np.asarray((flags ^ (flags >> 1) if is_by_identity else flags) & 1, np.uint32)


def group_stopping_rows(
    is_stopping_row: NDArray[np.bool_], seconds: NDArray[np.float64], row_count: int
) -> NDArray[np.bool_]:
    """Return `is_stopping_row`, in which whole hours replace single rows. The sample has `row_count` rows.

    Frauds come in bursts of similar rows. If a burst is split, memorizing it lowers the held-out loss. A row
    stays as it is if its time is null, a whole hour (probably a date), or in an hour with too many rows.
    """
    is_grouped = seconds % _SECONDS_PER_HOUR > 0
    hours = seconds[is_grouped] // _SECONDS_PER_HOUR
    _, indices, counts = np.unique(hours, return_inverse=True, return_counts=True)
    result, is_small = is_stopping_row.copy(), counts[indices] <= _MAX_HOUR_SHARE * row_count
    result[is_grouped] = np.where(is_small, hours % _STOPPING_HOUR_PERIOD == 0, result[is_grouped])
    return result


def _find_repeated_keys(keys: Keys) -> NDArray[np.intp]:
    """Return the indices of the keys that occur more than once. Sorting values is faster than `argsort`."""
    ordered = np.sort(keys)
    repeated = ordered[1:][ordered[1:] == ordered[:-1]]
    if not len(repeated):
        return np.empty(0, np.intp)
    return np.flatnonzero(repeated.take(np.searchsorted(repeated, keys), mode="clip") == keys)


def number_equal_keys(keys: Keys) -> Keys:
    """Add to each key the number of equal ones before it, in place, and return `keys`."""
    repeated = _find_repeated_keys(keys)
    order = repeated[np.argsort(keys[repeated], kind="stable")]
    sorted_keys = keys[order]
    keys[order] += (np.arange(len(order)) - np.searchsorted(sorted_keys, sorted_keys)).astype(np.uint64)
    return keys


def hash_numbers(records: Records, column_count: int | None = None) -> Keys:
    """Return a hash of each record's unscaled numeric features, or of the first `column_count`."""
    keys = np.zeros(len(records), np.uint64)
    for start in range(0, len(records), _BLOCK_ROW_COUNT):
        block = slice(start, start + _BLOCK_ROW_COUNT)
        columns = restore_round_amounts(records["numeric"][block, :column_count].T.copy()) + np.float32(0)
        # NaN and zero each have several bit patterns.
        columns[np.isnan(columns)] = np.nan
        keys[block] = mix_columns(keys[block], columns.view(np.uint32).T)
    return keys


def mix_columns(keys: Keys, words: NDArray[np.uint32]) -> Keys:
    """Return `keys` mixed with each column of `words`."""
    for column in words.T:
        keys = mix_bits(keys + column)
    return keys


def mix_bits(keys: Keys) -> Keys:
    """Return one step of SplitMix64 (Steele, Lea and Flood, 2014)."""
    keys = keys + np.uint64(0x9E3779B97F4A7C15)
    for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        keys ^= keys >> np.uint64(shift)
        keys *= np.uint64(factor)
    keys ^= keys >> np.uint64(31)
    return keys
