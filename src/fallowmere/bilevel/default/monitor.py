"""The live quality estimate, from held-out rows."""

from dataclasses import dataclass

import numpy as np

from fallowmere.bilevel.optimizers import update_average
from fallowmere.bilevel.problem import Arrays, HeldOutScores, Vector
from fallowmere.bilevel.segments import Dense

_LOGIT_EDGES = np.linspace(-7, 8.5, 63)
_BIN_COUNT = len(_LOGIT_EDGES) + 1
LOSS, HISTOGRAMS = "held_out_loss", "held_out_histograms"
SEGMENTS = {LOSS: Dense(2, 32, 4.0), HISTOGRAMS: Dense(2 * _BIN_COUNT, 16, 2.0)}
REFERENCE_FRAUD_RATE, REFERENCE_FALSE_POSITIVE_RATE = 0.01, 0.01
DECAY = 0.85


@dataclass(frozen=True)
class MonitorState:
    """The moving average of the held-out logits' histograms: legitimate rows, then frauds."""

    histograms: Vector


def initialize_monitor() -> MonitorState:
    """Return the state before any report."""
    return MonitorState(np.zeros(2 * _BIN_COUNT, np.float32))


def report_scores(scores: HeldOutScores, rng: np.random.Generator) -> Arrays:
    """Return a bank's upload. Its histogram has one random fraud, so that it shows neither count nor rate."""
    histograms = np.zeros((2, _BIN_COUNT), np.float32)
    bins = np.searchsorted(_LOGIT_EDGES, scores.logits)
    if scores.labels.any() and not scores.labels.all():
        histograms[0] = np.bincount(bins[~scores.labels], minlength=_BIN_COUNT) / np.sum(~scores.labels)
        histograms[1, rng.choice(bins[scores.labels])] = 1
    loss = [scores.loss / scores.weight, 1] if scores.weight > 0 else [0, 0]
    return {LOSS: np.array(loss, np.float32), HISTOGRAMS: histograms.ravel()}


def update_monitor(state: MonitorState, sums: Arrays) -> tuple[MonitorState, dict[str, float]]:
    """Return the next state and the metrics."""
    histograms = update_average(state.histograms, np.maximum(sums[HISTOGRAMS], 0), DECAY)
    negatives, positives = np.split(histograms, 2)
    metrics: dict[str, float] = {}
    # Without a new report, the average describes an earlier model.
    if (bank_count := round(float(np.maximum(sums[HISTOGRAMS][_BIN_COUNT:], 0).sum()))) and positives.any():
        metrics["held_out_bank_count"] = bank_count
        metrics["held_out_average_precision"] = compute_average_precision(
            (1 - REFERENCE_FRAUD_RATE) * negatives, REFERENCE_FRAUD_RATE * positives
        )
        false_rates, recalls = (
            np.cumsum(np.r_[0, counts[::-1]]) / counts.sum() for counts in (negatives, positives)
        )
        metrics["held_out_recall"] = float(np.interp(REFERENCE_FALSE_POSITIVE_RATE, false_rates, recalls))
    loss, loss_count = sums[LOSS].tolist()
    if loss_count > 0:
        metrics["outer_loss"] = loss / loss_count
    return MonitorState(histograms), metrics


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
