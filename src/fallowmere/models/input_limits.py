"""Keeps a bank's scores from depending on a row's age through an undeclared time column.

The newest frauds have no label yet, so a model learns that the last week or month is safe. Values beyond the
training table get a substitute (`fallowmere.models.range_limits`), but new rows also share that week. The
trusted rows show the error: they are more likely if the column is constant. Such a column, numeric or
categorical, is then constant for all rows.
"""

from collections.abc import Callable
from dataclasses import replace

import numpy as np

from fallowmere.bilevel.problem import CATEGORY_SUBSTITUTES, RANGE_LIMITS, Arrays, Vector
from fallowmere.data.bank import BankData, StratifiedRows
from fallowmere.data.rows import Rows
from fallowmere.models.logistic import apply_sigmoid, fit_logistic, fit_shift
from fallowmere.models.range_limits import NO_LIMIT, apply_range_limits, fit_range_limits, select_values

TRAIN_ROW_COUNTS, TRUSTED_ROW_COUNTS = (10_000, 50_000), (500, 2000)  # Fraud labels, and legitimate rows.
MIN_REFERENCE_ROWS, MAX_REFERENCE_ROWS = 500, 1000
# In nats, what the trusted rows must gain from a constant column. Under a right model, the probability of
# that is below exp(-gain). A column that ends abruptly with low scores is already likely to be a time.
MIN_GAIN, MIN_SUSPECT_GAIN = 5.0, 1.5
MAX_CONSTANT_COUNT, TESTED_COUNT, QUANTILE_COUNT = 6, 3, 8
MAX_CATEGORY_COUNT = 128  # A column with more values among the trusted rows is no week or month.
NO_SUBSTITUTE, MAX_SUBSTITUTE = -1, 2**24  # A larger id is not exact in float32.

LogitFunction = Callable[[Rows], Vector]


def apply_input_limits(rows: Rows, parameters: Arrays) -> Rows:
    """Return `rows` under the RANGE_LIMITS and the CATEGORY_SUBSTITUTES that `parameters` may have."""
    if RANGE_LIMITS in parameters:
        rows = apply_range_limits(rows, parameters[RANGE_LIMITS])
    if (ids := parameters.get(CATEGORY_SUBSTITUTES)) is not None:
        substitutes = ids.clip(0).astype(np.uint32)
        rows = replace(rows, categorical=np.where(ids == NO_SUBSTITUTE, rows.categorical, substitutes))
    return rows


def fit_input_limits(bank: BankData, compute_logits: LogitFunction) -> Arrays:
    """Return the blocks for `apply_input_limits` that the bank needs. `compute_logits` may have any bias."""
    rng = np.random.default_rng(0)
    train, trusted = (
        _draw_rows(bank.train, TRAIN_ROW_COUNTS, rng),
        _draw_rows(bank.trusted, TRUSTED_ROW_COUNTS, rng),
    )
    legitimate, frauds = train[train.label == 0], train[train.label > 0]
    if not (len(legitimate) and len(frauds)):
        return {}
    # The scores are calibrated on the trusted rows, which can be older than the training rows.
    reference = (
        trusted[trusted.label == 0] if bank.trusted.negative_count >= MIN_REFERENCE_ROWS else legitimate
    )
    reference = reference[:MAX_REFERENCE_ROWS]
    label_rate = bank.train.positive_count / (bank.train.positive_count + bank.train.negative_count)
    shift = np.float32(fit_shift(compute_logits(reference), label_rate * len(reference), 0, np.inf))
    limits, is_suspect = fit_range_limits(
        legitimate, frauds, reference, lambda rows: apply_sigmoid(compute_logits(rows) + shift)
    )
    blocks = {
        RANGE_LIMITS: limits,
        CATEGORY_SUBSTITUTES: np.full(train.categorical.shape[1], NO_SUBSTITUTE, np.float32),
    }
    if 0 < trusted.label.sum() < len(trusted):
        blocks = _fix_columns(blocks, np.flatnonzero(is_suspect).tolist(), frauds, trusted, compute_logits)
    is_needed = {
        RANGE_LIMITS: (blocks[RANGE_LIMITS][: len(is_suspect)] < NO_LIMIT).any(),
        CATEGORY_SUBSTITUTES: (blocks[CATEGORY_SUBSTITUTES] != NO_SUBSTITUTE).any(),
    }
    return {name: block for name, block in blocks.items() if is_needed[name]}


def _draw_rows(table: StratifiedRows, counts: tuple[int, int], rng: np.random.Generator) -> Rows:
    available_counts = [int(table.cache.count_records(label).sum()) for label in (1, 0)]
    return table.sample(rng, *map(min, counts, available_counts))


def _fix_columns(
    blocks: Arrays, suspects: list[int], frauds: Rows, trusted: Rows, compute_logits: LogitFunction
) -> Arrays:
    """Make columns constant while the trusted rows gain enough. Categorical ones have the last indices."""

    def fit_labels(candidate: Arrays) -> tuple[float, Vector]:
        # A free scale keeps an overconfident model from gaining by the loss of its best column.
        logits = compute_logits(apply_input_limits(trusted, candidate))
        fit = fit_logistic((logits - logits.mean())[None], trusted.label)
        return fit.log_likelihood, fit.probabilities

    log_likelihood, probabilities = fit_labels(blocks)
    for _ in range(MAX_CONSTANT_COUNT):
        misfits = _measure_misfits(apply_input_limits(trusted, blocks), probabilities)
        tested = [index for index in np.argsort(-misfits)[:TESTED_COUNT].tolist() if misfits[index] > 0]
        options = [([index], MIN_GAIN) for index in tested if index not in suspects]
        # Columns such as a day and a week can stand in for each other.
        groups = [[index] for index in suspects] + [suspects] * (len(suspects) > 1)
        options += [(group, MIN_SUSPECT_GAIN * len(group)) for group in groups]
        candidates = [_substitute_columns(blocks, indices, frauds) for indices, _ in options]
        fits = list(map(fit_labels, candidates))
        gains = [fit[0] - log_likelihood - cost for fit, (_, cost) in zip(fits, options, strict=True)]
        if max(gains, default=0) <= 0:
            break
        best = int(np.argmax(gains))
        blocks, (log_likelihood, probabilities) = candidates[best], fits[best]
        suspects = [index for index in suspects if index not in options[best][0]]
    return blocks


def _measure_misfits(rows: Rows, probabilities: Vector) -> Vector:
    """Return for each column how much more than by chance the residuals differ between its values."""
    quantiles = np.linspace(0, 1, QUANTILE_COUNT + 1)[1:-1]
    values = np.hsplit(rows.numeric, 2)[0].T
    columns = [np.searchsorted(np.quantile(column, quantiles), column) for column in values]
    columns += [np.unique(column, return_inverse=True)[1] for column in rows.categorical.T]
    misfits = np.zeros(len(columns), np.float32)
    for index, groups in enumerate(columns):
        if groups.max() < MAX_CATEGORY_COUNT:
            residuals = np.bincount(groups, rows.label - probabilities)
            variances = np.bincount(groups, probabilities * (1 - probabilities))
            misfits[index] = ((residuals**2 - variances) / (variances + 1)).sum()
    return misfits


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
    return {RANGE_LIMITS: limits.ravel(), CATEGORY_SUBSTITUTES: ids}
