"""Fits CORRECTION by Newton's method, from the banks' summed derivatives on their trusted rows.

The noisy labels cannot show an error that the noise model mistakes for fraud. Most runs have none, so the
change has a Gaussian prior whose variances maximize the evidence, and may be 0. The prior has three parts:
the scale of the logit, the segments' biases, and the features' coefficients.
"""

import math
from itertools import product
from typing import cast

import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.algorithm import Segments
from fallowmere.bilevel.arrays import create_scalar, get_scalar
from fallowmere.bilevel.default.evaluation import CorrectionTerms
from fallowmere.bilevel.problem import Vector
from fallowmere.codec.layout import UNCOMPRESSED_BITS, Segment, UploadLayout

MAX_FRAUD_COUNT = 150  # A bank with more trusted frauds counts as one with this many.
MAX_GRADIENT_NORM, MAX_HESSIAN_NORM = 150.0, 3000.0
# A bank's weight falls with the square of its score statistic, once that exceeds its expectation under a
# right model by this, so a large change needs several banks (journal/bugs/wrong-trusted-table-spreads.md).
MAX_EXCESS_STATISTIC, _STATISTIC_RIDGE = 10.0, 4.0
_MIN_AGREEMENT = 0.002  # Smaller terms would be lost in the rounding of a masked sum.
# The prior deviations of the change in the logit's scale, in a segment's bias, and in one coefficient.
DEVIATIONS = ((0, 0.1, 0.3), (0, 0.15, 0.5, 1.5), (0, 0.03, 0.1, 0.3))
SELECTION_COST = 4.0  # In nats: what the evidence must gain for each part whose deviation is not 0.
# The limits on one step: on the coefficients as a share of the head's norm, and on a segment's bias.
MAX_RELATIVE_STEP, MAX_BIAS_STEP = 0.5, 1.5
_GRADIENT, _HESSIAN = "correction_gradient", "correction_hessian"
_AGREEMENT, _BANK_COUNT = "correction_agreement", "correction_bank"

_Array = NDArray[np.float64]


def create_correction_segments(size: int, weighs_banks: bool = True) -> tuple[Segment, ...]:
    """Return the segments for a CORRECTION of `size` values. The Hessian is sent as a triangle."""
    names = (_AGREEMENT, _BANK_COUNT) if weighs_banks else ()
    return (
        Segment(_GRADIENT, size, UNCOMPRESSED_BITS, MAX_GRADIENT_NORM),
        Segment(_HESSIAN, size * (size + 1) // 2, UNCOMPRESSED_BITS, MAX_HESSIAN_NORM),
        *(Segment(name, 1, UNCOMPRESSED_BITS, 1.0) for name in names),
    )


def report_terms(terms: CorrectionTerms, weight: float, layout: UploadLayout) -> Segments:
    """Return a bank's upload. Both derivatives have one factor, which keeps them within their limits."""
    triangle = terms.hessian[np.triu_indices(len(terms.gradient))]
    upload: Segments = {}
    if any(segment.name == _AGREEMENT for segment in layout.segments):  # Runs of 8324d74 lack it.
        agreement = max(1 / max(_compute_statistic_ratio(terms), 1) ** 2, _MIN_AGREEMENT)
        count = weight * bool(terms.fraud_count)
        upload = {_AGREEMENT: create_scalar(count * agreement), _BANK_COUNT: create_scalar(count)}
        weight *= agreement
    weight /= max(
        1,
        terms.fraud_count / MAX_FRAUD_COUNT,
        float(np.linalg.norm(terms.gradient)) / MAX_GRADIENT_NORM,
        float(np.linalg.norm(triangle)) / MAX_HESSIAN_NORM,
    )
    return upload | {_GRADIENT: weight * terms.gradient, _HESSIAN: weight * triangle}


def _compute_statistic_ratio(terms: CorrectionTerms) -> float:
    """Return the bank's score statistic for a change of CORRECTION, divided by its limit."""
    values, vectors = np.linalg.eigh(terms.hessian.astype(np.float64))
    precisions = values.clip(0) + _STATISTIC_RIDGE
    statistic = np.sum(np.square(terms.gradient @ vectors) / precisions)
    return float(statistic / (np.sum(values.clip(0) / precisions) + MAX_EXCESS_STATISTIC))


def fit_change(sums: Segments, change: Vector, head: Vector, present_share: float) -> Vector:
    """Return the change of CORRECTION after one Newton step.

    Args:
        sums: The sum of `report_terms` at the model with `change` added.
        change: The result of the previous step, or zeros.
        head: The shared head's coefficients of the features.
        present_share: The share of the model's banks that are in `sums`. The others have trained the
            model, so they count with the same curvature and no gradient.
    """
    size = len(change)
    if (agreement := get_scalar(sums, _AGREEMENT)) > _MIN_AGREEMENT / 2:
        # If several banks contradict the model, the error is the model's, and their evidence counts in full.
        factor = np.float32(max((get_scalar(sums, _BANK_COUNT) - 1) / agreement, 1))
        sums = {name: factor * cast(Vector, sums[name]) for name in (_GRADIENT, _HESSIAN)}
    upper = np.zeros((size, size))
    upper[np.triu_indices(size)] = sums[_HESSIAN]
    # A dishonest bank's term need not be positive semidefinite.
    values, vectors = np.linalg.eigh(upper, UPLO="U")
    hessian = vectors * values.clip(0) @ vectors.T
    gradient = sums[_GRADIENT] - hessian @ change
    options = [
        _solve_prior(hessian, gradient, head, deviations, present_share)
        for deviations in product(*DEVIATIONS)
    ]
    gain, mode = max(options, key=lambda option: option[0])
    # A prior that is barely selected changes little, so that chance cannot switch a large change on.
    step = -math.expm1(-gain) * mode - change
    excess = max(
        float(np.linalg.norm(step[: len(head)]) / (np.linalg.norm(head) + 1e-9)) / MAX_RELATIVE_STEP,
        float(np.abs(step[len(head) :]).max(initial=0)) / MAX_BIAS_STEP,
    )
    return (change + step / max(excess, 1)).astype(np.float32)


def _solve_prior(
    hessian: _Array, gradient: _Array, head: Vector, deviations: tuple[float, ...], present_share: float
) -> tuple[float, _Array]:
    """Return the penalized log-evidence of a prior, relative to that of no change, and its posterior mode."""
    scale, segment, feature = deviations
    size = len(gradient)
    diagonal = np.diag(np.where(np.arange(size) < len(head), feature, segment))
    root = np.column_stack([scale * np.pad(head, (0, size - len(head))), diagonal])
    information, slope, identity = root.T @ hessian @ root, root.T @ gradient, np.eye(size + 1)
    gain = (
        slope @ np.linalg.solve(identity + information, slope) - np.linalg.slogdet(identity + information)[1]
    )
    mode = -root @ np.linalg.solve(identity + information / present_share, slope)
    return gain / 2 - SELECTION_COST * np.count_nonzero(deviations), mode
