"""The vector instructions that a kernel uses."""

from functools import cache
from typing import NamedTuple

MAX_BLOCK_SIZE, MAX_TILE_SIZE = 8, 32
BACKWARD_ROW_COUNT = 128  # The operands of this many rows stay in the second-level cache.
ALIGNMENT_PADDING = 16  # The 32-bit elements of a cache line.


class Target(NamedTuple):
    """A processor as LLVM names it, and the form of the operands of a matrix product."""

    processor: str
    features: str
    lane_count: int
    uses_bfloat16: bool = False
    estimates_roots: bool = False
    uses_int8: bool = False

    @property
    def pack_size(self) -> int:
        """The number of values in a 32-bit lane of an operand."""
        return 4 if self.uses_int8 else 2 if self.uses_bfloat16 else 1

    @property
    def tile_size(self) -> int:
        """The number of rows that are processed together: two vectors."""
        return 2 * self.lane_count

    @property
    def tile_lane_count(self) -> int:
        """The number of 32-bit lanes that hold one unit of a tile."""
        return self.tile_size // self.pack_size

    @property
    def block_size(self) -> int:
        """The number of units that are computed together. Their sums fill half of the registers."""
        return self.lane_count // 2

    def pad_tile(self, count: int) -> int:
        """Return `count`, rounded up to a multiple of `tile_size`."""
        return count + -count % self.tile_size


@cache
def detect_target(is_exact: bool) -> Target:
    """Return this machine's target. Unless `is_exact`, operands are rounded to bfloat16 where that is faster.

    AMD processors multiply bfloat16 at twice the rate of float32. Intel's gain nothing without AMX.
    """
    # Imported here because a server needs the model's shapes, and no kernel.
    from llvmlite import binding

    processor, features = binding.get_host_cpu_name(), binding.get_host_cpu_features()
    uses_bfloat16 = not is_exact and features.get("avx512bf16", False) and features.get("sse4a", False)
    has_avx512 = features.get("avx512f", False)
    return Target(
        processor, features.flatten(), 16 if has_avx512 else 8, uses_bfloat16, has_avx512 and not is_exact
    )


@cache
def detect_int8_target() -> Target | None:
    """Return the target whose operands are 8-bit integers, or None without AVX-512 VNNI."""
    target = detect_target(is_exact=False)
    is_supported = {"+avx512vnni", "+avx512bw"} <= set(target.features.split(","))
    return target._replace(uses_bfloat16=False, uses_int8=True) if is_supported else None
