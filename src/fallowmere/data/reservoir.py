"""A uniform sample of a stream of records, in bounded memory."""

import numpy as np

from fallowmere.data.reader import encode_batch
from fallowmere.data.rows import Records, create_record_dtype
from fallowmere.data.schema import Schema
from fallowmere.data.tables import Batch

DEFAULT_CAPACITY_BYTES = 4_000_000
_MIN_CAPACITY = 500


class Reservoir:
    """Keeps the records that have the smallest random keys."""

    def __init__(self, schema: Schema, capacity_bytes: int = DEFAULT_CAPACITY_BYTES) -> None:
        self.records: Records = np.empty(0, create_record_dtype(schema))
        self._capacity = max(capacity_bytes // self.records.itemsize, _MIN_CAPACITY)
        self._schema = schema
        self._keys = np.empty(0)
        self._rng = np.random.default_rng(0)

    def add_batch(self, batch: Batch) -> None:
        """Offer each row of `batch` to the sample."""
        keys = self._rng.random(len(batch.row_numbers))
        threshold = self._keys.max() if len(self._keys) == self._capacity else 1.0
        candidates = np.flatnonzero(keys < threshold)
        keys = np.concatenate([self._keys, keys[candidates]])
        records = encode_batch(batch.take_rows(candidates), self._schema)
        # Concatenating bytes is several times faster than NumPy's copy field by field.
        records = np.frombuffer(self.records.tobytes() + records.tobytes(), records.dtype)
        if len(keys) > self._capacity:
            kept = np.argpartition(keys, self._capacity)[: self._capacity]
            keys, records = keys[kept], records.take(kept)
        self._keys, self.records = keys, records
