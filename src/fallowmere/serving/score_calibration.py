"""Corrects a model's scores on the trusted rows, before `label_noise` takes them as fraud probabilities.

A model's mean score is right, but wrong labels can distort the slope of its logits and the level of a
segment. A fitted share of undetectable frauds keeps those from flattening the slope.
"""

from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from fallowmere.serving.label_noise import Floats

Segments = NDArray[np.int64]

_MIN_SCORE = 1e-7
_MAX_SEGMENT_COUNT = 32
_ITERATION_COUNT = 50
_SLOPE_PRECISION = 11.0  # Of its Gaussian prior. The shift and the offsets have the precision 1.
_MIN_LOG_POSTERIOR_GAIN = 3.0


@dataclass(frozen=True)
class ScoreCalibration:
    """A linear correction of the logits.

    Attributes:
        center: The logit that the slope leaves unchanged.
        segments: The segments that have an offset.
        coefficients: The change of the slope, the shift, and the offsets. None leaves the scores unchanged.
    """

    center: float
    segments: Segments
    coefficients: Floats | None = None

    def build_features(self, logits: Floats, segments: Segments) -> Floats:
        """Return the design matrix [row, coefficient]."""
        indicators = segments[:, None] == self.segments
        return np.column_stack([logits - self.center, np.ones(len(logits)), indicators])

    def adjust_scores(self, scores: Floats, segments: Segments) -> Floats:
        """Return the fraud probabilities of rows with these `scores` and `segments`."""
        if self.coefficients is None:
            return scores
        logits = _compute_logits(scores)
        return _compute_scores(logits + self.build_features(logits, segments) @ self.coefficients)


def fit_score_calibration(scores: Floats, segments: Segments, labels: Floats) -> ScoreCalibration:
    """Return the posterior mode on the trusted rows, or the identity if they do not contradict `scores`."""
    if not labels.any():
        return ScoreCalibration(0.0, segments[:0])
    logits = _compute_logits(scores)
    values, counts = np.unique(segments, return_counts=True)
    center = np.average(logits, weights=_compute_scores(logits) * _compute_scores(-logits))
    identity = ScoreCalibration(float(center), values[np.argsort(-counts, stable=True)[:_MAX_SEGMENT_COUNT]])
    features = identity.build_features(logits, segments)
    precisions = np.append(_SLOPE_PRECISION, np.ones(features.shape[1] - 1))
    coefficients, log_posterior = _fit_coefficients(logits, labels, features, precisions)
    _, identity_log_posterior = _fit_coefficients(logits, labels, features[:, :0], precisions[:0])
    if log_posterior - identity_log_posterior > _MIN_LOG_POSTERIOR_GAIN:
        return replace(identity, coefficients=coefficients)
    return identity


def _fit_coefficients(
    logits: Floats, labels: Floats, features: Floats, precisions: Floats
) -> tuple[Floats, float]:
    """Return the coefficients and their log posterior, by expectation maximization with Newton steps."""
    coefficients, undetected_share = np.zeros(len(precisions)), float(labels.mean()) / 10
    scores = _compute_scores(logits)
    for _ in range(_ITERATION_COUNT):
        detected = labels * scores / (scores + (1 - scores) * undetected_share)
        undetected_share = float((labels - detected).sum() / ((1 - detected).sum() + 1))
        information = (features.T * (scores * (1 - scores))) @ features + np.diag(precisions)
        step = np.linalg.solve(information, features.T @ (detected - scores) - precisions * coefficients)
        coefficients += step / np.abs(step).max(initial=1)
        scores = _compute_scores(logits + features @ coefficients)
    probabilities = scores + (1 - scores) * undetected_share
    log_likelihood = np.log(np.where(labels > 0, probabilities, 1 - probabilities)).sum()
    return coefficients, float(log_likelihood - precisions @ coefficients**2 / 2)


def _compute_logits(scores: Floats) -> Floats:
    clipped = np.clip(scores.astype(np.float64), _MIN_SCORE, 1 - _MIN_SCORE)
    logits: Floats = np.log(clipped / (1 - clipped))
    return logits


def _compute_scores(logits: Floats) -> Floats:
    scores: Floats = np.clip((1 + np.tanh(logits / 2)) / 2, _MIN_SCORE, 1 - _MIN_SCORE)
    return scores
