"""The exact sum of uploads, in fixed point."""

from collections.abc import Sequence
from concurrent.futures import Executor
from functools import partial
from typing import Any, Self, cast

import numpy as np
from numpy.typing import NDArray

from fallowmere.codec.kernels import Codes, Floats, accumulate_blocks, accumulate_values, restore_blocks
from fallowmere.codec.layout import (
    BUCKET_COUNT,
    MAX_CONTRIBUTORS,
    ROW_WIDTH,
    PayloadError,
    UploadLayout,
    get_sum_size,
)
from fallowmere.codec.payload import ParsedSegment, parse_payload
from fallowmere.codec.quantizer import dequantize_vector, derive_seed
from fallowmere.hashing import Buffer

# A chunk and the one that is added to it stay in a core's L2 cache.
CHUNK_BYTES = 256 * 1024
# A task for another thread decodes this many blocks: about 3 ms, against 0.1 ms to hand it over.
TASK_BLOCK_COUNT = 5400

ParsedPayload = tuple[int, list[ParsedSegment]]


class IntegerSum:
    """A sum of payloads that is the same, bit for bit, in every order and grouping. Not thread-safe.

    Each payload is rounded to integers by itself, and integer addition is associative. A method that
    raises `PayloadError` or `OverflowError` leaves the sum unchanged.
    """

    def __init__(self, layout: UploadLayout) -> None:
        self.layout = layout
        self._bytes = np.zeros(get_sum_size(layout), np.uint8)
        # The number of payloads, and the histograms of norms and of row counts for each segment.
        self._header = self._bytes[: 8 * (1 + 2 * BUCKET_COUNT * len(layout.segments))].view(np.int64)
        self._histograms = self._header[1:].reshape(-1, 2, BUCKET_COUNT)
        self._totals: list[NDArray[Any]] = []
        offset = self._header.nbytes
        for segment in layout.segments:
            part = self._bytes[offset : offset + segment.sum_size]
            self._totals.append(part.view(np.int32 if segment.is_quantized else np.int64))
            offset += segment.sum_size

    def copy(self) -> Self:
        """Return a sum that later additions to this one do not change."""
        total = type(self)(self.layout)
        total._bytes[:] = self._bytes
        return total

    def list_chunks(self) -> list[NDArray[Any]]:
        """Return writable views that cover the sum in its serialized order. The first has all the counts.

        Adding the chunks of another sum of this layout, element by element, adds that sum.
        """
        chunks = [self._header]
        for totals in self._totals:
            step = CHUNK_BYTES // totals.itemsize
            chunks += [totals[start : start + step] for start in range(0, len(totals), step)]
        return chunks

    def check_counts(self, payload_count: int) -> None:
        """Raise `PayloadError` unless the counts are those of `payload_count` payloads that fit a sum."""
        is_in_range = self._header.min() >= 0 and self._header.max() <= MAX_CONTRIBUTORS
        totals = {self.payload_count, *self._histograms.sum(axis=2).ravel().tolist()}
        if not is_in_range or totals != {payload_count}:
            raise PayloadError("malformed", f"sum has invalid counts for {payload_count} payloads")

    @property
    def payload_count(self) -> int:
        """The number of payloads in the sum."""
        return int(self._header[0])

    def add_payload(self, payload: Buffer) -> None:
        """Validate `payload` and add it."""
        self.add_parsed_payloads([parse_payload(self.layout, payload)])

    def add_parsed_payloads(
        self, payloads: Sequence[ParsedPayload], executor: Executor | None = None
    ) -> None:
        """Add one or more `payloads` in one pass over the sum's memory, which `executor`'s threads share."""
        self._accumulate(payloads, 1, executor)

    def subtract_payload(self, payload: Buffer) -> None:
        """Remove a payload that was added, exactly."""
        self._accumulate([parse_payload(self.layout, payload)], -1, None)

    def get_norm_histograms(self) -> dict[str, NDArray[np.int64]]:
        """Return, for each segment, how many banks reported each bucket of the norm."""
        return {
            segment.name: self._histograms[index, 0] for index, segment in enumerate(self.layout.segments)
        }

    def get_row_histograms(self) -> dict[str, NDArray[np.int64]]:
        """Return, for each segment, how many banks reported each bucket of the squared nonzero row count."""
        return {
            segment.name: self._histograms[index, 1] for index, segment in enumerate(self.layout.segments)
        }

    def decode(self) -> dict[str, Floats]:
        """Return the sum of each segment."""
        sums = {}
        for index, (segment, totals) in enumerate(zip(self.layout.segments, self._totals, strict=True)):
            values = np.empty(len(totals), np.float32)
            if segment.is_quantized and segment.row_capacity is None:
                restore_blocks(totals, derive_seed(self.layout.rotation_seed, index), segment.unit, values)
            else:
                np.multiply(totals, segment.unit, out=values)
            sums[segment.name] = values[: segment.size]
        return sums

    def _check_capacity(self, change: int) -> None:
        if not 0 <= (count := self.payload_count + change) <= MAX_CONTRIBUTORS:
            raise OverflowError(f"a sum holds 0 to {MAX_CONTRIBUTORS} payloads, not {count}")

    def _accumulate(self, payloads: Sequence[ParsedPayload], sign: int, executor: Executor | None) -> None:
        self._check_capacity(sign * len(payloads))
        self._header[0] += sign * len(payloads)
        for index, (segment, totals) in enumerate(zip(self.layout.segments, self._totals, strict=True)):
            seeds = [derive_seed(seed, index) for seed, _ in payloads]
            parts = [segments[index] for _, segments in payloads]
            for part in parts:
                self._histograms[index, (0, 1), (part.norm_bucket, part.row_bucket)] += sign
            factor = sign / segment.unit
            if not segment.is_quantized:
                for part in parts:
                    accumulate_values(part.vector.magnitudes, factor, totals)
            elif segment.row_capacity is None:
                _accumulate_dense(parts, segment.bits, seeds, factor, totals, executor)
            else:
                shared_seed = derive_seed(self.layout.rotation_seed, index)
                for seed, part in zip(seeds, parts, strict=True):
                    _accumulate_sparse(part, segment.bits, shared_seed, seed, factor, totals)


def _accumulate_dense(
    parts: Sequence[ParsedSegment],
    bits: int,
    seeds: Sequence[int],
    factor: float,
    totals: NDArray[np.int32],
    executor: Executor | None,
) -> None:
    norms = np.stack([part.vector.magnitudes for part in parts])
    codes = np.stack([cast(Codes, part.vector.codes) for part in parts])
    accumulate = partial(accumulate_blocks, norms, codes, bits, np.array(seeds, np.uint64), factor, totals)
    block_count, step = norms.shape[1], max(TASK_BLOCK_COUNT // len(parts), 1)
    if executor is None or block_count <= step:
        accumulate(0, block_count)
    else:
        starts = range(0, block_count, step)
        list(executor.map(accumulate, starts, [*starts[1:], block_count]))


def _accumulate_sparse(
    part: ParsedSegment, bits: int, shared_seed: int, seed: int, factor: float, totals: NDArray[np.int32]
) -> None:
    assert part.rows is not None
    values = dequantize_vector(
        part.vector.magnitudes, cast(Codes, part.vector.codes), bits, shared_seed, seed
    )
    matrix = values.reshape(-1, ROW_WIDTH)[: len(part.rows)]
    totals.reshape(-1, ROW_WIDTH)[part.rows] += np.rint(matrix * np.float64(factor)).astype(np.int32)
