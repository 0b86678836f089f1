"""The exact sum of masked payloads, with the interface of `IntegerSum`."""

import math
import struct
from collections.abc import Iterable, Sequence
from concurrent.futures import Executor
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from fallowmere.codec.integer_sum import FRAME_LENGTH
from fallowmere.codec.layout import BUCKET_COUNT, MAX_CONTRIBUTORS, PayloadError
from fallowmere.codec.payload import get_bucket
from fallowmere.hashing import Buffer
from fallowmere.masking.counters import list_counter_buckets
from fallowmere.masking.fixed_point import decode_integers
from fallowmere.masking.layout import MaskedLayout
from fallowmere.masking.shares import Share, center_words

_COUNT = struct.Struct("<H")
# With this many deviations in a word's range, wrapped words add 7% to the energy. Random words have 1.7.
_MIN_RANGE_DEVIATIONS = 3.1


class MaskedSum:
    """A sum that is the same, bit for bit, in every order and grouping. Not thread-safe.

    Aggregators add to it. Only the result of `remove_masks` can be read. A refused payload or frame leaves
    the sum unchanged.

    Attributes:
        layout: The `UploadLayout` for which the payloads were encoded.
    """

    frame_count = 1

    def __init__(self, masked_layout: MaskedLayout) -> None:
        self.masked_layout = masked_layout
        self.layout = masked_layout.source
        self.payload_count = 0
        self._total = masked_layout.sum_format.create_zeros()
        self._is_masked = True

    def copy(self) -> Self:
        """Return a sum that later additions to this one do not change."""
        total = type(self)(self.masked_layout)
        total._total.add_share(self._total)
        total.payload_count, total._is_masked = self.payload_count, self._is_masked
        return total

    def add_payload(self, payload: Buffer) -> None:
        """Add `payload` if it has the right format. `checks` verifies its values."""
        self.add_parsed_payloads([self.masked_layout.payload_format.unpack_share(payload)])

    def add_parsed_payloads(self, payloads: Sequence[Share], executor: Executor | None = None) -> None:
        """Add `payloads`. An addition is too short to hand to `executor`."""
        self._change_count(len(payloads))
        for payload in payloads:
            self._total.add_share(payload)

    def subtract_payload(self, payload: Buffer) -> None:
        """Remove a payload that was added, exactly."""
        share = self.masked_layout.payload_format.unpack_share(payload)
        self._change_count(-1)
        self._total.add_share(share, -1)

    def get_max_frame_size(self, index: int) -> int:
        """Return the length of the only frame."""
        return _COUNT.size + self.masked_layout.sum_format.byte_count

    def encode_frame(self, index: int) -> bytes:
        """Return the only frame, preceded by its `FRAME_LENGTH`."""
        header = FRAME_LENGTH.pack(self.get_max_frame_size(index)) + _COUNT.pack(self.payload_count)
        return header + self.masked_layout.sum_format.pack_share(self._total)

    def add_frame(self, index: int, frame: Buffer) -> None:
        """Add the frame of another sum, without its `FRAME_LENGTH`, or raise `PayloadError`."""
        share = self.masked_layout.sum_format.unpack_share(memoryview(frame)[_COUNT.size :])
        (count,) = _COUNT.unpack_from(frame)
        if self.payload_count + count > MAX_CONTRIBUTORS:
            raise PayloadError("malformed", f"a sum of {count} payloads exceeds {MAX_CONTRIBUTORS} in all")
        self._change_count(count)
        self._total.add_share(share)

    def to_bytes(self) -> bytes:
        """Return the serialized sum. Equal sums give equal bytes."""
        return self.encode_frame(0)

    def add_bytes(self, buffer: Buffer, payload_count: int) -> None:
        """Add the `to_bytes` of a sum of `payload_count` payloads, or raise `PayloadError`."""
        expected_count = self.payload_count + payload_count
        self.add_frame(0, memoryview(buffer)[FRAME_LENGTH.size :])
        self.check_counts(expected_count)

    def check_counts(self, payload_count: int) -> None:
        """Raise `PayloadError` unless the sum claims `payload_count` payloads."""
        if self.payload_count != payload_count:
            raise PayloadError(
                "malformed", f"sum has {self.payload_count} payloads, expected {payload_count}"
            )

    def remove_masks(self, mask_sums: Iterable[Buffer]) -> Self:
        """Return the readable sum, given the sum of its payloads' masks for each seed.

        Raises:
            PayloadError: The masks are not those of exactly these payloads, so the counters are random.
        """
        total = self.copy()
        for mask_sum in mask_sums:
            total._total.add_share(self.masked_layout.sum_format.unpack_share(mask_sum))
        for span in self.masked_layout.counter_ranges:
            if sum(total._total.elements[span].tolist()) != self.payload_count:
                raise PayloadError(
                    "malformed", f"the masks do not belong to these {self.payload_count} payloads"
                )
        total._is_masked = False
        return total

    @property
    def is_usable(self) -> bool:
        """Whether `decode` is the sum: the round did not only measure norms, and no part left its range."""
        return not self.masked_layout.is_calibrating and None not in self.measure_mean_norms().values()

    def measure_mean_norms(self) -> dict[str, float | None]:
        """Return each rotated part's norm over `payload_count` limits, or None if its words have wrapped."""
        norms: dict[str, float | None] = {}
        for part, span, bits in self.masked_layout.rotated_parts:
            integers = center_words(self._get_total().words[span], bits).astype(np.int64)
            norm = math.sqrt(int(integers @ integers))
            fits = _MIN_RANGE_DEVIATIONS * norm / math.sqrt(part.integer_count) <= 2 ** (bits - 1)
            norms[part.name] = (
                norm * part.unit / part.norm_limit / max(self.payload_count, 1) if fits else None
            )
        return norms

    def get_norm_histograms(self) -> dict[str, NDArray[np.int64]]:
        """Return, for each segment, how many banks reported each bucket of the norm."""
        histograms = {segment.name: np.zeros(BUCKET_COUNT, np.int64) for segment in self.layout.segments}
        for segment, span in zip(self.layout.segments, self.masked_layout.counter_ranges, strict=True):
            histograms[segment.name][list_counter_buckets(segment)] = self._get_total().elements[span]
        return histograms

    def get_row_histograms(self) -> dict[str, NDArray[np.int64]]:
        """Return histograms in which every bank needs all rows, because no masked segment is sparse."""
        return {
            segment.name: self.payload_count * (np.arange(BUCKET_COUNT) == get_bucket(segment.row_count**2))
            for segment in self.layout.segments
        }

    def decode(self) -> dict[str, Any]:
        """Return the sum of each segment: `RowValues` if it has a `table_width`, otherwise a vector."""
        return decode_integers(self.masked_layout, self._get_total(), self.payload_count)

    def _get_total(self) -> Share:
        if self._is_masked:
            raise ValueError("the sum is masked; only the result of remove_masks can be read")
        return self._total

    def _change_count(self, change: int) -> None:
        if not 0 <= (count := self.payload_count + change) <= MAX_CONTRIBUTORS:
            raise OverflowError(f"a sum holds 0 to {MAX_CONTRIBUTORS} payloads, not {count}")
        self.payload_count = count
