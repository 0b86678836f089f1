"""The default algorithm behind the `Algorithm` protocol."""

import math
from dataclasses import replace
from typing import cast

import numpy as np

from fallowmere.bilevel.algorithm import CONVERGED, IS_MASKED, LOST_STATE, WORK_SHARE, Segments
from fallowmere.bilevel.arrays import create_scalar, get_group, get_scalar, name_group, select_blocks
from fallowmere.bilevel.default import (
    census,
    divergence,
    extension,
    monitor,
    outliers,
    restart,
    row_sketch,
    server,
    stopping,
    tables,
)
from fallowmere.bilevel.default.bounds import ENCODER_BOUNDS, EncoderBounds
from fallowmere.bilevel.default.client import create_round_context, run_local_steps
from fallowmere.bilevel.default.curvature import (
    DIRECTION,
    declare_segments,
)
from fallowmere.bilevel.default.gradient_objective import GradientSource
from fallowmere.bilevel.default.objective import (
    CURRENT_REVISION,
    FIRST_REVISION,
    FOURTH_REVISION,
    THIRD_REVISION,
    BatchPreparation,
    ObjectiveSource,
    RoundContext,
)
from fallowmere.bilevel.default.options import FallowmereOptions
from fallowmere.bilevel.default.packing import pack_state, unpack_state
from fallowmere.bilevel.default.settings import Settings
from fallowmere.bilevel.default.state import (
    HISTORY,
    INITIAL_HEAD_PRECISION,
    NEW_ROWS,
    PRIOR_DIRECTION,
    RESTART_POINT,
    REVISION,
    ROW_OVERLAP,
    TRAINS_WHILE_FROZEN,
    VALIDATION,
    WEIGHTING_DIRECTION,
    WEIGHTING_PRIOR_SCALE,
    PrivatePrior,
    PrivateState,
    ServerState,
    View,
    create_server_state,
)
from fallowmere.bilevel.default.structure import Structure
from fallowmere.bilevel.default.version_one import extract_version_one_model
from fallowmere.bilevel.problem import (
    AUXILIARY,
    BANK_COUNT,
    BASE_TABLE_SCALE,
    EFFECTS,
    EMBEDDING,
    ENCODER,
    HEAD,
    HEAD_PRECISION,
    INITIAL_ENCODER,
    MEMBER_BLOCKS,
    NEWTON_HEAD,
    OFFSET_MEANS,
    OFFSETS,
    POSITIVE_RATIO,
    ROW_SKETCH,
    SCORED_BLOCKS,
    WARM_START,
    Arrays,
    BilevelProblem,
    HeadMode,
    Vector,
)
from fallowmere.bilevel.segments import Changes, Dense, SparseRows
from fallowmere.recurrences import Recurrences

VIEW_DIRECTION_BITS = 2
WARM_ROUNDS = 20
WEIGHTING_NORM_LIMIT = 0.2


class Fallowmere:
    """Implements `Algorithm`, `DownloadDeclarations` and `VersionOneConversions`."""

    def __init__(
        self, head: HeadMode, local_steps: int, options: FallowmereOptions, structure: Structure | None = None
    ) -> None:
        settings = Settings(head, local_steps, options, structure or Structure())
        self._settings = settings.scale_rows(settings.structure.row_factor)

    @property
    def head_mode(self) -> HeadMode:
        """Whether each bank has a private head."""
        return self._settings.head

    def initialize(self, parameters: Arrays) -> Arrays:
        """Return the server state for initial `parameters`."""
        structure = self._settings.structure
        if NEWTON_HEAD in parameters and not parameters[HEAD].any():
            parameters = parameters | {HEAD: parameters[NEWTON_HEAD]}
        block_sizes = _measure_blocks(parameters)
        layout = self._settings.get_layout(block_sizes)
        warm_rounds = WARM_ROUNDS if WARM_START in parameters else 0
        offset_means = parameters.get(OFFSET_MEANS, parameters[OFFSETS])
        prior = PrivatePrior(offset_means, get_scalar(parameters, HEAD_PRECISION, INITIAL_HEAD_PRECISION))
        weighting = parameters[structure.weighting_block]
        state = create_server_state(
            self._settings, block_sizes, layout.join_blocks(parameters), weighting, prior, warm_rounds
        )
        arrays = pack_state(state) | {CONVERGED: create_scalar(0), REVISION: create_scalar(CURRENT_REVISION)}
        arrays[WEIGHTING_PRIOR_SCALE] = create_scalar(structure.weighting_prior_scale)
        arrays |= select_blocks(parameters, parameters.keys() & {ENCODER_BOUNDS})
        arrays[ROW_SKETCH] = row_sketch.create_empty_sketch()
        if warm_rounds:
            arrays |= {BASE_TABLE_SCALE: create_scalar(1), ROW_OVERLAP: create_scalar(0)}
        if get_scalar(parameters, BANK_COUNT, 0.0):
            initial_blocks = {ENCODER: parameters[INITIAL_ENCODER], HEAD: parameters[NEWTON_HEAD]}
            initial_blocks |= structure.create_optional_blocks()
            arrays[restart.COLD_POINT] = layout.join_blocks(parameters | initial_blocks)
            arrays[restart.PARENT_BANK_COUNT] = parameters[BANK_COUNT]
            arrays[restart.PARENT_SKETCH] = parameters.get(ROW_SKETCH, arrays[ROW_SKETCH])
            if EFFECTS in parameters:
                arrays[TRAINS_WHILE_FROZEN] = create_scalar(1)
        for name, values in self._settings.select_tables(parameters).items():
            arrays[name] = values
            arrays[f"{HISTORY}/{name}"] = tables.initialize_history(
                structure.tables[name], values, warm_rounds
            )
            if warm_rounds and structure.tables[name].catch_up_gain:
                arrays[f"{NEW_ROWS}/{name}"] = tables.find_new_rows(structure.tables[name], values)
        return arrays

    def get_view(self, state: Arrays) -> Arrays:
        """Return the point, the consortium's direction, the whiteners and the private parameters' prior."""
        view = pack_state(self._create_view(unpack_state(ServerState, state))) | self._select_copied(state)
        return view | select_blocks(state, state.keys() & {ENCODER_BOUNDS})

    def get_download_segments(self, state: Arrays) -> dict[str, Dense | SparseRows]:
        """Declare the precision of each array of a view and of a model."""
        arrays = self.get_view(state)
        segments: dict[str, Dense | SparseRows] = {
            name: Dense(array.size, 32) for name, array in arrays.items()
        }
        for name, bits in (("point", 16), ("whiteners", 16), (DIRECTION, VIEW_DIRECTION_BITS)):
            segments[name] = Dense(arrays[name].size, bits)
        for name, values in self._settings.select_tables(state).items():
            table = self._settings.structure.tables[name]
            segments[name] = SparseRows(values.size // table.width, table.width, table.view_rows)
        return segments

    def get_upload_sizes(self, state: Arrays) -> dict[str, Dense | SparseRows]:
        """Declare the segments of the next round. Every norm limit follows from the state."""
        current = unpack_state(ServerState, state)
        layout = self._settings.get_layout(current.block_sizes)
        prior_size = 1 + current.private_prior.offset_means.size
        segments: dict[str, Dense | SparseRows] = {
            **declare_segments(layout, current.curvature, current.round),
            WEIGHTING_DIRECTION: Dense(current.weighting.logits.size, 16, WEIGHTING_NORM_LIMIT),
            PRIOR_DIRECTION: Dense(prior_size, 16, math.sqrt(prior_size)),
            **census.SEGMENTS,
            outliers.DISAGREEMENT: outliers.SEGMENT,
            VALIDATION: stopping.SEGMENT,
            **monitor.SEGMENTS,
        }
        if _get_revision(state) > FOURTH_REVISION:
            segments[census.COUNT] = census.COUNT_SEGMENT
        if ROW_SKETCH in state:
            segments[ROW_SKETCH] = row_sketch.SEGMENT
        large_weight = math.sqrt(server.compute_full_weight_count(self._settings, current) or 0)
        weight = max(server.compute_mean_weight(self._settings, current), large_weight)
        norm_limit = tables.NORM_LIMIT_SHARE * weight
        for name, values in self._settings.select_tables(state).items():
            table = self._settings.structure.tables[name]
            row_count = values.size // table.width
            segments[name] = SparseRows(
                row_count, table.width + 1, min(table.upload_rows, row_count), 16, norm_limit
            )
        return segments

    def update_client(
        self, view: Arrays, private_state: Arrays, problem: BilevelProblem, rng: np.random.Generator
    ) -> tuple[Segments, Arrays]:
        """Take the local steps; see `fallowmere.bilevel.default.client`."""
        private = unpack_state(PrivateState, private_state) if private_state else PrivateState()
        upload, private = run_local_steps(
            self._settings.scale_rows(get_scalar(view, WORK_SHARE, 1.0)),
            self._unpack_view(view),
            self._settings.select_tables(view),
            private,
            _get_source(problem),
            rng,
            _get_revision(view),
            EncoderBounds.from_arrays(view),
            IS_MASKED in view,
        )
        if LOST_STATE in view:  # The census has counted this bank already.
            upload[census.NEW_BANK] = create_scalar(0)
        if (
            _get_revision(view) > THIRD_REVISION
        ):  # It needs the bank's key: see `fallowmere.stages.row_sketch`.
            upload[ROW_SKETCH] = row_sketch.create_empty_sketch()
        return upload, pack_state(private)

    def prepare_client(
        self, view: Arrays, private_state: Arrays, problem: BilevelProblem, rng: np.random.Generator
    ) -> None:
        """Let `problem` choose rows for an `update_client` on a later view."""
        if isinstance(problem, BatchPreparation):
            current, settings = (
                self._unpack_view(view),
                self._settings.scale_rows(get_scalar(view, WORK_SHARE, 1.0)),
            )
            private = unpack_state(PrivateState, private_state) if private_state else PrivateState()
            is_fresh = private.round >= current.round - 1 and private.direction.size == current.point.size
            inner, view_tables = private.inner if is_fresh else {}, settings.select_tables(view)
            context = create_round_context(settings, current, view_tables, inner, _get_revision(view))
            point = settings.get_layout(current.block_sizes).split_blocks(current.point)
            problem.prepare_batches(point, context, current.round, rng)

    def prepare_server(self, state: Arrays) -> None:
        """Shorten the next `update_server`, whose result stays the same, before its sums exist."""
        server.prepare_transforms(unpack_state(ServerState, state), self._create_round(state, {}, 0))

    def list_recurrences(self, state: Arrays) -> Recurrences:
        """Return how arrays of the `update_server` after `state` usually follow from its other arrays."""
        return server.list_recurrences(self._settings, int(get_scalar(state, "round")))

    def update_server(
        self, state: Arrays, sums: Segments, contributor_count: int
    ) -> tuple[Changes, dict[str, float]]:
        """Apply the transforms of `fallowmere.bilevel.default.server`."""
        settings, result = self._get_settings(state), unpack_state(ServerState, state)
        current = self._create_round(state, sums, contributor_count)
        others: Arrays = {}
        if RESTART_POINT in state and state[RESTART_POINT].size:
            others[RESTART_POINT] = np.zeros(0, np.float32)
            parent_count = get_scalar(state, restart.PARENT_BANK_COUNT)
            if initial := server.restart_dense_matrices(result, current, state[RESTART_POINT], parent_count):
                horizon = server.compute_horizon(settings, initial)
                return {**pack_state(initial), **others}, {CONVERGED: 0.0, "horizon": horizon}
        if ROW_SKETCH in state:
            others[ROW_SKETCH] = state[ROW_SKETCH] + cast(Vector, sums[ROW_SKETCH])
        transforms = server.TRANSFORMS
        if restart.has_parent_sketch(state):
            novelty = row_sketch.measure_novelty(others[ROW_SKETCH], state[restart.PARENT_SKETCH])
            measured = state | {ROW_OVERLAP: create_scalar(novelty.overlap)}
            current = replace(current, row_overlap=novelty.overlap, is_frozen=restart.is_frozen(measured))
            if current.is_frozen and not restart.is_fine_tuned(measured):
                transforms = server.FROZEN_TRANSFORMS
        elif ROW_OVERLAP in state and result.round == 0 and not current.is_restarted:
            current = replace(current, row_overlap=server.estimate_row_overlap(result, current))
        monitor_state, metrics = monitor.update_monitor(result.monitor, sums)
        if transforms is server.TRANSFORMS and (group := get_group(divergence.DIVERGENCE, state)):
            detector, should_revert = divergence.detect_divergence(
                unpack_state(divergence.DivergenceState, group), metrics.get("outer_loss"), result.round
            )
            others |= name_group(divergence.DIVERGENCE, pack_state(detector))
            if should_revert:
                transforms, metrics["reverted"] = divergence.REVERT_TRANSFORMS, 1.0
        for transform in transforms:
            result = transform(result, current)
        table_changes = server.compute_table_changes(result, state, current)
        result = replace(result, round=result.round + 1, monitor=monitor_state)
        metrics[CONVERGED] = float(server.has_converged(settings, result))
        if sums[VALIDATION][0]:  # A bank without a previous loss or without held-out examples reports 0.
            metrics["validation_loss"] = result.stopping.smoothed_loss
        metrics |= {
            "horizon": server.compute_horizon(settings, result),
            "step_scale": result.momentum.scale,
        }
        arrays = pack_state(result) | {CONVERGED: create_scalar(metrics[CONVERGED])}
        if ROW_OVERLAP in state:
            # Constant base tables would be the prior's mean, and their labels would count a second time.
            decay = tables.compute_initial_decay(result.warm_rounds, result.round)
            arrays[BASE_TABLE_SCALE] = create_scalar(1 if current.is_frozen else decay**current.row_overlap)
            arrays[ROW_OVERLAP] = create_scalar(current.row_overlap)
        return {**arrays, **others, **table_changes}, metrics

    def restart_training(
        self, previous: Arrays, step: Changes, max_step_count: float, is_first_revision: bool
    ) -> Changes:
        """See `fallowmere.bilevel.default.restart`."""
        return restart.restart_training(self._settings, previous, step, max_step_count, is_first_revision)

    def extend_training(self, state: Arrays, max_step_count: float) -> Arrays:
        """See `fallowmere.bilevel.default.extension`."""
        return extension.extend_training(self._get_settings(state), state, max_step_count)

    def describe_training(self, state: Arrays) -> Arrays:
        """Return the blocks that tell a later warm start which banks and rows `state` has learned."""
        step_count, horizon, counts = self.get_progress(state)
        blocks = {BANK_COUNT: create_scalar(counts.bank_count)}
        if ROW_SKETCH in state:
            is_trained = get_scalar(state, CONVERGED) > 0 or step_count >= restart.MIN_TRAINED_SHARE * horizon
            blocks[ROW_SKETCH] = restart.select_model_sketch(state, is_trained)
        return blocks

    def get_model(self, state: Arrays) -> Arrays:
        """Return the tables, the moving average of the dense matrices, and the private parameters' prior."""
        current = unpack_state(ServerState, state)
        point = stopping.get_best_point(current.stopping, current.average, current.round)
        view = replace(self._create_view(current), point=point)
        model = self._create_model(view, self._select_copied(state))
        if current.round == 0 and POSITIVE_RATIO in state:  # Still the model of format version 1.
            model[POSITIVE_RATIO] = state[POSITIVE_RATIO]
        return model

    def get_view_model(self, view: Arrays) -> Arrays:
        """Return the model at the point of `view`."""
        return self._create_model(self._unpack_view(view), self._select_copied(view))

    def personalize(
        self, model: Arrays, private_state: Arrays, problem: BilevelProblem, rng: np.random.Generator
    ) -> Arrays:
        """Return the blocks that scoring reads. A private head is fitted without `private_state`."""
        if POSITIVE_RATIO in model and self._settings.head == "global":  # Format version 1.
            return select_blocks(model, (*SCORED_BLOCKS, POSITIVE_RATIO))
        point, context = self.create_fit_inputs(model)
        fitted = _get_source(problem).fit_head(point, context, rng)
        return _replace_dense_parts(
            select_blocks(model, SCORED_BLOCKS) | context.tables | context.members, fitted
        )

    def create_fit_inputs(self, model: Arrays) -> tuple[Arrays, RoundContext]:
        """Return the dense parts of `model`, and the context in which a bank fits its head to them."""
        settings = self._settings
        sizes = settings.get_layout(_measure_blocks(model)).block_sizes
        point = {name: model[name][:size] for name, size in sizes.items() if name != AUXILIARY}
        return point, RoundContext(
            settings.head,
            settings.local_steps,
            settings.options,
            settings.select_tables(model),
            model[settings.structure.weighting_block],
            model[OFFSET_MEANS],
            get_scalar(model, HEAD_PRECISION),
            private={},
            revision=_get_revision(model),
            members={name: model[name] for name in MEMBER_BLOCKS if name in model},
        )

    def get_progress(self, state: Arrays) -> tuple[int, float, census.Census]:
        """Return the number of steps taken, the horizon, and the census."""
        current = unpack_state(ServerState, state)
        return current.round, server.compute_horizon(self._get_settings(state), current), current.census

    def convert_state(self, arrays: Arrays) -> Arrays:
        """Return a warm start from the model of a state of format version 1."""
        model = extract_version_one_model(arrays)
        parameters = self._settings.structure.create_optional_blocks() | arrays | model
        if get_scalar(arrays, "round"):
            parameters[WARM_START] = create_scalar(1)
        state = self.initialize(parameters) | select_blocks(model, (POSITIVE_RATIO,))
        omitted_names = (REVISION, ROW_SKETCH, ROW_OVERLAP, BASE_TABLE_SCALE, f"{NEW_ROWS}/{EFFECTS}")
        return {name: array for name, array in state.items() if name not in omitted_names}

    def convert_private_state(self, arrays: Arrays) -> Arrays:
        """Return no arrays: a bank's next round fits all that it needs."""
        return {}

    def convert_model(self, arrays: Arrays) -> Arrays:
        """Return a model of format version 1 with the initial values of the blocks that it lacks."""
        prior = pack_state(PrivatePrior(arrays[OFFSETS], INITIAL_HEAD_PRECISION))
        return prior | self._settings.structure.create_optional_blocks() | arrays

    def _create_round(self, state: Arrays, sums: Segments, contributor_count: int) -> server.Round:
        return server.Round(
            self._get_settings(state),
            sums,
            contributor_count,
            get_scalar(state, WEIGHTING_PRIOR_SCALE, 1.0),
            _get_revision(state),
            EncoderBounds.from_arrays(state),
            get_scalar(state, ROW_OVERLAP, 0.0),
            restart.is_restarted(state),
        )

    def _get_settings(self, state: Arrays) -> Settings:
        share = restart.FROZEN_HORIZON_SHARE if restart.is_frozen(state) else 1.0
        return replace(self._settings, horizon_share=share, extension=extension.get_extension(state))

    def _select_copied(self, arrays: Arrays) -> Arrays:
        """Return the arrays that a view and a model take over unchanged."""
        return self._settings.select_tables(arrays) | select_blocks(
            arrays, sorted(arrays.keys() & {REVISION, BASE_TABLE_SCALE})
        )

    def _unpack_view(self, arrays: Arrays) -> View:
        """Return the typed view. The rounding of a download can move its point across a bound."""
        view = unpack_state(View, arrays)
        layout = self._settings.get_layout(view.block_sizes)
        return replace(view, point=EncoderBounds.from_arrays(arrays).project_point(layout, view.point))

    def _create_view(self, state: ServerState) -> View:
        step_size = state.step_size / server.compute_mean_weight(self._settings, state)
        step_size *= self._settings.structure.local_step_factor
        return View(
            state.round,
            state.block_sizes,
            state.point,
            state.direction,
            state.curvature.whiteners,
            state.curvature.norms,
            state.weighting.logits,
            state.private_prior,
            state.median_disagreement,
            local_step=self._settings.options.local_step * step_size,
            local_radius=float(np.linalg.norm(state.momentum.step)),
            full_weight_count=server.compute_full_weight_count(self._settings, state),
        )

    def _create_model(self, view: View, model_tables: Arrays) -> Arrays:
        dense = self._settings.get_layout(view.block_sizes).split_blocks(view.point)
        dense.pop(AUXILIARY, None)
        return {
            EMBEDDING: np.zeros(0, np.float32),
            **_replace_dense_parts(model_tables, dense),
            self._settings.structure.weighting_block: view.weighting,
            **pack_state(view.private_prior),
        }


def _get_source(problem: BilevelProblem) -> ObjectiveSource:
    return problem if isinstance(problem, ObjectiveSource) else GradientSource(problem)


def _get_revision(arrays: Arrays) -> int:
    return int(get_scalar(arrays, REVISION, FIRST_REVISION))


def _measure_blocks(blocks: Arrays) -> Vector:
    return np.array([blocks[ENCODER].size, blocks[HEAD].size], np.float32)


def _replace_dense_parts(blocks: Arrays, dense: Arrays) -> Arrays:
    """Return `blocks` with each vector of `dense` at the start of the block of its name."""
    return blocks | {
        name: np.concatenate([part, blocks.get(name, part)[part.size :]]) for name, part in dense.items()
    }
