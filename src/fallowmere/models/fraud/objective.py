"""The built-in model's objective for the default algorithm.

    g = negative log-likelihood of the noisy labels, on rows drawn at the rates of the source weights
    f = class-balanced cross-entropy on the trusted rows

Features are centered on the bank's mean, so that a step of the server does not shift the private intercepts.
Hessians are replaced by Fisher informations. All encoder terms share one backward pass.
"""

import math
import zlib
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from fallowmere.bilevel.default.objective import SECOND_REVISION, Directions, RoundContext
from fallowmere.bilevel.default.outliers import measure_disagreement, report_disagreement
from fallowmere.bilevel.optimizers import clip_in_place
from fallowmere.bilevel.problem import (
    AUXILIARY,
    CORRECTION,
    ENCODER,
    HEAD,
    NOISE,
    OFFSETS,
    Arrays,
    HeldOutScores,
    Matrix,
    Vector,
)
from fallowmere.data.bank import BankData
from fallowmere.data.indexing.cache import CACHE_FORMAT_VERSION
from fallowmere.data.rows import Rows, concatenate_rows
from fallowmere.models.bank_cache import cache_per_bank
from fallowmere.models.base_rate import Enrichment, LogitHistogram, estimate_enrichment
from fallowmere.models.fraud.bursts import limit_to_events
from fallowmere.models.fraud.encoded_rows import EncodedRows, Outputs
from fallowmere.models.fraud.fit import (
    FIT_ITERATIONS,
    create_inner_problem,
    create_unlabelled_problem,
    fit_private,
)
from fallowmere.models.fraud.inner import PRIOR_LOG_RATE_RATIO, RATE_INDEX, RATE_STEP, InnerProblem
from fallowmere.models.fraud.likelihood import Likelihood
from fallowmere.models.fraud.network import Network
from fallowmere.models.fraud.sampling import (
    MAX_SOURCE_COUNT,
    NoisyRows,
    add_source_model,
    compute_source_rates,
    convert_source_logits,
    draw_training_rows,
    draw_validation_rows,
)
from fallowmere.models.fraud.score_sampling import ScoreSampler
from fallowmere.models.fraud.source_assignment import estimate_source_assignment
from fallowmere.models.fraud.source_weights import (
    compute_effective_share,
    compute_weighting_direction,
    differentiate_false_positive_penalty,
    differentiate_uncorrected_loss,
)
from fallowmere.models.fraud.trusted import TrustedSample
from fallowmere.models.stratified import (
    MAX_HELD_OUT_ROWS,
    MIN_ENRICHED_PRECISION,
    compute_mass,
    compute_secret_seed,
    score_logits,
)

FIT_EXAMPLE_COUNT = 600  # The private parameters are first fitted on batches with this many examples.
MAX_AUXILIARY_STEP = 1.0
AUXILIARY_DAMPING = 0.3  # The share of its mean eigenvalue that is added to H_yy g.
INDIRECT_SHARE = 0.25  # The share of the hypergradient's Hessian term that the encoder follows.
NOISE_SHARE = 0.8  # The factor on the trusted gradient of NOISE. With 2, some runs oscillate.


class _Batch(NamedTuple):
    """One minibatch at one point. `tangents` are the derivatives of the noisy rows' logits along v."""

    outputs: Outputs
    problem: InnerProblem
    likelihood: Likelihood
    trusted_gradient: Vector
    correction_inputs: Matrix
    auxiliary: Vector
    tangents: Vector


class _SourceGradients(NamedTuple):
    """What the trusted rows add for each source: derivatives by its log weight and by its row of NOISE."""

    weights: Vector
    noise: Matrix


@cache_per_bank
def _read_held_out_rows(bank: BankData) -> Rows:
    return bank.held_out.read(MAX_HELD_OUT_ROWS)


@cache_per_bank
def _read_validation_rows(bank: BankData) -> NoisyRows:
    return draw_validation_rows(bank.train)


def prepare_objectives(bank: BankData) -> None:
    """Compute what all of the bank's rounds share, so that its first one is no slower than the others."""
    _read_held_out_rows(bank)
    _read_validation_rows(bank)
    compute_secret_seed(bank)
    estimate_source_assignment(bank, MAX_SOURCE_COUNT)


class FraudObjective:
    """Implements `fallowmere.bilevel.default.objective.Objective`.

    Batch k has every `batch_count`-th row from row k on: noisy rows, then trusted ones. `private` holds
    OFFSETS, the intercepts under the shared head. With a private head it also holds HEAD and AUXILIARY.
    """

    def __init__(
        self,
        network: Network,
        bank: BankData,
        point: Arrays,
        context: RoundContext,
        rng: np.random.Generator,
        member_index: int = 0,
    ) -> None:
        self._network, self._bank, self._context = network, bank, context
        is_large, sampler = (
            bool(network.dimensions.is_large),
            ScoreSampler(network, bank, point, context, member_index),
        )
        noisy_count = sum(stratum.record_count for stratum in bank.train.strata if stratum.label)
        if not is_large:  # That network has so many fraud labels that its priors hardly depend on them.
            noisy_count, context = limit_to_events(bank, noisy_count, context)
        drawn = draw_training_rows(bank.train, context, rng, sampler.take_sample(rng) if is_large else None)
        self._noisy = noisy = add_source_model(drawn, bank, context)
        self._trusted = trusted = TrustedSample(bank.trusted, rng)
        self._rows = EncodedRows(network, concatenate_rows([noisy.rows, trusted.rows]), context.tables)
        source_rates = convert_source_logits(context.weighting)
        if is_large:  # Its run is long enough to repeat the rows of the precise sources, which draws prefer.
            source_rates = compute_source_rates(
                bank.train, context.weighting, context.offset_means, context.options.fraud_rows
            )
        effective_share = compute_effective_share(bank.train, source_rates)
        self._trusted_weight = context.options.trusted_weight * trusted.compute_relative_weight(
            context.options.fraud_rows / max(effective_share * noisy_count, 1)
        )
        self.example_count = max(noisy.example_count + self._trusted_weight * trusted.fraud_count, 1)
        self.total_example_count = effective_share * (trusted.fraud_count + noisy_count)
        self.secret_seed = compute_secret_seed(bank)
        self.data_version = zlib.crc32(repr((CACHE_FORMAT_VERSION, bank.train.strata)).encode()) % 2**24
        # v solves H_yy(g) v = grad_y(f) / trusted_scale, so that its noise is the same at every bank.
        self._trusted_scale = math.sqrt((trusted.fraud_count + 1) / self.example_count)

        count = context.batch_count
        fit_count = min(math.ceil(count * FIT_EXAMPLE_COUNT / self.example_count), count)
        fit_count = max(fit_count, count // 2) if is_large else fit_count
        batches = [slice(index, len(noisy.rows), count) for index in range(count - fit_count, count)]
        self._fit = fit = fit_private(
            self._rows, noisy, batches, point, context, FIT_ITERATIONS, has_diagnostics=not member_index
        )
        self.private = {name: solution.parameters.copy() for name, solution in fit.solutions.items()}
        self.table_rows = self._rows.table_rows
        # One pass serves the trusted rows and, for the sources' gradients, the fraud labels before them.
        label_count = np.count_nonzero(noisy.outcomes)
        rows = concatenate_rows([noisy.rows[:label_count], trusted.rows])
        indices = np.r_[:label_count, len(noisy.rows) : len(self._rows.labels)]
        outputs = self._rows.run_forward(point, indices, fit.center)
        trusted_outputs, self._trusted_bias = outputs.skip_rows(len(rows) - len(trusted.rows)), np.float32(0)
        if context.revision > SECOND_REVISION and trusted.fraud_count:
            logits = fit.compute_fraud_logits(trusted_outputs, self._own)
            self._trusted_bias = np.float32(trusted.fit_bias(logits, fit.precision))
        self.trusted_disagreement = self._measure_trusted_disagreement(point, trusted_outputs)
        trusted.weight = report_disagreement(self.trusted_disagreement, context.median_disagreement)[1]
        self._has_absorbed_segment = bool(self._trusted_bias) and not np.ptp(trusted.rows.segment)
        self.prior_direction = fit.compute_prior_direction(context)
        self.prior_direction[1 + RATE_INDEX] = RATE_STEP * self._compare_fraud_counts(trusted_outputs)
        self.disagreement = fit.disagreement
        has_evidence = len(noisy.sources) and trusted.fraud_count and trusted.weight > 0.5
        self._source_gradients = (
            self._compute_source_gradients(point, rows, outputs) if has_evidence else None
        )
        self._inverses = {
            name: solution.compute_covariance(count / fit_count) for name, solution in fit.solutions.items()
        }
        hessian = count / fit_count * fit.hessian
        self._auxiliary_ridge = float(AUXILIARY_DAMPING * hessian.trace() / len(hessian) + 1)
        if context.head == "local":
            self.private[AUXILIARY] = context.private.get(
                AUXILIARY, np.zeros(len(hessian), np.float32)
            ).copy()
            identity = np.eye(len(hessian), dtype=np.float32)
            self._inverses[AUXILIARY] = np.linalg.inv(hessian + self._auxiliary_ridge * identity).astype(
                np.float32
            )

    def compute_directions(self, point: Arrays, batch_index: int) -> Directions:
        """Return the directions at the dense parts `point` and at `private`."""
        batch = self._evaluate_batch(point, batch_index)
        encoder, tables = self._run_backward(point, batch)
        features, sources = batch.problem.features[:-1], self._noisy.sources
        # The shared head's direction does not depend on the private head, which would otherwise be uploaded.
        shared = batch.problem.evaluate(self.private[OFFSETS]) if HEAD in self.private else batch.likelihood
        head = np.zeros_like(point[HEAD]).reshape(-1, self._network.head_width)
        trusted = batch.correction_inputs @ batch.trusted_gradient
        if self._has_absorbed_segment:
            # The fitted bias leaves an only segment a gradient near 0, which no norm limit can fit.
            trusted[len(features) :] = 0
        head[0, :-1] = features @ shared.logit_gradient + self._trusted_weight * trusted[: len(features)]
        head[0] *= self._network.head_scales[0]
        head[1:], tables[HEAD] = tables[HEAD][:, : len(head) - 1].T, tables[HEAD][:, len(head) - 1 :]
        noise = np.zeros_like(point[NOISE])
        noise_gradient = batch.likelihood.false_positive_gradient + differentiate_false_positive_penalty(
            batch.problem.observations, self._context.weighting[sources], self._context.revision
        )
        noise_rows = noise.reshape(-1, len(features))
        noise_rows[sources] = noise_gradient @ features.T
        if self._source_gradients is not None:
            # Every batch gets the same term, because the batches' covariance is taken for the curvature.
            noise_rows[sources] += self._source_gradients.noise / self._context.batch_count
        dense = {
            ENCODER: encoder,
            HEAD: head.ravel(),
            NOISE: noise,
            CORRECTION: trusted / self._trusted_scale,
            AUXILIARY: self._compute_auxiliary_direction(batch),
        }
        likelihoods = {OFFSETS: shared, HEAD: batch.likelihood}
        steps = {
            name: self._compute_step(name, batch.problem, likelihoods[name]) for name in self._fit.solutions
        }
        if AUXILIARY in self.private:
            steps[AUXILIARY] = clip_in_place(self._inverses[AUXILIARY] @ dense[AUXILIARY], MAX_AUXILIARY_STEP)
        for direction in (*dense.values(), *tables.values()):
            direction *= self._context.batch_count / math.sqrt(self.example_count)
        return Directions(dense, tables, self._compute_weighting_direction(batch), steps)

    def score_held_out(self, point: Arrays) -> HeldOutScores:
        """Evaluate `point` and `private` on the held-out trusted rows."""
        rows = _read_held_out_rows(self._bank)
        return score_logits(
            self._fit.compute_fraud_logits(self._run_forward(point, rows), self._own), rows.label
        )

    def compute_validation_loss(self, point: Arrays) -> float:
        """Return the tempered loss on a fixed sample of the held-out noisy rows."""
        sample = replace(_read_validation_rows(self._bank), assignment=self._noisy.assignment)
        outputs = self._run_forward(point, sample.rows)
        problem = create_inner_problem(sample, [slice(None)], outputs.logits, outputs.features, point)
        shifts = np.tile(sample.log_masses - self._noisy.log_masses, 2)
        likelihood = problem.evaluate(self._own + np.pad(shifts, (len(self._own) - len(shifts), 0)))
        loss = likelihood.compute_tempered_loss(np.pad(sample.log_masses, (1, 0)))
        return (loss - sample.compute_null_loss()) / math.sqrt(sample.example_count + 1)

    @property
    def _own(self) -> Vector:
        return self.private.get(HEAD, self.private[OFFSETS])

    def _measure_trusted_disagreement(self, point: Arrays, outputs: Outputs) -> float | None:
        if not self._trusted.fraud_count:
            return None
        logits = self._compute_trusted_logits(outputs) + point[CORRECTION] @ outputs.get_correction_inputs(0)
        return measure_disagreement(outputs.features[:-1], logits, self._trusted.rows.label)

    def _compare_fraud_counts(self, trusted_outputs: Outputs) -> int:
        """Return the sign of the trusted frauds minus a secret draw of their predicted number.

        Return 0 if the trusted table was enriched with frauds.
        """
        trusted = self._bank.trusted
        drawn = np.random.default_rng([self.secret_seed, 1]).poisson(
            np.nan_to_num(self._fit.fraud_odds) * trusted.negative_count
        )
        sign = int(np.sign(trusted.positive_count - drawn))
        return 0 if sign > 0 and self._estimate_enrichment(trusted_outputs).share else sign

    def _estimate_enrichment(self, trusted_outputs: Outputs) -> Enrichment:
        fit, rows, table = self._fit, self._trusted.rows, self._bank.trusted
        if not (len(rows) and len(fit.sources)):
            return Enrichment()
        logits = fit.compute_head_logits(trusted_outputs, fit.own.parameters)
        trusted = LogitHistogram.from_logits(logits + np.float32(fit.rate_shift), self._trusted.table_weights)
        shift = PRIOR_LOG_RATE_RATIO + max(math.log(MIN_ENRICHED_PRECISION / fit.precision), 0)
        return estimate_enrichment(trusted, table.positive_count, fit.population, shift)

    def _compute_trusted_logits(self, outputs: Outputs) -> Vector:
        return self._fit.compute_fraud_logits(outputs, self._own) + self._trusted_bias

    def _run_forward(self, point: Arrays, rows: Rows) -> Outputs:
        encoded = EncodedRows(self._network, rows, self._context.tables)
        return encoded.run_forward(point, slice(None), self._fit.center)

    def _evaluate_batch(self, point: Arrays, batch_index: int) -> _Batch:
        rows = slice(batch_index, None, self._context.batch_count)
        outputs = self._rows.run_forward(point, rows, self._fit.center, has_backward_pass=True)
        problem = create_inner_problem(self._noisy, [rows], outputs.logits, outputs.features, point)
        count = len(problem.logits)
        inputs = outputs.get_correction_inputs(count)
        logits = self._compute_trusted_logits(outputs.skip_rows(count)) + point[CORRECTION] @ inputs
        gradient = self._trusted.compute_gradient(
            logits, self._rows.labels[rows][count:], self._fit.precision
        )
        auxiliary = (point | self.private)[AUXILIARY]
        tangents = auxiliary @ problem.features[:-1] - auxiliary @ self._fit.curvature_means
        return _Batch(outputs, problem, problem.evaluate(self._own), gradient, inputs, auxiliary, tangents)

    def _compute_source_gradients(self, point: Arrays, rows: Rows, outputs: Outputs) -> _SourceGradients:
        """Return the gradients on all trusted rows of the round, which follow its fraud labels in `rows`.

        The noisy labels determine only the sum of a source's frauds and false positives, so z falls where b
        rises. b therefore follows the negated trusted gradient of z, times the source's share of the row's
        fraud labels. That z omits CORRECTION, which would hide the error.
        """
        noisy, trusted = self._noisy, self._trusted
        problem = create_unlabelled_problem(noisy, rows, outputs.logits, outputs.features, point)
        logits, probabilities = problem.evaluate(self._own).predict_fraud_labels()
        start = len(rows) - len(trusted.rows)
        trusted_logits = self._compute_trusted_logits(outputs.skip_rows(start))
        logit_gradient = trusted.compute_gradient(trusted_logits, trusted.rows.label, self._fit.precision)
        features = outputs.features[:-1, start:]
        share = NOISE_SHARE * trusted.compute_signal_share(features, trusted_logits, logit_gradient)
        logit_gradient *= share / self._trusted_scale
        return _SourceGradients(
            differentiate_uncorrected_loss(noisy, trusted, logits, probabilities, outputs.embedding_indices),
            noise=-(probabilities[:, start:] * logit_gradient) @ features.T,
        )

    def _compute_weighting_direction(self, batch: _Batch) -> Vector:
        """Return the direction of `fallowmere.models.fraud.source_weights`."""
        direction, sources = np.zeros_like(self._context.weighting), self._noisy.sources
        if self._source_gradients is not None:
            scale, fraud_count = self._context.batch_count * self._trusted_scale, self._trusted.fraud_count
            corrected = -scale * batch.likelihood.differentiate_by_rates(batch.tangents)
            direction[sources] = compute_mass(int(fraud_count)) * compute_weighting_direction(
                np.divide(self._source_gradients.weights + corrected, fraud_count, dtype=np.float32),
                convert_source_logits(self._context.weighting[sources]),
                self._noisy.shares,
            )
        return direction

    def _compute_auxiliary_direction(self, batch: _Batch) -> Vector:
        terms = np.concatenate(
            [
                batch.likelihood.logit_curvatures * batch.tangents,
                -batch.trusted_gradient / self._trusted_scale,
            ]
        )
        direction: Vector = batch.outputs.features[:-1] @ terms - terms.sum() * self._fit.curvature_means
        direction += self._auxiliary_ridge / self._context.batch_count * batch.auxiliary
        return direction

    def _run_backward(self, point: Arrays, batch: _Batch) -> tuple[Vector, dict[str, Matrix]]:
        """Return `train_weight * grad_x g + trusted_weight * (grad_x f - INDIRECT_SHARE * H_xy(g) v)`."""
        options, likelihood, outputs = self._context.options, batch.likelihood, batch.outputs
        indirect = -INDIRECT_SHARE * self._trusted_weight * self._trusted_scale
        noisy = (
            options.train_weight * likelihood.logit_gradient
            + indirect * likelihood.logit_curvatures * batch.tangents
        )
        logit_gradient = np.concatenate([noisy, self._trusted_weight * batch.trusted_gradient])
        width, weights = len(batch.auxiliary), batch.problem.observations.weights
        shares = weights / (weights.sum() + 1e-9)
        logit_gradient[: len(noisy)] -= logit_gradient.sum() * shares
        heads = outputs.coefficients.reshape(-1, width + 1)[:, :-1]
        if HEAD in self.private:
            heads[0] += self._own[:width] / self._network.head_scales[0]
        # The features' gradient is a sum of outer products. The last one is that of the centering.
        noise = options.train_weight * point[NOISE].reshape(-1, width)[self._noisy.sources]
        vectors = np.vstack([heads, noise, indirect * batch.auxiliary, batch.auxiliary])
        factors = np.zeros((len(vectors), len(logit_gradient)), np.float32)
        factors[: len(heads)] = outputs.head.membership * logit_gradient
        factors[len(heads) : -2, : len(noisy)] = likelihood.false_positive_gradient
        factors[-2, : len(noisy)] = likelihood.logit_gradient
        vectors[-1] = -factors.sum(axis=1) @ vectors
        factors[-1, : len(noisy)] = shares
        return self._rows.run_backward(outputs, self._fit.center, logit_gradient, (vectors, factors))

    def _compute_step(self, name: str, problem: InnerProblem, likelihood: Likelihood) -> Vector:
        """Return one batch's part of a Newton step on the round's loss."""
        parameters = self.private[name]
        gradient = likelihood.compute_gradient(problem.select_features(parameters))
        gradient += self._fit.solutions[name].prior.compute_gradient(parameters) / self._context.batch_count
        return self._inverses[name] @ gradient
