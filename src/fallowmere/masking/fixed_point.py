"""Converts an upload to integers, and a sum of such integers back. Neither has a bank's own indices."""

import math
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fallowmere.codec.kernels import Floats
from fallowmere.codec.layout import PayloadError, Segment
from fallowmere.codec.quantizer import derive_seed
from fallowmere.codec.sparse import check_rows
from fallowmere.masking.counters import find_counter
from fallowmere.masking.field import center_elements, reduce_integers
from fallowmere.masking.layout import MaskedLayout, Part
from fallowmere.masking.rotation import restore_integers, rotate_values
from fallowmere.masking.rows import select_rows
from fallowmere.masking.shares import Share, center_words
from fallowmere.masking.streams import KeyStream
from fallowmere.row_values import RowValues

Upload = Mapping[str, Floats | RowValues]

# Every row of a rotated table has rounding noise. It is dropped unless a value exceeds this many deviations.
_ROW_THRESHOLD = 2.0
ROUNDING_VARIANCE = 1 / 6


def encode_integers(layout: MaskedLayout, upload: Upload, stream: KeyStream) -> Share:
    """Return `upload` in `layout.sum_format`: clipped, and rounded without bias by the secret `stream`.

    Raises:
        PayloadError: `upload` does not match `layout`, or has a non-finite value.
    """
    segments = layout.source.segments
    if sorted(upload) != (names := sorted(segment.name for segment in segments)):
        raise PayloadError("malformed", f"upload has the segments {sorted(upload)}, expected {names}")
    values = [_check_segment(segment, upload[segment.name]) for segment in segments]
    share = layout.sum_format.create_zeros()
    for segment, entry, span in zip(segments, values, layout.counter_ranges, strict=True):
        norm = _compute_norm(entry.values if isinstance(entry, RowValues) else entry)
        if not math.isfinite(norm):
            raise PayloadError("non_finite", f"segment {segment.name!r} contains NaN or infinity")
        share.elements[span.start + find_counter(segment, norm)] = 1
    for part, span, _ in layout.rotated_parts:
        rotated = rotate_values(
            _scale_part(layout, part, values[part.segment_index]), _get_seed(layout, part)
        )
        share.words[span] = _round_stochastically(rotated, stream).astype(np.uint16)
    for part, span in layout.exact_parts:
        integers = _round_stochastically(_scale_part(layout, part, values[part.segment_index]), stream)
        share.elements[span] = reduce_integers(integers.astype(np.int64))
    return share


def decode_integers(layout: MaskedLayout, total: Share, payload_count: int) -> dict[str, Any]:
    """Return each segment of the unmasked `total`: `RowValues` if it is a table, and otherwise a vector."""
    vectors = {
        part: restore_integers(center_words(total.words[span], bits), _get_seed(layout, part))[: part.size]
        for part, span, bits in layout.rotated_parts
    }
    vectors |= {
        part: center_elements(total.elements[span]).astype(np.float64) for part, span in layout.exact_parts
    }
    sums: dict[str, Any] = {}
    for index, segment in enumerate(layout.source.segments):
        parts = [part for part in layout.parts if part.segment_index == index]
        if segment.table_width is not None:
            sums[segment.name] = _join_rows(
                layout, segment, {part: vectors[part] for part in parts}, payload_count
            )
        else:
            vector = vectors[parts[0]] * parts[0].unit if parts else np.zeros(segment.size)
            sums[segment.name] = vector.astype(np.float32)
    return sums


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
    exact_values = values.astype(np.float64).ravel()
    return math.sqrt(exact_values @ exact_values)


def _scale_part(layout: MaskedLayout, part: Part, entry: Floats | RowValues) -> Floats:
    """Return the values of `part` in its unit, within its norm limit, and padded with zeros."""
    if isinstance(entry, RowValues):
        entry = select_rows(entry, layout.list_rows(part)).ravel()
    factor = part.norm_limit / max(_compute_norm(entry), part.norm_limit) / part.unit
    scaled = np.zeros(part.integer_count, np.float32)
    np.multiply(entry, factor, out=scaled[: part.size], dtype=np.float64)
    return scaled


def _round_stochastically(values: Floats, stream: KeyStream) -> NDArray[np.int32]:
    floors = np.floor(values)
    return floors.astype(np.int32) + (stream.read_uint16(len(values)) < (values - floors) * np.float32(2**16))


def _get_seed(layout: MaskedLayout, part: Part) -> int:
    return derive_seed(layout.source.rotation_seed, part.name)


def _join_rows(
    layout: MaskedLayout, segment: Segment, vectors: Mapping[Part, NDArray[np.float64]], payload_count: int
) -> RowValues:
    """Return the nonzero rows of a table. One that is sent in every n-th round counts n times."""
    indices, matrices = [np.zeros(0, np.intp)], [np.zeros((0, segment.row_width))]
    for part, vector in vectors.items():
        threshold = 0 if part.bits is None else _ROW_THRESHOLD * math.sqrt(ROUNDING_VARIANCE * payload_count)
        matrix = vector.reshape(-1, segment.row_width)
        is_kept = (np.abs(matrix) > threshold).any(axis=1)
        indices.append(layout.list_rows(part)[is_kept])
        matrices.append(matrix[is_kept] * (part.unit * (part.turn.period if part.turn else 1)))
    order = np.argsort(all_indices := np.concatenate(indices))
    return RowValues(all_indices[order], np.concatenate(matrices)[order].astype(np.float32))
