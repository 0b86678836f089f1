"""How the label errors of each source depend on the features of a row."""

from dataclasses import dataclass
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from fallowmere.generator.fraud import Patterns
from fallowmere.generator.transactions import (
    AMOUNT_TRAIT,
    CATEGORY_COUNT,
    HOUR_TRAIT,
    IS_REMOTE_CHANNEL,
    MERCHANT_COUNT,
    TRAIT_COUNT,
    Array,
    Transactions,
)

PATTERNS_PER_SOURCE = 2
_PATTERN_STRENGTH = 6.0


class ErrorForms(Protocol):
    """Log-odds of an error by source index, without the intercepts that set a bank's error rates."""

    def compute_false_positive_logits(self, source: int, transactions: Transactions) -> Array:
        """Return the log-odds that `source` labels each row as fraud if it is legitimate."""

    def compute_miss_logits(self, source: int, transactions: Transactions) -> Array:
        """Return the log-odds that `source` labels each row as legitimate if it is fraud."""


@dataclass(frozen=True, slots=True)
class PatternErrors:
    """Every source misses small amounts, and reports false frauds where its own two patterns match."""

    patterns: Patterns

    def compute_false_positive_logits(self, source: int, transactions: Transactions) -> Array:
        """See `ErrorForms`."""
        patterns = self.patterns[source * PATTERNS_PER_SOURCE : (source + 1) * PATTERNS_PER_SOURCE]
        weights = np.full(PATTERNS_PER_SOURCE, _PATTERN_STRENGTH)
        return patterns.sum_activations(weights, transactions.traits, transactions.channels)

    def compute_miss_logits(self, source: int, transactions: Transactions) -> Array:
        """See `ErrorForms`."""
        logits: Array = -0.8 * transactions.traits[AMOUNT_TRAIT]
        return logits


@dataclass(frozen=True, slots=True)
class IrregularErrors:
    """Each source has errors of another functional form, and none has that of `PatternErrors`."""

    is_disputed_merchant: NDArray[np.bool_]
    category_logits: Array
    score_weights: Array

    def compute_false_positive_logits(self, source: int, transactions: Transactions) -> Array:
        """By source: uniform, a linear score, by category, by merchant, a threshold, periodic in the hour."""
        traits = transactions.traits
        forms: tuple[Array, ...] = (
            np.zeros(traits.shape[1]),
            self.score_weights @ traits,
            self.category_logits[transactions.categories],
            np.where(self.is_disputed_merchant[transactions.merchants], 5.0, 0.0),
            np.where(traits[AMOUNT_TRAIT] > 1.3, 8.0, 0.0),
            2 * np.sin(3 * traits[HOUR_TRAIT]),
        )
        return forms[source]

    def compute_miss_logits(self, source: int, transactions: Transactions) -> Array:
        """By source: uniform, a linear score, below an amount, by channel, outside the rule, by category."""
        traits = transactions.traits
        forms: tuple[Array, ...] = (
            np.zeros(traits.shape[1]),
            -self.score_weights @ traits,
            np.where(traits[AMOUNT_TRAIT] < -0.5, 4.0, -1.0),
            np.where(IS_REMOTE_CHANNEL[transactions.channels], -1.5, 2.5),
            np.where(traits[AMOUNT_TRAIT] > 1.3, -4.0, 0.5),
            -self.category_logits[transactions.categories],
        )
        return forms[source]


def create_irregular_errors(rng: np.random.Generator) -> IrregularErrors:
    """Draw the merchants, categories and linear score that mislead the sources."""
    return IrregularErrors(
        is_disputed_merchant=rng.random(MERCHANT_COUNT) < 0.03,
        category_logits=rng.normal(0, 1.5, CATEGORY_COUNT),
        score_weights=rng.normal(0, 0.45, TRAIT_COUNT),
    )
