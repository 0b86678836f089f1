"""Thresholds for a budget of alerts (journal/alerts.md). A row is an alert if its score reaches one."""

import logging
import math
from collections.abc import Callable

import msgspec
import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.problem import ENTITY_BINS, Vector
from fallowmere.data.files.layout import TEST
from fallowmere.data.files.snapshot import TableChangedError, TableSnapshot
from fallowmere.data.files.watcher import read_complete_table, watch_bank_table
from fallowmere.data.reader import SCORING_ROW_COUNT, iterate_rows
from fallowmere.data.rows import Rows
from fallowmere.errors import InputError
from fallowmere.models.row_identity import add_row_keys
from fallowmere.serving.local_bank import LocalBank
from fallowmere.serving.paired_bootstrap import Labels
from fallowmere.serving.score_chunks import (
    StoredVector,
    iterate_chunks,
    select_largest,
    select_rows,
    store_parts,
)
from fallowmere.serving.scorer import prepare_scorer
from fallowmere.training.blobs import SharedModel

THRESHOLD_KEY, ALERT_RATE_KEY = "threshold", "alert_rate"
MAX_THRESHOLD_ROW_COUNT = 1_000_000
# The rate that a threshold gives new rows has a relative error of about 1 / sqrt(alerts): 14% at this count.
MIN_ALERT_COUNT = 50
_MAX_DEVIATION_COUNT = 3  # A smaller test table refutes the training table's threshold beyond this.
# Without times, a card with one burst of frauds cannot be told from one whose frauds continue.
_BURST_WARNING = (
    "the threshold is taken from the training table, which has no declared `time`. If a card's frauds come "
    "in bursts, new rows get far fewer alerts than alert_rate. Declare `time`, or add a test table of later "
    "transactions"
)

_logger = logging.getLogger(__name__)


class OperatingPoint(msgspec.Struct, frozen=True, kw_only=True):
    """What the alerts of the model `name` are on labelled rows. A figure that they do not define is None.

    Attributes:
        alert_rate: The share of all rows that are alerts.
        recall_by_amount: The share of the frauds' total amount that is in alerts.
    """

    name: str
    threshold: float
    alert_count: int
    alert_rate: float
    alerts_per_day: float | None
    false_positive_rate: float | None
    precision: float | None
    recall: float | None
    recall_by_amount: float | None


def find_threshold(scores: StoredVector, rate: float, is_exempt: Labels | None = None) -> float:
    """Return the threshold with the most alerts that flags at most `rate` of the rows that are not exempt.

    Tied rows are all alerts or none. The threshold is halfway between two of the nonempty `scores`, so that
    the rounding errors of another runtime move no row across it.
    """
    is_exempt = np.broadcast_to(False, len(scores)) if is_exempt is None else is_exempt
    row_count = len(scores) - np.count_nonzero(is_exempt)
    # The tolerance keeps 0.29 * 100 from being rounded down to 28.
    if (max_count := math.floor(rate * row_count * (1 + 1e-12))) >= row_count:
        return float(min(part.min() for (part,) in iterate_chunks(scores)))
    counted = (part[~exempt] for part, exempt in iterate_chunks(scores, is_exempt))
    highest_passed = select_largest(counted, max_count + 1)[-1]
    lowest_alert = min(part[part > highest_passed].min(initial=np.inf) for (part,) in iterate_chunks(scores))
    halfway = highest_passed / 2 + lowest_alert / 2 if np.isfinite(lowest_alert) else highest_passed
    return float(max(halfway, np.nextafter(highest_passed, np.inf, dtype=scores.dtype)))


def describe_alerts(
    name: str,
    scores: StoredVector,
    labels: Labels,
    threshold: float,
    fraud_amounts: NDArray[np.float64] | None = None,
    rows_per_day: float | None = None,
) -> OperatingPoint:
    """Return the figures of `threshold`. An amount counts by its magnitude, and a null as 0."""

    def divide(part: float, total: float) -> float | None:
        return float(part / total) if total else None

    alert_count = _count_alerts(scores, threshold)
    is_caught = select_rows(scores, labels) >= threshold
    caught_count, alert_rate = int(is_caught.sum()), alert_count / len(scores)
    weights = None if fraud_amounts is None else np.abs(np.nan_to_num(fraud_amounts, posinf=0, neginf=0))
    return OperatingPoint(
        name=name,
        threshold=threshold,
        alert_count=alert_count,
        alert_rate=alert_rate,
        alerts_per_day=None if rows_per_day is None else alert_rate * rows_per_day,
        false_positive_rate=divide(alert_count - caught_count, len(scores) - len(is_caught)),
        precision=divide(caught_count, alert_count),
        recall=divide(caught_count, len(is_caught)),
        recall_by_amount=None if weights is None else divide(weights[is_caught].sum(), weights.sum()),
    )


def fit_threshold(model: SharedModel, bank: LocalBank, alert_rate: float) -> float:
    """Return the threshold at which `alert_rate` of the bank's rows are alerts of its own `model`.

    The rows are those of the test table, on which nothing is fitted. If it is too small, they are a sample of
    the training table, unless their threshold gives even that test table too few alerts. Each is scored as a
    new row, without its own label in the entity statistics.
    """
    scorer = prepare_scorer(model.restore_architecture(), model.parameters)

    def score_rows(rows: Rows) -> Vector:
        return scorer(add_row_keys(rows))

    scores = _score_test_table(model, bank, score_rows)
    if alert_rate * len(scores) < MIN_ALERT_COUNT:
        train = bank.open_data(model).train
        records = train.cache.read_records(MAX_THRESHOLD_ROW_COUNT)
        if len(records) > len(scores):
            parts = np.array_split(records, math.ceil(len(records) / SCORING_ROW_COUNT))
            train_scores = np.concatenate(
                [score_rows(train.transform_records(part)) for part in parts], dtype=np.float32
            )
            if not _has_too_few_alerts(scores, find_threshold(train_scores, alert_rate), alert_rate):
                scores = train_scores
                if ENTITY_BINS in model.parameters and not model.header.schema.time:
                    _logger.warning(_BURST_WARNING)
    if not len(scores):
        raise InputError(f"alert_rate needs rows, but {bank.data_directory} has no test or training rows")
    if alert_rate * len(scores) < MIN_ALERT_COUNT:
        _logger.warning(
            "the threshold for alert_rate %g rests on %d alerts among %d rows, so it is imprecise. "
            "Give the bank a test table with at least %d recent transactions",
            *(alert_rate, alert_rate * len(scores), len(scores), math.ceil(MIN_ALERT_COUNT / alert_rate)),
        )
    return find_threshold(scores, alert_rate)


def _has_too_few_alerts(scores: StoredVector, threshold: float, alert_rate: float) -> bool:
    """Return whether significantly under `alert_rate` of `scores` reach `threshold`.

    Too many alerts are no evidence, because a small test table may be enriched with frauds.
    """
    alert_count = _count_alerts(scores, threshold)
    # The transform of Anscombe (1948) gives a Poisson count a standard deviation of 1.
    expected, actual = (2 * math.sqrt(count + 3 / 8) for count in (alert_rate * len(scores), alert_count))
    return expected - actual > _MAX_DEVIATION_COUNT


def _count_alerts(scores: StoredVector, threshold: float) -> int:
    return sum(int(np.count_nonzero(part >= threshold)) for (part,) in iterate_chunks(scores))


def _score_test_table(
    model: SharedModel, bank: LocalBank, score_rows: Callable[[Rows], Vector]
) -> StoredVector:
    def score_table(table: TableSnapshot) -> StoredVector:
        parts = iterate_rows(table, model.header.schema, model.scaling) if table.files else ()
        return store_parts(map(score_rows, parts), np.float32)

    watcher = watch_bank_table(bank.data_directory, TEST, is_presumed_complete=True)
    try:
        return read_complete_table(watcher, score_table)
    except (InputError, TableChangedError) as error:
        # An optional table must not keep a bank from getting a new version.
        _logger.warning("the threshold is taken from the training table: %s", error)
        return np.empty(0, np.float32)
