"""What the evaluation stage measures with the built-in model on one bank's data."""

from dataclasses import replace
from typing import TYPE_CHECKING

import numpy as np

from fallowmere.bilevel.arrays import get_scalar
from fallowmere.bilevel.default.evaluation import (
    NO_LOSSES,
    CorrectionTerms,
    RowLosses,
    TrustedLogits,
    compute_tempered_losses,
)
from fallowmere.bilevel.default.objective import RoundContext
from fallowmere.bilevel.default.outliers import measure_disagreement
from fallowmere.bilevel.default.stopping import VALIDATION_SHARE
from fallowmere.bilevel.problem import CORRECTION, HEAD, TREE_WEIGHT, Arrays, Vector
from fallowmere.data.rows import Rows
from fallowmere.models.fraud.encoded_rows import Outputs
from fallowmere.models.fraud.fit import PrivateFit, create_inner_problem
from fallowmere.models.fraud.likelihood import Likelihood
from fallowmere.models.fraud.network import Network
from fallowmere.models.fraud.problem import FraudProblem
from fallowmere.models.fraud.recency import EVALUATION_RATE
from fallowmere.models.fraud.sampling import (
    MAX_SOURCE_COUNT,
    VALIDATION_LEGITIMATE_RATIO,
    NoisyRows,
    add_source_model,
    compute_source_rates,
    draw_noisy_rows,
)
from fallowmere.models.fraud.trusted import TrustedSample
from fallowmere.models.logistic import apply_sigmoid, fit_shift
from fallowmere.models.stratified import MAX_CALIBRATION_ROWS

if TYPE_CHECKING:
    from fallowmere.models.fraud.tree_member import BankTrees

MAX_HELD_OUT_FRAUDS = 500
FIT_ROW_COUNTS = (2_000, 12_000)  # The fraud labels and the legitimate ones to which each head is fitted.


class HeldOutNoisyRows:
    """Implements `fallowmere.bilevel.default.evaluation.HeldOutRows`.

    All heads are fitted to one sample, which is drawn at the source weights of `context`. The held-out
    rows depend only on `rng`, so they are the same for models with other weights or another scaling.
    Mixtures must have the same forest, and the network of the last model without one.

    Attributes:
        sample, held_out: The rows to which the heads are fitted, and those that are scored. Of those, the
            newest have most weight.
    """

    def __init__(self, problem: FraudProblem, context: RoundContext, rng: np.random.Generator) -> None:
        self._problem = problem
        count, rates = round(MAX_HELD_OUT_FRAUDS / VALIDATION_SHARE), np.ones(MAX_SOURCE_COUNT, np.float32)
        held_out = draw_noisy_rows(
            problem.bank.train,
            rates,
            count,
            VALIDATION_LEGITIMATE_RATIO * count,
            rng,
            is_held_out=True,
            recency_rate=EVALUATION_RATE,
        )
        self.sample = _draw_fit_rows(problem, context, rng)
        self._network_fit: PrivateFit | None = None
        self._trees: BankTrees | None = None
        self.held_out = replace(held_out, assignment=self.sample.assignment)

    def compute_losses(self, point: Arrays, context: RoundContext) -> RowLosses:
        """Return the losses of predicting which rows have a fraud label, from whichever source."""
        if not self.held_out.example_count:
            return NO_LOSSES
        return self._compute_fit_losses(*self._fit_head(point, context))

    def score_version(self, point: Arrays, context: RoundContext) -> tuple[RowLosses, TrustedLogits | None]:
        """Return `compute_losses`, which omits CORRECTION, and the logits of the trusted rows."""
        if not self.held_out.example_count:
            return NO_LOSSES, None
        point, context, fit, trees = self._fit_head(point, context)
        losses = self._compute_fit_losses(point, context, fit, trees)
        rows = self._problem.bank.trusted.read(MAX_CALIBRATION_ROWS)
        if not 0 < rows.label.sum() < len(rows):
            return losses, None
        outputs = _run_forward(self._problem, rows, point, context, fit, trees)
        correction = (1 - get_scalar(context.members, TREE_WEIGHT, 0.0)) * point[CORRECTION]
        logits = fit.compute_fraud_logits(outputs, fit.own.parameters)
        return losses, TrustedLogits(logits, correction @ outputs.get_correction_inputs(0), rows.label > 0)

    def _fit_head(
        self, point: Arrays, context: RoundContext
    ) -> tuple[Arrays, RoundContext, PrivateFit, "BankTrees | None"]:
        problem, sample, trees = self._problem, self.sample, None
        if not context.members:
            self._network_fit = fit = problem.fit_sample(sample, point, context)[1]
        else:
            self._network_fit = self._network_fit or problem.fit_sample(sample, point, context)[1]
            self._trees = trees = self._trees or problem.open_trees(point, context, sample, self._network_fit)
            point, context = problem.fix_private_head(point, context, self._network_fit)
            fit = problem.fit_sample(sample, point, context, trees)[1]
        return point, context, fit, trees

    def _compute_fit_losses(
        self, point: Arrays, context: RoundContext, fit: PrivateFit, trees: "BankTrees | None"
    ) -> RowLosses:
        held_out, is_fraud = self.held_out, self.held_out.outcomes > 0
        likelihood = self.evaluate_fit(point, context, fit, trees)[1]
        losses = compute_tempered_losses(likelihood.predict_fraud_labels()[0], is_fraud, held_out.weights)
        return losses._replace(disagreement=fit.disagreement)

    def evaluate_fit(
        self, point: Arrays, context: RoundContext, fit: PrivateFit, trees: "BankTrees | None" = None
    ) -> tuple[Vector, Likelihood]:
        """Return the fraud logits and the likelihood of the held-out rows, under a `fit` to `sample`."""
        held_out = self.held_out
        outputs = _run_forward(self._problem, held_out.rows, point, context, fit, trees)
        inner = create_inner_problem(held_out, [slice(None)], outputs.logits, outputs.features, point)
        # The intercepts absorb the rates at which the two samples were drawn.
        shifts, own = np.tile(held_out.log_masses - self.sample.log_masses, 2), fit.own.parameters
        parameters = own + np.pad(shifts, (len(own) - len(shifts), 0))
        return inner.compute_logits(parameters), inner.evaluate(parameters)


def compare_corrections(reference: TrustedLogits, model: TrustedLogits) -> RowLosses:
    """Return each trusted row's loss with the correction of `model`, minus that with that of `reference`.

    A right correction raises the loss on noisy labels, so only trusted ones can judge it. Both are added to
    the mean of the two models' logits, whose own difference the held-out noisy rows measure.
    """
    is_fraud, losses = model.is_fraud, []
    for corrections in (reference.corrections, model.corrections):
        logits = (reference.logits + model.logits) / 2 + corrections
        logits += np.float32(fit_shift(logits, int(is_fraud.sum()), 0, np.inf))
        losses.append(compute_tempered_losses(logits, is_fraud, np.ones_like(logits)).losses)
    return RowLosses(losses[1] - losses[0], is_fraud)


def compute_correction_terms(
    problem: FraudProblem, point: Arrays, context: RoundContext, rng: np.random.Generator
) -> CorrectionTerms:
    """Return the terms for the bank's own head. They are 0 if its trusted rows lack a class."""
    rows, size = problem.bank.trusted.read(MAX_CALIBRATION_ROWS), point[CORRECTION].size
    fraud_count = int(rows.label.sum())
    if not 0 < fraud_count < len(rows):
        return CorrectionTerms(np.zeros(size, np.float32), np.zeros((size, size), np.float32), 0)
    fit = problem.fit_sample(_draw_fit_rows(problem, context, rng), point, context)[1]
    outputs = _run_forward(problem, rows, point, context, fit)
    inputs = outputs.get_correction_inputs(0)
    logits = fit.compute_fraud_logits(outputs, fit.own.parameters) + point[CORRECTION] @ inputs
    probabilities = apply_sigmoid(logits + np.float32(fit_shift(logits, fraud_count, 0, np.inf)))
    curvatures = probabilities * (1 - probabilities)
    inputs = inputs - (inputs @ curvatures / (curvatures.sum() + np.float32(1e-9)))[:, None]
    gradient = inputs @ (probabilities - rows.label)
    return CorrectionTerms(gradient, (inputs * curvatures) @ inputs.T, fraud_count, fit.disagreement)


def measure_trusted_disagreement(
    problem: FraudProblem, point: Arrays, context: RoundContext, fit: PrivateFit
) -> float | None:
    """Return `measure_disagreement` of the trusted rows under the bank's head and the correction."""
    rows = TrustedSample(problem.bank.trusted, np.random.default_rng(0)).rows
    if not len(rows):
        return None
    outputs = _run_forward(problem, rows, point, context, fit)
    logits = fit.compute_fraud_logits(outputs, fit.own.parameters)
    logits += point[CORRECTION] @ outputs.get_correction_inputs(0)
    return measure_disagreement(outputs.features[:-1], logits, rows.label)


def get_head_coefficients(network: Network, model: Arrays) -> Vector:
    """Return the shared head's coefficient of each feature, on the scale of CORRECTION."""
    coefficients: Vector = network.head_scales[0] * model[HEAD][: network.head_width - 1]
    return coefficients


def _draw_fit_rows(problem: FraudProblem, context: RoundContext, rng: np.random.Generator) -> NoisyRows:
    train = problem.bank.train
    rates = compute_source_rates(train, context.weighting, context.offset_means, FIT_ROW_COUNTS[0])
    sample = draw_noisy_rows(train, rates, *FIT_ROW_COUNTS, rng, is_held_out=False)
    return add_source_model(sample, problem.bank, context)


def _run_forward(
    problem: FraudProblem,
    rows: Rows,
    point: Arrays,
    context: RoundContext,
    fit: PrivateFit,
    trees: "BankTrees | None" = None,
) -> Outputs:
    return problem.encode_rows(rows, context, trees, is_training=False).run_forward(
        point, slice(None), fit.center
    )
