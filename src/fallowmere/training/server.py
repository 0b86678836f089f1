"""Turns the sum of a round's uploads into the changes of the state and of the view."""

import dataclasses
import math
from collections.abc import Iterable, Mapping

import numpy as np
from msgspec.structs import replace

from fallowmere.bilevel.algorithm import CONVERGED, Algorithm, DownloadDeclarations, VersionOneConversions
from fallowmere.bilevel.problem import ENCODER, Arrays
from fallowmere.bilevel.segments import Changes, Dense, SparseRows
from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.codec.layout import UploadLayout
from fallowmere.codec.quantizer import derive_seed
from fallowmere.codec.row_indices import Indices, are_valid_indices
from fallowmere.data.scaling import Scaling
from fallowmere.data.schema import Schema
from fallowmere.events import log_event
from fallowmere.hashing import Buffer
from fallowmere.privacy.census import choose_token_capacity
from fallowmere.protocol.settings import CONVERGED_METRIC, FULL_BUDGET_BYTES
from fallowmere.row_values import RowValues
from fallowmere.training.blobs import JobDigests, ModelHeader, is_finite, pack_model
from fallowmere.training.descriptions import (
    WARM_START_DIGEST_KEY,
    compute_warm_start_digest,
    describe_settings,
)
from fallowmere.training.first_round import (
    complete_scaling,
    create_first_round_segments,
    is_first_round,
    merge_first_round,
    start_first_round,
)
from fallowmere.training.job import NUMERICAL_ERRORS, Learner, check_block_sizes, create_learner, create_rng
from fallowmere.training.model_probe import ModelProbe
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.state import RoundResult, ServerState
from fallowmere.training.state_deltas import (
    StateDelta,
    StateHeader,
    decode_delta,
    encode_delta,
)
from fallowmere.training.upload_layouts import assess_sum, create_segments
from fallowmere.training.views import View, ViewHeader
from fallowmere.training.warm_start import keeps_plain_table, load_warm_start, read_warm_start_dimensions

_Metrics = dict[str, float]


class ServerTrainer:
    """The coordinator's side of training. No method changes a `ServerState` that it is given.

    Attributes:
        conversion_budget_bytes: The budget that uploads must fit after a state of format version 1, which
            has none, is converted.
    """

    def __init__(self, settings: TrainingSettings, schema: Schema, learner: Learner | None = None) -> None:
        """Train `learner`, or by default the model and the algorithm that `settings` names."""
        self.conversion_budget_bytes = FULL_BUDGET_BYTES
        self._settings = settings
        self._schema = schema
        self._job = JobDigests(settings, schema)
        self._learner = learner or create_learner(settings, schema)
        self._probe = ModelProbe(settings.model, self._learner.model, schema)

    def check_job(self, job: str) -> None:
        """Raise `InputError` unless the digest `job` describes this trainer's settings and schema."""
        self._job.check_digest("stored run", job)

    def create_initial_round(self, budget_bytes: int = FULL_BUDGET_BYTES) -> RoundResult:
        """Return round 0. The uploads of round 1 fit a bank's `budget_bytes`."""
        path = self._settings.warm_start
        learner = (
            self._learner
            if path is None
            else self._learner.resize(read_warm_start_dimensions(path, self._settings))
        )
        with learner.limit_threads():
            parameters = initial = learner.model.initialize(create_rng(self._settings.seed, "initialize"))
            scaling: Arrays = {}
            settings = describe_settings(self._settings, self._schema)
            if path is not None:
                parameters, scaling = load_warm_start(path, parameters, self._schema)
                settings[WARM_START_DIGEST_KEY] = compute_warm_start_digest(path)
            if self._settings.algorithm == "default":
                parameters = parameters | self._probe.find_encoder_bounds(initial, parameters[ENCODER])
            if not keeps_plain_table(parameters, scaling):
                scaling = start_first_round(scaling, self._job.current, choose_token_capacity(budget_bytes))
            state = ServerState()
            header = replace(
                self._create_next_header(state),
                dimensions=learner.dimensions,
                budget_bytes=budget_bytes,
                probe_scores=self._probe.scores,
            )
            delta = _create_snapshot(header, learner.algorithm.initialize(parameters), scaling)
            return dataclasses.replace(self._create_result(state, delta, {}), settings=settings)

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

    def merge_round(self, state: ServerState, total: IntegerSum, contributor_count: int) -> RoundResult:
        """Return the round after `state`, given the sum of `contributor_count` uploads.

        If the sum is unusable or leads to a non-finite state, only the round number and the layout
        advance. The result is reproducible bit for bit: BLAS is limited to one thread.
        """
        with state.lock, self._learner.limit_threads(), np.errstate(all="ignore"):
            self._job.check_digest("committed state", state.header.job)
            if total.layout != state.header.layout or total.payload_count != contributor_count:
                raise ValueError(
                    f"total is not a sum of {contributor_count} uploads for round {state.round + 1}"
                )
            if state.header.needs_conversion:
                arrays = self._convert_arrays(state.header, state.get_arrays())
                budget_bytes = self.conversion_budget_bytes
                header = replace(
                    self._create_next_header(state), norm_limits={}, row_counts={}, budget_bytes=budget_bytes
                )
                if state.scaling:
                    scaling = Scaling.from_arrays(state.scaling).use_version_one_spellings().to_arrays()
                else:
                    token_capacity = choose_token_capacity(budget_bytes)
                    scaling = start_first_round({}, self._job.current, token_capacity, requires_key=False)
                return self._create_result(state, _create_snapshot(header, arrays, scaling), {"skipped": 1.0})
            merge_sum = self._merge_first_round if is_first_round(state.scaling) else self._merge_updates
            return self._create_result(state, *merge_sum(state, total))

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

    def _convert_arrays(self, header: StateHeader, arrays: Arrays) -> Arrays:
        algorithm = self._get_algorithm(header)
        if header.needs_conversion and isinstance(algorithm, VersionOneConversions):
            return algorithm.convert_state(arrays)
        return arrays

    def _pack_model(self, header: StateHeader, arrays: Arrays, scaling: Arrays) -> Buffer:
        version_one_state = arrays if header.needs_conversion else None
        algorithm, arrays = self._get_algorithm(header), self._convert_arrays(header, arrays)
        # Version 1 gave the banks exact tables, so its rounds are exported exactly.
        declarations = {} if header.needs_conversion else _get_download_segments(algorithm, arrays)
        return pack_model(
            ModelHeader(self._settings, self._schema, header.round, header.dimensions, header.probe_scores),
            algorithm.get_model(arrays),
            complete_scaling(self._schema, scaling),
            {name: entry.width for name, entry in declarations.items() if isinstance(entry, SparseRows)},
            version_one_state,
        )

    def _create_next_header(self, state: ServerState) -> StateHeader:
        return replace(
            state.header,
            job=self._job.current,
            round=state.round + 1,
            is_snapshot=False,
            needs_conversion=False,
            zero_sizes={},
        )

    def _merge_first_round(self, state: ServerState, total: IntegerSum) -> tuple[StateDelta, _Metrics]:
        header = self._create_next_header(state)
        scaling = merge_first_round(state.scaling, total.decode(), total.payload_count)
        if not is_finite(scaling):
            return StateDelta(header), {"skipped": 1.0}
        return StateDelta(header, scaling=scaling), {"skipped": 0.0}

    def _merge_updates(self, state: ServerState, total: IntegerSum) -> tuple[StateDelta, _Metrics]:
        algorithm, arrays = self._get_algorithm(state.header), state.get_arrays()
        declarations = algorithm.get_upload_sizes(arrays)
        header, is_usable, clipped_count = assess_sum(declarations, self._create_next_header(state), total)
        metrics = {"skipped": 1.0, "clipped_count": float(clipped_count)}
        if not is_usable or not total.payload_count:
            return StateDelta(header), metrics
        try:
            changes, algorithm_metrics = algorithm.update_server(arrays, total.decode(), total.payload_count)
            delta = _create_delta(header, arrays, state.scaling, changes)
        except NUMERICAL_ERRORS as error:
            log_event("merge_not_finite", base_round=state.round, cause=repr(error))
            return StateDelta(header), metrics
        metrics |= {name: float(value) for name, value in algorithm_metrics.items() if math.isfinite(value)}
        return delta, metrics | {"skipped": 0.0}

    def _create_result(self, state: ServerState, delta: StateDelta, metrics: _Metrics) -> RoundResult:
        """Complete `delta` with the next round's layout and view."""
        header, scaling = delta.header, delta.scaling or state.scaling
        algorithm = self._get_algorithm(header)
        with state.preview_arrays(delta) as arrays:
            if is_first_round(scaling):
                segments, view_arrays = create_first_round_segments(self._schema, scaling), {}
            else:
                segments = create_segments(algorithm.get_upload_sizes(arrays), header, self._settings)
                view_arrays = algorithm.get_view(arrays)
            layout = UploadLayout(segments, derive_seed(self._settings.seed, "rotation", header.round))
            view_header = ViewHeader(
                header.job,
                header.round,
                layout,
                header.dimensions,
                needs_conversion=False,
                probe_scores=header.probe_scores,
            )
            publication = state.publisher.create_publication(
                View(view_header, view_arrays, scaling),
                _get_download_segments(algorithm, arrays),
                self._settings.download_bits,
                state.header.view_digests,
                _list_candidate_rows(state, delta),
            )
            if CONVERGED in arrays:
                metrics = metrics | {CONVERGED_METRIC: float(arrays[CONVERGED][0] != 0)}
        header = replace(header, layout=layout, view_digests=publication.array_digests)
        blob = encode_delta(dataclasses.replace(delta, header=header, backlogs=publication.backlogs))
        return RoundResult(
            blob,
            header.is_snapshot,
            publication.blob,
            publication.parts,
            publication.new_parts,
            layout,
            metrics,
        )


def _get_download_segments(algorithm: Algorithm, arrays: Arrays) -> Mapping[str, Dense | SparseRows]:
    return algorithm.get_download_segments(arrays) if isinstance(algorithm, DownloadDeclarations) else {}


def _list_candidate_rows(state: ServerState, delta: StateDelta) -> dict[str, Indices]:
    """Return the rows of each published table that may differ from the view, where that is known."""
    candidates = {}
    for name in state.backlogs.keys() - delta.arrays.keys():
        changed = delta.rows[name].indices if name in delta.rows else np.zeros(0, np.intp)
        indices = np.sort(np.concatenate([state.backlogs[name], changed.astype(np.uint32)])).astype(np.intp)
        candidates[name] = indices[np.diff(indices, append=-1) != 0]
    return candidates


def _create_snapshot(header: StateHeader, arrays: Arrays, scaling: Arrays) -> StateDelta:
    zero_sizes = {
        name: array.size for name, array in arrays.items() if array.dtype == np.float32 and not array.any()
    }
    others = {name: array for name, array in arrays.items() if name not in zero_sizes}
    return StateDelta(replace(header, is_snapshot=True, zero_sizes=zero_sizes), others, scaling=scaling)


def _create_delta(header: StateHeader, arrays: Arrays, scaling: Arrays, changes: Changes) -> StateDelta:
    """Validate `changes` of `arrays`. If they replace most of the state, return a snapshot."""
    rows = {name: change for name, change in changes.items() if isinstance(change, RowValues)}
    replaced = {
        name: change
        for name, change in changes.items()
        if not isinstance(change, RowValues) and change is not arrays.get(name)
    }
    for name, change in rows.items():
        row_count, remainder = divmod(arrays[name].size, change.width)
        if (
            remainder
            or len(change.values) != len(change.indices)
            or not are_valid_indices(change.indices, row_count)
        ):
            raise ValueError(
                f"update_server returned rows of {name!r} that are not ascending rows of that array"
            )
        rows[name] = RowValues(np.asarray(change.indices, np.intp), np.asarray(change.values, np.float32))
    if not is_finite(replaced | {name: change.values for name, change in rows.items()}):
        raise FloatingPointError("the merged state contains NaN or infinity")
    unchanged = [*scaling.values(), *(array for name, array in arrays.items() if name not in replaced)]
    if not rows and sum(array.nbytes for array in replaced.values()) > sum(
        array.nbytes for array in unchanged
    ):
        return StateDelta(replace(header, is_snapshot=True), arrays | replaced, scaling=scaling)
    return StateDelta(header, replaced, rows)
