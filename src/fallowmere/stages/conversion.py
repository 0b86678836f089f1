"""The round that converts a state of format version 1. Its uploads were computed for that format."""

from dataclasses import dataclass

import numpy as np

from fallowmere.bilevel.algorithm import Algorithm, Segments, VersionOneConversions
from fallowmere.bilevel.problem import Arrays
from fallowmere.codec.layout import Segment
from fallowmere.data.encoding.scaling import Scaling
from fallowmere.masking.masked_sum import UploadSum
from fallowmere.stages.encoding import start_encoding
from fallowmere.stages.interface import Bank, BankTask, RunState, StageResult, StageView
from fallowmere.stages.states import StageState, TrainingState
from fallowmere.stages.upload_layouts import UploadLimits


def convert_arrays(algorithm: Algorithm, arrays: Arrays) -> Arrays:
    """Return the state of `algorithm` that continues from the `arrays` of format version 1."""
    return algorithm.convert_state(arrays) if isinstance(algorithm, VersionOneConversions) else arrays


@dataclass(frozen=True)
class ConversionServer:
    """Implements `ServerStage`. Later uploads must fit `budget_bytes`, which that format did not store."""

    algorithm: Algorithm
    job: str
    budget_bytes: int

    def create_segments(self, state: RunState) -> tuple[Segment, ...]:
        """Return no segments: only format version 1 has published a round of this stage."""
        return ()

    def create_view(self, state: RunState) -> StageView:
        """Return an empty view."""
        return StageView()

    def merge_sum(self, state: RunState, total: UploadSum) -> StageResult:
        """Return the converted state."""
        next_stage: StageState = TrainingState()
        if state.scaling:
            scaling = Scaling.from_arrays(state.scaling).use_version_one_spellings().to_arrays()
        else:
            next_stage, scaling = start_encoding({}, self.job, self.budget_bytes, is_key_optional=True)
        return StageResult(
            next_stage,
            convert_arrays(self.algorithm, state.arrays),
            scaling,
            UploadLimits({}, {}, self.budget_bytes),
            is_applied=False,
            replaces_arrays=True,
        )


class ConversionBank:
    """Implements `BankStage`."""

    def compute_upload(self, bank: Bank, task: BankTask) -> tuple[Segments, Arrays]:
        """Return zeros, without reading any row."""
        return {part.name: np.zeros(part.size, np.float32) for part in task.layout.segments}, task.private
