"""A uniform sample of a stream of records, in bounded memory."""

from dataclasses import replace
from itertools import groupby

import numpy as np
import pyarrow as pa

from fallowmere.data.formats.tables import Batch
from fallowmere.data.reader import encode_batch
from fallowmere.data.rows import Records, create_record_dtype
from fallowmere.data.schema import Schema

DEFAULT_CAPACITY_BYTES = 4_000_000
_MIN_CAPACITY, _MAX_PENDING_COUNT = 500, 32


class Reservoir:
    """Keeps the records that have the smallest random keys."""

    def __init__(self, schema: Schema, capacity_bytes: int = DEFAULT_CAPACITY_BYTES) -> None:
        self._dtype = create_record_dtype(schema)
        self._capacity = max(capacity_bytes // self._dtype.itemsize, _MIN_CAPACITY)
        self._schema = schema
        # Concatenating bytes is several times faster than NumPy's copy field by field.
        self._keys, self._contents = bytearray(), bytearray()
        self._threshold = 1.0
        # The rows of one file that have their keys, and are not yet encoded.
        self._pending: list[Batch] = []
        self._rng = np.random.default_rng(0)

    @property
    def records(self) -> Records:
        """The sample."""
        self._encode_pending()
        self._drop_excess()
        return np.frombuffer(bytes(self._contents), self._dtype)

    def add_batch(self, batch: Batch) -> None:
        """Offer each row of `batch` to the sample."""
        self.add_valid_batch(batch)
        self._encode_pending()

    def add_valid_batch(self, batch: Batch) -> None:
        """Like `add_batch`, but encode the rows of many batches together. An error is raised late."""
        if self._pending and self._pending[0].decimal_marks is not batch.decimal_marks:
            self._encode_pending()
        keys = self._rng.random(len(batch.columns))
        candidates = np.flatnonzero(keys < self._threshold)
        self._pending.append(batch.take_rows(candidates))
        self._keys += keys[candidates].tobytes()
        if len(self._keys) >= 2 * self._capacity * keys.itemsize or len(self._pending) >= _MAX_PENDING_COUNT:
            self._encode_pending()
            self._drop_excess()

    def _encode_pending(self) -> None:
        for _, group in groupby(self._pending, lambda batch: batch.columns.schema):
            batches = list(group)
            table = pa.Table.from_batches([_decode_dictionaries(item.columns) for item in batches])
            for columns in table.combine_chunks().to_batches():
                row_numbers = np.concatenate([item.row_numbers for item in batches])
                joined = replace(batches[0], columns=columns, row_numbers=row_numbers)
                self._contents += encode_batch(joined, self._schema).tobytes()
        self._pending.clear()

    def _drop_excess(self) -> None:
        if len(keys := np.frombuffer(self._keys)) > self._capacity:
            kept = np.argpartition(keys, self._capacity)[: self._capacity]
            self._contents = bytearray(np.frombuffer(self._contents, self._dtype).take(kept).tobytes())
            self._keys, self._threshold = bytearray(keys[kept].tobytes()), float(keys[kept].max())


def _decode_dictionaries(columns: pa.RecordBatch) -> pa.RecordBatch:
    """The dictionaries of several batches may together have more values than their index type allows."""
    arrays = [
        array.dictionary_decode() if pa.types.is_dictionary(array.type) else array
        for array in columns.columns
    ]
    return pa.record_batch(arrays, columns.schema.names)
