"""The exact sum of uploads, in fixed point."""

import math
import struct
from collections.abc import Callable, Sequence
from concurrent.futures import Executor
from functools import partial
from typing import Any, Self, cast

import numpy as np
from numpy.typing import NDArray

from fallowmere.codec.kernels import Codes, Floats
from fallowmere.codec.layout import (
    BLOCK_SIZE,
    BUCKET_COUNT,
    MAX_CONTRIBUTORS,
    PayloadError,
    Segment,
    UploadLayout,
    count_blocks,
)
from fallowmere.codec.payload import ParsedPayload, ParsedSegment, parse_payload
from fallowmere.codec.quantizer import derive_seed, get_kernels
from fallowmere.codec.row_indices import Indices
from fallowmere.codec.totals import FRAME_HEADER_SIZE, DenseTotals, SparseTotals, get_max_sparse_frame_size
from fallowmere.hashing import Buffer
from fallowmere.row_values import RowValues

# A frame and the totals that it is added to stay in a core's L2 cache.
CHUNK_BYTES = 256 * 1024
# A task for another thread decodes this many blocks: about 3 ms, against 0.1 ms to hand it over.
TASK_BLOCK_COUNT = 5400
FRAME_LENGTH = struct.Struct("<Q")
"""Precedes each frame of a serialized sum."""


class IntegerSum:
    """A sum of payloads that is the same, bit for bit, in every order and grouping. Not thread-safe.

    Each payload is rounded to integers by itself, and integer addition is associative. A refused payload
    leaves the sum unchanged. After a refused frame, the sum is unusable.
    """

    def __init__(self, layout: UploadLayout) -> None:
        self.layout = layout
        # The number of payloads, and the histograms of norms and of row counts for each segment.
        self._counts = np.zeros(_count_counters(layout), np.int64)
        self._histograms = self._counts[1:].reshape(-1, 2, BUCKET_COUNT)
        self._totals: list[NDArray[Any] | SparseTotals] = []
        self._frames: list[DenseTotals | SparseTotals] = [DenseTotals(self._counts)]
        for segment in layout.segments:
            if segment.row_capacity is not None:
                self._totals.append(rows := SparseTotals(segment))
                self._frames.append(rows)
                continue
            count, item_size = _get_dense_shape(segment)
            self._totals.append(totals := np.zeros(count, f"i{item_size}"))
            step = CHUNK_BYTES // item_size
            self._frames += [DenseTotals(totals[start : start + step]) for start in range(0, count, step)]

    @property
    def payload_count(self) -> int:
        """The number of payloads in the sum."""
        return int(self._counts[0])

    def copy(self) -> Self:
        """Return a sum that later additions to this one do not change."""
        total = type(self)(self.layout)
        for target, source in zip(total._frames, self._frames, strict=True):
            target.copy_from(cast(Any, source))
        return total

    def add_payload(self, payload: Buffer) -> None:
        """Validate `payload` and add it."""
        self.add_parsed_payloads([parse_payload(self.layout, payload)])

    def add_parsed_payloads(
        self, payloads: Sequence[ParsedPayload], executor: Executor | None = None
    ) -> None:
        """Add one or more `payloads` in one pass over the sum's memory, which `executor`'s threads share."""
        self._accumulate_payloads(payloads, 1, executor)

    def subtract_payload(self, payload: Buffer) -> None:
        """Remove a payload that was added, exactly."""
        self._accumulate_payloads([parse_payload(self.layout, payload)], -1, None)

    @property
    def frame_count(self) -> int:
        """The number of frames of the serialized sum. Frame 0 has all the counts."""
        return len(self._frames)

    def get_max_frame_size(self, index: int) -> int:
        """Return a bound on the length of frame `index` of any sum of this layout."""
        return self._frames[index].max_frame_size

    def encode_frame(self, index: int) -> bytes:
        """Return frame `index`, preceded by its `FRAME_LENGTH`."""
        parts = self._frames[index].list_buffers()
        return b"".join((FRAME_LENGTH.pack(sum(part.nbytes for part in parts)), *parts))

    def add_frame(self, index: int, frame: Buffer) -> None:
        """Add frame `index` of another sum, without its `FRAME_LENGTH`, or raise `PayloadError`."""
        try:
            self._frames[index].add_frame(frame)
        except struct.error as error:
            raise PayloadError("malformed", f"frame {index} ends within its header") from error

    def to_bytes(self) -> bytes:
        """Return all frames. Equal sums give equal bytes."""
        return b"".join(map(self.encode_frame, range(self.frame_count)))

    def add_bytes(self, buffer: Buffer, payload_count: int) -> None:
        """Add the `to_bytes` of a sum of `payload_count` payloads, or raise `PayloadError`."""
        expected_count = self.payload_count + payload_count
        add_frames(self.add_frame, self.frame_count, buffer)
        self.check_counts(expected_count)

    def check_counts(self, payload_count: int) -> None:
        """Raise `PayloadError` unless the counts are those of `payload_count` payloads that fit a sum."""
        is_in_range = self._counts.min() >= 0 and self._counts.max() <= MAX_CONTRIBUTORS
        totals = {self.payload_count, *self._histograms.sum(axis=2).ravel().tolist()}
        if not is_in_range or totals != {payload_count}:
            raise PayloadError("malformed", f"sum has invalid counts for {payload_count} payloads")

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

    def decode(self) -> dict[str, Any]:
        """Return the sum of each segment: `RowValues` if it has a `table_width`, otherwise a vector."""
        return {
            segment.name: self._decode_segment(index) for index, segment in enumerate(self.layout.segments)
        }

    def _decode_segment(self, index: int) -> Floats | RowValues:
        segment, totals = self.layout.segments[index], self._totals[index]
        if isinstance(totals, SparseTotals):
            indices, integers = totals.reduce_rows()
            rows = RowValues(indices, (integers * segment.unit).astype(np.float32))
            if segment.table_width is not None:
                return rows
            return rows.write_to(np.zeros(segment.row_count * segment.row_width, np.float32))[: segment.size]
        values = np.empty(len(totals), np.float32)
        if segment.has_rotated_totals:
            shared_seed = derive_seed(self.layout.rotation_seed, index)
            get_kernels().restore_blocks(totals, shared_seed, segment.unit, values)
        else:
            np.multiply(totals, segment.unit, out=values)
        return values[: segment.size]

    def _accumulate_payloads(
        self, payloads: Sequence[ParsedPayload], sign: int, executor: Executor | None
    ) -> None:
        if any(payload.is_abstention for payload in payloads):
            raise PayloadError("abstention", "an abstention is not a contribution")
        if not 0 <= (count := self.payload_count + sign * len(payloads)) <= MAX_CONTRIBUTORS:
            raise OverflowError(f"a sum holds 0 to {MAX_CONTRIBUTORS} payloads, not {count}")
        self._counts[0] = count
        for index, (segment, totals) in enumerate(zip(self.layout.segments, self._totals, strict=True)):
            seeds = [derive_seed(payload.seed, index) for payload in payloads]
            parts = [payload.segments[index] for payload in payloads]
            for part in parts:
                self._histograms[index, 0, part.norm_bucket] += sign
                self._histograms[index, 1, part.row_bucket] += sign
            factor = sign / segment.unit
            if segment.has_rotated_totals:
                _accumulate_rotated(
                    parts, segment.bits, seeds, factor, cast(NDArray[np.int32], totals), executor
                )
                continue
            shared_seed = derive_seed(self.layout.rotation_seed, index)
            for seed, part in zip(seeds, parts, strict=True):
                _accumulate_values(segment, part.rows, part.vector.decode(shared_seed, seed), factor, totals)


def add_frames(add_frame: Callable[[int, Buffer], None], frame_count: int, buffer: Buffer) -> None:
    """Pass each frame of the serialized sum `buffer` to `add_frame`, or raise `PayloadError`."""
    remainder = memoryview(buffer)
    for index in range(frame_count):
        end = FRAME_LENGTH.size + int.from_bytes(remainder[: FRAME_LENGTH.size], "little")
        add_frame(index, remainder[FRAME_LENGTH.size : end])
        remainder = remainder[end:]
    if remainder:
        raise PayloadError("malformed", "the sum continues after its last frame")


def get_max_sum_size(layout: UploadLayout, payload_count: int) -> int:
    """Return a bound on the length of `IntegerSum.to_bytes` for `payload_count` payloads.

    For a masked `layout`, it is that of `MaskedSum.to_bytes`.
    """
    if layout.masking is not None:
        public = layout.public_layout
        public_size = get_max_sum_size(public, payload_count) if public else 0
        return 2 * FRAME_LENGTH.size + layout.masking.sum_size + public_size
    overhead = FRAME_LENGTH.size + FRAME_HEADER_SIZE
    size = overhead + 2 * _count_counters(layout)
    for segment in layout.segments:
        if segment.row_capacity is None:
            byte_count = math.prod(_get_dense_shape(segment))
            size += byte_count + overhead * math.ceil(byte_count / CHUNK_BYTES)
        else:
            size += FRAME_LENGTH.size + get_max_sparse_frame_size(segment, payload_count)
    return size


def _count_counters(layout: UploadLayout) -> int:
    return 1 + 2 * BUCKET_COUNT * len(layout.segments)


def _get_dense_shape(segment: Segment) -> tuple[int, int]:
    """Return the number of totals of a dense segment, and the bytes of each."""
    return (BLOCK_SIZE * count_blocks(segment.size), 4) if segment.has_rotated_totals else (segment.size, 8)


def _accumulate_rotated(
    parts: Sequence[ParsedSegment],
    bits: int,
    seeds: Sequence[int],
    factor: float,
    totals: NDArray[np.int32],
    executor: Executor | None,
) -> None:
    norms = np.stack([part.vector.magnitudes for part in parts])
    codes = np.stack([cast(Codes, part.vector.codes) for part in parts])
    kernel = get_kernels().accumulate_blocks
    accumulate = partial(kernel, norms, codes, bits, np.array(seeds, np.uint64), factor, totals)
    block_count, step = norms.shape[1], max(TASK_BLOCK_COUNT // len(parts), 1)
    if executor is None or block_count <= step:
        accumulate(0, block_count)
    else:
        starts = range(0, block_count, step)
        list(executor.map(accumulate, starts, [*starts[1:], block_count]))


def _accumulate_values(
    segment: Segment,
    rows: Indices | None,
    values: Floats,
    factor: float,
    totals: NDArray[np.int64] | SparseTotals,
) -> None:
    if not isinstance(totals, SparseTotals):
        get_kernels().accumulate_values(values[: segment.size], factor, totals)
        return
    assert rows is not None
    terms = np.zeros((len(rows), segment.row_width), np.int64)
    get_kernels().accumulate_values(values[: terms.size], factor, terms.ravel())
    totals.add_rows(rows, terms)
