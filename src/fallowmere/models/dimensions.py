"""The sizes of the built-in network. States, views and exports store them with the parameters."""

from typing import Annotated

import msgspec

_Size = Annotated[int, msgspec.Meta(ge=1)]


class ColumnSelection(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The ascending indices of some of a schema's columns."""

    numeric: tuple[Annotated[int, msgspec.Meta(ge=0)], ...]
    categorical: tuple[Annotated[int, msgspec.Meta(ge=0)], ...]


class Dimensions(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """What the schema leaves open.

    Attributes:
        embedding_rows, embedding_width: The shape of the category table.
        knot_count: The piecewise-linear inputs for each numeric column, besides its value.
        hidden_widths: The output width of each dense layer.
        segment_rows: The rows of the head besides the shared one.
        direct_count: The numeric values that the head reads besides the last layer's output.
        compresses_tail: Whether large logits grow logarithmically, so that float32 scores do not tie at 1.
        columns: The columns that the network reads, if screening has chosen them. Otherwise it reads all.
        is_large: Whether this is a large consortium's network, whose tables have other limits and priors.
        member_count: The members of an ensemble, among which each layer is divided equally. Otherwise 1.
        has_column_units: Whether training starts from `fallowmere.models.fraud.initialization`, with the
            steps and the horizon that suit it. A large network of 915eace or earlier lacks it.
    """

    embedding_rows: _Size
    embedding_width: _Size
    knot_count: Annotated[int, msgspec.Meta(ge=0)]
    hidden_widths: Annotated[tuple[_Size, ...], msgspec.Meta(min_length=1)]
    segment_rows: _Size
    direct_count: Annotated[int, msgspec.Meta(ge=0)] = 0
    compresses_tail: bool = False
    columns: ColumnSelection | msgspec.UnsetType = msgspec.UNSET
    is_large: bool | msgspec.UnsetType = msgspec.UNSET
    member_count: _Size | msgspec.UnsetType = msgspec.UNSET
    has_column_units: bool | msgspec.UnsetType = msgspec.UNSET

    def __post_init__(self) -> None:
        if any(width % (self.member_count or 1) for width in self.hidden_widths):
            raise ValueError(f"hidden_widths must be multiples of member_count ({self.member_count})")
