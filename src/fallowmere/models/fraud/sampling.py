"""Draws a bank's rows for the likelihood. The source weights set the rate at which fraud labels are drawn."""

import math
from dataclasses import dataclass, replace
from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.default.objective import FIRST_REVISION, RoundContext
from fallowmere.bilevel.default.stopping import MAX_VALIDATION_EXAMPLES, VALIDATION_SHARE
from fallowmere.bilevel.problem import Matrix, Vector
from fallowmere.data.bank import BankData, StratifiedRows
from fallowmere.data.rows import Records, Rows, concatenate_records, concatenate_rows
from fallowmere.models.fraud.label_delay import estimate_reporting_curves
from fallowmere.models.fraud.network import Indices
from fallowmere.models.fraud.recency import compute_recency_weights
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
        is_selected: Whether the legitimate rows are those of a `LegitimateSample`, which need not be uniform.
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
    is_selected: bool = False

    @property
    def shares(self) -> Vector:
        """Each source's share of the total weight of the fraud labels."""
        return np.float32(LEGITIMATE_MASS) * np.exp(self.log_masses)

    @cached_property
    def log_ratios(self) -> Matrix | None:
        """The `assignment` of `rows`, as [source, row]."""
        return None if self.assignment is None else self.assignment.get_log_ratios(self.sources, self.rows)

    def compute_null_loss(self) -> float:
        """Return the loss of a model that reads no features."""
        log_probabilities = np.pad(self.log_masses, (1, 0)) - math.log1p(1 / LEGITIMATE_MASS)
        return -float(self.weights @ log_probabilities[self.outcomes])


class LegitimateSample(NamedTuple):
    """Records without a fraud label, their `rows`, and the share of that class for which each stands."""

    records: Records
    rows: Rows
    shares: NDArray[np.float64]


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


def draw_training_rows(
    table: StratifiedRows,
    context: RoundContext,
    rng: np.random.Generator,
    legitimate: LegitimateSample | None = None,
) -> NoisyRows:
    """Return the rows of one round, by default with uniformly drawn legitimate ones. None is held out."""
    options, table = context.options, table.select_unused_rows()
    rates = compute_source_rates(table, context.weighting, context.offset_means, options.fraud_rows)
    legitimate_rows = options.legitimate_rows if legitimate is None else legitimate
    return draw_noisy_rows(table, rates, options.fraud_rows, legitimate_rows, rng, is_held_out=False)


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


def limit_legitimate_count(table: StratifiedRows, fraud_count: int, legitimate_count: int) -> int:
    """Return `legitimate_count`, or fewer if `table` lacks them or `fraud_count` fraud labels need fewer."""
    available_count = sum(stratum.record_count for stratum in table.strata if not stratum.label)
    return min(
        legitimate_count, max(MAX_LEGITIMATE_RATIO * fraud_count, MIN_LEGITIMATE_ROWS), available_count
    )


def draw_noisy_rows(
    table: StratifiedRows,
    source_rates: Vector,
    fraud_count: int,
    legitimate: int | LegitimateSample,
    rng: np.random.Generator,
    is_held_out: bool | None = None,
    recency_rate: float = 0.0,
) -> NoisyRows:
    """Draw about `fraud_count` and `legitimate` distinct rows, and filter them by `is_held_out`.

    `legitimate` is a number of rows, or rows that were drawn and filtered earlier.
    """
    strata = [stratum for stratum in table.strata if stratum.label]
    columns = [
        (stratum.source % MAX_SOURCE_COUNT, stratum.row_count, stratum.record_count) for stratum in strata
    ]
    ranks, row_counts, record_counts = np.array(columns, np.intp).reshape(-1, 3).T
    shares = row_counts * source_rates[ranks]
    shares /= shares.sum() or 1
    counts = np.minimum(np.ceil(fraud_count * shares).astype(np.intp), record_counts)
    legitimate_weights: float | NDArray[np.float64]
    if isinstance(legitimate, LegitimateSample):
        others, legitimate_weights = legitimate.records, LEGITIMATE_MASS * legitimate.shares
    else:
        others = table.sample_class_records(
            rng, 0, limit_legitimate_count(table, int(counts.sum()), legitimate)
        )
        legitimate_weights = LEGITIMATE_MASS / max(len(others), 1)
    frauds = table.sample_stratum_records(rng, [*counts.tolist(), *[0] * (len(table.strata) - len(strata))])
    records = concatenate_records([frauds, others])
    groups = np.repeat(np.arange(len(strata) + 1), [*counts, len(others)])
    scale = 1 / np.sum(shares**2 / counts) if 0 < len(strata) < len(table.strata) else 0
    weights = scale * np.append(
        np.repeat(shares / counts, counts), np.broadcast_to(legitimate_weights, len(others))
    )
    if is_held_out is not None:
        kept = np.flatnonzero(records["is_stopping_row"] == is_held_out)
        records, groups, weights = records.take(kept), groups[kept], weights[kept]
    if isinstance(legitimate, LegitimateSample):
        rows = concatenate_rows(
            [table.transform_records(records[: len(records) - len(others)]), legitimate.rows]
        )
    else:
        rows = table.transform_records(records)
    if recency_rate:
        weights *= compute_recency_weights(table, records, recency_rate)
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
        is_selected=isinstance(legitimate, LegitimateSample),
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
