"""The typed forms of the server's state, a view, a model and a bank's private state."""

from dataclasses import dataclass, field

import numpy as np

from fallowmere.bilevel.default.census import Census
from fallowmere.bilevel.default.curvature import CurvatureState, initialize_curvature
from fallowmere.bilevel.default.momentum import MomentumState
from fallowmere.bilevel.default.monitor import MonitorState, initialize_monitor
from fallowmere.bilevel.default.outliers import INITIAL_MEDIAN
from fallowmere.bilevel.default.prior import initialize_precisions
from fallowmere.bilevel.default.settings import Settings
from fallowmere.bilevel.default.stopping import StoppingState
from fallowmere.bilevel.default.weighting import WeightingState
from fallowmere.bilevel.problem import Arrays, Vector

# The segments of an upload, besides those of the matrices, the tables and the monitor.
WEIGHTING_DIRECTION = "weighting"
PRIOR_DIRECTION, VALIDATION = "prior_direction", "validation"
INITIAL_HEAD_PRECISION = 200.0
HISTORY = "history"  # The group of the state that has the history of each table.
NEW_ROWS = "new_rows"  # The group of a warm start's state that has `find_new_rows` of some tables.
CATCH_UP_ROUND = "catch_up_round"  # Set by a restart: NEW_ROWS has no effect before this step.
# Marks a warm start of the built-in model. Frozen runs of 8324d74 lack it, and take only catch-up steps.
TRAINS_WHILE_FROZEN = "trains_while_frozen"
WEIGHTING_PRIOR_SCALE = "weighting_prior_scale"  # Constant in a state. Those of 9d71605 lack it: 1.
ROW_OVERLAP = "row_overlap"  # Set by a warm start's first step. Cold starts and earlier releases lack it: 0.
RESTART_POINT = "restart_point"  # Until the first step of a warm start of the third revision.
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


def create_server_state(
    settings: Settings,
    block_sizes: Vector,
    point: Vector,
    weighting: Vector,
    prior: PrivatePrior,
    warm_rounds: int,
) -> ServerState:
    """Return the state before the first step."""
    layout = settings.get_layout(block_sizes)
    return ServerState(
        round=0,
        warm_rounds=warm_rounds,
        block_sizes=block_sizes,
        point=point,
        step_size=0.0,
        direction=np.zeros_like(point),
        average=point.copy(),
        precisions=initialize_precisions(layout),
        curvature=initialize_curvature(layout, settings.options.damping),
        weighting=WeightingState(weighting),
        private_prior=prior,
        initial_offset_means=prior.offset_means,
        momentum=MomentumState(np.zeros_like(point), np.zeros_like(point)),
        stopping=StoppingState(point),
        median_disagreement=INITIAL_MEDIAN,
        census=Census(),
        monitor=initialize_monitor(),
    )


@dataclass(frozen=True)
class View:
    """What a bank downloads besides the tables.

    `local_step` is the sum of its step sizes, and `local_radius` limits the distance that the steps cover.
    A bank with fewer examples than `full_weight_count` weights each as a bank with that many does.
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
    full_weight_count: float | None = None


@dataclass(frozen=True)
class PrivateState:
    """What a bank keeps from its last contribution. `inner` is `Objective.private`."""

    round: int = -1
    data_version: int = -1
    validation_loss: float = 0.0
    direction: Vector = field(default_factory=lambda: np.zeros(0, np.float32))
    inner: Arrays = field(default_factory=dict)
