"""Fits a bank's private parameters to the features of its sample."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

import numpy as np

from fallowmere.bilevel.default.objective import RoundContext
from fallowmere.bilevel.default.outliers import measure_disagreement
from fallowmere.bilevel.problem import (
    HEAD,
    NOISE,
    OFFSETS,
    Arrays,
    Matrix,
    Vector,
)
from fallowmere.data.rows import Rows
from fallowmere.models.base_rate import LogitHistogram
from fallowmere.models.fraud.encoded_rows import Center, EncodedRows, Outputs
from fallowmere.models.fraud.inner import (
    InnerProblem,
    Prior,
    create_prior,
    get_log_rate_ratio,
    get_offset_indices,
)
from fallowmere.models.fraud.likelihood import Observations, RowAssignment
from fallowmere.models.fraud.network import Indices
from fallowmere.models.fraud.sampling import LEGITIMATE_MASS, NoisyRows
from fallowmere.models.fraud.score_floor import compute_floor_limit

FIT_ITERATIONS = 6  # The most in a round.
DISAGREEMENT_FRAUD_COUNT = (
    2000  # A sample with a multiple of this many fraud labels is thinned for that test.
)


class Solution(NamedTuple):
    """The posterior mode of private parameters, with their prior and the rows' Fisher information."""

    parameters: Vector
    prior: Prior
    information: Matrix

    def compute_covariance(self, row_factor: float) -> Matrix:
        """Return the posterior covariance for `row_factor` times as many rows."""
        precision = row_factor * self.information.astype(np.float64) + np.diag(self.prior.precision)
        return np.linalg.inv(precision).astype(np.float32)


@dataclass(frozen=True)
class PrivateFit:
    """The result of `fit_private`.

    Attributes:
        solutions: OFFSETS under the shared head and, with private heads, HEAD.
        center: What is subtracted from the features and the logits.
        curvature_means: The curvature-weighted mean of the centered features.
        hessian: The Fisher information of the feature coefficients, given a free bias.
        precision: The estimated share of true frauds among the sampled fraud labels.
        fraud_odds: The bank's estimated true odds of fraud.
        floor_limit: See `fallowmere.models.fraud.score_floor`. It is on the scale of the own head's logits.
        rate_shift: What turns those logits into the log-odds of a fraud that gets a fraud label.
        population: Those log-odds over the bank's training table.
        disagreement: See `fallowmere.bilevel.default.outliers`.
    """

    solutions: dict[str, Solution]
    sources: Indices
    center: Center
    curvature_means: Vector
    hessian: Matrix
    precision: float
    fraud_odds: float
    floor_limit: float
    rate_shift: float
    population: LogitHistogram
    disagreement: float | None

    @property
    def own(self) -> Solution:
        """The solution with which the bank scores."""
        return self.solutions.get(HEAD, self.solutions[OFFSETS])

    def split_parameters(self, parameters: Vector) -> list[Vector]:
        """Return the coefficients, of which the bias is the last, the intercepts f, and the intercepts l."""
        end = len(parameters) - len(self.sources)
        start = end - len(self.sources) - 1
        return [parameters[:start], parameters[start:end], parameters[end:]]

    def compute_head_logits(self, outputs: Outputs, parameters: Vector) -> Vector:
        """Return z under the private `parameters`."""
        coefficients = self.split_parameters(parameters)[0]
        return outputs.logits + coefficients @ outputs.features[-len(coefficients) :]

    def compute_fraud_logits(self, outputs: Outputs, parameters: Vector) -> Vector:
        """Return the log-odds of fraud among rows whose classes are balanced like the noisy sample's."""
        intercepts = self.split_parameters(parameters)[1]
        shift = np.logaddexp.reduce(intercepts[1:]) if len(self.sources) else -math.log(LEGITIMATE_MASS)
        return self.compute_head_logits(outputs, parameters) + np.float32(shift)

    def compute_prior_direction(self, context: RoundContext) -> Vector:
        """Return a score test of the head's precision, then the intercepts' differences from their means."""
        indices, differences = get_offset_indices(self.sources), self.own.parameters - self.own.prior.mean
        count, precision = len(differences) - len(indices), context.head_precision
        direction = np.zeros(1 + context.offset_means.size, np.float32)
        direction[1 + indices] = differences[count:]
        direction[1 + indices[1]] = 0  # f_0 follows the fraud rate, which must stay private.
        determined = np.eye(count) - precision * self.own.compute_covariance(1)[:count, :count]
        excess = determined.trace() - precision * differences[:count] @ differences[:count]
        direction[0] = excess / math.sqrt(8 * np.square(determined).sum() + 1e-6)
        return direction.clip(-2, 2)


def create_inner_problem(
    sample: NoisyRows, batches: Sequence[slice], logits: Vector, features: Matrix, point: Arrays
) -> InnerProblem:
    """Return the problem on `batches` of `sample`, whose outputs come first in `logits` and `features`."""
    outcomes = np.concatenate([sample.outcomes[batch] for batch in batches])
    features, offsets, ratios = features[:, : len(outcomes)], sample.delay_offsets, sample.log_ratios
    noise = point[NOISE].reshape(-1, len(features) - 1)[sample.sources]
    observations = Observations(
        indicators=(np.arange(1 + len(sample.sources))[:, None] == outcomes).astype(np.float32),
        weights=np.concatenate([sample.weights[batch] for batch in batches]),
        false_positive_logits=noise @ features[:-1],
        assignment=None
        if ratios is None
        else _assign_rows(sample, np.hstack([ratios[:, batch] for batch in batches])),
        delay_offsets=None if offsets is None else np.hstack([offsets[:, batch] for batch in batches]),
    )
    return InnerProblem(observations, logits[: len(outcomes)], features)


def create_unlabelled_problem(
    sample: NoisyRows, rows: Rows, logits: Vector, features: Matrix, point: Arrays
) -> InnerProblem:
    """Return a problem whose rows have no outcome and no weight, so that its likelihood only predicts."""
    observations = Observations(
        indicators=np.zeros((1 + len(sample.sources), len(logits)), np.float32),
        weights=np.zeros_like(logits),
        false_positive_logits=point[NOISE].reshape(-1, len(features) - 1)[sample.sources] @ features[:-1],
        assignment=None
        if sample.assignment is None
        else _assign_rows(sample, sample.assignment.get_log_ratios(sample.sources, rows)),
    )
    return InnerProblem(observations, logits, features)


def _assign_rows(sample: NoisyRows, log_ratios: Matrix) -> RowAssignment:
    return RowAssignment(log_ratios, sample.log_masses - sample.log_odds)


def fit_private(
    rows: EncodedRows,
    sample: NoisyRows,
    batches: Sequence[slice],
    point: Arrays,
    context: RoundContext,
    max_iteration_count: int | None,
    has_diagnostics: bool = True,
) -> PrivateFit:
    """Fit the private parameters on `batches` of `sample`, whose rows come first in `rows`.

    Without `max_iteration_count`, the solver is `InnerProblem.find_mode`. Without `has_diagnostics`, the
    result has no `floor_limit` and no `disagreement`.
    """
    logits, features = rows.compute_features(point, batches)
    weights = np.concatenate([sample.weights[batch] for batch in batches]) + np.float32(1e-9)
    feature_means = features[:-1] @ weights / (weights.sum() + np.float32(1e-30))
    center = Center(feature_means, float(logits @ weights / (weights.sum() + 1e-30)))
    features[:-1] -= feature_means[:, None]
    logits -= center.logit
    problem = create_inner_problem(sample, batches, logits, features, point)
    prior = create_prior(sample, context.offset_means)
    solve = (
        partial(problem.fit, max_iteration_count=max_iteration_count)
        if max_iteration_count
        else problem.find_mode
    )
    parameters, information, likelihood = solve(prior, prior.mean)
    solutions = {OFFSETS: Solution(parameters, prior, information)}
    if context.head == "local":
        prior = prior.add_features(len(feature_means), context.head_precision)
        start = np.pad(parameters, (len(feature_means), 0))
        parameters, information, likelihood = solve(prior, start)
        solutions[HEAD] = Solution(parameters, prior, information)
        moments = information[: len(features), : len(features)]
    else:
        scaled = features * np.sqrt(likelihood.logit_curvatures)
        moments = scaled @ scaled.T
    curvature_means = moments[-1, :-1] / (moments[-1, -1] + np.float32(1e-9))
    masses = weights * (1 - problem.observations.indicators[0])
    by_source = problem.observations.indicators[1:] @ (masses * likelihood.fraud_probabilities)
    log_rates = sample.log_odds - sample.log_masses
    odds = by_source @ np.exp(log_rates) / (LEGITIMATE_MASS * masses.sum() + 1e-9)
    logits, count = problem.compute_logits(parameters), len(sample.sources)
    floor_limit, rate_shift = -math.inf, 0.0
    if count and len(logits):
        fraud, legitimate = parameters[-2 * count :].reshape(2, -1)
        if has_diagnostics:
            floor_limit = compute_floor_limit(
                problem.observations.false_positive_logits, logits, legitimate - fraud
            )
        rate_shift = float(np.logaddexp.reduce(fraud + log_rates))
    table_weights = weights * (np.exp(np.append(0, log_rates)) @ problem.observations.indicators)
    stride = max(int(problem.observations.indicators[1:].sum()) // DISAGREEMENT_FRAUD_COUNT, 1)
    labels = 1 - problem.observations.indicators[0]
    return PrivateFit(
        solutions,
        sample.sources,
        center,
        curvature_means,
        hessian=moments[:-1, :-1] - np.outer(curvature_means, moments[-1, :-1]),
        precision=float((masses @ likelihood.fraud_probabilities + 1) / (masses.sum() + 1.5)),
        floor_limit=floor_limit,
        rate_shift=rate_shift,
        population=LogitHistogram.from_logits(logits + np.float32(rate_shift), table_weights),
        disagreement=measure_disagreement(
            features[:-1, ::stride],
            problem.logits[::stride],
            labels[::stride],
            np.where(labels, np.float32(1), weights)[::stride] if sample.is_selected else None,
        )
        if has_diagnostics
        else None,
        fraud_odds=float(odds) * math.exp(get_log_rate_ratio(context.offset_means)),
    )
