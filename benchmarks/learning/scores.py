"""Scores of test rows by bank id, and paired significance tests between two sets of them."""

from collections.abc import Mapping

import numpy as np
import pyarrow.parquet as pq
from scipy.special import ndtr

from benchmarks.learning.storage import Dataset, select_evaluated_banks
from fallowmere.data.files.layout import TEST, list_banks
from fallowmere.data.schema import SCHEMA_FILE_NAME, load_schema
from fallowmere.training.quality import Quality, compute_bank_quality, has_both_classes, summarize_quality

Scores = Mapping[str, np.ndarray]
PackedScores = dict[str, bytes]

RESAMPLE_COUNT = 400
CONFIDENCE_QUANTILES, SIGNIFICANCE_LEVEL = (0.025, 0.975), 0.05


def pack_scores(scores: Scores) -> PackedScores:
    """Return `scores` in a form that can be stored."""
    return {bank_id: values.astype(np.float32).tobytes() for bank_id, values in scores.items()}


def unpack_scores(scores: PackedScores) -> Scores:
    """Invert `pack_scores`."""
    return {bank_id: np.frombuffer(data, np.float32) for bank_id, data in scores.items()}


def read_test_labels(dataset: Dataset) -> Scores:
    """Return the test labels of the evaluated banks that have both classes."""
    name = load_schema(dataset.directory / SCHEMA_FILE_NAME).label
    labels = {
        bank_id: pq.read_table(dataset.directory / bank_id / f"{TEST}.parquet", columns=[name])[0].to_numpy()
        > 0
        for bank_id in select_evaluated_banks(list_banks(dataset.directory))
    }
    return {bank_id: values for bank_id, values in labels.items() if has_both_classes(values)}


def evaluate_scores(labels: Scores, scores: Scores) -> Quality:
    """Return the quality of `scores` at the banks of `labels`."""
    return summarize_quality({name: compute_bank_quality(labels[name], scores[name]) for name in labels})


def compute_weighted_precisions(labels: np.ndarray, scores: np.ndarray, weights: np.ndarray) -> np.ndarray:
    """Return the average precision under each row of the positive [resample, row] `weights`."""
    order = np.argsort(-scores)
    labels, scores, weights = labels[order], -scores[order], weights[:, order]
    tie_ends = np.searchsorted(scores, scores[labels], side="right") - 1
    precisions = (weights * labels).cumsum(axis=1)[:, tie_ends] / weights.cumsum(axis=1)[:, tie_ends]
    return np.average(precisions, axis=1, weights=weights[:, labels])


def resample_differences(labels: Scores, scores: Scores, other_scores: Scores) -> np.ndarray:
    """Return [bank, resample] differences in average precision, by a paired Bayesian bootstrap of rows."""
    rng, differences = np.random.default_rng(0), []
    for bank_id, bank_labels in labels.items():
        weights = rng.standard_exponential((RESAMPLE_COUNT, len(bank_labels)))
        differences.append(
            compute_weighted_precisions(bank_labels, scores[bank_id], weights)
            - compute_weighted_precisions(bank_labels, other_scores[bank_id], weights)
        )
    return np.array(differences)


def compute_share_significantly_worse(differences: np.ndarray) -> float:
    """Return the share of the banks whose 95% interval of the resampled `differences` is below zero."""
    return float(np.mean(np.quantile(differences, CONFIDENCE_QUANTILES[1], axis=1) < 0))


def count_banks_significantly_worse(differences: np.ndarray) -> int:
    """Return how many banks' resampled `differences` are below zero after Holm's correction.

    The tests are one-sided at 5%. They are normal approximations, since the resamples are too few for a tail.
    """
    p_values = np.sort(ndtr(differences.mean(axis=1) / differences.std(axis=1).clip(1e-12)))
    return int(
        np.logical_and.accumulate(p_values <= SIGNIFICANCE_LEVEL / np.arange(len(p_values), 0, -1)).sum()
    )


def compute_mean_interval(differences: np.ndarray) -> list[float]:
    """Return the 95% interval of the mean over the banks of the resampled `differences`."""
    return np.quantile(differences.mean(axis=0), CONFIDENCE_QUANTILES).tolist()
