"""Keeps a bank's scores from depending on a row's age through an undeclared time column.

The newest frauds have no label yet, so a model learns that the last week or month is safe. Values beyond the
training table get a substitute (`fallowmere.models.range_limits`), but new rows also share that week. The
trusted rows show the error: they are more likely if the column is constant. Such a column, numeric or
categorical, is then constant for all rows. If too few trusted frauds decide that, the bank is told.
"""

import logging
from collections.abc import Callable
from dataclasses import replace
from itertools import compress

import numpy as np

from fallowmere.bilevel.problem import CATEGORY_SUBSTITUTES, RANGE_GAPS, RANGE_LIMITS, Arrays, Vector
from fallowmere.data.bank import BankData, StratifiedRows
from fallowmere.data.rows import Rows, concatenate_rows
from fallowmere.models.indices import rank_keys
from fallowmere.models.logistic import apply_sigmoid, fit_logistic, fit_shift
from fallowmere.models.range_limits import (
    LOW_END_SCORE_RATIO,
    NO_LIMIT,
    apply_range_gaps,
    apply_range_limits,
    fit_range_limits,
    select_values,
)
from fallowmere.models.row_identity import add_row_keys

TRAIN_ROW_COUNTS, TRUSTED_ROW_COUNTS = (10_000, 50_000), (500, 2000)  # Fraud labels, and legitimate rows.
MIN_REFERENCE_ROWS, MAX_REFERENCE_ROWS = 500, 1000
# In nats, what the trusted rows must gain from a constant column. Under a right model, the probability of
# that is below exp(-gain). Each further column of a group must add the second value.
MIN_GAIN, MIN_FURTHER_GAIN = 5.0, 1.5
# Besides those that end abruptly with low scores, this many columns that lack labels are tested.
TESTED_COUNT, MIN_EVIDENCE, QUANTILE_COUNT = 4, 6.0, 8
# The fraud labels are in the periods that have labels, so a time hardly changes their logits: by about 0.3.
MAX_FRAUD_DEVIATION = 1.0
# The bank is told of a column that ends with scores below this share of the mean, unless the trusted rows
# lose this many nats without it.
MAX_DOUBTFUL_SCORE_RATIO, MIN_CONFIRMING_LOSS = 0.4, 3.0
MAX_CATEGORY_COUNT = 128  # A column with more values is no week or month.
NO_SUBSTITUTE, MAX_SUBSTITUTE = -1, 2**24  # A larger id is not exact in float32.

LogitFunction = Callable[[Rows], Vector]

_logger = logging.getLogger(__name__)


def apply_input_limits(rows: Rows, parameters: Arrays) -> Rows:
    """Return `rows` under the RANGE_GAPS, RANGE_LIMITS and CATEGORY_SUBSTITUTES among `parameters`."""
    if RANGE_GAPS in parameters:
        rows = apply_range_gaps(rows, parameters[RANGE_GAPS])
    if RANGE_LIMITS in parameters:
        rows = apply_range_limits(rows, parameters[RANGE_LIMITS])
    if (ids := parameters.get(CATEGORY_SUBSTITUTES)) is not None:
        substitutes = ids.clip(0).astype(np.uint32)
        rows = replace(rows, categorical=np.where(ids == NO_SUBSTITUTE, rows.categorical, substitutes))
    return rows


def fit_input_limits(bank: BankData, compute_logits: LogitFunction) -> Arrays:
    """Return the blocks for `apply_input_limits` that the bank needs. `compute_logits` may have any bias."""
    blocks, doubts = _examine_columns(bank, compute_logits)
    if not blocks:
        return {}
    bounds = blocks[RANGE_LIMITS].reshape(2, -1)[0]
    is_constant = np.append(bounds == -NO_LIMIT, blocks[CATEGORY_SUBSTITUTES] != NO_SUBSTITUTE)
    for name in compress(bank.train.schema.feature_columns, is_constant):
        _logger.warning(
            "warning: the scores ignore the column %r, because the trusted rows are far more likely without "
            "it. If it reflects late labels, declare `time` and `label_delay_days`.",
            name,
        )
    for doubt in doubts:
        _logger.warning("warning: %s", doubt)
    is_needed = {
        RANGE_LIMITS: (bounds < NO_LIMIT).any(),
        RANGE_GAPS: blocks[RANGE_GAPS].any(),
        CATEGORY_SUBSTITUTES: (blocks[CATEGORY_SUBSTITUTES] != NO_SUBSTITUTE).any(),
    }
    return {name: block for name, block in blocks.items() if is_needed[name]}


def describe_doubtful_columns(bank: BankData, compute_logits: LogitFunction) -> list[str]:
    """Return a text for each column whose low scores may be late labels, as far as the bank's rows show."""
    return _examine_columns(bank, compute_logits)[1]


def _examine_columns(bank: BankData, compute_logits: LogitFunction) -> tuple[Arrays, list[str]]:
    """Return all blocks, or none if the training table lacks a label, and `describe_doubtful_columns`."""
    rng, schema = np.random.default_rng(0), bank.train.schema
    train, trusted = (
        _draw_rows(bank.train, TRAIN_ROW_COUNTS, rng),
        _draw_rows(bank.trusted, TRUSTED_ROW_COUNTS, rng),
    )
    fraud_count = np.count_nonzero(train.label)
    legitimate, frauds = train[fraud_count:], train[:fraud_count]
    if not (len(legitimate) and len(frauds)):
        return {}, []
    # The scores are calibrated on the trusted rows, which can be older than the training rows.
    reference = (
        trusted[trusted.label == 0] if bank.trusted.negative_count >= MIN_REFERENCE_ROWS else legitimate
    )
    reference = add_row_keys(reference[:MAX_REFERENCE_ROWS])
    label_rate = bank.train.positive_count / (bank.train.positive_count + bank.train.negative_count)
    shift = np.float32(fit_shift(compute_logits(reference), label_rate * len(reference), 0, np.inf))
    ends = fit_range_limits(
        legitimate, frauds, reference, lambda rows: apply_sigmoid(compute_logits(rows) + shift)
    )
    blocks = {
        RANGE_LIMITS: ends.limits,
        RANGE_GAPS: ends.gaps,
        CATEGORY_SUBSTITUTES: np.full(train.categorical.shape[1], NO_SUBSTITUTE, np.float32),
    }
    suspects = np.flatnonzero(ends.score_ratios < LOW_END_SCORE_RATIO).tolist()
    blocks, undecided = _fix_columns(blocks, suspects, train, trusted, compute_logits)
    blocks[RANGE_GAPS] = (
        ends.gaps.reshape(3, -1) * np.isin(np.arange(len(ends.score_ratios)), undecided)
    ).ravel()
    return blocks, [
        f"The scores fall to {ratio:.0%} of their mean where the values of {schema.numeric[index]!r} end, "
        "and too few trusted frauds confirm that. If this column follows the calendar, the cause is late "
        "labels, and the scores of new rows are too low by up to that ratio: declare `time` and "
        "`label_delay_days`."
        for index in undecided
        if (ratio := ends.score_ratios[index]) < MAX_DOUBTFUL_SCORE_RATIO and not schema.label_delay_days
    ]


def _draw_rows(table: StratifiedRows, counts: tuple[int, int], rng: np.random.Generator) -> Rows:
    available_counts = [int(table.cache.count_records(label).sum()) for label in (1, 0)]
    return table.sample(rng, *map(min, counts, available_counts))


def _fix_columns(
    blocks: Arrays, suspects: list[int], train: Rows, trusted: Rows, compute_logits: LogitFunction
) -> tuple[Arrays, list[int]]:
    """Make columns constant while the trusted rows gain enough. Categorical ones have the last indices.

    Also return the remaining `suspects` that the trusted rows do not confirm.
    """
    has_both_labels = 0 < trusted.label.sum() < len(trusted)
    if not (has_both_labels or suspects):
        return blocks, []
    frauds = add_row_keys(train[np.flatnonzero(train.label > 0)[:MAX_REFERENCE_ROWS]])
    keyed_trusted = add_row_keys(trusted)
    fraud_logits = compute_logits(apply_input_limits(frauds, blocks))

    def measure_likelihood(candidate: Arrays) -> float:
        if np.std(compute_logits(apply_input_limits(frauds, candidate)) - fraud_logits) > MAX_FRAUD_DEVIATION:
            return -np.inf
        if not has_both_labels:
            return 0.0
        # A free scale keeps an overconfident model from gaining by the loss of its best column.
        logits = compute_logits(apply_input_limits(keyed_trusted, candidate))
        return fit_logistic((logits - logits.mean())[None], trusted.label)

    evidence = _measure_missing_labels(train, trusted) if has_both_labels else np.zeros(0, np.float32)
    others = [
        index for index in np.argsort(-evidence)[:TESTED_COUNT].tolist() if evidence[index] > MIN_EVIDENCE
    ]
    others, log_likelihood = [index for index in others if index not in suspects], measure_likelihood(blocks)
    while others or suspects:
        # Columns such as a day and a week can stand in for each other.
        groups = [[index] for index in (*others, *suspects)] + [suspects] * (len(suspects) > 1)
        options = [(group, MIN_GAIN + MIN_FURTHER_GAIN * (len(group) - 1)) for group in groups]
        candidates = [_substitute_columns(blocks, indices, frauds) for indices, _ in options]
        likelihoods = np.array([measure_likelihood(candidate) for candidate in candidates])
        gains = likelihoods - log_likelihood - [cost for _, cost in options]
        if gains[best := int(gains.argmax())] <= 0:
            is_undecided = likelihoods[len(others) :] > log_likelihood - MIN_CONFIRMING_LOSS
            return blocks, list(compress(suspects, is_undecided))
        blocks, log_likelihood = candidates[best], likelihoods[best]
        others, suspects = (
            [index for index in part if index not in options[best][0]] for part in (others, suspects)
        )
    return blocks, []


def _measure_missing_labels(train: Rows, trusted: Rows) -> Vector:
    """Return for each column the evidence, in nats, that one value or quantile lacks fraud labels."""
    quantiles, rows = np.linspace(0, 1, QUANTILE_COUNT + 1)[1:-1], concatenate_rows([trusted, train])
    values = np.ascontiguousarray(np.hsplit(rows.numeric, 2)[0].T)
    edges = np.quantile(values[:, : len(trusted)], quantiles, axis=1).T
    columns = [
        # Seven comparisons are faster than the bisection of `searchsorted`.
        (column.astype(edges.dtype) > column_edges[:, None]).view(np.uint8).sum(axis=0, dtype=np.uint8)
        for column, column_edges in zip(values, edges, strict=True)
    ]
    columns += [rank_keys(column)[1] for column in rows.categorical.T.astype(np.int64)]
    kinds = 2 * (np.arange(len(rows)) >= len(trusted)) + rows.label.astype(np.intp)
    evidence = np.zeros(len(columns), np.float32)
    for index, groups in enumerate(columns):
        if (group_count := int(groups.max()) + 1) <= MAX_CATEGORY_COUNT:
            counts = np.bincount(kinds * group_count + groups, minlength=4 * group_count).reshape(4, -1)
            expected = (counts[0] + 0.5) * (counts[3] + 0.5) / (counts[2] + 0.5)
            expected *= counts[1].sum() / expected.sum()
            observed = np.maximum(counts[1], expected)
            evidence[index] = (observed * np.log(observed / expected) - observed + expected).max()
    return evidence


def _substitute_columns(blocks: Arrays, indices: list[int], frauds: Rows) -> Arrays:
    """Return `blocks` with those columns at a value that is typical of the fraud labels, which are final."""
    limits, ids = blocks[RANGE_LIMITS].reshape(2, -1).copy(), blocks[CATEGORY_SUBSTITUTES].copy()
    for index in indices:
        if (category_index := index - limits.shape[1]) >= 0:
            values, counts = np.unique(frauds.categorical[:, category_index], return_counts=True)
            if (value := values[counts.argmax()]) < MAX_SUBSTITUTE:
                ids[category_index] = value
        elif len(numbers := select_values(frauds.numeric, index)):
            limits[:, index] = -NO_LIMIT, np.quantile(numbers, 0.5, method="lower")
    return blocks | {RANGE_LIMITS: limits.ravel(), CATEGORY_SUBSTITUTES: ids}
