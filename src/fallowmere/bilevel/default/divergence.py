"""Reverts a server step after which the loss on the held-out trusted rows has diverged.

`max_change` limits each matrix's step. If the steps of all layers are aligned, their effects multiply, and
the logits can grow tenfold. The likelihood then saturates, so no later gradient leads back.

    reference <- min(loss, REFERENCE_GROWTH * reference)
    diverged   = loss > max(MIN_DIVERGED_LOSS, MIN_LOSS_RATIO * reference)
"""

from dataclasses import dataclass, replace

import numpy as np

from fallowmere.bilevel.arrays import name_group
from fallowmere.bilevel.default import server
from fallowmere.bilevel.default.momentum import MIN_SCALE, MomentumState
from fallowmere.bilevel.default.packing import pack_state
from fallowmere.bilevel.default.state import ServerState
from fallowmere.bilevel.problem import Arrays

DIVERGENCE = "divergence"  # The group of a state with a `DivergenceState`. Runs of earlier releases lack it.
MIN_DIVERGED_LOSS = 1.2  # An untrained model's class-balanced loss is below this.
MIN_LOSS_RATIO = 5.0
REFERENCE_GROWTH = 1.2
MAX_REVERT_COUNT = 3  # Limits the effect of a bank that reports false losses.
SCALE_FACTOR = 0.25


@dataclass(frozen=True)
class DivergenceState:
    """The lowest recent loss, or 0 if there is none, and the number of steps that the run has reverted."""

    reference_loss: float = 0.0
    revert_count: int = 0


def create_divergence_arrays() -> Arrays:
    """Return the arrays that enable the detection. Only round 0 adds them, so stored merges replay."""
    return name_group(DIVERGENCE, pack_state(DivergenceState()))


def detect_divergence(
    state: DivergenceState, loss: float | None, round_index: int
) -> tuple[DivergenceState, bool]:
    """Return the state after a round with the held-out `loss`, and whether to revert the last step.

    A restart replaces the network and sets `round_index` to 0, which discards the reference.
    """
    reference = state.reference_loss if round_index else 0.0
    if loss is None or loss <= 0:
        return replace(state, reference_loss=reference), False
    reference = reference or loss
    is_diverged = loss > max(MIN_DIVERGED_LOSS, MIN_LOSS_RATIO * reference)
    should_revert = is_diverged and state.revert_count < MAX_REVERT_COUNT
    next_state = DivergenceState(min(loss, REFERENCE_GROWTH * reference), state.revert_count + should_revert)
    return next_state, should_revert


def revert_step(state: ServerState, current: server.Round) -> ServerState:
    """Remove the last step from the moving average, and continue there without momentum, at a lower scale."""
    layout = current.settings.get_layout(state.block_sizes)
    weight = np.float32(1 - server.get_average_decay(state.round - 1))
    average = state.average + weight * state.momentum.get_change(current.settings.options.momentum)
    average = current.bounds.project_point(layout, average)
    scale = max(SCALE_FACTOR * state.momentum.scale, MIN_SCALE)
    momentum = MomentumState(np.zeros_like(average), np.zeros_like(average), scale=scale)
    return replace(state, point=average, average=average, momentum=momentum, step_size=0.0)


# The round's directions were measured at the diverged point, so they move no dense matrix and no prior.
REVERT_TRANSFORMS = (revert_step, *server.FROZEN_TRANSFORMS)
