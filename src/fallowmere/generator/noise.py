"""Label noise in both directions, which depends on the source, the bank and the features.

Every training row has a source, the process that settled its label. A source misses frauds, small ones above
all, and marks legitimate rows as fraud, above all those that match its own patterns (disputed purchases, an
outdated rule). Errors that follow the features change the ranking that a model learns, unlike uniform flips.
"""

from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from fallowmere.generator.error_forms import (
    PATTERNS_PER_SOURCE,
    ErrorForms,
    PatternErrors,
    create_irregular_errors,
)
from fallowmere.generator.fraud import compute_sigmoid, create_patterns, solve_intercept
from fallowmere.generator.settings import Regime
from fallowmere.generator.transactions import CHANNELS, Array, Indices, Transactions

SOURCES = ("analyst_review", "network_alert", "customer_report", "chargeback", "rule_engine", "legacy_import")
UNDISPUTED = "undisputed"
_ANALYST_REVIEW, _RULE_ENGINE = SOURCES.index("analyst_review"), SOURCES.index("rule_engine")
_SHARES = np.array([0.10, 0.12, 0.20, 0.33, 0.15, 0.10])
_MISS_RATES = np.array([0.03, 0.10, 0.30, 0.20, 0.35, 0.45])
# False positives per true fraud among the rows of the source.
_FALSE_POSITIVE_RATIOS = np.array([0.03, 0.15, 0.40, 1.00, 1.60, 0.80])
# Frauds are more likely than other rows to have been reviewed or disputed, so the source leaks the label.
_FRAUD_ODDS = np.array([1.6, 1.3, 1.0, 1.2, 0.7, 0.5])
_CORRUPTED_MISS_RATE, _CORRUPTED_FALSE_POSITIVE_RATIO = 0.7, 6.0
# One source is corrupted at every bank, and another at this share of the banks.
_PARTLY_CORRUPTED_SHARE = 0.4
_PERMUTED_BANK_SHARE = 0.5
# Log-odds that a row which matches none of the rule engine's patterns is sent to an analyst.
_REVIEW_INTERCEPT = -3.0


@dataclass(frozen=True, slots=True)
class NoiseModel:
    """The sources of the consortium, or one bank's variation of them. Arrays are indexed by source.

    Attributes:
        channel_odds: [source, channel], how likely a row is to get each source.
        corruption_shares: The share of the banks at which each source is corrupted.
    """

    error_forms: ErrorForms
    channel_odds: Array
    corruption_shares: Array
    miss_rates: Array
    false_positive_intercepts: Array
    has_outcome_sources: bool

    @property
    def source_names(self) -> tuple[str, ...]:
        """The values of the source column, by source index."""
        return (*SOURCES, UNDISPUTED) if self.has_outcome_sources else SOURCES

    def draw_labels(
        self, rng: np.random.Generator, transactions: Transactions, is_fraud: NDArray[np.bool_]
    ) -> tuple[Indices, NDArray[np.bool_]]:
        """Return the source and the recorded label of each transaction."""
        count = len(is_fraud)
        odds = np.hstack([self.channel_odds, self.channel_odds * _FRAUD_ODDS[:, None]])
        cumulative = odds.cumsum(axis=0).take(transactions.channels + len(CHANNELS) * is_fraud, axis=1)
        sources = (cumulative < rng.random(count) * cumulative[-1]).sum(axis=0)
        miss_intercepts = np.log(self.miss_rates / (1 - self.miss_rates))
        flip_logits = np.empty(count)
        for source in range(len(SOURCES)):
            indices = np.flatnonzero(sources == source)
            rows = transactions.take_rows(indices)
            flip_logits[indices] = np.where(
                is_fraud[indices],
                miss_intercepts[source] + self.error_forms.compute_miss_logits(source, rows),
                self.false_positive_intercepts[source]
                + self.error_forms.compute_false_positive_logits(source, rows),
            )
        labels = is_fraud ^ (rng.random(count) < compute_sigmoid(flip_logits))
        if self.has_outcome_sources:
            alert_logits = self.error_forms.compute_false_positive_logits(_RULE_ENGINE, transactions)
            has_alert = rng.random(count) < compute_sigmoid(_REVIEW_INTERCEPT + alert_logits)
            sources = np.where(labels | (has_alert & (sources == _ANALYST_REVIEW)), sources, len(SOURCES))
        return sources, labels


def create_consortium_noise(rng: np.random.Generator, regime: Regime) -> NoiseModel:
    """Draw the patterns that mislead each source, and choose the corrupted sources."""
    corruption_shares = np.zeros(len(SOURCES))
    corrupted = rng.choice(len(SOURCES), 2, replace=False)
    if regime.has_corrupted_sources:
        corruption_shares[corrupted] = 1, _PARTLY_CORRUPTED_SHARE
    patterns = create_patterns(rng, len(SOURCES) * PATTERNS_PER_SOURCE)
    channel_odds = _SHARES[:, None] * rng.lognormal(0, 0.3, (len(SOURCES), len(CHANNELS)))
    return NoiseModel(
        error_forms=create_irregular_errors(rng) if regime.has_irregular_errors else PatternErrors(patterns),
        channel_odds=channel_odds,
        corruption_shares=corruption_shares,
        miss_rates=_MISS_RATES,
        false_positive_intercepts=np.zeros(len(SOURCES)),
        has_outcome_sources=regime.has_outcome_sources,
    )


def create_bank_noise(
    rng: np.random.Generator, consortium: NoiseModel, regime: Regime, fraud_rate: float, pilot: Transactions
) -> NoiseModel:
    """Draw one bank's mix of sources and their error rates, calibrated on the transactions `pilot`."""
    scales = regime.noise_scale * rng.lognormal(0, 0.3) * rng.lognormal(0, 0.5, (2, len(SOURCES)))
    is_corrupted = rng.random(len(SOURCES)) < consortium.corruption_shares
    order = np.arange(len(SOURCES))
    if regime.has_irregular_errors and rng.random() < _PERMUTED_BANK_SHARE:
        rng.shuffle(order)
    miss_rates = np.minimum(consortium.miss_rates[order] * scales[0], _CORRUPTED_MISS_RATE)
    ratios = np.minimum(_FALSE_POSITIVE_RATIOS[order] * scales[1], _CORRUPTED_FALSE_POSITIVE_RATIO)
    rates = fraud_rate * _FRAUD_ODDS * np.where(is_corrupted, _CORRUPTED_FALSE_POSITIVE_RATIO, ratios)
    logits = [
        consortium.error_forms.compute_false_positive_logits(source, pilot) for source in range(len(SOURCES))
    ]
    return replace(
        consortium,
        channel_odds=consortium.channel_odds * rng.gamma(3, size=(len(SOURCES), 1)),
        miss_rates=np.where(is_corrupted, _CORRUPTED_MISS_RATE, miss_rates),
        false_positive_intercepts=np.array(
            [solve_intercept(*pair) for pair in zip(logits, rates, strict=True)]
        ),
    )
