"""Collects the records of a sample, and writes them by stratum, each stratum in random order."""

from typing import Any, BinaryIO

import numpy as np
from numpy.typing import NDArray

from fallowmere.data.files.interruption import check_interruption
from fallowmere.data.formats.ages import compute_age_days
from fallowmere.data.indexing.cache import Sections
from fallowmere.data.indexing.strata import STRATUM_COUNT, Strata
from fallowmere.data.row_keys import (
    encode_stopping_flags,
    find_stopping_rows,
    group_stopping_rows,
    hash_numbers,
)
from fallowmere.data.rows import AGE_FIELD, Records, create_record_dtype, view_words
from fallowmere.data.schema import Schema

BLOCK_BYTES = 1 << 20
# The `is_stopping_row` of a new record until `shuffle_records`: its side by its id. It is 0 if it has no id.
TRAINING_ID, STOPPING_ID = 1, 2


def create_origin_dtype(schema: Schema) -> np.dtype[np.void]:
    """Return the type of a record's index in `Catalog.chunks`, its position, and its time in seconds."""
    return np.dtype([("chunk", "<u4"), ("position", "<f8"), *([("time", "<f8")] if schema.time else [])])


class RecordBuffer:
    """Holds each section in a `bytearray`, which grows without a copy."""

    def __init__(self, schema: Schema) -> None:
        self._dtype, self._origin_dtype = create_record_dtype(schema, False), create_origin_dtype(schema)
        self._mask_bytes = create_record_dtype(schema).itemsize - self._dtype.itemsize
        self._records, self._masks, self._origins, self._strata = (bytearray() for _ in range(4))
        self._split = schema.split_columns
        self._order = [np.empty(0, np.intp)]
        self._shuffled_count = self._decided_count = 0

    def __len__(self) -> int:
        return len(self._records) // self._dtype.itemsize

    def add_records(self, records: Records, strata: Strata, origins: Records) -> None:
        """Append `records`, which may lack their masks."""
        words, width = view_words(records), self._dtype.itemsize // 4
        if words[:, width:].any():
            self._pad_masks()
            self._masks += words[:, width:].tobytes()
        self._records += np.ascontiguousarray(words[:, :width]).ravel().data
        self._strata += strata.tobytes()
        self._origins += origins.tobytes()

    def keep_stopping_rows(self) -> None:
        """Keep `is_stopping_row` of the records so far. `shuffle_records` sets it for later ones."""
        self._decided_count = len(self)

    def shuffle_records(self) -> NDArray[np.int64]:
        """Fix the order of the records since the previous call, and return their number in each stratum."""
        records = np.frombuffer(self._records, self._dtype)[self._decided_count :]
        by_numbers = find_stopping_rows(
            hash_numbers(records, self._split.numeric_count), records["label"] > 0
        )
        check_interruption()
        id_sides = records["is_stopping_row"]
        by_identity = np.where(id_sides, id_sides == STOPPING_ID, by_numbers)
        if self._split.has_time:
            times = np.frombuffer(self._origins, self._origin_dtype)["time"][self._decided_count :]
            by_identity = group_stopping_rows(by_identity, times, len(self))
        records["is_stopping_row"] = encode_stopping_flags(by_numbers, by_identity)
        strata = np.frombuffer(self._strata, np.uint16)[self._shuffled_count :]
        # Stored models need this order to keep their heads.
        order = np.random.default_rng(1).permutation(len(strata))
        self._order.append(self._shuffled_count + order[np.argsort(strata[order], kind="stable")])
        self._shuffled_count = self._decided_count = len(self)
        return np.bincount(strata, minlength=STRATUM_COUNT)

    def set_ages(self, newest_time: float) -> None:
        """Compute the age of each record from its origin."""
        times = np.frombuffer(self._origins, self._origin_dtype)["time"]
        np.frombuffer(self._records, self._dtype)[AGE_FIELD] = compute_age_days(times, newest_time)

    def write_sections(self, file: BinaryIO, catalog: bytes | None = None) -> Sections:
        """Write all of a cache file that precedes the footer. Only one with a `catalog` has origins."""
        order = np.concatenate(self._order)

        def write_section(content: bytearray, item_bytes: int) -> int:
            offset, step = file.tell(), max(BLOCK_BYTES // item_bytes, 1)
            items: NDArray[Any] = np.frombuffer(content, f"V{item_bytes}")
            for start in range(0, len(order), step):
                check_interruption()
                file.write(items.take(order[start : start + step]).data)
            return offset

        write_section(self._records, self._dtype.itemsize)
        masks = origins = None
        if self._masks:
            self._pad_masks()
            masks = write_section(self._masks, self._mask_bytes)
        if catalog is not None:
            origins = write_section(self._origins, self._origin_dtype.itemsize)
        return Sections(masks, origins, None if catalog is None else (file.tell(), file.write(catalog)))

    def _pad_masks(self) -> None:
        self._masks += bytes(len(self) * self._mask_bytes - len(self._masks))
