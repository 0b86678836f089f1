"""What a stage implements. No method modifies its arguments, reads a clock or keeps state between calls."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Protocol

import numpy as np

from fallowmere.bilevel.algorithm import Segments
from fallowmere.bilevel.problem import Arrays
from fallowmere.bilevel.segments import Changes, Dense, SparseRows
from fallowmere.codec.layout import Segment, UploadLayout
from fallowmere.data.bank import BankData
from fallowmere.data.encoding.scaling import Scaling
from fallowmere.data.indexing.index import BankIndex
from fallowmere.masking.masked_sum import UploadSum
from fallowmere.models.dimensions import Dimensions
from fallowmere.privacy.keys import CategoryKey
from fallowmere.stages.states import StageState
from fallowmere.stages.upload_layouts import UploadLimits

NUMERICAL_ERRORS = (ArithmeticError, np.linalg.LinAlgError)
"""What Python floats and LAPACK raise where NumPy would return NaN or infinity."""


@dataclass(frozen=True)
class RunState:
    """What all stages share after the committed round `round`. `scaling` is `Scaling.to_arrays`."""

    round: int
    arrays: Arrays
    scaling: Arrays
    limits: UploadLimits


@dataclass(frozen=True)
class StageView:
    """The exact arrays that banks download, and the precision of those that the settings do not decide."""

    arrays: Arrays = field(default_factory=dict)
    declarations: Mapping[str, Dense | SparseRows] = field(default_factory=dict)


@dataclass(frozen=True)
class StageResult:
    """What one sum changes.

    Attributes:
        next_stage: The stage of the next round, with its state.
        changes: Those of `RunState.arrays`, or all new arrays if `replaces_arrays`.
        scaling: Replaces the whole scaling, unless it is empty.
        limits: Replaces `RunState.limits`, even if the other values are rejected as not finite.
        is_applied: Whether the uploads were used, so that their banks adopt their new private states.
        dimensions: Those of the built-in model, if `changes` gives it new ones.
        resets_estimates: Whether earlier sums say nothing about the size of the next masked one.
    """

    next_stage: StageState
    changes: Changes = field(default_factory=dict)
    scaling: Arrays = field(default_factory=dict)
    limits: UploadLimits | None = None
    metrics: dict[str, float] = field(default_factory=dict)
    is_applied: bool = True
    replaces_arrays: bool = False
    dimensions: Dimensions | None = None
    resets_estimates: bool = False


class ServerStage(Protocol):
    """The coordinator's side of a stage. It is constructed from its typed state."""

    def create_segments(self, state: RunState) -> tuple[Segment, ...]:
        """Return the segments of the uploads that follow `state`."""

    def create_view(self, state: RunState) -> StageView:
        """Return what a bank downloads besides the scaling."""

    def merge_sum(self, state: RunState, total: UploadSum) -> StageResult:
        """Return the effect of `total`, the sum of the uploads. It must be reproducible bit for bit."""


@dataclass(frozen=True)
class Bank:
    """One bank's rows and key."""

    get_index: Callable[[], BankIndex]
    open_data: Callable[[Scaling], BankData]
    category_key: CategoryKey | None


@dataclass(frozen=True)
class BankTask:
    """One assignment: the decoded view, and the private arrays of the bank's last applied upload.

    Attributes:
        work_share: The share of its usual work that a slow bank should do.
        has_lost_state: Whether the bank has contributed before, although `private` is empty.
    """

    layout: UploadLayout
    arrays: Arrays
    scaling: Arrays
    private: Arrays
    rng: np.random.Generator
    work_share: float = 1.0
    has_lost_state: bool = False


class BankStage(Protocol):
    """A bank's side of a stage. It is constructed from the typed state in the view's header."""

    def compute_upload(self, bank: Bank, task: BankTask) -> tuple[Segments, Arrays]:
        """Return the values of `task.layout`, and the private arrays to adopt if they are applied."""
