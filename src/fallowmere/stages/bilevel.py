"""The rounds in which an `Algorithm` trains the model."""

import math
from collections.abc import Mapping
from dataclasses import dataclass

from fallowmere.bilevel.algorithm import (
    IS_MASKED,
    LOST_STATE,
    WORK_SHARE,
    Algorithm,
    DownloadDeclarations,
    Segments,
)
from fallowmere.bilevel.arrays import create_scalar
from fallowmere.bilevel.problem import Arrays
from fallowmere.bilevel.segments import Dense, SparseRows
from fallowmere.codec.layout import Segment
from fallowmere.data.encoding.scaling import Scaling
from fallowmere.events import log_event
from fallowmere.masking.masked_sum import UploadSum
from fallowmere.models.model import Model
from fallowmere.privacy.base_tables import decrypt_model
from fallowmere.privacy.frozen_tables import remove_table_updates
from fallowmere.stages import presence
from fallowmere.stages.interface import NUMERICAL_ERRORS, Bank, BankTask, RunState, StageResult, StageView
from fallowmere.stages.row_sketch import add_row_sketch
from fallowmere.stages.states import TrainingState
from fallowmere.stages.upload_layouts import UploadBits, assess_sum, create_segments
from fallowmere.stages.warnings import warn_once


@dataclass(frozen=True)
class BilevelServer:
    """Implements `ServerStage`."""

    algorithm: Algorithm
    bits: UploadBits

    def create_segments(self, state: RunState, counts_presence: bool = False) -> tuple[Segment, ...]:
        """Return the segments that the algorithm declares, under the limits that earlier rounds measured."""
        declarations = {
            **self.algorithm.get_upload_sizes(state.arrays),
            **(presence.SEGMENTS if counts_presence else {}),
        }
        return create_segments(declarations, state.limits, self.bits)

    def create_view(self, state: RunState) -> StageView:
        """Return the algorithm's view."""
        return StageView(
            self.algorithm.get_view(state.arrays), list_download_segments(self.algorithm, state.arrays)
        )

    def merge_sum(self, state: RunState, total: UploadSum) -> StageResult:
        """Take the algorithm's step, unless the banks' norms make `total` unusable."""
        declarations = {**self.algorithm.get_upload_sizes(state.arrays), **presence.SEGMENTS}
        limits, is_usable, clipped_count = assess_sum(declarations, state.limits, total)
        metrics = {"clipped_count": float(clipped_count)}
        skipped = StageResult(TrainingState(), limits=limits, metrics=metrics, is_applied=False)
        if not is_usable or not total.payload_count:
            return skipped
        try:
            sums = total.decode()
            changes, values = self.algorithm.update_server(state.arrays, sums, total.payload_count)
        except NUMERICAL_ERRORS as error:
            log_event("merge_not_finite", base_round=state.round, cause=repr(error))
            return skipped
        metrics = metrics | {name: float(value) for name, value in values.items() if math.isfinite(value)}
        changes = {**changes, **presence.update_counts(state.arrays, sums, total)}
        return StageResult(TrainingState(), changes, limits=limits, metrics=metrics)


def list_download_segments(algorithm: Algorithm, arrays: Arrays) -> Mapping[str, Dense | SparseRows]:
    """Return what `algorithm` declares about the views and the models of its state `arrays`."""
    return algorithm.get_download_segments(arrays) if isinstance(algorithm, DownloadDeclarations) else {}


@dataclass(frozen=True)
class BilevelBank:
    """Implements `BankStage`."""

    model: Model
    algorithm: Algorithm

    def compute_upload(self, bank: Bank, task: BankTask) -> tuple[Segments, Arrays]:
        """Take the algorithm's local steps."""
        encrypted_scaling = Scaling.from_arrays(task.scaling)
        arrays, scaling = decrypt_model(task.arrays, encrypted_scaling, bank.category_key)
        _report_earlier_key(bank, encrypted_scaling)
        problem = self.model.create_problem(bank.open_data(scaling))
        if task.work_share < 1:
            arrays = arrays | {WORK_SHARE: create_scalar(task.work_share)}
        if task.layout.is_masked:
            arrays = arrays | {IS_MASKED: create_scalar(1)}
        if task.has_lost_state:
            arrays = arrays | {LOST_STATE: create_scalar(1)}
        upload, private = self.algorithm.update_client(arrays, task.private, problem, task.rng)
        if scaling.vocabulary is None:
            warn_once(
                "this run has no vocabulary, because its model began with release 0.1.0. Its category tables "
                "are not trained further: their updates would reveal labels. A cold start trains them."
            )
            upload = remove_table_updates(upload)
        return presence.report_presence(task, *add_row_sketch(bank, task, upload, private))


def _report_earlier_key(bank: Bank, scaling: Scaling) -> None:
    fingerprint = scaling.vocabulary.key_fingerprint if scaling.vocabulary is not None else None
    if bank.category_key and fingerprint not in (None, bank.category_key.fingerprint):
        warn_once(
            f"the run uses this bank's earlier category key, {fingerprint:08x}, and not its current one, "
            f"{bank.category_key.fingerprint:08x}. A bank that has left may hold the earlier key."
        )
