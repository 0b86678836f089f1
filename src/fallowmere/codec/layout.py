"""The shape of one round's uploads and of their sum. Imports neither NumPy nor numba."""

import math
from collections.abc import Mapping
from typing import Literal

import msgspec

from fallowmere.errors import FallowmereError

PAYLOAD_FORMAT_VERSION = 6
PAYLOAD_HEADER_SIZE = 16
BLOCK_SIZE = 1024
UNCOMPRESSED_BITS = 32
SUPPORTED_BITS = (1, 2, 3, 4, 5, 6, 7, 8, UNCOMPRESSED_BITS)
ROW_WIDTH = 8
INDEX_GROUP_SIZE = 255
BUCKET_COUNT = 256
MAX_CONTRIBUTORS = 2048
"""The number of payloads that a sum holds without overflow."""
MAX_SMALL_SIZE = 2**17

PayloadErrorKind = Literal["malformed", "non_finite", "norm_exceeded"]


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
    if bits == UNCOMPRESSED_BITS:
        return 4 * size
    block_count = count_blocks(size)
    return block_count * BLOCK_SIZE * bits // 8 + 4 * math.ceil(block_count / 2)


def choose_bits(sizes: Mapping[str, int], bits: int, small_bits: int) -> dict[str, int]:
    """Return the bits a value for each of the vectors that are sent together, given their `sizes`.

    A vector that is small, and under half the size of the largest, gets at least `small_bits`: it costs few
    bytes, and tends to hold dense layers, which are the most sensitive to noise. One that is much shorter
    than a block is not compressed.
    """
    small_size = min(max(sizes.values(), default=0) // 2, MAX_SMALL_SIZE)

    def choose(size: int) -> int:
        if size <= BLOCK_SIZE // 4:
            return UNCOMPRESSED_BITS
        return max(bits, small_bits) if size < small_size else bits

    return {name: choose(size) for name, size in sizes.items()}


class Segment(msgspec.Struct, frozen=True, omit_defaults=True):
    """One named vector of an upload. Its decoded norm is at most `norm_limit`.

    If `row_capacity` is set, the segment is sparse: a payload has at most that many rows of it.

    The norm is Euclidean, unless `histogram_shape` is set. The vector then consists of uncompressed
    histograms of that shape, (bins, values in a bin), and a row is one bin. The norm is the largest sum of
    absolute values over the bins of one histogram.
    """

    name: str
    size: int
    bits: int
    norm_limit: float
    histogram_shape: tuple[int, int] | None = None
    row_capacity: int | None = None

    def __post_init__(self) -> None:
        if self.size < 0 or self.bits not in SUPPORTED_BITS or not 0 < self.norm_limit < math.inf:
            raise ValueError(f"invalid size, bits or norm_limit in {self!r}")
        shape = self.histogram_shape
        if shape is not None and (self.is_quantized or min(shape) < 1 or self.size % math.prod(shape)):
            raise ValueError(f"invalid histogram_shape in {self!r}")
        if self.row_capacity is not None and (self.row_capacity < 1 or not (self.is_quantized or shape)):
            raise ValueError(f"invalid row_capacity in {self!r}")

    @property
    def is_quantized(self) -> bool:
        """Whether the values are rotated and quantized, rather than sent as float32."""
        return self.bits != UNCOMPRESSED_BITS

    @property
    def row_width(self) -> int:
        """The number of consecutive values that form a row."""
        return ROW_WIDTH if self.histogram_shape is None else self.histogram_shape[1]

    @property
    def row_count(self) -> int:
        """The number of rows, of which the last may be incomplete."""
        return -(-self.size // self.row_width)

    @property
    def group_count(self) -> int:
        """The number of groups of `INDEX_GROUP_SIZE` rows."""
        return -(-self.row_count // INDEX_GROUP_SIZE)

    @property
    def value_count(self) -> int:
        """The number of values that a payload carries."""
        return self.size if self.row_capacity is None else self.row_capacity * self.row_width

    @property
    def index_size(self) -> int:
        """The bytes that the row indices take in a payload."""
        return 0 if self.row_capacity is None else 4 * math.ceil((self.group_count + self.row_capacity) / 4)

    @property
    def encoded_size(self) -> int:
        """The bytes that this segment takes in a payload."""
        return self.index_size + get_encoded_size(self.value_count, self.bits)

    @property
    def sum_size(self) -> int:
        """The bytes that this segment takes in a sum: int32 totals if it is quantized, otherwise int64."""
        return 4 * BLOCK_SIZE * count_blocks(self.size) if self.is_quantized else 8 * self.size

    @property
    def unit(self) -> float:
        """The value of 1 in this segment's totals.

        No value exceeds the norm limit, so `MAX_CONTRIBUTORS` uncompressed terms stay below 2**62, and
        sparse terms below 2**31. Other terms saturate just below 2**20, a quarter of the norm limit. After
        the rotation that is at least 8 standard deviations.
        """
        if not self.is_quantized:
            return self.norm_limit / 2**50
        return self.norm_limit / (2**22 if self.row_capacity is None else 2**19)


class UploadLayout(msgspec.Struct, frozen=True):
    """The segments of every upload of one round, and the seed of the rotation that they share."""

    segments: tuple[Segment, ...]
    rotation_seed: int

    @property
    def payload_size(self) -> int:
        """The exact size of a payload in bytes: header, segments, and two buckets a segment."""
        return PAYLOAD_HEADER_SIZE + sum(segment.encoded_size + 2 for segment in self.segments)


def get_sum_size(layout: UploadLayout) -> int:
    """Return the exact size of a serialized sum in bytes."""
    return 8 + sum(16 * BUCKET_COUNT + segment.sum_size for segment in layout.segments)
