"""The exact sum of masked payloads, with the interface of `IntegerSum`."""

import math
import struct
from collections.abc import Iterable, Sequence
from concurrent.futures import Executor
from typing import Any, Self, TypeAlias

import numpy as np
from numpy.typing import NDArray

from fallowmere.codec.integer_sum import FRAME_LENGTH, IntegerSum, add_frames
from fallowmere.codec.layout import BUCKET_COUNT, MAX_CONTRIBUTORS, PayloadError, UploadLayout
from fallowmere.codec.payload import get_bucket, parse_payload
from fallowmere.hashing import Buffer
from fallowmere.masking.checksums import compute_checksum
from fallowmere.masking.counters import list_counter_buckets
from fallowmere.masking.fixed_point import EncodedUpload, decode_integers
from fallowmere.masking.layout import MaskedLayout, MaskedPayload, count_integers
from fallowmere.masking.shares import Share, center_words

_COUNT = struct.Struct("<H")
# Without checksums, a word's range must hold this many deviations of the sum. A word then wraps with
# probability 3e-12.
UNCHECKED_RANGE_DEVIATIONS = 7.0


class MaskedSum:
    """A sum that is the same, bit for bit, in every order and grouping. Not thread-safe.

    Aggregators add to it. Only the result of `remove_masks` can be read. A refused payload or frame leaves
    the sum unchanged.

    Attributes:
        layout: The `UploadLayout` for which the payloads were encoded.
    """

    def __init__(self, masked_layout: MaskedLayout) -> None:
        self.masked_layout = masked_layout
        self.layout = masked_layout.source
        self.payload_count = 0
        self._total = masked_layout.sum_format.create_zeros()
        self._is_masked = True
        self._decoded: dict[str, Any] | None = None
        public_layout = self.layout.public_layout
        self._public = IntegerSum(public_layout) if public_layout else None

    @property
    def frame_count(self) -> int:
        """The number of frames: the masked total, and then those of the public segments."""
        return 1 + (self._public.frame_count if self._public else 0)

    def copy(self) -> Self:
        """Return a sum that later additions to this one do not change."""
        total = type(self)(self.masked_layout)
        total._total.add_share(self._total)
        total.payload_count, total._is_masked = self.payload_count, self._is_masked
        total._public = self._public and self._public.copy()
        return total

    def add_payload(self, payload: Buffer) -> None:
        """Add `payload` if it has the right format. `checks` verifies its values."""
        self.add_parsed_payloads([self.masked_layout.parse_payload(payload)])

    def add_parsed_payloads(
        self, payloads: Sequence[MaskedPayload], executor: Executor | None = None
    ) -> None:
        """Add `payloads`. An addition is too short to hand to `executor`."""
        self._change_count(len(payloads))
        for share, public in payloads:
            self._total.add_share(share)
            if self._public and public:
                self._public.add_parsed_payloads([public])

    def subtract_payload(self, payload: Buffer) -> None:
        """Remove a payload that was added, exactly."""
        share, _ = self.masked_layout.parse_payload(payload)
        self._change_count(-1)
        self._total.add_share(share, -1)
        if self._public:
            self._public.subtract_payload(memoryview(payload)[self.masked_layout.plan.share_size :])

    def get_max_frame_size(self, index: int) -> int:
        """Return a bound on the length of frame `index` of any sum of this layout."""
        if index and self._public:
            return self._public.get_max_frame_size(index - 1)
        return _COUNT.size + self.masked_layout.sum_format.byte_count

    def encode_frame(self, index: int) -> bytes:
        """Return frame `index`, preceded by its `FRAME_LENGTH`."""
        if index and self._public:
            return self._public.encode_frame(index - 1)
        header = FRAME_LENGTH.pack(self.get_max_frame_size(index)) + _COUNT.pack(self.payload_count)
        return header + self.masked_layout.sum_format.pack_share(self._total)

    def add_frame(self, index: int, frame: Buffer) -> None:
        """Add frame `index` of another sum, without its `FRAME_LENGTH`, or raise `PayloadError`."""
        if index and self._public:
            self._public.add_frame(index - 1, frame)
            return
        share = self.masked_layout.sum_format.unpack_share(memoryview(frame)[_COUNT.size :])
        (count,) = _COUNT.unpack_from(frame)
        if self.payload_count + count > MAX_CONTRIBUTORS:
            raise PayloadError("malformed", f"a sum of {count} payloads exceeds {MAX_CONTRIBUTORS} in all")
        self._change_count(count)
        self._total.add_share(share)

    def to_bytes(self) -> bytes:
        """Return the serialized sum. Equal sums give equal bytes."""
        return b"".join(map(self.encode_frame, range(self.frame_count)))

    def add_bytes(self, buffer: Buffer, payload_count: int) -> None:
        """Add the `to_bytes` of a sum of `payload_count` payloads, or raise `PayloadError`."""
        expected_count = self.payload_count + payload_count
        add_frames(self.add_frame, self.frame_count, buffer)
        self.check_counts(expected_count)

    def check_counts(self, payload_count: int) -> None:
        """Raise `PayloadError` unless the sum claims `payload_count` payloads."""
        for index in range(self.frame_count):
            self.check_frame_counts(index, payload_count)

    def check_frame_counts(self, index: int, payload_count: int) -> None:
        """Like `check_counts`, for what frame `index` claims. The later frames may not be added yet."""
        if index == 0 and self.payload_count != payload_count:
            raise PayloadError(
                "malformed", f"sum has {self.payload_count} payloads, expected {payload_count}"
            )
        if index == 1 and self._public:
            self._public.check_counts(payload_count)

    def add_mask_sum(self, mask_sum: Buffer) -> None:
        """Remove the masks of one seed ahead of `remove_masks`, or raise `PayloadError`."""
        self._total.add_share(self.masked_layout.sum_format.unpack_share(mask_sum))

    def remove_masks(self, mask_sums: Iterable[Buffer]) -> Self:
        """Return the readable sum, given the sum of its payloads' masks for each remaining seed.

        Raises:
            PayloadError: The masks are not those of exactly these payloads, so the counters are random.
        """
        total = self.copy()
        for mask_sum in mask_sums:
            total.add_mask_sum(mask_sum)
        for span in self.masked_layout.counter_ranges:
            if sum(total._total.elements[span].tolist()) != self.payload_count:
                raise PayloadError(
                    "malformed", f"the masks do not belong to these {self.payload_count} payloads"
                )
        total._is_masked = False
        return total

    @property
    def is_usable(self) -> bool:
        """Whether `decode` is the sum: no part has left its range."""
        return self.is_within_capacity and None not in self.measure_mean_norms().values()

    @property
    def is_within_capacity(self) -> bool:
        """Whether the layout is planned for `payload_count` payloads."""
        return self.payload_count <= self.masked_layout.plan.max_contributor_count

    def measure_mean_norms(self, range_deviations: float | None = None) -> dict[str, float | None]:
        """Return each rotated part's norm over `payload_count` limits, or None if a word may have wrapped.

        The part's checksum decides that. In a layout without checksums, or with `range_deviations`, a word's
        range must instead hold that many deviations of the sum.
        """
        norms: dict[str, float | None] = {}
        layout, total = self.masked_layout, self._get_total()
        for index, (part, span, bits) in enumerate(layout.rotated_parts):
            integers = center_words(total.words[span], bits).astype(np.int64)
            norm = math.sqrt(int(integers @ integers))
            if layout.checksum_count and range_deviations is None:
                fits = compute_checksum(integers, self.layout.rotation_seed) == int(total.elements[index])
            else:
                required_range = (range_deviations or UNCHECKED_RANGE_DEVIATIONS) * norm
                fits = required_range / math.sqrt(count_integers(part)) <= 2 ** (bits - 1)
            norms[part.name] = (
                norm * part.unit / part.norm_limit / max(self.payload_count, 1) if fits else None
            )
        return norms

    def get_norm_histograms(self) -> dict[str, NDArray[np.int64]]:
        """Return, for each segment, how many banks reported each bucket of the norm."""
        histograms = {segment.name: np.zeros(BUCKET_COUNT, np.int64) for segment in self.layout.segments}
        for segment, span in zip(
            self.masked_layout.masked_segments, self.masked_layout.counter_ranges, strict=True
        ):
            histograms[segment.name][list_counter_buckets(segment)] = self._get_total().elements[span]
        return histograms | (self._public.get_norm_histograms() if self._public else {})

    def get_row_histograms(self) -> dict[str, NDArray[np.int64]]:
        """Return histograms in which every bank needs all rows, because no masked segment is sparse."""
        return {
            segment.name: self.payload_count * (np.arange(BUCKET_COUNT) == get_bucket(segment.row_count**2))
            for segment in self.layout.segments
        }

    def decode(self) -> dict[str, Any]:
        """Return the sum of each segment: `RowValues` if it has a `table_width`, otherwise a vector."""
        if self._decoded is None:
            sums = decode_integers(self.masked_layout, self._get_total(), self.payload_count)
            self._decoded = sums | (self._public.decode() if self._public else {})
        return dict(self._decoded)

    def _get_total(self) -> Share:
        if self._is_masked:
            raise ValueError("the sum is masked; only the result of remove_masks can be read")
        return self._total

    def _change_count(self, change: int) -> None:
        if not 0 <= (count := self.payload_count + change) <= MAX_CONTRIBUTORS:
            raise OverflowError(f"a sum holds 0 to {MAX_CONTRIBUTORS} payloads, not {count}")
        self.payload_count, self._decoded = count, None


UploadSum: TypeAlias = IntegerSum | MaskedSum


def create_sum(layout: UploadLayout) -> UploadSum:
    """Return the empty sum of the uploads of `layout`."""
    return MaskedSum(MaskedLayout(layout)) if layout.is_masked else IntegerSum(layout)


def add_encoded_uploads(layout: UploadLayout, uploads: Iterable[EncodedUpload]) -> MaskedSum:
    """Return the sum that `remove_masks` would return if `uploads` had been masked."""
    total, public_layout = MaskedSum(MaskedLayout(layout)), layout.public_layout
    for values, public in uploads:
        parsed = parse_payload(public_layout, public) if public_layout else None
        total.add_parsed_payloads([MaskedPayload(values, parsed)])
    return total.remove_masks(())


def create_empty_sum(layout: UploadLayout) -> UploadSum:
    """Return the readable sum of no uploads."""
    return add_encoded_uploads(layout, ()) if layout.is_masked else IntegerSum(layout)
