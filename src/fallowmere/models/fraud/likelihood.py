"""The likelihood of the recorded labels, given the fraud logit and a model of each source's errors.

A noisy row has one of 1 + S outcomes: labelled legitimate (0), or labelled fraud by source s. Its true class
is latent. With z the fraud logit and b_s a source's false-positive logit, the joint probabilities are
proportional to

                   outcome 0          outcome s
    legitimate     1                  exp(b_s + l_s)
    fraud          exp(z + f_0)       exp(z + f_s)

The intercepts f and l are private to a bank. They also absorb the rates at which the outcomes are sampled
(Prentice and Pyke, 1979). The source is part of the outcome, so it may depend on the label.

If the source depends on the features, a_s of `fallowmere.models.fraud.source_assignment` is added to both
exponents of outcome s. Those of a fraud are normalized again, so that z alone gives the odds of fraud.

If labels arrive late, both probabilities of outcome s are multiplied by the share that has arrived at the
row's age (`fallowmere.models.fraud.label_delay`), and the frauds that are still unreported have outcome 0.
"""

from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from fallowmere.bilevel.problem import Matrix, Vector
from fallowmere.models.indices import Indices
from fallowmere.models.kernels.loader import load_kernel
from fallowmere.models.kernels.row_moments import compute_row_moments
from fallowmere.models.kernels.target import detect_target

MIN_LOG_PROBABILITY = -25.0  # Smaller probabilities would give subnormal products, which are slow.
# Without a limit on b, false positives could explain frauds that are far from all legitimate rows.
MAX_FALSE_POSITIVE_LOGIT = 5.0
TEMPERING_EXPONENTS = np.linspace(0.1, 1, 10, dtype=np.float32)
_LIMITS = np.array([MAX_FALSE_POSITIVE_LOGIT, MIN_LOG_PROBABILITY], np.float32)
_ZERO = np.zeros(1, np.float32)
MAX_INFORMATION_ROWS = 10_000
_INFORMATION_CHUNK_SIZE = 5000  # The temporary arrays of this many rows stay in the processor's caches.


class RowAssignment(NamedTuple):
    """a as [source, row], and the log sampling rate of each source's fraud labels, which f includes."""

    log_ratios: Matrix
    log_rates: Vector


@dataclass(frozen=True)
class Observations:
    """Rows as the likelihood sees them.

    Attributes:
        indicators: [outcome, row], 1 at the recorded outcome.
        weights: Each row's coefficient in the loss.
        false_positive_logits: [source, row], b.
        assignment: None if the source does not depend on the features.
        delay_offsets: [outcome, row], what the row's age adds to the exponents. None if all labels are final.
    """

    indicators: Matrix
    weights: Vector
    false_positive_logits: Matrix
    assignment: RowAssignment | None = None
    delay_offsets: Matrix | None = None


def _check_array(name: str, array: Matrix, *shape: int) -> Matrix:
    """Return `array` as a kernel reads it."""
    if array.shape != shape:
        raise ValueError(f"{name} has the shape {array.shape}, expected {shape}")
    return np.ascontiguousarray(array, np.float32)


def _compute_offsets(observations: Observations, intercepts: Vector) -> tuple[Matrix | None, Matrix | None]:
    """Return what a and the delays add to the exponents, and the log-normalizer's derivative by f_1..f_S."""
    assignment, delays, slopes = observations.assignment, observations.delay_offsets, None
    if assignment is None and delays is None:
        return None, None
    offsets = np.zeros((2, *observations.indicators.shape), np.float32)
    if assignment is not None:
        log_shares = intercepts - assignment.log_rates
        shares = np.exp(log_shares - np.logaddexp.reduce(log_shares))
        slopes = np.exp(assignment.log_ratios)
        normalizers = shares @ slopes
        np.subtract(assignment.log_ratios, np.log(normalizers), out=offsets[0, 1:])
        offsets[1, 1:] = assignment.log_ratios
        slopes /= normalizers
        slopes -= 1
        slopes *= shares[:, None]
    if delays is not None:
        offsets[0] += delays
        offsets[1, 1:] += delays[1:]
    return offsets, slopes


class Likelihood:
    """The weighted negative log-likelihood and its derivatives. `intercepts` is [f_0, f_1..f_S, l_1..l_S].

    Attributes:
        fraud_probabilities: Each row's posterior, given its outcome.
        logit_gradient, logit_curvatures: Each row's gradient and Fisher information for z.
        false_positive_gradient: The gradient for b, as [source, row].
    """

    def __init__(self, observations: Observations, fraud_logits: Vector, intercepts: Vector) -> None:
        self._indicators, self._weights = observations.indicators, observations.weights
        count, row_count = self._indicators.shape
        offsets, self._normalizer_slopes = _compute_offsets(observations, intercepts[1:count])
        target, results = detect_target(is_exact=True), np.empty((4 * count + 4, row_count), np.float32)
        inputs = [
            _check_array(
                "intercepts", np.concatenate([intercepts[:count], _ZERO, intercepts[count:]]), 2 * count
            ),
            _check_array("fraud_logits", fraud_logits, row_count),
            _check_array("false_positive_logits", observations.false_positive_logits, count - 1, row_count),
            results if offsets is None else offsets,
            offsets is not None,
            _check_array("indicators", self._indicators, count, row_count),
            _check_array("weights", self._weights, row_count),
        ]
        # The joint probabilities, and the derivative of each outcome's log-probability by z.
        self._joint, self._scores = results[: 2 * count], results[2 * count : 3 * count]
        gradient, row_results = results[3 * count : -4], results[-4:]
        self._lane_sums = np.zeros((2 * count, target.lane_count), np.float32)
        load_kernel("row_code", "likelihood", target)(
            row_count,
            count,
            _LIMITS,
            *inputs,
            self._joint,
            self._scores,
            gradient,
            row_results,
            self._lane_sums,
        )
        self.false_positive_gradient: Matrix = gradient[1:]
        self._prior: Vector = row_results[0]
        self.fraud_probabilities: Vector = row_results[1]
        self.logit_gradient: Vector = row_results[2]
        self.logit_curvatures: Vector = row_results[3]

    @cached_property
    def _outcomes(self) -> Matrix:
        count = len(self._indicators)
        outcomes: Matrix = self._joint[:count] + self._joint[count:]
        return outcomes

    def compute_loss(self) -> float:
        """Return the weighted negative log-likelihood."""
        return -float(self._weights @ np.log(np.einsum("ci,ci->i", self._outcomes, self._indicators)))

    def compute_tempered_loss(self, null_logits: Vector) -> float:
        """Return the lowest loss of the outcome probabilities `p^t * exp(null_logits)^(1 - t)`, normalized.

        Unlike `compute_loss`, it does not rise when a model only becomes overconfident.
        """
        exponents = TEMPERING_EXPONENTS[:, None, None]
        logits = exponents * np.log(self._outcomes) + (1 - exponents) * null_logits[:, None]
        losses = np.log(np.exp(logits).sum(axis=1)) - np.einsum("tci,ci->ti", logits, self._indicators)
        return float((losses @ self._weights).min())

    def compute_gradient(self, features: Matrix) -> Vector:
        """Return the gradient for the coefficients of `features` in z, then for the intercepts."""
        count, sums = len(self._indicators), self._lane_sums.sum(axis=1)
        if self._normalizer_slopes is not None:
            missed = self._weights * (self._joint[0] - self._indicators[0] * self.fraud_probabilities)
            sums[1:count] -= self._normalizer_slopes @ (self.logit_gradient - missed)
        return np.concatenate([features @ self.logit_gradient, sums[:count], sums[count + 1 :]])

    def compute_information(self, features: Matrix) -> Matrix:
        """Return the Fisher information for the parameters of `compute_gradient`.

        A change of the log-normalizer counts as the opposite change of z, although it omits outcome 0.
        Above MAX_INFORMATION_ROWS rows, it is an estimate from fewer than that many.
        """
        count, width = len(self._indicators), len(features)
        information = np.zeros((width + 2 * count,) * 2, np.float32)
        for rows, factors in self._list_information_rows():
            self._add_information(information, features, rows, factors)
        information[width:, :width] = information[:width, width:].T
        reference = width + count  # The legitimate row with outcome 0 has no intercept.
        kept = np.arange(len(information)) != reference
        return information.compress(kept, axis=0).compress(kept, axis=1)

    def _list_information_rows(self) -> list[tuple[slice | Indices, Vector | np.float32]]:
        """Return chunks of rows, and the factor of each row.

        A row's information vanishes with its probability of anything but a legitimate row with outcome 0.
        A systematic sample in proportion to that has far less noise than a uniform one.
        """
        count, size = len(self._weights), _INFORMATION_CHUNK_SIZE
        if count <= MAX_INFORMATION_ROWS:
            return [(slice(start, start + size), np.float32(1)) for start in range(0, count, size)]
        masses = self._weights * (1.001 - self._joint[len(self._indicators)])
        rates = np.minimum(masses * (MAX_INFORMATION_ROWS / (masses.sum() + np.float32(1e-30))), 1)
        rows = np.flatnonzero(np.diff(np.floor(rates.cumsum(dtype=np.float64) + 0.5), prepend=0) > 0)
        return [(chunk, 1 / rates[chunk]) for chunk in np.split(rows, range(size, len(rows), size))]

    def _add_information(
        self, information: Matrix, features: Matrix, rows: slice | Indices, factors: Vector | np.float32
    ) -> None:
        """Add the terms of `rows`, except those that pair an intercept's row with a feature's column."""

        def select_rows(matrix: Matrix) -> Matrix:
            return matrix[:, rows] if isinstance(rows, slice) else matrix.take(rows, axis=1)

        count, width, features = len(self._indicators), len(features), select_rows(features)
        joint, curvatures = select_rows(self._joint), factors * self.logit_curvatures[rows]
        weighted, intercepts = joint * (factors * self._weights[rows]), information[width:, width:]
        # The derivative of `logit_gradient` by each intercept.
        mixed = (weighted.reshape(2, count, -1) * select_rows(self._scores)).reshape(2 * count, -1)
        # What the latent class would add: the sum of weight * P(legitimate, outcome) * posterior.
        latent = mixed[count:].sum(axis=1) + weighted[count:] @ self._prior[rows]
        intercepts -= weighted @ joint.T
        fraud, totals = np.arange(count), weighted.sum(axis=1).reshape(2, count) - latent
        intercepts[np.diag_indices(2 * count)] += totals.ravel()
        intercepts[fraud, fraud + count] += latent
        intercepts[fraud + count, fraud] += latent
        if self._normalizer_slopes is not None:
            slopes = select_rows(self._normalizer_slopes)
            products, curved = slopes @ mixed.T, slopes * curvatures
            intercepts[1:count] -= products
            intercepts[:, 1:count] -= products.T
            intercepts[1:count, 1:count] += curved @ slopes.T
            mixed[1:count] -= curved
        moments, cross_moments = compute_row_moments(features, curvatures, mixed)
        information[:width, :width] += moments
        information[:width, width:] += cross_moments.T

    def predict_fraud_labels(self) -> tuple[Vector, Matrix]:
        """Return each row's log-odds of a fraud label, and each source's probability given such a label."""
        probabilities = self._outcomes[1:].sum(axis=0)
        return np.log(probabilities) - np.log(self._outcomes[0]), self._outcomes[1:] / probabilities

    def differentiate_by_rates(self, tangents: Vector) -> Vector:
        """Return the derivative of `logit_gradient . tangents` by each source's log sampling rate."""
        changes = (self._outcomes[1:] - self._indicators[1:]) * self._scores[1:]
        derivatives: Vector = changes @ (self._weights * tangents)
        return derivatives
