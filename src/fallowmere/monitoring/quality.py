"""Compares the model's quality with that of random scores, and draws a conclusion."""

from enum import StrEnum

import msgspec

from fallowmere.monitoring.formatting import format_interval
from fallowmere.monitoring.measurement import (
    MIN_FRAUD_COUNT,
    PRECISION_METRIC,
    RECENT_ROUND_COUNT,
    Basis,
    Measurement,
    find_measurement,
    measure_banks,
    select_measured_banks,
)
from fallowmere.monitoring.observation import Observation, RunResult
from fallowmere.monitoring.selection import Selection, describe_selection, find_selection
from fallowmere.plurals import format_count
from fallowmere.protocol.settings import CONVERGED_METRIC
from fallowmere.training.quality import summarize_quality

VALIDATION_LOSS_METRIC = "validation_loss"
# Only the default algorithm of format version 1 reported this.
VERSION_ONE_METRIC = "diverged"
# A model is undertrained if its latest rounds made more than this share of the fall in validation loss.
MAX_RECENT_GAIN_SHARE = 0.1


class Verdict(StrEnum):
    """What the measurement says about the model."""

    UNMEASURED = "unmeasured"
    UNTRAINED = "untrained"
    UNDERTRAINED = "undertrained"
    BETTER_THAN_RANDOM = "better_than_random"


class ModelQuality(msgspec.Struct, frozen=True):
    """The conclusion about the model, and its evidence."""

    verdict: Verdict
    conclusion: str
    explanation: str
    measurement: Measurement | None = None
    selection: Selection | None = None


_BASIS_DESCRIPTIONS = {
    Basis.TEST: "On the banks' test rows, mean average precision is",
    Basis.HELD_OUT: "No bank has test labels. On held-out trusted rows, mean average precision is about",
    Basis.ROUNDS: "On trusted rows that banks hold out of training, and at an assumed fraud rate of 1%, "
    "average precision is about",
}


def assess_quality(observation: Observation) -> ModelQuality:
    """Return the conclusion from the best available measurement."""
    measurement, sentences = find_measurement(observation), []
    lack_of_evidence = _find_lack_of_evidence(observation, measurement)
    # An untrained model can beat random scores, because each bank fits a head to its random features.
    if evidence := _find_lack_of_training(observation):
        verdict, conclusion = Verdict.UNTRAINED, "The model is untrained: do not use it"
        sentences.append(evidence)
    elif lack_of_evidence or measurement is None:
        verdict, conclusion = Verdict.UNMEASURED, "The model's quality is not measured"
        if measurement:
            conclusion = "There are too few frauds to judge the model"
        sentences.append(lack_of_evidence)
    elif measurement.is_near_random:
        verdict, conclusion = Verdict.UNTRAINED, "The model is still untrained"
        if observation.has_finished:
            conclusion = "The model is untrained: do not use it"
        sentences.append("It is little or no better than random.")
    elif _has_ended_early(observation):
        verdict, conclusion = Verdict.UNDERTRAINED, "The model is undertrained: training ended too early"
        sentences.append("It had not converged. Resume the run with more rounds.")
    else:
        verdict = Verdict.BETTER_THAN_RANDOM
        conclusion = f"The model finds fraud with {measurement.lift:.0f} times the precision of random scores"
    if measurement:
        sentences.append(_describe_measurement(measurement))
        if not lack_of_evidence and observation.result and observation.result.banks:
            sentences.append(_describe_spread(observation.result, measurement.basis))
    if selection := find_selection(observation.history):
        sentences.append(describe_selection(selection))
    return ModelQuality(verdict, conclusion, " ".join(filter(None, sentences)), measurement, selection)


def _describe_measurement(measurement: Measurement) -> str:
    description = (
        f"{_BASIS_DESCRIPTIONS[measurement.basis]} {measurement.average_precision:.3f}, "
        f"against {measurement.random_average_precision:.3f} for random scores."
    )
    if measurement.average_precision_interval is None or measurement.fraud_count is None:
        return description
    frauds = format_count(measurement.fraud_count, "fraud")
    return (
        f"{description} That rests on {'at least ' * (measurement.basis is Basis.ROUNDS)}{frauds} "
        f"({format_interval(measurement.average_precision_interval, '.3f')})."
    )


def _find_lack_of_evidence(observation: Observation, measurement: Measurement | None) -> str:
    """Return why `measurement` supports no verdict, or an empty string if it does."""
    history = observation.history
    if measurement is None:
        if rounds := history.list_metric(PRECISION_METRIC)[0]:
            return f"No bank has scored a held-out fraud since round {rounds[-1]:,}."
        if (algorithm := observation.run.training.algorithm) != "default":
            return (
                f"The algorithm {algorithm!r} does not measure it during training. "
                "A bank can, with `fallowmere evaluate`."
            )
        return "No known round has scored a held-out fraud. A bank with few frauds holds out none."
    if (fraud_count := measurement.fraud_count) is None:
        # Without a count, only a test table or many banks are taken to have enough frauds.
        bank_count = len(observation.result.banks if observation.result else history.merged_counts)
        if measurement.basis is Basis.TEST or bank_count >= MIN_FRAUD_COUNT:
            return ""
        return "The run has not recorded how many frauds were scored, and there may be too few to judge."
    if measurement.shows_trained_model or measurement.shows_untrained_model:
        return ""
    if measurement.basis is Basis.ROUNDS:
        banks = format_count(fraud_count, "bank")
        return f"Recent rounds have a held-out fraud from only {banks}: too few to judge."
    return f"The rows that were scored have only {format_count(fraud_count, 'fraud')}: too few to judge."


def _list_validation_losses(observation: Observation) -> list[float]:
    """Return the curve, which is relative to the initial parameters, or nothing if it was never measured."""
    _, losses = observation.history.list_metric(VALIDATION_LOSS_METRIC)
    # Earlier releases stored 0 for a round without a measurement.
    return [0.0, *losses] if any(losses) else []


def _starts_from_trained_model(observation: Observation) -> bool:
    """Return whether the validation loss is relative to parameters that had already been trained."""
    history = observation.history
    first_round = next((item.round for item in history.rounds if item.metrics.get(VALIDATION_LOSS_METRIC)), 0)
    is_converted = history.find_metric(VERSION_ONE_METRIC) is not None
    has_parent = observation.run.training.warm_start or (history.spec and history.spec.parent_model)
    return first_round > RECENT_ROUND_COUNT or is_converted or bool(has_parent)


def _find_lack_of_training(observation: Observation) -> str | None:
    """Return what shows that a finished run has not improved its random initial parameters."""
    if not observation.has_finished or _starts_from_trained_model(observation):
        return None
    if observation.committed_rounds <= 1:
        return "The only round fitted the scaling of the features, and took no training step."
    points = observation.history.rounds[2:]
    if points and all(point.metrics.get("skipped") for point in points):
        return "Every round after the first was skipped."
    losses = _list_validation_losses(observation)
    if losses and min(losses) >= 0:
        return "Its validation loss never fell below that of the initial parameters."
    return None


def _has_ended_early(observation: Observation) -> bool:
    history = observation.history
    if not observation.has_finished or history.find_metric(CONVERGED_METRIC):
        return False
    if observation.committed_rounds <= RECENT_ROUND_COUNT:
        return True
    if _starts_from_trained_model(observation) or not (losses := _list_validation_losses(observation)):
        return False
    recent_gain, total_gain = losses[-RECENT_ROUND_COUNT - 1 :][0] - losses[-1], max(losses) - losses[-1]
    return recent_gain > MAX_RECENT_GAIN_SHARE * total_gain


def _describe_spread(result: RunResult, basis: Basis) -> str:
    measured = select_measured_banks(result)
    sentences = []
    if len(measured) > 1:
        precisions = [bank.average_precision for bank in measured.values()]
        percentile = summarize_quality(measured).p10_average_precision
        sentences.append(
            f"Over {format_count(len(measured), 'bank')} it ranges from {min(precisions):.3f} to "
            f"{max(precisions):.3f}, and the 10th percentile is {percentile:.3f}."
        )
    if weak_count := sum(measure_banks([bank], basis).shows_untrained_model for bank in measured.values()):
        sentences.append(f"At {format_count(weak_count, 'bank')} the model is close to random.")
    if unmeasured_count := len(result.banks) - len(measured):
        sentences.append(
            f"The quality at {format_count(unmeasured_count, 'bank')} with fewer than {MIN_FRAUD_COUNT} "
            "scored frauds is unknown."
        )
    return " ".join(sentences)
