"""A bank's private parameters, fitted by Fisher scoring: its head's difference from the shared one, and
the intercepts of `fallowmere.models.fraud.likelihood`.

The vector is [feature coefficients, bias, f_0, f_1..f_S, l_1..l_S]. With a global head it starts at the bias.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from fallowmere.bilevel.problem import Matrix, Vector
from fallowmere.models.base_rate import MISSED_SHIFT
from fallowmere.models.fraud.likelihood import Likelihood, Observations
from fallowmere.models.fraud.network import Indices
from fallowmere.models.fraud.sampling import MAX_SOURCE_COUNT, MISSED_LOGIT, NoisyRows

# Initial means and prior precisions of the bias, f_0, each f_s and each l_s.
INITIAL_OFFSETS = (-0.5, MISSED_LOGIT, 0.0, -1.2)
OFFSET_PRECISIONS = (0.25, 8.0, 4.0, 2.0)
RATE_INDEX = 1  # In OFFSET_MEANS: the logarithm of all frauds over those that have a fraud label.
MAX_LOG_RATE_RATIO = 1.5
RATE_STEP = 0.03  # The size of a vote on the entry RATE_INDEX. Larger votes make that entry oscillate.
# The prior mean of that entry, and the number of opposite votes that balance a distance of 1 from it.
PRIOR_LOG_RATE_RATIO, RATE_PRIOR_VOTES = MISSED_SHIFT, 6.0
MAX_LOGIT_CHANGE = 1.5  # The limit on one iteration's change of an intercept, and of the frauds' logits.
TOLERANCE = 0.5  # The fit stops once an iteration is expected to lower the loss by less.
MAX_SEARCH_ITERATIONS, MAX_HALVING_COUNT = 24, 4
TRUSTING_SHIFT = 5.0  # With each l_s this far below its prior mean, nearly all fraud labels count as true.


def initialize_offset_means() -> Vector:
    """Return the OFFSET_MEANS block."""
    offsets = np.repeat(np.array(INITIAL_OFFSETS, np.float32), [1, 1, MAX_SOURCE_COUNT, MAX_SOURCE_COUNT])
    return np.insert(offsets, RATE_INDEX, 0)


def get_offset_indices(sources: Indices) -> Indices:
    """Return the index in OFFSET_MEANS of the bias and of each intercept of a bank with these `sources`."""
    return np.concatenate([[0, 2], 3 + sources, 3 + MAX_SOURCE_COUNT + sources])


def get_log_rate_ratio(offset_means: Vector) -> float:
    """Return the entry RATE_INDEX within its limit."""
    return float(offset_means[RATE_INDEX].clip(-MAX_LOG_RATE_RATIO, MAX_LOG_RATE_RATIO))


@dataclass(frozen=True)
class Prior:
    """Independent Gaussians on the private parameters."""

    mean: Vector
    precision: Vector

    def add_features(self, count: int, precision: float) -> "Prior":
        """Return the prior with `count` feature coefficients in front."""
        return Prior(
            np.pad(self.mean, (count, 0)), np.pad(self.precision, (count, 0), constant_values=precision)
        )

    def compute_loss(self, parameters: Vector) -> float:
        """Return the negative log-density, up to a constant."""
        return float(self.precision @ np.square(parameters - self.mean)) / 2

    def compute_gradient(self, parameters: Vector) -> Vector:
        """Return the gradient of the negative log-density."""
        return self.precision * (parameters - self.mean)

    def solve_step(self, information: Matrix, gradient: Vector) -> Vector:
        """Return the Newton step of the posterior, given the rows' `information`."""
        return np.linalg.solve(information + np.diag(self.precision), gradient).astype(np.float32)


def create_prior(sample: NoisyRows, offset_means: Vector) -> Prior:
    """Return the prior of the bias and the intercepts. `offset_means` is relative to the log-odds."""
    missed = np.log(np.exp(sample.log_odds).sum() + 1e-6)
    anchors = np.concatenate([[0, missed], sample.log_masses, sample.log_masses], dtype=np.float32)
    counts = [1, 1, len(sample.sources), len(sample.sources)]
    precision = np.repeat(np.array(OFFSET_PRECISIONS, np.float32), counts)
    return Prior(anchors + offset_means[get_offset_indices(sample.sources)], precision)


@dataclass(frozen=True)
class InnerProblem:
    """Rows with fixed features. The private parameters add `coefficients . features` to `logits`."""

    observations: Observations
    logits: Vector
    features: Matrix

    def select_features(self, parameters: Vector) -> Matrix:
        """Return the features for which `parameters` has coefficients: all, or only the row of ones."""
        return self.features[2 * len(self.observations.indicators) - 1 - len(parameters) :]

    def compute_logits(self, parameters: Vector) -> Vector:
        """Return z at `parameters`."""
        features = self.select_features(parameters)
        logits: Vector = self.logits + parameters[: len(features)].dot(features)
        return logits

    def evaluate(self, parameters: Vector) -> Likelihood:
        """Return the likelihood at `parameters`."""
        intercepts = parameters[len(self.select_features(parameters)) :]
        return Likelihood(self.observations, self.compute_logits(parameters), intercepts)

    def fit(self, prior: Prior, start: Vector, max_iteration_count: int) -> tuple[Vector, Matrix, Likelihood]:
        """Return the posterior mode, and the Fisher information and the likelihood before the last step."""
        parameters = start
        for _ in range(max_iteration_count):
            likelihood = self.evaluate(parameters)
            step, gain, information = self._compute_step(prior, parameters, likelihood)
            parameters = parameters - step
            if gain < TOLERANCE:
                break
        return parameters, information, likelihood

    def find_mode(self, prior: Prior, start: Vector) -> tuple[Vector, Matrix, Likelihood]:
        """Like `fit`, but every step lowers the loss, and there are enough of them to leave a plateau.

        Where most fraud labels count as false, the loss is flat and may have a local minimum. Such a result
        is compared with that from a start at which the labels are right.
        """
        loss, result = self._descend(prior, start)
        source_count = len(self.observations.indicators) - 1
        if not source_count or self._fraud_masses @ result[2].fraud_probabilities > 0.5:
            return result
        trusting_start = prior.mean.copy()
        trusting_start[-source_count:] -= TRUSTING_SHIFT
        other_loss, other = self._descend(prior, trusting_start)
        return other if other_loss < loss else result

    @cached_property
    def _fraud_masses(self) -> Vector:
        masses = self.observations.weights * (1 - self.observations.indicators[0])
        shares: Vector = masses / (masses.sum() + np.float32(1e-9))
        return shares

    def _descend(self, prior: Prior, parameters: Vector) -> tuple[float, tuple[Vector, Matrix, Likelihood]]:
        likelihood = self.evaluate(parameters)
        loss = likelihood.compute_loss() + prior.compute_loss(parameters)
        for _ in range(MAX_SEARCH_ITERATIONS):
            step, gain, information = self._compute_step(prior, parameters, likelihood)
            for halving_count in range(1 + MAX_HALVING_COUNT):
                candidate = parameters - step / np.float32(2**halving_count)
                candidate_likelihood = self.evaluate(candidate)
                if (
                    candidate_loss := candidate_likelihood.compute_loss() + prior.compute_loss(candidate)
                ) < loss:
                    break
            else:
                break
            parameters, likelihood, loss = candidate, candidate_likelihood, candidate_loss
            if gain < TOLERANCE:
                break
        return loss, (parameters, information, likelihood)

    def _compute_step(
        self, prior: Prior, parameters: Vector, likelihood: Likelihood
    ) -> tuple[Vector, float, Matrix]:
        """Return the limited Newton step, the expected gain of the whole one, and the Fisher information."""
        features = self.select_features(parameters)
        gradient = likelihood.compute_gradient(features) + prior.compute_gradient(parameters)
        information = likelihood.compute_information(features)
        step = prior.solve_step(information, gradient)
        coefficients, intercepts = np.split(step, [len(features)])
        change = max(
            np.sqrt(self._fraud_masses @ np.square(coefficients @ features)), np.abs(intercepts).max()
        )
        limited_step = step * np.float32(MAX_LOGIT_CHANGE / max(change, MAX_LOGIT_CHANGE))
        return limited_step, float(gradient @ step / 2), information
