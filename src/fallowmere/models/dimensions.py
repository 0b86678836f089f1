"""The sizes of the built-in network. States, views and exports store them with the parameters."""

from typing import Annotated

import msgspec

_Size = Annotated[int, msgspec.Meta(ge=1)]


class Dimensions(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """What the schema leaves open.

    Attributes:
        embedding_rows, embedding_width: The shape of the category table.
        knot_count: The piecewise-linear inputs for each numeric column, besides its value.
        hidden_widths: The output width of each dense layer.
        segment_rows: The rows of the head besides the shared one.
        direct_count: The numeric values that the head reads besides the last layer's output.
        compresses_tail: Whether large logits grow logarithmically, so that float32 scores do not tie at 1.
    """

    embedding_rows: _Size
    embedding_width: _Size
    knot_count: Annotated[int, msgspec.Meta(ge=0)]
    hidden_widths: Annotated[tuple[_Size, ...], msgspec.Meta(min_length=1)]
    segment_rows: _Size
    direct_count: Annotated[int, msgspec.Meta(ge=0)] = 0
    compresses_tail: bool = False
