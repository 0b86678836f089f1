"""A bank's rows for the shared trees, with the posterior labels of the network's noise model."""

from dataclasses import dataclass, replace

import numpy as np

from fallowmere.bilevel.default.objective import RoundContext
from fallowmere.bilevel.problem import Arrays, Matrix, Vector
from fallowmere.data.bank import BankData, StratifiedRows
from fallowmere.data.rows import Records, Rows
from fallowmere.models.fraud.encoded_rows import EncodedRows, list_chunks
from fallowmere.models.fraud.fit import PrivateFit, create_unlabelled_problem
from fallowmere.models.fraud.label_delay import estimate_reporting_curves
from fallowmere.models.fraud.network import Network
from fallowmere.models.fraud.sampling import MAX_SOURCE_COUNT, NoisyRows
from fallowmere.models.fraud.tree_member import assign_folds, get_hashes, restore_nulls
from fallowmere.models.stratified import MAX_CALIBRATION_ROWS
from fallowmere.trees.bank import TrainingRows
from fallowmere.trees.binning import Words, bin_rows
from fallowmere.trees.kernels import Bins
from fallowmere.trees.statistics import FOLD_COUNT, EntityStatistics, History

MAX_CELL_COUNT = 12_000_000  # Rows times columns. A table of up to 21 columns gives its whole cache.
MAX_FRAUD_SHARE = 0.2  # Of those rows.
MISS_RATE_ROW_COUNT = 20_000


@dataclass(frozen=True, eq=False)
class LabelledRows:
    """The noisy rows that are not held out, and then the trusted rows, with the arrays of `TrainingRows`.

    Attributes:
        numbers: The scaled values, with NaN for null.
        ids, hashes: The vocabulary ids of the categories, and their hashes.
        history: The noisy rows. The trusted ones calibrate the scores, so no statistic has their labels.
        disagreement: See `fallowmere.bilevel.default.outliers`.
    """

    numbers: Matrix
    ids: Words
    hashes: Words
    targets: Vector
    miss_rates: Vector
    weights: Vector
    history: History
    disagreement: float | None


def label_fitted_rows(
    network: Network, bank: BankData, point: Arrays, context: RoundContext, sample: NoisyRows, fit: PrivateFit
) -> LabelledRows:
    """Label the bank's rows under `fit`, which was fitted to `sample`. The choice of the rows is fixed."""
    noisy, trusted, weights = _draw_records(bank, np.random.default_rng(0))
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
    folds = assign_folds(rows[is_noisy])
    history = History(hashes[is_noisy], (targets * weights)[is_noisy], weights[is_noisy], folds)
    return LabelledRows(
        restore_nulls(rows), rows.categorical, hashes, targets, miss_rates, weights, history, fit.disagreement
    )


def bin_bank_rows(labelled: LabelledRows, category_ranks: Bins, entity: int | None) -> TrainingRows:
    """Return the rows that the trees train on. A noisy row's statistics omit its own fold."""
    numbers = labelled.numbers
    if entity is not None:
        statistics, folds = EntityStatistics.from_history(labelled.history, entity), labelled.history.folds
        folds = np.pad(folds, (0, len(numbers) - len(folds)), constant_values=FOLD_COUNT)
        numbers = np.hstack([numbers, statistics.compute_columns(labelled.hashes, folds)])
    bins = bin_rows(numbers, labelled.ids, category_ranks)
    return TrainingRows(bins, labelled.targets, labelled.miss_rates, labelled.weights)


def _draw_records(bank: BankData, rng: np.random.Generator) -> tuple[Records, Records, Vector]:
    """Return the noisy records, frauds first, the trusted ones, and the table's rows that each stands for."""
    train, schema = bank.train, bank.train.schema
    max_count = MAX_CELL_COUNT // (len(schema.numeric) + len(schema.categorical))
    fraud_count = min(int(train.cache.count_records(1).sum()), int(MAX_FRAUD_SHARE * max_count))
    legitimate_count = min(int(train.cache.count_records(0).sum()), max_count - fraud_count)
    noisy = train.cache.sample_classes(rng, fraud_count, legitimate_count)
    noisy = noisy[noisy["is_stopping_row"] == 0]
    trusted = bank.trusted.cache.read_records(MAX_CALIBRATION_ROWS)
    weights = np.divide(
        [train.negative_count, train.positive_count], np.maximum([legitimate_count, fraud_count], 1)
    )
    row_weights = np.pad(weights[noisy["label"].astype(np.intp)], (0, len(trusted)), constant_values=1)
    return noisy, trusted, row_weights.astype(np.float32)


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
