"""Ranking and calibration metrics, for one bank and across banks."""

from collections.abc import Mapping
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from fallowmere.checked_files import DamagedFileError
from fallowmere.concurrency import map_in_threads
from fallowmere.data.files.layout import TEST, find_table, list_banks
from fallowmere.data.schema import SCHEMA_FILE_NAME, load_schema
from fallowmere.errors import InputError

MAX_FALSE_POSITIVE_RATE = 0.01


class BankQuality(msgspec.Struct, frozen=True):
    """The quality of one bank's scores. `recall` is at a false-positive rate of 1%.

    `fraud_count` is None in the files of earlier releases.
    """

    average_precision: float
    recall: float
    mean_score: float
    fraud_rate: float
    fraud_count: int | None = None
    # The recall if tied rows are in random order, so that the false-positive rate is met exactly.
    interpolated_recall: float | None = None


class Quality(msgspec.Struct, frozen=True):
    """Quality over the banks whose test rows have both classes. The figures are None if there is none.

    `calibration_ratio` is the sum of the banks' mean scores over the sum of their fraud rates.
    """

    banks: dict[str, BankQuality]
    mean_average_precision: float | None = None
    p10_average_precision: float | None = None
    mean_recall: float | None = None
    calibration_ratio: float | None = None


def compute_bank_quality(
    labels: NDArray[np.bool_],
    scores: NDArray[np.floating],
    false_positive_rate: float = MAX_FALSE_POSITIVE_RATE,
) -> BankQuality:
    """Return the quality of `scores` for `labels`, which contain both classes.

    Average precision is the sum over distinct thresholds of precision times the increase in recall, so
    the order of tied rows has no effect.
    """
    order = np.argsort(-scores)
    sorted_scores = scores[order]
    threshold_ends = np.flatnonzero(np.append(sorted_scores[1:] != sorted_scores[:-1], True))
    true_positives = np.cumsum(labels[order])[threshold_ends]
    false_positives = threshold_ends + 1 - true_positives
    recall = true_positives / true_positives[-1]
    precision = true_positives / (threshold_ends + 1)
    is_allowed = false_positives <= false_positive_rate * false_positives[-1]
    return BankQuality(
        average_precision=float(np.sum(precision * np.diff(recall, prepend=0))),
        recall=float(recall[is_allowed].max(initial=0)),
        mean_score=float(scores.mean(dtype=np.float64)),
        fraud_rate=float(labels.mean()),
        fraud_count=int(labels.sum()),
        interpolated_recall=float(
            np.interp(
                false_positive_rate * false_positives[-1], np.append(0, false_positives), np.append(0, recall)
            )
        ),
    )


def has_both_classes(labels: NDArray[np.bool_]) -> bool:
    """Return whether ranking metrics are defined for `labels`."""
    return bool(labels.any() and not labels.all())


def summarize_quality(banks: Mapping[str, BankQuality]) -> Quality:
    """Return the figures across `banks`, each with the same weight."""
    if not banks:
        return Quality({})
    precision, recall, mean_score, fraud_rate = np.array(
        [(bank.average_precision, bank.recall, bank.mean_score, bank.fraud_rate) for bank in banks.values()]
    ).T
    return Quality(
        banks=dict(banks),
        mean_average_precision=float(precision.mean()),
        p10_average_precision=float(np.quantile(precision, 0.1)),
        mean_recall=float(recall.mean()),
        calibration_ratio=float(mean_score.sum() / fraud_rate.sum()),
    )


def evaluate_predictions(data_directory: Path, predictions_directory: Path) -> Quality:
    """Return the quality of the files `<bank_id>.parquet`, for the banks whose test table has labels."""
    # Imported here so that the metrics alone do not load pyarrow.
    import pyarrow as pa
    import pyarrow.parquet as pq

    from fallowmere.data.formats.columns import convert_labels
    from fallowmere.data.formats.tables import read_batches
    from fallowmere.data.reader import SCORE_COLUMN, has_labels

    schema = load_schema(data_directory / SCHEMA_FILE_NAME)

    def evaluate_bank(bank_id: str) -> BankQuality | None:
        test_path = find_table(data_directory / bank_id, TEST)
        scores_path = predictions_directory / f"{bank_id}.parquet"
        if test_path is None or not scores_path.exists() or not has_labels(test_path, schema):
            return None
        batches = read_batches(test_path, [schema.label], schema=schema)
        labels = np.concatenate([convert_labels(batch, schema.label) for batch in batches]) > 0
        # Arrow would take a path with a colon for a URI.
        with scores_path.open("rb") as file:
            try:
                scores = pq.ParquetFile(file, page_checksum_verification=True).read()[SCORE_COLUMN].to_numpy()
            except (OSError, pa.ArrowException) as error:
                raise DamagedFileError(scores_path, f"{error}; start that bank's client again") from error
        if len(scores) != len(labels):
            raise InputError(f"{scores_path} has {len(scores)} rows, but {test_path} has {len(labels)}")
        return compute_bank_quality(labels, scores) if has_both_classes(labels) else None

    bank_ids = list_banks(data_directory)
    qualities = zip(bank_ids, map_in_threads(evaluate_bank, bank_ids), strict=True)
    return summarize_quality({bank_id: quality for bank_id, quality in qualities if quality})
