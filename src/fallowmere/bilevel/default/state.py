"""The typed forms of the server's state, a view, a model and a bank's private state."""

from dataclasses import dataclass, field

import numpy as np

from fallowmere.bilevel.default.census import Census
from fallowmere.bilevel.default.curvature import CurvatureState
from fallowmere.bilevel.default.momentum import MomentumState
from fallowmere.bilevel.default.monitor import MonitorState
from fallowmere.bilevel.default.stopping import StoppingState
from fallowmere.bilevel.default.weighting import WeightingState
from fallowmere.bilevel.problem import Arrays, Vector

# The segments of an upload, besides those of the matrices, the tables and the monitor.
WEIGHTING_DIRECTION = "weighting"
PRIOR_DIRECTION, VALIDATION = "prior_direction", "validation"
INITIAL_HEAD_PRECISION = 200.0
HISTORY = "history"  # The group of the state that has the history of each table.
WEIGHTING_PRIOR_SCALE = "weighting_prior_scale"  # Constant in a state. Those of 9d71605 lack it: 1.
ROW_OVERLAP = "row_overlap"  # Set by a warm start's first step. Cold starts and earlier releases lack it: 0.
# Until a warm start's first step: the point of a cold start, and the number of banks of the export.
RESTART_POINT, PARENT_BANK_COUNT = "restart_point", "parent_bank_count"
REVISION = "revision"  # Constant in a run's states, views and models. Those up to e486f15 lack it: 1.


@dataclass(frozen=True)
class PrivatePrior:
    """The prior of a bank's private parameters; see `RoundContext`."""

    offset_means: Vector
    head_precision: float


@dataclass(frozen=True)
class ServerState:
    """Everything that the next round needs, besides the tables and their histories.

    Attributes:
        warm_rounds: The rounds of training that the initial parameters count as.
        block_sizes: The sizes of ENCODER and HEAD, which complete the model's `Structure`.
        point: The dense matrices of the three sequences; see `DenseLayout`.
        step_size: The last step as a multiple of the Newton step.
        direction: The whitened STORM estimate of the banks' mean direction.
        average: The moving average of `point`.
        precisions: The prior precision of each row of the matrices.
    """

    round: int
    warm_rounds: int
    block_sizes: Vector
    point: Vector
    step_size: float
    direction: Vector
    average: Vector
    precisions: Vector
    curvature: CurvatureState
    weighting: WeightingState
    private_prior: PrivatePrior
    initial_offset_means: Vector
    momentum: MomentumState
    stopping: StoppingState
    median_disagreement: float
    census: Census
    monitor: MonitorState


@dataclass(frozen=True)
class View:
    """What a bank downloads besides the tables.

    `local_step` is the sum of its step sizes, and `local_radius` limits the distance that the steps cover.
    """

    round: int
    block_sizes: Vector
    point: Vector
    direction: Vector
    whiteners: Vector
    norms: Vector
    weighting: Vector
    private_prior: PrivatePrior
    median_disagreement: float
    local_step: float
    local_radius: float


@dataclass(frozen=True)
class PrivateState:
    """What a bank keeps from its last contribution. `inner` is `Objective.private`."""

    round: int = -1
    data_version: int = -1
    validation_loss: float = 0.0
    direction: Vector = field(default_factory=lambda: np.zeros(0, np.float32))
    inner: Arrays = field(default_factory=dict)
