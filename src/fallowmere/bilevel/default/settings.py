"""The constants of a run, which the server and the banks share."""

import math
from dataclasses import dataclass, replace

import msgspec

from fallowmere.bilevel.default.gradient_objective import BATCH_EXAMPLE_COUNT
from fallowmere.bilevel.default.options import FallowmereOptions
from fallowmere.bilevel.default.structure import DenseLayout, Structure
from fallowmere.bilevel.problem import AUXILIARY, ENCODER, HEAD, NOISE, Arrays, HeadMode, Vector


@dataclass(frozen=True)
class Settings:
    """The head mode, the number of local steps, the options and the model's structure.

    `horizon_share` is below 1 in a warm start that continues from a trained network. `extension` has
    the steps at which the current cycle of training began and ends, unless it is the run's first.
    """

    head: HeadMode
    local_steps: int
    options: FallowmereOptions
    structure: Structure
    horizon_share: float = 1.0
    extension: tuple[float, float] | None = None

    @property
    def max_example_count(self) -> int:
        """The most examples that a bank draws in a round."""
        has_likelihood = NOISE in self.structure.matrices
        return self.options.fraud_rows if has_likelihood else BATCH_EXAMPLE_COUNT * self.local_steps

    def select_tables(self, arrays: Arrays) -> Arrays:
        """Return the tables among `arrays` that are not empty."""
        return {name: arrays[name] for name in self.structure.tables if name in arrays and arrays[name].size}

    def scale_rows(self, share: float) -> "Settings":
        """Return the settings of a bank that has time for only this `share` of a round's rows."""
        counts = {
            name: math.ceil(share * getattr(self.options, name)) for name in ("fraud_rows", "legitimate_rows")
        }
        return replace(self, options=msgspec.structs.replace(self.options, **counts))

    def get_layout(self, block_sizes: Vector) -> DenseLayout:
        """Return the layout for ENCODER and HEAD of `block_sizes`. A global head has a shared AUXILIARY."""
        sizes = zip((ENCODER, HEAD), map(int, block_sizes), strict=True)
        blocks = {**{name: [(1, size)] if size else [] for name, size in sizes}, **self.structure.matrices}
        auxiliary = blocks.pop(AUXILIARY, blocks[HEAD])
        return DenseLayout(blocks | {AUXILIARY: auxiliary} if self.head == "global" else blocks)
