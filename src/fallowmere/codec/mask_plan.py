"""What a committed layout says about its masks. `fallowmere.masking` chooses and interprets it."""

import math

import msgspec

MIN_WORD_BITS, MAX_WORD_BITS = 8, 16


class Turn(msgspec.Struct, frozen=True, array_like=True):
    """The rows `range(start, stop, period)` of a table, without its frequent ones."""

    start: int
    stop: int
    period: int


class Part(msgspec.Struct, frozen=True, array_like=True):
    """One vector of a masked upload.

    Attributes:
        name: Identifies the part from round to round.
        segment_index: The segment of the `UploadLayout` that it belongs to.
        norm_limit: A bank scales a longer vector down to this norm.
        unit: The value of the integer 1.
        bits: The size of a word if the part is rotated, and otherwise None.
        turn: Its rows, if it is a table's rotating part.
        is_residual: Whether it holds the rounding error of the previous part.
    """

    name: str
    segment_index: int
    size: int
    norm_limit: float
    unit: float
    bits: int | None
    turn: Turn | None = None
    is_residual: bool = False

    def __post_init__(self) -> None:
        has_valid_bits = self.bits is None or MIN_WORD_BITS <= self.bits <= MAX_WORD_BITS
        if self.size < 1 or not has_valid_bits or not 0 < self.unit <= self.norm_limit < math.inf:
            raise ValueError(f"invalid size, bits, unit or norm_limit in {self!r}")


class MaskPlan(msgspec.Struct, frozen=True):
    """The masked form of the segments that are not public.

    Attributes:
        frequent_rows: For each table, the index of its segment, and the count and the `pack_indices` of the
            rows that are sent in every round.
        max_contributor_count: The most payloads for which the parts hold an exact sum.
        share_size, sum_size: The bytes of the masked part of a payload, and of a sum.
        has_checksums: Whether each rotated part has a checksum. It is absent, not false, in a plan without
            them, so that the plans of 8324d74 keep their digests.
    """

    parts: tuple[Part, ...]
    frequent_rows: tuple[tuple[int, int, bytes], ...]
    max_contributor_count: int
    share_size: int = 0
    sum_size: int = 0
    has_checksums: bool | msgspec.UnsetType = msgspec.UNSET
