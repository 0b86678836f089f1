"""Compares models by their losses on the same held-out rows (journal/evaluation-stage.md).

A bank with n held-out fraud labels uploads, for each model, its summed loss minus that of the reference,
divided by sqrt(n + PRIOR_FRAUD_COUNT). As in training, a bank then has the weight sqrt(n), and its sampling
noise does not depend on n.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fallowmere.bilevel.algorithm import Segments
from fallowmere.bilevel.arrays import create_scalar
from fallowmere.bilevel.default.evaluation import NO_LOSSES, RowLosses
from fallowmere.codec.layout import UNCOMPRESSED_BITS, Segment

PRIOR_FRAUD_COUNT = 10
MAX_DIFFERENCE = 1.5  # The most that one bank adds to a model's total. Each value is a segment of its own.
MAX_TRUSTED_QUANTILE = 2.0  # The most standard errors that one bank's trusted rows add. They may be wrong.
# A checkpoint's weight falls by a factor of e with this difference of the totals for each bank. Held-out rows
# are as old as the training rows, so a smaller difference says little about later ones, however significant.
BANK_TEMPERATURE, MIN_TEMPERATURE = 0.2, 1.0
MAX_REPORTED_FRAUD_COUNT = (
    20  # A bank says no more than that it has at least this many held-out fraud labels.
)
_BANK_COUNT, _FRAUD_COUNT = "held_out_bank", "held_out_frauds"
_DIFFERENCE, _VARIANCE = "difference", "variance"
_LIMITS = {_DIFFERENCE: MAX_DIFFERENCE, _VARIANCE: MAX_DIFFERENCE**2}


class PairedLosses(NamedTuple):
    """Each model's total over `bank_count` banks, and its standard error. The reference is not among them.

    The banks have at least `fraud_count` held-out fraud labels.
    """

    bank_count: int
    fraud_count: int
    differences: NDArray[np.float64]
    standard_errors: NDArray[np.float64]

    def get_difference(self, index: int) -> tuple[float, float]:
        """Return the total of model `index` and its standard error."""
        return float(self.differences[index]), float(self.standard_errors[index])

    @property
    def temperature(self) -> float:
        """The difference of two totals that changes the ratio of the models' weights by a factor of e."""
        return max(BANK_TEMPERATURE * self.bank_count, MIN_TEMPERATURE)


def create_loss_segments(model_count: int) -> tuple[Segment, ...]:
    """Return the segments for `model_count` models besides the reference."""
    limits = {f"{name}/{index}": limit for index in range(model_count) for name, limit in _LIMITS.items()}
    limits = {_BANK_COUNT: 1.0, _FRAUD_COUNT: float(MAX_REPORTED_FRAUD_COUNT)} | limits
    return tuple(Segment(name, 1, UNCOMPRESSED_BITS, limit) for name, limit in limits.items())


def report_losses(
    reference: RowLosses, models: Sequence[RowLosses], weight: float, trusted: RowLosses = NO_LOSSES
) -> Segments:
    """Return a bank's upload. `weight` is 1, or about 0 at a bank whose labels contradict the others'.

    `trusted` has differences on trusted rows. Their mean for each fraud is added to that of every model.
    """
    is_fraud = reference.is_fraud
    scale = weight / math.sqrt(is_fraud.sum() + PRIOR_FRAUD_COUNT)
    fraud_count = round(weight * min(is_fraud.sum(), MAX_REPORTED_FRAUD_COUNT))
    upload = {_BANK_COUNT: create_scalar(fraud_count > 0), _FRAUD_COUNT: create_scalar(fraud_count)}
    trusted_terms = scale * is_fraud.sum() / (trusted.is_fraud.sum() + PRIOR_FRAUD_COUNT) * trusted.losses
    trusted_variance = _estimate_variance(trusted_terms, trusted.is_fraud)
    trusted_limit = MAX_TRUSTED_QUANTILE * math.sqrt(trusted_variance)
    for index, model in enumerate(models):
        terms = scale * (model.losses - reference.losses).astype(np.float64)
        difference = float(terms.sum() + np.clip(trusted_terms.sum(), -trusted_limit, trusted_limit))
        variance = _estimate_variance(terms, is_fraud) + trusted_variance
        # An unscaled variance would make a far worse model less significant than a slightly worse one.
        excess = max(abs(difference) / MAX_DIFFERENCE, 1)
        values = {_DIFFERENCE: difference / excess, _VARIANCE: variance / excess**2}
        upload |= {f"{name}/{index}": create_scalar(value) for name, value in values.items()}
    return upload


def scale_to_largest_gain(reference: RowLosses, models: Sequence[RowLosses]) -> list[RowLosses]:
    """Return `reference` and `models` times one factor, after which `report_losses` clips no gain.

    Gains that are clipped one by one become equal, although they say which of `models` is best.
    """
    gains = [float(np.sum(reference.losses - model.losses, dtype=np.float64)) for model in models]
    limit = MAX_DIFFERENCE * math.sqrt(reference.is_fraud.sum() + PRIOR_FRAUD_COUNT)
    factor = limit / max(limit, *gains)
    return [item._replace(losses=factor * item.losses) for item in (reference, *models)]


def _estimate_variance(terms: NDArray[np.floating], is_fraud: NDArray[np.bool_]) -> float:
    # The number of rows with each label is fixed. With one such row, its mean is no estimate.
    return sum(
        float(len(part) * part.var(ddof=1) if len(part) > 1 else np.square(part).sum())
        for part in (terms[is_fraud], terms[~is_fraud])
    )


def summarize_losses(sums: Segments, model_count: int) -> PairedLosses:
    """Return the totals. A standard error describes these banks' rows, and not the choice of the banks."""
    differences, variances = (
        np.array([sums[f"{name}/{index}"][0] for index in range(model_count)], np.float64) for name in _LIMITS
    )
    bank_count, fraud_count = (max(round(float(sums[name][0])), 0) for name in (_BANK_COUNT, _FRAUD_COUNT))
    return PairedLosses(bank_count, fraud_count if bank_count else 0, differences, np.sqrt(variances.clip(0)))


def weigh_checkpoints(rounds: Sequence[int], losses: PairedLosses) -> list[float]:
    """Return the weight of the model of each of the ascending `rounds`. The last is the reference.

    The prior is uniform over the run from its first checkpoint on, so a model stands for the rounds that are
    nearest to it. Models that the losses cannot tell apart are averaged, which usually beats each of them.
    """
    edges = np.concatenate([rounds[:1], np.add(rounds[:-1], rounds[1:]) / 2, rounds[-1:]])
    totals = np.append(losses.differences, 0)
    weights = (np.diff(edges) + 0.5) * np.exp((totals.min() - totals) / losses.temperature)
    shares: list[float] = (weights / weights.sum()).tolist()
    return shares
