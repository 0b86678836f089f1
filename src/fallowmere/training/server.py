"""Turns the sum of a round's uploads into the changes of the state and of the view."""

import dataclasses
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress
from functools import partial
from typing import cast

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from fallowmere.bilevel.algorithm import Algorithm
from fallowmere.bilevel.default.algorithm import Fallowmere
from fallowmere.bilevel.default.divergence import create_divergence_arrays
from fallowmere.bilevel.problem import ENCODER, Arrays
from fallowmere.codec.layout import UploadLayout
from fallowmere.codec.quantizer import derive_seed
from fallowmere.data.schema import Schema
from fallowmere.events import log_event
from fallowmere.hashing import Buffer
from fallowmere.masking.masked_sum import MaskedSum, UploadSum, create_empty_sum
from fallowmere.models.dimensions import ColumnSelection, Dimensions
from fallowmere.models.fraud import ModelSize, create_fraud_model
from fallowmere.protocol.settings import (
    ABANDONED_COUNT_METRIC,
    DEFAULT_COHORT_SIZE,
    FULL_BUDGET_BYTES,
)
from fallowmere.recurrences import Recurrences
from fallowmere.stages.bilevel import BilevelServer
from fallowmere.stages.candidates import list_table_widths
from fallowmere.stages.conversion import ConversionServer, convert_arrays
from fallowmere.stages.encoding import EncodingServer, complete_scaling, start_encoding
from fallowmere.stages.evaluation import EvaluationServer, add_absent_banks
from fallowmere.stages.extension import ExtendingServer
from fallowmere.stages.interface import NUMERICAL_ERRORS, RunState, ServerStage, StageResult
from fallowmere.stages.masked_histograms import subtract_histogram_bytes
from fallowmere.stages.masked_rounds import MaskingState, RetryState, mask_layout, merge_masked_sum
from fallowmere.stages.revision import create_revision_arrays
from fallowmere.stages.schedule import EvaluatedTrainingServer, find_delivered_model
from fallowmere.stages.screening import MIN_SCREENED_ROUND_COUNT, ScreeningServer
from fallowmere.stages.states import (
    SCREENING_STAGE,
    TREE_STAGE,
    AbsentBanks,
    ConversionState,
    EncodingState,
    EvaluationState,
    ScreeningState,
    StageState,
    TrainingState,
    TreeState,
)
from fallowmere.stages.tree_schedule import TreeBudget, TreePlanningServer
from fallowmere.stages.trees import TreeServer
from fallowmere.stages.upload_layouts import UploadBits
from fallowmere.training.blobs import ModelHeader, pack_model
from fallowmere.training.job import Learner, check_block_sizes, create_learner, create_rng
from fallowmere.training.job_digests import JobDigests
from fallowmere.training.model_probe import ModelProbe
from fallowmere.training.round_metrics import describe_next_round, report_repeated_sum
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.stage_deltas import create_snapshot, create_stage_delta, list_candidate_rows
from fallowmere.training.state import RoundResult, ServerState
from fallowmere.training.state_deltas import (
    StateDelta,
    StateHeader,
    decode_delta,
    encode_delta,
    omit_derived_arrays,
)
from fallowmere.training.views import View, ViewHeader
from fallowmere.training.warm_start import (
    create_baseline_arrays,
    create_parent_arrays,
    keeps_plain_table,
    load_warm_start,
    read_parent,
    read_warm_start_dimensions,
)

_Metrics = dict[str, float]


class ServerTrainer:
    """The coordinator's side of training. No method changes a `ServerState` that it is given.

    Attributes:
        conversion_budget_bytes: The budget that uploads must fit after a state of format version 1, which
            has none, is converted.
        key_fingerprint: That of the category key in the run's committed spec.
        round_count: The run's `rounds.count`. Its last rounds are an evaluation.
        cohort_size: The resolved `rounds.cohort_size`, for which masked layouts are planned.
    """

    def __init__(
        self,
        settings: TrainingSettings,
        schema: Schema,
        learner: Learner | None = None,
        *,
        round_count: int | None = None,
        masked_stages: Collection[str] = (),
        cohort_size: int = DEFAULT_COHORT_SIZE,
    ) -> None:
        """Train `learner`, or by default the model and the algorithm that `settings` names.

        Round 0 commits the tags `masked_stages`, and later rounds follow the state.
        """
        self.cohort_size = cohort_size
        self._masked_stages = tuple(sorted(masked_stages))
        self.conversion_budget_bytes = FULL_BUDGET_BYTES
        self.round_count = round_count
        self.key_fingerprint: int | None = None
        self._settings = settings
        self._schema = schema
        self._job = JobDigests(settings, schema)
        self._learner = learner or create_learner(settings, schema)
        self._probe = ModelProbe(settings.model, self._learner.model, schema)

    def check_job(self, job: str) -> None:
        """Raise `InputError` unless the digest `job` describes this trainer's settings and schema."""
        self._job.check_digest("stored run", job)

    def create_initial_round(
        self,
        budget_bytes: int = FULL_BUDGET_BYTES,
        parent: Buffer | None = None,
        baseline: Buffer | None = None,
    ) -> RoundResult:
        """Return round 0. The uploads of round 1 fit a bank's `budget_bytes`.

        `parent` is a model blob that replaces `warm_start`. The run's last round compares the delivered model
        with the model blob `baseline`.
        """
        export, learner = read_parent(self._settings, parent), self._learner
        if export is not None:
            learner = learner.resize(read_warm_start_dimensions(export, self._settings))
        with learner.limit_threads():
            parameters = initial = learner.model.initialize(create_rng(self._settings.seed, "initialize"))
            scaling: Arrays = {}
            if export is not None:
                parameters, scaling = load_warm_start(export, parameters, self._schema)
            if self._settings.algorithm == "default":
                parameters = parameters | self._probe.find_encoder_bounds(initial, parameters[ENCODER])
            stage: StageState = TrainingState()
            if not keeps_plain_table(parameters, scaling):
                census_bytes = budget_bytes
                if EncodingState.__struct_config__.tag in self._masked_stages and not scaling:
                    census_bytes = subtract_histogram_bytes(budget_bytes, self._schema)
                stage, scaling = start_encoding(scaling, self._job.current, census_bytes)
                is_long = (self.round_count or MIN_SCREENED_ROUND_COUNT) >= MIN_SCREENED_ROUND_COUNT
                if SCREENING_STAGE in self._masked_stages and export is None and is_long:
                    stage = replace(stage, precedes_screening=True)
            state, masking = (
                ServerState(),
                MaskingState(self._masked_stages, self.cohort_size, retries=RetryState()),
            )
            header = replace(
                self._create_next_header(state, stage),
                dimensions=learner.dimensions,
                budget_bytes=budget_bytes,
                masking=masking if self._masked_stages else UNSET,
            )
            arrays = learner.algorithm.initialize(parameters)
            if isinstance(learner.algorithm, Fallowmere):
                arrays |= create_revision_arrays() | create_divergence_arrays()
            if export is not None and isinstance(learner.algorithm, Fallowmere):
                arrays |= create_parent_arrays(export, learner.algorithm, arrays)
            if baseline is not None:
                arrays |= create_baseline_arrays(baseline, self._settings, self._schema)
            return self._create_result(state, create_snapshot(header, arrays, scaling), stage, {}, {})

    def load_state(
        self,
        chain: Iterable[Buffer],
        view_blob: Buffer | None = None,
        parts: Mapping[str, Buffer] | None = None,
    ) -> ServerState:
        """Return the state after a snapshot and the later deltas. `export_model` needs no view."""
        state = ServerState()
        state.apply_chain(chain, view_blob, parts or {})
        self._job.check_digest("committed state", state.header.job)
        if self._learner.dimensions is None:
            arrays = self._convert_arrays(state.header, state.get_arrays())
            check_block_sizes(self._settings, self._learner.model, self._learner.algorithm.get_model(arrays))
            self._probe.check_scores(state.header.probe_scores)
        return state

    def prepare_merge(self, state: ServerState) -> None:
        """Do the part of the next `merge_round` that needs no sum, while the banks compute."""
        with state.lock, self._learner.limit_threads(), np.errstate(all="ignore"):
            state.publisher.prepare_row_parts()
            algorithm = self._get_algorithm(state.header)
            if isinstance(state.stage, TrainingState) and isinstance(algorithm, Fallowmere):
                # The merge meets the same error, and handles it.
                with suppress(*NUMERICAL_ERRORS):
                    algorithm.prepare_server(state.get_arrays())

    def merge_round(
        self,
        state: ServerState,
        total: UploadSum,
        contributor_count: int,
        stored_header: StateHeader | None = None,
        absent_banks: AbsentBanks | None = None,
    ) -> RoundResult:
        """Return the round after `state`, given the sum of `contributor_count` uploads.

        A masked `total` is the result of `remove_masks`. If the sum is unusable or leads to a non-finite
        state, only the round number and the layout advance. The result is reproducible bit for bit: BLAS is
        limited to one thread. To recompute a committed round, pass its `stored_header`, which has the format
        and the settings of its leader. `absent_banks` counts only if an evaluation follows this round.
        """
        with state.lock, self._learner.limit_threads(), np.errstate(all="ignore"):
            self._job.check_digest("committed state", state.header.job)
            if total.layout != state.header.layout or total.payload_count != contributor_count:
                raise ValueError(
                    f"total is not a sum of {contributor_count} uploads for round {state.round + 1}"
                )
            header = self._create_next_header(state, state.stage, self.round_count)
            if stored_header:
                stage = UNSET if stored_header.stage is UNSET else header.stage
                header = replace(header, stage=stage, round_count=stored_header.round_count)
            if state.header.needs_conversion:
                budget_bytes = stored_header.budget_bytes if stored_header else self.conversion_budget_bytes
                header = replace(header, budget_bytes=budget_bytes)
            run_state = RunState(state.round, state.get_arrays(), state.scaling, state.header.limits)
            if header.masking:
                leader = stored_header.masking if stored_header and stored_header.masking else self
                is_legacy = isinstance(leader, MaskingState) and not leader.retries
                retries = UNSET if is_legacy else header.masking.retries or RetryState()
                masking = replace(header.masking, cohort_size=leader.cohort_size, retries=retries)
                header = replace(header, masking=masking)
            stage_server = self._create_stage(state.stage, header)
            if isinstance(total, MaskedSum) and header.masking:
                masking, result = merge_masked_sum(
                    stage_server, state.stage, run_state, header.masking, total, self._schema
                )
                header = replace(header, masking=masking)
            else:
                result = stage_server.merge_sum(run_state, total)
            if stored_header and isinstance(stored_header.stage, EvaluationState):
                absent_banks = stored_header.stage.absent_banks or None
            if absent_banks and isinstance(next_stage := result.next_stage, EvaluationState):
                result = dataclasses.replace(result, next_stage=add_absent_banks(next_stage, absent_banks))
            try:
                delta = create_stage_delta(header, run_state, result)
            except FloatingPointError as error:
                log_event("merge_not_finite", base_round=state.round, cause=repr(error))
                result = StageResult(state.stage, limits=result.limits, is_applied=False)
                delta = create_stage_delta(header, run_state, result)
            metrics = {"skipped": float(not result.is_applied)} | result.metrics
            if total.layout.is_masked:
                metrics |= report_repeated_sum(state.stage, result.next_stage, result.is_applied)
            if header.masking and header.masking.abandoned_count:
                metrics[ABANDONED_COUNT_METRIC] = float(header.masking.abandoned_count)
            recurrences = stored_header.recurrences if stored_header else self._list_recurrences(state)
            return self._create_result(state, delta, result.next_stage, metrics, recurrences or {})

    def skip_round(
        self,
        state: ServerState,
        stored_header: StateHeader | None = None,
        absent_banks: AbsentBanks | None = None,
    ) -> RoundResult:
        """Return the round after `state` if it has no readable sum. Nothing is applied, or counted."""
        return self.merge_round(state, create_empty_sum(state.header.layout), 0, stored_header, absent_banks)

    def export_model(self, state: ServerState, result: RoundResult | None = None) -> Buffer:
        """Return the blob for `blobs.read_model_blob` of `state`, or of a `result` merged from it."""
        with state.lock:
            if result is None:
                return self._pack_model(state.header, state.get_arrays(), state.scaling)
            delta = decode_delta(result.state)
            with state.preview_arrays(delta) as arrays:
                return self._pack_model(delta.header, arrays, delta.scaling or state.scaling)

    def _get_algorithm(self, header: StateHeader) -> Algorithm:
        return self._learner.resize(header.dimensions).algorithm

    def _list_recurrences(self, state: ServerState) -> Recurrences:
        algorithm = self._get_algorithm(state.header)
        if isinstance(state.stage, TrainingState) and isinstance(algorithm, Fallowmere):
            return algorithm.list_recurrences(state.get_arrays())
        return {}

    def _convert_arrays(self, header: StateHeader, arrays: Arrays) -> Arrays:
        return convert_arrays(self._get_algorithm(header), arrays) if header.needs_conversion else arrays

    def _create_stage(self, stage: StageState, header: StateHeader) -> ServerStage:
        learner = self._learner.resize(header.dimensions)
        model, algorithm = learner.model, learner.algorithm
        match stage:
            case ConversionState():
                return ConversionServer(algorithm, self._job.current, header.budget_bytes)
            case EncodingState():
                return EncodingServer(stage, self._schema, self.key_fingerprint, _is_masked(header, stage))
            case ScreeningState():
                return ScreeningServer(stage, self._schema, partial(self._initialize_network, header))
            case TrainingState():
                bits = UploadBits(self._settings.upload_bits, self._settings.small_upload_bits)
                training = BilevelServer(algorithm, bits)
                # The baselines train on the held-out rows. A header without a stage predates the evaluation.
                if not isinstance(algorithm, Fallowmere) or header.stage is UNSET:
                    return training
                server = EvaluatedTrainingServer(training, stage, model, algorithm, _get_final_round(header))
                budget = self._create_budget(header)
                return ExtendingServer(server, stage, algorithm, budget) if budget else server
            case EvaluationState():
                assert isinstance(algorithm, Fallowmere)
                evaluation = EvaluationServer(stage, model, algorithm)
                if not (budget := self._create_budget(header)):
                    return evaluation
                return ExtendingServer(TreePlanningServer(evaluation, budget), stage, algorithm, budget)
            case TreeState():
                assert isinstance(algorithm, Fallowmere)
                columns = header.dimensions and header.dimensions.columns
                return TreeServer(stage, algorithm, self._schema, self._settings.seed, columns or None)

    def _create_budget(self, header: StateHeader) -> TreeBudget | None:
        """Return the bytes for a further cycle and for trees, or None if the run has neither."""
        if not (masking := header.masking) or TREE_STAGE not in masking.stages or header.round_count:
            return None
        column_count = len(self._schema.numeric) + 2 * len(self._schema.categorical)
        return TreeBudget(
            header.budget_bytes,
            self._settings.budget_hours,
            masking.spent_bytes,
            masking.cohort_size,
            column_count,
        )

    def _initialize_network(self, header: StateHeader, columns: ColumnSelection) -> tuple[Dimensions, Arrays]:
        is_large = bool(header.dimensions and header.dimensions.is_large)
        model = create_fraud_model(cast(ModelSize, self._settings.model), self._schema, columns, is_large)
        dimensions = model.network.dimensions
        if not (header.dimensions and header.dimensions.has_column_units):
            dimensions = replace(dimensions, has_column_units=UNSET)
        learner = self._learner.resize(dimensions)
        parameters = learner.model.initialize(create_rng(self._settings.seed, "initialize"))
        return dimensions, learner.algorithm.initialize(parameters)

    def _pack_model(self, header: StateHeader, arrays: Arrays, scaling: Arrays) -> Buffer:
        version_one_state = arrays if header.needs_conversion else None
        algorithm, arrays = self._get_algorithm(header), self._convert_arrays(header, arrays)
        state = RunState(header.round, arrays, scaling, header.limits)
        stage = header.stage.evaluation if isinstance(header.stage, TreeState) else header.stage
        delivered = stage and find_delivered_model(stage, _get_final_round(header), state)
        return pack_model(
            ModelHeader(self._settings, self._schema, header.round, header.dimensions, header.probe_scores),
            delivered or algorithm.get_model(arrays),
            complete_scaling(self._schema, scaling),
            # Version 1 gave the banks exact tables, so its rounds are exported exactly.
            {} if header.needs_conversion else list_table_widths(algorithm, arrays),
            version_one_state,
        )

    def _create_next_header(
        self, state: ServerState, stage: StageState, round_count: int | None = None
    ) -> StateHeader:
        return replace(
            state.header,
            job=self._job.current,
            round=state.round + 1,
            is_snapshot=False,
            needs_conversion=False,
            zero_sizes={},
            recurrences=UNSET,
            probe_scores=self._probe.complete_scores(state.header.probe_scores),
            stage=stage,
            round_count=round_count or UNSET,
        )

    def _create_result(
        self,
        state: ServerState,
        delta: StateDelta,
        stage: StageState,
        metrics: _Metrics,
        recurrences: Recurrences,
    ) -> RoundResult:
        """Complete `delta` with the layout and the view of the next round, which belongs to `stage`."""
        header, scaling = delta.header, delta.scaling or state.scaling
        server_stage = self._create_stage(stage, header)
        with state.preview_arrays(delta) as arrays:
            run_state = RunState(header.round, arrays, scaling, header.limits)
            segments, view = server_stage.create_segments(run_state), server_stage.create_view(run_state)
            layout = UploadLayout(segments, derive_seed(self._settings.seed, "rotation", header.round))
            if header.masking and _is_masked(header, stage):
                layout = mask_layout(layout, header.masking, run_state, self._schema, stage)
            view_header = ViewHeader(
                header.job,
                header.round,
                layout,
                header.dimensions,
                needs_conversion=False,
                probe_scores=header.probe_scores,
                stage=header.stage,
            )
            publication = state.publisher.create_publication(
                View(view_header, view.arrays, scaling),
                view.declarations,
                self._settings.download_bits,
                state.header.view_digests,
                list_candidate_rows(state, delta),
            )
            metrics = metrics | describe_next_round(stage, arrays)
        header = replace(header, layout=layout, view_digests=publication.array_digests)
        delta = dataclasses.replace(delta, header=header, backlogs=publication.backlogs)
        return RoundResult(
            encode_delta(omit_derived_arrays(delta, state.get_arrays(), recurrences)),
            header.is_snapshot,
            publication.blob,
            publication.parts,
            publication.new_parts,
            layout,
            metrics,
        )


def _get_final_round(header: StateHeader) -> int | None:
    """Return the round with which `rounds.count` ends the run, unless further rounds are abandoned."""
    if not header.round_count:
        return None
    return header.round_count + (header.masking.abandoned_count if header.masking else 0)


def _is_masked(header: StateHeader, stage: StageState) -> bool:
    return header.masking is not UNSET and stage.__struct_config__.tag in header.masking.stages
