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
from fallowmere.models.logistic import apply_sigmoid

MIN_LOG_PROBABILITY = -25.0  # Smaller probabilities would give subnormal products, which are slow.
# Without a limit on b, false positives could explain frauds that are far from all legitimate rows.
MAX_FALSE_POSITIVE_LOGIT = 5.0
TEMPERING_EXPONENTS = np.linspace(0.1, 1, 10, dtype=np.float32)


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


class Likelihood:
    """The weighted negative log-likelihood and its derivatives. `intercepts` is [f_0, f_1..f_S, l_1..l_S]."""

    def __init__(self, observations: Observations, fraud_logits: Vector, intercepts: Vector) -> None:
        self._indicators, self._weights = observations.indicators, observations.weights
        count = len(self._indicators)
        self._joint = joint = np.empty((2 * count, len(fraud_logits)), np.float32)
        self._fraud, self._legitimate = joint[:count], joint[count:]
        self._is_unlimited = observations.false_positive_logits < MAX_FALSE_POSITIVE_LOGIT
        np.add(intercepts[:count, None], fraud_logits, out=self._fraud)
        np.minimum(observations.false_positive_logits, MAX_FALSE_POSITIVE_LOGIT, out=self._legitimate[1:])
        self._legitimate[1:] += intercepts[count:, None]
        self._legitimate[0] = 0
        self._normalizer_slopes: Matrix | None = None
        if observations.assignment is not None:
            self._add_assignment(observations.assignment, intercepts[1:count])
        if observations.delay_offsets is not None:
            self._fraud += observations.delay_offsets
            self._legitimate[1:] += observations.delay_offsets[1:]
        self._posteriors = apply_sigmoid(np.maximum(self._fraud - self._legitimate, MIN_LOG_PROBABILITY))
        joint -= joint.max(axis=0)
        np.exp(np.maximum(joint, MIN_LOG_PROBABILITY, out=joint), out=joint)
        joint *= 1 / joint.sum(axis=0)
        self._outcomes = self._fraud + self._legitimate
        self._prior: Vector = self._fraud.sum(axis=0)
        self.fraud_probabilities: Vector = np.einsum("ci,ci->i", self._posteriors, self._indicators)
        self.logit_gradient: Vector = self._weights * (self._prior - self.fraud_probabilities)

    def _add_assignment(self, assignment: RowAssignment, intercepts: Vector) -> None:
        """Add a to the exponents, and keep the derivative of the log-normalizer by f_1..f_S."""
        log_shares = (intercepts - assignment.log_rates)[:, None]
        shares = np.exp(log_shares - np.logaddexp.reduce(log_shares))
        row_shares = shares * np.exp(assignment.log_ratios)
        normalizers = row_shares.sum(axis=0)
        self._fraud[1:] += assignment.log_ratios - np.log(normalizers)
        self._legitimate[1:] += assignment.log_ratios
        self._normalizer_slopes = row_shares / normalizers - shares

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

    @cached_property
    def false_positive_gradient(self) -> Matrix:
        """The gradient for b, as [source, row]."""
        return self._legitimate_gradient * self._is_unlimited

    @cached_property
    def _legitimate_gradient(self) -> Matrix:
        return self._weights * (self._legitimate[1:] - self._indicators[1:] * (1 - self.fraud_probabilities))

    def compute_gradient(self, features: Matrix) -> Vector:
        """Return the gradient for the coefficients of `features` in z, then for the intercepts."""
        fraud = self._fraud @ self._weights - self._indicators @ (self._weights * self.fraud_probabilities)
        if self._normalizer_slopes is not None:
            missed = self._weights * (self._fraud[0] - self._indicators[0] * self.fraud_probabilities)
            fraud[1:] -= self._normalizer_slopes @ (self.logit_gradient - missed)
        return np.concatenate([features @ self.logit_gradient, fraud, self._legitimate_gradient.sum(axis=1)])

    @cached_property
    def _scores(self) -> Matrix:
        """The derivative of each outcome's log-probability by z."""
        return self._posteriors - self._prior

    @cached_property
    def logit_curvatures(self) -> Vector:
        """Each row's Fisher information for z."""
        information: Vector = np.einsum("ci,ci->i", self._outcomes * self._scores, self._scores)
        return self._weights * information

    def compute_information(self, features: Matrix) -> Matrix:
        """Return the Fisher information for the parameters of `compute_gradient`.

        A change of the log-normalizer counts as the opposite change of z, although it omits outcome 0.
        """
        if self._normalizer_slopes is None:
            return self._compute_unnormalized_information(features)
        count = len(self._normalizer_slopes)
        information = self._compute_unnormalized_information(np.vstack([-self._normalizer_slopes, features]))
        intercepts = slice(count + len(features) + 1, 2 * count + len(features) + 1)
        information[intercepts] += information[:count]
        information[:, intercepts] += information[:, :count]
        return information[count:, count:]

    def _compute_unnormalized_information(self, features: Matrix) -> Matrix:
        count, weighted = len(self._indicators), self._joint * self._weights
        scaled = features * np.sqrt(self.logit_curvatures)
        cross = features @ (weighted.reshape(2, count, -1) * self._scores).reshape(2 * count, -1).T
        latent = np.diag(np.einsum("ci,ci->c", weighted[count:], self._posteriors))
        intercepts = np.diag(weighted.sum(axis=1)) - weighted @ self._joint.T
        intercepts -= np.block([[latent, -latent], [-latent, latent]])
        information = np.block([[scaled @ scaled.T, cross], [cross.T, intercepts]])
        reference = len(features) + count  # The legitimate row with outcome 0 has no intercept.
        return np.delete(np.delete(information, reference, axis=0), reference, axis=1)

    def predict_fraud_labels(self) -> tuple[Vector, Matrix]:
        """Return each row's log-odds of a fraud label, and each source's probability given such a label."""
        probabilities = self._outcomes[1:].sum(axis=0)
        return np.log(probabilities) - np.log(self._outcomes[0]), self._outcomes[1:] / probabilities

    def differentiate_by_rates(self, tangents: Vector) -> Vector:
        """Return the derivative of `logit_gradient . tangents` by each source's log sampling rate."""
        changes = (self._outcomes[1:] - self._indicators[1:]) * self._scores[1:]
        return changes @ (self._weights * tangents)
