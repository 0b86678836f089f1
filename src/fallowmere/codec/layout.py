"""The shape of one round's uploads. Imports neither NumPy nor numba."""

import math
from collections.abc import Mapping
from typing import Literal

import msgspec

from fallowmere.codec.mask_plan import MaskPlan
from fallowmere.errors import FallowmereError

PAYLOAD_FORMAT_VERSION = 7
PAYLOAD_HEADER_SIZE = 16
BLOCK_SIZE = 1024
MAX_QUANTIZED_BITS = 8
BFLOAT_BITS = 16
UNCOMPRESSED_BITS = 32
SUPPORTED_BITS = (1, 2, 3, 4, 5, 6, 7, 8, BFLOAT_BITS, UNCOMPRESSED_BITS)
ROW_WIDTH = 8
MAX_ROW_COUNT = 2**32
BUCKET_COUNT = 256
MAX_CONTRIBUTORS = 2048
"""The number of payloads that a sum holds without overflow."""
MAX_SMALL_SIZE = 2**17

PayloadErrorKind = Literal["malformed", "non_finite", "norm_exceeded", "abstention"]


class PayloadError(FallowmereError):
    """A payload or a serialized sum does not conform to its layout."""

    def __init__(self, kind: PayloadErrorKind, message: str) -> None:
        super().__init__(message)
        self.kind = kind


def count_blocks(size: int) -> int:
    """Return the number of blocks that hold `size` values."""
    return -(-size // BLOCK_SIZE)


def get_encoded_size(size: int, bits: int) -> int:
    """Return the bytes that `size` values take at `bits` bits each, block norms and padding included."""
    if bits > MAX_QUANTIZED_BITS:
        return 4 * math.ceil(size * bits / 32)
    block_count = count_blocks(size)
    return block_count * BLOCK_SIZE * bits // 8 + 4 * math.ceil(block_count / 2)


def count_index_bits(row_count: int, capacity: int) -> tuple[int, int]:
    """Return the low bits of each index and the length of the bitmap in an Elias-Fano code."""
    low_bits = max(row_count // max(capacity, 1), 1).bit_length() - 1
    return low_bits, capacity + (row_count >> low_bits)


def get_index_size(row_count: int, capacity: int) -> int:
    """Return the bytes that up to `capacity` indices below `row_count` take, padding included."""
    low_bits, bitmap_length = count_index_bits(row_count, capacity)
    return 4 * math.ceil((bitmap_length + low_bits * capacity) / 32)


def choose_bits(sizes: Mapping[str, int], bits: int, small_bits: int) -> dict[str, int]:
    """Return the bits a value for each of the vectors that are sent together, given their `sizes`.

    A vector that is small, and under half the size of the largest, gets at least `small_bits`: it costs few
    bytes, and tends to hold dense layers, which are the most sensitive to noise. One that is much shorter
    than a block is not compressed.
    """
    small_size = min(max(sizes.values(), default=0) // 2, MAX_SMALL_SIZE)

    def choose_width(size: int) -> int:
        if size <= BLOCK_SIZE // 4:
            return UNCOMPRESSED_BITS
        return max(bits, small_bits) if size < small_size else bits

    return {name: choose_width(size) for name, size in sizes.items()}


class Segment(msgspec.Struct, frozen=True, omit_defaults=True):
    """One named vector of an upload. Its decoded norm is at most `norm_limit`.

    Attributes:
        histogram_shape: If set, the vector consists of unquantized histograms of this shape, (bins, values in
            a bin), and a row is one bin. The norm is then not Euclidean, but the largest sum of absolute
            values over the bins of one histogram.
        row_capacity: If set, the segment is sparse: a payload has at most this many rows of it.
        table_width: If set, uploads and sums are `RowValues` of this width, not whole vectors.
        is_calibrating: Whether `norm_limit` may be far above the norms, so that the sum needs more bits.
        is_public: Whether the segment is sent without a mask although its layout is masked.
        resolution: If set, a masked upload rounds the values to its multiples, and their sum is exact.
    """

    name: str
    size: int
    bits: int
    norm_limit: float
    histogram_shape: tuple[int, int] | None = None
    row_capacity: int | None = None
    table_width: int | None = None
    is_calibrating: bool = False
    is_public: bool = False
    resolution: float | None = None

    def __post_init__(self) -> None:
        if self.size < 0 or self.bits not in SUPPORTED_BITS or not 0 < self.norm_limit < math.inf:
            raise ValueError(f"invalid size, bits or norm_limit in {self!r}")
        shape, width = self.histogram_shape, self.table_width
        if shape is not None and (self.is_quantized or min(shape) < 1 or self.size % math.prod(shape)):
            raise ValueError(f"invalid histogram_shape in {self!r}")
        if width is not None and (width < 1 or self.size % width or self.row_capacity is None):
            raise ValueError(f"invalid table_width in {self!r}")
        if self.row_capacity is not None and (self.row_capacity < 1 or self.row_count > MAX_ROW_COUNT):
            raise ValueError(f"invalid row_capacity or row count in {self!r}")

    @property
    def is_quantized(self) -> bool:
        """Whether the values are rotated and quantized, rather than sent as floating-point numbers."""
        return self.bits <= MAX_QUANTIZED_BITS

    @property
    def has_rotated_totals(self) -> bool:
        """Whether the sum holds int32 totals in the shared rotation, rather than int64 totals of values."""
        return self.is_quantized and self.row_capacity is None and not self.is_calibrating

    @property
    def row_width(self) -> int:
        """The number of consecutive values that form a row."""
        return self.table_width or (ROW_WIDTH if self.histogram_shape is None else self.histogram_shape[1])

    @property
    def row_count(self) -> int:
        """The number of rows, of which the last may be incomplete."""
        return -(-self.size // self.row_width)

    @property
    def value_count(self) -> int:
        """The number of values that a payload carries."""
        return self.size if self.row_capacity is None else self.row_capacity * self.row_width

    @property
    def index_size(self) -> int:
        """The bytes that the row indices take in a payload."""
        return 0 if self.row_capacity is None else get_index_size(self.row_count, self.row_capacity)

    @property
    def encoded_size(self) -> int:
        """The bytes that this segment takes in a payload."""
        return self.index_size + get_encoded_size(self.value_count, self.bits)

    @property
    def unit(self) -> float:
        """The value of 1 in this segment's totals.

        No value exceeds the norm limit, so `MAX_CONTRIBUTORS` terms stay below 2**62. Rotated terms saturate
        just below 2**20, a quarter of the norm limit, which is at least 8 standard deviations.
        """
        if self.is_calibrating or self.bits == UNCOMPRESSED_BITS:
            return self.norm_limit / 2**50
        return self.norm_limit / (2**22 if self.is_quantized else 2**24)


class UploadLayout(msgspec.Struct, frozen=True, omit_defaults=True):
    """The segments of every upload of one round, and the seed of the rotation that they share.

    With `masking`, a payload is a masked share, and then a plain payload of `public_layout` if that exists.
    """

    segments: tuple[Segment, ...]
    rotation_seed: int
    masking: MaskPlan | None = None

    @property
    def is_masked(self) -> bool:
        """Whether the uploads are masked, so that their sum must be sealed."""
        return self.masking is not None

    @property
    def public_layout(self) -> "UploadLayout | None":
        """The plain layout of the public segments of a masked layout, if there are any."""
        segments = tuple(segment for segment in self.segments if segment.is_public)
        return UploadLayout(segments, self.rotation_seed) if segments else None

    @property
    def payload_size(self) -> int:
        """The exact size of a payload in bytes, without the envelope of a masked one."""
        if self.masking is None:
            return PAYLOAD_HEADER_SIZE + sum(segment.encoded_size + 2 for segment in self.segments)
        return self.masking.share_size + (public.payload_size if (public := self.public_layout) else 0)
