"""The true probability of fraud: non-linear patterns, partly shared and partly regional."""

from dataclasses import dataclass, replace

import numpy as np

from fallowmere.generator.settings import Regime
from fallowmere.generator.transactions import (
    CARD_PRODUCTS,
    CATEGORY_COUNT,
    CHANNELS,
    MERCHANT_COUNT,
    REGION_COUNT,
    TRAIT_COUNT,
    Array,
    Indices,
    Transactions,
)

SHARED_PATTERN_COUNT = 8
REGIONAL_PATTERN_COUNT = 3
_CONDITIONS_PER_PATTERN = 3
_CONDITION_SHARPNESS = 4.0
_SHARED_STRENGTH, _REGIONAL_STRENGTH = 6.0, 6.0
# The conditions of this many rows fit in the L2 cache.
_BLOCK_ROW_COUNT = 2_000


@dataclass(frozen=True, slots=True)
class Patterns:
    """Soft conjunctions such as "large amount and new device and many declines, mostly online".

    Attributes:
        directions: [pattern, condition, trait]. A condition is a sparse direction exceeding its threshold.
        thresholds: [pattern, condition].
        channel_affinities: [pattern, channel], in (0, 1].
    """

    directions: Array
    thresholds: Array
    channel_affinities: Array

    def __getitem__(self, index: slice | Indices) -> "Patterns":
        return Patterns(self.directions[index], self.thresholds[index], self.channel_affinities[index])

    def sum_activations(self, weights: Array, traits: Array, channels: Indices) -> Array:
        """Return each row's sum of the patterns' activations, which are in (0, 1), times `weights`."""
        directions = -_CONDITION_SHARPNESS * self.directions.reshape(-1, TRAIT_COUNT)
        thresholds = _CONDITION_SHARPNESS * self.thresholds.reshape(-1, 1)
        channel_weights = self.channel_affinities.T * weights
        sums = np.empty(len(channels))
        for start in range(0, len(channels), _BLOCK_ROW_COUNT):
            block = slice(start, start + _BLOCK_ROW_COUNT)
            denominators = directions @ traits[:, block]
            denominators += thresholds
            np.exp(denominators, out=denominators)
            denominators += 1
            activations = 1 / denominators.reshape(*self.thresholds.shape, -1).prod(axis=1)
            sums[block] = (channel_weights @ activations)[channels[block], np.arange(activations.shape[1])]
        return sums


@dataclass(frozen=True, slots=True)
class FraudModel:
    """The log-odds of fraud. One instance describes the consortium, and each bank has a variation of it."""

    patterns: Patterns
    pattern_weights: Array
    trait_weights: Array
    merchant_effects: Array
    category_effects: Array
    channel_effects: Array
    product_effects: Array
    intercept: float = 0.0

    def compute_logits(self, transactions: Transactions) -> Array:
        """Return the log-odds of each transaction."""
        logits: Array = (
            self.intercept
            + self.patterns.sum_activations(self.pattern_weights, transactions.traits, transactions.channels)
            + self.trait_weights @ transactions.traits
            + self.merchant_effects[transactions.merchants]
            + self.category_effects[transactions.categories]
            + self.channel_effects[transactions.channels]
            + self.product_effects[transactions.products]
        )
        return logits


def compute_sigmoid(logits: Array) -> Array:
    """Return the logistic function of `logits`."""
    probabilities: Array = 1 / (1 + np.exp(-logits))
    return probabilities


def create_patterns(rng: np.random.Generator, count: int) -> Patterns:
    """Draw `count` patterns. Each condition has one main trait and a weaker second one."""
    directions = np.zeros((count, _CONDITIONS_PER_PATTERN, TRAIT_COUNT))
    for conditions in directions:
        traits = rng.choice(TRAIT_COUNT, (_CONDITIONS_PER_PATTERN, 2), replace=False)
        np.put_along_axis(conditions, traits, rng.choice([-1, 1], traits.shape) * [0.9, 0.44], axis=1)
    return Patterns(
        directions=directions,
        thresholds=rng.uniform(0.4, 1.1, (count, _CONDITIONS_PER_PATTERN)),
        channel_affinities=rng.uniform(0.5, 1, (count, len(CHANNELS))),
    )


def create_consortium_model(rng: np.random.Generator) -> FraudModel:
    """Draw the shared patterns followed by those of each region, and the effects of the categories."""
    strengths = np.repeat(
        [_SHARED_STRENGTH, _REGIONAL_STRENGTH], [SHARED_PATTERN_COUNT, REGION_COUNT * REGIONAL_PATTERN_COUNT]
    )
    is_compromised = rng.random(MERCHANT_COUNT) < 0.02
    return FraudModel(
        patterns=create_patterns(rng, len(strengths)),
        pattern_weights=strengths * rng.uniform(0.8, 1.2, len(strengths)),
        trait_weights=rng.normal(0, 0.15, TRAIT_COUNT),
        merchant_effects=rng.normal(0, 0.3, MERCHANT_COUNT) + 2.0 * is_compromised,
        category_effects=rng.normal(0, 0.5, CATEGORY_COUNT),
        channel_effects=np.array([-0.5, 0.7, -0.3, 0.1, -0.4, 0.2]),
        product_effects=rng.normal(0, 0.25, len(CARD_PRODUCTS)),
    )


def create_bank_model(
    rng: np.random.Generator, consortium: FraudModel, regime: Regime, region: int
) -> FraudModel:
    """Keep the shared patterns and those of `region`, and vary their weights."""
    regional = SHARED_PATTERN_COUNT + region * REGIONAL_PATTERN_COUNT + np.arange(REGIONAL_PATTERN_COUNT)
    kept = np.concatenate([np.arange(SHARED_PATTERN_COUNT), regional])
    weights = consortium.pattern_weights[kept] * rng.lognormal(0, 0.15, len(kept))
    weights[:SHARED_PATTERN_COUNT] *= np.where(
        rng.random(SHARED_PATTERN_COUNT) < regime.conflict_share, -0.5, 1
    )
    return replace(
        consortium,
        patterns=consortium.patterns[kept],
        pattern_weights=weights,
        trait_weights=consortium.trait_weights + rng.normal(0, 0.05, TRAIT_COUNT),
    )


def solve_intercept(logits: Array, rate: float) -> float:
    """Return the constant that gives `logits` the mean probability `rate`, by bisection."""
    low, high = -40.0, 20.0
    while high - low > 1e-3:
        middle = (low + high) / 2
        low, high = (middle, high) if compute_sigmoid(logits + middle).mean() < rate else (low, middle)
    return low
