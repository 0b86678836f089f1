"""The built-in model on one bank's data."""

import math
from dataclasses import dataclass

import numpy as np

from fallowmere.bilevel.arrays import create_scalar
from fallowmere.bilevel.default.objective import SECOND_REVISION, RoundContext
from fallowmere.bilevel.problem import (
    CORRECTION,
    FLOOR_LOGIT,
    HEAD,
    POSITIVE_RATIO,
    Arrays,
)
from fallowmere.models.fraud.encoded_rows import EncodedRows
from fallowmere.models.fraud.fit import PrivateFit, fit_private
from fallowmere.models.fraud.inner import get_log_rate_ratio
from fallowmere.models.fraud.network import Network
from fallowmere.models.fraud.objective import FraudObjective
from fallowmere.models.fraud.sampling import (
    NoisyRows,
    add_source_model,
    compute_source_rates,
    draw_noisy_rows,
)
from fallowmere.models.fraud.score_floor import fit_floor_and_shift
from fallowmere.models.stratified import StratifiedProblem

CHUNK_ROW_COUNT = 1000  # Activations of this many rows stay in the processor's cache.
# The fraud labels and the legitimate ones in the final fit of the private parameters.
FINAL_ROW_COUNTS = {"local": (10_000, 50_000), "global": (2_500, 17_500)}
FINAL_ITERATIONS = 8
MIN_FLOOR_LOGIT = -60.0


def list_chunks(row_count: int) -> list[slice]:
    """Return at least one slice, which together cover `row_count` rows."""
    return [slice(start, start + CHUNK_ROW_COUNT) for start in range(0, max(row_count, 1), CHUNK_ROW_COUNT)]


@dataclass(frozen=True)
class FraudProblem(StratifiedProblem):
    """Also implements `fallowmere.bilevel.default.objective.ObjectiveSource`."""

    network: Network

    def create_objective(
        self, point: Arrays, context: RoundContext, rng: np.random.Generator
    ) -> FraudObjective:
        """Draw a round's batches, and fit the private parameters to `point`."""
        return FraudObjective(self.network, self.bank, point, context, rng)

    def fit_final(
        self, point: Arrays, context: RoundContext, rng: np.random.Generator
    ) -> tuple[NoisyRows, EncodedRows, PrivateFit]:
        """Fit the private parameters on many more rows than a round has."""
        counts, train = FINAL_ROW_COUNTS[context.head], self.bank.train
        rates = compute_source_rates(train, context.weighting, context.offset_means, counts[0])
        sample = add_source_model(draw_noisy_rows(train, rates, *counts, rng), self.bank, context)
        rows = EncodedRows(self.network, sample.rows, context.tables)
        return (
            sample,
            rows,
            fit_private(rows, sample, list_chunks(len(sample.rows)), point, context, FINAL_ITERATIONS),
        )

    def fit_head(self, point: Arrays, context: RoundContext, rng: np.random.Generator) -> Arrays:
        """Return the bank's feature coefficients, and the POSITIVE_RATIO that gives the fitted fraud rate.

        From the third revision on, FLOOR_LOGIT is the highest floor that the noisy labels allow.
        """
        sample, _, fit = self.fit_final(point, context, rng)
        coefficients = fit.split_parameters(fit.own.parameters)[0]
        correction, biases = np.split(point[CORRECTION], [len(fit.center.features)])
        difference = correction + np.pad(coefficients[:-1], (0, self.network.head_width - coefficients.size))
        shift = coefficients[-1] - difference @ fit.center.features - fit.center.logit
        floor = {FLOOR_LOGIT: create_scalar(max(fit.floor_limit - shift, MIN_FLOOR_LOGIT))}
        shift += fit.rate_shift if len(sample.sources) else -math.log(self.bank.train.negative_count + 1)
        shift += get_log_rate_ratio(context.offset_means)
        head = point[HEAD].reshape(-1, self.network.head_width).copy()
        head[0, :-1] += difference / self.network.head_scales[0]
        head[1:, -1] += biases / self.network.head_scales[1]
        return {
            HEAD: head.ravel(),
            POSITIVE_RATIO: create_scalar(math.exp(min(max(shift - self.compute_balance_shift(), -30), 30))),
            **(floor if context.revision > SECOND_REVISION else {}),
        }

    def calibrate(self, parameters: Arrays) -> Arrays:
        """Shift the bias. Given the FLOOR_LOGIT of `fit_head`, also set the floor."""
        if FLOOR_LOGIT not in parameters:
            return super().calibrate(parameters)
        parameters = dict(parameters)
        limit, prior_shift = float(parameters.pop(FLOOR_LOGIT)[0]), self.compute_prior_shift(parameters)
        parameters = self.add_input_limits(parameters)
        floor, shift = fit_floor_and_shift(self.read_calibration_rows(parameters), limit, prior_shift)
        parameters[HEAD] = self.classifier.shift_logits(parameters[HEAD], shift)
        return parameters | {FLOOR_LOGIT: create_scalar(floor + shift)}
