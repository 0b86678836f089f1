"""The outer loss: cross-entropy on trusted rows whose classes are balanced like those of the noisy sample."""

import numpy as np

from fallowmere.bilevel.problem import Matrix, Vector
from fallowmere.data.bank import StratifiedRows
from fallowmere.data.row_keys import EXCLUDED_BIT
from fallowmere.data.rows import Rows
from fallowmere.models.fraud.sampling import LEGITIMATE_MASS
from fallowmere.models.logistic import apply_sigmoid, find_root

MAX_CLASS_ROW_COUNT = 1000
BIAS_DEVIATION = 1.5
MIN_SIGNAL_COUNT = 5  # With at most this many frauds, the variance is so uncertain that no signal counts.


class TrustedSample:
    """Distinct trusted rows, frauds first. There are none if a class is missing.

    They omit the copies of the training table's held-out rows.

    Attributes:
        weight: The factor on `compute_gradient`. It is about 0 if the table contradicts the other banks'.
    """

    def __init__(self, table: StratifiedRows, rng: np.random.Generator) -> None:
        counts = [min(count, MAX_CLASS_ROW_COUNT) for count in (table.positive_count, table.negative_count)]
        records = table.sample_class_records(rng, *(counts if all(counts) else (0, 0)))
        if (is_excluded := records["is_stopping_row"] & EXCLUDED_BIT > 0).any():
            counts = [int(np.sum(records["label"][~is_excluded] == label)) for label in (1, 0)]
            records = records[~is_excluded & all(counts)]
        self.rows: Rows = table.transform_records(records)
        self.fraud_count, self.weight = float(self.rows.label.sum()), 1.0
        self._drawn_share = self.fraud_count / table.positive_count if self.fraud_count else 1
        # The number of the table's rows for which each row stands.
        weights = np.divide([table.negative_count, table.positive_count], np.maximum(counts[::-1], 1))
        self.table_weights: Vector = weights.astype(np.float32)[self.rows.label.astype(np.intp)]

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
        return np.float32(self.weight) * weights * (apply_sigmoid(logits) - labels)

    def fit_bias(self, logits: Vector, precision: float) -> float:
        """Return the posterior mode of a shift of the `logits` of `rows`.

        Rows that were selected by their features or their age need another bias than the noisy sample.
        Without it, their residuals would push the false-positive logits until every label counts as false.
        """
        return find_root(
            lambda bias: (
                float(self.compute_gradient(logits + np.float32(bias), self.rows.label, precision).sum())
                + bias / BIAS_DEVIATION**2
            ),
            0,
        )

    def compute_signal_share(self, features: Matrix, logits: Vector, gradient: Vector) -> float:
        """Return the share of the squared norm of `features @ gradient` that is not sampling noise.

        It is the positive-part James-Stein factor. The sample must not be empty.
        """
        count = int(self.fraud_count)
        fraud_variance, legitimate_variance = (
            float(part.var(axis=1).sum()) * part.shape[1]
            for part in np.split(features * gradient, [count], axis=1)
        )
        # A few frauds lack the rare kinds, so the frauds that the model expects bound their variance.
        residuals = np.maximum(apply_sigmoid(-logits[count:]), 1e-6)
        masses, terms = gradient[count:] / residuals, features[:, count:] * residuals
        mean = terms @ masses / max(float(masses.sum()), 1e-30)
        expected_variance = float(np.square(terms - mean[:, None]).sum(axis=0) @ masses)
        variance = max(fraud_variance, expected_variance) + legitimate_variance
        share = max(1 - variance / (float(np.square(features @ gradient).sum()) + 1e-30), 0)
        return share * max(1 - MIN_SIGNAL_COUNT / count, 0)
