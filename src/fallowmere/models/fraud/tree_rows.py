"""A bank's rows for the shared trees, with the posterior labels of the network's noise model."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cache, partial

import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.default.objective import RoundContext
from fallowmere.bilevel.problem import Arrays, Matrix, Vector
from fallowmere.data.bank import BankData, StratifiedRows
from fallowmere.data.row_keys import EXCLUDED_BIT
from fallowmere.data.rows import Records, Rows
from fallowmere.models.fraud.encoded_rows import EncodedRows, list_chunks
from fallowmere.models.fraud.fit import PrivateFit, create_unlabelled_problem
from fallowmere.models.fraud.label_delay import estimate_reporting_curves
from fallowmere.models.fraud.network import Network
from fallowmere.models.fraud.recency import TREE_RATE, compute_recency_weights
from fallowmere.models.fraud.sampling import MAX_SOURCE_COUNT, NoisyRows
from fallowmere.models.fraud.tree_member import restore_nulls
from fallowmere.models.row_identity import compute_row_keys, get_hashes
from fallowmere.models.stratified import MAX_CALIBRATION_ROWS
from fallowmere.trees.binning import Words
from fallowmere.trees.statistics import History, Keys

MAX_CELL_COUNT = 12_000_000  # Rows times columns. A table of up to 21 columns gives its whole cache.
MAX_FRAUD_SHARE = 0.2  # Of those rows.
MISS_RATE_ROW_COUNT = 20_000
# A history needs many frauds, because few share an entity. The legitimate rows only give expected counts.
_MAX_HISTORY_ROW_COUNT, _MAX_HISTORY_FRAUD_SHARE = 130_000, 0.5


@dataclass(frozen=True, eq=False)
class LabelledRows:
    """The noisy rows that are not held out, and then the trusted rows, with the arrays of `TrainingRows`.

    Attributes:
        numbers: The scaled values, with NaN for null.
        ids, hashes: The vocabulary ids of the categories, and their hashes.
        keys, id_hashes: See `History`.
        create_history: Returns the noisy rows, or more of them. The trusted rows calibrate the scores, so no
            statistic has their labels.
        disagreement: See `fallowmere.bilevel.default.outliers`.
    """

    numbers: Matrix
    ids: Words
    hashes: Words
    targets: Vector
    miss_rates: Vector
    weights: Vector
    keys: Keys
    id_hashes: Words | None
    create_history: Callable[[], History]
    disagreement: float | None


def label_fitted_rows(
    network: Network,
    bank: BankData,
    point: Arrays,
    context: RoundContext,
    sample: NoisyRows,
    fit: PrivateFit,
    max_row_count: int = MAX_CELL_COUNT,
    has_trusted_rows: bool = True,
) -> LabelledRows:
    """Label a fixed choice of up to `max_row_count` noisy rows under `fit`, which was fitted to `sample`."""
    noisy, noisy_weights = _draw_records(bank.train, max_row_count, MAX_FRAUD_SHARE)
    trusted = bank.trusted.cache.read_records(MAX_CALIBRATION_ROWS if has_trusted_rows else 0)
    trusted = trusted[trusted["is_stopping_row"] & EXCLUDED_BIT == 0]
    weights = np.pad(noisy_weights, (0, len(trusted)), constant_values=1)
    rows = bank.train.transform_records(np.concatenate([noisy, trusted]))
    fraud_count = int(noisy["label"].sum())
    scored = rows[: min(fraud_count + MISS_RATE_ROW_COUNT, len(noisy))]
    posteriors = _compute_posteriors(network, point, context, sample, fit, scored)
    targets, miss_rates = rows.label.copy(), np.zeros_like(rows.label)
    targets[:fraud_count] = posteriors[:fraud_count]
    if 0 < fraud_count < len(noisy):
        missed_count = posteriors[fraud_count:].mean() * weights[fraud_count : len(noisy)].sum()
        miss_rate = missed_count / (missed_count + weights[:fraud_count] @ targets[:fraud_count] + 1)
        miss_rates[fraud_count : len(noisy)] = _add_delays(bank.train, noisy[fraud_count:], miss_rate)
    hashes, is_noisy = get_hashes(rows), slice(len(noisy))
    keys = compute_row_keys(rows)
    create_history: Callable[[], History] = partial(
        History,
        hashes[is_noisy],
        (targets * weights)[is_noisy],
        noisy_weights,
        keys[is_noisy],
        bank.train.get_age_days(noisy),
        rows[is_noisy].id_hashes,
    )
    if max_row_count < _MAX_HISTORY_ROW_COUNT and noisy_weights.max(initial=0) > 1:
        create_history = partial(_draw_history, bank.train, rows.source[:fraud_count], targets[:fraud_count])
    numbers = restore_nulls(rows)
    weights[is_noisy] *= compute_recency_weights(bank.train, noisy, TREE_RATE)
    return LabelledRows(
        numbers,
        rows.categorical,
        hashes,
        targets,
        miss_rates,
        weights,
        keys,
        rows.id_hashes,
        cache(create_history),
        fit.disagreement,
    )


def _draw_records(
    table: StratifiedRows, max_row_count: int, max_fraud_share: float
) -> tuple[Records, Vector]:
    """Return fixed records that are not held out, frauds first, and the rows that each stands for."""
    max_count = min(MAX_CELL_COUNT // len(table.schema.feature_columns), max_row_count)
    fraud_count = min(int(table.cache.count_records(1).sum()), int(max_fraud_share * max_count))
    legitimate_count = min(int(table.cache.count_records(0).sum()), max_count - fraud_count)
    records = table.cache.sample_classes(np.random.default_rng(0), fraud_count, legitimate_count)
    records = records[records["is_stopping_row"] == 0]
    weights = np.divide(
        [table.negative_count, table.positive_count], np.maximum([legitimate_count, fraud_count], 1)
    )
    return records, weights.astype(np.float32)[records["label"].astype(np.intp)]


def _draw_history(table: StratifiedRows, sources: NDArray[np.int64], posteriors: Vector) -> History:
    """Return a history in which a fraud label counts as the mean of the `posteriors` of its source."""
    records, weights = _draw_records(table, _MAX_HISTORY_ROW_COUNT, _MAX_HISTORY_FRAUD_SHARE)
    rows, indices = table.transform_records(records), sources % MAX_SOURCE_COUNT
    sums, counts = (np.bincount(indices, values, MAX_SOURCE_COUNT) for values in (posteriors, None))
    means = ((sums + 0.5) / (counts + 1)).astype(np.float32)
    frauds = rows.label * weights * means[rows.source % MAX_SOURCE_COUNT]
    ages = table.get_age_days(records)
    return History(get_hashes(rows), frauds, weights, compute_row_keys(rows), ages, rows.id_hashes)


def _compute_posteriors(
    network: Network,
    point: Arrays,
    context: RoundContext,
    sample: NoisyRows,
    fit: PrivateFit,
    rows: Rows,
) -> Vector:
    """Return the probability that each noisy row is a fraud, given its features, label and source."""
    if not (len(sample.sources) and len(rows)):
        return rows.label
    encoded, parts = EncodedRows(network, rows, context.tables), []
    for chunk in list_chunks(len(rows)):
        outputs, part = encoded.run_forward(point, chunk, fit.center), rows[chunk]
        inner = create_unlabelled_problem(sample, part, outputs.logits, outputs.features, point)
        positions = np.searchsorted(sample.sources, part.source % MAX_SOURCE_COUNT)
        outcomes = (part.label > 0) * (1 + positions).clip(max=len(sample.sources))
        indicators = (np.arange(1 + len(sample.sources))[:, None] == outcomes).astype(np.float32)
        inner = replace(inner, observations=replace(inner.observations, indicators=indicators))
        parts.append(inner.evaluate(fit.own.parameters).fraud_probabilities)
    return np.concatenate(parts)


def _add_delays(table: StratifiedRows, records: Records, miss_rate: float) -> Vector:
    """Return how often a fraud of each record's age has no label. A final one has `miss_rate`."""
    if not table.schema.label_delay_days:
        return np.full(len(records), miss_rate, np.float32)
    curves = estimate_reporting_curves(table.cache, table.schema.label_delay_days)
    final_counts = [stratum.row_count for stratum in table.strata if stratum.label] / curves.mean_shares
    reported_shares = final_counts @ curves.get_shares(table.get_age_days(records)) / final_counts.sum()
    rates: Vector = (1 - (1 - miss_rate) * reported_shares).astype(np.float32)
    return rates
