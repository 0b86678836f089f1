"""The statistics that a bank uploads, and the live quality, divergence test and label bias built on them."""

from dataclasses import dataclass

import numpy as np

from fallowmere.bilevel.algorithm import STATISTICS
from fallowmere.bilevel.arrays import create_scalar, get_scalar
from fallowmere.bilevel.default.state import get_mean_decay
from fallowmere.bilevel.optimizers import update_average
from fallowmere.bilevel.problem import Arrays, HeldOutScores, Vector

_LOGIT_EDGES = np.linspace(-7, 4.5, 47)
_BIN_COUNT = len(_LOGIT_EDGES) + 1
_IMPORTANCE, _LOSS, _HISTOGRAMS = "importance", "held_out_loss", "held_out_histograms"
_POSITIVE_COUNTS = "positive_counts"
# The codec limits the norm of each segment. With a segment of its own, one bank's loss cannot take up the
# allowance of the other statistics and force a rollback, nor can its counts miscalibrate the other banks.
SEGMENT_SIZES = {STATISTICS: 4, _IMPORTANCE: 1, _LOSS: 2, _HISTOGRAMS: 2 * _BIN_COUNT, _POSITIVE_COUNTS: 2}

_DECAY = 0.8
# The moving average counts as much as held-out rows of this weight, so that a cohort with a single badly
# scored fraud causes no rollback.
_PRIOR_WEIGHT = 0.5
# A bank's `positive_counts` are divided by their sum plus this number, so that large banks count equally.
_HALF_WEIGHT_COUNT = 40
_PRIOR_POSITIVES = 2 / _HALF_WEIGHT_COUNT  # Two frauds' worth of evidence that the noisy rate is right.


def _scale_positive_counts(trusted: float, expected: float) -> Vector:
    """Return counts with a sum below 1. The cap on `trusted` is for validation rows with added frauds."""
    counts = np.array([min(trusted, 3 * (expected + 1)), expected], np.float32)
    return counts / np.float32(counts.sum() + _HALF_WEIGHT_COUNT)


@dataclass(frozen=True)
class Statistics:
    """One bank's statistics, or a cohort's sum of them.

    Attributes:
        loss, loss_weight: See `HeldOutScores`.
        importance: From 0 to 1, the weight of the bank's training loss before division by the mean.
        novelty: The share of the round's examples that the bank has not used before.
        curvature: The bank's estimate of the largest eigenvalue of H_yy g.
        freshness: The weight of the bank's cached direction, from 0 (stale) to 1. For a cohort, the mean.
        positive_counts: Those of `HeldOutScores`, scaled to a sum below 1.
        histograms: The share of the held-out rows in each logit bin: legitimate rows, then frauds.
    """

    loss: float
    loss_weight: float
    importance: float
    novelty: float
    curvature: float
    freshness: float
    positive_counts: Vector
    histograms: Vector

    @classmethod
    def measure(
        cls, scores: HeldOutScores, importance: float, novelty: float, curvature: float, freshness: float
    ) -> "Statistics":
        """Return one bank's statistics."""
        bins = np.searchsorted(_LOGIT_EDGES, scores.logits) + _BIN_COUNT * scores.labels
        histograms = np.bincount(bins, minlength=2 * _BIN_COUNT) / max(len(bins), 1)
        return cls(
            scores.loss,
            scores.weight,
            importance,
            novelty,
            curvature,
            freshness,
            _scale_positive_counts(*scores.positive_counts),
            histograms.astype(np.float32),
        )

    @classmethod
    def from_segments(cls, segments: Arrays) -> "Statistics":
        """Invert `to_segments`. Entries that an honest bank never makes negative are raised to 0."""
        loss, loss_weight = segments[_LOSS].tolist()
        novelty, curvature, fresh, stale = np.maximum(segments[STATISTICS], 0).tolist()
        freshness = fresh / max(fresh + stale, 1e-9)
        importance, histograms = get_scalar(segments, _IMPORTANCE), np.maximum(segments[_HISTOGRAMS], 0)
        positive_counts = np.maximum(segments[_POSITIVE_COUNTS], 0)
        return cls(
            loss, max(loss_weight, 0), importance, novelty, curvature, freshness, positive_counts, histograms
        )

    def to_segments(self) -> Arrays:
        """Return the upload segments.

        The complement of `freshness` keeps the segment's norm steady. If the norm jumped when the caches
        became valid, the codec would skip that round.
        """
        return {
            STATISTICS: np.array(
                [self.novelty, self.curvature, self.freshness, 1 - self.freshness], np.float32
            ),
            _IMPORTANCE: create_scalar(self.importance),
            _POSITIVE_COUNTS: self.positive_counts,
            _LOSS: np.array([self.loss, self.loss_weight], np.float32),
            _HISTOGRAMS: self.histograms,
        }


def initialize_monitor() -> Arrays:
    """Return the monitor's part of the server state."""
    return {_HISTOGRAMS: np.zeros(2 * _BIN_COUNT, np.float32), _POSITIVE_COUNTS: np.zeros(2, np.float32)}


def update_monitor(
    state: Arrays, totals: Statistics, divergence_ratio: float
) -> tuple[Arrays, dict[str, float], bool]:
    """Return the monitor's new entries, its metrics, and whether the point of this round has diverged."""
    histograms = update_average(state[_HISTOGRAMS], totals.histograms, _DECAY)
    positive_counts = update_average(state[_POSITIVE_COUNTS], totals.positive_counts, get_mean_decay(state))
    changes, metrics = {_HISTOGRAMS: histograms, _POSITIVE_COUNTS: positive_counts}, {}
    if histograms[_BIN_COUNT:].any():
        metrics["held_out_average_precision"] = compute_average_precision(*np.split(histograms, 2))
    if totals.loss_weight == 0:
        return changes, metrics, False
    metrics["outer_loss"] = totals.loss / totals.loss_weight
    reference = get_scalar(state, _LOSS) if _LOSS in state else metrics["outer_loss"]
    rise = (totals.loss - reference * totals.loss_weight) / (totals.loss_weight + _PRIOR_WEIGHT)
    tolerance = (divergence_ratio - 1) * abs(reference)
    changes[_LOSS] = create_scalar(reference + (1 - _DECAY) * min(rise, tolerance))
    return changes, metrics, rise > tolerance


def estimate_positive_ratio(state: Arrays) -> Vector:
    """Return the consortium's true frauds for each noisy fraud label, or 1 without evidence."""
    trusted, expected = (state[_POSITIVE_COUNTS] + _PRIOR_POSITIVES).tolist()
    return create_scalar(trusted / expected)


def compute_average_precision(negatives: Vector, positives: Vector) -> float:
    """Return the average precision of rows that are given as histograms over ascending score bins.

    Within a bin the classes are taken to be evenly mixed, so a fraud has half of its bin above it.
    """
    totals = negatives + positives
    positives_above, rows_above = (
        np.cumsum(counts[::-1])[::-1] - counts / 2 for counts in (positives, totals)
    )
    occupied = positives > 0
    return float(np.average(positives_above[occupied] / rows_above[occupied], weights=positives[occupied]))
