"""Label noise in both directions, which depends on the source, the bank and the features.

Every training row has a source, the process that settled its label. A source misses frauds, small ones above
all, and marks legitimate rows as fraud, above all those that match its own patterns (disputed purchases, an
outdated rule). Errors that follow the features change the ranking that a model learns, unlike uniform flips.
"""

from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from fallowmere.data.generator.fraud import Patterns, compute_sigmoid, create_patterns, solve_intercept
from fallowmere.data.generator.settings import Regime
from fallowmere.data.generator.transactions import AMOUNT_TRAIT, CHANNELS, Array, Indices, Transactions

SOURCES = ("analyst_review", "network_alert", "customer_report", "chargeback", "rule_engine", "legacy_import")
_SHARES = np.array([0.10, 0.12, 0.20, 0.33, 0.15, 0.10])
_MISS_RATES = np.array([0.03, 0.10, 0.30, 0.20, 0.35, 0.45])
# False positives per true fraud among the rows of the source.
_FALSE_POSITIVE_RATIOS = np.array([0.03, 0.15, 0.40, 1.00, 1.60, 0.80])
# Frauds are more likely than other rows to have been reviewed or disputed, so the source leaks the label.
_FRAUD_ODDS = np.array([1.6, 1.3, 1.0, 1.2, 0.7, 0.5])
_CORRUPTED_MISS_RATE, _CORRUPTED_FALSE_POSITIVE_RATIO = 0.7, 6.0
# One source is corrupted at every bank, and another at this share of the banks.
_PARTLY_CORRUPTED_SHARE = 0.4
_PATTERNS_PER_SOURCE = 2
_PATTERN_STRENGTH = 6.0


@dataclass(frozen=True, slots=True)
class NoiseModel:
    """The sources of the consortium, or one bank's variation of them. Arrays are indexed by source.

    Attributes:
        channel_odds: [source, channel], how likely a row is to get each source.
        corruption_shares: The share of the banks at which each source is corrupted.
    """

    patterns: Patterns
    channel_odds: Array
    corruption_shares: Array
    miss_rates: Array
    false_positive_intercepts: Array

    def draw_labels(
        self, rng: np.random.Generator, transactions: Transactions, is_fraud: NDArray[np.bool_]
    ) -> tuple[Indices, NDArray[np.bool_]]:
        """Return the source and the recorded label of each transaction."""
        count = len(is_fraud)
        odds = np.hstack([self.channel_odds, self.channel_odds * _FRAUD_ODDS[:, None]])
        cumulative = odds.cumsum(axis=0).take(transactions.channels + len(CHANNELS) * is_fraud, axis=1)
        sources = (cumulative < rng.random(count) * cumulative[-1]).sum(axis=0)
        miss_logits = np.log(self.miss_rates / (1 - self.miss_rates))[sources]
        miss_logits -= 0.8 * transactions.traits[AMOUNT_TRAIT]
        false_positive_logits = self.false_positive_intercepts[sources]
        for source in range(len(SOURCES)):
            rows = np.flatnonzero(sources == source)
            false_positive_logits[rows] += self.compute_pattern_logits(source, transactions.take_rows(rows))
        flip_probabilities = compute_sigmoid(np.where(is_fraud, miss_logits, false_positive_logits))
        return sources, is_fraud ^ (rng.random(count) < flip_probabilities)

    def compute_pattern_logits(self, source: int, transactions: Transactions) -> Array:
        """Return each row's log-odds of a false positive from `source`, without the intercept."""
        patterns = self.patterns[source * _PATTERNS_PER_SOURCE : (source + 1) * _PATTERNS_PER_SOURCE]
        weights = np.full(_PATTERNS_PER_SOURCE, _PATTERN_STRENGTH)
        return patterns.sum_activations(weights, transactions.traits, transactions.channels)


def create_consortium_noise(rng: np.random.Generator, regime: Regime) -> NoiseModel:
    """Draw the patterns that mislead each source, and choose the corrupted sources."""
    corruption_shares = np.zeros(len(SOURCES))
    corrupted = rng.choice(len(SOURCES), 2, replace=False)
    if regime.has_corrupted_sources:
        corruption_shares[corrupted] = 1, _PARTLY_CORRUPTED_SHARE
    return NoiseModel(
        patterns=create_patterns(rng, len(SOURCES) * _PATTERNS_PER_SOURCE),
        channel_odds=_SHARES[:, None] * rng.lognormal(0, 0.3, (len(SOURCES), len(CHANNELS))),
        corruption_shares=corruption_shares,
        miss_rates=_MISS_RATES,
        false_positive_intercepts=np.zeros(len(SOURCES)),
    )


def create_bank_noise(
    rng: np.random.Generator, consortium: NoiseModel, regime: Regime, fraud_rate: float, pilot: Transactions
) -> NoiseModel:
    """Draw one bank's mix of sources and their error rates, calibrated on the transactions `pilot`."""
    scales = regime.noise_scale * rng.lognormal(0, 0.3) * rng.lognormal(0, 0.5, (2, len(SOURCES)))
    is_corrupted = rng.random(len(SOURCES)) < consortium.corruption_shares
    miss_rates = np.minimum(consortium.miss_rates * scales[0], _CORRUPTED_MISS_RATE)
    ratios = np.minimum(_FALSE_POSITIVE_RATIOS * scales[1], _CORRUPTED_FALSE_POSITIVE_RATIO)
    rates = fraud_rate * _FRAUD_ODDS * np.where(is_corrupted, _CORRUPTED_FALSE_POSITIVE_RATIO, ratios)
    logits = [consortium.compute_pattern_logits(source, pilot) for source in range(len(SOURCES))]
    return replace(
        consortium,
        channel_odds=consortium.channel_odds * rng.gamma(3, size=(len(SOURCES), 1)),
        miss_rates=np.where(is_corrupted, _CORRUPTED_MISS_RATE, miss_rates),
        false_positive_intercepts=np.array(
            [solve_intercept(*pair) for pair in zip(logits, rates, strict=True)]
        ),
    )
