"""The built-in model on one bank's data."""

import logging
import math
from dataclasses import dataclass, replace
from typing import TYPE_CHECKING

import numpy as np

from fallowmere.bilevel.arrays import create_scalar, get_scalar
from fallowmere.bilevel.default.curvature import Basis
from fallowmere.bilevel.default.objective import (
    FIFTH_REVISION,
    FOURTH_REVISION,
    SECOND_REVISION,
    THIRD_REVISION,
    RoundContext,
)
from fallowmere.bilevel.default.structure import MIN_HEAD_PRECISION
from fallowmere.bilevel.problem import (
    CORRECTION,
    FLOOR_LOGIT,
    FOREST,
    HEAD,
    POSITIVE_RATIO,
    TREE_WEIGHT,
    Arrays,
)
from fallowmere.data.rows import Rows
from fallowmere.models.base_rate import compute_odds_shrinkage
from fallowmere.models.fraud.correction_shift import compute_correction_shift
from fallowmere.models.fraud.encoded_rows import EncodedRows, TreeTerm, list_chunks
from fallowmere.models.fraud.fit import PrivateFit, fit_private
from fallowmere.models.fraud.head_check import is_private_head_refuted
from fallowmere.models.fraud.inner import get_log_rate_ratio
from fallowmere.models.fraud.members import EnsembleObjective, list_member_inputs
from fallowmere.models.fraud.network import Network
from fallowmere.models.fraud.objective import FraudObjective
from fallowmere.models.fraud.sampling import (
    NoisyRows,
    add_source_model,
    compute_source_rates,
    draw_noisy_rows,
)
from fallowmere.models.fraud.score_floor import fit_floor_and_shift
from fallowmere.models.fraud.score_sampling import ScoreSampler
from fallowmere.models.fraud.scoring import PreparedModel
from fallowmere.models.input_limits import LogitFunction
from fallowmere.models.kernels.whitening import TriangularBasis
from fallowmere.models.stratified import MAX_CALIBRATION_ROWS, StratifiedProblem

if TYPE_CHECKING:  # These load the compiler, which only a mixture needs.
    from fallowmere.models.fraud.tree_member import BankTrees

# The fraud labels and the legitimate ones in the final fit of the private parameters.
FINAL_ROW_COUNTS = {"local": (10_000, 50_000), "global": (2_500, 17_500)}
FINAL_ITERATIONS = 8  # Up to the fourth revision.
MIN_FLOOR_LOGIT = -60.0
# A bank whose training rows lack a label expects one fraud in its legitimate rows and this many more.
PRIOR_LEGITIMATE_COUNT = 100
OUTLIER_DISAGREEMENT = 0.3  # Banks with a wrong label column have about 0.6, and others under 0.1.

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class FraudProblem(StratifiedProblem):
    """Also implements `fallowmere.bilevel.default.objective.ObjectiveSource` and its optional protocols."""

    network: Network

    def create_objective(
        self, point: Arrays, context: RoundContext, rng: np.random.Generator
    ) -> FraudObjective | EnsembleObjective:
        """Draw a round's batches, and fit the private parameters to `point`."""
        objective_type = FraudObjective if self.network.member_count == 1 else EnsembleObjective
        return objective_type(self.network, self.bank, point, context, rng)

    def prepare_batches(
        self, point: Arrays, context: RoundContext, step_count: int, rng: np.random.Generator
    ) -> None:
        """Select the legitimate rows of a large network's next objective."""
        if self.network.dimensions.is_large:
            for index, inputs in enumerate(list_member_inputs(self.network, point, context)):
                ScoreSampler(self.network.member, self.bank, *inputs, index).prepare_sample(step_count, rng)

    def create_whitening(self, whiteners: Basis) -> tuple[TriangularBasis, TriangularBasis]:
        """Return `whiteners` and their transpose in a form that skips their zeros."""
        return TriangularBasis(whiteners), TriangularBasis(whiteners, is_transposed=True)

    def fit_final(
        self, point: Arrays, context: RoundContext, rng: np.random.Generator
    ) -> tuple[NoisyRows, EncodedRows, PrivateFit]:
        """Fit the private parameters to the network, on many more rows than a round has.

        If the trusted rows refute the private head, the bank gets a warning.
        """
        counts, train = FINAL_ROW_COUNTS[context.head], self.bank.train
        rates = compute_source_rates(train, context.weighting, context.offset_means, counts[0])
        sample = add_source_model(draw_noisy_rows(train, rates, *counts, rng), self.bank, context)
        rows, fit = self.fit_sample(sample, point, context)
        if context.head == "local" and context.revision > FIFTH_REVISION:
            is_doubtful = fit.disagreement is None or fit.disagreement > OUTLIER_DISAGREEMENT
            if is_doubtful and context.head_precision < MIN_HEAD_PRECISION:
                # The bank's labels are probably wrong, or too few to show whether they are.
                rows, fit = self.fit_sample(
                    sample, point, replace(context, head_precision=MIN_HEAD_PRECISION)
                )
            trusted = EncodedRows(self.network, self.bank.trusted.read(MAX_CALIBRATION_ROWS), context.tables)
            if is_private_head_refuted(trusted, fit, point):
                _logger.warning(
                    "warning: the trusted rows contradict a pattern that the head learned from this bank's "
                    "training labels. Unless it is newer than the trusted rows, a label source has errors at "
                    "this bank, and rows with that pattern get far too high scores."
                )
        return sample, rows, fit

    def fit_sample(
        self, sample: NoisyRows, point: Arrays, context: RoundContext, trees: "BankTrees | None" = None
    ) -> tuple[EncodedRows, PrivateFit]:
        """Fit the private parameters on `sample`, to the network or to its mixture with `trees`."""
        rows = self.encode_rows(sample.rows, context, trees, is_training=True)
        # A member's private coefficients enter the mean logit divided by the number of members.
        context = replace(context, head_precision=self.network.member_count**2 * context.head_precision)
        iteration_count = None if context.revision > FOURTH_REVISION else FINAL_ITERATIONS
        return rows, fit_private(rows, sample, list_chunks(len(sample.rows)), point, context, iteration_count)

    def open_trees(
        self, point: Arrays, context: RoundContext, sample: NoisyRows, fit: PrivateFit
    ) -> "BankTrees":
        """Return the forest of a mixture with this bank's statistics, given the `fit` to its network."""
        from fallowmere.models.fraud.tree_member import BankTrees
        from fallowmere.models.fraud.tree_rows import label_fitted_rows

        return BankTrees.from_block(
            context.members[FOREST],
            lambda: label_fitted_rows(self.network, self.bank, point, context, sample, fit).create_history(),
        )

    def fix_private_head(
        self, point: Arrays, context: RoundContext, fit: PrivateFit
    ) -> tuple[Arrays, RoundContext]:
        """Return the inputs of a mixture's fit, in which the private head of the network's `fit` is constant.

        The trees have fitted the bank's rows, so a head that is fitted beside them ranks worse. Its share
        falls as their weight rises (journal/mixture.md).
        """
        weight, head = get_scalar(context.members, TREE_WEIGHT), point[HEAD].copy()
        coefficients = fit.split_parameters(fit.own.parameters)[0][:-1]
        head[: len(coefficients)] += (
            (1 - weight**2) / (1 - weight) / self.network.head_scales[0] * coefficients
        )
        return point | {HEAD: head}, replace(context, head="global")

    def encode_rows(
        self, rows: Rows, context: RoundContext, trees: "BankTrees | None", is_training: bool
    ) -> EncodedRows:
        """Return `rows` as the mixture with `trees` reads them, or as the network does."""
        weight = get_scalar(context.members, TREE_WEIGHT, 0.0)
        term = None if trees is None else TreeTerm(trees.compute_logits(rows, is_training), weight)
        return EncodedRows(self.network, rows, context.tables, term)

    def fit_head(self, point: Arrays, context: RoundContext, rng: np.random.Generator) -> Arrays:
        """Return the bank's feature coefficients, and the POSITIVE_RATIO that gives the fitted fraud rate.

        From the third revision on, FLOOR_LOGIT is the highest floor that the noisy labels allow. In a
        mixture, the coefficients are added to the members' weighted logits.
        """
        sample, rows, fit = self.fit_final(point, context, rng)
        blocks: Arrays = {}
        if context.members:
            trees = self.open_trees(point, context, sample, fit)
            point, context = self.fix_private_head(point, context, fit)
            blocks, (rows, fit) = trees.create_blocks(), self.fit_sample(sample, point, context, trees)
        coefficients = fit.split_parameters(fit.own.parameters)[0]
        # The correction belongs to the network's logit, whose scale it often changes.
        weight = np.float32(_get_network_weight(context.members))
        correction, biases = np.split(weight * point[CORRECTION], [len(fit.center.features)])
        difference = correction + np.pad(coefficients[:-1], (0, self.network.head_width - coefficients.size))
        shift = coefficients[-1] - difference @ fit.center.features - fit.center.logit
        if context.revision > THIRD_REVISION:
            shift += compute_correction_shift(sample, rows, fit, point, weight * point[CORRECTION])
        legitimate_count = self.bank.train.negative_count
        has_both_labels = len(sample.sources) and legitimate_count
        floor_limit = fit.floor_limit - shift if has_both_labels else MIN_FLOOR_LOGIT
        floor = {FLOOR_LOGIT: create_scalar(max(floor_limit, MIN_FLOOR_LOGIT))}
        shift += fit.rate_shift if has_both_labels else -math.log(legitimate_count + PRIOR_LEGITIMATE_COUNT)
        if context.revision > FIFTH_REVISION and has_both_labels:
            shift += compute_odds_shrinkage(self.bank.train.positive_count, legitimate_count)
        elif context.revision > FIFTH_REVISION and not legitimate_count:
            shift += fit.center.logit  # That of fraud labels would give a typical fraud the prior rate.
        shift += get_log_rate_ratio(context.offset_means)
        head = point[HEAD].reshape(-1, self.network.head_width).copy()
        scales = self.network.head_scales * weight
        head[0, :-1] += difference / scales[0]
        head[1:, -1] += biases / scales[1]
        return {
            **blocks,
            HEAD: head.ravel(),
            POSITIVE_RATIO: create_scalar(math.exp(min(max(shift - self.compute_balance_shift(), -30), 30))),
            **(floor if context.revision > SECOND_REVISION else {}),
        }

    def create_logit_estimator(self, parameters: Arrays) -> LogitFunction:
        """Return the logits of layers that are packed once, and may be rounded."""
        return PreparedModel(self.network, parameters, is_exact=False).compute_logits

    def calibrate(self, parameters: Arrays) -> Arrays:
        """Shift the bias. Given the FLOOR_LOGIT of `fit_head`, also set the floor."""
        if FLOOR_LOGIT not in parameters:
            return super().calibrate(parameters)
        parameters = dict(parameters)
        limit, prior_shift = float(parameters.pop(FLOOR_LOGIT)[0]), self.compute_prior_shift(parameters)
        parameters = self.add_input_limits(parameters)
        floor, shift = fit_floor_and_shift(self.read_calibration_rows(parameters), limit, prior_shift)
        parameters[HEAD] = self.classifier.shift_logits(
            parameters[HEAD], shift / _get_network_weight(parameters)
        )
        return parameters | {FLOOR_LOGIT: create_scalar(floor + shift)}


def _get_network_weight(parameters: Arrays) -> float:
    return 1 - get_scalar(parameters, TREE_WEIGHT, 0.0)
