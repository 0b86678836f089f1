"""The last rounds of a run, which decide the model that it delivers (docs/algorithm.md, Evaluation).

    weighting    The banks score the checkpoints, and the server averages them into a proposal.
    comparison   The banks score the proposal against the reference: the parent model, or the last checkpoint.
    correction   Two Newton steps refit the trusted correction of the chosen model.
    mixture      Only after shared trees: the banks score their mixtures with the chosen network.
    baseline     Only in a run with a baseline: the banks score the delivered model against it.
    extension    Only in an extended run: the same, against the complete version that the run had delivered.

Each step is one sum, in which a bank occurs at most once. A step whose round is skipped is repeated.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fallowmere.bilevel.algorithm import CONVERGED, Segments
from fallowmere.bilevel.arrays import create_scalar, get_scalar
from fallowmere.bilevel.default import restart
from fallowmere.bilevel.default.algorithm import Fallowmere
from fallowmere.bilevel.default.census import compute_size_factor
from fallowmere.bilevel.default.evaluation import (
    NO_LOSSES,
    HeldOutRows,
    ReservedTrustedRows,
    RowLosses,
    TrustedLogits,
)
from fallowmere.bilevel.default.objective import RoundContext
from fallowmere.bilevel.default.outliers import report_disagreement
from fallowmere.bilevel.default.stopping import VALIDATION_SHARE
from fallowmere.bilevel.problem import (
    BANK_COUNT,
    CORRECTION,
    EFFECTS,
    HEAD_PRECISION,
    HELD_OUT_FRAUD_COUNT,
    OUTLIER_COUNT,
    ROW_SKETCH,
    Arrays,
    BilevelProblem,
    Vector,
)
from fallowmere.bilevel.segments import Dense
from fallowmere.codec.layout import UNCOMPRESSED_BITS, Segment
from fallowmere.data.encoding.scaling import STOPPING_ROWS_BY_IDENTITY, Scaling
from fallowmere.errors import InputError
from fallowmere.masking.masked_sum import UploadSum
from fallowmere.models.fraud import FraudModel
from fallowmere.models.fraud.evaluation import (
    MAX_HELD_OUT_FRAUDS,
    HeldOutNoisyRows,
    compare_corrections,
    compute_correction_terms,
    get_head_coefficients,
)
from fallowmere.models.fraud.problem import FraudProblem
from fallowmere.models.model import Model
from fallowmere.privacy.base_tables import decrypt_model
from fallowmere.stages import head_prior, mixture, outlier_banks, paired_losses, presence, trusted_correction
from fallowmere.stages.baseline import (
    BASELINE,
    EXTENDED_VERSION,
    EXTENSION_GAIN_METRIC,
    MISSING_BANK_METRIC,
    has_stopping_rows_by_identity,
    pack_baseline,
    read_bank_count,
    unpack_baseline,
)
from fallowmere.stages.bilevel import list_download_segments
from fallowmere.stages.candidates import (
    CHANGE,
    DELIVERED,
    EMPTY,
    NEW_FOREST,
    PROPOSAL,
    average_candidates,
    get_checkpoint_name,
    has_array,
    list_table_widths,
    pack_candidate,
    pack_current_model,
    read_delivered_model,
    select_members,
    unpack_candidate,
)
from fallowmere.stages.interface import Bank, BankTask, RunState, StageResult, StageView
from fallowmere.stages.revision import is_before_fourth_revision, is_first_revision
from fallowmere.stages.states import AbsentBanks, EvaluationState, EvaluationStep, TrainingState
from fallowmere.stages.warnings import warn_once

MIN_FRAUD_COUNT = 20  # With fewer held-out fraud labels, the reference is delivered.
INTERVAL_QUANTILE = 1.96
# A proposal must beat a parent by this many standard errors. A run with more banks has more data, so the
# requirement falls with their ratio. At the second value it is reversed: the parent must beat the proposal.
ACCEPTANCE_QUANTILE, REVERSING_BANK_RATIO = 1.64, 1.5
# The average of the checkpoints is rejected if it is clearly this many temperatures worse than the last.
MAX_AVERAGING_LOSS = 2.0
# Each run takes this share of its absent banks off the parent's BANK_COUNT. One bank that is absent from
# seven runs in a row therefore counts as having left, and no longer prevents a restart.
BANK_COUNT_DECAY = 0.1
# The steps that compare complete versions, each with the array of the state that has the earlier one.
_VERSION_STEPS = {"baseline": BASELINE, "extension": EXTENDED_VERSION}
_CORRECTED_METRIC = "evaluation_is_corrected"
_FULL_WEIGHT_COUNT = "full_weight_count"
_MEDIAN_DISAGREEMENT = "median_disagreement"


def keeps_checkpoints(model: Model) -> bool:
    """Return whether earlier models are candidates. A large consortium's network improves until its end."""
    return not (isinstance(model, FraudModel) and model.network.dimensions.is_large)


def list_steps(model: Model, has_parent: bool = True) -> tuple[EvaluationStep, ...]:
    """Return the steps of a complete evaluation. Only the built-in model has a trusted correction."""
    corrections: tuple[EvaluationStep, ...] = ("correction",) * 2 if isinstance(model, FraudModel) else ()
    if keeps_checkpoints(model):
        return "weighting", "comparison", *corrections
    return ("comparison", *corrections) if has_parent else corrections


@dataclass(frozen=True)
class EvaluationServer:
    """Implements `ServerStage`."""

    stage: EvaluationState
    model: Model
    algorithm: Fallowmere

    def create_segments(self, state: RunState) -> tuple[Segment, ...]:
        """Return the segments of the next step."""
        if self.stage.steps[0] == "correction":
            size, weighs_banks = self.model.block_sizes[CORRECTION], not is_first_revision(state.arrays)
            segments = trusted_correction.create_correction_segments(size, weighs_banks)
            return segments + (head_prior.SEGMENTS if self._tests_head_prior(state) else ())
        segments = paired_losses.create_loss_segments(self.stage.model_count - 1)
        if self.stage.steps[0] == "weighting":
            segments += outlier_banks.create_segments(
                state.arrays, _count_banks(self.algorithm, state.arrays)
            )
        return segments

    def create_view(self, state: RunState) -> StageView:
        """Return the step's candidates. The algorithm's view stays, unchanged, for exports and extensions."""
        arrays = {_get_view_name(index): item for index, item in enumerate(self._list_candidates(state))}
        if has_array(state.arrays, CHANGE) and self.stage.steps[0] == "correction":
            arrays[CHANGE] = state.arrays[CHANGE]
        if self.stage.steps[0] == "mixture" and has_array(state.arrays, NEW_FOREST):
            arrays[NEW_FOREST] = state.arrays[NEW_FOREST]
        if name := _VERSION_STEPS.get(self.stage.steps[0]):
            arrays[BASELINE] = state.arrays[name]
        declarations = {name: Dense(array.size, UNCOMPRESSED_BITS) for name, array in arrays.items()}
        return StageView(
            self.algorithm.get_view(state.arrays) | arrays,
            {**list_download_segments(self.algorithm, state.arrays), **declarations},
        )

    def merge_sum(self, state: RunState, total: UploadSum) -> StageResult:
        """Complete the step. The metrics have all figures of this evaluation so far."""
        if not total.payload_count:
            return StageResult(self.stage, metrics=self.stage.figures, is_applied=False)
        merge_step = {
            "weighting": self._average_checkpoints,
            "comparison": self._compare_proposal,
            "correction": self._fit_correction,
            "mixture": self._weigh_members,
            "baseline": self._compare_baseline,
            "extension": self._compare_extended_version,
        }[self.stage.steps[0]]
        stage, sums, bank_count = self.stage, total.decode(), _count_banks(self.algorithm, state.arrays)
        changes, figures = merge_step(state, sums)
        figures |= outlier_banks.read_figures(sums, total.payload_count, bank_count)
        if stage.has_parent and (count := figures.get(outlier_banks.OUTLIER_METRIC)):
            parent = unpack_candidate(state.arrays[DELIVERED])
            if outlier_banks.has_new_outliers(count, parent, bank_count):
                stage = replace(stage, lacks_banks=True)
        return complete_step(stage, state, changes, figures)

    def _tests_head_prior(self, state: RunState) -> bool:
        """Return whether the next step is the first correction of a new network of few banks."""
        figures = self.stage.figures
        keeps_parent = not figures.get("evaluation_share") or self._proposes_only_effects(state.arrays)
        return (
            self.algorithm.head_mode == "local"
            and not is_before_fourth_revision(state.arrays)
            and _count_banks(self.algorithm, state.arrays) <= restart.PRESENCE_BANK_COUNTS[0]
            and _CORRECTED_METRIC not in figures
            and not (self.stage.has_parent and keeps_parent)
        )

    def _proposes_only_effects(self, arrays: Arrays) -> bool:
        is_frozen = restart.is_frozen(arrays) and not restart.is_fine_tuned(arrays)
        return is_frozen or self.stage.lacks_banks is True

    def _list_candidates(self, state: RunState) -> list[Vector]:
        """Return the checkpoints and the last model; or the reference and the proposal; or the choice."""
        arrays, step = state.arrays, self.stage.steps[0]
        if step == "correction":
            return [
                arrays[DELIVERED]
                if has_array(arrays, DELIVERED)
                else pack_current_model(self.algorithm, arrays)
            ]
        if step == "mixture":
            return [self._pack_model(state, read_delivered_model(arrays))]
        if step in _VERSION_STEPS:
            if not has_array(arrays, DELIVERED):
                return [pack_current_model(self.algorithm, arrays)]
            return [self._pack_version(state)]
        if step == "weighting":
            checkpoints = [
                arrays[get_checkpoint_name(item)] for item in self.stage.training.checkpoint_rounds
            ]
            return [*checkpoints, pack_current_model(self.algorithm, arrays)]
        if not self.stage.has_parent:
            return [pack_current_model(self.algorithm, arrays), arrays[DELIVERED]]
        parent = read_delivered_model(arrays)
        if (
            self.stage.lacks_banks
        ):  # Further training forgets what only they have, and they cannot report that.
            model = restart.adopt_large_increases(parent, arrays) if EFFECTS in parent else parent
            proposal = self._pack_model(state, model)
        elif restart.is_fine_tuned(arrays):  # New fraudulent merchants do not depend on the choice.
            parent = restart.adopt_large_changes(parent, arrays)
            tuned = restart.adopt_dense_matrices(parent, unpack_candidate(self._get_proposal(arrays)))
            proposal = self._pack_model(state, tuned)
        elif restart.is_frozen(arrays) and EFFECTS in parent:
            proposal = self._pack_model(state, restart.adopt_large_changes(parent, arrays))
        else:
            proposal = self._get_proposal(arrays)
        return [self._pack_model(state, parent), proposal]

    def _get_proposal(self, arrays: Arrays) -> Vector:
        return arrays[PROPOSAL] if has_array(arrays, PROPOSAL) else pack_current_model(self.algorithm, arrays)

    def _pack_model(self, state: RunState, model: Arrays) -> Vector:
        return pack_candidate(model, list_table_widths(self.algorithm, state.arrays))

    def _pack_version(self, state: RunState) -> Vector:
        return self._pack_model(state, read_delivered_model(state.arrays) | select_members(state.arrays))

    def _average_checkpoints(self, state: RunState, sums: Segments) -> tuple[Arrays, dict[str, float]]:
        rounds = [*self.stage.training.checkpoint_rounds, self.stage.last_round]
        losses = paired_losses.summarize_losses(sums, len(rounds) - 1)
        weights = paired_losses.weigh_checkpoints(rounds, losses)
        if losses.fraud_count < MIN_FRAUD_COUNT:
            weights = [0.0] * (len(rounds) - 1) + [1.0]
        model = average_candidates(self._list_candidates(state), weights)
        if ROW_SKETCH in model:
            model |= self.algorithm.describe_training(state.arrays)
        average = self._pack_model(state, model)
        figures = {"evaluation_mean_round": float(np.dot(weights, rounds))}
        return {PROPOSAL if self.stage.has_parent else DELIVERED: average}, figures

    def _compare_proposal(self, state: RunState, sums: Segments) -> tuple[Arrays, dict[str, float]]:
        shares = self.stage.shares
        losses = paired_losses.summarize_losses(sums, len(shares))
        has_few_frauds = losses.fraud_count < MIN_FRAUD_COUNT
        if self.stage.has_parent:
            index, is_accepted = self._choose_challenger(state.arrays, losses)
        else:
            index = 0
            bound = losses.differences[0] - INTERVAL_QUANTILE * losses.standard_errors[0]
            is_accepted = bound < MAX_AVERAGING_LOSS * losses.temperature
        share = shares[index] if is_accepted else 0.0
        model = average_candidates(self._list_candidates(state), [1 - share, share])
        if self.stage.has_parent and self.stage.bank_ratio < 1 and not is_first_revision(state.arrays):
            parent_count = unpack_candidate(state.arrays[DELIVERED])[BANK_COUNT]
            model[BANK_COUNT] = parent_count * (1 - BANK_COUNT_DECAY * (1 - self.stage.bank_ratio))
        if not is_first_revision(state.arrays) and (share == 1 or not self.stage.has_parent):
            model[HELD_OUT_FRAUD_COUNT] = create_scalar(losses.fraud_count)
        chosen = self._pack_model(state, model | self._describe_outliers(model, share))
        figures = {
            "evaluation_has_parent": float(self.stage.has_parent),
            "evaluation_share": share,
            "evaluation_bank_count": float(losses.bank_count),
            "evaluation_min_fraud_count": float(losses.fraud_count),
            "evaluation_has_few_frauds": float(has_few_frauds),
        }
        if self.stage.lacks_banks:
            figures[mixture.LACKS_BANKS_METRIC] = 1.0
        figures |= self._describe_gain(state, losses, losses.get_difference(index), "evaluation_gain")
        changes = {DELIVERED: chosen, PROPOSAL: EMPTY, CHANGE: EMPTY}
        if "extension" in self.stage.steps:
            dimensions = self.model.network.dimensions if isinstance(self.model, FraudModel) else None
            changes[EXTENDED_VERSION] = pack_baseline(
                dimensions,
                self.algorithm.head_mode,
                self._pack_version(state),
                Scaling.from_arrays(state.scaling),
            )
        return changes, figures

    def _describe_outliers(self, model: Arrays, share: float) -> Arrays:
        """Return the OUTLIER_COUNT of `model`. A kept parent adds BANK_COUNT_DECAY of new ones."""
        if (count := self.stage.figures.get(outlier_banks.OUTLIER_METRIC)) is None:
            return {}
        if self.stage.has_parent:
            earlier_count = get_scalar(model, OUTLIER_COUNT, count)
            count = earlier_count + (BANK_COUNT_DECAY if self.stage.lacks_banks else share) * (
                count - earlier_count
            )
        return {OUTLIER_COUNT: create_scalar(count)}

    def _choose_challenger(self, arrays: Arrays, losses: paired_losses.PairedLosses) -> tuple[int, bool]:
        """Return the index of the best of `shares`, and whether that model replaces the parent."""
        ratio, last_index = self.stage.bank_ratio, len(self.stage.shares) - 1
        if losses.fraud_count < MIN_FRAUD_COUNT:
            parent_count = get_scalar(unpack_candidate(arrays[DELIVERED]), HELD_OUT_FRAUD_COUNT)
            has_shrunk = parent_count >= max(2 * losses.fraud_count, MIN_FRAUD_COUNT)
            return last_index, _has_new_rows(arrays, self.stage.training) and not has_shrunk
        quantile = ACCEPTANCE_QUANTILE * float(np.interp(ratio, (1, REVERSING_BANK_RATIO), (1, -1)))
        has_only_effects = self._proposes_only_effects(arrays)
        if has_only_effects:  # Its few changes are significant, and few held-out rows can show them.
            quantile = -ACCEPTANCE_QUANTILE
        bounds = losses.differences + quantile * losses.standard_errors
        # A restarted network does not lie on its parent's trajectory, so the two are not averaged.
        is_restarted = restart.is_restarted(arrays) and not self.stage.training.evaluated_round
        if is_restarted or has_only_effects:
            return last_index, bool(bounds[last_index] < 0)
        return int(losses.differences.argmin()), bool(bounds.min() < 0)

    def _weigh_members(self, state: RunState, sums: Segments) -> tuple[Arrays, dict[str, float]]:
        weights = self.stage.get_tree_weights()
        losses = paired_losses.summarize_losses(sums, len(weights))
        if not has_array(state.arrays, NEW_FOREST):
            return {}, {}
        has_frauds = losses.fraud_count >= MIN_FRAUD_COUNT
        if not has_frauds and not is_first_revision(state.arrays):  # A parent's trees stay.
            return {NEW_FOREST: EMPTY}, {mixture.TREE_WEIGHT_METRIC: 0.0}
        weight = mixture.choose_tree_weight(losses, weights, self.stage.bank_ratio) if has_frauds else 0.0
        figures = self._describe_gain(
            state, losses, mixture.interpolate_loss(losses, weights, weight), mixture.TREE_GAIN_METRICS[0]
        )
        return mixture.deliver_forest(state.arrays, weight), figures | {mixture.TREE_WEIGHT_METRIC: weight}

    def _compare_baseline(self, state: RunState, sums: Segments) -> tuple[Arrays, dict[str, float]]:
        losses = paired_losses.summarize_losses(sums, 1)
        figures = {"baseline_bank_count": float(losses.bank_count)}
        if not is_first_revision(state.arrays):
            run_count = _count_banks(self.algorithm, state.arrays)
            bank_count = max(run_count, get_scalar(state.arrays, restart.PARENT_BANK_COUNT, 0.0))
            baseline_count = read_bank_count(state.arrays[BASELINE])
            if not restart.has_enough_banks(bank_count, baseline_count):
                figures[MISSING_BANK_METRIC] = baseline_count - bank_count
        if self.stage.absent_banks and self.stage.absent_banks.baseline_count:
            figures[MISSING_BANK_METRIC] = float(self.stage.absent_banks.baseline_count)
        return {}, figures | self._describe_gain(state, losses, losses.get_difference(0), "baseline_gain")

    def _compare_extended_version(self, state: RunState, sums: Segments) -> tuple[Arrays, dict[str, float]]:
        losses = paired_losses.summarize_losses(sums, 1)
        figures = self._describe_gain(state, losses, losses.get_difference(0), EXTENSION_GAIN_METRIC)
        return {EXTENDED_VERSION: EMPTY}, figures

    def _describe_gain(
        self, state: RunState, losses: paired_losses.PairedLosses, difference: tuple[float, float], name: str
    ) -> dict[str, float]:
        """Return `difference` and its standard error as a gain for each fraud label, if there are enough."""
        if losses.fraud_count < MIN_FRAUD_COUNT:
            return {}
        example_count = self.algorithm.get_progress(state.arrays)[2].bank_example_count
        held_out_count = min(VALIDATION_SHARE * example_count, MAX_HELD_OUT_FRAUDS)
        scale = 1 / losses.bank_count / math.sqrt(max(held_out_count, losses.fraud_count / losses.bank_count))
        gain, margin = -scale * difference[0], INTERVAL_QUANTILE * scale * difference[1]
        return {name: gain, f"{name}_low": gain - margin, f"{name}_high": gain + margin}

    def _fit_correction(self, state: RunState, sums: Segments) -> tuple[Arrays, dict[str, float]]:
        assert isinstance(self.model, FraudModel)
        [packed] = self._list_candidates(state)
        model = unpack_candidate(packed)
        change = trusted_correction.fit_change(
            sums,
            state.arrays[CHANGE] if has_array(state.arrays, CHANGE) else np.zeros_like(model[CORRECTION]),
            get_head_coefficients(self.model.network, model),
            min(_compute_bank_ratio(self.algorithm, state.arrays, model), 1),
        )
        chosen = {} if has_array(state.arrays, DELIVERED) else {DELIVERED: packed}
        figures = {_CORRECTED_METRIC: float(change.any())}
        if self._tests_head_prior(state):
            losses = paired_losses.summarize_losses(sums, len(head_prior.PRECISION_FACTORS))
            factor = head_prior.choose_factor(losses) if losses.fraud_count >= MIN_FRAUD_COUNT else 1.0
            figures[head_prior.FACTOR_METRIC] = factor
            if factor > 1:
                precision = create_scalar(factor * get_scalar(model, HEAD_PRECISION))
                chosen = {DELIVERED: self._pack_model(state, model | {HEAD_PRECISION: precision})}
        return chosen | {CHANGE: change}, figures


def complete_step(
    stage: EvaluationState, state: RunState, changes: Arrays, figures: dict[str, float]
) -> StageResult:
    """Return the result of the round after `state`, which ends the first step of `stage`."""
    figures = stage.figures | figures
    if steps := stage.steps[1:]:
        return StageResult(replace(stage, steps=steps, figures=figures), changes, metrics=figures)
    training = replace(
        stage.training,
        evaluated_round=state.round + 1,
        has_evaluated_convergence=bool(get_scalar(state.arrays, CONVERGED)),
        is_further_cycle=False,
    )
    return StageResult(training, changes, metrics=figures)


def start_evaluation(
    training: TrainingState, steps: tuple[EvaluationStep, ...], algorithm: Fallowmere, state: RunState
) -> EvaluationState:
    """Return the state of an evaluation that follows the training round after `state`."""
    if not has_array(state.arrays, DELIVERED):
        return EvaluationState(steps, training, state.round + 1, has_parent=False)
    parent = unpack_candidate(state.arrays[DELIVERED])
    ratio, bank_count = _compute_bank_ratio(algorithm, state.arrays, parent), get_scalar(parent, BANK_COUNT)
    if not (is_first_revision(state.arrays) or restart.has_enough_banks(ratio * bank_count, bank_count)):
        return EvaluationState(steps, training, state.round + 1, True, ratio, lacks_banks=True)
    if restart.is_restarted(state.arrays):
        ratio = max(ratio, REVERSING_BANK_RATIO if _has_new_rows(state.arrays, training) else 1)
    return EvaluationState(steps, training, state.round + 1, has_parent=True, bank_ratio=ratio)


def add_absent_banks(stage: EvaluationState, absent_banks: AbsentBanks) -> EvaluationState:
    """Return the result `stage` of `start_evaluation`, whose counts do not show the `absent_banks`."""
    stage = replace(stage, absent_banks=absent_banks)
    return replace(stage, lacks_banks=True) if stage.has_parent and absent_banks.parent_count else stage


def _has_new_rows(arrays: Arrays, training: TrainingState) -> bool:
    """Return whether the run is a cold start on rows that its parent has not learned."""
    return restart.is_restarted(arrays) and restart.has_parent_sketch(arrays) and not training.evaluated_round


def _count_banks(algorithm: Fallowmere, arrays: Arrays) -> float:
    return presence.count_present_banks(arrays, algorithm.get_progress(arrays)[2].bank_count)


def _compute_bank_ratio(algorithm: Fallowmere, arrays: Arrays, model: Arrays) -> float:
    """Return the run's number of banks over that of `model`, or 1 if either is unknown."""
    run_count, model_count = _count_banks(algorithm, arrays), get_scalar(model, BANK_COUNT)
    return run_count / model_count if run_count and model_count else 1.0


def _get_view_name(index: int) -> str:
    return f"evaluation/candidate-{index}"


class _VersionScores(NamedTuple):
    losses: RowLosses
    trusted: TrustedLogits | None = None


@dataclass(frozen=True)
class EvaluationBank:
    """Implements `BankStage`. The bank's private state does not change."""

    stage: EvaluationState
    model: Model
    algorithm: Fallowmere

    def compute_upload(self, bank: Bank, task: BankTask) -> tuple[Segments, Arrays]:
        """Fit the bank's head to each candidate, and return its paired losses or its correction terms."""
        scaling = Scaling.from_arrays(task.scaling)
        problem = self.model.create_problem(bank.open_data(scaling))
        inputs = (
            self.algorithm.create_fit_inputs(decrypt_model(model, scaling, bank.category_key)[0])
            for model in self._iterate_models(task.arrays)
        )
        point, context = next(inputs)
        median = get_scalar(task.arrays, _MEDIAN_DISAGREEMENT)
        if self.stage.steps[0] == "correction":
            assert isinstance(problem, FraudProblem)
            terms = compute_correction_terms(problem, point, context, task.rng)
            weight = report_disagreement(terms.disagreement, median)[1]
            upload = trusted_correction.report_terms(terms, weight, task.layout)
            if head_prior.SEGMENTS[0].name in {segment.name for segment in task.layout.segments}:
                rows = _open_held_out_rows(problem, context, int(task.rng.integers(2**63)))
                upload |= head_prior.report_losses(rows, point, context, median)
            return upload, task.private
        seed = int(task.rng.integers(2**63))
        if self.stage.steps[0] in _VERSION_STEPS:
            delivered = _score_version(problem, point, context, seed)
            baseline = self._score_baseline(bank, task, seed)
            return _compare_versions(baseline, delivered, median), task.private
        rows = _open_held_out_rows(problem, context, seed)
        reference = rows.compute_losses(point, context)
        others = [rows.compute_losses(*item) for item in inputs]
        weight = report_disagreement(reference.disagreement, median)[1]
        if self.stage.steps[0] == "mixture":
            # The noise of many small banks would outweigh the only large one, whose difference is clipped.
            assert isinstance(problem, FraudProblem)
            full_weight_count = get_scalar(task.arrays, _FULL_WEIGHT_COUNT, 0.0)
            factor = compute_size_factor(problem.bank.train.positive_count, full_weight_count)
            reference, *others = (
                item._replace(losses=factor**2 * item.losses) for item in (reference, *others)
            )
        reference, *others = paired_losses.scale_to_largest_gain(reference, others)
        upload = paired_losses.report_losses(reference, others, weight)
        return upload | outlier_banks.report_outlier(task.layout, weight), task.private

    def _score_baseline(self, bank: Bank, task: BankTask, seed: int) -> _VersionScores:
        """Score the rows of `seed`, unless the baseline has fitted them or the bank lacks its key."""
        if has_stopping_rows_by_identity(packed := task.arrays[BASELINE]) != (
            STOPPING_ROWS_BY_IDENTITY in task.scaling
        ):
            return _VersionScores(NO_LOSSES)
        baseline = unpack_baseline(packed, bank.get_index().schema, self.model, self.algorithm)
        try:
            parameters, scaling = decrypt_model(baseline.parameters, baseline.scaling, bank.category_key)
        except InputError as error:
            warn_once(f"this bank cannot compare the run's model with its baseline: {error}")
            return _VersionScores(NO_LOSSES)
        point, context = baseline.algorithm.create_fit_inputs(parameters)
        problem = baseline.model.create_problem(bank.open_data(scaling))
        return _score_version(problem, point, context, seed)

    def _iterate_models(self, arrays: Arrays) -> Iterator[Arrays]:
        """Yield the reference and then the other models, one at a time: each can take 20 MB."""
        first = arrays[_get_view_name(0)]
        match self.stage.steps[0]:
            case "weighting":
                last_index = self.stage.model_count - 1
                for index in (last_index, *range(last_index)):
                    yield unpack_candidate(arrays[_get_view_name(index)])
            case "comparison":
                for share in (0.0, *self.stage.shares):
                    yield average_candidates([first, arrays[_get_view_name(1)]], [1 - share, share])
            case "mixture":
                yield from mixture.iterate_mixtures(
                    unpack_candidate(first), arrays, self.stage.get_tree_weights()
                )
            case "correction" | "baseline" | "extension":
                yield read_delivered_model(arrays | {DELIVERED: first})


def _score_version(
    problem: BilevelProblem, point: Arrays, context: RoundContext, seed: int
) -> _VersionScores:
    rows = _open_held_out_rows(problem, context, seed)
    if isinstance(rows, HeldOutNoisyRows):
        return _VersionScores(*rows.score_version(point, context))
    return _VersionScores(rows.compute_losses(point, context))


def _compare_versions(baseline: _VersionScores, delivered: _VersionScores, median: float) -> Segments:
    """Return the upload of the step `baseline`. A bank is an outlier only if it contradicts both models."""
    if not baseline.losses.is_fraud.size:
        return paired_losses.report_losses(NO_LOSSES, [NO_LOSSES], 1)
    weight = max(report_disagreement(item.losses.disagreement, median)[1] for item in (baseline, delivered))
    trusted, (old, new) = NO_LOSSES, (baseline.trusted, delivered.trusted)
    if old and new and np.array_equal(old.is_fraud, new.is_fraud):
        trusted = compare_corrections(old, new)
    return paired_losses.report_losses(baseline.losses, [delivered.losses], weight, trusted)


def _open_held_out_rows(problem: BilevelProblem, context: RoundContext, seed: int) -> HeldOutRows:
    if isinstance(problem, FraudProblem):
        return HeldOutNoisyRows(problem, context, np.random.default_rng(seed))
    return ReservedTrustedRows(problem, seed)
