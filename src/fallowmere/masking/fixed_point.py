"""Converts an upload to integers, and a sum of such integers back. Neither has a bank's own indices."""

import math
from collections import defaultdict
from collections.abc import Mapping
from functools import reduce
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fallowmere.codec.kernels import Floats
from fallowmere.codec.layout import PayloadError, Segment
from fallowmere.codec.mask_plan import Part
from fallowmere.codec.payload import encode_payload
from fallowmere.codec.quantizer import derive_seed
from fallowmere.codec.sparse import check_rows
from fallowmere.masking.checksums import compute_checksum
from fallowmere.masking.counters import estimate_mean_norm, find_counter
from fallowmere.masking.field import center_elements, reduce_integers
from fallowmere.masking.layout import MaskedLayout, count_integers
from fallowmere.masking.rotation import restore_integers, rotate_values
from fallowmere.masking.rows import select_rows
from fallowmere.masking.shares import Share, center_words
from fallowmere.masking.streams import KeyStream
from fallowmere.row_values import RowValues

Upload = Mapping[str, Floats | RowValues]

# Every row of a rotated table has rounding noise. It is dropped unless a value exceeds this many deviations.
_ROW_THRESHOLD = 2.0
ROUNDING_VARIANCE = 1 / 6


class EncodedUpload(NamedTuple):
    """A bank's unmasked integers in `sum_format`, and the plain payload of the public segments."""

    values: Share
    public: bytes = b""


def encode_upload(layout: MaskedLayout, upload: Upload, stream: KeyStream) -> EncodedUpload:
    """Return `upload` clipped, and rounded without bias by the secret `stream`.

    Raises:
        PayloadError: `upload` does not match `layout`, or has a non-finite value.
    """
    if sorted(upload) != (names := sorted(segment.name for segment in layout.source.segments)):
        raise PayloadError("malformed", f"upload has the segments {sorted(upload)}, expected {names}")
    values = encode_integers(layout, upload, stream)
    if (public_layout := layout.source.public_layout) is None:
        return EncodedUpload(values)
    public = {segment.name: upload[segment.name] for segment in public_layout.segments}
    return EncodedUpload(values, encode_payload(public_layout, public, int(stream.read_uint64(1)[0])))


def encode_integers(layout: MaskedLayout, upload: Upload, stream: KeyStream) -> Share:
    """Return the masked segments of `upload` in `layout.sum_format`, or raise `PayloadError`.

    A calibrating segment has no limit yet. It is scaled to the norm 1, and only its counter has its norm.
    """
    share, entries = layout.sum_format.create_zeros(), {}
    for segment, span in zip(layout.masked_segments, layout.counter_ranges, strict=True):
        entry = _check_segment(segment, upload[segment.name])
        norm = _compute_norm(entry.values if isinstance(entry, RowValues) else entry)
        if not math.isfinite(norm):
            raise PayloadError("non_finite", f"segment {segment.name!r} contains NaN or infinity")
        share.elements[span.start + find_counter(segment, norm)] = 1
        entries[segment.name] = entry, (norm if segment.is_calibrating and norm else 1.0)
    spans = {part: span for part, span, _ in layout.rotated_parts} | dict(layout.exact_parts)
    remainder, previous_unit, checksums = np.zeros(0), 1.0, []
    for part in layout.parts:
        if part.is_residual:
            scaled = remainder * (previous_unit / part.unit)
        else:
            scaled = _scale_part(layout, part, *entries[layout.source.segments[part.segment_index].name])
        integers = _round_stochastically(scaled, stream)
        if scaled.dtype == np.float64:
            remainder, previous_unit = scaled - integers, part.unit
        if part.bits is None:
            share.elements[spans[part]] = reduce_integers(integers.astype(np.int64))
        else:
            share.words[spans[part]] = integers.astype(np.uint16)
            if layout.checksum_count:
                checksums.append(compute_checksum(integers, layout.source.rotation_seed))
    share.elements[: layout.checksum_count] = checksums
    return share


def decode_integers(layout: MaskedLayout, total: Share, payload_count: int) -> dict[str, Any]:
    """Return each masked segment of the readable `total`: `RowValues` for a table, and otherwise a vector."""
    vectors = {
        part: restore_integers(center_words(total.words[span], bits), _get_seed(layout, part))[: part.size]
        for part, span, bits in layout.rotated_parts
    }
    vectors |= {
        part: center_elements(total.elements[span]).astype(np.float64) for part, span in layout.exact_parts
    }
    segment_vectors: defaultdict[str, dict[Part, NDArray[np.float64]]] = defaultdict(dict)
    for part in layout.parts:
        segment_vectors[layout.source.segments[part.segment_index].name][part] = vectors[part]
    sums: dict[str, Any] = {}
    for segment, span in zip(layout.masked_segments, layout.counter_ranges, strict=True):
        parts = segment_vectors[segment.name]
        scale = estimate_mean_norm(segment, total.elements[span].tolist()) if segment.is_calibrating else 1.0
        if segment.table_width is not None:
            sums[segment.name] = _join_rows(layout, segment, parts, payload_count, scale)
            continue
        vector = sum((item * (scale * part.unit) for part, item in parts.items()), np.zeros(segment.size))
        sums[segment.name] = _round_to_resolution(segment, vector).astype(np.float32)
    return sums


def _round_to_resolution(segment: Segment, values: NDArray[np.float64]) -> NDArray[np.float64]:
    return np.rint(values / segment.resolution) * segment.resolution if segment.resolution else values


def _check_segment(segment: Segment, entry: Floats | RowValues) -> Floats | RowValues:
    if isinstance(entry, RowValues) != (segment.table_width is not None):
        raise PayloadError(
            "malformed", f"segment {segment.name!r} must have rows if and only if it is a table"
        )
    if isinstance(entry, RowValues):
        return check_rows(segment, entry)
    values = np.asarray(entry, np.float32).ravel()
    if values.size != segment.size:
        raise PayloadError(
            "malformed", f"segment {segment.name!r} has {values.size} values, not {segment.size}"
        )
    return values


def _compute_norm(values: Floats) -> float:
    exact_values = values.astype(np.float64, copy=False).ravel()
    return math.sqrt(exact_values @ exact_values)


def _scale_part(layout: MaskedLayout, part: Part, entry: Floats | RowValues, divisor: float) -> NDArray[Any]:
    """Return the values of `part` over `divisor`: in its unit, within its limit, and rotated for words."""
    segment = layout.source.segments[part.segment_index]
    values: NDArray[Any] = (
        select_rows(entry, layout.list_rows(part)).ravel() if isinstance(entry, RowValues) else entry
    )
    if segment.resolution:
        values = _round_to_resolution(segment, values.astype(np.float64))
    factor = part.norm_limit / max(_compute_norm(values), part.norm_limit * divisor) / part.unit
    is_refined = part.segment_index in layout.refined_segments
    scaled: NDArray[Any] = np.zeros(count_integers(part), np.float64 if is_refined else np.float32)
    np.multiply(values, factor, out=scaled[: part.size], dtype=np.float64)
    return scaled if part.bits is None else rotate_values(scaled, _get_seed(layout, part))


def _round_stochastically(values: NDArray[Any], stream: KeyStream) -> NDArray[np.int32]:
    floors = np.floor(values)
    is_raised = stream.read_uint16(len(values)) < (values - floors) * np.float32(2**16)
    return np.asarray(floors.astype(np.int32) + is_raised, np.int32)


def _get_seed(layout: MaskedLayout, part: Part) -> int:
    """Return the seed of the rotation of `part`, which its residuals share."""
    return derive_seed(layout.source.rotation_seed, part.segment_index, int(part.turn is not None))


def _join_rows(
    layout: MaskedLayout,
    segment: Segment,
    vectors: Mapping[Part, NDArray[np.float64]],
    payload_count: int,
    scale: float,
) -> RowValues:
    """Return the nonzero rows of a table. One that is sent in every n-th round counts n times."""
    indices, matrices = [np.zeros(0, np.intp)], [np.zeros((0, segment.row_width))]
    for part, vector in vectors.items():
        threshold = 0 if part.bits is None else _ROW_THRESHOLD * math.sqrt(ROUNDING_VARIANCE * payload_count)
        matrix = vector.reshape(-1, segment.row_width)
        kept = np.flatnonzero(reduce(np.logical_or, (np.abs(matrix) > threshold).T))
        indices.append(layout.list_rows(part)[kept])
        factor = scale * part.unit * (part.turn.period if part.turn else 1)
        matrices.append(matrix.take(kept, axis=0) * factor)
    # A stable sort merges ascending runs in linear time.
    order = np.argsort(all_indices := np.concatenate(indices), kind="stable")
    return RowValues(all_indices[order], np.concatenate(matrices).take(order, axis=0).astype(np.float32))
