"""The two in-memory forms of transactions: unscaled records and model-ready rows."""

from collections.abc import Sequence
from dataclasses import dataclass, fields
from enum import IntEnum

import mmh3
import numpy as np
from numpy.typing import ArrayLike, NDArray

from fallowmere.data.schema import Schema

Records = NDArray[np.void]

AGE_FIELD, ID_FIELD = "age_days", "id_hash"
SOURCE_HASH_SEED = 0
# Sources and segments are identified by their hash modulo FINE_BUCKET_COUNT, or modulo HASH_BUCKET_COUNT in
# a scaling that has no fine buckets.
HASH_BUCKET_COUNT, FINE_BUCKET_COUNT = 1024, 2**18
# float32 rounds the null codes 99,999,999 to 999,999,999,999 to these.
ROUNDED_NULL_CODES = 10.0 ** np.arange(8, 13)


class Spelling(IntEnum):
    """The rules that give a category its text. A model reads the spelling that it was trained on."""

    VERSION_ONE = 0  # `format_version_one_categories`
    FORMATTED = 1  # `format_categories`
    UNIFIED = 2  # FORMATTED, then `unify_spellings`
    CURRENT = 3  # UNIFIED, then `remove_format_characters` and `convert_times_to_utc`


def hash_category(text: str, seed: int) -> int:
    """Return the 32-bit MurmurHash3 of `text` with A-Z in lower case, as ONNX Runtime can compute it."""
    return mmh3.hash(text.encode().lower(), seed, signed=False)


def create_record_dtype(schema: Schema, has_masks: bool = True) -> np.dtype[np.void]:
    """Return the fixed-size form of one transaction: raw numbers (NaN for null) and hashed categories.

    Each hash XOR its mask at the index of an earlier `Spelling` is the hash of that one. Only a cache sets
    `is_stopping_row`; see `fallowmere.data.row_keys.find_stopping_rows`. If the schema declares `time`,
    a record also has AGE_FIELD, which is infinite except in the cache of a training table. If it declares
    `id`, a record has ID_FIELD, which is 0 unless `fallowmere.data.reader.add_id_hashes` has found an id.
    """
    masks = [
        ("categorical_mask", "<u4", (len(Spelling) - 1, len(schema.categorical))),
        ("source_mask", "<u4", (len(Spelling) - 1,)),
    ]
    return np.dtype(
        [
            ("numeric", "<f4", (len(schema.numeric),)),
            ("categorical", "<u4", (len(schema.categorical),)),
            ("source", "<u4"),
            ("label", "<f4"),
            ("is_stopping_row", "<u4"),
            *([(AGE_FIELD, "<f4")] if schema.time else []),
            *([(ID_FIELD, "<u4")] if schema.id else []),
            *(masks if has_masks else []),
        ]
    )


def view_words(records: Records) -> NDArray[np.uint32]:
    """Return the contiguous `records` as [record, word]. NumPy copies words faster than fields."""
    return records.view(np.uint32).reshape(len(records), records.itemsize // 4)


def concatenate_records(parts: Sequence[Records]) -> Records:
    """Join one or more arrays of one type, several times faster than `np.concatenate`."""
    records: Records = np.concatenate([view_words(part) for part in parts]).ravel().view(parts[0].dtype)
    return records


def restore_round_amounts(
    numbers: NDArray[np.float32], exact_codes: ArrayLike | None = None
) -> NDArray[np.float32]:
    """Undo the step to the next float32 with which `convert_numbers` marks an amount as no null code.

    The columns in which `exact_codes` is nonzero keep the mark; see `Scaling.exact_codes`.
    """
    if not (np.abs(numbers) > ROUNDED_NULL_CODES[0]).any():
        return numbers
    previous = np.nextafter(numbers, np.float32(0))
    is_restored = np.isin(np.abs(previous), ROUNDED_NULL_CODES.astype(np.float32))
    if exact_codes is not None:
        is_restored &= np.equal(exact_codes, 0)
    return np.where(is_restored, previous, numbers)


def get_hashes(records: Records, field: str, spelling: Spelling) -> NDArray[np.uint32]:
    """Return a copy of the `field` "categorical" or "source", in `spelling`."""
    masks = np.uint32(0) if spelling == Spelling.CURRENT else records[f"{field}_mask"][:, spelling]
    hashes: NDArray[np.uint32] = records[field] ^ masks
    return hashes


@dataclass(frozen=True, slots=True)
class Rows:
    """A batch of transactions as a model reads them. Equal values get equal encodings at every bank.

    Attributes:
        numeric: [n, schema.numeric_width]: the scaled values (0 for null), then 0/1 null indicators.
        categorical: [n, len(schema.categorical)] hashes, seeded by column. Take them modulo the table size.
        segment: [n] rank by frequency in the consortium, from 0. Take it modulo the table size.
        source: [n] rank like `segment`. Meaningful for training rows only.
        label: [n] 0 or 1. All 0 for rows that were read without labels.
        hashes: Like `categorical`, before the vocabulary has replaced them by ids. Only a bank's private
            statistics read them.
        keys: [n] or None. If set, those statistics omit the row itself (`fallowmere.models.row_identity`).
        id_hashes: [n] values of ID_FIELD, or None. They identify a copy whose features differ.
    """

    numeric: NDArray[np.float32]
    categorical: NDArray[np.uint32]
    segment: NDArray[np.int64]
    source: NDArray[np.int64]
    label: NDArray[np.float32]
    hashes: NDArray[np.uint32] | None = None
    keys: NDArray[np.uint64] | None = None
    id_hashes: NDArray[np.uint32] | None = None

    def __len__(self) -> int:
        return len(self.label)

    def __getitem__(self, index: slice | NDArray[np.integer] | NDArray[np.bool_]) -> "Rows":
        return Rows(
            self.numeric[index],
            self.categorical[index],
            self.segment[index],
            self.source[index],
            self.label[index],
            None if self.hashes is None else self.hashes[index],
            None if self.keys is None else self.keys[index],
            None if self.id_hashes is None else self.id_hashes[index],
        )


def concatenate_rows(batches: Sequence[Rows]) -> Rows:
    """Join one or more batches, in order."""
    columns = {field.name: [getattr(rows, field.name) for rows in batches] for field in fields(Rows)}
    return Rows(
        **{
            name: np.concatenate(parts)
            for name, parts in columns.items()
            if all(part is not None for part in parts)
        }
    )
