"""One bank's upload: encoding, parsing and validation. docs/codec.md specifies the format."""

import math
import struct
from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fallowmere.codec.kernels import Floats, compute_norm
from fallowmere.codec.layout import (
    BUCKET_COUNT,
    PAYLOAD_FORMAT_VERSION,
    PayloadError,
    Segment,
    UploadLayout,
)
from fallowmere.codec.quantizer import (
    EncodedVector,
    derive_seed,
    parse_quantized,
    quantize_vector,
)
from fallowmere.codec.sparse import (
    Indices,
    count_required_rows,
    expand_rows,
    find_nonzero_rows,
    pack_indices,
    parse_indices,
    select_rows,
)
from fallowmere.hashing import Buffer

_HEADER = struct.Struct("<4sIQ")
_MAGIC = b"FMUP"

ZERO_BUCKET = 0
ABSTENTION_BUCKET = BUCKET_COUNT - 1


def get_bucket(norm: float) -> int:
    """Return the index of the half-octave that contains `norm`."""
    if norm == 0:
        return ZERO_BUCKET
    mantissa, exponent = math.frexp(norm * norm)
    return min(max(exponent - (mantissa == 0.5) + BUCKET_COUNT // 2, 1), ABSTENTION_BUCKET - 1)


def get_bucket_edge(bucket: int) -> float:
    """Return the largest norm in `bucket`."""
    octave, is_odd = divmod(bucket - BUCKET_COUNT // 2, 2)
    return math.ldexp(math.sqrt(1 + is_odd), octave)


def list_bucket_edges(histogram: NDArray[np.int64]) -> list[float]:
    """Return the bucket edge of each bank in `histogram`, descending, without zeros and abstentions."""
    buckets = np.repeat(np.arange(1, ABSTENTION_BUCKET), histogram[1:ABSTENTION_BUCKET])[::-1]
    return [get_bucket_edge(bucket) for bucket in buckets.tolist()]


@dataclass(frozen=True)
class ParsedSegment:
    """One segment of a valid payload.

    Attributes:
        rows: The rows that were sent, or None if the segment is dense. A quantized `vector` holds only
            those, and an uncompressed one holds all rows.
        norm_bucket: The bucket of the norm before clipping, and at least that of the actual norm.
        row_bucket: The bucket of the squared `count_required_rows`; the square makes buckets twice as fine.
    """

    vector: EncodedVector
    rows: Indices | None
    norm_bucket: int
    row_bucket: int


def encode_payload(layout: UploadLayout, upload: Mapping[str, Floats], seed: int) -> bytes:
    """Encode `upload`, with each segment clipped to its norm limit. `seed` must differ between banks.

    Raises:
        PayloadError: `upload` does not match `layout`, or has a non-finite value.
    """
    sizes = {name: values.size for name, values in upload.items()}
    expected_sizes = {segment.name: segment.size for segment in layout.segments}
    if sizes != expected_sizes:
        raise PayloadError("malformed", f"upload has sizes {sizes}, expected {expected_sizes}")
    parts: list[Buffer] = [_HEADER.pack(_MAGIC, PAYLOAD_FORMAT_VERSION, seed)]
    buckets = bytearray()
    for index, segment in enumerate(layout.segments):
        values = np.ascontiguousarray(upload[segment.name], np.float32).ravel()
        rows = find_nonzero_rows(segment, values)
        required_row_count = count_required_rows(segment, values, rows)
        kept_rows = None
        if (capacity := segment.row_capacity) is not None:
            kept_rows, values = select_rows(segment, values, rows, capacity, derive_seed(seed, "rows", index))
            parts.append(pack_indices(segment, kept_rows))
        if segment.is_quantized:
            seeds = derive_seed(layout.rotation_seed, index), derive_seed(seed, index)
            vector = EncodedVector(*quantize_vector(values, segment.bits, *seeds))
        else:
            vector = EncodedVector(values, None)
        norm = _compute_finite_norm(segment, _expand_uncompressed(segment, vector, kept_rows))
        parts += vector.clip(norm, segment.norm_limit).to_buffers()
        buckets.extend((get_bucket(norm), get_bucket(required_row_count**2)))
    return b"".join([*parts, buckets])


def encode_abstention(layout: UploadLayout) -> bytes:
    """Return the payload of a bank that has no finite update: it adds zero and is counted apart."""
    header = _HEADER.pack(_MAGIC, PAYLOAD_FORMAT_VERSION, 0)
    buckets = bytes([ABSTENTION_BUCKET]) * (2 * len(layout.segments))
    return header.ljust(layout.payload_size - len(buckets), b"\0") + buckets


def parse_payload(layout: UploadLayout, payload: Buffer) -> tuple[int, list[ParsedSegment]]:
    """Check `payload` against `layout` and return its seed and segments, or raise `PayloadError`."""
    buffer = memoryview(payload)
    if len(buffer) != layout.payload_size:
        raise PayloadError("malformed", f"payload has {len(buffer)} bytes, expected {layout.payload_size}")
    magic, version, seed = _HEADER.unpack_from(buffer)
    if (magic, version) != (_MAGIC, PAYLOAD_FORMAT_VERSION):
        raise PayloadError("malformed", f"payload has unknown magic {magic!r} or format version {version}")
    segments = []
    offset = _HEADER.size
    bucket_pairs = struct.iter_unpack("BB", buffer[len(buffer) - 2 * len(layout.segments) :])
    for segment, buckets in zip(layout.segments, bucket_pairs, strict=True):
        segments.append(_parse_segment(segment, buffer[offset : offset + segment.encoded_size], *buckets))
        offset += segment.encoded_size
    return seed, segments


def _parse_segment(segment: Segment, buffer: memoryview, norm_bucket: int, row_bucket: int) -> ParsedSegment:
    indices, values = buffer[: segment.index_size], buffer[segment.index_size :]
    rows = None if segment.row_capacity is None else parse_indices(segment, indices, segment.row_capacity)
    if segment.is_quantized:
        vector = parse_quantized(values, segment.value_count)
    else:
        vector = _expand_uncompressed(segment, EncodedVector(np.frombuffer(values, np.float32), None), rows)
    norm = _compute_finite_norm(segment, vector)
    if norm > segment.norm_limit:
        message = f"segment {segment.name!r} has norm {norm:.4g}, above the limit {segment.norm_limit:.4g}"
        raise PayloadError("norm_exceeded", message)
    if norm_bucket == ABSTENTION_BUCKET and norm != 0:
        raise PayloadError("malformed", f"segment {segment.name!r} of an abstention has norm {norm:.4g}")
    return ParsedSegment(vector, rows, max(norm_bucket, get_bucket(norm)), row_bucket)


def _expand_uncompressed(segment: Segment, vector: EncodedVector, rows: Indices | None) -> EncodedVector:
    if rows is None or segment.is_quantized:
        return vector
    return EncodedVector(expand_rows(segment, rows, vector.magnitudes), None)


def _compute_finite_norm(segment: Segment, vector: EncodedVector) -> float:
    norm = compute_norm(vector.magnitudes)
    if not math.isfinite(norm):
        raise PayloadError("non_finite", f"segment {segment.name!r} contains NaN or infinity")
    if segment.histogram_shape is None:
        return norm
    histograms = np.abs(vector.magnitudes).reshape(-1, *segment.histogram_shape)
    return float(histograms.sum(axis=1, dtype=np.float64).max(initial=0))
