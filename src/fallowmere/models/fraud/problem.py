"""The built-in model on one bank's data."""

import math
from dataclasses import dataclass

import numpy as np

from fallowmere.bilevel.arrays import create_scalar
from fallowmere.bilevel.default.objective import RoundContext
from fallowmere.bilevel.problem import CORRECTION, HEAD, POSITIVE_RATIO, Arrays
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
from fallowmere.models.stratified import StratifiedProblem

CHUNK_ROW_COUNT = 1000  # Activations of this many rows stay in the processor's cache.
# The fraud labels and the legitimate ones in the final fit of the private parameters.
FINAL_ROW_COUNTS = {"local": (10_000, 50_000), "global": (2_500, 17_500)}
FINAL_ITERATIONS = 8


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
        """Return the bank's feature coefficients, and the POSITIVE_RATIO that gives the fitted fraud rate."""
        sample, _, fit = self.fit_final(point, context, rng)
        coefficients, intercepts, _ = fit.split_parameters(fit.own.parameters)
        correction, biases = np.split(point[CORRECTION], [len(fit.center.features)])
        difference = correction + np.pad(coefficients[:-1], (0, self.network.head_width - coefficients.size))
        shift = coefficients[-1] - difference @ fit.center.features - fit.center.logit
        if len(sample.sources):
            shift += np.logaddexp.reduce(intercepts[1:] + sample.log_odds - sample.log_masses)
        else:
            shift -= math.log(self.bank.train.negative_count + 1)
        shift += get_log_rate_ratio(context.offset_means)
        head = point[HEAD].reshape(-1, self.network.head_width).copy()
        head[0, :-1] += difference / self.network.head_scales[0]
        head[1:, -1] += biases / self.network.head_scales[1]
        return {
            HEAD: head.ravel(),
            POSITIVE_RATIO: create_scalar(math.exp(min(max(shift - self.compute_balance_shift(), -30), 30))),
        }
