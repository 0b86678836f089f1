"""Turns the sum of a round's uploads into the next state."""

import math
from dataclasses import dataclass, replace

import numpy as np

from fallowmere.bilevel.algorithm import STATISTICS
from fallowmere.bilevel.problem import ENCODER, Arrays
from fallowmere.codec.container import pack_container, unpack_container
from fallowmere.codec.downloads import choose_formats
from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.codec.layout import MAX_SMALL_SIZE, UNCOMPRESSED_BITS, Segment, UploadLayout, choose_bits
from fallowmere.codec.norm_limits import assess_segment, get_initial_limit
from fallowmere.codec.payload import ABSTENTION_BUCKET
from fallowmere.codec.quantizer import derive_seed
from fallowmere.codec.row_capacities import (
    choose_encoding,
    estimate_row_count,
    guess_row_count,
    has_enough_rows,
)
from fallowmere.data.scaling import create_identity_scaling, fit_scaling
from fallowmere.data.schema import Schema
from fallowmere.events import log_event
from fallowmere.hashing import Buffer
from fallowmere.training.blobs import ModelHeader, StateHeader, check_job, is_finite
from fallowmere.training.histograms import create_histogram_segments, join_histograms
from fallowmere.training.job import NUMERICAL_ERRORS, Learner, create_learner, create_rng
from fallowmere.training.settings import TrainingSettings, compute_job_digest
from fallowmere.training.views import View, ViewHeader, encode_view
from fallowmere.training.warm_start import load_warm_start


@dataclass(frozen=True)
class Snapshot:
    """The result of one round.

    Attributes:
        state: Everything that the next merge needs.
        view: What a bank downloads for the next round.
        layout: The shape of the next round's uploads.
        metrics: Finite values for monitoring. `skipped` is 1 if the sum was not applied.
    """

    state: Buffer
    view: Buffer
    layout: UploadLayout
    metrics: dict[str, float]


@dataclass(frozen=True)
class _State:
    round: int
    norm_limits: dict[str, float]
    row_counts: dict[str, int]
    algorithm: Arrays
    scaling: Arrays  # Empty until a round has summed the banks' histograms.


def _adapt_layout(state: _State, total: IntegerSum) -> tuple[_State, bool, int]:
    """Return the state with new limits and row counts, whether `total` is usable, and the clipped count."""
    norm_limits, row_counts = dict(state.norm_limits), dict(state.row_counts)
    norm_histograms, row_histograms = total.get_norm_histograms(), total.get_row_histograms()
    is_usable, clipped_count = True, 0
    for segment in total.layout.segments:
        name = segment.name
        assessment = assess_segment(segment, norm_histograms[name], is_new=name not in norm_limits)
        norm_limits[name] = assessment.norm_limit
        if (row_count := estimate_row_count(row_histograms[name])) is not None:
            row_counts[name] = row_count
        is_usable &= assessment.is_usable and has_enough_rows(segment, row_count)
        clipped_count = max(clipped_count, assessment.clipped_count)
    return replace(state, norm_limits=norm_limits, row_counts=row_counts), is_usable, clipped_count


def _get_row_count(state: _State, segment: Segment) -> int:
    """Return the rows that the banks reported for `segment`, or a guess before its first upload."""
    is_dense = segment.name.endswith(ENCODER) and segment.size < MAX_SMALL_SIZE
    return state.row_counts.get(segment.name, segment.row_count if is_dense else guess_row_count(segment))


class ServerTrainer:
    """The coordinator's side of training. It holds no state: results depend only on the arguments."""

    def __init__(self, settings: TrainingSettings, schema: Schema, learner: Learner | None = None) -> None:
        """Train `learner`, or by default the model and the algorithm that `settings` names."""
        self._settings = settings
        self._schema = schema
        self._job = compute_job_digest(settings, schema)
        self._learner = learner or create_learner(settings, schema)

    def initialize(self) -> Snapshot:
        """Return round 0."""
        with self._learner.limit_threads():
            parameters = self._learner.model.initialize(create_rng(self._settings.seed, "initialize"))
            scaling: Arrays = {}
            if self._settings.warm_start is not None:
                parameters, scaling = load_warm_start(self._settings.warm_start, parameters, self._schema)
            return self._create_snapshot(
                _State(0, {}, {}, self._learner.algorithm.initialize(parameters), scaling), {}
            )

    def merge(self, state_blob: Buffer, total: IntegerSum, contributor_count: int) -> Snapshot:
        """Return the round after `state_blob`, given the sum of `contributor_count` uploads.

        If the sum is unusable or leads to a non-finite state, only the round number and the layout
        advance. The result is reproducible bit for bit: BLAS is limited to one thread.
        """
        header, state = self._read_state(state_blob)
        if total.layout != header.layout or total.payload_count != contributor_count:
            raise ValueError(f"total is not a sum of {contributor_count} uploads for round {state.round + 1}")
        with self._learner.limit_threads(), np.errstate(all="ignore"):
            merge_sum = self._merge_updates if state.scaling else self._merge_histograms
            state, metrics = merge_sum(state, total)
            return self._create_snapshot(replace(state, round=state.round + 1), metrics)

    def get_model_blob(self, state_blob: Buffer) -> Buffer:
        """Return the scored model and the scaling, uncompressed, for `blobs.read_model_blob`."""
        _, state = self._read_state(state_blob)
        return pack_container(
            ModelHeader(self._settings, self._schema, state.round),
            parameters=self._learner.algorithm.get_model(state.algorithm),
            scaling=state.scaling or create_identity_scaling(self._schema).to_arrays(),
        )

    def _read_state(self, state_blob: Buffer) -> tuple[StateHeader, _State]:
        header, groups = unpack_container(state_blob, StateHeader)
        check_job("committed state", header.job, self._job)
        return header, _State(
            header.round, header.norm_limits, header.row_counts, groups["algorithm"], groups["scaling"]
        )

    def _merge_histograms(self, state: _State, total: IntegerSum) -> tuple[_State, dict[str, float]]:
        scaling = fit_scaling(join_histograms(total.decode())).to_arrays()
        if not is_finite(scaling):
            return state, {"skipped": 1.0}
        return replace(state, scaling=scaling), {"skipped": 0.0}

    def _merge_updates(self, state: _State, total: IntegerSum) -> tuple[_State, dict[str, float]]:
        state, is_usable, clipped_count = _adapt_layout(state, total)
        abstention_count = max(
            int(histogram[ABSTENTION_BUCKET]) for histogram in total.get_norm_histograms().values()
        )
        metrics = {
            "skipped": 1.0,
            "abstention_count": float(abstention_count),
            "clipped_count": float(clipped_count),
        }
        update_count = total.payload_count - abstention_count
        if update_count == 0 or not is_usable:
            return state, metrics
        try:
            arrays, algorithm_metrics = self._learner.algorithm.update_server(
                state.algorithm, total.decode(), update_count
            )
            if not is_finite(arrays):
                raise FloatingPointError("the merged state contains NaN or infinity")
        except NUMERICAL_ERRORS as error:
            log_event("merge_not_finite", base_round=state.round, cause=repr(error))
            return state, metrics
        metrics |= {name: float(value) for name, value in algorithm_metrics.items() if math.isfinite(value)}
        return replace(state, algorithm=arrays), metrics | {"skipped": 0.0}

    def _create_layout(self, state: _State) -> UploadLayout:
        rotation_seed = derive_seed(self._settings.seed, "rotation", state.round)
        if not state.scaling:
            return UploadLayout(create_histogram_segments(self._schema), rotation_seed)
        segments = []
        sizes = self._learner.algorithm.get_upload_sizes(state.algorithm)
        widths = choose_bits(sizes, self._settings.upload_bits, self._settings.small_upload_bits)
        for name, size in sizes.items():
            bits = UNCOMPRESSED_BITS if name == STATISTICS else widths[name]
            norm_limit = state.norm_limits.get(name, get_initial_limit(bits != UNCOMPRESSED_BITS))
            dense = Segment(name, size, bits, norm_limit)
            segments.append(choose_encoding(dense, _get_row_count(state, dense), self._settings.upload_bits))
        return UploadLayout(tuple(segments), rotation_seed)

    def _create_snapshot(self, state: _State, metrics: dict[str, float]) -> Snapshot:
        layout = self._create_layout(state)
        arrays = self._learner.algorithm.get_view(state.algorithm) if state.scaling else {}
        seed = derive_seed(self._settings.seed, "view", state.round)
        formats = choose_formats(arrays, self._settings.download_bits, seed)
        view_blob = encode_view(
            View(ViewHeader(self._job, state.round, layout, formats), arrays, state.scaling)
        )
        header = StateHeader(self._job, state.round, layout, state.norm_limits, state.row_counts)
        state_blob = pack_container(header, algorithm=state.algorithm, scaling=state.scaling)
        return Snapshot(state_blob, view_blob, layout, metrics)
