"""One bank's upload: encoding, parsing and validation. docs/codec.md specifies the format."""

import math
import struct
from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fallowmere.codec.kernels import Floats
from fallowmere.codec.layout import BUCKET_COUNT, PAYLOAD_FORMAT_VERSION, PayloadError, Segment, UploadLayout
from fallowmere.codec.quantizer import EncodedVector, compute_norm, derive_seed, encode_vector, parse_vector
from fallowmere.codec.row_indices import Indices, pack_indices, parse_indices
from fallowmere.codec.sparse import check_rows, count_required_rows, gather_rows, sample_rows
from fallowmere.hashing import Buffer
from fallowmere.row_values import RowValues, find_nonzero_rows

_HEADER = struct.Struct("<4sHHQ")  # Magic, format version, abstention flag, seed.
_MAGIC = b"FMUP"

ZERO_BUCKET = 0


def get_bucket(norm: float) -> int:
    """Return the index of the half-octave that contains `norm`."""
    if norm == 0:
        return ZERO_BUCKET
    mantissa, exponent = math.frexp(norm * norm)
    return min(max(exponent - (mantissa == 0.5) + BUCKET_COUNT // 2, 1), BUCKET_COUNT - 1)


def get_bucket_edge(bucket: int) -> float:
    """Return the largest norm in `bucket`."""
    octave, is_odd = divmod(bucket - BUCKET_COUNT // 2, 2)
    return math.ldexp(math.sqrt(1 + is_odd), octave)


def list_bucket_edges(histogram: NDArray[np.int64]) -> list[float]:
    """Return the bucket edge of each bank in `histogram`, descending, without zeros."""
    buckets = (np.flatnonzero(histogram[1:])[::-1] + 1).tolist()
    return [edge for bucket in buckets for edge in [get_bucket_edge(bucket)] * int(histogram[bucket])]


@dataclass(frozen=True)
class ParsedSegment:
    """One segment of a valid payload.

    Attributes:
        rows: The rows that were sent, or None if the segment is dense. `vector` holds only those.
        norm_bucket: The bucket of the norm before clipping, and at least that of the actual norm.
        row_bucket: The bucket of the squared `count_required_rows`; the square makes buckets twice as fine.
    """

    vector: EncodedVector
    rows: Indices | None
    norm_bucket: int
    row_bucket: int


@dataclass(frozen=True)
class ParsedPayload:
    """A valid payload. An abstention has no segments."""

    is_abstention: bool
    seed: int
    segments: list[ParsedSegment]


def encode_payload(layout: UploadLayout, upload: Mapping[str, Floats | RowValues], seed: int) -> bytes:
    """Encode `upload`, with each segment clipped to its norm limit. `seed` must differ between banks.

    Raises:
        PayloadError: `upload` does not match `layout`, or has a non-finite value.
    """
    if sorted(upload) != (expected_names := sorted(segment.name for segment in layout.segments)):
        raise PayloadError(
            "malformed", f"upload has the segments {sorted(upload)}, expected {expected_names}"
        )
    parts: list[Buffer] = [_HEADER.pack(_MAGIC, PAYLOAD_FORMAT_VERSION, False, seed)]
    buckets = bytearray()
    for index, segment in enumerate(layout.segments):
        values, rows, required_row_count = _select_values(
            segment, upload[segment.name], derive_seed(seed, "rows", index)
        )
        if rows is not None:
            parts.append(pack_indices(rows, segment.row_count, segment.row_capacity or 0))
        vector = encode_vector(
            values, segment.bits, derive_seed(layout.rotation_seed, index), derive_seed(seed, index)
        )
        norm = _compute_finite_norm(segment, vector, rows)
        parts += vector.clip(norm, segment.norm_limit).to_buffers()
        buckets.extend((get_bucket(norm), get_bucket(required_row_count**2)))
    return b"".join([*parts, buckets])


def encode_abstention(layout: UploadLayout) -> bytes:
    """Return the payload of a bank that has no finite update. No sum accepts it."""
    return _HEADER.pack(_MAGIC, PAYLOAD_FORMAT_VERSION, True, 0).ljust(layout.payload_size, b"\0")


def is_abstention(payload: Buffer) -> bool:
    """Return whether `payload` has the header of an abstention."""
    return len(payload) >= _HEADER.size and bool(_HEADER.unpack_from(payload)[2])


def parse_payload(layout: UploadLayout, payload: Buffer) -> ParsedPayload:
    """Check `payload` against `layout`, or raise `PayloadError`."""
    buffer = memoryview(payload)
    version = int.from_bytes(buffer[4:6], "little")
    if version != PAYLOAD_FORMAT_VERSION and buffer[:4] == _MAGIC:
        message = f"upload format {version}, expected {PAYLOAD_FORMAT_VERSION}: install the server's release"
        raise PayloadError("malformed", message)
    if len(buffer) != layout.payload_size:
        raise PayloadError("malformed", f"payload has {len(buffer)} bytes, expected {layout.payload_size}")
    magic, _, abstention_flag, seed = _HEADER.unpack_from(buffer)
    if magic != _MAGIC:
        raise PayloadError("malformed", f"payload has unknown magic {magic!r}")
    if abstention_flag:
        return ParsedPayload(True, seed, [])
    segments = []
    offset = _HEADER.size
    bucket_pairs = struct.iter_unpack("BB", buffer[len(buffer) - 2 * len(layout.segments) :])
    for segment, buckets in zip(layout.segments, bucket_pairs, strict=True):
        segments.append(_parse_segment(segment, buffer[offset : offset + segment.encoded_size], *buckets))
        offset += segment.encoded_size
    return ParsedPayload(False, seed, segments)


def _select_values(
    segment: Segment, upload: Floats | RowValues, seed: int
) -> tuple[Floats, Indices | None, int]:
    """Return the values to send, their rows if `segment` is sparse, and the capacity to report."""
    if isinstance(upload, RowValues):
        rows, required_row_count = check_rows(segment, upload), 0
    else:
        values = np.ascontiguousarray(upload, np.float32).ravel()
        if values.size != segment.size:
            message = f"segment {segment.name!r} has {values.size} values, expected {segment.size}"
            raise PayloadError("malformed", message)
        indices = find_nonzero_rows(values, segment.row_width)
        required_row_count = count_required_rows(segment, values, indices)
        if segment.row_capacity is None:
            return values, None, required_row_count
        rows = gather_rows(segment, values, indices)
    rows = sample_rows(segment, rows, seed)
    values = np.zeros(segment.value_count, np.float32)
    values[: rows.values.size] = rows.values.ravel()
    return values, rows.indices, required_row_count


def _parse_segment(segment: Segment, buffer: memoryview, norm_bucket: int, row_bucket: int) -> ParsedSegment:
    rows = None
    if segment.row_capacity is not None:
        rows = parse_indices(buffer[: segment.index_size], segment.row_count, segment.row_capacity)
    vector = parse_vector(buffer[segment.index_size :], segment.value_count, segment.bits)
    norm = _compute_finite_norm(segment, vector, rows)
    if norm > segment.norm_limit:
        message = f"segment {segment.name!r} has norm {norm:.4g}, above the limit {segment.norm_limit:.4g}"
        raise PayloadError("norm_exceeded", message)
    return ParsedSegment(vector, rows, max(norm_bucket, get_bucket(norm)), row_bucket)


def _compute_finite_norm(segment: Segment, vector: EncodedVector, rows: Indices | None) -> float:
    norm = compute_norm(vector.magnitudes)
    if not math.isfinite(norm):
        raise PayloadError("non_finite", f"segment {segment.name!r} contains NaN or infinity")
    if segment.histogram_shape is None:
        return norm
    rows = np.arange(segment.row_count) if rows is None else rows
    columns = np.abs(vector.magnitudes).reshape(-1, segment.row_width)[: len(rows)].T
    return max(
        float(np.bincount(rows // segment.histogram_shape[0], column).max(initial=0)) for column in columns
    )
