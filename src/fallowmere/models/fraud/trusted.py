"""The outer loss: cross-entropy on trusted rows whose classes are balanced like those of the noisy sample."""

import numpy as np

from fallowmere.bilevel.problem import Matrix, Vector
from fallowmere.data.bank import StratifiedRows
from fallowmere.data.rows import Rows
from fallowmere.models.fraud.sampling import LEGITIMATE_MASS
from fallowmere.models.stratified import apply_sigmoid

MAX_CLASS_ROW_COUNT = 1000
HALF_SIGNAL_COUNT = 5  # With this many frauds, the variance is so uncertain that half of a signal counts.


class TrustedSample:
    """Distinct trusted rows, frauds first. There are none if a class is missing."""

    def __init__(self, table: StratifiedRows, rng: np.random.Generator) -> None:
        counts = [min(count, MAX_CLASS_ROW_COUNT) for count in (table.positive_count, table.negative_count)]
        self.rows: Rows = table.sample(rng, *(counts if all(counts) else (0, 0)))
        self.fraud_count = float(self.rows.label.sum())
        self._drawn_share = self.fraud_count / table.positive_count if self.fraud_count else 1

    def compute_relative_weight(self, noisy_drawn_share: float) -> float:
        """Return the weight of a row in a round that draws `noisy_drawn_share` of the noisy fraud labels.

        A large bank draws other noisy rows in each round, and the same trusted ones. With this weight, a
        trusted fraud counts no more than a noisy one over many rounds, so the encoder does not memorize it.
        """
        return min(noisy_drawn_share / self._drawn_share, 1)

    def compute_gradient(self, logits: Vector, labels: Vector, precision: float) -> Vector:
        """Return the gradient for `logits`. `precision` is the share of frauds among the fraud labels."""
        weight = LEGITIMATE_MASS / precision * self.fraud_count / max(len(self.rows) - self.fraud_count, 1)
        weights: Vector = np.where(labels, np.float32(1), np.float32(weight))
        return weights * (apply_sigmoid(logits) - labels)

    def compute_signal_share(self, terms: Matrix) -> float:
        """Return the share of the squared norm of the sum of `terms` [entry, row] that is not sampling noise.

        It is the positive-part James-Stein factor. The sample must not be empty.
        """
        classes = np.split(terms, [int(self.fraud_count)], axis=1)
        variance = sum(float(part.var(axis=1).sum()) * part.shape[1] for part in classes)
        share = max(1 - variance / (float(np.square(terms.sum(axis=1)).sum()) + 1e-30), 0)
        return share * self.fraud_count / (self.fraud_count + HALF_SIGNAL_COUNT)
