"""Compares the scores that several models give to the same labelled rows."""

from collections.abc import Mapping, Sequence
from enum import StrEnum
from itertools import combinations, pairwise
from typing import Literal

import msgspec
import numpy as np

from fallowmere.intervals import CONFIDENCE
from fallowmere.plurals import format_count
from fallowmere.serving.paired_bootstrap import Labels, Scores, compute_metrics, resample_differences
from fallowmere.serving.score_chunks import StoredVector, iterate_chunks, map_chunks
from fallowmere.training.quality import has_both_classes

# With fewer rows of either class, the bootstrap's intervals are too narrow (journal/evaluate.md).
MIN_CLASS_ROW_COUNT = 20
# Two models are equivalent if their difference is within this fraction of the better average precision.
EQUIVALENCE_MARGIN = 0.05
# A smaller fraction is no gain, however certain it is. Rounding of the scores can cause it.
MIN_GAIN = 0.001
CALIBRATION_BIN_EDGES = (0.0, 0.001, 0.01, 0.1, 0.5, 1.0)


class Verdict(StrEnum):
    """What the rows show about two models' average precision."""

    BETTER = "better"
    EQUIVALENT = "equivalent"
    TOO_FEW_FRAUDS = "too_few_frauds"


class CalibrationBin(msgspec.Struct, frozen=True):
    """The rows with a score from `min_score` to below `max_score`. The last bin includes 1."""

    min_score: float
    max_score: float
    row_count: int
    predicted_fraud_count: float
    fraud_count: int


class Calibration(msgspec.Struct, frozen=True):
    """`ratio` is predicted over actual frauds, and `brier_score` the mean squared error of the scores."""

    predicted_fraud_count: float
    ratio: float | None
    brier_score: float
    bins: tuple[CalibrationBin, ...]


class ModelResult(msgspec.Struct, frozen=True):
    """The metrics are None without both classes, and `calibration` unless all scores are in [0, 1]."""

    name: str
    average_precision: float | None
    recall: float | None
    calibration: Calibration | None


class Difference(msgspec.Struct, frozen=True):
    """A metric of the first model minus that of the second. With too few frauds there is no `interval`."""

    value: float
    interval: tuple[float, float] | None


class PairResult(msgspec.Struct, frozen=True):
    """`first` has at least the average precision of `second`."""

    first: str
    second: str
    average_precision: Difference
    recall: Difference
    verdict: Verdict


class Comparison(msgspec.Struct, frozen=True, kw_only=True):
    """The result of `fallowmere evaluate`.

    Attributes:
        confidence: The probability that the intervals of all pairs for one metric hold together.
        models: From the highest to the lowest average precision.
        best_model: The one that is `Verdict.BETTER` than every other, if any.
    """

    format_version: Literal[1] = 1
    row_count: int
    fraud_count: int
    false_positive_rate: float
    confidence: float
    models: tuple[ModelResult, ...]
    pairs: tuple[PairResult, ...]
    best_model: str | None
    conclusion: str


def compare_scores(
    labels: Labels, scores: Mapping[str, StoredVector], false_positive_rate: float
) -> Comparison:
    """Compare the named `scores`, each with one finite value for each of `labels`."""
    models = sorted(
        (_describe_model(name, labels, values, false_positive_rate) for name, values in scores.items()),
        key=lambda model: -(model.average_precision or 0.0),
    )
    pairs = []
    if has_both_classes(labels):
        candidates = list(combinations(models, 2))
        for first, second in candidates:
            error_rate = (1 - CONFIDENCE) / len(candidates)
            pairs.append(_compare_pair(labels, scores, first, second, false_positive_rate, error_rate))
    top_pairs = [pair for pair in pairs if pair.first == models[0].name]
    is_best = {pair.verdict for pair in top_pairs} == {Verdict.BETTER}
    return Comparison(
        row_count=len(labels),
        fraud_count=int(np.count_nonzero(labels)),
        false_positive_rate=false_positive_rate,
        confidence=CONFIDENCE,
        models=tuple(models),
        pairs=tuple(pairs),
        best_model=models[0].name if is_best else None,
        conclusion=_write_conclusion(labels, top_pairs),
    )


def _describe_model(
    name: str, labels: Labels, scores: StoredVector, false_positive_rate: float
) -> ModelResult:
    precision, recall = None, None
    if has_both_classes(labels):
        precision, recall = compute_metrics(labels, scores, false_positive_rate).tolist()
    is_probability = len(scores) > 0 and all(
        part.min() >= 0 and part.max() <= 1 for (part,) in iterate_chunks(scores)
    )
    return ModelResult(
        name, precision, recall, _compute_calibration(labels, scores) if is_probability else None
    )


def _compute_calibration(labels: Labels, scores: StoredVector) -> Calibration:
    bin_count = len(CALIBRATION_BIN_EDGES) - 1
    sums, squared_error = np.zeros((3, bin_count)), 0.0

    def sum_chunk(is_fraud: Labels, part: Scores) -> tuple[Scores, float]:
        indices = np.digitize(part, CALIBRATION_BIN_EDGES[1:-1])
        bin_sums = np.array(
            [np.bincount(indices, weights, bin_count) for weights in (None, part, is_fraud)], np.float64
        )
        return bin_sums, float(np.sum((part - is_fraud) ** 2, dtype=np.float64))

    for bin_sums, chunk_error in map_chunks(sum_chunk, labels, scores):
        sums, squared_error = sums + bin_sums, squared_error + chunk_error
    bins = tuple(
        CalibrationBin(*edges, int(row_count), predicted_count, int(fraud_count))
        for edges, (row_count, predicted_count, fraud_count) in zip(
            pairwise(CALIBRATION_BIN_EDGES), sums.T.tolist(), strict=True
        )
    )
    _, predicted_count, fraud_count = sums.sum(axis=1).tolist()
    ratio = predicted_count / fraud_count if fraud_count else None
    return Calibration(predicted_count, ratio, squared_error / len(scores), bins)


def _compare_pair(
    labels: Labels,
    scores: Mapping[str, StoredVector],
    first: ModelResult,
    second: ModelResult,
    false_positive_rate: float,
    error_rate: float,
) -> PairResult:
    first_metrics, second_metrics = (
        np.array([model.average_precision, model.recall]) for model in (first, second)
    )
    intervals: list[tuple[float, float] | None] = [None, None]
    verdict = Verdict.TOO_FEW_FRAUDS
    if min(np.count_nonzero(labels), len(labels) - np.count_nonzero(labels)) >= MIN_CLASS_ROW_COUNT:
        samples = resample_differences(
            labels, scores[first.name], scores[second.name], false_positive_rate, np.random.default_rng(0)
        )
        lows, highs = np.quantile(samples, [error_rate / 2, 1 - error_rate / 2], axis=0).tolist()
        intervals = list(zip(lows, highs, strict=True))
        if lows[0] > MIN_GAIN * first_metrics[0]:
            verdict = Verdict.BETTER
        elif max(-lows[0], highs[0]) <= EQUIVALENCE_MARGIN * first_metrics[0]:
            verdict = Verdict.EQUIVALENT
    precision, recall = map(Difference, (first_metrics - second_metrics).tolist(), intervals)
    return PairResult(first.name, second.name, precision, recall, verdict)


def _write_conclusion(labels: Labels, top_pairs: Sequence[PairResult]) -> str:
    fraud_count = int(np.count_nonzero(labels))
    frauds = format_count(fraud_count, "fraud")
    if fraud_count < MIN_CLASS_ROW_COUNT:
        return f"Too few frauds to tell: the rows have {frauds}, and {MIN_CLASS_ROW_COUNT} are needed."
    if len(labels) - fraud_count < MIN_CLASS_ROW_COUNT:
        return f"Too few legitimate rows to tell: {MIN_CLASS_ROW_COUNT} are needed."
    if not top_pairs:
        return "There is only one model, so nothing is compared."
    templates = {
        Verdict.BETTER: "{first} is better than {others}.",
        Verdict.EQUIVALENT: "{first} is as good as {others}, within {margin:.0%} of its average precision.",
        Verdict.TOO_FEW_FRAUDS: "Too few frauds to tell whether {first} is better than {others}.",
    }
    sentences = []
    for verdict, template in templates.items():
        if others := " and ".join(pair.second for pair in top_pairs if pair.verdict is verdict):
            sentences.append(
                template.format(first=top_pairs[0].first, others=others, margin=EQUIVALENCE_MARGIN)
            )
    return " ".join(sentences)
