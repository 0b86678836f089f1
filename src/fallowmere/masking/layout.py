"""The public format of one round's masked uploads.

A segment of the `UploadLayout` becomes one part, and a table two. A long part is rotated and sent as words of
8 to 16 bits. A short one is sent as field elements, so that its norm can be checked exactly. A statistic has
further parts, each with the rounding error of the previous one.

    words      the values of each rotated part | each part's padding
    elements   a checksum of each rotated part, the values of each exact part, the norm counters
               | slack, two products for each group, noise

A sum has what precedes the bars. The rest serves only `checks`, in which each exact part is one *group*, and
the counters are the last. The checksums are in no group.
"""

import math
from functools import cached_property
from itertools import accumulate, pairwise
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from fallowmere.codec.layout import BLOCK_SIZE, PayloadError, Segment, UploadLayout, count_blocks
from fallowmere.codec.mask_plan import MAX_WORD_BITS, MaskPlan, Part
from fallowmere.codec.payload import ParsedPayload, parse_payload
from fallowmere.codec.row_indices import Indices, parse_indices
from fallowmere.hashing import Buffer
from fallowmere.masking.counters import list_counter_buckets
from fallowmere.masking.field import MAX_LENGTH
from fallowmere.masking.rows import list_turn_rows
from fallowmere.masking.shares import Share, ShareFormat

SKETCH_SIZE = 64
"""The number of projections that a check opens of each rotated part, and of all exact parts together."""
SLACK_COUNT = 8
"""The greedy decomposition of an integer below 4e13 has at most this many squares."""


def count_integers(part: Part) -> int:
    """Return the number of words or elements. A rotated part is padded to whole blocks."""
    return part.size if part.bits is None else BLOCK_SIZE * count_blocks(part.size)


def compute_squared_bound(part: Part) -> int:
    """Return the squared norm of honest integers: a strict bound, or for a rotated part its mean."""
    limit = part.norm_limit / part.unit
    if part.bits is None:
        return math.ceil((limit + math.sqrt(part.size)) ** 2) + 1
    return math.ceil(limit**2 + count_integers(part) / 4)


class MaskedPayload(NamedTuple):
    """A parsed payload: its masked values and proof, and its public segments if the layout has any."""

    share: Share
    public: ParsedPayload | None


class MaskedLayout(msgspec.Struct, frozen=True, dict=True):
    """The formats that follow from the committed layout `source`, which must be masked."""

    source: UploadLayout

    def __post_init__(self) -> None:
        if self.checked_count > MAX_LENGTH:
            raise ValueError(
                f"the short segments and their counters have {self.checked_count} values, "
                f"and at most {MAX_LENGTH} can be masked"
            )

    @property
    def plan(self) -> MaskPlan:
        """`source.masking`."""
        if self.source.masking is None:
            raise ValueError("source is not a masked layout")
        return self.source.masking

    @property
    def parts(self) -> tuple[Part, ...]:
        """The parts of all segments, in their order."""
        return self.plan.parts

    @cached_property
    def masked_segments(self) -> list[Segment]:
        """The segments that are not public. Each has norm counters."""
        return [segment for segment in self.source.segments if not segment.is_public]

    @cached_property
    def refined_segments(self) -> frozenset[int]:
        """The indices of the segments that have residual parts."""
        return frozenset(part.segment_index for part in self.parts if part.is_residual)

    def list_rows(self, part: Part) -> Indices:
        """Return the ascending rows of `part`, which belongs to a table."""
        return self._rows[part.name]

    @cached_property
    def _rows(self) -> dict[str, Indices]:
        rows = {}
        for index, count, encoded in self.plan.frequent_rows:
            frequent = parse_indices(encoded, self.source.segments[index].row_count, count)
            for part in self.parts:
                if part.segment_index == index:
                    rows[part.name] = frequent if part.turn is None else list_turn_rows(part.turn, frequent)
        return rows

    def parse_payload(self, payload: Buffer) -> MaskedPayload:
        """Check the format of `payload` and its public segments, or raise `PayloadError`."""
        buffer, share_size = memoryview(payload), self.payload_format.byte_count
        if len(buffer) != self.payload_size:
            raise PayloadError("malformed", f"payload has {len(buffer)} bytes, expected {self.payload_size}")
        public_layout = self.source.public_layout
        public = parse_payload(public_layout, buffer[share_size:]) if public_layout else None
        if public and public.is_abstention:
            raise PayloadError("malformed", "the public part of a masked payload is an abstention")
        return MaskedPayload(self.payload_format.unpack_share(buffer[:share_size]), public)

    @cached_property
    def rotated_parts(self) -> list[tuple[Part, slice, int]]:
        """Each rotated part, its range of words, and their bits."""
        parts = [(part, part.bits) for part in self.parts if part.bits is not None]
        ranges = _list_ranges([count_integers(part) for part, _ in parts])
        return [(part, span, bits) for (part, bits), span in zip(parts, ranges, strict=True)]

    @property
    def checksum_count(self) -> int:
        """The number of leading elements that are checksums: one for each of `rotated_parts`, or none."""
        return len(self.rotated_parts) if self.plan.has_checksums else 0

    @cached_property
    def exact_parts(self) -> list[tuple[Part, slice]]:
        """Each exact part, and its range of elements."""
        parts = [part for part in self.parts if part.bits is None]
        ranges = _list_ranges([part.size for part in parts], self.checksum_count)
        return list(zip(parts, ranges, strict=True))

    @cached_property
    def counter_ranges(self) -> list[slice]:
        """The elements that count the norms of each of `masked_segments`."""
        counts = [len(list_counter_buckets(segment)) for segment in self.masked_segments]
        return _list_ranges(counts, self.checksum_count + sum(part.size for part, _ in self.exact_parts))

    @cached_property
    def group_bounds(self) -> list[int]:
        """The squared norm that each group has together with its slack."""
        return [*(compute_squared_bound(part) for part, _ in self.exact_parts), len(self.masked_segments)]

    @cached_property
    def group_starts(self) -> NDArray[np.intp]:
        """The first element of each group's values, and then of each group's slack."""
        value_starts = [*(span.start for _, span in self.exact_parts), self.counter_ranges[0].start]
        slack_starts = range(self.sum_format.element_count, self.checked_count, SLACK_COUNT)
        return np.array([*value_starts, *slack_starts], np.intp)

    @cached_property
    def checked_count(self) -> int:
        """The number of checksums, and of values and slack values in all groups."""
        return self.sum_format.element_count + SLACK_COUNT * len(self.group_bounds)

    @cached_property
    def sum_format(self) -> ShareFormat:
        """The format of a masked sum, and of a sum of masks."""
        runs = tuple((count_integers(part), bits) for part, _, bits in self.rotated_parts)
        return ShareFormat(runs, self.counter_ranges[-1].stop)

    @cached_property
    def payload_format(self) -> ShareFormat:
        """The format of one bank's masked values and proof."""
        runs = (*self.sum_format.runs, *self.opening_format.runs)
        return ShareFormat(runs, self.checked_count + 2 * len(self.group_bounds) + SKETCH_SIZE)

    @cached_property
    def opening_format(self) -> ShareFormat:
        """The format of one party's share of a check."""
        runs = ((SKETCH_SIZE * len(self.rotated_parts), MAX_WORD_BITS),) if self.rotated_parts else ()
        count = self.checked_count + len(self.group_bounds) + SKETCH_SIZE + len(self.counter_ranges)
        return ShareFormat(runs, count)

    @property
    def payload_size(self) -> int:
        """The exact size of a payload in bytes, without its envelope."""
        return self.source.payload_size


def _list_ranges(sizes: list[int], start: int = 0) -> list[slice]:
    return [slice(first, last) for first, last in pairwise(accumulate(sizes, initial=start))]
