"""Nesterov momentum, and a step scale that follows how well the last step was predicted.

    ratio     = (gradient . last change) / the same product before that change
    scale    <- scale * exp(GAIN * (ratio - TARGET_RATIO))
    velocity <- decay * velocity + step;    point <- point - (decay * velocity + step)

The ratio is 1 for a vanishing step, 0 at the minimum along it, and -1 at the limit of stability.
"""

import math
from dataclasses import dataclass, replace

import numpy as np

from fallowmere.bilevel.problem import Vector

INITIAL_SCALE, MIN_SCALE = 0.25, 0.02
GAIN, TARGET_RATIO = 0.5, -0.2
MIN_ERROR, MAX_ERROR = -1.0, 0.4


@dataclass(frozen=True)
class MomentumState:
    """The last velocity and step, the gradient's product with the step before it was taken, and the scale."""

    velocity: Vector
    step: Vector
    slope: float = 0.0
    scale: float = INITIAL_SCALE

    def get_change(self, decay: float) -> Vector:
        """Return what the last update subtracts from the point."""
        return np.float32(decay) * self.velocity + self.step


def adapt_scale(state: MomentumState, gradient: Vector, decay: float) -> MomentumState:
    """Return `state` with the scale that the `gradient` after its change calls for."""
    if state.slope <= 0:
        return state
    error = float(gradient @ state.get_change(decay)) / ((1 + decay) * state.slope) - TARGET_RATIO
    scale = state.scale * math.exp(GAIN * min(max(error, MIN_ERROR), MAX_ERROR))
    return replace(state, scale=min(max(scale, MIN_SCALE), 1))


def add_step(state: MomentumState, step: Vector, gradient: Vector, decay: float) -> MomentumState:
    """Return the state after `step`, which is not yet multiplied by the scale."""
    step = np.float32(state.scale) * step
    return MomentumState(np.float32(decay) * state.velocity + step, step, float(gradient @ step), state.scale)
