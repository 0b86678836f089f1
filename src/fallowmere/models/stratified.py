"""A classifier on one bank's data: class-stratified batches, held-out scores and calibration.

Both losses give the frauds a fixed share of their mass, whatever the bank's fraud rate. Logits are
therefore comparable across banks, and become probabilities when `calibrate` adds the bank's base rate.
"""

import logging
import math
import zlib
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Protocol, Self

import numpy as np

from fallowmere.bilevel.arrays import get_scalar
from fallowmere.bilevel.problem import (
    HEAD,
    POSITIVE_RATIO,
    RATE_CALIBRATION,
    Arrays,
    HeldOutScores,
    Sample,
    Vector,
)
from fallowmere.data.bank import BankData
from fallowmere.data.row_keys import STOPPING_BIT
from fallowmere.data.rows import Records, Rows, concatenate_rows
from fallowmere.models.bank_cache import cache_per_bank
from fallowmere.models.base_rate import Enrichment, LogitHistogram, estimate_enrichment
from fallowmere.models.input_limits import LogitFunction, fit_input_limits
from fallowmere.models.logistic import apply_sigmoid as apply_sigmoid
from fallowmere.models.logistic import fit_shift as fit_shift
from fallowmere.models.row_identity import add_row_keys

POSITIVE_SHARE = 0.08
TRAIN_BATCH = (32, 160)  # Frauds and legitimate rows.
TRUSTED_BATCH = (8, 56)
HALF_MASS_COUNT = 20  # A loss over this many distinct frauds counts half as much as one over very many.
MAX_HELD_OUT_ROWS = 1024
MAX_CALIBRATION_ROWS = 16384
SECRET_ROW_COUNT = 16
MIN_ENRICHED_PRECISION = 0.5  # Beside an enriched trusted table, the least fraud rate over the label rate.
MIN_CREDIBLE_LABEL_COUNT, LOST_LABEL_RATIO, MAX_ORDINARY_FRAUD_ODDS = 20, 4, 0.15

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class BatchLayout:
    """What all batches of a sample have in common: `train_count` noisy rows, then the trusted rows."""

    train_count: int
    coefficients: Vector  # Each row's coefficient in its loss.


@dataclass(frozen=True)
class CalibrationRows:
    """The logits of uniform samples of a bank's training and trusted rows.

    Attributes:
        labels: Those of the trusted rows.
        label_rate: The share of the training rows that have a fraud label.
        is_label_rate_credible: See `_is_label_rate_credible`. `label_rate` is smoothed, and never 0 or 1.
    """

    train_logits: Vector
    trusted_logits: Vector
    labels: Vector
    label_rate: float
    is_label_rate_credible: bool = True

    def solve_shift(self, rate: float, start: float) -> float:
        """Return the shift within 30 of `start` at which the training rows have the mean score `rate`."""
        return fit_shift(self.train_logits, rate * len(self.train_logits), start, math.inf)

    def estimate_enrichment(self, prior_shift: float) -> Enrichment:
        """Return whether and how much the trusted table overstates the log-odds of fraud."""
        if not self.is_label_rate_credible:
            return Enrichment()
        trusted, population = map(LogitHistogram.from_logits, (self.trusted_logits, self.train_logits))
        fraud_count = float(self.labels.sum())
        enrichment = estimate_enrichment(trusted, fraud_count, population, self.limit_shift(prior_shift))
        if note := enrichment.describe_effect():
            _logger.warning("warning: %s", note)
        return enrichment

    def limit_shift(self, prior_shift: float) -> float:
        """Return `prior_shift`, raised if it takes most fraud labels for false."""
        return max(prior_shift, self.solve_shift(MIN_ENRICHED_PRECISION * self.label_rate, prior_shift))


class Classifier(Protocol):
    """The architecture behind a `StratifiedProblem`."""

    def compute_logits(self, parameters: Arrays, rows: Rows) -> Vector:
        """Return the logit of each of `rows`, given the full SCORED_BLOCKS."""

    def shift_logits(self, head: Vector, shift: float) -> Vector:
        """Return a HEAD block whose logits are greater by `shift`."""

    def create_sample(self, rows: Rows, layout: BatchLayout) -> Sample:
        """Return the derivatives on `rows`, which holds the batches one after another."""


def compute_mass(distinct_count: int) -> float:
    """Return the total weight of a loss whose rarer class has `distinct_count` rows at the bank."""
    return distinct_count / (distinct_count + HALF_MASS_COUNT)


def compute_coefficients(is_positive: Vector, mass: float) -> Vector:
    """Return each row's coefficient in a loss of total weight `mass`."""
    positive_count = float(is_positive.sum())
    positive = POSITIVE_SHARE / max(positive_count, 1)
    negative = (1 - POSITIVE_SHARE) / max(len(is_positive) - positive_count, 1)
    return (mass * np.where(is_positive, positive, negative)).astype(np.float32)


@dataclass(frozen=True)
class StratifiedProblem:
    """Implements `fallowmere.bilevel.problem.BilevelProblem`."""

    classifier: Classifier
    bank: BankData
    has_stopping_rows: bool = field(default=False, kw_only=True)
    has_input_limits: bool = field(default=False, kw_only=True)

    @property
    def batches_per_epoch(self) -> float:
        """The number of batches after which the rows of one class repeat."""
        train = self.bank.train
        return min(train.positive_count / TRAIN_BATCH[0], train.negative_count / TRAIN_BATCH[1])

    @property
    def secret_seed(self) -> int:
        """See `compute_secret_seed`."""
        return compute_secret_seed(self.bank)

    def draw_sample(self, rng: np.random.Generator, batch_count: int) -> Sample:
        """Draw `batch_count` batches, each with fixed numbers of noisy and trusted rows of each class."""
        parts, orders, coefficients, start = [], [], [], 0
        for table, (positives, negatives) in (
            (self.bank.train.select_unused_rows(), TRAIN_BATCH),
            (self.bank.trusted, TRUSTED_BATCH),
        ):
            records = table.sample_class_records(rng, positives * batch_count, negatives * batch_count)
            if self.has_stopping_rows and table is self.bank.trusted:
                records = _replace_stopping_rows(records)
            rows = table.transform_records(records)
            by_class = [np.flatnonzero(rows.label == label).reshape(batch_count, -1) for label in (1, 0)]
            order = np.hstack(by_class)
            has_both_classes = all(indices.size for indices in by_class)
            mass = has_both_classes * compute_mass(min(table.positive_count, table.negative_count))
            coefficients.append(compute_coefficients(rows.label[order[0]], mass))
            parts.append(rows)
            orders.append(start + order)
            start += len(rows)
        layout = BatchLayout(len(coefficients[0]), np.concatenate(coefficients))
        return self.classifier.create_sample(concatenate_rows(parts)[np.hstack(orders).ravel()], layout)

    def score_held_out(self, parameters: Arrays) -> HeldOutScores:
        """Evaluate `parameters` on the held-out trusted rows."""
        rows = self.bank.held_out.read(MAX_HELD_OUT_ROWS)
        return score_logits(self.classifier.compute_logits(parameters, rows), rows.label)

    def reserve_stopping_rows(self) -> Self:
        """Return a problem whose batches lack the trusted rows of `score_stopping_rows`."""
        return replace(self, has_stopping_rows=True)

    def score_stopping_rows(self, parameters: Arrays) -> HeldOutScores:
        """Evaluate `parameters` on the trusted rows that are reserved for the stopping rule."""
        records = self.bank.trusted.cache.read_records(MAX_CALIBRATION_ROWS)
        rows = self.bank.trusted.transform_records(records[records["is_stopping_row"] & STOPPING_BIT > 0])
        return score_logits(self.classifier.compute_logits(parameters, rows), rows.label)

    def calibrate(self, parameters: Arrays) -> Arrays:
        """Shift the head's shared bias to its posterior mode on the trusted rows.

        The prior, which decides at a bank with few trusted frauds, is centered on the shift that undoes the
        class balancing at the noisy fraud rate. POSITIVE_RATIO corrects that shift.
        """
        parameters = self.add_input_limits(parameters)
        if RATE_CALIBRATION in parameters:
            return self._calibrate_to_rate(parameters)
        rows, prior_shift = self.read_calibration_rows(parameters), self.compute_prior_shift(parameters)
        shift = rows.estimate_enrichment(prior_shift).blend_shifts(
            fit_shift(rows.trusted_logits, float(rows.labels.sum()), prior_shift),
            rows.limit_shift(prior_shift),
        )
        return {**parameters, HEAD: self.classifier.shift_logits(parameters[HEAD], shift)}

    def add_input_limits(self, parameters: Arrays) -> Arrays:
        """Return `parameters` with the blocks of `fit_input_limits`, if the classifier applies them."""
        if not self.has_input_limits:
            return parameters
        return parameters | fit_input_limits(self.bank, self.create_logit_estimator(parameters))

    def create_logit_estimator(self, parameters: Arrays) -> LogitFunction:
        """Return a function for many calls, whose logits may have an error of a percent."""
        return partial(self.classifier.compute_logits, parameters)

    def compute_prior_shift(self, parameters: Arrays) -> float:
        """Return the shift of the logits that is expected without trusted rows."""
        return self.compute_balance_shift() + math.log(get_scalar(parameters, POSITIVE_RATIO, 1.0))

    def read_calibration_rows(self, parameters: Arrays) -> CalibrationRows:
        """Return the logits of fixed samples of both tables."""
        train, trusted = (table.read(MAX_CALIBRATION_ROWS) for table in (self.bank.train, self.bank.trusted))
        train_logits, trusted_logits = (
            self.classifier.compute_logits(parameters, add_row_keys(rows)) for rows in (train, trusted)
        )
        counts = self.bank.train.positive_count + 1, self.bank.train.negative_count + 1
        return CalibrationRows(
            train_logits,
            trusted_logits,
            trusted.label,
            counts[0] / sum(counts),
            _is_label_rate_credible(self.bank),
        )

    def _calibrate_to_rate(self, parameters: Arrays) -> Arrays:
        """Shift the bias until the mean score on the less fitted table is the posterior fraud rate.

        For overconfident logits, a prior on the shift is far off. This prior is on the rate.
        """
        rows = self.read_calibration_rows(parameters)
        prior = math.log((self.bank.train.positive_count + 1) / (self.bank.train.negative_count + 1))
        label_shift, logits = rows.solve_shift(rows.label_rate, prior), rows.train_logits
        log_odds = fit_shift(np.zeros_like(rows.labels), float(rows.labels.sum()), prior)
        rate = 1 / (1 + math.exp(-log_odds))
        # Rows among which less than one fraud is expected do not show the high scores.
        if get_scalar(parameters, RATE_CALIBRATION) and rate * len(rows.labels) >= 1:
            logits = rows.trusted_logits
        shift = rows.estimate_enrichment(label_shift).blend_shifts(
            fit_shift(logits, rate * len(logits), prior, math.inf), label_shift
        )
        return {**parameters, HEAD: self.classifier.shift_logits(parameters[HEAD], shift)}

    def compute_balance_shift(self) -> float:
        """Return the shift of the logits that undoes the class balancing at the noisy fraud rate."""
        train = self.bank.train
        noisy_odds = (train.positive_count + 1) / (train.negative_count + 1)
        return math.log(noisy_odds * (1 - POSITIVE_SHARE) / POSITIVE_SHARE)


def _is_label_rate_credible(bank: BankData) -> bool:
    """Return whether the training labels give a fraud rate that an enriched trusted table could exceed.

    Enrichment draws on the frauds that a bank knows. If it knows several times its few fraud labels, and
    they are an ordinary share of the trusted rows, the training table has lost its labels.
    """
    train, trusted = bank.train, bank.trusted
    has_lost_labels = (
        train.positive_count < min(MIN_CREDIBLE_LABEL_COUNT, trusted.positive_count / LOST_LABEL_RATIO)
        and trusted.positive_count < MAX_ORDINARY_FRAUD_ODDS * trusted.negative_count
    )
    return bool(train.positive_count and train.negative_count and not has_lost_labels)


def _replace_stopping_rows(records: Records) -> Records:
    """Return `records` without the stopping rows. The other rows of each class repeat to keep its size."""
    parts = []
    for label in (1, 0):
        has_label = records["label"] == label
        indices = np.flatnonzero(has_label & (records["is_stopping_row"] & STOPPING_BIT == 0))
        parts.append(np.resize(indices, has_label.sum() if len(indices) else 0))
    return records.take(np.concatenate(parts))


@cache_per_bank
def compute_secret_seed(bank: BankData) -> int:
    """Return a number that stays the same while the bank's rows do, and that no server can derive.

    It reads unscaled values, because the last bits of scaled ones depend on the processor.
    """
    records = bank.trusted.cache.read_records(SECRET_ROW_COUNT)
    if len(records) < SECRET_ROW_COUNT // 2:
        records = bank.train.cache.read_records(SECRET_ROW_COUNT)
    return zlib.crc32(records["numeric"].tobytes() + records["categorical"].tobytes())


def score_logits(logits: Vector, labels: Vector) -> HeldOutScores:
    """Return the class-balanced loss of `logits`."""
    is_fraud = labels > 0
    mass = compute_mass(int(min(is_fraud.sum(), (~is_fraud).sum())))
    losses = np.logaddexp(0, np.where(is_fraud, -logits, logits))
    return HeldOutScores(float(compute_coefficients(labels, mass) @ losses), mass, logits, is_fraud)
