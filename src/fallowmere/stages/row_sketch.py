"""A bank's term of `fallowmere.bilevel.default.row_sketch`."""

from functools import lru_cache

import numpy as np

from fallowmere.bilevel.algorithm import Segments
from fallowmere.bilevel.arrays import create_scalar
from fallowmere.bilevel.default.row_sketch import SKETCH_WIDTH, report_sketch
from fallowmere.bilevel.problem import ROW_SKETCH, Arrays, Vector
from fallowmere.data.indexing.cache import TableCache
from fallowmere.data.row_keys import hash_numbers, mix_bits, number_equal_keys
from fallowmere.hashing import compute_digest
from fallowmere.privacy.keys import CategoryKey
from fallowmere.stages.interface import Bank, BankTask

# With fewer fraud labels, a party with the key could find a known transaction in the sketch. Such a bank also
# mixes in its least hash, which is secret. If that row changes, all of the bank's rows count as new.
MIN_UNSALTED_COUNT = 2000
_CHUNK_ROW_COUNT = 256
_HAS_REPORTED = "has_reported_sketch"  # A private array.


def add_row_sketch(bank: Bank, task: BankTask, upload: Segments, private: Arrays) -> tuple[Segments, Arrays]:
    """Return the algorithm's result, with the bank's sketch in its first round on a complete index."""
    if ROW_SKETCH not in upload or bank.category_key is None:
        return upload, private
    if _HAS_REPORTED not in task.private and not task.has_lost_state:
        if (sketch := get_unreported_sketch(bank, task.private)) is None:
            return upload, private
        upload = upload | {ROW_SKETCH: sketch}
    return upload, private | {_HAS_REPORTED: create_scalar(1)}


def get_unreported_sketch(bank: Bank, private: Arrays) -> Vector | None:
    """Return the bank's sketch, or None if it has reported that, or lacks a key or a complete index."""
    if (
        _HAS_REPORTED in private
        or bank.category_key is None
        or not (cache := bank.get_index().train).is_complete
    ):
        return None
    return compute_row_sketch(cache, bank.category_key)


@lru_cache(maxsize=1)
def compute_row_sketch(cache: TableCache, key: CategoryKey) -> Vector:
    """Return the sketch of the fraud labels in `cache`, whatever their order.

    The vectors depend on `key`, so no server can test for a transaction that it knows. They do not depend on
    categories: a value that only this bank has must not affect its uploads.
    """
    records = cache.omit_masks().sample_extents(np.random.default_rng(0), cache.count_records(1))
    salt = np.uint64(int(compute_digest(b"row sketch", key.secret)[:16], 16))
    keys = mix_bits(number_equal_keys(hash_numbers(records)) ^ salt)
    if 0 < len(keys) < MIN_UNSALTED_COUNT:
        keys = mix_bits(keys ^ mix_bits(keys.min(keepdims=True)))
    total = np.zeros(SKETCH_WIDTH)
    for start in range(0, len(keys), _CHUNK_ROW_COUNT):
        words = np.add.outer(
            keys[start : start + _CHUNK_ROW_COUNT], np.arange(SKETCH_WIDTH // 4, dtype=np.uint64)
        )
        total += mix_bits(words).view("<i2").sum(axis=0, dtype=np.int32)
    return report_sketch(total.astype(np.float32))
