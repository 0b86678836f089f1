"""How an algorithm declares the arrays that travel between banks and servers (docs/codec.md).

`bits` is the precision of a value:

    1 to 8   Unbiased quantization, whose error is spread evenly over each block of 1,024 values.
    16       bfloat16, which keeps zeros, signs and the relative precision of small values.
    32       float32.

`norm_limit` applies to uploads, which a bank scales down to it. If it is None, it follows the 90th
percentile of the banks' norms.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import TypeAlias

from fallowmere.bilevel.problem import Arrays, Vector
from fallowmere.row_values import RowValues, round_to_bfloat16

__all__ = ["Changes", "Dense", "RowValues", "SparseRows", "apply_changes", "round_to_bfloat16"]

Changes: TypeAlias = Mapping[str, Vector | RowValues]
"""New values of a state: a vector replaces an array, and `RowValues` replaces those rows of it."""


@dataclass(frozen=True)
class Dense:
    """A vector that is sent whole. If `bits` is None, the training settings choose it."""

    size: int
    bits: int | None = None
    norm_limit: float | None = None


@dataclass(frozen=True)
class SparseRows:
    """A table of which a round sends at most `capacity` rows.

    An upload and a sum are `RowValues`. An upload with more rows is sampled by row norm, without bias. A view
    sends the rows that differ most from what the banks hold, always in 16 bits.
    """

    row_count: int
    width: int
    capacity: int
    bits: int = 16
    norm_limit: float | None = None

    @property
    def size(self) -> int:
        """The number of values in the table."""
        return self.row_count * self.width


def apply_changes(state: Arrays, changes: Changes) -> Arrays:
    """Return `state` with `changes`. It copies each changed table, so it is not for a round's path."""
    return state | {
        name: change.write_to(state[name].copy()) if isinstance(change, RowValues) else change
        for name, change in changes.items()
    }
