"""Which rows of a validation table are held out of training. A row's features decide, not its position."""

from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from fallowmere.data.reader import encode_batch
from fallowmere.data.rows import Records, get_hashes
from fallowmere.data.schema import Schema
from fallowmere.data.tables import read_batches

HELD_OUT_SHARE = 0.1

Keys = NDArray[np.uint64]


def find_held_out_rows(validation_path: Path, schema: Schema) -> NDArray[np.bool_]:
    """Return whether each row of a validation table is held out, in row order.

    Adding, removing, reordering or relabelling other rows does not move a row. Rows with equal features are
    numbered and decided separately, so that a frequent combination is split like any other rows.
    """
    batches = read_batches(validation_path, schema.feature_columns, schema=schema)
    keys = np.concatenate(
        [np.empty(0, np.uint64), *(_hash_features(encode_batch(batch, schema)) for batch in batches)]
    )
    order = np.argsort(keys, kind="stable")
    sorted_keys = keys[order]
    keys[order] += (np.arange(len(keys)) - np.searchsorted(sorted_keys, sorted_keys)).astype(np.uint64)
    return _mix_bits(keys) < np.uint64(HELD_OUT_SHARE * 2**64)


def _hash_features(records: Records) -> Keys:
    # NaN and zero each have several bit patterns.
    numeric = np.where(np.isnan(records["numeric"]), np.float32(np.nan), records["numeric"] + np.float32(0))
    keys = np.zeros(len(records), np.uint64)
    # Every model must hold out the same rows, whichever spellings it unifies.
    for column in (*numeric.view(np.uint32).T, *get_hashes(records, "categorical", is_unified=False).T):
        keys = _mix_bits(keys + column)
    return keys


def _mix_bits(keys: Keys) -> Keys:
    """Return one step of SplitMix64 (Steele, Lea and Flood, 2014)."""
    keys = keys + np.uint64(0x9E3779B97F4A7C15)
    keys = (keys ^ keys >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    keys = (keys ^ keys >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return keys ^ keys >> np.uint64(31)
