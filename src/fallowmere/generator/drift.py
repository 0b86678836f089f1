"""The change between the training period and the test period, which all banks share."""

from dataclasses import dataclass, replace

import numpy as np

from fallowmere.generator.fraud import (
    REGIONAL_PATTERN_COUNT,
    SHARED_PATTERN_COUNT,
    FraudModel,
    create_consortium_model,
)
from fallowmere.generator.transactions import (
    IS_REMOTE_CHANNEL,
    MERCHANT_COUNT,
    TRAIT_COUNT,
    Array,
    Customers,
)

_CHANGED_MERCHANT_SHARE = 0.3
_REMOTE_CHANNEL_GROWTH = 1.3


@dataclass(frozen=True, slots=True)
class Drift:
    """A shift of the features, and a change of the probability of fraud given the features.

    Attributes:
        new_directions: The conditions of a pattern that replaces the first shared one.
        merchant_effects: The effects in the test period, of which a share has been drawn again.
    """

    trait_shifts: Array
    pattern_scales: Array
    new_directions: Array
    merchant_effects: Array

    def shift_customers(self, customers: Customers) -> Customers:
        """Return a bank's customers in the test period."""
        shares = customers.channel_shares * np.where(IS_REMOTE_CHANNEL, _REMOTE_CHANNEL_GROWTH, 1)
        trait_shifts = customers.trait_shifts + self.trait_shifts
        return replace(customers, trait_shifts=trait_shifts, channel_shares=shares / shares.sum())

    def shift_model(self, model: FraudModel) -> FraudModel:
        """Return a bank's fraud model in the test period, with the intercept unchanged."""
        directions = np.concatenate([self.new_directions[None], model.patterns.directions[1:]])
        return replace(
            model,
            patterns=replace(model.patterns, directions=directions),
            pattern_weights=model.pattern_weights * self.pattern_scales,
            merchant_effects=self.merchant_effects,
        )


def create_drift(rng: np.random.Generator, consortium: FraudModel) -> Drift:
    """Draw the change of the model `consortium` and of the customers."""
    unrelated = create_consortium_model(rng)
    is_changed = rng.random(MERCHANT_COUNT) < _CHANGED_MERCHANT_SHARE
    return Drift(
        trait_shifts=rng.normal(0, 0.2, TRAIT_COUNT),
        pattern_scales=rng.lognormal(0, 0.15, SHARED_PATTERN_COUNT + REGIONAL_PATTERN_COUNT),
        new_directions=unrelated.patterns.directions[0],
        merchant_effects=np.where(is_changed, unrelated.merchant_effects, consortium.merchant_effects),
    )
