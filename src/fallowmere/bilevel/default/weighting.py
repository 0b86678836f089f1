"""The server's step on the source weights, which follow the hypergradient alone.

    scale  <- running mean of |direction|^2
    logits <- logits - step * (direction / sqrt(scale) + shrinkage * logits / sqrt(banks))

The only evidence is the banks' few trusted frauds, so the root of their number bounds the logits' norm.
"""

import math
from dataclasses import dataclass

import numpy as np

from fallowmere.bilevel.problem import Vector

SCALE_DECAY = 0.7
SHRINKAGE = 2.0


@dataclass(frozen=True)
class WeightingState:
    """The weights' parameters, and the mean squared norm of their direction."""

    logits: Vector
    scale: float = 0.0


def update_weighting(state: WeightingState, direction: Vector, step: float, penalty: float) -> WeightingState:
    """Return the state after one normalized step. `penalty` is 1 / sqrt(banks) for the default prior."""
    squared_norm = float(direction @ direction)
    scale = SCALE_DECAY * (state.scale or squared_norm) + (1 - SCALE_DECAY) * squared_norm
    logits = state.logits - np.float32(step / math.sqrt(scale + 1e-30)) * direction
    return WeightingState(np.divide(logits, 1 + step * SHRINKAGE * penalty, dtype=np.float32), scale)
