"""The measured quality of a model, with its uncertainty and what random scores would reach."""

import math
import statistics
from collections.abc import Collection
from enum import StrEnum
from typing import NamedTuple

import msgspec

from fallowmere.bilevel.default.monitor import DECAY, REFERENCE_FRAUD_RATE
from fallowmere.intervals import Interval, compute_count_interval, compute_share_interval
from fallowmere.monitoring.history import History
from fallowmere.monitoring.observation import Observation, RunResult
from fallowmere.stages.states import EVALUATION_ROUNDS_METRIC
from fallowmere.training.quality import MAX_FALSE_POSITIVE_RATE, BankQuality

PRECISION_METRIC = "held_out_average_precision"
RECALL_METRIC = "held_out_recall"
BANK_COUNT_METRIC = "held_out_bank_count"
# An older figure describes an earlier model.
RECENT_ROUND_COUNT = 10
# Under this multiple of the recall of random scores, a model is of no use.
MIN_TRAINED_LIFT = 3.0
MIN_CAUGHT_COUNT, MIN_UNTRAINED_FRAUD_COUNT = 3, 50
# With fewer frauds, a bank's average precision is mostly noise.
MIN_FRAUD_COUNT = 20
# The probability that random scores pass for better than random.
MAX_FALSE_ALARM_RATE = 0.005
# A model is untrained only if the interval of its recall is below this.
MIN_USEFUL_RECALL = 0.1
_EULER_CONSTANT = 0.5772156649


class Basis(StrEnum):
    """The rows on which quality was measured."""

    TEST = "test"
    HELD_OUT = "held_out"
    ROUNDS = "rounds"  # The held-out rows of the latest cohorts, weighted to `REFERENCE_FRAUD_RATE`.


class Measurement(msgspec.Struct, frozen=True):
    """The mean average precision over banks, and the share of all frauds caught at 1% false positives.

    Attributes:
        fraud_count: At least this many frauds were scored. It and the 95% intervals are None for a run of an
            earlier release.
        random_recall: The expected `recall` of random scores. It exceeds 1% with few legitimate rows.
        dispersion: For random scores, the variance of the number of caught frauds over its mean, at least 1.
    """

    basis: Basis
    average_precision: float
    random_average_precision: float
    recall: float | None
    fraud_count: int | None = None
    average_precision_interval: Interval | None = None
    recall_interval: Interval | None = None
    random_recall: float = MAX_FALSE_POSITIVE_RATE
    dispersion: float = 1.0

    @property
    def lift(self) -> float:
        """The average precision as a multiple of that of random scores."""
        return self.average_precision / self.random_average_precision

    @property
    def is_near_random(self) -> bool:
        """Whether the point estimate is. `recall` decides, because a high fraud rate bounds `lift`."""
        return (self.lift if self.recall is None else self.recall / self.random_recall) < MIN_TRAINED_LIFT

    @property
    def shows_untrained_model(self) -> bool:
        """Whether the model is near random, and enough frauds exclude a useful recall."""
        if self.recall_interval is None or (self.fraud_count or 0) < MIN_UNTRAINED_FRAUD_COUNT:
            return False
        return self.is_near_random and self.recall_interval[1] < MIN_USEFUL_RECALL

    @property
    def shows_trained_model(self) -> bool:
        """Whether the model is not near random, and catches more frauds than chance explains."""
        if self.recall is None or self.fraud_count is None or self.is_near_random:
            return False
        caught_count = self.recall * self.fraud_count
        # The lower end of a two-sided interval leaves half of the rate as a margin for the approximations.
        min_count, _ = compute_count_interval(caught_count / self.dispersion, 1 - MAX_FALSE_ALARM_RATE)
        is_significant = min_count * self.dispersion > self.random_recall * self.fraud_count
        return round(caught_count) >= MIN_CAUGHT_COUNT and is_significant


class _RandomScores(NamedTuple):
    """What random scores reach at one bank: the mean and variance of the caught frauds, and the mean AP."""

    caught_count: float
    caught_variance: float
    average_precision: float


def select_measured_banks(result: RunResult | None) -> dict[str, BankQuality]:
    """Return the banks that have enough scored frauds. Without a count, only a test table is taken to."""
    if result is None:
        return {}
    unknown_count = 0 if result.is_held_out else MIN_FRAUD_COUNT
    return {
        name: bank
        for name, bank in result.banks.items()
        if (bank.fraud_count or unknown_count) >= MIN_FRAUD_COUNT
    }


def find_measurement(observation: Observation) -> Measurement | None:
    """Return the best available measurement."""
    if (result := observation.result) and result.banks:
        return measure_banks(result.banks.values(), Basis.HELD_OUT if result.is_held_out else Basis.TEST)
    return _measure_rounds(observation.history)


def measure_banks(banks: Collection[BankQuality], basis: Basis) -> Measurement:
    """Return the measurement over the nonempty `banks`."""
    precision = statistics.fmean(bank.average_precision for bank in banks)
    recalls, counts = list(map(_get_recall, banks)), [bank.fraud_count or 0 for bank in banks]
    if not all(counts):
        fraud_rate = statistics.fmean(bank.fraud_rate for bank in banks)
        return Measurement(basis, precision, fraud_rate, statistics.fmean(recalls))
    fraud_count, recall = sum(counts), statistics.fmean(recalls, counts)
    random = _RandomScores(*map(sum, zip(*map(_predict_random_scores, banks), strict=True)))
    return Measurement(
        basis,
        precision,
        random.average_precision / len(banks),
        recall,
        fraud_count,
        # A bank's average precision is a mean over its frauds (Boyd, Eng and Page, 2013).
        compute_share_interval(precision, len(banks) * statistics.harmonic_mean(counts)),
        _compute_recall_interval(recall, banks),
        random.caught_count / fraud_count,
        max(random.caught_variance / random.caught_count, 1.0),
    )


def _compute_recall_interval(recall: float, banks: Collection[BankQuality]) -> Interval:
    """Allow for each bank's threshold, whose false-positive rate is uncertain by 1 / sqrt(its rank).

    The odds of catching a fraud are taken to be proportional to that rate.
    """
    counts = [_count_rows(bank) for bank in banks]
    total_count = sum(fraud_count for fraud_count, _ in counts)
    rate_variance = sum(
        (fraud_count / total_count) ** 2 / _get_threshold_rank(legitimate_count)
        for fraud_count, legitimate_count in counts
    )
    return compute_share_interval(recall, 1 / (1 / total_count + recall * (1 - recall) * rate_variance))


def _count_rows(bank: BankQuality) -> tuple[int, int]:
    """Return the frauds and the legitimate rows."""
    fraud_count = bank.fraud_count or 0
    return fraud_count, round(fraud_count / bank.fraud_rate) - fraud_count


def _get_threshold_rank(legitimate_count: int) -> int:
    """Return the rank of the highest legitimate row that is not flagged."""
    return math.floor(MAX_FALSE_POSITIVE_RATE * legitimate_count) + 1


def _get_recall(bank: BankQuality) -> float:
    """Prefer `interpolated_recall`: `recall` is 0 if over 1% of the legitimate rows share the top score."""
    return bank.recall if bank.interpolated_recall is None else bank.interpolated_recall


def _predict_random_scores(bank: BankQuality) -> _RandomScores:
    """The frauds above a given rank of the legitimate rows have a beta-binomial distribution."""
    fraud_count, legitimate_count = _count_rows(bank)
    row_count = fraud_count + legitimate_count
    recall = _get_threshold_rank(legitimate_count) / (legitimate_count + 1)
    variance = fraud_count * recall * (1 - recall) * (row_count + 1) / (legitimate_count + 2)
    harmonic_number = math.log(row_count) + _EULER_CONSTANT + 1 / (2 * row_count)
    precision = (fraud_count - 1 + legitimate_count * harmonic_number / row_count) / (row_count - 1)
    return _RandomScores(fraud_count * recall, variance, precision)


def _measure_rounds(history: History) -> Measurement | None:
    rounds, precisions = history.list_metric(PRECISION_METRIC)
    # The evaluation and the trees leave the network's training, and do not measure these figures.
    later_points = history.rounds[rounds[-1] : -1] if rounds else []
    training_count = sum(EVALUATION_ROUNDS_METRIC not in point.metrics for point in later_points)
    if not rounds or training_count > RECENT_ROUND_COUNT:
        return None
    precision, recall = precisions[-1], history.find_metric(RECALL_METRIC)
    rounds, bank_counts = history.list_metric(BANK_COUNT_METRIC)
    if recall is None or not rounds:
        return Measurement(Basis.ROUNDS, precision, REFERENCE_FRAUD_RATE, recall)
    # Each bank reports one of its frauds, and may report the same one in every round. The figures are moving
    # averages, in which one fraud then weighs as much as in a sample of this size.
    fraud_count = round(statistics.fmean(bank_counts, [DECAY ** (rounds[-1] - number) for number in rounds]))
    return Measurement(
        Basis.ROUNDS,
        precision,
        REFERENCE_FRAUD_RATE,
        recall,
        fraud_count,
        compute_share_interval(precision, fraud_count),
        compute_share_interval(recall, fraud_count),
    )
