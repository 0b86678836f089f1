"""Draws a bank's rows for the likelihood. The source weights set the rate at which fraud labels are drawn."""

import math
from dataclasses import dataclass, replace

import numpy as np

from fallowmere.bilevel.default.objective import FIRST_REVISION, RoundContext
from fallowmere.bilevel.default.stopping import MAX_VALIDATION_EXAMPLES, VALIDATION_SHARE
from fallowmere.bilevel.problem import Matrix, Vector
from fallowmere.data.bank import BankData, StratifiedRows
from fallowmere.data.rows import Records, Rows
from fallowmere.models.fraud.label_delay import estimate_reporting_curves
from fallowmere.models.fraud.network import Indices
from fallowmere.models.fraud.source_assignment import SourceAssignment, estimate_source_assignment
from fallowmere.models.logistic import apply_sigmoid

MAX_SOURCE_COUNT = 32  # Sources are ranked, so up to this many have parameters of their own.
LEGITIMATE_MASS = 10.0  # The total weight of the legitimate labels over that of the fraud labels.
MAX_LEGITIMATE_RATIO, MIN_LEGITIMATE_ROWS = 32, 1000
VALIDATION_LEGITIMATE_RATIO = 8
MIN_SOURCE_WEIGHT = 0.03
HALF_INFORMATION_LOGIT = 2
MISSED_LOGIT = -1.0  # The prior log-odds that a fraud never gets a fraud label.


@dataclass(frozen=True)
class NoisyRows:
    """A case-control sample: the fraud labels, then the legitimate ones.

    Attributes:
        sources: The source of each outcome from 1 on.
        outcomes: 0 for a legitimate label, otherwise 1 plus the index in `sources`.
        weights: Each row's coefficient in the loss. Those of the fraud labels sum to `example_count`.
        example_count: The effective number of fraud labels (Kish, 1965).
        log_masses: For each source, the logarithm of its total weight over that of the legitimate labels.
        log_odds: The same in the bank's table, once all labels have arrived.
        assignment: Which rows each source labels, or None if that does not depend on the features.
        delay_offsets: See `Observations`.
    """

    rows: Rows
    sources: Indices
    outcomes: Indices
    weights: Vector
    example_count: float
    log_masses: Vector
    log_odds: Vector
    assignment: SourceAssignment | None = None
    delay_offsets: Matrix | None = None

    @property
    def shares(self) -> Vector:
        """Each source's share of the total weight of the fraud labels."""
        return np.float32(LEGITIMATE_MASS) * np.exp(self.log_masses)

    def compute_null_loss(self) -> float:
        """Return the loss of a model that reads no features."""
        log_probabilities = np.pad(self.log_masses, (1, 0)) - math.log1p(1 / LEGITIMATE_MASS)
        return -float(self.weights @ log_probabilities[self.outcomes])


def convert_source_logits(logits: Vector) -> Vector:
    """Return the source weights for values of the SOURCE_WEIGHTS block."""
    return MIN_SOURCE_WEIGHT + apply_sigmoid(logits)


def compute_source_rates(
    table: StratifiedRows, source_logits: Vector, offset_means: Vector, fraud_count: int
) -> Vector:
    """Return the relative rate of each source's fraud labels in a sample of `fraud_count`.

    A sample that cannot hold all of them prefers precise sources, whose rows have more information.
    """
    fraud, legitimate = np.split(offset_means[-2 * MAX_SOURCE_COUNT :], 2)
    omitted_share = max(1 - fraud_count / max(table.positive_count, 1), 0)
    information = apply_sigmoid(fraud - legitimate - HALF_INFORMATION_LOGIT) ** omitted_share
    return (convert_source_logits(source_logits) * information).astype(np.float32)


def draw_training_rows(table: StratifiedRows, context: RoundContext, rng: np.random.Generator) -> NoisyRows:
    """Return the rows of one round, none of which is held out."""
    options = context.options
    rates = compute_source_rates(table, context.weighting, context.offset_means, options.fraud_rows)
    return draw_noisy_rows(table, rates, options.fraud_rows, options.legitimate_rows, rng, is_held_out=False)


def add_source_model(sample: NoisyRows, bank: BankData, context: RoundContext) -> NoisyRows:
    """Return `sample` with its `assignment`, unless the run began before that was estimated."""
    if context.revision == FIRST_REVISION:
        return sample
    return replace(sample, assignment=estimate_source_assignment(bank, MAX_SOURCE_COUNT))


def draw_validation_rows(table: StratifiedRows) -> NoisyRows:
    """Return held-out rows that are the same in every round, whatever the source weights."""
    count, rates = round(MAX_VALIDATION_EXAMPLES / VALIDATION_SHARE), np.ones(MAX_SOURCE_COUNT, np.float32)
    rng = np.random.default_rng(0)
    return draw_noisy_rows(table, rates, count, VALIDATION_LEGITIMATE_RATIO * count, rng, is_held_out=True)


def draw_noisy_rows(
    table: StratifiedRows,
    source_rates: Vector,
    fraud_count: int,
    legitimate_count: int,
    rng: np.random.Generator,
    is_held_out: bool | None = None,
) -> NoisyRows:
    """Draw about `fraud_count` and `legitimate_count` distinct rows, and filter them by `is_held_out`."""
    strata = [stratum for stratum in table.strata if stratum.label]
    columns = [
        (stratum.source % MAX_SOURCE_COUNT, stratum.row_count, stratum.record_count) for stratum in strata
    ]
    ranks, row_counts, record_counts = np.array(columns, np.intp).reshape(-1, 3).T
    shares = row_counts * source_rates[ranks]
    shares /= shares.sum() or 1
    counts = np.minimum(np.ceil(fraud_count * shares).astype(np.intp), record_counts)
    available_count = sum(stratum.record_count for stratum in table.strata if not stratum.label)
    useful_count = max(MAX_LEGITIMATE_RATIO * int(counts.sum()), MIN_LEGITIMATE_ROWS)
    legitimate = table.cache.sample_classes(rng, 0, min(legitimate_count, useful_count, available_count))
    frauds = table.sample_stratum_records(rng, [*counts.tolist(), *[0] * (len(table.strata) - len(strata))])
    records = np.concatenate([frauds, legitimate])
    groups = np.repeat(np.arange(len(strata) + 1), [*counts, len(legitimate)])
    if is_held_out is not None:
        kept = np.flatnonzero(records["is_stopping_row"] == is_held_out)
        records, groups = records.take(kept), groups[kept]
    rows = table.transform_records(records)
    scale = 1 / np.sum(shares**2 / counts) if strata and available_count else 0
    weights = (scale * np.append(shares / counts, LEGITIMATE_MASS / max(len(legitimate), 1)))[groups]
    sources, indices = np.unique(ranks, return_inverse=True)
    final_counts, delay_offsets = np.bincount(indices, row_counts), None
    if table.schema.label_delay_days and scale:
        final_counts, delay_offsets = _model_delays(table, records, indices, row_counts)
    return NoisyRows(
        rows,
        sources,
        outcomes=np.append(1 + indices, 0)[groups],
        weights=weights.astype(np.float32),
        example_count=float(weights @ rows.label),
        log_masses=np.log(np.bincount(indices, shares) / LEGITIMATE_MASS, dtype=np.float32),
        log_odds=np.log(final_counts / (table.negative_count + 1), dtype=np.float32),
        delay_offsets=delay_offsets,
    )


def _model_delays(
    table: StratifiedRows, records: Records, source_indices: Indices, row_counts: Indices
) -> tuple[np.ndarray, Matrix]:
    """Return each source's expected final number of fraud labels, and the `delay_offsets` of `records`.

    `source_indices` and `row_counts` describe the fraud strata. The offsets keep the mean label rate.
    """
    curves = estimate_reporting_curves(table.cache, table.schema.label_delay_days)
    is_member = source_indices == np.arange(source_indices.max() + 1)[:, None]
    final_counts = is_member * row_counts / curves.mean_shares
    reported_counts = final_counts @ curves.get_shares(table.get_age_days(records))
    unreported_shares = 1 - reported_counts.sum(axis=0) / final_counts.sum()
    offsets = [
        np.log1p(unreported_shares * math.exp(-MISSED_LOGIT)),
        *np.log(reported_counts / (is_member @ row_counts)[:, None]),
    ]
    return final_counts.sum(axis=1), np.array(offsets, np.float32)
