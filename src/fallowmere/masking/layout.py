"""The public format of one round's masked uploads.

A segment of the `UploadLayout` becomes one part, and a table two. A long part is rotated and sent as words of
8 to 16 bits. A short one is sent as field elements, so that its norm can be checked exactly.

    words      the values of each rotated part | each part's padding
    elements   the values of each exact part, the norm counters | slack, two products for each group, noise

A sum has what precedes the bars. The rest serves only `checks`, in which each exact part is one *group*, and
the counters are the last.
"""

import math
from functools import cached_property
from itertools import accumulate, pairwise

import msgspec
import numpy as np
from numpy.typing import NDArray

from fallowmere.codec.layout import BLOCK_SIZE, UploadLayout, count_blocks
from fallowmere.codec.row_indices import Indices
from fallowmere.masking.counters import list_counter_buckets
from fallowmere.masking.field import MAX_LENGTH
from fallowmere.masking.rows import INDEX_TYPE, Turn
from fallowmere.masking.shares import MAX_WORD_BITS, MIN_WORD_BITS, ShareFormat

SKETCH_SIZE = 64
"""The number of projections that a check opens of each rotated part, and of all exact parts together."""
SLACK_COUNT = 8
"""The greedy decomposition of an integer below 4e13 has at most this many squares."""


class Part(msgspec.Struct, frozen=True, array_like=True):
    """One vector of a masked upload.

    Attributes:
        name: Identifies the part from round to round.
        segment_index: The segment of the `UploadLayout` that it belongs to.
        norm_limit: A bank scales a longer vector down to this norm.
        unit: The value of the integer 1.
        bits: The size of a word if the part is rotated, and otherwise None.
        turn: Its rows, if it is a table's rotating part.
    """

    name: str
    segment_index: int
    size: int
    norm_limit: float
    unit: float
    bits: int | None
    turn: Turn | None = None

    def __post_init__(self) -> None:
        has_valid_bits = self.bits is None or MIN_WORD_BITS <= self.bits <= MAX_WORD_BITS
        if self.size < 1 or not has_valid_bits or not 0 < self.unit <= self.norm_limit < math.inf:
            raise ValueError(f"invalid size, bits, unit or norm_limit in {self!r}")

    @property
    def integer_count(self) -> int:
        """The number of words or elements. A rotated part is padded to whole blocks."""
        return self.size if self.bits is None else BLOCK_SIZE * count_blocks(self.size)

    @property
    def squared_bound(self) -> int:
        """The squared norm of an honest bank's integers: a strict bound, or for a rotated part its mean."""
        limit = self.norm_limit / self.unit
        if self.bits is None:
            return math.ceil((limit + math.sqrt(self.size)) ** 2) + 1
        return math.ceil(limit**2 + self.integer_count / 4)


class MaskedLayout(msgspec.Struct, frozen=True, dict=True):
    """The parts of the uploads for `source`. While a segment is calibrating, there are only the counters.

    Attributes:
        frequent_rows: For each segment, the table rows that are sent in every round, as `INDEX_TYPE`.
    """

    source: UploadLayout
    parts: tuple[Part, ...]
    frequent_rows: tuple[bytes, ...] = ()

    def __post_init__(self) -> None:
        if self.checked_count > MAX_LENGTH:
            raise ValueError(
                f"the short segments and their counters have {self.checked_count} values, "
                f"and at most {MAX_LENGTH} can be masked"
            )

    @property
    def is_calibrating(self) -> bool:
        """Whether the round only measures norms."""
        return any(segment.is_calibrating for segment in self.source.segments)

    def list_rows(self, part: Part) -> Indices:
        """Return the ascending rows of `part`, which belongs to a table."""
        encoded = self.frequent_rows[part.segment_index]
        frequent_indices = np.frombuffer(encoded, INDEX_TYPE).astype(np.intp)
        return frequent_indices if part.turn is None else part.turn.list_indices(frequent_indices)

    @cached_property
    def rotated_parts(self) -> list[tuple[Part, slice, int]]:
        """Each rotated part, its range of words, and their bits."""
        parts = [(part, part.bits) for part in self.parts if part.bits is not None]
        ranges = _list_ranges([part.integer_count for part, _ in parts])
        return [(part, span, bits) for (part, bits), span in zip(parts, ranges, strict=True)]

    @cached_property
    def exact_parts(self) -> list[tuple[Part, slice]]:
        """Each exact part, and its range of elements."""
        parts = [part for part in self.parts if part.bits is None]
        return list(zip(parts, _list_ranges([part.size for part in parts]), strict=True))

    @cached_property
    def counter_ranges(self) -> list[slice]:
        """The elements that count each segment's norms."""
        counts = [len(list_counter_buckets(segment)) for segment in self.source.segments]
        return _list_ranges(counts, sum(part.size for part, _ in self.exact_parts))

    @cached_property
    def group_bounds(self) -> list[int]:
        """The squared norm that each group has together with its slack."""
        return [*(part.squared_bound for part, _ in self.exact_parts), len(self.source.segments)]

    @cached_property
    def group_starts(self) -> NDArray[np.intp]:
        """The first element of each group's values, and then of each group's slack."""
        value_starts = [*(span.start for _, span in self.exact_parts), self.counter_ranges[0].start]
        slack_starts = range(self.sum_format.element_count, self.checked_count, SLACK_COUNT)
        return np.array([*value_starts, *slack_starts], np.intp)

    @cached_property
    def checked_count(self) -> int:
        """The number of values and slack values in all groups."""
        return self.sum_format.element_count + SLACK_COUNT * len(self.group_bounds)

    @cached_property
    def sum_format(self) -> ShareFormat:
        """The format of a masked sum, and of a sum of masks."""
        runs = tuple((part.integer_count, bits) for part, _, bits in self.rotated_parts)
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
        return self.payload_format.byte_count


def _list_ranges(sizes: list[int], start: int = 0) -> list[slice]:
    return [slice(first, last) for first, last in pairwise(accumulate(sizes, initial=start))]
