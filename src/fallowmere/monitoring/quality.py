"""Compares the model's quality with that of random scores, and draws a conclusion."""

import statistics
from enum import StrEnum

import msgspec

from fallowmere.bilevel.default.monitor import REFERENCE_FRAUD_RATE
from fallowmere.monitoring.observation import Observation
from fallowmere.plurals import format_count
from fallowmere.protocol.settings import CONVERGED_METRIC
from fallowmere.training.quality import MAX_FALSE_POSITIVE_RATE, BankQuality, summarize_quality

PRECISION_METRIC = "held_out_average_precision"
RECALL_METRIC = "held_out_recall"
BANK_COUNT_METRIC = "held_out_bank_count"
VALIDATION_LOSS_METRIC = "validation_loss"
# Only the default algorithm of format version 1 reported this.
VERSION_ONE_METRIC = "diverged"
# With few frauds, random scores reach up to about this multiple of their expected value.
MIN_TRAINED_LIFT = 3.0
# A model is undertrained if its latest rounds made more than this share of the fall in validation loss.
RECENT_ROUND_COUNT, MAX_RECENT_GAIN_SHARE = 10, 0.1
# Random scores catch 3 of 19 frauds with a probability under 0.1%. A model that catches a tenth of all
# frauds seems to catch under 3% of 50 with a probability of 3%.
MIN_FRAUD_COUNT, MIN_CAUGHT_COUNT, MIN_UNTRAINED_FRAUD_COUNT = 20, 3, 50


class Basis(StrEnum):
    """The rows on which quality was measured."""

    TEST = "test"
    HELD_OUT = "held_out"
    ROUNDS = "rounds"  # The held-out rows of the latest cohorts, weighted to `REFERENCE_FRAUD_RATE`.


class Verdict(StrEnum):
    """What the measurement says about the model."""

    UNMEASURED = "unmeasured"
    UNTRAINED = "untrained"
    UNDERTRAINED = "undertrained"
    BETTER_THAN_RANDOM = "better_than_random"


class Measurement(msgspec.Struct, frozen=True):
    """Means over banks. `recall` is at a false-positive rate of 1%.

    Attributes:
        fraud_count: At least this many frauds were scored. None for a run of an earlier release.
    """

    basis: Basis
    average_precision: float
    random_average_precision: float
    recall: float | None
    fraud_count: int | None = None

    @property
    def lift(self) -> float:
        """The average precision as a multiple of that of random scores."""
        return self.average_precision / self.random_average_precision


class ModelQuality(msgspec.Struct, frozen=True):
    """The conclusion about the model, and its evidence."""

    verdict: Verdict
    conclusion: str
    explanation: str
    measurement: Measurement | None = None


_BASIS_DESCRIPTIONS = {
    Basis.TEST: "On the banks' test rows, mean average precision is",
    Basis.HELD_OUT: "No bank has test labels. On held-out trusted rows, mean average precision is about",
    Basis.ROUNDS: "On trusted rows that banks hold out of training, average precision is about",
}


def assess_quality(observation: Observation) -> ModelQuality:
    """Return the conclusion from the best available measurement."""
    measurement, sentences = _find_measurement(observation), []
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
    elif _is_near_random(measurement.lift, measurement.recall):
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
        sentences.append(
            f"{_BASIS_DESCRIPTIONS[measurement.basis]} {measurement.average_precision:.3f}, "
            f"against {measurement.random_average_precision:.3f} for random scores."
        )
    if not lack_of_evidence and observation.result and observation.result.banks:
        sentences.append(_describe_spread(observation.result.banks))
    return ModelQuality(verdict, conclusion, " ".join(sentences), measurement)


def _find_measurement(observation: Observation) -> Measurement | None:
    if (result := observation.result) and (banks := result.banks.values()):
        return Measurement(
            Basis.HELD_OUT if result.is_held_out else Basis.TEST,
            statistics.fmean(bank.average_precision for bank in banks),
            statistics.fmean(bank.fraud_rate for bank in banks),
            statistics.fmean(map(_get_recall, banks)),
            sum(bank.fraud_count or 0 for bank in banks) or None,
        )
    history = observation.history
    rounds, precisions = history.list_metric(PRECISION_METRIC)
    if not rounds or rounds[-1] < history.committed_rounds - RECENT_ROUND_COUNT:
        return None
    # Each bank reports one of its frauds, and may report the same one in every round.
    fraud_count = int(max(history.list_metric(BANK_COUNT_METRIC)[1][-RECENT_ROUND_COUNT:], default=0))
    return Measurement(
        Basis.ROUNDS,
        precisions[-1],
        REFERENCE_FRAUD_RATE,
        history.find_metric(RECALL_METRIC),
        fraud_count or None,
    )


def _get_recall(bank: BankQuality) -> float:
    """Prefer `interpolated_recall`: `recall` is 0 if over 1% of the legitimate rows share the top score."""
    return bank.recall if bank.interpolated_recall is None else bank.interpolated_recall


def _find_lack_of_evidence(observation: Observation, measurement: Measurement | None) -> str:
    """Return why `measurement` supports no verdict, or an empty string if it does."""
    history = observation.history
    if measurement is None:
        if rounds := history.list_metric(PRECISION_METRIC)[0]:
            return f"No bank has scored a held-out fraud since round {rounds[-1]:,}."
        return "No known round has scored a held-out fraud. A bank with few frauds holds out none."
    if (fraud_count := measurement.fraud_count) is None:
        # Without a count, only a test table or many banks are taken to have enough frauds.
        bank_count = len(observation.result.banks if observation.result else history.merged_counts)
        if measurement.basis is Basis.TEST or bank_count >= MIN_FRAUD_COUNT:
            return ""
        return "The run has not recorded how many frauds were scored, and there may be too few to judge."
    if _is_near_random(measurement.lift, measurement.recall):
        is_enough = fraud_count >= MIN_UNTRAINED_FRAUD_COUNT
    elif measurement.recall is None:
        is_enough = fraud_count >= MIN_FRAUD_COUNT
    else:
        random_count = MAX_FALSE_POSITIVE_RATE * fraud_count
        # Three standard deviations above the number of frauds that random scores catch.
        min_caught_count = max(MIN_CAUGHT_COUNT, random_count + 3 * random_count**0.5)
        is_enough = round(measurement.recall * fraud_count) >= min_caught_count
    if is_enough:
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


def _is_near_random(lift: float, recall: float | None) -> bool:
    """Prefer `recall`: few rows bias `lift` upward, and a high fraud rate bounds it."""
    return (lift if recall is None else recall / MAX_FALSE_POSITIVE_RATE) < MIN_TRAINED_LIFT


def _starts_from_trained_model(observation: Observation) -> bool:
    """Return whether the validation loss is relative to parameters that had already been trained."""
    history = observation.history
    first_round = next((item.round for item in history.rounds if item.metrics.get(VALIDATION_LOSS_METRIC)), 0)
    is_converted = history.find_metric(VERSION_ONE_METRIC) is not None
    return first_round > RECENT_ROUND_COUNT or is_converted or bool(observation.run.training.warm_start)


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


def _describe_spread(banks: dict[str, BankQuality]) -> str:
    precisions = [bank.average_precision for bank in banks.values()]
    percentile = summarize_quality(banks).p10_average_precision
    description = (
        f"Over {format_count(len(banks), 'bank')} it ranges from {min(precisions):.3f} to "
        f"{max(precisions):.3f}, and the 10th percentile is {percentile:.3f}."
    )
    weak_count = sum(
        _is_near_random(bank.average_precision / bank.fraud_rate, _get_recall(bank))
        for bank in banks.values()
    )
    if weak_count:
        description += f" At {format_count(weak_count, 'bank')} the model is close to random."
    return description
